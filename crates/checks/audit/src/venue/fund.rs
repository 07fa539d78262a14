//! The fund's value, worked out from the other end: all that the venue holds and could seize, less
//! all that it owes its traders. That takes a look at every account, so payouts are sampled.

use wire::*;

use super::Venue;
use super::account::{Book, EMPTY, Held};
use super::cash::Asked;
use super::margin::Scene;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// Payouts are valued at most once in this many microseconds for each account that there is.
const MICROS_PER_ACCOUNT: u64 = 50;

pub struct Valuation {
    /// The pool and the seizures in flight, without what is held for owners.
    pub held: Wide,
    /// The sum of the traders' positive balances.
    pub gains: Wide,
    pub value: Wide,
    /// How far the venue's rounding may put its figures from these.
    pub rounding: Wide,
}

impl Valuation {
    pub fn deficit(&self) -> Wide {
        (-self.value).max(ZERO)
    }

    /// What `cash` is paid as, with the venue's rounding all one way (`1`) or the other (`-1`).
    fn share(&self, cash: Wide, lean: i128) -> Wide {
        let error = self.rounding * Wide(lean);
        let (held, deficit) = ((self.held + error).max(ZERO), (-self.value - error).max(ZERO));
        if deficit == ZERO { cash } else { cash.share(held, held + deficit) }
    }
}

impl Venue {
    /// The fund's value if every debt could be paid, which needs no look at the accounts.
    pub(super) fn fund_ceiling(&self) -> Wide {
        let worth = |(asset, _)| {
            (self.own_units(asset) + self.held_for_fund(asset)).times(self.world.scene.price(asset))
        };
        let (held, fund): (Wide, _) = (self.stocks.iter().map(worth).sum(), self.book(Key::FUND));
        let balance = self.world.now().standing(fund).balance() + self.most_beyond_marks(fund);
        balance + held - self.booked + self.funding_dust
    }

    /// Counting only what is on the ledgers whose bounds are `trusted`.
    pub(super) fn value_fund(&self, trusted: fn(Bound) -> bool) -> Valuation {
        self.value_fund_under(&self.world.scene, trusted)
    }

    /// The same with other prices for the assets.
    fn value_fund_under(&self, scene: &Scene, trusted: fn(Bound) -> bool) -> Valuation {
        let counts = |asset| self.world.home(asset).is_some_and(|home| trusted(scene.bound(home)));
        let worth = |asset, amount| if counts(asset) { scene.worth(asset, amount) } else { ZERO };
        let fetches = |it: &Held| match scene.bound(it.lien.ledger).upper {
            Some(_) if counts(it.asset) => self.world.fetches_under(scene, it.asset, it.amount),
            _ => ZERO,
        };
        let pools = self.stocks.iter().map(|(asset, it)| worth(asset, Amount(it.pool.0 as u64)));
        let (mut held, mut owed, mut gains): (Wide, _, _) = (pools.sum(), ZERO, ZERO);
        for (asset, _) in self.stocks.iter() {
            let for_owners = self.held.total(asset) - self.held_for_fund(asset);
            held -= worth(asset, Amount(for_owners.0 as u64));
        }
        for (account, book) in &self.accounts {
            held += book.seizures.iter().map(|(it, _)| worth(it.asset, it.amount)).sum();
            if *account != Key::FUND {
                let seizable: Wide = book.claims.iter().map(fetches).sum();
                let balance = self.world.now().standing(book).balance();
                owed += balance.max(-seizable);
                gains += balance.max(ZERO);
            }
        }
        let rounding = self.accounts.values().map(Book::rounding).sum::<Wide>();
        let rounding = rounding + self.funding_dust + Wide(self.stocks.iter().count() as i128);
        Valuation { held, gains, value: held - owed, rounding }
    }

    pub(super) fn value_fund_on_fresh_links(&self) -> Valuation {
        self.value_fund(|bound| bound.fresh)
    }

    /// With stale links lost and, from version 3, the other assets in doubt at their worse values.
    pub(super) fn value_fund_at_worst(&self) -> Valuation {
        match self.is_v3() {
            true => self.value_fund_under(&self.all_worse_for(&EMPTY), |bound| bound.fresh),
            false => self.value_fund_on_fresh_links(),
        }
    }

    /// Values it at its worst, and puts off the next sample.
    pub(super) fn sample_fund(&mut self) -> Valuation {
        let pause = Span(MICROS_PER_ACCOUNT * self.accounts.len() as u64);
        self.next_valuation = self.now.stamp.after(pause);
        self.value_fund_at_worst()
    }

    /// The venue may overstate a deficit while a link is stale.
    pub(super) fn is_deficit_exact(&self) -> bool {
        self.world.scene.bounds.iter().skip(1).all(|bound| bound.fresh)
    }

    /// Checks a payout that has not been booked yet: it is cut by its share of any deficit, by no
    /// more than its owner accepts, and a draw leaves the fund at or above zero.
    pub(super) fn check_cut(&mut self, asked: &Asked, payout: &Payout, out: &mut Findings) {
        let (id, whole, paid) = (payout.id, wide(asked.value), wide(payout.value));
        // What is too little to buy a millionth of the asset goes to the fund as well.
        let dust = self.world.scene.worth(payout.asset, Amount(1)) + Wide(2);
        let accepted = whole.times(ONE - wide(asked.cut_max));
        let least = |least: Wide, out: &mut Findings| {
            let fair = paid + dust >= least;
            require!(out, fair, Overcharged, "payout {id} pays ${paid}, and ${least} was due");
        };
        least(accepted, out);
        let is_draw = asked.account == Key::FUND;
        if !is_draw && self.now.stamp < self.next_valuation {
            return;
        }
        let repaid = !is_draw || self.write_downs.given.is_empty();
        require!(out, repaid, UnbackedPayout, "draw {id} came before a write-down was repaid");
        let fund = self.sample_fund();
        let most = if is_draw { fund.value + fund.rounding } else { fund.share(whole, 1) };
        require!(
            out,
            paid <= most,
            UnbackedPayout,
            "payout {id} pays ${paid}, and with the fund worth ${} the most is ${most}",
            fund.value
        );
        if self.is_deficit_exact() && !(self.is_v3() && self.has_any_doubt()) {
            least(fund.share(whole, -1), out);
        }
    }
}
