//! Lending runs of a table's rows to the shards of a phase, which may be on different threads.
//!
//! A shard cannot change what the table knows of its rows. So it lists its first writes, and the table
//! [takes those back](crate::Table::take_back) after the phase. It encodes an old row that only a cut is
//! owed, and clones one that anyone else may need.

use std::ops::{Index, IndexMut};

use crate::bits::Bits;
use crate::encoded::{Encoder, encode_or_copy};
use crate::table::CHUNK;
use crate::{Row, prefetch};

/// Room for this many first writes is made at once, which is enough for most shards.
const WRITES_ROOM: usize = 128;

/// The rows from one number up to another.
pub struct Lent<'a, T> {
    first: u32,
    /// The rest of the first row's chunk, the whole chunks after it, and the start of the last.
    head: &'a mut [T],
    whole: &'a mut [Box<[T; CHUNK]>],
    tail: &'a mut [T],
    duties: Duties<'a, T>,
    /// A cut's, if that is the only reader. The first is its own, and each part takes one.
    encoders: &'a mut [Encoder<T>],
    writes: Writes<T>,
}

/// What must be done before a write.
pub(crate) struct Duties<'a, T> {
    /// The rows that need nothing, unless none does.
    pub settled: Option<&'a Bits>,
    pub owed: Owed<'a>,
    pub warm_lists: fn(&T),
}

/// The rows whose old values are needed.
#[derive(Clone, Copy)]
pub(crate) enum Owed<'a> {
    Nothing,
    Rows(&'a Bits),
    All,
}

/// The rows that a shard was the first to write, in order, and the old ones that are still needed.
pub struct Writes<T> {
    pub(crate) rows: Vec<u32>,
    pub(crate) old: Vec<(u32, T)>,
}

impl<T> Default for Writes<T> {
    fn default() -> Self {
        Self { rows: vec![], old: vec![] }
    }
}

impl<'a, T: Row> Lent<'a, T> {
    pub(crate) fn of(
        whole: &'a mut [Box<[T; CHUNK]>],
        duties: Duties<'a, T>,
        encoders: &'a mut [Encoder<T>],
    ) -> Self {
        Self {
            first: 0,
            head: &mut [],
            whole,
            tail: &mut [],
            duties,
            encoders,
            writes: Writes::default(),
        }
    }

    /// Gives away the rows before `end`. Nothing may have been written yet.
    pub fn split_before(&mut self, end: u32) -> Self {
        let (first, mut count) = (self.first, (end - self.first) as usize);
        let head = self.head.split_off_mut(..count.min(self.head.len())).expect("it is in range");
        count -= head.len();
        let whole = self.whole.split_off_mut(..count / CHUNK).expect("the rows are in the table");
        let mut tail = Default::default();
        if count % CHUNK > 0 {
            let chunk = self.whole.split_off_first_mut().expect("the rows are in the table");
            (tail, self.head) = chunk.split_at_mut(count % CHUNK);
        }
        self.first = end;
        let encoders = self.encoders.split_off_mut(..1).unwrap_or_default();
        Self { first, head, tail, ..Self::of(whole, Duties { ..self.duties }, encoders) }
    }

    /// Whether `row` is one of its own.
    #[inline]
    pub fn has(&self, row: u32) -> bool {
        let count = self.head.len() + self.whole.len() * CHUNK + self.tail.len();
        (row.wrapping_sub(self.first) as usize) < count
    }

    /// Starts fetching a row from memory.
    #[inline]
    pub fn warm(&self, row: u32) {
        prefetch(&self[row]);
        self.duties.settled.inspect(|settled| settled.warm(row));
        if let Owed::Rows(owed) = self.duties.owed {
            owed.warm(row);
        }
    }

    /// Starts fetching a row's lists if a write would copy them, after [`warm`](Self::warm).
    #[inline]
    pub fn warm_owed(&self, row: u32) {
        if matches!(self.duties.owed, Owed::Rows(owed) if owed.contains(row)) {
            (self.duties.warm_lists)(&self[row]);
        }
    }

    pub fn writes(self) -> Writes<T> {
        self.writes
    }

