//! The last block in which each topic had an update, as far as a table of fixed size can tell.
//!
//! Most accounts are quiet for seconds on end, so with this most feeds that move need no replay. Topics
//! share places, and a quiet one may therefore look active, but never the reverse.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use wire::Topic;
use wire::stream::BlockEvents;

use crate::slices::{SLICES, hash, updates};

/// With 100,000 active accounts, one quiet one in twenty looks active. It takes 16 MiB.
const PLACE_BITS: u32 = 21;

/// All of a server's hubs share one. A single thread notes each block, before any hub is given it.
pub struct Activity {
    last_blocks: Vec<AtomicU64>,
}

impl Default for Activity {
    fn default() -> Self {
        Self { last_blocks: (0..1 << PLACE_BITS).map(|_| AtomicU64::new(0)).collect() }
    }
}

impl Activity {
    pub fn note(&self, block: &BlockEvents) {
        let slices = (0..SLICES).take(block.slice_ends.len());
        let topics = slices.flat_map(|slice| updates(block, slice));
        // In a loop of their own, the table's cache misses overlap.
        for place in Vec::from_iter(topics.map(|(topic, _)| place(&topic))) {
            // Numbers go back at a restore, which another hub may not have reached yet.
            let last = &self.last_blocks[place];
            last.store(last.load(Relaxed).max(block.at.number), Relaxed);
        }
    }

    /// Whether no block that has been noted, and is later than `block`, updates `topic`.
    pub(crate) fn is_quiet_after(&self, block: u64, topic: &Topic) -> bool {
        self.last_blocks[place(topic)].load(Relaxed) <= block
    }
}

fn place(topic: &Topic) -> usize {
    (hash(topic) >> (u32::BITS - PLACE_BITS)) as usize
}

#[test]
fn a_restore_hides_no_update_from_a_hub_that_has_yet_to_reach_it() {
    let (activity, account) = (Activity::default(), wire::Key([7; 32]));
    let events = vec![wire::Event::Breach { account, figures: None }];
    let effects = wire::Effects { events, ..Default::default() };
    for number in [9, 4] {
        let at = wire::BlockInfo { number, ..Default::default() };
        activity.note(&crate::Encoder::default().encode(at, wire::Stamp(0), &effects).group());
    }
    let is_quiet = |after| activity.is_quiet_after(after, &Topic::Account { account });
    assert_eq!([8, 9].map(is_quiet), [false, true]);
}
