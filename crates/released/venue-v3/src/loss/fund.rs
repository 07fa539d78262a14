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
    ASSETS_MAX, Amount, AssetId, Change, LedgerId, MICRO, Priced, Rate, Refusal, Span, Usd,
};

use crate::Venue;
use crate::math::{mul_div_ceil, mul_div_floor, share_floor};
use crate::standing::Standing;
use crate::state::account::{AccountId, BadDebt, FUND};
use crate::state::collections::Sorted;
use crate::state::listings::AssetState;
use crate::state::upgrade::same;

/// Until the operators change it, the fund may put half its value at risk in all markets together.
const TOTAL_CAP: Rate = Rate(500_000);
/// Payouts go on, and are cut, while prices in doubt add no more than this share of the pools to the deficit.
const DOUBT_TOLERATED: Rate = Rate(10_000);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Fund {
    /// Pool funding + seizures confirmed or in flight − payouts, which all balances sum to.
    pub booked: Usd,
    /// The share of its value that it may put at risk in all markets in one interval.
    pub total_cap: Rate,
    pub bad_debt: BadDebt,
    pub survey: Survey,
    pub reckoning: Reckoning,
    /// Deposits of assets that their ledger listed before the venue did.
    pub unlisted: Sorted<(LedgerId, AssetId), Amount>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    pub aim: Aim,
    pub next: AccountId,
    /// The most that prices have added to debts since this round began.
    pub this_round: Usd,
    /// The same since the last whole round began, if there has been one with this aim.
    pub last_round: Option<Usd>,
}

/// The claims that a survey is about.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Aim {
    /// A bit for each stale link that has claims, or has had since it went stale.
    pub ledgers: u64,
    /// The same for any price in doubt.
    pub prices: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Reckoning {
    pub value: Usd,
    /// The value with stale links counted as nothing.
    pub cautious: Usd,
    /// What more prices in doubt could cost it, through its positions, the pools and debtors' claims.
    pub unpriced: Usd,
    /// The pools and the seizures in flight.
    pub pooled: Usd,
    /// The part of them on fresh links, at the worse values.
    pub held: Usd,
}

/// What positive cash counts for: `held` ÷ (`held` + `deficit`).
pub struct Share {
    pub held: Usd,
    pub deficit: Usd,
    /// Whether prices in doubt add to the deficit.
    pub has_doubt: bool,
}

/// A reckoning that has just been made. Only this says what may leave the fund or the pools.
pub struct Reckoned(pub Reckoning);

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
            bad_debt: BadDebt::default(),
            survey: Survey::default(),
            reckoning: Reckoning::default(),
            unlisted: Sorted::default(),
        }
    }
}

impl Fund {
    pub fn upgraded(old: &venue_v1::loss::fund::Fund) -> Self {
        let (bad_debt, unlisted) = (BadDebt::upgraded(&old.bad_debt), same(&old.unlisted));
        Self { booked: old.booked, bad_debt, unlisted, ..Self::default() }
    }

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

    /// The share of a payout that would be cut.
    pub fn cut_ceil(&self) -> Rate {
        Rate(mul_div_ceil(self.deficit.0, MICRO, (self.held + self.deficit).0.max(1)) as i64)
    }
}

impl Deref for Reckoned {
    type Target = Reckoning;

    fn deref(&self) -> &Reckoning {
        &self.0
    }
}

impl Reckoned {
    /// The most that could be drawn from the fund.
    pub fn drawable(&self) -> Usd {
        (self.cautious - self.unpriced).max(Usd::ZERO)
    }

    /// Whether the deficit is the same even if the prices in doubt take their worse values.
    fn is_priced(&self) -> bool {
        self.unpriced <= self.cautious.max(Usd::ZERO)
    }

    pub fn doubt_adds_little(&self) -> bool {
        self.worst_deficit() - self.deficit() <= share_floor(self.pooled, DOUBT_TOLERATED)
    }
}

