//! Authenticators, as in PBFT: a short MAC for each replica, which a follower may accept in place
//! of a command's signature.
//!
//! Each MAC is under a key that only the signer and that one replica can derive, so no replica can
//! make one that another would accept. `docs/signing.md` has the recipe.

use hmac::{Hmac, KeyInit, Mac};
use parking_lot::Mutex;
use sha2::Sha256;

use crate::text::hex_bytes;
use crate::*;

/// A MAC can be guessed only by a leader, through the log, and the first wrong guess exposes it.
const MAC_BYTES: usize = 8;
/// A signer remembers the keys of this many sets of replicas: one for every ledger, and as many again.
const SETS_KEPT_MAX: usize = 2 * (1 + COLLATERAL_LEDGERS_MAX);

hex_bytes! {
    /// An 8-byte MAC of a command and its signature for each of a ledger's replicas, in order.
    Authenticator, 40, "80"
}

const _: () = assert!(size_of::<Authenticator>() == KEYS * MAC_BYTES);

/// The secret that one signer shares with one replica.
#[derive(Clone, Copy)]
pub struct MacKey([u8; 32]);

impl MacKey {
    /// As the replica with this `identity` derives it. A weak signer has none.
    pub fn of_signer(signer: Key, identity: &SecretKey) -> Option<Self> {
        Some(Self::derive(identity.exchange(signer)?, signer, identity.public()))
    }

    fn of_replica(identity: Key, signer: &SecretKey) -> Option<Self> {
        Some(Self::derive(signer.exchange(identity)?, signer.public(), identity))
    }

    fn derive(shared: [u8; 32], signer: Key, identity: Key) -> Self {
        Self(Hash::of(&[b"tidewater/authenticator/1\0", &shared, &signer.0, &identity.0]).0)
    }

    fn mac(&self, digest: Hash, signature: &Signature) -> Hmac<Sha256> {
        let mac = Hmac::new_from_slice(&self.0).expect("HMAC takes a key of any length");
        mac.chain_update(digest.0).chain_update(signature.0)
    }

    /// Whether `replica`'s MAC in `signed` is good. `digest` is the hash of the signed bytes.
    pub(crate) fn accepts(&self, signed: &Signed, digest: Hash, replica: ReplicaId) -> bool {
        signed.authenticator.is_some_and(|Authenticator(macs)| {
            let own = &macs[replica.index() * MAC_BYTES..][..MAC_BYTES];
            self.mac(digest, &signed.signature).verify_truncated_left(own).is_ok()
        })
    }
}

/// The keys that one signer has derived, by the hash of the replicas' identities. A set costs as much as eight signatures.
#[derive(Default)]
pub(crate) struct MacKeys(Mutex<Vec<(Hash, [MacKey; KEYS])>>);

impl MacKeys {
    fn get(&self, signer: &SecretKey, identities: &[Key; KEYS]) -> Option<[MacKey; KEYS]> {
        let id = Hash::of(&[identities.map(|it| it.0).as_flattened()]);
        let mut sets = self.0.lock();
        if let Some((_, keys)) = sets.iter().find(|(of, _)| *of == id) {
            return Some(*keys);
        }
        let keys = identities.iter().map(|it| MacKey::of_replica(*it, signer));
        let keys = keys.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        if sets.len() == SETS_KEPT_MAX {
            sets.remove(0);
        }
        sets.reserve_exact(1);
        sets.push((id, keys));
        Some(keys)
    }
}

impl Signed {
    /// Adds an authenticator, unless this is a command whose signature every replica checks.
    /// `key` must be the signer's, and `identities` are those of the ledger's replicas.
    pub fn authenticate(mut self, key: &SecretKey, identities: &[Key; KEYS]) -> Self {
        if self.command.action.may_be_authenticated()
            && let Some(keys) = key.mac_keys().get(key, identities)
        {
            let (digest, mut macs) = (Hash::of(&[&self.command.signing_bytes()]), [0; _]);
            for (key, place) in keys.iter().zip(macs.chunks_mut(MAC_BYTES)) {
                let mac = key.mac(digest, &self.signature).finalize().into_bytes();
                place.copy_from_slice(&mac[..MAC_BYTES]);
            }
            self.authenticator = Some(Authenticator(macs));
        }
        self
    }
}

impl Action {
    /// Whether a MAC may stand for its signature. Those of operators, reporters and issuers bind
    /// other people, so they are always checked.
    pub fn may_be_authenticated(&self) -> bool {
        use Action::*;
        match self {
            Transfer { .. } | Lock { .. } | TopUp { .. } | Extend { .. } | FundPool { .. } => true,
            Release { .. } | ReleaseWithLimits { .. } | Payout { .. } => true,
            Trade { .. } | DeadMansSwitch { .. } | ApproveAgent { .. } => true,
            Mint { .. } | Report { .. } | Operate { .. } | Propose { .. } => false,
        }
    }
}
