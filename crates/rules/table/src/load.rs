//! Filling tables from saved [`Changes`](crate::Changes).
//!
//! Their contents say which holds the newest whole copy of each row. So each is read on a thread of its
//! own, none is ever whole in memory, and no older copy is decoded. Threads that have finished decode rows
//! for the others. A row that may have later differences is [put together](crate::rebuild) afterwards.

use std::io::{self, BufRead, ErrorKind::InvalidData, Read};
use std::sync::mpsc::{self, TrySendError};
use std::thread;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::bits::Bits;
use crate::differences::DIFFERENCE;
use crate::encoded::{HEADER_BYTES, Header, rows_in};
use crate::hashes::Shape;
use crate::listed::{AnyTable, stored_among};
use crate::rebuild::{Copies, rebuild};
use crate::table::CHUNK;
use crate::{Contents, Digest, EncodedRows, Hashing, Listed, Row, RowHashes, Short, Table};

/// Rows are decoded in batches of about this size, and this many wait for a thread that is free.
const BATCH_BYTES: usize = 60 << 10;
const BATCHES_WAITING_MAX: usize = 16;

/// Fills `tables` with the newest copy of each row in what was `saved`, oldest first, and leaves each
/// reader just after its rows. No row is then dirty. Those copies are also shown to `see`.
pub fn load(
    tables: Vec<Listed>,
    hashing: Hashing,
    saved: Vec<(&Contents, &mut (impl BufRead + Send))>,
    see: impl Fn(EncodedRows) -> io::Result<()> + Sync,
) -> io::Result<RowHashes> {
    let (mut shapes, (Contents { tables: newest, .. }, _)) =
        (Shape::of(&tables), saved.last().ok_or(InvalidData)?);
    require(shapes.len() == newest.len(), "the stored state has other tables")?;
    shapes.iter_mut().zip(newest).for_each(|(shape, (len, _))| shape.len = *len);

    let [mut found, mut differing] = [(); 2].map(|()| vec![Bits::default(); shapes.len()]);
    let jobs = saved.into_iter().rev().map(|(contents, reader)| {
        let tables = contents.tables.iter().zip(&shapes).enumerate();
        let wanted = tables.map(|(table, ((_, rows), shape))| {
            // A conversion to a later version may have replaced a table with a shorter one.
            let wanted = rows.clone().below(shape.len).without(&found[table]);
            let not_whole = wanted.clone().without(contents.surely_whole(table));
            found[table].add_all(&wanted.clone().without(&not_whole));
            differing[table].add_all(&not_whole);
            wanted
        });
        (&contents.tables, Vec::from_iter(wanted), reader)
    });
    let jobs = Vec::from_iter(jobs);
    let is_whole = |(found, shape): (&Bits, &Shape<_>)| found.is_all(shape.len);
    require(found.iter().zip(&shapes).all(is_whole), "the stored state lacks rows")?;

    let (mut tables, mut hashes) = (stored_among(tables), RowHashes::new(hashing));
    hashes.reshape(&shapes);
    let fillings = tables.iter().zip(&mut hashes.rows).map(|(table, rows)| table.filling(rows));
    let fillings = Vec::from_iter(fillings);
    let decode = |batch: Vec<u8>| {
        see(EncodedRows(&batch))?;
        let mut rows = rows_in(&batch).zip(hashing.each(rows_in(&batch).map(|(_, row)| row)));
        rows.try_for_each(|((it, row), hash)| {
            fillings[usize::from(it.table)].put(it.row, row, hash)
        })
    };
    let (sender, waiting) = mpsc::sync_channel(BATCHES_WAITING_MAX);
    let waiting = Mutex::new(waiting);
    let jobs = Vec::from_iter(jobs.into_iter().map(move |job| (job, sender.clone())));
    let results = in_parallel(jobs, |((listed, wanted, reader), sender)| {
        let hand_on = move |batch| match sender.try_send(batch) {
            Ok(()) => Ok(()),
            Err(TrySendError::Full(batch) | TrySendError::Disconnected(batch)) => decode(batch),
        };
        let copies = read_rows(reader, listed, (&wanted, &differing), hand_on)?;
        std::iter::from_fn(|| waiting.lock().recv().ok()).try_for_each(decode).map(|()| copies)
    });
    rebuild(results.into_iter().rev().collect::<io::Result<_>>()?, decode)?;
    tables.iter_mut().zip(fillings).for_each(|(table, filling)| table.put(filling.finish()));
    Ok(hashes)
}

