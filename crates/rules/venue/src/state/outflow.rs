//! A token bucket on each pool, so that false gains cannot empty it before operators can act.
//!
//! Its size is also its hourly refill. What debtors pay in may leave again at once.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, Price, Span, Stamp, Usd};

use crate::math::{amount_floor, clamp_unsigned, mul_div_floor};

const HOUR: Span = Span::hours(1);
/// The bucket's size is the pool divided by this...
const POOL_DIVISOR: u64 = 4;
/// ...and is worth at least this much.
const SIZE_MIN: Usd = Usd::whole(10_000);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Outflow {
    pub size: Amount,
    pub tokens: Amount,
    /// When the current hour began. The first begins at the asset's first price.
    hour: Option<Stamp>,
    /// Whether a payout has been held back in this hour.
    refused: bool,
}

impl Outflow {
    pub fn add_seizure(&mut self, amount: Amount) {
        self.tokens = Amount(self.tokens.0.saturating_add(amount.0));
    }

    /// `pool` includes the deposit.
    pub fn add_deposit(&mut self, amount: Amount, pool: Amount) {
        self.size = self.size.max(Amount(pool.0 / POOL_DIVISOR));
        self.add_seizure(Amount(amount.0 / POOL_DIVISOR));
    }

    /// Follows a payout that has left `pool`, so that money which only passed through sets no size.
    pub fn shrink(&mut self, pool: Amount, price: Price) {
        self.size = self.size.min(size_for(pool, price));
    }

    /// Whether `amount` may leave now. If not, the bucket does not shrink when the hour ends.
    pub fn allows(&mut self, amount: Amount) -> bool {
        self.refused |= amount > self.tokens;
        amount <= self.tokens
    }

    /// Adds the tokens of the last `elapsed`, and returns whether a new hour has begun.
    pub fn refill(&mut self, now: Stamp, elapsed: Span, pool: Amount, price: Price) -> bool {
        let new_size = || size_for(pool, price);
        let Some(hour) = self.hour else {
            let size = new_size();
            *self = Self { size, tokens: size, hour: Some(now), refused: false };
            return true;
        };
        let age = now.since(hour).0;
        if self.tokens < self.size {
            // Counting from the start of the hour loses nothing to rounding in short blocks.
            let earned = |age: u64| mul_div_floor(self.size.wide(), age.into(), HOUR.0.into());
            let refill = earned(age) - earned(age.saturating_sub(elapsed.0));
            self.tokens = Amount(clamp_unsigned(self.tokens.wide() + refill)).min(self.size);
        }
        if age < HOUR.0 {
            return false;
        }
        let size = if self.refused { new_size().max(self.size) } else { new_size() };
        let hour = Some(hour.after(Span(age - age % HOUR.0)));
        *self = Self { size, tokens: self.tokens.min(size), hour, refused: false };
        true
    }
}

fn size_for(pool: Amount, price: Price) -> Amount {
    Amount(pool.0 / POOL_DIVISOR).max(amount_floor(SIZE_MIN, price))
}
