//! Makes one history of several copies of the stream.

use wire::stream::BlockEvents;

use crate::Window;

/// After this many blocks in a row that do not fit, each of which cost its source its place, no replica
/// can continue the window.
const STRAYS_MAX: u32 = 4;

/// What to do with a block.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Publish it. If it does not follow the last, the hub begins again from it.
    Publish,
    /// Another source has brought it.
    Known,
    /// Its source has skipped blocks or missed a restore, and should be replaced.
    Stray,
    /// Another source said otherwise. One of them is wrong, so neither copy may be used.
    Conflict,
}

#[derive(Default)]
pub struct Merger {
    strays: u32,
}

impl Merger {
    pub fn judge(&mut self, window: &Window, block: &BlockEvents) -> Verdict {
        let verdict = match fit(window, block) {
            Verdict::Stray if self.strays + 1 == STRAYS_MAX => Verdict::Publish,
            verdict => verdict,
        };
        match verdict {
            Verdict::Stray => self.strays += 1,
            Verdict::Publish | Verdict::Conflict => self.strays = 0,
            Verdict::Known => {}
        }
        verdict
    }
}

fn fit(window: &Window, block: &BlockEvents) -> Verdict {
    let (Some(oldest), Some(newest)) = (window.oldest(), window.newest()) else {
        return Verdict::Publish;
    };
    if block.restored > newest.restored {
        Verdict::Publish
    } else if block.restored < newest.restored || block.previous > newest.at.number {
        Verdict::Stray
    } else if block.previous == newest.at.number {
        Verdict::Publish
    } else if block.at.number <= oldest.previous
        || window.get(block.at.number).is_some_and(|it| it.events() == block)
    {
        Verdict::Known
    } else {
        Verdict::Conflict
    }
}

#[cfg(test)]
mod tests {
    use wire::{BlockInfo, Protocol, Stamp};

    use super::Verdict::*;
    use super::*;

    fn block(previous: u64, number: u64) -> BlockEvents {
        let (at, restored) = (BlockInfo { number, ..BlockInfo::default() }, Stamp(5));
        BlockEvents { at, previous, restored, slice_ends: vec![], updates: Default::default() }
    }

    fn window() -> Window {
        let mut window = Window::default();
        for block in [block(10, 11), block(11, 13)] {
            window.push(block.into(), &Protocol::default(), false);
        }
        window
    }

    #[test]
    fn only_the_next_block_or_a_later_restore_is_published() {
        for (block, verdict) in [
            (block(13, 15), Publish),
            (BlockEvents { restored: Stamp(6), ..block(7, 8) }, Publish),
            (block(11, 13), Known),
            (block(9, 10), Known),
            (block(14, 15), Stray),
            (BlockEvents { restored: Stamp(4), ..block(13, 14) }, Stray),
            (block(11, 12), Conflict),
            (block(11, 14), Conflict),
            (BlockEvents { updates: vec![1].into(), ..block(11, 13) }, Conflict),
        ] {
            assert_eq!(Merger::default().judge(&window(), &block), verdict, "{block:?}");
        }
    }

    #[test]
    fn a_gap_is_taken_only_once_four_sources_in_a_row_have_had_one() {
        let (mut merger, gap) = (Merger::default(), block(20, 21));
        let blocks = [&gap, &gap, &gap, &block(13, 14), &gap, &gap, &gap, &gap];
        let verdicts = blocks.map(|it| merger.judge(&window(), it));
        assert_eq!(verdicts, [Stray, Stray, Stray, Publish, Stray, Stray, Stray, Publish]);
    }
}
