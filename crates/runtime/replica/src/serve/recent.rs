//! The blocks that feeds can resume from.
//!
//! Their age is counted in heights, which stand still while a ledger does. So the first block after
//! an outage pushes out none of those before it.

use std::collections::VecDeque;
use std::sync::Arc;

use wire::{BlockInfo, Effects, Height, Protocol, Span};

use crate::limits::{REPLAY_EVENTS_MAX, REPLAY_PACES_MIN, REPLAY_TIME_MAX};

/// This many times the usual events are kept while feeds are resuming, batch by batch, from one block.
const HOLD_FACTOR: usize = 4;
/// Blocks this young are kept to that larger limit too, so that feeds can move at a peak. Many
/// feeds leave a follower that is 0.7 s behind, and may take as long again to arrive.
const HOLD_TIME: Span = Span::millis(1_500);

#[derive(Default)]
pub struct Recent {
    /// Every block after `in_memory_after`.
    blocks: VecDeque<(BlockInfo, Arc<Effects>)>,
    weight: usize,
    pub in_memory_after: u64,
    /// The young blocks that did not fit in memory, and so must be read from the records.
    evicted: VecDeque<(u64, Height)>,
    /// A feed may resume from this block, or from a later one.
    pub replayable_after: u64,
    /// Whether the records may have young blocks from before that, since a state was loaded lately.
    pub may_reach_back: bool,
    started_after: u64,
}

impl Recent {
    pub fn starting_after(block: u64) -> Self {
        Self {
            in_memory_after: block,
            replayable_after: block,
            may_reach_back: true,
            started_after: block,
            ..Self::default()
        }
    }

    pub fn push(&mut self, at: BlockInfo, effects: Arc<Effects>, protocol: &Protocol, hold: bool) {
        let age = |height: Height| protocol.span_of(height.until(at.height));
        let is_old = |height| is_old(height, at.height, protocol);
        while let Some((oldest, effects)) = self.blocks.pop_front_if(|(oldest, _)| {
            let factor = if hold || age(oldest.height) < HOLD_TIME { HOLD_FACTOR } else { 1 };
            self.weight > factor * REPLAY_EVENTS_MAX || is_old(oldest.height)
        }) {
            self.weight -= weight(&effects);
            self.in_memory_after = oldest.number;
            self.evicted.push_back((oldest.number, oldest.height));
        }
        while let Some((number, _)) = self.evicted.pop_front_if(|(_, height)| is_old(*height)) {
            self.replayable_after = number;
            self.may_reach_back &= number <= self.started_after;
        }
        self.weight += weight(&effects);
        self.blocks.push_back((at, effects));
    }

    /// Lets feeds resume from an earlier `block`, until the `height` of the one after it is old.
    pub fn reach_back(&mut self, block: u64, height: Height) {
        if self.may_reach_back && block < self.replayable_after {
            self.evicted.push_front((std::mem::replace(&mut self.replayable_after, block), height));
        }
    }

    /// Gives up on the blocks that are only in the records.
    pub fn forget_evicted(&mut self) {
        self.evicted.clear();
        self.may_reach_back = false;
        self.replayable_after = self.in_memory_after;
    }

    /// The last block that was pushed, or started after.
    pub fn newest(&self) -> BlockInfo {
        let start = BlockInfo { number: self.in_memory_after, ..BlockInfo::default() };
        self.blocks.back().map_or(start, |(at, _)| *at)
    }

    /// The blocks in memory that follow `block`.
    pub fn after(&self, block: u64) -> impl Iterator<Item = &(BlockInfo, Arc<Effects>)> {
        self.blocks.range(self.blocks.partition_point(|(at, _)| at.number <= block)..)
    }
}

/// Whether a block of that `height` is too old to replay, once the ledger has reached the `newest`.
pub fn is_old(height: Height, newest: Height, protocol: &Protocol) -> bool {
    let age_max = Span::from(REPLAY_TIME_MAX).max(protocol.span_of(REPLAY_PACES_MIN));
    protocol.span_of(height.until(newest)) > age_max
}

fn weight(effects: &Effects) -> usize {
    1 + effects.events.len() + effects.receipts.len() + effects.sent.len()
}

#[test]
fn at_a_slow_pace_a_reader_can_resume_after_a_gateway_has_noticed_its_silence() {
    for (pace, kept) in [(100, 100), (2_000, 20), (10_000, 20)] {
        let protocol = Protocol { pace: Span::millis(pace), ..Protocol::default() };
        let mut recent = Recent::default();
        for number in 1..=1_000 {
            let at = BlockInfo { number, height: Height(number), ..BlockInfo::default() };
            recent.push(at, Arc::default(), &protocol, false);
        }
        assert_eq!(recent.replayable_after, 999 - kept, "at {pace} ms");
    }
}
