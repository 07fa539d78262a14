//! Signers, owners and operators who send the most and the least that they may.

use fixtures::saved;
use ledger::Ledger;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use super::*;

const AMOUNTS: [Amount; 6] =
    [Amount(0), Amount(1), Amount::whole(7), Amount(Amount::MAX.0 / 2), Amount::MAX, Amount::MAX];

fn amount(random: &mut ChaCha8Rng) -> Amount {
    *AMOUNTS.choose(random).unwrap()
}

/// The gate's, another ledger's or one that is not listed.
fn asset(random: &mut ChaCha8Rng) -> AssetId {
    *[USD, USD, USD, USD, AssetId(1), AssetId(9)].choose(random).unwrap()
}

fn anyone(random: &mut ChaCha8Rng) -> SecretKey {
    owner(["alice", "bob"].choose(random).unwrap())
}

/// Its payments are those of the gate's slots, those that wait, or made up.
fn false_report(random: &mut ChaCha8Rng, gate: &GateView, queued: &[Redemption]) -> GateReport {
    let (mut report, mut slot) = (gate.next_report(), gate.progress.next_slot);
    for _ in 0..*[1, 3, 40].choose(random).unwrap() {
        let (asset, amount, owner) = (asset(random), amount(random), anyone(random).public());
        let issued = gate.slots.iter().find(|it| it.slot == slot);
        let reference = "é".repeat(80);
        let redemption = match random.random_range(0..6) {
            place @ 0..2 => {
                let to = [owner.to_string(), format!("tw{}", "é".repeat(70))][place].clone();
                report.items.push(GateItem::Deposit { asset, to, amount, reference });
                continue;
            }
            2 => Some(Redemption { id: 1, owner, asset, amount, to: String::new() }),
            3 => queued.choose(random).cloned(),
            _ => issued.and_then(|it| it.purpose.redemption().cloned()),
        };
        let succeeded = random.random();
        report.items.push(GateItem::Used { slot, redemption, succeeded, reference });
        slot += 1;
    }
    let held = *[Amount::ZERO, Amount(u64::MAX), Amount(u64::MAX)].choose(random).unwrap();
    let payable = random.random_bool(0.5).then_some(held);
    report.reserves.extend(random.random_bool(0.7).then(|| GateReserve {
        asset: asset(random),
        held,
        payable,
    }));
    GateReport { upto: report.after + 1, at_end: random.random(), ..report }
}

impl Custody {
    fn go_to_an_extreme(&mut self, random: &mut ChaCha8Rng, backups: &mut Vec<Solo<Collateral>>) {
        let (who, asset, backlog) = (anyone(random), asset(random), self.backlog());
        let free = self.free("alice");
        let amount = *[amount(random), Amount(u64::MAX), free, free].choose(random).unwrap();
        let (to, fee_max) = ("bank".to_owned(), Amount(u64::MAX));
        _ = match random.random_range(0..20) {
            0..6 => self.send(&false_report(random, &self.gate(), &backlog.queued)),
            6..9 => self.home.run(&who, Action::Redeem { asset, amount, to, fee_max }),
            9 => self.home.run(&who, Action::Cover { asset, amount }),
            10 => self.home.run(&who, Action::Lock { asset, amount, life: Span::hours(2) }),
            11 => self.home.run(&who, Action::FundPool { asset, amount }),
            12 | 13 => {
                let deposit = backlog.parked.choose(random).map_or(0, |it| it.deposit);
                let to = who.public();
                self.home.operate(Operation::AssignDeposit { asset, deposit, to, amount })
            }
            14 | 15 => self.change(|it| {
                let [allowance, minimum, fee] = [(); 3].map(|()| self::amount(random));
                let [minimum, fee] = [minimum, fee].map(|it| Amount(it.0 % Amount::MAX.0));
                it.assets[0] = GateAsset { asset: USD, allowance, minimum, fee };
                it.fees_to = Some(who.public());
            }),
            16 => self.reopen(),
            17 => return drop(self.repair()),
            18 => return backups.push(self.home.clone()),
            _ => return self.restore(backups.choose(random).unwrap()),
        };
    }
}

#[test]
fn no_amount_stops_the_ledger_or_leaves_its_supply_unaccounted_for() {
    let seeds = std::env::var("GATE_SEEDS").map_or(20, |it| it.parse().unwrap());
    let mut greatest = Amount::ZERO;
    for seed in 0..seeds {
        let (random, mut custody) = (&mut ChaCha8Rng::seed_from_u64(seed), Custody::funded());
        let mut backups = vec![custody.home.clone()];
        for _ in 0..150 {
            custody.go_to_an_extreme(random, &mut backups);
            let (books, supply) = (custody.gate().books[0], custody.supply());
            let gated = Amount(books.credited.0.wrapping_sub(books.burned.0));
            assert_eq!([gated, supply.free + supply.locked + supply.pool], [supply.minted; 2]);
            greatest = greatest.max(supply.minted + books.unpaid);
        }
        let bytes = saved(&custody.home.ledger);
        assert!(saved(&Ledger::<Collateral>::load(&mut &bytes[..]).unwrap()) == bytes);
    }
    assert_eq!(greatest, Amount::MAX);
}
