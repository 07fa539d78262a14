//! The history, fed with made-up records.

mod absent;
mod collateral;
mod copies;
mod daily;
mod damage;
mod fixture;
mod folders;
mod lists;
mod markets;
mod mishaps;
mod old_backups;
mod orders;
mod receipts;
mod restores;
mod segments;
mod statements;
mod traced;
mod traffic;
mod upgrade;
mod valuations;

use tempfile::TempDir;
use tidewater_history::Writer;

fn open() -> (TempDir, Writer) {
    let folder = tempfile::tempdir().unwrap();
    let writer = Writer::open(folder.path(), &fixture::deployment(1)).unwrap();
    (folder, writer)
}
