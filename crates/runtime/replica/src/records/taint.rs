//! The note that the records may be of blocks that were given up, or of a state that was wrong.
//!
//! It is written before the snapshot that they belong to is set aside, and removed once they are
//! gone. It is in the data folder, so that it can be written while `records/` fails.

use std::io;

use host::Folder;
use wire::{BlockInfo, Record, Restore};

const NOTE: &str = "records-disowned";

/// Whether the folder still holds such records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taint {
    None,
    /// The note and the newest record have yet to be looked at. Until then, none is served or dropped.
    Unknown,
    Certain,
}

/// What a loaded state shows of the blocks that led to it.
#[derive(Default)]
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

pub fn note(data: &dyn Folder) -> io::Result<()> {
    data.replace(NOTE, b"")
}

pub fn is_noted(data: &dyn Folder) -> io::Result<bool> {
    Ok(data.list()?.iter().any(|name| name == NOTE))
}

pub fn clear(data: &dyn Folder) -> io::Result<()> {
    data.remove(NOTE)?;
    data.sync()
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
