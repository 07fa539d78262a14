//! Holds each operation to exact integers, on limbs at the edges of the invariant.

use fearless_simd::{Level, kernel};
use num_bigint::BigUint;
use rand::prelude::*;

use super::*;

const LIMB_MAX: u64 = (1 << LIMB_BITS) + (1 << 18) - 1;
const ROUNDS: usize = 4_000;

type Limbs = [u64; LIMBS];

fn prime() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn integer(limbs: Limbs) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |sum, limb| (sum << LIMB_BITS) + limb)
}

/// A quarter are next to 0 or p. In the rest, about half of the limbs are at some edge.
fn draw(random: &mut StdRng) -> Limbs {
    if random.random_ratio(1, 4) {
        let mut limbs = *[[0; LIMBS], PRIME].choose(random).unwrap();
        limbs[0] = limbs[0].saturating_add_signed(random.random_range(-2..=20));
        return limbs;
    }
    let edges = [0, 1, LIMB_MASK - 19, LIMB_MASK, LIMB_MASK + 1, LIMB_MAX];
    from_fn(|_| match random.random() {
        true => *edges.choose(random).unwrap(),
        false => random.random_range(0..=LIMB_MAX),
    })
}

#[target_feature(enable = "avx512f")]
fn field(lanes: [Limbs; LANES]) -> Field {
    Field(from_fn(|at| vector(lanes.map(|limbs| limbs[at]))))
}

#[target_feature(enable = "avx512f")]
fn limbs(field: &Field, lane: usize) -> Limbs {
    field.lane(lane).0.map(|it| _mm_cvtsi128_si64(_mm512_castsi512_si128(it)) as u64)
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn check(result: Field, exact: impl Fn(usize) -> BigUint) {
    for lane in 0..LANES {
        let (found, exact) = (limbs(&result, lane), exact(lane) % prime());
        assert!(found.iter().all(|it| *it <= LIMB_MAX), "{found:x?} breaks the invariant");
        assert_eq!(integer(found) % prime(), exact);
        assert_eq!(integer(limbs(&Field(result.canonical()), lane)), exact);
        assert_eq!(result.is_zero() >> lane & 1 == 1, exact == BigUint::ZERO);
        assert_eq!(result.is_odd() >> lane & 1 == 1, exact.bit(0));
    }
}

kernel!(
    fn check_operations(_level: Avx512) {
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..ROUNDS {
            let [mut a, mut b] = [(); 2].map(|()| from_fn(|_| draw(&mut random)));
            (a[round % LANES], b[round / LANES % LANES]) = ([LIMB_MAX; LIMBS], [LIMB_MAX; LIMBS]);
            let ((x, y), (a, b)) = ((field(a), field(b)), (a.map(integer), b.map(integer)));
            check(x, |lane| a[lane].clone());
            check(x.plus(&y), |lane| &a[lane] + &b[lane]);
            check(x.minus(&y), |lane| &a[lane] + prime() * 2u8 - &b[lane]);
            check(x.times(&y), |lane| &a[lane] * &b[lane]);
            check(x.squared(), |lane| &a[lane] * &a[lane]);
            if round % 100 == 0 {
                check(x.power_for_root(), |lane| a[lane].modpow(&((prime() - 5u8) >> 3), &prime()));
            }

            let bytes: [[u8; 32]; LANES] = random.random();
            let low_bits = |lane: usize| BigUint::from_bytes_le(&bytes[lane]) % (prime() + 19u8);
            check(Field::from_bytes(&bytes), low_bits);
        }
    }
);

#[test]
fn every_operation_is_exact_and_keeps_the_invariant() {
    match Level::new().as_avx512() {
        Some(level) => check_operations(level),
        None => eprintln!("SKIPPED: this processor has no AVX-512 IFMA."),
    }
}
