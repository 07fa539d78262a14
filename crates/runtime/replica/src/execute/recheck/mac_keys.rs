//! The keys that this replica shares with signers.
//!
//! Deriving one costs as much as checking two signatures, and anyone can make up new signers. So
//! no block waits for a key: a stranger's signature is checked, and its key is derived afterwards,
//! at a bounded rate. The worst that strangers can do is have every signature checked.

use std::collections::BTreeSet;
use std::time::Duration;

use host::{Host, Priority};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use quick_cache::sync::Cache;
use tokio::sync::Notify;
use wire::{Key, MacKey, SecretKey, Signed};

/// At most about 70 MB. Signers that have been seen only once are dropped first.
const KEYS_MAX: usize = 1 << 19;
/// This many are derived after each rest, which is at most 8,000 a second, or a quarter of a core.
/// Strangers beyond that are ignored until they come again, so the busiest are learned first.
const BATCH_MAX: usize = 400;
const REST: Duration = Duration::from_millis(50);

pub struct MacKeys {
    host: Host,
    identity: SecretKey,
    known: Cache<Key, MacKey>,
    wanted: Mutex<BTreeSet<Key>>,
    is_any_wanted: Notify,
    exchanges: Counter,
}

impl MacKeys {
    pub fn new(host: &Host, identity: SecretKey, exchanges: Counter) -> Self {
        let (wanted, is_any_wanted) = Default::default();
        let known = Cache::new(KEYS_MAX);
        Self { host: host.clone(), identity, known, wanted, is_any_wanted, exchanges }
    }

    /// The key for a command's authenticator, if it has one and the key has been derived.
    pub fn find(&self, signed: &Signed) -> Option<MacKey> {
        let signer = signed.authenticator.map(|_| signed.command.signer)?;
        let key = self.known.get(&signer);
        if key.is_none() {
            let mut wanted = self.wanted.lock();
            if wanted.len() < BATCH_MAX && wanted.insert(signer) && wanted.len() == 1 {
                self.is_any_wanted.notify_one();
            }
        }
        key
    }

    /// Derives the keys that were missed, for ever.
    pub async fn derive(&self) {
        loop {
            self.is_any_wanted.notified().await;
            tokio::time::sleep(REST).await;
            let mut signers = std::mem::take(&mut *self.wanted.lock());
            signers.retain(|signer| !self.known.contains_key(signer));
            self.exchanges.inc_by(signers.len() as u64);
            let identity = self.identity.clone();
            let derive = move |signer| Some((signer, MacKey::of_signer(signer, &identity)?));
            let all = move || Vec::from_iter(signers.into_iter().filter_map(derive));
            for (signer, key) in self.host.compute_at(Priority::Low, all).await {
                self.known.insert(signer, key);
            }
        }
    }
}
