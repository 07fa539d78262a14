//! Which reports count, and for how long.

use ledger::Rules;
use wire::*;

use crate::desk::*;
use crate::usual::*;

#[test]
fn reports_that_are_held_up_set_no_mark_however_steadily_they_come() {
    let outage = |desk: &mut Desk, span| drop(desk.block_after(span, vec![]));
    for pass in [Desk::wait, outage] {
        for late in [10_001, 20_000, 28_000].map(Span::millis) {
            let mut desk = usual();
            desk.reporting = false;
            pass(&mut desk, late);
            (desk.marks[0], desk.report_age, desk.reporting) = (n("92"), late, true);
            (0..50).for_each(|_| desk.tick());
            assert_eq!(desk.btc(), (n("100"), Some(Doubt::Old)));
            let refusal = desk.run_as(desk.deployment.venue.reporters[0], desk.report());
            assert!(refusal.is_err_and(|it| it.is_retryable()));
            (desk.marks[0], desk.report_age) = (n("99"), Span(0));
            desk.tick();
            assert_eq!(desk.btc(), (n("99"), None));
        }
    }
}

#[test]
fn a_price_is_as_old_as_the_oldest_report_of_its_majority() {
    let mut desk = usual();
    desk.reporting = false;
    desk.wait(Span::seconds(8));
    for (seat, age) in [0, 0, 7].into_iter().enumerate() {
        desk.report_age = Span::seconds(age);
        desk.run_as(desk.deployment.venue.reporters[seat], desk.report()).unwrap();
    }
    desk.wait(Span::seconds(3));
    assert_eq!(desk.btc().1, None);
    desk.tick();
    assert_eq!(desk.btc().1, Some(Doubt::Old));
}

/// Runs `action` from a reporter just as it is.
fn run_unchanged(action: Action, request: RequestId) -> Outcome {
    let mut desk = usual();
    let reporter = desk.deployment.venue.reporters[0];
    let command = Command { action, request, ..desk.command((reporter, desk.report())) };
    let mut context = desk.context();
    desk.venue.execute(&mut context, &[], &[&command]).remove(0)
}

#[test]
fn a_plain_report_is_refused_with_the_upgrade_step_unless_its_reporter_has_taken_that() {
    let (report, request) = (usual().report(), RequestId([7; 16]));
    let refusal = run_unchanged(report.clone(), request).unwrap_err();
    assert!(!refusal.is_retryable() && refusal.to_string().contains("upgrade `tidewater oracle`"));
    assert_eq!(run_unchanged(report, request.marked()), Err(Refusal::PricesStale));
}

#[test]
fn a_report_that_echoes_a_block_yet_to_come_is_refused() {
    let desk = usual();
    let now = desk.context().block.echo();
    for echo in [Echo { term: 1, ..now }, Echo { stamp: now.stamp.after(Span(1)), ..now }] {
        let report = desk.report().timed_for(Version::V4, echo, desk.now);
        assert_eq!(run_unchanged(report, RequestId([0; 16])), Err(Refusal::PricesStale));
    }
}

#[test]
fn a_bad_price_stops_no_other_in_its_report() {
    let mut desk = usual();
    desk.reporting = false;
    let (unlisted, asset) = (MarketId(9), AssetId(9));
    let markets = [(unlisted, "5"), (SOL, "0"), (BTC, "99")];
    let markets = markets.map(|(market, price)| MarketPrice { market, price: n(price) }).to_vec();
    let assets = vec![AssetPrice { asset, price: n("1") }];
    let skipped = [unlisted, SOL].map(|market| Priced::Market { market });
    let skipped = [&skipped[..], &[Priced::Asset { asset }]].concat();
    let reporters = desk.deployment.venue.reporters.clone();
    for reporter in &reporters {
        let report = Action::Report { markets: markets.clone(), assets: assets.clone() };
        assert_eq!(
            desk.run_as(*reporter, report),
            Ok(Done::PartlyReported { skipped: skipped.clone() })
        );
    }
    assert_eq!(desk.btc(), (n("99"), None));
    let all_bad = Action::Report { markets: vec![], assets };
    assert_eq!(desk.run_as(reporters[0], all_bad), Err(Refusal::UnknownAsset { asset }));
}

#[test]
fn a_report_replaces_no_price_of_one_with_a_later_echo_and_a_later_clock() {
    let (old, new) = (Span::millis(9_800), Span(0));
    for (echo_age, clock_age, mark) in [(old, old, "100"), (old, new, "99"), (new, old, "99")] {
        let mut desk = usual();
        desk.reporting = false;
        let [stamp, clock] = [echo_age, clock_age].map(|age| Stamp(desk.now.0 - age.0));
        let markets = vec![MarketPrice { market: BTC, price: n("99") }];
        let report =
            Action::TimedReport { markets, assets: vec![], echo: Echo { term: 0, stamp }, clock };
        let reports = desk.deployment.venue.reporters[..3].iter().map(|it| (*it, report.clone()));
        let outcomes = desk.block_after(PACE, reports.collect());
        assert_eq!(desk.btc(), (n(mark), None));
        if mark == "100" {
            let skipped = vec![Priced::Market { market: BTC }];
            assert_eq!(outcomes[0], Ok(Done::PartlyReported { skipped }));
            desk.wait(Span::seconds(9));
            assert_eq!(desk.btc().1, None);
        }
    }
}
