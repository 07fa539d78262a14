//! Takes the time that the venue's clocks missed in an outage off the dead-man's switches that ran
//! through it. Reporters tell that time only later, when newer switches may have been set.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{GroupId, Span, Stamp};

use crate::parts::{Shared, Traders};
use crate::state::account::AccountId;
use crate::state::collections::Sorted;

/// Less than this may be only the age of the reports, and is not worth moving every switch for.
const CORRECTION_MIN: Span = Span::seconds(1);

/// It is kept for as long as reporters may change the outage's length.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SwitchesInOutage {
    /// The switches of accounts and groups, with their times as the outage ended.
    switches: Sorted<(Stamp, AccountId, Option<GroupId>)>,
    taken_off: Span,
}

impl Traders {
    pub(crate) fn note_switches_in_outage(&mut self) {
        let of_accounts = self.queues.switches.iter().map(|(at, id)| (at, id, None));
        let switches = of_accounts.chain(self.queues.alarms.of_groups()).map(|it| (it, ()));
        self.queues.switches_in_outage =
            Some(SwitchesInOutage { switches: switches.collect(), taken_off: Span(0) });
    }

    /// Follows a rise in the time that the stamps `missed` in the last outage.
    pub(crate) fn shorten_switches(&mut self, shared: &Shared, now: Stamp, missed: Span) {
        let Some(outage) = &mut self.queues.switches_in_outage else {
            // The outage was under version 4.
            return self.run_out_switches_until(shared, now.after(missed));
        };
        if missed.0 < outage.taken_off.0 + CORRECTION_MIN.0 {
            return;
        }
        let earlier = std::mem::replace(&mut outage.taken_off, missed);
        for &(at, id, group) in outage.switches.clone().keys() {
            let [old, new] = [earlier, missed].map(|it| Stamp(at.0.saturating_sub(it.0)));
            let set_for = match group {
                Some(group) => self.accounts[id].group(group).and_then(|it| it.cancel_at),
                None => self.accounts[id].cancel_at,
            };
            // Any other has been set again, or has run out.
            if set_for == Some(old) && now < old {
                let (mut owner, new) = (self.account_mut(shared, id), Some(new.max(now)));
                match group {
                    Some(_) => owner.move_alarm(group, new),
                    None => owner.move_switch(new),
                }
            }
        }
    }
}
