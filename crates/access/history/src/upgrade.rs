//! Upgrades a history of format 1, which had no checksums and held events of version 1.
//!
//! It is copied into a new file, which takes the old one's name only when it is complete. So an
//! upgrade that is interrupted starts again, and loses nothing. Entries keep their ids.

use std::fs::{self, File};
use std::path::Path;

use rusqlite::Connection;
use wire::*;

use crate::entry::{Subject, market_of};
use crate::filer::{Filer, keep_proof};
use crate::heads::{Heads, SAVING_ENTRIES};
use crate::progress::Progress;
use crate::row::Label;
use crate::writer::{connect, create};
use crate::{Blocks, Error};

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
    deployment.ledger_ids().try_for_each(|ledger| progress(&old, ledger)?.save(&new, ledger))?;
    copy_proofs(&old, &mut new)?;
    copy_entries(&old, &mut new)?;
    new.close().map_err(|(_, error)| error)?;
    File::open(&draft)?.sync_all()?;

    // This removes the old file's write-ahead log, which must never be applied to the new one.
    old.execute_batch("PRAGMA journal_mode = DELETE")?;
    old.close().map_err(|(_, error)| error)?;
    fs::rename(&draft, path)?;
    Ok(File::open(path.with_file_name("."))?.sync_all()?)
}

fn progress(old: &Connection, ledger: LedgerId) -> Result<Progress, Error> {
    let cursor = "SELECT through FROM cursors WHERE ledger = ?";
    let through = old.query_row(cursor, [ledger.0], |row| row.get(0))?;
    let newest = "SELECT coalesce(max(stamp), 0) FROM entries WHERE ledger = ?";
    let stamp = Stamp(old.query_row(newest, [ledger.0], |row| row.get(0))?);
    let mut gaps = old.prepare("SELECT after, through FROM gaps WHERE ledger = ? ORDER BY 1")?;
    let gaps =
        gaps.query_map([ledger.0], |row| Ok(Blocks { after: row.get(0)?, through: row.get(1)? }))?;
    // Format 1 did not record when its gaps were.
    let (gaps, gaps_end) = (gaps.collect::<Result<_, _>>()?, Stamp(u64::MAX));
    Ok(Progress { through, stamp, gaps, gaps_end, ..Progress::default() })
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

fn copy_entries(old: &Connection, new: &mut Connection) -> Result<(), Error> {
    let mut select = old.prepare(
        "SELECT id, subject, kind, ledger, block, stamp, body FROM entries
         WHERE id > ? ORDER BY id LIMIT ?",
    )?;
    let mut heads = Heads::default();
    loop {
        let batch = new.transaction()?;
        let mut filer = Filer::new(&batch, &heads);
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
        let (moved, last) = filer.finish()?;
        if last == heads.last {
            return Ok(());
        }
        heads.advance(moved, last);
        heads.mark_saved(heads.save(&batch, &mut heads.start_saving(), SAVING_ENTRIES)?);
        batch.commit()?;
    }
}
