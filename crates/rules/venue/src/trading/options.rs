//! An order's options: checking them, keeping them in its account, and dropping them when it is gone.
//!
//! A market only reads accounts, so it lists a [`Sequel`] for whatever concerns an option. Those are
//! followed up in order once the round has settled, and before any held order can fire.

use ledger::Context;
use wire::{
    GroupId, InstructionResult, Key, MarketId, NewOrder, OpenOptions, OrderChange, OrderGroup,
    OrderId, OrderOptions, Refusal, Side, Stamp,
};

use super::admission::{Admission, Answer};
use super::brackets::{EntryFill, LegFill, check_bracket};
use super::form::{can_rest, check_form};
use super::trailing::{Trail, first_trigger};
use crate::TRAILING_STOPS_MAX;
use crate::parts::Traders;
use crate::scopes::{AccountMut, Exchange};
use crate::state::account::{Account, AccountId};
use crate::state::order_options::{Attachment, Options, Tags};
use crate::state::orders::{Order, Ticket};

/// Something that has happened to an account that has options.
pub(super) enum Sequel {
    EntryFilled(EntryFill),
    LegFilled(LegFill),
    /// The position that orders on this side would reduce has closed or flipped.
    Closed(MarketId, Side),
    /// An order with options, or of an agent, may be gone.
    Left(Ticket),
    /// A stop has become reduce-only, and so is in its group no more.
    LeftGroup(OrderId, GroupId),
}

impl Admission<'_, '_> {
    pub(super) fn place_with(
        &mut self,
        signer: &Key,
        mut order: NewOrder,
        options: &OrderOptions,
    ) -> Answer {
        let shared = self.owner.shared;
        let market = shared.listings.market(order.market)?;
        check_form(&order, market)?;
        if let Some(trail) = options.trail {
            order.trigger = Some(first_trigger(&order, trail, market)?);
            let kept = self.owner.account.options.as_ref().map_or(0, |it| it.trailing_stops);
            Refusal::unless_within("trailing stops", kept as usize + 1, TRAILING_STOPS_MAX)?;
        }
        options.bracket.map_or(Ok(()), |bracket| check_bracket(&order, &bracket, market))?;
        Refusal::unless(
            options.expires_at.is_none_or(|at| shared.now < at),
            "the order's expiry time has passed",
        )?;
        options.group.map_or(Ok(()), |group| self.check_joining(group, &order))?;
        // A leg is never refused, so its entry is.
        let legs = options.bracket.map_or(0, |it| it.triggers().count());
        if legs > 0 {
            let others = usize::from(can_rest(&order) || order.trigger.is_some());
            self.check_room(others + legs)?;
        }

        let is_attached = OrderOptions { group: None, ..*options } != OrderOptions::default();
        let result = self.place(order, Tags { group: options.group, is_attached })?;
        let InstructionResult::Placed { order: id, .. } = result else {
            unreachable!("an order that is not refused is placed")
        };
        options.group.inspect(|group| self.owner.join_group(*group, id, signer));
        if is_attached {
            let attachment =
                Attachment { options: *options, entry: None, best_mark: market.mark() };
            self.owner.attach(id, &order, attachment);
        }
        Ok(result)
    }
}

impl Account {
    /// Why an order that is not void can no longer fill. It stays open until it is removed.
    #[inline]
    pub(super) fn why_ended(&self, order: &Order, now: Stamp) -> Option<OrderChange> {
        self.options.as_ref()?.why_ended(order, now)
    }

    /// Whether it has anything to [forget](AccountMut::detach) once an order is gone.
    #[inline]
    pub(super) fn keeps_more_of(&self, order: &Order) -> bool {
        order.tags.any() || self.options.as_ref().is_some_and(|it| it.of_agents.contains(order.id))
    }

    pub(super) fn attachment(&self, id: OrderId) -> Option<&Attachment> {
        self.options.as_ref()?.attached.get(&id)
    }

    pub(crate) fn options_view(&self, order: &Order) -> Option<OpenOptions> {
        order.tags.any().then(|| {
            let Attachment { options, entry, .. } =
                self.attachment(order.id).copied().unwrap_or_default();
            let options = OrderOptions { group: order.tags.group, ..options };
            OpenOptions { order: order.id, options, entry }
        })
    }
}

