//! Seals segments while the writer goes on storing.
//!
//! Another thread builds the file, syncs it and reads it back. One transaction then adds it to the
//! catalog, and the file takes its name. Only after that are its rows deleted from the live file, a
//! few with each batch. So after a crash at any point, every row is in the one or the other.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use rusqlite::Connection;
use wire::{LedgerId, Stamp, encode};

use super::build::{Built, DRAFT, Plan, Sealing, build};
use super::series::Series;
use super::{CATALOG, Segment, Segments, sync_folder};
use crate::entry::Subject;
use crate::orders::index::OrderNames;
use crate::row::Row;
use crate::{Error, History};

/// Deleting this many takes about 40 ms, and outpaces the entries of a crash at full load.
const DELETED_PER_STEP: u64 = 16_384;
/// What an entry takes of the live file, with some to spare.
const LIVE_BYTES_PER_ENTRY: u64 = 512;
/// Less free space than this is not worth giving back.
const FREE_BYTES_MIN: u64 = 16 << 20;

pub(crate) struct Sealer {
    stage: Stage,
    cancelled: Arc<AtomicBool>,
    /// No sealed entry up to this one is left to delete.
    deleted_through: u64,
}

enum Stage {
    Idle,
    Building(JoinHandle<Result<Built, Error>>),
    Built(Box<Built>),
}

/// What a step left to do.
#[derive(PartialEq)]
pub(crate) enum Left {
    Nothing,
    /// The heads must be saved before a segment can be committed, or a restart would need its rows.
    Heads,
    /// The live file has been rewritten, and gets shorter once its log is folded in.
    Checkpoint,
    More,
}

impl Sealer {
    /// Finishes or discards what a crash left in the folder.
    pub fn recover(segments: &Segments) -> Result<Self, Error> {
        fs::create_dir_all(&segments.folder)?;
        sync_folder(&segments.folder.with_file_name("."))?;
        tidy(segments)?;
        Ok(Self { stage: Stage::Idle, cancelled: Arc::default(), deleted_through: 0 })
    }

    /// Does a little of what is due. With `wait`, it waits for a file that is being built.
    pub fn step(
        &mut self,
        database: &mut Connection,
        history: &History,
        rule: Sealing,
        wait: bool,
    ) -> Result<Left, Error> {
        let segments = history.segments();
        let has_deleted = self.delete_some(database, segments)?;
        match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Idle => match plan(database, history, rule)? {
                Some(plan) => {
                    tidy(segments)?;
                    let (history, cancelled) = (history.clone(), self.cancelled.clone());
                    let thread = std::thread::Builder::new().name("sealing".into());
                    self.stage = Stage::Building(thread.spawn(move || {
                        let draft = history.segments().folder.join(DRAFT);
                        build(&history, &plan, &cancelled)
                            .inspect_err(|_| _ = fs::remove_file(draft))
                    })?);
                }
                None if has_deleted && self.deleted_through == segments.last_entry() => {
                    if shrink(database, segments)? {
                        return Ok(Left::Checkpoint);
                    }
                }
                None if has_deleted => {}
                None => return Ok(Left::Nothing),
            },
            Stage::Building(thread) if wait || thread.is_finished() => {
                let built = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                self.stage = Stage::Built(Box::new(built?));
            }
            Stage::Built(built) if history.index().read().heads.saved >= built.segment.last => {
                commit(database, segments, *built)?;
            }
            stage => self.stage = stage,
        }
        let saved = history.index().read().heads.saved;
        let awaits_heads = matches!(&self.stage, Stage::Built(it) if saved < it.segment.last);
        Ok(if awaits_heads { Left::Heads } else { Left::More })
    }

    /// Gives up the segment that is being built, since a restore may change what it has read.
    pub fn cancel(&mut self) {
        std::mem::take(&mut self.cancelled).store(true, Ordering::Relaxed);
        if let Stage::Building(thread) = std::mem::replace(&mut self.stage, Stage::Idle) {
            _ = thread.join();
        }
    }

    /// Deletes some sealed entries, and says whether any were left.
    fn delete_some(
        &mut self,
        database: &mut Connection,
        segments: &Segments,
    ) -> Result<bool, Error> {
        let (after, sealed) = (self.deleted_through, segments.last_entry());
        if after == sealed {
            return Ok(false);
        }
        let batch = database.transaction()?;
        let step = "SELECT coalesce((SELECT id FROM entries WHERE id > ?1 AND id <= ?2
            ORDER BY id LIMIT 1 OFFSET ?3), ?2)";
        let through = batch.query_row(step, [after, sealed, DELETED_PER_STEP], |row| row.get(0))?;
        let staying =
            Subject::STAYING_LIVE.map(|it| format!("x'{:02x}'", encode(&it)[0])).join(", ");
        let delete = format!(
            "DELETE FROM entries WHERE id > ? AND id <= ? AND substr(subject, 1, 1) NOT IN ({staying})"
        );
        batch.execute(&delete, [after, through])?;
        // The newest proof stays, since the next one is numbered from it.
        if through == sealed {
            let last_proof = segments.newest().map_or(0, |it| it.last_proof);
            batch.execute("DELETE FROM proofs WHERE id < ?", [last_proof])?;
        }
        batch.commit()?;
        self.deleted_through = through;
        Ok(true)
    }
}

