//! Saving a row as its difference from its last saved copy. A busy account's is about a sixth of it.
//!
//! A difference has a row's header, with [`DIFFERENCE`] added to the table's number. Then come three
//! lengths in LEB128: of the start and the end that the copies share, and of what is new between those.
//! That follows as an LZ4 block, whose dictionary is what lay between them in the last copy.

use std::io::{self, ErrorKind::InvalidData, Write};

use borsh::BorshSerialize;
use lz4_flex::block;

use crate::bits::Bits;
use crate::encoded::{HEADER_BYTES, Header, rows_in};
use crate::{Contents, EncodedRows, Table, prefetch};

pub(crate) const DIFFERENCE: u16 = 1 << 15;
/// A shorter row is always saved whole, since its copy would cost more than it saves.
const ROW_BYTES_MIN: usize = 128;
/// LZ4 cannot shrink anything by more than this.
const RATIO_MAX: usize = 255;

/// Writes the rows of one saved [`Changes`](crate::Changes) after another.
///
/// It keeps the last saved copy of each row that has changed in this round of turns or the last. Any other
/// is saved whole, so memory follows the busy rows, and nothing need be kept from a load.
#[derive(Default)]
pub struct Differences {
    /// By table and row.
    copies: Vec<Table<LastCopy>>,
    /// By table: the rows that must be whole this time, unless all must.
    whole: Vec<Option<Bits>>,
    written: Vec<u8>,
    block: Vec<u8>,
}

#[derive(Clone, Default)]
struct LastCopy {
    /// Empty if none is kept.
    bytes: Vec<u8>,
    has_changed_since_turn: bool,
}

impl Differences {
    /// Prepares for the rows of `contents`, which must all be written before the next begin.
    pub fn begin(&mut self, contents: &Contents) {
        self.whole.clone_from(&contents.whole);
        self.copies.resize_with(self.whole.len(), Table::default);
        for ((copies, whole), (len, _)) in
            self.copies.iter_mut().zip(&self.whole).zip(&contents.tables)
        {
            let len = whole.as_ref().map_or(0, |_| *len);
            if len < copies.len() {
                *copies = Table::default();
            }
            (copies.len()..len).for_each(|_| _ = copies.push(LastCopy::default()));
        }
    }

    /// `rows` must be of one table.
    pub fn write(&mut self, rows: EncodedRows, out: &mut impl Write) -> io::Result<()> {
        let table = rows.iter().next().map_or(0, |it| usize::from(it.0));
        let Some(Some(whole)) = self.whole.get(table) else { return out.write_all(rows.0) };
        let (copies, written) = (&mut self.copies[table], &mut self.written);
        rows.iter().for_each(|(_, row, _)| copies.warm(row));
        let mut ahead = rows.iter().skip(2);
        written.clear();
        for (header, new) in rows_in(rows.0) {
            ahead.next().inspect(|it| prefetch(&copies[it.1].bytes[..]));
            let (copy, is_turn) = (&mut copies[header.row], whole.contains(header.row));
            if is_turn || !put_difference(&header, &copy.bytes, new, &mut self.block, written) {
                header.serialize(written)?;
                written.extend_from_slice(new);
            }
            let is_busy = std::mem::replace(&mut copy.has_changed_since_turn, !is_turn) || !is_turn;
            copy.keep(if is_busy && new.len() >= ROW_BYTES_MIN { new } else { &[] });
        }
        out.write_all(written)
    }
}

impl LastCopy {
    fn keep(&mut self, row: &[u8]) {
        if !(row.len()..=2 * row.len()).contains(&self.bytes.capacity()) {
            self.bytes = Vec::with_capacity(row.len().next_multiple_of(64));
        }
        self.bytes.clear();
        self.bytes.extend_from_slice(row);
    }
}

/// Adds the difference to `out` and returns true, if there is an `old` copy and that is shorter than `new`.
fn put_difference(
    header: &Header,
    old: &[u8],
    new: &[u8],
    room: &mut Vec<u8>,
    out: &mut Vec<u8>,
) -> bool {
    if old.is_empty() {
        return false;
    }
    let start = shared_start(old, new);
    let end = shared_end(&old[start..], &new[start..]);
    let [old_middle, middle] = [old, new].map(|it| &it[start..it.len() - end]);
    room.resize(room.len().max(block::get_maximum_output_size(middle.len())), 0);
    let packed = block::compress_into_with_dict(middle, room, old_middle);
    let (packed, began) = (&room[..packed.expect("there is room for any block")], out.len());
    out.resize(began + HEADER_BYTES, 0);
    [start, end, middle.len()].into_iter().for_each(|it| put_length(it, out));
    out.extend_from_slice(packed);
    let length = out.len() - began - HEADER_BYTES;
    let header = Header { table: header.table | DIFFERENCE, length: length as u32, ..*header };
    header.serialize(&mut &mut out[began..]).expect("there is room for it");
    if length >= new.len() {
        out.truncate(began);
    }
    length < new.len()
}

