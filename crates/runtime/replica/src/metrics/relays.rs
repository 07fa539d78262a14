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

    /// For each source, how many have delivered lately on its lane that has the fewest.
    pub fn counts(&self, now: u64) -> BTreeMap<LedgerId, u16> {
        let mut sources = BTreeMap::new();
        for (&(_, source, lane), &at) in self.0.lock().iter() {
            let lanes = sources.entry(source).or_insert_with(|| vec![0_u16; lanes_from(source)]);
            if let Some(count) = lanes.get_mut(usize::from(lane)) {
                *count = count.saturating_add((now.saturating_sub(at) <= LATELY.0).into());
            }
        }
        sources.into_iter().filter_map(|(it, lanes)| Some((it, lanes.into_iter().min()?))).collect()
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
        assert_eq!(relays.counts(LATELY.0), [(venue, 2)].into());
        assert_eq!(relays.counts(LATELY.0 + 1)[&venue], 0);
        relays.forget(3);
        assert_eq!(relays.counts(0)[&venue], 1);
    }
}
