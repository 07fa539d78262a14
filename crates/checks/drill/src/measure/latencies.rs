//! A distribution of waits that merges across machines and never understates a wait.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// The wait for something that never finished.
pub const NEVER: Duration = Duration::MAX;
/// Waits are rounded up to this many significant bits, which adds under 1%.
const SIGNIFICANT_BITS: u32 = 8;

/// How often each wait was seen, by its microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Latencies(BTreeMap<u64, u64>);

impl Latencies {
    pub fn add(&mut self, wait: Duration, times: u64) {
        *self.0.entry(rounded_micros(wait)).or_default() += times;
    }

    pub fn merge(&mut self, other: &Latencies) {
        other.0.iter().for_each(|(micros, times)| *self.0.entry(*micros).or_default() += times);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The shortest wait that at least `share` of all were within.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let mut left = ((self.count() as f64 * share).ceil() as u64).max(1);
        let (micros, _) = self.0.iter().find(|(_, times)| {
            left = left.saturating_sub(**times);
            left == 0
        })?;
        Some(if *micros == u64::MAX { NEVER } else { Duration::from_micros(*micros) })
    }

    pub fn p99(&self) -> Option<Duration> {
        self.quantile(0.99)
    }

    pub fn max(&self) -> Option<Duration> {
        self.quantile(1.0)
    }
}

pub(super) fn rounded_micros(wait: Duration) -> u64 {
    let micros = u64::try_from(wait.as_micros()).unwrap_or(u64::MAX);
    let step = 1 << (u64::BITS - micros.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
    micros.checked_next_multiple_of(step).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_99th_percentile_is_never_when_over_one_in_a_hundred_never_finish() {
        let mut waits = Latencies::default();
        assert_eq!(waits.p99(), None);
        waits.add(Duration::from_micros(10_001), 99);
        waits.add(NEVER, 1);
        assert_eq!(waits.p99(), Some(Duration::from_micros(10_048)));
        assert_eq!(waits.max(), Some(NEVER));
        waits.add(NEVER, 1);
        assert_eq!(waits.p99(), Some(NEVER));
    }
}
