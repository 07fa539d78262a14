//! Thieves with four chain keys who tamper with the float, so that its logs hide what they take.

use std::sync::Arc;

use alloy_primitives::{hex, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use chain::abi::Safe::{getStorageAtCall, masterCopyCall};
use chain::abi::TestToken::{logFeesCall, setHabitsCall};
use chain::abi::Token::approveCall;
use chain::{Address, Bytes, Call, Node, Simulated, Transport, U256};
use serde_json::{Value, json};
use tidewater_vault::LaterFloat;
use wire::{Action, Amount};

use crate::changes::{cover_and_refill, replace_float};
use crate::keys::{apply, float_with_a_fallback_handler, from_reserve, reserve};
use crate::world::*;

on_both_chains! {
    a_diverted_withdrawal_is_refunded_and_the_float_gets_no_more,
    each_kind_of_tampering_stops_refills_and_payments,
    a_new_float_pays_what_a_tampered_one_was_not_given,
    a_float_that_was_deployed_with_a_way_in_gets_no_refill,
}

/// Has the float run a stranger's code as its own. That leaves no trace but its log.
pub fn tamper(world: &World) {
    let call = Call { to: address("thief"), data: Bytes::new() };
    world.steal_with(4, call, |it| it.operation = 1).unwrap();
}

/// The float logs the next slot's redemption, and pays its amount to the thief as a refund of gas.
fn divert(world: &World) {
    let gate = world.gate();
    let redemption = gate.slots[0].purpose.redemption().unwrap();
    let mut memo = borsh::to_vec(redemption).unwrap();
    memo.extend((memo.len() as u16).to_be_bytes());
    let call = Call { to: Address::ZERO, data: memo.into() };
    let diverted = world.steal_with(4, call, |it| {
        (it.gasToken, it.refundReceiver) = (world.token().address, address("thief"));
        // The Safe adds the gas that it used.
        it.baseGas = world.token().raw(redemption.amount) - U256::from(1_000_000);
        (it.gasPrice, it.safeTxGas) = (U256::from(1), U256::from(100_000));
    });
    diverted.unwrap();
}

fn a_diverted_withdrawal_is_refunded_and_the_float_gets_no_more(chain: Chain) {
    let mut world = World::funded(chain);
    let backup = world.home.clone();
    world.withdraw("ann", 90);
    divert(&world);
    world.refill();
    let assert_lost = |world: &World| {
        assert_eq!((world.free("ann"), world.holds(world.vault.reserve)), (usd(1_000), usd(1_900)));
        let (gate, node) = (world.gate(), &world.chain.node);
        let backing = world.vault.backing(node, &(&gate).into()).unwrap().assets[0];
        assert_eq!([gate.books[0].short(), backing.short], [usd(100); 2]);
        assert_eq!(world.problems, ["vault_unsound"].into());
    };
    assert_lost(&world);

    // Signers who remember nothing read it the same.
    world.restore(&backup);
    world.start_all();
    world.confirm_gate();
    world.settle();
    assert_lost(&world);
}

fn each_kind_of_tampering_stops_refills_and_payments(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 900);
    world.settle();
    let (float, thief) = (world.vault.float, address("thief"));
    let to_itself = |function: &str| {
        let data = [&keccak256(function)[..4], &thief.abi_encode()].concat().into();
        (Call { to: float, data }, 0)
    };
    let approval = approveCall { spender: thief, value: U256::ZERO }.abi_encode().into();
    for (call, operation) in [
        (Call { to: thief, data: Bytes::new() }, 1),
        to_itself("enableModule(address)"),
        to_itself("setGuard(address)"),
        to_itself("setFallbackHandler(address)"),
        (Call { to: world.token().address, data: approval }, 0),
    ] {
        let (before, home) = (world.chain.steer("evm_snapshot", ().into()), world.home.clone());
        world.start_all();
        assert_eq!(reserve(&world).requests().count(), 1);
        let terms = (operation, U256::from(100_000));
        world.steal_with(4, call, |it| (it.operation, it.safeTxGas) = terms).unwrap();
        let refusal = world.deposit_call("ann", 1).unwrap_err().to_string();
        assert!(refusal.contains("that no signer makes"), "{refusal}");
        world.guard();
        assert_eq!(reserve(&world).requests().count(), 0);

        // The gate has not heard of it yet, and gives these slots. The thieves have had the first one's nonce.
        world.chain.mine(Simulated::FINALITY + 1);
        (0..2).for_each(|_| world.withdraw("bob", 10));
        let (gate, now) = (world.gate(), world.home.now.stamp);
        for seat in 0..5 {
            let actions = world.signers[seat].as_mut().unwrap().round(&gate, now).actions;
            for it in actions.into_iter().filter(|it| matches!(it, Action::Endorse { .. })) {
                world.home.run(&signer_key(seat), it).unwrap();
            }
        }
        assert_eq!(world.carry(), 1);
        world.refill();
        let [request, take] = from_reserve(&world, float, 100);
        world.steal(4, request).unwrap();
        world.guard();
        world.chain.pass(DAY);
        assert!(world.steal(4, take).is_err());
        assert_eq!([float, world.vault.reserve].map(|it| world.holds(it)), [100, 1_900].map(usd));
        assert_eq!(world.gate().books[0].payable, Some(Amount::ZERO));
        world.chain.steer("evm_revert", before);
        world.home = home;
    }
}

