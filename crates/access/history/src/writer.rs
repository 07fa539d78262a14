//! Stores records. A batch is stored whole, with each ledger's new position, or not at all.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::path::Path;

use rusqlite::{Connection, params};
use wire::*;

use crate::candles::CANDLES;
use crate::checkpoint::{Checkpointer, WAITING_PAGES};
use crate::entry::Subject;
use crate::extent::Extent;
use crate::fees::FEES;
use crate::filer::Filer;
use crate::fork::{self, Fork, Outline};
use crate::heads::{HEADS, Heads, SAVING_ENTRIES, Saving};
use crate::keys::KeyChange;
use crate::lien_heads::LIEN_HEADS;
use crate::liquidations::OMITTED;
use crate::orders::filing::{TradedIds, file_orders};
use crate::orders::index::{ORDER_NAMES, OrderNames, names_in};
use crate::orders::log::Log;
use crate::orders::tracker::Tracker;
use crate::progress::Progress;
use crate::reader::Index;
use crate::row::Label;
use crate::seal::seal;
use crate::segments::folder::identity::{BACKUP_ID, mark_backups_noted};
use crate::segments::sealing::{Left, Sealer};
use crate::segments::{CATALOG, FOLDER, Segments};
use crate::undo::undo;
use crate::{Error, History, Kind, Sealing, durable, marks, upgrade};

pub(crate) const FORMAT: u32 = 4;
pub(crate) const LIVE_FILE: &str = "history.sqlite";

/// A new file gets pages of 16 KiB, since each page costs several system calls. Each batch is synced
/// before readers see it: after a power cut its blocks would be read again, but in another order.
const SETTINGS: &str =
    "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
    PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 0;
    PRAGMA journal_size_limit = 536870912;";
/// More than the writer has.
const STATEMENTS_CACHED: usize = 64;
/// While a segment waits for the heads to be saved, each step saves the share of this many entries.
const SAVED_PER_STEP: usize = SAVING_ENTRIES / 128;

/// The only writer of one history. Its calls block.
pub struct Writer {
    sealer: Sealer,
    checkpointer: Checkpointer,
    database: Connection,
    history: History,
    log: Log,
    saving: Option<Saving>,
    traded_ids: TradedIds,
    id_floor: u64,
    _lock: Lock,
}

/// Closing the file would not be enough to unlock it, since a child that is just starting shares it.
pub(crate) struct Lock(File);

impl Lock {
    pub fn take(folder: &Path) -> Result<Self, Error> {
        let lock = Self(File::create(folder.join("history.lock"))?);
        lock.0.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse(folder.to_owned()),
            TryLockError::Error(error) => Error::Io(error),
        })?;
        Ok(lock)
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        drop(self.0.unlock());
    }
}

