//! What strangers and thieves can make a guardian do with a refill.

use chain::Call;
use chain::abi::Token::transferCall;

use crate::keys::{from_reserve, reserve};
use crate::world::*;

on_both_chains! {
    a_refund_does_not_get_a_refill_cancelled,
    tokens_sent_to_the_float_are_parked_and_cancel_no_refill,
    a_payment_that_goes_unreported_earns_no_second_refill,
    deposits_that_go_unreported_hide_no_payment,
    a_refill_that_is_repeated_at_once_is_judged_anew,
    a_replica_that_is_cut_off_gets_no_refill_cancelled,
    small_withdrawals_keep_no_large_one_waiting,
}

/// Runs everyone when the guardian would cancel, and again when the refill is ready.
fn wait_for_refill(world: &mut World) {
    for _ in 0..2 {
        world.chain.pass(DAY / 2);
        world.settle();
        assert_eq!(world.problems, [].into());
    }
}

fn a_refund_does_not_get_a_refill_cancelled(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 910);
    world.redeem("bob", 100, "my bank".into()).unwrap();
    world.settle();
    assert_eq!(world.free("bob"), usd(1_000));
    wait_for_refill(&mut world);
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 90));
    world.assert_exact();
}

fn tokens_sent_to_the_float_are_parked_and_cancel_no_refill(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 900);
    world.settle();
    let stuffing = transferCall { to: world.vault.float, value: world.token().raw(usd(150)) };
    let stuffing = Call::new(world.token().address, &stuffing).with_memo(&account("bob").0);
    world.chain.sender("bob").run(&stuffing).unwrap();
    wait_for_refill(&mut world);
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 100));
    assert_eq!((world.free("bob"), world.gate().books[0].parked), (usd(1_000), usd(150)));
    world.assert_exact();
}

/// Ann has the signers' keys. She withdraws all her units, and has the reports stop short of that payment.
fn pay_unreported(chain: Chain) -> World {
    let mut world = World::funded(chain);
    world.withdraw("ann", 1_000);
    world.settle();
    world.chain.pass(DAY);
    while world.holds(address("ann")) < usd(WEALTH) {
        world.chain.mine(8);
        world.report();
        world.carry();
    }
    world.guard();
    world
}

/// The thieves ask for 900 more.
#[track_caller]
fn assert_no_second_refill(mut world: World) {
    let [refill, take] = from_reserve(&world, world.vault.float, 900);
    world.steal(4, refill).unwrap();
    world.guard();
    world.chain.pass(DAY / 2);
    world.guard();
    assert_eq!(world.problems, ["unknown_request"].into());
    world.chain.pass(DAY / 2);
    assert!(world.steal(4, take).is_err());
}

fn a_payment_that_goes_unreported_earns_no_second_refill(chain: Chain) {
    assert_no_second_refill(pay_unreported(chain));
}

fn deposits_that_go_unreported_hide_no_payment(chain: Chain) {
    let world = pay_unreported(chain);
    world.chain.mine(200);
    world.deposit("bob", 1_000);
    assert_no_second_refill(world);
}

fn a_refill_that_is_repeated_at_once_is_judged_anew(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 900);
    world.settle();
    world.chain.pass(DAY);
    // The reserve gives equal requests the same id, and the guardian never sees it without one.
    let [_, take] = from_reserve(&world, world.vault.float, 900);
    world.steal(4, take).unwrap();
    assert_no_second_refill(world);
}

fn a_replica_that_is_cut_off_gets_no_refill_cancelled(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 900);
    world.settle();
    world.chain.pass(DAY * 3 / 4);
    world.settle();
    let (mut guardian, stale) = (world.guardian.take().unwrap(), world.gate());
    world.withdraw("bob", 10);
    world.settle();
    for _ in 0..5 {
        assert!(guardian.round(Some((world.ledger_block, &stale))).is_empty());
    }
    assert_eq!(reserve(&world).requests().count(), 1);
}

fn small_withdrawals_keep_no_large_one_waiting(chain: Chain) {
    let mut world = World::funded(chain);
    world.set_balance(world.vault.reserve, usd(1_400));
    world.set_balance(world.vault.float, usd(600));
    world.settle();
    world.withdraw("ann", 900);
    world.settle();
    for _ in 0..4 {
        let float = world.holds(world.vault.float).0 / 1_000_000;
        world.deposit("bob", float);
        world.withdraw("bob", float);
        world.refill();
        world.home.wait(wire::Span::hours(24));
    }
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 100));
}
