//! Lending runs of a table's rows to the shards of a phase, which may be on different threads.
//!
//! A shard cannot change what the table knows of its rows. So it lists its first writes, with the old
//! rows that anyone is owed, and the table [takes those back](Table::take_back) after the phase.

use std::ops::{Index, IndexMut};

use crate::table::{CHUNK, Tracking};
use crate::{Row, Table, prefetch};

/// The rows from one number up to another.
pub struct Lent<'a, T> {
    first: u32,
    /// The rest of the first row's chunk, the whole chunks after it, and the start of the last.
    head: &'a mut [T],
    whole: &'a mut [Box<[T; CHUNK]>],
    tail: &'a mut [T],
    tracking: &'a Tracking<T>,
    writes: Writes<T>,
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

impl<T: Row> Table<T> {
    /// Lends every row. The [`writes`](Lent::writes) to all its parts must be taken back.
    pub fn lend(&mut self) -> Lent<'_, T> {
        let (whole, tracking) = self.rows_and_tracking();
        Lent { first: 0, head: &mut [], whole, tail: &mut [], tracking, writes: Writes::default() }
    }
}

impl<'a, T: Row> Lent<'a, T> {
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
        Self { first, head, whole, tail, tracking: self.tracking, writes: Writes::default() }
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
        rows.insert(place, row);
        if self.tracking.needs_old(row) {
            self.writes.old.push((row, self[row].clone()));
        }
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
        if self.tracking.must_note(row) {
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
    use crate::{Follower, Listed, Pin, Table, trial};

    const WRITTEN: [u32; 8] = [0, 2, 3, 511, 512, 1_100, 1_600, 1_999];

    /// Doubles each of those rows twice, and last first, in parts that end within chunks and at their edges.
    fn write_in_parts(table: &mut Table<u32>) {
        let mut rest = table.lend();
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
}