impl Writer {
    /// Opens the history in `folder`. It makes one if there is none, and upgrades an old one.
    pub fn open(folder: &Path, deployment: &Deployment) -> Result<Self, Error> {
        durable::create_folder(folder)?;
        let (lock, path) = (Lock::take(folder)?, folder.join(LIVE_FILE));
        // SQLite would make the file, and delete the log of an empty one.
        if !has_live_file(folder)? {
            require_no_segments(folder)?;
        }
        let mut database = connect(&path)?;
        match database.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => {
                require_no_segments(folder)?;
                create(&mut database, deployment)?;
                mark_backups_noted(folder)?;
            }
            1 => {
                require_deployment(&database, deployment)?;
                upgrade::from_format_1(database, &path, deployment)?;
                database = connect(&path)?;
            }
            2 => {
                require_deployment(&database, deployment)?;
                upgrade::from_format_2(&mut database, deployment)?;
            }
            3 => {
                require_deployment(&database, deployment)?;
                upgrade::from_format_3(&mut database)?;
            }
            FORMAT => require_deployment(&database, deployment)?,
            other => return Err(Error::OtherFormat(other)),
        }
        // A backup that a gateway is started on is that gateway's history from then on.
        durable::remove_if_there(&folder.join(BACKUP_ID))?;
        add_ledgers(&mut database, deployment)?;
        let segments = Segments::open(folder, &database)?;
        let sealer = Sealer::recover(&segments)?;
        let (index, log) = recover(&*database.unchecked_transaction()?)?;
        let checkpointer = Checkpointer::new(path.clone(), WAITING_PAGES);
        let (history, saving) = (History::new(path, deployment, index, segments), None);
        history.rescan()?;
        add_marks(&mut database, &history)?;
        let traded_ids = TradedIds::recover(&history.store(&database), &history.index().read())?;
        Ok(Self {
            sealer,
            checkpointer,
            database,
            history,
            log,
            saving,
            traded_ids,
            id_floor: 0,
            _lock: lock,
        })
    }

    /// Numbers the next entries from `now`, in microseconds. So a history that is put back from a
    /// backup, or begun again, gives out no id that the one before it served.
    pub fn number_from(&mut self, now: Stamp) {
        self.id_floor = now.0;
    }

    /// The same, given the gateway's clock and the newest stamp heard from the venue. If both are behind
    /// what is stored, it skips ahead of that by the clock's time within the hour, which differs
    /// between two starts from one backup.
    pub fn number_from_clocks(&mut self, own: Stamp, heard: Stamp) {
        let last_id = self.history.index().read().heads.last;
        let stored = self.history.coverage(LedgerId::VENUE).stamp.max(Stamp(last_id));
        let skipped = Stamp(stored.0 + own.0 % Span::hours(1).0);
        self.number_from(Some(own.max(heard)).filter(|now| *now > stored).unwrap_or(skipped));
    }

    /// Simulates a small disk. `measure` gets the path of the write-ahead log.
    #[cfg(feature = "faults")]
    pub fn measure_free_bytes_with(&mut self, measure: fn(&Path) -> std::io::Result<u64>) {
        self.checkpointer.free_bytes = measure;
    }

    /// A handle for reading, from any number of threads.
    pub fn history(&self) -> History {
        self.history.clone()
    }

    /// Stores each ledger's records, which are in order. Those already stored are skipped, and
    /// any that are missing in between become a gap.
    pub fn store(&mut self, records: &[(LedgerId, Record)]) -> Result<(), Error> {
        self.store_with(records, |_| Ok(()))
    }

    /// Stores those of a ledger's handovers that are of blocks which the history has not had.
    pub fn store_handovers(
        &mut self,
        source: LedgerId,
        all: Vec<Certificate>,
    ) -> Result<(), Error> {
        let label = KeyChange::label(source, 0, Stamp(0));
        let mut changes =
            self.history.unknown_handovers(source, all)?.into_iter().map(KeyChange::Handover);
        self.store_with(&[], |filer| {
            changes.try_for_each(|it| filer.file(label, encode(&it)).map(drop))
        })
    }

    /// Notes that by `stamp`, a retired `ledger` had stopped proving heights after this one.
    pub fn store_end(
        &mut self,
        ledger: LedgerId,
        proven: Height,
        stamp: Stamp,
    ) -> Result<(), Error> {
        let (subject, kind) = (Subject::Ends(ledger), Kind::Lien as u8);
        let label = Label { subject, kind, ledger, block: 0, stamp, market: None };
        self.store_with(&[], |filer| filer.file(label, encode(&proven)).map(drop))
    }

    fn store_with(
        &mut self,
        records: &[(LedgerId, Record)],
        file_more: impl FnOnce(&mut Filer) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.checkpointer.make_room(&self.database, self.history.reading());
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
        let mut filer = Filer::new(&batch, &index.heads, self.id_floor);
        file_more(&mut filer)?;
        let (mut tracker, mut of_venue) = (Tracker::new(&index.orders), vec![]);
        for (ledger, record, missed) in fresh {
            filer.record(ledger, record)?;
            if ledger == LedgerId::VENUE {
                tracker.record(record, missed);
                of_venue.push(record);
            }
        }
        marks::store(&self.history.store(&batch), &of_venue)?;
        let (changes, strays) = tracker.finish();
        let (names, retired) = file_orders(&mut filer, &mut self.traded_ids, &changes, &strays)?;
        let (mut extent, mut appended) = (index.extent.clone(), None);
        if !changes.orders.is_empty() {
            let venue = &advanced[&LedgerId::VENUE];
            appended = Some(self.log.append(&batch, &index.orders, changes, venue)?);
            extent.order_log_end += 1;
        }
        let (moved, filed) = filer.finish()?;
        extent.add(filed.clone());
        if extent != index.extent {
            extent.save(&batch)?;
        }
        drop(index);
        batch.commit()?;

        // Readers find entries only through the index, so they see the whole batch at once.
        let mut index = self.history.index().write();
        if let Some(appended) = appended {
            self.log.apply(appended, &mut index.orders);
        }
        let added = filed.clone().count().max(names.len());
        self.traded_ids.retire(retired);
        index.extent = extent;
        index.heads.advance(moved, filed);
        index.order_names.extend(names);
        advanced.into_iter().for_each(|(ledger, it)| index.ledgers[ledger.index()] = it);
        let is_due = added > 0 && (index.heads.are_due() || index.order_names.are_due());
        drop(index);
        if is_due {
            self.save_heads(added)?;
        }
        self.checkpointer.advance(&self.database, self.history.reading())
    }

    /// Takes in a ledger's list of its restores. Entries of the blocks that they lost are marked
    /// as undone, and the ledger's position moves back to the last block that was kept. `outlines`
    /// are of the ledger's blocks that are [in doubt](History::in_doubt), as far as it has them.
    pub fn rewind(
        &mut self,
        ledger: LedgerId,
        restores: &[Restore],
        outlines: &[Outline],
    ) -> Result<(), Error> {
        self.sealer.cancel();
        self.checkpointer.make_room(&self.database, self.history.reading());
        let (batch, index) = (self.database.transaction()?, self.history.index().read());
        let (before, store) = (&index.ledgers[ledger.index()], self.history.store(&batch));
        let Fork { kept, sure } = fork::find(&store, &index, ledger, restores, outlines)?;
        let mut after = before.clone();
        after.rewind(restores, kept, index.heads.last);
        match sure {
            Some(sure) if outlines.is_empty() => after.uncompared = after.uncompared.or(Some(sure)),
            Some(sure) => after.add_gap(sure, kept, (u64::MAX, before.stamp)),
            None => {}
        }
        let (mut extent, mut replaced) = (index.extent.clone(), None);
        if ledger == LedgerId::VENUE && after.through < before.through {
            let (log, orders) = Log::replace(&batch, undo(&store, &index, &mut after)?)?;
            extent.order_log_end = log.next();
            extent.save(&batch)?;
            replaced = Some((log, orders));
            self.traded_ids = TradedIds::recover(&store, &index)?;
        }
        after.save(&batch, ledger)?;
        drop(index);
        batch.commit()?;
        let mut index = self.history.index().write();
        (index.ledgers[ledger.index()], index.extent) = (after, extent);
        if let Some(replaced) = replaced {
            (self.log, index.orders) = replaced;
        }
        drop(index);
        // New blocks will take the numbers that absent segments had.
        self.history.rescan()
    }

    /// Does a little of the sealing that is due under `rule`. Call it between batches.
    pub fn seal_some(&mut self, rule: Sealing) -> Result<(), Error> {
        self.step_sealing(rule, false).map(drop)
    }

    /// Does all the sealing that is due under `rule`.
    pub fn seal(&mut self, rule: Sealing) -> Result<(), Error> {
        while self.step_sealing(rule, true)? != Left::Nothing {}
        Ok(())
    }

    fn step_sealing(&mut self, rule: Sealing, wait: bool) -> Result<Left, Error> {
        self.checkpointer.make_room(&self.database, self.history.reading());
        let left = self.sealer.step(&mut self.database, &self.history, rule, wait)?;
        match left {
            Left::Heads => self.save_heads(if wait { SAVING_ENTRIES } else { SAVED_PER_STEP })?,
            Left::Checkpoint => {
                self.checkpointer.fold_all(&self.database, self.history.reading())?
            }
            Left::More | Left::Nothing => {}
        }
        self.checkpointer.advance(&self.database, self.history.reading()).map(|()| left)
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
        index.heads.save(&batch, &mut saving, filed)?;
        if saving.is_done() {
            index.order_names.save(&batch, index.heads.last)?;
        }
        drop(index);
        batch.commit()?;
        let mut index = self.history.index().write();
        if saving.is_done() {
            index.heads.mark_saved(saving);
            index.order_names = OrderNames::default();
        } else {
            self.saving = Some(saving);
        }
        Ok(())
    }
}

