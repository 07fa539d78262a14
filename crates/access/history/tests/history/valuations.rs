//! The positions at both ends of a statement's range.

use rusqlite::Connection;
use tidewater_history::{Closing, Period, Writer};
use wire::*;

use crate::fixture::*;
use crate::open;
use crate::statements::text;

const BTC: MarketId = MarketId(0);

fn mark_of(market: MarketId, price: u64) -> Event {
    Event::Prices {
        markets: vec![MarketPrice { market, price: Price::whole(price) }],
        assets: vec![],
    }
}

fn mark(price: u64) -> Event {
    mark_of(BTC, price)
}

fn charge(per_contract: &str) -> Event {
    let (per_contract, open) = (per_contract.parse().ok(), None);
    Event::Funding { market: BTC, rate: Rate::ZERO, per_lot: Usd::ZERO, per_contract, open }
}

/// Ada's fill of `size` at `price`, with no fee.
fn trade(size: i64, price: u64, realised: &str, position: i64, cash: &str) -> Event {
    let Event::Fill { account, fill } = fill(ADA, realised, "0", cash) else { unreachable!() };
    let notional = Usd::whole(i128::from(size) * i128::from(price));
    let ([size, position], price) = ([size, position].map(Size::whole), Price::whole(price));
    Event::Fill { account, fill: Fill { size, price, notional, position, ..fill } }
}

/// Ada buys 4 at $100, is charged funding twice, sells 1 at $120, and is charged again.
fn story() -> Vec<(LedgerId, Record)> {
    let paid = cash(ADA, CashReason::Funding { market: BTC }, "-3", "-3");
    let events = [
        vec![mark(100), charge("9"), trade(4, 100, "0", 4, "0")],
        vec![mark(110), charge("0.5")],
        vec![charge("0.25")],
        vec![mark(120), paid, trade(-1, 120, "20", 3, "17")],
        vec![charge("-1")],
        vec![mark(90)],
        vec![],
    ];
    (1..).zip(events).map(|(number, events)| block(number, events)).collect()
}

/// What the venue says of Ada at the end of the story.
fn closing(writer: &Writer) -> Option<Closing> {
    let position = Position {
        market: BTC,
        size: Size::whole(3),
        cost: usd("300"),
        unrealised: usd("-30"),
        funding: usd("3"),
        liquidation_price: None,
    };
    Some(Closing {
        at: BlockInfo { number: 7, stamp: Stamp(7_000_000), ..BlockInfo::default() },
        margin: Margin { cash: usd("17"), balance: usd("-10"), ..Margin::default() },
        positions: vec![position],
        names: writer.history().names().unwrap(),
    })
}

/// The kind, size, price, change and total of each line from `cash` on.
fn end_of(statement: &str) -> String {
    let cells = |line: &str| [2, 4, 5, 9, 10].map(|at| line.split(',').nth(at).unwrap()).join(",");
    let lines = statement.lines().skip_while(|line| !line.contains(",cash,"));
    Vec::from_iter(lines.map(cells)).join(" ")
}

/// How Ada's statement ends for a range that ends just before this second's block.
fn before(writer: &Writer, second: u64, closing: Option<Closing>) -> String {
    let period = Period { from: None, ..seconds(0, second) };
    end_of(&text(writer.history().statement(ADA, period, closing)).unwrap())
}

