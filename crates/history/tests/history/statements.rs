use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::open;

const HEADER: &str = "time,block,kind,market,size,price,realised,fee,reference,change,total\n";

fn statement(writer: &Writer, number: u64, account: Account) -> Result<String, Error> {
    let at = BlockInfo { number, stamp: Stamp(number * 1_000_000), ..BlockInfo::default() };
    let mut csv = Vec::new();
    writer.history().statement(
        ADA,
        &Closing { at, account, markets: vec!["BTC".into()] },
        &mut csv,
    )?;
    Ok(String::from_utf8(csv).unwrap().strip_prefix(HEADER).unwrap().to_owned())
}

fn account(cash: &str, balance: &str, positions: Vec<Position>) -> Account {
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
