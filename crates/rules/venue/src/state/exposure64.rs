//! An [`Exposure`] in 64 bits, which is one line of memory and is added up four fields at a time.
//!
//! It only saves time. Whatever does not fit is worked out in 128 bits, so money needs no bounds.

use std::hint::select_unpredictable;
use std::ops::{Add, Sub};

use wire::Usd;

use super::listings::MarketState;
use super::stake::{Exposure, Position, Quote};
use crate::math::{RATE_BITS, is_narrow, narrow_ceil, narrow_floor};

/// A number that is [narrowed](narrow) is under 2⁵⁷ either way, which is $144 billion. So 64 of them can be added up.
const BITS: u32 = 57;

/// Its fields are those of an [`Exposure`]. Sums do not test the range, so one that is kept must be [`checked`](Self::checked).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
#[repr(C)]
pub(crate) struct Exposure64 {
    pub unrealised: i64,
    pub funding: i64,
    pub notional: i64,
    pub maintenance: i64,
    pub initial: i64,
    pub reserved: i64,
    pub unpriced: i64,
    pub at_risk: i64,
}

/// `value`, if it is small enough to be added up in 64 bits.
#[inline(always)]
pub(crate) fn narrow(value: Usd) -> Option<i64> {
    (value.0.wrapping_add(1 << BITS) >> (BITS + 1) == 0).then_some(value.0 as i64)
}

macro_rules! fieldwise {
    ($($field:ident)*) => {
        impl Exposure64 {
            #[inline]
            pub fn of(wide: &Exposure) -> Option<Self> {
                Some(Self { $($field: narrow(wide.$field)?),* })
            }

            #[inline(always)]
            pub fn wide(&self) -> Exposure {
                Exposure { $($field: Usd(self.$field.into())),* }
            }

            #[inline(always)]
            pub fn checked(self) -> Option<Self> {
                ((0 $(| self.$field.wrapping_add(1 << BITS))*) >> (BITS + 1) == 0).then_some(self)
            }
        }

        impl Add for Exposure64 {
            type Output = Self;

            #[inline(always)]
            fn add(self, other: Self) -> Self {
                Self { $($field: self.$field.wrapping_add(other.$field)),* }
            }
        }

        impl Sub for Exposure64 {
            type Output = Self;

            #[inline(always)]
            fn sub(self, other: Self) -> Self {
                Self { $($field: self.$field.wrapping_sub(other.$field)),* }
            }
        }
    };
}
fieldwise!(unrealised funding notional maintenance initial reserved unpriced at_risk);

impl Exposure64 {
    /// That of a position and a quote in one market.
    #[inline]
    pub fn of_stake(position: &Position, quote: &Quote, market: &MarketState) -> Option<Self> {
        let wide = || {
            let reserved = quote.reserved(position.size, market);
            Self::of(&Exposure { reserved, ..position.exposure(market) })
        };
        let Some(exposure) = Self::of_small_stake(position, quote, market) else {
            std::hint::cold_path();
            return wide();
        };
        debug_assert_eq!(Some(exposure), wide());
        Some(exposure)
    }

    /// There is none past about $300 million, or if the mark is in doubt.
    #[inline(always)]
    fn of_small_stake(position: &Position, quote: &Quote, market: &MarketState) -> Option<Self> {
        let (held, mark, terms) = (position.size.0.unsigned_abs(), market.mark().0, &market.terms);
        let [maintenance, initial] =
            [terms.maintenance_margin.0.cast_unsigned(), terms.initial_margin.0.cast_unsigned()];
        if !is_narrow(held, mark)
            || (maintenance | initial) >> RATE_BITS != 0
            || market.pricing.in_doubt()
        {
            return None;
        }
        let reserved = quote.narrow_reserve(position.size, market)?.cast_signed();
        if held == 0 && position.cost == Usd::ZERO {
            return Some(Self { reserved, ..Self::default() });
        }
        let notional = narrow_ceil(held, mark);
        let value = select_unpredictable(
            position.size.0 < 0,
            notional.wrapping_neg(),
            narrow_floor(held, mark),
        );
        let unrealised = i128::from(value.cast_signed()).wrapping_sub(position.cost.0);
        Some(Self {
            unrealised: narrow(Usd(unrealised))?,
            funding: narrow(position.accrued_funding(market))?,
            notional: notional.cast_signed(),
            maintenance: narrow_ceil(notional, maintenance).cast_signed(),
            initial: narrow_ceil(notional, initial).cast_signed(),
            reserved,
            ..Self::default()
        })
    }

    /// What positions and resting orders need together.
    #[inline(always)]
    pub fn required(&self) -> i64 {
        self.initial + self.reserved
    }

    /// The unrealised result, with marks in doubt at their worse values.
    #[inline(always)]
    pub fn worse_result(&self) -> i64 {
        self.unrealised - self.at_risk
    }
}
