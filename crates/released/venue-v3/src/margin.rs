//! How an account is judged for new risk, which is more strictly than for a breach.
//!
//! Upholds P2. Both read an account's holdings as staged. So new risk is checked only on a [`Staged`]
//! account, and whatever acts on an account goes by its [`Venue::current_standing`].

use wire::{Change, Key, LedgerId, Priced, Rate, Refusal, Usd};

use crate::Venue;
use crate::math::worth_floor;
use crate::state::account::{Account, AccountId};
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::stake::Exposure;

/// An account as new risk, a release or a payout sees it.
#[derive(Default)]
pub struct Backing {
    pub credit: Usd,
    /// Cash, net of unrealised loss and of what is doubted in unconfirmed seizures.
    pub cash: Usd,
    /// `cash`, after any deficit's share is taken off.
    pub counted_cash: Usd,
    /// What would count as well if links were fresh and no collateral price were in doubt.
    pub withheld: Usd,
    pub stale_link: Option<LedgerId>,
    /// Whether some of `withheld` is cash that rests on others' prices in doubt.
    pub fund_in_doubt: bool,
}

impl Backing {
    pub fn available(&self) -> Usd {
        self.credit + self.counted_cash
    }
}

/// An account whose tallies have just been brought up to this block's bounds.
pub struct Staged {
    pub id: AccountId,
    pub exposure: Exposure,
}

impl Venue {
    #[inline]
    pub(crate) fn staged(&mut self, id: AccountId) -> Staged {
        self.restage(id);
        Staged { id, exposure: self.accounts[id].exposure(&self.listings) }
    }

    /// Judges an owner's `holdings` and `net_cash`. `engaged` says whether there are positions or orders.
    pub(crate) fn backing(
        &self,
        owner: &Key,
        holdings: &[Holding],
        net_cash: Usd,
        engaged: bool,
    ) -> Backing {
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
                    low_credit = asset.credit_low(asset.held_before_fall(owner, tally.claimed));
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
                    backing.withheld += self.aged_unheard(holding);
                }
            }
        }
        backing.counted_cash = self.cash_share().of(backing.cash);
        if backing.counted_cash < backing.cash {
            self.explain_share(&mut backing);
        }
        backing
    }

    /// The credit of the claims on a stale link that are past backing new risk. Its silence may be
    /// all that has aged them, or may hide their extensions.
    fn aged_unheard(&self, holding: &Holding) -> Usd {
        let asset = &self.listings[holding.asset];
        if !self.version.has(Change::TrueCauses)
            || self.links.bound(asset.terms.ledger).is_retired()
        {
            return Usd::ZERO;
        }
        let [_, later @ ..] = holding.tallies();
        later.iter().map(|tally| asset.credit(tally.claimed + tally.seized)).sum()
    }

    /// Notes how much of the cash that a deficit takes off could come back, and what that waits for.
    #[cold]
    fn explain_share(&self, backing: &mut Backing) {
        let (stale, at_best) = match self.version.has(Change::TrueCauses) {
            true => (self.stale_link_in_fund(), self.fund.reckoning.best_share().of(backing.cash)),
            false => (self.links.first_stale(), backing.cash),
        };
        backing.fund_in_doubt = self.cash_share().has_doubt;
        if at_best > backing.counted_cash && (stale.is_some() || backing.fund_in_doubt) {
            backing.withheld += at_best - backing.counted_cash;
            backing.stale_link = backing.stale_link.or(stale);
        }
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
        let in_fund = || backing.fund_in_doubt.then(|| self.doubt_in_fund());
        let cause = (available + withheld >= needed)
            .then(|| stale_link.or_else(|| self.doubt_in(account)).or_else(in_fund))
            .flatten();
        Err(cause.unwrap_or(Refusal::MarginShort { needed, available }))
    }

    /// The refusal that names the first of an account's prices that is in doubt.
    pub(crate) fn doubt_in(&self, account: &Account) -> Option<Refusal> {
        let markets = account.positions().iter().map(|it| Priced::Market { market: it.market });
        let assets = account.holdings.iter().map(|it| Priced::Asset { asset: it.asset });
        markets.chain(assets).find_map(|of| self.listings.doubt_about(of))
    }

    /// A link that has just gone stale, and that an account's claims or its cash may rest on.
    pub(crate) fn briefly_stale_link(&self, id: AccountId) -> Option<LedgerId> {
        let own = self.accounts[id].holdings.iter().map(|it| self.listings[it.asset].terms.ledger);
        let has_cash = self.cash_share().of(self.accounts[id].cash) < self.accounts[id].cash;
        let in_fund = self.stale_link_in_fund().filter(|_| has_cash);
        own.chain(in_fund).find(|it| self.links.is_briefly_stale(*it))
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
        let backing = self.backing(&account.key, &account.holdings, exposure.net_cash(cash), true);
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
