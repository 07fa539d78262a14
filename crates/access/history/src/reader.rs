//! Reads lists and proofs. Entries never change once stored, so a page stays true as lists grow.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rusqlite::{Connection, OpenFlags};
use wire::*;

use crate::entry::{Subject, filing};
use crate::extent::Extent;
use crate::filter::Run;
use crate::heads::{Heads, MILESTONE_EVERY};
use crate::list::List;
use crate::orders::index::OrderNames;
use crate::orders::recent::Recent;
use crate::progress::Progress;
use crate::row::{Label, Row};
use crate::{Coverage, Entry, Error, Filter, Names, Page, Paging, Period};

/// Reads one history. Cheap to clone. Each call that runs at once has a connection, and those that
/// can fail block.
#[derive(Clone)]
pub struct History(Arc<Shared>);

struct Shared {
    path: PathBuf,
    founding_names: Names,
    idle: Mutex<Vec<Connection>>,
    index: RwLock<Index>,
    /// Shared by the reads that are running.
    reading: RwLock<()>,
}

/// What has been committed.
pub(crate) struct Index {
    pub extent: Extent,
    pub heads: Heads,
    pub ledgers: Vec<Progress>,
    pub orders: Recent,
    pub order_names: OrderNames,
}

/// A place in one subject's entries, read oldest first.
#[derive(Clone)]
pub(crate) struct Replay {
    list: List,
    /// The newest entry of each run that has not been read. The oldest run comes last.
    ends: Vec<u64>,
    read_through: u64,
}

impl Replay {
    /// Leaves out the entries up to and including `id`.
    pub fn after(mut self, id: u64) -> Self {
        self.ends.retain(|end| *end > id);
        Self { read_through: id, ..self }
    }

    /// Leaves out the entries after `id`, which is one of the list's or 0.
    pub fn through(mut self, id: u64) -> Self {
        self.ends.retain(|end| *end < id);
        if id != 0 {
            self.ends.insert(0, id);
        }
        self
    }

    /// The most entries that it has left to read.
    pub fn entries_max(&self) -> u64 {
        self.ends.len() as u64 * u64::from(MILESTONE_EVERY)
    }
}

impl History {
    pub(crate) fn new(path: PathBuf, deployment: &Deployment, index: Index) -> Self {
        let founding_names = Names::at_founding(deployment);
        let (idle, reading) = Default::default();
        Self(Arc::new(Shared { path, founding_names, idle, index: index.into(), reading }))
    }

    /// Which of a ledger's blocks are stored.
    pub fn coverage(&self, ledger: LedgerId) -> Coverage {
        self.progress(ledger).coverage(ledger)
    }

    /// How many of a ledger's gaps may lie within `period`.
    pub fn gaps_within(&self, ledger: LedgerId, period: Period) -> usize {
        self.progress(ledger).coverage_of(ledger, period).gaps.len()
    }

    /// The last of a ledger's restores that this history has taken in.
    pub fn last_restore(&self, ledger: LedgerId) -> Option<Restore> {
        self.progress(ledger).restores.pop()
    }

    /// A trader's entries on every ledger, as far as `filter` admits them.
    pub fn account(
        &self,
        account: Key,
        filter: Filter,
        paging: Paging,
    ) -> Result<Page<Entry>, Error> {
        self.page(List { subject: Subject::Account(account), filter }, paging, entry)
    }

    /// The newest entry that passes `filter`, is `wanted`, and has not been undone by a restore.
    pub(crate) fn newest(
        &self,
        account: Key,
        filter: Filter,
        mut wanted: impl FnMut(&Entry) -> bool,
    ) -> Result<Option<Entry>, Error> {
        let mut paging = Paging::default();
        loop {
            let page = self.account(account, filter, paging)?;
            let found = page.items.into_iter().find(|entry| !entry.undone && wanted(entry));
            if found.is_some() || page.next.is_none() {
                return Ok(found);
            }
            paging.before = page.next;
        }
    }

    /// The markets and assets of the founding, and those whose listing has been stored since.
    pub fn names(&self) -> Result<Names, Error> {
        let venue = self.progress(LedgerId::VENUE);
        let (mut names, mut replay) =
            (self.0.founding_names.clone(), self.replay(Subject::Listings)?);
        while let Some(rows) = self.next_run(&mut replay, |_| true)? {
            for row in rows.iter().filter(|row| !venue.is_undone(row)) {
                names.learn(&decode(&row.body)?);
            }
        }
        Ok(names)
    }

