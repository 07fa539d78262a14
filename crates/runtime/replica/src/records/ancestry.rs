//! Judges the records that 0.4.0 left, which have no [lineage](super::lineage), by the newest of them.

use wire::{BlockInfo, Record, Restore};

/// What a loaded state shows of the blocks that led to it.
pub struct Ancestry {
    pub last: BlockInfo,
    pub restores: Vec<Restore>,
}

impl Ancestry {
    /// The last block that was kept by every restore since `record` was made, if one gave that up.
    pub fn kept_of(&self, record: &Record) -> Option<u64> {
        let since = self.restores.iter().filter(|it| it.stamp > record.block.stamp);
        since.map(|it| it.kept).min().filter(|kept| *kept < record.number)
    }

    /// Whether `record`, which is not past the last block, cannot be of one of those blocks.
    pub fn excludes(&self, Record { number, term, block, .. }: &Record) -> bool {
        if *number == self.last.number {
            return (*term, block.stamp) != (self.last.term, self.last.stamp);
        }
        if !Restore::is_between(*term, self.last.term) {
            return Restore::is_between(self.last.term, *term);
        }
        // A later restore must have kept it, and it must follow the same restores as that one's blocks.
        let (earlier, later) =
            self.restores.split_at(self.restores.partition_point(|it| it.kept < *number));
        later.first().is_none_or(|next| next.stamp < block.stamp)
            || earlier.last().is_some_and(|previous| block.stamp < previous.stamp)
            || earlier.is_empty() == Restore::is_between(0, *term)
    }
}

#[test]
fn a_state_excludes_the_records_of_other_histories_and_none_of_its_own() {
    use wire::{Block, Stamp};
    let restores = [(10, 200), (20, 400)].map(|(kept, at)| Restore { kept, stamp: Stamp(at) });
    let last = BlockInfo { number: 30, term: 6_000_005, ..BlockInfo::default() };
    let ancestry = Ancestry { last, restores: restores.into() };
    let excludes = |(number, term, at)| {
        let block = Block { stamp: Stamp(at), ..Block::default() };
        ancestry.excludes(&Record { number, term, block, effects: Default::default() })
    };
    let own = [(10, 3, 100), (11, 2_000_000, 200), (20, 2_000_001, 300), (21, 6_000_000, 400)];
    assert_eq!(own.map(excludes), [false; 4]);
    let given_up = [(11, 3, 110), (15, 3, 250), (21, 2_000_001, 310)];
    assert_eq!(given_up.map(excludes), [true; 3]);
    let after_other_restores = [(8, 1_000_000, 150), (15, 1_000_000, 160), (25, 9_000_000, 500)];
    assert_eq!(after_other_restores.map(excludes), [true; 3]);
}
