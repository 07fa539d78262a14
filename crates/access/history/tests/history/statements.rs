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
    let stated = |period| text(writer.history().statement(ADA, period, None)).unwrap();
    let (from, to) = (Some(Stamp(600_000_000)), Some(Stamp(900_000_000)));
    let lines = Vec::from_iter(stated(Period::default()).lines().map(|line| format!("{line}\n")));
    let opening = "1970-01-01T00:10:00.000000Z,599,opening,,,,,,,599,599\n";
    let closing = "1970-01-01T00:15:00.000000Z,899,cash,,,,,,,,899\n";
    assert_eq!(stated(Period { from, to }), [opening, &lines[599..900].concat(), closing].concat());
}
