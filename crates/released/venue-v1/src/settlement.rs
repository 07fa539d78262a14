//! Once an interval: funding accrues, and a round of all accounts seizes what they owe.

use crate::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, SeizureReason, Span, Stamp, Usd};

use crate::Venue;
use crate::account::AccountId;
use crate::budget::Budget;
use crate::listings::MarketState;
use crate::loss::fund::round_pace;

/// How often each market's premium is sampled.
const SAMPLE_INTERVAL: Span = Span::seconds(5);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    pub settled: Stamp,
    pub sampled: Stamp,
    pub round: Option<Round>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Round {
    pub next: AccountId,
    /// In a round for a short pool: the asset, and how much of it is enough.
    pub wanted: Option<(AssetId, Amount)>,
}

impl Settlement {
    pub fn starting(now: Stamp) -> Self {
        Self { settled: now, sampled: now, round: None }
    }

    /// Leaves out of the interval a time when the venue was down and nobody could trade.
    pub fn skip(&mut self, downtime: Span) {
        self.settled = self.settled.after(downtime);
    }

    /// Starts seizing debts early, until the pool and the seizures in flight come to `amount`.
    pub fn collect_early(&mut self, asset: AssetId, amount: Amount) {
        self.round.get_or_insert(Round { next: AccountId(1), wanted: Some((asset, amount)) });
    }
}

impl Venue {
    /// Samples premiums, and at the end of an interval pays funding and starts a round.
    pub(crate) fn settle(&mut self, context: &mut Context) {
        let due = self.since(self.settlement.settled) >= self.terms.settlement_interval
            && !self.links.in_grace()
            && self.listings.feeds().any(|feed| feed.fresh);
        if due || self.since(self.settlement.sampled) >= SAMPLE_INTERVAL {
            self.settlement.sampled = self.now;
            let markets = self.listings.markets.iter_mut();
            markets.filter(|market| market.feed.fresh).for_each(MarketState::sample_premium);
        }
        if due {
            self.settlement.settled = self.now;
            self.settlement.round = Some(Round { next: AccountId(1), wanted: None });
            self.accrue_funding(context);
        }
    }

    /// Continues the round, if one is running.
    pub(crate) fn collect_debts(&mut self, context: &mut Context, elapsed: Span) {
        let Some(mut round) = self.settlement.round.take() else { return };
        let mut budget = Budget::COLLECTION;
        for _ in 0..round_pace(elapsed) {
            let enough = round.wanted.is_some_and(|(asset, wanted)| {
                self.listings[asset].pool + self.listings[asset].in_flight >= wanted
            });
            if enough || round.next.0 >= self.accounts.len() {
                return;
            }
            self.collect_from(context, round, &mut budget);
            if budget.is_spent() {
                break;
            }
            round.next.0 += 1;
        }
        self.settlement.round = Some(round);
    }

    fn collect_from(&mut self, context: &mut Context, round: Round, budget: &mut Budget) {
        let account = &self.accounts[round.next];
        let reason = match round.wanted {
            None => SeizureReason::Settlement,
            Some((asset, _)) if account.holdings.iter().any(|it| it.asset == asset) => {
                SeizureReason::PoolShort
            }
            Some(_) => return,
        };
        let standing = self.standing(account);
        let owed = standing.owes() - standing.unpriced;
        if owed > Usd::ZERO {
            self.seize(context, round.next, owed, reason, budget);
        }
    }
}