impl Drop for Sealer {
    fn drop(&mut self) {
        self.cancel();
    }
}

/// Names the newest segment's file if it is still pending, and removes other drafts.
fn tidy(segments: &Segments) -> Result<(), Error> {
    let (folder, newest) = (&segments.folder, segments.newest());
    for file in fs::read_dir(folder)? {
        let path = file?.path();
        match &newest {
            Some(newest) if path == newest.pending(folder) => {
                fs::rename(path, newest.path(folder))?
            }
            _ if path.ends_with(DRAFT) || path.extension().is_some_and(|it| it == "pending") => {
                fs::remove_file(path)?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// The next segment, if one is due.
fn plan(database: &Connection, history: &History, rule: Sealing) -> Result<Option<Plan>, Error> {
    let (index, previous) =
        (history.index().read(), history.segments().newest().unwrap_or_default());
    let Some(first) = index.extent.ids_after(previous.last).next() else { return Ok(None) };
    let opened = Row::get(database, first)?.label.stamp.max(previous.until);
    let deadline = Stamp(opened.0 - opened.0 % rule.every.0).after(rule.every);
    let is_due = index.ledgers[LedgerId::VENUE.index()].stamp >= deadline
        || index.extent.count_after(previous.last) >= rule.entries;
    Ok(is_due.then(|| Plan {
        previous: Segment::clone(&previous),
        extent: index.extent.clone(),
        ledgers: index.ledgers.clone(),
        deadline,
        entries_max: rule.entries,
    }))
}

fn commit(database: &mut Connection, segments: &Segments, built: Built) -> Result<(), Error> {
    let (Built { segment, series_through }, folder) = (built, &segments.folder);
    let batch = database.transaction()?;
    CATALOG.put(&batch, &segment.number.to_be_bytes(), &segment)?;
    OrderNames::forget_through(&batch, segment.last)?;
    for (series, last) in Series::ALL.into_iter().zip(series_through) {
        last.map_or(Ok(()), |last| series.trim(&batch, last))?;
    }
    // A reader that misses a row in the live file asks the catalog next, and must find it there.
    let mut catalog = segments.catalog.write();
    batch.commit()?;
    let named = fs::rename(segment.pending(folder), segment.path(folder));
    catalog.push(Arc::new(segment));
    drop(catalog);
    Ok(named.and_then(|()| sync_folder(folder))?)
}

/// Gives back the live file's free space, if that is most of it and far more than a segment's worth,
/// as it is once an earlier release's file has been sealed. Otherwise new rows soon fill it. Says
/// whether it did.
fn shrink(database: &Connection, segments: &Segments) -> Result<bool, Error> {
    let number = |name| database.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
    let (page, pages, free) =
        (number("page_size")?, number("page_count")?, number("freelist_count")?);
    let reused = segments.newest().map_or(0, |it| it.entries * LIVE_BYTES_PER_ENTRY);
    let is_worth_it = free > pages / 4 * 3 && free * page > 2 * reused + FREE_BYTES_MIN;
    if is_worth_it {
        database.execute_batch("VACUUM")?;
    }
    Ok(is_worth_it)
}
