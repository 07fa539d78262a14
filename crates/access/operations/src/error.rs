//! Why a procedure stopped. Each message says what to do next.

use std::path::PathBuf;

use wire::{Key, Refusal};

use crate::payments::GateLoss;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    File(#[from] cluster::Error),
    #[error(transparent)]
    Ledger(#[from] client::Error),
    #[error(transparent)]
    Folder(#[from] consensus::StartError),
    /// What was asked for, or a file that was named, makes no sense.
    #[error(transparent)]
    Invalid(#[from] Refusal),
    #[error("{} already exists, and is never overwritten; move it, or choose another name", .0.display())]
    Exists(PathBuf),
    #[error(
        "nothing was restored, because {} is not empty. Stop its replica and move its files elsewhere. Keep them, since they may hold writes that the backup lacks",
        .0.display()
    )]
    NotEmpty(PathBuf),
    #[error("the key {key} is not one of the operators of {ledger}")]
    NotOperator { key: Key, ledger: String },
    #[error("the deployment does not carry {0} as it was written; do not found it")]
    Altered(String),
    #[error(
        "the deployment has a ledger, {0}, that is in none of these charters; check it against every party's, and if none names that ledger, do not found it"
    )]
    Uninvited(String),
    #[error("{}: {cause}", path.display())]
    BadBackup { path: PathBuf, cause: String },
    #[error(
        "nothing was restored, because {0} is running: it has a leader, or three sound replicas that can elect one. A replica that lost its disk needs only an empty folder. To rehearse, use the file that `tidewater operator plan-rehearsal` writes"
    )]
    StillRunning(String),
    #[error(
        "nothing was restored, because that could pay the same units twice.\n{0}Start every observer, give the newest one's folder to `tidewater operator backup` as --data, and restore the result. To restore this backup all the same, add --accept-debts {count}",
        count = .0.payments.len()
    )]
    LosesPayments(Box<GateLoss>),
}

impl Error {
    /// The stable name of the cause.
    pub fn code(&self) -> &'static str {
        match self {
            Self::File(error) => error.code(),
            Self::Ledger(error) => error.code(),
            Self::Folder(error) => error.code(),
            Self::Invalid(refusal) => refusal.code(),
            Self::Exists(_) | Self::NotEmpty(_) => "file_exists",
            Self::NotOperator { .. } => "not_operator",
            Self::Altered(_) | Self::Uninvited(_) => "deployment_altered",
            Self::BadBackup { .. } => "bad_backup",
            Self::StillRunning(_) => "still_running",
            Self::LosesPayments(_) => "loses_payments",
        }
    }

    pub(crate) fn invalid(cause: impl ToString) -> Self {
        Refusal::invalid(cause).into()
    }
}
