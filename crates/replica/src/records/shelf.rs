//! The newest records, in a folder of files with a bound on their total size.
//!
//! The shelf always holds an unbroken chain of blocks. Nothing here is needed to vote or to recover
//! state, so whatever is missing or damaged is dropped, and readers are sent to another replica.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use host::{File, Folder};

use super::segment::{self, Format, MAGIC};

const SEGMENT_BYTES_MAX: u64 = 16 << 20;
/// The bound is kept by dropping whole files, so there are at least this many.
const SEGMENTS_MIN: u64 = 8;
/// Syncing little and often keeps the log's own syncs from queueing behind a large one.
const UNSYNCED_BYTES_MAX: u64 = 512 << 10;
const START: u64 = MAGIC.len() as u64;

pub struct Shelf {
    folder: Arc<dyn Folder>,
    bytes_max: u64,
    segments: VecDeque<Segment>,
    /// The newest block that is held, or that the next record will follow.
    last: u64,
    /// Whether the newest file is of an earlier version, and so takes no more records.
    outdated: bool,
    unsynced: u64,
}

/// The records that follow block `after`, in the first `size` bytes of a file.
#[derive(Clone)]
pub struct Segment {
    pub after: u64,
    pub file: Arc<dyn File>,
    pub size: u64,
}

impl Shelf {
    /// Keeps the records up to block `last`, where the replica's state now is, and drops the rest.
    /// If the chain does not reach that block it starts again from there.
    pub fn open(folder: Arc<dyn Folder>, bytes_max: u64, last: u64) -> io::Result<Self> {
        let mut segments = VecDeque::new();
        for after in folder.list()?.iter().filter_map(|name| segment::parse_name(name)) {
            let file = folder.open(&segment::name(after))?;
            segments.push_back(Segment { after, size: file.size()?, file });
        }
        let mut shelf = Self { folder, bytes_max, segments, last, outdated: false, unsynced: 0 };
        while let Some(ahead) = shelf.segments.pop_back_if(|segment| segment.after >= last) {
            shelf.remove(&ahead)?;
        }
        match shelf.segments.back_mut().and_then(|newest| Some((end_of(newest, last)?, newest))) {
            Some((end, newest)) => {
                newest.size = end;
                newest.file.resize(end)?;
                // A sync may have failed, in this process or an earlier one. That leaves bytes that
                // can be read, but that no later sync stores unless they are written again.
                let mut kept = vec![0; end as usize];
                newest.file.read_at(0, &mut kept)?;
                newest.file.write_at(0, &kept)?;
                newest.file.sync()?;
                shelf.outdated = Format::of(&*newest.file) != Some(Format::Compressed);
            }
            None => shelf.restart(last)?,
        }
        shelf.folder.sync()?;
        Ok(shelf)
    }

    /// Drops everything. The next record follows block `last`.
    pub fn restart(&mut self, last: u64) -> io::Result<()> {
        self.last = last;
        while let Some(oldest) = self.segments.pop_front() {
            self.remove(&oldest)?;
        }
        self.folder.sync()
    }

    /// Adds `records`, made by [`segment::put`], which run from after block `previous` to `last`.
    pub fn append(&mut self, previous: u64, last: u64, records: &[u8]) -> io::Result<()> {
        if previous != self.last {
            self.restart(previous)?;
        }
        let size_max = SEGMENT_BYTES_MAX.min(self.bytes_max / SEGMENTS_MIN);
        if self.outdated || self.segments.back().is_none_or(|newest| newest.size >= size_max) {
            self.begin_segment()?;
        }
        let newest = self.segments.back_mut().expect("one was just begun");
        newest.file.write_at(newest.size, records)?;
        newest.size += records.len() as u64;
        self.last = last;
        self.unsynced += records.len() as u64;
        if self.unsynced >= UNSYNCED_BYTES_MAX {
            self.sync()?;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.unsynced = 0;
        self.segments.back().map_or(Ok(()), |newest| newest.file.sync())
    }

    /// The files as they are now. They stay readable after the shelf has dropped them.
    pub fn contents(&self) -> Contents {
        Contents { segments: self.segments.iter().cloned().collect(), last: self.last }
    }

    fn begin_segment(&mut self) -> io::Result<()> {
        self.sync()?;
        let mut bytes: u64 = self.segments.iter().map(|segment| segment.size).sum();
        while let Some(oldest) = self.segments.pop_front_if(|_| bytes > self.bytes_max) {
            bytes -= oldest.size;
            self.remove(&oldest)?;
        }
        let file = self.folder.create(&segment::name(self.last))?;
        file.write_at(0, MAGIC)?;
        self.segments.push_back(Segment { after: self.last, file, size: START });
        self.outdated = false;
        self.folder.sync()
    }

    fn remove(&self, dropped: &Segment) -> io::Result<()> {
        self.folder.remove(&segment::name(dropped.after))
    }
}

/// The newest block that a shelf in `folder` could be opened at and keep its records.
pub fn last_in(folder: &dyn Folder) -> Option<u64> {
    let after = folder.list().ok()?.iter().filter_map(|name| segment::parse_name(name)).max()?;
    let newest = || {
        let file = folder.open(&segment::name(after)).ok()?;
        let size = file.size().ok()?;
        Some(segment::read(&*file, START, size, size).ok()?.last()?.number)
    };
    newest().or(Some(after))
}

/// Where block `number` ends in a segment, if that much of it is sound.
fn end_of(segment: &Segment, number: u64) -> Option<u64> {
    let mut records = segment::read(&*segment.file, START, segment.size, segment.size).ok()?;
    records.find(|record| record.number == number).map(|record| record.end)
}

/// What a shelf held at one moment.
#[derive(Clone, Default)]
pub struct Contents {
    pub segments: Vec<Segment>,
    pub last: u64,
}

/// How far one reader has come.
#[derive(Clone, Copy)]
pub struct Bookmark {
    /// The newest block that it has.
    pub after: u64,
    /// The segment, and the offset in it, where its next record was to be.
    place: Option<(u64, u64)>,
}

impl Bookmark {
    pub fn new(after: u64) -> Self {
        Self { after, place: None }
    }
}

impl Contents {
    /// Every record after this block is held.
    pub fn oldest(&self) -> u64 {
        self.segments.first().map_or(self.last, |segment| segment.after)
    }

