//! One file of a snapshot: compressed chunks that each end in a checksum.
//!
//! It is synced as it is written, so it never leaves the disk a backlog for the log to wait behind.
//! It never changes afterwards, and is removed once nothing holds it. Reads and writes block.

use std::io::{self, BufRead, Cursor, ErrorKind, Read};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use host::{File, Folder, Worker};

use crate::janitor::Janitor;
use crate::shared::Shared;
use crate::{Error, Packed, Result, deleted};

const PREFIX: &str = "snapshot-part-";
pub(crate) const CHUNK_BYTES: usize = 1 << 20;
pub(crate) const LENGTH_BYTES: usize = 4;
pub(crate) const CHECKSUM_BYTES: usize = 4;
/// A sync of the log may have to wait for this many.
const UNSYNCED_BYTES_MAX: u64 = 512 << 10;
/// A replica that needs a copy has no log to keep up, and syncs would take most of the copy's time.
pub(crate) const UNSYNCED_COPY_BYTES_MAX: u64 = 4 << 20;

pub(crate) fn name(number: u64) -> String {
    format!("{PREFIX}{number:012}")
}

pub(crate) fn number_in(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok()
}

/// What a part holds. It tells a part from any other, such as an old one of the same name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    /// Before compression.
    pub(crate) size: u64,
    /// Of the chunks' checksums.
    checksum: u32,
}

impl Summary {
    pub(crate) fn chunks(&self) -> u64 {
        self.size.div_ceil(CHUNK_BYTES as u64)
    }

    /// The size of a chunk before compression.
    pub(crate) fn chunk_size(&self, chunk: u64) -> usize {
        (self.size - chunk * CHUNK_BYTES as u64).min(CHUNK_BYTES as u64) as usize
    }

    fn add(&mut self, size: usize, stored: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(&stored[stored.len() - CHECKSUM_BYTES..]);
        *self = Self { size: self.size + size as u64, checksum: hasher.finalize() };
    }
}

/// Starts from the chunk's number, so that chunks cannot change places unnoticed.
pub(crate) fn checksum(chunk: u64, data: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&chunk.to_le_bytes());
    hasher.update(data);
    hasher.finalize().to_le_bytes()
}

/// Whether a stored chunk ends in the right checksum.
pub(crate) fn is_intact(chunk: u64, stored: &[u8]) -> bool {
    stored.split_last_chunk().is_some_and(|(data, sum)| *sum == checksum(chunk, data))
}

/// The chunks of a file, and where they lie.
pub(crate) struct Chunks {
    pub(crate) name: String,
    pub(crate) file: Arc<dyn File>,
    /// Where each chunk begins, and then where the last one ends.
    offsets: Vec<u64>,
    pub(crate) summary: Summary,
}

