//! Once an interval: funding accrues, and a round of all accounts seizes what they owe.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Change, Event, Hash, SeizureReason, Span, Stamp, Usd};

use crate::Venue;
use crate::budget::Budget;
use crate::funding::Sampling;
use crate::scopes::Custody;
use crate::state::account::AccountId;
use crate::state::pricing::Pricing;

/// How often a round of samples cancels the orders that could not fill.
const SAMPLE_INTERVAL: Span = Span::seconds(5);
/// The average time between the samples that set the rate. Over an hour, their standard error is under
/// 1% of the premium's range.
const MEAN_SAMPLE_GAP: Span = Span::seconds(1);

/// Whether a block samples the books that have stood for `elapsed`. The chance is in proportion to that
/// time, and no trader knows the microsecond of the next block, so an order counts for as long as it rests.
fn draws_sample(stamp: Stamp, elapsed: Span) -> bool {
    let Hash([a, b, c, d, ..]) = Hash::of(&[&stamp.0.to_le_bytes()]);
    u64::from(u32::from_le_bytes([a, b, c, d])) % MEAN_SAMPLE_GAP.0 < elapsed.0
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settlement {
    settled: Stamp,
    sampled: Stamp,
    /// The next account of the round, if one is running.
    round: Option<AccountId>,
    /// How many markets have yet to be sampled for funding.
    pub unsampled: u16,
    /// [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub sampling: Sampling,
}

impl Settlement {
    pub fn starting(now: Stamp) -> Self {
        Self { settled: now, sampled: now, ..Self::default() }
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
        self.treasury.settlement.settled.after(self.shared.terms.settlement_interval)
    }

    /// Samples premiums, and at the end of an interval makes funding and repayments due, and
    /// starts a round.
    pub(crate) fn settle(&mut self, context: &mut Context, elapsed: Span) {
        let due = self.shared.now >= self.next_settlement()
            && self.shared.permits().settle
            && self.shared.pause.is_none()
            && self.has_prices_to_settle();
        self.begin_samples(due, elapsed);
        if due {
            self.treasury.settlement.settled = self.shared.now;
            if self.treasury.settlement.round.is_none() {
                self.treasury.settlement.round = Some(AccountId(1));
                context.emit(Event::Settlement { finished: false });
            }
            self.shared.listings.stir();
            self.shared.listings.markets.iter_mut().for_each(|market| market.funding.make_due());
            self.exchange().renew_fund_caps();
            self.treasury.write_downs.make_repayment_due();
        }
    }

    fn begin_samples(&mut self, settles: bool, elapsed: Span) {
        let (now, settlement) = (self.shared.now, &mut self.treasury.settlement);
        let cancels = settles || now.since(settlement.sampled) >= SAMPLE_INTERVAL;
        if cancels {
            settlement.sampled = now;
        }
        let counts = draws_sample(now, elapsed);
        // A round of samples that is still going on is left to finish.
        if (cancels || counts) && settlement.unsampled == 0 {
            settlement.unsampled = self.shared.listings.markets.len() as u16;
            settlement.sampling = Sampling { cancels, counts, arrived_by: None };
        }
    }

    /// A round can seize nothing without both the marks and the collateral's prices. A short reserve may last
    /// for days, so funding does not wait for it.
    fn has_prices_to_settle(&self) -> bool {
        let is_priced = |it: &Pricing| {
            !it.in_doubt()
                || !it.is_unsure() && self.shared.version.has(Change::ShortReservesSettle)
        };
        let mut markets =
            self.shared.listings.markets.iter().filter(|it| it.takes_reports()).peekable();
        (markets.peek().is_none() || markets.any(|it| !it.pricing.in_doubt()))
            && self.shared.listings.assets.iter().any(|it| is_priced(&it.pricing))
    }
}

impl Custody<'_> {
    /// Continues the round, if one is running.
    pub(crate) fn collect_debts(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(id) = self.treasury.settlement.round
            && !budget.is_spent()
        {
            if id.0 >= self.traders.accounts.len() {
                self.treasury.settlement.round = None;
                return context.emit(Event::Settlement { finished: true });
            }
            let owed = self.account(id).last_standing().sure_debt();
            if owed > Usd::ZERO {
                self.seize(context, id, owed, SeizureReason::Settlement, budget);
            }
            // An account that used up the budget may owe more.
            if !budget.is_spent() {
                self.treasury.settlement.round = Some(AccountId(id.0 + 1));
                budget.spend_on_visit(id.0);
            }
        }
    }
}
