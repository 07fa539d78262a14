//! Sub-accounts on real ledgers, and what the audit finds when a ledger mistreats them.

use tidewater_audit::Check;
use wire::*;

use crate::world::*;
use crate::wrong_venues::{catches, limit};

pub const HOUR: Span = Span::hours(1);

pub fn sub(number: u16) -> Key {
    SubAccount::numbered(number).key(&trader("parent").public())
}

pub fn ask(world: &mut World, ledger: LedgerId, action: Action) -> Outcome {
    world.run(ledger, &trader("parent"), action)
}

pub fn fund(world: &mut World, account: Key) -> LienId {
    world.mint(DOLLARS, &trader("parent"), 1_000);
    let upkeep = Upkeep::Lock { asset: DOLLARS, amount: Amount::whole(1_000), life: HOUR };
    let outcome = ask(world, FIRST, Action::FundSubAccount { account, upkeep });
    let Ok(Done::Lien { lien }) = outcome else { panic!("{outcome:?}") };
    world.pass(2);
    lien.id
}

fn moving(lien: LienId, to: Key) -> Action {
    let amount = Some(Amount::whole(400));
    Action::MoveCollateral { lien, to, amount, life: Some(HOUR), seize_max: None }
}

fn account(world: &World, account: Key) -> Account {
    match world.venue.query(&Query::Account { account }) {
        Ok(View::Account(it)) => *it,
        other => panic!("{other:?}"),
    }
}

fn claimed(world: &World, key: Key) -> Amount {
    account(world, key).claims.iter().map(|it| it.amount).sum()
}

/// Sub-account 1 has won about $100, and sub-account 2 is open.
fn winner() -> World {
    let mut world = World::found(HOUR);
    world.fund(DOLLARS, 1_000);
    world.lock(&trader("loser"), DOLLARS, 50_000, HOUR);
    [1, 2].into_iter().for_each(|number| _ = fund(&mut world, sub(number)));
    for (side, price) in [(Side::Buy, 95), (Side::Sell, 105)] {
        let kind = OrderKind::Limit { price: Price::whole(price) };
        let order = NewOrder::new(MARKET, side, Size::whole(10), kind);
        let instructions = vec![Instruction::Place { order }];
        ask(&mut world, VENUE, Action::Trade { account: Some(sub(1)), instructions }).unwrap();
        world.place(&trader("loser"), NewOrder { side: side.opposite(), ..order }).unwrap();
    }
    world
}

/// What the audit finds once `change` has rewritten the commands on `ledger`.
fn found_after(mut world: World, ledger: LedgerId, change: impl Fn(&mut Action)) -> Vec<Check> {
    assert_eq!(world.tape.audit().violations, []);
    for signed in world.tape.of(ledger).flat_map(|it| &mut it.block.commands) {
        if signed.command.signer == trader("parent").public() {
            change(&mut signed.command.action);
            *signed = signed.command.clone().sign(&trader("parent"));
        }
    }
    world.tape.audit().violations.iter().map(|it| it.check).collect()
}

#[test]
fn moved_collateral_backs_neither_account_on_the_way() {
    let mut world = World::found(HOUR);
    let lien = fund(&mut world, sub(1));
    let claims = |world: &World| [1, 2].map(|it| claimed(world, sub(it)));
    world.relayed[0] = (false, true);
    ask(&mut world, FIRST, moving(lien, sub(2))).unwrap();
    world.pass(2);
    assert_eq!(claims(&world), [600, 0].map(Amount::whole));

    let state = world.export(FIRST);
    world.relayed[0] = (true, true);
    world.pass(2);
    assert_eq!(claims(&world), [600, 400].map(Amount::whole));
    world.read_all(&[sub(1), sub(2)]);
    assert_eq!(world.tape.audit_from(&state).violations, []);

    let found = found_after(world, FIRST, |action| {
        if let Action::MoveCollateral { to, .. } = action {
            *to = sub(3);
        }
    });
    assert!(found.contains(&Check::Unauthorised), "{found:?}");
}

#[test]
fn cash_that_goes_where_nobody_sent_it_is_caught() {
    let mut world = winner();
    let value = Usd::whole(60);
    ask(&mut world, VENUE, Action::TransferCash { from: sub(1), to: sub(2), value }).unwrap();
    assert_eq!(account(&world, sub(2)).margin.cash, value);
    let payout = Action::Payout { asset: DOLLARS, value, cut_max: Rate::ZERO };
    ask(&mut world, VENUE, payout.on_behalf_of(sub(2))).unwrap();
    world.pass(2);
    let found = found_after(world, VENUE, |action| {
        if let Action::TransferCash { to, .. } = action {
            *to = sub(3);
        }
    });
    assert!(found.contains(&Check::Unauthorised), "{found:?}");
}

