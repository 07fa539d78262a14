//! Records in order, in a folder of files. Only the newest file is kept open.
//!
//! Nothing here is needed to vote or to recover state. Where blocks are missing or damaged, the
//! files before them stay, and a reader who reaches them is sent to another observer. An empty file marks
//! where missing blocks begin, so that gaps are known without reading anything.

use std::collections::VecDeque;
use std::io;
use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
use std::sync::Arc;

use host::{File, Folder};

use super::segment::{self, Format, MAGIC};

const SEGMENT_BYTES_MAX: u64 = 16 << 20;
/// The bound is kept by dropping whole files, so there are at least this many.
const SEGMENTS_MIN: u64 = 8;
/// Syncing little and often keeps the log's own syncs from queueing behind a large one.
const UNSYNCED_BYTES_MAX: u64 = 512 << 10;
const START: u64 = MAGIC.len() as u64;
/// Where fetched records are written, before they are put in a gap.
pub const FETCHED: &str = "gap.draft";

pub struct Shelf {
    folder: Arc<dyn Folder>,
    bytes_max: u64,
    segments: VecDeque<Segment>,
    /// The newest segment's file, if the next record can go in it.
    appending: Option<Arc<dyn File>>,
    /// The newest block that is held, or that the next record will follow.
    last: u64,
    unsynced: u64,
}

/// The records that follow block `after`, in the first `size` bytes of a file.
#[derive(Clone, Copy)]
pub struct Segment {
    pub after: u64,
    pub size: u64,
}

impl Segment {
    fn is_gap(&self) -> bool {
        self.size <= START
    }
}

/// The blocks above `after`, up to `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blocks {
    pub after: u64,
    pub last: u64,
}

/// A file of records for a gap, which is synced and not yet in place.
pub struct Draft {
    name: &'static str,
    blocks: Blocks,
    size: u64,
}

impl Draft {
    /// `records` are made by [`segment::put`]. It replaces any draft with this `name`.
    pub fn write(
        folder: &dyn Folder,
        name: &'static str,
        blocks: Blocks,
        records: &[u8],
    ) -> io::Result<Self> {
        let file = folder.create(name)?;
        file.write_at(0, MAGIC)?;
        let mut size = START;
        for piece in records.chunks(UNSYNCED_BYTES_MAX as usize) {
            file.write_at(size, piece)?;
            file.sync()?;
            size += piece.len() as u64;
        }
        Ok(Self { name, blocks, size })
    }
}

/// How large a file grows on a shelf with this bound.
pub fn segment_bytes(bytes_max: u64) -> u64 {
    SEGMENT_BYTES_MAX.min(bytes_max / SEGMENTS_MIN)
}

impl Shelf {
    /// Keeps the records up to block `last`, which the next will follow, and drops the later ones.
    /// `bytes_max` sets the size of each file.
    pub fn open(folder: Arc<dyn Folder>, bytes_max: u64, last: u64) -> io::Result<Self> {
        let segments = segments_in(&*folder, "")?.into();
        let mut shelf = Self { folder, bytes_max, segments, appending: None, last, unsynced: 0 };
        while let Some(ahead) = shelf.segments.pop_back_if(|segment| segment.after >= last) {
            shelf.remove(ahead)?;
        }
        if let Some(newest) = shelf.segments.back_mut() {
            let file = shelf.folder.open(&segment::name(newest.after))?;
            // A file that cannot be read is left as it is, like a damaged one.
            let sound = end_by(&*file, newest.size, last).ok().flatten();
            let (number, end) = sound.unwrap_or((newest.after, 0));
            // Summaries leave empty blocks out, so a sound record may follow although `last` has none.
            let is_sound_after = || segment::read(&*file, end.max(START), newest.size, 0).is_ok();
            if number < last && newest.size > end.max(START) && !is_sound_after() {
                tracing::warn!(
                    file = segment::name(newest.after),
                    "the records after block {number} are damaged or of a later format, \
                     so they are left as they are, and readers must ask another replica"
                );
            } else {
                newest.size = end;
                file.resize(end)?;
            }
            // A sync may have failed, in this process or an earlier one. That leaves bytes that
            // can be read, but that no later sync stores unless they are written again.
            if end > 0 {
                let mut kept = vec![0; end as usize];
                file.read_at(0, &mut kept)?;
                file.write_at(0, &kept)?;
            }
            file.sync()?;
            let goes_on = number == last && Format::of(&*file) == Some(Format::Current);
            shelf.appending = goes_on.then_some(file);
            if newest.after < number && number < last {
                shelf.mark_gap(number)?;
            }
        }
        shelf.folder.sync()?;
        Ok(shelf)
    }

    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn set_bytes_max(&mut self, bytes_max: u64) {
        self.bytes_max = bytes_max;
    }

