//! The steps of relays that run steadily behind, and of owners who keep lapsed liens until they expire.

use rand::RngExt;
use wire::*;

use super::{ASSETS, History, LIFE_LONG, STABLE};
use crate::world::PACE;

impl History {
    /// The shortest life that a lien may have, in paces.
    fn life_min(&self) -> u64 {
        self.window * 3 / 2
    }

    /// Mends every fault, so that a step can open positions.
    pub(super) fn begin_afresh(&mut self) {
        self.mend();
        self.world.pass_promptly(2);
    }

    /// A new trader whose stablecoins outlast the history.
    pub(super) fn lasting(&mut self, dollars: f64) -> usize {
        let trader = self.newcomer(0.0, STABLE);
        self.lock(trader, STABLE, dollars, LIFE_LONG);
        self.world.deliver(LedgerId(1));
        trader
    }

    /// A trader loses about $4,900 to a new one, which this returns.
    pub(super) fn lose(&mut self, trader: usize) -> usize {
        let (market, winner) = (self.market(), self.lasting(100_000.0));
        let size = self.lots(market, 100_000.0);
        self.cross([trader, winner], market, size, 1.0);
        self.cross([trader, winner], market, -size, 0.951);
        winner
    }

    pub(super) fn lag(&mut self) {
        let index = self.pick(&[0, 1]);
        self.lag_link(index);
        self.world.pass(1);
    }

    fn lag_link(&mut self, index: usize) {
        // The first two leave the link fresh.
        let inbound = self.pick(&[2, 3, 7, self.window * 3 / 5, self.window - 4]);
        let lags = (inbound, self.pick(&[0, 0, 1, 7]));
        let home = &mut self.world.homes[index];
        (home.inbound.lag, home.outbound.lag) = lags;
    }

    /// Marks make a new low at each pace, so that a long always has a seizure unconfirmed.
    fn trickle(&mut self, paces: u64) {
        for _ in 0..paces {
            for feed in &mut self.world.feeds[..self.markets.into()] {
                feed.1.0 = (feed.1.0 * 9_999 / 10_000).max(1);
            }
            self.world.pass(1);
        }
    }

    /// A long whose spare lien has about `left` paces to go, on a link that lags.
    fn keep_a_spare_lien(&mut self, left: u64) -> usize {
        self.begin_afresh();
        let long = self.both_sides();
        self.lock(long, STABLE, 50_000.0, Span(self.life_min() * PACE.0));
        self.world.deliver(LedgerId(1));
        self.lag_link(0);
        self.trickle(self.life_min() - left);
        long
    }

    /// Marks jump or slide down, and the relays stay behind until the lapsed liens have expired.
    fn fall_past_an_expiry(&mut self) {
        for percent in self.pick(&[&[70][..], &[95, 95, 95, 95]]) {
            self.scale_marks(*percent);
            self.world.pass(1);
        }
        self.world.pass(self.world.homes[0].inbound.lag);
    }

    pub(super) fn jump_at_an_expiry(&mut self) {
        let left = self.pick(&[1, 2, 5, self.window / 2 + 1, self.window - 5]);
        self.keep_a_spare_lien(left);
        self.fall_past_an_expiry();
    }

    /// The owner keeps a lapsed lien a few paces from its expiry.
    pub(super) fn extend_briefly(&mut self) {
        let long = self.keep_a_spare_lien(3);
        for _ in 0..self.pick(&[1, 4]) {
            let lapsed =
                self.account(long).claims.into_iter().filter(|it| it.stage == Stage::Lapsed);
            let extend = |it: Claim| Action::Extend { lien: it.lien, life: Span(4 * PACE.0) };
            let actions = lapsed.map(|it| self.world.signed_by(long, extend(it))).collect();
            self.trickle(1);
            self.world.act_at_home(LedgerId(1), actions);
        }
        self.fall_past_an_expiry();
    }

    /// A long has liens that expire one after another, and closes at a loss as the last is about to lapse.
    pub(super) fn climb_a_ladder(&mut self) {
        self.begin_afresh();
        let (market, parties) = (self.market(), [self.newcomer(0.0, STABLE), self.lasting(1e5)]);
        let (least, size) = (self.life_min(), self.lots(market, 100_000.0));
        self.lock(parties[0], STABLE, 12_000.0, Span((least + self.window) * PACE.0));
        self.world.deliver(LedgerId(1));
        self.cross(parties, market, size, 1.0);
        for rung in (0..self.window).step_by(self.window as usize / self.pick(&[20, 10])) {
            self.lock(parties[0], STABLE, 5_500.0, Span((least + rung) * PACE.0));
        }
        self.world.deliver(LedgerId(1));
        self.lag_link(0);
        let early = self.pick(&[3, 6, self.window * 3 / 5]);
        self.trickle(least - early);
        self.cross(parties, market, -size, 0.951);
        self.world.pass(self.window + early);
    }

    /// A debtor has a lien on each ledger. The link of the first to lapse is dead, and the other is slow.
    pub(super) fn owe_on_two_bad_links(&mut self) {
        self.begin_afresh();
        let (debtor, dead) = (self.newcomer(0.0, STABLE), self.pick(&[0, 1]));
        for (index, more) in [(dead, 8), (1 - dead, 16)] {
            self.lock(debtor, ASSETS[index], 20_000.0, Span((self.life_min() + more) * PACE.0));
            self.world.deliver(self.world.books().asset(ASSETS[index]).ledger);
        }
        self.lose(debtor);
        (self.world.homes[dead].hears, self.world.homes[dead].sends) = (false, self.rng.random());
        self.lag_link(1 - dead);
        self.world.pass(self.life_min() + 18);
    }
}
