//! The bounds on what an owner can make the ledger hold, send and do.

use fixtures::{Solo, key};
use ledger::Rules;
use wire::*;

use crate::world::*;

fn stranger(number: usize) -> SecretKey {
    SecretKey::from_phrase(&format!("stranger {number}"))
}

fn transfer(to: &SecretKey, amount: Amount) -> Action {
    Action::Transfer { asset: USD, to: to.public(), amount }
}

/// Runs `actions` in one block, and counts those that succeed.
fn accepted(world: &mut World, signer: &SecretKey, actions: impl Iterator<Item = Action>) -> usize {
    let commands = actions.map(|action| world.home.sign(signer, action)).collect();
    world.home.commit(vec![], commands).receipts.iter().filter(|it| it.outcome.is_ok()).count()
}

fn expired(effects: &Effects) -> usize {
    let is_expiry = |it: &&Event| matches!(it, Event::Lien { change: LienChange::Expired, .. });
    effects.events.iter().filter(is_expiry).count()
}

#[test]
fn a_lien_is_dead_at_its_exact_height_though_its_funds_return_later() {
    let (mut world, steps) = (World::new(), Block::ALLOWANCE_USUAL as usize);
    let (alice, lock) =
        (world.alice.clone(), Action::Lock { asset: USD, amount: Amount(1_000), life: HOUR });
    accepted(&mut world, &alice, std::iter::repeat_n(lock, 2 * steps));
    let last = world.lock(100, HOUR);
    world.home.wait(HOUR);

    let effects = world.prove([seize(1, last, 5), Message::Drop { lien: last, amount: usd(1) }]);
    assert_eq!((expired(&effects), results(&effects)), (steps, vec![false]));
    assert_eq!(code(world.ask(Action::Extend { lien: last, life: HOUR })), "unknown_lien");
    assert_eq!(
        (world.totals(), world.home.ledger.rules().has_work()),
        ([900, 100, 0].map(usd), true)
    );
    assert_eq!(expired(&world.home.commit(vec![], vec![])), 1);
    assert_eq!(
        (world.totals(), world.home.ledger.rules().has_work()),
        ([1_000, 0, 0].map(usd), false)
    );
}

#[test]
fn a_release_carries_its_limit_and_a_deadline_that_defaults_to_its_commands() {
    let mut world = World::new();
    let lien = world.lock(100, HOUR);
    world.home.wait(Span::seconds(5));
    let (amount, limit) = (None, Some(Usd::whole(7)));
    let limited = |seize_max| Action::ReleaseWithLimits {
        lien,
        amount,
        seize_max,
        within: Some(Span::seconds(90)),
    };
    world.ask(Action::Release { lien, amount }).unwrap();
    world.ask(limited(limit)).unwrap();
    assert_eq!(code(world.ask(limited(Some(Usd(-1))))), "invalid");
    world.home.relay_to(&mut world.venue);

    let owner = world.alice.public();
    let request = |(height, seize_max)| Message::ReleaseRequested {
        lien,
        owner,
        amount,
        deadline: Height(height),
        seize_max,
    };
    assert_eq!(world.venue.received()[1..], [(150, None), (950, limit)].map(request));
}

#[test]
fn transfers_leave_only_so_many_balances_below_the_minimum() {
    let mut world = World::new();
    let alice = world.alice.clone();
    let dust = (0..1_100).map(|number| transfer(&stranger(number), Amount(1)));
    assert_eq!(accepted(&mut world, &alice, dust), 1_000);

    let (bob, refusal) = (stranger(5_000), Err(Refusal::BelowMinimum { minimum: Amount(1_000) }));
    assert_eq!(world.ask(transfer(&bob, Amount(999))), refusal);
    world.ask(transfer(&bob, usd(1))).unwrap();
    assert_eq!(world.home.run(&bob, transfer(&alice, Amount(999_999))), refusal);
    world.home.run(&bob, Action::Lock { asset: USD, amount: Amount(1), life: HOUR }).unwrap();
    assert_eq!(world.home.run(&bob, transfer(&alice, Amount(999_999))), refusal);

    world.home.run(&stranger(0), transfer(&alice, Amount(1))).unwrap();
    world.ask(transfer(&stranger(5_001), Amount(1))).unwrap();
    world.home.operate(Operation::SetMinimumBalance { asset: USD, amount: Amount(10) }).unwrap();
    world.ask(transfer(&stranger(5_002), Amount(10))).unwrap();
}

