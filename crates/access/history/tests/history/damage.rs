use std::fs;

use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::open;
use crate::statements::{account, statement};

/// The first page, which has SQLite's header and the schema.
const SCHEMA_BYTES: usize = 16 << 10;

#[test]
fn no_flipped_bit_changes_a_statement() {
    let (folder, mut writer) = open();
    let blocks = [(1, "-1"), (4, "-9"), (5, "-10")];
    writer.store(&blocks.map(|(at, cash)| block(at, vec![fill(ADA, "0", "1", cash)]))).unwrap();
    writer.save().unwrap();
    let read = |writer: &Writer| statement(writer, 5, account("-10", "-10", vec![]));
    let right = read(&writer).unwrap();
    drop(writer);

    let path = folder.path().join("history.sqlite");
    rusqlite::Connection::open(&path)
        .unwrap()
        .execute_batch("PRAGMA journal_mode = DELETE")
        .unwrap();
    let (sound, mut refused) = (fs::read(&path).unwrap(), 0);
    // Most of each page is zeros, which nothing reads.
    let used = |at: &usize| sound[at - 8..*at].iter().any(|byte| *byte != 0);
    for at in (8..sound.len()).filter(used) {
        let (copy, mut damaged) = (tempfile::tempdir().unwrap(), sound.clone());
        damaged[at] ^= 1 << (at % 8);
        fs::write(copy.path().join("history.sqlite"), damaged).unwrap();
        match Writer::open(copy.path(), &deployment(1)).and_then(|writer| read(&writer)) {
            Ok(text) => assert_eq!(text, right, "byte {at}"),
            Err(_) => refused += usize::from(at >= SCHEMA_BYTES),
        }
    }
    assert!(refused > 500, "only {refused} flips struck any data");
}

#[test]
fn a_damaged_entry_is_named_and_other_traders_are_still_served() {
    let (folder, mut writer) = open();
    writer.store(&[block(1, vec![fill(ADA, "0", "1", "-1"), fill(BOB, "0", "1", "-1")])]).unwrap();
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    database.execute("UPDATE entries SET stamp = stamp + 1 WHERE id = 1", []).unwrap();
    let page = |account| writer.history().account(account, Filter::default(), Paging::default());
    assert!(matches!(page(ADA), Err(Error::Damaged(why)) if why == "entry 1 fails its checksum"));
    assert_eq!(page(BOB).unwrap().items[0].stamp, Stamp(1_000_000));
}

#[test]
fn a_history_does_not_open_with_a_file_that_lacks_one_of_its_ledgers() {
    let folder = tempfile::tempdir().unwrap();
    drop(Writer::open(folder.path(), &deployment(2)).unwrap());
    let mut older = deployment(2);
    older.ledgers.pop();
    let error = Writer::open(folder.path(), &older).err().unwrap().to_string();
    assert!(error.contains("ledger 1") && error.contains("operator refresh"), "{error}");
    assert!(Writer::open(folder.path(), &deployment(2)).is_ok());
}
