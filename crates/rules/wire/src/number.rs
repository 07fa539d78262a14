//! Quantities. Each is an integer count of millionths, written as a decimal string.
//!
//! The operators panic on overflow, in release builds too, and name their caller. Input is bounded by the `MAX` of its
//! type before any arithmetic, which keeps every product and sum far inside `i128`.

use std::fmt;

use crate::ParseError;
use crate::text::written_as_text;

/// Millionths in one whole unit.
pub const MICRO: i128 = 1_000_000;

macro_rules! decimal {
    ($(#[doc = $doc:literal])+ $name:ident($inner:ty), $sign:literal) => {
        $(#[doc = $doc])+
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub $inner);

        impl $name {
            pub const ZERO: Self = Self(0);

            /// That many whole units.
            pub const fn whole(units: $inner) -> Self {
                Self(units * MICRO as $inner)
            }

            /// The millionths, widened for multiplying.
            #[inline]
            pub const fn wide(self) -> i128 {
                self.0 as i128
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                show_micros(self.wide(), f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let micros = parse_micros(text)?.try_into();
                micros.map(Self).map_err(|_| ParseError::new(text, "in range"))
            }
        }

        written_as_text!($name, concat!("^", $sign, r"[0-9]+(\.[0-9]{1,6})?$"), concat!($($doc),+));
        decimal!(@operator $name, Add, add, AddAssign, add_assign);
        decimal!(@operator $name, Sub, sub, SubAssign, sub_assign);

        impl std::iter::Sum for $name {
            fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
                items.fold(Self::ZERO, |total, item| total + item)
            }
        }
    };
    (@operator $name:ident, $op:ident, $method:ident, $assign:ident, $assign_method:ident) => {
        impl std::ops::$op for $name {
            type Output = Self;

            #[inline]
            #[track_caller]
            fn $method(self, other: Self) -> Self {
                Self(std::ops::$op::$method(self.0, other.0))
            }
        }

        impl std::ops::$assign for $name {
            #[inline]
            #[track_caller]
            fn $assign_method(&mut self, other: Self) {
                *self = std::ops::$op::$method(*self, other);
            }
        }
    };
}

decimal! {
    /// A quantity of a collateral asset.
    Amount(u64), ""
}
decimal! {
    /// Dollars, which may be negative.
    Usd(i128), "-?"
}
decimal! {
    /// Dollars for one whole unit of an asset or a contract.
    Price(u64), ""
}
decimal! {
    /// A number of contracts. A position is negative when short; an order is always positive.
    Size(i64), "-?"
}
decimal! {
    /// A fraction: 0.02 is two percent.
    Rate(i64), "-?"
}

impl Amount {
    /// The most of one asset that can exist: a trillion units.
    pub const MAX: Self = Self::whole(1_000_000_000_000);
}

impl Price {
    /// The highest price: a billion dollars.
    pub const MAX: Self = Self::whole(1_000_000_000);
}

impl Size {
    /// The largest order or open interest: a hundred billion contracts.
    pub const MAX: Self = Self::whole(100_000_000_000);
}

impl Rate {
    pub const ONE: Self = Self::whole(1);
}

impl std::ops::Neg for Usd {
    type Output = Self;

    #[inline]
    #[track_caller]
    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl std::ops::Neg for Size {
    type Output = Self;

    #[inline]
    #[track_caller]
    fn neg(self) -> Self {
        Self(-self.0)
    }
}

/// Writes without allocating, because a large JSON answer is mostly these.
fn show_micros(micros: i128, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    /// Room for a sign, the 39 digits of an `i128` and a point, which is seventh from the end.
    const POINT: usize = 34;
    let mut text = [b'0'; POINT + 7];
    let mut digits = itoa::Buffer::new();
    let digits = match u64::try_from(micros.unsigned_abs()) {
        Ok(narrow) => digits.format(narrow),
        Err(_) => digits.format(micros.unsigned_abs()),
    };
    let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(6));
    text[POINT - whole.len()..POINT].copy_from_slice(whole);
    text[POINT + 7 - fraction.len()..].copy_from_slice(fraction);
    let first = POINT - whole.len().max(1);
    (text[first - 1], text[POINT]) = (b'-', b'.');
    let text = str::from_utf8(&text[first - usize::from(micros < 0)..]).map_err(|_| fmt::Error)?;
    f.pad(text.trim_end_matches('0').trim_end_matches('.'))
}

fn parse_micros(text: &str) -> Result<i128, ParseError> {
    parse_decimal(text, 6, "a number with at most six decimals")
}

/// Refuses what it would have to round or guess at: one decimal too many, an exponent, a comma.
pub(crate) fn parse_decimal(
    text: &str,
    decimals: usize,
    expected: &'static str,
) -> Result<i128, ParseError> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
    let digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    if !digits(whole.strip_prefix('-').unwrap_or(whole)) || !digits(fraction) {
        return Err(ParseError::new(text, "a plain decimal number such as 1250.5"));
    }
    if fraction.len() > decimals {
        return Err(ParseError::new(text, expected));
    }
    format!("{whole}{fraction:0<decimals$}").parse().map_err(|_| ParseError::new(text, "in range"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimals_read_back_as_written() {
        for (text, micros) in
            [("0", 0), ("100", 100_000_000), ("-0.000001", -1), ("1.5", 1_500_000)]
        {
            assert_eq!(text.parse(), Ok(Usd(micros)));
            assert_eq!(Usd(micros).to_string(), text);
        }
        for power in 0..38 {
            for micros in [-1, 0, 1].map(|near| 10_i128.pow(power) + near) {
                assert_eq!(Usd(micros).to_string().parse(), Ok(Usd(micros)));
                assert_eq!(Usd(-micros).to_string().parse(), Ok(Usd(-micros)));
            }
        }
        assert_eq!(Usd(i128::MIN).to_string().parse(), Ok(Usd(i128::MIN)));
    }

    #[test]
    fn text_that_needs_rounding_or_guessing_is_refused() {
        for text in ["", "-1", "1.", ".5", "1,000", "1e3", "+1", "0.0000001", "18446744073710"] {
            assert!(text.parse::<Amount>().is_err(), "{text:?} was accepted");
        }
    }
}
