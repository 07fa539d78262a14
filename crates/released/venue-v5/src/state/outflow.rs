//! A token bucket on each pool, so that false gains cannot empty it before operators can act.
//!
//! Its size is also its hourly refill. A full bucket and its refill would be two sizes in one hour, so
//! the last hour's payouts are counted too. What debtors pay in may leave again at once.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, Price, Span, Stamp, Usd};

use super::collections::Sorted;
use crate::math::{amount_floor, clamp_unsigned, mul_div_floor};

const HOUR: Span = Span::hours(1);
const MINUTE: Span = Span::seconds(60);
/// The bucket's size is the pool divided by this...
const POOL_DIVISOR: u64 = 4;
/// ...and is worth at least this much.
const SIZE_MIN: Usd = Usd::whole(10_000);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Outflow {
    pub size: Amount,
    pub tokens: Amount,
    /// When the current hour began. The first begins at the asset's first price.
    pub hour: Option<Stamp>,
    /// Whether a payout has been held back in this hour.
    pub refused: bool,
    pub recent: Recent,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Recent {
    /// What debtors have paid in during the current hour, and has not left again.
    pub passing: Amount,
    /// What else has left, by the end of the minute in which it did. Each is kept for an hour.
    pub paid: Sorted<Stamp, Amount>,
}

impl Outflow {
    pub fn add_seizure(&mut self, amount: Amount) {
        self.add_tokens(amount);
        self.recent.passing = Amount(self.recent.passing.0.saturating_add(amount.0));
    }

    fn add_tokens(&mut self, amount: Amount) {
        self.tokens = Amount(self.tokens.0.saturating_add(amount.0));
    }

    /// `pool` includes the deposit.
    pub fn add_deposit(&mut self, amount: Amount, pool: Amount) {
        self.size = self.size.max(Amount(pool.0 / POOL_DIVISOR));
        self.add_tokens(Amount(amount.0 / POOL_DIVISOR));
    }

    /// Follows a payout that has left `pool`, so that money which only passed through sets no size.
    pub fn shrink(&mut self, pool: Amount, price: Price) {
        self.size = self.size.min(size_for(pool, price));
    }

    /// How much may leave `pool` now.
    pub fn available(&self, pool: Amount, price: Price) -> Amount {
        if price == Price::ZERO {
            return self.tokens;
        }
        let paid: i128 = self.recent.paid.values().map(|it| it.wide()).sum();
        let passing = self.recent.passing.wide();
        let most = size_for(Amount(clamp_unsigned(pool.wide() + paid - passing)), price);
        self.tokens.min(Amount(clamp_unsigned(passing + (most.wide() - paid).max(0))))
    }

    /// The bucket does not shrink at the end of an hour with a refusal.
    pub fn note_refusal(&mut self) {
        self.refused = true;
    }

    pub fn take(&mut self, amount: Amount, now: Stamp) {
        self.tokens -= amount;
        let passed = amount.min(self.recent.passing);
        self.recent.passing -= passed;
        if amount > passed {
            let minute_end = Stamp(now.0.next_multiple_of(MINUTE.0));
            *self.recent.paid.entry(minute_end).or_default() += amount - passed;
        }
    }

    /// Adds the tokens of the last `elapsed`, and returns whether a new hour has begun.
    pub fn refill(&mut self, now: Stamp, elapsed: Span, pool: Amount, price: Price) -> bool {
        while let Some(&(minute, _)) = self.recent.paid.get_min()
            && now.since(minute) >= HOUR
        {
            self.recent.paid.remove(&minute);
        }
        let new_size = || size_for(pool, price);
        let Some(hour) = self.hour else {
            let size = new_size();
            self.begin_hour(now, size, size);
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
        self.begin_hour(hour.after(Span(age - age % HOUR.0)), size, self.tokens.min(size));
        true
    }

    fn begin_hour(&mut self, start: Stamp, size: Amount, tokens: Amount) {
        (self.hour, self.size, self.tokens) = (Some(start), size, tokens);
        (self.refused, self.recent.passing) = (false, Amount::ZERO);
    }
}

fn size_for(pool: Amount, price: Price) -> Amount {
    Amount(pool.0 / POOL_DIVISOR).max(amount_floor(SIZE_MIN, price))
}
