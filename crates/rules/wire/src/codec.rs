//! The canonical binary encoding.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Refusal;

/// The one encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_tagged(b"", value)
}

/// `value`'s encoding after a purpose tag, so that one kind of signature cannot pass for another.
pub(crate) fn encode_tagged<T: BorshSerialize + ?Sized>(tag: &[u8], value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    bytes.extend_from_slice(tag);
    append(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value`.
pub fn append<T: BorshSerialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    value.serialize(out).expect("writing to memory cannot fail");
}

/// Decodes exactly one value. Trailing bytes are refused, and a length field cannot make the
/// decoder allocate much more than the input holds.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Refusal> {
    borsh::from_slice(bytes).map_err(malformed)
}

pub(crate) fn malformed(error: std::io::Error) -> Refusal {
    Refusal::Malformed { cause: error.to_string() }
}
