//! The steps that let liens end while something else is wrong.

use rand::RngExt;
use rand::seq::IndexedRandom;
use wire::*;

use super::{ASSETS, History, LIFE_LONG, LIFE_MIN};

/// A lien of this life backs new risk for a few paces, and has expired two minutes after that.
const LIFE_SHORT: Span = Span::seconds(190);

impl History {
    /// A new trader takes positions on a lien that will soon end, perhaps beside one that will not.
    pub(super) fn open_briefly(&mut self) {
        let (dollars, asset) = (self.pick(&[10_000.0, 100_000.0]), self.pick(&ASSETS));
        let lasting = dollars * self.pick(&[0.0, 0.0, 0.02, 0.08]);
        let lasting_asset = self.pick(&ASSETS);
        let parties = [self.newcomer(lasting, lasting_asset), self.party(dollars)];
        let value = dollars * self.pick(&[0.13, 0.2, 0.5]);
        self.lock(parties[0], asset, value, LIFE_SHORT);
        self.world.deliver(self.world.books().asset(asset).ledger);
        for share in self.pick(&[&[1.0][..], &[0.9, 0.1], &[0.5, 0.5]]) {
            let (market, side) = (self.market(), self.side());
            self.cross(parties, market, side.signed(self.lots(market, dollars * share)), 1.0);
        }
    }

    /// Marks move enough to make debts, and seldom enough for a breach.
    pub(super) fn drift(&mut self) {
        let percent = self.pick(&[94, 97, 99, 101, 103, 106]);
        self.scale_marks(percent);
        self.world.pass(1);
    }

    /// Short liens get to their lapse, half-way from there, or past their expiry.
    pub(super) fn age(&mut self) {
        let paces = self.pick(&[8, 18, 30]);
        self.world.pass(paces);
    }

    /// A market is halted, and its reporters go on.
    pub(super) fn halt_and_move(&mut self) {
        let (market, percent) = (self.market(), self.pick(&[40, 80, 120, 250]));
        self.world.operate(Operation::SetMarketStatus { market, status: MarketStatus::Halted });
        self.scale(market.index(), percent);
        self.world.pass(1);
    }

    /// The venue gets a new leader, and things happen before its links have echoed the new term.
    pub(super) fn election(&mut self) {
        self.world.pass_promptly(2);
        for _ in 0..self.pick(&[1, 1, 2]) {
            self.world.venue.now.term += 1;
            let steps = [Self::jump, Self::drift, Self::leave, Self::quote, Self::withdraw];
            self.pick(&steps)(self);
        }
        self.world.pass_promptly(2);
    }

    /// The second ledger is retired. Its assets may lose their prices, and it may be switched off.
    pub(super) fn retire(&mut self) {
        self.world.operate(Operation::RetireLedger { ledger: LedgerId(2) });
        let is_unpriced: bool = self.rng.random();
        let assets = self.world.feeds.iter_mut().skip(usize::from(self.markets) + 1);
        assets.for_each(|feed| feed.2 |= is_unpriced);
        self.world.homes[1].stalled |= self.rng.random_bool(0.3);
        self.world.pass(3);
    }

    /// A lock is held up until it has lapsed.
    pub(super) fn lock_late(&mut self) {
        let (trader, asset) = (self.anyone(), self.pick(&ASSETS));
        let index = self.world.books().asset(asset).ledger.index() - 1;
        let sends = std::mem::replace(&mut self.world.homes[index].sends, false);
        self.lock(trader, asset, 5_000.0, LIFE_MIN);
        self.age();
        self.world.homes[index].sends = sends;
        self.world.pass_promptly(2);
    }

    pub(super) fn renew(&mut self) {
        let trader = self.anyone();
        let Some(Claim { lien, .. }) = self.account(trader).claims.choose(&mut self.rng).copied()
        else {
            return;
        };
        let extension = Action::Extend { lien, life: self.pick(&[LIFE_SHORT, LIFE_LONG]) };
        self.world.act_at_home(lien.ledger, vec![self.world.signed_by(trader, extension)]);
        self.world.pass(1);
    }
}
