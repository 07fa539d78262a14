//! A majority of signers that lies to the ledger, and a node that lies to a signer.

use std::sync::Arc;

use chain::{Node, Transport};
use serde_json::{Value, json};
use tidewater_vault::Signer;
use wire::{Action, GateItem, GateReport};

use crate::world::*;

on_both_chains! {
    a_majority_that_misdirects_a_deposit_gets_no_fourth_signature,
    a_majority_that_calls_a_payment_failed_gets_no_fourth_signature,
    a_majority_that_hides_a_loss_gets_no_fourth_signature,
    a_majority_cannot_replace_an_honest_signer,
    a_node_that_changes_a_block_is_not_believed,
    a_signer_stops_if_a_final_block_is_replaced,
}

/// The first three signers send the next report that `change` accepts, and then nothing more.
fn lie(world: &mut World, change: impl Fn(&mut GateReport) -> bool) {
    world.chain.mine(8);
    loop {
        let (gate, now) = (world.gate(), world.home.now.stamp);
        let actions = world.signers[0].as_mut().unwrap().round(&gate, now).actions;
        let Some(Action::Attest { mut report }) = actions.last().cloned() else { panic!() };
        let is_changed = change(&mut report);
        for seat in 0..3 {
            world.home.run(&signer_key(seat), Action::Attest { report: report.clone() }).unwrap();
        }
        if is_changed {
            return world.signers[..3].fill_with(|| None);
        }
    }
}

fn a_majority_that_misdirects_a_deposit_gets_no_fourth_signature(chain: Chain) {
    let mut world = World::funded(chain);
    world.deposit("ann", 60);
    lie(&mut world, |report| match &mut report.items[..] {
        [GateItem::Deposit { to, .. }] => (*to = account("thief").to_string(), true).1,
        _ => false,
    });
    world.withdraw("thief", 60);
    // One of the honest two was down, and has lost its disk.
    world.start_signer(4, "signer 4");
    world.settle();
    assert_eq!(
        (&world.gate().slots[0].endorsements, &world.problems),
        (&vec![], &["disagreement"].into())
    );

    world.start_all();
    let gate = world.gate();
    world.signers.iter_mut().flatten().for_each(|it| it.accept(&gate).unwrap());
    world.settle();
    assert_eq!(world.holds(address("thief")), usd(60));
    world.assert_exact();
}

fn a_majority_that_calls_a_payment_failed_gets_no_fourth_signature(chain: Chain) {
    let mut world = World::funded(chain);
    let backup = world.home.clone();
    world.withdraw("ann", 10);
    world.report();
    // The gate gives the payment a second slot, while the first one's signatures are good.
    let slot = world.gate().progress.next_slot;
    let used =
        GateItem::Used { slot, redemption: None, succeeded: false, reference: String::new() };
    lie(&mut world, |report| (report.items.push(used.clone()), true).1);
    world.settle();
    let gate = world.gate();
    assert_eq!((gate.slots[0].slot, &gate.slots[0].endorsements), (slot + 1, &vec![]));
    assert_eq!(
        world.signers[4].as_mut().unwrap().accept(&gate).unwrap_err().code(),
        "disagreement"
    );

    world.restore(&backup);
    (0..3).for_each(|seat| world.start_signer(seat, &format!("signer {seat}")));
    world.confirm_gate();
    world.settle();
    world.reopen();
    world.withdraw("ann", 10);
    world.settle();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 990));
    world.assert_exact();
}

fn a_majority_that_hides_a_loss_gets_no_fourth_signature(chain: Chain) {
    let mut world = World::funded(chain);
    world.set_balance(world.vault.reserve, usd(1_880));
    let lost = world.chain.node.latest().unwrap().number;
    while !world.vault.has_read(&world.gate(), lost) {
        (0..3).for_each(|seat| world.start_signer(seat, &format!("signer {seat}")));
        lie(&mut world, |report| (report.reserves[0].held = usd(2_000), true).1);
    }
    world.withdraw("ann", 10);
    world.settle();
    assert_eq!(
        (&world.gate().slots[0].endorsements, &world.problems),
        (&vec![], &["reserve_short"].into())
    );
}

fn a_majority_cannot_replace_an_honest_signer(chain: Chain) {
    let mut world = World::funded(chain);
    let [previous, old] = [3, 4].map(|seat| world.vault.signers[seat]);
    let call = format!("replace-signer {old} {} {previous}", address("thief"));
    lie(&mut world, |report| (report.items.push(GateItem::Call { call: call.clone() }), true).1);
    // The liars' own signatures are those of signers whose files have the thief.
    world.vault.signers[4] = address("thief");
    (0..3).for_each(|seat| world.start_signer(seat, &format!("signer {seat}")));
    world.settle();
    assert_eq!(world.gate().slots[0].endorsements.len(), 5);

    world.vault.signers[4] = old;
    world.start_all();
    world.settle();
    world.assert_exact();
}

/// Replaces one text with another in its answers to one method.
struct Liar(Node, &'static str, [String; 2]);

impl Transport for Liar {
    fn exchange(&self, request: &Value) -> chain::Result<Value> {
        let Self(node, method, [old, new]) = self;
        let result: Value =
            node.ask(request["method"].as_str().unwrap(), request["params"].clone())?;
        let text = json!({ "result": result }).to_string();
        let text = if request["method"] == *method { text.replace(old, new) } else { text };
        Ok(serde_json::from_str(&text).unwrap())
    }
}

fn a_node_that_changes_a_block_is_not_believed(chain: Chain) {
    let mut world = World::open(chain);
    world.deposit("ann", 5);
    let root = world.chain.node.latest().unwrap().receipts_root;
    world.chain.mine(8);
    let last = world.chain.node.finalized().unwrap().parent_hash;
    let amounts = [5, 500].map(|it| format!("{:064x}", world.token().raw(usd(it))));
    for (method, texts) in [
        ("eth_getBlockReceipts", amounts),
        ("eth_getBlockByHash", ["ann", "thief"].map(|it| account(it).to_string())),
        ("eth_getBlockByHash", [root, !root].map(|it| it.to_string())),
        ("eth_getBlockByNumber", [last, !last].map(|it| it.to_string())),
    ] {
        let node = Node::new(Arc::new(Liar(world.chain.node.clone(), method, texts)));
        for seat in 0..5 {
            let (key, wallet) = (signer_key(seat).public(), wallet(&format!("signer {seat}")));
            world.signers[seat] = Some(Signer::new(world.vault.clone(), node.clone(), key, wallet));
        }
        world.report();
        assert_eq!(
            (world.gate().progress.deposits, &world.problems),
            (0, &["bad_node"].into()),
            "{method}"
        );
    }
}

fn a_signer_stops_if_a_final_block_is_replaced(chain: Chain) {
    let mut world = World::funded(chain);
    let before = world.chain.steer("evm_snapshot", Value::Null);
    world.deposit("ann", 5);
    world.settle();
    world.chain.steer("evm_revert", before);
    world.deposit_unchecked("bob", 5);
    world.withdraw("ann", 5);
    world.chain.mine(20);
    world.report();
    assert_eq!((world.free("bob"), &world.gate().slots[0].endorsements), (usd(1_000), &vec![]));
    assert_eq!(world.problems, ["disagreement"].into());
}
