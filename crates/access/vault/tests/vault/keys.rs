//! Keys that are replaced, stolen or lost, and the operators' changes to the reserve.

use alloy_sol_types::{SolCall, SolEvent};
use chain::abi::AccessManager::{executeCall, grantRoleCall, scheduleCall};
use chain::abi::Safe::{getOwnersCall, setupCall};
use chain::abi::SafeFactory::{ProxyCreation, createProxyWithNonceCall};
use chain::abi::Token::transferCall;
use chain::{Address, B256, Bytes, Call, Executed};
use tidewater_vault::{Reserve, Step, Token, Vault};
use wire::{Action, Amount, AssetId, GateItem, GateReport, GateReserve, SecretKey};

use crate::world::*;

on_both_chains! {
    a_signer_is_replaced_while_payments_wait,
    stolen_keys_take_only_the_float_which_is_then_replaced,
    a_guardian_cancels_a_refill_for_units_that_were_never_deposited,
    a_guardian_without_a_ledger_keeps_only_what_it_has_accounted_for,
    operators_and_the_trustee_wait_in_public,
    a_padded_request_keeps_no_other_from_being_cancelled,
    a_founder_or_operators_who_keep_a_way_in_get_no_deposit,
}

pub fn reserve(world: &World) -> Reserve {
    Reserve::read(&world.vault, &world.chain.node).unwrap()
}

pub fn transfer(world: &World, to: Address, whole: u64) -> Bytes {
    transferCall { to, value: world.token().raw(usd(whole)) }.abi_encode().into()
}

/// The calls that request and then make a transfer from the reserve.
pub fn from_reserve(world: &World, to: Address, whole: u64) -> [Call; 2] {
    let (target, data, at) =
        (world.token().address, transfer(world, to, whole), world.vault.reserve);
    let schedule = scheduleCall { target, data: data.clone(), when: Default::default() };
    [Call::new(at, &schedule), Call::new(at, &executeCall { target, data })]
}

/// Sends what `vault apply` would, and returns how many changes there were.
pub fn apply(world: &World) -> usize {
    let changes = world.vault.changes(&reserve(world));
    for change in &changes {
        if let Step::Make(call) | Step::Announce(call) = &change.step {
            world.chain.sender("operators").run(call).unwrap();
        }
    }
    changes.len()
}

fn a_signer_is_replaced_while_payments_wait(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 10);
    world.vault.signers[2] = address("successor");
    world.start_all();
    world.start_signer(2, "successor");
    world.carrier = None;
    world.settle();
    world.withdraw("bob", 10);
    world.report();
    world.signers[0] = None;
    world.start_carrier();
    world.settle();
    let node = &world.chain.node;
    let owners = node.read(world.vault.float, getOwnersCall {}, &node.latest().unwrap()).unwrap();
    assert_eq!((owners, world.holds(world.vault.float)), (world.vault.signers.clone(), usd(80)));
    // That is now four signers only with the successor.
    world.withdraw("bob", 10);
    world.settle();
    world.assert_exact();
}

fn stolen_keys_take_only_the_float_which_is_then_replaced(chain: Chain) {
    let mut world = World::funded(chain);
    let (thief, float) = (address("thief"), world.vault.float);
    let loot = Call { to: world.token().address, data: transfer(&world, thief, 100) };
    assert!(world.steal(3, loot.clone()).is_err());
    world.steal(4, loot).unwrap();
    let [[direct, take_direct], [refill, take_refill]] =
        [(thief, 1_900), (float, 100)].map(|(to, whole)| from_reserve(&world, to, whole));
    assert!(world.steal(4, take_direct.clone()).is_err());
    world.signers.fill_with(|| None);
    [direct, refill.clone()].into_iter().for_each(|it| world.steal(4, it).unwrap());
    world.guard();
    assert_eq!(
        (reserve(&world).requests().count(), &world.problems),
        (1, &["unknown_request"].into())
    );
    world.chain.pass(DAY / 2);
    world.guard();
    world.chain.pass(DAY);
    assert!(world.steal(4, take_direct).is_err() && world.steal(4, take_refill.clone()).is_err());

    // Operators stop whatever the guardians might miss.
    world.guardian = None;
    world.steal(4, refill).unwrap();
    let stop = world.vault.stop_float(world.chain.node.latest().unwrap().number);
    world.chain.sender("operators").run(&stop).unwrap();
    world.chain.pass(DAY);
    assert!(world.steal(4, take_refill).is_err());
    assert_eq!(world.deposit_call("ann", 5).unwrap_err().code(), "vault_unsound");

    world.vault.signers = (0..5).map(|seat| address(&format!("successor {seat}"))).collect();
    let since = world.chain.node.latest().unwrap().number + 5;
    world.chain.found(|it| it.later_float(&mut world.vault, since));
    assert_eq!((apply(&world), apply(&world)), (1, 0));
    world.start_all();
    (0..5).for_each(|seat| world.start_signer(seat, &format!("successor {seat}")));
    world.settle();
    assert_eq!(world.gate().books[0].short(), usd(100));
    let cover = Action::Cover { asset: USD, amount: usd(100) };
    world.home.run(&SecretKey::from_phrase("bob"), cover).unwrap();
    world.withdraw("ann", 1_000);
    world.chain.pass(7 * DAY);
    world.refill();
    assert_eq!([address("ann"), thief].map(|it| world.holds(it)), [WEALTH, 100].map(usd));
    world.assert_exact();
}

