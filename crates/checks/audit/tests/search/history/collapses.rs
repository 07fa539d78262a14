//! The steps of a party that buys collateral after it has collapsed, and before the venue knows.

use rand::RngExt;
use wire::*;

use super::{ASSETS, History, LIFE_LONG, LIFE_MIN, STABLE};

impl History {
    pub(super) fn feed_of(&self, asset: AssetId) -> usize {
        usize::from(self.markets) + asset.index()
    }

    /// The asset that costs least beside the venue's price for it.
    fn cheapest(&mut self) -> AssetId {
        let share = |asset: &AssetId| {
            self.world.feeds[self.feed_of(*asset)].1.0 as f64 / self.world.books().price(*asset)
        };
        let cheapest = ASSETS[1..].iter().min_by(|a, b| share(a).total_cmp(&share(b))).unwrap();
        self.pick(&[*cheapest, *cheapest, *cheapest, ASSETS[1], ASSETS[2]])
    }

    /// A volatile asset loses most of its value. Returns its feed.
    fn lose_value(&mut self) -> usize {
        let (asset, percent) = (self.pick(&ASSETS[1..]), self.pick(&[1, 5, 5, 30, 70]));
        self.scale(self.feed_of(asset), percent);
        self.feed_of(asset)
    }

    /// One party is long in one account and short in another, on stablecoins. Returns the long.
    pub(super) fn both_sides(&mut self) -> usize {
        let market = self.market();
        let accounts = [(); 2].map(|()| self.newcomer(12_000.0, STABLE));
        self.cross(accounts, market, self.lots(market, 100_000.0), 1.0);
        accounts[0]
    }

    /// It may split the units between liens that end soon and liens that last.
    fn lock_cheaply(&mut self, trader: usize) {
        for _ in 0..self.pick(&[1, 1, 2, 3]) {
            let (asset, dollars) = (self.cheapest(), self.pick(&[9e3, 3e4, 3e5, 2e6]));
            let life = self.pick(&[LIFE_MIN, LIFE_MIN, Span::seconds(190), LIFE_LONG]);
            self.lock(trader, asset, dollars, life);
        }
    }

    pub(super) fn take_both_sides(&mut self) {
        self.both_sides();
    }

    pub(super) fn fall_in_silence(&mut self) {
        let (feed, paces) = (self.lose_value(), self.pick(&[0, 1, 2, 3, 3, 14]));
        self.world.feeds[feed].2 = true;
        self.world.pass(paces);
    }

    pub(super) fn fall_in_view(&mut self) {
        let feed = self.lose_value();
        self.world.feeds[feed].2 = false;
        self.world.pass(1);
    }

    /// An asset's feed stops or starts again.
    pub(super) fn flap(&mut self) {
        let (asset, paces) = (self.cheapest(), self.pick(&[1, 3]));
        let feed = self.feed_of(asset);
        self.world.feeds[feed].2 ^= true;
        self.world.pass(paces);
    }

    pub(super) fn add_cheap_units(&mut self) {
        let trader = self.anyone();
        self.lock_cheaply(trader);
        self.world.deliver(LedgerId(2));
    }

    /// An account asks for all its collateral back.
    pub(super) fn take_home(&mut self) {
        let trader = self.anyone();
        self.release_all(trader);
    }

    fn release_all(&mut self, trader: usize) {
        let release = |it: &Claim| (trader, Action::Release { lien: it.lien, amount: None });
        self.world.act(self.account(trader).claims.iter().map(release).collect());
    }

    /// The long adds cheap units, marks go against it, and it leaves with what it can.
    fn lose_on_cheap_units(&mut self, long: usize) {
        self.lock_cheaply(long);
        self.world.deliver(LedgerId(2));
        let paces = self.pick(&[0, 2]);
        self.world.pass(paces);
        for percent in self.pick(&[&[80][..], &[55], &[94, 94, 94, 94], &[70, 140]]) {
            self.scale_marks(*percent);
            self.world.pass(1);
        }
        self.pick(&[Self::age, Self::age, Self::flap, Self::withdraw, Self::blackout])(self);
        self.release_all(long);
    }

    pub(super) fn exploit_a_fall(&mut self) {
        let long = self.both_sides();
        self.pick(&[Self::fall_in_silence, Self::fall_in_view])(self);
        self.lose_on_cheap_units(long);
    }

