//! Dead-man's switches, which void an account's orders at a time that it keeps putting off.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Done, Downtime, OrderChange, Outcome, Refusal, Span, Stamp};

use super::agents::no_account;
use crate::budget::Budget;
use crate::state::account::AccountId;
use crate::state::collections::Sorted;
use crate::{SWITCH_DELAY_MAX, SWITCH_DELAY_MIN, Venue};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Switches(pub Sorted<(Stamp, AccountId)>);

impl Switches {
    pub fn due(&self, now: Stamp) -> Option<AccountId> {
        self.0.first().filter(|(at, _)| *at <= now).map(|(_, id)| id)
    }
}

impl Venue {
    pub(crate) fn set_switch(
        &mut self,
        context: &mut Context,
        id: Option<AccountId>,
        after: Option<Span>,
    ) -> Outcome {
        Refusal::unless(
            after.is_none_or(|after| (SWITCH_DELAY_MIN..=SWITCH_DELAY_MAX).contains(&after)),
            "a dead-man's switch must be from 5 seconds to 366 days ahead; for never, turn it off",
        )?;
        let id = id.ok_or_else(no_account)?;
        self.fire_switch_if_due(context, id);
        self.move_switch(id, after.map(|after| self.now.after(after)));
        Ok(Done::Accepted)
    }

    /// Makes the account's switch fire `at` a new time, or with `None` disarms it.
    pub(crate) fn move_switch(&mut self, id: AccountId, at: Option<Stamp>) {
        let Switches(switches) = &mut self.timers.switches;
        if let Some(old) = std::mem::replace(&mut self.accounts[id].cancel_at, at) {
            switches.remove(&(old, id));
        }
        switches.extend(at.map(|at| ((at, id), ())));
    }

    /// Makes due the switches that may have run out in an outage that only wall clocks measured.
    /// Those are trusted to within half a seizure window, unless the downtime is unknown.
    pub(crate) fn run_out_switches(&mut self, downtime: Downtime) {
        let latest = match downtime {
            Downtime::Unknown => Stamp(u64::MAX),
            _ => self.now.after(Span(self.links.protocol.seizure_window.0 / 2)),
        };
        let armed = self.timers.switches.0.keys().filter(|(at, _)| self.now < *at && *at <= latest);
        for id in Vec::from_iter(armed.map(|(_, id)| *id)) {
            self.move_switch(id, Some(self.now));
        }
    }

    pub(crate) fn fire_switches(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(id) = self.timers.switches.due(self.now)
            && budget.step()
        {
            budget.spend(self.accounts[id].quotes().len().saturating_sub(1));
            self.fire_switch_if_due(context, id);
        }
    }

    /// Called before an account acts too, as its switch may be behind many others.
    pub(super) fn fire_switch_if_due(&mut self, context: &mut Context, id: AccountId) {
        if self.accounts[id].cancel_at.is_some_and(|at| at <= self.now) {
            self.move_switch(id, None);
            self.void_orders(context, id, None, OrderChange::DeadMansSwitch, &mut Budget::new(0));
        }
    }
}
