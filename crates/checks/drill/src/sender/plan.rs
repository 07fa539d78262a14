//! Draws one sender's accounts from the scenario and the seed: their positions, liens and funds.
//!
//! A sender's longs and shorts cancel exactly in every market, so loading leaves no order behind.
//! Positions are drawn first and credit follows from them, so each account has the leverage drawn.

use std::time::Duration;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::index;
use wire::{Account, Amount, LedgerId, MarketId, Size};

use super::pace::zipf;
use crate::cue::Part;
use crate::scenario::{Backlog, Breach, Scenario};
use crate::units::{amount_for, plain, size_for};

/// The mean and the least credit of an account, in dollars.
pub const CREDIT_MEAN: f64 = 10_000.0;
const CREDIT_MIN: f64 = 200.0;
/// Twice the venue's least order.
const POSITION_MIN: f64 = 20.0;
/// Opening a position costs a fee, so the last of the margin cannot be used.
const LEVERAGE: [f64; 2] = [0.01, 9.85];
/// The most that one lock, top-up or partial release moves, in dollars.
pub const LIEN_STEP_MAX: f64 = 60.0;
/// Free funds on each of a trader's ledgers, beside what its share of the traffic needs.
const SPARE_MIN: f64 = 10_000.0;
/// How many accounts of a breach face one counterparty.
const BREACHERS_PER_COUNTERPARTY: usize = 20;
/// How many operations of a backlog one account sends, each for a dollar.
pub const BACKLOG_PER_ACCOUNT: u64 = 50;

/// An account as it stands when measuring starts.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Member {
    pub liens: Vec<PlannedLien>,
    /// What is minted to it beside its liens.
    pub spare: Vec<(LedgerId, Amount)>,
    /// Negative when short.
    pub positions: Vec<(MarketId, Size)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PlannedLien {
    pub ledger: LedgerId,
    pub amount: Amount,
    /// The time to its expiry when measuring starts.
    pub life: Duration,
}

impl Member {
    /// What `account` lacks of these positions, counting its resting orders as good as filled.
    pub fn missing_from(&self, account: &Account) -> Vec<(MarketId, Size)> {
        let missing = |&(market, size): &(MarketId, Size)| {
            let held = account.positions.iter().filter(|it| it.market == market).map(|it| it.size);
            let resting = account.orders.iter().map(|it| it.order).filter(|it| it.market == market);
            (market, size - held.chain(resting.map(|it| it.side.signed(it.size))).sum())
        };
        self.positions.iter().map(missing).filter(|(_, size)| *size != Size::ZERO).collect()
    }
}

pub struct Planner<'a> {
    scenario: &'a Scenario,
    part: &'a Part,
    random: &'a mut SmallRng,
    ledgers: WeightedIndex<f64>,
}

/// A trader whose positions have not yet been evened out against the other side's.
struct Sketch {
    credit: f64,
    leverage: f64,
    long: bool,
    /// Each position's market and worth in dollars.
    holdings: Vec<(usize, f64)>,
}

impl<'a> Planner<'a> {
    pub fn new(scenario: &'a Scenario, part: &'a Part, random: &'a mut SmallRng) -> Self {
        let ledgers = WeightedIndex::new(&scenario.population.ledger_share);
        Self { scenario, part, random, ledgers: ledgers.expect("the scenario checked the shares") }
    }

    /// The traders that have these ranks.
    pub fn traders(&mut self, ranks: &[u64]) -> Vec<Member> {
        let people = &self.scenario.population;
        let sizes = zipf(ranks.iter().copied(), people.traders, people.size_skew);
        let sketch = |place: usize| self.sketch(place, ranks[place], sizes[place]);
        let mut sketches: Vec<_> = (0..ranks.len()).map(sketch).collect();
        if let [.., before, last] = sketches.as_slice()
            && sketches.iter().all(|it| it.long == last.long)
        {
            let other = !before.long;
            sketches.last_mut().expect("there are two").long = other;
        }
        let positions = self.even_out(&sketches);
        let lien_ops = self.lien_ops(ranks);
        let all = sketches.iter().zip(positions).zip(lien_ops);
        all.map(|((sketch, positions), ops)| self.trader(sketch, positions, ops)).collect()
    }

