//! What `openraft` drives on this replica: its log and its state machine. Also its settings.

mod chain;
mod log;
mod pacing;
mod role;
mod state;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use openraft::type_config::alias;

pub(crate) use chain::Chain;
pub(crate) use log::Log;
pub(crate) use role::Role;
pub(crate) use state::{SharedMachine, SnapshotFile, State, WrongState, labelled};

use crate::Tuning;
use crate::format::Types;

pub(crate) type Raft = openraft::Raft<Types, State>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, SnapshotFile>;

/// Heartbeats that fit in the silence that ends a leader's rule.
const HEARTBEATS_PER_SILENCE: u64 = 5;
/// `openraft` ties a follower's patience to the leader's right to write, so no one setting suits
/// both a quick failover and a long round trip. Its timers are set this many times slower than
/// those of [`crate::leadership`], and only bound its leases and calls.
const LEASE_SILENCES: u64 = 4;

pub(crate) fn settings(tuning: &Tuning) -> Arc<openraft::Config> {
    let silence_ms = (tuning.silence.as_millis() as u64).max(HEARTBEATS_PER_SILENCE);
    let heartbeat_ms = silence_ms / HEARTBEATS_PER_SILENCE;
    let lease_ms = silence_ms * LEASE_SILENCES;
    let config = openraft::Config {
        heartbeat_interval: heartbeat_ms,
        // A follower that has just answered an append needs no heartbeat.
        heartbeat_min_interval: Some(heartbeat_ms),
        // A range of one value, so that `openraft` draws no randomness that matters.
        election_timeout_min: lease_ms - 1,
        election_timeout_max: lease_ms,
        // `crate::leadership` decides when a majority is lost. This would silence a winner on slow disks.
        quorum_loss_probe_interval: None,
        backoff: Some(format!("{heartbeat_ms}ms {heartbeat_ms}ms {heartbeat_ms}ms")),
        enable_pre_vote: Some(true),
        // The rejoin rule: a follower's log may go back.
        allow_log_reversion: Some(true),
        // Only `crate::leadership` starts one. This timer would fire on every replica at once.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Bytes, not entries, bound requests and schedule purges. The state machine times snapshots.
        max_payload_entries: 4096,
        snapshot_policy: openraft::SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // Slow execution must not hold up heartbeats and acknowledgements.
        state_machine_channel_size: Some(1 << 20),
        ..Default::default()
    };
    Arc::new(config.validate().expect("these settings hold for any silence"))
}
