//! Checks many Ed25519 signatures at once, by the batch equation of ZIP-215:
//!
//! ```text
//! 8 · (Σ zᵢ·Rᵢ + Σ zᵢ·kᵢ·Aᵢ − (Σ zᵢ·sᵢ)·B) = 0, for random 64-bit weights zᵢ
//! ```
//!
//! A bad batch passes once in 2⁶⁴ checks. Each check draws secret weights of its own, so nobody can
//! search for such a batch offline. They must never be derived from the batch or from a seed.
//!
//! `ed25519-zebra` has the same equation, and the tests hold this one to its verdicts. With AVX-512 IFMA,
//! [`multiscalar`] may pass a batch. Otherwise `curve25519-dalek` makes the sum, so only that can fail one.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use multiscalar::Term;
use quick_cache::sync::Cache;
use sha2::{Digest, Sha512};

use crate::{Key, Signature};

/// At most about 30 MB. Keys that have been seen only once are dropped first.
const DECODED_KEYS_MAX: usize = 1 << 17;
/// Below this many terms the library uses Straus's method, whose tables outgrow the first cache at
/// the second number. Such a sum is up to a fifth quicker in parts.
const PIPPENGER_TERMS_MIN: usize = 190;
const STRAUS_TERMS_MAX: usize = 80;

static DECODED_KEYS: LazyLock<Cache<[u8; 32], EdwardsPoint>> =
    LazyLock::new(|| Cache::new(DECODED_KEYS_MAX));

/// Whether every signature is good. In bulk this costs far less than one by one.
pub fn all_verify<'a>(items: impl IntoIterator<Item = (Key, &'a [u8], Signature)>) -> bool {
    let items: Vec<_> = items.into_iter().collect();
    if items.len() <= 1 {
        return items.iter().all(|(key, message, signature)| key.verifies(message, signature));
    }
    Equation::of(items).is_some_and(|it| {
        multiscalar::sum_has_small_order(&it.terms) == Some(true) || it.holds_in_library()
    })
}

struct Equation {
    /// The signatures' points, and then the keys and the base point.
    terms: Vec<Term>,
    signatures: usize,
}

impl Equation {
    /// Signatures with the same key share its term. There is no equation if some `s` is not reduced.
    fn of(mut items: Vec<(Key, &[u8], Signature)>) -> Option<Self> {
        items.sort_unstable_by_key(|(key, ..)| *key);
        let mut terms = Vec::with_capacity(2 * items.len() + 1);
        let (mut keys, mut base_weight) = (Vec::with_capacity(items.len()), Scalar::ZERO);
        for of_key in items.chunk_by(|(one, ..), (next, ..)| one == next) {
            let mut key_weight = Scalar::ZERO;
            for (key, message, signature) in of_key {
                let (r, s) = (signature.0.first_chunk()?, signature.0.last_chunk()?);
                let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message);
                // The weights never change the verdict, so replicas and replays still agree.
                let z = Scalar::from(rand::random::<u64>());
                base_weight -= z * Scalar::from_canonical_bytes(*s).into_option()?;
                key_weight += z * Scalar::from_bytes_mod_order_wide(&k.finalize().into());
                terms.push((z, CompressedEdwardsY(*r)));
            }
            keys.push((key_weight, CompressedEdwardsY(of_key[0].0.0)));
        }
        terms.extend(keys.into_iter().chain([(base_weight, ED25519_BASEPOINT_COMPRESSED)]));
        Some(Self { terms, signatures: items.len() })
    }

    fn holds_in_library(&self) -> bool {
        let decode = |(place, (weight, point)): (usize, &Term)| match place < self.signatures {
            true => Some((*weight, point.decompress()?)),
            false => Some((*weight, decoded_key(point)?)),
        };
        let terms: Option<Vec<_>> = self.terms.iter().enumerate().map(decode).collect();
        let Some(terms) = terms else { return false };
        let is_short = terms.len() < PIPPENGER_TERMS_MIN;
        let parts = if is_short { terms.len().div_ceil(STRAUS_TERMS_MAX) } else { 1 };
        let sum: EdwardsPoint = terms.chunks(terms.len().div_ceil(parts)).map(sum_of).sum();
        sum.mul_by_cofactor().is_identity()
    }
}

fn sum_of(terms: &[(Scalar, EdwardsPoint)]) -> EdwardsPoint {
    let (weights, points) = (terms.iter().map(|it| &it.0), terms.iter().map(|it| &it.1));
    EdwardsPoint::vartime_multiscalar_mul(weights, points)
}

