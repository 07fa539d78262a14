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
use crate::store::Gathered;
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
        self.read(|store| {
            let (ledgers, size) = (self.ledgers(store), paging.size() as usize);
            let before = paging.before.unwrap_or(u64::MAX);
            let start = match OMITTED.get(store, &key(before))? {
                Some(listed) => listed,
                None => self.page_start(store, list, paging)?,
            };
            let Scanned { mut rows, stopped_at } = list.scan(store, start, 0, paging.size())?;
            let ids = OMITTED.from::<u64>(store, &key(before - 1))?;
            let ids = ids.map(|row| Ok::<_, Error>(!u64::from_be_bytes(decode(&row?.0)?)));
            let is_absent = |id: &u64| store.absent.around(*id).is_some();
            let mut gathered = Gathered::default();
            for id in ids.filter(|id| !id.as_ref().is_ok_and(is_absent)).take(size + 1) {
                rows.push(store.any_entry(id?, &mut gathered)?);
            }
            rows.sort_unstable_by_key(|row| Reverse(row.id));
            let has_more = stopped_at.is_some() || rows.len() > size;
            rows.truncate(size);
            let stopped_at = rows.last().filter(|_| has_more).cloned();
            Scanned { rows, stopped_at }.into_page(&ledgers, Period::default(), entry)
        })
    }
}
