//! Checks many Ed25519 signatures at once, by the batch equation of ZIP-215:
//!
//! ```text
//! 8 · (Σ zᵢ·Rᵢ + Σ zᵢ·kᵢ·Aᵢ − (Σ zᵢ·sᵢ)·B) = 0, for random 64-bit weights zᵢ
//! ```
//!
//! A bad batch passes once in 2⁶⁴ checks. Each check draws secret weights of its own, so nobody can
//! search for such a batch offline. They must never be derived from the batch or from a seed.
//!
//! `ed25519-zebra` has the same equation, and the tests hold this one to its verdicts. It decodes
//! every public key anew, which is about a sixth of its time, and this remembers them. All the
//! arithmetic is `curve25519-dalek`'s.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use quick_cache::sync::Cache;
use sha2::{Digest, Sha512};

use crate::{Key, Signature};

/// At most about 30 MB. Keys that have been seen only once are dropped first.
const DECODED_KEYS_MAX: usize = 1 << 17;
/// Below this many terms the library uses Straus's method, whose tables outgrow the first cache at
/// the second number. Such a sum is up to a fifth quicker in parts.
const PIPPENGER_TERMS_MIN: usize = 190;
const STRAUS_TERMS_MAX: usize = 80;

static DECODED_KEYS: LazyLock<Cache<Key, EdwardsPoint>> =
    LazyLock::new(|| Cache::new(DECODED_KEYS_MAX));

/// Whether every signature is good. In bulk this costs about half as much as one by one.
pub fn all_verify<'a>(items: impl IntoIterator<Item = (Key, &'a [u8], Signature)>) -> bool {
    let mut items: Vec<_> = items.into_iter().collect();
    if items.len() <= 1 {
        return items.iter().all(|(key, message, signature)| key.verifies(message, signature));
    }
    items.sort_unstable_by_key(|(key, _, signature)| (*key, *signature));
    // Neighbouring blocks repeat certificates and attestations.
    items.dedup();
    weighted_sum(&items).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// The sum in the equation, unless some key or signature is malformed. Neighbours with the same
/// key share one term.
fn weighted_sum(items: &[(Key, &[u8], Signature)]) -> Option<EdwardsPoint> {
    let mut terms = Vec::with_capacity(2 * items.len() + 1);
    let mut base_weight = Scalar::ZERO;
    for of_key in items.chunk_by(|(one, ..), (next, ..)| one == next) {
        let mut key_weight = Scalar::ZERO;
        for (key, message, signature) in of_key {
            let (r, s) = (signature.0.first_chunk()?, signature.0.last_chunk()?);
            let k = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message);
            // The weights never change the verdict, so replicas and replays still agree.
            let z = Scalar::from(rand::random::<u64>());
            base_weight -= z * Scalar::from_canonical_bytes(*s).into_option()?;
            key_weight += z * Scalar::from_bytes_mod_order_wide(&k.finalize().into());
            terms.push((z, CompressedEdwardsY(*r).decompress()?));
        }
        terms.push((key_weight, decoded(of_key[0].0)?));
    }
    terms.push((base_weight, ED25519_BASEPOINT_POINT));
    let parts =
        if terms.len() < PIPPENGER_TERMS_MIN { terms.len().div_ceil(STRAUS_TERMS_MAX) } else { 1 };
    Some(terms.chunks(terms.len().div_ceil(parts)).map(sum_of).sum())
}

fn sum_of(terms: &[(Scalar, EdwardsPoint)]) -> EdwardsPoint {
    let (weights, points) = (terms.iter().map(|it| &it.0), terms.iter().map(|it| &it.1));
    EdwardsPoint::vartime_multiscalar_mul(weights, points)
}

fn decoded(key: Key) -> Option<EdwardsPoint> {
    // No lock is held while decoding, since threads of low priority come here too.
    DECODED_KEYS.get(&key).or_else(|| {
        CompressedEdwardsY(key.0).decompress().inspect(|point| DECODED_KEYS.insert(key, *point))
    })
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
        assert_eq!(all_verify([honest(0), item]), verdict);
        assert_eq!(all_verify([item, honest(0), honest(0), item]), verdict);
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
        assert!(!all_verify([honest(0), (key, b"other", good)]));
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
            assert!(!all_verify(pair));
        }
    }

    #[test]
    fn a_good_signature_does_not_stand_for_its_copy_on_another_message_or_key() {
        let good @ (key, message, signature) = honest(0);
        assert!(all_verify([good, good]));
        for copy in [(key, &b"other"[..], signature), (honest(1).0, message, signature)] {
            assert!(!all_verify([good, copy]) && !all_verify([copy, good]));
        }
    }

    #[test]
    fn one_bad_signature_spoils_a_batch_of_any_size() {
        for size in [0, 1, 2, 3, 50, 94, 300] {
            let batch = Vec::from_iter((0..size).map(|number| honest(number % 100)));
            assert!(all_verify(batch.clone()));
            for place in (0..size).step_by(23) {
                let mut batch = batch.clone();
                batch[place].1 = b"other";
                assert!(!all_verify(batch));
            }
        }
    }
}