impl Chunks {
    /// Reads the whole part, so that damage is found now and not in the middle of loading it.
    pub(crate) fn open(folder: &dyn Folder, number: u64, expected: Summary) -> Result<Self> {
        let name = name(number);
        let file = folder.open(&name).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::Damaged(format!("{name} is missing")),
            _ => error.into(),
        })?;
        let chunks = Self::find(&name, file, 0, expected.size)?;
        let other = || Error::Damaged(format!("{name} belongs to another snapshot"));
        (chunks.summary == expected).then_some(chunks).ok_or_else(other)
    }

    /// Finds and checks the chunks that begin at `start` and hold `size` bytes.
    pub(crate) fn find(name: &str, file: Arc<dyn File>, start: u64, size: u64) -> Result<Self> {
        let whole = Summary { size, checksum: 0 };
        let mut found = Self::empty(name.to_owned(), file, start);
        for chunk in 0..whole.chunks() {
            let (start, size) = (found.end(), whole.chunk_size(chunk));
            let length = found.read(chunk, start, LENGTH_BYTES)?.get_u32_le() as usize;
            if length > lz4_flex::block::get_maximum_output_size(size) {
                return Err(damaged(name, chunk));
            }
            found.offsets.push(start + (LENGTH_BYTES + length + CHECKSUM_BYTES) as u64);
            found.summary.add(size, &found.stored(chunk)?);
        }
        Ok(found)
    }

    fn empty(name: String, file: Arc<dyn File>, start: u64) -> Self {
        Self { name, file, offsets: vec![start], summary: Summary::default() }
    }

    fn end(&self) -> u64 {
        *self.offsets.last().expect("the first offset is always there")
    }

    /// A chunk as it is on disk, checked.
    pub(crate) fn stored(&self, chunk: u64) -> Result<Bytes> {
        let (start, end) = (self.offsets[chunk as usize], self.offsets[chunk as usize + 1]);
        let stored = self.read(chunk, start, (end - start) as usize)?;
        is_intact(chunk, &stored).then_some(stored).ok_or_else(|| damaged(&self.name, chunk))
    }

    /// Decompresses a chunk into `plain`, which must be of its size.
    fn unpack(&self, chunk: u64, plain: &mut [u8]) -> Result<()> {
        let stored = self.stored(chunk)?;
        let block = stored.get(LENGTH_BYTES..stored.len() - CHECKSUM_BYTES).unwrap_or_default();
        let is_whole = lz4_flex::block::decompress_into(block, plain).ok() == Some(plain.len());
        is_whole.then_some(()).ok_or_else(|| damaged(&self.name, chunk))
    }

    pub(crate) fn plain(&self) -> Result<Vec<u8>> {
        let mut plain = vec![0; self.summary.size as usize];
        (0..)
            .zip(plain.chunks_mut(CHUNK_BYTES))
            .try_for_each(|(chunk, it)| self.unpack(chunk, it))?;
        Ok(plain)
    }

    fn read(&self, chunk: u64, offset: u64, length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        match self.file.read_at(offset, &mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(damaged(&self.name, chunk))
            }
            read => Ok(read.map(|()| bytes.into())?),
        }
    }
}

pub(crate) fn damaged(name: &str, chunk: u64) -> Error {
    Error::Damaged(format!("chunk {chunk} of {name} is damaged"))
}

/// A complete and synced file, which any number of snapshots may share. Cheap to clone.
#[derive(Clone)]
pub struct Part(Arc<(Chunks, Hold)>);

impl Part {
    pub(crate) fn new(chunks: Chunks, claim: Hold) -> Self {
        Self(Arc::new((chunks, claim)))
    }

    /// The bytes that were written, checked. Blocks.
    pub fn read(&self) -> Result<Vec<u8>> {
        self.chunks().plain()
    }

    pub fn reader(&self) -> PartReader {
        PartReader { part: self.clone(), next: 0, plain: Cursor::default() }
    }

    pub(crate) fn chunks(&self) -> &Chunks {
        &self.0.0
    }

    pub(crate) fn claim(&self) -> &Hold {
        &self.0.1
    }
}

/// Reads a part with one chunk in memory at a time. It blocks, and its errors hold an [`Error`].
pub struct PartReader {
    part: Part,
    next: u64,
    plain: Cursor<Vec<u8>>,
}

impl PartReader {
    fn read_chunk(&mut self) -> Result<()> {
        let (chunks, mut plain) =
            (self.part.chunks(), std::mem::take(&mut self.plain).into_inner());
        if self.next < chunks.summary.chunks() {
            plain.resize(chunks.summary.chunk_size(self.next), 0);
            chunks.unpack(self.next, &mut plain)?;
            (self.next, self.plain) = (self.next + 1, Cursor::new(plain));
        }
        Ok(())
    }
}

impl BufRead for PartReader {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.plain.position() == self.plain.get_ref().len() as u64 {
            self.read_chunk()?;
        }
        self.plain.fill_buf()
    }

    #[inline]
    fn consume(&mut self, amount: usize) {
        self.plain.consume(amount);
    }
}

impl Read for PartReader {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.plain.read(bytes)
    }
}

