//! Random histories of thin accounts, jumping marks, halts and delistings. Collateral holds its
//! price, so any debt or any loss past the fund's caps would be the sweep's fault.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::desk::*;
use crate::histories::{kind_of, seeds};
use crate::usual::*;

const MARKETS: u16 = 4;
const FUND: Usd = Usd::whole(20_000);
/// What rounding may leave one account owing.
const ROUNDING: Usd = Usd(32);

struct Crash {
    desk: Desk,
    random: ChaCha8Rng,
    traders: Vec<char>,
}

impl Crash {
    fn new(seed: u64) -> Self {
        let mut desk = usual_with(MARKETS, |it| {
            it.markets.iter_mut().for_each(|it| (it.tick, it.lot) = (Price(1), n("1")));
        });
        desk.fund_pool(USD, &FUND.to_string());
        Self { desk, random: ChaCha8Rng::seed_from_u64(seed), traders: vec![] }
    }

    /// A trader from before, or a new one with little more than the margin for $10,000.
    fn trader(&mut self) -> char {
        if !self.traders.is_empty() && self.random.random_ratio(1, 2) {
            return *self.traders.choose(&mut self.random).unwrap();
        }
        let name = ('\u{100}'..).nth(self.traders.len()).unwrap();
        let amount =
            Amount::whole(*[1_030, 1_600, 3_000, 20_000].choose(&mut self.random).unwrap());
        self.desk.queue_lock(key(name), USD, amount, DAY);
        self.traders.push(name);
        name
    }

    /// Moves the reported marks, or returns what is in the next block.
    fn draw(&mut self) -> Vec<(Key, Action)> {
        let market = MarketId(self.random.random_range(0..MARKETS));
        let price = self.desk.marks[market.index()];
        let operate =
            |operation| vec![(key('o'), Action::Operate { operation: Box::new(operation) })];
        match self.random.random_range(0..100) {
            0..60 => {
                let size = Size::whole((10_000 * MICRO / price.wide()).max(1) as i64);
                let order =
                    |side| place(NewOrder::new(market, side, size, OrderKind::Limit { price }));
                vec![
                    (key(self.trader()), order(Side::Sell)),
                    (key(self.trader()), order(Side::Buy)),
                ]
            }
            60..80 => {
                let percents = [30, 55, 70, 88, 100, 100, 112, 140, 190, 300];
                let common = *percents.choose(&mut self.random).unwrap();
                for mark in &mut self.desk.marks {
                    let own = *percents.choose(&mut self.random).unwrap();
                    let percent = if self.random.random_ratio(2, 3) { common } else { own };
                    *mark = Price(mark.0 * percent / 100).clamp(n("0.01"), n("10000"));
                }
                vec![]
            }
            80..94 => operate(Operation::ConfirmPrice { of: Priced::Market { market }, price }),
            94..99 => {
                use MarketStatus::*;
                let status =
                    *[Open, Open, Open, ReduceOnly, Halted].choose(&mut self.random).unwrap();
                operate(Operation::SetMarketStatus { market, status })
            }
            _ => operate(Operation::Delist { market, price: Price(price.0 / 3) }),
        }
    }
}

#[test]
fn no_path_of_marks_leaves_a_debt_or_costs_the_fund_more_than_its_caps() {
    let mut reached = BTreeSet::new();
    for seed in seeds() {
        let (mut crash, mut best) = (Crash::new(seed), FUND);
        for _ in 0..150 {
            let actions = crash.draw();
            let (desk, mut restarted) = (&mut crash.desk, None);
            if seed % 4 == 0 {
                let twin = restarted.insert(desk.clone());
                twin.venue = reload(&desk.venue);
                twin.block_after(PACE, actions.clone());
            }
            desk.block_after(PACE, actions);
            let outcome = |it: &Desk| (encode(&it.venue), it.work.clone());
            assert!(restarted.is_none_or(|twin| outcome(&twin) == outcome(desk)));
            assert!(crash.traders.iter().all(|it| desk.solvency(*it) >= -ROUNDING));
            best = best.max(desk.risk().fund_value);
            assert!(desk.risk().fund_value.0 >= FUND.0 - best.0 / 2 - MICRO);
            reached.extend(desk.events.iter().filter_map(kind_of));
        }
    }
    assert!(["Deleverage", "Delisting", "Takeover"].iter().all(|it| reached.contains(*it)));
}
