//! Seeded histories of reckless traders, wild prices and failing links raise no false alarm, and
//! no damage to a record makes the audit panic.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_audit::{Coverage, Observation, Report};
use wire::*;

use crate::story::story;
use crate::tape::audit;
use crate::world::*;

mod firms;
mod shortages;

const STEPS: usize = 1_200;
const THREADS: usize = 4;

struct Chaos {
    world: World,
    rng: ChaCha8Rng,
    traders: Vec<SecretKey>,
    liens: Vec<(SecretKey, LienId)>,
    /// The accounts that use all that version 4 added for trading firms, each with its parent.
    firms: Vec<(SecretKey, Key)>,
    /// The asset whose reserve may fall short.
    gated: Option<AssetId>,
}

impl Chaos {
    fn found(seed: u64, version: Version) -> Self {
        Self::with_overtime(seed, version, Span(0))
    }

    fn with_overtime(seed: u64, version: Version, overtime: Span) -> Self {
        let traders = (0..8).map(|index| trader(&index.to_string())).collect();
        let world = World::found_with(version, |it| {
            it.venue.settlement_interval = Span::seconds(9);
            it.overtime = it.overtime.and(Some(overtime));
        });
        Self {
            world,
            rng: ChaCha8Rng::seed_from_u64(seed),
            traders,
            liens: vec![],
            firms: vec![],
            gated: None,
        }
    }

    /// Takes up to `most` steps.
    fn steps(&mut self, most: usize) {
        (0..self.rng.random_range(most / 4..=most)).for_each(|_| self.step());
    }

