//! A growing list of rows that notices every write.

use std::io;
use std::ops::{Index, IndexMut};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use runner::Runner;

use crate::bits::{Bits, NO_ROWS};
use crate::encoded::{Encoder, encode_or_copy};
use crate::lent::{Duties, Owed};
use crate::refresh::{Ages, Chosen};
use crate::{Lent, Refresh, Writes, prefetch};

/// Rows are allocated this many at a time and never move, so growing never pauses a block.
pub(crate) const CHUNK: usize = 512;

/// How many rows' lists are fetched at once, for copying.
const WARM_BATCH: usize = 8;
/// Encoding this many rows takes about a microsecond.
const ROWS_PER_STEP: usize = 4;

/// What a table holds. A row is cloned between two writes, so that must be quick however large it is.
pub trait Row: Clone + Default + Send + 'static {}

impl<T: Clone + Default + Send + 'static> Row for T {}

/// It is encoded as a list of its rows.
pub struct Table<T> {
    chunks: Vec<Box<[T; CHUNK]>>,
    len: u32,
    tracking: Tracking<T>,
    /// Starts fetching what a row points to.
    pub(crate) warm_lists: fn(&T),
    /// Whether a cut holds its rows with [short](crate::Short) integers.
    pub(crate) is_short: bool,
    pub(crate) copy_for_cut: Option<fn(&T) -> T>,
}

/// Who must hear of a table's writes.
struct Tracking<T> {
    /// False until it is first read or loaded, which an index never is. Meanwhile every row counts as
    /// dirty, and writes skip the bits.
    is_tracked: bool,
    /// The rows that may be written with no more ado: they are dirty, nobody is owed them, and every
    /// follower has them noted.
    settled: Bits,
    /// The rows written since the changes were last captured.
    dirty: Bits,
    ages: Ages,
    readers: Vec<Reader<T>>,
    /// Each follower's ticket, and the rows written since it last asked.
    followers: Vec<(Weak<()>, Bits)>,
    undo: Option<Box<Undo<T>>>,
}

/// Names a reader. Once it is dropped, tables keep nothing more for that reader.
#[derive(Default)]
pub struct Ticket(Arc<()>);

/// Someone who is owed rows as they were at one moment.
struct Reader<T> {
    ticket: Weak<()>,
    owed: Bits,
    /// One for each shard that has copied rows. If it has any, only the rows that are too large for them
    /// are `copied`.
    encoders: Vec<Encoder<T>>,
    copied: Vec<(u32, T)>,
}

impl<T: Row> Reader<T> {
    fn has(&self, ticket: &Ticket) -> bool {
        self.ticket.as_ptr() == Arc::as_ptr(&ticket.0)
    }

    /// Up to `more` of the rows that it is owed, which are taken off `more`.
    fn next_rows(&mut self, more: &mut usize) -> Vec<u32> {
        let rows = Vec::from_iter(std::iter::from_fn(|| self.owed.pop()).take(*more));
        *more -= rows.len();
        rows
    }

    fn copy(&mut self, row: u32, item: &T) {
        self.copied.extend(encode_or_copy(&mut self.encoders, row, item));
    }
}

/// What a trial has overwritten.
struct Undo<T> {
    len: u32,
    rows: HashMap<u32, T>,
}

impl<T> Default for Tracking<T> {
    fn default() -> Self {
        let (settled, dirty, ages, readers, followers) = Default::default();
        Self { is_tracked: false, settled, dirty, ages, readers, followers, undo: None }
    }
}

impl<T: Row> Tracking<T> {
    #[inline]
    fn must_note(&self, row: u32) -> bool {
        self.undo.is_some() || (self.is_tracked && !self.settled.contains(row))
    }

    #[inline(never)]
    fn before_write(&mut self, row: u32, old: &T) {
        self.keep_old(row, old);
        self.note_writes(&[row]);
    }

    fn keep_old(&mut self, row: u32, old: &T) {
        self.readers.retain(|reader| reader.ticket.strong_count() > 0);
        for reader in &mut self.readers {
            if reader.owed.remove(row) {
                reader.copy(row, old);
            }
        }
        if let Some(undo) = &mut self.undo {
            undo.rows.entry(row).or_insert_with(|| old.clone());
        }
    }

    fn note_writes(&mut self, rows: &[u32]) {
        self.followers.retain(|(ticket, _)| ticket.strong_count() > 0);
        let followed = self.followers.iter_mut().map(|(_, written)| written);
        for bits in followed.chain([&mut self.dirty, &mut self.settled]) {
            rows.iter().for_each(|row| bits.insert(*row));
        }
    }
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        let tracking = Tracking::default();
        Self {
            chunks: vec![],
            len: 0,
            tracking,
            warm_lists: |_| (),
            is_short: false,
            copy_for_cut: None,
        }
    }
}

/// A clone copies every row, and owes the original's readers nothing.
impl<T: Row> Clone for Table<T> {
    fn clone(&self) -> Self {
        let mut clone = Self::of(self.chunks.clone(), self.len);
        clone.tracking.is_tracked = self.tracking.is_tracked;
        clone.tracking.dirty = self.tracking.dirty.clone();
        clone
    }
}

