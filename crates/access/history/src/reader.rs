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
use crate::segments::Segments;
use crate::segments::absent::Absences;
use crate::segments::item::Place;
use crate::store::Store;
use crate::{AbsentSegments, Coverage, Entry, Error, Filter, Names, Page, Paging, Period};

/// Reads one history. Cheap to clone. Each call that runs at once has a connection, and those that
/// can fail block.
#[derive(Clone)]
pub struct History {
    shared: Arc<Shared>,
    /// If it is [pinned](Self::pinned), the segments that it takes to be absent.
    absent: Option<Arc<Absences>>,
}

/// What a history holds on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub present_segments: u64,
    pub dropped_segments: u64,
    /// Segments that are absent, and were not dropped.
    pub missing_segments: u64,
    pub segment_bytes: u64,
    pub live_bytes: u64,
    pub unsealed_entries: u64,
}

struct Shared {
    path: PathBuf,
    founding_names: Names,
    idle: Mutex<Vec<Connection>>,
    index: RwLock<Index>,
    segments: Segments,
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
        Self { read_through: self.read_through.max(id), ..self }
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
    pub(crate) fn new(
        path: PathBuf,
        deployment: &Deployment,
        index: Index,
        segments: Segments,
    ) -> Self {
        let founding_names = Names::at_founding(deployment);
        let (idle, reading) = Default::default();
        let shared = Shared { path, founding_names, idle, index: index.into(), segments, reading };
        Self { shared: Arc::new(shared), absent: None }
    }

    /// A handle for which the segments that are absent now stay so. One that goes later is an
    /// error to read. So all that it says of a segment agrees.
    pub fn pinned(&self) -> Self {
        Self { shared: self.shared.clone(), absent: Some(self.absences()) }
    }

    /// Notices the segments that have left the folder, or come back.
    pub fn rescan(&self) -> Result<(), Error> {
        Ok(self.segments().rescan(|| self.shared.index.read().ledgers.clone())?)
    }

    pub fn usage(&self) -> Usage {
        let (absent, sealed) = (self.absences(), self.segments().last_entry());
        let unsealed_entries = self.shared.index.read().extent.count_after(sealed);
        let files = [self.shared.path.clone(), self.shared.path.with_extension("sqlite-wal")];
        let live_bytes = files.iter().flat_map(|it| it.metadata()).map(|it| it.len()).sum();
        let catalog = self.segments().catalog.read();
        Usage {
            present_segments: catalog.len() as u64 - absent.dropped - absent.missing,
            dropped_segments: absent.dropped,
            missing_segments: absent.missing,
            segment_bytes: catalog.iter().map(|it| it.bytes).sum::<u64>() - absent.bytes,
            live_bytes,
            unsealed_entries,
        }
    }

    /// Which of a ledger's blocks have been stored, whether or not their segments are present.
    pub fn coverage(&self, ledger: LedgerId) -> Coverage {
        self.progress(ledger).coverage(ledger)
    }

    /// How many of a ledger's gaps may lie within `period`, absent segments included.
    pub fn gaps_within(&self, ledger: LedgerId, period: Period) -> usize {
        self.readable(ledger).coverage_of(ledger, period).gaps.len()
    }

