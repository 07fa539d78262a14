//! The options and groups of one account's orders. They are kept beside the orders, so that a plain
//! order is no larger for them, and an account that has none keeps only a null pointer.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{GroupId, Key, OrderChange, OrderId, OrderOptions, Price, Protection, Stamp, Usd};

use super::agents_orders::AgentsOrders;
use super::collections::Sorted;
use super::orders::Order;

/// What an order itself says of its options. It fits in the order's padding.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Tags {
    pub group: Option<GroupId>,
    /// Whether its account keeps an [`Attachment`] for it.
    pub is_attached: bool,
}

#[derive(Clone, Default)]
pub struct Options {
    pub attached: Sorted<OrderId, Attachment>,
    /// Each entry with each of its legs.
    pub legs: Sorted<(OrderId, OrderId)>,
    pub expiries: Sorted<(Stamp, OrderId)>,
    /// When the venue next looks at `expiries`, which is no later than the first.
    pub expiry_alarm: Option<Stamp>,
    pub trailing_stops: u32,
    pub groups: Vec<Group>,
    /// The legs of all brackets in `attached`. Each entry's next fill may open them.
    pub reserved_legs: u32,
    pub of_agents: AgentsOrders,
}

/// Set in the stored count of trailing stops if agents' orders follow. Without them, the bytes are those of version 4.
const HAS_AGENTS_ORDERS: u32 = 1 << 31;

impl BorshSerialize for Options {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            attached,
            legs,
            expiries,
            expiry_alarm,
            trailing_stops,
            groups,
            reserved_legs: _,
            of_agents,
        } = self;
        let of_agents = (!of_agents.is_empty()).then_some(of_agents);
        let count = trailing_stops | of_agents.map_or(0, |_| HAS_AGENTS_ORDERS);
        (attached, legs, expiries, expiry_alarm, count, groups).serialize(writer)?;
        of_agents.map_or(Ok(()), |it| it.serialize(writer))
    }
}

impl BorshDeserialize for Options {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let attached: Sorted<_, _> = BorshDeserialize::deserialize_reader(reader)?;
        let (legs, expiries, expiry_alarm) = BorshDeserialize::deserialize_reader(reader)?;
        let (count, groups): (u32, _) = BorshDeserialize::deserialize_reader(reader)?;
        let of_agents =
            (count & HAS_AGENTS_ORDERS != 0).then(|| AgentsOrders::deserialize_reader(reader));
        Ok(Self {
            reserved_legs: attached.values().map(Attachment::legs).sum(),
            trailing_stops: count & !HAS_AGENTS_ORDERS,
            of_agents: of_agents.transpose()?.unwrap_or_default(),
            attached,
            legs,
            expiries,
            expiry_alarm,
            groups,
        })
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    pub options: OrderOptions,
    /// If it is a leg of a bracket.
    pub entry: Option<OrderId>,
    /// The best mark that a trailing stop has followed.
    pub best_mark: Price,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Group {
    pub id: GroupId,
    /// Its orders, cancelled ones included. An account's later orders have higher ids.
    pub members: Sorted<OrderId>,
    pub open: u32,
    /// The agents that have added to it since it last had no open order.
    pub agents: Vec<Key>,
    /// Members up to this one are cancelled, for that reason, and wait to be removed.
    pub cancelled: Option<(OrderId, OrderChange)>,
    pub cancel_at: Option<Stamp>,
    pub protection: Option<Protection>,
    /// The end of the protection's window, and the fills in it.
    pub window: (Stamp, Tally),
    pub frozen_until: Stamp,
}

/// The value that some fills bought plus, and less, the value that they sold.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub gross: Usd,
    pub net: Usd,
}

impl Tags {
    #[inline]
    pub fn any(self) -> bool {
        self.group.is_some() || self.is_attached
    }
}

impl Attachment {
    pub fn legs(&self) -> u32 {
        self.options.bracket.map_or(0, |it| it.triggers().count() as u32)
    }
}

impl Options {
    pub fn is_empty(&self) -> bool {
        self.attached.is_empty()
            && self.groups.is_empty()
            && self.expiry_alarm.is_none()
            && self.of_agents.is_empty()
    }

    pub fn group(&self, id: GroupId) -> Option<&Group> {
        self.groups.iter().find(|it| it.id == id)
    }

