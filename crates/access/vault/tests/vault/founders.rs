//! Powers that a founder or the operators try to keep, which today's roles do not show.

use std::sync::Arc;

use alloy_primitives::hex;
use alloy_sol_types::{SolCall, SolEvent};
use chain::abi::AccessManager::*;
use chain::abi::Safe::{setupCall, swapOwnerCall};
use chain::abi::SafeFactory::{ProxyCreation, createProxyWithNonceCall};
use chain::abi::TestToken::freezeCall;
use chain::abi::Token::approveCall;
use chain::abi::{SAFE_SENTINEL, Token};
use chain::{Address, Bytes, Call, Node, Sender, Transport, U256};
use serde_json::{Value, json};
use tidewater_vault::{Reserve, Vault};

use crate::keys::apply;
use crate::world::*;

on_both_chains! {
    a_founder_who_uses_the_reserve_before_it_has_roles_gets_no_deposit,
    a_reserve_whose_first_admin_did_not_deploy_it_gets_no_deposit,
    operators_who_have_the_reserve_call_a_token_get_no_deposit,
    a_float_that_its_founder_owned_first_gets_no_deposit,
}

const CENTURY: u32 = 36_500 * DAY as u32;

fn approval(spender: &str, value: u64) -> Bytes {
    approveCall { spender: address(spender), value: U256::from(value) }.abi_encode().into()
}

/// Empty if the vault is sound.
fn faults(world: &World, vault: &Vault) -> String {
    let node = &world.chain.node;
    let inspected = vault.inspect(node, &Reserve::read(vault, node).unwrap());
    inspected
        .err()
        .inspect(|it| assert_eq!(it.code(), "vault_unsound"))
        .map_or(String::new(), |it| it.to_string())
}

/// A founder's node, which sends the reserve other calls before the one that sets its roles.
struct Meddler(Node, Sender, Vec<Vec<u8>>);

impl Transport for Meddler {
    fn exchange(&self, request: &Value) -> chain::Result<Value> {
        let (Self(node, founder, calls), trial) = (self, &request["params"][0]);
        let data = trial["data"].as_str().unwrap_or_default();
        if data.starts_with(&hex::encode_prefixed(multicallCall::SELECTOR)) {
            let to = trial["to"].as_str().unwrap().parse().unwrap();
            for data in calls {
                founder.run(&Call { to, data: data.clone().into() })?;
                node.ask::<Value>("evm_increaseTime", json!([5 * DAY]))?;
            }
        }
        let result: Value =
            node.ask(request["method"].as_str().unwrap(), request["params"].clone())?;
        Ok(json!({ "result": result }))
    }
}

fn a_founder_who_uses_the_reserve_before_it_has_roles_gets_no_deposit(chain: Chain) {
    let world = World::open(chain);
    let (chain, target) = (&world.chain, world.token().address);
    let execute = |data| executeCall { target, data }.abi_encode();
    let delay_grants = |role, delay| setGrantDelayCall { role, delay }.abi_encode();
    let grant = |role, name| grantRoleCall { role, account: address(name), delay: 0 }.abi_encode();
    let unlogged = freezeCall { owner: Address::ZERO, how: 0 }.abi_encode().into();
    let allow = |role| {
        let selectors = vec![approveCall::SELECTOR.into()];
        setTargetFunctionRoleCall { target, selectors, role }.abi_encode()
    };
    let revoke = revokeRoleCall { role: 0, account: address("friend") }.abi_encode();
    for (calls, expected) in [
        (vec![], ""),
        (vec![execute(approval("founder", 1))], "used the reserve in block"),
        (vec![execute(unlogged)], "used the reserve in block"),
        (vec![grant(0, "friend"), revoke], "has been an admin who gives no notice"),
        (vec![allow(7), allow(0)], "has been allowed to call 0x095ea7b3"),
        (vec![delay_grants(2, CENTURY)], "is a guardian only from 21"),
        (vec![delay_grants(3, CENTURY)], "is an operator only from 21"),
        (vec![delay_grants(1, CENTURY)], "is a payer only from 21"),
        // The roles' transaction then only changes a member's delay, and logs no start.
        (vec![delay_grants(2, CENTURY), grant(2, "guardian")], "is a guardian only from 21"),
    ] {
        let node = Node::new(Arc::new(Meddler(chain.node.clone(), chain.sender("founder"), calls)));
        let vault = chain.found_at(&node, |it| it.vault(world.vault.clone())).unwrap();
        chain.pass(5 * DAY);
        let found = faults(&world, &vault);
        assert!(found.contains(expected) && found.is_empty() == expected.is_empty(), "{found}");
    }
}