fn a_new_float_pays_what_a_tampered_one_was_not_given(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 10);
    tamper(&world);
    world.settle();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 1_000));
    replace_float(&mut world);
    world.start_carrier();
    world.settle();
    cover_and_refill(&mut world);
    world.deposit("bob", 1);
    world.settle();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 990));
    world.assert_exact();
}

fn a_float_that_was_deployed_with_a_way_in_gets_no_refill(chain: Chain) {
    let mut world = World::open(chain);
    world.deposit("ann", 1_000);
    let (address, made) = float_with_a_fallback_handler(&world);
    let since = world.chain.node.latest().unwrap().number + 5;
    world.vault.later_floats.push(LaterFloat { address, since, handover: true });
    world.vault.deployed_by.push(made);
    apply(&world);
    world.start_all();
    world.chain.pass(7 * DAY);
    world.settle();
    assert_eq!(reserve(&world).requests().filter(|it| it.caller == address).count(), 1);
    for _ in 0..3 {
        world.chain.pass(DAY / 2);
        world.settle();
    }
    assert_eq!(world.holds(address), Amount::ZERO);
}

/// A node on which one of the float's functions returns something else, as thieves can arrange.
struct Altered(Node, [u8; 4], Vec<u8>);

impl Transport for Altered {
    fn exchange(&self, request: &Value) -> chain::Result<Value> {
        let (Self(node, function, returned), params) = (self, &request["params"]);
        let data = params[0]["data"].as_str().unwrap_or_default();
        let result = match data.starts_with(&hex::encode_prefixed(function)) {
            true => json!(hex::encode_prefixed(returned)),
            false => node.ask(request["method"].as_str().unwrap(), params.clone())?,
        };
        Ok(json!({ "result": result }))
    }
}

#[test]
fn a_tampered_floats_payment_with_a_fee_counts_unless_other_code_could_have_logged_it() {
    let stranger = address("thief").abi_encode();
    let guard = (getStorageAtCall::SELECTOR, Bytes::from(stranger.clone()).abi_encode());
    for altered in [None, Some((masterCopyCall::SELECTOR, stranger)), Some(guard)] {
        let mut world = World::funded(Chain::simulated());
        world.call_token("issuer", logFeesCall {});
        world.call_token("issuer", setHabitsCall { feePercent: 10, returnsNothing: false });
        world.withdraw("bob", 10);
        world.withdraw("ann", 20);
        world.report();
        // That takes Bob's nonce, and Ann's signatures stay good.
        tamper(&world);
        assert_eq!(world.carry(), 1);
        let free = usd(if altered.is_some() { 1_000 } else { 980 });
        if let Some((function, returned)) = altered {
            let node = Node::new(Arc::new(Altered(world.chain.node.clone(), function, returned)));
            world.nodes[..5].fill(node);
            world.start_all();
        }
        world.settle();
        assert_eq!((world.free("ann"), world.holds(address("ann"))), (free, usd(WEALTH - 982)));
    }
}
