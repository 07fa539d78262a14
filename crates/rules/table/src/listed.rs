//! A state's tables, whatever their rows are, and what is done to all of them at once.

use std::any::Any;

use borsh::{BorshDeserialize, BorshSerialize};
use runner::Runner;

use crate::changes::Buffer;
use crate::encoded::{Encoder, append, encode_large, rows_in};
use crate::hashes::Shape;
use crate::load::{Chunks, Filling};
use crate::refresh::{Ages, Chosen};
use crate::table::Ticket;
use crate::{Digest, Refresh, Row, Short, Table};

/// One of a state's tables. A state lists them in the same order each time, and new ones last.
pub struct Listed<'a> {
    kind: Kind<'a>,
    /// An index that belongs to it.
    index: Option<&'a mut dyn AnyTable>,
    /// Whether the state may gain more like it while it runs. Such tables follow all others.
    pub is_added: bool,
}

enum Kind<'a> {
    Stored { table: &'a mut dyn StoredTable, is_numbered: bool },
    Index(&'a mut dyn AnyTable),
}

impl<'a> Listed<'a> {
    pub fn stored<T: Row + Sync + BorshSerialize + BorshDeserialize>(
        table: &'a mut Table<T>,
    ) -> Self {
        Self { kind: Kind::Stored { table, is_numbered: true }, index: None, is_added: false }
    }

    /// A stored table whose rows point to lists, which `warm_lists` starts fetching from memory.
    pub fn stored_with_lists<T>(table: &'a mut Table<T>, warm_lists: fn(&T)) -> Self
    where
        T: Row + Sync + BorshSerialize + BorshDeserialize,
    {
        table.warm_lists = warm_lists;
        Self::stored(table)
    }

    /// Has cuts hold its rows with [short](crate::Short) integers.
    pub fn shorten(&mut self) {
        if let Kind::Stored { table, .. } = &mut self.kind {
            table.shorten();
        }
    }

    /// A stored table in which replicas may give the same item different rows.
    pub(crate) fn unnumbered<T>(table: &'a mut Table<T>) -> Self
    where
        T: Row + Sync + BorshSerialize + BorshDeserialize,
    {
        Self { kind: Kind::Stored { table, is_numbered: false }, index: None, is_added: false }
    }

    /// A table that is never saved, since it is rebuilt from the others.
    pub fn index<T: Row>(table: &'a mut Table<T>) -> Self {
        Self { kind: Kind::Index(table), index: None, is_added: false }
    }

    pub(crate) fn with(self, index: Self) -> Self {
        Self { index: index.all().next(), ..self }
    }

    pub(crate) fn shape(&self) -> Option<Shape<Vec<u8>>> {
        let Kind::Stored { ref table, is_numbered } = self.kind else { return None };
        Some(Shape { len: table.len(), blank: table.blank(), is_numbered })
    }

    fn all(self) -> impl Iterator<Item = &'a mut dyn AnyTable> {
        let own: &mut dyn AnyTable = match self.kind {
            Kind::Stored { table, .. } => table,
            Kind::Index(table) => table,
        };
        std::iter::once(own).chain(self.index)
    }
}

pub(crate) fn stored_among(tables: Vec<Listed<'_>>) -> Vec<&mut dyn StoredTable> {
    let stored = tables.into_iter().filter_map(|listed| match listed.kind {
        Kind::Stored { table, .. } => Some(table),
        Kind::Index(_) => None,
    });
    stored.collect()
}

/// A clone of `state` in which the listed tables are empty.
pub fn shell<S: Clone>(state: &mut S, tables: impl Fn(&mut S) -> Vec<Listed<'_>>) -> S {
    let taken = take(tables(state));
    let shell = state.clone();
    put(tables(state), taken);
    shell
}

/// Runs `work` on `state`, and leaves no trace of it there.
pub fn trial<S: Clone, T>(
    state: &mut S,
    tables: impl Fn(&mut S) -> Vec<Listed<'_>>,
    work: impl FnOnce(&mut S) -> T,
) -> T {
    let mut taken = take(tables(state));
    taken.iter_mut().for_each(|table| table.begin_trial());
    let mut stand_in = state.clone();
    put(tables(&mut stand_in), taken);
    let result = work(&mut stand_in);
    let mut taken = take(tables(&mut stand_in));
    taken.iter_mut().for_each(|table| table.undo_trial());
    put(tables(state), taken);
    result
}

fn take(tables: Vec<Listed>) -> Vec<Box<dyn AnyTable>> {
    tables.into_iter().flat_map(Listed::all).map(AnyTable::take).collect()
}

fn put(tables: Vec<Listed>, taken: Vec<Box<dyn AnyTable>>) {
    let tables = Vec::from_iter(tables.into_iter().flat_map(Listed::all));
    assert_eq!(tables.len(), taken.len());
    tables.into_iter().zip(taken).for_each(|(place, table)| place.put(table));
}

pub(crate) trait AnyTable: Any + Send {
    fn take(&mut self) -> Box<dyn AnyTable>;
    fn put(&mut self, table: Box<dyn Any>);
    fn begin_trial(&mut self);
    fn undo_trial(&mut self);
}

impl<T: Row> AnyTable for Table<T> {
    fn take(&mut self) -> Box<dyn AnyTable> {
        Box::new(std::mem::take(self))
    }

    fn put(&mut self, table: Box<dyn Any>) {
        *self = *table.downcast().expect("tables are listed in the same order each time");
    }

    fn begin_trial(&mut self) {
        Table::begin_trial(self);
    }

    fn undo_trial(&mut self) {
        Table::undo_trial(self);
    }
}

pub(crate) trait StoredTable: AnyTable {
    fn len(&self) -> u32;
    fn shorten(&mut self);
    fn owe_all(&mut self, ticket: &Ticket);
    fn hand_over(&mut self, ticket: &Ticket, more: &mut usize) -> Option<Box<dyn Any + Send>>;
    /// Takes rows that a table of the same type handed over.
    fn fill(&mut self, rows: Box<dyn Any>);
    /// `place` is its number, and whether its rows are numbered.
    fn owe_changes(&mut self, ticket: &Ticket, place: (u16, bool), refresh: Refresh) -> Chosen;
    fn ages(&mut self) -> &mut Ages;
    /// Hands over the changes that it owes, as `hand_over` does rows.
    fn encode(
        &mut self,
        ticket: &Ticket,
        number: u16,
        more: &mut usize,
        runner: &Runner,
    ) -> Vec<Buffer>;
    /// The encoding of a default row.
    fn blank(&self) -> Vec<u8>;
    /// An empty table of the same type, with a row to come for each of `hashes`.
    fn filling<'a>(&self, hashes: &'a mut [Digest]) -> Box<dyn Filling + 'a>;
}

impl<T: Row + Sync + BorshSerialize + BorshDeserialize> StoredTable for Table<T> {
    fn len(&self) -> u32 {
        Table::len(self)
    }

    fn shorten(&mut self) {
        self.is_short = true;
    }

    fn owe_all(&mut self, ticket: &Ticket) {
        Table::owe_all(self, ticket);
    }

    fn hand_over(&mut self, ticket: &Ticket, more: &mut usize) -> Option<Box<dyn Any + Send>> {
        Some(Box::new(Table::hand_over(self, ticket, more)?))
    }

    fn fill(&mut self, rows: Box<dyn Any>) {
        let rows: Vec<(u32, T)> = *rows.downcast().expect("rows of this table");
        for (row, item) in rows {
            while Table::len(self) <= row {
                self.push(T::default());
            }
            self[row] = item;
        }
    }

    fn owe_changes(&mut self, ticket: &Ticket, place: (u16, bool), refresh: Refresh) -> Chosen {
        let copy = self.copy_for_cut.unwrap_or(T::clone);
        Table::owe_changes(self, ticket, Encoder::new(place.0, self.is_short, copy), refresh, place)
    }

    fn ages(&mut self) -> &mut Ages {
        Table::ages(self)
    }

    fn encode(
        &mut self,
        ticket: &Ticket,
        number: u16,
        more: &mut usize,
        runner: &Runner,
    ) -> Vec<Buffer> {
        let (encoded, large) = Table::encode(self, ticket, more, runner);
        let is_short = self.is_short;
        let is_sound = |(_, row): (_, &[u8])| T::try_from_reader(&mut Short(row)).is_ok();
        debug_assert!(!is_short || encoded.iter().flat_map(|it| rows_in(it)).all(is_sound));
        let large = large.into_iter().map(|(row, item)| -> Buffer {
            Box::new(move || encode_large(number, row, &item, is_short))
        });
        encoded.into_iter().map(|bytes| -> Buffer { Box::new(|| bytes) }).chain(large).collect()
    }

    fn blank(&self) -> Vec<u8> {
        append(vec![], &T::default(), self.is_short)
    }

    fn filling<'a>(&self, hashes: &'a mut [Digest]) -> Box<dyn Filling + 'a> {
        Box::new(Chunks::<T>::new(hashes, self.is_short))
    }
}