fn a_guardian_cancels_a_refill_for_units_that_were_never_deposited(chain: Chain) {
    let mut world = World::funded(chain);
    world.signers.fill_with(|| None);
    world.chain.mine(5);
    let (gate, head) = (world.gate(), world.chain.node.finalized().unwrap());
    let (to, amount, reference) = (account("thief").to_string(), usd(1_500), String::new());
    let report = GateReport {
        upto: (head.number + 1) * 100_000,
        mark: format!("{} {}", head.hash(), gate.progress.mark.split_once(' ').unwrap().1),
        items: vec![GateItem::Deposit { asset: USD, to, amount, reference }],
        reserves: vec![GateReserve { asset: USD, held: usd(3_500), payable: Some(usd(3_500)) }],
        ..gate.next_report()
    };
    for seat in 0..3 {
        world
            .home
            .run(&signer_key(seat), Action::Attest { report: Box::new(report.clone()) })
            .unwrap();
    }
    world.withdraw("thief", 1_500);
    let [refill, take] = from_reserve(&world, world.vault.float, 1_500);
    world.steal(4, refill).unwrap();
    world.chain.pass(DAY / 2);
    world.guard();
    world.chain.pass(DAY / 2);
    assert!(world.steal(4, take).is_err());
}

fn a_guardian_without_a_ledger_keeps_only_what_it_has_accounted_for(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 900);
    world.settle();
    world.chain.pass(DAY / 2);
    let problems =
        |world: &mut World| [(); 3].map(|()| world.guardian.as_mut().unwrap().round(None).len());
    assert_eq!(problems(&mut world), [0, 0, 0]);
    assert_eq!(reserve(&world).requests().count(), 1);
    world.start_all();
    assert_eq!(problems(&mut world), [0, 0, 1]);
    assert_eq!(reserve(&world).requests().count(), 0);
    world.refill();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 100));

    // The ledger owes this, but nobody is waiting for it.
    let [refill, _] = from_reserve(&world, world.vault.float, 101);
    world.steal(4, refill).unwrap();
    world.chain.pass(DAY / 2);
    world.guard();
    assert_eq!(reserve(&world).requests().count(), 0);
}

fn operators_and_the_trustee_wait_in_public(chain: Chain) {
    let mut world = World::funded(chain);
    let (at, operators) = (world.vault.reserve, world.chain.sender("operators"));
    let grant =
        |role| Call::new(at, &grantRoleCall { role, account: address("operators"), delay: 0 });
    assert!(
        world.chain.sender("founder").run(&grant(1)).is_err() && operators.run(&grant(2)).is_err()
    );
    operators.run(&grant(1)).unwrap();
    world.guard();
    assert_eq!(world.problems, ["vault_unsound"].into());
    let [_, take] = from_reserve(&world, address("operators"), 1);
    world.chain.pass(7 * DAY - HOUR);
    assert!(operators.run(&take).is_err());
    world.chain.pass(HOUR);
    operators.run(&take).unwrap();

    let since = world.chain.node.latest().unwrap().number + 100;
    let (asset, address_of_token) = (AssetId(1), world.chain.deploy_token(6));
    world.vault.tokens.push(Token {
        asset,
        address: address_of_token,
        decimals: 6,
        float: Amount(2),
        since,
    });
    world.vault.guardians = vec![address("another guardian")];
    assert_eq!((apply(&world), apply(&world)), (4, 3));
    world.chain.pass(7 * DAY);
    assert_eq!((apply(&world), apply(&world)), (3, 0));
    world.chain.mine(100);
    world.vault.inspect(&world.chain.node, &reserve(&world)).unwrap();

    let (trustee, [request, pay]) =
        (world.chain.sender("trustee"), from_reserve(&world, address("heir"), 9));
    trustee.run(&request).unwrap();
    world.chain.pass(90 * DAY - HOUR);
    assert!(trustee.run(&pay).is_err());
    world.chain.pass(HOUR);
    trustee.run(&pay).unwrap();
    assert_eq!(world.holds(address("heir")), usd(9));
}

