//! The insurance fund's value, and the deficit that everyone's gains share.
//!
//! Debts beyond what can be seized are a running total, exact at every block. What more would be
//! lost with the stale links, or with the collateral prices in doubt, depends on every account that
//! has such claims. So a survey goes round them, and the most that prices could have added since it
//! passed is counted as lost too. That estimate never exceeds what those claims could lose, so a
//! small ledger or asset has a small effect.
//!
//! During a sweep, positions are valued at the anchors.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    ASSETS_MAX, Amount, AssetId, LedgerId, MICRO, MarketId, Priced, Rate, Refusal, Span, Usd,
};

use crate::math::{mul_div_ceil, mul_div_floor, share_floor};
use crate::parts::{Shared, Traders, Treasury};
use crate::scopes::{AccountMut, AccountRef, Custody};
use crate::standing::Standing;
use crate::state::WARM_BATCH;
use crate::state::account::{Account, AccountId, BadDebt, FUND};
use crate::state::collections::Sorted;
use crate::state::listings::AssetState;
use crate::state::totals::AssetTotals;

/// Until the operators change it, the fund may put half its value at risk in all markets together.
const TOTAL_CAP: Rate = Rate(500_000);
/// Payouts go on, and are cut, while prices in doubt add no more than this share of the pools to the deficit.
const DOUBT_TOLERATED: Rate = Rate(10_000);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fund {
    /// Pool funding + seizures confirmed or in flight − payouts, which all balances sum to.
    pub booked: Usd,
    /// The share of its value that it may put at risk in all markets in one interval.
    pub total_cap: Rate,
    pub survey: Survey,
    pub reckoning: Reckoning,
    /// Deposits of assets that their ledger listed before the venue did.
    unlisted: Sorted<(LedgerId, AssetId), Amount>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Survey {
    aim: Aim,
    next: AccountId,
    /// The most that prices have added to debts since this round began.
    this_round: Usd,
    /// The same since the last whole round began, if there has been one with this aim.
    last_round: Option<Usd>,
}

/// The claims that a survey is about.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Aim {
    /// A bit for each stale link that has claims, or has had since it went stale.
    ledgers: u64,
    /// The same for any price in doubt.
    prices: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reckoning {
    pub value: Usd,
    /// The value with stale links counted as nothing.
    cautious: Usd,
    /// What more prices in doubt could cost it, through its positions, the pools and debtors' claims.
    unpriced: Usd,
    /// The pools and the seizures in flight.
    pub pooled: Usd,
    /// The part of them on fresh links, at the worse values.
    held: Usd,
    /// The first market of the fund's own positions whose price is in doubt.
    mark_in_doubt: Option<MarketId>,
}

/// What positive cash counts for: `held` ÷ (`held` + `deficit`).
pub(crate) struct Share {
    held: Usd,
    deficit: Usd,
    /// Whether prices in doubt add to the deficit.
    pub has_doubt: bool,
}

/// A reckoning that has just been made. Only this says what may leave the fund or the pools.
pub(crate) struct Reckoned {
    reckoning: Reckoning,
    /// What the owners of provisional seizures would be charged at the prices in force. The value
    /// leaves it out, so this much of a deficit may not be real.
    pub(super) uncharged: Usd,
    /// The part of that on fresh links.
    uncharged_fresh: Usd,
}

/// How many accounts a round may visit in a block that comes `elapsed` after the last. Going by
/// time keeps a round's share of the thread the same however many blocks there are.
pub(crate) fn round_pace(elapsed: Span) -> u64 {
    (elapsed.0 / 4).clamp(64, 2_048)
}

impl Default for Fund {
    fn default() -> Self {
        Self {
            booked: Usd::ZERO,
            total_cap: TOTAL_CAP,
            survey: Survey::default(),
            reckoning: Reckoning::default(),
            unlisted: Sorted::default(),
        }
    }
}

impl Fund {
    pub fn keep_unlisted(&mut self, ledger: LedgerId, asset: AssetId, amount: Amount) {
        if asset.index() < ASSETS_MAX {
            let total = self.unlisted.entry((ledger, asset)).or_default();
            *total = Amount(total.0.saturating_add(amount.0));
        }
    }

    pub fn take_unlisted(&mut self, ledger: LedgerId, asset: AssetId) -> Option<Amount> {
        self.unlisted.remove(&(ledger, asset))
    }
}

impl Survey {
    fn is_needed(&self) -> bool {
        self.aim != Aim::default()
    }

    /// Whether the debts that rest on stale links or on prices in doubt are not known yet.
    pub fn is_blind(&self) -> bool {
        self.is_needed() && self.last_round.is_none()
    }

    pub fn restart(&mut self) {
        *self = Self { aim: self.aim, ..Self::default() };
    }

    /// Allows for debts having grown by up to `most`.
    pub fn drift(&mut self, most: Usd) {
        if self.is_needed() {
            self.this_round += most;
            self.last_round = self.last_round.map(|drift| drift + most);
        }
    }
}

impl Reckoning {
    pub fn deficit(&self) -> Usd {
        (-self.cautious).max(Usd::ZERO)
    }

    fn worst_deficit(&self) -> Usd {
        (self.unpriced - self.cautious).max(Usd::ZERO)
    }

    /// With stale links lost.
    pub fn share(&self) -> Share {
        Share { held: self.held, deficit: self.deficit(), has_doubt: false }
    }

    /// With stale links lost, and the other prices in doubt at their worse values.
    fn worst_share(&self) -> Share {
        let deficit = self.worst_deficit();
        Share { held: self.held, deficit, has_doubt: deficit > self.deficit() }
    }

    /// With every link back, and every price as it was.
    pub fn best_share(&self) -> Share {
        Share { held: self.pooled, deficit: (-self.value).max(Usd::ZERO), has_doubt: false }
    }
}

impl Share {
    /// What `cash` counts for. A debt always counts in full.
    pub fn of(&self, cash: Usd) -> Usd {
        if cash <= Usd::ZERO || self.deficit == Usd::ZERO {
            return cash;
        }
        Usd(mul_div_floor(cash.0, self.held.0, (self.held + self.deficit).0))
    }

    /// Whether all cash counts in full.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.deficit == Usd::ZERO
    }

    /// The share of a payout that would be cut.
    pub fn cut_ceil(&self) -> Rate {
        Rate(mul_div_ceil(self.deficit.0, MICRO, (self.held + self.deficit).0.max(1)) as i64)
    }
}

