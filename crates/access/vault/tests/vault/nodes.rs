//! Nodes with the limits and faults of real ones. Anvil has none, so these run only on the simulated chain.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use chain::abi::TestToken::{admitCall, pauseCall, setHabitsCall};
use chain::{Habits, Node, Transport};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use wire::{Action, Amount, SecretKey};

use crate::keys::{from_reserve, reserve};
use crate::world::*;

fn with(habits: Habits) -> World {
    let mut world = World::funded(Chain::simulated());
    world.nodes = [(); 7].map(|()| world.chain.node_with(habits));
    world.start_all();
    world
}

fn request_theft(world: &World) {
    let [request, _] = from_reserve(world, address("thief"), 1_000);
    world.steal(4, request).unwrap();
}

#[test]
fn a_guardian_cancels_a_request_that_the_nodes_index_leaves_out() {
    let blind = Habits { lag_percent: 100, lag_blocks: u64::MAX, ..Habits::default() };
    let mut world = with(Habits { indexed_blocks: Some(20), ..blind });
    request_theft(&world);
    world.chain.mine(1_000);
    world.guard();
    assert_eq!((reserve(&world).requests().count(), &world.problems), (1, &["not_ready"].into()));
    world.problems.clear();
    world.guard();
    assert_eq!((reserve(&world).requests().count(), &world.problems), (0, &[].into()));
}

#[test]
fn a_guardian_recovers_from_a_final_block_of_another_chain() {
    for blocks_meanwhile in [0, 10] {
        let (mut world, other) = (World::funded(Chain::simulated()), Chain::simulated());
        let mut move_to = |node: &Node| {
            let saved = world.guardian.as_ref().unwrap().follower.progress().clone();
            world.nodes[GUARDIAN] = node.clone();
            world.start_guardian("guardian");
            world.guardian.as_mut().unwrap().follower.resume(saved);
            world.guardian.as_mut().unwrap().round(None);
            world.chain.node.clone()
        };
        other.mine(3_000);
        let sound = move_to(&other.node);
        sound.ask::<Value>("anvil_mine", json!([blocks_meanwhile])).unwrap();
        move_to(&sound);
        request_theft(&world);
        world.guard();
        assert_eq!((reserve(&world).requests().count(), &world.problems), (0, &[].into()));
    }
}

#[test]
fn a_follower_goes_back_with_its_node_and_keeps_what_it_has_checked() {
    let mut world = World::funded(Chain::simulated());
    world.chain.mine(1_000);
    (0..2).for_each(|_| world.guard());
    let before = world.chain.steer("evm_snapshot", Value::Null);
    world.chain.mine(2);
    world.guard();
    world.chain.steer("evm_revert", before);
    assert!(world.guardian.as_mut().unwrap().round(None).is_empty());
}

/// Fails every call after the first few.
struct Rationed(Node, Arc<AtomicU32>);

impl Transport for Rationed {
    fn exchange(&self, request: &Value) -> chain::Result<Value> {
        let left = self.1.try_update(Relaxed, Relaxed, |it| it.checked_sub(1));
        left.map_err(|_| chain::Error::Unreachable("its quota is spent".into()))?;
        let result: Value =
            self.0.ask(request["method"].as_str().unwrap(), request["params"].clone())?;
        Ok(json!({ "result": result }))
    }
}

/// Names block 0 as the last final one once, and counts its calls.
struct LowOnce(Node, AtomicBool, Arc<AtomicU32>);

impl Transport for LowOnce {
    fn exchange(&self, request: &Value) -> chain::Result<Value> {
        self.2.fetch_add(1, Relaxed);
        let mut params = request["params"].clone();
        if params[0] == "finalized" && !self.1.swap(true, Relaxed) {
            params[0] = json!("0x0");
        }
        let result: Value = self.0.ask(request["method"].as_str().unwrap(), params)?;
        Ok(json!({ "result": result }))
    }
}

#[test]
fn one_low_final_block_does_not_make_a_guardian_read_the_whole_chain() {
    let (mut world, calls) = (World::funded(Chain::simulated()), Arc::new(AtomicU32::new(0)));
    world.chain.mine(5_000);
    let node = LowOnce(world.chain.node.clone(), false.into(), calls.clone());
    world.nodes[GUARDIAN] = Node::new(Arc::new(node));
    world.start_guardian("guardian");
    request_theft(&world);
    world.guardian.as_mut().unwrap().round(None);
    assert!(calls.load(Relaxed) < 1_000, "{calls:?} calls in one round");
    world.guard();
    assert_eq!(reserve(&world).requests().count(), 0);
}

