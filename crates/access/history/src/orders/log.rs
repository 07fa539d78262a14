//! The log from which a restart rebuilds the [`Recent`] orders.
//!
//! Each batch appends a row of its changes. It also sweeps a few slots, and copies into that row the
//! orders that only old rows have. After a whole sweep those rows are deleted, a few at a time. So
//! the log stays in proportion to what is kept, and no batch rewrites it all.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use wire::{Key, Span, Stamp, decode, encode};

use super::recent::{Kept, Recent};
use super::{OrderReport, OrderStatus};
use crate::Error;
use crate::progress::Progress;
use crate::seal::{seal, unseal};

/// How long an order of unknown status and with no fill is kept after its last change.
const UNKNOWN_KEPT: Span = Span::hours(7 * 24);
/// Added to the number of orders that are kept, so that a few are not copied again and again.
const SLACK: usize = 4_000;
/// A batch may delete this many times what it adds, so deleting soon catches up.
const DELETION_RATE: usize = 4;
/// How many orders go in one row of a new log.
const ORDERS_PER_ROW: usize = 4_096;

/// What one batch did to orders. Those that ended are in the order that they did.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Changes {
    pub orders: Vec<(Key, OrderReport)>,
    pub last_end: Stamp,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Row {
    /// Orders that an earlier row has too.
    copies: Vec<(Key, OrderReport)>,
    changes: Changes,
    /// The oldest row that a restart needs.
    needed: u64,
}

#[derive(Default)]
pub(crate) struct Log {
    /// The oldest row, and the size of each from there on.
    first: u64,
    sizes: VecDeque<usize>,
    needed: u64,
    /// The sweep copies orders out of the rows before `horizon`, and has reached slot `swept`.
    horizon: u64,
    swept: usize,
}

/// What a batch did to the log. [`Log::apply`] it once that has committed.
pub(crate) struct Appended {
    row: Row,
    first: u64,
    swept: usize,
    copied: Vec<usize>,
    expired: Vec<usize>,
}

impl Row {
    /// An empty row takes room too.
    fn size(&self) -> usize {
        1 + self.copies.len() + self.changes.orders.len()
    }

    fn insert(&self, batch: &Connection, number: u64) -> Result<(), Error> {
        let mut insert = batch.prepare_cached("INSERT INTO order_log VALUES (?, ?)")?;
        let packed = lz4_flex::block::compress_prepend_size(&encode(self));
        insert.execute(params![number, seal(&number, &packed)])?;
        Ok(())
    }

    fn read(number: u64, sealed: &[u8]) -> Result<Self, Error> {
        let packed: Vec<u8> = unseal("the log of orders", &number, sealed)?;
        let bytes = lz4_flex::block::decompress_size_prepended(&packed);
        Ok(decode(&bytes.map_err(|error| Error::Damaged(error.to_string()))?)?)
    }
}

