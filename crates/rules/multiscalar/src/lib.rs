//! Shows that a sum of multiples of Ed25519 points has small order, on processors with AVX-512 IFMA.
//!
//! `curve25519-dalek` spreads one point over a vector, and decodes points one at a time. Here each lane has
//! a point of its own, which is about three times as quick. journal/signatures-in-vectors.md says why no library does this for us.
//!
//! It is only a shortcut. A caller takes `true` as proof, and after `false` asks a library. It sees
//! no secret key, does not run in constant time, and has no `unsafe` code.

use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::CompressedEdwardsY;

#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod point;
#[cfg(target_arch = "x86_64")]
mod sum;

/// A weight and its point.
pub type Term = (Scalar, CompressedEdwardsY);

/// Whether every point is on the curve and eight times the sum is zero, if this processor has IFMA.
#[cfg(target_arch = "x86_64")]
pub fn sum_has_small_order(terms: &[Term]) -> Option<bool> {
    fearless_simd::kernel!(
        fn run(_level: Avx512, terms: &[Term]) -> bool {
            sum::has_small_order(terms)
        }
    );
    fearless_simd::Level::new().as_avx512().map(|level| run(level, terms))
}

#[cfg(not(target_arch = "x86_64"))]
pub fn sum_has_small_order(_: &[Term]) -> Option<bool> {
    None
}