impl<T: Row> Table<T> {
    /// A table with no dirty row.
    pub(crate) fn of(chunks: Vec<Box<[T; CHUNK]>>, len: u32) -> Self {
        let mut table = Self { chunks, len, ..Self::default() };
        table.tracking.is_tracked = true;
        table.grow_bits();
        table
    }

    pub(crate) fn blank_chunk() -> Box<[T; CHUNK]> {
        let rows = Vec::from_iter(std::iter::repeat_with(T::default).take(CHUNK));
        rows.try_into().ok().expect("a whole chunk")
    }

    fn grow_bits(&mut self) {
        let room = (self.chunks.len() * CHUNK) as u32;
        self.tracking.settled.grow(room);
        self.tracking.dirty.grow(room);
        self.tracking.followers.iter_mut().for_each(|(_, written)| written.grow(room));
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Appends `item`, and returns its row.
    pub fn push(&mut self, item: T) -> u32 {
        let row = self.len;
        if row as usize == self.chunks.len() * CHUNK {
            self.chunks.push(Self::blank_chunk());
            self.grow_bits();
        }
        self.len += 1;
        self[row] = item;
        row
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|chunk| chunk.iter()).take(self.len as usize)
    }

    /// Has cuts `copy` a row that is too large to encode at once, in place of cloning it. The copy need only
    /// have the same encoding.
    pub fn copy_for_cuts_with(&mut self, copy: fn(&T) -> T) {
        self.copy_for_cut = Some(copy);
    }

    /// Starts fetching a row from memory.
    #[inline]
    pub fn warm(&self, row: u32) {
        prefetch(&self[row]);
    }

    /// Lends every row, to be split into at most so many `parts`. The [`writes`](Lent::writes) to all
    /// of them must be taken back.
    pub fn lend(&mut self, parts: usize) -> Lent<'_, T> {
        let Tracking { is_tracked, settled, readers, undo, .. } = &mut self.tracking;
        readers.retain(|reader| reader.ticket.strong_count() > 0);
        let (owed, encoders) = match &mut readers[..] {
            _ if undo.is_some() => (Owed::All, &mut [][..]),
            [] => (Owed::Nothing, &mut [][..]),
            [Reader { owed, encoders, .. }] => {
                while (1..parts).contains(&encoders.len()) {
                    encoders.push(encoders[0].another());
                }
                (Owed::Rows(owed), &mut encoders[..])
            }
            _ => (Owed::All, &mut [][..]),
        };
        let settled = if undo.is_some() { Some(&NO_ROWS) } else { is_tracked.then_some(&*settled) };
        Lent::of(&mut self.chunks, Duties { settled, owed, warm_lists: self.warm_lists }, encoders)
    }

    /// Learns what was written to rows that it had lent.
    pub fn take_back(&mut self, writes: Writes<T>) {
        for (row, old) in writes.old {
            self.tracking.keep_old(row, &old);
        }
        for reader in &mut self.tracking.readers {
            writes.rows.iter().for_each(|row| _ = reader.owed.remove(*row));
        }
        self.tracking.note_writes(&writes.rows);
    }

    pub(crate) fn begin_trial(&mut self) {
        assert!(self.tracking.undo.is_none(), "trials do not nest");
        self.tracking.undo = Some(Box::new(Undo { len: self.len, rows: HashMap::default() }));
    }

    pub(crate) fn undo_trial(&mut self) {
        let Undo { len, rows } = *self.tracking.undo.take().expect("a trial is running");
        rows.into_iter().for_each(|(row, old)| self[row] = old);
        self.len = len;
    }

    /// Owes `ticket` every row as it is now.
    pub(crate) fn owe_all(&mut self, ticket: &Ticket) {
        self.track();
        self.owe(ticket, Bits::all(self.len), None);
    }

    /// Owes `ticket` the dirty rows, which are then clean, and those to `refresh`. Returns those.
    pub(crate) fn owe_changes(
        &mut self,
        ticket: &Ticket,
        encoder: Encoder<T>,
        refresh: Refresh,
        (number, is_numbered): (u16, bool),
    ) -> Chosen {
        self.track();
        let changed = std::mem::take(&mut self.tracking.dirty);
        let owed = self.tracking.ages.choose(changed, refresh, (number, self.len, is_numbered));
        self.grow_bits();
        self.owe(ticket, owed.rows.clone(), Some(encoder));
        owed
    }

    pub(crate) fn ages(&mut self) -> &mut Ages {
        &mut self.tracking.ages
    }

    /// The rows written since `ticket` last asked, or every row if it never has.
    pub(crate) fn take_written(&mut self, ticket: &Ticket) -> Bits {
        self.track();
        self.tracking.settled.clear();
        let ticket = Arc::downgrade(&ticket.0);
        let place = self.tracking.followers.iter().position(|it| it.0.ptr_eq(&ticket));
        let written =
            place.map_or_else(|| Bits::all(self.len), |it| self.tracking.followers.remove(it).1);
        self.tracking.followers.push((ticket, Bits::default()));
        self.grow_bits();
        written.below(self.len)
    }

    fn track(&mut self) {
        if !std::mem::replace(&mut self.tracking.is_tracked, true) {
            self.mark_all_dirty();
        }
    }

    /// Puts every row in the next changes that are captured, whole.
    pub fn mark_all_dirty(&mut self) {
        self.tracking.ages.forget();
        self.tracking.dirty = Bits::all(self.len);
        self.grow_bits();
    }

    fn owe(&mut self, ticket: &Ticket, owed: Bits, encoder: Option<Encoder<T>>) {
        self.tracking.settled.clear();
        self.tracking.readers.retain(|reader| reader.ticket.strong_count() > 0);
        let ticket = Arc::downgrade(&ticket.0);
        self.tracking.readers.push(Reader {
            ticket,
            owed,
            encoders: Vec::from_iter(encoder),
            copied: vec![],
        });
    }

    /// Hands over the rows that writes have copied for `ticket`, and up to `more` others that it is
    /// owed, which are taken off `more`. Returns `None` if this table has never heard of `ticket`.
    pub(crate) fn hand_over(&mut self, ticket: &Ticket, more: &mut usize) -> Option<Vec<(u32, T)>> {
        let reader = self.tracking.readers.iter_mut().find(|it| it.has(ticket))?;
        let rows = reader.next_rows(more);
        read_rows(&self.chunks, &rows, self.warm_lists, |row, item| reader.copy(row, item));
        Some(std::mem::take(&mut reader.copied))
    }

    /// Encodes up to `more` of the rows that `ticket` is owed, in shards, and takes them off `more`.
    /// Returns the buffers that are full, or all if no row is left, and the rows that are too large.
    pub(crate) fn encode(
        &mut self,
        ticket: &Ticket,
        more: &mut usize,
        runner: &Runner,
    ) -> (Vec<Vec<u8>>, Vec<(u32, T)>)
    where
        T: Sync,
    {
        let reader = self.tracking.readers.iter_mut().find(|it| it.has(ticket));
        let reader = reader.expect("a listed table is never replaced");
        let (rows, Reader { encoders, copied, .. }) = (reader.next_rows(more), reader);
        let share = rows.len().div_ceil(runner.shards(rows.len() / ROWS_PER_STEP)).max(1);
        while encoders.len() < rows.len().div_ceil(share) {
            encoders.push(encoders[0].another());
        }
        let (chunks, warm_lists) = (&self.chunks, self.warm_lists);
        let large =
            runner.run(rows.chunks(share).zip(encoders.iter_mut()).collect(), |(rows, encoder)| {
                let mut large = vec![];
                read_rows(chunks, rows, warm_lists, |row, item| {
                    large.extend(encode_or_copy(std::slice::from_mut(encoder), row, item));
                });
                large
            });
        copied.extend(large.into_iter().flatten());
        if *more > 0 {
            encoders.iter_mut().for_each(Encoder::seal);
        }
        (encoders.iter_mut().flat_map(Encoder::take_full).collect(), std::mem::take(copied))
    }
}

