//! The steps of a crash: long runs of small falls, and slides of over a half.

use rand::RngExt;
use wire::*;

use super::{ASSETS, History, LIFE_MIN, STABLE};
use crate::world::PACE;

impl History {
    /// A maker bids for everything, just under `percent` of the marks.
    fn bid(&mut self, maker: usize, dollars: f64, percent: u64) {
        let instructions = vec![Instruction::CancelAll { market: None }];
        let mut actions = vec![(maker, Action::Trade { account: None, instructions })];
        for market in (0..self.markets).map(MarketId) {
            let kind = OrderKind::Limit { price: self.near(market, 0.009_995 * percent as f64) };
            let order = NewOrder::new(market, Side::Buy, self.lots(market, dollars), kind);
            actions.push(self.place(maker, order));
        }
        self.world.act(actions);
    }

    /// A long in every market on `asset`, and the short that it trades with.
    fn go_long(&mut self, asset: AssetId, dollars: f64) -> [usize; 2] {
        let margin = self.pick(&[0.102, 0.102, 0.13, 0.6]);
        let parties = [self.newcomer(dollars * margin, asset), self.newcomer(dollars, STABLE)];
        for market in (0..self.markets).map(MarketId) {
            self.cross(parties, market, self.lots(market, dollars / f64::from(self.markets)), 1.0);
        }
        parties
    }

    /// A long breaches again at almost every price. Its collateral then collapses, or its link goes dark.
    pub(super) fn grind(&mut self) {
        let (asset, maker) = (self.pick(&ASSETS), self.newcomer(1e6, STABLE));
        let feed = self.feed_of(asset);
        self.go_long(asset, 400_000.0);
        self.scale_marks(95);
        let (percent, collateral) = (self.pick(&[99, 99, 98]), self.pick(&[100, 99, 97]));
        for _ in 0..self.pick(&[3, 5, 8]) {
            self.bid(maker, 400_000.0, 100);
            self.world.pass(1);
            let half = self.rng.random();
            for (_, price, _) in &mut self.world.feeds[..self.markets.into()] {
                price.0 -= price.0 * (100 - percent) / if half { 300 } else { 100 };
            }
            self.scale(feed, if asset == STABLE { 100 } else { collateral });
        }
        let fall = self.pick(&[100, 70, 51, 5]);
        self.scale(feed, if asset == STABLE { fall.max(70) } else { fall });
        if self.rng.random_bool(0.4) {
            let index = self.world.books().asset(asset).ledger.index() - 1;
            self.world.homes[index].hears = false;
            self.world.pass(2 * LIFE_MIN.0 / PACE.0);
            self.world.homes[index].hears = true;
        }
        self.world.pass(2);
    }

    pub(super) fn plunge(&mut self) {
        self.fall_in_steps(Ending::Lasts);
    }

    pub(super) fn dip(&mut self) {
        self.fall_in_steps(Ending::Recovers);
    }

    pub(super) fn misreport_in_steps(&mut self) {
        self.fall_in_steps(Ending::WasWrong);
    }

    /// Marks fall by over a half in steps, and so may collateral. The ring trades and withdraws all the
    /// way.
    fn fall_in_steps(&mut self, ending: Ending) {
        let (asset, maker) = (self.pick(&ASSETS[1..]), self.newcomer(1e6, STABLE));
        let (feed, backing) = (self.feed_of(asset), self.pick(&[asset, asset, STABLE]));
        self.give_to_fund(asset, 50_000.0);
        self.shift();
        for _ in 0..2 {
            self.go_long(backing, 100_000.0);
        }
        let before = self.world.feeds.clone();
        let (percent, paces) = self.pick(&[(70, 3), (70, 5), (75, 4), (85, 6), (85, 10), (70, 9)]);
        let collateral = self.pick(&[100, percent, percent, 90]);
        let (jump, dies) =
            self.pick(&[(100, false), (100, false), (100, false), (30, false), (100, true)]);
        self.scale(feed, jump);
        self.world.feeds[feed].2 |= dies;
        let has_bids: bool = self.rng.random();
        let go_on = |history: &mut Self, marks: u64, collateral: u64| {
            history.scale_marks(marks);
            history.scale(feed, collateral);
            history.world.pass(1);
            if has_bids {
                history.bid(maker, 100_000.0, 100);
            }
            history.withdraw();
        };
        let steps_to_a_half = 0.5_f64.log(percent as f64 / 100.0) as u32;
        for step in 1..=paces {
            // The ring buys what the fund holds, at the lowest mark that is not suspect.
            if has_bids && step == steps_to_a_half {
                self.bid(maker, 400_000.0, percent);
            }
            go_on(self, percent, collateral);
        }
        (0..2).for_each(|_| go_on(self, 100, 100));
        // A thin short at the bottom fails on the way back, and the fund may be handed it.
        let (market, parties) = (self.market(), [(); 2].map(|()| self.newcomer(5_200.0, STABLE)));
        self.cross(parties, market, self.lots(market, 50_000.0), 1.0);
        go_on(self, 110, 100);
        match ending {
            Ending::Lasts => {}
            Ending::Recovers => {
                (0..paces).for_each(|_| go_on(self, 10_000 / percent, 10_000 / collateral))
            }
            Ending::WasWrong => self.world.feeds = before,
        }
        self.world.pass(14);
    }
}

#[derive(Clone, Copy)]
enum Ending {
    Lasts,
    Recovers,
    WasWrong,
}
