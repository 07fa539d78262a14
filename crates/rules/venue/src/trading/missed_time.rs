//! Takes the time that the venue's clocks missed in an outage off the dead-man's switches that ran
//! through it. Reporters tell that time only later, when newer switches may have been set.
//!
//! If the venue's clocks are then set right, the stamps jump and that time would count twice. So a jump
//! gives it back, and it is taken off again unless the reporters show that the jump took no real time.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{GroupId, Key, Span, Stamp};

use crate::parts::{Shared, Traders};
use crate::state::account::AccountId;
use crate::state::collections::Sorted;
use crate::state::reporting::{Clocks, Lead, majority};

/// Less than this may be only the age of the reports, and is not worth moving every switch for.
const CORRECTION_MIN: Span = Span::seconds(1);

/// So many switches that have been set again, or have run out, may leave the list in one block.
const FORGOTTEN_PER_BLOCK: usize = 64;

type Switch = (Stamp, AccountId, Option<GroupId>);

/// It is kept for as long as reporters may change the outage's length, or time may be given back.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SwitchesInOutage {
    /// The switches of accounts and groups, with their times as the outage ended.
    switches: Sorted<Switch>,
    taken_off: Span,
    jump: Option<Jump>,
}

/// A jump in the stamps, until a majority of the reporters has been heard again.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Jump {
    taken_off_before: Span,
    leads_before: Sorted<Key, i128>,
    /// The least that the stamps have gained on each reporter's clock.
    gains: Sorted<Key, Span>,
}

impl Traders {
    pub(crate) fn note_switches_in_outage(&mut self, shared: &Shared, now: Stamp) {
        self.end_jump(shared, now, Span(0));
        let of_accounts = self.queues.switches.iter().map(|(at, id)| (at, id, None));
        let switches = of_accounts.chain(self.queues.alarms.of_groups()).map(|it| (it, ()));
        self.queues.switches_in_outage =
            Some(SwitchesInOutage { switches: switches.collect(), taken_off: Span(0), jump: None });
    }

    /// Follows a rise in the time that the stamps `missed` in the last outage.
    pub(crate) fn shorten_switches(&mut self, shared: &Shared, now: Stamp, missed: Span) {
        match &self.queues.switches_in_outage {
            // An outage that a conversion carried over may have no list of switches.
            None => self.run_out_switches_until(shared, now.after(missed)),
            Some(outage) if missed.0 < outage.taken_off.0 + CORRECTION_MIN.0 => {}
            Some(_) => self.take_off(shared, now, missed),
        }
    }

    /// Gives time back for a jump in the stamps that no report outlives, so that nothing fills until it is judged.
    pub(crate) fn begin_jump(&mut self, shared: &Shared, length: Span, clocks: &Clocks) {
        let outage = self.queues.switches_in_outage.as_mut();
        let Some(outage) = outage.filter(|it| it.taken_off > Span(0)) else { return };
        let taken_off = outage.taken_off;
        let jump = outage.jump.get_or_insert_with(|| Jump {
            taken_off_before: taken_off,
            leads_before: clocks.leads.clone(),
            gains: Sorted::default(),
        });
        jump.gains.clear();
        self.take_off(shared, shared.now, Span(taken_off.0.saturating_sub(length.0)));
    }

    /// Once a majority is heard, only time that an honest reporter shows the stamps to have gained stays given back.
    pub(crate) fn judge_jump(&mut self, shared: &Shared, now: Stamp, reporter: Key, lead: Lead) {
        let Some(SwitchesInOutage { jump: Some(jump), .. }) = &mut self.queues.switches_in_outage
        else {
            return;
        };
        let gain = jump.leads_before.get(&reporter).map(|before| lead.fall_from(*before));
        jump.gains.insert(reporter, gain.unwrap_or_default());
        if jump.gains.len() >= majority(&shared.terms.reporters) {
            let least = jump.gains.values().min().copied();
            self.end_jump(shared, now, least.unwrap_or_default());
        }
    }

    fn end_jump(&mut self, shared: &Shared, now: Stamp, gained: Span) {
        if let Some(jump) = self.queues.switches_in_outage.as_mut().and_then(|it| it.jump.take()) {
            self.shorten_switches(
                shared,
                now,
                Span(jump.taken_off_before.0.saturating_sub(gained.0)),
            );
        }
    }

    /// For each block once the outage's length is final.
    pub(crate) fn forget_switches_in_outage(&mut self) {
        let outage = self.queues.switches_in_outage.take();
        let Some(mut outage) = outage.filter(|it| it.taken_off > Span(0) || it.jump.is_some())
        else {
            return;
        };
        for _ in 0..FORGOTTEN_PER_BLOCK {
            match outage.switches.first() {
                None => return,
                Some(first) if self.unchanged(first, outage.taken_off).is_some() => break,
                Some(first) => _ = outage.switches.remove(&first),
            }
        }
        self.queues.switches_in_outage = Some(outage);
    }

    /// A switch's time, unless it has been set again.
    fn unchanged(&self, (at, id, group): Switch, taken_off: Span) -> Option<Stamp> {
        let set_for = match group {
            Some(group) => self.accounts[id].group(group).and_then(|it| it.cancel_at),
            None => self.accounts[id].cancel_at,
        };
        set_for.filter(|it| it.0 == at.0.saturating_sub(taken_off.0))
    }

    /// Leaves so much `missed` time taken off each switch that has not run out by `now`.
    fn take_off(&mut self, shared: &Shared, now: Stamp, missed: Span) {
        let Some(outage) = &mut self.queues.switches_in_outage else { return };
        let earlier = std::mem::replace(&mut outage.taken_off, missed);
        for &switch @ (at, id, group) in outage.switches.clone().keys() {
            if self.unchanged(switch, earlier) > Some(now) {
                let new = Some(Stamp(at.0.saturating_sub(missed.0)).max(now));
                match group {
                    Some(_) => self.account_mut(shared, id).move_alarm(group, new),
                    None => self.account_mut(shared, id).move_switch(new),
                }
            }
        }
    }
}