impl Venue {
    /// What positive cash counts for in new risk, releases and payouts.
    pub(crate) fn cash_share(&self) -> Share {
        match self.version.has(Change::WorstDeficit) {
            true => self.fund.reckoning.worst_share(),
            false => self.fund.reckoning.share(),
        }
    }

    /// Whether a price in doubt can cost anything more on `ledger`. All on a stale link is lost already.
    pub(crate) fn counts_doubt_on(&self, ledger: LedgerId) -> bool {
        self.links.bound(ledger).fresh || !self.version.has(Change::WorstDeficit)
    }

    /// The first stale link that has anything on it.
    pub(crate) fn stale_link_in_fund(&self) -> Option<LedgerId> {
        let held = self
            .listings
            .assets
            .iter()
            .filter(|it| it.claimed + it.pool + it.in_flight > Amount::ZERO);
        held.map(|it| it.terms.ledger).find(|ledger| !self.links.bound(*ledger).fresh)
    }

    /// Brings an account's part of the running totals up to date.
    pub(super) fn count_bad_debt(&mut self, id: AccountId, standing: &Standing) {
        // The fund is valued at the last accepted prices, and `unpriced` allows for any fall.
        let mut solvency = standing.accepted_solvency();
        if solvency < Usd::ZERO || self.accounts[id].bad_debt.is_certain() {
            let gain = self.gain_from_anchors(&self.accounts[id]);
            if gain > Usd::ZERO {
                self.sweep.recovering.add(id);
            }
            solvency -= gain;
        }
        let unpaid_without = |lost: Usd| (lost - solvency).max(Usd::ZERO);
        let certain = unpaid_without(Usd::ZERO);
        let doubtful = unpaid_without(standing.stale_fetch) - certain;
        let lost =
            if self.version.has(Change::WorstDeficit) { standing.stale_fetch } else { Usd::ZERO };
        let unpriced = unpaid_without(lost + standing.fetch_at_risk) - unpaid_without(lost);
        let (old, new) = (self.accounts[id].bad_debt, BadDebt { certain, doubtful, unpriced });
        if old != new {
            self.fund.bad_debt.certain += new.certain - old.certain;
            self.fund.bad_debt.doubtful += new.doubtful - old.doubtful;
            self.fund.bad_debt.unpriced += new.unpriced - old.unpriced;
            self.accounts[id].bad_debt = new;
        }
    }

    /// Continues the round of accounts, if one is needed and prices have moved since the last.
    pub(crate) fn survey(&mut self, elapsed: Span) {
        self.aim_survey();
        let survey = &mut self.fund.survey;
        if !survey.is_needed() || survey.next == FUND && survey.last_round == Some(Usd::ZERO) {
            return;
        }
        if survey.next == FUND {
            survey.this_round = Usd::ZERO;
        }
        let first = survey.next.0.max(1);
        let end = self.accounts.len().min(first + round_pace(elapsed) as u32);
        (first..end).for_each(|id| self.survey_account(AccountId(id)));
        let survey = &mut self.fund.survey;
        survey.next = AccountId(end % self.accounts.len());
        if survey.next == FUND {
            survey.last_round = Some(survey.this_round);
        }
    }

    fn survey_account(&mut self, id: AccountId) {
        let account = &self.accounts[id];
        let is_unsure = |asset: &AssetState| {
            asset.pricing.in_doubt() || !self.links.bound(asset.terms.ledger).fresh
        };
        if account.bad_debt.doubtful + account.bad_debt.unpriced > Usd::ZERO
            || account.holdings.iter().any(|it| is_unsure(&self.listings[it.asset]))
        {
            let standing = self.last_standing(account);
            self.count_bad_debt(id, &standing);
        }
    }

