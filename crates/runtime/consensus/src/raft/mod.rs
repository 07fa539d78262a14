//! The seam with `openraft`: its type parameters, its settings, and the three traits that it drives.

mod log;
mod network;
mod record;
mod state;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use openraft::EntryPayload;
use openraft::impls::leader_id_std::LeaderId;
use openraft::type_config::alias;
use openraft::vote::leader_id_std::CommittedLeaderId;

pub(crate) use log::Log;
pub(crate) use network::Network;
pub(crate) use record::{Ballot, Block, Layout, Record, SnapshotLabel, decode, encode};
pub(crate) use state::{SharedMachine, SnapshotFile, State, WrongState, labelled};

use crate::{Member, Position, Tuning};

openraft::declare_raft_types!(
    /// The standard leader id allows one vote a term, which the rejoin rule relies on.
    pub(crate) Types:
        D = Block,
        R = (),
        NodeId = u64,
        Node = Member,
        LeaderId = LeaderId<u64, u64>,
        Responder<T> = openraft::impls::OneshotResponder<Self, T>,
);

pub(crate) type Raft = openraft::Raft<Types, State>;
pub(crate) type LogId = openraft::LogId<CommittedLeaderId<u64>>;
pub(crate) type Vote = openraft::Vote<LeaderId<u64, u64>>;
pub(crate) type Entry = openraft::Entry<CommittedLeaderId<u64>, EntryPayload<Block, Membership>>;
pub(crate) type SnapshotMeta = openraft::SnapshotMeta<CommittedLeaderId<u64>, Membership>;
type Membership = openraft::Membership<u64, Member>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, SnapshotFile>;

/// An id that no seat has.
pub(crate) const NOBODY: u64 = u64::MAX;

/// Heartbeats that fit in the silence that ends a leader's rule.
const HEARTBEATS_PER_SILENCE: u64 = 5;
/// `openraft` ties a follower's patience to the leader's right to write, so no one setting suits
/// both a quick failover and a long round trip. Its timers are set this many times slower than
/// those of [`crate::election`], and only bound its leases and calls.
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
        // `crate::leader` decides when a majority is lost. This would silence a winner on slow disks.
        quorum_loss_probe_interval: None,
        backoff: Some(format!("{heartbeat_ms}ms {heartbeat_ms}ms {heartbeat_ms}ms")),
        enable_pre_vote: Some(true),
        // The rejoin rule: a follower's log may go back.
        allow_log_reversion: Some(true),
        // Only `crate::election` starts one. This timer would fire on every replica at once.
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

impl From<LogId> for Position {
    fn from(id: LogId) -> Self {
        Self { term: id.leader_id.term, index: id.index }
    }
}

impl From<store::LogId> for Position {
    fn from(id: store::LogId) -> Self {
        Self { term: id.term, index: id.index }
    }
}

impl Position {
    pub(crate) fn raft(self) -> LogId {
        LogId::new_term_index(self.term, self.index)
    }

    pub(crate) fn stored(self) -> store::LogId {
        store::LogId { term: self.term, index: self.index }
    }
}
