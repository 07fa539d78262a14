//! A market's funding index, and the samples of its premium since the last payment.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{FinePrice, MICRO, Price, Rate, Span};

use super::listings::MarketState;

/// Funding rates are for this long. It is also the most time that one payment covers, however
/// long the settlement interval is, which keeps a payment small beside the price.
pub const RATE_PERIOD: Span = Span::hours(8);
const INTEREST: Rate = Rate(100);
/// A premium this near the interest rate is ignored.
const PREMIUM_IGNORED: Rate = Rate(500);
/// One percent an hour.
const RATE_MAX: Rate = Rate(80_000);

/// One market's funding.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Funding {
    /// All that one long contract has owed since the market was listed.
    pub index: FinePrice,
    /// How long the market has been open since the last payment.
    pub open: Span,
    /// Whether a settlement has come since then.
    pub due: bool,
    pub premium_sum: i128,
    pub samples: u64,
}

impl Funding {
    /// What it is just after a payment.
    pub fn paid_to(index: FinePrice) -> Self {
        Self { index, ..Self::default() }
    }

    pub fn make_due(&mut self) {
        self.due = true;
    }

    pub fn has_samples(&self) -> bool {
        self.samples > 0
    }

    /// The rate that the samples so far would give.
    pub fn rate(&self) -> Rate {
        let Some(premium) = self.premium_sum.checked_div(self.samples.into()) else {
            return Rate::ZERO;
        };
        let ignored = PREMIUM_IGNORED.wide();
        let rate = premium + (INTEREST.wide() - premium).clamp(-ignored, ignored);
        Rate(rate.clamp(-RATE_MAX.wide(), RATE_MAX.wide()) as i64)
    }
}

impl MarketState {
    /// `bid` and `ask` are the impact prices, where there are any.
    pub fn sample_premium(&mut self, bid: Option<Price>, ask: Option<Price>) {
        let mark = self.mark().wide();
        let above = bid.map_or(0, |bid| (bid.wide() - mark).max(0));
        let below = ask.map_or(0, |ask| (mark - ask.wide()).max(0));
        self.funding.premium_sum += (above - below) * MICRO / mark;
        self.funding.samples += 1;
    }
}
