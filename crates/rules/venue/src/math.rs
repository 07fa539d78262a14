//! Integer arithmetic, with the rounding in each name.

use std::hint::select_unpredictable;

use ethnum::I256;
use num_modular::Normalized2by1Divisor;
use wire::{Amount, FinePrice, MICRO, Price, Rate, Size, Usd};

/// `a` × `b` ÷ `c` for a positive `c`. The product may be any size, and the result saturates.
#[inline]
pub(crate) fn mul_div_floor(a: i128, b: i128, c: i128) -> i128 {
    #[cold]
    fn widest(a: i128, b: i128, c: i128) -> i128 {
        let quotient = (I256::new(a) * I256::new(b)).div_euclid(I256::new(c));
        quotient.clamp(I256::new(-i128::MAX), I256::new(i128::MAX)).as_i128()
    }
    let product = match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    };
    let Some(product) = product else { return widest(a, b, c) };
    // Dividing without a sign takes half as long. `!x` is −x − 1, so a negative rounds down too.
    let sign = product >> 127;
    sign ^ ((sign ^ product).cast_unsigned() / c.cast_unsigned()).cast_signed()
}

/// What [`mul_div_floor`] drops, out of `c`, which must be below 2⁶³.
pub(crate) fn mul_remainder(a: i128, b: i128, c: i128) -> i128 {
    a.rem_euclid(c) * b.rem_euclid(c) % c
}

#[inline]
pub(crate) fn mul_div_ceil(a: i128, b: i128, c: i128) -> i128 {
    -mul_div_floor(-a, b, c)
}

