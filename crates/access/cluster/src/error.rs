//! Why a local cluster, a key file or a deployment file could not be used.

use std::io;
use std::path::{Path, PathBuf};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot {verb} {}: {source}", path.display())]
    Io { verb: &'static str, path: PathBuf, source: io::Error },
    #[error("{}: {cause}", path.display())]
    BadConfig { path: PathBuf, cause: String },
    #[error("the cluster cannot be founded as asked: {0}")]
    BadPlan(wire::Refusal),
    #[error("{} is not a key file, which holds 64 hex digits and nothing else", .0.display())]
    BadKey(PathBuf),
    #[error("a key was given where the name of its file is needed")]
    KeyForFileName,
    #[error("other users can reach the key in {0}; run `chmod 600 {0}`")]
    KeyExposed(String),
    #[error("{} already exists, and a key is never overwritten; choose another file", .0.display())]
    KeyExists(PathBuf),
    #[error("{} already holds other files; choose an empty or new folder", .0.display())]
    FolderNotEmpty(PathBuf),
    #[error("a cluster is already running in {}; stop it, or choose another folder", .0.display())]
    FolderInUse(PathBuf),
    #[error("cannot listen on {address}: {source}; stop whatever is using it")]
    PortInUse { address: String, source: io::Error },
    #[error("{process} stopped ({status}); the last line of {} is: {last_words}", log.display())]
    Died { process: String, status: String, log: PathBuf, last_words: String },
    #[error("the cluster did not become ready: {0}")]
    NotReady(String),
}

impl Error {
    /// The stable name of the cause.
    pub fn code(&self) -> &'static str {
        match self {
            Error::Io { .. } => "io",
            Error::BadConfig { .. } | Error::BadPlan(_) => "bad_config",
            Error::BadKey(_) | Error::KeyForFileName => "bad_key",
            Error::KeyExposed(_) => "key_exposed",
            Error::KeyExists(_) => "key_exists",
            Error::FolderNotEmpty(_) => "folder_not_empty",
            Error::FolderInUse(_) => "folder_in_use",
            Error::PortInUse { .. } => "port_in_use",
            Error::Died { .. } => "process_died",
            Error::NotReady(_) => "not_ready",
        }
    }

    /// For `map_err`: says what was being done to which file.
    pub fn io(verb: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Error::Io { verb, path: path.to_owned(), source }
    }
}
