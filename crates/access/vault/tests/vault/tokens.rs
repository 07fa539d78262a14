//! Deposits and withdrawals, with reorgs, odd tokens, crowded blocks and dear gas.

use chain::abi::TestToken::{freezeCall, setHabitsCall};
use chain::abi::Token::transferCall;
use chain::{Address, Call, GWEI, Simulated, U256};
use serde_json::{Value, json};
use wire::{Action, Amount, GATE_SILENCE, SecretKey, Span};

use crate::world::*;

on_both_chains! {
    nothing_is_credited_until_the_delays_are_in_force,
    only_a_final_deposit_is_credited,
    a_withdrawal_waits_for_the_float_and_is_paid_once_through_a_reorg,
    with_two_signers_down_deposits_go_on_and_withdrawals_wait,
    a_payment_that_fails_is_refunded_and_holds_nobody_up,
    what_arrives_short_or_names_nobody_is_parked,
    a_vault_that_shrinks_or_is_frozen_pays_nothing,
    a_crowded_block_spans_reports,
    more_tokens_than_a_ledger_can_count_stop_no_withdrawal,
    a_restarted_carrier_outbids_its_own_payment,
}

fn nothing_is_credited_until_the_delays_are_in_force(chain: Chain) {
    let mut world = World::unopened(chain);
    assert_eq!(world.deposit_call("ann", 5).unwrap_err().code(), "not_ready");
    world.deposit_unchecked("ann", 5);
    world.report();
    assert_eq!(world.problems, ["not_ready"].into());
    world.chain.pass(5 * DAY - HOUR);
    world.settle();
    assert_eq!((world.gate().progress.cursor, &world.problems), (0, &["not_ready"].into()));
    world.chain.pass(HOUR);
    world.settle();
    assert_eq!(world.free("ann"), usd(5));

    assert_eq!(world.deposit_call("ann", 0).unwrap_err().code(), "invalid");
    assert_eq!(world.deposit_call("ann", WEALTH).unwrap_err().code(), "invalid");
    // Another sound vault is not the one that the gate's signers report.
    world.vault = world.chain.found(|it| it.vault(world.vault.clone()));
    world.chain.pass(5 * DAY);
    assert_eq!(world.deposit_call("ann", 5).unwrap_err().code(), "disagreement");
}

fn only_a_final_deposit_is_credited(chain: Chain) {
    let mut world = World::open(chain);
    let before = world.chain.steer("evm_snapshot", Value::Null);
    world.deposit("ann", 777);
    world.chain.mine(Simulated::FINALITY - 1);
    world.report();
    world.chain.steer("evm_revert", before);
    world.deposit("bob", 50);
    world.chain.mine(Simulated::FINALITY - 1);
    world.report();
    assert_eq!(PEOPLE.map(|it| world.free(it)), [Amount::ZERO; 2]);
    world.chain.mine(1);
    world.report();
    assert_eq!(PEOPLE.map(|it| world.free(it)), [0, 50].map(usd));

    // What is under a millionth stays in the vault.
    let value = world.token().raw(Amount(2_000_002)) - U256::from(1);
    let odd = Call::new(world.token().address, &transferCall { to: world.vault.reserve, value });
    world.chain.sender("ann").run(&odd.with_memo(&account("ann").0)).unwrap();
    world.settle();
    assert_eq!(world.free("ann"), Amount(2_000_001));
    world.assert_exact();
}

