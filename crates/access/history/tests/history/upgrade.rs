use std::process::Command;

use rusqlite::{Connection, params};
use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::statements::{account, statement, text};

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

fn add_fills_around_the_gap(old: &Connection) {
    for (id, block, cash) in [(1, 1, "-1"), (2, 5, "-9")] {
        let body = fill_of_version_1(cash);
        let row = params![id, encode(&(0u8, ADA)), id - 1, block, block * 1_000_000, body];
        old.execute("INSERT INTO entries VALUES (?1, ?2, 0, ?3, ?3, 0, ?4, ?5, ?6)", row).unwrap();
    }
}

#[test]
fn a_history_of_format_1_opens_whole_after_a_crash_and_an_interrupted_upgrade() {
    let [running, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let old = Connection::open(running.path().join("history.sqlite")).unwrap();
    old.execute_batch(FORMAT_1).unwrap();
    add_fills_around_the_gap(&old);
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
    assert_eq!(page.items.iter().map(|entry| entry.id).collect::<Vec<_>>(), [6, 2, 1]);
    assert_eq!(page.coverage[FERROW.index()].through, 3);
}

fn empty_of_format_1() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    Connection::open(folder.path().join("history.sqlite"))
        .unwrap()
        .execute_batch(FORMAT_1)
        .unwrap();
    folder
}

#[test]
fn a_history_of_format_1_opens_once_a_ledger_has_been_added() {
    let (folder, mut deployment) = (empty_of_format_1(), deployment(1));
    deployment.ledgers = fixtures::deployment(2).ledgers;
    deployment.added_links.push(deployment.ledgers[0].link_keys);
    let history = Writer::open(folder.path(), &deployment).unwrap().history();
    assert_eq!([0, 1, 2].map(|id| history.coverage(LedgerId(id)).through), [7, 3, 0]);
}

#[test]
fn an_order_that_traded_under_format_1_has_its_fills_and_the_lists_name_what_it_did_not_keep() {
    let folder = empty_of_format_1();
    add_fills_around_the_gap(&Connection::open(folder.path().join("history.sqlite")).unwrap());
    let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    let history = writer.history();
    let report = || history.order(ADA, OrderRef::Id(OrderId(9))).unwrap().expect("it is unknown");
    assert_eq!((report().status, report().filled), (OrderStatus::Unknown, Size::whole(4)));

    let cancelled = TestOrder::new(ADA, 9, 5).left(0, OrderChange::Cancelled);
    writer.store(&[cancelled.in_block(8)]).unwrap();
    let OrderReport { status, filled, fee, .. } = report();
    assert_eq!((status, filled, fee), (OrderStatus::Cancelled, Size::whole(4), usd("2")));

    let (converted, page) = ([Blocks { after: 0, through: 7 }], Paging::default());
    let orders = history.finished_orders(ADA, Finished::default(), page).unwrap();
    assert_eq!(orders.coverage[0].summarised, converted);
    let gaps = |period| history.funding(MarketId(0), period, page).unwrap().coverage.remove(0).gaps;
    assert_eq!(gaps(Period::default()), converted);
    assert_eq!(gaps(seconds(8, 9)), []);
}

#[test]
fn a_converted_history_lists_the_deleveraged_fills_that_its_release_left_out() {
    let folder = empty_of_format_1();
    let old = Connection::open(folder.path().join("history.sqlite")).unwrap();
    let forced = |account: Key, is_maker: bool| {
        let (size, order) = (Size::whole(2), (MarketId(0), FillKind::Deleverage, None::<OrderId>));
        let money = (Price::whole(100), usd("200"), usd("0"), usd("0"));
        encode(&(13u8, account, order, is_maker, size, money, size, usd("0")))
    };
    // The release copied only the side that was in breach to the list.
    let deleveraged = (encode(&(0u8, BOB)), forced(BOB, true));
    let [own, listed] = [encode(&(0u8, ADA)), encode(&2u8)].map(|it| (it, forced(ADA, false)));
    let rows =
        [&deleveraged, &own, &listed, &deleveraged, &deleveraged, &own, &listed, &deleveraged];
    for (id, (subject, body)) in (1..).zip(rows) {
        let insert = "INSERT INTO entries VALUES (?, ?, 0, 0, 0, 0, 5, 5000000, ?)";
        old.execute(insert, params![id, subject, body]).unwrap();
    }
    drop(old);

    let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    let Event::Fill { fill, .. } = fill(BOB, "0", "0", "0") else { unreachable!() };
    let fill = Fill { kind: FillKind::Deleverage, maker: true, order: None, ..fill };
    writer.store(&[block(8, vec![Event::Fill { account: BOB, fill }])]).unwrap();
    let history = writer.history();
    for limit in 1..=8 {
        let pages = pages_of(limit, |paging| history.liquidations(paging));
        assert_eq!(pages.len(), 7_usize.div_ceil(limit as usize));
        let ids = Vec::from_iter(pages.concat().iter().map(|entry| entry.id));
        assert_eq!(ids[1..], [8, 7, 5, 4, 3, 1], "in pages of {limit}");
    }
    for before in [0, 2, u64::MAX] {
        let page = history.liquidations(Paging { before: Some(before), limit: None });
        assert!(matches!(page, Err(Error::UnknownPage)));
    }
}

