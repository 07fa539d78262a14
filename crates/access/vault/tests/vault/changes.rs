//! Each change in the manual, on every day of its notice.

use alloy_sol_types::SolCall;
use chain::Call;
use chain::abi::AccessManager::{cancelCall, grantRoleCall};
use chain::abi::TestToken::{logFeesCall, setHabitsCall};
use tidewater_vault::Step;
use wire::{Action, Amount, SecretKey};

use crate::keys::{apply, from_reserve, reserve};
use crate::thieves::tamper;
use crate::world::*;

on_both_chains! {
    deposits_and_cancellations_go_on_while_every_role_is_replaced,
    a_vault_does_not_open_behind_a_notice,
    a_guardian_is_not_removed_before_its_successor_can_cancel,
    a_token_pays_nothing_before_its_first_block,
    a_payment_that_was_signed_for_a_replaced_float_is_paid_once,
    a_new_float_starts_with_no_withdrawal,
    a_replaced_float_uses_no_slot_once_its_successor_has,
}

fn deposits_and_cancellations_go_on_while_every_role_is_replaced(chain: Chain) {
    let mut world = World::funded(chain);
    let old = world.vault.clone();
    world.vault.guardians = vec![address("successor")];
    (world.vault.operators, world.vault.trustee) = (address("board"), Some(address("heir")));
    assert_eq!(world.deposit_call("ann", 1).unwrap_err().code(), "vault_unsound");
    apply(&world);
    assert_eq!(world.deposit_call("ann", 1).unwrap_err().code(), "vault_unsound");
    world.vault.outgoing_operators = Some(old.operators);
    let refusal = old.deposit(&world.chain.node, &world.gate(), (USD, usd(1)), account("ann"));
    assert_eq!(refusal.unwrap_err().code(), "vault_unsound");
    let guard = |world: &mut World, name| {
        world.start_guardian(name);
        world.settle();
        Vec::from_iter(world.problems.clone())
    };
    let is_guarded_by = |world: &mut World, name| {
        let [request, take] = from_reserve(world, address("thief"), 1_000);
        world.steal(4, request).unwrap();
        guard(world, name);
        world.chain.pass(DAY);
        world.steal(4, take).is_err()
    };
    for _ in 0..7 {
        world.deposit("ann", 1);
        assert_eq!(guard(&mut world, "successor"), ["not_ready"]);
        assert_eq!(guard(&mut world, "guardian"), [""; 0]);
        assert!(is_guarded_by(&mut world, "guardian"));
    }
    world.deposit("ann", 1);
    assert_eq!((apply(&world), apply(&world)), (6, 0));
    world.deposit("ann", 1);
    assert_eq!(guard(&mut world, "guardian"), ["cannot_cancel"]);
    assert!(is_guarded_by(&mut world, "successor"));
    assert_eq!(world.free("ann"), usd(1_009));
    world.assert_exact();
}

fn a_vault_does_not_open_behind_a_notice(chain: Chain) {
    let mut world = World::unopened(chain);
    world.vault.outgoing_operators = Some(world.vault.operators);
    world.vault.operators = address("board");
    apply(&world);
    world.start_all();
    world.chain.pass(7 * DAY);
    world.settle();
    assert_eq!((world.gate().progress.cursor, &world.problems), (0, &["not_ready"].into()));
    apply(&world);
    world.settle();
    world.deposit("ann", 1);
}

fn a_guardian_is_not_removed_before_its_successor_can_cancel(chain: Chain) {
    let mut world = World::open(chain);
    world.vault.guardians = vec![address("successor")];
    apply(&world);
    let data =
        grantRoleCall { role: 2, account: address("successor"), delay: 0 }.abi_encode().into();
    let cancel = cancelCall { caller: address("operators"), target: world.vault.reserve, data };
    world.chain.sender("operators").run(&Call::new(world.vault.reserve, &cancel)).unwrap();
    world.chain.pass(7 * DAY);
    let steps = Vec::from_iter(world.vault.changes(&reserve(&world)).into_iter().map(|it| it.step));
    assert!(matches!(steps[..], [Step::Announce(_), Step::Wait(_)]), "{steps:?}");
}

fn a_token_pays_nothing_before_its_first_block(chain: Chain) {
    let mut world = World::funded(chain);
    world.mint_eur("ann", 1_000);
    let token = world.add_token(200, [700, 500]);
    let (to, fee_max) = (address("ann").to_string(), Amount::ZERO);
    let redeem = Action::Redeem { asset: EUR, amount: usd(100), to, fee_max };
    world.home.run(&SecretKey::from_phrase("ann"), redeem).unwrap();
    world.withdraw("bob", 10);
    // No report has named the asset yet.
    world.report();
    assert_eq!(world.carry(), 2);
    world.settle();
    let paid = |world: &World| world.holds_of(&token, address("ann"));
    assert_eq!((paid(&world), world.holds(address("bob"))), (Amount::ZERO, usd(WEALTH - 990)));
    assert_eq!(world.gate().books[1].short(), Amount::ZERO);
    world.chain.mine(200);
    world.settle();
    assert_eq!((paid(&world), world.gate().books[1].unpaid), (usd(100), Amount::ZERO));
    world.assert_exact();
}