    /// The accounts that `breach` puts in breach, one after another, and their counterparties.
    pub fn breach(&mut self, breach: &Breach, market: MarketId) -> (Vec<Member>, Vec<Member>) {
        let (terms, mark) = self.part.board.market(market);
        let (mark, maintenance) = (plain(mark.wide()), plain(terms.maintenance_margin.wide()));
        let lasting = self.lasting_life();
        let life = breach.expiring_in.map_or(lasting, |left| breach.at + left);
        let mut accounts = vec![];
        for number in self.part.own(breach.accounts) {
            let share = number as f64 / breach.accounts as f64;
            let size = size_for(terms, CREDIT_MEAN * self.random.random_range(0.5..1.5), mark);
            let notional = plain(size.wide()) * mark;
            let fall = Breach::fall_at_share(share);
            let credit_then = notional * (fall + maintenance * (1.0 - fall));
            let ledger = self.ledger();
            let when = breach.at + (breach.until - breach.at).mul_f64(share);
            let credit = credit_then / self.scenario.asset_factor(ledger, when);
            let lien = self.lien(ledger, credit.max(notional / LEVERAGE[1]), life);
            accounts.push(Member {
                liens: vec![lien],
                spare: vec![],
                positions: vec![(market, size)],
            });
        }
        let counterparty = |group: &[Member]| {
            let size: Size = group.iter().map(|it| it.positions[0].1).sum();
            let ledger = self.ledger();
            let lien = self.lien(ledger, plain(size.wide()) * mark, lasting);
            Member { liens: vec![lien], spare: vec![], positions: vec![(market, -size)] }
        };
        let counterparties =
            accounts.chunks(BREACHERS_PER_COUNTERPARTY).map(counterparty).collect();
        (accounts, counterparties)
    }

    /// The accounts that send this sender's part of `backlog`.
    pub fn backlog(&mut self, backlog: &Backlog) -> Vec<Member> {
        let (ledger, dollars) = (backlog.ledger, 2.0 * BACKLOG_PER_ACCOUNT as f64);
        let lien = self.lien(ledger, dollars, self.lasting_life());
        let member = match backlog.to_venue {
            true => Member { spare: vec![(ledger, lien.amount)], ..Member::default() },
            false => Member { liens: vec![lien], ..Member::default() },
        };
        let proofs = self.part.own(backlog.proofs).count();
        vec![member; proofs.div_ceil(BACKLOG_PER_ACCOUNT as usize)]
    }

    /// A life that backs new risk until well after the drill.
    pub fn lasting_life(&self) -> Duration {
        self.scenario.life_min() + self.scenario.duration + Duration::from_hours(6)
    }

    fn sketch(&mut self, place: usize, rank: u64, share: f64) -> Sketch {
        let people = &self.scenario.population;
        let credit = (share * people.traders as f64 * CREDIT_MEAN).max(CREDIT_MIN);
        let leverage = self.random.random_range(people.leverage[0]..=people.leverage[1]);
        let leverage = leverage.clamp(LEVERAGE[0], LEVERAGE[1]);
        let count = people.positions / people.traders;
        let count = count as usize + usize::from(rank < people.positions % people.traders);
        let each = credit * leverage / count as f64;
        let markets = index::sample(self.random, people.markets, count);
        let worth = |market| (market, each * self.random.random_range(0.5..1.5));
        let holdings = markets.into_iter().map(worth).collect();
        // Taking turns keeps the share exact, and the largest accounts from being all on one side.
        let turn = place as f64 + self.part.number as f64 * 0.618;
        let long = (turn * people.long_share).fract() < people.long_share;
        Sketch { credit, leverage, long, holdings }
    }

