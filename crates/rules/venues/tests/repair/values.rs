//! A repair turns units into cash only at a price that has been reported since the restore.

use wire::*;

use crate::world::*;

/// After the backup SALT moved to `price`, Ann paid her debt, and Bob took his gain. Returns the backup too.
fn settled_at(price: Price) -> (World, World) {
    let mut world = World::new();
    world.ann_loses();
    let backup = world.clone();
    world.salt_price = price;
    world.relay();
    world.at_venue(ANN, Action::PayDebt { lien: ANNS, value: None }).unwrap();
    world.payout(BOB, 400).unwrap();
    world.relay();
    (world, backup)
}

/// A whole repair, in blocks that hold no report.
fn repair_unreported(world: &mut World) {
    world.epoch += 10;
    world.repair_home();
    let half = world.venue.plan_repair(HOME, world.epoch, usd(NO_LIMIT));
    world.venue.operate(half).unwrap();
    world.carry_to_home();
    world.home.relay_to(&mut world.venue);
}

#[test]
fn a_debt_that_was_paid_after_a_move_in_price_is_not_charged_again() {
    for price in [Price(1_600_000), Price(800_000)] {
        let (mut world, backup) = settled_at(price);
        world.restore_venue(&backup);
        let prices = world.venue.ledger.query(&Query::RepairPrices);
        world.repair(800);
        assert_eq!([world.cash(ANN), world.cash(BOB)], [usd(0); 2]);
        assert_eq!(prices, Ok(View::RepairPrices(vec![AssetPrice { asset: SALT, price }])));
    }
}

#[test]
fn a_statement_is_not_valued_at_the_backups_price_or_while_a_rise_is_suspect() {
    for is_reported in [false, true] {
        let (mut world, backup) = settled_at(Price(1_600_000));
        world.venue.restore(&backup.venue);
        world.venue.commit(vec![], vec![]);
        if is_reported {
            world.salt_price = Price::whole(3);
            world.relay();
        }
        world.reload_venue();
        repair_unreported(&mut world);
        assert!(!world.statement().0.applied);

        world.salt_price = Price(1_600_000);
        world.repair(800);
        assert_eq!([world.cash(ANN), world.cash(BOB)], [usd(0); 2]);
    }
}

#[test]
fn an_outage_just_before_the_statement_does_not_get_it_refused() {
    let (mut world, backup) = settled_at(Price(1_600_000));
    world.restore_venue(&backup);
    world.venue.wait(Span::seconds(30));
    world.home.wait(Span::seconds(30));
    repair_unreported(&mut world);
    assert_eq!([world.cash(ANN), world.cash(BOB)], [usd(0); 2]);
}

#[test]
fn a_seizure_that_its_ledger_forgot_costs_one_conversion_fee() {
    let mut deployment = terms(1);
    deployment.assets[0].conversion_fee = Rate(20_000);
    let mut world = World::of(&deployment);
    world.ann_loses();
    let backup = world.clone();
    let pay = |world: &mut World| {
        world.at_venue(ANN, Action::PayDebt { lien: ANNS, value: None }).unwrap();
        world.relay();
        (world.locked(ANN), world.cash(ANN), world.risk().fund_value)
    };
    let once = pay(&mut world);
    assert!(once.0 < salt(4_600));
    world.restore_home(&backup);
    world.repair_link(NO_LIMIT);
    assert_eq!(pay(&mut world), once);
}

/// A known issue: only the lost blocks had the price of the seizure.
#[test]
#[should_panic = "part of the debt is back"]
fn a_move_in_price_after_a_forgotten_seizure_costs_its_owner_nothing() {
    let (mut world, backup) = settled_at(Price(1_600_000));
    world.salt_price = Price(1_500_000);
    world.restore_venue(&backup);
    world.repair(800);
    assert!(world.cash(ANN) == usd(0), "part of the debt is back");
}

#[test]
fn a_closed_venue_takes_the_first_price_of_an_asset_and_no_other() {
    let mut world = World::new();
    world.restore_venue(&world.clone());
    let gold = Asset::volatile(AssetId(1), "GOLD", HOME, public("issuer"));
    world.operate_venue(Operation::SetAsset { asset: gold.clone() }).unwrap();
    world.events.clear();
    (world.mark, world.salt_price) = (101, Price(990_000));
    let priced = |whole| vec![AssetPrice { asset: gold.id, price: Price::whole(whole) }];
    for whole in [100, 101] {
        let report = Action::Report { markets: vec![], assets: priced(whole) };
        let report = world.venue.sign(&fixtures::key("reporter", VENUE, 0), report);
        world.block(vec![], vec![report]);
        world.pass(Span::seconds(1));
    }
    let moves = world.events.iter().filter(|it| matches!(it, Event::Prices { .. }));
    assert_eq!(Vec::from_iter(moves), [&Event::Prices { markets: vec![], assets: priced(100) }]);
    let Ok(View::RepairPrices(prices)) = world.venue.ledger.query(&Query::RepairPrices) else {
        panic!()
    };
    assert_eq!(prices[1..], priced(101));
}

/// A closed venue whose reporters have moved a little from the backup's prices, and have then jumped.
fn closed_with_a_jump(mark: u64, salt_price: Price) -> World {
    let (mut world, backup) = settled_at(Price(1_100_000));
    world.mark = 101;
    world.restore_venue(&backup);
    world.relay();
    assert_eq!(doubts(&world), [Some(Doubt::Old); 2]);
    (world.mark, world.salt_price) = (mark, salt_price);
    world.relay();
    world
}

/// Those of the mark and of SALT.
fn doubts(world: &World) -> [Option<Doubt>; 2] {
    let Ok(View::Listings(listings)) = world.venue.query(&Query::Listings) else { panic!() };
    [listings.markets[0].doubt, listings.assets[0].doubt]
}

fn repair_price(world: &World) -> Option<Price> {
    let Ok(View::RepairPrices(prices)) = world.venue.ledger.query(&Query::RepairPrices) else {
        panic!()
    };
    prices.first().map(|it| it.price)
}

#[test]
fn a_closed_venue_accepts_a_jump_after_a_minute() {
    let (mark, price) = (Price::whole(300), Price(400_000));
    let mut world = closed_with_a_jump(300, price);
    for _ in 0..59 {
        world.pass(Span::seconds(1));
    }
    assert_eq!(repair_price(&world), None);
    let held = doubts(&world);
    world.pass(Span::seconds(1));
    assert_eq!(repair_price(&world), Some(price));
    assert_eq!(held, [mark, price].map(|reported| Some(Doubt::Suspect { reported })));
    world.repair(NO_LIMIT);
    assert_eq!((world.statement().0.applied, doubts(&world)), (true, [None; 2]));
}

#[test]
fn a_closed_venue_shows_a_jump_that_the_operators_must_confirm() {
    let price = Price(50_000);
    let mut world = closed_with_a_jump(101, price);
    for _ in 0..70 {
        world.pass(Span::seconds(1));
    }
    assert_eq!(doubts(&world), [Some(Doubt::Old), Some(Doubt::Suspect { reported: price })]);
    assert_eq!(repair_price(&world), None);
    let of = Priced::Asset { asset: SALT };
    world.operate_venue(Operation::ConfirmPrice { of, price }).unwrap();
    world.relay();
    assert_eq!(repair_price(&world), Some(price));
}