impl Deref for Reckoned {
    type Target = Reckoning;

    fn deref(&self) -> &Reckoning {
        &self.reckoning
    }
}

impl Reckoned {
    /// The most that could be drawn from the fund.
    pub fn drawable(&self) -> Usd {
        (self.cautious - self.unpriced).max(Usd::ZERO)
    }

    /// Whether the deficit is the same even if the prices in doubt take their worse values.
    fn is_priced(&self) -> bool {
        self.deficit_in_doubt() == Usd::ZERO
    }

    pub fn doubt_adds_little(&self) -> bool {
        self.deficit_in_doubt() <= share_floor(self.pooled, DOUBT_TOLERATED)
    }

    /// The part of the worst deficit that may end with the doubts.
    fn deficit_in_doubt(&self) -> Usd {
        self.worst_deficit() - (self.deficit() - self.uncharged_fresh).max(Usd::ZERO)
    }
}

impl Treasury {
    /// What positive cash counts for in new risk, releases and payouts.
    pub(crate) fn cash_share(&self) -> Share {
        self.fund.reckoning.worst_share()
    }

    /// The first stale link that has anything on it.
    pub(crate) fn stale_link_in_fund(&self, shared: &Shared) -> Option<LedgerId> {
        let held = self.listed(shared).filter(|(_, totals)| totals.held() > 0);
        held.map(|(asset, _)| asset.terms.ledger).find(|ledger| !shared.links[*ledger].is_fresh())
    }

