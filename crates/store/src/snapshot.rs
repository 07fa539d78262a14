//! The snapshot file: a sealed header, then chunks that each end in a checksum.
//!
//! It is written as a stream under a draft name and synced as it goes, so it needs little memory
//! and never leaves the disk a backlog for the log to wait behind. Everything here blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use host::{File, Folder};

use crate::sealed::{Magic, seal, unseal};
use crate::shared::Shared;
use crate::{Error, LogId, Result};

const MAGIC: Magic = *b"TIDE-SNP";
pub(crate) const NAME: &str = "snapshot";
pub(crate) const DRAFT_PREFIX: &str = "snapshot-draft-";
const CHUNK_BYTES: u64 = 1 << 20;
const CHECKSUM_BYTES: u64 = 4;
const CHUNKS_PER_SYNC: u64 = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    last: LogId,
    size: u64,
    meta: Vec<u8>,
}

/// A file with its header, and the offset of its first chunk.
struct Layout {
    file: Arc<dyn File>,
    header: Header,
    start: u64,
}

impl Layout {
    fn offset(&self, chunk: u64) -> u64 {
        self.start + chunk * (CHUNK_BYTES + CHECKSUM_BYTES)
    }
}

/// Starts from the chunk's number, so that chunks cannot change places unnoticed.
fn checksum(chunk: u64, data: &[u8]) -> [u8; 4] {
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
        let (header, start) = unseal(MAGIC, NAME, &*file)?;
        let snapshot = Self { layout: Arc::new(Layout { file, header, start }) };
        (0..snapshot.chunks()).try_for_each(|chunk| snapshot.read_chunk(chunk).map(drop))?;
        Ok(Some(snapshot))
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
        self.size().div_ceil(CHUNK_BYTES)
    }

    /// One piece, checked, or nothing past the last. Blocks.
    pub fn read_chunk(&self, chunk: u64) -> Result<Bytes> {
        if chunk >= self.chunks() {
            return Ok(Bytes::new());
        }
        let length = (self.size() - chunk * CHUNK_BYTES).min(CHUNK_BYTES) as usize;
        let mut bytes = vec![0; length + CHECKSUM_BYTES as usize];
        match self.layout.file.read_at(self.layout.offset(chunk), &mut bytes) {
            Ok(()) if bytes[length..] == checksum(chunk, &bytes[..length]) => {
                Ok(Bytes::from(bytes).slice(..length))
            }
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error.into()),
            _ => Err(Error::Damaged(format!("chunk {chunk} of the snapshot is damaged"))),
        }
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
        let start = seal(MAGIC, &header).len() as u64;
        let name = DraftName { shared: shared.clone(), name: Some(name) };
        Ok(Self { name, layout: Layout { file, header, start }, chunk: Vec::new() })
    }

    /// Completes and syncs the file, ready for [`Store::install_snapshot`](crate::Store::install_snapshot).
    pub fn finish(mut self) -> Result<SnapshotDraft> {
        self.name.shared.clone().guard(|| {
            if !self.chunk.is_empty() {
                self.write_chunk()?;
            }
            self.layout.file.write_at(0, &seal(MAGIC, &self.layout.header))?;
            Ok(self.layout.file.sync()?)
        })?;
        Ok(SnapshotDraft { name: self.name, snapshot: Snapshot { layout: Arc::new(self.layout) } })
    }

    fn write_chunk(&mut self) -> Result<()> {
        let number = self.layout.header.size / CHUNK_BYTES;
        self.layout.header.size += self.chunk.len() as u64;
        self.chunk.extend(checksum(number, &self.chunk));
        let written = self.layout.file.write_at(self.layout.offset(number), &self.chunk);
        self.chunk.clear();
        written?;
        if (number + 1).is_multiple_of(CHUNKS_PER_SYNC) {
            self.layout.file.sync()?;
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
