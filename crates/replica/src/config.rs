//! What a replica is told at its start.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;

use consensus::Tuning;
use wire::{Deployment, Key, LedgerId, ReplicaId, SecretKey};

/// Where a replica finds the secrets that sign checkpoints.
///
/// A missing key is asked for again every second, on a thread that may block, so a key that is
/// added for a rotation needs no restart. Keep a retired key until its handover has committed.
pub trait KeyRing: Send + Sync + 'static {
    /// The secret half of `public`, if this replica holds it.
    fn find(&self, public: Key) -> Option<SecretKey>;
}

impl KeyRing for Vec<SecretKey> {
    fn find(&self, public: Key) -> Option<SecretKey> {
        self.iter().find(|secret| secret.public() == public).cloned()
    }
}

/// Everything that one replica needs.
#[derive(Clone)]
pub struct Config {
    pub deployment: Arc<Deployment>,
    pub ledger: LedgerId,
    pub replica: ReplicaId,
    /// The secret of the identity that the deployment lists for this replica.
    pub identity: SecretKey,
    pub link_keys: Arc<dyn KeyRing>,
    /// Holds the log, the snapshots and the records.
    pub folder: PathBuf,
    pub options: Options,
}

/// Settings that have a sound default. None of them bears on a promise.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The interface to listen on, where the listed addresses are not the machine's own, as behind
    /// a NAT. Loopback addresses are always bound as listed.
    pub bind: Option<IpAddr>,
    /// Whether to serve `/metrics`, `/healthz` and `/readyz`.
    pub monitoring: bool,
    /// How much disk the newest records may take.
    pub records_bytes_max: u64,
    pub tuning: Tuning,
}

impl Default for Options {
    fn default() -> Self {
        Self { bind: None, monitoring: true, records_bytes_max: 2 << 30, tuning: Tuning::default() }
    }
}
