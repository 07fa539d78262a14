//! The collateral statement, and explanations of what the venue's own tests cannot easily stage.

use tidewater_history::{Error, Incident, Period, Statement, Writer};
use wire::*;

use crate::fixture::*;
use crate::open;

fn changed(change: LienChange, amount: u64) -> Event {
    Event::Lien { lien: lien(0), change, amount: Amount::whole(amount) }
}

fn received(amount: u64, free: u64) -> Event {
    let ([amount, free], kind) =
        ([amount, free].map(Amount::whole), TransferKind::Received { from: BOB });
    Event::Transfer { owner: ADA, asset: FERRO, kind, amount, free }
}

fn store(writer: &mut Writer, number: u64, events: Vec<Event>) {
    writer.store(&[(FERROW, block(number, events).1)]).unwrap();
}

/// Each line's block, kind, changes and totals, for an owner who ends with `free` and `locked`.
fn stated(writer: &Writer, period: Period, free: u64, locked: u64) -> Result<String, Error> {
    let (history, free) = (writer.history(), Amount::whole(free));
    let coverage = history.coverage(FERROW);
    let at = BlockInfo { number: coverage.through, stamp: coverage.stamp, ..BlockInfo::default() };
    let balances = vec![Balance { asset: FERRO, free }];
    let holdings = Holdings { balances, liens: vec![lien(locked)], keepers: vec![] };
    lines_of(history.collateral_statement(ADA, period, vec![Some((at, holdings))], &[])?)
}

fn lines_of(pieces: Statement) -> Result<String, Error> {
    let csv = String::from_utf8(pieces.collect::<Result<Vec<_>, _>>()?.concat()).unwrap();
    let cells = |line: &str| Vec::from_iter(line.split(','))[1..8].join(",").replace(",FERRO", "");
    Ok(Vec::from_iter(csv.lines().skip(1).map(cells)).join(" "))
}

#[test]
fn funds_from_before_transfers_were_recorded_are_shown_and_a_later_difference_is_an_error() {
    let (_folder, mut writer) = open();
    store(&mut writer, 1, vec![changed(LienChange::Locked, 60)]);
    store(&mut writer, 2, vec![received(5, 45), changed(LienChange::Seized, 10)]);
    store(&mut writer, 3, vec![changed(LienChange::Released, 20)]);
    assert_eq!(
        stated(&writer, Period::default(), 65, 30).unwrap(),
        "1,not_recorded,60,0,60,0 1,lock,-60,60,0,60 2,not_recorded,40,0,40,60 \
         2,transfer_in,5,0,45,60 2,seizure,0,-10,45,50 3,release,20,-20,65,30 3,closing,,,65,30"
    );
    let period = |from, to: Option<u64>| Period { from: Some(Stamp(from)), to: to.map(Stamp) };
    assert_eq!(
        stated(&writer, period(3_000_000, None), 65, 30).unwrap(),
        "2,opening,45,50,45,50 3,release,20,-20,65,30 3,closing,,,65,30"
    );
    assert_eq!(
        stated(&writer, period(2_000_001, Some(3_000_000)), 65, 30).unwrap(),
        "2,opening,45,50,45,50 2,closing,,,45,50"
    );
    assert!(matches!(stated(&writer, Period::default(), 66, 30), Err(Error::Damaged(_))));
}

#[test]
fn a_statement_with_no_line_has_its_header() {
    let (_folder, writer) = open();
    let pieces =
        writer.history().collateral_statement(ADA, Period::default(), vec![None], &[]).unwrap();
    assert_eq!(
        pieces.flat_map(Result::unwrap).map(char::from).collect::<String>(),
        "time,block,kind,asset,free_change,locked_change,free,locked,lien,counterparty,payout,number,reference\n"
    );
}

#[test]
fn what_moved_in_a_gap_is_one_line() {
    let (_folder, mut writer) = open();
    store(&mut writer, 1, vec![received(100, 100)]);
    store(&mut writer, 9, vec![]);
    assert_eq!(
        stated(&writer, Period::default(), 70, 25).unwrap(),
        "1,transfer_in,100,0,100,0 9,not_recorded,-30,25,70,25 9,closing,,,70,25"
    );
}