    /// Reads about `wanted` bytes onward from a `bookmark` that is behind `last`, and moves it. The
    /// list is empty while it looks for its place. An error names the block to ask after instead.
    pub fn read(&self, bookmark: &mut Bookmark, wanted: u64) -> Result<Vec<bytes::Bytes>, u64> {
        let following = self.segments.partition_point(|segment| segment.after <= bookmark.after);
        let segment = &self.segments[following.checked_sub(1).ok_or(self.oldest())?];
        let place = bookmark.place.filter(|(after, _)| *after == segment.after);
        let offset = place.map_or(START, |(_, offset)| offset);
        let records =
            segment::read(&*segment.file, offset, segment.size, wanted).map_err(|error| {
                tracing::warn!(%error, file = segment::name(segment.after), "cannot read records");
                self.segments.get(following).map_or(self.last, |next| next.after)
            })?;
        let (mut unseen, mut taken) = (Vec::new(), 0);
        for record in records {
            bookmark.place = Some((segment.after, record.end));
            taken += record.bytes.len() as u64;
            if record.number > bookmark.after {
                bookmark.after = record.number;
                unseen.push(record.bytes);
            }
            if taken >= wanted {
                break;
            }
        }
        Ok(unseen)
    }
}

#[cfg(test)]
mod tests {
    use host::simulated::{DiskFault, World};

    use super::*;

    /// Known answers, worked out apart from this crate with Python's `zlib.crc32`.
    const BLOCKS_1_TO_3_IN_VERSION_1: &str = "5457524543530001\
        010000000000000005000000fb668d506669727374\
        02000000000000000600000043640c687365636f6e64\
        030000000000000004000000ebaa38206c6f7374";
    const BLOCK_3_IN_VERSION_2: &str = "5457524543530002\
        03000000000000000a0000000f38f23205000000507468697264";

    fn folder() -> Arc<dyn Folder> {
        World::stepped(1).machine("replica").start().disk.folder("records".as_ref()).unwrap()
    }

    fn append(shelf: &mut Shelf, number: u64, record: &[u8]) {
        let mut buffer = vec![];
        segment::put(&mut buffer, number, record);
        shelf.append(number - 1, number, &buffer).unwrap();
    }

    #[test]
    fn version_1_is_read_and_continued_in_version_2() {
        let folder = folder();
        let old = hex::decode(BLOCKS_1_TO_3_IN_VERSION_1).unwrap();
        folder.replace(&segment::name(0), &old).unwrap();
        append(&mut Shelf::open(folder.clone(), u64::MAX, 2).unwrap(), 3, b"third");
        let new = folder.read(&segment::name(2)).unwrap().unwrap();
        assert_eq!(hex::encode(new), BLOCK_3_IN_VERSION_2);

        let contents = Shelf::open(folder, u64::MAX, 3).unwrap().contents();
        let mut bookmark = Bookmark::new(0);
        assert_eq!(contents.read(&mut bookmark, 100).unwrap(), ["first", "second"]);
        assert_eq!(contents.read(&mut bookmark, 100).unwrap(), ["third"]);
    }

    #[test]
    fn records_whose_sync_failed_are_written_again() {
        let machine = World::stepped(1).machine("replica");
        let restart = |last| {
            let folder = machine.start().disk.folder("records".as_ref()).unwrap();
            Shelf::open(folder, u64::MAX, last).unwrap()
        };
        let mut shelf = restart(0);
        append(&mut shelf, 1, b"first");
        machine.fail_disk_after(0, DiskFault::SyncFails);
        shelf.sync().unwrap_err();
        machine.mend_disk();
        restart(1).sync().unwrap();
        machine.power_off();
        assert_eq!(restart(1).contents().read(&mut Bookmark::new(0), 100).unwrap(), ["first"]);
    }

    #[test]
    fn a_flipped_bit_in_a_record_or_its_lengths_is_damage() {
        let (file, mut sound) = (folder().create("file").unwrap(), MAGIC.to_vec());
        segment::put(&mut sound, 1, b"one record, with one record in it, and a tail");
        let size = sound.len() as u64;
        for bit in 8 * MAGIC.len()..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            file.write_at(0, &bytes).unwrap();
            // LZ4 ignores half of its last token, so a few flips change nothing.
            let is_lz4 = bit / 8 >= MAGIC.len() + 20;
            if let Ok(mut records) = segment::read(&*file, START, size, size) {
                assert!(is_lz4 && records.next().unwrap().bytes.ends_with(b"a tail"), "bit {bit}");
            }
        }
    }

    #[test]
    fn a_read_is_bounded_by_plain_bytes_however_well_they_compress() {
        let mut shelf = Shelf::open(folder(), u64::MAX, 0).unwrap();
        (1..=3).for_each(|number| append(&mut shelf, number, &[0; 1 << 20]));
        let (contents, mut bookmark) = (shelf.contents(), Bookmark::new(0));
        assert!(contents.segments[0].size < 20_000);
        for _ in 0..3 {
            assert!(contents.read(&mut bookmark, 20_000).unwrap() == [vec![0; 1 << 20]]);
        }
    }
}
