//! Captured rows as bytes, and the hash of all of a state's rows.
//!
//! Each row is stored as its table, its number and its length, and then its own encoding.

use std::io::ErrorKind::InvalidData;
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_128;

use crate::listed::stored_among;
use crate::table::CHUNK;
use crate::{Listed, Row, Rows, Table};

type Header = (u16, u32, u32);
const HEADER_BYTES: usize = 10;

/// A large table is decoded on this many threads, and one that would give each fewer rows on fewer.
const THREADS_MAX: usize = 4;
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
    sum: u128,
}

pub(crate) struct Encoder<'a> {
    table: usize,
    hashes: &'a mut RowHashes,
    bytes: &'a mut Vec<u8>,
}

impl RowHashes {
    pub fn sum(&self) -> u128 {
        self.sum
    }

    /// Appends `rows` to `bytes`, and hashes them in place of their older copies.
    pub fn store(&mut self, rows: &Rows, bytes: &mut Vec<u8>) {
        self.tables.resize(self.tables.len().max(rows.0.len()), vec![]);
        for (table, rows) in rows.0.iter().enumerate() {
            rows.encode(&mut Encoder { table, hashes: self, bytes });
        }
    }

    /// Fills `tables` to these `lengths`, with the newest copy of each row in what was `stored`,
    /// oldest first. No row is then dirty.
    pub fn load(tables: Vec<Listed>, lengths: &[u32], stored: &[&[u8]]) -> io::Result<Self> {
        let tables = stored_among(tables);
        if tables.len() != lengths.len() {
            return Err(io::Error::new(InvalidData, "the stored state has other tables"));
        }
        let loaded = tables.into_iter().zip(newest(lengths, stored)?);
        let tables: Vec<_> = loaded.map(|(it, rows)| it.load(&rows)).collect::<Result<_, _>>()?;
        Ok(Self { sum: tables.iter().flatten().fold(0, |sum, it| sum.wrapping_add(*it)), tables })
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

            hashes.resize(hashes.len().max(*row as usize + 1), 0);
            let new = hash(encoded);
            let old = std::mem::replace(&mut hashes[*row as usize], new);
            self.hashes.sum = self.hashes.sum.wrapping_sub(old).wrapping_add(new);
        }
    }
}

fn row_hasher<T: Row + BorshSerialize>() -> impl Fn(&[u8]) -> u128 + Copy + Send {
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
    let mut shares = rows.chunks(share).zip(hashes.chunks_mut(share));
    let chunks = thread::scope(|scope| {
        let own = shares.next();
        let others = Vec::from_iter(shares.map(|it| scope.spawn(move || decode_share(it))));
        let others = others.into_iter().map(|it| it.join().expect("decoding never panics"));
        own.into_iter().map(decode_share).chain(others).collect::<io::Result<Vec<_>>>()
    })?;
    Ok((Table::of(chunks.into_iter().flatten().collect(), rows.len() as u32), hashes))
}
