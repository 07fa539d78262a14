//! Holds sums to those of `curve25519-dalek`.

use curve25519_dalek::constants::{ED25519_BASEPOINT_COMPRESSED, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::prelude::*;
use tidewater_multiscalar::{Term, sum_has_small_order};

/// A seeded generator, unless the test cannot run here.
fn start() -> Option<StdRng> {
    let can_run = sum_has_small_order(&[]).inspect(|is_zero| assert!(is_zero)).is_some();
    if !can_run {
        eprintln!("SKIPPED: this processor has no AVX-512 IFMA.");
    }
    can_run.then(|| StdRng::seed_from_u64(1))
}

/// It has torsion, seven times in eight.
fn point(random: &mut StdRng) -> CompressedEdwardsY {
    let mut encodings = std::iter::repeat_with(|| CompressedEdwardsY(random.random()));
    encodings.find(|it| it.decompress().is_some()).unwrap()
}

/// Of any length, and often with runs of the digits that carry or vanish.
fn weight(random: &mut StdRng) -> Scalar {
    let (length, run) = (random.random_range(0..=32), [0, 0x77, 0x78, 0x88, 0xff].choose(random));
    let run = run.copied().filter(|_| random.random());
    let byte = |at| if at < length { run.unwrap_or_else(|| random.random()) } else { 0 };
    let weight = Scalar::from_bytes_mod_order(std::array::from_fn(byte));
    if random.random_ratio(1, 8) { -weight } else { weight }
}

/// The terms pass with the negation of the library's sum, whatever its torsion, and fail with one point more.
#[track_caller]
fn check(mut terms: Vec<Term>, random: &mut StdRng) {
    let sum: EdwardsPoint = terms.iter().map(|(by, it)| by * it.decompress().unwrap()).sum();
    let balance = EIGHT_TORSION.choose(random).unwrap() - sum;
    terms.push((Scalar::ONE, balance.compress()));
    terms.shuffle(random);
    assert_eq!(sum_has_small_order(&terms), Some(true), "{terms:?}");
    terms.push((Scalar::ONE, ED25519_BASEPOINT_COMPRESSED));
    assert_eq!(sum_has_small_order(&terms), Some(false), "{terms:?}");
}

#[test]
fn sums_of_every_length_are_the_librarys() {
    let Some(mut random) = start() else { return };
    for length in (0..40).cycle().take(400).chain([255, 600]) {
        check(
            (0..length).map(|_| (weight(&mut random), point(&mut random))).collect(),
            &mut random,
        );
    }
}

#[test]
fn every_bit_of_a_weight_counts_in_every_lane() {
    let Some(mut random) = start() else { return };
    for bit in 0..253 {
        let mut bytes = [0; 32];
        bytes[bit / 8] = 1 << (bit % 8);
        let weight = Scalar::from_bytes_mod_order(bytes);
        check((0..8).map(|_| (weight, point(&mut random))).collect(), &mut random);
    }
}

#[test]
fn equal_and_opposite_points_are_no_special_case() {
    let Some(mut random) = start() else { return };
    for _ in 0..50 {
        let (weight, point) = (weight(&mut random), point(&mut random));
        let opposite = (-point.decompress().unwrap()).compress();
        check(vec![(weight, point); 9], &mut random);
        check(vec![(weight, point), (weight, opposite), (-weight, point)], &mut random);
    }
}

#[test]
fn an_encoding_is_the_same_point_as_in_the_library_or_fails_the_sum() {
    let Some(mut random) = start() else { return };
    // With either sign, every y that is below 256 or within that of 2²⁵⁵, which includes all from p on.
    let edges = [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)].map(|(middle, last)| {
        (0..=u8::MAX).map(move |first| {
            let mut bytes = [middle; 32];
            (bytes[0], bytes[31]) = (first, last);
            bytes
        })
    });
    let others: [[u8; 32]; 500] = random.random();
    for (number, bytes) in edges.into_iter().flatten().chain(others).enumerate() {
        let encoding = CompressedEdwardsY(bytes);
        if encoding.decompress().is_some() {
            check(vec![(Scalar::from(random.random::<u64>()), encoding)], &mut random);
        } else {
            let mut terms = vec![(Scalar::ZERO, ED25519_BASEPOINT_COMPRESSED); 11];
            terms[number % 11].1 = encoding;
            assert_eq!(sum_has_small_order(&terms), Some(false), "{encoding:?}");
        }
    }
}
