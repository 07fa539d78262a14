//! How much the numbered tables hold, so that rows lost from the end of one are noticed.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;

use crate::Error;
use crate::row::Row;
use crate::seal::{seal, unseal};

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub ledgers: u16,
    /// The number of the next row of the log of orders.
    pub order_log_end: u64,
    /// The first and the last id of each run of entries, oldest first. A restart begins a new run.
    entries: Vec<(u64, u64)>,
}

impl Extent {
    pub fn load(database: &Connection) -> Result<Self, Error> {
        let sealed: Vec<u8> =
            database.query_row("SELECT sealed_extent FROM about", [], |row| row.get(0))?;
        unseal("the extent of the tables", &(), &sealed)
    }

    pub fn save(&self, batch: &Connection) -> Result<(), Error> {
        let mut update = batch.prepare_cached("UPDATE about SET sealed_extent = ?")?;
        update.execute([seal(&(), self)])?;
        Ok(())
    }

    /// Takes in new entries.
    pub fn add(&mut self, ids: RangeInclusive<u64>) {
        let (first, last) = ids.into_inner();
        match self.entries.last_mut() {
            _ if last < first => {}
            Some((_, end)) if *end + 1 == first => *end = last,
            _ => self.entries.push((first, last)),
        }
    }

    pub fn ids_after(&self, after: u64) -> impl DoubleEndedIterator<Item = u64> {
        self.entries.iter().flat_map(move |&(first, last)| first.max(after + 1)..=last)
    }

    pub fn count_after(&self, after: u64) -> u64 {
        self.entries.iter().map(|&(first, last)| last.saturating_sub(after.max(first - 1))).sum()
    }

    /// The entries with ids above `after`, oldest first. None of them may be sealed.
    pub fn rows_after<'a>(
        &'a self,
        database: &'a Connection,
        after: u64,
    ) -> impl DoubleEndedIterator<Item = Result<Row, Error>> {
        self.ids_after(after).map(|id| Row::get(database, id))
    }

    pub fn has(&self, id: u64) -> bool {
        self.entries.iter().any(|&(first, last)| (first..=last).contains(&id))
    }
}