#[test]
fn a_minimum_balance_can_be_read_and_an_outdated_proposal_does_not_undo_a_change() {
    let mut world = World::new();
    let set = |amount| Operation::SetMinimumBalance { asset: USD, amount: Amount(amount) };
    let read = |world: &World| world.home.ledger.query(&Query::MinimumBalance { asset: USD });
    assert_eq!(read(&world), Ok(View::MinimumBalance(Amount(1_000))));
    let outdated = world.home.sign_operation(set(5_000));
    world.home.operate(set(10)).unwrap();
    assert_eq!(world.home.submit(outdated), Err(Refusal::ProposalOutdated));
    assert_eq!(read(&world), Ok(View::MinimumBalance(Amount(10))));
}

#[test]
fn the_venue_can_lower_a_default_minimum_but_not_raise_it_or_override_operators() {
    let mut world = World::new();
    let after = |world: &mut World, amount| {
        world.prove([Message::LowerMinimum { asset: USD, amount: Amount(amount) }]);
        world.home.ledger.query(&Query::MinimumBalance { asset: USD }).unwrap()
    };
    for (sent, expected) in [(5_000, 1_000), (100, 100), (500, 100), (0, 1)] {
        assert_eq!(after(&mut world, sent), View::MinimumBalance(Amount(expected)));
    }
    let bob = stranger(0);
    world.ask(transfer(&bob, Amount(7))).unwrap();
    assert_eq!(accepted(&mut world, &bob, (0..20).map(|_| transfer(&bob, Amount(1)))), 7);

    world.home.operate(Operation::SetMinimumBalance { asset: USD, amount: Amount(700) }).unwrap();
    assert_eq!(after(&mut world, 1), View::MinimumBalance(Amount(700)));
}

#[test]
fn a_hundredth_of_a_unit_pays_for_a_hundred_commands_an_hour() {
    let (mut world, bob) = (World::new(), stranger(0));
    world.ask(transfer(&bob, Amount(10_000))).unwrap();
    let lock = Action::Lock { asset: USD, amount: Amount(10_000), life: Span::hours(2) };
    let Ok(Done::Lien { lien }) = world.home.run(&bob, lock) else { panic!() };
    let extensions =
        || (1..200).map(|it| Action::Extend { lien: lien.id, life: Span::seconds(7_200 + it) });
    assert_eq!(accepted(&mut world, &bob, extensions()), 99);

    world.ask(transfer(&bob, Amount(100))).unwrap();
    let rescue = Action::TopUp { lien: lien.id, amount: Amount(100), life: None };
    assert_eq!(code(world.home.run(&bob, rescue)), "ok", "new funds bring their own allowance");
    world.home.wait(HOUR);
    assert_eq!(accepted(&mut world, &bob, extensions()), 101);
}

/// An open bug: `journal/bugs/history/cheap-to-fill-a-history.md`.
#[test]
#[should_panic(expected = "one unit buys megabytes of history")]
fn one_unit_buys_under_a_thousand_commands_an_hour() {
    let (mut world, bob) = (World::new(), stranger(0));
    world.ask(transfer(&bob, Amount::whole(1))).unwrap();
    let lock = Action::Lock { asset: USD, amount: Amount::whole(1), life: Span::hours(2) };
    let Ok(Done::Lien { lien }) = world.home.run(&bob, lock) else { panic!() };
    let extensions =
        (1..=1_000).map(|it| Action::Extend { lien: lien.id, life: Span::seconds(7_200 + it) });
    assert!(accepted(&mut world, &bob, extensions) < 1_000, "one unit buys megabytes of history");
}

