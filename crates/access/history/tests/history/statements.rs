use tidewater_history::{Closing, Error, Period, Statement, Writer};
use wire::*;

use crate::fixture::*;
use crate::open;

const HEADER: &str = "time,block,kind,market,size,price,realised,fee,reference,change,total,\
    asset,units,lien,reason,trade,client_id\n";

/// Its lines, without their empty cells at the end.
pub fn text(statement: Result<Statement, Error>) -> Result<String, Error> {
    let csv = String::from_utf8(statement?.collect::<Result<Vec<_>, _>>()?.concat()).unwrap();
    let lines = csv.strip_prefix(HEADER).unwrap().lines();
    Ok(lines.map(|line| format!("{}\n", line.trim_end_matches(','))).collect())
}

/// The same without the lines that value positions.
fn cash_lines(statement: Result<Statement, Error>) -> Result<String, Error> {
    let is_valuation = |line: &&str| {
        [",opening_", ",unrealised", ",unpaid_", ",balance"].iter().any(|it| line.contains(it))
    };
    Ok(text(statement)?.split_inclusive('\n').filter(|line| !is_valuation(line)).collect())
}

pub fn statement(writer: &Writer, number: u64, account: Account) -> Result<String, Error> {
    statement_of(ADA, writer, number, account)
}

fn statement_of(key: Key, writer: &Writer, number: u64, account: Account) -> Result<String, Error> {
    let at = BlockInfo { number, stamp: Stamp(number * 1_000_000), ..BlockInfo::default() };
    let (history, Account { margin, positions, .. }) = (writer.history(), account);
    text(history.statement(
        key,
        Period::default(),
        Some(Closing { at, margin, positions, names: history.names()? }),
    ))
}

pub fn account(cash: &str, balance: &str, positions: Vec<Position>) -> Account {
    let margin = Margin { cash: usd(cash), balance: usd(balance), ..Margin::default() };
    Account { margin, positions, ..Account::default() }
}

#[test]
fn a_statement_adds_up_to_the_balance_at_its_block() {
    let (_folder, mut writer) = open();
    let funding = cash(ADA, CashReason::Funding { market: MarketId(0) }, "-0.01", "-30.1");
    let seizure = cash(ADA, CashReason::Seizure { seizure: SeizureId(4) }, "30.1", "0");
    let blocks = [
        block(1, vec![fill(ADA, "-30", "0.09", "-30.09"), fill(BOB, "30", "0", "30")]),
        block(2, vec![funding, seizure]),
        block(3, vec![fill(ADA, "5", "0", "5")]),
    ];
    writer.store(&blocks).unwrap();
    let position = Position {
        market: MarketId(0),
        size: Size::whole(2),
        cost: usd("200"),
        unrealised: usd("12"),
        funding: usd("-0.5"),
        liquidation_price: None,
    };
    let expected = "\
1970-01-01T00:00:01.000000Z,1,fill,BTC,2,100,-30,0.09,9,-30.09,-30.09
1970-01-01T00:00:02.000000Z,2,funding,BTC,,,,,,-0.01,-30.1
1970-01-01T00:00:02.000000Z,2,seizure,,,,,,4,30.1,0
1970-01-01T00:00:02.000000Z,2,cash,,,,,,,,0
1970-01-01T00:00:02.000000Z,2,unrealised,BTC,2,,,,,12,12
1970-01-01T00:00:02.000000Z,2,unpaid_funding,BTC,2,,,,,-0.5,11.5
1970-01-01T00:00:02.000000Z,2,balance,,,,,,,,11.5
";
    assert_eq!(statement(&writer, 2, account("0", "11.5", vec![position])).unwrap(), expected);
}

#[test]
fn cash_that_moved_in_a_gap_gets_its_own_line() {
    let (_folder, mut writer) = open();
    writer.store(&[block(5, vec![fill(ADA, "0", "1", "39")]), block(8, vec![])]).unwrap();
    let expected = "\
1970-01-01T00:00:05.000000Z,5,not_recorded,,,,,,,40,40
1970-01-01T00:00:05.000000Z,5,fill,BTC,2,100,0,1,9,-1,39
1970-01-01T00:00:08.000000Z,8,not_recorded,,,,,,,-9,30
1970-01-01T00:00:08.000000Z,8,cash,,,,,,,,30
1970-01-01T00:00:08.000000Z,8,balance,,,,,,,,30
";
    assert_eq!(statement(&writer, 8, account("30", "30", vec![])).unwrap(), expected);
}

