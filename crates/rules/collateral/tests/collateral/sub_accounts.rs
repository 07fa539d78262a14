//! Funding sub-accounts, acting for them, and moving collateral between them.

use wire::*;

use crate::world::*;

fn sub(number: u16) -> Key {
    SubAccount::numbered(number).key(&SecretKey::from_phrase("alice").public())
}

fn funding(account: Key, whole: u64, life: Span) -> Action {
    Action::FundSubAccount {
        account,
        upkeep: Upkeep::Lock { asset: USD, amount: usd(whole), life },
    }
}

fn moving(lien: LienId, to: Key, life: Option<Span>) -> Action {
    Action::MoveCollateral { lien, to, amount: Some(usd(60)), life, seize_max: None }
}

/// Alice has locked 100 for sub-account 1.
fn funded() -> (World, LienId) {
    let mut world = World::new();
    let Ok(Done::Lien { lien }) = world.ask(funding(sub(1), 100, HOUR)) else { panic!() };
    (world, lien.id)
}

/// What is free, and what is locked.
fn held(world: &World, owner: Key) -> [Amount; 2] {
    let Ok(View::Holdings(it)) = world.home.ledger.query(&Query::Holdings { owner }) else {
        panic!()
    };
    [it.balances.iter().map(|it| it.free).sum(), it.liens.iter().map(|it| it.remaining).sum()]
}

fn listed(world: &World, after: Option<Key>) -> Vec<Key> {
    let query = Query::SubAccounts { parent: world.alice.public(), after };
    let Ok(View::SubAccounts(keys)) = world.home.ledger.query(&query) else { panic!() };
    keys
}

#[test]
fn one_command_transfers_and_locks_and_a_refused_one_does_neither() {
    let (mut world, lien) = funded();
    let upkeep = Upkeep::TopUp { lien, amount: usd(20), life: None };
    world.ask(Action::FundSubAccount { account: sub(1), upkeep }).unwrap();
    assert_eq!(code(world.ask(Action::FundSubAccount { account: sub(2), upkeep })), "unknown_lien");
    assert_eq!(code(world.ask(funding(sub(2), 10, Span(1)))), "life_too_short");
    assert_eq!(code(world.ask(funding(sub(2), 881, HOUR))), "funds_short");
    assert_eq!(held(&world, world.alice.public()), [880, 0].map(usd));
    assert_eq!((held(&world, sub(1)), listed(&world, None)), ([0, 120].map(usd), vec![sub(1)]));
}

#[test]
fn only_the_parent_acts_and_nothing_moves_out_of_the_family() {
    let ((mut world, lien), bob) = (funded(), SecretKey::from_phrase("bob"));
    let release = Action::Release { lien, amount: None };
    assert_eq!(code(world.home.run(&bob, release.clone().on_behalf_of(sub(1)))), "not_allowed");
    assert_eq!(code(world.home.run(&bob, moving(lien, bob.public(), None))), "unknown_lien");
    assert_eq!(code(world.ask(moving(lien, bob.public(), None))), "not_allowed");
    assert_eq!(code(world.ask(funding(bob.public(), 1, HOUR))), "not_allowed");
    assert_eq!(code(world.ask(release.clone().on_behalf_of(sub(2)))), "unknown_lien");
    world.ask(release.on_behalf_of(sub(1))).unwrap();
}

#[test]
fn a_move_locks_what_the_venue_drops_and_only_once() {
    let (mut world, lien) = funded();
    world.ask(moving(lien, sub(2), Some(HOUR))).unwrap();
    assert_eq!(code(world.ask(moving(lien, sub(3), Some(HOUR)))), "backlogged");
    assert_eq!(held(&world, sub(2)), [0, 0].map(usd));

    let drop = |whole| Message::Drop { lien, amount: usd(whole) };
    world.prove([seize(1, lien, 30), drop(50), drop(5)]);
    assert_eq!([1, 2].map(|it| held(&world, sub(it))), [[5, 15].map(usd), [0, 50].map(usd)]);
    assert_eq!(listed(&world, Some(sub(1))), [sub(2)]);
    assert_eq!(listed(&world, Some(Key([255; 32]))), []);
}

#[test]
fn a_refused_move_is_forgotten() {
    let (mut world, lien) = funded();
    let alice = world.alice.public();
    world.ask(moving(lien, sub(2), Some(HOUR))).unwrap();
    let refusal = Message::ReleaseRefused { lien, owner: sub(1), refusal: Refusal::ReleaseExpired };
    world.prove([refusal]);
    world.prove([Message::Drop { lien, amount: usd(40) }]);
    assert_eq!(held(&world, sub(1)), [40, 60].map(usd));

    world.ask(moving(lien, alice, None)).unwrap();
    world.prove([Message::Drop { lien, amount: usd(60) }]);
    let rest = Action::Transfer { asset: USD, to: alice, amount: usd(40) };
    world.ask(rest.on_behalf_of(sub(1))).unwrap();
    assert_eq!((world.totals(), listed(&world, None)), ([1_000, 0, 0].map(usd), vec![]));
}

#[test]
fn a_move_whose_answer_is_late_is_not_replaced() {
    let (mut world, lien) = funded();
    world.ask(moving(lien, sub(2), Some(HOUR))).unwrap();
    world.home.wait(Span::seconds(120));
    assert_eq!(code(world.ask(moving(lien, sub(3), Some(HOUR)))), "backlogged");

    world.prove([Message::Drop { lien, amount: usd(60) }]);
    assert_eq!([2, 3].map(|it| held(&world, sub(it))), [[0, 60].map(usd), [0, 0].map(usd)]);
}

#[test]
fn a_move_that_seizures_have_left_nothing_for_can_be_replaced() {
    let (mut world, lien) = funded();
    world.ask(moving(lien, sub(2), Some(HOUR))).unwrap();
    let upkeep = Upkeep::TopUp { lien, amount: usd(70), life: None };
    world.ask(Action::FundSubAccount { account: sub(1), upkeep }).unwrap();
    world.prove([seize(1, lien, 99)]);
    assert_eq!(code(world.ask(moving(lien, sub(3), Some(HOUR)))), "backlogged");

    world.prove([seize(2, lien, 1)]);
    world.ask(moving(lien, sub(3), Some(HOUR))).unwrap();
    world.prove([Message::Drop { lien, amount: usd(60) }]);
    assert_eq!(held(&world, sub(3)), [0, 60].map(usd));
}
