//! A command that names a timeline never runs after a restore, and is never called refused there.

use wire::*;

use crate::world::*;

const FORGOTTEN: Outcome = Err(Refusal::OutcomeForgotten);

fn payout() -> Action {
    Action::Payout { asset: SALT, value: Usd::whole(1), cut_max: Rate::ZERO }
}

fn order() -> Action {
    let kind = OrderKind::PostOnly { price: Price::whole(98) };
    let order = NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind);
    Action::Trade { account: None, instructions: vec![Instruction::Place { order }] }
}

/// As a client signs it, for a venue whose clock may be `ahead` of a restored one's.
fn named(world: &mut World, action: Action, ahead: Span) -> Signed {
    let ledger = &world.venue.ledger;
    let (version, term, last_restore) = (7, ledger.last().term, None);
    let command = world.venue.sign(&secret(ANN), action).command;
    let request = command.request.naming(Timeline { version, term, last_restore }, &command.action);
    Command { request, deadline: command.deadline.after(ahead), ..command }.sign(&secret(ANN))
}

fn reopen(world: &mut World) {
    world.repair_link(0);
    for _ in 0..62 {
        world.pass(Span::seconds(1));
        world.relay();
    }
    world.operate_venue(world.venue.plan_reopening(&[])).unwrap();
}

fn assert_forgotten(world: &World, signed: &Signed) {
    assert_eq!(world.venue.clone().submit(signed.clone()), FORGOTTEN);
    let asked = world.venue.ledger.query(&Query::Outcome { command: signed.command.id() });
    assert!(matches!(asked, Ok(View::Outcome(Some(it))) if it.outcome == FORGOTTEN));
}

#[test]
fn what_lost_blocks_decided_is_unknown_while_closed_once_reopened_and_after_its_deadline() {
    let mut world = World::new();
    for restore in 1..=2 {
        let backup = world.clone();
        let soon = [payout(), order()].map(|it| named(&mut world, it, Span(0)));
        let late = [payout(), order()].map(|it| named(&mut world, it, Span::seconds(100)));
        for signed in &soon {
            assert_ne!(world.venue.submit(signed.clone()), FORGOTTEN, "before restore {restore}");
        }
        world.restore_venue(&backup);
        world.pass(Span::millis(1));
        soon.iter().for_each(|it| assert_forgotten(&world, it));
        reopen(&mut world);
        soon.iter().chain(&late).for_each(|it| assert_forgotten(&world, it));
        world.pass(Span::seconds(50));
        late.iter().for_each(|it| assert_forgotten(&world, it));
    }
}

#[test]
fn two_restores_with_one_stamp_are_told_apart() {
    let mut world = World::new();
    let backup = world.clone();
    let mut second = world.clone();
    world.restore_venue(&backup);
    second.venue.now.term = world.venue.now.term;
    second.restore_venue(&backup);
    reopen(&mut world);
    reopen(&mut second);
    assert_eq!(world.venue.ledger.restores(), second.venue.ledger.restores());
    let saved = named(&mut world, payout(), Span::hours(1));
    assert_ne!(world.venue.submit(saved.clone()), FORGOTTEN);
    assert_forgotten(&second, &saved);
}

#[test]
fn a_name_outlasts_elections_and_a_restart_and_a_stamp_still_names_the_restore() {
    let mut world = World::new();
    world.restore_venue(&world.clone());
    reopen(&mut world);
    let by_term = [payout(), order()].map(|it| named(&mut world, it, Span(0)));
    let by_stamp = world.venue.save(&secret(ANN), payout(), Span::hours(1));
    world.venue.now.term += 3;
    let mut bytes = vec![];
    world.venue.ledger.save(&mut bytes).unwrap();
    world.venue.ledger = ledger::Ledger::load(&mut &bytes[..]).unwrap();
    for signed in by_term.into_iter().chain([by_stamp]) {
        assert_ne!(world.venue.submit(signed), FORGOTTEN);
    }
    let mut lost = named(&mut world, order(), Span(0)).command;
    lost.request = lost.request.naming_term(1);
    assert_forgotten(&world, &lost.sign(&secret(ANN)));
}
