//! Checksums for stored values, which SQLite does not check itself.

use std::fmt::Display;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{decode, encode};

use crate::Error;

/// The CRC-32 of a row's `key` and its `bytes`. With the key in it, no row passes for another.
pub(crate) fn checksum(key: &impl BorshSerialize, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&encode(key));
    hasher.update(bytes);
    hasher.finalize()
}

/// The encoding of `value`, followed by its checksum.
pub(crate) fn seal(key: &impl BorshSerialize, value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(value);
    bytes.extend(checksum(key, &bytes).to_le_bytes());
    bytes
}

/// The inverse of [`seal`]. `what` names the value if it is damaged.
pub(crate) fn unseal<T: BorshDeserialize>(
    what: impl Display,
    key: &impl BorshSerialize,
    sealed: &[u8],
) -> Result<T, Error> {
    Ok(decode(checked(what, key, sealed)?)?)
}

/// The encoding of a sealed value.
pub(crate) fn checked<'a>(
    what: impl Display,
    key: &impl BorshSerialize,
    sealed: &'a [u8],
) -> Result<&'a [u8], Error> {
    match sealed.split_last_chunk() {
        Some((bytes, sum)) if checksum(key, bytes) == u32::from_le_bytes(*sum) => Ok(bytes),
        _ => Err(Error::Damaged(format!("{what} fails its checksum"))),
    }
}
