//! Seeded races of moves with releases, dark links, repairs and restores. No two requests are for the
//! same amount, so each drop shows whose it is.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::sub_accounts::{HOUR, ask, fund, sub};
use crate::world::*;

const NO_LIMIT: Usd = Usd::whole(1_000_000);

fn moving(lien: LienId, to: Key, amount: Amount) -> Action {
    Action::MoveCollateral { lien, to, amount: Some(amount), life: Some(HOUR), seize_max: None }
}

/// Either end may be repaired first, and some time before the other.
fn repair(world: &mut World, random: &mut ChaCha8Rng) {
    let mut halves = world.plan_repair(FIRST, NO_LIMIT);
    halves.rotate_left(random.random_range(0..2));
    for (ledger, half) in halves {
        world.operate(ledger, half).unwrap();
        world.pass(random.random_range(0..3));
    }
}

fn race(world: &mut World, liens: [LienId; 2], random: &mut ChaCha8Rng) {
    let mut backup = None;
    for step in 0..150 {
        let (source, amount) = (random.random_range(0..2), Amount::whole(12) + Amount(step));
        let (lien, owner) = (liens[source], sub(source as u16 + 1));
        let ledger = [VENUE, FIRST][random.random_range(0..2)];
        match random.random_range(0..40) {
            0..12 => _ = ask(world, FIRST, moving(lien, sub(random.random_range(3..6)), amount)),
            12..18 => {
                let release = Action::Release { lien, amount: Some(amount) };
                _ = ask(world, ledger, release.on_behalf_of(owner));
            }
            18..22 => world.relayed[0] = (random.random_bool(0.7), random.random_bool(0.7)),
            22 => world.venue.now.term += 1,
            23 => backup = Some(world.back_up(ledger)),
            24 => {
                match backup.take() {
                    Some(backup) => world.restore(&backup),
                    None => _ = world.operate(VENUE, Operation::SuspendLink { peer: FIRST }),
                }
                repair(world, random);
                world.reopen();
            }
            _ => world.pass(1),
        }
    }
}

/// Requires that a drop is passed on exactly if it is a waiting move's, and returns how many were.
fn count_arrivals(world: &mut World) -> usize {
    let (mut waiting, mut arrivals) = (BTreeMap::new(), 0);
    for Record { block, effects, .. } in world.tape.of(FIRST) {
        let (mut due, mut sent) = (vec![], vec![]);
        for event in &effects.events {
            match *event {
                Event::Operated { .. } => waiting.clear(),
                Event::Lien { change: LienChange::Released, amount, .. } => {
                    due.extend(waiting.remove_entry(&amount));
                }
                Event::Transfer { kind: TransferKind::Sent { to }, amount, .. }
                    if block.commands.is_empty() =>
                {
                    sent.push((amount, to));
                }
                _ => {}
            }
        }
        assert_eq!(sent, due);
        arrivals += sent.len();
        for (signed, receipt) in block.commands.iter().zip(&effects.receipts) {
            if let Action::MoveCollateral { to, amount, .. } = signed.command.action {
                waiting.extend(amount.filter(|_| receipt.outcome.is_ok()).map(|it| (it, to)));
            }
        }
    }
    arrivals
}

#[test]
fn a_move_takes_only_its_own_drop_always_ends_and_raises_no_alarm() {
    let mut arrivals = 0;
    for seed in 0..12 {
        println!("seed {seed}");
        let (mut world, mut random) = (World::found(HOUR), ChaCha8Rng::seed_from_u64(seed));
        let liens = [1, 2].map(|it| fund(&mut world, sub(it)));
        race(&mut world, liens, &mut random);
        world.relayed[0] = (true, true);
        world.pass(30);
        world.reopen();
        for lien in liens {
            ask(&mut world, FIRST, moving(lien, sub(3), Amount::whole(11))).unwrap();
        }
        arrivals += count_arrivals(&mut world);
        assert_eq!(world.tape.audit().violations, []);
    }
    assert!(arrivals >= 50, "{arrivals}");
}
