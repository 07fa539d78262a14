//! How an account is judged for new risk, which is more strictly than for a breach.
//!
//! Upholds P2. Both read an account's holdings as staged. So new risk is checked only on a [`Staged`]
//! account, and whatever acts on an account goes by its [`AccountMut::current_standing`].

use std::ops::Deref;

use wire::{LedgerId, Priced, Rate, Refusal, Usd};

use crate::math::worth_floor;
use crate::parts::Treasury;
use crate::scopes::{AccountMut, AccountRef};
use crate::state::account::Account;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::stake::Exposure;

/// What is available to an account that may add no risk. No gain from a fill can make it up.
const BARRED: Usd = Usd(-1 << 100);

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
    /// Whether some of `withheld` is cash that rests on others' prices in doubt.
    fund_in_doubt: bool,
    /// Whether some of it was seized without a price.
    awaits_report: bool,
}

impl Backing {
    pub fn available(&self) -> Usd {
        self.credit + self.counted_cash
    }
}

/// An account whose tallies have just been brought up to this block's bounds.
pub(crate) struct Staged<'a>(AccountRef<'a>);

impl<'a> Deref for Staged<'a> {
    type Target = AccountRef<'a>;

    #[inline]
    fn deref(&self) -> &AccountRef<'a> {
        &self.0
    }
}

impl AccountMut<'_> {
    /// Stages the account in place, so that judging it again in this block costs little.
    #[inline]
    pub(crate) fn staged(&mut self) -> Staged<'_> {
        self.stage();
        Staged(self.read())
    }

    #[inline]
    pub(crate) fn stage(&mut self) {
        self.restage();
        self.account.remember_exposure(&self.shared.listings);
    }
}

impl AccountRef<'_> {
    /// Lets `judge` see the account staged, and changes nothing. It is copied only if it needs restaging.
    #[inline(always)]
    pub(crate) fn with_staged<T>(&self, judge: impl FnOnce(Staged) -> T) -> T {
        let copy = (!self.are_staged(&self.account.holdings)).then(|| self.restaged());
        judge(Staged(AccountRef { account: copy.as_deref().unwrap_or(self.account), ..*self }))
    }

    #[cold]
    fn restaged(&self) -> Box<Account> {
        let mut account = Box::new(self.account.clone());
        self.restage_holdings(&mut account.holdings);
        account
    }

    /// Judges it with these `holdings` and `net_cash`. `engaged` says whether there are positions or orders.
    pub(crate) fn backing(
        &self,
        treasury: &Treasury,
        holdings: &[Holding],
        net_cash: Usd,
        engaged: bool,
    ) -> Backing {
        debug_assert!(self.are_staged(holdings));
        let mut backing = Backing { cash: net_cash, ..Backing::default() };
        for holding in holdings {
            let (asset, tally) = (self.asset(holding), &holding[Phase::Backing]);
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
                    low_credit = asset.credit_low(self.held_before_fall(asset, tally.claimed));
                    low_seized =
                        seized.min(worth_floor(tally.seized, asset.pricing.low(), haircut));
                    backing.withheld += credit + seized - low_credit - low_seized;
                }
                backing.credit += low_credit;
                backing.cash += low_seized;
            } else {
                backing.withheld += credit + seized;
                if !self.shared.links[asset.terms.ledger].is_fresh() {
                    backing.stale_link = Some(asset.terms.ledger);
                    backing.withheld += self.aged_unheard(holding);
                }
            }
        }
        if self.may_have_provisional_cash() {
            let provisional = self.provisional_cash_beyond(|it| self.doubtful_cash(it));
            backing.cash -= provisional;
            backing.withheld += provisional;
            backing.awaits_report = self.provisional_sales().any(|(_, it)| it.raised > Usd::ZERO);
        }
        backing.counted_cash = treasury.cash_share().of(backing.cash);
        if backing.counted_cash < backing.cash {
            self.explain_share(treasury, &mut backing);
        }
        backing
    }

    /// The same after a withdrawal, which earlier locks under a [short reserve](crate::reserves) may not back.
    pub(crate) fn backing_left(
        &self,
        treasury: &Treasury,
        holdings: &[Holding],
        net_cash: Usd,
        engaged: bool,
    ) -> Backing {
        let mut backing = self.backing(treasury, holdings, net_cash, engaged);
        for holding in holdings.iter().filter(|it| self.loses_whole_price(it)) {
            let (asset, claimed) = (self.asset(holding), holding[Phase::Backing].claimed);
            if self.backs_new_risk(holding) {
                let credit = asset.credit_low(self.held_before_fall(asset, claimed));
                backing.credit -= credit;
                backing.withheld += credit;
            }
        }
        backing
    }

    /// The cash from the unconfirmed seizures of `holding` whose liens back no new risk.
    pub(crate) fn doubtful_cash(&self, holding: &Holding) -> Usd {
        match self.backs_new_risk(holding) {
            true => holding.seized_value() - holding[Phase::Backing].seized_value,
            false => holding.seized_value(),
        }
    }

    /// The credit of the claims on a stale link that are past backing new risk. Its silence may be
    /// all that has aged them, or may hide their extensions.
    fn aged_unheard(&self, holding: &Holding) -> Usd {
        let asset = self.asset(holding);
        if self.shared.links.bound(asset.terms.ledger).is_retired() {
            return Usd::ZERO;
        }
        let [_, later @ ..] = holding.tallies();
        later.iter().map(|tally| asset.credit(tally.claimed + tally.seized)).sum()
    }

    /// Notes how much of the cash that a deficit takes off could come back, and what that waits for.
    #[cold]
    fn explain_share(&self, treasury: &Treasury, backing: &mut Backing) {
        let (stale, at_best) = (
            treasury.stale_link_in_fund(self.shared),
            treasury.fund.reckoning.best_share().of(backing.cash),
        );
        backing.fund_in_doubt = treasury.cash_share().has_doubt;
        if at_best > backing.counted_cash && (stale.is_some() || backing.fund_in_doubt) {
            backing.withheld += at_best - backing.counted_cash;
            backing.stale_link = backing.stale_link.or(stale);
        }
    }

    /// What is left of `backing` after `needed`. A refusal is retryable if waiting could cure it.
    pub(crate) fn cover(
        &self,
        treasury: &Treasury,
        backing: &Backing,
        needed: Usd,
    ) -> Result<Usd, Refusal> {
        let available = backing.available();
        if available >= needed {
            return Ok(available - needed);
        }
        let withheld =
            backing.withheld + self.account.position_exposure(&self.shared.listings).at_risk;
        let stale_link = backing.stale_link.map(|ledger| Refusal::LinkStale { ledger });
        let in_fund = || backing.fund_in_doubt.then(|| treasury.doubt_in_fund(self.shared));
        let unpriced = backing.awaits_report.then_some(Refusal::PricesStale);
        let cause = (available + withheld >= needed)
            .then(|| stale_link.or_else(|| self.first_doubt()).or_else(in_fund).or(unpriced))
            .flatten();
        Err(cause.unwrap_or(Refusal::MarginShort { needed, available }))
    }

    /// The refusal that names the first of its prices that is in doubt.
    pub(crate) fn first_doubt(&self) -> Option<Refusal> {
        let markets =
            self.account.positions().iter().map(|it| Priced::Market { market: it.market });
        let assets = self.account.holdings.iter().map(|it| it.asset);
        let assets = assets.chain(self.provisional_sales().map(|(asset, _)| asset));
        let assets = assets.map(|asset| Priced::Asset { asset });
        markets.chain(assets).find_map(|of| self.shared.listings.doubt_about(of))
    }

    /// A link that has just gone stale, and that its claims or its cash may rest on.
    pub(crate) fn briefly_stale_link(&self, treasury: &Treasury) -> Option<LedgerId> {
        let own = self.account.holdings.iter().map(|it| self.asset(it).terms.ledger);
        let has_cash = treasury.cash_share().of(self.account.cash) < self.account.cash;
        let in_fund = treasury.stale_link_in_fund(self.shared).filter(|_| has_cash);
        own.chain(in_fund).find(|it| self.shared.links[*it].is_briefly_stale)
    }

    /// Whether the claims of `holding` that are far enough from expiry back new risk now.
    pub(crate) fn backs_new_risk(&self, holding: &Holding) -> bool {
        let asset = self.asset(holding);
        !holding.is_pending() && !asset.pricing.is_missing() && self.link(holding).backs_new_risk
    }
}

