//! Borsh with short integers, which halves the bytes that a cut hashes and writes.
//!
//! A field of 4, 8 or 16 bytes becomes a count, and then that many of its first bytes. The others only
//! repeated its sign. A field is whatever Borsh writes or reads in one call, so a type must read the
//! same fields that it writes. Derived types, arrays, `Vec` and `String` do, and `Bytes` does not.

use std::io::{self, ErrorKind, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

const WIDTH_MAX: usize = size_of::<i128>();

/// Writes to a `Vec`, or reads from a slice, with short integers.
pub struct Short<T>(pub T);

/// How many bytes of `field` are kept, if it has a width that is shortened.
#[inline(always)]
pub(crate) fn kept_of(field: &[u8]) -> Option<usize> {
    let (bits, is_zero) = match field.len() {
        4 => magnitude(i32::from_le_bytes(field.try_into().ok()?).into()),
        8 => magnitude(i64::from_le_bytes(field.try_into().ok()?)),
        WIDTH_MAX => {
            let number = i128::from_le_bytes(field.try_into().ok()?);
            let wide = || (i128::BITS - (number ^ number >> 127).leading_zeros(), false);
            i64::try_from(number).map_or_else(|_| wide(), magnitude)
        }
        _ => return None,
    };
    Some(bits as usize / 8 + usize::from(!is_zero))
}

/// How many bits `number` has beside its sign, and whether it is zero.
#[inline(always)]
fn magnitude(number: i64) -> (u32, bool) {
    (((number ^ number >> 63) | 1).ilog2() + 1, number == 0)
}

impl Short<&mut Vec<u8>> {
    pub fn append(mut self, item: &impl BorshSerialize) {
        item.serialize(&mut self).expect("writing to memory cannot fail");
    }
}

impl Write for Short<&mut Vec<u8>> {
    #[inline(always)]
    fn write_all(&mut self, field: &[u8]) -> io::Result<()> {
        let kept = kept_of(field).inspect(|kept| self.0.push(*kept as u8));
        // A copy of fixed length takes one instruction.
        self.0.extend_from_slice(field);
        self.0.truncate(self.0.len() - kept.map_or(0, |kept| field.len() - kept));
        Ok(())
    }

    fn write(&mut self, field: &[u8]) -> io::Result<usize> {
        self.write_all(field).map(|()| field.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> Short<&'a [u8]> {
    /// Passes over so many integers of 4, 8 or 16 bytes, and returns them as they are written.
    #[inline]
    pub fn integers(&mut self, count: usize) -> io::Result<&'a [u8]> {
        let end = (0..count).try_fold(0, |at, _| Some(at + 1 + usize::from(*self.0.get(at)?)));
        Ok(end.and_then(|end| self.0.split_off(..end)).ok_or(ErrorKind::UnexpectedEof)?)
    }

    /// Decodes the next item.
    #[inline]
    pub fn decode<T: BorshDeserialize>(&mut self) -> io::Result<T> {
        T::deserialize_reader(self)
    }

    #[inline(always)]
    fn fill(&mut self, field: &mut [u8]) -> Option<()> {
        if !matches!(field.len(), 4 | 8 | WIDTH_MAX) {
            field.copy_from_slice(self.0.split_off(..field.len())?);
            return Some(());
        }
        let kept = Some(usize::from(*self.0.split_off_first()?)).filter(|it| *it <= field.len())?;
        let bytes = self.0.first_chunk().copied().unwrap_or_else(|| padded(self.0));
        self.0.split_off(..kept)?;
        let (wide, bits) = (i128::from_le_bytes(bytes), 8 * kept as u32);
        let number = match i64::BITS.checked_sub(bits) {
            Some(unused) => (wide as i64).unbounded_shl(unused).unbounded_shr(unused).into(),
            None => wide << (i128::BITS - bits) >> (i128::BITS - bits),
        };
        field.copy_from_slice(&number.to_le_bytes()[..field.len()]);
        Some(())
    }
}

#[cold]
fn padded(end: &[u8]) -> [u8; WIDTH_MAX] {
    let mut bytes = [0; WIDTH_MAX];
    bytes[..end.len()].copy_from_slice(end);
    bytes
}

impl Read for Short<&[u8]> {
    #[inline(always)]
    fn read_exact(&mut self, field: &mut [u8]) -> io::Result<()> {
        Ok(self.fill(field).ok_or(ErrorKind::UnexpectedEof)?)
    }

    fn read(&mut self, field: &mut [u8]) -> io::Result<usize> {
        if self.0.is_empty() { Ok(0) } else { self.read_exact(field).map(|()| field.len()) }
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;

    fn decoded<T: BorshDeserialize>(bytes: &[u8]) -> Option<T> {
        T::try_from_reader(&mut Short(bytes)).ok()
    }

    /// Returns the encoding of `item`, having checked that only all of it gives `item` back.
    fn check<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(item: T) -> Vec<u8> {
        let mut bytes = vec![];
        Short(&mut bytes).append(&item);
        assert_eq!(decoded::<T>(&bytes[..bytes.len() - 1]), None);
        assert_eq!(Short(&[&bytes[..], &[9; 20]].concat()[..]).decode().ok().as_ref(), Some(&item));
        assert_eq!(decoded(&bytes), Some(item));
        bytes
    }

    #[test]
    fn the_stored_form_is_pinned() {
        assert_eq!(check((0_u32, -1_i64, 128_i128)), [0, 1, 255, 2, 128, 0]);
        assert_eq!(check((u64::MAX, 7_u16, Some(127_u32))), [1, 255, 7, 0, 1, 1, 127]);
        assert_eq!(check((vec![3_u8, 0, 0], [5_u8, 0, 0, 0])), [1, 3, 3, 0, 0, 1, 5]);
        assert_eq!(decoded::<u32>(&[5, 1, 1, 1, 1, 1]), None);
    }

    #[test]
    fn numbers_of_every_size_and_strings_of_every_length_come_back() {
        let edges =
            (0..127).flat_map(|bits| [1 << bits, (1 << bits) - 1, -1 << bits, !(1 << bits)]);
        for number in edges.chain([i128::MIN, i128::MAX]) {
            check((number, number as u128, number as i64, number as u64, number as u32));
        }
        for length in 0..40 {
            check(("a".repeat(length), "\0".repeat(length), vec![255_u8; length]));
        }
    }
}
