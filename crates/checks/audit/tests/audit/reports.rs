//! Reports that a venue should not have taken, and time that it should have counted.

use fixtures::key;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidewater_audit::Check;
use wire::*;

use crate::tape::{Tape, change};
use crate::world::*;
use crate::wrong_venues::limit;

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

/// One pace, and a report from each reporter whose clock has a lead, in seconds.
fn hear(world: &mut World, leads: [Option<i64>; 3]) {
    world.pass(1);
    let Action::Report { markets, assets } = world.report() else { unreachable!() };
    let echo = world.venue.now.echo();
    let reports = leads.into_iter().enumerate().filter_map(|(seat, lead)| {
        let clock = Stamp(echo.stamp.0.saturating_add_signed(lead? * 1_000_000));
        let report =
            Action::TimedReport { markets: markets.clone(), assets: assets.clone(), echo, clock };
        Some(world.sign(VENUE, &key("reporter", VENUE, seat), report))
    });
    let reports = reports.collect();
    world.commit_at_venue(vec![], reports);
}

#[test]
fn a_bound_that_follows_one_reporters_clock_is_found_from_version_5() {
    let mut world = World::found_with(Version::V4, |_| {});
    (world.reporting, world.relayed[0]) = (false, (false, false));
    world.power_cut(Downtime::Estimated, Span(0));
    hear(&mut world, [Some(0), Some(1_000), None]);
    assert!(world.tape.audit().is_clean());
    world.tape.of(VENUE).next_back().unwrap().block.version = Version::V5;
    let report = world.tape.audit();
    assert!(report.to_string().contains("only a minority of the reporters"), "{report}");
}

#[test]
fn a_liquidation_may_wait_only_while_the_reporters_disagree() {
    let mut world = World::found_with(Version::V5, |deployment| {
        deployment.protocol.seizure_window = Span::seconds(100);
    });
    let (long, short) = (trader("long"), trader("short"));
    world.lock(&long, DOLLARS, 1_100, Span::hours(1));
    world.lock(&short, DOLLARS, 50_000, Span::hours(1));
    world.pass(2);
    world.trade(&long, &short, 100);
    world.marks[0] = Price::whole(96);
    world.pass(2);
    world.place(&short, limit(Side::Buy, 100, 93)).unwrap();
    world.reporting = false;
    world.power_cut(Downtime::Estimated, Span(0));
    let states = [VENUE, FIRST, SECOND].map(|ledger| world.export(ledger)).concat();
    world.marks[0] = Price::whole(93);
    (0..120).for_each(|_| hear(&mut world, [Some(0), Some(60), None]));
    assert_eq!(world.tape.audit().violations, []);
    assert_eq!(world.tape.audit_from(&states).violations, []);

    for signed in world.tape.of(VENUE).flat_map(|it| &mut it.block.commands) {
        if let Action::TimedReport { echo, clock, .. } = &mut signed.command.action {
            *clock = echo.stamp;
        }
    }
    let report = world.tape.audit();
    assert!(report.violations.iter().any(|it| it.check == Check::MissedLiquidation), "{report}");
}

#[test]
fn one_wrong_clock_and_silent_reporters_never_leave_a_bound_that_the_audit_rejects() {
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let version = if seed % 4 == 0 { Version::V4 } else { Version::V5 };
        let (mut world, mut missed) = (World::found_with(version, |_| {}), 0);
        world.reporting = false;
        for _ in 0..12 {
            if rng.random_bool(0.4) {
                let seconds = *[0, 1, 100].choose(rng).unwrap();
                let downtime = *[Downtime::Estimated, Downtime::Unknown].choose(rng).unwrap();
                world.power_cut(downtime, Span::seconds(seconds));
                missed += seconds as i64;
            }
            world.relayed[0] = (true, rng.random_bool(0.2));
            let error = *[-1_000, -3, 0, 1, 1_000].choose(rng).unwrap();
            let leads = [error, 0, 0].map(|it| rng.random_bool(0.7).then_some(missed + it));
            (0..rng.random_range(1..12)).for_each(|_| hear(&mut world, leads));
        }
        let report = world.tape.audit();
        assert!(report.is_clean(), "seed {seed}: {report}");
    }
}

/// That many reporters follow the first market from 100 to 102 and back, one after another.
fn followed_in_turn(count: usize) -> Tape {
    let reporters = Vec::from_iter((0..count).map(|it| key("reporter", VENUE, it)));
    let mut world = World::unstarted(Version::CURRENT, |it| {
        it.venue.reporters = reporters.iter().map(SecretKey::public).collect();
    });
    world.reporting = false;
    for mark in [100, 102, 100] {
        world.marks[0] = Price::whole(mark);
        for reporter in &reporters {
            world.pass(1);
            world.run(VENUE, reporter, world.report()).unwrap();
            world.pass(1);
        }
    }
    world.tape
}

#[test]
fn any_number_of_honest_reporters_may_follow_a_move_in_turn() {
    for count in 1..=6 {
        assert_eq!(followed_in_turn(count).audit().violations, [], "{count} reporters");
    }
}

#[test]
fn a_price_outside_four_evenly_split_reports_is_found() {
    // The venue goes back to 100 while two reporters still say 102.
    for wrong in [99, 103] {
        let (mut tape, mut has_risen) = (followed_in_turn(4), false);
        let mut is_back = |it: &MarketPrice| {
            has_risen |= it.price == Price::whole(102);
            has_risen && it.price == Price::whole(100)
        };
        change!(tape, VENUE, Event::Prices { markets, .. } if markets.first().is_some_and(&mut is_back) => markets[0].price = Price::whole(wrong));
        let report = tape.audit();
        let finding = format!("{} is not the median", Price::whole(wrong));
        assert!(report.to_string().contains(&finding), "{report}");
    }
}

#[test]
fn a_bound_that_drops_its_estimate_before_the_link_answers_is_found() {
    let mut world = World::found(Span::hours(1));
    world.relayed[0] = (false, false);
    world.power_cut(Downtime::Estimated, Span(0));
    while !world.venue.link(FIRST).bound(&world.venue.now).upper.unwrap().is_unanswered() {
        world.pass(1);
    }
    assert_eq!(world.tape.audit().violations, []);
    let life = Protocol::default().heights_ceil(LIEN_LIFE_MAX);
    change!(world.tape, VENUE, Event::Bound { bound: Bound { upper: Some(upper), .. }, .. }
        if upper.is_unanswered() => *upper = upper.for_ends().plus(life));
    assert!(world.tape.audit().to_string().contains("dropped its estimate"));
}
