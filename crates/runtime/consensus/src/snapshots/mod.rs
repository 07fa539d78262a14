//! Makes snapshots, moves them between replicas, and purges the log behind them.

mod compaction;
pub(crate) mod cuts;
pub(crate) mod shortcut;
pub(crate) mod transfer;