#[test]
fn a_past_range_values_positions_and_unpaid_funding_at_both_ends() {
    let (_folder, mut writer) = open();
    writer.store(&story()).unwrap();
    let expected = "\
1970-01-01T00:00:03.000000Z,1,opening,,,,,,,0,0
1970-01-01T00:00:03.000000Z,1,opening_unrealised,BTC,4,110,,,,40,40
1970-01-01T00:00:03.000000Z,1,opening_unpaid_funding,BTC,4,,,,,-2,38
1970-01-01T00:00:03.000000Z,1,opening_balance,,,,,,,,38
1970-01-01T00:00:03.000000Z,1,opening_reversal,,,,,,,-38,0
1970-01-01T00:00:04.000000Z,4,funding,BTC,,,,,,-3,-3
1970-01-01T00:00:04.000000Z,4,fill,BTC,-1,120,20,0,9,20,17
1970-01-01T00:00:06.000000Z,4,cash,,,,,,,,17
1970-01-01T00:00:06.000000Z,4,unrealised,BTC,3,120,,,,60,77
1970-01-01T00:00:06.000000Z,4,unpaid_funding,BTC,3,,,,,3,80
1970-01-01T00:00:06.000000Z,4,balance,,,,,,,,80
";
    for closing in [None, closing(&writer)] {
        assert_eq!(
            text(writer.history().statement(ADA, seconds(3, 6), closing)).unwrap(),
            expected
        );
    }
}

#[test]
fn a_history_that_began_late_works_back_from_the_venues_positions() {
    let (_folder, mut writer) = open();
    writer.store(&story()[1..]).unwrap();
    assert_eq!(
        before(&writer, 6, closing(&writer)),
        "cash,,,,17 unrealised,3,120,60,77 unpaid_funding,3,,3,80 balance,,,,80"
    );
    // Funding has been accruing since some time in the gap.
    assert_eq!(
        before(&writer, 3, closing(&writer)),
        "cash,,,,0 unrealised,4,110,40,40 unpaid_funding,4,,,40 balance_unknown,,,,40"
    );
    assert_eq!(before(&writer, 6, None), "cash,,,,17 balance_unknown,,,,17");
}

#[test]
fn a_mark_from_before_a_gap_or_an_old_summary_is_unknown_until_it_moves() {
    let third_as_summary_of = |version| {
        let mut blocks = story();
        blocks[2] = summary(blocks[2].clone());
        blocks[2].1.block.version = version;
        blocks
    };
    let mut with_gap = story();
    with_gap.remove(2);
    let [old, new] = [Version::V3, Version::V4].map(third_as_summary_of);
    for (mut blocks, unrealised) in [(with_gap, "3,,,17"), (old, "3,,,17"), (new, "3,110,30,47")] {
        blocks.iter_mut().for_each(|(_, it)| it.effects.events.retain(|it| *it != mark(120)));
        let (_folder, mut writer) = open();
        writer.store(&blocks).unwrap();
        let stated = |second| before(&writer, second, closing(&writer));
        assert!(stated(6).contains(&format!(" unrealised,{unrealised} ")), "{}", stated(6));
        assert!(stated(7).ends_with(" balance,,,,-10"));
    }
}

#[test]
fn a_mark_that_stands_still_is_found_among_those_that_move() {
    let (_folder, mut writer) = open();
    writer.store(&story()).unwrap();
    for number in 8..200 {
        writer.store(&[block(number, vec![mark_of(MarketId(1), number)])]).unwrap();
    }
    for second in [59, 60, 61, 199] {
        assert!(before(&writer, second, None).contains(" unrealised,3,90,-30,"), "{second}");
    }
}

#[test]
fn what_a_restore_undid_is_left_out() {
    let (_folder, mut writer) = open();
    writer.store(&story()).unwrap();
    writer.rewind(LedgerId::VENUE, &[Restore { kept: 2, stamp: Stamp(8_000_000) }], &[]).unwrap();
    let (ledger, mut next) = block(3, vec![]);
    next.block.stamp = Stamp(9_000_000);
    writer.store(&[(ledger, next)]).unwrap();
    assert_eq!(
        before(&writer, 9, None),
        "cash,,,,0 unrealised,4,110,40,40 unpaid_funding,4,,-2,38 balance,,,,38"
    );
}

