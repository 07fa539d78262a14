//! The snapshot file: a sealed header, then compressed chunks that each end in a checksum.
//!
//! It is written as a stream under a draft name and synced as it goes, so it needs little memory
//! and never leaves the disk a backlog for the log to wait behind. Everything here blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use host::{File, Folder};

use crate::sealed::{Format, Unsealed, put, seal, unseal};
use crate::shared::Shared;
use crate::{Error, LogId, Result};

const FORMAT: Format = Format { magic: *b"TIDE-SNP", version: 2 };
pub(crate) const NAME: &str = "snapshot";
pub(crate) const DRAFT_PREFIX: &str = "snapshot-draft-";
const CHUNK_BYTES: u64 = 1 << 20;
const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;
/// A sync of the log may have to wait for this many.
const UNSYNCED_BYTES_MAX: u64 = 512 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    last: LogId,
    size: u64,
    meta: Vec<u8>,
}

/// A file with its header.
struct Layout {
    file: Arc<dyn File>,
    header: Header,
    /// In version 1 a chunk was its plain bytes, with no length before them.
    is_compressed: bool,
    /// Where each chunk begins, and then where the last one ends.
    offsets: Vec<u64>,
}

impl Layout {
    fn chunks(&self) -> u64 {
        self.offsets.len() as u64 - 1
    }

    fn end(&self) -> u64 {
        *self.offsets.last().expect("the first offset is the end of the header")
    }

    fn plain_length(&self, chunk: u64) -> usize {
        (self.header.size - chunk * CHUNK_BYTES).min(CHUNK_BYTES) as usize
    }

    /// Finds the end of one more chunk, and checks it.
    fn discover(&mut self) -> Result<()> {
        let (chunk, start) = (self.chunks(), self.end());
        let mut length = self.plain_length(chunk);
        if self.is_compressed {
            let prefix = self.read(chunk, start, LENGTH_BYTES)?.get_u32_le() as usize;
            let is_possible = prefix <= lz4_flex::block::get_maximum_output_size(length);
            length = is_possible.then(|| LENGTH_BYTES + prefix).ok_or_else(|| damaged(chunk))?;
        }
        self.offsets.push(start + (length + CHECKSUM_BYTES) as u64);
        self.stored(chunk).map(drop)
    }

    /// A chunk as it is on disk, checked, less its checksum.
    fn stored(&self, chunk: u64) -> Result<Bytes> {
        let (start, end) = (self.offsets[chunk as usize], self.offsets[chunk as usize + 1]);
        let mut bytes = self.read(chunk, start, (end - start) as usize)?;
        let sum = bytes.split_off(bytes.len() - CHECKSUM_BYTES);
        (*sum == checksum(chunk, &bytes)).then_some(bytes).ok_or_else(|| damaged(chunk))
    }

    fn read(&self, chunk: u64, offset: u64, length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        match self.file.read_at(offset, &mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(damaged(chunk)),
            read => Ok(read.map(|()| bytes.into())?),
        }
    }
}

fn damaged(chunk: u64) -> Error {
    Error::Damaged(format!("chunk {chunk} of the snapshot is damaged"))
}

/// Starts from the chunk's number, so that chunks cannot change places unnoticed.
fn checksum(chunk: u64, data: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&chunk.to_le_bytes());
    hasher.update(data);
    hasher.finalize().to_le_bytes()
}

/// A complete snapshot. Cheap to clone, and still readable after a newer one has replaced it.
#[derive(Clone)]
pub struct Snapshot {
    layout: Arc<Layout>,
}

impl Snapshot {
    /// Reads the whole file, so that damage is found now and not in the middle of loading it.
    pub(crate) fn open_and_check(folder: &dyn Folder) -> Result<Option<Self>> {
        let file = match folder.open(NAME) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened?,
        };
        let Unsealed { value: header, version, end } = unseal(FORMAT, NAME, &*file)?;
        let mut layout = Layout { file, header, is_compressed: version > 1, offsets: vec![end] };
        (0..layout.header.size.div_ceil(CHUNK_BYTES)).try_for_each(|_| layout.discover())?;
        Ok(Some(Self { layout: Arc::new(layout) }))
    }

    /// The last entry whose effects it holds.
    pub fn last(&self) -> LogId {
        self.layout.header.last
    }

    /// What was given to [`Store::begin_snapshot`](crate::Store::begin_snapshot).
    pub fn meta(&self) -> &[u8] {
        &self.layout.header.meta
    }

    /// How many bytes were written to it.
    pub fn size(&self) -> u64 {
        self.layout.header.size
    }

    /// How many pieces of up to 1 MiB those bytes make.
    pub fn chunks(&self) -> u64 {
        self.layout.chunks()
    }

    /// One piece, checked, or nothing past the last. Blocks.
    pub fn read_chunk(&self, chunk: u64) -> Result<Bytes> {
        if chunk >= self.chunks() {
            return Ok(Bytes::new());
        }
        let stored = self.layout.stored(chunk)?;
        if !self.layout.is_compressed {
            return Ok(stored);
        }
        let mut plain = vec![0; self.layout.plain_length(chunk)];
        let length = lz4_flex::block::decompress_into(&stored[LENGTH_BYTES..], &mut plain).ok();
        (length == Some(plain.len())).then(|| plain.into()).ok_or_else(|| damaged(chunk))
    }

    /// The bytes from the start, buffered and checked. Reading blocks.
    pub fn reader(&self) -> SnapshotReader {
        SnapshotReader { snapshot: self.clone(), next_chunk: 0, unread: Bytes::new() }
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Snapshot").field("last", &self.last()).field("size", &self.size()).finish()
    }
}

