//! Honest histories in which two things meet in one block, or at an edge. None may raise an alarm.

use fixtures::Solo;
use tidewater_audit::{Check, Place};
use wire::*;

use crate::world::*;

const NO_LIMIT: Usd = Usd::whole(1_000_000);

/// "long" has bought 100 contracts at 100 from "short", on 1,100 dollars.
fn long_and_short(mut world: World) -> World {
    world.lock(&trader("long"), DOLLARS, 1_100, Span::hours(1));
    world.lock(&trader("short"), COINS, 5_000, Span::hours(1));
    world.pass(2);
    world.trade(&trader("long"), &trader("short"), 100);
    world
}

fn next_settlement(world: &World) -> Stamp {
    match world.venue.ledger.query(&Query::Listings) {
        Ok(View::Listings(listings)) => listings.next_settlement,
        other => panic!("{other:?}"),
    }
}

fn last_events(world: &World) -> &[Event] {
    &world.tape.records.last().unwrap().2.effects.events
}

#[test]
fn a_fill_makes_a_debt_after_the_round_of_its_settlements_block() {
    let mut world = World::found(Span::seconds(9));
    let [buyer, seller] = ["buyer", "seller"].map(trader);
    [&buyer, &seller].iter().for_each(|it| _ = world.lock(it, DOLLARS, 5_000, Span::hours(1)));
    while world.venue.now.stamp.after(Span::millis(100)) < next_settlement(&world) {
        world.pass(1);
    }
    let order = |side| {
        NewOrder::new(MARKET, side, Size::whole(10), OrderKind::Limit { price: Price::whole(100) })
    };
    world.place(&seller, order(Side::Sell)).unwrap();
    world.venue.now.stamp = next_settlement(&world);
    world.place(&buyer, order(Side::Buy)).unwrap();
    assert!(last_events(&world).contains(&Event::Settlement { finished: true }));
    assert!(last_events(&world).iter().any(|it| matches!(it, Event::Fill { .. })));
    world.pass(30);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_first_price_comes_in_a_block_that_pays_funding() {
    let mut world =
        World::unstarted(Version::CURRENT, |it| it.venue.settlement_interval = Span::seconds(1));
    world.reporting = false;
    world.pass(20);
    world.reporting = true;
    world.pass(1);
    assert!(last_events(&world).iter().any(|it| matches!(it, Event::Funding { .. })));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_long_block_pays_for_its_own_time() {
    let mut world = World::found(Span::seconds(9));
    let stale_after = world.tape.deployment.protocol.stale_after;
    let long = Span(stale_after.0 - Span::millis(100).0);
    while world.venue.now.stamp.after(long) < next_settlement(&world) {
        world.pass(1);
    }
    // The time of this block counts too, since the halt comes after it.
    let status = |status| Operation::SetMarketStatus { market: MARKET, status };
    world.venue.now.stamp = world.venue.now.stamp.after(Span::millis(50));
    world.operate(VENUE, status(MarketStatus::Halted)).unwrap();
    world.operate(VENUE, status(MarketStatus::Open)).unwrap();
    world.venue.now.stamp = world.venue.now.stamp.after(long);
    world.pass(1);
    assert!(last_events(&world).iter().any(|it| matches!(it, Event::Funding { .. })));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_seizure_runs_in_the_block_that_freezes_its_link() {
    let mut world = long_and_short(World::found(Span::hours(1)));
    (world.marks[0], world.relayed[0]) = (Price::whole(92), (false, true));
    world.pass(1);
    let mut proofs = world.venue.proofs_for(&world.collateral[0], URGENT_LANE);
    world.operate(VENUE, Operation::SuspendLink { peer: FIRST }).unwrap();
    world.pass(1);
    proofs.extend(world.venue.proofs_for(&world.collateral[0], URGENT_LANE));
    world.commit_at(FIRST, proofs, vec![]);
    assert!(last_events(&world).iter().any(|it| matches!(it, Event::Frozen { .. })));
    let mut unanswered = world.tape.clone();
    let sent = unanswered.of(FIRST).next_back().unwrap().effects.sent.pop().unwrap();
    assert!(matches!(sent.message, Message::SeizureResult { executed: true, .. }));
    assert!(unanswered.audit().counts.contains_key(&Check::WrongMessages));

    world.relayed[0] = (true, true);
    world.repair(FIRST, NO_LIMIT);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_state_is_exported_before_a_confirmed_or_final_price_has_become_the_mark() {
    let (market, price) = (MARKET, Price::whole(3_000));
    let of = Priced::Market { market };
    for operation in [Operation::ConfirmPrice { of, price }, Operation::Delist { market, price }] {
        let mut world = long_and_short(World::found(Span::hours(1)));
        world.marks[0] = price;
        world.pass(2);
        world.operate(VENUE, operation).unwrap();
        let state = world.export(VENUE);
        world.pass(3);
        assert_eq!(world.tape.audit_from(&state).violations, []);
    }
}

#[test]
fn a_home_release_waits_for_a_link_while_a_later_one_is_refused() {
    let (mut world, owner) = (World::found(Span::hours(1)), trader("owner"));
    let lien = world.lock(&owner, DOLLARS, 100, Span::hours(1));
    world.pass(2);
    world.venue.now.term += 1;
    world.relayed[1] = (false, false);
    for within in [Span::seconds(10), Span::millis(1)] {
        let (amount, within) = (Some(Amount::whole(10)), Some(within));
        let release = Action::ReleaseWithLimits { lien, amount, seize_max: None, within };
        world.run(FIRST, &owner, release).unwrap();
        world.pass(2);
    }
    world.relayed[1] = (true, true);
    world.pass(3);
    let report = world.tape.audit();
    assert_eq!((report.violations, report.coverage.releases), (vec![], 1));
}

#[test]
fn a_stop_fires_after_the_mark_has_left_its_level() {
    let mut world = long_and_short(World::found(Span::hours(1)));
    world.lock(&trader("long"), DOLLARS, 5_000, Span::hours(1));
    world.pass(2);
    let order = |side, price| {
        let kind = OrderKind::Limit { price: Price::whole(price) };
        NewOrder::new(MARKET, side, Size::whole(100), kind)
    };
    let trigger = Some(Trigger::Stop { mark: Price::whole(99) });
    world.place(&trader("short"), order(Side::Buy, 98)).unwrap();
    world.place(&trader("long"), NewOrder { trigger, ..order(Side::Sell, 97) }).unwrap();
    // Stops wait while a link is awaited.
    world.venue.now.term += 1;
    world.relayed[0] = (false, false);
    for mark in [99, 100] {
        world.marks[0] = Price::whole(mark);
        world.pass(2);
    }
    assert_eq!(world.tape.audit().coverage.fills, 2);
    world.relayed[0] = (true, true);
    world.pass(3);
    let report = world.tape.audit();
    assert_eq!((report.violations, report.coverage.fills), (vec![], 4));
}

#[test]
fn a_ledger_is_restored_from_a_backup_that_has_no_block() {
    let mut world = long_and_short(World::found(Span::hours(1)));
    let founding = Solo::found(&world.tape.deployment, FIRST);
    world.restore(&Backup::Collateral(founding.into()));
    world.repair(FIRST, NO_LIMIT);
    let report = world.tape.audit();
    assert_eq!((&report.violations, report.is_whole()), (&vec![], true));
    assert_eq!(report.restores, [Place { ledger: "ledger1".into(), block: 0 }]);
}

#[test]
fn a_ledger_is_restored_from_a_backup_of_version_1() {
    let mut world = long_and_short(World::found_with(Version::V1, |_| {}));
    let backup = world.back_up(FIRST);
    [VENUE, FIRST, SECOND].into_iter().for_each(|ledger| world.upgrade(ledger));
    world.pass(5);
    world.restore(&backup);
    world.repair(FIRST, NO_LIMIT);
    let report = world.tape.audit();
    assert_eq!((&report.violations, report.is_whole()), (&vec![], true));
}

#[test]
fn collateral_that_is_locked_after_a_fall_counts_at_the_reported_price_until_it_lapses() {
    let (mut world, long) = (World::found(Span::hours(1)), trader("long"));
    world.lock(&trader("short"), DOLLARS, 1_000_000, Span::hours(1));
    world.lock(&long, DOLLARS, 1_100, Span::hours(1));
    world.pass(2);
    world.trade(&long, &trader("short"), 100);
    world.coin_price = Price(500_000);
    world.pass(2);
    world.lock(&long, COINS, 3_000, Span::seconds(7));
    world.pass(2);
    let states = [VENUE, FIRST, SECOND].map(|ledger| world.export(ledger)).concat();
    for pace in 0..50 {
        world.marks[0] = Price::whole(if pace < 10 { 91 } else { 85 });
        world.pass(1);
        world.read_all(&[long.public()]);
    }
    assert!(world.tape.events(VENUE).any(|it| matches!(it, Event::Bankruptcy { .. })));
    assert_eq!(world.tape.audit().violations, []);
    assert_eq!(world.tape.audit_from(&states).violations, []);
}

#[test]
fn locks_before_a_first_price_are_kept_as_far_as_they_fit_its_cap() {
    let mut world = World::unstarted(Version::CURRENT, |_| {});
    world.unreported.push(COINS);
    world.pass(3);
    world.lock(&trader("early"), COINS, 100, Span::hours(1));
    world.lock(&trader("greedy"), COINS, 9_000_000, Span::hours(1));
    world.pass(2);
    let states = [VENUE, FIRST, SECOND].map(|ledger| world.export(ledger)).concat();
    world.unreported.clear();
    world.pass(4);
    let is_cut = |it: &mut Event| matches!(it, Event::Claim { change: ClaimChange::Released, .. });
    assert_eq!(world.tape.events(VENUE).map(is_cut).filter(|it| *it).count(), 1);
    assert_eq!(world.tape.audit().violations, []);
    assert_eq!(world.tape.audit_from(&states).violations, []);
}

#[test]
fn a_stop_whose_turn_comes_after_the_dip_slips_from_its_level() {
    let mut world = long_and_short(World::found(Span::hours(1)));
    let bid = OrderKind::Limit { price: Price::whole(98) };
    world.place(&trader("short"), NewOrder::new(MARKET, Side::Buy, Size::whole(40), bid)).unwrap();
    let kind = OrderKind::Market { slippage: Rate(10_000) };
    let trigger = Some(Trigger::Stop { mark: Price(98_500_000) });
    let stop = NewOrder { trigger, ..NewOrder::new(MARKET, Side::Sell, Size::whole(1), kind) };
    (0..40).for_each(|_| _ = world.place(&trader("long"), stop).unwrap());
    (world.allowance, world.marks[0]) = (1, Price::whole(98));
    world.pass(1);
    (world.allowance, world.marks[0]) = (Block::ALLOWANCE_USUAL, Price::whole(100));
    world.pass(2);
    let is_sale = |it: &&mut Event| matches!(it, Event::Trade { side: Side::Sell, .. });
    assert_eq!(world.tape.events(VENUE).filter(is_sale).count(), 40);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn an_export_while_the_hours_outflow_is_used_up_leaves_the_bucket_its_tokens() {
    let mut world = World::found(Span::hours(1));
    world.fund(DOLLARS, 1_000_000);
    world.pass(3);
    let draw = |world: &mut World, dollars| {
        let (value, to) = (Usd::whole(dollars), trader("treasury").public());
        world.operate(VENUE, Operation::DrawFund { asset: DOLLARS, value, to }).unwrap();
    };
    draw(&mut world, 250_000);
    world.stop_for(Span::seconds(50 * 60));
    let states = [VENUE, FIRST, SECOND].map(|ledger| world.export(ledger)).concat();
    world.stop_for(Span::seconds(12 * 60));
    draw(&mut world, 180_000);
    assert_eq!(world.tape.audit_from(&states).violations, []);
}

#[test]
fn void_orders_that_have_left_the_book_neither_cross_it_nor_come_first() {
    let order = |side, price| {
        NewOrder::new(MARKET, side, Size::whole(1), OrderKind::Limit { price: Price::whole(price) })
    };
    for has_bid_behind in [false, true] {
        let mut world = long_and_short(World::found(Span::hours(1)));
        let (short, long) = (trader("short"), trader("long"));
        (0..40).for_each(|_| _ = world.place(&short, order(Side::Buy, 99)).unwrap());
        world.allowance = 1;
        let instructions = vec![Instruction::CancelAll { market: None }];
        world.run(VENUE, &short, Action::Trade { account: None, instructions }).unwrap();
        if has_bid_behind {
            world.place(&short, order(Side::Buy, 99)).unwrap();
        }
        world.place(&long, order(Side::Sell, 99)).unwrap();
        world.allowance = Block::ALLOWANCE_USUAL;
        world.pass(2);
        let is_sale = |it: &&mut Event| matches!(it, Event::Trade { side: Side::Sell, .. });
        assert_eq!(world.tape.events(VENUE).filter(is_sale).count(), usize::from(has_bid_behind));
        assert_eq!(world.tape.audit().violations, []);
    }
}

#[test]
fn a_lapse_may_wait_for_a_maker_whose_link_has_just_gone_stale() {
    let mut world =
        World::found_with(Version::CURRENT, |it| it.protocol.seizure_window = Span::seconds(40));
    let [short, long, maker] = ["short", "long", "maker"].map(trader);
    world.lock(&long, DOLLARS, 1_100, Span::seconds(65));
    for owner in [&short, &maker] {
        world.lock(owner, COINS, 5_000, Span::hours(1));
    }
    world.pass(2);
    world.trade(&long, &short, 100);
    let bid = OrderKind::Limit { price: Price::whole(100) };
    world.place(&maker, NewOrder::new(MARKET, Side::Buy, Size::whole(100), bid)).unwrap();
    world.pass(220);
    world.relayed[1] = (false, false);
    let is_closed = |world: &mut World| {
        let is_forced =
            |it: &mut Event| matches!(it, Event::Fill { fill, .. } if fill.kind != FillKind::Order);
        world.tape.events(VENUE).any(is_forced)
    };
    world.pass(50);
    assert!(!is_closed(&mut world));
    world.pass(20);
    assert!(is_closed(&mut world));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_market_that_misses_a_settlement_pays_for_a_longer_interval_when_its_price_is_back() {
    // One of these puts its time just short of what the new interval allows.
    for paces in 30..40 {
        let mut world = World::found(Span::hours(1));
        world.pass(paces);
        let set = |status| Operation::SetMarketStatus { market: MARKET, status };
        world.operate(VENUE, set(MarketStatus::Halted)).unwrap();
        let terms = world.tape.deployment.venue.clone();
        let terms = VenueTerms { settlement_interval: Span::seconds(1), ..terms };
        world.operate(VENUE, Operation::SetTerms { terms }).unwrap();
        world.pass(2);
        world.operate(VENUE, set(MarketStatus::Open)).unwrap();
        world.pass(2);
        let is_paid = |it: &mut Event| matches!(it, Event::Funding { market: MARKET, .. });
        assert!(world.tape.events(VENUE).any(is_paid));
        assert_eq!(world.tape.audit().violations, []);
    }
}

#[test]
fn an_order_from_before_the_audit_began_is_barred_too_late_and_sent_again() {
    let (mut world, owner) = (long_and_short(World::found(Span::hours(1))), trader("short"));
    let kind = OrderKind::Limit { price: Price::whole(101) };
    let order = NewOrder::new(MARKET, Side::Sell, Size::whole(1), kind);
    let trade = Action::Trade { account: None, instructions: vec![Instruction::Place { order }] };
    let order = world.sign(VENUE, &owner, trade);
    let done = world.submit(vec![order.clone()]).unwrap();
    let state = world.export(VENUE);

    let cancel = world.sign(VENUE, &owner, Action::barrier(None));
    world.submit(vec![fixtures::counted(cancel, &owner, 1)]).unwrap();
    assert_eq!(world.submit(vec![order]), Ok(done));
    assert_eq!(world.tape.audit_from(&state).violations, []);
}

#[test]
fn a_wait_for_old_prices_counts_from_a_market_that_is_halted_or_delisted_meanwhile() {
    let set = |status| Operation::SetMarketStatus { market: MARKET, status };
    let (halt, open) = (set(MarketStatus::Halted), set(MarketStatus::Open));
    let delist = Operation::Delist { market: MARKET, price: Price::whole(101) };
    for operations in [vec![halt.clone()], vec![halt, open], vec![delist]] {
        let mut world = World::found(Span::hours(1));
        world.pass(2);
        world.reporting = false;
        world.pass(30);
        (world.reporting, world.unreported) = (true, vec![DOLLARS, COINS]);
        world.marks[0] = Price::whole(101);
        world.pass(10);
        (world.unreported, world.coin_price) = (vec![DOLLARS], Price::whole(11));
        world.pass(5);
        operations.into_iter().for_each(|it| _ = world.operate(VENUE, it).unwrap());
        world.pass(30);
        assert_eq!(world.tape.audit().violations, []);
    }
}

#[test]
fn a_price_that_waited_through_a_halt_comes_into_force_after_the_reopening() {
    let set = |status| Operation::SetMarketStatus { market: MARKET, status };
    let mut world = World::found(Span::hours(1));
    world.pass(2);
    world.reporting = false;
    world.pass(30);
    (world.reporting, world.unreported) = (true, vec![DOLLARS, COINS]);
    world.marks[0] = Price::whole(101);
    world.pass(2);
    world.operate(VENUE, set(MarketStatus::Halted)).unwrap();
    world.reporting = false;
    let mut terms = world.tape.deployment.venue.clone();
    terms.reporters = vec![trader("another reporter").public()];
    world.operate(VENUE, Operation::SetTerms { terms }).unwrap();
    world.operate(VENUE, set(MarketStatus::Open)).unwrap();
    world.pass(30);
    let Ok(View::Listings(listings)) = world.venue.query(&Query::Listings) else { panic!() };
    assert_eq!(listings.markets[0].mark, Some(Price::whole(101)));
    assert_eq!(world.tape.audit().violations, []);
}
