//! Reads a whole live file, to find any row that a start, a sealing or a query would find damaged or missing.

use rusqlite::Connection;
use wire::{Message, decode};

use crate::Error;
use crate::candles::{CANDLES, MARK_CANDLES};
use crate::entry::Subject;
use crate::fees::FEES;
use crate::filter::Run;
use crate::heads::{HEADS, Head};
use crate::lien_heads::LIEN_HEADS;
use crate::liquidations::OMITTED;
use crate::marks::MARKS;
use crate::orders::index::ORDER_NAMES;
use crate::receipts::stored_proof;
use crate::row::Row;
use crate::segments::read_catalog;
use crate::writer::recover;

pub(crate) fn check(snapshot: &Connection) -> Result<(), Error> {
    let verdict: String = snapshot.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if verdict != "ok" {
        return Err(Error::Damaged(verdict));
    }
    let extent = recover(snapshot)?.0.extent;
    let sealed = read_catalog(snapshot)?.pop().unwrap_or_default();
    let mut chains = vec![LIEN_HEADS, ORDER_NAMES, CANDLES, FEES, OMITTED];
    // A start adds these to a file that lacks them.
    if snapshot.table_exists(None, MARKS.table)? {
        chains.extend([MARKS, MARK_CANDLES]);
    }
    chains.into_iter().try_for_each(|it| it.check(snapshot))?;
    for head in HEADS.from::<Head>(snapshot, &[0])? {
        let (subject, head) = head?;
        check_links(snapshot, decode(&subject)?, head.newest(None), head.milestone())?;
    }
    each_id(snapshot, "runs", |id| check_run(snapshot, Run::ending_at(snapshot, id)?.previous))?;

    let (mut unsealed, mut last_proof) =
        (extent.ids_after(sealed.last).peekable(), sealed.last_proof);
    each_id(snapshot, "entries", |id| {
        let Row { label, links, body, .. } = Row::get(snapshot, id)?;
        unsealed.next_if_eq(&id);
        if label.subject.is_lien() {
            last_proof = last_proof.max(decode::<(u64, u64, Message)>(&body)?.0);
        }
        check_links(snapshot, label.subject, links.previous, links.milestone)
    })?;
    if let Some(id) = unsealed.next() {
        return Err(Row::missing(id));
    }
    each_id(snapshot, "proofs", |id| stored_proof(snapshot, id).map(drop))?;
    // The newest sealed proof stays, since the next one is numbered from it.
    for id in sealed.last_proof.max(1)..=last_proof {
        stored_proof(snapshot, id)?
            .ok_or_else(|| Error::Damaged(format!("proof {id} is missing")))?;
    }
    Ok(())
}

/// Requires what a head or an entry points at, unless that belongs in a segment.
fn check_links(
    snapshot: &Connection,
    list: Subject,
    entry: u64,
    milestone: u64,
) -> Result<(), Error> {
    if list.stays_live() && entry != 0 {
        Row::get(snapshot, entry)?;
    }
    check_run(snapshot, milestone)
}

fn check_run(snapshot: &Connection, milestone: u64) -> Result<(), Error> {
    if milestone == 0 { Ok(()) } else { Run::ending_at(snapshot, milestone).map(drop) }
}

fn each_id(
    snapshot: &Connection,
    table: &str,
    mut visit: impl FnMut(u64) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut select = snapshot.prepare(&format!("SELECT id FROM {table} ORDER BY id"))?;
    select.query_map([], |row| row.get(0))?.try_for_each(|id| visit(id?))
}