fn a_reserve_whose_first_admin_did_not_deploy_it_gets_no_deposit(chain: Chain) {
    let world = World::open(chain);
    let (node, mut vault) = (&world.chain.node, world.vault.clone());
    let mut bytecode = node.executed(&node.head(vault.start).unwrap()).unwrap()[0].input.to_vec();
    let admin = bytecode.len() - 20;
    bytecode[admin..].copy_from_slice(&vault.float[..]);
    let (reserve, made) = world.chain.sender("founder").deploy(&bytecode.into()).unwrap();
    (vault.reserve, vault.start) = (reserve, made.block_number.to());
    vault.deployed_by[1] = made.transaction_hash;
    assert!(faults(&world, &vault).ends_with("did not deploy just the published contracts"));
}

fn operators_who_have_the_reserve_call_a_token_get_no_deposit(chain: Chain) {
    let mut world = World::open(chain);
    let (at, target) = (world.vault.reserve, world.token().address);
    let operators = world.chain.sender("operators");
    let announce = |data| {
        operators
            .run(&Call::new(at, &scheduleCall { target, data, when: Default::default() }))
            .unwrap();
    };
    let run = |world: &World, data: Bytes| {
        announce(data.clone());
        assert!(faults(world, &world.vault).contains("can have the reserve call"));
        world.chain.pass(7 * DAY);
        operators.run(&Call::new(at, &executeCall { target, data })).unwrap();
    };
    // They can take a notice back.
    announce(approval("operators", 1));
    assert_eq!((apply(&world), faults(&world, &world.vault)), (1, String::new()));

    run(&world, approval("operators", 1));
    world.settle();
    assert_eq!(world.problems, ["vault_unsound"].into());
    assert!(world.deposit_call("ann", 5).unwrap_err().to_string().contains("has an allowance"));
    run(&world, approval("operators", 0));
    world.deposit("ann", 5);

    world.steal(4, Call { to: target, data: approval("thief", 1) }).unwrap();
    assert!(faults(&world, &world.vault).contains("has an allowance"));
    world.steal(4, Call { to: target, data: approval("thief", 0) }).unwrap();
    run(&world, freezeCall { owner: Address::ZERO, how: 0 }.abi_encode().into());
    assert!(faults(&world, &world.vault).contains("the reserve has called"));
}

fn a_float_that_its_founder_owned_first_gets_no_deposit(chain: Chain) {
    let mut world = World::open(chain);
    let (node, token, sound) =
        (world.chain.node.clone(), world.token().address, world.vault.clone());
    let block = node.receipt(sound.deployed_by[0]).unwrap().unwrap().block_number.to();
    let first = node.executed(&node.head(block).unwrap()).unwrap().remove(0);
    let (old, next) = (address("signer 0"), address("successor"));
    let payment = Token::transferCall { to: old, value: U256::ZERO }.abi_encode().into();
    let (approval, refusal) = (approval("founder", 1), "no signer makes");
    for (salt, owners, data, expected) in [
        (1, vec![old], payment, ""),
        (2, vec![old], approval.clone(), refusal),
        (3, sound.signers.clone(), approval, refusal),
    ] {
        // The founder has one owner's key, which is enough at first.
        let is_alone = owners.len() == 1;
        let mut create = createProxyWithNonceCall::abi_decode(&first.input).unwrap();
        let (setup, threshold) = (setupCall::abi_decode(&create.setup).unwrap(), U256::from(1));
        create.setup = setupCall { owners, threshold, ..setup }.abi_encode().into();
        create.salt = U256::from(salt);
        let made =
            world.chain.sender("founder").run(&Call::new(first.to.unwrap(), &create)).unwrap();
        let mut logs = made.logs.iter().filter_map(|it| ProxyCreation::decode_log_data(it).ok());
        let float = logs.next().unwrap().proxy;
        world.vault.float = float;
        world.steal(1, Call { to: token, data }).unwrap();
        if is_alone {
            let swap = swapOwnerCall { previous: SAFE_SENTINEL, old, next };
            world.steal(1, Call::new(float, &swap)).unwrap();
        }

        // All that was before the reserve's first block.
        let mut vault = world.chain.found(|it| it.vault(sound.clone()));
        let grant = grantRoleCall { role: 1, account: float, delay: DAY as u32 };
        let operators = world.chain.sender("operators");
        operators.run(&Call::new(vault.reserve, &grant)).unwrap();
        operators.run(&vault.stop_float(0)).unwrap();
        (vault.float, vault.deployed_by[0]) = (float, made.transaction_hash);
        if is_alone {
            (vault.signers, vault.threshold) = (vec![next], 1);
        }
        world.chain.pass(5 * DAY);
        let found = faults(&world, &vault);
        assert!(found.contains(expected) && found.is_empty() == expected.is_empty(), "{found}");
    }
}
