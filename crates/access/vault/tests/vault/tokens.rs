//! Deposits and withdrawals, with reorgs, odd tokens, crowded blocks and dear gas.

use chain::abi::TestToken::{admitCall, freezeCall, pauseCall, setBalanceCall, setHabitsCall};
use chain::abi::Token::transferCall;
use chain::{Address, Call, GWEI, Simulated, U256};
use serde_json::{Value, json};
use tidewater_vault::{Token, Vault};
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
    a_token_that_is_paused_or_short_stops_only_itself,
    a_deposit_whose_token_hides_its_balances_is_parked,
    a_token_with_an_allowlist_goes_in_and_out,
    a_token_with_more_units_than_a_ledger_can_count_is_refused,
    a_transfer_is_parked_whole_although_the_supply_has_outgrown_the_ledger,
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
    assert_eq!(
        world.gate().silent_signers(world.home.now.stamp),
        [0, 3].map(|it| signer_key(it).public())
    );

    world.signers[1] = None;
    world.deposit("ann", 2);
    world.settle();
    assert_eq!(world.free("ann"), usd(1_040));
    world.start_all();
    world.settle();
    assert_eq!((world.free("ann"), world.holds(address("bob"))), (usd(1_042), usd(WEALTH - 990)));
    assert_eq!(world.gate().silent_signers(world.home.now.stamp), []);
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
    assert_eq!((world.gate().slots, world.backlog().queued.len()), (vec![], 1));
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 1_000));
    let backing = world.vault.backing(&world.chain.node, &(&world.gate()).into()).unwrap();
    assert_eq!(backing.assets[0].short, usd(20));
    let cover = Action::Cover { asset: USD, amount: usd(20) };
    world.home.run(&SecretKey::from_phrase("bob"), cover).unwrap();
    world.settle();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 990));
    world.assert_exact();
}

fn a_token_that_is_paused_or_short_stops_only_itself(chain: Chain) {
    let mut world = World::funded(chain);
    let token = world.add_token(5, [0, 0]);
    let issuer = world.chain.sender("issuer");
    let fill = |owner, whole| {
        let fill = setBalanceCall { owner, balance: token.raw(usd(whole)) };
        issuer.run(&Call::new(token.address, &fill)).unwrap();
    };
    fill(address("ann"), 500);
    world.settle();
    let call =
        world.vault.deposit(&world.chain.node, &world.gate(), (EUR, usd(500)), account("ann"));
    world.chain.sender("ann").run(&call.unwrap()).unwrap();
    world.refill();
    for how in 1..=3 {
        // Its slot is issued first, and signed only once the ledger knows of the pause.
        let (to, fee_max) = (address("ann").to_string(), Amount::ZERO);
        let redeem = Action::Redeem { asset: EUR, amount: usd(1), to, fee_max };
        world.home.run(&SecretKey::from_phrase("ann"), redeem).unwrap();
        issuer.run(&Call::new(token.address, &pauseCall { how })).unwrap();
        world.withdraw("bob", 10);
        world.deposit("bob", 1);
        world.settle();
        assert_eq!(world.gate().books[1].reserve, Amount::ZERO);
        assert_eq!(world.holds(address("bob")), usd(WEALTH - 1_000 + 9 * u64::from(how)));
        issuer.run(&Call::new(token.address, &pauseCall { how: 0 })).unwrap();
        world.settle();
        assert_eq!(world.holds_of(&token, address("ann")), usd(how.into()));
        world.assert_exact();
    }
}

