//! Flow control: the leader proposes no faster than the quorum that signs gets through its blocks.
//!
//! The leader cannot tell what a block costs a follower, which may spend a hundred times as long on
//! signatures as on execution. So the load that the quorum has yet to execute is held to what it has
//! executed within a horizon, and a block waits about that long there. Load is in microseconds.

use std::collections::VecDeque;

use wire::Stamp;

use super::{CLASSES, Class};

/// What a command or a proof adds to its execution: about one signature check.
const CHECK_LOAD: f64 = 40.0;
/// The horizon beside the round trips. It is a tenth of the time in which proofs must land.
const HORIZON: f64 = 200_000.0;
/// A quorum that is within this time and the round trips keeps up. Its least window is three full blocks.
const PROMPT: f64 = 20_000.0;
const PROMPT_WINDOW: f64 = 500_000.0;
/// The least window beside the round trips once it falls behind: about 2,500 single commands.
const BURST_WINDOW: f64 = 100_000.0;
/// The least window for `LATE_TIME` after a block has waited longer than the horizon.
const LATE_WINDOW: f64 = 10_000.0;
const LATE_TIME: u64 = 10_000_000;
/// Each class may pass a full window for this part of the time, so that prices and a few cancels run
/// while the quorum replays its log. That is 250 commands a second at most.
const RESERVE_RATE: f64 = 0.01;
/// How much of that a class may save up.
const RESERVE_MAX: f64 = 1_000.0;
/// Beyond this many unexecuted blocks, the newest count as one.
const BLOCKS_MAX: usize = 4_096;

#[derive(Default)]
pub struct Flow {
    /// The load of the newest block, until it has a stamp.
    filling: f64,
    /// The blocks that the quorum has yet to execute.
    unexecuted: VecDeque<Block>,
    unexecuted_load: u64,
    /// The time and the load of each of the quorum's advances within the horizon.
    recent: VecDeque<(u64, u64)>,
    recent_load: u64,
    window: f64,
    late_until: u64,
    /// How much of its reserve each class had used at the last block.
    used: [f64; CLASSES],
    cut_at: u64,
}

struct Block {
    stamp: Stamp,
    cut_at: u64,
    load: u64,
}

impl Flow {
    /// The quorum has `executed` the block with that stamp.
    pub fn advance(&mut self, executed: Stamp, now: u64) {
        while let Some(Block { load, .. }) = self.unexecuted.pop_front_if(|it| it.stamp <= executed)
        {
            self.unexecuted_load -= load;
            self.recent_load += load;
            self.recent.push_back((now, load));
        }
    }

    /// A block's commit and the quorum's report of it take these `round_trips` at least.
    pub fn begin_block(&mut self, round_trips: f64, now: u64) {
        let horizon = (HORIZON + round_trips) as u64;
        while let Some((_, load)) = self.recent.pop_front_if(|(at, _)| *at + horizon < now) {
            self.recent_load -= load;
        }
        let refill = (now - self.cut_at) as f64 * RESERVE_RATE;
        self.used = self.used.map(|used| (used - refill).max(0.0));
        let waited = self.unexecuted.front().map_or(0, |it| now - it.cut_at);
        if waited > horizon {
            self.late_until = now + LATE_TIME;
        }
        let least = match now < self.late_until {
            true => LATE_WINDOW,
            false if waited as f64 <= PROMPT + round_trips => PROMPT_WINDOW,
            false => BURST_WINDOW + round_trips,
        };
        (self.window, self.cut_at) = (least.max(self.recent_load as f64), now);
    }

    /// Whether a command or a proof of `class` may go in the block.
    pub fn admits(&self, class: Class) -> bool {
        !self.is_full() || self.used[class as usize] < RESERVE_MAX
    }

    /// Adds a command or a proof, whose execution is that much `work`, to the block.
    pub fn add(&mut self, class: Class, work: f64) {
        if self.is_full() {
            self.used[class as usize] += work + CHECK_LOAD;
        }
        self.filling += work + CHECK_LOAD;
    }

    pub fn end_block(&mut self, stamp: Stamp) {
        let load = std::mem::take(&mut self.filling) as u64;
        self.unexecuted_load += load;
        let is_crowded = self.unexecuted.len() == BLOCKS_MAX;
        let merged = self.unexecuted.pop_back_if(|_| is_crowded).map_or(0, |it| it.load);
        self.unexecuted.push_back(Block { stamp, cut_at: self.cut_at, load: merged + load });
    }

    pub fn is_full(&self) -> bool {
        self.unexecuted_load as f64 + self.filling >= self.window
    }
}
