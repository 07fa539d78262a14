//! Storing the fields that version 3 added, without changing a byte of a state of version 2.
//!
//! Each shares the byte of a flag that was there already, and follows it only if it is not empty.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

const FOLLOWS: u8 = 2;

pub(crate) fn write_flag_and<T: Default + PartialEq + BorshSerialize>(
    flag: bool,
    added: &T,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    match *added == T::default() {
        true => flag.serialize(writer),
        false => (u8::from(flag) | FOLLOWS, added).serialize(writer),
    }
}

pub(crate) fn read_flag_and<T: Default + BorshDeserialize>(
    reader: &mut impl io::Read,
) -> io::Result<(bool, T)> {
    let byte = u8::deserialize_reader(reader)?;
    let flag = bool::try_from_slice(&[byte & !FOLLOWS])?;
    let added = if byte & FOLLOWS == 0 { T::default() } else { T::deserialize_reader(reader)? };
    Ok((flag, added))
}
