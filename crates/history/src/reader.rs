//! Reads lists and proofs. Entries never change once stored, so a page stays true as lists grow.

use std::path::PathBuf;
use std::sync::Arc;

use link::Excerpt;
use parking_lot::{Mutex, RwLock};
use rusqlite::{Connection, OpenFlags, OptionalExtension};
use wire::*;

use crate::entry::{PAGE_MAX, Subject, filing};
use crate::heads::Heads;
use crate::{Coverage, Entry, Error, Gap, Kind, Page, Paging, Proven};

/// Reads one history. Cheap to clone. Its calls block, and each that runs at once has a connection.
#[derive(Clone)]
pub struct History {
    path: Arc<PathBuf>,
    idle: Arc<Mutex<Vec<Connection>>>,
    pub(crate) heads: Arc<RwLock<Heads>>,
}

/// An entry as it is stored.
struct Row {
    id: u64,
    subject: Subject,
    kind: u8,
    previous: u64,
    previous_of_kind: u64,
    ledger: LedgerId,
    block: u64,
    stamp: Stamp,
    body: Vec<u8>,
}

/// A subject's entries, or those of one kind.
#[derive(Clone, Copy)]
struct List {
    subject: Subject,
    kind: Option<Kind>,
}

impl History {
    pub(crate) fn new(path: PathBuf, heads: Heads) -> Self {
        Self { path: Arc::new(path), idle: Arc::default(), heads: Arc::new(heads.into()) }
    }

    /// Which blocks are stored, for each ledger in order.
    pub fn coverage(&self) -> Result<Vec<Coverage>, Error> {
        self.read(coverage)
    }

    /// A trader's entries on every ledger, or only those of one kind.
    pub fn account(
        &self,
        account: Key,
        kind: Option<Kind>,
        paging: Paging,
    ) -> Result<Page<Entry>, Error> {
        self.page(List { subject: Subject::Account(account), kind }, paging, Row::entry)
    }

    /// Every account's breaches and forced fills.
    pub fn liquidations(&self, paging: Paging) -> Result<Page<Entry>, Error> {
        self.page(List { subject: Subject::Liquidations, kind: None }, paging, Row::entry)
    }

    /// A lien's proven locks, drops and seizures.
    pub fn receipts(&self, lien: LienId, paging: Paging) -> Result<Page<Proven>, Error> {
        self.page(List { subject: Subject::Lien(lien), kind: None }, paging, Row::proven)
    }

    /// Cuts one receipt's message out of the proof that carried it.
    pub fn excerpt(&self, receipt: u64) -> Result<Option<Excerpt>, Error> {
        self.read(|database| {
            let Some(Row { subject: Subject::Lien(_), body, .. }) = Row::find(database, receipt)?
            else {
                return Ok(None);
            };
            let (id, position, _): (i64, _, Message) = decode(&body)?;
            let kept: Vec<u8> =
                database
                    .query_row("SELECT body FROM proofs WHERE id = ?", [id], |row| row.get(0))?;
            let (proof, Delivery { before, .. }) = decode(&kept)?;
            let excerpt = Excerpt::cut(&proof, &before, position);
            Ok(Some(excerpt.ok_or_else(|| Refusal::invalid("a proof lacks its message"))?))
        })
    }

    /// Visits all of a trader's entries, oldest first, holding one page at a time.
    pub(crate) fn replay(
        &self,
        account: Key,
        mut visit: impl FnMut(Entry) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let list = List { subject: Subject::Account(account), kind: None };
        self.read(|database| {
            let (mut starts, mut id) = (vec![], self.head(database, list)?);
            while id != 0 {
                starts.push(id);
                id = list.walk(database, id, PAGE_MAX)?.1;
            }
            starts.into_iter().rev().try_for_each(|start| {
                let (rows, _) = list.walk(database, start, PAGE_MAX)?;
                rows.into_iter().rev().try_for_each(|row| visit(row.entry()?))
            })
        })
    }