    pub fn absent_within(&self, period: Period) -> Vec<AbsentSegments> {
        self.absences().named().filter(|it| it.overlaps(period)).cloned().collect()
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

    /// `filter`, ending with the millisecond of the `count`th oldest of the account's entries that it
    /// admits and that no restore has undone. It is unchanged if there are fewer.
    pub fn oldest(&self, account: Key, filter: Filter, count: u32) -> Result<Filter, Error> {
        let ledgers = self.shared.index.read().ledgers.clone();
        let is_counted = |row: &&Row| {
            filter.admits(&row.label) && !ledgers[row.label.ledger.index()].is_undone(row)
        };
        let is_wanted = |run: &Run| filter.may_match(run) && !filter.starts_after(run);
        let (mut replay, mut left) = (self.replay(Subject::Account(account), 0)?, count as usize);
        let mut last = Stamp::default();
        while left > 0 {
            let Some(rows) = self.next_run(&mut replay, is_wanted)? else { return Ok(filter) };
            for row in rows.iter().filter(is_counted).take(left) {
                (last, left) = (last.max(row.label.stamp), left - 1);
            }
        }
        let end = Stamp((last.0 + 1).next_multiple_of(1_000));
        let to = Some(filter.period.to.map_or(end, |to| to.min(end)));
        Ok(Filter { period: Period { to, ..filter.period }, ..filter })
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
            (self.shared.founding_names.clone(), self.replay(Subject::Listings, 0)?);
        while let Some(rows) = self.next_run(&mut replay, |_| true)? {
            for row in rows.iter().filter(|row| !venue.is_undone(row)) {
                names.learn(&decode(&row.body)?);
            }
        }
        Ok(names)
    }

    /// Starts at the oldest of the entries above the id `after` that `subject` has now.
    pub(crate) fn replay(&self, subject: Subject, after: u64) -> Result<Replay, Error> {
        self.read(|store| {
            let after = if subject.stays_live() { after } else { after.max(store.absent.floor()) };
            let head = self.shared.index.read().heads.get(store, subject)?;
            let mut ends = Vec::from_iter(Some(head.newest(None)).filter(|id| *id > after));
            let (snapshot, mut milestone) = (store.unchecked_transaction()?, head.milestone());
            while milestone > after {
                ends.push(milestone);
                milestone = Run::ending_at(&snapshot, milestone)?.previous;
            }
            ends.dedup();
            Ok(Replay { list: List::whole(subject), ends, read_through: after })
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
        &self.shared.index
    }

    pub(crate) fn reading(&self) -> &RwLock<()> {
        &self.shared.reading
    }

    pub(crate) fn progress(&self, ledger: LedgerId) -> Progress {
        self.shared.index.read().ledgers[ledger.index()].clone()
    }

    /// The same, with the blocks of absent segments among its gaps.
    pub(crate) fn readable(&self, ledger: LedgerId) -> Progress {
        self.absences().applied_to(ledger, self.progress(ledger))
    }

    /// The same without the gaps that have all their entries.
    pub(crate) fn readable_entries(&self, ledger: LedgerId) -> Progress {
        self.absences().applied_to(ledger, self.progress(ledger).of_entries())
    }

    /// What is [readable](Self::readable) of each ledger.
    pub(crate) fn ledgers(&self, store: &Store) -> Vec<Progress> {
        let ledgers = (0..).map(LedgerId).zip(self.shared.index.read().ledgers.clone());
        ledgers.map(|(id, progress)| store.absent.applied_to(id, progress)).collect()
    }

    pub(crate) fn segments(&self) -> &Segments {
        &self.shared.segments
    }

    fn absences(&self) -> Arc<Absences> {
        self.absent.clone().unwrap_or_else(|| self.segments().absent())
    }

    pub(crate) fn page<T>(
        &self,
        list: List,
        paging: Paging,
        item: fn(Row, bool) -> Result<T, Error>,
    ) -> Result<Page<T>, Error> {
        self.read(|store| {
            let ledgers = self.ledgers(store);
            let start = self.page_start(store, list, paging)?;
            let scanned = list.scan(store, start, 0, paging.size())?;
            scanned.into_page(&ledgers, list.filter.period, item)
        })
    }

    /// The first entry to look at for a page, or 0.
    pub(crate) fn page_start(
        &self,
        store: &Store,
        list: List,
        paging: Paging,
    ) -> Result<u64, Error> {
        let Some(id) = paging.before else { return self.head(store, list) };
        let row = self.find(store, Place::entry(list.subject, id))?;
        list.after(store, &row.filter(|row| list.holds(store, row)).ok_or(Error::UnknownPage)?)
    }

    /// The entry with an id that a caller gave, if there has ever been one. It may be of another list.
    pub(crate) fn find(&self, store: &Store, place: Place) -> Result<Option<Row>, Error> {
        let exists = self.shared.index.read().extent.has(place.id);
        if exists { store.entry(place) } else { Ok(None) }
    }

    pub(crate) fn head(&self, database: &Connection, list: List) -> Result<u64, Error> {
        Ok(self.shared.index.read().heads.get(database, list.subject)?.newest(list.filter.kind))
    }

    pub(crate) fn newest_row(&self, store: &Store, list: List) -> Result<Option<Row>, Error> {
        list.row(store, self.head(store, list)?, 0)
    }

    pub(crate) fn store<'a>(&'a self, database: &'a Connection) -> Store<'a> {
        Store { database, segments: self.segments(), absent: self.absences() }
    }

    /// `work` must be short and must not call this again, since a checkpoint may wait for it.
    pub(crate) fn read<T>(
        &self,
        work: impl FnOnce(&Store) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let _running = self.shared.reading.read();
        let idle = self.shared.idle.lock().pop();
        let database =
            idle.map_or_else(|| Connection::open_with_flags(&self.shared.path, flags), Ok)?;
        let result = work(&self.store(&database));
        self.shared.idle.lock().push(database);
        result
    }
}

pub(crate) fn entry(Row { id, label, body, .. }: Row, undone: bool) -> Result<Entry, Error> {
    let (Label { ledger, block, stamp, .. }, event) = (label, decode(&body)?);
    let (_, kind) = filing(&event).ok_or_else(|| Refusal::invalid("it is nobody's event"))?;
    Ok(Entry { id, ledger, block, stamp, kind, event, undone })
}
