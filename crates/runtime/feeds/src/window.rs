//! The recent blocks, which feeds resume from and feed servers read.
//!
//! Their age is counted in heights, which stand still while a ledger does. So the first block after
//! an outage pushes out none of those before it.

use std::collections::VecDeque;
use std::sync::Arc;

use wire::stream::BlockEvents;
use wire::{Height, Protocol, Span};

use crate::Block;
use crate::limits::{REPLAY_BYTES_MAX, REPLAY_PACES_MIN, REPLAY_TIME_MAX, SPARE_BYTES, SPARE_TIME};

/// Consecutive blocks.
#[derive(Default)]
pub struct Window {
    blocks: VecDeque<Arc<Block>>,
    bytes: usize,
    /// Whether it has every block that it should. It has not just after a start, or once it is trimmed.
    is_full: bool,
}

impl Window {
    pub fn newest(&self) -> Option<&Arc<Block>> {
        self.blocks.back()
    }

    pub fn oldest(&self) -> Option<&Arc<Block>> {
        self.blocks.front()
    }

    pub fn get(&self, number: u64) -> Option<&Arc<Block>> {
        self.blocks.get(self.blocks.binary_search_by_key(&number, |it| it.at.number).ok()?)
    }

    /// Every block that follows `block`, unless the first of them has been dropped.
    pub fn after(&self, block: u64) -> Option<impl Iterator<Item = &Arc<Block>>> {
        let first = self.blocks.partition_point(|it| it.at.number <= block);
        (self.oldest()?.previous <= block).then(|| self.blocks.range(first..))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A feed may resume from this block, or from a later one.
    pub(crate) fn replayable_after(&self, protocol: &Protocol) -> u64 {
        let Some(newest) = self.newest() else { return 0 };
        let is_old = |it: &Arc<Block>| is_old(it.at.height, newest.at.height, protocol);
        self.blocks[self.blocks.partition_point(is_old)].previous
    }

    pub(crate) fn is_full(&self) -> bool {
        self.is_full
    }

    /// Adds the next block. Old ones are kept twice as long while feeds are `replaying` them.
    pub(crate) fn push(&mut self, block: Block, protocol: &Protocol, replaying: bool) {
        let age_max = Span(age_max(protocol).0 * (1 + u64::from(replaying)));
        let age = |it: &Block| protocol.span_of(it.at.height.until(block.at.height));
        self.bytes += block.bytes;
        while let Some(dropped) =
            self.blocks.pop_front_if(|it| self.bytes > REPLAY_BYTES_MAX || age(it) > age_max)
        {
            self.bytes -= dropped.bytes;
            self.is_full = true;
        }
        self.blocks.push_back(block.into());
    }

    /// Drops all but the spare blocks, and those from the oldest that a reader still holds.
    pub(crate) fn trim(&mut self, protocol: &Protocol) {
        let Some(newest) = self.newest().map(|it| it.at.height) else { return };
        let age_max = Span::from(SPARE_TIME).max(protocol.span_of(2));
        while self.bytes > SPARE_BYTES
            && let Some(dropped) = self.blocks.pop_front_if(|it| {
                protocol.span_of(it.at.height.until(newest)) > age_max && Arc::strong_count(it) == 1
            })
        {
            self.bytes -= dropped.bytes;
            self.is_full = false;
        }
    }

    /// Puts consecutive `blocks` in front, if one of them is the oldest that is here.
    pub(crate) fn extend_back(&mut self, blocks: Vec<BlockEvents>) {
        let Some(oldest) = self.oldest().map(|it| it.at) else { return };
        for block in blocks.into_iter().rev().skip_while(|it| it.at != oldest).skip(1) {
            let block = Block::from(block);
            self.bytes += block.bytes;
            self.blocks.push_front(block.into());
        }
    }
}

fn age_max(protocol: &Protocol) -> Span {
    Span::from(REPLAY_TIME_MAX).max(protocol.span_of(REPLAY_PACES_MIN))
}

/// Whether a block of that `height` is too old to replay, once the ledger has reached the `newest`.
pub fn is_old(height: Height, newest: Height, protocol: &Protocol) -> bool {
    protocol.span_of(height.until(newest)) > age_max(protocol)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use wire::{BlockInfo, Stamp};

    use super::*;

    fn filled(protocol: &Protocol, updates: Bytes, replaying: bool) -> Window {
        let mut window = Window::default();
        for number in 1..=1_000 {
            let at = BlockInfo { number, height: Height(number), ..BlockInfo::default() };
            let (previous, restored, updates) = (number - 1, Stamp(0), updates.clone());
            let block = BlockEvents { at, previous, restored, slice_ends: vec![], updates };
            window.push(block.into(), protocol, replaying);
        }
        window
    }

    #[test]
    fn at_a_slow_pace_a_reader_can_resume_after_a_gateway_has_noticed_its_silence() {
        for (pace, kept) in [(100, 100), (2_000, 20), (10_000, 20)] {
            let protocol = Protocol { pace: Span::millis(pace), ..Protocol::default() };
            for replaying in [false, true] {
                let window = filled(&protocol, Bytes::new(), replaying);
                assert_eq!(window.replayable_after(&protocol), 999 - kept, "at {pace} ms");
                assert_eq!(window.after(998 - kept).is_some(), replaying);
            }
        }
    }

    #[test]
    fn a_trim_leaves_a_second_or_a_few_megabytes_and_whatever_a_reader_has_yet_to_take() {
        let protocol = Protocol::default();
        for (bytes, held, oldest) in [(1, 0, 900), (4 << 20, 0, 990), (4 << 20, 950, 950)] {
            let mut window = filled(&protocol, vec![0; bytes].into(), false);
            let _reader = window.get(held).cloned();
            window.trim(&protocol);
            assert_eq!(window.oldest().unwrap().at.number, oldest);
            assert_eq!(window.is_full(), oldest == 900);
        }
    }

    #[test]
    fn large_blocks_are_dropped_sooner() {
        let window = filled(&Protocol::default(), vec![0; REPLAY_BYTES_MAX / 32].into(), true);
        assert_eq!(window.replayable_after(&Protocol::default()), 969);
    }
}
