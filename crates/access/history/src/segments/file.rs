//! Writes a segment's file, and finds items in one.
//!
//! Row groups are small, so that one trader's rows are quick to decode. That makes Parquet's footer
//! too long to parse for each read, and it has no checksums. So between the row groups, where other
//! readers do not look, the file has an index of its own. The catalog has the checksum of that index,
//! and the index has that of each row group, so the decoder is given only bytes that are sound.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parquet::file::writer::SerializedFileWriter;
use sha2::{Digest, Sha256};
use wire::{decode, encode};

use super::columns::{self, Chunks, Columns};
use super::group::{Group, cells_of};
use super::item::{Item, Place, Section};
use super::{Segment, Segments};
use crate::Error;

/// A larger row group compresses a little better, and takes longer to read. See the journal.
const GROUP_ROWS: usize = 2_048;
/// Proofs are long, so their row groups end sooner.
const GROUP_BYTES: usize = 512 << 10;
/// A row group that has been read takes about 1 MB, and an index up to 0.2 MB.
const GROUPS_CACHED: usize = 64;
const INDEXES_CACHED: usize = 256;

/// Some bytes of a file.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    offset: u64,
    length: u32,
    checksum: u32,
}

/// Each row group's first item and its bytes. Those end with a [`Trailer`], and the length of that.
type Index = Vec<(Place, Extent)>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Trailer {
    rows: u16,
    chunks: Chunks,
}

/// What has been read lately, by the number of its segment.
pub(crate) struct Cache {
    indexes: quick_cache::sync::Cache<u64, Arc<Index>>,
    groups: quick_cache::sync::Cache<(u64, usize), Arc<Group>>,
}

impl Default for Cache {
    fn default() -> Self {
        use quick_cache::sync::Cache;
        Self { indexes: Cache::new(INDEXES_CACHED), groups: Cache::new(GROUPS_CACHED) }
    }
}

/// Sums what passes through it.
pub(super) struct Summing<W> {
    pub out: W,
    pub whole: Sha256,
    part: crc32fast::Hasher,
}

