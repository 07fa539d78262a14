//! One file of records.
//!
//! It starts with [`MAGIC`] and is named after the block before its first record. Each record has a
//! header of its block number, its length and a CRC-32 of both and of its bytes.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use host::File;

/// Names the format and its version.
pub const MAGIC: &[u8; 8] = b"TWRECS\0\x01";
const HEADER_BYTES: usize = 16;
const SUFFIX: &str = ".records";

/// The name of the file whose records follow block `after`.
pub fn name(after: u64) -> String {
    format!("{after:020}{SUFFIX}")
}

/// The inverse of [`name`].
pub fn parse_name(name: &str) -> Option<u64> {
    name.strip_suffix(SUFFIX)?.parse().ok()
}

/// Appends the header of block `number`, and the record that `encode` writes. Returns its CRC.
pub fn put(buffer: &mut Vec<u8>, number: u64, encode: impl FnOnce(&mut Vec<u8>)) -> u32 {
    let start = buffer.len();
    buffer.put_bytes(0, HEADER_BYTES);
    encode(buffer);
    let (mut header, record) = buffer[start..].split_at_mut(HEADER_BYTES);
    header.put_u64_le(number);
    header.put_u32_le(record.len() as u32);
    let sum = checksum(number, record);
    header.put_u32_le(sum);
    sum
}

fn checksum(number: u64, record: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&number.to_le_bytes());
    hasher.update(&(record.len() as u32).to_le_bytes());
    hasher.update(record);
    hasher.finalize()
}

/// An encoded record and where it ends in its file.
#[derive(Debug, PartialEq, Eq)]
pub struct Stored {
    pub number: u64,
    pub bytes: Bytes,
    pub end: u64,
}

/// The whole records in about `wanted` bytes from `offset`, and at least one. Damage to the first
/// is [`io::ErrorKind::InvalidData`]; later damage ends the list.
pub fn read(file: &dyn File, offset: u64, size: u64, wanted: u64) -> io::Result<Vec<Stored>> {
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "a record is damaged");
    let mut header = [0; HEADER_BYTES];
    file.read_at(offset, &mut header)?;
    let first = HEADER_BYTES as u64 + u64::from((&header[8..]).get_u32_le());
    let mut bytes = vec![0; wanted.max(first).min(size.saturating_sub(offset)) as usize];
    file.read_at(offset, &mut bytes)?;
    let (mut rest, mut end) = (Bytes::from(bytes), offset);
    let records = std::iter::from_fn(|| {
        let number = rest.try_get_u64_le().ok()?;
        let length = rest.try_get_u32_le().ok()? as usize;
        let sum = rest.try_get_u32_le().ok()?;
        let bytes = (length <= rest.len()).then(|| rest.split_to(length))?;
        end += (HEADER_BYTES + length) as u64;
        (sum == checksum(number, &bytes)).then_some(Stored { number, bytes, end })
    });
    Some(records.collect::<Vec<_>>()).filter(|records| !records.is_empty()).ok_or_else(damaged)
}
