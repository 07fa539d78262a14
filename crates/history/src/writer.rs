//! Stores records. A batch is stored whole, with its cursors, or not at all.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{File, TryLockError};
use std::path::Path;

use rusqlite::{Connection, Transaction, params};
use wire::*;

use crate::entry::{Subject, filing, is_liquidation, lien_of};
use crate::heads::{Head, Heads};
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
            DeploymentId(database.query_row("SELECT deployment FROM about", [], |row| row.get(0))?);
        if id != deployment.id {
            return Err(Error::OtherDeployment(id));
        }
        let history = History::new(path, Heads::recover(&database)?);
        Ok(Self { database, history, _lock: lock })
    }

    /// A handle for reading, from any number of threads.
    pub fn history(&self) -> History {
        self.history.clone()
    }

    /// Stores each ledger's records, which are in order. Those already stored are skipped, and
    /// any that are missing in between become a gap.
    pub fn store(&mut self, records: &[(LedgerId, Record)]) -> Result<(), Error> {
        let batch = self.database.transaction()?;
        let heads = self.history.heads.read();
        let mut filer =
            Filer { batch: &batch, heads: &heads, moved: HashMap::new(), last: heads.last };
        for (ledger, record) in records {
            if advance(&batch, *ledger, record)? {
                filer.events(*ledger, record)?;
                filer.proofs(*ledger, record)?;
            }
        }
        let Filer { moved, last, .. } = filer;
        drop(heads);

        // A reader that sees the new cursors must see the new heads.
        let mut heads = self.history.heads.write();
        batch.commit()?;
        heads.advance(moved, last);
        let due = heads.are_due();
        drop(heads);
        if due { self.save() } else { Ok(()) }
    }

    /// Writes out what is otherwise found again at the next start, which makes that start quicker.
    pub fn save(&mut self) -> Result<(), Error> {
        let saved = self.history.heads.read().save(&mut self.database)?;
        *self.history.heads.write() = saved;
        Ok(())
    }
}

fn create(batch: Transaction, deployment: &Deployment) -> Result<(), Error> {
    batch.execute_batch(include_str!("schema.sql"))?;
    batch.execute("INSERT INTO about VALUES (?, 0)", [deployment.id.0])?;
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

/// Files one batch. The heads that it moves are its own until it commits.
struct Filer<'a> {
    batch: &'a Connection,
    heads: &'a Heads,
    moved: HashMap<Subject, Head>,
    last: u64,
}

impl Filer<'_> {
    fn events(&mut self, ledger: LedgerId, record: &Record) -> Result<(), Error> {
        for event in &record.effects.events {
            let Some((account, kind)) = filing(event) else { continue };
            let body = encode(event);
            self.file(ledger, record, Subject::Account(account), kind, &body)?;
            if is_liquidation(event) {
                self.file(ledger, record, Subject::Liquidations, kind, &body)?;
            }
        }
        Ok(())
    }

    /// Keeps each proof once, and files a pointer into it under every lien that it names.
    fn proofs(&mut self, ledger: LedgerId, record: &Record) -> Result<(), Error> {
        for delivery in &record.effects.deliveries {
            let Some(proof) = record.block.proofs.get(delivery.proof as usize) else {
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
                let pointer = encode(&(id, position, message));
                self.file(ledger, record, Subject::Lien(lien), Kind::Lien, &pointer)?;
            }
        }
        Ok(())
    }

    fn file(
        &mut self,
        ledger: LedgerId,
        record: &Record,
        subject: Subject,
        kind: Kind,
        body: &[u8],
    ) -> Result<(), Error> {
        let head = match self.moved.entry(subject) {
            Entry::Occupied(head) => head.into_mut(),
            Entry::Vacant(place) => place.insert(self.heads.get(self.batch, subject)?),
        };
        self.last += 1;
        self.batch
            .prepare_cached("INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")?
            .execute(params![
                self.last,
                encode(&subject),
                kind as u8,
                head.newest(None),
                head.newest(Some(kind)),
                ledger.0,
                record.number,
                record.block.stamp.0,
                body
            ])?;
        head.set(kind, self.last);
        Ok(())
    }
}