    /// The refusal that names the price in doubt which could cost the fund most. All that is on a stale
    /// link is lost already.
    pub(crate) fn doubt_in_fund(&self, shared: &Shared) -> Refusal {
        let at_risk = |(asset, it): &(&AssetState, &AssetTotals)| {
            asset.at_risk(it.claimed + self.counted_units(shared, asset.terms.id), Rate::ZERO)
        };
        let counted =
            self.listed(shared).filter(|(it, _)| shared.links[it.terms.ledger].is_fresh());
        let asset = counted.filter(|it| at_risk(it) > Usd::ZERO).max_by_key(at_risk);
        let asset = asset.map(|(it, _)| Priced::Asset { asset: it.terms.id });
        let of =
            asset.or(self.fund.reckoning.mark_in_doubt.map(|market| Priced::Market { market }));
        of.and_then(|of| shared.listings.doubt_about(of)).unwrap_or(Refusal::PricesStale)
    }

    pub(super) fn reckoning(&self, shared: &Shared, traders: &Traders) -> Reckoning {
        let (fund, bad_debt) = (traders.account(shared, FUND), traders.totals.bad_debt);
        let own = fund.last_standing();
        let balance = own.balance - fund.gain_from_anchors();
        let [mut held, mut stale, mut pools_at_risk] = [Usd::ZERO; 3];
        let [mut stale_claims, mut claims_at_risk] = [Usd::ZERO; 2];
        for (asset, totals) in self.listed(shared) {
            let pooled = self.counted_units(shared, asset.terms.id);
            if shared.links[asset.terms.ledger].is_fresh() {
                pools_at_risk += asset.at_risk(pooled, Rate::ZERO);
                claims_at_risk += asset.at_risk(totals.claimed, asset.terms.conversion_fee);
                held += asset.worth(pooled);
            } else {
                stale += asset.worth(pooled);
                stale_claims += asset.fetch(totals.claimed);
            }
        }
        let Fund { booked, ref survey, .. } = self.fund;
        let surveyed =
            |debts: Usd, most: Usd| survey.last_round.map_or(most, |drift| most.min(debts + drift));
        let mut markets = fund.account.positions().nets().map(|it| it.market);
        let in_doubt = || markets.find(|market| shared.listings[*market].pricing.in_doubt());
        let value = balance + held + stale - booked - bad_debt.certain;
        Reckoning {
            value,
            cautious: value - stale - surveyed(bad_debt.doubtful, stale_claims),
            unpriced: own.exposure.at_risk
                + pools_at_risk
                + surveyed(bad_debt.unpriced, claims_at_risk),
            pooled: held + stale,
            held: held - pools_at_risk,
            mark_in_doubt: (own.exposure.unpriced > Usd::ZERO).then(in_doubt).flatten(),
        }
    }
}

