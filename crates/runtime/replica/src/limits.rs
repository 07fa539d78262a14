//! Every bound on what a client can make a replica hold or do. `docs/limits.md` explains them.

use std::time::Duration;

pub use feeds::limits::*;

/// Open client connections. At the limit, one that is not at work makes way for a new one.
pub const CONNECTIONS_MAX: usize = 4_096;
/// Open files that clients can never take: the log's segments, snapshots, records, peers and monitors.
pub const FILES_RESERVED: u64 = 768;
/// Enough connections for gateways, relays and operators.
pub const CONNECTIONS_MIN: u64 = 128;
/// Connections that a follower passes on to the leader. They make way as others do.
pub const FORWARDED_MAX: usize = 64;
/// How long a new connection may take over TLS and `Hello`.
pub const GREETING_TIME_MAX: Duration = Duration::from_secs(5);
/// How long a caller may stay silent. A subscriber that speaks version 2 of the stream has no limit.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(60);

/// With this much unsent, a connection's calls and streams wait for it to read.
pub const UNSENT_BYTES_PAUSE: usize = 1 << 20;
/// Unsent answers over all connections. A reader that is past its share is cut off.
pub const UNSENT_BYTES_MAX: usize = 256 << 20;
/// What a connection may have unsent even then: a full run of proofs.
pub const UNSENT_BYTES_ASSURED: usize = 128 << 10;
/// How long a reader may take nothing while answers wait for it.
pub const UNREAD_TIME_MAX: Duration = Duration::from_secs(30);

/// Traders' commands that wait for a block: about 75,000 single orders. Cancels have as much again.
pub const WAITING_BYTES_MAX: usize = 16 << 20;
/// What a connection may have waiting of cancels even then: a full batch of them.
pub const CANCEL_BYTES_ASSURED: usize = 4 << 10;
/// Reporters' and operators' commands that wait for a block.
pub const PRIVILEGED_WAITING_BYTES_MAX: usize = 2 << 20;
/// A block takes no further command or proof once it has this many steps, however quick they are.
pub const BLOCK_STEPS_MAX: usize = 4_096;
/// Proofs that are checked and wait for a block, on each lane.
pub const LANE_WAITING_BYTES_MAX: usize = 48 << 20;

/// What a connection waits for a bad signature or a false proof: ten times what checking one takes.
pub const JUNK_COST: Duration = Duration::from_millis(1);
/// For an unreadable call, a notice or a proof with nothing new, it waits this many times its decoding.
pub const WASTE_FACTOR: u64 = 10;
/// How much of those costs a connection may run up without waiting.
pub const JUNK_CREDIT: Duration = Duration::from_millis(100);

/// Unanswered queries, and feeds that wait for a snapshot, on a connection. Further calls wait.
pub const QUESTIONS_MAX: usize = 4_096;
/// `Records` and `Proofs` streams over all connections.
pub const STREAMS_MAX: usize = 4_096;

/// What a connection may have even then, so that no relay can shut another out.
pub const STREAMS_ASSURED: usize = 1;

/// Snapshots on their way to standbys. Each keeps its parts on disk.
pub const SEEDS_MAX: usize = 2;
/// How long one of them may take.
pub const SEED_TIME_MAX: Duration = Duration::from_secs(600);
/// A seed's reader is cut off for another that waits, once it is this far behind [`time_to_read`].
pub const SEED_LEASE: Duration = Duration::from_secs(5);
/// How long another waits. A standby leaves a replica that is silent for 10 s.
pub const SEED_WAIT_MAX: Duration = Duration::from_secs(8);

/// How long a reader of a seed or of a whole state may take over `bytes` while others wait: 1 MB a second.
pub fn time_to_read(bytes: u64) -> Duration {
    Duration::from_micros(bytes)
}

/// Open connections to the metrics port. A new one displaces the oldest.
pub const MONITORS_MAX: usize = 64;
/// How long one of them may last.
pub const MONITOR_TIME_MAX: Duration = Duration::from_secs(10);

/// How many client connections fit in a limit of `files`, unless that is too low to run with.
pub fn connections_within(files: u64) -> Option<usize> {
    let spare = files.checked_sub(FILES_RESERVED).filter(|spare| *spare >= CONNECTIONS_MIN)?;
    Some(spare.min(CONNECTIONS_MAX as u64) as usize)
}
