//! TLS 1.3 between parties that know each other by an Ed25519 public key (RFC 7250).
//!
//! There are no certificates, names or authorities: a client pins the key that it expects, and a
//! server is told which key its client proved. Handshakes have no timeout of their own.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use tokio_rustls::rustls::SignatureScheme::ED25519;
use tokio_rustls::rustls::crypto::aws_lc_rs::sign::any_eddsa_type;
use tokio_rustls::rustls::sign::CertifiedKey;

use crate::Stream;
use crate::real::CRYPTO;

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

/// What precedes an Ed25519 seed in PKCS #8, and a public key in a SubjectPublicKeyInfo (RFC 8410).
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Secures connections.
pub trait Tls: Send + Sync + 'static {
    /// Shakes hands as the client, and fails unless the server holds the secret of `server`.
    /// Replicas prove their `own` identity too; clients and relays pass `None`.
    fn connect<'a>(
        &'a self,
        stream: Stream,
        own: Option<&'a Identity>,
        server: PublicKey,
    ) -> BoxFuture<'a, io::Result<Stream>>;

    /// Shakes hands as the server, and returns the key that the client proved, if it has one.
    /// For mutual TLS, drop the stream unless that key is a known peer's.
    fn accept<'a>(
        &'a self,
        stream: Stream,
        own: &'a Identity,
    ) -> BoxFuture<'a, io::Result<(Stream, Option<PublicKey>)>>;
}

/// A party's own key pair. Cheap to clone.
#[derive(Clone)]
pub struct Identity {
    pub(crate) key: Arc<CertifiedKey>,
    public: PublicKey,
}

impl Identity {
    /// The Ed25519 key pair of a secret seed, as RFC 8032 derives it.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret = any_eddsa_type(&[SEED_PREFIX, seed].concat().into())
            .expect("any 32 bytes are an Ed25519 seed");
        let encoded = secret.public_key().expect("an Ed25519 key has a public half").to_vec();
        let public = decode_public_key(&encoded).expect("the key is an Ed25519 key");
        Self { key: Arc::new(CertifiedKey::new(vec![encoded.into()], secret)), public }
    }

    pub fn public_key(&self) -> PublicKey {
        self.public
    }

    /// `message` must begin with a tag of its own, since handshakes are signed with the same key.
    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        let signer = self.key.key.choose_scheme(&[ED25519]).expect("it is an Ed25519 key");
        let signature = signer.sign(message).ok().and_then(|it| it.try_into().ok());
        signature.expect("Ed25519 signs any message, in 64 bytes")
    }
}

/// Whether the holder of `key` has [signed](Identity::sign) `message`.
pub fn verify(key: &PublicKey, message: &[u8], signature: &[u8; 64]) -> bool {
    let schemes = CRYPTO.signature_verification_algorithms.mapping.iter();
    let mut algorithms = schemes.filter(|(scheme, _)| *scheme == ED25519).flat_map(|it| it.1);
    algorithms.any(|it| it.verify_signature(key, message, signature).is_ok())
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Identity({})", hex::encode(self.public))
    }
}

pub(crate) fn decode_public_key(encoded: &[u8]) -> Option<PublicKey> {
    encoded.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()
}
