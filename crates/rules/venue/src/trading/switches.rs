//! Dead-man's switches, which void an account's orders at a time that it keeps putting off.
//! Its reduce-only stops and take-profits stay, since nobody may be left to close its positions.
//!
//! Orders may be on their way when a switch runs out. So it keeps its time once it has fired, and refuses
//! orders until it is set again or turned off, or all that were signed before then have expired.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{DEADLINE_MAX, Done, Downtime, NewOrder, OrderChange, Outcome, Refusal, Span, Stamp};

use super::agents::no_account;
use super::form::can_rest;
use crate::budget::Budget;
use crate::parts::{Shared, Traders};
use crate::scopes::AccountMut;
use crate::state::account::AccountId;
use crate::state::collections::Sorted;
use crate::{SWITCH_DELAY_MAX, SWITCH_DELAY_MIN};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Switches(Sorted<(Stamp, AccountId)>);

impl Switches {
    pub(super) fn iter(&self) -> impl Iterator<Item = (Stamp, AccountId)> {
        self.0.keys().copied()
    }

    pub fn due(&self, now: Stamp) -> Option<AccountId> {
        self.0.first().filter(|(at, _)| *at <= now).map(|(_, id)| id)
    }

    /// Whether an account's switch with this time has yet to fire.
    pub fn is_armed(&self, id: AccountId, at: Stamp) -> bool {
        self.0.contains_key(&(at, id))
    }
}

impl Shared {
    /// Until when a switch that ran out `at` that time refuses orders, if it still does.
    pub(super) fn refuses_until(&self, at: Stamp) -> Option<Stamp> {
        let until = at.after(DEADLINE_MAX);
        (self.now < until).then_some(until)
    }

    /// Refuses an `order` under a switch that has fired, unless it only closes or protects a position.
    #[inline]
    pub(super) fn check_switch(&self, at: Option<Stamp>, order: &NewOrder) -> Result<(), Refusal> {
        Refusal::unless(
            at.is_none_or(|at| self.now < at)
                || order.reduce_only && (order.trigger.is_some() || !can_rest(order)),
            "a dead-man's switch has just fired; set it again or turn it off, and then place the order",
        )
    }
}

pub(super) fn check_delay(after: Option<Span>) -> Result<(), Refusal> {
    Refusal::unless(
        after.is_none_or(|after| (SWITCH_DELAY_MIN..=SWITCH_DELAY_MAX).contains(&after)),
        "a dead-man's switch must be from 5 seconds to 366 days ahead; for never, turn it off",
    )
}

impl Traders {
    pub(crate) fn set_switch(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        id: Option<AccountId>,
        after: Option<Span>,
    ) -> Outcome {
        check_delay(after)?;
        let mut account = self.account_mut(shared, id.ok_or_else(no_account)?);
        account.fire_switch_if_due(context);
        account.move_switch(after.map(|after| shared.now.after(after)));
        Ok(Done::Accepted)
    }

    /// Makes due the switches that may have run out in an outage that only wall clocks measured.
    /// Those are trusted to within half a seizure window, unless the downtime is unknown.
    pub(crate) fn run_out_switches(&mut self, shared: &Shared, downtime: Downtime) {
        self.run_out_switches_until(
            shared,
            match downtime {
                Downtime::Unknown => Stamp(u64::MAX),
                _ => shared.now.after(Span(shared.links.protocol.seizure_window.0 / 2)),
            },
        );
    }

    pub(crate) fn run_out_switches_until(&mut self, shared: &Shared, latest: Stamp) {
        self.run_out_group_switches(shared, latest);
        let soon =
            self.queues.switches.0.keys().filter(|(at, _)| shared.now < *at && *at <= latest);
        let armed = soon.filter(|(at, id)| self.accounts[*id].cancel_at == Some(*at));
        for id in Vec::from_iter(armed.map(|(_, id)| *id)) {
            self.account_mut(shared, id).move_switch(Some(shared.now));
        }
    }

    pub(crate) fn fire_switches(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        budget: &mut Budget,
    ) {
        while let Some(id) = self.queues.switches.due(shared.now)
            && budget.step()
        {
            budget.spend(self.accounts[id].quotes().count().saturating_sub(1));
            self.account_mut(shared, id).fire_switch_if_due(context);
        }
    }
}

impl AccountMut<'_> {
    /// Makes the account's switch fire `at` a new time, or with `None` disarms it.
    pub(crate) fn move_switch(&mut self, at: Option<Stamp>) {
        self.queue_switch(at, at);
    }

    /// The same, but the venue looks at it `next` at another time.
    fn queue_switch(&mut self, at: Option<Stamp>, next: Option<Stamp>) {
        let old = std::mem::replace(&mut self.account.cancel_at, at);
        self.note(move |queues, id| {
            let Switches(switches) = &mut queues.switches;
            if let Some(old) = old {
                switches
                    .remove(&(old, id))
                    .or_else(|| switches.remove(&(old.after(DEADLINE_MAX), id)));
            }
            switches.extend(next.map(|at| ((at, id), ())));
        });
    }

    /// Called before an account acts too, as its switch may be behind many others.
    #[inline]
    pub(super) fn fire_switch_if_due(&mut self, context: &mut Context) {
        if let Some(at) = self.account.cancel_at.filter(|at| *at <= self.shared.now) {
            self.fire_switch(context, at);
        }
    }

    #[cold]
    fn fire_switch(&mut self, context: &mut Context, at: Stamp) {
        let until = self.shared.refuses_until(at);
        self.queue_switch(until.and(Some(at)), until);
        self.void_all_orders(context, OrderChange::DeadMansSwitch);
    }
}
