//! How long messages took to cross each lane, from commit to commit.
//!
//! Times are those at which the drill received the two records, so no ledger's clock is trusted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use wire::LedgerId;

use super::{Latencies, NEVER, SLOT, slot_of};

/// A one-way link, as its source and destination.
pub type Link = (LedgerId, LedgerId);
/// When each link lacked an unhindered honest relay or a majority, in order and not overlapping.
pub type Hindrances = BTreeMap<Link, Vec<Range<Duration>>>;

#[derive(Default)]
pub struct Lane {
    sent: Vec<Batch>,
    /// How far the lane had been applied, and when.
    applied: Vec<(u64, Duration)>,
}

/// Consecutive messages that were committed together.
struct Batch {
    positions: Range<u64>,
    at: Duration,
    /// How many proofs each counts as: none in a staged backlog, and several for joined results.
    weight: u64,
}

/// Messages that left and landed together. `landed` is [`NEVER`] if they did not.
struct Crossing {
    count: u64,
    left: Duration,
    landed: Duration,
    weight: u64,
}

impl Lane {
    pub fn sent(&mut self, position: u64, at: Duration, weight: u64) {
        let joins = |last: &&mut Batch| {
            (last.positions.end, last.at, last.weight) == (position, at, weight)
        };
        match self.sent.last_mut().filter(joins) {
            Some(last) => last.positions.end += 1,
            None => self.sent.push(Batch { positions: position..position + 1, at, weight }),
        }
    }

    /// Whether a message at `position` would start the lane anew, as after a restore or a repair.
    pub fn is_restarted_by(&self, position: u64) -> bool {
        self.sent.last().is_some_and(|last| position < last.positions.end)
    }

    /// A receiver that went back applies messages again, and only their first landing counts.
    pub fn applied(&mut self, size: u64, at: Duration) {
        if self.applied.last().is_none_or(|(last, _)| *last < size) {
            self.applied.push((size, at));
        }
    }

    /// How many of the messages sent by `time` have not landed.
    pub fn outstanding(&self, time: Duration) -> u64 {
        let sent = &self.sent[..self.sent.partition_point(|batch| batch.at <= time)];
        let applied = self.applied.last().map_or(0, |(size, _)| *size);
        sent.last().map_or(0, |last| {
            last.positions.end.saturating_sub(applied.max(sent[0].positions.start))
        })
    }

    /// Adds the crossings that started by `end`. One that met a hindrance counts as far as it came.
    pub fn add_proof_times(
        &self,
        hindered: &[Range<Duration>],
        end: Duration,
        into: &mut Latencies,
    ) {
        for it in self.crossings().filter(|it| it.weight > 0 && it.left <= end) {
            let next = hindered.iter().find(|span| span.end > it.left).map_or(NEVER, |it| it.start);
            if next > it.left {
                into.add(between(it.left, it.landed.min(next)), it.count * it.weight);
            }
        }
    }

    /// For each hindrance that something waited for: from its end until all of that had landed.
    pub fn drains(&self, hindered: &[Range<Duration>]) -> Vec<Duration> {
        let drain = |(place, span): (usize, &Range<Duration>)| {
            let last = self.crossings().take_while(|it| it.left <= span.end).last()?;
            let next = hindered.get(place + 1).map_or(NEVER, |next| next.start);
            (last.landed > span.end).then(|| between(span.end, last.landed.min(next)))
        };
        hindered.iter().enumerate().filter_map(drain).collect()
    }

    /// Raises each slot's entry to the greatest age that a message on its way reached in it.
    pub fn add_lags(&self, slots: &mut [Duration]) {
        let mut first = 0;
        for it in self.crossings() {
            first = first.max(slot_of(it.left) as usize);
            for (slot, lag) in slots.iter_mut().enumerate().skip(first) {
                let end = SLOT * (slot as u32 + 1);
                *lag = it.landed.min(end).saturating_sub(it.left).max(*lag);
                if it.landed < end {
                    break;
                }
                first = slot + 1;
            }
        }
    }

    fn crossings(&self) -> impl Iterator<Item = Crossing> {
        self.sent.iter().flat_map(|Batch { positions, at, weight }| {
            let mut from = positions.start;
            let first = self.applied.partition_point(|(size, _)| *size <= from);
            let landings = self.applied[first..].iter().chain([&(u64::MAX, NEVER)]);
            landings.map_while(move |(size, landed)| {
                let count = positions.end.min(*size) - from;
                from += count;
                (count > 0).then_some(Crossing {
                    count,
                    left: *at,
                    landed: *landed,
                    weight: *weight,
                })
            })
        })
    }
}

/// The time from `from` to `to`, which may be [`NEVER`].
pub fn between(from: Duration, to: Duration) -> Duration {
    if to == NEVER { NEVER } else { to.saturating_sub(from) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn s(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// Messages leave at 1, 5 and 11, and the link is stopped from 4 to 10.
    fn stopped_lane() -> (Lane, Vec<Range<Duration>>) {
        let mut lane = Lane::default();
        [(0, 1), (1, 5), (2, 5), (3, 11)]
            .into_iter()
            .for_each(|(at, time)| lane.sent(at, s(time), 1));
        [(1, 2), (2, 11), (4, 13)].into_iter().for_each(|(size, time)| lane.applied(size, s(time)));
        (lane, std::iter::once(s(4)..s(10)).collect())
    }

    #[test]
    fn what_waited_for_a_stopped_link_counts_toward_the_drain_and_not_the_proofs() {
        let (lane, hindered) = stopped_lane();
        let mut proofs = Latencies::default();
        lane.add_proof_times(&hindered, s(20), &mut proofs);
        let mut expected = Latencies::default();
        [s(1), s(2)].into_iter().for_each(|wait| expected.add(wait, 1));
        assert_eq!(proofs, expected);
        assert_eq!(lane.drains(&hindered), [s(3)]);
    }

    #[test]
    fn a_message_that_never_lands_is_infinitely_slow() {
        let (mut lane, hindered) = stopped_lane();
        lane.applied.pop();
        let mut proofs = Latencies::default();
        lane.add_proof_times(&hindered, s(20), &mut proofs);
        assert_eq!((proofs.max(), lane.drains(&hindered)), (Some(NEVER), vec![NEVER]));
        assert_eq!(lane.outstanding(s(20)), 2);
    }

    #[test]
    fn a_receiver_that_goes_back_changes_no_landing() {
        let (mut lane, hindered) = stopped_lane();
        [(1, 14), (3, 15)].into_iter().for_each(|(size, time)| lane.applied(size, s(time)));
        assert_eq!((lane.drains(&hindered), lane.outstanding(s(20))), (vec![s(3)], 0));
    }

    #[test]
    fn lag_climbs_while_a_link_is_stopped() {
        let mut slots = [Duration::ZERO; 28];
        stopped_lane().0.add_lags(&mut slots);
        assert_eq!([7, 11, 19, 25, 27].map(|slot| slots[slot]), [0, 1, 5, 8, 0].map(s));
    }
}