/// An empty file counts as none.
pub(crate) fn has_live_file(folder: &Path) -> std::io::Result<bool> {
    let path = folder.join(LIVE_FILE);
    Ok(path.try_exists()? && path.metadata()?.len() > 0)
}

fn require_no_segments(folder: &Path) -> Result<(), Error> {
    if durable::names_in(&folder.join(FOLDER))?.is_empty() {
        return Ok(());
    }
    Err(Error::Refused(format!(
        "{} has segments, and its {LIVE_FILE} is missing or empty; put that back with \
         `tidewater history restore`, or move them away to start a new history",
        folder.display()
    )))
}

/// Starts to follow the ledgers that are new in `deployment`.
fn add_ledgers(database: &mut Connection, deployment: &Deployment) -> Result<(), Error> {
    let batch = database.transaction()?;
    let mut extent = Extent::load(&batch)?;
    if usize::from(extent.ledgers) > deployment.ledgers.len() {
        return Err(Error::UnknownLedger(LedgerId(extent.ledgers - 1)));
    }
    for ledger in deployment.ledger_ids().skip(extent.ledgers.into()) {
        Progress::default().save(&batch, ledger)?;
        extent.ledgers += 1;
        extent.save(&batch)?;
    }
    Ok(batch.commit()?)
}

