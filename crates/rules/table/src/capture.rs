//! Reading rows as they were at one moment, while writes go on.

use std::any::Any;

use foldhash::HashMap;

use crate::listed::stored_among;
use crate::table::Ticket;
use crate::{Listed, Row, Table};

/// Rows of a state's stored tables, as they were when it began.
pub struct Capture {
    ticket: Ticket,
    tables: usize,
    is_finished: bool,
}

/// What one step of a [`Capture`] copied, by table.
pub struct Rows(Vec<Box<dyn Any + Send>>);

impl Capture {
    pub fn everything(tables: Vec<Listed>) -> Self {
        let (ticket, mut tables) = (Ticket::default(), stored_among(tables));
        tables.iter_mut().for_each(|table| table.owe_all(&ticket));
        Self { ticket, tables: tables.len(), is_finished: false }
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Copies up to `rows` more rows, and hands them over with those that writes have copied.
    pub fn step(&mut self, tables: Vec<Listed>, mut rows: usize) -> Rows {
        let tables = stored_among(tables).into_iter().take(self.tables);
        let copied = tables.map(|table| table.hand_over(&self.ticket, &mut rows));
        let copied = copied.collect::<Option<_>>().expect("a listed table is never replaced");
        self.is_finished = rows > 0;
        Rows(copied)
    }
}

impl Rows {
    /// Puts them in their places in the tables of a [`shell`](crate::shell).
    pub fn put_in(self, tables: Vec<Listed>) {
        stored_among(tables).into_iter().zip(self.0).for_each(|(table, rows)| table.fill(rows));
    }
}

/// One table as it was, for a reader that picks its own rows.
pub struct Pin<T> {
    ticket: Ticket,
    overwritten: HashMap<u32, T>,
}

impl<T: Row> Pin<T> {
    pub fn new(table: &mut Table<T>) -> Self {
        let ticket = Ticket::default();
        table.owe_all(&ticket);
        Self { ticket, overwritten: HashMap::default() }
    }

    /// Finds rows as they were, unless `table` is not the one that was pinned.
    pub fn rows<'a>(&'a mut self, table: &'a mut Table<T>) -> Option<impl Fn(u32) -> &'a T> {
        self.overwritten.extend(table.hand_over(&self.ticket, &mut 0)?);
        let (overwritten, table) = (&self.overwritten, &*table);
        Some(move |row| overwritten.get(&row).unwrap_or(&table[row]))
    }
}
