//! A part's contents on their way to the disk.
//!
//! They are compressed as they are made, a chunk at a time. So the plain bytes stay in the cache, and
//! are never all in memory.

use std::io::{self, Write};

use crate::part::{CHECKSUM_BYTES, CHUNK_BYTES, LENGTH_BYTES, checksum};
use crate::sealed::put;

/// Each chunk's size before compression, and its stored form.
#[derive(Default)]
pub struct Packed(pub(crate) Vec<(usize, Vec<u8>)>);

impl<T: AsRef<[u8]> + ?Sized> From<&T> for Packed {
    fn from(bytes: &T) -> Self {
        let mut packer = Packer::default();
        packer.write_all(bytes.as_ref()).expect("writing to memory cannot fail");
        packer.finish()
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
        stored.extend(checksum(self.packed.0.len() as u64, &stored));
        self.packed.0.push((self.plain.len(), stored));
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
