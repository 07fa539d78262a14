//! This replica's link keys, looked up as they are first needed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use host::{Host, Pending, Worker};
use tokio::time::timeout;
use wire::{Key, SecretKey, Span};

use crate::KeyRing;
use crate::metrics::Metrics;

/// How often a missing key is asked for again.
const RETRY: Span = Span::seconds(1);
/// How long a lookup holds up signing. A disk that hangs must not stop the keys that are held already.
const LOOKUP_WAIT: Duration = Duration::from_millis(500);

pub struct Keys {
    metrics: Arc<Metrics>,
    ring: Worker<Arc<dyn KeyRing>>,
    /// A lookup that has outlasted its wait. No other begins until it ends.
    late: Option<Pending<Option<SecretKey>>>,
    held: BTreeMap<Key, SecretKey>,
    /// Those that it does not hold, and when each was last looked up.
    absent: BTreeMap<Key, u64>,
    /// Those of them that a working link needs, and when it last did.
    missing: BTreeMap<Key, u64>,
}

impl Keys {
    pub fn new(host: &Host, ring: Arc<dyn KeyRing>, metrics: Arc<Metrics>) -> Self {
        let (late, held, absent, missing) = Default::default();
        Self { metrics, ring: host.worker("key-ring", ring), late, held, absent, missing }
    }

    /// Reports a key that it lacks.
    pub async fn find(&mut self, now: u64, public: Key) -> Option<&SecretKey> {
        if self.try_to_find(now, public).await.is_some() {
            self.missing.remove(&public);
        } else if self.missing.insert(public, now).is_none() {
            tracing::warn!(%public, "this replica lacks a link key, and cannot sign with it");
        }
        self.metrics.missing_keys.set(self.missing.len() as i64);
        self.held.get(&public)
    }

    /// For a key that its operators may rightly have destroyed.
    pub async fn try_to_find(&mut self, now: u64, public: Key) -> Option<&SecretKey> {
        // A key that has not been needed for a while has been retired.
        self.missing.retain(|_, needed| now - *needed < 3 * RETRY.0);
        self.metrics.missing_keys.set(self.missing.len() as i64);
        self.absent.retain(|_, asked| now - *asked < RETRY.0);
        if !self.held.contains_key(&public) && !self.absent.contains_key(&public) {
            let found = self.look_up(public).await;
            self.held.extend(found.map(|secret| (secret.public(), secret)));
            self.absent.insert(public, now);
        }
        self.held.get(&public)
    }

    /// Gives the result of a late lookup instead, if there is one.
    async fn look_up(&mut self, public: Key) -> Option<SecretKey> {
        let found = match &mut self.late {
            Some(late) => late.now_or_never()?,
            None => {
                let lookup = self.late.insert(self.ring.run(move |ring| ring.find(public)));
                timeout(LOOKUP_WAIT, lookup).await.ok()?
            }
        };
        self.late = None;
        found
    }
}

#[tokio::test]
async fn a_lookup_that_hangs_stops_no_other_key_and_counts_once_it_ends() {
    struct Disk(tokio::sync::Mutex<Vec<SecretKey>>);
    impl KeyRing for Disk {
        fn find(&self, public: Key) -> Option<SecretKey> {
            self.0.blocking_lock().find(public)
        }
    }
    let secrets = ["old", "new"].map(SecretKey::from_phrase);
    let [old, new] = secrets.each_ref().map(SecretKey::public);
    let disk = Arc::new(Disk(secrets.to_vec().into()));
    let (mut keys, mut now) = (Keys::new(&Host::real(), disk.clone(), Metrics::new().into()), 0);
    let mut holds = async |key| {
        now += RETRY.0;
        tokio::task::yield_now().await;
        timeout(Duration::from_secs(60), keys.find(now, key)).await.expect("it hangs").is_some()
    };
    while !holds(old).await {}
    let hang = disk.0.lock().await;
    assert_eq!([holds(new).await, holds(new).await, holds(old).await], [false, false, true]);
    drop(hang);
    while !holds(new).await {}
}
