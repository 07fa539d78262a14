//! Honest histories at the edges of the rules, which must raise no alarm.

use wire::*;

use crate::world::*;

const BOTH: [Version; 2] = [Version::V1, Version::CURRENT];

fn count(world: &mut World, wanted: impl Fn(&Event) -> bool) -> usize {
    world.tape.events(VENUE).filter(|event| wanted(event)).count()
}

#[test]
fn a_lock_that_the_venue_cannot_keep_comes_back() {
    for version in BOTH {
        let mut world = World::found_with(version, |_| {});
        let (id, issuer) = (AssetId(2), trader("issuer"));
        let asset = Asset::stable(id, "UNLISTED", FIRST, issuer.public());
        let action = Operation::SetAsset { asset };
        match version {
            Version::V1 => {
                let signed = world.collateral[0]
                    .sign_as_operators(Action::Operate { operation: action.into() });
                world.submit(vec![signed]).unwrap()
            }
            _ => world.operate(FIRST, action).unwrap(),
        };
        let amount = Amount::whole(5);
        let grants = vec![Grant { to: issuer.public(), amount: amount + amount }];
        for action in [
            Action::Mint { asset: id, grants },
            Action::Lock { asset: id, amount, life: Span::hours(1) },
            Action::FundPool { asset: id, amount },
        ] {
            world.run(FIRST, &issuer, action).unwrap();
        }
        world.pass(3);
        let returned =
            |it: &&mut Event| matches!(it, Event::Lien { change: LienChange::Released, .. });
        assert_eq!(world.tape.events(FIRST).filter(returned).count(), 1);
        assert_eq!(world.tape.audit().violations, []);
    }
}

