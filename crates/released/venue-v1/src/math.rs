//! Integer arithmetic, with the rounding in each name.

use ethnum::I256;
use wire::{Amount, MICRO, Price, Rate, Size, Usd};

/// `a` × `b` ÷ `c` for a positive `c`. The product may be any size, and the result saturates.
pub(crate) fn mul_div_floor(a: i128, b: i128, c: i128) -> i128 {
    match a.checked_mul(b) {
        // Dividing without a sign takes half as long.
        Some(product @ 0..) => (product.cast_unsigned() / c.cast_unsigned()).cast_signed(),
        Some(product) => product.div_euclid(c),
        None => {
            let quotient = (I256::new(a) * I256::new(b)).div_euclid(I256::new(c));
            quotient.clamp(I256::new(-i128::MAX), I256::new(i128::MAX)).as_i128()
        }
    }
}

pub(crate) fn mul_div_ceil(a: i128, b: i128, c: i128) -> i128 {
    -mul_div_floor(-a, b, c)
}

/// `a` × `b` ÷ a million. Most products fit 64 bits, where dividing is a multiplication.
#[inline]
fn scale_floor(a: i128, b: i128) -> Usd {
    #[cold]
    fn wide(a: i128, b: i128) -> i128 {
        (a * b).div_euclid(MICRO)
    }
    let narrow = i64::try_from(a).ok().zip(i64::try_from(b).ok());
    Usd(match narrow.and_then(|(a, b)| a.checked_mul(b)) {
        Some(product) => product.div_euclid(MICRO as i64).into(),
        None => wide(a, b),
    })
}

/// What `size` costs at `price`, with its sign.
#[inline]
pub(crate) fn value_floor(size: Size, price: Price) -> Usd {
    scale_floor(size.wide(), price.wide())
}

#[inline]
pub(crate) fn value_ceil(size: Size, price: Price) -> Usd {
    -value_floor(-size, price)
}

#[inline]
pub(crate) fn share_floor(value: Usd, rate: Rate) -> Usd {
    scale_floor(value.0, rate.wide())
}

#[inline]
pub(crate) fn share_ceil(value: Usd, rate: Rate) -> Usd {
    -share_floor(-value, rate)
}

/// What `amount` is worth at `price` less `discount`.
pub(crate) fn worth_floor(amount: Amount, price: Price, discount: Rate) -> Usd {
    if amount == Amount::ZERO {
        return Usd::ZERO;
    }
    Usd(mul_div_floor(amount.wide() * price.wide(), MICRO - discount.wide(), MICRO * MICRO))
}

/// The least amount that is worth `value` at a positive `price` less `discount`.
pub(crate) fn amount_ceil(value: Usd, price: Price, discount: Rate) -> Amount {
    let unit = price.wide() * (MICRO - discount.wide());
    Amount(clamp_unsigned(mul_div_ceil(value.0, MICRO * MICRO, unit)))
}

/// The most that `value` buys at a positive `price`.
pub(crate) fn amount_floor(value: Usd, price: Price) -> Amount {
    Amount(clamp_unsigned(mul_div_floor(value.0, MICRO, price.wide())))
}

pub(crate) fn clamp_unsigned(number: i128) -> u64 {
    number.clamp(0, u64::MAX.into()) as u64
}

#[inline]
pub(crate) fn magnitude(size: Size) -> Size {
    Size(size.0.abs())
}

/// `size`, rounded down to whole lots.
pub(crate) fn lots_floor(size: Size, lot: Size) -> Size {
    Size(size.0 - size.0 % lot.0)
}