#[test]
fn long_lists_of_fills_and_charges_add_up_from_either_end() {
    let (_folder, mut writer) = open();
    let events = |it: u64| vec![mark(101), trade(1, 100, "0", it as i64, "0")];
    writer.store(&Vec::from_iter((1..=900).map(|it| block(it, events(it))))).unwrap();
    writer
        .store(&Vec::from_iter((901..=3_000).map(|it| block(it, vec![charge("0.001")]))))
        .unwrap();
    let mut closing = closing(&writer).unwrap();
    (closing.at.number, closing.at.stamp) = (3_000, Stamp(3_000_000_000));
    (closing.positions[0].size, closing.positions[0].cost) = (Size::whole(900), usd("90000"));
    closing.margin.cash = Usd::ZERO;
    for (second, balance) in [(2, 1), (257, 256), (513, 512), (514, 513), (800, 799), (2_901, -900)]
    {
        for closing in [None, Some(closing.clone())] {
            let end = before(&writer, second, closing);
            assert!(end.ends_with(&format!(" balance,,,,{balance}")), "{second}: {end}");
        }
    }
}

#[test]
fn funding_that_version_1_charged_is_unknown() {
    let (_folder, mut writer) = open();
    writer.store(&story()[..1]).unwrap();
    writer.store(&[block(2, vec![charge("not recorded")]), block(3, vec![])]).unwrap();
    assert!(before(&writer, 3, None).ends_with(" unpaid_funding,4,,,0 balance_unknown,,,,0"));
}

/// Does what 0.2.0 would do to the file, which is the same but for the marks.
fn as_released(folder: &std::path::Path, writer: Writer, work: impl FnOnce(Writer)) -> Writer {
    let database = Connection::open(folder.join("history.sqlite")).unwrap();
    database.execute_batch("CREATE TEMP TABLE kept AS SELECT * FROM marks").unwrap();
    work(writer);
    database.execute_batch("DELETE FROM marks; INSERT INTO marks SELECT * FROM kept").unwrap();
    Writer::open(folder, &deployment(1)).unwrap()
}

#[test]
fn no_mark_is_wrong_after_a_gateway_went_back_to_a_release_that_stores_none() {
    let (folder, mut writer) = open();
    writer.store(&story()[..3]).unwrap();
    let mut writer = as_released(folder.path(), writer, |mut it| it.store(&story()[..5]).unwrap());
    for _ in 0..2 {
        assert!(before(&writer, 3, None).contains(" unrealised,4,110,"));
        assert!(before(&writer, 5, None).contains(" unrealised,3,,,"));
        writer.store(&story()).unwrap();
    }
    assert!(before(&writer, 7, None).contains(" unrealised,3,90,"));

    let restores = [Restore { kept: 1, stamp: Stamp(2_000_000) }];
    let restore = |mut it: Writer| it.rewind(LedgerId::VENUE, &restores, &[]).unwrap();
    let mut writer = as_released(folder.path(), writer, restore);
    writer.store(&[block(2, vec![]), block(3, vec![])]).unwrap();
    assert!(before(&writer, 3, None).contains(" unrealised,4,100,"));
}

/// Each release's trader bought 0.03 BTC for $3,001.50.
#[test]
fn a_released_history_gives_its_positions_and_values_them_from_the_next_mark_on() {
    for release in ["708256d", "8ab3d3f"] {
        let (folder, deployment, trader) = crate::upgrade::released(release);
        let mut writer = Writer::open(folder.path(), &deployment).unwrap();
        let stored = writer.history().coverage(LedgerId::VENUE);
        for (later, events) in [(1, vec![mark(101_000)]), (2, vec![])] {
            let (ledger, mut record) = block(stored.through + later, events);
            record.block.stamp = stored.stamp.after(Span(later));
            writer.store(&[(ledger, record)]).unwrap();
        }
        let stated = |later| {
            let period = Period { from: None, to: Some(stored.stamp.after(Span(later))) };
            end_of(&text(writer.history().statement(trader, period, None)).unwrap())
        };
        assert!(stated(1).contains(" unrealised,0.03,,,") && stated(1).contains("balance_unknown"));
        assert!(stated(2).contains(" unrealised,0.03,101000,28.5,"), "{release}: {}", stated(2));
    }
}