/// Earlier formats did not store when a gap began.
#[test]
fn a_converted_history_counts_a_gap_from_the_last_entry_before_it() {
    let stated = |writer: &Writer, to| text(writer.history().statement(ADA, seconds(0, to), None));
    // Both histories lack only block 4, and have no entry in blocks 2 and 3.
    let (_folder, mut fresh) = crate::open();
    let [first, last] = ["-1", "-9"].map(|cash| vec![fill(ADA, "0", "1", cash)]);
    fresh.store(&[block(1, first), block(2, vec![]), block(3, vec![]), block(5, last)]).unwrap();
    assert!(stated(&fresh, 2).unwrap().contains(",fill,"));

    let (_folder, converted) = converted_without_block_4();
    assert_eq!(stated(&converted, 1).unwrap(), stated(&fresh, 1).unwrap());
    let Err(Error::NotRecorded { start, end }) = stated(&converted, 2) else { panic!("a guess") };
    assert_eq!([start, end], [Stamp(1_000_000), Stamp(5_000_000)]);
}

#[test]
#[should_panic(expected = "a stored range is refused: NotRecorded")]
fn a_converted_history_serves_a_range_that_ends_before_its_gap() {
    let (_folder, converted) = converted_without_block_4();
    let stated = text(converted.history().statement(ADA, seconds(0, 2), None));
    assert!(stated.expect("a stored range is refused").contains(",fill,"));
}

fn converted_without_block_4() -> (tempfile::TempDir, Writer) {
    let folder = empty_of_format_1();
    let old = Connection::open(folder.path().join("history.sqlite")).unwrap();
    old.execute_batch("UPDATE gaps SET after = 3").unwrap();
    add_fills_around_the_gap(&old);
    drop(old);
    let converted = Writer::open(folder.path(), &deployment(1)).unwrap();
    (folder, converted)
}

fn of_format_2() -> (tempfile::TempDir, Deployment, Key) {
    released("708256d")
}

/// A history that `commit` made, its deployment, and the trader in it.
pub fn released(commit: &str) -> (tempfile::TempDir, Deployment, Key) {
    let folder = tempfile::tempdir().unwrap();
    let packed = format!("{}/tests/fixtures/{commit}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    assert!(
        Command::new("tar").args(["-xf", &packed]).current_dir(&folder).status().unwrap().success()
    );
    let trader = std::fs::read_to_string(folder.path().join("account")).unwrap();
    let old = Connection::open(folder.path().join("history.sqlite")).unwrap();
    let id =
        DeploymentId(old.query_row("SELECT deployment FROM about", [], |it| it.get(0)).unwrap());
    (folder, Deployment { id, ..deployment(1) }, trader.trim().parse().unwrap())
}

fn client_id(name: u128) -> OrderRef {
    OrderRef::ClientId(ClientOrderId(name.to_be_bytes()))
}

#[test]
fn a_client_id_that_was_reused_under_format_2_does_not_go_back() {
    let (folder, deployment, trader) = of_format_2();
    let mut writer = Writer::open(folder.path(), &deployment).unwrap();
    let status =
        |writer: &Writer| writer.history().order(trader, client_id(3)).unwrap().map(|it| it.status);
    assert_eq!(status(&writer), Some(OrderStatus::Cancelled));
    let flood = (1_000..2_000).map(|id| TestOrder::new(trader, id, 1).is_cancelled());
    let next = writer.history().coverage(LedgerId::VENUE).through + 1;
    writer.store(&[flood.reduce(Activity::and).unwrap().in_block(next)]).unwrap();
    assert_eq!(status(&writer), None);
}

fn converted_without_the_newer_order() -> (tempfile::TempDir, History, Key) {
    let (folder, deployment, trader) = of_format_2();
    // The newer order was cancelled unfilled, so only this log has it.
    let old = Connection::open(folder.path().join("history.sqlite")).unwrap();
    old.execute_batch("DELETE FROM order_log").unwrap();
    drop(old);
    let history = Writer::open(folder.path(), &deployment).unwrap().history();
    (folder, history, trader)
}

