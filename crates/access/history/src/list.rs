//! Walks one subject's entries, newest first.

use wire::LedgerId;

use crate::entry::Subject;
use crate::filter::Run;
use crate::progress::Progress;
use crate::row::Row;
use crate::store::Store;
use crate::{Error, Filter, Page, Period};

/// A page ends early once this many entries have been looked at, which takes about 0.1 s.
pub(crate) const SCANNED_MAX: usize = 50_000;

/// A subject's entries, or those that a filter admits.
#[derive(Clone, Copy)]
pub(crate) struct List {
    pub subject: Subject,
    pub filter: Filter,
}

/// Part of a list.
#[derive(Default)]
pub(crate) struct Scanned {
    pub rows: Vec<Row>,
    /// The last entry that was looked at, if others follow it.
    pub stopped_at: Option<Row>,
}

impl Scanned {
    /// `item` is told whether each row was undone.
    pub fn into_page<T>(
        self,
        ledgers: &[Progress],
        period: Period,
        item: fn(Row, bool) -> Result<T, Error>,
    ) -> Result<Page<T>, Error> {
        let next = self.stopped_at.map(|row| row.id);
        let items = self.rows.into_iter().map(|row| {
            let undone = ledgers[row.label.ledger.index()].is_undone(&row);
            item(row, undone)
        });
        let coverage = (0..).map(LedgerId).zip(ledgers).map(|(id, it)| it.coverage_of(id, period));
        Ok(Page { items: items.collect::<Result<_, _>>()?, next, coverage: coverage.collect() })
    }
}

impl List {
    pub fn whole(subject: Subject) -> Self {
        Self { subject, filter: Filter::default() }
    }

    /// Up to `count` entries from `id` back, all above `floor`.
    pub fn scan(
        &self,
        store: &Store,
        mut id: u64,
        floor: u64,
        count: u32,
    ) -> Result<Scanned, Error> {
        let _snapshot = store.unchecked_transaction()?;
        let (mut scanned, mut looked_at) = (Scanned::default(), 0);
        while let Some(row) = self.row(store, id, floor)? {
            (id, looked_at) = (self.after(store, &row)?, looked_at + 1);
            let is_admitted = self.filter.admits(&row.label);
            let is_full = scanned.rows.len() + usize::from(is_admitted) >= count as usize;
            if id > floor && (is_full || looked_at == SCANNED_MAX) {
                (id, scanned.stopped_at) = (floor, Some(row.clone()));
            }
            scanned.rows.extend(is_admitted.then_some(row));
        }
        Ok(scanned)
    }

    /// Entry `id`, which this list points at, or else the first past absent segments. `None` if
    /// that is not above `floor`.
    pub fn row(&self, store: &Store, id: u64, floor: u64) -> Result<Option<Row>, Error> {
        if id > floor { store.entry_or_earlier(self.subject, id, floor) } else { Ok(None) }
    }

    /// Whether a scan may come to `row`. One that skips runs or segments may land on any kind.
    pub fn holds(&self, store: &Store, row: &Row) -> bool {
        let may_skip = self.filter.skips_runs() || store.absent.named().next().is_some();
        row.label.subject == self.subject && (may_skip || self.filter.admits(&row.label))
    }

    /// The next entry to look at after `row`, or 0.
    pub fn after(&self, store: &Store, Row { label, links, .. }: &Row) -> Result<u64, Error> {
        let is_of_kind = self.filter.kind.is_some_and(|kind| label.kind == kind as u8);
        let next = if is_of_kind { links.previous_of_kind } else { links.previous };
        if next == 0 || next > links.milestone || !self.filter.skips_runs() {
            return Ok(next);
        }
        let mut milestone = links.milestone;
        while milestone != 0 {
            let run = Run::ending_at(store, milestone)?;
            if self.filter.starts_after(&run) {
                return Ok(0);
            }
            if run.previous < next && self.filter.may_match(&run) {
                break;
            }
            milestone = run.previous;
        }
        Ok(next.min(milestone))
    }
}
