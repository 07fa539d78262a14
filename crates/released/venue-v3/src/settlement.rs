//! Once an interval: funding accrues, and a round of all accounts seizes what they owe.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Change, Event, SeizureReason, Span, Stamp, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::state::account::AccountId;

/// How often each market's premium is sampled.
const SAMPLE_INTERVAL: Span = Span::seconds(5);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    pub settled: Stamp,
    pub sampled: Stamp,
    /// The next account of the round, if one is running.
    pub round: Option<AccountId>,
}

impl Settlement {
    pub fn starting(now: Stamp) -> Self {
        Self { settled: now, sampled: now, round: None }
    }

    /// Version 1's round for a short pool is not carried on. The next refused payout starts a call.
    pub fn upgraded(old: &venue_v1::settlement::Settlement) -> Self {
        let round = old.round.filter(|it| it.wanted.is_none()).map(|it| AccountId(it.next.0));
        Self { settled: old.settled, sampled: old.sampled, round }
    }

    /// Leaves out of the interval a time when the venue was down and nobody could trade.
    pub fn skip(&mut self, downtime: Span) {
        self.settled = self.settled.after(downtime);
    }

    pub fn is_collecting(&self) -> bool {
        self.round.is_some()
    }
}

impl Venue {
    pub(crate) fn next_settlement(&self) -> Stamp {
        self.settlement.settled.after(self.terms.settlement_interval)
    }

    /// Samples premiums, and at the end of an interval makes funding and repayments due, and
    /// starts a round.
    pub(crate) fn settle(&mut self, context: &mut Context) {
        let due = self.now >= self.next_settlement()
            && !self.links.in_grace()
            && self.pause().is_none()
            && self.has_prices_to_settle();
        if due || self.since(self.settlement.sampled) >= SAMPLE_INTERVAL {
            self.settlement.sampled = self.now;
            self.begin_samples();
        }
        if due {
            self.settlement.settled = self.now;
            if self.settlement.round.is_none() {
                self.settlement.round = Some(AccountId(1));
                context.emit(Event::Settlement { finished: false });
            }
            self.listings.markets.iter_mut().for_each(|market| market.funding.make_due());
            self.renew_fund_caps();
            self.write_downs.make_repayment_due();
        }
    }

    /// A round can seize nothing without both the marks and the collateral's prices.
    fn has_prices_to_settle(&mut self) -> bool {
        if !self.version.has(Change::SettlementAwaitsPrices) {
            return self.listings.pricings().any(|pricing| !pricing.in_doubt());
        }
        let mut markets = self.listings.markets.iter().filter(|it| it.takes_reports()).peekable();
        (markets.peek().is_none() || markets.any(|it| !it.pricing.in_doubt()))
            && self.listings.assets.iter().any(|it| !it.pricing.in_doubt())
    }

    /// Continues the round, if one is running.
    pub(crate) fn collect_debts(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(id) = self.settlement.round
            && !budget.is_spent()
        {
            if id.0 >= self.accounts.len() {
                self.settlement.round = None;
                return context.emit(Event::Settlement { finished: true });
            }
            let owed = self.last_standing(&self.accounts[id]).sure_debt();
            if owed > Usd::ZERO {
                self.seize(context, id, owed, SeizureReason::Settlement, budget);
            }
            // An account that used up the budget may owe more.
            if !budget.is_spent() {
                self.settlement.round = Some(AccountId(id.0 + 1));
                budget.spend_on_visit(id.0);
            }
        }
    }
}
