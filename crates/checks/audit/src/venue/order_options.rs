//! Brackets, trailing stops, expiry times and groups, as their commands asked for them.
//!
//! None of this is saved. An audit that resumes checks the orders that are placed from then on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wire::*;

use super::Venue;
use super::orders::Open;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};
use crate::{Check, Map, family};

const GROUPS_MAX: usize = 32;

/// An account's position in a market, with the side that would close it.
type Exits = (Key, MarketId, Side);

#[derive(Default)]
pub struct Options {
    asked: Map<OrderId, Asked>,
    groups: Map<Key, BTreeMap<GroupId, Group>>,
    /// Each leg's entry, and each entry with its legs.
    entries: Map<OrderId, OrderId>,
    legs: BTreeSet<(OrderId, OrderId)>,
    /// How many orders have opened in a group.
    turns: u64,
    /// Earlier orders may have options that the audit has not seen.
    first_seen: Option<OrderId>,
    /// The orders with options that this block's commands placed, and those that they amended.
    placed: Vec<OrderId>,
    amended: BTreeSet<OrderId>,
    /// The groups that they cancelled, each with the last turn before this block.
    cancels: Vec<(Key, GroupId, u64)>,
    /// The protections that they set, whose events have not come yet.
    protections: BTreeMap<(Key, GroupId), VecDeque<Option<Protection>>>,
    /// For each position: how much its legs must yet grow in this block, by entry and whether it is the stop.
    owed: BTreeMap<Exits, BTreeMap<(OrderId, bool), Wide>>,
}

struct Asked {
    options: OrderOptions,
    trigger: Option<Trigger>,
    /// Its turn in its group, once it has opened.
    joined: Option<u64>,
}

#[derive(Default)]
struct Group {
    /// The turn up to which its orders are cancelled.
    cancelled: u64,
    /// The last order that each agent placed in it.
    agents: BTreeMap<Key, OrderId>,
    cancel_at: Option<Stamp>,
    protection: Option<Protection>,
    /// When its window ends, and the value that it has bought and sold in it.
    window: (Stamp, Wide, Wide),
    /// Whether a fill has reached its limit, and the venue has yet to say so.
    has_tripped: bool,
    frozen_until: Stamp,
}

fn is_stop(trigger: Option<Trigger>) -> bool {
    matches!(trigger, Some(Trigger::Stop { .. }))
}

impl Options {
    /// Adds the trailing stops that this block's commands placed, and drops those that they amended.
    pub fn follow_trailing(&self, stops: &mut BTreeSet<OrderId>) {
        let trails =
            |id: &&OrderId| self.asked.get(*id).is_some_and(|it| it.options.trail.is_some());
        stops.extend(self.placed.iter().filter(trails));
        self.amended.iter().for_each(|id| _ = stops.remove(id));
    }

    /// An order's trail, unless it may have ended with its group or has expired.
    pub fn live_trail(&self, id: OrderId, now: Stamp) -> Option<Rate> {
        let OrderOptions { trail, group, expires_at, .. } = self.asked.get(&id)?.options;
        trail.filter(|_| group.is_none() && expires_at.is_none_or(|at| at > now))
    }

    /// Takes an instruction, unless it was refused.
    pub fn expect(
        &mut self,
        (signer, account): (Key, Key),
        asked: &Instruction,
        result: &InstructionResult,
        now: Stamp,
    ) {
        match (asked, result) {
            (&Instruction::GroupSwitch { group, after }, InstructionResult::Cancelled { .. }) => {
                self.group(account, group, now).cancel_at = after.map(|after| now.after(after));
            }
            (&Instruction::CancelGroup { group }, InstructionResult::Cancelled { .. }) => {
                self.cancels.push((account, group, self.turns));
            }
            (
                &Instruction::ProtectGroup { group, protection },
                InstructionResult::Cancelled { .. },
            ) => {
                self.protections.entry((account, group)).or_default().push_back(protection);
            }
            (Instruction::Place { .. }, &InstructionResult::Placed { order: id, .. }) => {
                self.first_seen.get_or_insert(id);
            }
            (
                &Instruction::PlaceWith { order, options },
                &InstructionResult::Placed { order: id, .. },
            ) => {
                self.first_seen.get_or_insert(id);
                options.group.inspect(|group| _ = self.group(account, *group, now));
                self.asked.insert(id, Asked { options, trigger: order.trigger, joined: None });
                self.placed.push(id);
                if let Some(group) = options.group.filter(|_| !family::owns(signer, account)) {
                    let Self { groups, asked, .. } = self;
                    let agents =
                        &mut groups.entry(account).or_default().entry(group).or_default().agents;
                    agents.retain(|_, last| asked.contains_key(last));
                    agents.insert(signer, id);
                }
            }
            (_, InstructionResult::Placed { order, .. })
                if self.asked.contains_key(order) || self.entries.contains_key(order) =>
            {
                self.amended.insert(*order);
            }
            _ => {}
        }
    }

