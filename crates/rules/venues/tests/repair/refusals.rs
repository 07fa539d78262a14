//! A restore loses refusals with their blocks.

use wire::*;

use crate::world::*;

/// The same command, with the furthest deadline that a block stamped `now` takes.
fn lasting(Signed { command, .. }: Signed, now: Stamp) -> Signed {
    Command { deadline: now.after(DEADLINE_MAX), ..command }.sign(&secret(ANN))
}

#[test]
fn a_transfer_that_lost_blocks_refused_never_runs() {
    assert_stays_refused(Action::Transfer { asset: SALT, to: public(BOB), amount: salt(2_000) });
}

#[test]
fn a_gift_to_the_pool_that_lost_blocks_refused_never_runs() {
    assert_stays_refused(Action::FundPool { asset: SALT, amount: salt(2_000) });
}

fn assert_stays_refused(transfer: Action) {
    let mut world = World::new();
    let backup = world.clone();
    world.lock(ANN, 9_000, DAY).unwrap();
    let refused = lasting(world.home.sign(&secret(ANN), transfer.clone()), world.home.now.stamp);
    assert_eq!(code(world.home.submit(refused.clone())), "funds_short");
    world.restore_home(&backup);
    world.repair_link(0);
    for _ in 0..62 {
        _ = world.home.operate(world.home.plan_reopening(&[]));
        assert!(world.home.clone().submit(refused.clone()).is_err(), "the refused transfer ran");
        world.pass(Span::seconds(1));
    }
    world.at_home(ANN, transfer).unwrap();
}

#[test]
fn a_transfer_that_lost_blocks_refused_never_runs_although_their_clock_was_ahead() {
    let (mut world, mut lost) = (World::new(), World::new());
    lost.lock(ANN, 9_000, DAY).unwrap();
    lost.pass(Span::seconds(120));
    let transfer = Action::Transfer { asset: SALT, to: public(BOB), amount: salt(2_000) };
    let sign = |world: &mut World| {
        let mut signed = world.home.sign(&secret(ANN), transfer.clone());
        signed.command.request = signed.command.request.naming_term(world.home.ledger.last().term);
        lasting(signed, world.home.now.stamp)
    };
    let refused = sign(&mut lost);
    assert_eq!(code(lost.home.submit(refused.clone())), "funds_short");
    world.restore_home(&world.clone());
    world.repair_link(0);
    for _ in 0..182 {
        _ = world.home.operate(world.home.plan_reopening(&[]));
        assert!(world.home.clone().submit(refused.clone()).is_err(), "the refused transfer ran");
        world.pass(Span::seconds(1));
    }
    let again = sign(&mut world);
    world.home.submit(again).unwrap();
}

#[test]
fn a_trade_that_names_a_lost_term_runs_only_if_it_just_cancels() {
    let mut world = World::new();
    let term = world.venue.ledger.last().term;
    world.order(ANN, Side::Buy, 1, 99).unwrap();
    world.restore_venue(&world.clone());
    world.repair_link(0);
    for _ in 0..62 {
        world.pass(Span::seconds(1));
        world.relay();
    }
    world.operate_venue(world.venue.plan_reopening(&[])).unwrap();
    let kind = OrderKind::PostOnly { price: Price::whole(98) };
    let place =
        Instruction::Place { order: NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind) };
    let cancel = Instruction::CancelAll { market: None };
    for (count, instructions, left) in [(1, vec![cancel, place], 1), (2, vec![cancel], 0)] {
        let mut signed =
            world.venue.sign(&secret(ANN), Action::Trade { account: None, instructions });
        signed.command.request = RequestId([count; 16]).naming_term(term);
        let outcome = world.venue.submit(signed.command.sign(&secret(ANN)));
        assert_eq!((outcome.is_ok(), world.risk().open_orders), (left == 0, left));
    }
}

#[test]
fn an_order_that_lost_blocks_refused_never_runs() {
    let mut world = World::new();
    let backup = world.clone();
    world.release(ANN, ANNS, 5_000).unwrap();
    let kind = OrderKind::Limit { price: Price::whole(100) };
    let order = NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind);
    let trade = Action::Trade { account: None, instructions: vec![Instruction::Place { order }] };
    let refused = lasting(world.venue.sign(&secret(ANN), trade), world.venue.now.stamp);
    world.block(vec![], vec![refused.clone()]);
    assert_eq!(world.risk().open_orders, 0);
    world.restore_venue(&backup);
    world.repair_link(0);
    for _ in 0..62 {
        _ = world.operate_venue(world.venue.plan_reopening(&[]));
        let mut trial = world.clone();
        trial.block(vec![], vec![refused.clone()]);
        assert_eq!(trial.risk().open_orders, 0, "the refused order ran");
        world.pass(Span::millis(600));
        world.relay();
    }
    world.order(ANN, Side::Buy, 1, 100).unwrap();
}

#[test]
fn a_closed_venue_runs_the_cancel_in_a_trade_and_refuses_its_order() {
    let mut world = World::new();
    world.order(ANN, Side::Buy, 1, 99).unwrap();
    world.restore_venue(&world.clone());
    world.repair_link(0);
    let kind = OrderKind::PostOnly { price: Price::whole(98) };
    let order = NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind);
    let instructions = vec![Instruction::CancelAll { market: None }, Instruction::Place { order }];
    let done = world.at_venue(ANN, Action::Trade { account: None, instructions });
    let refused = InstructionResult::Refused { refusal: Refusal::CLOSED };
    let results = vec![InstructionResult::Cancelled { orders: 1 }, refused];
    assert_eq!((done, world.risk().open_orders), (Ok(Done::Traded { results }), 0));
}
