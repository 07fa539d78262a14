//! Older entries, sealed into Parquet files that never change.
//!
//! `sealing` moves the oldest rows of the live file into a segment, with the proofs, fees and marks
//! of that time. Entries keep their ids and their links, so a list reads the same wherever its rows
//! are. The live file keeps a catalog of the segments, with their checksums. A segment that is not
//! in the folder is `absent`: readers treat its blocks as a gap, and name it.

pub(crate) mod absent;
pub(crate) mod build;
mod columns;
pub(crate) mod file;
pub(crate) mod folder;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod group;
pub(crate) mod item;
mod lift;
pub(crate) mod sealing;
pub(crate) mod series;
mod sort;
mod unlisted;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use rusqlite::Connection;
use wire::{LedgerId, Stamp};

use self::absent::Absences;
use self::file::{Cache, Extent};
use crate::chain::Chain;
use crate::progress::At;
use crate::{Error, Period};

pub(crate) const CATALOG: Chain = Chain { table: "segments", key_column: "number" };

/// The folder of segments, within a history's.
pub(crate) const FOLDER: &str = "segments";

/// One row of the catalog.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Segment {
    /// Counted from 1.
    pub number: u64,
    /// It has the entries with ids above `after`, up to `last`.
    pub after: u64,
    pub last: u64,
    pub entries: u64,
    /// How many names of orders it has.
    pub names: u64,
    pub last_proof: u64,
    /// The stamps of its earliest and its latest entry.
    pub start: Stamp,
    pub end: Stamp,
    /// For each ledger, the first and the last block that has an entry and had not been undone.
    pub blocks: BTreeMap<LedgerId, (At, At)>,
    /// It has each [`Series`](series::Series) from this row up to the time `until`.
    pub series_from: [Option<At>; 2],
    pub until: Stamp,
    /// How many times blocks of the venue had been undone when it was sealed.
    pub undone: u64,
    pub bytes: u64,
    pub sha256: [u8; 32],
    /// Where the file lists its row groups.
    pub index: Extent,
}

/// The segments of a history that is open.
pub(crate) struct Segments {
    pub folder: PathBuf,
    /// Oldest first. A segment is here before any of its rows leaves the live file.
    pub catalog: RwLock<Vec<Arc<Segment>>>,
    pub cache: Cache,
    absent: RwLock<Arc<Absences>>,
    /// When the folder had last changed, and how many times blocks had been undone, at the last scan.
    scanned: Mutex<Option<(SystemTime, usize)>>,
}

impl Segment {
    /// Names sort by number. With part of the checksum in them, two histories share none.
    pub fn name(&self) -> String {
        let time = self.start.to_string().replace([':', '-'], "");
        let second = time.split(['.', 'Z']).next().unwrap_or_default();
        format!("{:08}-{second}Z-{}", self.number, hex::encode(&self.sha256[..4]))
    }

    pub fn path(&self, folder: &Path) -> PathBuf {
        folder.join(self.name() + ".parquet")
    }

    /// An empty file, which says that the segment was dropped on purpose.
    pub fn tombstone(&self, folder: &Path) -> PathBuf {
        folder.join(self.name() + ".dropped")
    }

    /// An empty file beside the tombstone, which says that no backup is known to have the segment.
    pub fn discarded(&self, folder: &Path) -> PathBuf {
        folder.join(self.name() + ".discarded")
    }

    /// An empty file in a backup, which says that the segment was dropped before this backup had it.
    pub fn elsewhere(&self, folder: &Path) -> PathBuf {
        folder.join(self.name() + ".elsewhere")
    }

    /// An empty file in a backup from 0.3.0, which says that it lacked the segment before the upgrade.
    /// That release left the same files whether a segment was given up or lost.
    pub fn unexplained(&self, folder: &Path) -> PathBuf {
        folder.join(self.name() + ".unexplained")
    }

    /// An empty file in a backup, which says that the original has never been sound enough to copy.
    pub fn uncopied(&self, folder: &Path) -> PathBuf {
        folder.join(self.name() + ".uncopied")
    }

    /// Where its file is until the catalog has it.
    pub fn pending(&self, folder: &Path) -> PathBuf {
        folder.join(format!(".{}.pending", self.name()))
    }

    pub fn overlaps(&self, period: Period) -> bool {
        !period.starts_after(self.end) && !period.has_ended_by(self.start)
    }

    pub fn unreadable(&self, error: std::io::Error) -> Error {
        match crate::durable::is_damage(&error) {
            true => self.damaged(error),
            false => Error::SegmentUnreadable { name: self.name(), error },
        }
    }

    pub fn damaged(&self, why: impl ToString) -> Error {
        Error::SegmentDamaged { name: self.name(), why: why.to_string() }
    }
}

impl Segments {
    pub fn open(history: &Path, database: &Connection) -> Result<Self, Error> {
        let catalog = read_catalog(database)?.into_iter().map(Arc::new);
        let (cache, absent, scanned) = Default::default();
        let (folder, catalog) = (history.join(FOLDER), RwLock::new(catalog.collect()));
        Ok(Self { folder, catalog, cache, absent, scanned })
    }

    pub fn newest(&self) -> Option<Arc<Segment>> {
        self.catalog.read().last().cloned()
    }

    /// The id of the last entry that is sealed, or 0.
    pub fn last_entry(&self) -> u64 {
        self.newest().map_or(0, |it| it.last)
    }

    /// The segment whose ids take in `id`.
    pub fn holding(&self, id: u64) -> Option<Arc<Segment>> {
        let catalog = self.catalog.read();
        catalog.get(catalog.partition_point(|it| it.last < id)).cloned()
    }
}

pub(crate) fn read_catalog(database: &Connection) -> Result<Vec<Segment>, Error> {
    CATALOG.from(database, &[0])?.map(|row| Ok(row?.1)).collect()
}
