//! A sorted table in which a missing row is an error, and never passes for an absent one.
//!
//! A checksum cannot show that a search has missed a row, as it does when a key or one of SQLite's
//! own pages is damaged. So each row also names the next key, and the first row has the empty key.
//! A key is absent only if a sound row before it names one after it.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use wire::{decode, encode};

use crate::Error;
use crate::seal::{seal, unseal};

/// A table of two columns, a key and a sealed value.
#[derive(Clone, Copy)]
pub(crate) struct Chain {
    pub table: &'static str,
    pub key_column: &'static str,
}

/// One row.
#[derive(Default)]
pub(crate) struct Link {
    pub key: Vec<u8>,
    pub next: Option<Vec<u8>>,
    value: Vec<u8>,
}

impl Link {
    /// `None` for the first row.
    pub fn value<T: BorshDeserialize>(&self) -> Result<Option<T>, Error> {
        Ok((!self.key.is_empty()).then(|| decode(&self.value)).transpose()?)
    }
}

impl Chain {
    /// Writes the first row of a new table.
    pub fn begin(self, batch: &Connection) -> Result<(), Error> {
        self.write(batch, &Link::default())
    }

    /// The last row before `key`, which must not be empty.
    pub fn before(self, database: &Connection, key: &[u8]) -> Result<Link, Error> {
        let Self { table, key_column: column } = self;
        let select =
            format!("SELECT * FROM {table} WHERE {column} < ? ORDER BY {column} DESC LIMIT 1");
        let (found, sealed): (Vec<u8>, Vec<u8>) =
            database.prepare_cached(&select)?.query_row([key], |row| row.try_into())?;
        let (next, value): (Option<Vec<u8>>, _) =
            unseal(format_args!("a row of {table}"), &found, &sealed)?;
        if *found >= *key || next.as_deref().is_some_and(|next| next < key) {
            return Err(Error::Damaged(format!("a row of {table} is missing")));
        }
        Ok(Link { key: found, next, value })
    }

    /// The row of `key`, or else the last before it.
    pub fn up_to(self, database: &Connection, key: &[u8]) -> Result<Link, Error> {
        self.before(database, &[key, &[0]].concat())
    }

    pub fn get<T: BorshDeserialize>(
        self,
        database: &Connection,
        key: &[u8],
    ) -> Result<Option<T>, Error> {
        let link = self.up_to(database, key)?;
        if link.key == key { link.value() } else { Ok(None) }
    }

    /// The keys and values from `key` on.
    pub fn from<'a, T: BorshDeserialize>(
        self,
        database: &'a Connection,
        key: &[u8],
    ) -> Result<impl Iterator<Item = Result<(Vec<u8>, T), Error>> + use<'a, T>, Error> {
        let mut next = self.before(database, key)?.next;
        Ok(std::iter::from_fn(move || {
            Some(self.up_to(database, &next.take()?).and_then(|link| {
                next = link.next;
                Ok((link.key, decode(&link.value)?))
            }))
        }))
    }

    pub fn put(
        self,
        batch: &Connection,
        key: &[u8],
        value: &impl BorshSerialize,
    ) -> Result<(), Error> {
        let mut before = self.up_to(batch, key)?;
        let next = before.next.replace(key.to_vec());
        if before.key != key {
            self.write(batch, &before)?;
        }
        self.write(batch, &Link { key: key.to_vec(), next, value: encode(value) })
    }

    /// Deletes the rows from `start` up to, and not including, `end`.
    pub fn remove(self, batch: &Connection, start: &[u8], end: &[u8]) -> Result<(), Error> {
        let (before, next) = (self.before(batch, start)?, self.before(batch, end)?.next);
        let Self { table, key_column: column } = self;
        let delete = format!("DELETE FROM {table} WHERE {column} >= ? AND {column} < ?");
        batch.execute(&delete, [start, end])?;
        self.write(batch, &Link { next, ..before })
    }

    fn write(self, batch: &Connection, Link { key, next, value }: &Link) -> Result<(), Error> {
        let mut replace =
            batch.prepare_cached(&format!("REPLACE INTO {} VALUES (?, ?)", self.table))?;
        replace.execute(params![key, seal(key, &(next, value))])?;
        Ok(())
    }
}
