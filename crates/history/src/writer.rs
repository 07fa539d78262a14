//! Stores records. A batch is stored whole, with its cursors, or not at all.

use std::fs::{File, TryLockError};
use std::path::Path;

use rusqlite::{Connection, Transaction, params};
use wire::*;

use crate::entry::{Subject, filing, is_liquidation, lien_of};
use crate::{Error, History, Kind};

const FORMAT: u32 = 1;

/// The write-ahead log is synced only when it is folded into the database. Losing its tail to a
/// power cut loses the matching cursors too, so those blocks are simply read again.
const SETTINGS: &str = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 16384;";

/// The only writer of one history. Its calls block.
pub struct Writer {
    database: Connection,
    history: History,
    _lock: File,
}

impl Writer {
    /// Opens the history in `folder`, and makes it if there is none.
    pub fn open(folder: &Path, deployment: &Deployment) -> Result<Self, Error> {
        std::fs::create_dir_all(folder)?;
        let lock = File::create(folder.join("history.lock"))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::InUse(folder.to_owned()),
            TryLockError::Error(error) => Error::Io(error),
        })?;
        let path = folder.join("history.sqlite");
        let mut database = Connection::open(&path)?;
        database.execute_batch(SETTINGS)?;
        match database.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => create(database.transaction()?, deployment)?,
            FORMAT => {}
            other => return Err(Error::OtherFormat(other)),
        }
        let id =
            DeploymentId(database.query_row("SELECT id FROM deployment", [], |row| row.get(0))?);
        if id != deployment.id {
            return Err(Error::OtherDeployment(id));
        }
        Ok(Self { database, history: History::at(path), _lock: lock })
    }

    /// A handle for reading, from any number of threads.
    pub fn history(&self) -> History {
        self.history.clone()
    }

    /// Stores each ledger's records, which are in order. Those already stored are skipped, and
    /// any that are missing in between become a gap.
    pub fn store(&mut self, records: &[(LedgerId, Record)]) -> Result<(), Error> {
        let batch = self.database.transaction()?;
        for (ledger, record) in records {
            if advance(&batch, *ledger, record)? {
                let filer = Filer { batch: &batch, ledger: *ledger, record };
                filer.events()?;
                filer.proofs()?;
            }
        }
        Ok(batch.commit()?)
    }
}

fn create(batch: Transaction, deployment: &Deployment) -> Result<(), Error> {
    batch.execute_batch(include_str!("schema.sql"))?;
    batch.execute("INSERT INTO deployment VALUES (?)", [deployment.id.0])?;
    for ledger in deployment.ledger_ids() {
        batch.execute("INSERT INTO cursors VALUES (?, 0)", [ledger.0])?;
    }
    Ok(batch.commit()?)
}

/// Moves the ledger's cursor to `record`, unless it is there already.
fn advance(batch: &Transaction, ledger: LedgerId, record: &Record) -> Result<bool, Error> {
    let mut cursor = batch.prepare_cached("SELECT through FROM cursors WHERE ledger = ?")?;
    let through: u64 = cursor.query_row([ledger.0], |row| row.get(0))?;
    if record.number <= through {
        return Ok(false);
    }
    if record.effects.previous > through {
        let gap = params![ledger.0, through, record.effects.previous];
        batch.execute("INSERT INTO gaps VALUES (?, ?, ?)", gap)?;
    }
    let mut update = batch.prepare_cached("UPDATE cursors SET through = ? WHERE ledger = ?")?;
    update.execute(params![record.number, ledger.0])?;
    Ok(true)
}

/// Files what one block did.
struct Filer<'a> {
    batch: &'a Transaction<'a>,
    ledger: LedgerId,
    record: &'a Record,
}

impl Filer<'_> {
    fn events(&self) -> Result<(), Error> {
        for event in &self.record.effects.events {
            let Some((account, kind)) = filing(event) else { continue };
            let body = encode(event);
            self.file(Subject::Account(account), kind, &body)?;
            if is_liquidation(event) {
                self.file(Subject::Liquidations, kind, &body)?;
            }
        }
        Ok(())
    }

    /// Keeps each proof once, and files a pointer into it under every lien that it names.
    fn proofs(&self) -> Result<(), Error> {
        for delivery in &self.record.effects.deliveries {
            let Some(proof) = self.record.block.proofs.get(delivery.proof as usize) else {
                return Err(Refusal::invalid("a delivery names no proof of its block").into());
            };
            let applied = (proof.run.start..).zip(&proof.run.messages);
            let receipts: Vec<_> = applied
                .filter(|(position, _)| *position >= delivery.before.size)
                .filter_map(|(position, payload)| Some((position, payload.message().ok()?)))
                .filter_map(|(position, message)| Some((lien_of(&message)?, position, message)))
                .collect();
            if receipts.is_empty() {
                continue;
            }
            let mut keep = self.batch.prepare_cached("INSERT INTO proofs (body) VALUES (?)")?;
            let id = keep.insert([encode(&(proof, delivery))])?;
            for (lien, position, message) in receipts {
                self.file(Subject::Lien(lien), Kind::Lien, &encode(&(id, position, message)))?;
            }
        }
        Ok(())
    }

    fn file(&self, subject: Subject, kind: Kind, body: &[u8]) -> Result<(), Error> {
        let Record { number, block, .. } = self.record;
        let mut insert =
            self.batch.prepare_cached("INSERT INTO entries VALUES (NULL, ?, ?, ?, ?, ?, ?)")?;
        insert.execute(params![
            subject.name(),
            kind as u8,
            self.ledger.0,
            number,
            block.stamp.0,
            body
        ])?;
        Ok(())
    }
}