#[test]
fn a_range_has_what_moved_in_a_gap_however_late_that_shows() {
    let (_folder, mut writer) = open();
    store(&mut writer, 1, vec![received(100, 100)]);
    (5..=9).for_each(|number| store(&mut writer, number, vec![]));
    store(&mut writer, 10, vec![received(1, 71)]);
    let stated = |from, to| stated(&writer, seconds(from, to), 71, 25);
    assert_eq!(
        stated(1, 7).unwrap(),
        "0,opening,0,0,0,0 1,transfer_in,100,0,100,0 5,not_recorded,-30,25,70,25 5,closing,,,70,25"
    );
    assert_eq!(stated(7, 9).unwrap(), "5,opening,70,25,70,25 5,closing,,,70,25");
    assert!(matches!(stated(1, 3), Err(Error::NotRecorded { .. })));
}

#[test]
fn no_range_opens_with_a_figure_that_a_gap_may_have_changed() {
    let (_folder, mut writer) = open();
    for (number, free) in [(1, 100), (5, 71), (6, 72), (9, 73)] {
        store(&mut writer, number, vec![received(if number == 1 { 100 } else { 1 }, free)]);
    }
    // The lock of 30 shows only in the holdings, so it may be of either gap.
    assert!(matches!(stated(&writer, seconds(6, 99), 73, 30), Err(Error::NotRecorded { .. })));
    let without_holdings = |period| {
        let pieces = writer.history().collateral_statement(ADA, period, vec![None], &[]).unwrap();
        pieces.collect::<Result<Vec<_>, _>>()
    };
    assert!(matches!(without_holdings(seconds(5, 6)), Err(Error::NotRecorded { .. })));
    assert!(without_holdings(seconds(0, 1)).is_ok());
}

#[test]
fn while_a_ledger_is_silent_no_owners_statement_goes_past_its_gap() {
    let (_folder, mut writer) = open();
    store(&mut writer, 1, vec![]);
    (5..9).for_each(|number| store(&mut writer, number, vec![received(1, number)]));
    for (owner, period) in [(ADA, Period::default()), (BOB, seconds(6, 8))] {
        let mut pieces =
            writer.history().collateral_statement(owner, period, vec![None], &[]).unwrap();
        assert!(pieces.any(|it| matches!(it, Err(Error::NotRecorded { .. }))), "{period:?}");
    }
}

#[test]
fn a_retired_ledger_has_no_totals_after_a_gap_and_no_part_in_a_later_range() {
    let (_folder, mut writer) = open();
    store(&mut writer, 1, vec![received(100, 100)]);
    store(&mut writer, 5, vec![]);
    store(&mut writer, 6, vec![received(1, 71)]);
    let stated = |owner, period| {
        let statement = writer.history().collateral_statement(owner, period, vec![None], &[FERROW]);
        lines_of(statement.unwrap()).unwrap()
    };
    assert_eq!(
        stated(ADA, Period::default()),
        "1,transfer_in,100,0,100,0 5,not_recorded,,,, 6,transfer_in,1,0,, 6,closing_unknown,,,,"
    );
    assert_eq!(stated(BOB, seconds(6, 9)), "0,opening_unknown,,,, 6,closing_unknown,,,,");
    assert_eq!(stated(ADA, seconds(7, 9)), "");
}

#[test]
fn runs_of_the_venue_and_runs_after_the_period_are_not_read() {
    let (folder, mut writer) = open();
    store(&mut writer, 1, vec![received(100, 100)]);
    writer.store(&[block(1, vec![cash(ADA, CashReason::WriteDown, "0", "0"); 1_000])]).unwrap();
    store(&mut writer, 2, vec![changed(LienChange::Locked, 60)]);
    store(&mut writer, 3, vec![changed(LienChange::Extended, 0); 1_000]);
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    database.execute("DELETE FROM entries WHERE id IN (400, 1400)", []).unwrap();
    assert_eq!(
        stated(&writer, Period { from: None, to: Some(Stamp(3_000_000)) }, 40, 60).unwrap(),
        "1,transfer_in,100,0,100,0 2,lock,-60,60,40,60 2,closing,,,40,60"
    );
    assert!(matches!(stated(&writer, Period::default(), 40, 60), Err(Error::Damaged(_))));
}

