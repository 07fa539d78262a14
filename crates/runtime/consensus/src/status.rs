//! What a replica knows about itself and its group.

use crate::{Position, Seat};

/// Changes rarely, so it is cheap to watch.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Status {
    pub readiness: Readiness,
    /// The highest term seen.
    pub term: u64,
    /// The leader of that term, unless it is unknown or has fallen silent.
    pub leader: Option<Seat>,
    /// The term in which this replica may propose. It is set once the term's first entry, and so
    /// every earlier one, has gone to [`apply`](crate::StateMachine::apply). Once cleared, it
    /// never names that term again.
    pub leading: Option<u64>,
}

impl Status {
    /// Whether this replica may sign checkpoints and answer clients.
    pub fn is_sound(&self) -> bool {
        self.readiness == Readiness::Sound
    }
}

/// How far a replica can rely on its own disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    /// Reading its disk.
    #[default]
    Starting,
    /// Its disk may be old, empty or damaged, so it takes no part. It needs a leader with two more
    /// sound replicas, or an answer from every seat in `waiting_for`.
    InDoubt { waiting_for: Vec<Seat> },
    /// All five disks are empty: the group was never founded.
    Unfounded,
    /// It acknowledges entries, but does not stand, sign or answer until its log reaches `floor`.
    CatchingUp { floor: Position, waiting_for: Vec<Seat> },
    /// Its disk holds everything that it ever acknowledged.
    Sound,
    /// It has stopped for good, as on a full disk or a failed sync.
    Stopped { reason: String },
    /// It has stopped for good, because its seat has a new holder.
    Replaced,
}

/// Counters that move with every block, for metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Progress {
    pub last_index: u64,
    pub committed_index: u64,
    pub snapshot_index: u64,
    /// How long its log's oldest unfinished write has waited for the disk. A follower executes committed
    /// blocks meanwhile, so nothing else shows that it has stopped counting toward a majority.
    pub disk_wait: std::time::Duration,
    /// On a leader, the index that each seat is known to hold. Otherwise empty.
    pub matched: Vec<Option<u64>>,
}
