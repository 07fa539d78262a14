//! The model's one number. It saturates, so that no record can make the audit overflow.

use std::{fmt, ops};

use borsh::{BorshDeserialize, BorshSerialize};
use ethnum::I256;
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

    /// This × `part` ÷ `of`, rounded toward zero. The product may be wider than the result.
    pub fn share(self, part: Wide, of: Wide) -> Wide {
        if let Some(product) = self.0.checked_mul(part.0) {
            return Wide(product) / of;
        }
        let share = (I256::new(self.0) * part.0).checked_div(of.0.into()).unwrap_or_default();
        Wide(share.clamp(i128::MIN.into(), i128::MAX.into()).as_i128())
    }

    /// Whether this is at most `slack` millionths from `other`.
    pub fn is_near(self, other: Wide, slack: i128) -> bool {
        (self - other).abs().0 <= slack
    }

    /// Most numbers fit in 64 bits, where a product or a quotient is one instruction.
    #[inline]
    fn narrow(self) -> Option<i64> {
        self.0.try_into().ok()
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
}

impl ops::Mul for Wide {
    type Output = Wide;

    #[inline]
    fn mul(self, other: Wide) -> Wide {
        match (self.narrow(), other.narrow()) {
            (Some(left), Some(right)) => Wide(i128::from(left) * i128::from(right)),
            _ => Wide(self.0.saturating_mul(other.0)),
        }
    }
}

impl ops::Div for Wide {
    type Output = Wide;

    /// Rounds toward zero. Nothing shared among none is nothing.
    #[inline]
    fn div(self, other: Wide) -> Wide {
        match (self.narrow(), other.narrow()) {
            (Some(left), Some(right @ 1..)) => Wide((left / right).into()),
            _ => Wide(self.0.checked_div(other.0).unwrap_or(0)),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn narrow_and_wide_arithmetic_agree_at_every_edge() {
        let sizes = [0, 1, 7, MICRO, i64::MAX.into(), 1 << 63, (1 << 63) + 1, i128::MAX];
        let numbers = || sizes.into_iter().flat_map(|it| [it, -it]).chain([i128::MIN]);
        for (left, right) in numbers().flat_map(|left| numbers().map(move |right| (left, right))) {
            assert_eq!((Wide(left) * Wide(right)).0, left.saturating_mul(right));
            assert_eq!((Wide(left) / Wide(right)).0, left.checked_div(right).unwrap_or(0));
        }
    }
}
