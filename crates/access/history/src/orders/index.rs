//! Finds the entry of an order that traded, by either of its ids.
//!
//! Client ids are random, so one index of them would dirty a page for each order. Instead the names
//! of recent entries wait in memory, and are appended as a generation of buckets when the heads are
//! saved. A segment has the names of its own entries, which then leave the live file. A search asks
//! each generation and then each segment, newest first.

use rusqlite::Connection;
use wire::{Fill, Hash, Key, OrderRef, Stamp, decode, encode};

use super::OrderReport;
use crate::Error;
use crate::chain::Chain;
use crate::entry::Subject;
use crate::row::Row;
use crate::segments::item::Place;
use crate::store::Store;

/// A row for each bucket that has names, the newest generation first.
pub(crate) const ORDER_NAMES: Chain = Chain { table: "order_names", key_column: "bucket" };

/// A full generation has up to about two million names, so a bucket takes about two pages.
const BUCKETS: u64 = 4_096;
/// A generation ends at this many names, even if they are of few entries.
const UNSAVED_MAX: usize = 1 << 22;

/// The digest of one of an order's ids, and its entry.
pub(crate) type Name = (u64, u64);

/// The names that no saved generation has yet. Each bucket is in the order of its entries.
pub(crate) struct OrderNames(Vec<Vec<Name>>);

pub(super) fn digest(account: Key, name: OrderRef) -> u64 {
    let Hash(bytes) = Hash::of(&[&account.0, &encode(&name)]);
    u64::from_le_bytes(*bytes.first_chunk().expect("a hash has 32 bytes"))
}

pub(super) fn digests_of(account: Key, order: &OrderReport) -> impl Iterator<Item = u64> {
    order.terms().names().map(move |name| digest(account, name))
}

/// The names that an entry is found by.
pub(crate) fn names_in(row: &Row) -> Result<Vec<Name>, Error> {
    let digests: Vec<u64> = match row.label.subject {
        Subject::ReusedIds => decode(&row.body)?,
        Subject::Orders(account) => digests_of(account, &decode(&row.body)?).collect(),
        Subject::StrayFills(account) => {
            let fill: Fill = decode(&row.body)?;
            digests_of(account, &OrderReport::of_stray(&fill, row.label.block, row.label.stamp))
                .collect()
        }
        _ => vec![],
    };
    Ok(digests.into_iter().map(|digest| (digest, row.id)).collect())
}

pub(crate) fn bucket_key(generation: u64, bucket: u64) -> Vec<u8> {
    [(!generation).to_be_bytes(), bucket.to_be_bytes()].concat()
}

/// The newest saved generation that is older than `generation`.
fn generation_before(database: &Connection, generation: u64) -> Result<Option<u64>, Error> {
    let next = ORDER_NAMES.before(database, &bucket_key(generation, BUCKETS))?.next;
    let key = next.map(|key| decode::<([u8; 8], u64)>(&key)).transpose()?;
    Ok(key.map(|(inverted, _)| !u64::from_be_bytes(inverted)))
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
        Ok(generation_before(database, u64::MAX)?.unwrap_or(0))
    }

    /// Deletes the generations that have no entry after `sealed`.
    pub fn forget_through(batch: &Connection, sealed: u64) -> Result<(), Error> {
        ORDER_NAMES.remove(batch, &bucket_key(sealed, 0), &[u8::MAX; 17])
    }

    pub fn are_due(&self) -> bool {
        self.0.iter().map(Vec::len).sum::<usize>() >= UNSAVED_MAX
    }

    /// These buckets, and then those of every saved generation.
    pub fn buckets<'a>(
        &'a self,
        database: &'a Connection,
    ) -> Result<impl Iterator<Item = Result<Vec<Name>, Error>>, Error> {
        let saved = ORDER_NAMES.from(database, &[0])?.map(|row| row.map(|(_, names)| names));
        Ok(self.0.iter().cloned().map(Ok).chain(saved))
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
        // In this order each row follows the table's first, which is short to write again.
        let mut buckets = self.0.iter().enumerate().rev().filter(|(_, names)| !names.is_empty());
        buckets.try_for_each(|(bucket, names)| {
            ORDER_NAMES.put(batch, &bucket_key(generation, bucket as u64), names)
        })
    }
}

/// The entries that may have this name, newest first. `unsaved` is what [`OrderNames::get`] gave.
/// Segments that ended before `since` are not searched.
pub(super) fn rows_named(
    store: &Store,
    account: Key,
    name: OrderRef,
    unsaved: Vec<u64>,
    since: Stamp,
) -> impl Iterator<Item = Result<Row, Error>> {
    let mut search = Search {
        store,
        digest: digest(account, name),
        generation: Some(u64::MAX),
        entries: unsaved,
        below: u64::MAX,
        since,
    };
    let lists = [Subject::Orders(account), Subject::StrayFills(account), Subject::ReusedIds];
    let mut next = move || {
        while let Some(id) = search.next()? {
            for list in lists {
                if let Some(row) = store.entry(Place::entry(list, id))? {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
    };
    std::iter::from_fn(move || next().transpose())
}

struct Search<'a> {
    store: &'a Store<'a>,
    digest: u64,
    /// The last one that was asked, and its entries that are left. `None` once all have been asked.
    generation: Option<u64>,
    entries: Vec<u64>,
    /// Generations and segments may repeat each other, so only ids below this are new.
    below: u64,
    since: Stamp,
}

impl Search<'_> {
    fn next(&mut self) -> Result<Option<u64>, Error> {
        let (store, digest) = (self.store, self.digest);
        while let Some(generation) = self.generation {
            match self.entries.pop() {
                Some(id) if id >= self.below || store.absent.around(id).is_some() => {}
                Some(id) => return Ok(Some(self.found(id))),
                None => {
                    self.generation = generation_before(store, generation)?;
                    if let Some(older) = self.generation {
                        let bucket: Option<Vec<Name>> =
                            ORDER_NAMES.get(store, &bucket_key(older, digest % BUCKETS))?;
                        self.entries = entries_named(digest, &bucket.unwrap_or_default());
                    }
                }
            }
        }
        while let Some(segment) = store.segment_up_to(self.below - 1) {
            let found =
                (segment.end >= self.since).then(|| store.named(&segment, digest, self.below));
            match found.transpose()?.flatten() {
                Some(id) => return Ok(Some(self.found(id))),
                None => self.below = segment.after + 1,
            }
        }
        Ok(None)
    }

    fn found(&mut self, id: u64) -> u64 {
        self.below = id;
        id
    }
}