#[test]
fn releases_at_the_venue_use_up_the_allowance_too() {
    let (mut world, bob) = (World::new(), stranger(0));
    world.ask(transfer(&bob, Amount(10_000))).unwrap();
    let lock = || Action::Lock { asset: USD, amount: Amount(10_000), life: HOUR };
    let Ok(Done::Lien { lien }) = world.home.run(&bob, lock()) else { panic!() };
    world.prove(vec![Message::Drop { lien: lien.id, amount: Amount(100) }; 100]);
    assert_eq!(code(world.home.run(&bob, lock())), "past_limit");
}

#[test]
fn passing_funds_to_new_keys_earns_no_more_commands() {
    let mut world = World::new();
    world.ask(transfer(&stranger(0), Amount(10_000))).unwrap();
    let hop = |number: &usize| {
        world.home.run(&stranger(*number), transfer(&stranger(number + 1), Amount(10_000))).is_ok()
    };
    assert_eq!((0..200).take_while(hop).count(), 100);
}

#[test]
fn small_changes_cannot_grow_a_backlog_and_a_rescue_still_passes() {
    let mut deployment = terms();
    deployment.protocol.backlog_max = 100;
    let mut world = World::of(&deployment);
    let (alice, lien, other) = (world.alice.clone(), world.lock(100, HOUR), world.lock(100, HOUR));
    let top_up = |lien, amount| Action::TopUp { lien, amount, life: None };
    let dust = || std::iter::repeat_n(top_up(lien, Amount(1)), 1_000);
    // Besides the locks, the message with the ledger's version waits, here and at the end.
    assert_eq!(accepted(&mut world, &alice, dust()), 97 + 32);
    let extend = |seconds| Action::Extend { lien, life: Span::seconds(seconds) };
    assert_eq!(code(world.ask(extend(7_199))), "backlogged");

    for action in [top_up(lien, usd(1)), extend(7_200), top_up(other, Amount(1))] {
        assert_eq!(code(world.ask(action)), "ok");
    }
    assert_eq!(world.home.link(LedgerId::VENUE).outbox().backlog(), 135);

    world.home.relay_to(&mut world.venue);
    world.venue.wait(Span::millis(100));
    world.prove([]);
    assert_eq!(accepted(&mut world, &alice, dust()), 99 + 32);
}

#[test]
fn version_1_blocks_know_none_of_these_bounds() {
    let mut deployment = terms();
    deployment.protocol.backlog_max = 1;
    let (asset, [minted, free, locked, pool]) = (deployment.assets[0].clone(), [Amount::ZERO; 4]);
    let supplies = vec![(USD, Supply { asset, minted, free, locked, pool })];
    let (no_balances, no_liens) = (0_u32, (0_u64, 0_u32));
    let founding = encode(&(HOME, deployment.protocol, supplies, no_balances, no_liens));
    let mut world =
        World { home: Solo::found_v1(&deployment, HOME, &founding), ..World::of(&deployment) };
    let alice = world.alice.clone();
    world.home.run(&key("issuer", HOME, 0), mint(alice.public(), Amount(10_000))).unwrap();

    let dust = (0..1_100).map(|number| transfer(&stranger(number), Amount(1)));
    assert_eq!(accepted(&mut world, &alice, dust), 1_100);
    let (lien, amount) = (LienId { ledger: HOME, serial: 1 }, Amount(1));
    let locks = std::iter::repeat_n(Action::Lock { asset: USD, amount, life: HOUR }, 3_000);
    assert_eq!(accepted(&mut world, &alice, locks), 3_000);
    let top_ups = std::iter::repeat_n(Action::TopUp { lien, amount, life: None }, 100);
    assert_eq!(accepted(&mut world, &alice, top_ups), 100);
    world.home.wait(HOUR);
    assert_eq!(expired(&world.home.commit(vec![], vec![])), 3_000);
}
