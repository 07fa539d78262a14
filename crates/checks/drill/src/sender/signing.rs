//! Cheap signatures for the traders of a cluster that the drill has founded.
//!
//! Most of an Ed25519 signature's cost is its nonce's point. Here each nonce is the last one plus a
//! constant, so its point takes one addition. The signatures are valid, all differ, and cost a replica
//! as much to check as any other. But **two of them give the key away**, so this is only for keys that
//! are thrown away with their cluster. See journal/cheaper-drill.md.

use std::cell::RefCell;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};
use wire::{SecretKey, Signature};

/// This many points share the inversion that encodes them.
const NONCES_AT_ONCE: usize = 64;

thread_local! {
    static NONCES: RefCell<Nonces> = RefCell::new(Nonces::new());
}

struct Nonces {
    last: (Scalar, EdwardsPoint),
    step: (Scalar, EdwardsPoint),
    unused: Vec<(Scalar, CompressedEdwardsY)>,
}

impl Nonces {
    fn new() -> Self {
        let [last, step] = [(); 2].map(|()| {
            let scalar = Scalar::from_bytes_mod_order(rand::random());
            (scalar, EdwardsPoint::mul_base(&scalar))
        });
        Self { last, step, unused: vec![] }
    }

    fn take(&mut self) -> (Scalar, CompressedEdwardsY) {
        if self.unused.is_empty() {
            let pairs = [(); NONCES_AT_ONCE].map(|()| {
                self.last = (self.last.0 + self.step.0, self.last.1 + self.step.1);
                self.last
            });
            let points = EdwardsPoint::compress_batch(&pairs.map(|(_, point)| point));
            self.unused.extend(pairs.iter().map(|(scalar, _)| *scalar).zip(points));
        }
        self.unused.pop().expect("it has just been filled")
    }
}

/// The same key, with signatures that are cheap to make and that disclose it.
pub fn disposable(key: SecretKey) -> SecretKey {
    let expanded = Sha512::digest(key.seed());
    let secret = clamp_integer(*expanded.first_chunk().expect("SHA-512 has 64 bytes"));
    let (secret, public) = (Scalar::from_bytes_mod_order(secret), key.public());
    key.clone().with_signer(move |message| {
 if host::experiment::on(6) { return key.sign(message); }
        let (nonce, point) = NONCES.with_borrow_mut(Nonces::take);
        let hash = Sha512::new().chain_update(point.0).chain_update(public.0).chain_update(message);
        let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.finalize().into()) * secret;
        let halves = [point.0, response.to_bytes()];
        Signature(halves.as_flattened().try_into().expect("each half has 32 bytes"))
    })
}

#[test]
fn signatures_pass_alone_and_together_and_never_share_a_nonce() {
    let keys = ["ana", "bo", "cy"].map(|name| disposable(SecretKey::from_phrase(name)));
    assert_eq!(keys[0].public(), SecretKey::from_phrase("ana").public());
    let sign = |key: &SecretKey| (key.public(), &b"buy"[..], key.sign(b"buy"));
    let signed = Vec::from_iter(keys.iter().cycle().take(3 * NONCES_AT_ONCE).map(sign));
    for (key, message, signature) in &signed {
        assert!(key.verifies(message, signature) && !key.verifies(b"sell", signature));
    }
    let points = std::collections::BTreeSet::from_iter(signed.iter().map(|it| &it.2.0[..32]));
    assert_eq!(points.len(), signed.len());
    assert!(wire::all_verify(signed));
}
