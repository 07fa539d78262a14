//! Every account's breaches and forced fills.
//!
//! Earlier formats left some of them out of that list, such as the fills of deleveraged accounts. A
//! list can grow only at its front, and its entries must keep their ids. So a conversion notes the
//! accounts' own entries for those events, and each page takes them in.

use std::cmp::Reverse;

use rusqlite::Connection;
use wire::{LedgerId, decode};

use crate::chain::Chain;
use crate::entry::{Subject, is_liquidation};
use crate::list::{List, Scanned};
use crate::reader::entry;
use crate::row::Row;
use crate::{Entry, Error, History, Page, Paging, Period};

/// A row for each entry that the list lacks, newest first. It holds the list's entry before that one.
pub(crate) const OMITTED: Chain = Chain { table: "omitted_liquidations", key_column: "entry" };

fn key(entry: u64) -> [u8; 8] {
    (!entry).to_be_bytes()
}

/// Is shown every entry of an earlier format, oldest first, and notes those that the list lacks.
#[derive(Default)]
pub(crate) struct Omissions {
    last_listed: u64,
    /// The entry before, if its copy in the list should come next.
    awaited: Option<u64>,
}

impl Omissions {
    pub fn add(&mut self, batch: &Connection, row: &Row) -> Result<(), Error> {
        if row.label.subject == Subject::Liquidations {
            (self.last_listed, self.awaited) = (row.id, None);
        }
        self.store(batch)?;
        if matches!(row.label.subject, Subject::Account(_)) && is_liquidation(&decode(&row.body)?) {
            self.awaited = Some(row.id);
        }
        Ok(())
    }

    /// Call this after the last entry.
    pub fn store(&mut self, batch: &Connection) -> Result<(), Error> {
        self.awaited.take().map_or(Ok(()), |id| OMITTED.put(batch, &key(id), &self.last_listed))
    }
}

impl History {
    /// Every account's breaches and forced fills.
    pub fn liquidations(&self, paging: Paging) -> Result<Page<Entry>, Error> {
        let list = List::whole(Subject::Liquidations);
        if self.progress(LedgerId::VENUE).converted.is_none() {
            return self.page(list, paging, entry);
        }
        self.read(|database| {
            let (ledgers, size) = (self.ledgers(), paging.size() as usize);
            let before = paging.before.unwrap_or(u64::MAX);
            let start = match OMITTED.get(database, &key(before))? {
                Some(listed) => listed,
                None => self.page_start(database, list, paging)?,
            };
            let Scanned { mut rows, stopped_at } = list.scan(database, start, 0, paging.size())?;
            for omitted in OMITTED.from::<u64>(database, &key(before - 1))?.take(size + 1) {
                rows.push(Row::get(database, !u64::from_be_bytes(decode(&omitted?.0)?))?);
            }
            rows.sort_unstable_by_key(|row| Reverse(row.id));
            let has_more = stopped_at.is_some() || rows.len() > size;
            rows.truncate(size);
            let stopped_at = rows.last().filter(|_| has_more).cloned();
            Scanned { rows, stopped_at }.into_page(&ledgers, Period::default(), entry)
        })
    }
}