/// Lets `read` see each of `rows`, once it has been fetched from memory with its lists.
fn read_rows<T>(
    chunks: &[Box<[T; CHUNK]>],
    rows: &[u32],
    warm_lists: fn(&T),
    mut read: impl FnMut(u32, &T),
) {
    let batch = |number: usize| rows.chunks(WARM_BATCH).nth(number).unwrap_or_default();
    for number in 0..rows.len().div_ceil(WARM_BATCH) + 2 {
        batch(number).iter().for_each(|row| prefetch(at(chunks, *row)));
        let [listed, due] = [1, 2].map(|back| number.checked_sub(back).map_or(&[][..], batch));
        listed.iter().for_each(|row| warm_lists(at(chunks, *row)));
        due.iter().for_each(|row| read(*row, at(chunks, *row)));
    }
}

#[inline]
fn at<T>(chunks: &[Box<[T; CHUNK]>], row: u32) -> &T {
    &chunks[row as usize / CHUNK][row as usize % CHUNK]
}

impl<T> Index<u32> for Table<T> {
    type Output = T;

    #[inline]
    fn index(&self, row: u32) -> &T {
        at(&self.chunks, row)
    }
}

impl<T: Row> IndexMut<u32> for Table<T> {
    #[inline]
    fn index_mut(&mut self, row: u32) -> &mut T {
        if self.tracking.must_note(row) {
            self.tracking.before_write(row, at(&self.chunks, row));
        }
        &mut self.chunks[row as usize / CHUNK][row as usize % CHUNK]
    }
}

impl<T: Row + BorshSerialize> BorshSerialize for Table<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.len.serialize(writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: Row + BorshDeserialize> BorshDeserialize for Table<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut table = Self::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            table.push(T::deserialize_reader(reader)?);
        }
        Ok(table)
    }
}
