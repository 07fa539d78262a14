//! A sorted table in which a missing row is an error, and never passes for an absent one.
//!
//! A checksum cannot show that a search has missed a row, as it does when a key or one of SQLite's
//! own pages is damaged. So each row also names the next key, and the first row has the empty key.
//! A key is absent only if a sound row before it names one after it.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use wire::{Stamp, decode, encode};

use crate::Error;
use crate::progress::At;
use crate::seal::{seal, unseal};

/// Sorts after every [`block_key`].
pub(crate) const AFTER_ALL_BLOCKS: [u8; 17] = [u8::MAX; 17];

/// The key of a block's row, in a table that is searched by time.
pub(crate) fn block_key((block, stamp): At) -> Vec<u8> {
    [stamp.0.to_be_bytes(), block.to_be_bytes()].concat()
}

/// The inverse of [`block_key`].
pub(crate) fn block_of(key: &[u8]) -> Result<At, Error> {
    let (stamp, block) = decode(key)?;
    Ok((u64::from_be_bytes(block), Stamp(u64::from_be_bytes(stamp))))
}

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
    pub bytes: Vec<u8>,
}

impl Link {
    /// `None` for the first row.
    pub fn value<T: BorshDeserialize>(&self) -> Result<Option<T>, Error> {
        Ok((!self.key.is_empty()).then(|| decode(&self.bytes)).transpose()?)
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
        let (next, bytes): (Option<Vec<u8>>, _) =
            unseal(format_args!("a row of {table}"), &found, &sealed)?;
        if *found >= *key || next.as_deref().is_some_and(|next| next < key) {
            return Err(Error::Damaged(format!("a row of {table} is missing")));
        }
        Ok(Link { key: found, next, bytes })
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
                Ok((link.key, decode(&link.bytes)?))
            }))
        }))
    }

    /// Reads every row.
    pub fn check(self, database: &Connection) -> Result<(), Error> {
        let mut next = Some(vec![]);
        while let Some(key) = next {
            next = self.up_to(database, &key)?.next;
        }
        Ok(())
    }

    pub fn put(
        self,
        batch: &Connection,
        key: &[u8],
        value: &impl BorshSerialize,
    ) -> Result<(), Error> {
        self.put_bytes(batch, key, encode(value))
    }

    pub fn put_bytes(self, batch: &Connection, key: &[u8], bytes: Vec<u8>) -> Result<(), Error> {
        let mut before = self.up_to(batch, key)?;
        let next = before.next.replace(key.to_vec());
        if before.key != key {
            self.write(batch, &before)?;
        }
        self.write(batch, &Link { key: key.to_vec(), next, bytes })
    }

    /// Deletes the rows from `start` up to, and not including, `end`.
    pub fn remove(self, batch: &Connection, start: &[u8], end: &[u8]) -> Result<(), Error> {
        let (before, next) = (self.before(batch, start)?, self.before(batch, end)?.next);
        let Self { table, key_column: column } = self;
        let delete = format!("DELETE FROM {table} WHERE {column} >= ? AND {column} < ?");
        batch.execute(&delete, [start, end])?;
        self.write(batch, &Link { next, ..before })
    }

    /// In a table of [`block_key`]s, deletes the rows of the blocks after `kept`.
    pub fn remove_blocks_after(self, batch: &Connection, kept: u64) -> Result<(), Error> {
        let mut first_lost = AFTER_ALL_BLOCKS.to_vec();
        loop {
            let Link { key, .. } = self.before(batch, &first_lost)?;
            if key.last_chunk().is_none_or(|block| u64::from_be_bytes(*block) <= kept) {
                return self.remove(batch, &first_lost, &AFTER_ALL_BLOCKS);
            }
            first_lost = key;
        }
    }

    fn write(self, batch: &Connection, Link { key, next, bytes }: &Link) -> Result<(), Error> {
        let mut replace =
            batch.prepare_cached(&format!("REPLACE INTO {} VALUES (?, ?)", self.table))?;
        replace.execute(params![key, seal(key, &(next, bytes))])?;
        Ok(())
    }
}
