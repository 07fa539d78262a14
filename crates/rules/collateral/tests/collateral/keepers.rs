//! What a keeper may do for its owner, and what it may not.

use wire::*;

use crate::world::*;

const DAY: Span = Span::hours(24);

fn keeper() -> SecretKey {
    SecretKey::from_phrase("keeper")
}

fn approval(budget: u64) -> Action {
    let (key, life, lien_life_max) = (keeper().public(), DAY, Span::hours(6));
    let terms = Some(KeeperTerms { key, life, lien_life_max, budget: usd(budget) });
    Action::ApproveKeeper { asset: USD, terms }
}

/// Alice has locked 100 for an hour, and her keeper may lock 50 and renew to six hours.
fn kept() -> (World, LienId) {
    let mut world = World::new();
    let lien = world.lock(100, HOUR);
    world.ask(approval(50)).unwrap();
    (world, lien)
}

fn keep(world: &mut World, upkeep: Upkeep) -> Outcome {
    let owner = world.alice.public();
    world.home.run(&keeper(), Action::Keep { owner, upkeep })
}

#[test]
fn a_keeper_locks_no_more_than_its_budget() {
    let (mut world, lien) = kept();
    keep(&mut world, Upkeep::TopUp { lien, amount: usd(30), life: None }).unwrap();
    let lock = |amount| Upkeep::Lock { asset: USD, amount, life: HOUR };
    let limit = Refusal::KeeperLimit { budget: usd(20), lien_life_max: Span::hours(6) };
    assert_eq!(keep(&mut world, lock(usd(20) + Amount(1))), Err(limit));
    keep(&mut world, lock(usd(20))).unwrap();
    assert_eq!(world.totals(), [850, 150, 0].map(usd));
    assert_eq!(world.holdings().keepers[0].budget, Amount::ZERO);
    assert_eq!(code(keep(&mut world, Upkeep::Extend { lien, life: Span::hours(6) })), "ok");
}

#[test]
fn a_keeper_never_ties_funds_up_for_longer_than_its_limit() {
    let (mut world, lien) = kept();
    let (long, amount, life) = (world.lock(1, DAY), usd(1), Span(Span::hours(6).0 + 1));
    for upkeep in [
        Upkeep::Extend { lien, life },
        Upkeep::Lock { asset: USD, amount, life },
        Upkeep::TopUp { lien, amount, life: Some(life) },
        Upkeep::TopUp { lien: long, amount, life: None },
    ] {
        assert_eq!(code(keep(&mut world, upkeep)), "keeper_limit", "{upkeep:?}");
    }
    assert_eq!(world.holdings().keepers[0].budget, usd(50));
}

#[test]
fn a_keepers_key_can_do_nothing_else() {
    let (mut world, lien) = kept();
    let (owner, upkeep) = (world.alice.public(), Upkeep::Extend { lien, life: Span::hours(2) });
    let stranger = SecretKey::from_phrase("stranger");
    for (signer, action, refusal) in [
        (keeper(), Action::Release { lien, amount: None }, "unknown_lien"),
        (keeper(), Action::Transfer { asset: USD, to: owner, amount: usd(1) }, "funds_short"),
        (keeper(), approval(1_000), "invalid"),
        (stranger, Action::Keep { owner, upkeep }, "not_allowed"),
    ] {
        assert_eq!(code(world.home.run(&signer, action)), refusal);
    }
    assert_eq!(world.totals(), [900, 100, 0].map(usd));
}

#[test]
fn an_approval_ends_when_it_is_revoked_runs_out_or_has_no_holding() {
    let endings: [fn(&mut World, LienId); 3] = [
        |world, _| _ = world.ask(Action::ApproveKeeper { asset: USD, terms: None }),
        |world, _| world.home.wait(DAY),
        |world, lien| {
            world.ask(Action::FundPool { asset: USD, amount: usd(900) }).unwrap();
            world.prove([seize(1, lien, 100)]);
        },
    ];
    for end in endings {
        let (mut world, lien) = kept();
        end(&mut world, lien);
        let lock = Upkeep::Lock { asset: USD, amount: usd(1), life: HOUR };
        assert_eq!(code(keep(&mut world, lock)), "not_allowed");
        assert_eq!(world.holdings().keepers, []);
    }
}

#[test]
fn a_keeper_leaves_its_owner_half_of_the_hours_commands() {
    let mut world = World::new();
    let (to, amount) = (keeper().public(), usd(1_000) - Amount(2_000));
    world.ask(Action::Transfer { asset: USD, to, amount }).unwrap();
    world.ask(approval(50)).unwrap();
    world.home.wait(HOUR);
    let lock = Upkeep::Lock { asset: USD, amount: Amount(1), life: HOUR };
    assert_eq!((0..30).filter(|_| keep(&mut world, lock).is_ok()).count(), 10);
    assert_eq!((0..30).filter(|_| world.ask(lock.into()).is_ok()).count(), 10);
    assert_eq!(code(world.ask(Action::ApproveKeeper { asset: USD, terms: None })), "ok");
}

#[test]
fn the_drops_of_a_keepers_locks_and_top_ups_do_not_shut_its_owner_out() {
    for (tops_up, left) in [(false, 10), (true, 5)] {
        let mut world = World::new();
        let (to, amount) = (keeper().public(), usd(1_000) - Amount(2_000));
        world.ask(Action::Transfer { asset: USD, to, amount }).unwrap();
        let lock = Upkeep::Lock { asset: USD, amount: Amount(1), life: Span::hours(6) };
        let Ok(Done::Lien { lien }) = world.ask(lock.into()) else { panic!() };
        world.ask(approval(50)).unwrap();
        world.home.wait(HOUR);
        let top_up = Upkeep::TopUp { lien: lien.id, amount: Amount(1), life: None };
        let sent = (0..30).flat_map(|_| keep(&mut world, if tops_up { top_up } else { lock }));
        let returns = Vec::from_iter(sent.map(|done| match done {
            Done::Lien { lien } => Message::Drop { lien: lien.id, amount: Amount(1) },
            other => panic!("{other:?}"),
        }));
        world.prove(returns);
        assert_eq!((0..30).filter(|_| world.ask(lock.into()).is_ok()).count(), left);
    }
}

#[test]
fn a_seizure_after_a_keeper_has_used_its_half_does_not_shut_the_owner_out() {
    let mut world = World::new();
    let (to, amount) = (keeper().public(), usd(1_000) - Amount(2_000));
    world.ask(Action::Transfer { asset: USD, to, amount }).unwrap();
    let lock = |amount| Upkeep::Lock { asset: USD, amount: Amount(amount), life: Span::hours(6) };
    let Ok(Done::Lien { lien }) = world.ask(lock(1_000).into()) else { panic!() };
    world.ask(approval(50)).unwrap();
    world.home.wait(HOUR);
    assert_eq!((0..30).flat_map(|_| keep(&mut world, lock(1))).count(), 10);
    world.prove(vec![Message::Seize {
        seizure: SeizureId(1),
        lien: lien.id,
        amount: Amount(1_000),
    }]);
    assert_eq!((0..30).filter(|_| world.ask(lock(1).into()).is_ok()).count(), 5);
}