#[test]
fn a_restore_leaves_its_lost_lines_out_of_the_totals() {
    let (_folder, mut writer) = open();
    store(&mut writer, 1, vec![received(100, 100)]);
    store(&mut writer, 2, vec![changed(LienChange::Locked, 60)]);
    store(&mut writer, 3, vec![received(5, 45)]);
    writer.rewind(FERROW, &[Restore { kept: 1, stamp: Stamp(9_000_000) }], &[]).unwrap();
    let mut after = block(2, vec![changed(LienChange::Locked, 10)]).1;
    after.block.stamp = Stamp(9_000_000);
    writer.store(&[(FERROW, after)]).unwrap();
    assert_eq!(
        stated(&writer, Period::default(), 90, 10).unwrap(),
        "1,transfer_in,100,0,100,0 2,undone_lock,,,100,0 3,undone_transfer_in,,,100,0 \
         2,lock,-10,10,90,10 2,closing,,,90,10"
    );
    let later = Period { from: Some(Stamp(5_000_000)), to: None };
    assert_eq!(
        stated(&writer, later, 90, 10).unwrap(),
        "1,opening,100,0,100,0 2,lock,-10,10,90,10 2,closing,,,90,10"
    );
}

#[test]
fn no_opening_is_dated_before_entries_that_a_later_backup_brought_back() {
    let (_folder, mut writer) = open();
    for number in 1..=4 {
        store(&mut writer, number, vec![received(100, 100 * number)]);
    }
    for (kept, stamp) in [(1, Stamp(8_000_000)), (4, Stamp(9_000_000))] {
        writer.rewind(FERROW, &[Restore { kept, stamp }], &[]).unwrap();
    }
    let mut after = block(5, vec![received(100, 500)]).1;
    after.block.stamp = Stamp(9_000_000);
    writer.store(&[(FERROW, after)]).unwrap();
    let within = stated(&writer, seconds(4, 99), 500, 0);
    assert!(matches!(within, Err(Error::NotRecorded { .. })), "{within:?}");
    assert!(stated(&writer, Period::default(), 500, 0).unwrap().ends_with("closing,,,500,0"));
}

#[test]
fn a_restore_takes_back_a_seizure_a_result_and_a_new_name() {
    let (_folder, mut writer) = open();
    let (amount, value, reason) = (Amount::whole(4), usd("390"), SeizureReason::Release);
    let [kept, lost] = [1, 2].map(SeizureId).map(|id| Seizure {
        id,
        lien: LIEN,
        asset: FERRO,
        amount,
        value,
        reason,
    });
    let issued = |seizure| Event::Seizure { account: ADA, seizure, figures: None };
    let asset = Asset { name: "LOST".into(), ..deployment(1).assets[0].clone() };
    let renamed = Event::Operated { operation: Operation::SetAsset { asset }.into() };
    let late = Event::SeizureSettled { account: ADA, seizure: kept, executed: false };
    writer
        .store(&[block(1, vec![issued(kept)]), block(2, vec![late, issued(lost), renamed])])
        .unwrap();
    writer.rewind(LedgerId::VENUE, &[Restore { kept: 1, stamp: Stamp(9_000_000) }], &[]).unwrap();

    let explain = |incident| writer.history().explain(ADA, incident).unwrap();
    let told = explain(Incident::Latest).unwrap();
    assert_eq!(told.summary[0], "Seizure 1 took 4 FERRO of lien 1-7, and paid $390 of debt.");
    assert_eq!((told.executed, explain(Incident::Seizure(lost.id))), (None, None));
}

