//! Bounds on feeds. `docs/limits.md` explains them.

use std::time::Duration;

/// Feeds over all connections.
pub const FEEDS_MAX: usize = 1 << 22;
/// What a connection may have even then.
pub const FEEDS_ASSURED: usize = HEAVY_FEED_WEIGHT;
/// A feed of a book, of trades or of prices counts as this many, because most blocks update it.
pub const HEAVY_FEED_WEIGHT: usize = 1_024;
/// So does a feed of an account that already has this many.
pub const LIGHT_FEEDS_MAX: usize = 16;

/// How far back a feed may resume, not counting any time for which its ledger stood still.
pub const REPLAY_TIME_MAX: Duration = Duration::from_secs(10);
/// It may always go back this many paces, since a silent server takes several to notice.
pub const REPLAY_PACES_MIN: u64 = 20;
/// The most memory that those blocks may take, which is ten seconds of two million events each.
pub const REPLAY_BYTES_MAX: usize = 2 << 30;

/// A replica that has no feeds, and leaves them to feed servers, keeps only this long. A feed server
/// takes a third of that to replace its sources.
pub const SPARE_TIME: Duration = Duration::from_secs(1);
/// It keeps this much even so, which spares a quiet ledger's feeds a wait for records.
pub const SPARE_BYTES: usize = 16 << 20;
