//! The insurance fund's value, and the deficit that everyone's gains share.
//!
//! Debts beyond what can be seized are a running total, exact at every block. What more would be
//! lost with the stale links depends on every account that has claims there, so a survey goes round
//! them, and the most that prices could have added since it passed is counted as lost too.
//! That estimate never exceeds what those claims would fetch, so a small ledger has a small effect.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{ASSETS_MAX, Amount, AssetId, LedgerId, MICRO, Rate, Span, Usd};

use crate::Venue;
use crate::account::{AccountId, FUND};
use crate::collections::Sorted;
use crate::margin::Standing;
use crate::math::{mul_div_ceil, mul_div_floor};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Fund {
    /// Pool funding + seizures confirmed or in flight − payouts, which all balances sum to.
    pub booked: Usd,
    pub bad_debt: BadDebt,
    pub survey: Survey,
    pub reckoning: Reckoning,
    /// Deposits of assets that their ledger listed before the venue did.
    pub unlisted: Sorted<(LedgerId, AssetId), Amount>,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BadDebt {
    /// What is owed beyond all that can be seized.
    pub certain: Usd,
    /// What is owed and can be seized only over stale links.
    pub doubtful: Usd,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Survey {
    /// A bit for each stale link that has claims.
    pub ledgers: u64,
    pub next: AccountId,
    /// The most that prices have added to debts since this round began.
    pub this_round: Usd,
    /// The same since the last whole round began, if there has been one for these links.
    pub last_round: Option<Usd>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Reckoning {
    pub value: Usd,
    /// The value with stale links counted as nothing.
    pub cautious: Usd,
    /// What the pool and the fund's positions were last worth, where those prices are too old.
    pub unpriced: Usd,
    /// The pool and the seizures in flight on fresh links.
    pub held: Usd,
}

/// How many accounts a round may visit in a block that comes `elapsed` after the last. Going by
/// time keeps a round's share of the thread the same however many blocks there are.
pub(crate) fn round_pace(elapsed: Span) -> u64 {
    (elapsed.0 / 4).clamp(64, 2_048)
}

impl BadDebt {
    pub fn is_certain(&self) -> bool {
        self.certain > Usd::ZERO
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
    /// Whether the debts that rest on stale links are not known yet.
    pub fn is_blind(&self) -> bool {
        self.ledgers != 0 && self.last_round.is_none()
    }

    pub fn restart(&mut self) {
        *self = Self { ledgers: self.ledgers, ..Self::default() };
    }

    /// Allows for debts having grown by up to `most`.
    pub fn drift(&mut self, most: Usd) {
        if self.ledgers != 0 {
            self.this_round += most;
            self.last_round = self.last_round.map(|drift| drift + most);
        }
    }
}

impl Reckoning {
    /// The most that could be drawn from the fund.
    pub fn drawable(&self) -> Usd {
        (self.cautious - self.unpriced).max(Usd::ZERO)
    }

    /// Whether the deficit is the same however wrong the old prices are.
    pub fn is_priced(&self) -> bool {
        self.unpriced <= self.cautious.max(Usd::ZERO)
    }

    pub fn deficit(&self) -> Usd {
        (-self.cautious).max(Usd::ZERO)
    }

    /// What `cash` counts for. A debt always counts in full.
    pub fn share_floor(&self, cash: Usd) -> Usd {
        if cash <= Usd::ZERO || self.cautious >= Usd::ZERO {
            return cash;
        }
        Usd(mul_div_floor(cash.0, self.held.0, (self.held + self.deficit()).0))
    }

    /// The share of a payout that would be cut.
    pub fn cut_ceil(&self) -> Rate {
        let deficit = self.deficit();
        Rate(mul_div_ceil(deficit.0, MICRO, (self.held + deficit).0.max(1)) as i64)
    }
}

impl Venue {
    /// Brings an account's part of the running totals up to date.
    pub(super) fn count_bad_debt(&mut self, id: AccountId, standing: &Standing) {
        let certain = (-standing.solvency()).max(Usd::ZERO);
        let doubtful = (standing.stale_fetch - standing.solvency()).max(Usd::ZERO) - certain;
        let (old, new) = (self.accounts[id].bad_debt, BadDebt { certain, doubtful });
        if old != new {
            self.fund.bad_debt.certain += new.certain - old.certain;
            self.fund.bad_debt.doubtful += new.doubtful - old.doubtful;
            self.accounts[id].bad_debt = new;
        }
    }

    /// Continues the round of accounts, if links are stale and prices have moved since the last.
    pub(crate) fn survey(&mut self, elapsed: Span) {
        self.aim_survey();
        let survey = &mut self.fund.survey;
        if survey.ledgers == 0 || survey.next == FUND && survey.last_round == Some(Usd::ZERO) {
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
        let mut ledgers = account.holdings.iter().map(|it| self.listings[it.asset].terms.ledger);
        if account.bad_debt.doubtful > Usd::ZERO || ledgers.any(|it| !self.links.bound(it).fresh) {
            let standing = self.standing(account);
            self.count_bad_debt(id, &standing);
        }
    }

    fn aim_survey(&mut self) {
        let ledgers = (self.listings.assets.iter())
            .filter(|asset| {
                asset.claimed > Amount::ZERO && !self.links.bound(asset.terms.ledger).fresh
            })
            .fold(0, |ledgers, asset| ledgers | 1 << (asset.terms.ledger.index() - 1));
        if ledgers != self.fund.survey.ledgers {
            self.fund.survey = Survey { ledgers, ..Survey::default() };
        }
    }

    /// Works out the fund's value and the deficit from the running totals.
    pub(crate) fn reckon(&mut self) {
        self.aim_survey();
        self.accounts[FUND].exposure(&self.listings);
        self.fund.reckoning = self.reckoning();
    }

    pub(super) fn reckoning(&self) -> Reckoning {
        let own = self.standing(&self.accounts[FUND]);
        let ([mut held, mut stale, mut at_stake], mut unpriced) = ([Usd::ZERO; 3], own.unpriced);
        for asset in &self.listings.assets {
            let pooled = asset.pool + asset.in_flight;
            unpriced += asset.unpriced(pooled);
            if self.links.bound(asset.terms.ledger).fresh {
                held += asset.worth(pooled);
            } else {
                stale += asset.worth(pooled);
                at_stake += asset.fetch(asset.claimed);
            }
        }
        let Fund { booked, bad_debt, ref survey, .. } = self.fund;
        let value = own.balance + held + stale - booked - bad_debt.certain;
        let surveyed = survey.last_round.map(|drift| bad_debt.doubtful + drift);
        let doubtful = surveyed.map_or(at_stake, |surveyed| surveyed.min(at_stake));
        Reckoning { value, cautious: value - stale - doubtful, unpriced, held }
    }
}
