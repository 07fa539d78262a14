//! The integers in a record. Each is a byte that counts its bytes, and then those bytes of its two's
//! complement, least first. That is a third of the size of fixed widths, and needs no loop.

use crate::Fault;

const WIDTH: usize = size_of::<i128>();

#[inline]
pub(crate) fn write(number: i128, out: &mut Vec<u8>) {
    let bits = i128::BITS + 1 - (number ^ number >> (i128::BITS - 1)).leading_zeros();
    let length = bits.div_ceil(8) as usize * usize::from(number != 0);
    let end = out.len() + 1 + length;
    out.push(length as u8);
    out.extend_from_slice(&number.to_le_bytes());
    out.truncate(end);
}

/// The numbers that are still to be read.
pub(crate) struct Numbers<'a>(pub &'a [u8]);

impl Numbers<'_> {
    #[inline]
    pub fn read<T: TryFrom<i128>>(&mut self) -> Result<T, Fault> {
        let number = self.read_wide().and_then(|it| it.try_into().ok());
        number.ok_or_else(|| Fault::malformed("a record's number is missing or out of range"))
    }

    #[inline]
    fn read_wide(&mut self) -> Option<i128> {
        let length = usize::from(*self.0.split_off_first()?);
        let unused = 8 * WIDTH.checked_sub(length)? as u32;
        let bytes = self.0.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|place| self.0.get(place).copied().unwrap_or(0))
        });
        self.0.split_off(..length)?;
        Some(i128::from_le_bytes(bytes).unbounded_shl(unused).unbounded_shr(unused))
    }
}

#[test]
fn a_number_takes_the_fewest_bytes_that_keep_its_sign() {
    let written = |number| {
        let mut bytes = vec![];
        write(number, &mut bytes);
        bytes
    };
    assert_eq!(
        [0, -1, 127, 128, -129].map(written),
        [&[0][..], &[1, 255], &[1, 127], &[2, 128, 0], &[2, 127, 255]]
    );
    let edges = (0..127).flat_map(|bits| [1 << bits, (1 << bits) - 1, -1 << bits, !(1 << bits)]);
    for number in edges.chain([i128::MIN, i128::MAX]) {
        let bytes = written(number);
        assert_eq!(Numbers(&bytes).read(), Ok(number));
        assert_eq!(Numbers(&[&bytes[..], &[9; 20]].concat()).read(), Ok(number));
        assert!(Numbers(&bytes[..bytes.len() - 1]).read::<i128>().is_err());
    }
    assert!(Numbers(&[17; 30]).read::<i128>().is_err());
}
