//! With segments absent, an answer is right or says what it lacks.

use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::open;
use crate::segments::{remove, sealed};
use crate::statements::text;
use crate::traffic::*;

#[test]
fn no_range_closes_with_cash_from_among_gaps_whose_movements_cancel() {
    let (folder, mut writer) = open();
    for number in 1..=35 {
        let moved = match number {
            5 => vec![cash(ADA, CashReason::WriteDown, "100", "100")],
            22 => vec![cash(ADA, CashReason::WriteDown, "-60", "40")],
            28 => vec![cash(ADA, CashReason::WriteDown, "-40", "0")],
            35 => vec![cash(ADA, CashReason::WriteDown, "1", "1")],
            _ => vec![cash(BOB, CashReason::WriteDown, "0", "0")],
        };
        writer.store(&[block(number, moved)]).unwrap();
    }
    writer.seal(every(1)).unwrap();
    let stated = |from, to| text(writer.history().statement(ADA, seconds(from, to), None));
    for absent in [&[0, 2][..], &[1]] {
        remove(&folder, &writer, absent);
        assert!(matches!(stated(10, 20), Err(Error::NotRecorded { .. })));
        assert!(stated(15, 33).unwrap().starts_with("1970-01-01T00:00:01.000000Z,0,opening"));
    }
}

#[test]
fn no_range_of_collateral_starts_or_ends_where_a_lien_may_be_hidden() {
    let (folder, writer, _) = sealed();
    remove(&folder, &writer, &[0, 2]);
    // Bob has nothing now, and no entry is left to show what he had.
    let at = BlockInfo { number: 45, stamp: Stamp(450_000_000), ..BlockInfo::default() };
    let stated = |period| {
        let closings = vec![Some((at, Holdings::default()))];
        writer
            .history()
            .collateral_statement(BOB, period, closings, &[])?
            .collect::<Result<Vec<_>, _>>()
    };
    for period in [blocks(12, 18), blocks(12, 40), blocks(0, 18), blocks(0, 5)] {
        assert!(matches!(stated(period), Err(Error::NotRecorded { .. })), "{period:?}");
    }
    assert!(stated(blocks(30, 40)).is_ok() && stated(blocks(5, 40)).is_ok());
}

#[test]
fn a_statement_may_start_where_the_dropped_segments_end() {
    let (folder, writer, traffic) = sealed();
    let stated = |it| traffic.statement(&writer.history(), it, blocks(20, 43)).unwrap();
    let known = |account| {
        let is_known = |line: &&str| {
            [",opening,", "_unrealised,", ",cash,"].iter().any(|it| line.contains(it))
        };
        let after_block = |line: &str| line.splitn(3, ',').last().map(str::to_owned);
        Vec::from_iter(stated(account).lines().filter(is_known).map(after_block))
    };
    let right = [ADA, Key::FUND].map(known);
    remove(&folder, &writer, &[0, 1]);
    assert_eq!([ADA, Key::FUND].map(known), right);
}

#[test]
fn the_funds_statement_passes_over_an_absent_segment() {
    let ((folder, mut writer), mut traffic) = (open(), Traffic::new(1));
    traffic.run(45, &mut [&mut writer]);
    // Each segment's first block then comes some time after the end of the one before.
    writer.seal(Sealing { every: Span::seconds(95), ..Sealing::default() }).unwrap();
    remove(&folder, &writer, &[1, 2]);
    let whole = traffic.statement(&writer.history(), Key::FUND, Period::default()).unwrap();
    assert!(whole.contains(",not_recorded,"), "{whole}");
}

#[test]
fn an_order_is_partial_if_an_absent_segment_may_have_a_newer_one_with_its_client_id() {
    let ((folder, mut writer), first) = (open(), TestOrder::new(ADA, 1, 1));
    let (second, open) = (TestOrder { id: 2, ..first }, TestOrder::new(ADA, 3, 1));
    let placed = first.is_cancelled().and(open.rests());
    writer.store(&[placed.in_block(1), second.takes(1).in_block(2)]).unwrap();
    writer.seal(Sealing { entries: 1, ..Sealing::default() }).unwrap();
    remove(&folder, &writer, &[0]);
    let report = |it: TestOrder| writer.history().order(ADA, it.client_id()).unwrap().unwrap();
    assert_eq!([first, open].map(|it| report(it).partial), [true, false]);
}

#[test]
fn a_list_of_orders_names_a_gap_if_their_reports_are_in_a_later_segment_that_is_absent() {
    let ((folder, mut writer), mut traffic) = (open(), Traffic::new(1));
    traffic.run(15, &mut [&mut writer]);
    traffic.run(10, &mut [&mut writer]);
    writer.seal(every(10)).unwrap();
    remove(&folder, &writer, &[1]);
    let early = Finished { period: blocks(0, 10), ..Finished::default() };
    let page = writer.history().finished_orders(ADA, early, Paging::default()).unwrap();
    assert_eq!(page.coverage[0].gaps, [Blocks { after: 0, through: 19 }]);
}

#[test]
fn a_history_follows_a_restore_that_undoes_absent_segments() {
    for absent in [&[2][..], &[0, 1, 2], &[3]] {
        let ((folder, mut writer, mut traffic), (_whole, mut plain, _)) = (sealed(), sealed());
        remove(&folder, &writer, absent);
        traffic.restore(25, &mut [&mut writer, &mut plain]).unwrap();
        traffic.run(15, &mut [&mut writer, &mut plain]);
        let [own, right] = [writer, plain].map(|it| {
            let (history, minutes) = (it.history(), Interval::new(Span::seconds(60)).unwrap());
            let fund = traffic.statement(&history, Key::FUND, blocks(50, 58)).unwrap();
            let totals =
                Vec::from_iter(fund.lines().map(|it| it.split(',').nth(10).map(str::to_owned)));
            (totals, pages_of(99, |it| history.candles(MarketId(0), minutes, blocks(30, 99), it)))
        });
        assert_eq!(own, right, "{absent:?}");
    }
}

#[test]
fn an_open_order_does_not_count_a_lost_fill_that_is_in_an_absent_segment() {
    let ((folder, mut writer), order) = (open(), TestOrder::new(ADA, 1, 5));
    writer.store(&[order.rests().in_block(1), order.fills(2).in_block(2)]).unwrap();
    writer.seal(Sealing { entries: 1, ..Sealing::default() }).unwrap();
    remove(&folder, &writer, &[0]);
    writer.rewind(LedgerId::VENUE, &[Restore { kept: 1, stamp: Stamp(9_000_000) }], &[]).unwrap();
    let report = writer.history().order(ADA, order.client_id()).unwrap().unwrap();
    assert_eq!((report.filled, report.partial), (Size::ZERO, true));
}