    #[inline(never)]
    fn before_write(&mut self, row: u32) {
        let rows = &mut self.writes.rows;
        let is_last = rows.last().is_none_or(|last| *last < row);
        let Err(place) = (if is_last { Err(rows.len()) } else { rows.binary_search(&row) }) else {
            return;
        };
        rows.reserve(if rows.is_empty() { WRITES_ROOM } else { 1 });
        rows.insert(place, row);
        match self.duties.owed {
            Owed::Nothing => return,
            Owed::Rows(owed) if !owed.contains(row) => return,
            Owed::Rows(_) | Owed::All => {}
        }
        let encoders = std::mem::take(&mut self.encoders);
        (self.duties.warm_lists)(&self[row]);
        if let Some(old) = encode_or_copy(encoders, row, &self[row]) {
            self.writes.old.push(old);
        }
        self.encoders = encoders;
    }
}

impl<T> Index<u32> for Lent<'_, T> {
    type Output = T;

    #[inline]
    fn index(&self, row: u32) -> &T {
        let place = (row - self.first) as usize;
        let Some(place) = place.checked_sub(self.head.len()) else { return &self.head[place] };
        match self.whole.get(place / CHUNK) {
            Some(chunk) => &chunk[place % CHUNK],
            None => &self.tail[place - self.whole.len() * CHUNK],
        }
    }
}

impl<T: Row> IndexMut<u32> for Lent<'_, T> {
    #[inline]
    fn index_mut(&mut self, row: u32) -> &mut T {
        if self.duties.settled.is_some_and(|settled| !settled.contains(row)) {
            self.before_write(row);
        }
        let (place, in_whole) = ((row - self.first) as usize, self.whole.len() * CHUNK);
        let Some(place) = place.checked_sub(self.head.len()) else { return &mut self.head[place] };
        match self.whole.get_mut(place / CHUNK) {
            Some(chunk) => &mut chunk[place % CHUNK],
            None => &mut self.tail[place - in_whole],
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Changes, Follower, Listed, Part, Pin, RowHashes, Table, trial};

    const WRITTEN: [u32; 8] = [0, 2, 3, 511, 512, 1_100, 1_600, 1_999];

    /// Doubles each of those rows twice, and last first, in parts that end within chunks and at their edges.
    fn write_in_parts(table: &mut Table<u32>) {
        let mut rest = table.lend(6);
        let mut parts = [3, 3, 7, 512, 1_600, 2_000].map(|end| rest.split_before(end));
        for row in WRITTEN.iter().chain(&WRITTEN).rev() {
            parts.iter_mut().filter(|part| part.has(*row)).for_each(|part| part[*row] *= 2);
        }
        parts.map(|part| part.writes()).into_iter().for_each(|writes| table.take_back(writes));
    }

    #[test]
    fn writes_to_lent_rows_reach_followers_and_are_hidden_from_readers_and_undone_by_trials() {
        let (mut table, follower) = (Table::default(), Follower::default());
        (1..=2_000).for_each(|item| _ = table.push(item));
        trial(&mut table, |it| vec![Listed::stored(it)], write_in_parts);
        assert!(table.iter().copied().eq(1..=2_000));

        follower.written(&mut table);
        let mut pin = Pin::new(&mut table);
        write_in_parts(&mut table);
        assert_eq!(follower.written(&mut table), WRITTEN);
        assert_eq!(WRITTEN.map(|row| table[row]), WRITTEN.map(|row| 4 * (row + 1)));
        assert!((0..2_000).map(pin.rows(&mut table).unwrap()).copied().eq(1..=2_000));
    }

    #[test]
    fn a_cut_gets_each_row_once_as_it_was_with_or_without_another_reader() {
        for is_pinned in [false, true] {
            let mut table = Table::default();
            (1..=2_000).for_each(|item| _ = table.push(item));
            let (mut changes, _) = Changes::begin(vec![Listed::stored(&mut table)], Part::WHOLE);
            let _pin = is_pinned.then(|| Pin::new(&mut table));
            write_in_parts(&mut table);
            let (batch, mut saved) =
                (changes.step(vec![Listed::stored(&mut table)], 9_999), vec![]);
            batch.store(&mut RowHashes::default(), &mut saved).unwrap();
            let rows = crate::encoded::rows_in(&saved).map(|(it, row)| (it.row, row.to_vec()));
            let mut rows = Vec::from_iter(rows);
            rows.sort();
            assert!(
                rows.into_iter().eq((0..2_000_u32).map(|it| (it, (it + 1).to_le_bytes().to_vec())))
            );
        }
    }
}
