//! A block in a window. Its events are grouped by topic only once somebody reads them, since most
//! replicas keep theirs just in case a feed server's sources fail.

use std::sync::LazyLock;

use wire::stream::BlockEvents;
use wire::{BlockInfo, Stamp};

use crate::slices::Ungrouped;

pub struct Block {
    pub at: BlockInfo,
    /// The number of the block before it.
    pub previous: u64,
    /// The stamp of the ledger's last restore, or zero.
    pub restored: Stamp,
    /// The memory that it counts for.
    pub(crate) bytes: usize,
    copies: usize,
    events: LazyLock<BlockEvents, Box<dyn FnOnce() -> BlockEvents + Send>>,
}

impl Block {
    pub fn events(&self) -> &BlockEvents {
        &self.events
    }

    /// How many events the next call of [`events`](Self::events) has to copy.
    pub(crate) fn grouping_work(&self) -> usize {
        LazyLock::get(&self.events).map_or(self.copies, |_| 0)
    }
}

impl From<BlockEvents> for Block {
    fn from(events: BlockEvents) -> Self {
        let BlockEvents { at, previous, restored, ref slice_ends, ref updates } = events;
        let bytes = size_of::<Self>() + size_of_val(&slice_ends[..]) + updates.len();
        Self {
            at,
            previous,
            restored,
            bytes,
            copies: 0,
            events: LazyLock::new(Box::new(|| events)),
        }
    }
}

impl From<Ungrouped> for Block {
    fn from(events: Ungrouped) -> Self {
        let Ungrouped { at, previous, restored, .. } = events;
        let (bytes, copies) = (size_of::<Self>() + events.bytes(), events.copies());
        let events = LazyLock::new(Box::new(move || events.group()) as _);
        Self { at, previous, restored, bytes, copies, events }
    }
}

#[test]
fn a_window_groups_only_the_blocks_that_are_read() {
    let (mut window, mut encoder) = (crate::Window::default(), crate::Encoder::default());
    let events = vec![wire::Event::Breach { account: wire::Key([7; 32]), figures: None }];
    let mut encode = |number: u64| {
        let effects =
            wire::Effects { previous: number - 1, events: events.clone(), ..Default::default() };
        encoder.encode(BlockInfo { number, ..BlockInfo::default() }, Stamp(0), &effects).clone()
    };
    (1..=3).for_each(|it| window.push(encode(it).into(), &wire::Protocol::default(), false));
    assert_eq!(*window.get(2).unwrap().events(), encode(2).group());
    assert_eq!([1, 2, 3].map(|it| window.get(it).unwrap().grouping_work()), [2, 0, 2]);
}
