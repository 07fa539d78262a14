//! Finds the entry of an order that traded, by either of its ids.
//!
//! Client ids are random, so one index of them would dirty a page for each order. Instead the names
//! of recent entries wait in memory, and are appended as a generation of buckets when the heads are
//! saved. A search asks each generation, newest first.

use rusqlite::{Connection, OptionalExtension, params};
use wire::{Hash, Key, OrderRef, decode, encode};

use super::OrderReport;
use crate::Error;
use crate::entry::Subject;
use crate::list::List;
use crate::progress::Progress;
use crate::seal::{seal, unseal};

/// A full generation has up to about two million names, so a bucket takes about two pages.
const BUCKETS: u64 = 4_096;

/// The digest of one of an order's ids, and its entry.
pub(crate) type Name = (u64, u64);

/// The names that no saved generation has yet. Each bucket is in the order of its entries.
pub(crate) struct OrderNames(Vec<Vec<Name>>);

fn digest(account: Key, name: OrderRef) -> u64 {
    let Hash(bytes) = Hash::of(&[&account.0, &encode(&name)]);
    u64::from_le_bytes(*bytes.first_chunk().expect("a hash has 32 bytes"))
}

pub(crate) fn names_of(
    account: Key,
    order: &OrderReport,
    entry: u64,
) -> impl Iterator<Item = Name> {
    order.terms().names().map(move |name| (digest(account, name), entry))
}

fn entries_named(digest: u64, bucket: &[Name]) -> Vec<u64> {
    bucket.iter().filter(|name| name.0 == digest).map(|name| name.1).collect()
}

impl Default for OrderNames {
    fn default() -> Self {
        Self(vec![vec![]; BUCKETS as usize])
    }
}

impl OrderNames {
    /// The last entry that a saved generation takes in.
    pub fn saved_through(database: &Connection) -> Result<u64, Error> {
        let newest = "SELECT coalesce(max(generation), 0) FROM order_names";
        Ok(database.query_row(newest, [], |row| row.get(0))?)
    }

    pub fn extend(&mut self, newer: impl IntoIterator<Item = Name>) {
        newer.into_iter().for_each(|name| self.0[(name.0 % BUCKETS) as usize].push(name));
    }

    pub fn get(&self, account: Key, name: OrderRef) -> Vec<u64> {
        let digest = digest(account, name);
        entries_named(digest, &self.0[(digest % BUCKETS) as usize])
    }

    /// `generation` is the id of the last entry.
    pub fn save(&self, batch: &Connection, generation: u64) -> Result<(), Error> {
        let mut insert = batch.prepare_cached("INSERT INTO order_names VALUES (?, ?, ?)")?;
        for (bucket, names) in (0..BUCKETS).zip(&self.0).filter(|(_, names)| !names.is_empty()) {
            insert.execute(params![generation, bucket, seal(&(generation, bucket), &names)])?;
        }
        Ok(())
    }
}

/// The newest order of that name that no restore undid. `unsaved` is what [`OrderNames`] gave.
pub(super) fn find(
    database: &Connection,
    account: Key,
    name: OrderRef,
    unsaved: Vec<u64>,
    venue: &Progress,
) -> Result<Option<OrderReport>, Error> {
    let snapshot = database.unchecked_transaction()?;
    let order_at = |entry| -> Result<Option<OrderReport>, Error> {
        let row = List::whole(Subject::Orders(account)).row(&snapshot, entry)?;
        let order: OrderReport = decode(&row.body)?;
        Ok(Some(order).filter(|order| order.terms().is_named(name) && !venue.is_undone(&row)))
    };
    let mut older = snapshot.prepare_cached(
        "SELECT generation,
            (SELECT sealed_names FROM order_names WHERE generation = older.generation AND bucket = ?)
         FROM order_names AS older WHERE generation < ? ORDER BY generation DESC LIMIT 1",
    )?;
    let digest = digest(account, name);
    let (bucket, mut generation, mut entries) =
        (digest % BUCKETS, i64::MAX.cast_unsigned(), unsaved);
    loop {
        if let Some(order) = entries.into_iter().rev().find_map(|it| order_at(it).transpose()) {
            return order.map(Some);
        }
        let row = older.query_row([bucket, generation], |row| row.try_into()).optional()?;
        let Some::<(u64, Option<Vec<u8>>)>((next, sealed)) = row else { return Ok(None) };
        let names = sealed.map(|it| unseal("the index of orders", &(next, bucket), &it));
        let names: Vec<Name> = names.transpose()?.unwrap_or_default();
        (generation, entries) = (next, entries_named(digest, &names));
    }
}
