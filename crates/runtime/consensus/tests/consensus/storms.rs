//! Random crashes, partitions and lost disks under load: no delivered block is ever lost or moved.

use std::time::Duration;

use host::Random;
use host::simulated::DiskImage;
use tidewater_consensus::{Seat, Tuning};
use tokio::time::sleep;

use crate::group::{ALL, Group, ms};

/// Seeds for an ordinary run. `STORM_SEEDS` asks for more.
const SEEDS: u64 = 12;

struct Storm {
    group: Group,
    random: Random,
    /// The longest list that any replica has been given.
    history: Vec<String>,
    backups: Vec<DiskImage>,
    /// The seats whose disks were lost and that are not yet sound.
    lost: Vec<Seat>,
    proposed: u64,
}

impl Storm {
    async fn strike(&mut self) {
        let (group, seat) = (&mut self.group, *self.random.pick(&ALL));
        let running = group.running();
        self.lost.retain(|&seat| !running.contains(&seat) || !group.status(seat).is_sound());
        let may_lose = self.lost.len() < 2 || self.lost.contains(&seat);
        match self.random.range(0..12) {
            0 => group.kill(seat),
            1 => group.power_off(seat),
            2 => group.isolate(&[seat, *self.random.pick(&ALL)]),
            3 => group.cut(seat, &[*self.random.pick(&ALL)]),
            4 => self.backups[usize::from(seat)] = group.machine(seat).disk_image(),
            kind @ (5 | 6) if may_lose => {
                let empty = DiskImage::default();
                let disk = if kind == 5 { &self.backups[usize::from(seat)] } else { &empty };
                group.restart_with(seat, disk).await;
                self.lost.retain(|&lost| lost != seat);
                self.lost.push(seat);
            }
            7 | 8 => group.heal(),
            _ => self.start_all().await,
        }
    }

    async fn start_all(&mut self) {
        for seat in crate::group::others(&self.group.running()) {
            self.group.start(seat).await;
        }
    }

    fn load_and_check(&mut self, seed: u64) {
        for seat in self.group.running() {
            if self.group.status(seat).leading.is_some() {
                self.proposed += 1;
                self.group.propose(seat, &self.proposed.to_string());
            }
            let blocks = &self.group.replica(seat).list.0.lock().blocks;
            let shared = blocks.len().min(self.history.len());
            assert_eq!(blocks[..shared], self.history[..shared], "seed {seed}, seat {seat}");
            self.history.extend_from_slice(&blocks[shared..]);
        }
    }
}

async fn storm(seed: u64) -> usize {
    let tuning = Tuning { log_kept_bytes: 200, ..Tuning::default() };
    let mut storm = Storm {
        group: Group::tuned(seed, tuning).await,
        random: Random::from_seed(seed),
        history: Vec::new(),
        backups: vec![DiskImage::default(); 5],
        lost: Vec::new(),
        proposed: 0,
    };
    for _ in 0..60 {
        storm.strike().await;
        for _ in 0..storm.random.range(0..40) {
            storm.load_and_check(seed);
            sleep(ms(storm.random.range(1..20))).await;
        }
    }
    storm.group.heal();
    storm.start_all().await;
    sleep(Duration::from_secs(10)).await;
    storm.group.commit("last").await;
    let blocks = storm.group.blocks(storm.group.leader().await);
    assert!(blocks.starts_with(&storm.history), "seed {seed}");
    storm.group.settle(&blocks).await;
    blocks.len()
}

#[test]
fn no_delivered_block_is_lost() {
    let seeds = std::env::var("STORM_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    let mut blocks = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true);
        runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        blocks += runtime.build().unwrap().block_on(storm(seed));
    }
    assert!(blocks as u64 > 100 * seeds, "the storms let only {blocks} blocks commit");
}
