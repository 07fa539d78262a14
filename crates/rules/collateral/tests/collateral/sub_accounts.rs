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

/// Begins a move of 60, and returns what makes the venue's answer.
fn begin(
    world: &mut World,
    lien: LienId,
    to: Key,
    life: Option<Span>,
) -> impl Fn(bool) -> Message + use<> {
    let command = world.home.sign(&world.alice, moving(lien, to, life));
    let effects = world.home.commit(vec![], vec![command]);
    let last = effects.sent.last().map(|it| &it.message);
    let Some(&Message::MoveRequested { deadline, .. }) = last else { panic!("{effects:?}") };
    move |granted| Message::MoveAnswered { lien, deadline, granted }
}

/// Alice has locked 100 for sub-account 1, and each ledger has heard the other's version.
fn funded() -> (World, LienId) {
    let mut world = World::new();
    world.home.relay_to(&mut world.venue);
    world.prove([]);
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
    let answer = begin(&mut world, lien, sub(2), Some(HOUR));
    assert_eq!(code(world.ask(moving(lien, sub(3), Some(HOUR)))), "backlogged");
    assert_eq!(held(&world, sub(2)), [0, 0].map(usd));

    let drop = |whole| Message::Drop { lien, amount: usd(whole) };
    world.prove([seize(1, lien, 30), answer(true), drop(50), drop(5)]);
    assert_eq!([1, 2].map(|it| held(&world, sub(it))), [[5, 15].map(usd), [0, 50].map(usd)]);
    assert_eq!(listed(&world, Some(sub(1))), [sub(2)]);
    assert_eq!(listed(&world, Some(Key([255; 32]))), []);
}

#[test]
fn a_refused_move_is_forgotten() {
    let (mut world, lien) = funded();
    let alice = world.alice.public();
    let answer = begin(&mut world, lien, sub(2), Some(HOUR));
    world.prove([answer(false)]);
    world.prove([Message::Drop { lien, amount: usd(40) }]);
    assert_eq!(held(&world, sub(1)), [40, 60].map(usd));

    let answer = begin(&mut world, lien, alice, None);
    world.prove([answer(true), Message::Drop { lien, amount: usd(60) }]);
    let rest = Action::Transfer { asset: USD, to: alice, amount: usd(40) };
    world.ask(rest.on_behalf_of(sub(1))).unwrap();
    assert_eq!((world.totals(), listed(&world, None)), ([1_000, 0, 0].map(usd), vec![]));
}

#[test]
fn a_move_whose_answer_is_late_is_not_replaced() {
    let (mut world, lien) = funded();
    let answer = begin(&mut world, lien, sub(2), Some(HOUR));
    world.home.wait(Span::seconds(120));
    assert_eq!(code(world.ask(moving(lien, sub(3), Some(HOUR)))), "backlogged");

    world.prove([answer(true), Message::Drop { lien, amount: usd(60) }]);
    assert_eq!([2, 3].map(|it| held(&world, sub(it))), [[0, 60].map(usd), [0, 0].map(usd)]);
}

#[test]
fn a_move_takes_no_answer_but_its_own() {
    let (mut world, lien) = funded();
    let answer = begin(&mut world, lien, sub(2), Some(HOUR));
    let other = |granted| Message::MoveAnswered { lien, deadline: Height(1), granted };
    world.prove([
        Message::ReleaseRefused { lien, owner: sub(1), refusal: Refusal::ReleaseExpired },
        Message::Drop { lien, amount: usd(3) },
        other(false),
        other(true),
        Message::Drop { lien, amount: usd(4) },
        answer(true),
    ]);
    world.prove([Message::Drop { lien, amount: usd(60) }]);
    assert_eq!([1, 2].map(|it| held(&world, sub(it))), [[7, 33].map(usd), [0, 60].map(usd)]);
}

#[test]
fn a_move_is_refused_until_the_venue_is_known_to_read_its_request() {
    let mut world = World::new();
    let lien = world.lock(100, HOUR);
    let refusal = world.ask(moving(lien, sub(1), Some(HOUR))).unwrap_err();
    assert!(refusal.to_string().contains("version 4"), "{refusal}");
}

#[test]
fn a_move_to_an_owner_that_has_since_reached_the_limit_of_liens_leaves_its_units_free() {
    let (mut world, lien) = funded();
    let alice = world.alice.public();
    let answer = begin(&mut world, lien, alice, Some(HOUR));
    let lock = Action::Lock { asset: USD, amount: Amount(1), life: HOUR };
    let locks = (0..50_000).map(|_| world.home.sign(&world.alice, lock.clone())).collect();
    world.home.commit(vec![], locks);
    world.prove([answer(true), Message::Drop { lien, amount: usd(60) }]);
    assert_eq!((world.holdings().liens.len(), held(&world, sub(1))), (50_000, [60, 40].map(usd)));
}

#[test]
fn a_move_whose_lien_expires_before_the_answer_comes_is_refused() {
    let (mut world, lien) = funded();
    let answer = begin(&mut world, lien, sub(2), Some(HOUR));
    world.home.wait(Span::hours(2));
    let events = world.home.commit(vec![], vec![]).events;
    let refusal = Refusal::UnknownLien { lien };
    assert!(events.contains(&Event::ReleaseRefused { owner: sub(1), lien, refusal }));
    world.prove([answer(true), Message::Drop { lien, amount: usd(60) }]);
    assert_eq!([1, 2].map(|it| held(&world, sub(it))), [[100, 0].map(usd), [0, 0].map(usd)]);
}
