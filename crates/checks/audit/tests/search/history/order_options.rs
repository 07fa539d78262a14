//! Crowded blocks whose orders have brackets, trails, expiry times and groups.

use rand::RngExt;
use wire::*;

use super::crowds::trade;
use super::{History, STABLE};

impl History {
    pub(super) fn melee_with_options(&mut self) {
        self.melee_with(|Self { world, rng, .. }, instruction| {
            let mark = |market: MarketId| world.feeds[market.index()].1;
            fixtures::with_options(instruction, mark, world.bounds.now, |end| {
                rng.random_range(0..end)
            })
        });
    }

    /// A maker quotes every market under protection, and one command takes all that it can.
    pub(super) fn sweep_a_group(&mut self) {
        let (maker, taker) = (self.newcomer(100_000.0, STABLE), self.newcomer(2e6, STABLE));
        let protection = Some(Protection {
            window: Span::seconds(1),
            gross_max: Usd::whole(self.pick(&[1_000, 12_000, 30_000, 500_000])),
            net_max: self.pick(&[None, Some(Usd::whole(12_000))]),
            freeze: self.pick(&[None, Some(Span::millis(1))]),
        });
        let (group, mut sweep) = (GroupId(0), vec![]);
        let options = OrderOptions { group: Some(group), ..OrderOptions::default() };
        let mut quotes = vec![Instruction::ProtectGroup { group, protection }];
        for market in self.all_markets() {
            let (side, size) = (self.side(), self.lots(market, 5_000.0));
            for _ in 0..3 {
                let kind = OrderKind::Limit { price: self.near(market, 1.0) };
                let quote = NewOrder::new(market, side, size, kind);
                quotes.push(Instruction::place(self.named(quote), options));
                let order = self.named(NewOrder { side: side.opposite(), ..quote });
                sweep.push(Instruction::Place { order });
            }
        }
        self.world.act(vec![trade(maker, quotes), trade(taker, sweep)]);
    }
}