    /// Drops the files that start before `block`, in an order that outlasts a power cut.
    pub fn drop_before(&mut self, block: u64) -> io::Result<()> {
        while let Some(oldest) = self.segments.pop_front_if(|oldest| oldest.after < block) {
            self.remove(oldest)?;
            self.folder.sync()?;
        }
        self.appending.take_if(|_| self.segments.is_empty());
        Ok(())
    }

    /// Durably puts `draft` in a `gap`, which it must begin in.
    pub fn insert(&mut self, Draft { name, blocks, size }: Draft, gap: Blocks) -> io::Result<()> {
        if blocks.last < gap.last {
            self.mark_gap(blocks.last)?;
            self.folder.sync()?;
        }
        self.folder.rename(name, &segment::name(blocks.after))?;
        self.place(Segment { after: blocks.after, size });
        self.folder.sync()
    }

    /// Marks what cannot be read of the file that should have the record after `block`. A file that is
    /// damaged from its start stays until there is another to put in its place.
    pub fn examine(&mut self, block: u64) -> io::Result<()> {
        let following = self.segments.partition_point(|it| it.after <= block);
        let Some(place) = following.checked_sub(1) else { return Ok(()) };
        let Segment { after, size } = self.segments[place];
        let number = match self.folder.open(&segment::name(after)) {
            Err(error) if error.kind() == NotFound => self.mark_gap(after).map(|()| after)?,
            file => end_by(&*file?, size, u64::MAX)?.map_or(after, |(number, _)| number),
        };
        if number >= self.segments.get(following).map_or(self.last, |next| next.after) {
            return Ok(());
        }
        if following == self.segments.len() {
            self.sync()?;
            self.appending = None;
        }
        if number > after {
            return self.mark_gap(number);
        }
        self.segments[place].size = 0;
        Ok(())
    }

    fn mark_gap(&mut self, after: u64) -> io::Result<()> {
        self.folder.create(&segment::name(after))?;
        self.place(Segment { after, size: 0 });
        Ok(())
    }

    fn place(&mut self, segment: Segment) {
        match self.segments.binary_search_by_key(&segment.after, |it| it.after) {
            Ok(place) => self.segments[place] = segment,
            Err(place) => self.segments.insert(place, segment),
        }
    }

    /// Adds `records`, made by [`segment::put`], which run from after block `previous` to `last`.
    pub fn append(&mut self, previous: u64, last: u64, records: &[u8]) -> io::Result<()> {
        if previous != self.last {
            self.sync()?;
            *self = Self::open(self.folder.clone(), self.bytes_max, previous)?;
        }
        self.require_newest_in_place()?;
        let size_max = segment_bytes(self.bytes_max);
        let has_room = self.segments.back().is_some_and(|newest| newest.size < size_max);
        let file = match self.appending.clone().filter(|_| has_room) {
            Some(file) => file,
            None => self.begin_segment()?,
        };
        let newest = self.segments.back_mut().expect("its file is open");
        file.write_at(newest.size, records)?;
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
        self.appending.as_ref().map_or(Ok(()), |file| file.sync())
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced == 0
    }

    /// The files as they are now.
    pub fn contents(&self) -> Contents {
        let segments = self.segments.iter().copied().collect();
        Contents { folder: self.folder.clone(), suffix: String::new(), segments, last: self.last }
    }

    /// A file that was deleted or cut short still takes writes, which nobody could read.
    fn require_newest_in_place(&self) -> io::Result<()> {
        let Some(newest) = self.segments.back().filter(|_| self.appending.is_some()) else {
            return Ok(());
        };
        let name = segment::name(newest.after);
        match self.folder.open(&name)?.size()? == newest.size {
            true => Ok(()),
            false => Err(io::Error::other(format!("another program has changed {name}"))),
        }
    }

    fn begin_segment(&mut self) -> io::Result<Arc<dyn File>> {
        self.sync()?;
        let file = self.folder.create(&segment::name(self.last))?;
        file.write_at(0, MAGIC)?;
        self.segments.push_back(Segment { after: self.last, size: START });
        self.folder.sync()?;
        Ok(self.appending.insert(file).clone())
    }

    fn remove(&self, dropped: Segment) -> io::Result<()> {
        self.folder.remove(&segment::name(dropped.after))
    }
}

pub fn segments_in(folder: &dyn Folder, suffix: &str) -> io::Result<Vec<Segment>> {
    let size = |after| folder.open(&(segment::name(after) + suffix))?.size();
    let names = folder.list()?;
    let starts = names.iter().filter_map(|name| segment::parse_name(name.strip_suffix(suffix)?));
    starts.map(|after| Ok(Segment { after, size: size(after)? })).collect()
}