impl<W> Summing<W> {
    pub fn new(out: W) -> Self {
        Self { out, whole: Sha256::new(), part: crc32fast::Hasher::new() }
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.out.write(bytes)?;
        self.whole.update(&bytes[..count]);
        self.part.update(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Is given a segment's items, in order.
pub(super) struct FileWriter {
    parquet: SerializedFileWriter<Summing<File>>,
    /// Where the part that is being written starts.
    offset: u64,
    index: Index,
    group: Vec<Item>,
    group_bytes: usize,
}

impl FileWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        let parquet = columns::file_writer(Summing::new(File::create(path)?))?;
        let mut writer = Self { parquet, offset: 0, index: vec![], group: vec![], group_bytes: 0 };
        writer.end_part(&[]).map(|_| writer)
    }

    /// `bytes` is about how long the item is.
    pub fn add(&mut self, item: Item, bytes: usize) -> io::Result<()> {
        let is_full = self.group.len() == GROUP_ROWS || self.group_bytes >= GROUP_BYTES;
        if is_full || self.group.last().is_some_and(|it| it.place().section != item.place().section)
        {
            self.end_group()?;
        }
        self.group.push(item);
        self.group_bytes += bytes;
        Ok(())
    }

    /// Syncs the file, and notes its length and checksums in `segment`.
    pub fn finish(mut self, segment: &mut Segment) -> io::Result<()> {
        self.end_group()?;
        segment.index = self.end_part(&encode(&self.index))?;
        let Summing { out, whole, .. } = self.parquet.into_inner()?;
        (segment.bytes, segment.sha256) = (out.metadata()?.len(), whole.finalize().into());
        crate::durable::sync_file(&out)
    }

    fn end_group(&mut self) -> io::Result<()> {
        let Some(first) = self.group.first().map(Item::place) else { return Ok(()) };
        let chunks = columns::write(&mut self.parquet, &cells_of(&self.group))?;
        let mut trailer = encode(&Trailer { rows: self.group.len() as u16, chunks });
        trailer.extend((trailer.len() as u16).to_le_bytes());
        let extent = self.end_part(&trailer)?;
        self.index.push((first, extent));
        self.group.clear();
        self.group_bytes = 0;
        Ok(())
    }

    fn end_part(&mut self, last_bytes: &[u8]) -> io::Result<Extent> {
        self.parquet.write_all(last_bytes)?;
        self.parquet.flush()?;
        let offset = std::mem::replace(&mut self.offset, self.parquet.bytes_written() as u64);
        let checksum = std::mem::take(&mut self.parquet.inner_mut().part).finalize();
        Ok(Extent { offset, length: (self.offset - offset) as u32, checksum })
    }
}

fn read_part(segment: &Segment, path: &Path, extent: Extent) -> Result<Vec<u8>, Error> {
    let mut bytes = vec![0; extent.length as usize];
    match File::open(path).and_then(|file| file.read_exact_at(&mut bytes, extent.offset)) {
        Ok(()) if crc32fast::hash(&bytes) == extent.checksum => Ok(bytes),
        Ok(()) => {
            Err(segment.damaged(format_args!("it fails a checksum at byte {}", extent.offset)))
        }
        Err(error) => Err(match error.kind() {
            io::ErrorKind::NotFound => Error::Absent(segment.into()),
            io::ErrorKind::UnexpectedEof => segment.damaged("it is cut short"),
            _ => segment.unreadable(error),
        }),
    }
}

fn read_index(segment: &Segment, path: &Path) -> Result<Index, Error> {
    decode(&read_part(segment, path, segment.index)?).map_err(|why| segment.damaged(why))
}

fn read_group(
    segment: &Segment,
    path: &Path,
    (first, extent): (Place, Extent),
) -> Result<Group, Error> {
    let bytes = Bytes::from(read_part(segment, path, extent)?);
    let trailer = bytes.split_last_chunk().and_then(|(rest, length)| {
        decode(&rest[rest.len().checked_sub(u16::from_le_bytes(*length).into())?..]).ok()
    });
    let Trailer { rows, chunks } =
        trailer.ok_or_else(|| segment.damaged("a row group has no end"))?;
    let columns = Columns::read(bytes, &chunks, rows.into()).map_err(|why| segment.damaged(why))?;
    Group::new(first.section, columns, rows.into())
        .ok_or_else(|| segment.damaged("a row lacks a cell"))
}

/// Shows `visit` the row groups of the sections that are `wanted`, in order, and caches none.
pub(crate) fn scan(
    segment: &Segment,
    path: &Path,
    wanted: impl Fn(Section) -> bool,
    mut visit: impl FnMut(&Group) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut groups = read_index(segment, path)?.into_iter().filter(|it| wanted(it.0.section));
    groups.try_for_each(|group| visit(&read_group(segment, path, group)?))
}

impl Segments {
    /// The last item of `place`'s section that is not after it.
    pub fn up_to(&self, segment: &Segment, place: Place) -> Result<Option<Item>, Error> {
        let (Cache { indexes, groups }, path) = (&self.cache, || segment.path(&self.folder));
        let index = indexes
            .get_or_insert_with(&segment.number, || read_index(segment, &path()).map(Arc::new))?;
        let number = index.partition_point(|(first, _)| *first <= place).checked_sub(1);
        let Some(number) = number.filter(|it| index[*it].0.section == place.section) else {
            return Ok(None);
        };
        let group = groups.get_or_insert_with(&(segment.number, number), || {
            read_group(segment, &path(), index[number]).map(Arc::new)
        })?;
        let row = group.places.partition_point(|it| *it <= place).checked_sub(1);
        Ok(row.map(|row| group.item(row)))
    }

    pub fn get(&self, segment: &Segment, place: Place) -> Result<Option<Item>, Error> {
        Ok(self.up_to(segment, place)?.filter(|item| item.place() == place))
    }
}