/// Decoding keys anew would add about a sixth to the library's time.
fn decoded_key(key: &CompressedEdwardsY) -> Option<EdwardsPoint> {
    // No lock is held while decoding, since threads of low priority come here too.
    DECODED_KEYS
        .get(&key.0)
        .or_else(|| key.decompress().inspect(|point| DECODED_KEYS.insert(key.0, *point)))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::SecretKey;

    const MESSAGE: &[u8] = b"m";

    fn honest(number: usize) -> (Key, &'static [u8], Signature) {
        let key = SecretKey::from_phrase(&format!("honest {number}"));
        (key.public(), MESSAGE, key.sign(MESSAGE))
    }

    fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
        Signature(*[r, s].as_flattened().as_array().unwrap())
    }

    /// Requires `verdict` of zebra alone, and of a batch both before and after the key is cached.
    #[track_caller]
    fn check(key: Key, signature: Signature, verdict: bool) {
        assert_eq!(key.verifies(MESSAGE, &signature), verdict);
        let item = (key, MESSAGE, signature);
        assert_eq!(agreed_verdict([honest(0), item]), verdict);
        assert_eq!(agreed_verdict([item, honest(0), honest(0), item]), verdict);
    }

    /// Each way to make the sum must reach it by itself.
    #[track_caller]
    fn agreed_verdict(items: impl Into<Vec<(Key, &'static [u8], Signature)>>) -> bool {
        let items = items.into();
        let verdict = all_verify(items.clone());
        let Some(equation) = Equation::of(items) else { return verdict };
        assert_eq!(equation.holds_in_library(), verdict);
        assert_ne!(multiscalar::sum_has_small_order(&equation.terms), Some(!verdict));
        verdict
    }

    /// The 8 points of small order, and the 6 other encodings of them.
    fn small_order_encodings() -> Vec<[u8; 32]> {
        let past_the_prime = |low| std::array::from_fn(|at| if at == 0 { low } else { 0xff });
        let canonical = EIGHT_TORSION.map(|point| point.compress().0);
        let all = canonical.into_iter().chain([0xed, 0xee].map(past_the_prime));
        let with_either_sign = all.flat_map(|bytes: [u8; 32]| {
            [0, 0x80].map(|sign| {
                std::array::from_fn(|at| match at {
                    31 => bytes[at] & 0x7f | sign,
                    _ => bytes[at],
                })
            })
        });
        Vec::from_iter(std::collections::BTreeSet::from_iter(with_either_sign))
    }

    #[test]
    fn the_196_small_order_signatures_of_zip_215_are_good_alone_and_in_a_batch() {
        let encodings = small_order_encodings();
        assert_eq!(encodings.len(), 14);
        for (key, r) in encodings.iter().flat_map(|key| encodings.iter().map(|r| (Key(*key), *r))) {
            assert!(key.is_weak());
            check(key, signature(r, Scalar::ZERO.to_bytes()), true);
            check(key, signature(r, Scalar::ONE.to_bytes()), false);
        }
    }

    #[test]
    fn torsion_in_the_key_or_the_nonce_changes_no_verdict() {
        let (secret, nonce) = (Scalar::from(12_345u64), Scalar::from(67_890u64));
        let mixed =
            |scalar| EIGHT_TORSION.map(|it| (EdwardsPoint::mul_base(scalar) + it).compress().0);
        for (key, r) in mixed(&secret).into_iter().flat_map(|key| mixed(&nonce).map(|r| (key, r))) {
            let k = Sha512::digest([&r, &key, MESSAGE].concat());
            let s = nonce + Scalar::from_bytes_mod_order_wide(&k.into()) * secret;
            check(Key(key), signature(r, s.to_bytes()), true);
            check(Key(key), signature(r, (s + Scalar::ONE).to_bytes()), false);
        }
    }

    #[test]
    fn any_changed_bit_spoils_a_batch() {
        let (key, _, good) = honest(1);
        check(key, good, true);
        for bit in 0..8 * (32 + 64) {
            let (mut key, mut signature) = (key, good);
            *key.0.iter_mut().chain(&mut signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            check(key, signature, false);
        }
        assert!(!agreed_verdict([honest(0), (key, &b"other"[..], good)]));
    }

    #[test]
    fn an_s_that_is_not_reduced_is_bad() {
        // The group's order, which is zero once reduced.
        let mut order = (-Scalar::ONE).to_bytes();
        order[0] += 1;
        let identity = EIGHT_TORSION[0].compress().0;
        check(Key(identity), signature(identity, order), false);
    }

    #[test]
    fn errors_that_would_cancel_in_a_plain_sum_do_not() {
        let shifted = |(key, message, good): (Key, _, Signature), by: Scalar| {
            let s = Scalar::from_bytes_mod_order(*good.0.last_chunk().unwrap()) + by;
            (key, message, signature(*good.0.first_chunk().unwrap(), s.to_bytes()))
        };
        for other in [0, 1] {
            let pair = [shifted(honest(0), Scalar::ONE), shifted(honest(other), -Scalar::ONE)];
            assert!(!agreed_verdict(pair));
        }
    }

    #[test]
    fn one_bad_signature_spoils_a_batch_of_any_size() {
        for size in [0, 1, 2, 3, 50, 94, 300] {
            let batch = Vec::from_iter((0..size).map(|number| honest(number % 100)));
            assert!(agreed_verdict(batch.clone()));
            for place in (0..size).step_by(23) {
                let mut batch = batch.clone();
                batch[place].1 = b"other";
                assert!(!agreed_verdict(batch));
            }
        }
    }
}