#[test]
fn a_statement_is_refused_until_its_block_is_stored() {
    let (_folder, mut writer) = open();
    writer.store(&[block(1, vec![])]).unwrap();
    let early = statement(&writer, 2, Account::default());
    assert!(matches!(early, Err(Error::Behind { through: 1, needed: 2 })));
}

#[test]
fn a_statement_of_several_pages_is_whole_and_in_order() {
    let (_folder, mut writer) = open();
    let fills = (1..=2_500).map(|cash| fill(ADA, "1", "0", &cash.to_string()));
    writer.store(&[block(1, fills.collect())]).unwrap();
    let csv = statement(&writer, 1, account("2500", "2500", vec![])).unwrap();
    let totals = csv.lines().map(|line| line.rsplit(',').next().unwrap().parse::<u32>().unwrap());
    assert!(totals.eq((1..=2_500).chain([2_500, 2_500])));
}

#[test]
fn a_long_statement_comes_in_small_pieces() {
    let (_folder, mut writer) = open();
    let fills = (1..=600).map(|cash| fill(ADA, "1", "0", &cash.to_string()));
    writer.store(&[block(1, fills.collect())]).unwrap();
    let lines =
        |piece: Result<Vec<u8>, _>| str::from_utf8(&piece.unwrap()).unwrap().lines().count();
    let pieces = writer.history().statement(ADA, Period::default(), None).unwrap();
    assert_eq!(pieces.map(lines).collect::<Vec<_>>(), [257, 256, 88, 1]);
}

#[test]
fn a_statement_that_does_not_add_up_is_an_error_unless_a_gap_explains_it() {
    let (_folder, mut writer) = open();
    let fills = [(5, "39"), (6, "38"), (7, "50")];
    writer.store(&fills.map(|(at, cash)| block(at, vec![fill(ADA, "0", "1", cash)]))).unwrap();
    let failure =
        |number, cash, balance| match statement(&writer, number, account(cash, balance, vec![])) {
            Err(Error::Unbalanced { block, lines, venue }) => format!("{block}: {lines}, {venue}"),
            other => panic!("{other:?}"),
        };
    assert!(statement(&writer, 6, account("38", "38", vec![])).is_ok());
    assert_eq!(failure(6, "30", "30"), "6: 38, 30");
    assert_eq!(failure(6, "38", "31"), "6: 38, 31");
    assert_eq!(failure(7, "50", "50"), "7: 38, 51");
}

#[test]
fn the_funds_statement_shows_the_fees_that_it_received() {
    let (_folder, mut writer) = open();
    writer.store(&[block(1, vec![fill(ADA, "0", "3", "-3")])]).unwrap();
    let csv = statement_of(Key::FUND, &writer, 1, account("3", "3", vec![])).unwrap();
    assert_eq!(csv.lines().next(), Some("1970-01-01T00:00:01.000000Z,1,fees_received,,,,,,,3,3"));
}

#[test]
fn a_seizure_shows_its_asset_units_price_and_fee_and_a_late_one_gives_them_back() {
    let (_folder, mut writer) = open();
    let (id, asset, lien) = (SeizureId(4), AssetId(0), LienId { ledger: FERROW, serial: 7 });
    let (amount, value, reason) = (Amount::whole(20), usd("1950"), SeizureReason::Release);
    let seizure = Seizure { id, lien, asset, amount, value, reason };
    let (price, haircut, conversion_fee) = (Price::whole(100), Rate(200_000), Rate(25_000));
    let assets = vec![AssetFigures { asset, price, claimed: amount, haircut, conversion_fee }];
    let figures = Some(Box::new(Figures { assets, ..Figures::default() }));
    let (amount, value, cut) = (Amount::whole(3), usd("300"), Usd::ZERO);
    let payout = Payout { id: PayoutId(2), to: ADA, asset, amount, value, cut };
    let events = vec![
        Event::Seizure { account: ADA, seizure, figures },
        cash(ADA, CashReason::Seizure { seizure: id }, "1950", "1950"),
        Event::Payout { account: ADA, payout },
        cash(ADA, CashReason::Payout { payout: payout.id }, "-300", "1650"),
        Event::SeizureSettled { account: ADA, seizure, executed: false },
        cash(ADA, CashReason::LateSeizure { seizure: id }, "-1950", "-300"),
    ];
    writer.store(&[block(1, events)]).unwrap();
    let expected = "\
1970-01-01T00:00:01.000000Z,1,seizure,,,100,,50,4,1950,1950,FERRO,20,1-7,release
1970-01-01T00:00:01.000000Z,1,payout,,,,,,2,-300,1650,FERRO,3
1970-01-01T00:00:01.000000Z,1,late_seizure,,,100,,-50,4,-1950,-300,FERRO,20,1-7,release
1970-01-01T00:00:01.000000Z,1,cash,,,,,,,,-300
";
    assert_eq!(text(writer.history().statement(ADA, Period::default(), None)).unwrap(), expected);
}

