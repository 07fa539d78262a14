//! Finds the entry of an order that traded, by either of its ids.
//!
//! Client ids are random, so one index of them would dirty a page for each order. Instead the names
//! of recent entries wait in memory, and are appended as a sorted generation when the heads are
//! saved. A search asks each generation, newest first.

use std::collections::HashMap;

use rusqlite::{Connection, OptionalExtension, params};
use wire::{Hash, Key, OrderRef, decode, encode};

use super::OrderReport;
use crate::Error;
use crate::entry::Subject;
use crate::list::List;
use crate::progress::Progress;

/// The entries that no saved generation names yet, by the digests of their orders' ids.
#[derive(Default)]
pub(crate) struct OrderNames(HashMap<i64, u64>);

fn digest(account: Key, name: OrderRef) -> i64 {
    let Hash(bytes) = Hash::of(&[&account.0, &encode(&name)]);
    i64::from_le_bytes(*bytes.first_chunk().expect("a hash has 32 bytes"))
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
        let mut rows: Vec<_> = self.0.iter().collect();
        rows.sort_unstable();
        let mut insert = batch.prepare_cached("INSERT INTO order_names VALUES (?, ?, ?)")?;
        for (digest, entry) in rows {
            insert.execute(params![generation, digest, entry])?;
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
    let mut older = snapshot.prepare_cached(
        "SELECT generation,
            (SELECT entry FROM order_names WHERE generation = older.generation AND digest = ?)
         FROM order_names AS older WHERE generation < ? ORDER BY generation DESC LIMIT 1",
    )?;
    let (digest, mut candidate) = (digest(account, name), Some((i64::MAX, unsaved)));
    while let Some((generation, entry)) = candidate {
        if let Some(entry) = entry {
            let row = List::whole(Subject::Orders(account)).row(&snapshot, entry)?;
            let order: OrderReport = decode(&row.body)?;
            if order.terms().is_named(name) && !venue.is_undone(&row) {
                return Ok(Some(order));
            }
        }
        candidate = older.query_row([digest, generation], |row| row.try_into()).optional()?;
    }
    Ok(None)
}