impl Custody<'_> {
    /// Continues the round of accounts, if one is needed and prices have moved since the last.
    pub(crate) fn survey(&mut self, elapsed: Span) {
        self.aim_survey();
        let survey = &mut self.treasury.fund.survey;
        if !survey.is_needed() || survey.next == FUND && survey.last_round == Some(Usd::ZERO) {
            return;
        }
        if survey.next == FUND {
            survey.this_round = Usd::ZERO;
        }
        let first = survey.next.0.max(1);
        let end = self.traders.accounts.len().min(first + round_pace(elapsed) as u32);
        for batch in Vec::from_iter((first..end).map(AccountId)).chunks(WARM_BATCH) {
            self.traders.accounts.warm(batch, &self.shared.listings);
            batch.iter().for_each(|id| self.survey_account(*id));
        }
        let survey = &mut self.treasury.fund.survey;
        survey.next = AccountId(end % self.traders.accounts.len());
        if survey.next == FUND {
            survey.last_round = Some(survey.this_round);
        }
    }

    fn survey_account(&mut self, id: AccountId) {
        let debtor = self.account(id);
        let Account { bad_debt, ref holdings, .. } = *debtor.account;
        let is_unsure = |it| debtor.asset(it).pricing.in_doubt() || !debtor.link(it).is_fresh();
        if bad_debt.doubtful + bad_debt.unpriced > Usd::ZERO || holdings.iter().any(is_unsure) {
            let standing = debtor.last_standing();
            // Writing to every account would put them all in the next cut.
            if debtor.bad_debt(&standing) != (bad_debt, false) {
                self.account_mut(id).count_bad_debt(&standing);
            }
        }
    }

    fn aim_survey(&mut self) {
        // An aim outlasts the last claim, or a sole holder could restart the survey with every lock.
        let (mut aim, old) = (Aim::default(), self.treasury.fund.survey.aim);
        for (asset, totals) in self.treasury.listed(self.shared) {
            let (bound, place) =
                (self.shared.links.bound(asset.terms.ledger), asset.terms.ledger.index() - 1);
            let has_claims = totals.claimed > Amount::ZERO;
            let had_claims = old.ledgers >> place & 1 == 1 && !bound.is_retired();
            aim.ledgers |= u64::from(!bound.fresh && (has_claims || had_claims)) << place;
            aim.prices |= asset.pricing.low() < asset.pricing.price
                && (has_claims || self.traders.claims.rare.before_falls.any_in(asset.terms.id));
        }
        if aim != self.treasury.fund.survey.aim {
            self.treasury.fund.survey = Survey { aim, ..Survey::default() };
        }
    }

    /// Refuses a payout while a price in doubt could yet cause a deficit, and names such a price.
    pub(crate) fn require_priced_fund(&self, fund: &Reckoned) -> Result<(), Refusal> {
        if fund.is_priced() { Ok(()) } else { Err(self.treasury.doubt_in_fund(self.shared)) }
    }

    /// Works out the fund's value and the deficit from the running totals.
    pub(crate) fn reckon(&mut self) -> Reckoned {
        self.aim_survey();
        self.traders.accounts[FUND].remember_exposure(&self.shared.listings);
        let [mut uncharged, mut uncharged_fresh] = [Usd::ZERO; 2];
        for asset in &self.shared.listings.assets {
            self.treasury[asset.terms.id].held.remember_owed(asset.sale_terms());
            let charged = self.treasury.owed_by_held(self.shared, asset.terms.id).charged;
            uncharged += charged;
            if self.shared.links[asset.terms.ledger].is_fresh() {
                uncharged_fresh += charged;
            }
        }
        self.treasury.fund.reckoning = self.treasury.reckoning(self.shared, self.traders);
        Reckoned { reckoning: self.treasury.fund.reckoning.clone(), uncharged, uncharged_fresh }
    }
}

impl AccountRef<'_> {
    /// Its part of the running totals, and whether it is a debtor that gains by the move being swept.
    fn bad_debt(&self, standing: &Standing) -> (BadDebt, bool) {
        // The fund is valued at the last accepted prices, and `unpriced` allows for any fall.
        let solvency = standing.accepted_solvency();
        let is_debtor = solvency < Usd::ZERO || self.account.bad_debt.is_certain();
        let gain = if is_debtor { self.gain_from_anchors() } else { Usd::ZERO };
        let unpaid_without = |lost: Usd| (lost - (solvency - gain)).max(Usd::ZERO);
        let (certain, lost) = (unpaid_without(Usd::ZERO), standing.stale_fetch);
        let doubtful = unpaid_without(lost) - certain;
        let unpriced = unpaid_without(lost + standing.fetch_at_risk) - unpaid_without(lost);
        (BadDebt { certain, doubtful, unpriced }, gain > Usd::ZERO)
    }
}

impl AccountMut<'_> {
    /// Brings an account's part of the running totals up to date.
    pub(super) fn count_bad_debt(&mut self, standing: &Standing) {
        let (old, (new, is_recovering)) = (self.account.bad_debt, self.read().bad_debt(standing));
        if is_recovering {
            self.note(|queues, id| queues.swept.recovering.add(id));
        }
        if old != new {
            self.totals.bad_debt.certain += new.certain - old.certain;
            self.totals.bad_debt.doubtful += new.doubtful - old.doubtful;
            self.totals.bad_debt.unpriced += new.unpriced - old.unpriced;
            self.account.bad_debt = new;
        }
    }
}
