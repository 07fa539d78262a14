//! Folds SQLite's write-ahead log into the database on another thread, since that waits for the disk.

use std::io;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::RwLock;
use rusqlite::Connection;

use crate::Error;

/// A checkpoint starts once this many pages wait, which is 64 MiB.
pub(crate) const WAITING_PAGES: u64 = 4_096;
/// The log starts again only if a checkpoint leaves nothing in it. So past this many times that
/// length, checkpoints follow each other until few pages wait, and the writer folds those in.
const LONG_TIMES: u64 = 4;
/// Past this many times, the writer folds in all. That leaves room for a batch within 512 MiB.
const FULL_TIMES: u64 = 6;
const FEW_ONE_IN: u64 = 8;

pub(crate) struct Checkpointer {
    path: PathBuf,
    waiting_pages: u64,
    running: Option<JoinHandle<Result<(), Error>>>,
    /// Measures the room that is left on a file's disk.
    pub free_bytes: fn(&Path) -> io::Result<u64>,
}

impl Checkpointer {
    pub fn new(path: PathBuf, waiting_pages: u64) -> Self {
        Self { path, waiting_pages, running: None, free_bytes }
    }

    /// Empties the log once it is half as long as the disk's free space, since folding it in may take
    /// its length again. Call this before a write, which reports a disk that stays full.
    pub fn make_room(&mut self, database: &Connection, reading: &RwLock<()>) {
        if self.is_short_of_room().unwrap_or(false) {
            _ = self.truncate(database, reading);
        }
    }

    fn is_short_of_room(&self) -> io::Result<bool> {
        let log = self.path.with_extension("sqlite-wal");
        Ok(log.metadata()?.len() > (self.free_bytes)(&log)? / 2)
    }

    fn truncate(&mut self, database: &Connection, reading: &RwLock<()>) -> Result<(), Error> {
        self.fold_all(database, reading)?;
        // A backup may be reading, and this must not wait for it.
        let impatient = Connection::open(&self.path)?;
        impatient.busy_timeout(Duration::ZERO)?;
        let _alone = reading.write();
        Ok(impatient.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    /// Call this between transactions. Each read shares `reading` while it runs.
    pub fn advance(&mut self, database: &Connection, reading: &RwLock<()>) -> Result<(), Error> {
        let mut lengths = database.prepare_cached("PRAGMA wal_checkpoint(NOOP)")?;
        let (_, pages, folded): (bool, u64, u64) = lengths.query_row([], |row| row.try_into())?;
        let waiting = pages - folded;
        let [is_long, is_full] =
            [LONG_TIMES, FULL_TIMES].map(|it| pages >= it * self.waiting_pages);
        if is_full {
            return self.fold_all(database, reading);
        }
        self.running.take_if(|it| it.is_finished()).map_or(Ok(()), join)?;
        if self.running.is_some() {
            return Ok(());
        }
        if is_long && waiting <= self.waiting_pages / FEW_ONE_IN {
            checkpoint(database)?;
        } else if is_long || waiting >= self.waiting_pages {
            let database = Connection::open(&self.path)?;
            self.running = Some(std::thread::spawn(move || checkpoint(&database)));
        }
        Ok(())
    }

    /// Folds in the whole log, and waits for that.
    pub fn fold_all(&mut self, database: &Connection, reading: &RwLock<()>) -> Result<(), Error> {
        self.running.take().map_or(Ok(()), join)?;
        checkpoint(database)?;
        // A read keeps its part of the log from being folded in, and reads may always overlap.
        let _alone = reading.write();
        checkpoint(database)
    }
}

pub(crate) fn free_bytes(file: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(file)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn join(thread: JoinHandle<Result<(), Error>>) -> Result<(), Error> {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn reads_that_always_overlap_do_not_let_the_log_grow() {
        let folder = tempfile::tempdir().unwrap();
        let (path, reading) = (folder.path().join("file"), RwLock::new(()));
        let database = crate::writer::connect(&path).unwrap();
        database.execute_batch("PRAGMA synchronous = OFF; CREATE TABLE rows (body BLOB)").unwrap();
        let mut checkpointer = Checkpointer::new(path.clone(), 8);
        std::thread::scope(|scope| {
            // Each read lasts until the next has begun, or is plainly being held back.
            let mut last_read = None;
            for _ in 0..40 {
                let ((begun, has_begun), (running, end)) = (mpsc::channel(), mpsc::channel::<()>());
                let (path, reading) = (&path, &reading);
                scope.spawn(move || {
                    let (_running, reader) = (reading.read(), Connection::open(path).unwrap());
                    reader.execute_batch("BEGIN; SELECT count(*) FROM rows").unwrap();
                    begun.send(()).unwrap();
                    _ = end.recv_timeout(Duration::from_millis(300));
                });
                has_begun.recv().unwrap();
                last_read.replace(running);
                database.execute("INSERT INTO rows VALUES (zeroblob(100000))", []).unwrap();
                checkpointer.advance(&database, reading).unwrap();
            }
        });
        let pages = path.with_file_name("file-wal").metadata().unwrap().len() >> 14;
        assert!(pages <= 8 * 8, "{pages}");
    }
}