/// The block that the newest file in `folder` follows.
pub fn newest_in(folder: &dyn Folder) -> io::Result<Option<u64>> {
    Ok(folder.list()?.iter().filter_map(|name| segment::parse_name(name)).max())
}

/// The newest block that a shelf in `folder` could be opened at and keep its records.
pub fn last_in(folder: &dyn Folder) -> io::Result<Option<u64>> {
    newest_in(folder)?.map(|after| last_of(folder, after, "")).transpose()
}

fn last_of(folder: &dyn Folder, after: u64, suffix: &str) -> io::Result<u64> {
    let file = folder.open(&(segment::name(after) + suffix))?;
    Ok(end_by(&*file, file.size()?, u64::MAX)?.map_or(after, |(number, _)| number))
}

/// The same, but a newest file that cannot be read counts as empty.
pub fn end_of(folder: &dyn Folder) -> io::Result<Option<u64>> {
    match last_in(folder) {
        Err(error) if error.get_ref().is_some_and(|it| it.is::<host::Unreadable>()) => {
            newest_in(folder)
        }
        last => last,
    }
}

/// The newest record in `folder` that can be read.
pub fn newest_record_in(folder: &dyn Folder) -> io::Result<Option<wire::Record>> {
    let names = folder.list()?.into_iter().filter(|name| segment::parse_name(name).is_some());
    Ok(names.rev().find_map(|name| {
        let file = folder.open(&name).ok()?;
        let size = file.size().ok()?;
        wire::decode(&segment::read(&*file, START, size, size).ok()?.last()?.bytes).ok()
    }))
}

