//! Restores, alone and among every other fault.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use wire::{Action, GatePhase, LedgerId, Span, Stamp};

use crate::world::*;

on_both_chains! {
    a_restore_loses_a_deposit_and_two_withdrawals_of_which_one_runs_late,
    a_node_that_is_behind_does_not_end_the_reading,
    a_restore_loses_a_change_of_signer_that_runs_late,
    a_chain_whose_clock_is_ahead_is_still_read_to_its_last_payment,
    kills_reorgs_resends_and_restores_change_no_balance,
    a_restore_does_not_open_a_vault_early,
    a_vault_that_has_paid_recovers_from_before_its_opening_although_it_is_being_changed,
    a_ledgers_clock_that_is_ahead_does_not_hold_up_the_recovery,
}

fn a_restore_loses_a_deposit_and_two_withdrawals_of_which_one_runs_late(chain: Chain) {
    let mut world = World::funded(chain);
    let backup = world.home.clone();
    world.deposit("bob", 123);
    world.withdraw("ann", 30);
    world.settle();
    world.withdraw("ann", 15);
    world.report();
    let lost = world.gate();

    world.restore(&backup);
    world.settle();
    assert_eq!(world.problems, ["not_ready"].into());
    world.confirm_gate();
    world.chain.mine(8);
    world.report();
    assert!(matches!(world.gate().progress.phase, GatePhase::Spending { .. }));
    // The lost history's signatures are still good.
    assert_eq!(world.carrier.as_mut().unwrap().round(&lost).unwrap(), 1);
    world.settle();
    assert_eq!(world.gate().progress.phase, GatePhase::Recovered);
    world.reopen();
    world.withdraw("bob", 3);
    world.settle();
    assert_eq!(PEOPLE.map(|it| world.free(it)), [955, 1_120].map(usd));
    assert_eq!(PEOPLE.map(|it| world.holds(address(it))), [WEALTH - 955, WEALTH - 1_120].map(usd));
    world.assert_exact();
}

fn a_restore_loses_a_change_of_signer_that_runs_late(chain: Chain) {
    let mut world = World::funded(chain);
    world.withdraw("ann", 10);
    let backup = world.home.clone();
    world.vault.signers[2] = address("successor");
    world.start_all();
    world.start_signer(2, "successor");
    world.chain.mine(8);
    world.report();
    world.withdraw("bob", 20);
    world.report();
    let lost = world.gate();

    world.restore(&backup);
    world.confirm_gate();
    world.chain.mine(8);
    world.report();
    assert_eq!(world.carrier.as_mut().unwrap().round(&lost).unwrap(), 2);
    world.settle();
    world.reopen();
    world.settle();
    assert_eq!(PEOPLE.map(|it| world.free(it)), [990, 1_000].map(usd));
    assert_eq!(PEOPLE.map(|it| world.holds(address(it))), [WEALTH - 990, WEALTH - 1_000].map(usd));
    world.assert_exact();
}

fn a_node_that_is_behind_does_not_end_the_reading(chain: Chain) {
    let mut world = World::funded(chain);
    let backup = world.home.clone();
    world.home.wait(Span::hours(7 * 24));
    world.restore(&backup);
    world.confirm_gate();
    world.settle();
    assert_eq!(world.gate().progress.phase, GatePhase::Reading);
    world.chain.pass(2 * DAY);
    world.settle();
    assert_eq!(world.gate().progress.phase, GatePhase::Recovered);
}

fn a_chain_whose_clock_is_ahead_is_still_read_to_its_last_payment(chain: Chain) {
    let mut world = World::funded(chain);
    let backup = world.home.clone();
    // That is more than one window.
    (0..9).for_each(|_| world.withdraw("ann", 1));
    world.settle();
    world.restore(&backup);
    world.confirm_gate();
    world.settle();
    assert_eq!(world.free("ann"), usd(991));
    world.assert_exact();
}

