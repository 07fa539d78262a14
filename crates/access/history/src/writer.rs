//! Stores records. A batch is stored whole, with each ledger's new position, or not at all.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::Path;

use rusqlite::{Connection, params};
use wire::*;

use crate::checkpoint::Checkpointer;
use crate::entry::Subject;
use crate::filer::Filer;
use crate::heads::{Heads, SAVING_ENTRIES, Saved, Saving};
use crate::orders::index::{OrderNames, names_of};
use crate::orders::log::Log;
use crate::orders::tracker::Tracker;
use crate::progress::Progress;
use crate::reader::Index;
use crate::seal::seal;
use crate::undo::undo;
use crate::{Error, History, upgrade};

const FORMAT: u32 = 2;

/// A new file gets pages of 16 KiB, since each page costs several system calls.
const SETTINGS: &str =
    "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 0;";

/// The only writer of one history. Its calls block.
pub struct Writer {
    checkpointer: Checkpointer,
    database: Connection,
    history: History,
    log: Log,
    saving: Option<Saving>,
    _lock: File,
}

impl Writer {
    /// Opens the history in `folder`. It makes one if there is none, and upgrades an old one.
    pub fn open(folder: &Path, deployment: &Deployment) -> Result<Self, Error> {
        std::fs::create_dir_all(folder)?;
        let lock = File::create(folder.join("history.lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse(folder.to_owned()),
            TryLockError::Error(error) => Error::Io(error),
        })?;
        let path = folder.join("history.sqlite");
        let mut database = connect(&path)?;
        match database.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => create(&mut database, deployment)?,
            1 => {
                require_deployment(&database, deployment)?;
                upgrade::from_format_1(database, &path, deployment)?;
                database = connect(&path)?;
            }
            FORMAT => require_deployment(&database, deployment)?,
            other => return Err(Error::OtherFormat(other)),
        }
        let known: u16 =
            database.query_row("SELECT count(*) FROM ledgers", [], |row| row.get(0))?;
        if usize::from(known) > deployment.ledgers.len() {
            return Err(Error::UnknownLedger(LedgerId(known - 1)));
        }
        let mut added = deployment.ledger_ids().skip(deployment.founders().max(known.into()));
        added.try_for_each(|ledger| Progress::default().save(&database, ledger))?;
        let (index, log) = recover(&database, deployment)?;
        let checkpointer = Checkpointer::new(path.clone());
        let history = History::new(path, deployment, index);
        Ok(Self { checkpointer, database, history, log, saving: None, _lock: lock })
    }

    /// A handle for reading, from any number of threads.
    pub fn history(&self) -> History {
        self.history.clone()
    }

    /// Stores each ledger's records, which are in order. Those already stored are skipped, and
    /// any that are missing in between become a gap.
    pub fn store(&mut self, records: &[(LedgerId, Record)]) -> Result<(), Error> {
        let batch = self.database.transaction()?;
        let index = self.history.index().read();
        let (mut advanced, mut fresh) = (BTreeMap::new(), vec![]);
        for (ledger, record) in records {
            let progress =
                advanced.entry(*ledger).or_insert_with(|| index.ledgers[ledger.index()].clone());
            if progress.advance(record) {
                fresh.push((*ledger, record, progress.orders_missed));
            }
        }
        advanced.iter().try_for_each(|(ledger, progress)| progress.save(&batch, *ledger))?;
        let mut filer = Filer::new(&batch, &index.heads);
        let mut tracker = Tracker::new(&index.orders);
        for (ledger, record, missed) in fresh {
            filer.record(ledger, record)?;
            if ledger == LedgerId::VENUE {
                tracker.record(record, missed);
            }
        }
        let (changes, mut names, mut appended) = (tracker.finish(), vec![], None);
        if !changes.orders.is_empty() {
            names = filer.orders(&changes)?;
            let venue = &advanced[&LedgerId::VENUE];
            appended = Some(self.log.append(&batch, &index.orders, changes, venue)?);
        }
        let (moved, last) = filer.finish()?;
        let filed = (last - index.heads.last) as usize;
        drop(index);
        batch.commit()?;

        // Readers find entries only through the index, so they see the whole batch at once.
        let mut index = self.history.index().write();
        if let Some(appended) = appended {
            self.log.apply(appended, &mut index.orders);
        }
        index.heads.advance(moved, last);
        index.order_names.extend(names);
        advanced.into_iter().for_each(|(ledger, it)| index.ledgers[ledger.index()] = it);
        let is_due = filed > 0 && index.heads.are_due();
        drop(index);
        if is_due {
            self.save_heads(filed)?;
        }
        self.checkpointer.advance(&self.database)
    }

    /// Takes in a ledger's list of its restores. Entries of the blocks that they lost are marked
    /// as undone, and the ledger's position moves back to the last block that was kept.
    pub fn rewind(&mut self, ledger: LedgerId, restores: &[Restore]) -> Result<(), Error> {
        let (batch, index) = (self.database.transaction()?, self.history.index().read());
        let before = &index.ledgers[ledger.index()];
        let mut after = before.clone();
        after.rewind(restores, index.heads.last);
        after.save(&batch, ledger)?;
        let mut replaced = None;
        if ledger == LedgerId::VENUE && after.through < before.through {
            replaced = Some(Log::replace(&batch, undo(&batch, &index.orders, before, &after)?)?);
        }
        drop(index);
        batch.commit()?;
        let mut index = self.history.index().write();
        index.ledgers[ledger.index()] = after;
        if let Some(replaced) = replaced {
            (self.log, index.orders) = replaced;
        }
        Ok(())
    }

    /// Writes out what is otherwise found again at the next start, which makes that start quicker.
    pub fn save(&mut self) -> Result<(), Error> {
        self.saving = None;
        self.save_heads(SAVING_ENTRIES)
    }

    /// Saves some heads, and with the last of them the orders' names. After a failure, the
    /// save starts again.
    fn save_heads(&mut self, filed: usize) -> Result<(), Error> {
        let (batch, index) = (self.database.transaction()?, self.history.index().read());
        let mut saving = self.saving.take().unwrap_or_else(|| index.heads.start_saving());
        let saved = index.heads.save(&batch, &mut saving, filed)?;
        if saving.is_done() {
            index.order_names.save(&batch, index.heads.last)?;
        }
        drop(index);
        batch.commit()?;
        let mut index = self.history.index().write();
        index.heads.mark_saved(saved);
        match saving.is_done() {
            true => index.order_names = OrderNames::default(),
            false => self.saving = Some(saving),
        }
        Ok(())
    }
}

