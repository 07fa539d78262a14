//! The envelope that every stored file begins with.
//!
//! `magic: [u8; 8] | version: u32 | length: u32 | value in borsh | CRC-32 of all that`, little-endian.
//! The envelope itself never changes, so a newer version can be told from a flipped bit.

use borsh::{BorshDeserialize, BorshSerialize};
use host::File;

use crate::{Error, Result};

const PREFIX_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;

/// A kind of file, and the version of it that is written. Earlier versions are read too.
#[derive(Clone, Copy)]
pub(crate) struct Format {
    pub(crate) magic: [u8; 8],
    pub(crate) version: u32,
}

pub(crate) struct Unsealed<T> {
    pub(crate) value: T,
    pub(crate) version: u32,
    /// Where the envelope ends.
    pub(crate) end: u64,
}

pub(crate) fn seal(format: Format, value: &impl BorshSerialize) -> Vec<u8> {
    let mut value_bytes = Vec::new();
    put(&mut value_bytes, value);
    let mut bytes = Vec::new();
    put(&mut bytes, &(format.magic, format.version, value_bytes));
    let checksum = crc32fast::hash(&bytes);
    put(&mut bytes, &checksum);
    bytes
}

/// The value at the start of `file`.
pub(crate) fn unseal<T: BorshDeserialize>(
    format: Format,
    name: &str,
    file: &dyn File,
) -> Result<Unsealed<T>> {
    let damaged = || Error::Damaged(format!("the header of {name} is damaged"));
    let file_bytes = file.size()?;
    let read = |length: usize| {
        if length as u64 > file_bytes {
            return Err(damaged());
        }
        let mut bytes = vec![0; length];
        file.read_at(0, &mut bytes)?;
        Ok(bytes)
    };

    let (found, version, length): ([u8; 8], u32, u32) = borsh::from_slice(&read(PREFIX_BYTES)?)?;
    let bytes = read(PREFIX_BYTES + length as usize + CHECKSUM_BYTES)?;
    let (sealed, checksum) = bytes.split_at(bytes.len() - CHECKSUM_BYTES);
    if found != format.magic || checksum != crc32fast::hash(sealed).to_le_bytes() {
        return Err(damaged());
    }
    if !(1..=format.version).contains(&version) {
        return Err(Error::UnknownVersion { file: name.to_owned(), found: version });
    }
    let value = borsh::from_slice(&sealed[PREFIX_BYTES..]).map_err(|_| damaged())?;
    Ok(Unsealed { value, version, end: bytes.len() as u64 })
}

/// Appends the borsh encoding of `value`.
pub(crate) fn put(bytes: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(bytes).expect("writing to memory cannot fail");
}
