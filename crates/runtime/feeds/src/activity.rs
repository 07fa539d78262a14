//! The last block in which each topic had an update, as far as a table of fixed size can tell.
//!
//! Most accounts are quiet for seconds on end, so with this most feeds that move need no replay. Topics
//! share places, and a quiet one may therefore look active, but never the reverse.

use wire::Topic;
use wire::stream::BlockEvents;

use crate::slices::{SLICES, hash, updates};

/// With 100,000 active accounts, one quiet one in twenty looks active. It takes 16 MiB.
const PLACE_BITS: u32 = 21;

pub struct Activity {
    last_blocks: Vec<u64>,
    /// It has noted every block after this one.
    since: Option<u64>,
}

impl Activity {
    pub fn new() -> Self {
        Self { last_blocks: vec![0; 1 << PLACE_BITS], since: None }
    }

    pub fn note(&mut self, block: &BlockEvents) {
        self.since.get_or_insert(block.previous);
        for slice in (0..SLICES).take(block.slice_ends.len()) {
            updates(block, slice)
                .for_each(|(it, _)| self.last_blocks[place(&it)] = block.at.number);
        }
    }

    /// The next block will not follow the last.
    pub fn start_again(&mut self) {
        self.since = None;
    }

    pub fn is_quiet_after(&self, block: u64, topic: &Topic) -> bool {
        self.since.is_some_and(|since| since <= block) && self.last_blocks[place(topic)] <= block
    }
}

fn place(topic: &Topic) -> usize {
    (hash(topic) >> (u32::BITS - PLACE_BITS)) as usize
}
