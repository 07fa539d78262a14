//! Straus's method, with a lane for each digit.
//!
//! A weight is eight words of eight signed hexadecimal digits. Each of the 64 places has a total, and
//! one addition serves the eight places of a word. The totals are then joined by Horner's rule.

use std::arch::x86_64::*;
use std::array::from_fn;

use curve25519_dalek::Scalar;

use crate::Term;
use crate::field::{LANES, splat, vector};
use crate::point::{Addends, Points};

const DIGIT_BITS: usize = 4;
const COFACTOR_BITS: usize = 3;
const WORDS: usize = 8;
/// Each digit is stored with 8 added, so this word is zero.
const ZERO_WORD: u32 = 0x8888_8888;

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn has_small_order(terms: &[Term]) -> bool {
    let mut totals = [Points::identity(); WORDS];
    let mut tables = [Points::identity().addends(); LANES];
    for terms in terms.chunks(LANES) {
        let encodings = from_fn(|lane| terms.get(lane).unwrap_or(&terms[0]).1.0);
        let Some(points) = Points::decode(&encodings) else { return false };
        points.tabulate(&mut tables);
        for ((weight, _), table) in terms.iter().zip(&tables) {
            for (total, word) in totals.iter_mut().zip(words_of(weight)) {
                if word != ZERO_WORD {
                    total.add_multiple(table, digits_of(word));
                }
            }
        }
    }
    let mut sum = joined(&totals);
    sum.shift_first(COFACTOR_BITS);
    sum.is_identity() & 1 == 1
}

/// Lowest first. A scalar is below 2²⁵³, so nothing is carried out of the last.
fn words_of(weight: &Scalar) -> [u32; WORDS] {
    let (words, mut sum) = (weight.as_bytes().as_chunks().0, 0);
    from_fn(|at| {
        sum = (sum >> u32::BITS) + u64::from(u32::from_le_bytes(words[at])) + u64::from(ZERO_WORD);
        sum as u32
    })
}

#[inline]
#[target_feature(enable = "avx512f")]
fn digits_of(word: u32) -> __m512i {
    let places = vector(from_fn(|lane| (lane * DIGIT_BITS) as u64));
    let stored = _mm512_and_si512(_mm512_srlv_epi64(splat(word.into()), places), splat(15));
    _mm512_sub_epi64(stored, splat(8))
}

/// The whole sum, in the first lane.
#[target_feature(enable = "avx512f,avx512ifma")]
fn joined(totals: &[Points; WORDS]) -> Points {
    let mut places = from_fn(|word| totals[word].addends());
    Addends::transpose(&mut places);
    let (mut words, mut sum) = (Points::identity(), Points::identity());
    for (place, addends) in places.iter().enumerate().rev() {
        words.add(addends, 0);
        words.shift(if place > 0 { DIGIT_BITS } else { 0 });
    }
    let words = words.addends();
    for word in (0..WORDS).rev() {
        sum.add(&words.permuted(splat(word as u64)), 0);
        sum.shift_first(if word > 0 { u32::BITS as usize } else { 0 });
    }
    sum
}
