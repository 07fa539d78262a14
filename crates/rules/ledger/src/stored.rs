//! Encodings for the copy-on-write collections that hold the state outside tables.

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
