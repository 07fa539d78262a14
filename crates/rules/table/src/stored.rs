//! Captured rows as bytes, and the hash of all of a state's rows.
//!
//! Each row is stored as its table, its number and its length, and then its own encoding.

use std::io::ErrorKind::InvalidData;
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_128;

use crate::listed::{StoredTable, stored_among};
use crate::table::CHUNK;
use crate::{Listed, Part, Row, Rows, Table};

type Header = (u16, u32, u32);
const HEADER_BYTES: usize = 10;

/// A large table is decoded on this many threads, and one that would give each fewer rows on fewer.
const THREADS_MAX: usize = 8;
const THREAD_ROWS_MIN: usize = 16 * CHUNK;

/// It finds faults and not liars, so it is chosen for speed.
pub fn hash_of(bytes: &[u8]) -> u128 {
    XxHash3_128::oneshot(bytes)
}

/// The hash of each row when it was last stored, by table.
///
/// Their sum depends neither on when rows were stored nor on their numbers, and a default row counts
/// for nothing. So it is the same for equal states, however each came about.
#[derive(Default)]
pub struct RowHashes {
    tables: Vec<Vec<u128>>,
    /// How many rows each table had before the capture that is being stored.
    known: Vec<usize>,
    sum: u128,
}

pub(crate) struct Encoder<'a> {
    table: usize,
    part: Part,
    hashes: &'a mut RowHashes,
    bytes: &'a mut Vec<u8>,
}

impl RowHashes {
    pub fn sum(&self) -> u128 {
        self.sum
    }

    /// Begins to store a capture of tables of these `lengths`.
    pub fn begin(&mut self, lengths: &[u32]) {
        self.tables.resize(lengths.len(), vec![]);
        self.known = self.tables.iter().map(Vec::len).collect();
        self.tables.iter_mut().zip(lengths).for_each(|(it, length)| it.resize(*length as usize, 0));
    }

    /// Hashes `rows` in place of their older copies, and appends them to `bytes`. A row that was
    /// written with no change to its encoding is left out, unless it is in `part`.
    pub fn store(&mut self, rows: &Rows, part: Part, bytes: &mut Vec<u8>) {
        for (table, rows) in rows.0.iter().enumerate() {
            rows.encode(&mut Encoder { table, part, hashes: self, bytes });
        }
    }

    /// Fills `tables` to these `lengths`, with the newest copy of each row in what was `stored`,
    /// oldest first. No row is then dirty.
    pub fn load(tables: Vec<Listed>, lengths: &[u32], stored: &[&[u8]]) -> io::Result<Self> {
        let tables = stored_among(tables);
        if tables.len() != lengths.len() {
            return Err(io::Error::new(InvalidData, "the stored state has other tables"));
        }
        let loading = tables.into_iter().zip(newest(lengths, stored)?);
        let load = |(table, rows): (&mut dyn StoredTable, Vec<_>)| table.load(&rows);
        let tables: Vec<_> = in_parallel(loading, load).into_iter().collect::<io::Result<_>>()?;
        let sum = tables.iter().flatten().fold(0_u128, |sum, it| sum.wrapping_add(*it));
        Ok(Self { tables, known: vec![], sum })
    }
}

impl Encoder<'_> {
    pub fn write<T: Row + BorshSerialize>(&mut self, rows: &[(u32, T)]) {
        let (hash, hashes) = (row_hasher::<T>(), &mut self.hashes.tables[self.table]);
        for (row, item) in rows {
            let start = self.bytes.len();
            self.bytes.extend([0; HEADER_BYTES]);
            item.serialize(self.bytes).expect("writing to memory cannot fail");
            let (mut header, encoded) = self.bytes[start..].split_at_mut(HEADER_BYTES);
            let length = u32::try_from(encoded.len()).expect("a row is under 4 GiB");
            (self.table as u16, *row, length).serialize(&mut header).expect("a header fits");

            let new = hash(encoded);
            let old = std::mem::replace(&mut hashes[*row as usize], new);
            self.hashes.sum = self.hashes.sum.wrapping_sub(old).wrapping_add(new);
            let is_known = (*row as usize) < self.hashes.known[self.table];
            if new == old && is_known && !self.part.contains(*row) {
                self.bytes.truncate(start);
            }
        }
    }
}

fn row_hasher<T: Row + BorshSerialize>() -> impl Fn(&[u8]) -> u128 + Copy + Sync {
    let blank = hash_of(&borsh::to_vec(&T::default()).expect("writing to memory cannot fail"));
    move |encoded| hash_of(encoded).wrapping_sub(blank)
}

/// The encoded rows of each table. One that is missing is empty, and so fails to decode.
fn newest<'a>(lengths: &[u32], stored: &[&'a [u8]]) -> io::Result<Vec<Vec<&'a [u8]>>> {
    let bytes: usize = stored.iter().map(|it| it.len()).sum();
    if lengths.iter().map(|it| *it as usize).sum::<usize>() > bytes / HEADER_BYTES {
        return Err(io::Error::new(InvalidData, "the stored state lacks rows"));
    }
    let mut tables = Vec::from_iter(lengths.iter().map(|length| vec![&[][..]; *length as usize]));
    for mut bytes in stored.iter().copied() {
        while !bytes.is_empty() {
            let (table, row, length) = Header::deserialize(&mut bytes)?;
            let place = tables.get_mut(table as usize).and_then(|it| it.get_mut(row as usize));
            let (Some(place), Some(encoded)) = (place, bytes.split_off(..length as usize)) else {
                return Err(io::Error::new(InvalidData, "a stored row is out of bounds"));
            };
            *place = encoded;
        }
    }
    Ok(tables)
}

/// Does the first of `jobs` on this thread, and each other on one of its own.
fn in_parallel<J: Send, T: Send>(
    mut jobs: impl Iterator<Item = J>,
    work: impl Fn(J) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let own = jobs.next();
        let others = Vec::from_iter(jobs.map(|job| scope.spawn(|| work(job))));
        let others = others.into_iter().map(|it| it.join().expect("loading never panics"));
        own.into_iter().map(&work).chain(others).collect()
    })
}

/// The table with these encoded rows, and their hashes.
pub(crate) fn decode<T>(rows: &[&[u8]]) -> io::Result<(Table<T>, Vec<u128>)>
where
    T: Row + BorshSerialize + BorshDeserialize,
{
    let (hash, mut hashes) = (row_hasher::<T>(), vec![0; rows.len()]);
    let decode_share = move |(rows, hashes): (&[&[u8]], &mut [u128])| {
        let chunks = rows.chunks(CHUNK).zip(hashes.chunks_mut(CHUNK)).map(|(rows, hashes)| {
            let mut chunk = Table::<T>::blank_chunk();
            for ((item, row_hash), encoded) in chunk.iter_mut().zip(hashes).zip(rows) {
                (*item, *row_hash) = (T::try_from_slice(encoded)?, hash(encoded));
            }
            Ok(chunk)
        });
        chunks.collect::<io::Result<Vec<_>>>()
    };
    let share = rows.len().div_ceil(THREADS_MAX).max(THREAD_ROWS_MIN).next_multiple_of(CHUNK);
    let shares = in_parallel(rows.chunks(share).zip(hashes.chunks_mut(share)), decode_share);
    let chunks: Vec<_> = shares.into_iter().collect::<io::Result<_>>()?;
    Ok((Table::of(chunks.into_iter().flatten().collect(), rows.len() as u32), hashes))
}
