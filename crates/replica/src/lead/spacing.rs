//! How soon a block may follow the last. Times are boot-time microseconds.
//!
//! A block has a price whatever it holds. It costs five processes a sync and a dozen wake-ups each,
//! and in a crash the venue gives each one a share of the liquidations. Blocks that come faster than
//! they execute queue up where nothing can overtake them. Fewer and larger ones do not.

use wire::LedgerId;

/// Between blocks under sustained load. Orders are in more of a hurry than locks.
const VENUE_INTERVAL: u64 = 2_000;
const COLLATERAL_INTERVAL: u64 = 5_000;
/// How many blocks may each follow the last one's commit at once, after a lull.
const BURST_BLOCKS: u64 = 16;
/// Up to this many blocks in flight, a full one needs no interval.
const FULL_BLOCKS_MAX: usize = 4;
/// The gap after a block, in quarters of the time that one takes to execute. Each block that awaits
/// execution adds a quarter. So full blocks settle at two waiting, and others leave time to spare.
const FULL_QUARTERS: usize = 2;
const PARTIAL_QUARTERS: usize = 4;
/// Each time that the slowest follower has slipped by this much adds a quarter, up to a limit.
const SLIP_PER_QUARTER: u64 = 12_000;
const SLIP_QUARTERS_MAX: u64 = 4;
/// The longest gap that slow execution can cause.
const GAP_MAX: u64 = 25_000;

pub struct Spacing {
    interval: u64,
    last_cut_at: u64,
    /// When the blocks so far will have had their intervals.
    rested_at: u64,
    /// How long the last two blocks took to execute. One slow block says little of the next.
    took: [u64; 2],
    slip_quarters: usize,
}

impl Spacing {
    pub fn new(ledger: LedgerId) -> Self {
        let interval = if ledger == LedgerId::VENUE { VENUE_INTERVAL } else { COLLATERAL_INTERVAL };
        Self { interval, last_cut_at: 0, rested_at: 0, took: [0; 2], slip_quarters: 0 }
    }

    pub fn cut(&mut self, now: u64) {
        self.last_cut_at = now;
        self.rested_at = self.rested_at.clamp(now, now + self.burst()) + self.interval;
    }

    pub fn executed(&mut self, took: u64, slip: u64) {
        self.took = [took, self.took[0]];
        self.slip_quarters = SLIP_QUARTERS_MAX.min(slip / SLIP_PER_QUARTER) as usize;
    }

    /// When the next block is due, given how many await their commit, and how many their execution.
    pub fn due(&self, is_full: bool, uncommitted: usize, unexecuted: usize) -> u64 {
        let rested = match uncommitted {
            _ if is_full && uncommitted + unexecuted < FULL_BLOCKS_MAX => 0,
            0 => self.rested_at.saturating_sub(self.burst()),
            _ => self.last_cut_at + self.interval,
        };
        let quarters = match uncommitted + unexecuted {
            0 if self.slip_quarters == 0 => 0,
            _ if is_full => FULL_QUARTERS + unexecuted,
            _ => PARTIAL_QUARTERS + unexecuted + self.slip_quarters,
        };
        let gap = self.took[0].min(self.took[1]) * quarters as u64 / 4;
        rested.max(self.last_cut_at + gap.min(GAP_MAX))
    }

    fn burst(&self) -> u64 {
        BURST_BLOCKS * self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_blocks_that_took(times: [u64; 2]) -> Spacing {
        let mut spacing = Spacing::new(LedgerId::VENUE);
        times.into_iter().for_each(|took| spacing.executed(took, 0));
        spacing.cut(1_000_000);
        spacing
    }

    #[test]
    fn light_load_is_cut_at_once_until_the_burst_is_spent() {
        let mut spacing = after_blocks_that_took([100, 100]);
        assert_eq!((spacing.due(false, 0, 0), spacing.due(false, 1, 0)), (1_000_000, 1_002_000));
        (0..BURST_BLOCKS).for_each(|_| spacing.cut(1_000_000));
        assert_eq!(spacing.due(false, 0, 0), 1_002_000);
    }

    #[test]
    fn blocks_come_no_faster_than_they_execute_and_slower_while_some_wait() {
        let spacing = after_blocks_that_took([8_000, 6_000]);
        let gaps = [(0, 0), (1, 0), (0, 1), (1, 4), (0, 30)].map(|(uncommitted, unexecuted)| {
            spacing.due(false, uncommitted, unexecuted) - 1_000_000
        });
        assert_eq!(gaps, [0, 6_000, 7_500, 12_000, GAP_MAX]);
    }

    #[test]
    fn full_blocks_keep_execution_busy_and_no_more() {
        let spacing = after_blocks_that_took([8_000, 8_000]);
        let gaps = [0, 2, 4].map(|unexecuted| spacing.due(true, 1, unexecuted) - 1_000_000);
        assert_eq!(gaps, [4_000, 8_000, 12_000]);
        assert_eq!(after_blocks_that_took([0, 0]).due(true, 3, 0), 1_000_000);
    }

    #[test]
    fn a_follower_that_slips_is_left_time_to_catch_up_in_but_cannot_stop_the_ledger() {
        let mut spacing = after_blocks_that_took([8_000, 8_000]);
        let gaps = [11_000, 12_000, 30_000, 900_000].map(|slip| {
            spacing.executed(8_000, slip);
            spacing.due(false, 0, 0) - 1_000_000
        });
        assert_eq!(gaps, [0, 10_000, 12_000, 16_000]);
    }

    #[test]
    fn one_slow_block_delays_no_other() {
        assert_eq!(after_blocks_that_took([100, 90_000]).due(false, 1, 1), 1_002_000);
    }
}
