//! Random traffic, restores, suspensions and half-finished repairs. After a last repair, everybody
//! has exactly what the surviving histories give them.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::world::*;

const SEEDS: u64 = 150;
const STEPS: usize = 40;

/// The two ledgers, and what Ann has lost to Bob in the venue's surviving history.
#[derive(Clone)]
struct History {
    world: World,
    lost: i128,
}

impl History {
    fn step(&mut self, random: &mut ChaCha8Rng, backup: &mut History) {
        let world = &mut self.world;
        let (name, lien) = [(ANN, ANNS), (BOB, BOBS)][random.random_range(0..2)];
        let whole = random.random_range(1..100);
        match random.random_range(0..20) {
            0 => _ = world.lock(name, whole, DAY),
            1 => _ = world.top_up(name, lien, whole),
            2 => _ = world.deposit(whole),
            3 | 4 => _ = world.release(name, lien, whole),
            5 | 6 => _ = world.payout(name, whole.into()),
            7..=9 if world.is_fresh() && world.risk().pause.is_none() && self.lost < 2_000 => {
                world.ann_loses();
                self.lost += 400;
            }
            10 | 11 => world.carry_to_home(),
            12 | 13 => world.carry_to_venue(),
            14 => *backup = self.clone(),
            15 => match random.random_range(0..3) {
                0 => world.suspend_at_home(),
                1 => world.restore_home(&backup.world),
                _ => {
                    world.restore_venue(&backup.world);
                    self.lost = backup.lost;
                }
            },
            16 => world.begin_repair(NO_LIMIT),
            17 => world.repair([0, NO_LIMIT][random.random_range(0..2)]),
            _ => world.relay(),
        }
    }
}

#[test]
fn a_repair_leaves_every_owner_with_what_it_had_and_won() {
    check_histories(World::new());
}

#[test]
fn so_it_does_if_only_the_venue_runs_version_4() {
    check_histories(World::of_versions(Version::V4, Version::V3));
}

#[test]
fn so_it_does_if_only_the_collateral_ledger_runs_version_4() {
    check_histories(World::of_versions(Version::V3, Version::V4));
}

fn check_histories(world: World) {
    let start = History { world, lost: 0 };
    let (mut corrected, mut agreed) = (0, 0);
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut history, mut backup) = (start.clone(), start.clone());
        (0..STEPS).for_each(|_| history.step(random, &mut backup));
        let History { mut world, lost } = history;
        world.repair(NO_LIMIT);
        world.assert_sound();
        for (name, won) in [(ANN, -lost), (BOB, lost)] {
            let held = world.free(name) + world.locked(name);
            assert_eq!(Usd(held.wide()) + world.cash(name), usd(15_000 + won), "{name}");
        }
        for event in &world.events {
            if let Event::Restated { statement, .. } = event {
                corrected += u64::from(statement.applied && statement.cash_moved > Usd::ZERO);
                agreed += u64::from(statement.agreed);
            }
        }
    }
    assert!(corrected > 20 && agreed > 100, "{corrected} corrected, and {agreed} agreed");
}
