//! Integer arithmetic, with the rounding in each name.

use ethnum::I256;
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
    floor_div(product, c)
}

/// Dividing without a sign takes half as long. `!x` is −x − 1, so a negative rounds down too.
#[inline]
fn floor_div(product: i128, c: i128) -> i128 {
    let sign = product >> 127;
    let (above, below) = ((sign ^ product).cast_unsigned(), c.cast_unsigned());
    let is_narrow = (above | below) >> u64::BITS == 0;
    sign ^ if is_narrow {
        (above as u64 / below as u64).into()
    } else {
        (above / below).cast_signed()
    }
}

/// `value` ÷ a positive `count`, rounded toward zero.
#[inline]
pub(crate) fn divide(value: Usd, count: usize) -> Usd {
    Usd(i64::try_from(value.0)
        .map_or_else(|_| value.0 / count as i128, |it| (it / count as i64).into()))
}

/// A value of this many bits, which is about $560 million, can be scaled by any rate in [`narrow_floor`].
pub(crate) const NARROW_BITS: u32 = 49;
/// Enough for a rate of one.
pub(crate) const RATE_BITS: u32 = 20;

/// Whether `size` at `price` is surely worth no more than [`NARROW_BITS`] can hold.
#[inline(always)]
pub(crate) fn is_narrow(size: u64, price: u64) -> bool {
    (u128::from(size) * u128::from(price)) >> (NARROW_BITS + RATE_BITS - 1) == 0
}

/// `a` × `b` ÷ a million, for a product that the caller knows to be under 2⁶⁹. A million is 2⁶ × 5⁶.
#[inline(always)]
pub(crate) fn narrow_floor(a: u64, b: u64) -> u64 {
    narrow_quotient(u128::from(a) * u128::from(b))
}

#[inline(always)]
pub(crate) fn narrow_ceil(a: u64, b: u64) -> u64 {
    narrow_quotient((u128::from(a) * u128::from(b)).wrapping_add(MICRO as u128 - 1))
}

#[inline(always)]
pub(crate) fn narrow_rounded(a: u64, b: u64, is_up: bool) -> u64 {
    let rounding = u64::from(is_up).wrapping_neg() & (MICRO as u64 - 1);
    narrow_quotient((u128::from(a) * u128::from(b)).wrapping_add(rounding.into()))
}

#[inline(always)]
fn narrow_quotient(product: u128) -> u64 {
    debug_assert_eq!(product >> 70, 0);
    (product >> 6) as u64 / const { 5_u64.pow(6) }
}

/// What [`mul_div_floor`] drops, out of `c`, which must be below 2⁶³.
pub(crate) fn mul_remainder(a: i128, b: i128, c: i128) -> i128 {
    a.rem_euclid(c) * b.rem_euclid(c) % c
}

#[inline]
pub(crate) fn mul_div_ceil(a: i128, b: i128, c: i128) -> i128 {
    -mul_div_floor(-a, b, c)
}

/// `a` × `b` ÷ a million. Most products fit 64 bits, where dividing is a multiplication.
#[inline]
fn scale_floor(a: i128, b: i128) -> Usd {
    #[cold]
    fn wide(a: i128, b: i128) -> i128 {
        floor_div(a * b, MICRO)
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

/// A size times a [`FinePrice`] is in this fraction of a micro-dollar.
pub(crate) const FINE_UNIT: i128 = MICRO * FinePrice::PER_MICRO;

#[inline]
pub(crate) fn fine_value_floor(size: Size, price: FinePrice) -> Usd {
    Usd(mul_div_floor(size.wide(), price.0, FINE_UNIT))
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
    #[inline(never)]
    fn wide(amount: Amount, price: Price, discount: Rate) -> Usd {
        Usd(mul_div_floor(amount.wide(), price.wide() * (MICRO - discount.wide()), MICRO * MICRO))
    }
    // 10¹² is 2¹² × 5¹². After the shift, up to $75,000 fits 64 bits, where dividing is a multiplication.
    let narrow = || {
        let kept = u64::try_from(Rate::ONE.0 - discount.0).ok()?;
        let product = u128::from(amount.0) * u128::from(price.0.checked_mul(kept)?);
        Some(u64::try_from(product >> 12).ok()? / const { 5_u64.pow(12) })
    };
    narrow().map_or_else(|| wide(amount, price, discount), |worth| Usd(worth.into()))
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
        let near = edges.into_iter().flat_map(|it| [it - 1, it, it + 1, -it - 1, -it, 1 - it]);
        for (a, b) in near.clone().flat_map(|a| near.clone().map(move |b| (a, b))) {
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
    fn worth_is_exact_on_both_sides_of_its_narrow_path() {
        for (price, discount) in [(1_000_000, 0), (999_983, 25_000), (1 << 44, 1), (1 << 45, 7)] {
            let unit = i128::from(price) * (MICRO - i128::from(discount));
            let edge = ((1 << 76) / unit) as u64;
            for amount in [0, 1, 999_999, edge - 1, edge, edge + 1] {
                let exact = Usd(i128::from(amount) * unit / (MICRO * MICRO));
                assert_eq!(worth_floor(Amount(amount), Price(price), Rate(discount)), exact);
            }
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
