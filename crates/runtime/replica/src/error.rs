//! Why a replica did not start, or stopped by itself.

use std::io;

/// Why a leader sends no log. Observers know a leader by these words.
pub(crate) const LEADS: &str = "a leader feeds no standby";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The configuration does not fit the deployment.
    #[error(transparent)]
    Config(#[from] wire::Refusal),
    #[error(transparent)]
    Start(#[from] consensus::StartError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the replica stopped: {reason}")]
    Stopped { reason: String },
    #[error("this replica has been replaced, and will never run again; retire its keys and data")]
    Replaced,
}

impl Error {
    /// The stable name of the cause.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Config(refusal) => refusal.code(),
            Self::Start(error) => error.code(),
            Self::Io(_) => "io",
            Self::Stopped { .. } => "stopped",
            Self::Replaced => "replaced",
        }
    }
}