fn a_withdrawal_waits_for_the_float_and_is_paid_once_through_a_reorg(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 500);
    world.withdraw("bob", 30);
    world.report();
    let before = world.chain.steer("evm_snapshot", Value::Null);
    assert_eq!((world.carry(), world.carry()), (1, 0));
    world.chain.steer("evm_revert", before);
    world.settle();
    let wallets = |world: &World| PEOPLE.map(|it| world.holds(address(it)).0 / 1_000_000);
    assert_eq!(wallets(&world), [WEALTH - 1_000, WEALTH - 970]);
    world.chain.pass(DAY - HOUR);
    world.settle();
    assert_eq!(wallets(&world), [WEALTH - 1_000, WEALTH - 970]);
    world.chain.pass(HOUR);
    world.settle();
    assert_eq!(wallets(&world), [WEALTH - 500, WEALTH - 970]);
    assert_eq!(world.holds(world.vault.float), usd(120));
    world.assert_exact();

    // The last unit can leave too.
    world.withdraw("ann", 500);
    world.withdraw("bob", 970);
    world.refill();
    assert_eq!(wallets(&world), [WEALTH; 2]);
    world.assert_exact();
}

fn with_two_signers_down_deposits_go_on_and_withdrawals_wait(chain: Chain) {
    let mut world = World::funded(chain);
    (world.signers[0], world.signers[3]) = (None, None);
    world.deposit("ann", 40);
    world.withdraw("bob", 10);
    world.settle();
    assert_eq!((world.free("ann"), world.gate().slots[0].endorsements.len()), (usd(1_040), 3));
    world.home.wait(Span(GATE_SILENCE.0 + 1));
    world.report();
    assert_eq!(world.gate().silent_signers(), [0, 3].map(|it| signer_key(it).public()));

    world.signers[1] = None;
    world.deposit("ann", 2);
    world.settle();
    assert_eq!(world.free("ann"), usd(1_040));
    world.start_all();
    world.settle();
    assert_eq!((world.free("ann"), world.holds(address("bob"))), (usd(1_042), usd(WEALTH - 990)));
    assert_eq!(world.gate().silent_signers(), []);
    world.assert_exact();
}

fn a_payment_that_fails_is_refunded_and_holds_nobody_up(chain: Chain) {
    let mut world = World::funded(chain);
    for how in [1, 2] {
        world.call_token("issuer", freezeCall { owner: address("ann"), how });
        world.withdraw("ann", 10);
        world.withdraw("bob", 1);
        world.settle();
    }
    let mut mistyped = address("bob").to_string();
    mistyped.replace_range(41.., if mistyped.ends_with('0') { "1" } else { "0" });
    let lost = [world.vault.reserve, world.vault.float, world.token().address, Address::ZERO];
    for to in lost.map(|it| it.to_string()).into_iter().chain(["my bank".to_owned(), mistyped]) {
        world.redeem("ann", 10, to).unwrap();
    }
    world.call_token("issuer", setHabitsCall { feePercent: 0, returnsNothing: true });
    world.withdraw("bob", 5);
    world.settle();
    assert_eq!(PEOPLE.map(|it| world.free(it)), [1_000, 993].map(usd));
    assert_eq!(PEOPLE.map(|it| world.holds(address(it))), [WEALTH - 1_000, WEALTH - 993].map(usd));
    world.assert_exact();
}

fn what_arrives_short_or_names_nobody_is_parked(chain: Chain) {
    let mut world = World::funded(chain);
    world.call_token("issuer", setHabitsCall { feePercent: 1, returnsNothing: false });
    world.deposit("ann", 200);
    world.call_token("issuer", setHabitsCall { feePercent: 0, returnsNothing: false });
    for (to, whole) in [(world.vault.reserve, 50), (world.vault.float, 7), (world.vault.reserve, 0)]
    {
        world.call_token("bob", transferCall { to, value: world.token().raw(usd(whole)) });
    }
    let other = transferCall { to: world.vault.reserve, value: U256::ZERO };
    let other = Call::new(world.chain.deploy_token(18), &other).with_memo(&account("bob").0);
    world.chain.sender("bob").run(&other).unwrap();
    world.settle();
    let parked = Vec::from_iter(world.backlog().parked.into_iter().map(|it| (it.amount, it.to)));
    let short = format!("{}, from {}, arrived short", account("ann"), address("ann"));
    let unnamed = format!("from {}", address("bob"));
    assert_eq!(parked, [(usd(198), short), (usd(50), unnamed.clone()), (usd(7), unnamed)]);
    assert_eq!((world.free("ann"), world.gate().progress.deposits), (usd(1_000), 5));
    world.assert_exact();
}

