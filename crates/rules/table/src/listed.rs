//! A state's tables, whatever their rows are, and what is done to all of them at once.

use std::any::Any;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::capture::AnyRows;
use crate::table::Ticket;
use crate::{Part, Row, Table, stored};

/// One of a state's tables. A state lists them in the same order each time, and new ones last.
pub struct Listed<'a>(Kind<'a>);

enum Kind<'a> {
    Stored(&'a mut dyn StoredTable),
    Index(&'a mut dyn AnyTable),
}

impl<'a> Listed<'a> {
    pub fn stored<T: Row + BorshSerialize + BorshDeserialize>(table: &'a mut Table<T>) -> Self {
        Self(Kind::Stored(table))
    }

    /// A table that is never saved, since it is rebuilt from the others.
    pub fn index<T: Row>(table: &'a mut Table<T>) -> Self {
        Self(Kind::Index(table))
    }

    fn any(self) -> &'a mut dyn AnyTable {
        match self.0 {
            Kind::Stored(table) => table,
            Kind::Index(table) => table,
        }
    }
}

pub(crate) fn stored_among(tables: Vec<Listed<'_>>) -> Vec<&mut dyn StoredTable> {
    let stored = tables.into_iter().filter_map(|listed| match listed.0 {
        Kind::Stored(table) => Some(table),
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
    tables.into_iter().map(|listed| listed.any().take()).collect()
}

fn put(tables: Vec<Listed>, taken: Vec<Box<dyn AnyTable>>) {
    assert_eq!(tables.len(), taken.len());
    tables.into_iter().zip(taken).for_each(|(listed, table)| listed.any().put(table));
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
    fn owe_all(&mut self, ticket: &Ticket);
    fn owe_changes(&mut self, ticket: &Ticket, part: Part);
    fn hand_over(&mut self, ticket: &Ticket, more: &mut usize) -> Option<Box<dyn AnyRows>>;
    /// Takes rows that a table of the same type handed over.
    fn fill(&mut self, rows: Box<dyn Any>);
    /// Becomes the table with these encoded rows, and returns their hashes.
    fn load(&mut self, rows: &[&[u8]]) -> io::Result<Vec<u128>>;
}

impl<T: Row + BorshSerialize + BorshDeserialize> StoredTable for Table<T> {
    fn len(&self) -> u32 {
        Table::len(self)
    }

    fn owe_all(&mut self, ticket: &Ticket) {
        Table::owe_all(self, ticket);
    }

    fn owe_changes(&mut self, ticket: &Ticket, part: Part) {
        Table::owe_changes(self, ticket, part);
    }

    fn hand_over(&mut self, ticket: &Ticket, more: &mut usize) -> Option<Box<dyn AnyRows>> {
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

    fn load(&mut self, rows: &[&[u8]]) -> io::Result<Vec<u128>> {
        let hashes;
        (*self, hashes) = stored::decode(rows)?;
        Ok(hashes)
    }
}
