//! Why a store refused or stopped.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("another process is using the data folder {}", .0.display())]
    InUse(PathBuf),
    #[error("{file} has format version {found}, which this build cannot read")]
    UnknownVersion { file: String, found: u32 },
    #[error("{0}; restart the replica, and it will heal from its peers")]
    Damaged(String),
    /// Unlike other damage, this may pass.
    #[error("{0}; restart the replica, and it will heal from its peers")]
    Unreadable(String),
    #[error("the disk failed: {0}")]
    Disk(Arc<io::Error>),
    #[error("entry {index} would leave a gap in the log, whose next index is {next}")]
    Gap { index: u64, next: u64 },
    #[error("the store is closed")]
    Closed,
}

impl Error {
    /// A name that never changes, for scripts and alerts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::InUse(_) => "data_folder_in_use",
            Self::UnknownVersion { .. } => "unknown_format_version",
            Self::Damaged(_) | Self::Unreadable(_) => "disk_damaged",
            Self::Disk(error) if error.kind() == io::ErrorKind::StorageFull => "disk_full",
            Self::Disk(_) => "disk_failed",
            Self::Gap { .. } => "log_gap",
            Self::Closed => "store_closed",
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.downcast() {
            Ok(host::Unreadable(damage)) => Self::Unreadable(damage),
            Err(error) => error.downcast().unwrap_or_else(|error| Self::Disk(Arc::new(error))),
        }
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::other(error)
    }
}
