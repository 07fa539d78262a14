//! Why the history could not be opened, written or read.

use std::path::PathBuf;

use wire::{DeploymentId, Refusal};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the history database failed: {0}")]
    Database(#[from] rusqlite::Error),
    #[error("the history could not be written: {0}")]
    Io(#[from] std::io::Error),
    #[error("another gateway is using {0}; give each its own data folder")]
    InUse(PathBuf),
    #[error("this history is of deployment {0}; give the gateway another data folder")]
    OtherDeployment(DeploymentId),
    #[error("this history has format {0}, which this version cannot read")]
    OtherFormat(u32),
    #[error("the history holds a damaged entry: {0}")]
    Damaged(#[from] Refusal),
    #[error("`before` is not the `next` of a page of this list")]
    UnknownPage,
    #[error("the history has reached block {through} and this needs block {needed}")]
    Behind { through: u64, needed: u64 },
}