/// The last sound record of a file that is not past block `last`: its number, and where it ends.
fn end_by(file: &dyn File, size: u64, last: u64) -> io::Result<Option<(u64, u64)>> {
    match segment::read(file, START, size, size) {
        Ok(records) => {
            Ok(records.take_while(|it| it.number <= last).last().map(|it| (it.number, it.end)))
        }
        Err(error) if are_gone(&error) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Whether a failed read shows that the records are not there, so that no retry could find them.
fn are_gone(error: &io::Error) -> bool {
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// What a shelf held at one moment.
#[derive(Clone)]
pub struct Contents {
    folder: Arc<dyn Folder>,
    /// What follows the usual name of each file.
    suffix: String,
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
    /// What `folder` holds, which this leaves as it is.
    pub fn of(folder: Arc<dyn Folder>) -> io::Result<Self> {
        Self::named(folder, String::new())
    }

    /// The same for the files whose names end in `suffix`.
    pub fn named(folder: Arc<dyn Folder>, suffix: String) -> io::Result<Self> {
        let segments = segments_in(&*folder, &suffix)?;
        let last = segments.last().map_or(Ok(0), |it| last_of(&*folder, it.after, &suffix))?;
        Ok(Self { folder, suffix, segments, last })
    }

    /// Deletes each file that `is_unneeded`, given the block before it and the last that it may hold.
    pub fn delete_files(&mut self, is_unneeded: impl Fn(u64, u64) -> bool) -> io::Result<()> {
        let mut place = 0;
        while let Some(&Segment { after, .. }) = self.segments.get(place) {
            if is_unneeded(after, self.segments.get(place + 1).map_or(self.last, |it| it.after)) {
                match self.folder.remove(&segment::name(after)) {
                    Err(error) if error.kind() != NotFound => return Err(error),
                    _ => self.segments.remove(place),
                };
            } else {
                place += 1;
            }
        }
        Ok(())
    }

    /// No record is held of this block, or of earlier ones.
    pub fn oldest(&self) -> u64 {
        self.segments.first().map_or(self.last, |segment| segment.after)
    }

    /// The blocks that are marked as missing after the oldest file's start.
    pub fn gaps(&self) -> Vec<Blocks> {
        self.runs(true)
    }

    /// The blocks between those gaps.
    pub fn held(&self) -> Vec<Blocks> {
        self.runs(false)
    }

    fn runs(&self, of_gaps: bool) -> Vec<Blocks> {
        let runs = Vec::from_iter(self.segments.chunk_by(|a, b| a.is_gap() == b.is_gap()));
        let ends = runs.iter().skip(1).map(|run| run[0].after).chain([self.last]);
        let wanted = runs.iter().zip(ends).filter(|(run, _)| run[0].is_gap() == of_gaps);
        let blocks = wanted.map(|(run, last)| Blocks { after: run[0].after, last });
        blocks.filter(|it| it.after < it.last).collect()
    }

    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.size).sum()
    }

    /// Where the files would start, if the oldest went until the rest were within `bytes_max`.
    /// The newest always stays.
    pub fn start_within(&self, bytes_max: u64) -> u64 {
        let mut bytes = 0;
        let fitting = self.segments.iter().rev().take_while(|segment| {
            bytes += segment.size;
            bytes <= bytes_max
        });
        fitting.last().or(self.segments.last()).map_or(self.last, |first| first.after)
    }

    /// Where the second file starts, if the first must go to keep within `bytes_max`.
    pub fn first_excess(&self, bytes_max: u64) -> Option<u64> {
        self.segments.get(1).filter(|_| self.bytes() > bytes_max).map(|second| second.after)
    }

    /// Reads about `wanted` bytes onward from a `bookmark` that is behind `last`, and moves it. The
    /// list is empty while it looks for its place. An error names the block to ask after instead.
    pub fn read(&self, bookmark: &mut Bookmark, wanted: u64) -> Result<Vec<bytes::Bytes>, u64> {
        self.read_or_explain(bookmark, wanted).map_err(|(resumes_after, _)| resumes_after)
    }

    /// The same, with the disk's error if the records may still be there.
    pub fn read_or_explain(
        &self,
        bookmark: &mut Bookmark,
        wanted: u64,
    ) -> Result<Vec<bytes::Bytes>, (u64, Option<io::Error>)> {
        let following = self.segments.partition_point(|segment| segment.after <= bookmark.after);
        let segment = &self.segments[following.checked_sub(1).ok_or((self.oldest(), None))?];
        let place = bookmark.place.filter(|(after, _)| *after == segment.after);
        let offset = place.map_or(START, |(_, offset)| offset);
        let name = segment::name(segment.after) + &self.suffix;
        let next = self.segments[following..].iter().find(|it| !it.is_gap());
        let records = (self.folder.open(&name))
            .and_then(|file| segment::read(&*file, offset, segment.size, wanted))
            .map_err(|error| {
                if offset < segment.size && error.kind() != NotFound {
                    tracing::warn!(%error, file = name, "cannot read records");
                }
                (next.map_or(self.last, |next| next.after), Some(error).filter(|it| !are_gone(it)))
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
    fn versions_1_and_2_are_read_and_continued_in_version_3() {
        let folder = folder();
        for (after, old) in [(0, BLOCKS_1_TO_3_IN_VERSION_1), (2, BLOCK_3_IN_VERSION_2)] {
            folder.replace(&segment::name(after), &hex::decode(old).unwrap()).unwrap();
            drop(Shelf::open(folder.clone(), u64::MAX, after.max(1) + 1).unwrap());
        }
        append(&mut Shelf::open(folder.clone(), u64::MAX, 3).unwrap(), 4, b"fourth");
        assert!(folder.read(&segment::name(3)).unwrap().unwrap().starts_with(b"TWRECS\0\x03"));

        let contents = Shelf::open(folder, u64::MAX, 4).unwrap().contents();
        let mut bookmark = Bookmark::new(0);
        assert_eq!(contents.read(&mut bookmark, 100).unwrap(), ["first", "second"]);
        assert_eq!(contents.read(&mut bookmark, 100).unwrap(), ["third"]);
        assert_eq!(contents.read(&mut bookmark, 100).unwrap(), ["fourth"]);

        let mut written = MAGIC.to_vec();
        segment::put(&mut written, 3, b"third");
        assert_eq!(hex::encode(written)[16..], BLOCK_3_IN_VERSION_2[16..]);
    }

    #[test]
    fn missing_blocks_cost_none_of_the_records_before_them() {
        let folder = folder();
        append(&mut Shelf::open(folder.clone(), u64::MAX, 0).unwrap(), 1, b"first");
        let mut shelf = Shelf::open(folder, u64::MAX, 7).unwrap();
        append(&mut shelf, 8, b"eighth");
        let (contents, mut bookmark) = (shelf.contents(), Bookmark::new(0));
        assert_eq!(contents.read(&mut bookmark, 100).unwrap(), ["first"]);
        assert_eq!(contents.read(&mut bookmark, 100), Err(7));
        assert_eq!(contents.read(&mut Bookmark::new(7), 100).unwrap(), ["eighth"]);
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
    fn files_that_were_dropped_do_not_come_back_after_a_power_cut() {
        for seed in 0..8 {
            let machine = World::stepped(seed).machine("replica");
            let folder = || machine.start().disk.folder("records".as_ref()).unwrap();
            let mut shelf = Shelf::open(folder(), 0, 0).unwrap();
            (1..=4).for_each(|number| append(&mut shelf, number, b"a file each"));
            shelf.drop_before(3).unwrap();
            machine.power_off();
            assert_eq!(folder().list().unwrap(), [segment::name(3)]);
        }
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
