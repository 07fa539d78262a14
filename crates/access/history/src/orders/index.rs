//! Finds the entry of an order that traded, by either of its ids.
//!
//! Client ids are random, so one index of them would dirty a page for each order. Instead the names
//! of recent entries wait in memory, and are appended as a generation of buckets when the heads are
//! saved. A search asks each generation, newest first.

use foldhash::HashMap;
use rusqlite::{Connection, OptionalExtension, params};
use wire::{Hash, Key, OrderRef, decode, encode};

use super::OrderReport;
use crate::Error;
use crate::entry::Subject;
use crate::list::List;
use crate::progress::Progress;
use crate::seal::{seal, unseal};

/// A full generation has about a million names, so a bucket takes about a page.
const BUCKETS: u64 = 4_096;

/// The entries that no saved generation names yet, by the digests of their orders' ids.
#[derive(Default)]
pub(crate) struct OrderNames(HashMap<u64, u64>);

fn digest(account: Key, name: OrderRef) -> u64 {
    let Hash(bytes) = Hash::of(&[&account.0, &encode(&name)]);
    u64::from_le_bytes(*bytes.first_chunk().expect("a hash has 32 bytes"))
}

impl OrderNames {
    pub fn add(&mut self, account: Key, order: &OrderReport, entry: u64) {
        self.0.extend(order.terms().names().map(|name| (digest(account, name), entry)));
    }

    pub fn extend(&mut self, newer: Self) {
        self.0.extend(newer.0);
    }

    pub fn get(&self, account: Key, name: OrderRef) -> Option<u64> {
        self.0.get(&digest(account, name)).copied()
    }

    pub fn save(&self, batch: &Connection, generation: u64) -> Result<(), Error> {
        let mut buckets = vec![vec![]; BUCKETS as usize];
        self.0.iter().for_each(|name| buckets[(name.0 % BUCKETS) as usize].push(name));
        let mut insert = batch.prepare_cached("INSERT INTO order_names VALUES (?, ?, ?)")?;
        for (bucket, names) in (0..BUCKETS).zip(buckets).filter(|(_, names)| !names.is_empty()) {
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
    unsaved: Option<u64>,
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
    let (bucket, mut generation, mut entry) = (digest % BUCKETS, i64::MAX.cast_unsigned(), unsaved);
    loop {
        if let Some(order) = entry.map(order_at).transpose()?.flatten() {
            return Ok(Some(order));
        }
        let row = older.query_row([bucket, generation], |row| row.try_into()).optional()?;
        let Some::<(u64, Option<Vec<u8>>)>((next, sealed)) = row else { return Ok(None) };
        let names = sealed.map(|it| unseal("the index of orders", &(next, bucket), &it));
        let names: Vec<(u64, u64)> = names.transpose()?.unwrap_or_default();
        (generation, entry) = (next, names.iter().find(|name| name.0 == digest).map(|name| name.1));
    }
}