/// Makes `new` the row that has this `difference` from `old`.
pub(crate) fn apply(old: &[u8], mut difference: &[u8], new: &mut Vec<u8>) -> io::Result<()> {
    let mut applied = || {
        let [start, end, length] = [(); 3].map(|()| take_length(&mut difference));
        let (start, rest) = old.split_at_checked(start?)?;
        let (old_middle, end) = rest.split_at(rest.len().checked_sub(end?)?);
        let length = length.filter(|it| *it <= RATIO_MAX * difference.len())?;
        new.clear();
        new.extend_from_slice(start);
        new.resize(start.len() + length, 0);
        let middle = &mut new[start.len()..];
        let unpacked = block::decompress_into_with_dict(difference, middle, old_middle).ok()?;
        new.extend_from_slice(end);
        (unpacked == length).then_some(())
    };
    applied().ok_or_else(|| io::Error::new(InvalidData, "a difference does not fit its row"))
}

fn shared_start(old: &[u8], new: &[u8]) -> usize {
    let words = old.as_chunks::<16>().0.iter().zip(new.as_chunks::<16>().0);
    let bytes = 16 * words.take_while(|(old, new)| old == new).count();
    bytes + old[bytes..].iter().zip(&new[bytes..]).take_while(|(old, new)| old == new).count()
}

fn shared_end(old: &[u8], new: &[u8]) -> usize {
    let words = old.as_rchunks::<16>().1.iter().rev().zip(new.as_rchunks::<16>().1.iter().rev());
    let bytes = 16 * words.take_while(|(old, new)| old == new).count();
    let [old, new] = [old, new].map(|it| it[..it.len() - bytes].iter().rev());
    bytes + old.zip(new).take_while(|(old, new)| old == new).count()
}

fn put_length(mut length: usize, out: &mut Vec<u8>) {
    while length >= 0x80 {
        out.push(length as u8 | 0x80);
        length >>= 7;
    }
    out.push(length as u8);
}

fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    let last = bytes.iter().take(5).position(|byte| *byte < 0x80)?;
    let digits = bytes.split_off(..=last)?.iter().rev();
    Some(digits.fold(0, |length, byte| length << 7 | usize::from(byte & 0x7f)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash_of;

    fn noise(seed: u8, length: usize) -> Vec<u8> {
        (0_u32..)
            .flat_map(|it| hash_of(&[&it.to_le_bytes()[..], &[seed]].concat()))
            .take(length)
            .collect()
    }

    /// The difference, having checked that it gives `new` back, and that no start of it does.
    fn difference(old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
        let (header, mut out, mut back) = (Header { table: 2, row: 9, length: 0 }, vec![], vec![]);
        put_difference(&header, old, new, &mut vec![], &mut out).then_some(())?;
        let (header, difference) = rows_in(&out).next().unwrap();
        assert_eq!((header.table, header.row), (2 | DIFFERENCE, 9));
        apply(old, difference, &mut back).unwrap();
        assert!(back == new);
        assert!((0..difference.len()).all(|it| apply(old, &difference[..it], &mut back).is_err()));
        Some(difference.to_vec())
    }

    #[test]
    fn the_stored_form_is_pinned() {
        let old = noise(0, 300);
        let new = [&old[..130], b"new", &old[290..]].concat();
        assert_eq!(difference(&old, &new).unwrap(), b"\x82\x01\x0a\x03\x30new");
        assert!(apply(&old[..139], b"\x82\x01\x0a\x03\x30new", &mut vec![]).is_err());
    }

    #[test]
    fn edits_that_shift_the_rest_cost_little_and_an_unrelated_row_stays_whole() {
        for length in [200, 1_000, 30_000] {
            let old = noise(0, length);
            let new = [&old[..33], b"a", &old[35..100], b"longer", &old[101..length - 9], b"z"];
            assert!(difference(&old, &new.concat()).unwrap().len() < 50 + length / 200);
            assert!(difference(&old, &old).unwrap().len() <= 6);
            assert!(difference(&old, &old.repeat(2)).is_some());
            assert!(difference(&old, &old[..length / 2]).is_some());
            assert_eq!(difference(&old, &noise(1, length)), None);
        }
    }
}