/// Reads each row that is `listed`. Of those that are `wanted`, it returns the `differing`, and hands on
/// the others in batches.
fn read_rows(
    reader: &mut impl BufRead,
    listed: &[(u32, Bits)],
    (wanted, differing): (&[Bits], &[Bits]),
    mut hand_on: impl FnMut(Vec<u8>) -> io::Result<()>,
) -> io::Result<Copies> {
    let mut unread = Vec::from_iter(listed.iter().map(|(_, rows)| rows.clone()));
    let (mut batch, mut copies) = (Vec::with_capacity(BATCH_BYTES), Copies::default());
    for _ in 0..unread.iter().map(Bits::count).sum() {
        let header: Header = with_next(reader, HEADER_BYTES, borsh::from_slice)?;
        let (row, length) = (header.row, header.length as usize);
        let table = usize::from(header.table & !DIFFERENCE);
        require(unread.get_mut(table).is_some_and(|it| it.remove(row)), "a row is not listed")?;
        let is_among = |tables: &[Bits]| tables.get(table).is_some_and(|rows| rows.contains(row));
        let place = if !is_among(wanted) {
            None
        } else if is_among(differing) {
            Some(copies.place_for(&header))
        } else {
            require(header.table & DIFFERENCE == 0, "a row is not whole")?;
            if batch.len() + HEADER_BYTES + length > BATCH_BYTES {
                hand_on(std::mem::replace(&mut batch, Vec::with_capacity(BATCH_BYTES)))?;
            }
            Some(&mut batch)
        };
        with_next(reader, length, |encoded| match place {
            Some(place) => header.serialize(place).map(|()| place.extend_from_slice(encoded)),
            None => Ok(()),
        })?;
    }
    hand_on(batch).map(|()| copies)
}

/// Uses the next `length` bytes, which are copied only if they cross the end of `reader`'s buffer.
fn with_next<T>(
    reader: &mut impl BufRead,
    length: usize,
    work: impl FnOnce(&[u8]) -> io::Result<T>,
) -> io::Result<T> {
    if let Some(bytes) = reader.fill_buf()?.get(..length) {
        let result = work(bytes);
        reader.consume(length);
        return result;
    }
    let mut bytes = vec![];
    require(reader.take(length as u64).read_to_end(&mut bytes)? == length, "a row is cut short")?;
    work(&bytes)
}

/// A table whose rows arrive on several threads.
pub(crate) trait Filling: Sync {
    fn put(&self, row: u32, encoded: &[u8], hash: Digest) -> io::Result<()>;
    fn finish(self: Box<Self>) -> Box<dyn AnyTable>;
}

pub(crate) struct Chunks<'a, T> {
    chunks: Vec<Mutex<Chunk<'a, T>>>,
    is_short: bool,
}

struct Chunk<'a, T> {
    rows: Option<Box<[T; CHUNK]>>,
    hashes: &'a mut [Digest],
}

impl<'a, T> Chunks<'a, T> {
    /// It has a row for each of `hashes`.
    pub fn new(hashes: &'a mut [Digest], is_short: bool) -> Self {
        let chunks = hashes.chunks_mut(CHUNK).map(|hashes| Chunk { rows: None, hashes });
        Self { chunks: chunks.map(Mutex::new).collect(), is_short }
    }
}

impl<T: Row + BorshDeserialize> Filling for Chunks<'_, T> {
    fn put(&self, row: u32, encoded: &[u8], hash: Digest) -> io::Result<()> {
        let item = match self.is_short {
            true => T::try_from_reader(&mut Short(encoded))?,
            false => T::try_from_slice(encoded)?,
        };
        let (mut chunk, place) = (self.chunks[row as usize / CHUNK].lock(), row as usize % CHUNK);
        chunk.rows.get_or_insert_with(Table::blank_chunk)[place] = item;
        chunk.hashes[place] = hash;
        Ok(())
    }

    fn finish(self: Box<Self>) -> Box<dyn AnyTable> {
        let chunks = Vec::from_iter(self.chunks.into_iter().map(Mutex::into_inner));
        let len = chunks.iter().map(|chunk| chunk.hashes.len() as u32).sum();
        let rows = chunks.into_iter().map(|chunk| chunk.rows.expect("every row has been put"));
        Box::new(Table::of(rows.collect(), len))
    }
}

/// Does the first of `jobs` on this thread, and each other on one of its own.
pub fn in_parallel<J: Send, T: Send>(
    jobs: impl IntoIterator<Item = J>,
    work: impl Fn(J) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let mut jobs = jobs.into_iter();
        let own = jobs.next();
        let others = Vec::from_iter(jobs.map(|job| scope.spawn(|| work(job))));
        let others = others.into_iter().map(|it| it.join().expect("loading never panics"));
        own.into_iter().map(&work).chain(others).collect()
    })
}

/// Fails with [`InvalidData`] unless what was stored `is_sound`.
pub fn require(is_sound: bool, otherwise: &str) -> io::Result<()> {
    is_sound.then_some(()).ok_or_else(|| io::Error::new(InvalidData, otherwise))
}
