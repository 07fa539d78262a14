//! What traders saw. Tallies add up, so any number of senders give one result.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use strum::EnumCount;

use super::{Latencies, Trace, Traces};

/// Waits are kept apart by the slot of this length in which they were due.
pub const SLOT: Duration = Duration::from_millis(500);

/// The things that a trader waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Wait {
    /// Any instruction but a cancel.
    Order,
    Cancel,
    Credit,
    Release,
    /// The sender's own delay, from when an operation was due until it was signed.
    Sending,
}

/// The things that are counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount)]
pub enum Count {
    OrdersDue,
    OrdersAnswered,
    OrdersServed,
    OrdersAccepted,
    MarketOrders,
    MarketOrdersFilled,
    LienOpsDue,
    LienOpsAnswered,
    LienOpsAccepted,
    /// Due, but no trader had anything sensible to send.
    Unsent,
    BacklogAccepted,
    /// Market orders that were not told to try again, or left unanswered.
    MarketOrdersServed,
    /// Lien operations that were refused for good.
    LienOpsRefused,
    MarketOrdersShed,
    /// Commands that hold nothing but cancels, and those of them that were answered on their merits.
    CancelCommands,
    CancelCommandsServed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    counts: [u64; Count::COUNT],
    waits: BTreeMap<(Wait, u32), Latencies>,
    pub traces: Traces,
    /// The milliseconds in which some order was answered.
    answered: BTreeSet<u32>,
    /// How often each refusal or error was met, by its code.
    refusals: BTreeMap<String, u64>,
}

impl Tally {
    pub fn count(&mut self, what: Count, times: u64) {
        self.counts[what as usize] += times;
    }

    pub fn waited(&mut self, what: Wait, due: Duration, wait: Duration, times: u64) {
        self.waits.entry((what, slot_of(due))).or_default().add(wait, times);
    }

    /// A lock or top-up's claim backs new risk from `usable` on.
    pub fn credited(&mut self, trace: Trace, usable: Duration) {
        let due = trace.home.due;
        self.waited(Wait::Credit, due, usable.saturating_sub(due), 1);
        self.traces.add(trace, usable);
    }

    pub fn answered_at(&mut self, time: Duration) {
        self.answered.insert(time.as_millis() as u32);
    }

    pub fn refused(&mut self, code: &str, times: u64) {
        *self.refusals.entry(code.to_owned()).or_default() += times;
    }

    pub fn merge(&mut self, other: &Tally) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        other.waits.iter().for_each(|(key, it)| self.waits.entry(*key).or_default().merge(it));
        self.traces.merge(&other.traces);
        self.answered.extend(&other.answered);
        other.refusals.iter().for_each(|(code, times)| self.refused(code, *times));
    }

    pub fn get(&self, what: Count) -> u64 {
        self.counts[what as usize]
    }

    pub fn refusals(&self) -> &BTreeMap<String, u64> {
        &self.refusals
    }

    /// The waits of one kind, by slot.
    pub fn slots(&self, what: Wait) -> impl Iterator<Item = (u32, &Latencies)> {
        self.waits.range((what, 0)..=(what, u32::MAX)).map(|((_, slot), waits)| (*slot, waits))
    }

    pub fn waits(&self, what: Wait) -> Latencies {
        let mut all = Latencies::default();
        self.slots(what).for_each(|(_, waits)| all.merge(waits));
        all
    }

    /// The longest time from `from` to `until` in which no order was answered.
    pub fn longest_gap(&self, from: Duration, until: Duration) -> Duration {
        let [from, until] = [from, until].map(|time| time.as_millis() as u32);
        let answers = self.answered.range(from..until).copied().chain([until]);
        let gaps = answers.scan(from, |last, at| Some(at - std::mem::replace(last, at)));
        Duration::from_millis(gaps.max().unwrap_or(0).into())
    }
}

pub fn slot_of(time: Duration) -> u32 {
    (time.as_millis() / SLOT.as_millis()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_is_a_gap_that_every_sender_saw() {
        let ms = Duration::from_millis;
        let [mut first, mut second] = [Tally::default(), Tally::default()];
        [10, 900].into_iter().for_each(|at| first.answered_at(ms(at)));
        [300, 950].into_iter().for_each(|at| second.answered_at(ms(at)));
        first.merge(&second);
        assert_eq!(first.longest_gap(ms(0), ms(1_000)), ms(600));
        assert_eq!(first.longest_gap(ms(0), ms(2_000)), ms(1_050));
    }
}