fn a_deposit_whose_token_hides_its_balances_is_parked(chain: Chain) {
    let mut world = World::open(chain);
    let (token, latest) = (world.token().address, world.chain.node.latest().unwrap());
    let calls = [world.deposit_call("ann", 7).unwrap(), Call::new(token, &pauseCall { how: 3 })];
    world.chain.steer("evm_setAutomine", json!(false));
    assert_eq!(world.chain.sender("ann").pursue(&latest, &calls, |_| 100_000).unwrap(), 2);
    world.chain.mine(1);
    world.chain.steer("evm_setAutomine", json!(true));
    world.call_token("issuer", pauseCall { how: 0 });
    world.settle();
    let parked = Vec::from_iter(world.backlog().parked.into_iter().map(|it| (it.amount, it.to)));
    assert_eq!(
        parked,
        [(usd(7), format!("{}, from {}, unconfirmed", account("ann"), address("ann")))]
    );
    world.assert_exact();
}

fn a_token_with_an_allowlist_goes_in_and_out(chain: Chain) {
    let mut world = World::open(chain);
    for holder in [world.vault.reserve, world.vault.float, address("ann")] {
        world.call_token("issuer", admitCall { holder });
    }
    world.deposit("ann", 300);
    world.settle();
    world.withdraw("ann", 300);
    (0..2).for_each(|_| world.refill());
    assert_eq!(world.holds(address("ann")), usd(WEALTH));
    world.assert_exact();
}

fn a_token_with_more_units_than_a_ledger_can_count_is_refused(chain: Chain) {
    let world = World::open(chain);
    let balance = world.token().raw(usd(1)) * U256::from(590_000_000_000_000_u64);
    world.call_token("issuer", setBalanceCall { owner: address("ann"), balance });
    let found = |decimals| {
        let plan = Vault {
            tokens: vec![Token { decimals, ..world.token().clone() }],
            ..world.vault.clone()
        };
        world.chain.found_at(&world.chain.node, |it| it.vault(plan))
    };
    assert!(found(19).unwrap_err().to_string().ends_with("give it at least 20 decimals"));
    let token = &found(20).unwrap().tokens[0];
    assert_eq!(token.raw(token.amount_floor(balance)), balance);
}

/// Sends the reserve `times` the greatest supply of an asset.
fn send_huge(world: &mut World, times: u64) {
    let value = world.token().raw(Amount::MAX) * U256::from(times);
    world.call_token("issuer", setBalanceCall { owner: address("bob"), balance: value });
    world.call_token("bob", transferCall { to: world.vault.reserve, value });
    world.settle();
}

fn parked(world: &World) -> i128 {
    world.backlog().parked.iter().map(|it| it.amount.wide()).sum()
}

fn a_transfer_is_parked_whole_although_the_supply_has_outgrown_the_ledger(chain: Chain) {
    let mut world = World::funded(chain);
    // As 0.5.0 wrote it.
    world.vault.whole_since = None;
    world.start_all();
    send_huge(&mut world, 20);
    assert_eq!(parked(&world), u64::MAX.into());
    world.vault.whole_since = Some(world.chain.node.latest().unwrap().number);
    world.start_all();
    send_huge(&mut world, 600);
    assert_eq!(parked(&world), i128::from(u64::MAX) + 600 * Amount::MAX.wide());
    world.withdraw("ann", 1_000);
    world.refill();
    assert_eq!((world.holds(address("ann")), &world.problems), (usd(WEALTH), &[].into()));
}

/// A limit: `journal/bugs/vault/a-huge-transfer-is-credited-in-part.md`.
#[test]
#[should_panic(expected = "a part was left out")]
fn a_transfer_of_thousands_of_times_the_greatest_supply_is_reported_whole() {
    let mut world = World::open(Chain::simulated());
    send_huge(&mut world, 20_100);
    assert_eq!(world.problems, [].into());
    assert_eq!(world.gate().progress.deposits, 20_100, "a part was left out");
}

fn a_crowded_block_spans_reports(chain: Chain) {
    let mut world = World::open(chain);
    let (calls, latest) =
        (vec![world.deposit_call("ann", 2).unwrap(); 210], world.chain.node.latest());
    world.chain.steer("evm_setAutomine", json!(false));
    assert_eq!(
        world.chain.sender("ann").pursue(&latest.unwrap(), &calls, |_| 100_000).unwrap(),
        210
    );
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