/// The float's factory makes it. Returns its transaction too.
pub fn float_with_a_fallback_handler(world: &World) -> (Address, B256) {
    let node = &world.chain.node;
    let block = node.receipt(world.vault.deployed_by[0]).unwrap().unwrap().block_number.to();
    let Executed { to: factory, input, .. } =
        node.executed(&node.head(block).unwrap()).unwrap().remove(0);
    let mut create = createProxyWithNonceCall::abi_decode(&input).unwrap();
    let setup = setupCall::abi_decode(&create.setup).unwrap();
    create.setup = setupCall { fallbackHandler: address("founder"), ..setup }.abi_encode().into();
    let made = world.chain.sender("founder").run(&Call::new(factory.unwrap(), &create)).unwrap();
    let created = made.logs.iter().find_map(|it| ProxyCreation::decode_log_data(it).ok());
    (created.unwrap().proxy, made.transaction_hash)
}

fn a_founder_or_operators_who_keep_a_way_in_get_no_deposit(chain: Chain) {
    let world = World::open(chain);
    let (node, sound) = (&world.chain.node, &world.vault);
    let fault = |vault: Vault| {
        let refusal = vault.deposit(node, &world.gate(), (USD, usd(5)), account("ann"));
        refusal.unwrap_err().to_string()
    };
    let (float, made) = float_with_a_fallback_handler(&world);
    for unsound in [
        Vault { float, deployed_by: vec![made, sound.deployed_by[1]], ..sound.clone() },
        Vault { deployed_by: sound.deployed_by[..1].to_vec(), ..sound.clone() },
        Vault { start: sound.start + 1, ..sound.clone() },
    ] {
        assert!(fault(unsound).ends_with("did not deploy just the published contracts"));
    }

    let data = grantRoleCall { role: 0, account: address("founder"), delay: 0 }.abi_encode().into();
    let notice = scheduleCall { target: sound.reserve, data, when: Default::default() };
    world.chain.sender("operators").run(&Call::new(sound.reserve, &notice)).unwrap();
    assert!(fault(sound.clone()).contains("can change the reserve's rules from"));
}

/// Has the trustee ask for the reserve, with `padding` after the call.
fn request_padded(world: &World, padding: Vec<u8>) {
    let data = [&transfer(world, address("trustee"), 1_900)[..], &padding].concat().into();
    let request = scheduleCall { target: world.token().address, data, when: Default::default() };
    world.chain.sender("trustee").run(&Call::new(world.vault.reserve, &request)).unwrap();
}

fn a_padded_request_keeps_no_other_from_being_cancelled(chain: Chain) {
    let mut world = World::funded(chain);
    for padding in [vec![0; 300_000], vec![1; 50_000], vec![]] {
        request_padded(&world, padding);
    }
    world.guard();
    world.chain.mine(3);
    assert_eq!(reserve(&world).requests().count(), 0);
}

/// An open bug: `journal/bugs/vault/a-padded-request-is-not-cancelled.md`.
#[test]
#[should_panic(expected = "the guardian could not cancel it")]
fn a_request_that_no_transaction_can_repeat_is_cancelled() {
    let mut world = World::funded(Chain::simulated());
    request_padded(&world, vec![1; 500_000]);
    world.chain.pass(1);
    request_padded(&world, vec![]);
    world.guard();
    let left = Vec::from_iter(reserve(&world).requests().map(|it| it.data.len() > 500_000));
    assert!(!left.contains(&false) && world.problems.contains("unknown_request"));

    // The operators remove the trustee at once.
    world.vault.trustee = None;
    assert_eq!(apply(&world), 1);
    world.deposit("ann", 1);
    assert!(left.is_empty(), "the guardian could not cancel it");
}