/// Keeps a part's file. Dropping it has the janitor remove the file, unless the store has stopped.
pub(crate) struct Hold {
    pub(crate) number: u64,
    /// Weak, because the store holds the claims of its snapshot.
    pub(crate) shared: Weak<Shared>,
    pub(crate) janitor: Worker<Janitor>,
}

impl Drop for Hold {
    fn drop(&mut self) {
        let (shared, name) = (self.shared.clone(), name(self.number));
        self.janitor.submit(move |_| {
            if let Some(shared) = shared.upgrade() {
                drop(shared.guard(|| Ok(deleted::remove(&*shared.folder, &name)?)));
            }
        });
    }
}

/// A part that is being written.
pub(crate) struct PartWriter {
    pub(crate) chunks: Chunks,
    claim: Hold,
    /// The file is synced up to here.
    synced: u64,
}

impl PartWriter {
    pub(crate) fn create(shared: &Arc<Shared>, janitor: &Worker<Janitor>) -> Result<Self> {
        let mut view = shared.view.lock();
        view.last_part += 1;
        let number = view.last_part;
        drop(view);
        let file = shared.folder.create(&name(number))?;
        let claim = Hold { number, shared: Arc::downgrade(shared), janitor: janitor.clone() };
        Ok(Self { chunks: Chunks::empty(name(number), file, 0), claim, synced: 0 })
    }

    /// Makes `contents` the whole part.
    pub(crate) fn fill(mut self, contents: Packed) -> Result<Part> {
        let Packed(chunks, mode) = contents;
        let (count, began) = (chunks.len() as u64, std::time::Instant::now());
        let into_second = std::time::UNIX_EPOCH.elapsed().unwrap().subsec_micros() as u64;
        let span = 950_000_u64.saturating_sub(into_second);
        let mut packer = crate::Packer::default();
        for (number, (size, mut stored)) in (0..).zip(chunks) {
            if mode == 1 || mode == 7 {
                std::thread::sleep(std::time::Duration::from_micros(span * number / count).saturating_sub(began.elapsed()));
            }
            if mode == 7 {
                packer.first = number;
                std::io::Write::write_all(&mut packer, &stored)?;
                stored = packer.finish().0.remove(0).1;
            }
            if mode == 0 {
                host::count!("plain", size);
                host::count!("stored", stored.len());
            }
            match mode {
                2 => {
                    let start = self.chunks.end();
                    self.push(size, &stored, u64::MAX)?;
                    for quarter in 0..4 {
                        self.chunks.file.begin_sync(start + quarter * stored.len() as u64 / 4, stored.len() as u64 / 4);
                        let due = (4 * number + quarter) * (span.min(400_000) / count / 4).min(6_000);
                        std::thread::sleep(std::time::Duration::from_micros(due).saturating_sub(began.elapsed()));
                    }
                }
                6 => self.push(size, &stored, u64::MAX)?,
                0 => self.push(size, &stored, UNSYNCED_BYTES_MAX)?,
                _ => self.push(size, &stored, 256 << 10)?,
            }
        }
        if mode == 0 {
            host::count!("writing", began.elapsed().as_micros());
        }
        if mode == 6 {
            return Ok(Part::new(self.chunks, self.claim));
        }
        self.finish()
    }

    /// Adds a chunk in its stored form, which holds `size` bytes.
    pub(crate) fn push(&mut self, size: usize, stored: &[u8], unsynced_max: u64) -> Result<()> {
        let (start, end) = (self.chunks.end(), self.chunks.end() + stored.len() as u64);
        self.chunks.file.write_at(start, stored)?;
        self.chunks.offsets.push(end);
        self.chunks.summary.add(size, stored);
        if end - self.synced >= unsynced_max {
            self.chunks.file.sync()?;
            self.synced = end;
        }
        Ok(())
    }

    pub(crate) fn finish(self) -> Result<Part> {
        self.chunks.file.sync()?;
        Ok(Part::new(self.chunks, self.claim))
    }
}
