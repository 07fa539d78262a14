//! Why the history could not be opened, written or read.

use std::path::PathBuf;

use rusqlite::ErrorCode;
use wire::{DeploymentId, LedgerId, Refusal, Stamp, Usd};

use crate::AbsentSegments;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the history database failed: {0}")]
    Database(rusqlite::Error),
    #[error("the history could not be written: {0}")]
    Io(#[from] std::io::Error),
    #[error("another gateway is using {0}; give each its own data folder")]
    InUse(PathBuf),
    #[error("this history is of deployment {0}; give the gateway another data folder")]
    OtherDeployment(DeploymentId),
    #[error(
        "this history covers ledger {0}, which the deployment file lacks; \
         bring the file up to date with `tidewater operator refresh`"
    )]
    UnknownLedger(LedgerId),
    #[error("this history has format {0}, which this version cannot read")]
    OtherFormat(u32),
    #[error("the history is damaged: {0}; replace its folder with a backup, or with an empty one")]
    Damaged(String),
    #[error(
        "segment {name} of the history is damaged: {why}; \
         put it back with `tidewater history restore`"
    )]
    SegmentDamaged { name: String, why: String },
    #[error("segment {name} of the history could not be read: {error}")]
    SegmentUnreadable { name: String, error: std::io::Error },
    #[error(
        "{path} is damaged: {why}; move it away, and then restore it if it is a gateway's, \
         or back up again if it is a backup's"
    )]
    LiveFileDamaged { path: PathBuf, why: String },
    #[error(
        "{0} does not hold the backup that this history made there; mount its disk, or if that \
         backup is lost for good, run `tidewater history backup` with --replace-lost"
    )]
    OtherBackup(PathBuf),
    #[error(
        "{0} may only stand in for a backup whose disk is not mounted; mount that disk, or if this \
         is the backup to rely on, run `tidewater history backup` with --replace-lost"
    )]
    UnconfirmedBackup(PathBuf),
    #[error(
        "{0} is damaged; the backup can still be restored, and `tidewater history backup` with \
         --replace-lost gives it a new id"
    )]
    BackupIdDamaged(PathBuf),
    #[error(
        "in {0}, segments/.backup.id is missing or differs from backup.id; mount the disk that has \
         the segments, or if they are there, run `tidewater history backup` with --replace-lost"
    )]
    BackupIdsDiffer(PathBuf),
    #[error(
        "{0} is missing or differs from its SHA-256; put it back with `tidewater history restore`, \
         or delete it and its .sha256 file if no sound copy is left"
    )]
    StatementDamaged(PathBuf),
    #[error("done in part: {0}")]
    InPart(Box<Error>),
    #[error("this history no longer has {0}")]
    Absent(AbsentSegments),
    #[error("{0}")]
    Refused(String),
    #[error(
        "the statement does not add up: at block {block} its lines come to {lines}, \
         and the venue had {venue}"
    )]
    Unbalanced { block: u64, lines: Usd, venue: Usd },
    #[error(
        "this history lacks blocks from between {start} and {end}, so it cannot tell what the account \
         held where the range starts or ends"
    )]
    NotRecorded { start: Stamp, end: Stamp },
    #[error("`before` is not the `next` of a page of this list")]
    UnknownPage,
    #[error("the history has reached block {through} and this needs block {needed}")]
    Behind { through: u64, needed: u64 },
}

impl Error {
    /// Whether something that is stored is wrong.
    pub fn is_damage(&self) -> bool {
        if let Self::InPart(cause) = self {
            return cause.is_damage();
        }
        matches!(
            self,
            Self::Damaged(_)
                | Self::SegmentDamaged { .. }
                | Self::LiveFileDamaged { .. }
                | Self::BackupIdDamaged(_)
                | Self::BackupIdsDiffer(_)
                | Self::StatementDamaged(_)
                | Self::Unbalanced { .. }
        )
    }
}

impl From<Refusal> for Error {
    fn from(cause: Refusal) -> Self {
        Self::Damaged(cause.to_string())
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::{IntegralValueOutOfRange, InvalidColumnType, QueryReturnedNoRows};
        let is_damage = error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
            || matches!(
                error,
                IntegralValueOutOfRange(..) | InvalidColumnType(..) | QueryReturnedNoRows
            );
        if is_damage { Self::Damaged(error.to_string()) } else { Self::Database(error) }
    }
}
