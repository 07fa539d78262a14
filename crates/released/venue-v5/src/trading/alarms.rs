//! The times at which orders expire and groups' switches fire.
//!
//! Matching reads those times itself, so nothing fills late. An alarm only has the orders removed.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{DEADLINE_MAX, GroupId, OrderChange, OrderId, OrderRef, Stamp};

use super::requests::Requests;
use super::voiding::REMOVALS_PER_TURN;
use crate::budget::Budget;
use crate::parts::{Shared, Traders};
use crate::scopes::{AccountMut, Exchange};
use crate::state::account::AccountId;
use crate::state::collections::Sorted;

/// It is for a group's switch, or else for the account's first expiry.
pub type Alarm = (Stamp, AccountId, Option<GroupId>);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Alarms(pub Sorted<Alarm>);

impl Alarms {
    pub fn of_groups(&self) -> impl Iterator<Item = Alarm> {
        self.0.keys().copied().filter(|(.., group)| group.is_some())
    }

    pub fn due(&self, now: Stamp) -> Option<Alarm> {
        self.0.first().filter(|(at, ..)| *at <= now)
    }

    /// Whether a group's switch with this time has yet to fire.
    pub fn is_armed(&self, id: AccountId, group: GroupId, at: Stamp) -> bool {
        self.0.contains_key(&(at, id, Some(group)))
    }
}

impl AccountMut<'_> {
    /// Sets the alarm of a group's switch, or with no group that of the account's expiries.
    pub fn move_alarm(&mut self, group: Option<GroupId>, at: Option<Stamp>) {
        self.queue_alarm(group, at, at);
    }

    /// The same, but the venue looks at it `next` at another time.
    pub fn queue_alarm(&mut self, group: Option<GroupId>, at: Option<Stamp>, next: Option<Stamp>) {
        let old = match group {
            Some(group) => std::mem::replace(&mut self.options().group_mut(group).cancel_at, at),
            None => std::mem::replace(&mut self.options().expiry_alarm, at),
        };
        self.note(move |queues, id| {
            let Alarms(alarms) = &mut queues.alarms;
            if let Some(old) = old {
                let once_fired = (old.after(DEADLINE_MAX), id, group);
                alarms.remove(&(old, id, group)).or_else(|| alarms.remove(&once_fired));
            }
            next.inspect(|at| alarms.add((*at, id, group)));
        });
        self.drop_unused_options();
    }

    /// For an account that is being closed.
    pub fn clear_alarms(&mut self) {
        let Some(options) = &self.account.options else { return };
        let groups = Vec::from_iter(options.groups.iter().map(|it| Some(it.id)));
        groups.into_iter().chain([None]).for_each(|group| self.move_alarm(group, None));
    }

    /// The alarm is not put back when an order goes, so replacing quotes that expire seldom moves it.
    pub fn expire_at(&mut self, order: OrderId, at: Stamp) {
        self.options().expiries.add((at, order));
        if self.options().expiry_alarm.is_none_or(|alarm| at < alarm) {
            self.move_alarm(None, Some(at));
        }
    }

    /// If expired orders are left over, the account goes behind the alarms that were due before now.
    fn remove_expired(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        budget: &mut Budget,
    ) {
        let now = self.shared.now;
        while let Some((_, order)) = self.options().expiries.first().filter(|it| it.0 <= now)
            && budget.step()
        {
            let slot = self.account.orders().find(OrderRef::Id(order)).expect("it has the order");
            let change = self.account.why_void(&self.account.orders()[slot]);
            self.cancel_order(context, requests, slot, change.unwrap_or(OrderChange::Expired));
        }
        let next = self.options().expiries.first().map(|(at, _)| at.max(now));
        self.move_alarm(None, next);
    }
}

impl Traders {
    /// Makes due the groups' switches that would fire by `latest`.
    pub fn run_out_group_switches(&mut self, shared: &Shared, latest: Stamp) {
        let soon = self.queues.alarms.0.keys().take_while(|(at, ..)| *at <= latest);
        let armed = soon.filter(|&&(at, id, group)| {
            let mut groups = self.accounts[id].groups().iter();
            shared.now < at && groups.any(|it| (Some(it.id), it.cancel_at) == (group, Some(at)))
        });
        for (_, id, group) in Vec::from_iter(armed.copied()) {
            self.account_mut(shared, id).move_alarm(group, Some(shared.now));
        }
    }
}

impl Exchange<'_> {
    pub fn serve_alarms(&mut self, context: &mut Context, budget: &mut Budget) {
        self.follow_up(context);
        while let Some((_, id, group)) = self.traders.queues.alarms.due(self.shared.now)
            && !budget.is_spent()
        {
            self.edit_orders(context, id, |owner, context, requests| match group {
                Some(group) => owner.fire_group_switch_if_due(context, group),
                None => budget
                    .lend(REMOVALS_PER_TURN, |turn| owner.remove_expired(context, requests, turn)),
            });
            budget.spend(1);
        }
    }
}