/// `VAULT_SEED` picks another history.
fn kills_reorgs_resends_and_restores_change_no_balance(chain: Chain) {
    let seed = std::env::var("VAULT_SEED").map_or(1, |it| it.parse().unwrap());
    let (mut random, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::funded(chain));
    let (mut backup, mut sent, mut restores) =
        (world.home.clone(), Vec::<(usize, Action)>::new(), 0);
    let mut lost = world.gate();
    for _ in 0..400 {
        let (name, seat) = (PEOPLE[random.random_range(0..2)], random.random_range(0..5));
        match random.random_range(0..100) {
            0..8 => world.deposit(name, random.random_range(1..50)),
            8..20 => _ = world.redeem(name, random.random_range(1..40), address(name).to_string()),
            20..50 => {
                for seat in (0..5).filter(|it| *it != seat) {
                    sent.extend(world.sign(seat).into_iter().map(|it| (seat, it)));
                }
            }
            50..60 => _ = world.carry(),
            60..67 => world.chain.mine(random.random_range(1..6)),
            67..70 => world.chain.pass(DAY / 2),
            70..74 => world.start_signer(seat, &format!("signer {seat}")),
            74..76 => world.start_carrier(),
            76..81 => {
                let before = world.chain.steer("evm_snapshot", Value::Null);
                world.deposit(name, 1_000);
                world.carry();
                world.chain.steer("evm_revert", before);
            }
            81..88 if !sent.is_empty() => {
                let (seat, action) = sent[random.random_range(0..sent.len())].clone();
                _ = world.home.run(&signer_key(seat), action);
            }
            88..91 => _ = world.carrier.as_mut().unwrap().round(&lost),
            91..93 => backup = world.home.clone(),
            93..95 => {
                (lost, restores) = (world.gate(), restores + 1);
                world.restore(&backup);
                world.confirm_gate();
            }
            95..97 => world.settle(),
            _ if world.gate().progress.phase == GatePhase::Recovered => world.reopen(),
            _ => world.guard(),
        }
    }
    world.settle();
    if world.gate().progress.phase == GatePhase::Recovered {
        world.reopen();
    }
    (0..2).for_each(|_| world.refill());
    world.assert_exact();
    assert!(restores > 0 && world.backlog() == Default::default());
    assert_eq!(PEOPLE.map(|it| world.free(it) + world.holds(address(it))), [usd(WEALTH); 2]);
}

fn a_restore_does_not_open_a_vault_early(chain: Chain) {
    let mut world = World::unopened(chain);
    world.deposit_unchecked("ann", 50);
    world.restore(&world.home.clone());
    world.confirm_gate();
    world.chain.pass(DAY);
    world.settle();
    assert_eq!((world.free("ann"), &world.problems), (usd(0), &["not_ready"].into()));

    // Its ledger need not wait for it.
    world.home.wait(world.home.wait_to_reopen().unwrap());
    world.home.operate(world.home.plan_reopening(&[LedgerId::VENUE, HOME])).unwrap();
    world.chain.pass(4 * DAY);
    world.settle();
    assert_eq!((world.free("ann"), world.gate().progress.phase), (usd(50), GatePhase::Open));
}

fn a_vault_that_has_paid_recovers_from_before_its_opening_although_it_is_being_changed(
    chain: Chain,
) {
    let mut world = World::unopened(chain);
    let backup = world.home.clone();
    world.chain.pass(5 * DAY);
    world.settle();
    world.deposit("ann", 1_000);
    world.refill();
    world.withdraw("ann", 30);
    world.settle();
    world.vault.trustee = Some(address("next trustee"));
    world.start_all();
    world.restore(&backup);
    world.confirm_gate();
    world.settle();
    assert_eq!((world.free("ann"), world.gate().progress.phase), (usd(970), GatePhase::Recovered));
}

fn a_ledgers_clock_that_is_ahead_does_not_hold_up_the_recovery(chain: Chain) {
    let mut world = World::funded(chain);
    world.home.now.stamp = world.home.now.stamp.after(Span::hours(365 * 24));
    world.restore(&world.home.clone());
    world.confirm_gate();
    let (gate, chain_time) = (world.gate(), world.chain.node.latest().unwrap().timestamp);
    let wall = Stamp(chain_time * 1_000_000).after(Span::hours(1));
    world.signers.iter_mut().flatten().for_each(|it| it.restore_time.note(&gate, wall));
    world.settle();
    assert_eq!(
        (world.gate().progress.phase, &world.problems),
        (GatePhase::Reading, &["not_ready"].into())
    );
    world.chain.pass(2 * 3_600);
    world.settle();
    assert_eq!(world.gate().progress.phase, GatePhase::Recovered);
}
