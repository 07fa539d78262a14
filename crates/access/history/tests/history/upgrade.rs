use rusqlite::{Connection, params};
use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::statements::{account, statement};

const FORMAT_1: &str = "PRAGMA journal_mode = WAL;
    CREATE TABLE about (deployment BLOB NOT NULL, heads_through INTEGER NOT NULL);
    CREATE TABLE cursors (ledger INTEGER PRIMARY KEY, through INTEGER NOT NULL);
    CREATE TABLE gaps (ledger INTEGER NOT NULL, after INTEGER NOT NULL, through INTEGER NOT NULL);
    CREATE TABLE entries (id INTEGER PRIMARY KEY, subject BLOB NOT NULL, kind INTEGER NOT NULL,
        previous INTEGER NOT NULL, previous_of_kind INTEGER NOT NULL, ledger INTEGER NOT NULL,
        block INTEGER NOT NULL, stamp INTEGER NOT NULL, body BLOB NOT NULL);
    CREATE TABLE heads (subject BLOB PRIMARY KEY, head BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE proofs (id INTEGER PRIMARY KEY, body BLOB NOT NULL);
    PRAGMA user_version = 1;
    INSERT INTO about VALUES (x'01010101010101010101010101010101', 0);
    INSERT INTO cursors VALUES (0, 7), (1, 3);
    INSERT INTO gaps VALUES (0, 1, 4);";

/// Ada's purchase of 2 at $100 for a fee of $1, which left `cash`.
fn fill_of_version_1(cash: &str) -> Vec<u8> {
    let (size, order) = (Size::whole(2), (MarketId(0), FillKind::Order, Some(OrderId(9)), false));
    let money = (Price::whole(100), usd("200"), usd("1"), usd("0"));
    encode(&(13u8, ADA, order, size, money, size, usd(cash)))
}

#[test]
fn a_history_of_format_1_opens_whole_after_a_crash_and_an_interrupted_upgrade() {
    let [running, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let old = Connection::open(running.path().join("history.sqlite")).unwrap();
    old.execute_batch(FORMAT_1).unwrap();
    for (id, block, cash) in [(1, 1, "-1"), (2, 5, "-9")] {
        let body = fill_of_version_1(cash);
        let row = params![id, encode(&(0u8, ADA)), id - 1, block, block * 1_000_000, body];
        old.execute("INSERT INTO entries VALUES (?1, ?2, 0, ?3, ?3, 0, ?4, ?5, ?6)", row).unwrap();
    }
    for name in ["history.sqlite", "history.sqlite-wal"] {
        std::fs::copy(running.path().join(name), crashed.path().join(name)).unwrap();
    }
    std::fs::write(crashed.path().join("history.upgrading"), "half a copy").unwrap();

    assert!(matches!(Writer::open(crashed.path(), &deployment(2)), Err(Error::OtherDeployment(_))));
    drop(Writer::open(crashed.path(), &deployment(1)).unwrap());
    let mut writer = Writer::open(crashed.path(), &deployment(1)).unwrap();
    writer.store(&[block(8, vec![fill(ADA, "0", "1", "-10")])]).unwrap();
    let expected = "\
1970-01-01T00:00:01.000000Z,1,fill,BTC,2,100,0,1,9,-1,-1
1970-01-01T00:00:05.000000Z,5,not_recorded,,,,,,,-7,-8
1970-01-01T00:00:05.000000Z,5,fill,BTC,2,100,0,1,9,-1,-9
1970-01-01T00:00:08.000000Z,8,fill,BTC,2,100,0,1,9,-1,-10
1970-01-01T00:00:08.000000Z,8,cash,,,,,,,,-10
1970-01-01T00:00:08.000000Z,8,balance,,,,,,,,-10
";
    assert_eq!(statement(&writer, 8, account("-10", "-10", vec![])).unwrap(), expected);
    let page = writer.history().account(ADA, Filter::default(), Paging::default()).unwrap();
    assert_eq!(page.items.iter().map(|entry| entry.id).collect::<Vec<_>>(), [3, 2, 1]);
    assert_eq!(page.coverage[FERROW.index()].through, 3);
}