impl Log {
    pub fn recover(database: &Connection) -> Result<(Self, Recent), Error> {
        let first = "SELECT coalesce(min(id), 0) FROM order_log";
        let first = database.query_row(first, [], |row| row.get(0))?;
        let (mut log, mut recent) = (Self { first, ..Self::default() }, Recent::default());
        let mut select = database.prepare("SELECT sealed_orders FROM order_log ORDER BY id")?;
        for sealed in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
            let row = Row::read(log.next(), &sealed?)?;
            let copies = row.copies.iter().copied();
            copies.for_each(|(account, order)| {
                recent.apply(Kept { account, order, row: log.next() })
            });
            log.take_in(row, &mut recent);
        }
        if log.needed < first {
            return Err(Error::Damaged("the start of the log of orders is missing".into()));
        }
        log.start_sweep(&recent);
        Ok((log, recent))
    }

    /// Replaces the whole log with one of `orders`.
    pub fn replace(batch: &Connection, all: Changes) -> Result<(Self, Recent), Error> {
        batch.execute("DELETE FROM order_log", [])?;
        let (mut log, mut recent) = (Self::default(), Recent::default());
        // An empty row comes last, so that `last_end` is kept even if no order is.
        for chunk in all.orders.chunks(ORDERS_PER_ROW).chain([&[][..]]) {
            let changes = Changes { orders: chunk.to_vec(), last_end: all.last_end };
            let row = Row { copies: vec![], changes, needed: 0 };
            row.insert(batch, log.next())?;
            log.take_in(row, &mut recent);
        }
        Ok((log, recent))
    }

    pub fn append(
        &self,
        batch: &Connection,
        recent: &Recent,
        changes: Changes,
        venue: &Progress,
    ) -> Result<Appended, Error> {
        // A sweep takes half as many changes as there are orders.
        let slots = recent.slots();
        let step = (2 * changes.orders.len() * slots.len()).div_ceil(recent.count() + SLACK);
        let swept = slots.len().min(self.swept + step);
        let (mut copies, mut copied, mut expired) = (vec![], vec![], vec![]);
        for (slot, kept) in (self.swept..).zip(&slots[self.swept..swept]) {
            match kept.as_ref().filter(|kept| kept.row < self.horizon) {
                Some(kept) if has_expired(&kept.order, venue) => expired.push(slot),
                Some(kept) => {
                    copies.push((kept.account, kept.order));
                    copied.push(slot);
                }
                None => {}
            }
        }
        let needed = if swept == slots.len() { self.horizon } else { self.needed };
        let row = Row { copies, changes, needed };
        row.insert(batch, self.next())?;
        let first =
            needed.min(self.first + rows_for(DELETION_RATE * row.size(), self.sizes.iter()));
        batch.prepare_cached("DELETE FROM order_log WHERE id < ?")?.execute([first])?;
        Ok(Appended { row, first, swept, copied, expired })
    }

    pub fn apply(&mut self, appended: Appended, recent: &mut Recent) {
        let Appended { row, first, swept, copied, expired } = appended;
        let has_swept_all = swept == recent.slots().len();
        copied.into_iter().for_each(|slot| recent.copied(slot, self.next()));
        expired.into_iter().for_each(|slot| recent.forget_open(slot));
        self.take_in(row, recent);
        self.sizes.drain(..(first - self.first) as usize);
        (self.first, self.swept) = (first, swept);
        if has_swept_all {
            self.start_sweep(recent);
        }
    }

    /// The number of the next row.
    pub fn next(&self) -> u64 {
        self.first + self.sizes.len() as u64
    }

    fn take_in(&mut self, row: Row, recent: &mut Recent) {
        let number = self.next();
        self.sizes.push_back(row.size());
        (self.needed, recent.last_end) = (row.needed, row.changes.last_end);
        for (account, order) in row.changes.orders {
            recent.apply(Kept { account, order, row: number });
        }
    }

    /// Spares the newest rows, up to half as much again as is kept. Most orders are gone by then,
    /// and are never copied.
    fn start_sweep(&mut self, recent: &Recent) {
        let spared = rows_for((recent.count() + SLACK) * 3 / 2, self.sizes.iter().rev());
        (self.horizon, self.swept) = (self.needed.max(self.next() - spared), 0);
    }
}

/// How many rows of these sizes it takes to make up `total`, or else all of them.
fn rows_for<'a>(total: usize, sizes: impl Iterator<Item = &'a usize>) -> u64 {
    let sums_before = sizes.scan(0, |sum, size| Some(std::mem::replace(sum, *sum + size)));
    sums_before.take_while(|sum| *sum < total).count() as u64
}

fn has_expired(order: &OrderReport, venue: &Progress) -> bool {
    order.given(venue.orders_missed).status == OrderStatus::Unknown
        && !order.has_traded()
        && venue.stamp.since(order.updated) >= UNKNOWN_KEPT
}
