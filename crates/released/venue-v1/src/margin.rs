//! The two ways an account is judged: for a breach, and more strictly for new risk.
//!
//! Upholds P2. Both read an account's holdings as staged, so callers [`Venue::restage`] it first.

use wire::{Amount, LedgerId, Refusal, Usd};

use crate::Venue;
use crate::account::{Account, AccountId};
use crate::collateral::holding::Holding;
use crate::links::Phase;
use crate::math::mul_div_floor;
use crate::stake::Exposure;

/// An account as the test for a breach sees it.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub exposure: Exposure,
    /// Cash, unrealised result and funding.
    pub balance: Usd,
    pub credit: Usd,
    /// The credit that lapsed claims would give.
    pub lapsed_credit: Usd,
    /// The cash from unconfirmed seizures on liens that may have expired.
    pub overdue: Usd,
    /// What seizing every claim would raise.
    pub fetch: Usd,
    /// The part of `fetch` that is on stale links.
    pub stale_fetch: Usd,
    pub has_lapsed: bool,
    /// The value of its positions and claims whose prices are too old. The account is given the
    /// benefit of that much doubt and no more, so that dust cannot put off a liquidation.
    pub unpriced: Usd,
}

impl Standing {
    pub fn equity(&self) -> Usd {
        self.credit + self.balance - self.overdue
    }

    /// Equity, with lapsed claims and every unconfirmed seizure counted.
    pub fn lenient_equity(&self) -> Usd {
        self.credit + self.lapsed_credit + self.balance
    }

    pub fn in_breach(&self) -> bool {
        self.equity() < self.exposure.maintenance
    }

    pub fn is_priced(&self) -> bool {
        self.unpriced == Usd::ZERO
    }

    /// Whether `equity` is below maintenance margin, however wrong the old prices are.
    pub fn is_surely_short(&self, equity: Usd) -> bool {
        equity + self.unpriced < self.exposure.maintenance
    }

    /// What it surely owes beyond all its claims. If anything, the account is bankrupt.
    pub fn shortfall(&self) -> Usd {
        (-self.solvency() - self.unpriced).max(Usd::ZERO)
    }

    pub fn owes(&self) -> Usd {
        (-self.balance).max(Usd::ZERO)
    }

    /// What would be left if every claim were seized.
    pub fn solvency(&self) -> Usd {
        self.fetch + self.balance
    }

    /// The share of its solvency that stands behind `notional` of its positions.
    pub fn solvency_behind(&self, notional: Usd) -> Usd {
        Usd(mul_div_floor(self.solvency().0, notional.0, self.exposure.notional.0))
    }
}

/// An account as new risk, a release or a payout sees it.
#[derive(Default)]
pub struct Backing {
    credit: Usd,
    /// Cash, net of unrealised loss and of what is doubted in unconfirmed seizures.
    pub cash: Usd,
    /// `cash`, after any deficit's share is taken off.
    counted_cash: Usd,
    /// What would count as well if links and prices were fresh.
    withheld: Usd,
    stale_link: Option<LedgerId>,
}

impl Backing {
    pub fn available(&self) -> Usd {
        self.credit + self.counted_cash
    }

    /// What is left after `needed`. A refusal is retryable if waiting could cure it.
    pub fn cover(&self, needed: Usd) -> Result<Usd, Refusal> {
        let available = self.available();
        if available >= needed {
            Ok(available - needed)
        } else if available + self.withheld < needed {
            Err(Refusal::MarginShort { needed, available })
        } else {
            Err(self
                .stale_link
                .map_or(Refusal::PricesStale, |ledger| Refusal::LinkStale { ledger }))
        }
    }
}

impl Venue {
    pub(crate) fn standing(&self, account: &Account) -> Standing {
        let exposure = account.position_exposure(&self.listings);
        let mut standing = Standing {
            exposure,
            balance: account.cash + exposure.funding + exposure.unrealised,
            unpriced: exposure.unpriced,
            ..Standing::default()
        };
        for holding in account.holdings.iter().filter(|holding| !holding.is_pending()) {
            let asset = &self.listings[holding.asset];
            let (live, lapsed) = (holding.live(), holding.lapsed());
            let fetch = asset.fetch(live + lapsed);
            standing.credit += asset.credit(live);
            standing.lapsed_credit += asset.credit(lapsed);
            standing.overdue += holding[Phase::Overdue].seized_value;
            standing.fetch += fetch;
            if !self.links.bound(asset.terms.ledger).fresh {
                standing.stale_fetch += fetch;
            }
            standing.has_lapsed |= lapsed > Amount::ZERO;
            standing.unpriced += asset.unpriced(live + lapsed);
        }
        standing
    }

    /// Restages the account, and judges it for a breach.
    pub(crate) fn current_standing(&mut self, id: AccountId) -> Standing {
        self.restage(id);
        self.accounts[id].exposure(&self.listings);
        self.standing(&self.accounts[id])
    }

    /// The equity that liquidation goes by.
    pub(crate) fn liquidation_equity(&self, standing: &Standing) -> Usd {
        if self.links.in_grace() { standing.lenient_equity() } else { standing.equity() }
    }

    /// Judges `holdings` and `net_cash`. `engaged` says whether there are positions or orders.
    pub(crate) fn backing(&self, holdings: &[Holding], net_cash: Usd, engaged: bool) -> Backing {
        let mut backing = Backing { cash: net_cash, ..Backing::default() };
        for holding in holdings {
            let (asset, tally) = (&self.listings[holding.asset], &holding[Phase::Backing]);
            let credit = asset.credit(tally.claimed);
            let seized = match engaged {
                true => asset.credit(tally.seized).min(tally.seized_value),
                false => tally.seized_value,
            };
            backing.cash -= holding.seized_value();
            if self.backs_new_risk(holding) {
                backing.credit += credit;
                backing.cash += seized;
            } else {
                backing.withheld += credit + seized;
                if !self.links.bound(asset.terms.ledger).fresh {
                    backing.stale_link = Some(asset.terms.ledger);
                }
            }
        }
        backing.counted_cash = self.fund.reckoning.share_floor(backing.cash);
        if backing.counted_cash < backing.cash
            && let Some(stale) = self.links.first_stale()
        {
            backing.withheld += backing.cash - backing.counted_cash;
            backing.stale_link.get_or_insert(stale);
        }
        backing
    }

    /// Whether the claims of `holding` that are far enough from expiry back new risk now.
    pub(crate) fn backs_new_risk(&self, holding: &Holding) -> bool {
        let asset = &self.listings[holding.asset];
        !holding.is_pending() && asset.feed.fresh && self.links.backs_new_risk(asset.terms.ledger)
    }

    /// Refuses unless `account`, with `cash` and `exposure` in place of its own, has initial margin.
    pub(crate) fn check_new_risk(
        &self,
        account: &Account,
        cash: Usd,
        exposure: &Exposure,
    ) -> Result<(), Refusal> {
        if exposure.unpriced > Usd::ZERO {
            return Err(Refusal::PricesStale);
        }
        let backing = self.backing(&account.holdings, exposure.net_cash(cash), true);
        match backing.cover(exposure.required()) {
            Err(Refusal::MarginShort { .. })
                if account.breached && !account.positions().is_empty() =>
            {
                Err(Refusal::InLiquidation)
            }
            verdict => verdict.map(drop),
        }
    }
}
