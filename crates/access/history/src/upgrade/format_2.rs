//! Upgrades a history of format 2, in which a damaged key could hide its row.
//!
//! One transaction does it all, in place, and checks each row that it copies.

use rusqlite::{Connection, params};
use wire::*;

use super::{complete, subject_of, undated};
use crate::candles::{CANDLES, Place};
use crate::extent::Extent;
use crate::heads::Head;
use crate::orders::index::{Name, ORDER_NAMES, bucket_key};
use crate::progress::{Progress, Undone};
use crate::seal::{seal, unseal};
use crate::writer::create_tables;
use crate::{Blocks, Candle, Error};

const REPLACED: [&str; 4] = ["about", "heads", "order_names", "candles"];

pub(crate) fn from_format_2(
    database: &mut Connection,
    deployment: &Deployment,
) -> Result<(), Error> {
    let batch = database.transaction()?;
    for table in REPLACED {
        batch.execute_batch(&format!("ALTER TABLE {table} RENAME TO old_{table}"))?;
    }
    create_tables(&batch, deployment)?;
    let saved_through = copy_heads(&batch)?;
    copy_order_names(&batch)?;
    copy_candles(&batch)?;
    batch.execute("UPDATE about SET sealed_saved = ?", params![seal(&(), &saved_through)])?;
    for table in REPLACED {
        batch.execute_batch(&format!("DROP TABLE old_{table}"))?;
    }

    let number = |select| batch.query_row(select, [], |row| row.get::<_, u64>(0));
    let mut extent = Extent::default();
    extent.add(1..=number("SELECT coalesce(max(id), 0) FROM entries")?.max(saved_through));
    extent.order_log_end = number("SELECT coalesce(max(id) + 1, 0) FROM order_log")?;
    let ledgers = (0..number("SELECT count(*) FROM ledgers")?.max(1) as u16).map(LedgerId);
    let ledgers: Vec<_> =
        ledgers.map(|ledger| progress(&batch, ledger)).collect::<Result<_, _>>()?;
    complete(&batch, ledgers, extent)?;
    Ok(batch.commit()?)
}

fn progress(batch: &Connection, ledger: LedgerId) -> Result<Progress, Error> {
    type Stored = (u64, Stamp, Vec<Blocks>, Stamp, Vec<Restore>, Vec<Undone>, Option<Stamp>);
    let (through, stamp, gaps, gaps_end, restores, undone, orders_missed): Stored =
        Progress::read(batch, ledger)?;
    let end = (through, stamp.min(Stamp(gaps_end.0.saturating_sub(1))));
    let gaps = gaps.into_iter().map(|blocks| undated(blocks, end)).collect();
    let stored = Progress { through, stamp, gaps, restores, undone, ..Progress::default() };
    Ok(Progress { orders_missed, converted: Some(stamp), ..stored })
}

/// Returns the last entry that they all take in.
fn copy_heads(batch: &Connection) -> Result<u64, Error> {
    let sealed: Vec<u8> =
        batch.query_row("SELECT sealed_saved FROM old_about", [], |row| row.get(0))?;
    let (through, counted): (u64, u64) = unseal("the index's position", &(), &sealed)?;
    let mut count = 0;
    for row in batch.prepare("SELECT * FROM old_heads")?.query_map([], |row| row.try_into())? {
        let (key, sealed): (Vec<u8>, Vec<u8>) = row?;
        let subject = subject_of(&key)?;
        unseal::<Head>("a list's head", &subject, &sealed)?.store(batch, subject)?;
        count += u64::from(!subject.is_lien());
    }
    match count == counted {
        true => Ok(through),
        false => Err(Error::Damaged("a list's head is missing".into())),
    }
}

fn copy_order_names(batch: &Connection) -> Result<(), Error> {
    let mut select = batch.prepare("SELECT * FROM old_order_names")?;
    for row in select.query_map([], |row| row.try_into())? {
        let (generation, bucket, sealed): (u64, u64, Vec<u8>) = row?;
        let names: Vec<Name> = unseal("the index of orders", &(generation, bucket), &sealed)?;
        ORDER_NAMES.put(batch, &bucket_key(generation, bucket), &names)?;
    }
    Ok(())
}

fn copy_candles(batch: &Connection) -> Result<(), Error> {
    for row in batch.prepare("SELECT * FROM old_candles")?.query_map([], |row| row.try_into())? {
        let (length, start, market, sealed): (_, _, _, Vec<u8>) = row?;
        let place = Place { length, start: Stamp(start), market: MarketId(market) };
        CANDLES.put(batch, &place.key(), &unseal::<Candle>("a candle", &place, &sealed)?)?;
    }
    Ok(())
}