#[test]
fn a_guardian_cancels_before_its_other_work_and_resumes_where_it_was() {
    let (mut world, left) = (World::funded(Chain::simulated()), Arc::new(AtomicU32::new(0)));
    world.chain.mine(1_000);
    world.settle();
    world.guard();
    let saved =
        serde_json::to_string(world.guardian.as_ref().unwrap().follower.progress()).unwrap();
    world.nodes[GUARDIAN] = Node::new(Arc::new(Rationed(world.chain.node.clone(), left.clone())));
    let run = |world: &mut World, blocks, calls| {
        request_theft(world);
        world.chain.mine(blocks);
        left.store(calls, Relaxed);
        world.problems.clear();
        world.guard();
        assert_eq!(reserve(world).requests().count(), 0);
    };
    world.start_guardian("guardian");
    run(&mut world, 0, 15);
    world.start_guardian("guardian");
    run(&mut world, 100, 15);
    world.start_guardian("guardian");
    world.guardian.as_mut().unwrap().follower.resume(serde_json::from_str(&saved).unwrap());
    run(&mut world, 0, 300);
    assert_eq!(world.problems, [].into());
}

#[test]
fn an_orphan_that_a_backend_still_has_is_not_credited() {
    let mut world = with(Habits { orphan_percent: 100, ..Habits::default() });
    world.settle();
    let before = world.chain.steer("evm_snapshot", Value::Null);
    world.deposit("ann", 500);
    world.chain.steer("evm_revert", before);
    world.withdraw("bob", 10);
    world.settle();
    assert_eq!(PEOPLE.map(|it| world.free(it)), [1_000, 990].map(usd));
    world.assert_exact();
}

#[test]
fn limits_on_searches_rates_and_old_transactions_stop_nothing() {
    let mut world = with(Habits {
        search_blocks_max: Some(7),
        search_logs_max: Some(1),
        burst_max: Some(3),
        indexed_blocks: Some(20),
        ..Habits::default()
    });
    world.chain.mine(300);
    world.settle();
    let call = world.vault.deposit(&world.nodes[0], &world.gate(), (USD, usd(5)), account("ann"));
    world.chain.sender_at(&world.nodes[0], "ann").run(&call.unwrap()).unwrap();
    world.withdraw("ann", 1_005 - 500);
    world.refill();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 500));
    world.assert_exact();
}

#[test]
fn an_index_that_lacks_the_deployment_is_the_nodes_fault() {
    let world = with(Habits { lag_percent: 100, lag_blocks: u64::MAX, ..Habits::default() });
    world.chain.mine(100);
    let refusal =
        world.vault.deposit(&world.nodes[0], &world.gate(), (USD, usd(5)), account("ann"));
    assert_eq!(refusal.unwrap_err().code(), "bad_node");
}

#[test]
fn a_signer_that_has_lost_its_file_needs_no_old_state() {
    let mut world = World::funded(Chain::simulated());
    // That is further back than a follower goes in one round.
    world.chain.mine(1_200);
    world.settle();
    world.nodes[0] = world.chain.node_with(Habits { state_blocks: Some(50), ..Habits::default() });
    world.start_signer(0, "signer 0");
    world.signers[1] = None;
    world.withdraw("ann", 10);
    (0..5).for_each(|_| world.settle());
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 990));
    world.assert_exact();
}

#[test]
fn a_signer_without_old_state_presumes_no_deposit_that_the_gate_denies() {
    let mut world = World::funded(Chain::simulated());
    world.call_token("issuer", setHabitsCall { feePercent: 1, returnsNothing: false });
    world.deposit("ann", 200);
    world.call_token("issuer", setHabitsCall { feePercent: 0, returnsNothing: false });
    world.chain.mine(1_200);
    (0..3).for_each(|_| world.settle());
    world.nodes[0] = world.chain.node_with(Habits { state_blocks: Some(50), ..Habits::default() });
    world.start_signer(0, "signer 0");
    world.signers[1] = None;
    world.withdraw("ann", 10);
    (0..5).for_each(|_| _ = world.sign(0));
    for _ in 0..3 {
        world.problems.clear();
        assert_eq!((world.sign(0), &world.problems), (vec![], &["disagreement"].into()));
    }
    let gate = world.gate();
    world.signers[0].as_mut().unwrap().accept(&gate).unwrap();
    world.settle();
    world.assert_exact();
}