    pub fn forget_agent(&mut self, account: Key, agent: Key) {
        let groups = self.groups.get_mut(&account).into_iter().flatten();
        groups.for_each(|(_, it)| _ = it.agents.remove(&agent));
    }

    /// Cancels each group in which the agent's last order is still open.
    pub fn revoke(&mut self, account: Key, agent: Key) {
        for (id, group) in self.groups.get_mut(&account).into_iter().flatten() {
            let last = group.agents.remove(&agent).and_then(|last| self.asked.get(&last));
            if last.is_some_and(|it| it.joined > Some(group.cancelled)) {
                self.cancels.push((account, *id, self.turns));
            }
        }
    }

    /// A group, with its switch fired if that is due.
    fn group(&mut self, account: Key, group: GroupId, now: Stamp) -> &mut Group {
        let group = self.groups.entry(account).or_default().entry(group).or_default();
        if group.cancel_at.take_if(|at| *at <= now).is_some() {
            group.cancelled = self.turns;
        }
        group
    }

    pub fn may_be_in_a_group(&self, id: OrderId) -> bool {
        self.asked
            .get(&id)
            .map_or(self.first_seen.is_none_or(|first| id < first), |it| it.options.group.is_some())
    }

    /// The venue may have closed the account, and that has no event. What was cancelled stays so.
    pub fn forget_groups(&mut self, account: Key) {
        let groups = self.groups.get_mut(&account).into_iter().flatten();
        groups.for_each(|(_, it)| *it = Group { cancelled: it.cancelled, ..Group::default() });
    }

    pub fn add_leg(&mut self, leg: OrderId, entry: OrderId) {
        if self.first_seen.is_some_and(|first| first <= entry) {
            self.entries.insert(leg, entry);
            self.legs.insert((entry, leg));
        }
    }

    pub fn cancel_group(
        &mut self,
        account: Key,
        id: GroupId,
        change: OrderChange,
        now: Stamp,
        out: &mut Findings,
    ) {
        let (turns, group) = (self.turns, self.group(account, id, now));
        group.cancelled = turns;
        let has_cause = std::mem::take(&mut group.has_tripped) || group.protection.is_none();
        require!(
            out,
            has_cause || change != OrderChange::Protection,
            WrongMatch,
            "group {id} of {account} tripped under its limits"
        );
    }

    fn count_fill(&mut self, account: Key, id: GroupId, fill: &Fill, now: Stamp) {
        let (turns, group) = (self.turns, self.group(account, id, now));
        let Some(limits) = group.protection else { return };
        if group.window.0 <= now {
            group.window = (now.after(limits.window), ZERO, ZERO);
        }
        let (_, bought, sold) = &mut group.window;
        *(if fill.size > Size::ZERO { &mut *bought } else { &mut *sold }) +=
            wide(fill.notional).abs();
        if *bought + *sold >= wide(limits.gross_max)
            || limits.net_max.is_some_and(|most| (*bought - *sold).abs() >= wide(most))
        {
            (group.cancelled, group.has_tripped, group.window) = (turns, true, Default::default());
            group.frozen_until = limits.freeze.map_or(Stamp(u64::MAX), |it| now.after(it));
        }
    }

    fn owe(&mut self, position: Exits, leg: (OrderId, bool), size: Wide) {
        *self.owed.entry(position).or_default().entry(leg).or_default() += size;
    }
}

impl Venue {
    /// A protection follows a command, or ends with its group because the account lacks their deposit.
    pub(super) fn protect_group(
        &mut self,
        account: Key,
        id: GroupId,
        protection: Option<Protection>,
        out: &mut Findings,
    ) {
        let asked = self.options.protections.get_mut(&(account, id));
        let is_asked = asked.and_then(|all| all.pop_front_if(|it| *it == protection)).is_some();
        let is_due = is_asked || protection.is_none() && self.lacks_deposit(account, GROUPS_MAX);
        require!(
            out,
            is_due,
            Unauthorised,
            "{account} did not ask for {protection:?} in group {id}"
        );
        let group = self.options.group(account, id, self.now.stamp);
        (group.protection, group.window, group.frozen_until) =
            (protection, Default::default(), Stamp(0));
        group.cancel_at.take_if(|_| !is_asked);
    }

