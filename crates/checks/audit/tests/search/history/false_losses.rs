//! The steps that show a loss which is not real, or that hand unsure collateral to a second key.

use rand::RngExt;
use wire::*;

use super::{ASSETS, History, LIFE_LONG, STABLE};

/// A lien of this life lapses after about 17 paces, if relays are prompt.
const LIFE_SHORT: Span = Span::seconds(190);

impl History {
    /// A new trader whose only lien is short.
    pub(super) fn on_a_short_lien(&mut self, asset: AssetId, dollars: f64) -> usize {
        self.begin_afresh();
        let trader = self.newcomer(0.0, STABLE);
        self.lock(trader, asset, dollars, LIFE_SHORT);
        self.world.deliver(self.world.books().asset(asset).ledger);
        trader
    }

    /// A debtor's lien lapses in a fall of two steps. Its seizures may be in flight as one is accepted.
    pub(super) fn lapse_in_a_long_fall(&mut self) {
        let asset = self.pick(&ASSETS[1..]);
        let dollars = self.pick(&[20_000.0, 200_000.0]);
        let debtor = self.on_a_short_lien(asset, dollars);
        self.lose(debtor);
        let paces = self.pick(&[10, 13, 16]);
        self.world.pass_promptly(paces);
        for percent in [30, 40] {
            self.scale(self.feed_of(asset), percent);
            self.world.pass(1);
        }
        self.world.homes[1].hears = self.rng.random();
        let paces = self.pick(&[13, 26]);
        self.world.pass(paces);
        self.withdraw();
        self.world.homes[1].hears = true;
    }

    /// An asset in the pool falls while the marks' feeds are dead. The marks have moved when they return.
    pub(super) fn fall_beside_dead_marks(&mut self) {
        let asset = self.pick(&ASSETS[1..]);
        let debtor = self.on_a_short_lien(asset, 20_000.0);
        self.lose(debtor);
        self.both_sides();
        let percent = self.pick(&[95, 105]);
        self.scale_marks(percent);
        self.world.pass_promptly(20);
        let marks = usize::from(self.markets);
        self.world.feeds[..marks].iter_mut().for_each(|feed| feed.2 = true);
        self.world.pass_promptly(3);
        self.scale(self.feed_of(asset), 55);
        let (paces, percent) = (self.pick(&[2, 14, 30]), self.pick(&[45, 80, 90, 110, 125]));
        self.world.pass_promptly(paces);
        self.withdraw();
        self.scale_marks(percent);
        for feed in 0..marks {
            self.world.feeds[feed].2 = self.rng.random_bool(0.2);
            self.world.pass_promptly(1);
        }
    }

    /// Every price moves while the venue or the reporter is down, and they return in two parts.
    pub(super) fn return_in_parts(&mut self) {
        self.begin_afresh();
        self.hedge();
        self.world.feeds.iter_mut().for_each(|feed| feed.2 = true);
        let (down, silent) = self.pick(&[(7, 0), (7, 4), (0, 4)]);
        self.world.pass_without_venue(down);
        self.world.pass(silent);
        let percent = self.pick(&[60, 72, 140]);
        self.scale_marks(percent);
        ASSETS[1..].iter().for_each(|it| self.scale(self.feed_of(*it), percent));
        for chance in [0.5, self.pick(&[0.0, 0.0, 0.3])] {
            self.world.feeds.iter_mut().for_each(|feed| feed.2 &= self.rng.random_bool(chance));
            self.world.pass_promptly(1);
        }
    }

    /// Prices fall while the venue is down, and some by enough to return suspect.
    pub(super) fn return_suspect(&mut self) {
        self.begin_afresh();
        self.hedge();
        self.world.pass_without_venue(7);
        for feed in
            (0..self.world.feeds.len()).filter(|it| *it != self.feed_of(STABLE)).collect::<Vec<_>>()
        {
            let percent = self.pick(&[55, 55, 48, 48, 5]);
            self.scale(feed, percent);
        }
        let paces = self.pick(&[2, 18]);
        self.world.pass(paces);
    }

    /// A long rests on units that it added after a fall, and their price is slow to follow an outage.
    pub(super) fn await_added_units(&mut self) {
        self.begin_afresh();
        let (long, asset) = (self.both_sides(), self.pick(&ASSETS[1..]));
        let feed = self.feed_of(asset);
        self.scale(feed, 30);
        self.world.pass(1);
        self.lock(long, asset, 300_000.0, LIFE_LONG);
        self.scale_marks(80);
        self.world.pass_promptly(1);
        self.world.feeds[feed].2 = true;
        self.world.pass_without_venue(7);
        self.world.pass_promptly(1);
        self.world.feeds[feed].2 = self.rng.random();
    }

    /// A long's only lien lapses while its asset is reported at a hundredth.
    pub(super) fn lapse_into_a_second_key(&mut self) {
        let (market, asset) = (self.market(), self.pick(&ASSETS[1..]));
        let parties = [self.on_a_short_lien(asset, 14_000.0), self.lasting(100_000.0)];
        self.cross(parties, market, self.lots(market, 100_000.0), 1.0);
        self.scale(self.feed_of(asset), 1);
        self.world.pass(20);
    }

    /// A long locks an asset whose feed has just died, as its own lien lapses. It then closes badly.
    pub(super) fn replace_with_unreported_units(&mut self) {
        let (market, asset) = (self.market(), self.pick(&ASSETS[1..]));
        let parties = [self.on_a_short_lien(STABLE, 11_000.0), self.lasting(100_000.0)];
        let (size, paces) = (self.lots(market, 100_000.0), self.pick(&[12, 13, 14, 15, 16]));
        self.cross(parties, market, size, 1.0);
        self.world.pass_promptly(paces);
        let feed = self.feed_of(asset);
        self.scale(feed, 1);
        self.world.feeds[feed].2 = true;
        self.world.pass_promptly(1);
        self.lock(parties[0], asset, 100_000.0, LIFE_LONG);
        self.world.deliver(LedgerId(2));
        self.world.pass_promptly(1);
        let kind = OrderKind::Limit { price: self.near(market, 0.951) };
        let orders = [(parties[1], Side::Buy), (parties[0], Side::Sell)].map(|(trader, side)| {
            let order = NewOrder::new(market, side, size, kind);
            self.place(trader, NewOrder { reduce_only: true, ..order })
        });
        self.world.act(orders.into());
    }
}