    /// Grows the smaller side of each market to meet the larger. A market with one side is left out.
    fn even_out(&self, sketches: &[Sketch]) -> Vec<Vec<(MarketId, Size)>> {
        let mut sides = vec![[vec![], vec![]]; self.scenario.population.markets];
        for (trader, sketch) in sketches.iter().enumerate() {
            for (market, worth) in &sketch.holdings {
                sides[*market][usize::from(sketch.long)].push((trader, worth.max(POSITION_MIN)));
            }
        }
        let mut positions = vec![vec![]; sketches.len()];
        for (market, sides) in (0..).map(MarketId).zip(sides) {
            let (terms, mark) = self.part.board.market(market);
            let totals = sides.each_ref().map(|side| side.iter().map(|it| it.1).sum::<f64>());
            if totals.contains(&0.0) {
                continue;
            }
            let mut sizes = [0, 1].map(|side| {
                let growth = totals[0].max(totals[1]) / totals[side];
                let size = |it: &(_, f64)| size_for(terms, it.1 * growth, plain(mark.wide()));
                sides[side].iter().map(size).collect::<Vec<_>>()
            });
            let sums = sizes.each_ref().map(|side| side.iter().copied().sum::<Size>());
            for (side, sizes) in sizes.iter_mut().enumerate() {
                sizes[0] += sums[0].max(sums[1]) - sums[side];
                for ((trader, _), size) in sides[side].iter().zip(sizes) {
                    positions[*trader].push((market, if side == 1 { *size } else { -*size }));
                }
            }
        }
        positions
    }

    fn trader(&mut self, sketch: &Sketch, positions: Vec<(MarketId, Size)>, ops: f64) -> Member {
        let people = &self.scenario.population;
        let worth = |(market, size): &(MarketId, Size)| {
            plain(size.wide().abs()) * plain(self.part.board.market(*market).1.wide())
        };
        let notional: f64 = positions.iter().map(worth).sum();
        let credit = if positions.is_empty() { sketch.credit } else { notional / sketch.leverage };
        let spread = (people.liens_per_trader - 1.0).min(1.0) * self.random.random_range(-1.0..1.0);
        let count = (people.liens_per_trader + spread + self.random.random::<f64>()).floor();
        let liens: Vec<_> = (0..count as usize)
            .map(|_| {
                let life = self.random.random_range(people.lien_life[0]..=people.lien_life[1]);
                let ledger = self.ledger();
                self.lien(ledger, credit / count, life)
            })
            .collect();
        let mut homes: Vec<_> = liens.iter().map(|lien| lien.ledger).collect();
        homes.sort();
        homes.dedup();
        let spare = |ledger| {
            let price = plain(self.part.board.asset(ledger).1.wide());
            (ledger, amount_for(SPARE_MIN + ops * LIEN_STEP_MAX, price))
        };
        Member { liens, spare: homes.into_iter().map(spare).collect(), positions }
    }

    /// How many lien operations each trader can expect to send.
    fn lien_ops(&self, ranks: &[u64]) -> Vec<f64> {
        let traders = self.scenario.population.traders;
        let mut ops = vec![0.0; ranks.len()];
        for stretch in self.scenario.stretches() {
            let all = stretch.traffic.lien_ops_per_s * (stretch.until - stretch.from).as_secs_f64();
            let shares = zipf(ranks.iter().copied(), traders, stretch.traffic.trader_skew);
            ops.iter_mut().zip(shares).for_each(|(ops, share)| *ops += all * share);
        }
        ops
    }

    fn ledger(&mut self) -> LedgerId {
        LedgerId(1 + self.random.sample(&self.ledgers) as u16)
    }

    fn lien(&self, ledger: LedgerId, credit: f64, life: Duration) -> PlannedLien {
        let (asset, price) = self.part.board.asset(ledger);
        let credit_per_unit = plain(price.wide()) * (1.0 - plain(asset.haircut.wide()));
        PlannedLien { ledger, amount: amount_for(credit, credit_per_unit), life }
    }
}