#[test]
fn an_explanation_has_the_fee_the_positions_that_were_not_listed_and_a_late_result() {
    let (_folder, mut writer) = open();
    let (price, haircut, conversion_fee) = (Price::whole(100), Rate(200_000), Rate(25_000));
    let (size, maintenance_margin) = (Size::whole(-10), Rate(50_000));
    let [equity, requirement, debt, credit, cash, cost, unrealised, funding] =
        ["1400", "80", "1000", "2400", "-899", "-400", "-100", "-1"].map(usd);
    let markets = vec![MarketFigures { market: MarketId(0), price, size, maintenance_margin }];
    let claimed = Amount::whole(30);
    let assets = vec![AssetFigures { asset: FERRO, price, claimed, haircut, conversion_fee }];
    let figures = Figures {
        equity,
        requirement,
        debt,
        credit,
        cash,
        cost,
        unrealised,
        funding,
        markets,
        assets,
    };
    let (amount, value, reason) = (Amount::whole(4), usd("390"), SeizureReason::Release);
    let seizure = Seizure { id: SeizureId(4), lien: LIEN, asset: FERRO, amount, value, reason };
    let broke = Box::new(Figures { equity: usd("-9.5"), ..figures.clone() });
    let bankrupt = vec![
        Event::Bankruptcy { account: BOB, shortfall: usd("9.5"), anchors: vec![] },
        Event::Seizure { account: BOB, seizure, figures: Some(broke) },
    ];
    let issued = Event::Seizure { account: ADA, seizure, figures: Some(Box::new(figures)) };
    let late = Event::SeizureSettled { account: ADA, seizure, executed: false };
    writer.store(&[block(1, vec![issued, late]), block(2, bankrupt)]).unwrap();

    let explain = |incident| writer.history().explain(ADA, incident).unwrap();
    let told = explain(Incident::Seizure(seizure.id)).unwrap();
    assert_eq!(
        Vec::from_iter(told.steps.iter().map(|it| format!("{} {}", it.what, it.result))).join(", "),
        "Value of BTC -1000, Value of the rest 500, Unrealised result -100, Balance -1000, \
         Credit for FERRO 2400, Equity 1400, Margin for BTC 50, Margin for the rest 30, \
         Maintenance margin 80, Debt 1000, FERRO to pay it all 10.256411, FERRO seized 4, \
         Debt paid 390, Conversion fee 10"
    );
    assert_eq!((told.executed, explain(Incident::Latest)), (Some(false), Some(told)));
    assert_eq!(explain(Incident::Seizure(SeizureId(5))), None);
    assert_eq!(explain(Incident::Breach { block: 1 }), None);

    let summary = writer.history().explain(BOB, Incident::Latest).unwrap().unwrap().summary;
    assert_eq!(
        summary[2],
        "It owed $1000, and had -$9.5 of equity against $80 of maintenance margin."
    );
    assert!(summary[3].starts_with("The account was bankrupt, so in block 2 "), "{summary:?}");
}

#[test]
fn a_last_seizure_is_not_said_to_have_paid_a_debt() {
    let (_folder, mut writer) = open();
    let (price, haircut, conversion_fee) = (Price::whole(100), Rate(200_000), Rate(25_000));
    let assets =
        vec![AssetFigures { asset: FERRO, price, claimed: Amount::ZERO, haircut, conversion_fee }];
    let figures = Some(Box::new(Figures { assets, ..Figures::default() }));
    let (amount, value, reason) = (Amount::whole(4), usd("390"), SeizureReason::Lapse);
    let seizure = Seizure { id: SeizureId(1), lien: LIEN, asset: FERRO, amount, value, reason };
    writer.store(&[block(1, vec![Event::Seizure { account: ADA, seizure, figures }])]).unwrap();
    let told = writer.history().explain(ADA, Incident::Latest).unwrap().unwrap();
    assert!(told.summary[0].ends_with("and added $390 to the account's cash."), "{told:?}");
    assert!(told.steps.iter().any(|it| it.what == "Cash raised" && it.result == "390"));
}

#[test]
fn a_held_seizure_is_explained_with_what_became_of_its_units() {
    let (_folder, mut writer) = open();
    let ([amount, kept, returned], id) = ([76, 16, 60].map(Amount::whole), SeizureId(2));
    let (value, reason) = (Usd::ZERO, SeizureReason::Held);
    let seizure = Seizure { id, lien: LIEN, asset: FERRO, amount, value, reason };
    let mut told_after = |number, event| {
        writer.store(&[block(number, vec![event])]).unwrap();
        writer.history().explain(ADA, Incident::Latest).unwrap().unwrap().summary
    };
    let told = told_after(1, Event::Seizure { account: ADA, seizure, figures: None });
    assert_eq!(told[0], "Seizure 2 took 76 FERRO of lien 1-7, to hold for the account.");
    assert_eq!(told.len(), 2);
    let told = told_after(
        2,
        Event::HeldSettled { account: ADA, seizure: id, asset: FERRO, kept, returned },
    );
    assert_eq!(told[2..], ["In block 2, the venue kept 16 FERRO and sent 60 back."]);
}
