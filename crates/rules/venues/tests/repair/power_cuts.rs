//! Outages of the venue that only its wall clocks have timed.

use wire::*;

use crate::world::*;

/// The venue's first block after an outage of which its clock has counted three seconds.
fn start_again(world: &mut World, really: Span) {
    world.home.wait(really);
    world.home.commit(vec![], vec![]);
    world.venue.wait(Span::seconds(3));
    world.venue.now.term += 1;
    let block = Block { downtime: Downtime::Estimated, ..world.venue.block(vec![], vec![]) };
    world.events = world.venue.commit_block(block).events;
}

fn wait(world: &mut World, seconds: u64) {
    (0..seconds).for_each(|_| world.pass(Span::seconds(1)));
}

/// Whether Ann has a claim that has yet to lapse, and how many positions she has.
pub fn claim_and_positions(world: &World) -> (bool, usize) {
    let account = world.account(ANN);
    let is_live = |it: &Claim| matches!(it.stage, Stage::Backing | Stage::Expiring);
    (account.claims.iter().any(is_live), account.positions.len())
}

fn trading() -> World {
    let mut world = World::new();
    world.ann_buys(100);
    assert_eq!(claim_and_positions(&world), (true, 1));
    world
}

#[test]
fn a_link_that_is_back_within_half_a_window_of_a_power_cut_finds_its_claims_whole() {
    let mut world = trading();
    start_again(&mut world, Span::seconds(3));
    wait(&mut world, 899);
    assert_eq!(claim_and_positions(&world), (true, 1));
    world.relay();
    wait(&mut world, 1_000);
    assert_eq!(claim_and_positions(&world), (true, 1));
    assert!(world.account(ANN).margin.credit > usd(0));
}

#[test]
fn a_claim_is_warned_of_half_a_window_before_it_lapses_after_a_power_cut() {
    let mut world = trading();
    start_again(&mut world, Span::seconds(3));
    let is_warning = |event: &Event| match event {
        Event::Claim { claim, .. } => {
            (claim.lien, claim.stage, claim.credit) == (ANNS, Stage::Expiring, usd(0))
        }
        _ => false,
    };
    assert!(world.events.iter().any(is_warning));
    wait(&mut world, 899);
    assert_eq!(world.account(ANN).claims[0].stage, Stage::Expiring);
    wait(&mut world, 2);
    assert_eq!(world.account(ANN).positions, []);
}

fn set_status(world: &mut World, status: MarketStatus) {
    world.operate_venue(Operation::SetMarketStatus { market: MarketId(0), status }).unwrap();
}

#[test]
fn a_link_that_stays_away_after_a_power_cut_forces_no_sale_and_frees_no_debtor() {
    for overtime in [None, Some(Span(0))] {
        let mut world = World::of(&Deployment { overtime, ..terms(1) });
        world.ann_buys(100);
        start_again(&mut world, Span::seconds(3));
        wait(&mut world, 5);
        set_status(&mut world, MarketStatus::Halted);
        wait(&mut world, 1_000);
        world.reload_venue();
        assert_eq!((claim_and_positions(&world), world.risk().seizures), ((false, 1), 0));
        world.mark = 70;
        set_status(&mut world, MarketStatus::Open);
        wait(&mut world, 3);
        world.relay();
        assert!(world.cash(BOB) > usd(2_900), "the short has {}", world.cash(BOB));
        assert!(world.free(ANN) + world.locked(ANN) <= salt(12_000));
        assert_eq!((world.account(ANN).seizures, world.risk().late_seizures), (vec![], 0));
    }
}

#[test]
fn such_a_lien_still_makes_its_last_seizure_when_the_estimate_nears_its_end() {
    let mut world = trading();
    start_again(&mut world, Span::seconds(3));
    wait(&mut world, 5);
    set_status(&mut world, MarketStatus::Halted);
    wait(&mut world, 1_000);
    let end = world.holdings(ANN).liens[0].end.unwrap_or(world.holdings(ANN).liens[0].expiry);
    let left = Span(world.home.now.height.until(end) * terms(1).protocol.pace.0);
    world.pass(Span(left.0 - Span::hours(1).0));
    wait(&mut world, 1_000);
    assert_eq!(world.risk().seizures, 0);
    wait(&mut world, 1_000);
    assert!(!world.account(ANN).seizures.is_empty());
}

#[test]
fn a_second_outage_excuses_such_claims_for_only_30_s() {
    let mut world = trading();
    start_again(&mut world, Span::seconds(3));
    wait(&mut world, 5);
    set_status(&mut world, MarketStatus::Halted);
    wait(&mut world, 1_000);
    world.pass(Span::seconds(60));
    set_status(&mut world, MarketStatus::Open);
    wait(&mut world, 32);
    assert_eq!(world.account(ANN).positions, []);
}

