//! The two ways an account is judged: for a breach, and more strictly for new risk.
//!
//! Upholds P2. Both read an account's holdings as staged. So new risk is checked only on a [`Staged`]
//! account, and whatever acts on an account goes by its [`Venue::current_standing`].

use wire::{Amount, LedgerId, Priced, Rate, Refusal, Usd};

use crate::Venue;
use crate::math::{mul_div_floor, worth_floor};
use crate::state::account::{Account, AccountId};
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::stake::Exposure;

/// An account as the test for a breach sees it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    pub exposure: Exposure,
    /// Cash, unrealised result and funding.
    pub balance: Usd,
    pub credit: Usd,
    /// The credit that lapsed claims would give.
    pub lapsed_credit: Usd,
    /// The cash from unconfirmed seizures on liens that may have expired.
    pub overdue: Usd,
    /// The part of `lapsed_credit` and `overdue` that is on links in a grace.
    pub excused: Usd,
    /// What seizing every claim would raise.
    pub fetch: Usd,
    /// The part of `fetch` that is on stale links.
    pub stale_fetch: Usd,
    /// How far `fetch` would fall if prices in doubt took their worse values.
    pub fetch_at_risk: Usd,
    pub has_lapsed: bool,
    /// The value of its positions and claims whose prices are in doubt. The account is given the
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

    /// Whether `equity` is below maintenance margin, however wrong the prices in doubt are.
    pub fn is_surely_short(&self, equity: Usd) -> bool {
        equity + self.unpriced < self.exposure.maintenance
    }

    /// What it owes beyond all its claims. If anything, the account is bankrupt.
    pub fn shortfall(&self) -> Usd {
        (-self.solvency()).max(Usd::ZERO)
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
pub(crate) struct Backing {
    credit: Usd,
    /// Cash, net of unrealised loss and of what is doubted in unconfirmed seizures.
    pub cash: Usd,
    /// `cash`, after any deficit's share is taken off.
    counted_cash: Usd,
    /// What would count as well if links were fresh and no collateral price were in doubt.
    withheld: Usd,
    stale_link: Option<LedgerId>,
}

impl Backing {
    pub fn available(&self) -> Usd {
        self.credit + self.counted_cash
    }
}

/// An account whose tallies have just been brought up to this block's bounds.
pub(crate) struct Staged {
    id: AccountId,
    pub exposure: Exposure,
}

impl Venue {
    #[inline]
    pub(crate) fn staged(&mut self, id: AccountId) -> Staged {
        self.restage(id);
        Staged { id, exposure: self.accounts[id].exposure(&self.listings) }
    }

    /// Judges an account for a breach, with its claims in the stages that they were last seen in.
    pub(crate) fn last_standing(&self, account: &Account) -> Standing {
        let exposure = account.position_exposure(&self.listings);
        let mut standing = Standing {
            exposure,
            balance: account.cash + exposure.funding + exposure.unrealised,
            unpriced: exposure.unpriced,
            ..Standing::default()
        };
        for holding in account.holdings.iter().filter(|holding| !holding.is_pending()) {
            let asset = &self.listings[holding.asset];
            let (ledger, live, lapsed) = (asset.terms.ledger, holding.live(), holding.lapsed());
            let (fetch, overdue) =
                (asset.fetch(live + lapsed), holding[Phase::Overdue].seized_value);
            standing.credit += asset.credit(live);
            standing.fetch += fetch;
            if lapsed > Amount::ZERO || overdue != Usd::ZERO {
                let lapsed_credit = asset.credit(lapsed);
                standing.has_lapsed |= lapsed > Amount::ZERO;
                standing.lapsed_credit += lapsed_credit;
                standing.overdue += overdue;
                if self.links.in_grace_on(ledger) {
                    standing.excused += lapsed_credit + overdue;
                }
            }
            if !self.links.bound(ledger).fresh {
                standing.stale_fetch += fetch;
            }
            if asset.pricing.in_doubt() {
                standing.unpriced += asset.unpriced(live + lapsed);
                standing.fetch_at_risk += asset.at_risk(live + lapsed, asset.terms.conversion_fee);
            }
        }
        standing
    }

    /// Restages the account, and judges it for a breach.
    pub(crate) fn current_standing(&mut self, id: AccountId) -> Standing {
        self.staged(id);
        self.last_standing(&self.accounts[id])
    }

    /// The equity that liquidation goes by.
    pub(crate) fn liquidation_equity(&self, standing: &Standing) -> Usd {
        standing.equity() + standing.excused
    }

    /// Judges `holdings` and `net_cash`. `engaged` says whether there are positions or orders.
    pub(crate) fn backing(&self, holdings: &[Holding], net_cash: Usd, engaged: bool) -> Backing {
        debug_assert!(holdings.iter().all(|holding| self.is_staged(holding)));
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
                let (mut low_credit, mut low_seized) = (credit, seized);
                if asset.pricing.in_doubt() {
                    let haircut = if engaged { asset.haircut() } else { Rate::ZERO };
                    low_credit = asset.credit_low(tally.claimed);
                    low_seized =
                        seized.min(worth_floor(tally.seized, asset.pricing.low(), haircut));
                    backing.withheld += credit + seized - low_credit - low_seized;
                }
                backing.credit += low_credit;
                backing.cash += low_seized;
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

    /// What is left of `backing` after `needed`. A refusal is retryable if waiting could cure it.
    pub(crate) fn cover(
        &self,
        account: &Account,
        backing: &Backing,
        needed: Usd,
    ) -> Result<Usd, Refusal> {
        let available = backing.available();
        if available >= needed {
            return Ok(available - needed);
        }
        let withheld = backing.withheld + account.position_exposure(&self.listings).at_risk;
        let stale_link = backing.stale_link.map(|ledger| Refusal::LinkStale { ledger });
        let cause = (available + withheld >= needed)
            .then(|| stale_link.or_else(|| self.doubt_in(account)))
            .flatten();
        Err(cause.unwrap_or(Refusal::MarginShort { needed, available }))
    }

    /// The refusal that names the first of an account's prices that is in doubt.
    pub(crate) fn doubt_in(&self, account: &Account) -> Option<Refusal> {
        let markets = account.positions().iter().map(|it| Priced::Market { market: it.market });
        let assets = account.holdings.iter().map(|it| Priced::Asset { asset: it.asset });
        markets.chain(assets).find_map(|of| self.listings.doubt_about(of))
    }

    /// Whether the claims of `holding` that are far enough from expiry back new risk now.
    pub(crate) fn backs_new_risk(&self, holding: &Holding) -> bool {
        let asset = &self.listings[holding.asset];
        !holding.is_pending()
            && !asset.pricing.is_missing()
            && self.links.backs_new_risk(asset.terms.ledger)
    }

    /// Refuses unless `account`, with `cash` and `exposure` in place of its own, has initial margin.
    pub(crate) fn check_new_risk(
        &self,
        account: &Staged,
        cash: Usd,
        exposure: &Exposure,
    ) -> Result<(), Refusal> {
        let account = &self.accounts[account.id];
        let backing = self.backing(&account.holdings, exposure.net_cash(cash), true);
        match self.cover(account, &backing, exposure.required()) {
            Err(Refusal::MarginShort { .. })
                if account.breached && !account.positions().is_empty() =>
            {
                Err(Refusal::InLiquidation)
            }
            verdict => verdict.map(drop),
        }
    }
}
