//! The model's one number. It saturates, so that no record can make the audit overflow.

use std::{fmt, ops};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

/// A signed count of millionths.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize
)]
pub struct Wide(pub i128);

pub const ZERO: Wide = Wide(0);
pub const ONE: Wide = Wide(MICRO);

/// Any of `wire`'s quantities, as a [`Wide`].
pub fn wide(quantity: impl Into<Wide>) -> Wide {
    quantity.into()
}

impl Wide {
    pub fn abs(self) -> Wide {
        Wide(self.0.saturating_abs())
    }

    /// The product of two quantities, rounded toward zero.
    pub fn times(self, factor: impl Into<Wide>) -> Wide {
        self * factor.into() / ONE
    }

    /// Whether this is at most `slack` millionths from `other`.
    pub fn is_near(self, other: Wide, slack: i128) -> bool {
        (self - other).abs().0 <= slack
    }
}

macro_rules! operators {
    ($($op:ident $method:ident $saturating:ident,)+) => {$(
        impl ops::$op for Wide {
            type Output = Wide;

            #[inline]
            fn $method(self, other: Wide) -> Wide {
                Wide(self.0.$saturating(other.0))
            }
        }
    )+};
}

operators! {
    Add add saturating_add,
    Sub sub saturating_sub,
    Mul mul saturating_mul,
}

impl ops::Div for Wide {
    type Output = Wide;

    /// Rounds toward zero. Nothing shared among none is nothing.
    fn div(self, other: Wide) -> Wide {
        Wide(self.0.checked_div(other.0).unwrap_or(0))
    }
}

impl ops::Neg for Wide {
    type Output = Wide;

    fn neg(self) -> Wide {
        ZERO - self
    }
}

impl ops::AddAssign for Wide {
    fn add_assign(&mut self, other: Wide) {
        *self = *self + other;
    }
}

impl ops::SubAssign for Wide {
    fn sub_assign(&mut self, other: Wide) {
        *self = *self - other;
    }
}

impl std::iter::Sum for Wide {
    fn sum<I: Iterator<Item = Wide>>(items: I) -> Wide {
        items.fold(ZERO, ops::Add::add)
    }
}

macro_rules! conversions {
    ($($quantity:ident)+) => {$(
        impl From<$quantity> for Wide {
            fn from(quantity: $quantity) -> Wide {
                Wide(quantity.wide())
            }
        }
    )+};
}

conversions!(Amount Usd Price Size Rate);

impl fmt::Display for Wide {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Usd(self.0).fmt(f)
    }
}