fn a_vault_that_shrinks_or_is_frozen_pays_nothing(chain: Chain) {
    let mut world = World::funded(chain);
    let reserve = world.vault.reserve;
    world.call_token("issuer", freezeCall { owner: reserve, how: 1 });
    world.settle();
    assert_eq!(world.gate().books[0].short(), usd(1_900));
    world.call_token("issuer", freezeCall { owner: reserve, how: 0 });
    world.settle();
    world.assert_exact();

    // Its slot is issued before the ledger learns of the loss.
    world.set_balance(reserve, usd(1_880));
    world.withdraw("ann", 10);
    world.chain.mine(8);
    while world.gate().books[0].short() == Amount::ZERO {
        for seat in 0..3 {
            let (gate, now) = (world.gate(), world.home.now.stamp);
            let actions = world.signers[seat].as_mut().unwrap().round(&gate, now).actions;
            world.home.run(&signer_key(seat), actions.last().unwrap().clone()).unwrap();
        }
    }
    world.settle();
    assert_eq!(world.gate().slots[0].endorsements, []);
    assert_eq!(world.problems, ["reserve_short"].into());
    let backing = world.vault.backing(&world.chain.node, &(&world.gate()).into()).unwrap();
    assert_eq!(backing.assets[0].short, usd(20));
    let cover = Action::Cover { asset: USD, amount: usd(20) };
    world.home.run(&SecretKey::from_phrase("bob"), cover).unwrap();
    world.settle();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 990));
    world.assert_exact();
}

fn a_crowded_block_spans_reports(chain: Chain) {
    let mut world = World::open(chain);
    let (calls, latest) =
        (vec![world.deposit_call("ann", 2).unwrap(); 210], world.chain.node.latest());
    world.chain.steer("evm_setAutomine", json!(false));
    assert_eq!(world.chain.sender("ann").pursue(&latest.unwrap(), &calls, 100_000).unwrap(), 210);
    world.chain.mine(1 + Simulated::FINALITY);
    world.chain.steer("evm_setAutomine", json!(true));
    while world.free("ann") == Amount::ZERO {
        (0..3).for_each(|seat| _ = world.sign(seat));
    }
    assert_eq!(world.free("ann"), usd(2 * 99));
    world.start_all();
    world.withdraw("ann", 5);
    world.refill();
    assert_eq!(world.free("ann"), usd(415));
    world.assert_exact();
}

fn more_tokens_than_a_ledger_can_count_stop_no_withdrawal(chain: Chain) {
    let mut world = World::funded(chain);
    let (to, value) = (world.vault.reserve, world.token().raw(Amount(u64::MAX)));
    world.set_balance(address("bob"), Amount(u64::MAX));
    world.call_token("bob", transferCall { to, value });
    world.settle();
    world.withdraw("ann", 1_000);
    world.refill();
    assert_eq!(world.holds(address("ann")), usd(WEALTH));
}

fn a_restarted_carrier_outbids_its_own_payment(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 10);
    world.withdraw("bob", 10);
    world.report();
    world.chain.steer("evm_setAutomine", json!(false));
    assert_eq!((world.carry(), world.carry()), (2, 0));
    world.start_carrier();
    assert_eq!(world.carry(), 0);
    let mine_dearly = |world: &World| {
        world.chain.steer("anvil_setNextBlockBaseFeePerGas", json!(U256::from(100 * GWEI)));
        world.chain.mine(1);
    };
    (0..3).for_each(|_| mine_dearly(&world));
    assert_eq!((world.holds(world.vault.float), world.carry()), (usd(100), 2));
    mine_dearly(&world);
    assert_eq!(world.holds(world.vault.float), usd(80));
    world.settle();
    world.assert_exact();
}