#[test]
#[should_panic(expected = "the id names the older order")]
fn a_client_id_whose_newer_order_format_2_had_forgotten_does_not_name_the_older() {
    let (_folder, history, trader) = converted_without_the_newer_order();
    let status = history.order(trader, client_id(3)).unwrap().map(|it| it.status);
    assert_ne!(status, Some(OrderStatus::Filled), "the id names the older order");
}

/// Format 2 kept no trace of an unfilled order that it had forgotten.
#[test]
fn a_client_id_whose_newer_order_format_2_had_forgotten_names_the_older_as_partial() {
    let (_folder, history, trader) = converted_without_the_newer_order();
    let named = history.order(trader, client_id(3)).unwrap().unwrap();
    assert_eq!((named.status, named.partial), (OrderStatus::Filled, true));
    let by_id = history.order(trader, OrderRef::Id(named.id)).unwrap();
    assert_eq!(by_id.map(|it| (it.status, it.partial)), Some((OrderStatus::Filled, false)));
}

#[test]
fn an_order_that_format_2_saw_only_in_summaries_is_found_by_its_fills() {
    let (folder, deployment, trader) = of_format_2();
    // This is what summaries leave: fills, no orders, and the stamp up to which orders were missed.
    let old = Connection::open(folder.path().join("history.sqlite")).unwrap();
    old.execute_batch("DELETE FROM order_log").unwrap();
    let select = "SELECT sealed_progress FROM ledgers WHERE ledger = 0";
    let mut progress: Vec<u8> = old.query_row(select, [], |it| it.get(0)).unwrap();
    progress.truncate(progress.len() - 5);
    progress.extend(encode(&Some(Stamp(u64::MAX))));
    progress.extend(crc32fast::hash(&[&[0, 0], &progress[..]].concat()).to_le_bytes());
    old.execute("UPDATE ledgers SET sealed_progress = ? WHERE ledger = 0", [progress]).unwrap();
    drop(old);

    // The maker's order had its report in that log, and the trader's are entries.
    let history = Writer::open(folder.path(), &deployment).unwrap().history();
    let fills = history.account(trader, Filter::of_kind(Kind::Fill), Paging::default()).unwrap();
    let old = Connection::open(folder.path().join("history.sqlite")).unwrap();
    let select = "SELECT body FROM entries WHERE id = ?";
    let body: Vec<u8> = old.query_row(select, [fills.items[0].id + 1], |it| it.get(0)).unwrap();
    let Ok(Event::Fill { account: maker, fill }) = decode(&body) else { panic!() };
    let made = history.order(maker, OrderRef::Id(fill.order.unwrap())).unwrap().unwrap();
    assert_eq!((made.status, made.filled), (OrderStatus::Unknown, "0.03".parse().unwrap()));
    let taken = history.order(trader, client_id(1)).unwrap().unwrap();
    assert_eq!((taken.status, taken.filled), (OrderStatus::Filled, "0.01".parse().unwrap()));
    assert_eq!(fills.coverage[0].summarised.len(), 1);
}

#[test]
fn a_history_of_format_2_keeps_its_orders_candles_and_receipts_and_gains_the_funds_fees() {
    let (folder, deployment, trader) = of_format_2();
    for _ in 0..2 {
        let history = Writer::open(folder.path(), &deployment).unwrap().history();
        let (all, page) = (Period::default(), Paging::default());
        let first = history.order(trader, client_id(1)).unwrap().unwrap().id.0;
        let orders = [0, 1, 2]
            .map(|it| history.order(trader, OrderRef::Id(OrderId(first + it))).unwrap().unwrap());
        assert!(orders.iter().all(|order| order.status == OrderStatus::Filled));
        let interval = Interval::new(Span::hours(24)).unwrap();
        assert_eq!(history.candles(MarketId(0), interval, all, page).unwrap().items[0].trades, 3);
        let receipts = history.receipts(LienId { serial: 2, ..LIEN }, page).unwrap().items;
        assert!(history.excerpt(receipts[0].id).unwrap().is_some());

        // The takers pay 4.5 basis points, and the maker 1.5.
        let second = Period { from: Some(orders[1].placed), to: Some(orders[2].placed) };
        let fund = text(history.statement(Key::FUND, second, None)).unwrap();
        assert!(fund.contains(",fees_received,,,,,,,0.6003,"), "{fund}");
    }
}
