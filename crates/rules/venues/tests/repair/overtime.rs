//! Overtime through activations, restores and repairs. The venue never counts on more than its ledger gives.

use fixtures::Solo;
use wire::*;

use crate::world::*;

const HOUR: Span = Span::hours(1);

fn founded(version: Version) -> World {
    let mut deployment = Deployment { overtime: None, ..terms(1) };
    deployment.venue.settlement_interval = Span::hours(8);
    let (mut venue, mut home) = (Solo::found(&deployment, VENUE), Solo::found(&deployment, HOME));
    (venue.version, home.version) = (version, version);
    World::funded(venue, home)
}

impl World {
    /// What the venue counts on, and what the collateral ledger gives.
    fn overtimes(&self) -> [Overtime; 2] {
        let query = Query::Overtime { ledger: HOME };
        [self.venue.ledger.query(&query), self.home.ledger.query(&query)].map(|it| match it {
            Ok(View::Overtime(overtime)) => overtime,
            _ => Overtime::default(),
        })
    }

    fn run_for(&mut self, span: Span) {
        self.pass(span);
        (0..3).for_each(|_| self.relay());
    }
}

/// Ann owes $400 on a lien of 9,000 that is an hour past its expiry. SALT is wrongly reported at 0.05.
fn debtor_in_overtime() -> (World, World) {
    let mut world = founded(Version::CURRENT);
    world.lock(ANN, 9_000, HOUR).unwrap();
    world.relay();
    world.release(ANN, ANNS, 5_000).unwrap();
    world.ann_loses();
    world.salt_price = Price(50_000);
    world.relay();
    let before_the_lapse = world.clone();
    world.run_for(Span::hours(2));
    assert_eq!((world.claimed(ANN), world.cash(ANN)), (salt(9_000), usd(-400)));
    (before_the_lapse, world)
}

#[track_caller]
fn assert_ann_pays_her_debt_and_no_more(world: &mut World) {
    world.salt_price = Price::whole(1);
    world.run_for(Span::seconds(1));
    assert_eq!((world.free(ANN), world.cash(ANN)), (salt(14_600), usd(0)));
    world.assert_sound();
}

#[test]
fn the_venue_learns_of_overtime_whichever_ledger_activates_first() {
    for is_home_first in [true, false] {
        let mut world = founded(Version::V5);
        *if is_home_first { &mut world.home.version } else { &mut world.venue.version } =
            Version::V6;
        world.relay();
        assert_eq!(world.overtimes()[0], Overtime::default());
        (world.home.version, world.venue.version) = (Version::V6, Version::V6);
        world.relay();
        world.reload_venue();
        let from = world.holdings(BOB).liens[0].expiry.plus(1);
        assert_eq!(world.overtimes(), [Overtime { from, heights: 864_000 }; 2]);
    }
}

#[test]
fn a_ledger_that_is_restored_to_before_its_activation_takes_its_overtime_back() {
    // The second statement would move too much, and is refused.
    for cash_max in [NO_LIMIT, 0] {
        let mut world = founded(Version::V5);
        let backup = world.clone();
        (world.home.version, world.venue.version) = (Version::V6, Version::V6);
        world.deposit(5).unwrap();
        world.relay();
        assert_ne!(world.overtimes()[0], Overtime::default());
        world.home.version = Version::V5;
        world.restore_home(&backup);
        world.repair(cash_max);
        assert_eq!(world.statement().0.applied, cash_max > 0);
        assert_eq!(world.overtimes(), [Overtime::default(); 2]);
        world.home.version = Version::V6;
        world.repair(NO_LIMIT);
        let [counted, given] = world.overtimes();
        assert!(counted == given && given.heights > 0);
    }
}

#[test]
fn a_venue_that_is_restored_to_before_its_activation_is_told_again() {
    for activates_first in [true, false] {
        let mut world = founded(Version::V5);
        let backup = world.clone();
        (world.home.version, world.venue.version) = (Version::V6, Version::V6);
        world.relay();
        world.venue.version = if activates_first { Version::V6 } else { Version::V5 };
        world.restore_venue(&backup);
        world.repair(NO_LIMIT);
        world.venue.version = Version::V6;
        world.relay();
        let [counted, given] = world.overtimes();
        assert!(counted == given && given.heights > 0);
    }
}

#[test]
fn held_units_whose_whole_seizure_the_venue_forgot_are_not_bought() {
    let (backup, mut world) = debtor_in_overtime();
    world.restore_venue(&backup);
    world.salt_price = Price::whole(1);
    world.repair(0);
    assert!(world.statement().0.applied);
    assert_ann_pays_her_debt_and_no_more(&mut world);
}