/// Version 1 gave the event of a lock past an account's limit the credit of what was kept.
#[test]
fn a_lock_past_the_limit_of_claims_in_version_1() {
    let mut world = World::found_with(Version::V1, |_| {});
    world.lock(&trader("owner"), DOLLARS, 5, Span::hours(1));
    world.pass(1);
    let effects = &mut world.tape.of(VENUE).next_back().unwrap().effects;
    let Some(Event::Claim { account, claim, amount, .. }) = effects.events.pop() else { panic!() };
    let kept = Claim { amount: Amount::ZERO, credit: Usd::ZERO, ..claim };
    for (claim, change) in
        [(Claim { amount, ..kept }, ClaimChange::Locked), (kept, ClaimChange::Released)]
    {
        effects.events.push(Event::Claim { account, claim, change, amount });
    }
    let message = Message::Drop { lien: claim.lien, amount };
    effects.sent.push(Sent { destination: FIRST, position: 0, message });
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_payout_is_cut_when_cash_and_pool_are_in_the_trillions() {
    let mut world =
        World::found_with(Version::V1, |it| it.markets[0].open_interest_cap = Size::MAX);
    (world.marks[0], world.coin_price) = (Price::whole(1_000_000), Price::whole(1_000_000));
    let [long, short] = ["long", "short"].map(trader);
    for owner in [&long, &short] {
        world.lock(owner, COINS, 150_000_000, Span::hours(1));
    }
    world.pass(2);
    world.trade(&long, &short, 1_000_000_000);
    world.marks[0] = Price::whole(900_000);
    world.pass(5);
    world.coin_price = Price::whole(500_000);
    world.pass(2);
    let payout =
        Action::Payout { asset: COINS, value: Usd::whole(50_000_000_000_000), cut_max: Rate::ONE };
    let Ok(Done::Payout { payout }) = world.run(VENUE, &short, payout) else { panic!() };
    assert!(payout.cut > Usd::whole(20_000_000_000_000), "{payout:?}");
    assert_eq!(world.tape.audit().violations, []);
}

/// No event says that the upgrade has put every price in doubt.
#[test]
fn a_lapse_seizes_at_old_prices_just_after_an_upgrade() {
    let mut world = World::found_with(Version::V1, |it| it.markets[0].taker_fee = Rate(10_000));
    let [debtor, other] = ["debtor", "other"].map(trader);
    world.lock(&debtor, DOLLARS, 5_000, Span::hours(1));
    world.lock(&debtor, COINS, 100, Span::seconds(8));
    world.lock(&other, DOLLARS, 5_000, Span::hours(1));
    world.pass(2);
    world.trade(&debtor, &other, 100);
    world.trade(&other, &debtor, 100);
    world.reporting = false;
    world.pass(25);
    [VENUE, FIRST, SECOND].into_iter().for_each(|ledger| world.upgrade(ledger));
    world.pass(25);
    assert_eq!(
        count(
            &mut world,
            |it| matches!(it, Event::Seizure { seizure, .. } if seizure.asset == COINS)
        ),
        1
    );
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_debtors_worthless_dust_lapses() {
    for version in BOTH {
        let mut world = World::found_with(version, |_| {});
        let [debtor, other] = ["debtor", "other"].map(trader);
        world.lock(&debtor, DOLLARS, 1_100, Span::hours(1));
        world.lock(&other, DOLLARS, 5_000, Span::hours(1));
        let lien = world.lock(&debtor, COINS, 1, Span::seconds(8));
        world.pass(2);
        let amount = Some(Amount(if version == Version::V1 { 999_999 } else { 998_000 }));
        world.run(VENUE, &debtor, Action::Release { lien, amount }).unwrap();
        world.trade(&debtor, &other, 100);
        world.coin_price = Price(1);
        if version != Version::V1 {
            world.pass(1);
            let of = Priced::Asset { asset: COINS };
            world.operate(VENUE, Operation::ConfirmPrice { of, price: Price(1) }).unwrap();
        }
        world.marks[0] = Price::whole(80);
        world.pass(50);
        let gone = |it: &Event| matches!(it, Event::Claim { claim, .. } if claim.lien == lien && claim.amount == Amount::ZERO);
        assert_eq!(count(&mut world, gone), 1);
        assert_eq!(world.tape.audit().violations, []);
    }
}

#[test]
fn a_lien_with_only_an_unconfirmed_seizure_left_is_extended() {
    for version in BOTH {
        let mut world = World::found_with(version, |_| {});
        let [debtor, other] = ["debtor", "other"].map(trader);
        let lien = world.lock(&debtor, DOLLARS, 100, Span::seconds(8));
        world.lock(&debtor, COINS, 130, Span::hours(1));
        world.lock(&other, COINS, 5_000, Span::hours(1));
        world.pass(2);
        world.trade(&debtor, &other, 100);
        world.relayed[0] = (false, true);
        world.marks[0] = Price::whole(93);
        world.pass(2);
        world.run(FIRST, &debtor, Action::Extend { lien, life: Span::hours(1) }).unwrap();
        world.pass(100);
        world.relayed[0] = (true, true);
        world.pass(3);
        let settled = |it: &Event| matches!(it, Event::SeizureSettled { seizure, executed: true, .. } if seizure.lien == lien);
        assert_eq!(count(&mut world, settled), 1);
        assert_eq!(world.tape.audit().violations, []);
    }
}

#[test]
fn a_hedger_that_was_short_before_a_sweep_loses_one_leg_and_is_closed() {
    let mut world = World::found(Span::hours(1));
    let [hedger, long, short] = ["hedger", "long", "short"].map(trader);
    world.lock(&hedger, COINS, 300, Span::hours(1));
    world.lock(&long, DOLLARS, 1_100, Span::hours(1));
    world.lock(&short, DOLLARS, 9_000, Span::hours(1));
    world.pass(3);
    world.trade(&long, &hedger, 100);
    for (owner, side, price) in [(&short, Side::Sell, 102), (&hedger, Side::Buy, 102)] {
        let kind = OrderKind::Limit { price: Price::whole(price) };
        _ = world.place(owner, NewOrder::new(MarketId(1), side, Size::whole(100), kind));
    }
    // The hedger's collateral goes in the very block in which both marks fall.
    world.coin_price = Price(100_000);
    world.pass(1);
    let confirm =
        Operation::ConfirmPrice { of: Priced::Asset { asset: COINS }, price: world.coin_price };
    world.operate(VENUE, confirm).unwrap();
    world.marks = [Price::whole(80); 2];
    world.pass(2);
    assert_eq!(count(&mut world, |it| matches!(it, Event::Bankruptcy { .. })), 2);
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_pool_that_was_called_in_is_emptied_by_another_winner() {
    let mut world = World::found(Span::hours(1));
    let [first, second, winner, rival] = ["first", "second", "winner", "rival"].map(trader);
    for owner in [&first, &second, &winner, &rival] {
        world.lock(owner, DOLLARS, 5_000, Span::hours(1));
    }
    world.fund(DOLLARS, 300);
    world.pass(3);
    world.trade(&first, &winner, 100);
    world.trade(&second, &rival, 100);
    world.marks[0] = Price::whole(96);
    world.pass(2);
    world.trade(&winner, &first, 100);
    world.trade(&rival, &second, 100);
    let payout =
        |value| Action::Payout { asset: DOLLARS, value: Usd::whole(value), cut_max: Rate::ONE };
    let short = Refusal::PoolShort { available: Amount::whole(300) };
    assert_eq!(world.run(VENUE, &winner, payout(350)), Err(short));
    world.run(VENUE, &rival, payout(300)).unwrap();
    world.pass(20);
    assert_eq!(count(&mut world, |it| matches!(it, Event::Seizure { .. })), 1);
    assert_eq!(world.tape.audit().violations, []);
}
