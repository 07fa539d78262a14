//! Random histories with late and failed payments, and restores to any earlier backup.

use fixtures::saved;
use ledger::Ledger;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use super::*;

const NAMES: [&str; 3] = ["alice", "bob", "cyd"];

impl Custody {
    fn step(&mut self, random: &mut ChaCha8Rng, backups: &mut Vec<Solo<Collateral>>) {
        let [name, other] = [(); 2].map(|()| NAMES[random.random_range(0..3)]);
        let (whole, gate) = (random.random_range(1..10), self.gate());
        match random.random_range(0..100) {
            0..10 => self.outside.deposit(USD, owner(name).public(), usd(2 * whole)),
            10..25 => _ = self.redeem(name, whole),
            25..32 => {
                let all = self.free(name).0 / MICRO as u64;
                _ = self.transfer(name, other, all);
                _ = self.redeem(other, all);
            }
            32..55 => _ = self.outside.report(&gate, 2).map(|it| self.send(&it)),
            55..68 => self.approve(),
            68..85 => _ = self.outside.use_slot(random.random_range(0..4), whole > 1),
            85..94 if gate.progress.phase == GatePhase::Unconfirmed => _ = self.change(|_| ()),
            85..94 => _ = self.reopen(),
            94..98 => backups.push(self.home.clone()),
            // Backups from a history that an earlier restore abandoned stay in the list.
            _ => self.restore(&backups[random.random_range(0..backups.len())]),
        }
    }

    /// The units that were stated as paid, though the venue paid nothing.
    fn passed(&self) -> Amount {
        let totals = self.home.query(&Query::Totals { peer: LedgerId::VENUE, after: None });
        let Ok(View::Totals(totals)) = totals else { panic!("{totals:?}") };
        totals.iter().map(|it| it.paid).sum()
    }
}

#[test]
fn the_reserve_is_what_is_owed_less_the_debts_and_nothing_is_paid_twice() {
    let seeds = std::env::var("GATE_SEEDS").map_or(60, |it| it.parse().unwrap());
    let mut with_debts = 0;
    for seed in 0..seeds {
        let (random, mut custody) = (&mut ChaCha8Rng::seed_from_u64(seed), Custody::funded());
        custody.change(|it| it.assets[0].allowance = usd(150)).unwrap();
        let mut backups = vec![custody.home.clone()];
        (0..200).for_each(|_| custody.step(random, &mut backups));
        let bytes = saved(&custody.home.ledger);
        custody.home.ledger = Ledger::load(&mut &bytes[..]).unwrap();
        assert!(saved(&custody.home.ledger) == bytes, "seed {seed}");

        custody.recover();
        _ = custody.reopen();
        custody.settle();
        assert_eq!(custody.gate().progress.phase, GatePhase::Open, "seed {seed}");
        assert_eq!(custody.short(), custody.passed(), "seed {seed}");
        match custody.short() {
            Amount::ZERO => assert_eq!(custody.gate().books[0].unpaid, Amount::ZERO, "seed {seed}"),
            _ => with_debts += 1,
        }
    }
    assert!(with_debts > 0);
}
