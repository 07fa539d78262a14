//! Keys, signatures and hashes.
//!
//! Every Ed25519 check in Tidewater goes through this file or `batch.rs`, and follows ZIP-215, under
//! which a signature gets the same verdict alone as in a batch.

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::VerificationKey;
use sha2::{Digest, Sha256};

use crate::text::hex_bytes;

hex_bytes! {
    /// An Ed25519 public key. A trader's key is also the name of its account.
    Key, 32, "64", own_parser
}
hex_bytes! {
    /// An Ed25519 signature.
    Signature, 64, "128"
}
hex_bytes! {
    /// A SHA-256 hash.
    Hash, 32, "64"
}

impl Hash {
    /// The hash of `parts`, joined end to end.
    // Where the lengths are known, inlining takes a quarter off a short hash.
    #[inline(always)]
    pub fn of(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        for part in parts {
            hasher.update(part);
        }
        // Unlike `finalize`, this does not move the hasher.
        Self(hasher.finalize_reset().into())
    }
}

impl Key {
    /// The insurance fund's account. These bytes are not a curve point, so nobody can sign for it.
    pub const FUND: Self = {
        let mut bytes = [0; 32];
        bytes[0] = 2;
        Self(bytes)
    };

    pub fn verifies(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_zebra::Signature::from(signature.0);
        VerificationKey::try_from(self.0).is_ok_and(|key| key.verify(&signature, message).is_ok())
    }

    /// Whether nobody can sign for this key, or everybody can.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_none_or(|point| point.is_small_order())
    }
}

/// An Ed25519 secret key. It has no encoding, so it cannot be logged or sent by accident.
#[derive(Clone)]
pub struct SecretKey(Arc<Secret>);

struct Secret {
    seed: [u8; 32],
    public: Key,
    signer: Signer,
}

type Signer = Box<dyn Fn(&[u8]) -> Signature + Send + Sync>;

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        // AWS-LC makes the same signatures as `ed25519-zebra` in under half the time.
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let public = Key(pair.public_key().as_ref().try_into().expect("a key has 32 bytes"));
        let signer = move |message: &[u8]| {
            Signature(pair.sign(message).as_ref().try_into().expect("it has 64 bytes"))
        };
        Self(Arc::new(Secret { seed, public, signer: Box::new(signer) }))
    }

    /// The same key, whose signatures `signer` makes. It is for generators of load.
    #[doc(hidden)]
    pub fn with_signer(&self, signer: impl Fn(&[u8]) -> Signature + Send + Sync + 'static) -> Self {
        let (seed, public) = (self.seed(), self.public());
        Self(Arc::new(Secret { seed, public, signer: Box::new(signer) }))
    }

    /// The key that `phrase` stands for. Anyone who guesses the phrase has the key, so this is
    /// for tests and rehearsals.
    pub fn from_phrase(phrase: &str) -> Self {
        Self::from_seed(Hash::of(&[phrase.as_bytes()]).0)
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.seed
    }

    pub fn public(&self) -> Key {
        self.0.public
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        (self.0.signer)(message)
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the secret key of {}", self.public())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_library_makes_the_same_keys_and_signatures() {
        for byte in 0..=u8::MAX {
            let (seed, message) = (Hash::of(&[&[byte]]).0, vec![byte; byte.into()]);
            let (own, other) = (SecretKey::from_seed(seed), ed25519_zebra::SigningKey::from(seed));
            assert_eq!(own.public().0, <[u8; 32]>::from(VerificationKey::from(&other)));
            assert_eq!(own.sign(&message).0, other.sign(&message).to_bytes());
        }
    }

    #[test]
    fn nobody_can_sign_for_the_fund() {
        assert!(CompressedEdwardsY(Key::FUND.0).decompress().is_none());
    }
}
