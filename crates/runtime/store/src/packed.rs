//! A part's contents in memory, compressed as they are on disk.
//!
//! They are compressed as they are made and decompressed as they are used, a chunk at a time. So the
//! plain bytes stay in the cache, and are never all in memory.

use std::collections::VecDeque;
use std::io::{self, BufRead, Cursor, Read, Write};

use bytes::Bytes;

use crate::part::{CHECKSUM_BYTES, CHUNK_BYTES, LENGTH_BYTES, checksum};
use crate::sealed::put;

/// It is read as the plain bytes.
#[derive(Default)]
pub struct Packed {
    /// Each chunk's size before compression, and its stored form.
    pub(crate) chunks: VecDeque<(usize, Bytes)>,
    /// The chunk that is being read.
    plain: Cursor<Vec<u8>>,
}

impl<T: AsRef<[u8]> + ?Sized> From<&T> for Packed {
    fn from(bytes: &T) -> Self {
        let mut packer = Packer::default();
        packer.write_all(bytes.as_ref()).expect("writing to memory cannot fail");
        packer.finish()
    }
}

impl BufRead for Packed {
    #[inline]
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.plain.position() == self.plain.get_ref().len() as u64
            && let Some((size, stored)) = self.chunks.pop_front()
        {
            self.plain.set_position(0);
            let plain = self.plain.get_mut();
            plain.resize(size, 0);
            let block = stored.get(LENGTH_BYTES..stored.len() - CHECKSUM_BYTES).unwrap_or_default();
            if lz4_flex::block::decompress_into(block, plain).ok() != Some(size) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a chunk is not LZ4"));
            }
        }
        self.plain.fill_buf()
    }

    #[inline]
    fn consume(&mut self, amount: usize) {
        self.plain.consume(amount);
    }
}

impl Read for Packed {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.plain.read(bytes)
    }
}

/// Compresses what is written to it.
#[derive(Default)]
pub struct Packer {
    packed: Packed,
    plain: Vec<u8>,
    compressed: Vec<u8>,
}

impl Packer {
    /// All that was written since the last call.
    pub fn finish(&mut self) -> Packed {
        if !self.plain.is_empty() {
            self.pack_chunk();
        }
        std::mem::take(&mut self.packed)
    }

    fn pack_chunk(&mut self) {
        self.compressed.resize(lz4_flex::block::get_maximum_output_size(self.plain.len()), 0);
        let length = lz4_flex::block::compress_into(&self.plain, &mut self.compressed);
        let block = &self.compressed[..length.expect("there is room for any block")];
        let mut stored = Vec::with_capacity(LENGTH_BYTES + block.len() + CHECKSUM_BYTES);
        put(&mut stored, &block);
        stored.extend(checksum(self.packed.chunks.len() as u64, &stored));
        self.packed.chunks.push_back((self.plain.len(), stored.into()));
        self.plain.clear();
    }
}

impl Write for Packer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(CHUNK_BYTES - self.plain.len());
        self.plain.extend_from_slice(&bytes[..taken]);
        if self.plain.len() == CHUNK_BYTES {
            self.pack_chunk();
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
