//! What a released client is told in place of a variant that it does not know.

use borsh::BorshSerialize;

use crate::*;

pub(super) trait Nearest {
    /// Itself, or the variant of version 1 that comes nearest in meaning.
    fn nearest(self) -> Self;
}

/// Whether `value`'s variant comes no later than that of `last`.
fn is_up_to<T: BorshSerialize>(value: &T, last: &T) -> bool {
    encode(value)[0] <= encode(last)[0]
}

macro_rules! nearest {
    ($($name:ident: after $last:ident => $nearest:ident;)+) => {$(
        impl Nearest for $name {
            fn nearest(self) -> Self {
                if is_up_to(&self, &Self::$last) { self } else { Self::$nearest }
            }
        }
    )+};
}

nearest! {
    CashReason: after BadDebt => BadDebt;
    ClaimChange: after Stage => WrittenOff;
    FillKind: after Deleverage => Deleverage;
    LienChange: after Expired => Released;
    OrderChange: after PricesStale => Cancelled;
    Role: after Diverged => InDoubt;
    SeizureReason: after PoolShort => Settlement;
}

impl Nearest for Seizure {
    fn nearest(self) -> Self {
        Self { reason: self.reason.nearest(), ..self }
    }
}

/// A new refusal keeps its message, and whether it is worth trying again.
impl Nearest for Refusal {
    fn nearest(self) -> Self {
        if is_up_to(&self, &Self::ProposalOutdated) {
            self
        } else if matches!(self, Self::PriceInDoubt { .. }) {
            Self::PricesStale
        } else if self.is_retryable() {
            Self::unavailable(self)
        } else {
            Self::invalid(self)
        }
    }
}