#[test]
fn a_lien_that_may_have_expired_by_the_wall_clocks_too_is_excused_for_only_30_s() {
    let mut world = trading();
    world.venue.wait(DAY);
    start_again(&mut world, DAY);
    wait(&mut world, 29);
    assert_eq!(claim_and_positions(&world), (false, 1));
    wait(&mut world, 2);
    assert_eq!(claim_and_positions(&world), (false, 0));
}

#[test]
fn an_echo_can_end_one_claims_warning_as_it_makes_another_overdue() {
    let mut world = trading();
    world.lock(ANN, 1_000, Span::hours(2)).unwrap();
    world.relay();
    start_again(&mut world, Span::hours(3));
    world.relay();
    assert_eq!(claim_and_positions(&world), (true, 1));
    world.assert_sound();
    assert!(world.account(ANN).margin.credit > usd(0));
}

#[test]
fn a_restored_venue_keeps_its_claims_until_the_repair_however_long_that_takes() {
    let mut world = trading();
    let backup = world.clone();
    world.venue.restore(&backup.venue);
    start_again(&mut world, Span::hours(1));
    wait(&mut world, 1_000);
    assert_eq!(world.account(ANN).claims[0].stage, Stage::Expiring);
    world.repair(0);
    wait(&mut world, 1_000);
    assert_eq!(claim_and_positions(&world), (true, 1));
    assert!(world.account(ANN).margin.credit > usd(0));
}

#[test]
fn a_link_that_is_abandoned_has_half_a_window_after_the_reopening() {
    let mut world = trading();
    let backup = world.clone();
    world.venue.restore(&backup.venue);
    start_again(&mut world, Span::hours(1));
    wait(&mut world, 1_000);
    world.reopen_venue_without(&[HOME]).unwrap();
    wait(&mut world, 899);
    assert_eq!(claim_and_positions(&world), (true, 1));
    wait(&mut world, 2);
    assert_eq!(claim_and_positions(&world), (false, 0));
}

#[test]
fn a_power_cut_seizes_nothing_from_a_long_lien_and_lets_its_owner_close() {
    let mut world = trading();
    world.mark = 99;
    start_again(&mut world, Span::seconds(3));
    wait(&mut world, 5);
    assert_eq!(world.risk().seizures, 0);
    world.order(BOB, Side::Buy, 100, 99).unwrap();
    world.order(ANN, Side::Sell, 100, 99).unwrap();
    assert_eq!(world.account(ANN).positions, []);
}

#[test]
fn an_expired_lien_pays_for_no_close_far_from_the_mark_although_every_clock_lost_the_outage() {
    for (version, positions) in [(Version::V4, 0), (Version::V5, 1)] {
        let mut world = World::of_versions(version, version);
        world.ann_buys(100);
        start_again(&mut world, Span::hours(25));
        assert_eq!(world.locked(ANN), salt(0));
        wait(&mut world, 5);
        world.order(BOB, Side::Buy, 100, 96).unwrap();
        _ = world.order(ANN, Side::Sell, 100, 96);
        assert_eq!(world.account(ANN).positions.len(), positions);
    }
}

#[test]
fn a_power_cut_late_in_an_earlier_grace_still_leaves_half_a_window() {
    let mut world = trading();
    world.pass(Span::seconds(3));
    wait(&mut world, 890);
    start_again(&mut world, Span::seconds(3));
    wait(&mut world, 899);
    assert_eq!(claim_and_positions(&world), (true, 1));
}

#[test]
fn a_backup_from_before_the_first_block_takes_no_report_from_before_its_restore() {
    let deployment = Deployment { founding_version: Some(Version::V6), ..terms(1) };
    let mut venue = fixtures::Solo::<tidewater_venues::Versioned>::found(&deployment, VENUE);
    let backup = venue.clone();
    assert_eq!(backup.ledger.last().number, 0);
    venue.commit(vec![], vec![]);
    let assets = vec![AssetPrice { asset: SALT, price: Price::whole(1) }];
    let report = Action::Report { markets: vec![], assets };
    let report = venue.sign(&fixtures::key("reporter", VENUE, 0), report);
    venue.restore(&backup);
    let block = Block { downtime: Downtime::Estimated, ..venue.block(vec![], vec![report]) };
    assert_eq!(code(venue.commit_block(block).receipts.remove(0).outcome), "prices_stale");
}