    fn aim_survey(&mut self) {
        // An aim outlasts the last claim, or a sole holder could restart the survey with every lock.
        let (mut aim, old) = (Aim::default(), self.fund.survey.aim);
        for asset in &self.listings.assets {
            let (bound, place) =
                (self.links.bound(asset.terms.ledger), asset.terms.ledger.index() - 1);
            let has_claims = asset.claimed > Amount::ZERO;
            let had_claims = old.ledgers >> place & 1 == 1
                && !bound.is_retired()
                && self.version.has(Change::SurveyKeepsItsAim);
            aim.ledgers |= u64::from(!bound.fresh && (has_claims || had_claims)) << place;
            aim.prices |= asset.pricing.low() < asset.pricing.price
                && (has_claims || !asset.supply.before_fall.is_empty());
        }
        if aim != self.fund.survey.aim {
            self.fund.survey = Survey { aim, ..Survey::default() };
        }
    }

    /// Refuses a payout while a price in doubt could yet cause a deficit, and names such a price.
    pub(crate) fn require_priced_fund(&self, fund: &Reckoned) -> Result<(), Refusal> {
        if fund.is_priced() { Ok(()) } else { Err(self.doubt_in_fund()) }
    }

    /// The refusal that names the price in doubt which could cost the fund most.
    pub(crate) fn doubt_in_fund(&self) -> Refusal {
        let at_risk =
            |it: &&AssetState| it.at_risk(it.claimed + it.pool + it.in_flight, Rate::ZERO);
        let counted =
            self.listings.assets.iter().filter(|it| self.counts_doubt_on(it.terms.ledger));
        let asset = counted.filter(|it| at_risk(it) > Usd::ZERO).max_by_key(at_risk);
        let doubt =
            asset.and_then(|it| self.listings.doubt_about(Priced::Asset { asset: it.terms.id }));
        doubt.or_else(|| self.doubt_in(&self.accounts[FUND])).unwrap_or(Refusal::PricesStale)
    }

    /// Works out the fund's value and the deficit from the running totals.
    pub(crate) fn reckon(&mut self) -> Reckoned {
        self.aim_survey();
        self.accounts[FUND].exposure(&self.listings);
        self.fund.reckoning = self.reckoning();
        Reckoned(self.fund.reckoning.clone())
    }

    pub(super) fn reckoning(&self) -> Reckoning {
        let own = self.last_standing(&self.accounts[FUND]);
        let balance = own.balance - self.gain_from_anchors(&self.accounts[FUND]);
        let [mut held, mut stale, mut pools_at_risk] = [Usd::ZERO; 3];
        let [mut stale_claims, mut claims_at_risk] = [Usd::ZERO; 2];
        for asset in &self.listings.assets {
            let pooled = asset.pool + asset.in_flight;
            if self.counts_doubt_on(asset.terms.ledger) {
                pools_at_risk += asset.at_risk(pooled, Rate::ZERO);
                claims_at_risk += asset.at_risk(asset.claimed, asset.terms.conversion_fee);
            }
            if self.links.bound(asset.terms.ledger).fresh {
                held += asset.worth(pooled);
            } else {
                stale += asset.worth(pooled);
                stale_claims += asset.fetch(asset.claimed);
            }
        }
        let Fund { booked, bad_debt, ref survey, .. } = self.fund;
        let surveyed =
            |debts: Usd, most: Usd| survey.last_round.map_or(most, |drift| most.min(debts + drift));
        let value = balance + held + stale - booked - bad_debt.certain;
        let (own_at_risk, held_at_risk) = match self.version.has(Change::WorstDeficit) {
            true => (own.exposure.at_risk, pools_at_risk),
            false => (own.exposure.unpriced, Usd::ZERO),
        };
        Reckoning {
            value,
            cautious: value - stale - surveyed(bad_debt.doubtful, stale_claims),
            unpriced: own_at_risk + pools_at_risk + surveyed(bad_debt.unpriced, claims_at_risk),
            pooled: held + stale,
            held: held - held_at_risk,
        }
    }
}