/// [`mul_div_floor`] by a constant, which is two more multiplications and no division.
#[inline]
fn mul_div_floor_by<const DIVISOR: u64>(a: i128, b: i128) -> i128 {
    #[cold]
    fn any(a: i128, b: i128, c: u64) -> i128 {
        mul_div_floor(a, b, c.into())
    }
    let shift = DIVISOR.leading_zeros();
    let inverse = const { Normalized2by1Divisor::<u64>::new(DIVISOR << DIVISOR.leading_zeros()) };
    let (Ok(narrow_a), Ok(narrow_b)) = (i64::try_from(a), i64::try_from(b)) else {
        return any(a, b, DIVISOR);
    };
    let product = i128::from(narrow_a) * i128::from(narrow_b);
    let sign = product >> 127;
    match (sign ^ product).cast_unsigned() {
        whole if whole >> 64 >= u128::from(DIVISOR) => any(a, b, DIVISOR),
        whole => sign ^ i128::from(inverse.div_rem_2by1(whole << shift).0),
    }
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

/// The same, rounded up. Margins and fees are never negative, which saves half the work.
#[inline]
fn scale_ceil(a: i128, b: i128) -> Usd {
    #[cold]
    fn any(a: i128, b: i128) -> Usd {
        -scale_floor(-a, b)
    }
    let narrow = u64::try_from(a).ok().zip(u64::try_from(b).ok());
    match narrow.and_then(|(a, b)| a.checked_mul(b)?.checked_add(MICRO as u64 - 1)) {
        Some(product) => Usd((product / MICRO as u64).into()),
        None => any(a, b),
    }
}

/// What `size` costs at `price`, with its sign.
#[inline]
pub(crate) fn value_floor(size: Size, price: Price) -> Usd {
    scale_floor(size.wide(), price.wide())
}

#[inline]
pub(crate) fn value_ceil(size: Size, price: Price) -> Usd {
    scale_ceil(size.wide(), price.wide())
}

/// A position's [`value_floor`], and its notional, which is the [`value_ceil`] of its magnitude.
/// Longs and shorts come in no order, so it does not branch on the sign.
#[inline]
pub(crate) fn value_and_notional(size: Size, price: Price) -> (Usd, Usd) {
    #[cold]
    fn any(size: Size, price: Price) -> (Usd, Usd) {
        (value_floor(size, price), value_ceil(magnitude(size), price))
    }
    let Some(product) = size.0.unsigned_abs().checked_mul(price.0) else { return any(size, price) };
    let floor = (product / MICRO as u64) as i64;
    let ceil = floor + i64::from(!product.is_multiple_of(MICRO as u64));
    (Usd(select_unpredictable(size.0 < 0, -ceil, floor).into()), Usd(ceil.into()))
}

/// A size times a [`FinePrice`] is in this fraction of a micro-dollar.
pub(crate) const FINE_UNIT: i128 = MICRO * FinePrice::PER_MICRO;

#[inline]
pub(crate) fn fine_value_floor(size: Size, price: FinePrice) -> Usd {
    Usd(mul_div_floor_by::<{ FINE_UNIT as u64 }>(size.wide(), price.0))
}

pub(crate) fn fine(price: Price) -> FinePrice {
    price.into()
}

pub(crate) fn coarse_floor(price: FinePrice) -> Price {
    Price(clamp_unsigned(price.0 / FinePrice::PER_MICRO))
}

#[inline]
pub(crate) fn share_floor(value: Usd, rate: Rate) -> Usd {
    scale_floor(value.0, rate.wide())
}

#[inline]
pub(crate) fn share_ceil(value: Usd, rate: Rate) -> Usd {
    scale_ceil(value.0, rate.wide())
}

/// What `amount` is worth at `price` less `discount`.
#[inline]
pub(crate) fn worth_floor(amount: Amount, price: Price, discount: Rate) -> Usd {
    if amount == Amount::ZERO {
        return Usd::ZERO;
    }
    let unit = price.wide() * (MICRO - discount.wide());
    Usd(mul_div_floor_by::<{ (MICRO * MICRO) as u64 }>(amount.wide(), unit))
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

pub(crate) fn gap(old: Price, new: Price) -> Price {
    Price(old.0.abs_diff(new.0))
}

/// `size`, rounded down to whole lots.
pub(crate) fn lots_floor(size: Size, lot: Size) -> Size {
    Size(size.0 - size.0 % lot.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs_near(edges: &[i128]) -> impl Iterator<Item = (i128, i128)> {
        let near = edges.iter().flat_map(|it| [it - 1, *it, it + 1, -it - 1, -it, 1 - it]);
        near.clone().flat_map(move |a| near.clone().map(move |b| (a, b)))
    }

    #[test]
    fn products_past_128_bits_are_exact() {
        let big = 10_i128.pow(30);
        assert_eq!(mul_div_floor(big, big, 3 * big), big / 3);
        assert_eq!(mul_div_ceil(big, big, 3 * big), big / 3 + 1);
        assert_eq!(mul_div_floor(-big, big, 3 * big), -(big / 3) - 1);
        assert_eq!(mul_div_floor(big, big, 1), i128::MAX);
        assert_eq!(worth_floor(Amount::MAX, Price::MAX, Rate(250_000)), Usd(75 * 10_i128.pow(25)));
    }

    #[test]
    fn the_narrow_paths_agree_with_256_bits_at_every_edge() {
        let edges = [0, MICRO, 1 << 32, 1 << 63, 1 << 64, (1 << 64) / MICRO];
        for (a, b) in pairs_near(&edges) {
            let floor = |a: i128| (I256::new(a) * b).div_euclid(I256::new(MICRO)).as_i128();
            assert_eq!(
                (mul_div_floor(a, b, MICRO), mul_div_ceil(a, b, MICRO)),
                (floor(a), -floor(-a))
            );
            if a.checked_mul(b).is_some_and(|it| it > i128::MIN) {
                assert_eq!((scale_floor(a, b).0, scale_ceil(a, b).0), (floor(a), -floor(-a)));
            }
        }
    }

    #[test]
    fn dividing_by_a_constant_agrees_with_dividing_at_every_edge() {
        const TRILLION: u64 = 10_u64.pow(12);
        const QUINTILLION: u64 = 10_u64.pow(18);
        let edges = [0, 3, MICRO, TRILLION.into(), 2 * i128::from(TRILLION), FINE_UNIT, 1 << 63];
        for (a, b) in pairs_near(&edges) {
            let expected = [TRILLION, QUINTILLION].map(|it| mul_div_floor(a, b, it.into()));
            let found = [mul_div_floor_by::<TRILLION>(a, b), mul_div_floor_by::<QUINTILLION>(a, b)];
            assert_eq!(found, expected, "{a} × {b}");
        }
    }

    #[test]
    fn a_value_and_a_notional_together_are_what_each_is_alone() {
        for (size, price) in pairs_near(&[0, 7, MICRO, 1 << 32, (1 << 64) / MICRO, 1 << 60]) {
            let (size, price) = (Size(size as i64), Price(price.unsigned_abs() as u64));
            let alone = (value_floor(size, price), value_ceil(magnitude(size), price));
            assert_eq!(value_and_notional(size, price), alone);
        }
    }

    #[test]
    fn rounding_keeps_its_direction_on_both_sides_of_zero() {
        assert_eq!([-7, -6, -1, 0, 7].map(|it| mul_div_floor(it, 1, 3)), [-3, -2, -1, 0, 2]);
        assert_eq!(value_floor(Size(1), Price(1_500_000)), Usd(1));
        assert_eq!(value_ceil(Size(1), Price(1_500_000)), Usd(2));
        assert_eq!(value_floor(Size(-1), Price(1_500_000)), Usd(-2));
        assert_eq!(value_floor(-Size::MAX - Size(1), Price(1_500_000)).0 % 10, -2);
    }
}
