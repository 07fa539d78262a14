//! Rows as bytes: each is its table, its number and its length, and then its own encoding.
//!
//! Encoding a row is quicker than cloning it, since it allocates nothing and leaves nothing to free.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::short::{Short, kept_of};

/// The most that is encoded between two writes. A larger row is cloned, which shares its bulk.
const ROW_BYTES_MAX: usize = 8 << 10;
/// Small enough to stay in the cache, and for the allocator to hand the same memory out again.
const BUFFER_BYTES: usize = 60 << 10;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub table: u16,
    pub row: u32,
    pub length: u32,
}

pub(crate) const HEADER_BYTES: usize = 10;

/// Collects encoded rows of one table. Those of different threads lie side by side.
#[repr(align(128))]
pub(crate) struct Encoder<T> {
    table: u16,
    /// Returns how many bytes are left free, if the row fits.
    encode: fn(&T, &mut [u8]) -> Option<usize>,
    /// Copies a row that does not fit, to be encoded later.
    copy: fn(&T) -> T,
    full: Vec<Vec<u8>>,
    buffer: Vec<u8>,
    used: usize,
}

/// The free part of a buffer. Unlike a bare slice it copies a field with one instruction.
struct Room<'a, const IS_SHORT: bool>(&'a mut [u8]);

fn encode_in<const IS_SHORT: bool, T: BorshSerialize>(item: &T, free: &mut [u8]) -> Option<usize> {
    let mut room = Room::<IS_SHORT>(free);
    item.serialize(&mut room).ok().map(|()| room.0.len())
}

impl<const IS_SHORT: bool> io::Write for Room<'_, IS_SHORT> {
    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if IS_SHORT && let Some(kept) = kept_of(bytes) {
            let place = self.0.get_mut(..1 + bytes.len()).ok_or(io::ErrorKind::WriteZero)?;
            place[0] = kept as u8;
            place[1..].copy_from_slice(bytes);
            self.0 = &mut std::mem::take(&mut self.0)[1 + kept..];
            return Ok(());
        }
        let place = self.0.split_off_mut(..bytes.len()).ok_or(io::ErrorKind::WriteZero)?;
        place.copy_from_slice(bytes);
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<T> Encoder<T> {
    pub fn new(table: u16, is_short: bool, copy: fn(&T) -> T) -> Self
    where
        T: BorshSerialize,
    {
        let encode = if is_short { encode_in::<true, T> } else { encode_in::<false, T> };
        Self { table, encode, copy, full: vec![], buffer: vec![], used: 0 }
    }

    /// An empty one for the same table.
    pub fn another(&self) -> Self {
        Self { full: vec![], buffer: vec![], used: 0, ..*self }
    }

    /// Returns false, and adds nothing, if `item` is too large.
    fn push(&mut self, row: u32, item: &T) -> bool {
        if self.buffer.len() - self.used < HEADER_BYTES + ROW_BYTES_MAX {
            self.seal();
            self.buffer = vec![0; BUFFER_BYTES];
        }
        let (header, rest) = self.buffer[self.used..].split_at_mut(HEADER_BYTES);
        let Some(free) = (self.encode)(item, &mut rest[..ROW_BYTES_MAX]) else { return false };
        let length = ROW_BYTES_MAX - free;
        let written = Header { table: self.table, row, length: length as u32 };
        encode_in::<false, _>(&written, header).expect("a header fits");
        self.used += HEADER_BYTES + length;
        true
    }

    /// Counts the last buffer as full.
    pub fn seal(&mut self) {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.truncate(std::mem::take(&mut self.used));
        self.full.extend(Some(buffer).filter(|it| !it.is_empty()));
    }

    pub fn take_full(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.full)
    }
}

/// Has the first of `encoders` take a row. Returns a copy if there is none, or the row is too large.
#[inline]
pub(crate) fn encode_or_copy<T: Clone>(
    encoders: &mut [Encoder<T>],
    row: u32,
    item: &T,
) -> Option<(u32, T)> {
    match encoders.first_mut() {
        Some(encoder) => (!encoder.push(row, item)).then(|| (row, (encoder.copy)(item))),
        None => Some((row, item.clone())),
    }
}

/// Returns `bytes` with the encoding of `item` after them.
pub(crate) fn append(mut bytes: Vec<u8>, item: &impl BorshSerialize, is_short: bool) -> Vec<u8> {
    match is_short {
        true => Short(&mut bytes).append(item),
        false => item.serialize(&mut bytes).expect("writing to memory cannot fail"),
    }
    bytes
}

/// Encodes a row of any size.
pub(crate) fn encode_large(
    table: u16,
    row: u32,
    item: &impl BorshSerialize,
    is_short: bool,
) -> Vec<u8> {
    let mut bytes = append(vec![0; HEADER_BYTES], item, is_short);
    let length = u32::try_from(bytes.len() - HEADER_BYTES).expect("a row is under 4 GiB");
    encode_in::<false, _>(&Header { table, row, length }, &mut bytes).expect("a header fits");
    bytes
}

/// Some rows, each after its header, as a cut stores them.
#[derive(Clone, Copy)]
pub struct EncodedRows<'a>(pub(crate) &'a [u8]);

impl<'a> EncodedRows<'a> {
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    /// Each one's table, number and encoding.
    pub fn iter(self) -> impl Iterator<Item = (u16, u32, &'a [u8])> {
        rows_in(self.0).map(|(header, encoded)| (header.table, header.row, encoded))
    }
}

/// The rows in a buffer that was made here.
pub(crate) fn rows_in(mut bytes: &[u8]) -> impl Iterator<Item = (Header, &[u8])> {
    std::iter::from_fn(move || {
        let header = Header::deserialize(&mut bytes.split_off(..HEADER_BYTES)?).ok()?;
        let encoded = bytes.split_off(..header.length as usize)?;
        Some((header, encoded))
    })
}