#[test]
fn without_the_venue_a_statement_ends_with_the_cash_and_knows_later_listings() {
    let (_folder, mut writer) = open();
    let market = Market { id: MarketId(9), name: "DOGE".into(), ..deployment(1).markets.remove(0) };
    let Event::Fill { account, fill } = fill(ADA, "0", "1", "-1") else { unreachable!() };
    let (trade, client_id) = (Some(TradeId(31)), Some(ClientOrderId([5; 16])));
    let fill = Event::Fill { account, fill: Fill { market: market.id, trade, client_id, ..fill } };
    let listing = Event::Operated { operation: Box::new(Operation::SetMarket { market }) };
    writer.store(&[block(1, vec![listing, fill]), block(2, vec![])]).unwrap();
    let expected = "\
1970-01-01T00:00:01.000000Z,1,fill,DOGE,2,100,0,1,9,-1,-1,,,,,31,05050505050505050505050505050505
1970-01-01T00:00:02.000000Z,2,cash,,,,,,,,-1
";
    assert_eq!(text(writer.history().statement(ADA, Period::default(), None)).unwrap(), expected);
}

#[test]
fn a_range_has_the_same_lines_as_that_part_of_the_whole() {
    let (_folder, mut writer) = open();
    let (id, asset, lien) = (SeizureId(4), AssetId(0), LienId { ledger: FERROW, serial: 7 });
    let (amount, value, reason) = (Amount::whole(1), usd("1"), SeizureReason::Breach);
    let seizure = Seizure { id, lien, asset, amount, value, reason };
    let (price, haircut, conversion_fee) = (Price::whole(2), Rate(500_000), Rate(500_000));
    let assets = vec![AssetFigures { asset, price, claimed: amount, haircut, conversion_fee }];
    let figures = Some(Box::new(Figures { assets, ..Figures::default() }));
    for number in 1..=1_000 {
        let total = number.to_string();
        let events = match number {
            10 => vec![
                Event::Seizure { account: ADA, seizure, figures: figures.clone() },
                cash(ADA, CashReason::Seizure { seizure: id }, "1", &total),
            ],
            700 => vec![
                Event::SeizureSettled { account: ADA, seizure, executed: false },
                cash(ADA, CashReason::LateSeizure { seizure: id }, "-1", "698"),
                fill(ADA, "2", "0", &total),
            ],
            _ => vec![fill(ADA, "1", "0", &total)],
        };
        writer.store(&[block(number, events)]).unwrap();
    }
    let stated = |period| cash_lines(writer.history().statement(ADA, period, None)).unwrap();
    let (from, to) = (Some(Stamp(600_000_000)), Some(Stamp(900_000_000)));
    let lines = Vec::from_iter(stated(Period::default()).lines().map(|line| format!("{line}\n")));
    let opening = "1970-01-01T00:10:00.000000Z,599,opening,,,,,,,599,599\n";
    let closing = "1970-01-01T00:15:00.000000Z,899,cash,,,,,,,,899\n";
    assert_eq!(stated(Period { from, to }), [opening, &lines[599..900].concat(), closing].concat());
}

/// The block, kind, change and total of each line, for an account that has `cash` at the last block.
fn outline(writer: &Writer, key: Key, period: Period, cash: Option<&str>) -> Result<String, Error> {
    let history = writer.history();
    let coverage = history.coverage(LedgerId::VENUE);
    let at = BlockInfo { number: coverage.through, stamp: coverage.stamp, ..BlockInfo::default() };
    let closing = cash.map(|cash| {
        let Account { margin, positions, .. } = account(cash, cash, vec![]);
        Closing { at, margin, positions, names: history.names().unwrap() }
    });
    let cells = |line: &str| [1, 2, 9, 10].map(|at| line.split(',').nth(at).unwrap()).join(",");
    Ok(Vec::from_iter(cash_lines(history.statement(key, period, closing))?.lines().map(cells))
        .join(" "))
}