/// See [`Snapshot::reader`].
pub struct SnapshotReader {
    snapshot: Snapshot,
    next_chunk: u64,
    unread: Bytes,
}

impl Read for SnapshotReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.is_empty() {
            self.unread = self.snapshot.read_chunk(self.next_chunk)?;
            self.next_chunk += 1;
        }
        let length = buffer.len().min(self.unread.len());
        self.unread.copy_to_slice(&mut buffer[..length]);
        Ok(length)
    }
}

/// A snapshot being written; it is buffered. Dropping it leaves nothing behind.
pub struct SnapshotWriter {
    name: DraftName,
    layout: Layout,
    chunk: Vec<u8>,
    /// The file is synced up to here.
    synced: u64,
}

impl SnapshotWriter {
    pub(crate) fn create(
        shared: &Arc<Shared>,
        number: u64,
        last: LogId,
        meta: Vec<u8>,
    ) -> Result<Self> {
        let name = format!("{DRAFT_PREFIX}{number}");
        let file = shared.guard(|| Ok(shared.folder.create(&name)?))?;
        let header = Header { last, size: 0, meta };
        let offsets = vec![seal(FORMAT, &header).len() as u64];
        let name = DraftName { shared: shared.clone(), name: Some(name) };
        let layout = Layout { file, header, is_compressed: true, offsets };
        Ok(Self { name, layout, chunk: Vec::new(), synced: 0 })
    }

    /// Completes and syncs the file, ready for [`Store::install_snapshot`](crate::Store::install_snapshot).
    pub fn finish(mut self) -> Result<SnapshotDraft> {
        self.name.shared.clone().guard(|| {
            if !self.chunk.is_empty() {
                self.write_chunk()?;
            }
            self.layout.file.write_at(0, &seal(FORMAT, &self.layout.header))?;
            Ok(self.layout.file.sync()?)
        })?;
        Ok(SnapshotDraft { name: self.name, snapshot: Snapshot { layout: Arc::new(self.layout) } })
    }

    fn write_chunk(&mut self) -> Result<()> {
        let mut stored = Vec::new();
        put(&mut stored, &lz4_flex::block::compress(&self.chunk));
        stored.extend(checksum(self.layout.chunks(), &stored));
        let (start, end) = (self.layout.end(), self.layout.end() + stored.len() as u64);
        self.layout.file.write_at(start, &stored)?;
        self.layout.offsets.push(end);
        self.layout.header.size += self.chunk.len() as u64;
        self.chunk.clear();
        if end - self.synced >= UNSYNCED_BYTES_MAX {
            self.layout.file.sync()?;
            self.synced = end;
        }
        Ok(())
    }
}

impl Write for SnapshotWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() == CHUNK_BYTES as usize {
            self.name.shared.clone().guard(|| self.write_chunk())?;
        }
        let length = bytes.len().min(CHUNK_BYTES as usize - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A complete snapshot that is not yet the store's. Dropping it leaves nothing behind.
pub struct SnapshotDraft {
    name: DraftName,
    snapshot: Snapshot,
}

impl SnapshotDraft {
    /// The contents, which can be tried before they are installed.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    pub(crate) fn publish(mut self) -> Result<Snapshot> {
        let name = self.name.name.take().expect("a draft is published once");
        self.name.shared.folder.rename(&name, NAME)?;
        self.name.shared.folder.sync()?;
        Ok(self.snapshot)
    }
}

/// Removes an abandoned draft. Once the store has stopped, the next start-up does that instead.
struct DraftName {
    shared: Arc<Shared>,
    name: Option<String>,
}

impl Drop for DraftName {
    fn drop(&mut self) {
        if let Some(name) = &self.name {
            drop(self.shared.guard(|| Ok(self.shared.folder.remove(name)?)));
        }
    }
}
