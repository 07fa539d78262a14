//! Where the slowest locks spent their time.
//!
//! A sender times a lock's signing, receipt and credit itself. It takes the moments at which the two
//! blocks were cut from their stamps, so a wrong clock can move time between neighbouring stages,
//! but never changes their sum.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::latencies::rounded_micros;

/// A lock's stages in order: each one's name in the JSON result, and for people.
pub const STAGES: [(&str, &str); 6] = [
    ("sending", "until it is signed"),
    ("home_block", "until its block is cut"),
    ("home_commit", "until its receipt comes"),
    ("venue_block", "until its proof's block is cut"),
    ("venue_feed", "until the feed shows the claim"),
    ("usable", "until the claim backs new risk"),
];

/// A lock or top-up's way through its home ledger.
#[derive(Clone, Copy)]
pub struct AtHome {
    pub due: Duration,
    pub signed: Duration,
    pub receipt: Sighting,
}

/// When news of a block came, and when that block was cut.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub cut: Duration,
    pub seen: Duration,
}

/// One lock or top-up, up to its claim.
#[derive(Clone, Copy)]
pub struct Trace {
    pub home: AtHome,
    pub claim: Sighting,
}

/// Finished locks, summed by how many microseconds they took.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traces(BTreeMap<u64, Sum>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sum {
    locks: u64,
    micros: [u64; STAGES.len()],
}

impl Sum {
    fn add(&mut self, other: &Sum) {
        self.locks += other.locks;
        self.micros.iter_mut().zip(other.micros).for_each(|(sum, more)| *sum += more);
    }
}

impl Traces {
    /// Adds a lock whose claim backed new risk from `usable` on.
    pub fn add(&mut self, Trace { home, claim }: Trace, usable: Duration) {
        // The receipt may come after the claim, and is then on no path to it.
        let receipt = home.receipt.seen.min(claim.seen);
        let (home_cut, venue_cut) = (home.receipt.cut.min(receipt), claim.cut.min(claim.seen));
        let mut reached = home.due;
        let micros = [home.signed, home_cut, receipt, venue_cut, claim.seen, usable].map(|end| {
            let stage = end.saturating_sub(reached);
            reached += stage;
            stage.as_micros() as u64
        });
        let sum = self.0.entry(rounded_micros(reached - home.due)).or_default();
        sum.add(&Sum { locks: 1, micros });
    }

    pub fn merge(&mut self, other: &Traces) {
        other.0.iter().for_each(|(took, sum)| self.0.entry(*took).or_default().add(sum));
    }

    /// The mean time in each stage of the slowest `share` of the locks, if there were any.
    pub fn slowest(&self, share: f64) -> Option<[Duration; STAGES.len()]> {
        let wanted = self.0.values().map(|sum| sum.locks).sum::<u64>() as f64 * share;
        let mut slowest = Sum::default();
        self.0.values().rev().find(|sum| {
            slowest.add(sum);
            slowest.locks as f64 >= wanted
        })?;
        Some(slowest.micros.map(|sum| Duration::from_micros(sum / slowest.locks)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One lock, from the milliseconds at which it was due and ended each stage.
    fn lock(moments: [u64; 7]) -> Traces {
        let [due, signed, cut, seen, venue_cut, claimed, usable] =
            moments.map(Duration::from_millis);
        let home = AtHome { due, signed, receipt: Sighting { cut, seen } };
        let mut traces = Traces::default();
        traces.add(Trace { home, claim: Sighting { cut: venue_cut, seen: claimed } }, usable);
        traces
    }

    fn ms(stages: [u64; 6]) -> Option<[Duration; 6]> {
        Some(stages.map(Duration::from_millis))
    }

    #[test]
    fn the_slowest_locks_are_shown_apart_from_the_rest() {
        let mut traces = Traces::default();
        assert_eq!(traces.slowest(0.01), None);
        (0..99).for_each(|_| traces.merge(&lock([10, 11, 13, 16, 20, 25, 25])));
        traces.merge(&lock([50, 51, 53, 56, 60, 265, 365]));
        assert_eq!(traces.slowest(0.01), ms([1, 2, 3, 4, 205, 100]));
        assert_eq!(traces.slowest(1.0), ms([1, 2, 3, 4, 7, 1]));
    }

    #[test]
    fn stages_add_up_whatever_the_clocks_say_and_however_late_the_receipt() {
        assert_eq!(lock([10, 11, 0, 16, 900, 25, 25]).slowest(1.0), ms([1, 0, 5, 9, 0, 0]));
        assert_eq!(lock([10, 11, 13, 40, 20, 25, 25]).slowest(1.0), ms([1, 2, 12, 0, 0, 0]));
    }
}