/// Rebuilds what is kept in memory.
fn recover(database: &Connection, deployment: &Deployment) -> Result<(Index, Log), Error> {
    let ledgers = deployment.ledger_ids().map(|ledger| Progress::load(database, ledger));
    let (ledgers, mut order_names) = (ledgers.collect::<Result<_, _>>()?, OrderNames::default());
    let named_through = OrderNames::saved_through(database)?;
    let heads = Heads::recover(database, |row| {
        if let Subject::Orders(account) = row.label.subject
            && row.id > named_through
        {
            order_names.extend(names_of(account, &decode(&row.body)?, row.id));
        }
        Ok(())
    })?;
    let (log, orders) = Log::recover(database)?;
    Ok((Index { heads, ledgers, orders, order_names }, log))
}

pub(crate) fn connect(path: &Path) -> Result<Connection, Error> {
    let database = Connection::open(path)?;
    database.execute_batch(SETTINGS)?;
    Ok(database)
}

pub(crate) fn create(database: &mut Connection, deployment: &Deployment) -> Result<(), Error> {
    let batch = database.transaction()?;
    batch.execute_batch(include_str!("schema.sql"))?;
    batch.execute(
        "INSERT INTO about VALUES (?, ?)",
        params![deployment.id.0, seal(&(), &Saved::default())],
    )?;
    deployment.ledger_ids().try_for_each(|ledger| Progress::default().save(&batch, ledger))?;
    Ok(batch.commit()?)
}

fn require_deployment(database: &Connection, deployment: &Deployment) -> Result<(), Error> {
    let id = database.query_row("SELECT deployment FROM about", [], |row| row.get(0))?;
    match DeploymentId(id) {
        id if id == deployment.id => Ok(()),
        other => Err(Error::OtherDeployment(other)),
    }
}