impl Staged<'_> {
    /// What backs its new risk, given its `exposure`.
    #[inline]
    pub(crate) fn available(&self, treasury: &Treasury, exposure: &Exposure) -> Usd {
        self.available_with(treasury, exposure.net_cash(self.account.cash))
    }

    /// The same, given its cash net of funding and unrealised loss.
    #[inline]
    pub(crate) fn available_with(&self, treasury: &Treasury, net_cash: Usd) -> Usd {
        if self.unbacked_asset().is_some() {
            return BARRED;
        }
        let general = || self.backing(treasury, &self.account.holdings, net_cash, true).available();
        let Some(credit) = self.plain_credit() else { return general() };
        let available = credit + treasury.cash_share().of(net_cash);
        debug_assert_eq!(available, general());
        available
    }

    /// The credit of its claims, if all back new risk at sure prices and no seizure is unconfirmed.
    #[inline(always)]
    fn plain_credit(&self) -> Option<Usd> {
        let (mut credit, mut is_plain) = (Usd::ZERO, !self.may_have_provisional_cash());
        for holding in self.account.holdings.iter() {
            let (asset, tally) = (self.asset(holding), &holding[Phase::Backing]);
            is_plain &= (tally.seized_value == Usd::ZERO)
                & !(holding.is_ageing() | holding.is_pending() | asset.pricing.in_doubt())
                & self.link(holding).backs_new_risk;
            credit += asset.credit(tally.claimed);
        }
        is_plain.then_some(credit)
    }

    /// Refuses unless the account may add the risk that leaves it with `cash` and `exposure`.
    pub(crate) fn check_new_risk(
        &self,
        treasury: &Treasury,
        cash: Usd,
        exposure: &Exposure,
    ) -> Result<(), Refusal> {
        self.check_initial_margin(treasury, cash, exposure)?;
        let doubt = |asset| self.shared.listings.doubt_about(Priced::Asset { asset });
        self.unbacked_asset().map_or(Ok(()), |it| Err(doubt(it).expect("its reserve is short")))
    }

    /// Refuses unless the account, with `cash` and `exposure` in place of its own, has initial margin.
    pub(crate) fn check_initial_margin(
        &self,
        treasury: &Treasury,
        cash: Usd,
        exposure: &Exposure,
    ) -> Result<(), Refusal> {
        let account = self.account;
        let backing = self.backing(treasury, &account.holdings, exposure.net_cash(cash), true);
        match self.cover(treasury, &backing, exposure.required()) {
            Err(Refusal::MarginShort { .. })
                if account.breached && !account.positions().is_empty() =>
            {
                Err(Refusal::InLiquidation)
            }
            verdict => verdict.map(drop),
        }
    }
}
