//! The history, fed with made-up records.

mod fixture;
mod lists;
mod statements;

use tempfile::TempDir;
use tidewater_history::Writer;

fn open() -> (TempDir, Writer) {
    let folder = tempfile::tempdir().unwrap();
    let writer = Writer::open(folder.path(), &fixture::deployment(1)).unwrap();
    (folder, writer)
}