    /// Checks a fill, before the model takes it.
    pub(super) fn check_options_of_fill(&mut self, account: Key, fill: &Fill, out: &mut Findings) {
        let side = if fill.size > Size::ZERO { Side::Buy } else { Side::Sell };
        let size = wide(fill.size).abs();
        let held = if side == Side::Buy { wide(fill.position) } else { -wide(fill.position) };
        if let Some(id) = fill.order {
            self.check_not_ended(account, id, fill, out);
            let bracket = self.options.asked.get(&id).and_then(|it| it.options.bracket);
            for trigger in bracket.iter().flat_map(Bracket::triggers) {
                let (position, opened) = ((account, fill.market, side.opposite()), size.min(held));
                self.options.owe(position, (id, is_stop(Some(trigger))), opened.max(ZERO));
            }
            for (entry, other) in self.other_legs(id) {
                let (leg, less) = ((entry, is_stop(other.trigger)), size.min(wide(other.size)));
                self.options.owe((account, fill.market, side), leg, -less);
            }
        }
        if ZERO <= held && held < size {
            self.options.owed.remove(&(account, fill.market, side));
        }
    }

    /// If an order is a leg: its entry's other open legs, each with that entry.
    fn other_legs(&self, id: OrderId) -> Vec<(OrderId, Open)> {
        let Some(&entry) = self.options.entries.get(&id) else { return vec![] };
        let legs = self.options.legs.range((entry, OrderId(0))..=(entry, OrderId(u64::MAX)));
        let others = legs.filter(|it| it.1 != id).filter_map(|it| self.orders.get(it.1));
        others.filter(|it| !it.void).map(|it| (entry, it)).collect()
    }

    /// Lets others get past an order that has expired or ended with its group or agent, and returns whether it is
    /// one. An order whose options were never seen is taken to be, and must then never fill or change.
    pub(super) fn set_aside_if_ended(&mut self, id: OrderId, out: &mut Findings) -> bool {
        let (model, now) = (&self.options, self.now.stamp);
        let Some(open @ Open { account, .. }) = self.orders.get(id).filter(|_| self.is_v4()) else {
            return false;
        };
        let has_ended = |&Asked { options, joined, .. }: &Asked| {
            let is_cancelled = |group| {
                let group = model.groups.get(&account).and_then(|all| all.get(&group));
                group.is_some_and(|it| joined <= Some(it.cancelled))
            };
            options.expires_at.is_some_and(|at| at <= now)
                || options.group.is_some_and(is_cancelled)
        };
        let is_unseen = model.first_seen.is_none_or(|first| id < first);
        let has_ended = model.asked.get(&id).map_or(is_unseen, has_ended)
            || self.agents.orders.is_revoked(id) && !open.is_protective();
        if has_ended {
            out.count().unchecked += u64::from(is_unseen);
            self.orders.set_aside(id);
        }
        has_ended
    }

    fn check_not_ended(&mut self, account: Key, id: OrderId, fill: &Fill, out: &mut Findings) {
        let was_passed = self.orders.is_set_aside(id);
        require!(out, !was_passed, WrongMatch, "order {id} filled after others had got past it");
        let is_revoked = self.agents.orders.was_revoked_earlier(id)
            && self.orders.get(id).is_some_and(|it| !it.is_protective());
        require!(out, !is_revoked, WrongMatch, "order {id} filled after its agent was revoked");
        let (model, now) = (&mut self.options, self.now.stamp);
        let Some(&Asked { options, joined, .. }) = model.asked.get(&id) else {
            if fill.maker && model.first_seen.is_none_or(|first| id < first) {
                model.forget_groups(account);
            }
            return;
        };
        let is_in_time = options.expires_at.is_none_or(|at| now < at);
        require!(out, is_in_time, WrongMatch, "order {id} filled after it had expired");
        let Some(group) = options.group else { return };
        if fill.maker || self.orders.get(id).is_some_and(|it| it.trigger.is_some()) {
            let cancelled = model.group(account, group, now).cancelled;
            let is_open = joined.is_none_or(|turn| cancelled < turn);
            require!(out, is_open, WrongMatch, "order {id} filled after the end of its group");
        }
        // In version 4 an order that is taking goes on, even if its group trips in another market.
        if fill.maker || self.version >= Change::CancelledGroupsStop.since() {
            let is_thawed = model.group(account, group, now).frozen_until <= now;
            require!(
                out,
                is_thawed,
                WrongMatch,
                "the group of order {id} traded while it was frozen"
            );
        }
        if fill.maker {
            model.count_fill(account, group, fill, now);
        }
    }