#[test]
fn a_guardian_says_that_its_node_has_stopped() {
    let mut world = World::funded(Chain::simulated());
    let mut gate = world.gate();
    gate.progress.cursor += 100 * 100_000;
    let problems = world.guardian.as_mut().unwrap().round(Some((0, &gate)));
    assert_eq!(Vec::from_iter(problems.iter().map(|it| it.code())), ["node_behind"]);
}

/// `VAULT_SEED` picks other histories.
#[test]
fn drawn_habits_of_nodes_and_tokens_lose_nothing_and_let_no_theft_through() {
    let first = std::env::var("VAULT_SEED").map_or(0, |it| it.parse().unwrap());
    (first..first + 8).for_each(run_with_habits);
}

fn run_with_habits(seed: u64) {
    println!("VAULT_SEED={seed}");
    let (mut random, mut world) =
        (ChaCha8Rng::seed_from_u64(seed), World::funded(Chain::simulated()));
    world.nodes = [(); 7].map(|()| world.chain.node_with(Habits::drawn(random.random())));
    world.start_all();
    if random.random() {
        let holders =
            PEOPLE.map(address).into_iter().chain([world.vault.reserve, world.vault.float]);
        holders.for_each(|holder| world.call_token("issuer", admitCall { holder }));
    }
    for _ in 0..200 {
        let (name, seat) = (PEOPLE[random.random_range(0..2)], random.random_range(0..5));
        match random.random_range(0..100) {
            0..10 => world.deposit_unchecked(name, random.random_range(1..50)),
            10..25 => _ = world.redeem(name, random.random_range(1..80), address(name).to_string()),
            25..50 => (0..5).filter(|it| *it != seat).for_each(|it| _ = world.sign(it)),
            50..60 => _ = world.carry(),
            60..70 => world.chain.mine(random.random_range(1..10)),
            70..73 => world.start_signer(seat, &format!("signer {seat}")),
            73..76 => world.start_guardian("guardian"),
            76..82 => {
                let before = world.chain.steer("evm_snapshot", Value::Null);
                world.deposit_unchecked(name, 1_000);
                world.carry();
                world.guard();
                world.chain.steer("evm_revert", before);
            }
            82..86 => {
                world.call_token("issuer", pauseCall { how: random.random_range(1..=3) });
                world.chain.mine(random.random_range(0..10));
                world.call_token("issuer", pauseCall { how: 0 });
            }
            86..90 => {
                let ([request, take], trustee) =
                    (from_reserve(&world, address(name), 1), world.chain.sender("trustee"));
                trustee.run(&request).unwrap();
                world.chain.mine(random.random_range(0..10));
                world.guard();
                world.chain.pass(90 * DAY);
                assert!(trustee.run(&take).is_err());
            }
            90..95 => world.refill(),
            _ => world.guard(),
        }
    }
    (0..3).for_each(|_| world.refill());
    world.assert_exact();
    assert_eq!(world.backlog(), Default::default());
    assert_eq!(PEOPLE.map(|it| world.free(it) + world.holds(address(it))), [usd(WEALTH); 2]);
}

#[test]
fn a_token_that_a_node_refuses_to_read_stops_only_itself() {
    struct Refusing(Node, String);
    impl Transport for Refusing {
        fn exchange(&self, request: &Value) -> chain::Result<Value> {
            let (method, params) = (request["method"].as_str().unwrap(), &request["params"]);
            Ok(match params[0]["to"] == *self.1 {
                true => json!({ "error": { "message": "words that no release knows" } }),
                false => json!({ "result": self.0.ask::<Value>(method, params.clone())? }),
            })
        }
    }
    let mut world = World::funded(Chain::simulated());
    world.mint_eur("ann", 10);
    let refusing =
        Refusing(world.chain.node.clone(), format!("{:#x}", world.add_token(10, [0, 0]).address));
    world.nodes.fill(Node::new(Arc::new(refusing)));
    world.start_all();
    world.settle();
    let (to, fee_max) = (address("ann").to_string(), Amount::ZERO);
    let redeem = Action::Redeem { asset: EUR, amount: usd(10), to, fee_max };
    world.home.run(&SecretKey::from_phrase("ann"), redeem).unwrap();
    world.withdraw("bob", 10);
    world.deposit_unchecked("bob", 3);
    world.settle();
    assert_eq!((world.free("bob"), world.holds(address("bob"))), (usd(993), usd(WEALTH - 993)));
    assert_eq!((world.backlog().queued.len(), &world.problems), (1, &["node_refused"].into()));
}