/// Two of the five chain keys are lost, and a new float has taken effect. No carrier has run meanwhile.
pub fn replace_float(world: &mut World) {
    world.carrier = None;
    world.vault.signers = (0..5).map(|seat| address(&format!("successor {seat}"))).collect();
    let since = world.chain.node.latest().unwrap().number + 5;
    let mut vault = world.vault.clone();
    world.chain.found(|it| it.later_float(&mut vault, since));
    world.vault = vault;
    apply(world);
    (0..5).for_each(|seat| world.start_signer(seat, &format!("successor {seat}")));
    world.start_guardian("guardian");
    world.settle();
}

/// Makes up for the old float's tokens, and fills the new one.
pub fn cover_and_refill(world: &mut World) {
    let cover = Action::Cover { asset: USD, amount: world.gate().books[0].short() };
    world.home.run(&SecretKey::from_phrase("bob"), cover).unwrap();
    world.chain.pass(7 * DAY);
    world.refill();
}

fn a_payment_that_was_signed_for_a_replaced_float_is_paid_once(chain: Chain) {
    let mut world = World::funded(chain);
    let mut late = world.carrier.take().unwrap();
    world.withdraw("ann", 10);
    world.report();
    let signed = world.gate();
    // This one never gets a fourth signature.
    world.signers[3..].fill_with(|| None);
    world.withdraw("ann", 20);
    world.report();
    replace_float(&mut world);
    world.start_carrier();
    world.settle();
    cover_and_refill(&mut world);
    // A carrier with the old file, or Ann herself, still has the signatures.
    late.round(&signed).unwrap();
    world.settle();
    assert_eq!((world.free("ann"), world.holds(address("ann"))), (usd(970), usd(WEALTH - 970)));
    world.assert_exact();
}

fn a_replaced_float_uses_no_slot_once_its_successor_has(chain: Chain) {
    let mut world = World::funded(chain);
    let nothing = || Call { to: address("thief"), data: Default::default() };
    world.withdraw("ann", 10);
    world.withdraw("ann", 20);
    replace_float(&mut world);
    // Thieves move the slots along under the new float's signatures.
    for _ in 0..3 {
        world.steal(4, nothing()).unwrap();
        world.settle();
    }
    world.start_carrier();
    cover_and_refill(&mut world);
    let slot = world.gate().progress.next_slot;
    world.steal(4, nothing()).unwrap();
    world.settle();
    assert_eq!(
        (world.gate().progress.next_slot, world.holds(address("ann"))),
        (slot, usd(WEALTH - 970))
    );
    world.assert_exact();
}

fn a_new_float_starts_with_no_withdrawal(chain: Chain) {
    let mut world = World::funded(chain);
    replace_float(&mut world);
    world.start_carrier();
    world.settle();
    let slot = world.gate().progress.next_slot;
    world.steal(4, Call { to: address("thief"), data: Default::default() }).unwrap();
    world.settle();
    assert_eq!((world.gate().progress.next_slot, world.gate().slots), (slot, vec![]));
}

#[test]
fn a_replaced_float_that_never_runs_its_payment_is_given_up_only_if_it_was_tampered_with() {
    for is_tampered in [true, false] {
        let mut world = World::funded(Chain::simulated());
        world.withdraw("ann", 10);
        world.withdraw("ann", 20);
        world.report();
        if is_tampered {
            // That takes the first payment's nonce. The second stays signed while the signers are down.
            tamper(&world);
        }
        replace_float(&mut world);
        world.vault.stride = 50;
        (0..5).for_each(|seat| world.start_signer(seat, &format!("successor {seat}")));
        let signatures = world.gate().slots[0].endorsements.clone();
        for is_over in [false, false, is_tampered] {
            world.chain.mine(2_450);
            (0..5).for_each(|_| world.report());
            assert_eq!(world.gate().slots[0].endorsements != signatures, is_over);
        }
    }
}

#[test]
fn a_replaced_floats_payment_of_a_token_that_logs_a_fee_is_not_refunded() {
    let mut world = World::funded(Chain::simulated());
    world.call_token("issuer", logFeesCall {});
    world.call_token("issuer", setHabitsCall { feePercent: 10, returnsNothing: false });
    world.withdraw("ann", 10);
    world.settle();
    world.withdraw("ann", 20);
    world.report();
    replace_float(&mut world);
    world.start_carrier();
    world.settle();
    assert_eq!((world.free("ann"), world.holds(address("ann"))), (usd(970), usd(WEALTH - 973)));
    assert_eq!(world.gate().books[0].unpaid, Amount::ZERO);
}

/// An open bug: `journal/bugs/vault/old-float-pays-a-refunded-withdrawal.md`.
#[test]
#[should_panic(expected = "both floats paid it")]
fn a_payment_whose_signatures_a_restore_lost_is_paid_by_one_float() {
    let mut world = World::funded(Chain::simulated());
    let mut late = world.carrier.take().unwrap();
    world.withdraw("ann", 10);
    let backup = world.home.clone();
    world.report();
    let lost = world.gate();
    replace_float(&mut world);
    world.restore(&backup);
    world.confirm_gate();
    world.start_carrier();
    world.settle();
    world.reopen();
    cover_and_refill(&mut world);
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 990));
    late.round(&lost).unwrap();
    assert_eq!(world.holds(address("ann")), usd(WEALTH - 990), "both floats paid it");
}
