//! A replica's data folder: whose it is, what it holds, and how quickly it syncs.

pub(crate) mod folder;
pub(crate) mod memo;
pub(crate) mod ownership;
mod sync_time;

pub(crate) use sync_time::SyncTime;