    fn step(&mut self) {
        if !self.firms.is_empty() && self.rng.random() {
            return self.step_of_a_firm();
        }
        if let Some(asset) = self.gated.filter(|_| self.rng.random_ratio(1, 60)) {
            return self.report_reserve(asset);
        }
        let owner = self.traders[self.rng.random_range(0..self.traders.len())].clone();
        let asset = AssetId(self.rng.random_range(0..2));
        match self.rng.random_range(0..100) {
            0..45 => self.order(&owner),
            45..53 => {
                let (units, life) = (self.rng.random_range(1..800), self.life());
                self.world.mint(asset, &owner, units);
                let lock = Action::Lock { asset, amount: Amount::whole(units), life };
                if let Ok(Done::Lien { lien }) = self.world.run(home(asset), &owner, lock) {
                    self.liens.push((owner, lien.id));
                }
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
            68 => self.world.fund(asset, self.rng.random_range(1..300)),
            69 => self.fault(),
            70 if self.is_upgraded() => self.operate(),
            _ => self.move_prices(),
        }
    }

    fn is_upgraded(&self) -> bool {
        let [first, second] = &self.world.collateral;
        ![self.world.venue.ledger.version(), first.version, second.version].contains(&Version::V1)
    }

    fn operate(&mut self) {
        let (rng, world) = (&mut self.rng, &mut self.world);
        let (market, asset) = (MarketId(rng.random_range(0..2)), AssetId(rng.random_range(0..2)));
        let price = world.marks[market.index()];
        let statuses = [MarketStatus::ReduceOnly, MarketStatus::Halted, MarketStatus::Open];
        let operation = match rng.random_range(0..16) {
            0..4 => Operation::SetMarketStatus {
                market,
                status: statuses[rng.random_range(0..5).min(2)],
            },
            4..7 => Operation::ConfirmPrice { of: Priced::Market { market }, price },
            7 => Operation::ConfirmPrice {
                of: Priced::Asset { asset: COINS },
                price: world.coin_price,
            },
            8 => Operation::Delist { market: MarketId(1), price: world.marks[1] },
            9 | 10 => {
                Operation::SetSupplyCap { asset, cap: Amount::whole(rng.random_range(0..40_000)) }
            }
            11 => Operation::SetFundCap { total: Rate(rng.random_range(0..300_000)) },
            12 => {
                Operation::DrawFund { asset, value: Usd::whole(20), to: trader("donor").public() }
            }
            13 => Operation::EndGrace,
            14 => {
                let old = world.tape.deployment.markets[market.index()].clone();
                Operation::SetMarket {
                    market: Market {
                        maintenance_margin: Rate(rng.random_range(30_000..80_000)),
                        ..old
                    },
                }
            }
            _ => {
                let old = world.tape.deployment.assets[asset.index()].clone();
                Operation::SetAsset {
                    asset: Asset { haircut: Rate(rng.random_range(30_000..400_000)), ..old },
                }
            }
        };
        _ = world.operate(VENUE, operation);
    }

    fn life(&mut self) -> Span {
        Span::millis(self.rng.random_range(6_000..40_000))
    }

    fn order(&mut self, owner: &SecretKey) {
        let (is_upgraded, rng) = (self.is_upgraded(), &mut self.rng);
        let market = MarketId(rng.random_range(0..2));
        let price = self.world.marks[market.index()].0 * rng.random_range(97..104) / 100;
        let (price, size) =
            (Price(price / 10_000 * 10_000), Size(rng.random_range(200..150_000) * 1_000));
        let kinds = [
            OrderKind::Limit { price },
            OrderKind::PostOnly { price },
            OrderKind::ImmediateOrCancel { price },
            OrderKind::Market { slippage: Rate(30_000) },
        ];
        let client_id = ClientOrderId([rng.random_range(0..6); 16]);
        let order = NewOrder {
            market,
            side: if rng.random() { Side::Buy } else { Side::Sell },
            size,
            kind: kinds[rng.random_range(0..6usize).saturating_sub(2)],
            reduce_only: rng.random_ratio(1, 8),
            trigger: rng.random_ratio(1, 10).then_some(Trigger::Stop { mark: price }),
            client_id: rng.random_bool(0.5).then_some(client_id),
        };
        let instruction = match rng.random_range(0..10) {
            0 => Instruction::CancelAll { market: Some(market) },
            1 => Instruction::Amend { order: OrderRef::ClientId(client_id), price, size },
            2 if is_upgraded => Instruction::Modify {
                order: OrderRef::ClientId(client_id),
                price: rng.random_bool(0.7).then_some(price),
                total: rng.random_bool(0.5).then_some(size),
                trigger: None,
            },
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
        let part = self.rng.random_bool(0.6).then_some(amount);
        let release = match self.is_upgraded() && self.rng.random() {
            true => Action::ReleaseWithLimits {
                lien,
                amount: part,
                seize_max: Some(Usd::whole(50)),
                within: Some(Span::millis(600)),
            },
            false => Action::Release { lien, amount: part },
        };
        let (ledger, action) = match self.rng.random_range(0..4) {
            3 if self.is_upgraded() && amount.0.is_multiple_of(3) => {
                (VENUE, Action::PayDebt { lien, value: part.map(|it| Usd(it.wide())) })
            }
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
            self.world.allowance = Block::ALLOWANCE_USUAL;
            (self.world.relayed, self.world.reporting) = ([(true, true); 2], true);
        }
        self.world.pass(1);
    }

    fn fault(&mut self) {
        let world = &mut self.world;
        match self.rng.random_range(0..10) {
            7 => world.allowance = self.rng.random_range(1..12),
            8 => world.coin_price.0 = world.coin_price.0 * self.rng.random_range(3..9) / 10,
            9 => world.marks[0].0 = world.marks[0].0 * self.rng.random_range(3..25) / 10,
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

/// One history in three begins under version 1, and upgrades its ledgers one by one.
fn audit_seed(seed: u64) -> Result<Coverage, String> {
    audit_chaos(
        seed,
        &mut Chaos::found(seed, if seed % 3 == 2 { Version::V1 } else { Version::CURRENT }),
    )
}

/// The last tier's rebate is more than its takers pay.
fn audit_fee_tiers(seed: u64) -> Result<Coverage, String> {
    let mut chaos = Chaos::found(seed, Version::CURRENT);
    let tiers = ["500:0.0004:0.0001", "3000:0.0001:-0.0002"].map(|tier| tier.parse().unwrap());
    chaos.world.operate(VENUE, Operation::SetFeeTiers { tiers: tiers.into() }).unwrap();
    audit_chaos(seed, &mut chaos)
}

fn audit_chaos(seed: u64, chaos: &mut Chaos) -> Result<Coverage, String> {
    let keys: Vec<_> = chaos.traders.iter().map(SecretKey::public).collect();
    let upgrades = [VENUE, FIRST, SECOND].map(|it| (it, chaos.rng.random_range(550..600)));
    let exports = [VENUE, FIRST, SECOND].map(|it| (it, chaos.rng.random_range(700..900)));
    let mut states = vec![];
    for step in 0..STEPS {
        chaos.step();
        upgrades.iter().filter(|it| it.1 == step).for_each(|it| chaos.world.upgrade(it.0));
        states.extend(
            exports.iter().filter(|it| it.1 == step).flat_map(|it| chaos.world.export(it.0)),
        );
        if step % 50 == 0 {
            chaos.world.pass(1);
            chaos.world.read_all(&keys);
        }
    }
    let (whole, resumed) = (chaos.world.tape.audit(), chaos.world.tape.audit_from(&states));
    require_clean(seed, &whole, "its founding")?;
    require_clean(seed, &resumed, "exported states")?;
    assert_eq!(whole.coverage.unchecked, 0);
    Ok(whole.coverage)
}

/// The `first` ledgers activate `version` long before the `rest`. Gives what happened in between.
fn audit_mixed(
    seed: u64,
    chaos: &mut Chaos,
    version: Version,
    first: &[LedgerId],
    rest: &[LedgerId],
) -> Result<Coverage, String> {
    let mut activate_and_run = |ledgers: &[LedgerId], steps| {
        for ledger in ledgers {
            chaos.world.upgrade_to(*ledger, version);
            chaos.world.operate(*ledger, Operation::Activate { version }).unwrap();
        }
        (0..steps).for_each(|_| chaos.step());
        chaos.world.tape.audit()
    };
    let (mixed, whole) = (activate_and_run(first, STEPS), activate_and_run(rest, STEPS / 4));
    require_clean(seed, &whole, "its founding").map(|()| mixed.coverage)
}

/// As the runbook says, a statement that had no sure price is made again once it has one.
fn repair_what_lacked_a_price(world: &mut World) {
    for link in [FIRST, SECOND] {
        if !world.venue.link(link).is_frozen() {
            continue;
        }
        (world.reporting, world.unreported) = (true, vec![]);
        // An old price may return suspect, and can be confirmed only then.
        world.pass(2);
        _ = world.operate(
            VENUE,
            Operation::ConfirmPrice { of: Priced::Asset { asset: COINS }, price: world.coin_price },
        );
        world.pass(2);
        world.repair(link, Usd::whole(1_000_000));
    }
}

/// Charges half of each shortfall to the first account that can pay it, and accepts the rest.
fn decide_shortfalls(world: &mut World) {
    let Ok(View::Shortfalls(ShortfallPage { shortfalls, .. })) =
        world.venue.ledger.query(&Query::Shortfalls { after: None })
    else {
        return;
    };
    let mut payers = ledger::Rules::holders(world.venue.ledger.rules());
    payers.sort();
    for &Shortfall { account: debtor, value } in &shortfalls {
        _ = payers.iter().any(|&payer| {
            let charges = vec![Charge { debtor, payer, value: Usd(value.0 / 2) }];
            world.operate(VENUE, Operation::ChargeShortfalls { charges }).is_ok()
        });
    }
    if !shortfalls.is_empty() {
        _ = world.operate(VENUE, Operation::AcceptShortfalls { total_max: Usd::whole(1_000_000) });
    }
}

/// Ledgers are restored or suspended, and their links repaired, while trading goes on.
fn audit_disasters(seed: u64, chaos: &mut Chaos) -> Result<Coverage, String> {
    for _ in 0..3 {
        chaos.steps(150);
        let ledger = LedgerId(chaos.rng.random_range(0..3));
        let backup = chaos.world.back_up(ledger);
        chaos.steps(80);
        match chaos.rng.random_ratio(3, 4) {
            true => chaos.world.restore(&backup),
            false => {
                _ = chaos.world.operate(
                    ledger,
                    Operation::SuspendLink { peer: if ledger == VENUE { FIRST } else { VENUE } },
                )
            }
        }
        chaos.steps(30);
        for cash_max in [Usd::whole(100), Usd::whole(1_000_000)] {
            for link in [FIRST, SECOND] {
                let mut halves = chaos.world.plan_repair(link, cash_max);
                halves.rotate_left(chaos.rng.random_range(0..2));
                for (ledger, half) in halves {
                    chaos.world.operate(ledger, half).unwrap();
                    chaos.steps(10);
                }
            }
        }
        chaos.world.reopen();
        decide_shortfalls(&mut chaos.world);
    }
    let world = &mut chaos.world;
    (world.relayed, world.allowance) = ([(true, true); 2], Block::ALLOWANCE_USUAL);
    world.pass(5);
    repair_what_lacked_a_price(world);
    let (whole, followed) =
        (world.tape.audit(), audit(&world.tape.deployment, world.as_followed()));
    require_clean(seed, &whole, "its founding")?;
    require_clean(seed, &followed, "each restore")?;
    Ok(whole.coverage)
}

fn require_clean(seed: u64, report: &Report, start: &str) -> Result<(), String> {
    match report.violations.first() {
        Some(first) => Err(format!("seed {seed}, from {start}: {first}")),
        None if report.is_whole() => Ok(()),
        None => Err(format!("seed {seed}, from {start}: {report}")),
    }
}

#[test]
fn random_histories_are_clean_from_their_founding_and_from_exported_states() {
    audit_seeds(audit_seed);
}

#[test]
fn random_histories_are_clean_with_fee_tiers() {
    audit_seeds(audit_fee_tiers);
}

#[test]
fn a_refused_statement_may_list_the_return_of_held_units() {
    audit_disasters(83, &mut Chaos::found(83, Version::CURRENT)).unwrap();
}

#[test]
fn a_statement_may_be_valued_at_a_price_that_waits_for_others() {
    audit_disasters(142, &mut Chaos::found(142, Version::CURRENT)).unwrap();
}

#[test]
fn a_link_reopens_once_a_price_that_returned_suspect_is_confirmed() {
    audit_disasters(1187, &mut Chaos::found(1187, Version::CURRENT)).unwrap();
}

#[test]
fn random_histories_are_clean_through_restores_and_repairs() {
    audit_seeds(|seed| audit_disasters(seed, &mut Chaos::found(seed, Version::CURRENT)));
}

#[test]
fn random_histories_are_clean_while_only_the_venue_runs_version_4() {
    audit_seeds(|seed| {
        audit_mixed(
            seed,
            &mut Chaos::found(seed, Version::V3),
            Version::V4,
            &[VENUE],
            &[FIRST, SECOND],
        )
    });
}

#[test]
fn random_histories_are_clean_while_only_the_collateral_ledgers_run_version_4() {
    audit_seeds(|seed| {
        audit_mixed(
            seed,
            &mut Chaos::found(seed, Version::V3),
            Version::V4,
            &[FIRST, SECOND],
            &[VENUE],
        )
    });
}

#[test]
fn random_histories_are_clean_while_only_some_ledgers_run_version_5() {
    audit_seeds(|seed| {
        let chaos = &mut Chaos::found(seed, if seed % 3 == 0 { Version::V3 } else { Version::V4 });
        match seed % 2 {
            0 => audit_mixed(seed, chaos, Version::V5, &[VENUE], &[FIRST, SECOND]),
            _ => audit_mixed(seed, chaos, Version::V5, &[FIRST, SECOND], &[VENUE]),
        }
    });
}

/// Some faults outlast the shorter overtime, and none the longer.
fn overtime_of(seed: u64) -> Span {
    [Span::seconds(6), OVERTIME_USUAL][seed as usize / 2 % 2]
}

#[test]
fn random_histories_are_clean_in_overtime_through_restores_and_repairs() {
    audit_seeds(|seed| {
        audit_disasters(seed, &mut Chaos::with_overtime(seed, Version::CURRENT, overtime_of(seed)))
    });
}

#[test]
fn random_histories_are_clean_while_only_some_ledgers_have_overtime() {
    audit_seeds(|seed| {
        let chaos = &mut Chaos::with_overtime(seed, Version::V5, overtime_of(seed));
        match seed % 2 {
            0 => audit_mixed(seed, chaos, Version::V6, &[VENUE], &[FIRST, SECOND]),
            _ => audit_mixed(seed, chaos, Version::V6, &[FIRST, SECOND], &[VENUE]),
        }
    });
}

fn audit_seeds(audit_seed: fn(u64) -> Result<Coverage, String>) {
    audit_seeds_of(24, audit_seed);
}

/// `AUDIT_SEEDS=500` runs more, and `AUDIT_FROM=499` leaves out the earlier ones.
fn audit_seeds_of(usual: u64, audit_seed: fn(u64) -> Result<Coverage, String>) {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (from, seeds) = (setting("AUDIT_FROM", 0), setting("AUDIT_SEEDS", usual));
    let audit_seed = move |seed| {
        let result = std::panic::catch_unwind(|| audit_seed(seed));
        let result = result.unwrap_or_else(|_| Err(format!("seed {seed} panicked")));
        result.inspect_err(|alarm| eprintln!("{alarm}"))
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let share =
            move |first| (from + first..seeds).step_by(THREADS).map(audit_seed).collect::<Vec<_>>();
        let threads: Vec<_> =
            (0..THREADS as u64).map(|it| scope.spawn(move || share(it))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let alarms: Vec<_> = results.iter().filter_map(|result| result.clone().err()).collect();
    assert!(alarms.is_empty(), "{}", alarms.join("\n"));
    let total = |count: fn(&Coverage) -> u64| results.iter().flatten().map(count).sum::<u64>();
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
