//! Sorts a segment's items in bounded memory, by merging sorted runs from a scratch file.
//!
//! Sealing is what frees a disk, so runs for which the disk has no room stay in memory, compressed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::BorshDeserialize;
use wire::append;

use super::item::{Item, Place};
use crate::Error;

/// Items are sorted in memory this many bytes at a time. The tests' few must be merged too.
const RUN_BYTES: usize = if cfg!(test) { 1 << 10 } else { 32 << 20 };
/// A run is compressed, and read back, in blocks of about this size.
const BLOCK_BYTES: usize = RUN_BYTES.div_ceil(256);
/// The scratch file leaves this much of the disk for a full segment and the live file's log.
const RESERVED_BYTES: u64 = 1 << 30;

pub(super) struct Sorter {
    scratch: File,
    written: u64,
    written_max: u64,
    runs: Vec<Vec<Block>>,
    /// The encodings of the items that are in no run yet, and where each is.
    bytes: Vec<u8>,
    items: Vec<(Place, Range<usize>)>,
}

/// A compressed part of a run.
enum Block {
    InScratch(Range<u64>),
    InMemory(Box<[u8]>),
}

/// A run that is being merged.
struct Run {
    blocks: std::vec::IntoIter<Block>,
    block: Vec<u8>,
    read: usize,
}

impl Sorter {
    /// The scratch file loses its name at once, so that a crash leaves nothing behind.
    pub fn new(path: &Path, free_bytes: u64) -> io::Result<Self> {
        let scratch =
            File::options().read(true).write(true).create(true).truncate(true).open(path)?;
        fs::remove_file(path)?;
        let written_max = free_bytes.saturating_sub(RESERVED_BYTES);
        Ok(Self { scratch, written: 0, written_max, runs: vec![], bytes: vec![], items: vec![] })
    }

    /// Returns the item's encoding.
    pub fn add(&mut self, item: &Item) -> io::Result<&[u8]> {
        if self.bytes.len() + size_of_val(&self.items[..]) >= RUN_BYTES {
            self.end_run()?;
        }
        let start = self.bytes.len();
        append(item, &mut self.bytes);
        self.items.push((item.place(), start..self.bytes.len()));
        Ok(&self.bytes[start..])
    }

    /// Gives `take` each item in order, with the length of its encoding.
    pub fn drain(
        mut self,
        mut take: impl FnMut(Item, usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.end_run()?;
        let start = |blocks: Vec<_>| Run { blocks: blocks.into_iter(), block: vec![], read: 0 };
        let mut runs = Vec::from_iter(self.runs.into_iter().map(start).map(|run| (run, None)));
        let (mut order, mut emptied) = (BinaryHeap::new(), 0..runs.len());
        loop {
            for number in emptied {
                let (run, next) = &mut runs[number];
                *next = run.next(&self.scratch)?;
                order.extend(next.as_ref().map(|(item, _)| Reverse((item.place(), number))));
            }
            let Some(Reverse((_, number))) = order.pop() else { return Ok(()) };
            let (item, bytes) = runs[number].1.take().expect("a run in the heap has an item");
            take(item, bytes)?;
            emptied = number..number + 1;
        }
    }

    fn end_run(&mut self) -> io::Result<()> {
        self.items.sort_unstable_by_key(|(place, _)| *place);
        let (mut blocks, mut block) = (vec![], vec![]);
        for (number, (_, range)) in self.items.iter().enumerate() {
            block.extend_from_slice(&self.bytes[range.clone()]);
            if block.len() >= BLOCK_BYTES || number + 1 == self.items.len() {
                let packed = lz4_flex::block::compress_prepend_size(&block);
                let end = self.written + packed.len() as u64;
                if end <= self.written_max {
                    self.scratch.write_all(&packed)?;
                    blocks.push(Block::InScratch(self.written..end));
                    self.written = end;
                } else {
                    blocks.push(Block::InMemory(packed.into()));
                }
                block.clear();
            }
        }
        self.runs.push(blocks);
        self.bytes.clear();
        self.items.clear();
        Ok(())
    }
}

impl Run {
    fn next(&mut self, scratch: &File) -> io::Result<Option<(Item, usize)>> {
        if self.read == self.block.len() {
            let packed = match self.blocks.next() {
                None => return Ok(None),
                Some(Block::InMemory(packed)) => packed.into_vec(),
                Some(Block::InScratch(range)) => {
                    let mut packed = vec![0; (range.end - range.start) as usize];
                    scratch.read_exact_at(&mut packed, range.start)?;
                    packed
                }
            };
            let block = lz4_flex::block::decompress_size_prepended(&packed);
            (self.block, self.read) = (block.map_err(io::Error::other)?, 0);
        }
        let mut rest = &self.block[self.read..];
        let item = Item::deserialize(&mut rest)?;
        let length = self.block.len() - rest.len() - self.read;
        self.read += length;
        Ok(Some((item, length)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_come_out_in_order_from_many_runs() {
        assert!(scratch_bytes_of_a_sort(u64::MAX) > 20_000);
    }

    #[test]
    fn sorting_leaves_the_last_of_a_disk_for_the_segment() {
        assert_eq!(scratch_bytes_of_a_sort(RESERVED_BYTES / 5), 0);
        assert!((4_000..=5_000).contains(&scratch_bytes_of_a_sort(RESERVED_BYTES + 5_000)));
    }

    /// Also checks what comes out.
    fn scratch_bytes_of_a_sort(free_bytes: u64) -> u64 {
        let folder = tempfile::tempdir().unwrap();
        let mut sorter = Sorter::new(&folder.path().join("scratch"), free_bytes).unwrap();
        let scratch = sorter.scratch.try_clone().unwrap();
        for id in (0..1_000).map(|it| it * 617 % 1_000) {
            sorter.add(&Item::Proof { id, body: vec![id as u8; id as usize % 50] }).unwrap();
        }
        assert!(sorter.runs.len() > 10);
        let mut next = 0;
        let check = |item, _| {
            let Item::Proof { id, body } = item else { panic!("it was a proof") };
            assert_eq!((id, body), (next, vec![id as u8; id as usize % 50]));
            next += 1;
            Ok(())
        };
        sorter.drain(check).unwrap();
        assert_eq!((next, folder.path().read_dir().unwrap().count()), (1_000, 0));
        scratch.metadata().unwrap().len()
    }
}
