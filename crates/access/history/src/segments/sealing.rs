//! Seals segments while the writer goes on storing.
//!
//! Another thread builds the file, syncs it and reads it back. One transaction then adds it to the
//! catalog, and the file takes its name. Only after that are its rows deleted from the live file, a
//! few with each batch. So after a crash at any point, every row is in the one or the other.
//!
//! A commit that fails may still be in SQLite's log, and take effect at the next start. So its file
//! stays until a later commit has taken its place there.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use rusqlite::Connection;
use wire::{LedgerId, Stamp, encode};

use super::build::{Built, DRAFT, Plan, Sealing, build};
use super::folder::is_sound;
use super::series::Series;
use super::{CATALOG, Segment, Segments, unlisted};
use crate::entry::Subject;
use crate::orders::index::OrderNames;
use crate::row::Row;
use crate::writer::FORMAT;
use crate::{Error, History, durable};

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
    /// The number of the segment that was last read back.
    verified: u64,
    /// The proofs up to this one stay, since a segment with some of them could not be read back.
    proofs_kept: u64,
    /// Whether a segment in the catalog may not have its name on the disk yet.
    is_name_owed: bool,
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
        durable::create_folder(&segments.folder)?;
        durable::remove_if_there(&segments.folder.join(DRAFT))?;
        name_pending(segments)?;
        unlisted::set_aside(&segments.folder, segments.catalog.read().iter().map(Arc::as_ref))?;
        let (cancelled, deleted_through, verified, proofs_kept, is_name_owed) = Default::default();
        Ok(Self {
            stage: Stage::Idle,
            cancelled,
            deleted_through,
            verified,
            proofs_kept,
            is_name_owed,
        })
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
        self.name_if_owed(segments)?;
        let has_deleted = self.delete_some(database, segments)?;
        match std::mem::replace(&mut self.stage, Stage::Idle) {
            Stage::Idle => match plan(database, history, rule)? {
                Some(plan) => {
                    remove_uncommitted(database, segments)?;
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
                let number = built.segment.number;
                commit(database, segments, *built).inspect_err(|_| self.is_name_owed = true)?;
                self.verified = number;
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

    fn name_if_owed(&mut self, segments: &Segments) -> Result<(), Error> {
        if self.is_name_owed {
            name_pending(segments)?;
            durable::sync(&segments.folder)?;
            self.is_name_owed = false;
        }
        Ok(())
    }

    /// Deletes some entries of one segment, and says whether any were left. Those of a segment that
    /// is missing or damaged stay, and are looked at again after the next start.
    fn delete_some(
        &mut self,
        database: &mut Connection,
        segments: &Segments,
    ) -> Result<bool, Error> {
        let (after, sealed) = (self.deleted_through, segments.last_entry());
        if after == sealed {
            return Ok(false);
        }
        let staying =
            Subject::STAYING_LIVE.map(|it| format!("x'{:02x}'", encode(&it)[0])).join(", ");
        let rows = format!(
            "entries WHERE id > ?1 AND id <= ?2 AND substr(subject, 1, 1) NOT IN ({staying})"
        );
        let nth = format!("SELECT (SELECT id FROM {rows} ORDER BY id LIMIT 1 OFFSET ?3)");
        let nth = |last, n| {
            database.query_row(&nth, [after, last, n], |row| row.get::<_, Option<u64>>(0))
        };
        let Some(segment) = nth(sealed, 0)?.and_then(|first| segments.holding(first)) else {
            self.deleted_through = sealed;
            return Ok(true);
        };
        if let Err(error) = self.read_back(&segment, &segments.folder) {
            (self.deleted_through, self.proofs_kept) = (segment.last, segment.last_proof);
            return Err(error);
        }
        let through = nth(segment.last, DELETED_PER_STEP)?.map_or(segment.last, |next| next - 1);
        let batch = database.transaction()?;
        batch.execute(&format!("DELETE FROM {rows}"), [after, through])?;
        // The newest proof stays, since the next one is numbered from it.
        if through == segment.last {
            let proofs = [self.proofs_kept, segment.last_proof];
            batch.execute("DELETE FROM proofs WHERE id > ? AND id < ?", proofs)?;
        }
        batch.commit()?;
        self.deleted_through = through;
        Ok(true)
    }

    /// Requires a sound file of `segment` on the disk, unless it was dropped on purpose.
    fn read_back(&mut self, segment: &Segment, folder: &Path) -> Result<(), Error> {
        let file = match File::open(segment.path(folder)) {
            Err(_) if segment.tombstone(folder).exists() => return Ok(()),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                return Err(segment.damaged(error));
            }
            file => file.map_err(|error| segment.unreadable(error))?,
        };
        if self.verified != segment.number {
            durable::sync_file(&file).and_then(|()| durable::sync(folder))?;
            if !is_sound(&file, segment).map_err(|error| segment.unreadable(error))? {
                return Err(segment.damaged("it differs from its SHA-256"));
            }
            self.verified = segment.number;
        }
        Ok(())
    }
}

impl Drop for Sealer {
    fn drop(&mut self) {
        self.cancel();
    }
}

/// Names the pending files that the catalog has, and returns the others.
fn name_pending(segments: &Segments) -> Result<Vec<PathBuf>, Error> {
    let (folder, mut others) = (&segments.folder, vec![]);
    for file in fs::read_dir(folder)? {
        let path = file?.path();
        if path.extension().is_some_and(|it| it == "pending") {
            match segments.catalog.read().iter().rfind(|it| it.pending(folder) == path) {
                Some(segment) => fs::rename(path, segment.path(folder))?,
                None => others.push(path),
            }
        }
    }
    Ok(others)
}

/// Removes the pending files that the catalog lacks, once it is sure that it will never have them.
fn remove_uncommitted(database: &Connection, segments: &Segments) -> Result<(), Error> {
    let files = name_pending(segments)?;
    if !files.is_empty() {
        // This changes nothing, but SQLite writes and syncs it, over any commit that failed.
        database.pragma_update(None, "user_version", FORMAT)?;
    }
    Ok(files.into_iter().try_for_each(fs::remove_file)?)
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
    Ok(named.and_then(|()| durable::sync(folder))?)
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
