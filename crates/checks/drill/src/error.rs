//! Why a drill could not be carried out. A drill that runs and misses is a report, not an error.

use crate::scenario::ScenarioError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    #[error("the cluster does not fit the scenario: {0}")]
    Misfit(String),
    #[error(transparent)]
    Cluster(#[from] cluster::Error),
    #[error(transparent)]
    Client(#[from] client::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// A sender or the conductor has given up or gone.
    #[error("{0}")]
    Stopped(String),
}

impl Error {
    /// The stable name of the cause.
    pub fn code(&self) -> &'static str {
        match self {
            Error::Scenario(_) => "bad_scenario",
            Error::Misfit(_) => "cluster_unfit",
            Error::Cluster(error) => error.code(),
            Error::Client(error) => error.code(),
            Error::Io(_) => "io",
            Error::Stopped(_) => "drill_stopped",
        }
    }
}
