//! Authenticators, as in PBFT: a short MAC for each replica, which followers of version 2 accept
//! in place of a command's signature. Today's replicas check every signature, and drop these.
//!
//! Each MAC is under a key that only the signer and that one replica can derive, so no replica can
//! make one that another would accept. `docs/signing.md` has the recipe.

use hmac::{Hmac, KeyInit, Mac};
use parking_lot::Mutex;
use sha2::Sha256;

use crate::text::hex_bytes;
use crate::*;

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
struct MacKey([u8; 32]);

impl MacKey {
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
            PayDebt { .. } | ApproveKeeper { .. } | Keep { .. } => true,
            Mint { .. } | Report { .. } | Operate { .. } | Propose { .. } => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replica(seat: usize) -> SecretKey {
        SecretKey::from_seed([seat as u8 + 1; 32])
    }

    fn identities() -> [Key; KEYS] {
        std::array::from_fn(|seat| replica(seat).public())
    }

    fn signer() -> SecretKey {
        SecretKey::from_phrase("signer")
    }

    fn signed(action: Action) -> Signed {
        let (deployment, request) = (DeploymentId([0; 16]), RequestId([0; 16]));
        let (ledger, deadline) = (LedgerId(1), Stamp(0));
        Command { deployment, ledger, signer: signer().public(), request, deadline, action }
            .sign(&signer())
    }

    fn lock() -> Signed {
        signed(Action::Lock { asset: AssetId(0), amount: Amount(1), life: Span(1) })
    }

    #[test]
    fn a_weak_key_shares_no_secret() {
        let torsion = curve25519_dalek::constants::EIGHT_TORSION.map(|it| Key(it.compress().0));
        for weak in torsion.into_iter().chain([Key::FUND]) {
            assert_eq!(lock().authenticate(&signer(), &[weak; KEYS]).authenticator, None);
        }
    }

    #[test]
    fn the_log_keeps_authenticators_and_its_blocks_do_not() {
        let commands = [lock().authenticate(&signer(), &identities()), lock()];
        let bare = Block { commands: vec![lock(), lock()], ..Block::default() };
        let Block {
            version,
            stamp,
            height,
            allowance,
            clock_offset,
            downtime,
            handovers,
            proofs,
            ..
        } = Block::default();
        let borrowed = commands.iter().collect();
        let entry = LogEntry::new(&Block {
            version,
            stamp,
            height,
            allowance,
            clock_offset,
            downtime,
            handovers,
            proofs,
            commands: borrowed,
        });
        let (read, block) = LogEntry::read(entry.bytes.clone()).unwrap();
        assert_eq!(block.commands, commands);
        assert_eq!([entry.block(), read.block()], [encode(&bare), encode(&bare)]);
        assert_eq!(LogEntry::read(entry.block()).unwrap().1, bare);
        assert!(LogEntry::read(entry.bytes.slice(..entry.bytes.len() - 1)).is_err());
        assert!(LogEntry::read([&entry.bytes[..], &[0]].concat().into()).is_err());
    }
}
