//! Reports that a venue should not have taken, and time that it should have counted.

use fixtures::key;
use tidewater_audit::Check;
use wire::*;

use crate::tape::Tape;
use crate::world::*;

const MISSED: Span = Span::seconds(100);

/// A power cut, and then one block with a report from each reporter, which names an unlisted market.
fn timed_outage() -> Tape {
    let mut world = World::found(Span::hours(1));
    world.power_cut(Downtime::Unknown, MISSED);
    let Action::Report { mut markets, assets } = world.report() else { unreachable!() };
    markets.push(MarketPrice { market: MarketId(9), price: Price::whole(1) });
    let (echo, clock) = (world.venue.now.echo(), world.venue.now.stamp.after(MISSED));
    let report = Action::TimedReport { markets, assets, echo, clock };
    let reports =
        (0..3).map(|it| world.sign(VENUE, &key("reporter", VENUE, it), report.clone())).collect();
    world.submit(reports).unwrap();
    Tape { told: vec![], told_last: vec![], ..world.tape }
}

/// What the audit finds once the last block's reports are changed, and its effects are not.
fn findings(change: impl Fn(&mut Action)) -> Vec<Check> {
    let mut tape = timed_outage();
    let last = tape.of(VENUE).next_back().unwrap();
    for (seat, signed) in last.block.commands.iter_mut().enumerate() {
        change(&mut signed.command.action);
        *signed = signed.command.clone().sign(&key("reporter", VENUE, seat));
    }
    let mut checks = Vec::from_iter(tape.audit().violations.iter().map(|it| it.check));
    checks.dedup();
    checks
}

fn findings_with_time(change: impl Fn(&mut Echo, &mut Stamp)) -> Vec<Check> {
    findings(|action| {
        let Action::TimedReport { echo, clock, .. } = action else { unreachable!() };
        change(echo, clock);
    })
}

#[test]
fn a_bound_that_leaves_out_time_that_the_reporters_counted_is_found() {
    assert_eq!(findings(|_| {}), []);
    let later = findings_with_time(|_, clock| *clock = clock.after(Span::seconds(1)));
    assert_eq!(later, [Check::BoundUnproven]);
}

#[test]
fn a_report_that_was_old_or_from_before_an_outage_or_from_the_future_is_found() {
    let changes: [fn(&mut Echo, &mut Stamp); 4] = [
        |echo, _| echo.stamp.0 -= Span::seconds(2).0 + 1,
        |echo, _| echo.stamp.0 += 1,
        |echo, _| echo.term -= 1,
        |echo, _| echo.term += 1,
    ];
    assert_eq!(changes.map(findings_with_time), [[Check::BadPrice]; 4]);
}

#[test]
fn a_plain_report_in_version_4_and_a_good_price_that_was_skipped_are_found() {
    let plain = findings(|action| *action = Action::Report { markets: vec![], assets: vec![] });
    assert!(plain.contains(&Check::MalformedRecord));
    let skipped = findings(|action| {
        let Action::TimedReport { markets, .. } = action else { unreachable!() };
        markets.last_mut().unwrap().market = MarketId(0);
    });
    assert_eq!(skipped, [Check::BadPrice]);
}

#[test]
fn each_version_is_audited_by_its_own_rules_across_the_activation() {
    let mut world = World::found_with(Version::V3, |_| {});
    for (version, mark) in [(Version::V3, 101), (Version::V4, 102), (Version::V4, 103)] {
        (world.venue.version, world.marks[0]) = (version, Price::whole(mark));
        world.relayed[0] = (false, false);
        world.power_cut(Downtime::Unknown, Span(0));
        world.pass(3);
        let is_estimated =
            world.venue.link(FIRST).bound(&world.venue.now).upper.unwrap().is_unmeasured();
        assert_eq!(is_estimated, mark == 103, "only clocks that it has read can time an outage");
        world.relayed[0] = (true, true);
        world.pass(3);
    }
    let report = world.tape.audit();
    assert!(report.is_clean(), "{report}");
}
