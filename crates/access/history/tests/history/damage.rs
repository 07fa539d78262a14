use std::fs;

use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::open;
use crate::statements::{account, statement, text};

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

/// Every row of these tables is looked up by a key that may well be absent.
#[test]
fn no_flipped_bit_and_no_lost_row_hides_a_receipt_an_order_a_candle_a_mark_or_a_fee() {
    let (folder, mut writer) = open();
    let [maker, taker, waiting] = [1, 2, 3].map(|id| TestOrder::new(ADA, id, 1));
    let made = maker.rests().and(maker.fills(1)).and(maker.left(0, OrderChange::Filled));
    writer.store(&[made.and(taker.takes(1)).in_block(1), drops(1, &[7, 8])]).unwrap();
    writer.save().unwrap();
    let markets = vec![MarketPrice { market: MarketId(0), price: Price::whole(101) }];
    let marked =
        block(3, vec![Event::Prices { markets, assets: vec![] }, fill(BOB, "0", "0", "0")]);
    writer.store(&[waiting.rests().in_block(2), marked, block(4, vec![]), drops(2, &[8])]).unwrap();
    let read = |writer: Writer| -> Result<String, Error> {
        let (history, all, page) = (writer.history(), Period::default(), Paging::default());
        let liens = [7, 8].map(|serial| LienId { serial, ..LIEN });
        let receipts = history.receipts_of(&liens.into(), page)?.items;
        let proofs = receipts.iter().map(|it| history.excerpt(it.id));
        let orders = [maker, taker, waiting].map(|it| history.order(ADA, it.client_id()));
        let candles = ["1m", "1h"].map(|length| {
            let interval = Interval::new(length.parse().unwrap()).unwrap();
            history.candles(MarketId(0), interval, all, page)
        });
        Ok(format!(
            "{receipts:?} {:?} {:?} {:?} {} {}",
            proofs.collect::<Result<Vec<_>, _>>()?,
            orders.into_iter().collect::<Result<Vec<_>, _>>()?,
            candles.into_iter().collect::<Result<Vec<_>, _>>()?,
            text(history.statement(BOB, seconds(1, 4), None))?,
            text(history.statement(Key::FUND, seconds(1, 2), None))?
        ))
    };
    let right = read(writer).unwrap();
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    database.execute_batch("PRAGMA journal_mode = DELETE").unwrap();
    let sound = fs::read(folder.path().join("history.sqlite")).unwrap();
    let is_refused = |bytes: &[u8], change: &str| {
        let copy = tempfile::tempdir().unwrap();
        let path = copy.path().join("history.sqlite");
        fs::write(&path, bytes).unwrap();
        if change.starts_with("DELETE") {
            rusqlite::Connection::open(path).unwrap().execute_batch(change).unwrap();
        }
        let read = Writer::open(copy.path(), &deployment(1)).and_then(read);
        read.inspect(|text| assert_eq!(*text, right, "{change}")).is_err()
    };
    let keyed = [
        ("heads", "subject"),
        ("lien_heads", "liens"),
        ("order_names", "bucket"),
        ("candles", "place"),
        ("fees", "block"),
        ("marks", "block"),
    ];
    let numbered = ["entries", "order_log", "proofs", "ledgers"].map(|table| (table, "rowid"));
    for (table, key) in keyed.into_iter().chain(numbered) {
        let rows = database.query_row(&format!("SELECT count(*) FROM {table}"), [], |it| it.get(0));
        let refused = (0..rows.unwrap()).filter(|row: &u32| {
            let lost = format!("SELECT {key} FROM {table} ORDER BY 1 LIMIT 1 OFFSET {row}");
            is_refused(&sound, &format!("DELETE FROM {table} WHERE {key} = ({lost})"))
        });
        assert!(refused.count() > 0, "{table}");
    }
    // The header of each page, and one byte in seven of what it holds.
    let is_struck =
        |at: &usize| at % SCHEMA_BYTES < 16 || (at.is_multiple_of(7) && sound[*at] != 0);
    for at in (SCHEMA_BYTES..sound.len()).filter(is_struck) {
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << (at % 3);
        is_refused(&damaged, &format!("byte {at}"));
    }
}

/// A lien whose head cannot be found looks new, so its next receipt would start a second list.
#[test]
fn no_flipped_bit_in_a_liens_head_hides_a_receipt_before_or_after_its_next_one() {
    let (folder, mut writer) = open();
    writer.store(&[drops(1, &[7]), drops(2, &[7])]).unwrap();
    writer.save().unwrap();
    drop(writer);
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    database.execute_batch("PRAGMA journal_mode = DELETE").unwrap();
    let root = "SELECT rootpage FROM sqlite_master WHERE name = 'lien_heads'";
    let root: u32 = database.query_row(root, [], |it| it.get(0)).unwrap();
    let start = (root as usize - 1) * SCHEMA_BYTES;
    let sound = fs::read(folder.path().join("history.sqlite")).unwrap();

    let has_all_receipts = |bytes: &[u8], change: &str| -> Result<(), Error> {
        let copy = tempfile::tempdir().unwrap();
        fs::write(copy.path().join("history.sqlite"), bytes).unwrap();
        let mut writer = Writer::open(copy.path(), &deployment(1))?;
        let liens = [LienId { serial: 7, ..LIEN }].into();
        let receipts = |writer: &Writer| writer.history().receipts_of(&liens, Paging::default());
        assert_eq!(receipts(&writer)?.items.len(), 2, "{change}");
        writer.store(&[drops(3, &[7])])?;
        assert_eq!(receipts(&writer)?.items.len(), 3, "{change}");
        Ok(())
    };
    has_all_receipts(&sound, "none").unwrap();
    let is_used = |at: &usize| sound[at - 8..].iter().take(16).any(|byte| *byte != 0);
    let mut refused = 0;
    for at in (start..start + SCHEMA_BYTES).filter(is_used) {
        for bit in 0..8 {
            let mut damaged = sound.clone();
            damaged[at] ^= 1 << bit;
            let change = format!("bit {bit} of byte {at}");
            refused += usize::from(has_all_receipts(&damaged, &change).is_err());
        }
    }
    assert!(refused > 100, "only {refused} flips struck the head");
}

#[test]
fn a_segment_that_cannot_be_opened_is_not_reported_as_damaged() {
    let (folder, writer, _) = crate::segments::sealed();
    let file = &crate::segments::files(&folder)[0];
    // A link to itself fails to open even for root, as a file with no permission does for others.
    fs::remove_file(file).unwrap();
    std::os::unix::fs::symlink(file, file).unwrap();
    let lines = writer.history().statement(ADA, crate::traffic::blocks(0, 20), None);
    let error = text(lines).unwrap_err();
    assert!(matches!(error, Error::SegmentUnreadable { .. }) && !error.is_damage(), "{error}");
}
