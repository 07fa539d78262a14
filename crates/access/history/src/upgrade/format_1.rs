//! Upgrades a history of format 1, which had no checksums and held events of version 1.
//!
//! It is copied into a new file, which takes the old one's name only when it is complete. So an
//! upgrade that is interrupted starts again, and loses nothing.

use std::fs::{self, File};
use std::path::Path;

use rusqlite::Connection;
use wire::*;

use super::{complete, undated};
use crate::entry::{Subject, market_of};
use crate::extent::Extent;
use crate::filer::{Filer, keep_proof};
use crate::heads::{Heads, SAVING_ENTRIES};
use crate::progress::Progress;
use crate::row::Label;
use crate::writer::{connect, create};
use crate::{Blocks, Error, durable};

/// How many entries are copied in one transaction.
const BATCH_ENTRIES: u32 = 100_000;

pub(crate) fn from_format_1(
    old: Connection,
    path: &Path,
    deployment: &Deployment,
) -> Result<(), Error> {
    let draft = path.with_extension("upgrading");
    File::create(&draft)?;
    let mut new = connect(&draft)?;
    new.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;")?;
    create(&mut new, deployment)?;
    // Format 1 knew no ledger but the founders.
    let ledgers = deployment.ledger_ids().take(deployment.founders());
    let ledgers = ledgers.map(|ledger| progress(&old, ledger)).collect::<Result<_, _>>()?;
    copy_proofs(&old, &mut new)?;
    let extent = copy_entries(&old, &mut new)?;
    let batch = new.transaction()?;
    complete(&batch, ledgers, extent)?;
    batch.commit()?;
    new.close().map_err(|(_, error)| error)?;
    durable::sync(&draft)?;

    // This removes the old file's logs, which must never be applied to the new one. So they must
    // be gone from the disk before the new file takes the name.
    old.execute_batch("PRAGMA journal_mode = DELETE")?;
    old.close().map_err(|(_, error)| error)?;
    let folder = File::open(path.with_file_name("."))?;
    durable::sync_file(&folder)?;
    fs::rename(&draft, path)?;
    Ok(durable::sync_file(&folder)?)
}

fn progress(old: &Connection, ledger: LedgerId) -> Result<Progress, Error> {
    let cursor = "SELECT through FROM cursors WHERE ledger = ?";
    let through = old.query_row(cursor, [ledger.0], |row| row.get(0))?;
    let newest = "SELECT coalesce(max(stamp), 0) FROM entries WHERE ledger = ?";
    let stamp = Stamp(old.query_row(newest, [ledger.0], |row| row.get(0))?);
    let mut gaps = old.prepare("SELECT after, through FROM gaps WHERE ledger = ? ORDER BY 1")?;
    let gaps =
        gaps.query_map([ledger.0], |row| Ok(Blocks { after: row.get(0)?, through: row.get(1)? }))?;
    let gaps = gaps.map(|blocks| Ok(undated(blocks?, (through, stamp))));
    Ok(Progress {
        through,
        stamp,
        gaps: gaps.collect::<Result<_, Error>>()?,
        converted: Some(stamp),
        ..Progress::default()
    })
}

fn copy_proofs(old: &Connection, new: &mut Connection) -> Result<(), Error> {
    let batch = new.transaction()?;
    for row in old.prepare("SELECT id, body FROM proofs")?.query_map([], |row| row.try_into())? {
        let (id, body): (u64, Vec<u8>) = row?;
        let (proof, delivery) = decode(&body)?;
        keep_proof(&batch, id, &proof, &delivery)?;
    }
    Ok(batch.commit()?)
}

fn copy_entries(old: &Connection, new: &mut Connection) -> Result<Extent, Error> {
    let mut select = old.prepare(
        "SELECT id, subject, kind, ledger, block, stamp, body FROM entries
         WHERE id > ? ORDER BY id LIMIT ?",
    )?;
    let (mut heads, mut extent) = (Heads::default(), Extent::default());
    loop {
        let batch = new.transaction()?;
        let mut filer = Filer::new(&batch, &heads, 0);
        for row in select.query_map((heads.last, BATCH_ENTRIES), |row| row.try_into())? {
            let (id, subject, kind, ledger, block, stamp, body): (
                u64,
                Vec<u8>,
                _,
                _,
                _,
                _,
                Vec<u8>,
            ) = row?;
            let (subject, ledger, stamp) = (decode(&subject)?, LedgerId(ledger), Stamp(stamp));
            let event = match subject {
                Subject::Lien(_) => None,
                _ => Some(Event::from(decode::<v1::Event>(&body)?)),
            };
            let own = event.as_ref().filter(|_| matches!(subject, Subject::Account(_)));
            own.inspect(|event| filer.candles.add(stamp, event));
            let label =
                Label { subject, kind, ledger, block, stamp, market: own.and_then(market_of) };
            if filer.file(label, event.as_ref().map_or(body, encode))? != id {
                return Err(Error::Damaged(format!("the entry before {id} is missing")));
            }
        }
        let (moved, filed) = filer.finish()?;
        if filed.is_empty() {
            return Ok(extent);
        }
        extent.add(filed.clone());
        heads.advance(moved, filed);
        let mut saving = heads.start_saving();
        heads.save(&batch, &mut saving, SAVING_ENTRIES)?;
        heads.mark_saved(saving);
        batch.commit()?;
    }
}
