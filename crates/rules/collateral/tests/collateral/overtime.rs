//! A lien's life between its expiry and its end, and what the venue is told of that.

use fixtures::{Solo, deployment, key};
use ledger::Ledger;
use tidewater_collateral::Collateral;
use wire::*;

use crate::world::*;

/// A day, in heights.
const DAY: u64 = 864_000;

impl World {
    /// Both ledgers run version 5.
    fn released() -> Self {
        let alice = SecretKey::from_phrase("alice");
        let mut world = Self {
            venue: Solo::found(&deployment(2), LedgerId::VENUE),
            home: Solo::found(&deployment(2), HOME),
            alice,
        };
        (world.venue.version, world.home.version) = (Version::V5, Version::V5);
        world.home.run(&key("issuer", HOME, 0), mint(world.alice.public(), usd(1_000))).unwrap();
        world
    }

    /// Two round trips, which is enough for each ledger to learn the other's version.
    fn exchange(&mut self) {
        for _ in 0..2 {
            self.prove([]);
            self.home.relay_to(&mut self.venue);
        }
    }

    fn announced(&self) -> Vec<Overtime> {
        let overtime = |message: &Message| match *message {
            Message::Overtime { overtime } => Some(overtime),
            _ => None,
        };
        self.venue.received().iter().filter_map(overtime).collect()
    }

    fn ends(&self) -> Vec<Option<u64>> {
        self.holdings().liens.iter().map(|lien| Some(lien.end?.0)).collect()
    }
}

#[test]
fn a_receipt_gives_the_expiry_and_the_end() {
    let mut world = World::of(&deployment(2));
    let Ok(Done::Lien { lien }) =
        world.ask(Action::Lock { asset: USD, amount: usd(1), life: HOUR })
    else {
        panic!("no lien")
    };
    assert_eq!((lien.expiry, lien.end), (Height(36_000), Some(Height(36_000 + DAY))));
}

#[test]
fn a_lien_can_be_seized_and_dropped_until_its_end_and_then_returns() {
    let mut world = World::of(&deployment(2));
    let lien = world.lock(300, HOUR);
    world.home.now.height = Height(36_000 + DAY - 1);
    let messages = [seize(1, lien, 100), Message::Drop { lien, amount: usd(50) }];
    assert_eq!(results(&world.prove(messages)), [true]);
    assert_eq!(world.totals(), [750, 150, 100].map(usd));
    world.home.now.height = Height(36_000 + DAY);
    assert_eq!(results(&world.prove([seize(2, lien, 100)])), [false]);
    assert_eq!(world.totals(), [900, 0, 100].map(usd));
}

#[test]
fn a_lien_in_overtime_is_extended_only_if_the_venue_still_claims_it() {
    let mut world = World::of(&deployment(2));
    world.venue.version = Version::V5;
    let (lien, later) = (world.lock(300, HOUR), world.lock(300, Span::hours(3)));
    world.exchange();
    world.home.wait(Span::hours(2));
    assert_eq!(code(world.ask(Action::Extend { lien, life: HOUR })), "link_stale");
    world.venue.version = Version::V6;
    world.exchange();
    world.home.wait(Span::hours(2));
    assert!(world.ask(Action::Extend { lien, life: HOUR }).is_err_and(|it| !it.is_retryable()));
    assert_eq!(code(world.ask(Action::Extend { lien: later, life: HOUR })), "ok");
    assert_eq!(world.ends(), [Some(36_000 + DAY), Some(180_000 + DAY)]);
}

#[test]
fn no_lien_from_before_the_activation_changes_unless_it_is_extended_past_all_of_them() {
    let mut world = World::released();
    let [brief, _] = [1, 3].map(|hours| world.lock(100, Span::hours(hours)));
    world.home.version = Version::V6;
    world.ask(Action::TopUp { lien: brief, amount: usd(1), life: None }).unwrap();
    for hours in [2, 4] {
        world.lock(100, Span::hours(hours));
    }
    assert_eq!(world.ends(), [None, None, None, Some(144_000 + DAY)]);
    world.ask(Action::Extend { lien: brief, life: Span::hours(5) }).unwrap();
    world.home.wait(Span::hours(4));
    world.home.commit(vec![], vec![]);
    assert_eq!(world.ends(), [Some(180_000 + DAY), Some(144_000 + DAY)]);
}

#[test]
fn the_venue_is_told_once_whichever_ledger_activates_first() {
    for is_home_first in [true, false] {
        let mut world = World::released();
        world.lock(100, HOUR);
        *if is_home_first { &mut world.home.version } else { &mut world.venue.version } =
            Version::V6;
        world.exchange();
        assert_eq!(world.announced(), []);
        (world.home.version, world.venue.version) = (Version::V6, Version::V6);
        world.exchange();
        world.exchange();
        assert_eq!(world.announced(), [Overtime { from: Height(36_001), heights: DAY }]);
    }
}

#[test]
fn a_deployments_own_overtime_outlasts_a_restart_before_the_activation() {
    let mut world = World::of(&Deployment { overtime: Some(HOUR), ..deployment(2) });
    let founded =
        Ledger::<Collateral>::found(&Deployment { overtime: Some(HOUR), ..deployment(2) }, HOME);
    let mut bytes = vec![];
    founded.unwrap().save(&mut bytes).unwrap();
    world.home.ledger = Ledger::load(&mut &bytes[..]).unwrap();
    world.home.run(&key("issuer", HOME, 0), mint(world.alice.public(), usd(1))).unwrap();
    world.lock(1, HOUR);
    assert_eq!(world.ends(), [Some(72_000)]);
}

#[test]
fn an_overtime_past_seven_days_is_refused() {
    let check = |span| Deployment { overtime: Some(span), ..deployment(1) }.check();
    assert_eq!(check(Span::hours(7 * 24)), Ok(()));
    assert!(check(Span(Span::hours(7 * 24).0 + 1)).unwrap_err().to_string().contains("7days"));
}

#[test]
fn a_lien_in_overtime_can_be_extended_after_a_repair() {
    let mut world = World::of(&deployment(2));
    let lien = world.lock(300, HOUR);
    world.exchange();
    world.home.wait(Span::hours(2));
    world.home.operate(Operation::SuspendLink { peer: LedgerId::VENUE }).unwrap();
    let half = world.home.plan_repair(LedgerId::VENUE, 1, Usd::ZERO);
    world.home.operate(half).unwrap();
    assert_eq!(code(world.ask(Action::Extend { lien, life: HOUR })), "ok");
}
