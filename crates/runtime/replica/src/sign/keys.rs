//! This replica's link keys, looked up as they are first needed.

use std::collections::BTreeMap;
use std::sync::Arc;

use host::Worker;
use wire::{Key, SecretKey, Span};

use crate::KeyRing;
use crate::node::Node;

/// How often a missing key is asked for again.
const RETRY: Span = Span::seconds(1);

pub struct Keys {
    ring: Worker<Arc<dyn KeyRing>>,
    held: BTreeMap<Key, SecretKey>,
    /// When each was last asked for.
    missing: BTreeMap<Key, u64>,
}

impl Keys {
    pub fn new(node: &Node) -> Self {
        let ring = node.host.worker("key-ring", node.config.link_keys.clone());
        Self { ring, held: BTreeMap::new(), missing: BTreeMap::new() }
    }

    pub async fn find(&mut self, node: &Node, public: Key) -> Option<&SecretKey> {
        let now = node.now();
        let is_due = |asked: &u64| now - asked >= RETRY.0;
        if !self.held.contains_key(&public) && self.missing.get(&public).is_none_or(is_due) {
            let found = self.ring.run(move |ring| ring.find(public)).await;
            if let Some(secret) = found.filter(|secret| secret.public() == public) {
                self.missing.remove(&public);
                self.held.insert(public, secret);
            } else if self.missing.insert(public, now).is_none() {
                tracing::warn!(%public, "this replica lacks a link key, and cannot sign with it");
            }
        }
        // A key that has not been needed for a while has been retired.
        self.missing.retain(|_, asked| now - *asked < 3 * RETRY.0);
        node.metrics.missing_keys.set(self.missing.len() as i64);
        self.held.get(&public)
    }
}