    /// Starts at the oldest of the entries that `subject` has now.
    pub(crate) fn replay(&self, subject: Subject) -> Result<Replay, Error> {
        let list = List::whole(subject);
        self.read(|database| {
            let (mut ends, mut id) = (vec![], self.head(database, list)?);
            while id != 0 {
                ends.push(id);
                id = list.row(database, id)?.links.milestone;
            }
            Ok(Replay { list, ends, read_through: 0 })
        })
    }

    /// The entries up to the next milestone, oldest first, or none if that run is not `wanted`.
    pub(crate) fn next_run(
        &self,
        replay: &mut Replay,
        wanted: impl Fn(&Run) -> bool,
    ) -> Result<Option<Vec<Row>>, Error> {
        let Some(end) = replay.ends.pop() else { return Ok(None) };
        let after = std::mem::replace(&mut replay.read_through, end);
        // The newest run has not ended, so it has no summary.
        if !replay.ends.is_empty() && !wanted(&self.read(|it| Run::ending_at(it, end))?) {
            return Ok(Some(vec![]));
        }
        let mut rows = self.read(|it| replay.list.scan(it, end, after, MILESTONE_EVERY))?.rows;
        rows.reverse();
        Ok(Some(rows))
    }

    pub(crate) fn index(&self) -> &RwLock<Index> {
        &self.0.index
    }

    pub(crate) fn reading(&self) -> &RwLock<()> {
        &self.0.reading
    }

    pub(crate) fn progress(&self, ledger: LedgerId) -> Progress {
        self.0.index.read().ledgers[ledger.index()].clone()
    }

    pub(crate) fn ledgers(&self) -> Vec<Progress> {
        self.0.index.read().ledgers.clone()
    }

    pub(crate) fn page<T>(
        &self,
        list: List,
        paging: Paging,
        item: fn(Row, bool) -> Result<T, Error>,
    ) -> Result<Page<T>, Error> {
        self.read(|database| {
            let ledgers = self.ledgers();
            let start = self.page_start(database, list, paging)?;
            let scanned = list.scan(database, start, 0, paging.size())?;
            scanned.into_page(&ledgers, list.filter.period, item)
        })
    }

    /// The first entry to look at for a page, or 0.
    pub(crate) fn page_start(
        &self,
        database: &Connection,
        list: List,
        paging: Paging,
    ) -> Result<u64, Error> {
        let Some(id) = paging.before else { return self.head(database, list) };
        let row = self.find(database, id)?.filter(|row| list.holds(row));
        list.after(database, &row.ok_or(Error::UnknownPage)?)
    }

    /// The entry with an id that a caller gave, if there has ever been one.
    pub(crate) fn find(&self, database: &Connection, id: u64) -> Result<Option<Row>, Error> {
        let exists = self.0.index.read().extent.has(id);
        exists.then(|| Row::get(database, id)).transpose()
    }

    pub(crate) fn head(&self, database: &Connection, list: List) -> Result<u64, Error> {
        Ok(self.0.index.read().heads.get(database, list.subject)?.newest(list.filter.kind))
    }

    pub(crate) fn newest_row(
        &self,
        database: &Connection,
        list: List,
    ) -> Result<Option<Row>, Error> {
        let newest = Some(self.head(database, list)?).filter(|id| *id != 0);
        newest.map(|id| list.row(database, id)).transpose()
    }

    /// `work` must be short and must not call this again, since a checkpoint may wait for it.
    pub(crate) fn read<T>(
        &self,
        work: impl FnOnce(&Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let _running = self.0.reading.read();
        let idle = self.0.idle.lock().pop();
        let database = idle.map_or_else(|| Connection::open_with_flags(&self.0.path, flags), Ok)?;
        let result = work(&database);
        self.0.idle.lock().push(database);
        result
    }
}

pub(crate) fn entry(Row { id, label, body, .. }: Row, undone: bool) -> Result<Entry, Error> {
    let (Label { ledger, block, stamp, .. }, event) = (label, decode(&body)?);
    let (_, kind) = filing(&event).ok_or_else(|| Refusal::invalid("it is nobody's event"))?;
    Ok(Entry { id, ledger, block, stamp, kind, event, undone })
}
