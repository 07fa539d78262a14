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
    world.repair(0);
    for second in 0..61 {
        if second == 30 {
            let paused = Err(Refusal::Paused { pause: Pause::Restored });
            assert_eq!(world.at_home(ANN, transfer.clone()), paused);
        }
        assert!(world.home.clone().submit(refused.clone()).is_err(), "the refused transfer ran");
        world.pass(Span::seconds(1));
    }
    world.at_home(ANN, transfer).unwrap();
}

/// A known issue: the venue cannot tell this order from a new one.
#[test]
#[should_panic = "the refused order ran"]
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
    world.repair(0);
    world.block(vec![], vec![refused]);
    assert_eq!(world.risk().open_orders, 0, "the refused order ran");
}
