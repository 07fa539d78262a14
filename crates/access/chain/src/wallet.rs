//! A secp256k1 key, and the address that it controls.

use alloy_primitives::{Address, B256, Signature};
use k256::ecdsa::SigningKey;

#[derive(Clone)]
pub struct Wallet {
    key: SigningKey,
    address: Address,
}

impl Wallet {
    /// `None` for zero, and for the few numbers past the curve's order.
    pub fn from_secret(secret: [u8; 32]) -> Option<Self> {
        let key = SigningKey::from_slice(&secret).ok()?;
        Some(Self { address: Address::from_private_key(&key), key })
    }

    pub fn address(&self) -> Address {
        self.address
    }

    /// The same digest always gets the same signature.
    pub fn sign(&self, digest: B256) -> Signature {
        self.key.sign_prehash_recoverable(digest.as_slice()).expect("a digest has 32 bytes").into()
    }
}

/// Who signed `digest`, and the 65 bytes of that signature in the form that a Safe takes.
pub fn recover(digest: B256, signature: &[u8]) -> Option<(Address, [u8; 65])> {
    let signature = Signature::from_raw(signature).ok()?.normalized_s();
    Some((signature.recover_address_from_prehash(&digest).ok()?, signature.as_bytes()))
}
