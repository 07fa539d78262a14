//! Encodings for the state outside tables: its copy-on-write collections, and fields added later.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Writes an ordered map as Borsh writes a `BTreeMap`. For `#[borsh(serialize_with)]`.
pub fn write_map<K: Ord + BorshSerialize, V: BorshSerialize, W: io::Write>(
    map: &imbl::OrdMap<K, V>,
    writer: &mut W,
) -> io::Result<()> {
    u32::try_from(map.len()).map_err(io::Error::other)?.serialize(writer)?;
    map.iter().try_for_each(|entry| entry.serialize(writer))
}

/// Reads what [`write_map`] wrote. For `#[borsh(deserialize_with)]`.
pub fn read_map<K, V, R>(reader: &mut R) -> io::Result<imbl::OrdMap<K, V>>
where
    K: Ord + Clone + BorshDeserialize,
    V: Clone + BorshDeserialize,
    R: io::Read,
{
    (0..u32::deserialize_reader(reader)?).map(|_| <(K, V)>::deserialize_reader(reader)).collect()
}

const FOLLOWS: u8 = 2;

/// Stores a field that version 3 added, without changing a byte of a state of version 2. It shares the
/// byte of a flag that was there already, and follows it only if it is not empty.
pub fn write_flag_and<T: Default + PartialEq + BorshSerialize>(
    flag: bool,
    added: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    match *added == T::default() {
        true => flag.serialize(writer),
        false => (u8::from(flag) | FOLLOWS, added).serialize(writer),
    }
}

/// Reads what [`write_flag_and`] wrote.
pub fn read_flag_and<T: Default + BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<(bool, T)> {
    let byte = u8::deserialize_reader(reader)?;
    let flag = bool::try_from_slice(&[byte & !FOLLOWS])?;
    let added = if byte & FOLLOWS == 0 { T::default() } else { T::deserialize_reader(reader)? };
    Ok((flag, added))
}
