//! Seeded histories of reckless traders, wild prices and failing links raise no false alarm, and
//! no damage to a record makes the audit panic.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_audit::{Coverage, Observation};
use wire::*;

use crate::story::story;
use crate::tape::audit;
use crate::world::*;

const STEPS: usize = 1_200;
const THREADS: usize = 8;

struct Chaos {
    world: World,
    rng: ChaCha8Rng,
    traders: Vec<SecretKey>,
    liens: Vec<(SecretKey, LienId)>,
}

impl Chaos {
    fn step(&mut self) {
        let owner = self.traders[self.rng.random_range(0..self.traders.len())].clone();
        let asset = AssetId(self.rng.random_range(0..2));
        match self.rng.random_range(0..100) {
            0..45 => self.order(&owner),
            45..53 => {
                let (units, life) = (self.rng.random_range(1..800), self.life());
                self.liens.push((owner.clone(), self.world.lock(&owner, asset, units, life)));
            }
            53..63 => self.touch_a_lien(),
            63..68 => {
                let value = Usd(self.rng.random_range(1..200_000_000));
                _ = self.world.run(
                    VENUE,
                    &owner,
                    Action::Payout { asset, value, cut_max: Rate::ONE },
                );
            }
            68 => {
                self.world.mint(asset, &owner, 50);
                _ = self.world.run(
                    home(asset),
                    &owner,
                    Action::FundPool { asset, amount: Amount::whole(50) },
                );
            }
            69 => self.fault(),
            _ => self.move_prices(),
        }
    }

    fn life(&mut self) -> Span {
        Span::millis(self.rng.random_range(6_000..40_000))
    }

    fn order(&mut self, owner: &SecretKey) {
        let rng = &mut self.rng;
        let market = MarketId(rng.random_range(0..2));
        let price = self.world.marks[market.index()].0 * rng.random_range(97..104) / 100;
        let (price, size) =
            (Price(price / 10_000 * 10_000), Size(rng.random_range(200..150_000) * 1_000));
        let kinds = [
            OrderKind::Limit { price },
            OrderKind::ImmediateOrCancel { price },
            OrderKind::Market { slippage: Rate(30_000) },
        ];
        let client_id = ClientOrderId([rng.random_range(0..6); 16]);
        let order = NewOrder {
            market,
            side: if rng.random() { Side::Buy } else { Side::Sell },
            size,
            kind: kinds[rng.random_range(0..5usize).saturating_sub(2)],
            reduce_only: rng.random_ratio(1, 8),
            trigger: rng.random_ratio(1, 10).then_some(Trigger::Stop { mark: price }),
            client_id: rng.random_bool(0.5).then_some(client_id),
        };
        let instruction = match rng.random_range(0..10) {
            0 => Instruction::CancelAll { market: Some(market) },
            1 => Instruction::Amend { order: OrderRef::ClientId(client_id), price, size },
            _ => Instruction::Place { order },
        };
        _ = self.world.run(
            VENUE,
            owner,
            Action::Trade { account: None, instructions: vec![instruction] },
        );
    }

    fn touch_a_lien(&mut self) {
        let Some((owner, lien)) =
            self.liens.iter().rev().nth(self.rng.random_range(0..20)).cloned()
        else {
            return;
        };
        let (life, amount) = (self.life(), Amount(self.rng.random_range(1..100_000_000)));
        let release = Action::Release { lien, amount: self.rng.random_bool(0.6).then_some(amount) };
        let (ledger, action) = match self.rng.random_range(0..4) {
            0 => (lien.ledger, Action::Extend { lien, life }),
            1 => (
                lien.ledger,
                Action::TopUp { lien, amount, life: self.rng.random_bool(0.5).then_some(life) },
            ),
            2 => (lien.ledger, release),
            _ => (VENUE, release),
        };
        let signed = self.world.sign(ledger, &owner, action);
        _ = self.world.submit(vec![signed; self.rng.random_range(1..3)]);
    }

    fn move_prices(&mut self) {
        let reach = if self.rng.random_ratio(1, 20) { 200_000 } else { 15_000 };
        for price in self.world.marks.iter_mut().chain([&mut self.world.coin_price]) {
            price.0 =
                price.0 * self.rng.random_range(1_000_000 - reach..1_000_000 + reach) / 1_000_000;
        }
        if self.rng.random_ratio(1, 45) {
            (self.world.relayed, self.world.reporting) = ([(true, true); 2], true);
        }
        self.world.pass(1);
    }

    fn fault(&mut self) {
        let world = &mut self.world;
        match self.rng.random_range(0..7) {
            0 => world.reporting = false,
            1 => world.venue.now.term += 1,
            2 => world.venue.now.stamp.0 += Span::seconds(self.rng.random_range(1..12)).0,
            _ => {
                world.relayed[self.rng.random_range(0..2)] =
                    (self.rng.random_ratio(1, 3), self.rng.random_ratio(1, 3))
            }
        }
    }
}

fn audit_seed(seed: u64) -> Coverage {
    let traders: Vec<_> = (0..8).map(|index| trader(&index.to_string())).collect();
    let keys: Vec<_> = traders.iter().map(SecretKey::public).collect();
    let (world, rng) = (World::found(Span::seconds(9)), ChaCha8Rng::seed_from_u64(seed));
    let mut chaos = Chaos { world, rng, traders, liens: vec![] };
    for step in 0..STEPS {
        chaos.step();
        if step % 50 == 0 {
            chaos.world.pass(1);
            chaos.world.read_all(&keys);
        }
    }
    let report = chaos.world.tape.audit();
    assert!(report.is_clean(), "seed {seed}:\n{report}");
    assert_eq!(report.coverage.unchecked, 0);
    report.coverage
}

/// `AUDIT_SEEDS=500` runs more.
#[test]
fn random_histories_are_clean() {
    let seeds = std::env::var("AUDIT_SEEDS").map_or(8, |count| count.parse().unwrap());
    let seen: Vec<Coverage> = std::thread::scope(|scope| {
        let share = |first| (first..seeds).step_by(THREADS).map(audit_seed).collect::<Vec<_>>();
        let threads: Vec<_> =
            (0..THREADS as u64).map(|it| scope.spawn(move || share(it))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let total = |count: fn(&Coverage) -> u64| seen.iter().map(count).sum::<u64>();
    let totals = [
        total(|it| it.fills),
        total(|it| it.seizures),
        total(|it| it.late_seizures),
        total(|it| it.releases),
        total(|it| it.payouts),
    ];
    assert!(totals.iter().all(|total| *total > 0), "something never happened: {totals:?}");
}

#[test]
fn no_damage_to_a_record_goes_unnoticed_beside_a_sound_copy_or_panics() {
    let (mut tape, mut rng) = (story(), ChaCha8Rng::seed_from_u64(1));
    tape.records.truncate(45);
    tape.told.clear();
    for _ in 0..300 {
        let mut observations = tape.observations();
        let place = rng.random_range(0..observations.len());
        let sound = observations[place].clone();
        let Observation::Record { encoded, .. } = &mut observations[place] else { unreachable!() };
        let mut bytes = encoded.to_vec();
        let from = rng.random_range(8..bytes.len());
        bytes.iter_mut().skip(from).take(rng.random_range(1..17)).for_each(|byte| *byte = !*byte);
        *encoded = bytes.into();
        observations.push(sound);
        assert!(!audit(&tape.deployment, observations).is_clean());
    }
}