    fn page<T>(
        &self,
        list: List,
        paging: Paging,
        item: fn(Row) -> Result<T, Error>,
    ) -> Result<Page<T>, Error> {
        self.read(|database| {
            let coverage = coverage(database)?;
            let start = match paging.before {
                None => self.head(database, list)?,
                Some(id) => Row::find(database, id)?
                    .and_then(|row| list.after(&row))
                    .ok_or(Error::UnknownPage)?,
            };
            let (rows, rest) = list.walk(database, start, paging.size())?;
            let next = rows.last().map(|row| row.id).filter(|_| rest != 0);
            Ok(Page {
                items: rows.into_iter().map(item).collect::<Result<_, _>>()?,
                next,
                coverage,
            })
        })
    }

    fn head(&self, database: &Connection, list: List) -> Result<u64, Error> {
        Ok(self.heads.read().get(database, list.subject)?.newest(list.kind))
    }

    fn read<T>(&self, work: impl FnOnce(&Connection) -> Result<T, Error>) -> Result<T, Error> {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let idle = self.idle.lock().pop();
        let database = idle.map_or_else(|| Connection::open_with_flags(&*self.path, flags), Ok)?;
        let result = work(&database);
        self.idle.lock().push(database);
        result
    }
}

impl List {
    /// Up to `count` entries from `id` back, and the id that follows them.
    fn walk(
        self,
        database: &Connection,
        mut id: u64,
        count: u32,
    ) -> Result<(Vec<Row>, u64), Error> {
        let snapshot = database.unchecked_transaction()?;
        let mut rows = vec![];
        while id != 0 && rows.len() < count as usize {
            let broken = || Refusal::invalid("a list of entries is broken");
            let row = Row::find(&snapshot, id)?.ok_or_else(broken)?;
            id = self.after(&row).filter(|after| *after < row.id).ok_or_else(broken)?;
            rows.push(row);
        }
        Ok((rows, id))
    }

    /// The id that follows `row`, if `row` is in this list.
    fn after(self, row: &Row) -> Option<u64> {
        match self.kind {
            _ if row.subject != self.subject => None,
            None => Some(row.previous),
            Some(kind) => (row.kind == kind as u8).then_some(row.previous_of_kind),
        }
    }
}

impl Row {
    fn find(database: &Connection, id: u64) -> Result<Option<Self>, Error> {
        let mut select = database.prepare_cached("SELECT * FROM entries WHERE id = ?")?;
        let found = select.query_row([id.cast_signed()], |row| row.try_into()).optional()?;
        let Some((id, subject, kind, previous, previous_of_kind, ledger, block, stamp, body)) =
            found
        else {
            return Ok(None);
        };
        let (subject, ledger, stamp) =
            (decode(Vec::as_slice(&subject))?, LedgerId(ledger), Stamp(stamp));
        Ok(Some(Self { id, subject, kind, previous, previous_of_kind, ledger, block, stamp, body }))
    }

    fn entry(self) -> Result<Entry, Error> {
        let Row { id, ledger, block, stamp, body, .. } = self;
        let event = decode(&body)?;
        let (_, kind) = filing(&event).ok_or_else(|| Refusal::invalid("it is nobody's event"))?;
        Ok(Entry { id, ledger, block, stamp, kind, event })
    }

    fn proven(self) -> Result<Proven, Error> {
        let Row { id, ledger, block, stamp, body, .. } = self;
        let (_, _, message): (i64, u64, _) = decode(&body)?;
        Ok(Proven { id, ledger, block, stamp, message })
    }
}

fn coverage(database: &Connection) -> Result<Vec<Coverage>, Error> {
    let mut cursors = database.prepare_cached("SELECT ledger, through FROM cursors ORDER BY 1")?;
    let mut gaps =
        database.prepare_cached("SELECT after, through FROM gaps WHERE ledger = ? ORDER BY 1")?;
    let ledgers = cursors.query_map([], |row| {
        let (ledger, through) = row.try_into()?;
        let gaps =
            gaps.query_map([ledger], |row| Ok(Gap { after: row.get(0)?, through: row.get(1)? }))?;
        Ok(Coverage { ledger: LedgerId(ledger), through, gaps: gaps.collect::<Result<_, _>>()? })
    })?;
    Ok(ledgers.collect::<Result<_, _>>()?)
}