/// Brings the marks into step with whatever an earlier release did to the file.
fn add_marks(database: &mut Connection, history: &History) -> Result<(), Error> {
    let batch = database.transaction()?;
    marks::create(&batch)?;
    marks::cut_back(&history.store(&batch), &Progress::load(&batch, LedgerId::VENUE)?)?;
    Ok(batch.commit()?)
}

/// Rebuilds what is kept in memory.
pub(crate) fn recover(snapshot: &Connection) -> Result<(Index, Log), Error> {
    let extent = Extent::load(snapshot)?;
    let ledgers = (0..extent.ledgers).map(|id| Progress::load(snapshot, LedgerId(id)));
    let (ledgers, mut order_names) = (ledgers.collect::<Result<_, _>>()?, OrderNames::default());
    let named_through = OrderNames::saved_through(snapshot)?;
    let heads = Heads::recover(snapshot, &extent, |row| {
        if row.id > named_through {
            order_names.extend(names_in(row)?);
        }
        Ok(())
    })?;
    let (log, orders) = Log::recover(snapshot)?;
    if log.next() != extent.order_log_end {
        return Err(Error::Damaged("the end of the log of orders is missing".into()));
    }
    Ok((Index { extent, heads, ledgers, orders, order_names }, log))
}

pub(crate) fn connect(path: &Path) -> Result<Connection, Error> {
    let database = Connection::open(path)?;
    database.execute_batch(SETTINGS)?;
    database.set_prepared_statement_cache_capacity(STATEMENTS_CACHED);
    Ok(database)
}

pub(crate) fn create(database: &mut Connection, deployment: &Deployment) -> Result<(), Error> {
    let batch = database.transaction()?;
    create_tables(&batch, deployment)?;
    Ok(batch.commit()?)
}

pub(crate) fn create_tables(batch: &Connection, deployment: &Deployment) -> Result<(), Error> {
    batch.execute_batch(include_str!("schema.sql"))?;
    let about = params![deployment.id.0, seal(&(), &0u64), seal(&(), &Extent::default())];
    batch.execute("INSERT INTO about VALUES (?, ?, ?)", about)?;
    [HEADS, ORDER_NAMES, CANDLES, FEES, OMITTED].iter().try_for_each(|table| table.begin(batch))?;
    create_tables_of_format_4(batch)
}

pub(crate) fn create_tables_of_format_4(batch: &Connection) -> Result<(), Error> {
    batch.execute_batch(include_str!("schema_4.sql"))?;
    [CATALOG, LIEN_HEADS].iter().try_for_each(|table| table.begin(batch))
}

fn require_deployment(database: &Connection, deployment: &Deployment) -> Result<(), Error> {
    let id = database.query_row("SELECT deployment FROM about", [], |row| row.get(0))?;
    match DeploymentId(id) {
        id if id == deployment.id => Ok(()),
        other => Err(Error::OtherDeployment(other)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_opens_again_while_a_starting_child_still_shares_its_lock_file() {
        let (folder, deployment) = (tempfile::tempdir().unwrap(), fixtures::deployment(1));
        let writer = Writer::open(folder.path(), &deployment).unwrap();
        // A child has such a copy of every open file, until it executes its program.
        let _shared = writer._lock.0.try_clone().unwrap();
        drop(writer);
        Writer::open(folder.path(), &deployment).unwrap();
    }
}
