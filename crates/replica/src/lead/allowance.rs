//! How much background work the leader allows each block. Times are boot-time microseconds.
//!
//! The allowance is a token bucket that fills with time. So liquidation goes at the same speed
//! however many blocks are cut, until execution itself is the limit.

use wire::Block;

/// The time in which one step accrues. That is about what a step takes, so background work can have
/// the whole thread of execution when nothing else needs it.
const MICROS_PER_STEP: u64 = 5;
/// The time in which an empty bucket fills. A full one is the most that a block gets.
const MICROS_TO_FILL: u64 = MICROS_PER_STEP * Block::ALLOWANCE_USUAL as u64;

#[derive(Default)]
pub struct Allowance {
    full_at: u64,
}

impl Allowance {
    /// When a block could next have a full allowance.
    pub fn full_at(&self) -> u64 {
        self.full_at
    }

    /// Empties the bucket into a block that is cut `now`.
    pub fn grant(&mut self, now: u64) -> u32 {
        let missing = self.full_at.saturating_sub(now);
        let steps = MICROS_TO_FILL.saturating_sub(missing) / MICROS_PER_STEP;
        self.full_at = self.full_at.max(now) + steps * MICROS_PER_STEP;
        steps as u32
    }

    /// Takes back what an executed block did not use.
    pub fn refund(&mut self, granted: u32, used: u32) {
        let unused = u64::from(granted.saturating_sub(used));
        self.full_at = self.full_at.saturating_sub(unused * MICROS_PER_STEP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_allows_the_same_work_however_many_blocks_it_has() {
        for gap in [8, 100, 1_000, 2_500] {
            let mut allowance = Allowance::default();
            assert_eq!(allowance.grant(0), 512);
            let steps: u32 = (1..=1_000_000 / gap).map(|block| allowance.grant(block * gap)).sum();
            assert_eq!(steps, 200_000);
        }
    }

    #[test]
    fn unused_steps_return_and_no_block_gets_more_than_a_full_bucket() {
        let mut allowance = Allowance::default();
        assert_eq!(allowance.grant(60_000_000), 512);
        allowance.refund(512, 112);
        assert_eq!(allowance.grant(60_000_000), 400);
        allowance.refund(400, 5_000);
        assert_eq!((allowance.grant(60_000_000), allowance.full_at()), (0, 60_002_560));
    }
}