    /// Adds the group if it is not in use.
    pub fn group_mut(&mut self, id: GroupId) -> &mut Group {
        let place = self.groups.binary_search_by_key(&id, |it| it.id).unwrap_or_else(|place| {
            self.groups.insert(place, Group { id, ..Group::default() });
            place
        });
        &mut self.groups[place]
    }

    pub fn legs_of(&self, entry: OrderId) -> impl DoubleEndedIterator<Item = OrderId> {
        self.legs.range((entry, OrderId(0))..=(entry, OrderId(u64::MAX))).map(|(key, ())| key.1)
    }

    /// Why an order can no longer fill, if it has expired, or ended with its group or its agent.
    pub fn why_ended(&self, order: &Order, now: Stamp) -> Option<OrderChange> {
        let Order { id, tags, .. } = *order;
        let is_past = |at: Option<Stamp>| at.is_some_and(|at| at <= now);
        let with_group = tags.group.and_then(|group| self.group(group)).and_then(|group| {
            let switch = is_past(group.cancel_at).then_some(OrderChange::DeadMansSwitch);
            group.why_cancelled(id).or(switch)
        });
        with_group
            .or(self.is_revoked(order).then_some(OrderChange::Cancelled))
            .or(self.has_expired(id, tags, now).then_some(OrderChange::Expired))
    }

    pub fn is_cancelled_or_expired(&self, order: &Order, now: Stamp) -> bool {
        let Order { id, tags, .. } = *order;
        let group = tags.group.and_then(|group| self.group(group));
        group.is_some_and(|it| it.why_cancelled(id).is_some())
            || self.is_revoked(order)
            || self.has_expired(id, tags, now)
    }

    /// An order that protects a position outlives its agent.
    pub fn is_revoked(&self, order: &Order) -> bool {
        self.of_agents.is_revoked(order.id) && !order.purpose().is_protective()
    }

    fn has_expired(&self, id: OrderId, tags: Tags, now: Stamp) -> bool {
        tags.is_attached && self.attached[&id].options.expires_at.is_some_and(|at| at <= now)
    }
}

impl Group {
    pub fn is_idle(&self) -> bool {
        self.members.is_empty() && !self.has_settings()
    }

    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn has_settings(&self) -> bool {
        self.cancel_at.is_some() || self.protection.is_some()
    }

    pub fn has_open_orders(&self) -> bool {
        self.open > 0
    }

    pub fn contains(&self, id: OrderId) -> bool {
        self.members.contains_key(&id)
    }

    /// The members that are not cancelled with it.
    pub fn open_members(&self) -> impl Iterator<Item = OrderId> {
        self.members.keys().rev().take(self.open as usize).copied()
    }

    pub fn join(&mut self, id: OrderId) {
        if !self.has_open_orders() {
            self.agents.clear();
        }
        self.members.add(id);
        self.open += 1;
    }

    pub fn leave(&mut self, id: OrderId) {
        let was_member = self.members.remove(&id).is_some();
        self.open -= u32::from(was_member && self.why_cancelled(id).is_none());
    }

    /// Marks all its orders as cancelled, and returns how many were not yet.
    pub fn cancel(&mut self, change: OrderChange) -> u32 {
        if self.has_open_orders() {
            self.cancelled = self.members.get_max().map(|(last, ())| (*last, change));
        }
        std::mem::take(&mut self.open)
    }

    pub fn first_cancelled(&self) -> Option<(OrderId, OrderChange)> {
        let first = self.members.first()?;
        Some((first, self.why_cancelled(first)?))
    }

    fn why_cancelled(&self, id: OrderId) -> Option<OrderChange> {
        self.cancelled.filter(|(last, _)| id <= *last).map(|(_, change)| change)
    }

    /// The fills that count against its protection at this time.
    pub fn tally(&self, now: Stamp) -> Tally {
        if now < self.window.0 { self.window.1 } else { Tally::default() }
    }
}

impl Tally {
    pub fn plus(self, other: Self) -> Self {
        Self { gross: self.gross + other.gross, net: self.net + other.net }
    }

    pub fn reaches(self, limits: &Protection) -> bool {
        self.gross >= limits.gross_max || limits.net_max.is_some_and(|it| self.net.0.abs() >= it.0)
    }
}
