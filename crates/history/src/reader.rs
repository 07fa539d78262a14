//! Reads lists and proofs. Entries never change once stored, so readers never wait for the writer.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::{Connection, OpenFlags, OptionalExtension, params};
use wire::*;

use crate::entry::{Subject, filing};
use crate::{Coverage, Entry, Error, Gap, Kind, Page, Paging, Proven};

/// Reads one history. Cheap to clone. Its calls block, and each that runs at once has a connection.
#[derive(Clone)]
pub struct History {
    path: Arc<PathBuf>,
    idle: Arc<Mutex<Vec<Connection>>>,
}

/// An entry as it is stored.
pub(crate) struct Row {
    id: u64,
    ledger: LedgerId,
    block: u64,
    stamp: Stamp,
    body: Vec<u8>,
}

impl History {
    pub(crate) fn at(path: PathBuf) -> Self {
        Self { path: Arc::new(path), idle: Arc::default() }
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
        self.page(Subject::Account(account), kind, paging, Row::entry)
    }

    /// Every account's breaches and forced fills.
    pub fn liquidations(&self, paging: Paging) -> Result<Page<Entry>, Error> {
        self.page(Subject::Liquidations, None, paging, Row::entry)
    }

    /// A lien's proven locks, drops and seizures.
    pub fn receipts(&self, lien: LienId, paging: Paging) -> Result<Page<Proven>, Error> {
        self.page(Subject::Lien(lien), None, paging, |Row { id, ledger, block, stamp, body }| {
            let (_, _, message): (i64, u64, _) = decode(&body)?;
            Ok(Proven { id, ledger, block, stamp, message })
        })
    }

    /// What a receipt is cut from: a proof, how it was delivered, and the message's position.
    pub fn proof(&self, receipt: u64) -> Result<Option<(Proof, Delivery, u64)>, Error> {
        let Ok(receipt) = i64::try_from(receipt) else { return Ok(None) };
        self.read(|database| {
            let body = |sql, id: i64| database.query_row(sql, [id], |row| row.get::<_, Vec<u8>>(0));
            let pointer = "SELECT body FROM entries WHERE id = ? AND substr(subject, 1, 1) = x'01'";
            let Some(pointer) = body(pointer, receipt).optional()? else { return Ok(None) };
            let (id, position, _): (_, _, Message) = decode(&pointer)?;
            let (proof, delivery) = decode(&body("SELECT body FROM proofs WHERE id = ?", id)?)?;
            Ok(Some((proof, delivery, position)))
        })
    }

    fn page<T>(
        &self,
        subject: Subject,
        kind: Option<Kind>,
        paging: Paging,
        item: impl Fn(Row) -> Result<T, Error>,
    ) -> Result<Page<T>, Error> {
        self.read(|database| {
            let coverage = coverage(database)?;
            let size = paging.size() as usize;
            let mut select = database.prepare_cached(
                "SELECT id, ledger, block, stamp, body FROM entries
                 WHERE subject = ?1 AND (?2 IS NULL OR kind = ?2) AND id < ?3 ORDER BY id DESC LIMIT ?4",
            )?;
            let before = paging.before.map_or(Ok(i64::MAX), i64::try_from).map_err(|_| Error::UnknownPage)?;
            let found = select.query_map(params![subject.name(), kind.map(|kind| kind as u8), before, size + 1], Row::read)?;
            let mut rows: Vec<Row> = found.collect::<Result<_, _>>()?;
            let next = (rows.len() > size).then(|| rows[size - 1].id);
            rows.truncate(size);
            Ok(Page { items: rows.into_iter().map(item).collect::<Result<_, _>>()?, next, coverage })
        })
    }

    /// Visits all of a trader's entries, oldest first.
    pub(crate) fn replay(
        &self,
        account: Key,
        mut visit: impl FnMut(Entry) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.read(|database| {
            let mut select = database.prepare_cached(
                "SELECT id, ledger, block, stamp, body FROM entries WHERE subject = ? ORDER BY id",
            )?;
            let mut rows = select.query_map([Subject::Account(account).name()], Row::read)?;
            rows.try_for_each(|row| visit(row?.entry()?))
        })
    }

    fn read<T>(&self, work: impl FnOnce(&Connection) -> Result<T, Error>) -> Result<T, Error> {
        let idle = self.idle.lock().pop();
        let database = match idle {
            Some(database) => database,
            None => Connection::open_with_flags(
                &*self.path,
                OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX,
            )?,
        };
        let result = work(&database);
        self.idle.lock().push(database);
        result
    }
}

impl Row {
    fn read(row: &rusqlite::Row) -> rusqlite::Result<Self> {
        let (id, ledger, block, stamp, body) = row.try_into()?;
        Ok(Self { id, ledger: LedgerId(ledger), block, stamp: Stamp(stamp), body })
    }

    fn entry(self) -> Result<Entry, Error> {
        let Row { id, ledger, block, stamp, body } = self;
        let event = decode(&body)?;
        let (_, kind) = filing(&event).ok_or_else(|| Refusal::invalid("it is nobody's event"))?;
        Ok(Entry { id, ledger, block, stamp, kind, event })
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
