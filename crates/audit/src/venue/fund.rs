//! The fund's value, worked out from the other end: all that the venue holds and could seize, less
//! all that it owes its traders. That takes a look at every account, so payouts are sampled.

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::cash::Asked;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// Payouts are valued at most once in this many microseconds for each account that there is.
const MICROS_PER_ACCOUNT: u64 = 50;

pub struct Valuation {
    /// The pool and the seizures in flight.
    held: Wide,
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
    /// The units of an asset in the proven pool, and being seized.
    pub(super) fn held(&self, asset: AssetId) -> Wide {
        self.proven_pool(asset) + self.seizing.get(&asset).copied().unwrap_or(ZERO)
    }

    /// The fund's value if every debt could be paid, which needs no look at the accounts.
    pub(super) fn fund_ceiling(&self) -> Wide {
        let worth = |(asset, units): (&AssetId, &Wide)| units.times(self.world.scene.price(*asset));
        let held: Wide = self.pool.iter().chain(&self.seizing).map(worth).sum();
        self.world.now().standing(self.book(Key::FUND)).balance() + held - self.booked
    }

    /// Counting only what is on the ledgers whose bounds are `trusted`.
    pub(super) fn value_fund(&self, trusted: fn(Bound) -> bool) -> Valuation {
        let scene = &self.world.scene;
        let counts = |asset| self.world.home(asset).is_some_and(|home| trusted(scene.bound(home)));
        let worth = |asset, amount| if counts(asset) { scene.worth(asset, amount) } else { ZERO };
        let fetches = |it: &Held| match scene.bound(it.lien.ledger).upper {
            Some(_) if counts(it.asset) => self.world.fetches(it.asset, it.amount),
            _ => ZERO,
        };
        let pools = self.pool.iter().map(|(asset, units)| worth(*asset, Amount(units.0 as u64)));
        let (mut held, mut owed): (Wide, _) = (pools.sum(), ZERO);
        for (account, book) in &self.accounts {
            held += book.seizures.iter().map(|(it, _)| worth(it.asset, it.amount)).sum();
            if *account != Key::FUND {
                let seizable: Wide = book.claims.iter().map(fetches).sum();
                owed += self.world.now().standing(book).balance().max(-seizable);
            }
        }
        let rounding = self.accounts.values().map(Book::rounding).sum::<Wide>();
        Valuation { held, value: held - owed, rounding: rounding + Wide(self.pool.len() as i128) }
    }

    pub(super) fn value_fund_on_fresh_links(&self) -> Valuation {
        self.value_fund(|bound| bound.fresh)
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
        let pause = Span(MICROS_PER_ACCOUNT * self.accounts.len() as u64);
        self.next_valuation = self.now.stamp.after(pause);
        let fund = self.value_fund_on_fresh_links();
        let most = if is_draw { fund.value + fund.rounding } else { fund.share(whole, 1) };
        require!(
            out,
            paid <= most,
            UnbackedPayout,
            "payout {id} pays ${paid}, and with the fund worth ${} the most is ${most}",
            fund.value
        );
        if self.is_deficit_exact() {
            least(fund.share(whole, -1), out);
        }
    }
}
