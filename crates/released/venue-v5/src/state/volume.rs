//! What an account has traded lately. It rolls over when it is next used, so no account is visited.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Stamp, Usd, VOLUME_PERIOD};

use crate::math::clamp_unsigned;

/// The totals are micro-dollars, and stop growing at about $18 trillion.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub period: u64,
    pub in_period: u64,
    pub in_period_before: u64,
}

impl Volume {
    pub fn add(&mut self, notional: Usd, now: Stamp) {
        *self = self.rolled_to(now);
        self.in_period = self.in_period.saturating_add(clamp_unsigned(notional.0));
    }

    pub fn at(self, now: Stamp) -> wire::Volume {
        let Self { in_period, in_period_before, .. } = self.rolled_to(now);
        wire::Volume {
            this_period: Usd(in_period.into()),
            last_period: Usd(in_period_before.into()),
        }
    }

    fn rolled_to(self, now: Stamp) -> Self {
        let period = now.0 / VOLUME_PERIOD.0;
        match period.saturating_sub(self.period) {
            0 => self,
            1 => Self { period, in_period: 0, in_period_before: self.in_period },
            _ => Self { period, ..Self::default() },
        }
    }
}
