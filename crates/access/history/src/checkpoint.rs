//! Folds SQLite's write-ahead log into the database on another thread, since that waits for the disk.

use std::path::PathBuf;
use std::thread::JoinHandle;

use rusqlite::Connection;

use crate::Error;

/// A checkpoint starts once this many pages wait, which is 64 MiB.
const WAITING_PAGES: u64 = 4_096;
/// The log starts again only if a checkpoint leaves nothing in it. So past this length, checkpoints
/// follow each other until few pages wait, and the writer folds those in. Past twice it, it folds in all.
const LOG_PAGES: u64 = 4 * WAITING_PAGES;
const FEW_PAGES: u64 = WAITING_PAGES / 8;

pub(crate) struct Checkpointer {
    path: PathBuf,
    running: Option<JoinHandle<Result<(), Error>>>,
}

impl Checkpointer {
    pub fn new(path: PathBuf) -> Self {
        Self { path, running: None }
    }

    /// Call this between transactions.
    pub fn advance(&mut self, database: &Connection) -> Result<(), Error> {
        let mut lengths = database.prepare_cached("PRAGMA wal_checkpoint(NOOP)")?;
        let (_, pages, folded): (bool, u64, u64) = lengths.query_row([], |row| row.try_into())?;
        let (waiting, is_long, is_full) =
            (pages - folded, pages >= LOG_PAGES, pages >= 2 * LOG_PAGES);
        if let Some(ended) = self.running.take_if(|it| it.is_finished() || is_full) {
            ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        if self.running.is_some() {
            return Ok(());
        }
        if is_full || (is_long && waiting <= FEW_PAGES) {
            checkpoint(database)?;
        } else if is_long || waiting >= WAITING_PAGES {
            let database = Connection::open(&self.path)?;
            self.running = Some(std::thread::spawn(move || checkpoint(&database)));
        }
        Ok(())
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        // If it failed, its pages are still in the log.
        _ = self.running.take().map(JoinHandle::join);
    }
}

fn checkpoint(database: &Connection) -> Result<(), Error> {
    Ok(database.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?)
}
