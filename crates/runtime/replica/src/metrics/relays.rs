//! Counts the relays at work. They have no names, so each connection that delivers counts as one.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use wire::{LedgerId, Span, lanes_from};

/// A relay sends a proof on every lane several times a second, so one this quiet has stopped.
const LATELY: Span = Span::seconds(10);

/// When each open connection last delivered on each lane, on the boot-time clock.
#[derive(Default)]
pub struct Relays(Mutex<BTreeMap<(u64, LedgerId, u8), u64>>);

impl Relays {
    pub fn heard(&self, connection: u64, source: LedgerId, lane: u8, now: u64) {
        self.0.lock().insert((connection, source, lane), now);
    }

    pub fn forget(&self, connection: u64) {
        let its = (connection, LedgerId(0), 0)..=(connection, LedgerId(u16::MAX), u8::MAX);
        self.0.lock().extract_if(its, |_, _| true).for_each(drop);
    }

    /// How many have delivered lately, on the lane from `source` that has the fewest.
    pub fn count(&self, source: LedgerId, now: u64) -> usize {
        let mut lanes = vec![0; lanes_from(source)];
        for (&(_, from, lane), &at) in self.0.lock().iter() {
            if let Some(count) = lanes.get_mut(usize::from(lane)).filter(|_| from == source) {
                *count += usize::from(now.saturating_sub(at) <= LATELY.0);
            }
        }
        lanes.into_iter().min().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_counts_until_it_skips_a_lane_falls_silent_or_hangs_up() {
        let (relays, venue) = (Relays::default(), LedgerId::VENUE);
        for (connection, lane) in [(1, 0), (2, 1), (3, 0), (3, 1), (4, 0)] {
            relays.heard(connection, venue, lane, 0);
        }
        assert_eq!((relays.count(venue, LATELY.0), relays.count(LedgerId(1), 0)), (2, 0));
        assert_eq!(relays.count(venue, LATELY.0 + 1), 0);
        relays.forget(3);
        assert_eq!(relays.count(venue, 0), 1);
    }
}