#[test]
fn a_ledger_that_is_restored_between_two_reported_falls_buys_no_units() {
    let (_, mut world) = debtor_in_overtime();
    let backup = world.clone();
    world.salt_price = Price(40_000);
    world.run_for(HOUR);
    world.restore_home(&backup);
    world.repair(0);
    assert!(world.statement().0.applied);
    assert_ann_pays_her_debt_and_no_more(&mut world);
}

#[test]
fn a_repair_that_takes_hours_frees_no_debtor() {
    let (_, mut world) = debtor_in_overtime();
    world.operate_venue(Operation::SuspendLink { peer: HOME }).unwrap();
    world.salt_price = Price::whole(1);
    world.run_for(Span::hours(20));
    world.repair(0);
    assert_ann_pays_her_debt_and_no_more(&mut world);
}

#[test]
fn a_lien_that_version_5_wrote_off_is_not_renewed_with_no_claim_on_it() {
    let mut world = founded(Version::V5);
    world.home.version = Version::V6;
    world.relay();
    let lien = world.lock(ANN, 9_000, Span::hours(25)).unwrap();
    world.relay();
    world.venue.wait(Span::hours(26));
    world.home.wait(Span::hours(26));
    world.run_for(Span::seconds(1));
    world.run_for(HOUR);
    assert_eq!((world.locked(ANN), world.claimed(ANN)), (salt(9_000), salt(0)));
    world.venue.version = Version::V6;
    world.relay();
    assert!(world.at_home(ANN, Action::Extend { lien, life: Span::hours(100) }).is_err());
    world.run_for(DAY);
    assert_eq!(world.free(ANN), salt(15_000));
}

#[test]
fn a_retirement_during_a_doubt_sells_nothing_and_frees_no_debtor() {
    for is_dark in [false, true] {
        let mut world = founded(Version::CURRENT);
        let set = |status| Operation::SetMarketStatus { market: MarketId(0), status };
        world.ann_buys(400);
        world.operate_venue(set(MarketStatus::Halted)).unwrap();
        world.operate_venue(Operation::RetireLedger { ledger: HOME }).unwrap();
        world.relay();
        (0..if is_dark { 10 } else { 0 }).for_each(|_| world.pass(Span::seconds(1)));
        world.reload_venue();
        assert_eq!((world.claimed(ANN), world.cash(ANN)), (salt(5_000), usd(0)));
        world.mark = 89;
        world.operate_venue(set(MarketStatus::Open)).unwrap();
        (0..4).for_each(|_| world.relay());
        assert!(world.cash(BOB) >= usd(4_000), "the winner has ${}", world.cash(BOB));
        assert!(world.free(ANN) <= salt(10_600) && world.claimed(ANN) == Amount::ZERO);
    }
}

#[test]
fn a_retired_link_is_awaited_no_longer_than_its_lag_requires() {
    let mut world = founded(Version::CURRENT);
    let set = |status| Operation::SetMarketStatus { market: MarketId(0), status };
    world.ann_buys(100);
    world.operate_venue(set(MarketStatus::Halted)).unwrap();
    world.operate_venue(Operation::RetireLedger { ledger: HOME }).unwrap();
    world.relay();
    world.venue.now.term += 1;
    world.operate_venue(set(MarketStatus::Open)).unwrap();
    let tenths_until_the_close = (0..100).position(|_| {
        world.pass(Span::millis(100));
        world.account(ANN).positions.is_empty()
    });
    assert!(matches!(tenths_until_the_close, Some(18..35)), "{tenths_until_the_close:?}");
}

#[test]
fn a_retired_ledgers_lien_still_makes_its_last_seizure_before_its_own_end() {
    let (_, mut world) = debtor_in_overtime();
    world.operate_venue(Operation::RetireLedger { ledger: HOME }).unwrap();
    world.run_for(Span::hours(22));
    assert_eq!(world.cash(ANN), usd(-400));
    world.run_for(Span::seconds(45 * 60));
    assert_eq!((world.cash(ANN), world.account(ANN).seizures), (usd(0), vec![]));
}

#[test]
fn a_retirement_during_a_doubt_frees_no_part_of_a_lien_that_is_far_from_its_expiry() {
    let mut world = founded(Version::CURRENT);
    world.ann_buys(10);
    let halt = Operation::SetMarketStatus { market: MarketId(0), status: MarketStatus::Halted };
    world.operate_venue(halt).unwrap();
    world.operate_venue(Operation::RetireLedger { ledger: HOME }).unwrap();
    (0..4).for_each(|_| world.relay());
    assert_eq!(world.claimed(ANN), salt(5_000));
}