    /// Checks an order's event, before the model takes it.
    pub(super) fn check_options_of_order(
        &mut self,
        account: Key,
        &OpenOrder { id, order }: &OpenOrder,
        change: OrderChange,
        out: &mut Findings,
    ) {
        let is_revived = order.size > Size::ZERO && self.orders.is_set_aside(id);
        require!(out, !is_revived, WrongMatch, "order {id} changed after others had got past it");
        if order.size == Size::ZERO {
            self.agents.orders.forget(id);
        }
        let (model, old) = (&mut self.options, || self.orders.get(id));
        let is_venues = |model: &Options| match change {
            OrderChange::Amended => {
                !model.amended.contains(&id) && old().is_some_and(|it| !it.fired)
            }
            _ => change == OrderChange::Opened,
        };
        if let Some(&entry) = model.entries.get(&id) {
            let (position, leg) =
                ((account, order.market, order.side), (entry, is_stop(order.trigger)));
            let owed = model.owed.get(&position).and_then(|it| it.get(&leg));
            let grows = change == OrderChange::Amended && owed > Some(&ZERO);
            if grows || is_venues(model) || change == OrderChange::OtherLegFilled {
                let grown = wide(order.size) - old().map_or(ZERO, |it| wide(it.size));
                // No order shrinks below nothing, or grows past the largest size.
                let paid = match (order.size, owed) {
                    (Size::ZERO, Some(all)) => grown.min(*all),
                    (Size::MAX, Some(all)) => grown.max(*all),
                    _ => grown,
                };
                model.owe(position, leg, -paid);
            }
            if order.size == Size::ZERO {
                model.entries.remove(&id);
                model.legs.remove(&(entry, id));
            }
        }
        if change == OrderChange::Expired && model.first_seen.is_some_and(|first| first <= id) {
            let expiry = model.asked.get(&id).and_then(|it| it.options.expires_at);
            let is_due = expiry.is_some_and(|at| at <= self.now.stamp);
            require!(out, is_due, WrongMatch, "order {id} expired before its time");
        }
        if order.reduce_only
            && order.trigger.is_some()
            && self.version >= Change::GroupsEndLiveOrders.since()
        {
            model.asked.entry(id).and_modify(|it| it.options.group = None);
        }
        let Some(asked) = model.asked.get(&id) else { return };
        if let Some(trail) = asked.options.trail.filter(|_| is_venues(model)) {
            let mark = wide(self.world.scene.mark(order.market));
            let before = old().map_or(asked.trigger, |it| it.trigger);
            let is_right = trails(order.side, mark, trail, before, order.trigger);
            require!(out, is_right, WrongMatch, "order {id} trails {mark} at the wrong distance");
        }
        if order.size == Size::ZERO {
            model.asked.remove(&id);
        } else if change == OrderChange::Opened {
            model.turns += 1;
            model.asked.entry(id).and_modify(|it| it.joined = Some(model.turns));
        }
    }

    /// Checks that every leg has followed the block's fills, and every group its commands.
    pub(super) fn close_options(&mut self, out: &mut Findings) {
        self.agents.orders.end_block(|id| self.orders.get(id).is_some());
        let model = &mut self.options;
        for id in model.placed.drain(..).filter(|id| self.orders.get(*id).is_none()) {
            model.asked.remove(&id);
        }
        model.amended.clear();
        for (account, id, turn) in model.cancels.drain(..) {
            if let Some(group) = model.groups.get_mut(&account).and_then(|it| it.get_mut(&id)) {
                group.cancelled = group.cancelled.max(turn);
            }
        }
        for ((account, id), left) in std::mem::take(&mut model.protections) {
            require!(
                out,
                left.is_empty(),
                WrongMatch,
                "{account}'s protection of group {id} was ignored"
            );
        }
        let owed = std::mem::take(&mut model.owed).into_values().flatten();
        for ((entry, _), size) in owed.filter(|(_, size)| *size != ZERO) {
            out.violate(
                Check::WrongMatch,
                format_args!("a leg of order {entry} is {size} too small"),
            );
        }
    }
}

/// Whether a stop has moved to `trail` behind the mark, or has stayed where it was if that is nearer.
fn trails(
    side: Side,
    mark: Wide,
    trail: Rate,
    before: Option<Trigger>,
    after: Option<Trigger>,
) -> bool {
    let behind = |trigger| match (trigger, side) {
        (Some(Trigger::Stop { mark: level }), Side::Sell) => Some(mark - wide(level)),
        (Some(Trigger::Stop { mark: level }), Side::Buy) => Some(wide(level) - mark),
        _ => None,
    };
    let room = if side == Side::Buy { wide(Price::MAX) - mark } else { mark };
    let due = mark.times(trail).min(behind(before).unwrap_or(room));
    behind(after).is_some_and(|it| it.is_near(due, 1))
}
