//! What can go wrong, each with a stable code.

use std::io;
use std::path::PathBuf;

use crate::Seat;

/// Why a replica could not be founded or started.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("there is no seat {0}: seats run from 0 to 4")]
    NoSuchSeat(Seat),
    #[error("this replica's identity key is not the one configured for seat {0}")]
    WrongIdentity(Seat),
    #[error("{} already holds a ledger, so nothing was founded there", .0.display())]
    AlreadyFounded(PathBuf),
    #[error(
        "the data folder {} belongs to another ledger or deployment, and was left as it is; \
         give this replica its own folder, or an empty one",
        .0.display()
    )]
    ForeignFolder(PathBuf),
    #[error(
        "the data folder {} is from a rehearsal, and would undo the real ledger's later writes, so it \
         was left as it is; give this replica its own folder, or an empty one",
        .0.display()
    )]
    RehearsalFolder(PathBuf),
    #[error(
        "the data folder {} is the real ledger's and the deployment file is a rehearsal's, so it was \
         left as it is; restore a backup into a new folder with that file",
        .0.display()
    )]
    RealFolder(PathBuf),
    #[error(
        "the data folder {} was not founded for a drill, and was left as it is; remove \
         `drill = true` from the deployment file",
        .0.display()
    )]
    NotDrillFolder(PathBuf),
    #[error(
        "{} is a replica's folder or a backup, and was left as it is; give the standby its own \
         folder, or an empty one",
        .0.display()
    )]
    NotStandbyFolder(PathBuf),
    #[error(transparent)]
    Store(#[from] store::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StartError {
    /// Another process has locked the folder at `path`.
    pub fn in_use(path: PathBuf) -> Self {
        store::Error::InUse(path).into()
    }

    pub fn code(&self) -> &'static str {
        match self {
            Self::NoSuchSeat(_) => "no_such_seat",
            Self::WrongIdentity(_) => "wrong_identity",
            Self::AlreadyFounded(_) => "already_founded",
            Self::ForeignFolder(_)
            | Self::RehearsalFolder(_)
            | Self::RealFolder(_)
            | Self::NotDrillFolder(_)
            | Self::NotStandbyFolder(_) => "foreign_folder",
            Self::Store(error) => error.code(),
            Self::Io(error) if error.kind() == io::ErrorKind::AddrInUse => "port_in_use",
            Self::Io(_) => "io",
        }
    }
}

/// Why a running replica turned a request down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("this replica does not lead in that term")]
    NotLeader,
    #[error("no leader could be confirmed by a majority; try again")]
    NoLeader,
    #[error("a block of {0} bytes is over the limit of {max}", max = crate::BLOCK_BYTES_MAX)]
    BlockTooLarge(usize),
    #[error("no such replica is sound and in touch, so none can take over")]
    NoSuccessor,
}

impl Refusal {
    pub fn code(&self) -> &'static str {
        match self {
            Self::NotLeader => "not_leader",
            Self::NoLeader => "no_leader",
            Self::BlockTooLarge(_) => "block_too_large",
            Self::NoSuccessor => "no_successor",
        }
    }
}