impl Traders {
    /// It leaves out a switch that has fired, and a group that has nothing else.
    pub(crate) fn groups_view(&self, id: AccountId, now: Stamp) -> Vec<OrderGroup> {
        let groups = self.accounts[id].groups().iter().filter_map(|it| {
            let cancel_at = it.cancel_at.filter(|at| self.queues.alarms.is_armed(id, it.id, *at));
            let (protection, frozen) = (it.protection, now < it.frozen_until);
            (it.has_members() || cancel_at.is_some() || protection.is_some())
                .then_some(OrderGroup { id: it.id, cancel_at, protection, frozen })
        });
        groups.collect()
    }
}

impl AccountMut<'_> {
    pub(super) fn options(&mut self) -> &mut Options {
        self.account.options.get_or_insert_default()
    }

    /// Must follow whatever may leave a group idle, or the account without options.
    pub(super) fn drop_unused_options(&mut self) {
        self.account.options.take_if(|options| {
            options.groups.retain(|group| !group.is_idle());
            options.is_empty()
        });
    }

    pub(super) fn attach(&mut self, id: OrderId, order: &NewOrder, attachment: Attachment) {
        let options = self.options();
        options.attached.insert(id, attachment);
        options.reserved_legs += attachment.legs();
        attachment.entry.inspect(|entry| options.legs.add((*entry, id)));
        if attachment.options.trail.is_some() {
            options.trailing_stops += 1;
            let trail = Trail::new(id, order, attachment.best_mark);
            self.note(move |queues, account| queues.trails.add(trail, account));
        }
        attachment.options.expires_at.inspect(|at| self.expire_at(id, *at));
        if let legs @ 1.. = attachment.legs() {
            self.note(move |queues, _| queues.reserved_legs += legs);
        }
    }

    /// Forgets the options of an order that is gone, unless that has been done.
    pub(super) fn detach(&mut self, &Ticket { id, ref order, tags, .. }: &Ticket) {
        let Some(options) = &mut self.account.options else { return };
        options.of_agents.forget(id);
        tags.group.inspect(|group| options.group_mut(*group).leave(id));
        if let Some(attachment) = options.attached.remove(&id) {
            options.reserved_legs -= attachment.legs();
            attachment.entry.inspect(|entry| _ = options.legs.remove(&(*entry, id)));
            attachment.options.expires_at.inspect(|at| _ = options.expiries.remove(&(*at, id)));
            if attachment.options.trail.is_some() {
                options.trailing_stops -= 1;
                let trail = Trail::new(id, order, attachment.best_mark);
                self.note(move |queues, _| queues.trails.remove(&trail));
            }
            if let legs @ 1.. = attachment.legs() {
                self.note(move |queues, _| queues.reserved_legs -= legs);
            }
        }
        self.drop_unused_options();
    }
}

impl Exchange<'_> {
    /// Acts on the sequels of the passes so far. No order may be on its way to a market.
    #[inline]
    pub(super) fn follow_up(&mut self, context: &mut Context) {
        if !self.scratch.sequels.is_empty() {
            let sequels = std::mem::take(&mut self.scratch.sequels);
            self.follow(context, &sequels);
        }
    }

    fn follow(&mut self, context: &mut Context, sequels: &[(AccountId, Sequel)]) {
        let mut last_closes = foldhash::HashMap::default();
        for (place, (id, sequel)) in sequels.iter().enumerate() {
            if let Sequel::Closed(market, side) = sequel {
                last_closes.insert((*id, *market, *side), place);
            }
        }
        for (place, &(id, ref sequel)) in sequels.iter().enumerate() {
            match sequel {
                // What it opened may have closed already, and its legs must not close the next position.
                Sequel::EntryFilled(fill)
                    if last_closes.get(&(id, fill.market, fill.exit_side)) < Some(&place) =>
                {
                    self.grow_legs(context, id, fill)
                }
                Sequel::EntryFilled(fill) => self.cancel_entry(context, id, fill.entry),
                &Sequel::LeftGroup(order, group) => {
                    let mut owner = self.account_mut(id);
                    owner.options().group_mut(group).leave(order);
                    owner.drop_unused_options();
                }
                Sequel::LegFilled(fill) => self.follow_leg(context, id, fill),
                Sequel::Left(order)
                    if self.account(id).account.orders().get(order.id).is_none() =>
                {
                    self.account_mut(id).detach(order)
                }
                _ => {}
            }
        }
    }
}