#[test]
fn collateral_comes_back_from_a_venue_that_still_runs_version_3() {
    let mut world = World::found_with(Version::V3, |_| {});
    world.upgrade(FIRST);
    let (lien, parent) = (fund(&mut world, sub(1)), trader("parent").public());
    let refusal = ask(&mut world, FIRST, moving(lien, parent)).unwrap_err();
    assert!(refusal.to_string().contains("version 4"), "{refusal}");
    let (asset, amount) = (DOLLARS, Amount::whole(400));
    let release = Action::Release { lien, amount: Some(amount) };
    for action in [release, Action::Transfer { asset, to: parent, amount }] {
        ask(&mut world, FIRST, action.on_behalf_of(sub(1))).unwrap();
        world.pass(3);
    }
    ask(&mut world, FIRST, Action::Lock { asset, amount, life: HOUR }).unwrap();
    world.pass(3);
    assert_eq!(claimed(&world, parent), amount);

    world.upgrade(VENUE);
    world.pass(3);
    let listed = world.venue.query(&Query::SubAccounts { parent, after: None });
    assert_eq!(listed, Ok(View::SubAccounts(vec![sub(1)])));
    let payout = Action::Payout { asset: COINS, value: Usd::whole(1), cut_max: Rate::ZERO };
    let refusal = ask(&mut world, VENUE, payout.on_behalf_of(sub(1))).unwrap_err();
    assert!(refusal.to_string().contains("version 4"), "{refusal}");
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn an_order_outside_an_isolated_market_is_caught() {
    let (mut world, isolated) =
        (winner(), SubAccount::isolated(MARKET).key(&trader("parent").public()));
    fund(&mut world, isolated);
    let bid = |market| {
        let order = NewOrder { market, ..limit(Side::Buy, 1, 99) };
        Action::Trade { account: Some(isolated), instructions: vec![Instruction::Place { order }] }
    };
    ask(&mut world, VENUE, bid(MARKET)).unwrap();
    catches(&world, Check::Unauthorised, "placed an order in market 1", |tape| {
        tape.of(VENUE).next_back().unwrap().block.commands[0].command.action = bid(MarketId(1))
    });
}

#[test]
fn a_trade_between_relatives_is_caught() {
    catches(&winner(), Check::WrongMatch, "which is its relative", |tape| {
        for event in tape.events(VENUE) {
            if let Event::Fill { account, fill: Fill { maker: false, .. } } = event {
                *account = sub(2);
            }
        }
    });
}

#[test]
fn a_transfer_of_more_cash_than_the_account_has_is_caught() {
    let mut world = winner();
    let send = |value| Action::TransferCash { from: sub(1), to: sub(2), value };
    ask(&mut world, VENUE, send(Usd::whole(60))).unwrap();
    catches(&world, Check::UnbackedPayout, "of sure cash", |tape| {
        let record = tape.of(VENUE).next_back().unwrap();
        record.block.commands[0].command.action = send(Usd::whole(120));
        for event in &mut record.effects.events {
            if let Event::Cash { change, cash, .. } = event {
                (*cash, *change) = (*cash + *change, *change + *change);
            }
        }
    });
}

#[test]
fn a_move_that_would_now_make_one_small_holder_too_many_leaves_its_units_free() {
    let (mut world, amount) = (World::found(HOUR), Amount::whole(500));
    world.operate(FIRST, Operation::SetMinimumBalance { asset: DOLLARS, amount }).unwrap();
    let liens = [1, 2].map(|it| fund(&mut world, sub(it)));
    let grant = |it: u64| Grant { to: trader(&it.to_string()).public(), amount: Amount(1) };
    let grants = (1..collateral::SMALL_HOLDERS_MAX).map(grant).collect();
    let issuer = fixtures::key("issuer", FIRST, 0);
    world.run(FIRST, &issuer, Action::Mint { asset: DOLLARS, grants }).unwrap();

    ask(&mut world, FIRST, moving(liens[0], sub(3))).unwrap();
    ask(&mut world, FIRST, moving(liens[1], sub(4))).unwrap();
    world.pass(4);
    let claims = [1, 2, 3, 4].map(|it| claimed(&world, sub(it)));
    assert_eq!(claims, [600, 600, 400, 0].map(Amount::whole));
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_transfer_that_opens_the_parents_account_is_clean() {
    let (mut world, to, value) = (winner(), trader("parent").public(), Usd::whole(50));
    ask(&mut world, VENUE, Action::TransferCash { from: sub(1), to, value }).unwrap();
    assert_eq!((account(&world, to).margin.cash, world.tape.audit().violations), (value, vec![]));
}

#[test]
fn a_parent_that_a_transfer_opens_again_has_lost_its_fee_tier() {
    let mut world = World::found(HOUR);
    let (parent, other) = (trader("parent"), trader("other"));
    let tiers = vec!["1000:0:0".parse().unwrap()];
    world.operate(VENUE, Operation::SetFeeTiers { tiers }).unwrap();
    world.lock(&other, DOLLARS, 100_000, HOUR);
    let lien = world.lock(&parent, DOLLARS, 1_000, HOUR);
    fund(&mut world, sub(1));
    world.trade(&parent, &other, 20);
    world.trade(&other, &parent, 20);
    ask(&mut world, VENUE, Action::Release { lien, amount: None }).unwrap();
    for (sides, price) in [([Side::Sell, Side::Buy], 96), ([Side::Buy, Side::Sell], 104)] {
        world.place(&other, limit(sides[0], 50, price)).unwrap();
        let instructions = vec![Instruction::Place { order: limit(sides[1], 50, price) }];
        ask(&mut world, VENUE, Action::Trade { account: Some(sub(1)), instructions }).unwrap();
    }
    world.pass(4);
    let (from, to, value) = (sub(1), parent.public(), Usd::whole(300));
    ask(&mut world, VENUE, Action::TransferCash { from, to, value }).unwrap();
    world.trade(&parent, &other, 10);
    assert_eq!(account(&world, to).margin.cash, Usd(299_550_000), "it pays the whole fee");
    assert_eq!(world.tape.audit().violations, []);
}
