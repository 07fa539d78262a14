//! Merges two followers' copies of one feed, so that each update comes from whichever has it first.
//!
//! In a crash each follower falls behind by 100 ms now and then, at different moments and too briefly
//! to move feeds for. The main copy is complete by itself. The spare copy resumes from the main one's
//! first item, and only ever brings updates forward: its snapshots and refusals are dropped.

use wire::stream::Resume;
use wire::{LedgerId, Stamp, Topic};

use crate::{FeedItem, Ledger};

pub(crate) struct Race {
    /// The last item that the reader was given.
    given: Resume,
    /// Whether the main copy has yet to come that far.
    is_spare_ahead: bool,
    /// The spare copy's last item.
    spare: Moment,
}

/// Orders blocks even across a restore, which uses their numbers again.
type Moment = (Option<Stamp>, u64);

fn moment(position: Resume) -> Moment {
    (position.stamp, position.block)
}

impl Ledger {
    /// Where a spare copy of `topic` comes from, if it shows margin and this handle reads from a follower.
    pub(crate) fn spare_for(&self, topic: Topic) -> Option<Ledger> {
        let shows_margin = self.id() == LedgerId::VENUE && !host::x("nospare")
            && matches!(topic, Topic::Account { .. } | Topic::Collateral { .. });
        shows_margin.then(|| self.redialer().spare(|| self.follower()))?
    }
}

impl Race {
    /// Starts both copies from an item that the reader has been `given`.
    pub fn after(given: Resume) -> Self {
        Self { given, is_spare_ahead: false, spare: moment(given) }
    }

    /// The main copy's next item, unless the reader is past it.
    pub fn main(&mut self, item: FeedItem) -> Option<FeedItem> {
        let (at, given) = (moment(item.position()), moment(self.given));
        let is_known = self.is_spare_ahead && at <= given;
        self.is_spare_ahead &= at < given;
        (!is_known).then(|| self.give(item))
    }

    /// The spare copy's next item, if it is the update that the reader needs next.
    pub fn spare(&mut self, item: FeedItem) -> Option<FeedItem> {
        let (at, given) = (moment(item.position()), moment(self.given));
        let before = std::mem::replace(&mut self.spare, at);
        let is_next = matches!(item, FeedItem::Update { .. }) && (before..at).contains(&given);
        self.is_spare_ahead |= is_next;
        is_next.then(|| self.give(item))
    }

    /// Where the reader may resume from, given where the `main` copy may.
    pub fn position(&self, main: Option<Resume>) -> Option<Resume> {
        match self.is_spare_ahead {
            true => Some(self.given),
            false => main.map(|main| Resume { sequence: self.given.sequence, ..main }),
        }
    }

    /// Updates are numbered afresh, since a snapshot in one copy may stand for several in the other.
    fn give(&mut self, mut item: FeedItem) -> FeedItem {
        let (FeedItem::Snapshot { sequence, .. } | FeedItem::Update { sequence, .. }) = &mut item;
        *sequence = self.given.sequence.wrapping_add(1);
        self.given = item.position();
        item
    }
}

#[cfg(test)]
mod tests {
    use wire::{BlockInfo, Margin, View};

    use super::*;

    const BLOCKS: u64 = 4;

    fn block(number: u64, stamp: u64) -> BlockInfo {
        BlockInfo { number, stamp: Stamp(stamp), ..BlockInfo::default() }
    }

    fn update(at: BlockInfo) -> FeedItem {
        FeedItem::Update { sequence: 0, at, events: vec![] }
    }

    fn snapshot(at: BlockInfo) -> FeedItem {
        FeedItem::Snapshot { sequence: 0, at, view: View::Margin(Margin::default()) }
    }

    /// A feed that every block updates: whole, and with each run of updates replaced by a snapshot.
    fn copies() -> Vec<Vec<FeedItem>> {
        let at = |number| block(number, number / 2);
        let whole = Vec::from_iter((1..=BLOCKS).map(at).map(update));
        let runs = (1..=BLOCKS).flat_map(|last| (0..last).map(move |before| (before, last)));
        let replaced = runs.map(|(before, last)| {
            [&whole[..before as usize], &[snapshot(at(last))], &whole[last as usize..]].concat()
        });
        replaced.chain([whole.clone()]).collect()
    }

    /// Merges two copies in the order that the bits of `turns` give.
    fn check(main: &[FeedItem], spare: &[FeedItem], turns: u32) {
        let is_whole = main.iter().chain(spare).all(|it| matches!(it, FeedItem::Update { .. }));
        let mut last = Resume::after(7, block(0, 0));
        let (mut race, mut copies) = (Race::after(last), [main.iter(), spare.iter()]);
        for copy in (0..3 * BLOCKS).map(|turn| (turns >> turn & 1) as usize) {
            let Some(item) = copies[copy].next() else { continue };
            if let Some(given) = [Race::main, Race::spare][copy](&mut race, item.clone()) {
                let next = given.position();
                assert!(next.sequence == last.sequence + 1 && next.block > last.block);
                match given {
                    FeedItem::Update { .. } => assert_eq!(next.block, last.block + 1),
                    FeedItem::Snapshot { .. } => assert_eq!(copy, 0),
                }
                last = next;
            }
            assert!(!is_whole || last.block >= item.position().block, "an update was held back");
        }
        assert_eq!(last.block, BLOCKS);
    }

    #[test]
    fn in_any_order_the_reader_gets_no_gap_and_nothing_twice() {
        for main in copies() {
            for spare in copies() {
                (0..1 << (2 * BLOCKS)).for_each(|turns| check(&main, &spare, turns));
            }
        }
    }

    #[test]
    fn after_a_restore_the_snapshot_comes_first_and_nothing_undone_follows_it() {
        let mut race = Race::after(Resume::after(0, block(90, 900)));
        assert_eq!(race.spare(snapshot(block(10, 2_000))), None);
        assert_eq!(race.spare(update(block(11, 2_001))), None);
        assert!(race.main(snapshot(block(10, 2_000))).is_some());
        assert!(race.main(update(block(11, 2_001))).is_some());
        assert!(race.spare(update(block(12, 2_002))).is_some());

        let mut race = Race::after(Resume::after(0, block(90, 900)));
        assert!(race.spare(update(block(91, 901))).is_some());
        assert!(race.main(snapshot(block(10, 2_000))).is_some());
        assert_eq!(race.spare(update(block(92, 902))), None);
    }
}
