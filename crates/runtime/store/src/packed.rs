//! A part's contents on their way to the disk.
//!
//! They are compressed as they are made, a chunk at a time. So the plain bytes stay in the cache, and
//! are never all in memory. A chunk that would shrink little is stored as it is, which is ten times as quick.

use std::io::{self, Write};

use crate::part::{CHECKSUM_BYTES, CHUNK_BYTES, LENGTH_BYTES, checksum};
use crate::sealed::put;

/// A chunk is compressed if this much of its middle shrinks to this share.
const SAMPLE_BYTES: usize = 16 << 10;
const STORED_PERCENT_MAX: usize = 60;

/// Each chunk's size before compression, and its stored form.
#[derive(Default)]
pub struct Packed(pub(crate) Vec<(usize, Vec<u8>)>, pub(crate) u64);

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
    pub mode: u64,
    pub(crate) first: u64,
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
        self.packed.1 = self.mode;
        std::mem::take(&mut self.packed)
    }

    fn is_worth_compressing(&mut self) -> bool {
        let sample = self.plain[self.plain.len() / 2..].get(..SAMPLE_BYTES);
        let stored = sample.map_or(0, |sample| compress(sample, &mut self.compressed).len());
        100 * stored <= STORED_PERCENT_MAX * SAMPLE_BYTES
    }

    fn pack_chunk(&mut self) {
        if self.mode == 7 {
            return self.packed.0.push((self.plain.len(), std::mem::replace(&mut self.plain, Vec::with_capacity(CHUNK_BYTES))));
        }
        let (start, rest) = match self.is_worth_compressing() {
            true => (vec![], compress(&self.plain, &mut self.compressed)),
            false => (start_of_literals(self.plain.len()), &self.plain[..]),
        };
        let length = start.len() + rest.len();
        let mut stored = Vec::with_capacity(LENGTH_BYTES + length + CHECKSUM_BYTES);
        put(&mut stored, &(length as u32));
        stored.extend(start);
        stored.extend_from_slice(rest);
        stored.extend(checksum(self.first + self.packed.0.len() as u64, &stored));
        self.packed.0.push((self.plain.len(), stored));
        self.plain.clear();
    }
}

fn compress<'a>(plain: &[u8], room: &'a mut Vec<u8>) -> &'a [u8] {
    room.resize(room.len().max(lz4_flex::block::get_maximum_output_size(plain.len())), 0);
    let length = lz4_flex::block::compress_into(plain, room);
    &room[..length.expect("there is room for any block")]
}

/// What makes an LZ4 block of the `count` bytes that follow it, of which there are at least 15.
fn start_of_literals(count: usize) -> Vec<u8> {
    let more = count - 15;
    [0xf0]
        .into_iter()
        .chain(std::iter::repeat_n(255, more / 255))
        .chain([(more % 255) as u8])
        .collect()
}

impl Write for Packer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if (3..=5).contains(&self.mode) {
            return Ok(bytes.len());
        }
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

#[test]
fn a_chunk_is_an_lz4_block_whether_or_not_it_is_worth_compressing() {
    let noise = (0_u32..).flat_map(|it| crc32fast::hash(&it.to_le_bytes()).to_le_bytes());
    let noise = Vec::from_iter(noise.take(CHUNK_BYTES));
    for size in [255 * 200 + 14, 255 * 200 + 15, CHUNK_BYTES] {
        for (zeros, is_compressed) in [(20, false), (80, true)] {
            let mut plain = noise[..size].to_vec();
            plain.chunks_exact_mut(100).for_each(|it| it[..zeros].fill(0));
            let (_, stored) = Packed::from(&plain).0.remove(0);
            let block = &stored[LENGTH_BYTES..stored.len() - CHECKSUM_BYTES];
            assert_eq!(block.len() < size, is_compressed);
            assert!(block.len() <= lz4_flex::block::get_maximum_output_size(size));
            assert!(lz4_flex::block::decompress(block, size).unwrap() == plain);
        }
    }
}