    /// A debtor locks an asset just after its feed dies, and has the debt seized before the price is old.
    pub(super) fn pay_with_unreported_units(&mut self) {
        self.begin_afresh();
        let (debtor, asset) = (self.newcomer(100_000.0, STABLE), self.pick(&ASSETS[1..]));
        let vouched = self.pick(&[0.0, 0.0, 2_000.0]);
        self.lock(debtor, asset, vouched, LIFE_LONG);
        let winner = self.lose(debtor);
        self.lock(debtor, STABLE, 1.0, LIFE_MIN);
        let paces = self.pick(&[3, 4, 5]);
        self.world.pass_promptly(paces);
        let feed = self.feed_of(asset);
        self.scale(feed, 1);
        self.world.feeds[feed].2 = true;
        self.world.pass_promptly(1);
        let life = self.pick(&[Span::hours(1), LIFE_LONG]);
        self.lock(debtor, asset, 100_000.0, life);
        self.world.deliver(LedgerId(2));
        let preference = Preference::SeizeFirst { asset: Some(asset) };
        let action = match self.rng.random() {
            true => (debtor, Action::Prefer { account: None, preference }),
            false => {
                (winner, Action::Payout { asset, value: Usd::whole(4_000), cut_max: Rate::ONE })
            }
        };
        self.world.act(vec![action]);
        self.world.pass_promptly(2);
        self.release_all(debtor);
    }

    /// A halted position rests partly on a short lien, whose asset falls or is said to. Its owner
    /// leaves with what it can.
    pub(super) fn lapse_in_a_fall(&mut self) {
        self.begin_afresh();
        let (market, asset) = (self.market(), self.pick(&ASSETS[1..]));
        let parties = [self.newcomer(6_000.0, STABLE), self.lasting(100_000.0)];
        self.lock(parties[0], asset, 10_000.0, Span::seconds(190));
        self.world.deliver(LedgerId(2));
        let dollars = self.pick(&[20_000.0, 120_000.0]);
        self.cross(parties, market, self.lots(market, dollars), 1.0);
        self.drift();
        self.world.operate(Operation::SetMarketStatus { market, status: MarketStatus::Halted });
        let feed = self.feed_of(asset);
        let (old, percent) = (self.world.feeds[feed].1, self.pick(&[1, 1, 5, 1_500]));
        self.scale(feed, percent);
        self.world.feeds[feed].2 = self.rng.random();
        self.world.pass(30);
        self.world.operate(Operation::SetMarketStatus { market, status: MarketStatus::Open });
        self.world.pass(1);
        if self.rng.random() {
            self.cross(parties, market, -self.lots(market, dollars), 1.0);
            self.release_all(parties[0]);
            self.withdraw();
        }
        if self.rng.random_bool(0.3) {
            self.world.feeds[feed].1 = old;
        }
    }

    /// A debtor's lien lapses on a dead feed or a first fall, and lower reports follow.
    pub(super) fn fall_after_a_lapse(&mut self) {
        let (asset, dollars) = (self.pick(&ASSETS[1..]), self.pick(&[20_000.0, 2e6]));
        let debtor = self.on_a_short_lien(asset, dollars);
        self.lose(debtor);
        self.world.pass_promptly(10);
        let feed = self.feed_of(asset);
        let old = self.world.feeds[feed].1;
        self.scale(feed, 9);
        self.world.feeds[feed].2 = self.rng.random();
        self.world.pass_promptly(10);
        self.world.feeds[feed].2 = false;
        for percent in [100, 90, 30] {
            self.scale(feed, percent);
            self.world.homes[1].hears &= self.rng.random_bool(0.85);
            let paces = self.pick(&[1, 3]);
            self.world.pass_promptly(paces);
        }
        let paces = self.pick(&[0, 20]);
        self.world.pass_promptly(paces);
        self.world.homes[1].hears = true;
        self.world.feeds[feed].1 =
            self.pick(&[old, Price(old.0 / 5 + 1), self.world.feeds[feed].1]);
    }

    /// The reporters say far too little of an asset for a while, and then correct it.
    pub(super) fn misreport(&mut self) {
        let (long, feeds) = (self.both_sides(), self.world.feeds.clone());
        let (feed, percent) = (self.lose_value(), self.pick(&[0, 20, 100]));
        self.scale(feed, percent);
        self.world.pass(1);
        self.lose_on_cheap_units(long);
        self.world.feeds[feed].1 = feeds[feed].1;
        self.world.pass(1);
    }

    /// An asset and the marks fall while the venue is down, and that asset's feed may not come back.
    pub(super) fn fall_in_an_outage(&mut self) {
        let long = self.both_sides();
        self.world.pass_without_venue(7);
        let (feed, percent) = (self.lose_value(), self.pick(&[55, 80]));
        self.world.feeds[feed].2 = self.rng.random_bool(0.8);
        self.lock_cheaply(long);
        self.scale_marks(percent);
        self.world.pass_promptly(1);
        self.world.feeds[feed].2 &= self.rng.random_bool(0.7);
        self.world.pass(3);
    }
}