#[test]
fn each_range_of_the_funds_statement_has_its_own_fees() {
    let (_folder, mut writer) = open();
    let fee = |fee| fill(ADA, "0", fee, "0");
    let rounding = |cash_after| cash(Key::FUND, CashReason::Rounding, "1", cash_after);
    let blocks = [
        vec![rounding("1"), fee("6")],
        vec![fee("12")],
        vec![fee("2"), rounding("22"), fee("3")],
        vec![fee("18")],
    ];
    (1..).zip(blocks).for_each(|(at, events)| writer.store(&[block(at, events)]).unwrap());
    let stated = |writer: &Writer, period, cash| outline(writer, Key::FUND, period, cash).unwrap();
    assert_eq!(
        stated(&writer, seconds(2, 3), Some("43")),
        "1,opening,7,7 2,fees_received,12,19 1,cash,,19"
    );
    assert_eq!(
        stated(&writer, seconds(3, 4), Some("43")),
        "1,opening,19,19 3,fees_received,2,21 3,rounding,1,22 3,fees_received,3,25 3,cash,,25"
    );
    assert_eq!(
        stated(&writer, seconds(4, 9), None),
        "3,opening,25,25 4,fees_received,18,43 4,cash,,43"
    );

    writer.rewind(LedgerId::VENUE, &[Restore { kept: 3, stamp: Stamp(4_000_000) }], &[]).unwrap();
    writer.store(&[block(4, vec![fee("5")])]).unwrap();
    assert_eq!(
        stated(&writer, seconds(4, 9), None),
        "3,opening,25,25 4,fees_received,5,30 4,cash,,30"
    );
}

#[test]
fn what_moved_in_a_gap_is_in_the_range_that_holds_the_gap() {
    let (_folder, mut writer) = open();
    writer.store(&[block(1, vec![fill(ADA, "0", "1", "-1")]), block(2, vec![])]).unwrap();
    (6..=9).for_each(|at| writer.store(&[block(at, vec![])]).unwrap());
    let stated = |writer: &Writer, from, to, cash| outline(writer, ADA, seconds(from, to), cash);
    assert!(matches!(stated(&writer, 1, 7, None), Err(Error::NotRecorded { .. })));
    assert!(matches!(stated(&writer, 3, 4, Some("-1")), Err(Error::NotRecorded { .. })));
    assert_eq!(stated(&writer, 3, 7, Some("-1")).unwrap(), "1,opening,-1,-1 1,cash,,-1");

    // First the venue shows what moved, and then the next entry does.
    for cash in ["-400", "-402"] {
        let stated = |from, to| stated(&writer, from, to, Some(cash));
        assert_eq!(stated(1, 2).unwrap(), "0,opening,0,0 1,fill,-1,-1 1,cash,,-1");
        assert_eq!(stated(2, 7).unwrap(), "1,opening,-1,-1 6,not_recorded,-399,-400 1,cash,,-400");
        assert_eq!(stated(7, 8).unwrap(), "1,opening,-400,-400 1,cash,,-400");
        assert!(matches!(stated(2, 4), Err(Error::NotRecorded { .. })));
        writer.store(&[block(10, vec![fill(ADA, "0", "2", "-402")])]).unwrap();
    }
    let from_within = text(writer.history().statement(ADA, seconds(4, 7), None)).unwrap();
    assert!(from_within.starts_with("1970-01-01T00:00:02.000000Z,1,opening"), "{from_within}");
}

#[test]
fn a_lost_entry_after_a_range_does_not_end_it() {
    let (_folder, mut writer) = open();
    writer.store(&[block(1, vec![]), block(9, vec![fill(ADA, "0", "1", "-1")])]).unwrap();
    writer.rewind(LedgerId::VENUE, &[Restore { kept: 1, stamp: Stamp(3_000_000) }], &[]).unwrap();
    writer.store(&[block(2, vec![fill(ADA, "0", "2", "-2")]), block(3, vec![])]).unwrap();
    assert_eq!(
        outline(&writer, ADA, seconds(1, 3), Some("-2")).unwrap(),
        "0,opening,0,0 2,fill,-2,-2 2,cash,,-2"
    );
}
