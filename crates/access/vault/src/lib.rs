//! Backs a collateral ledger's assets with ERC-20 tokens, through the ledger's gate.
//!
//! The *reserve* is an AccessManager, which takes deposits and pays only after a public delay. The
//! *float* is a Safe, which pays withdrawals at once. The gate's log is the chain's finalized blocks, and
//! each of its slots is one of the Safe's nonces, so a deposit or a payment counts once.
//!
//! Each role works in rounds: it is given the gate as it now is, and asks its own node for the rest.
//! So any of them can be killed at any moment. Nothing here connects to a ledger, and every call blocks.

mod balances;
mod carrier;
mod changes;
mod cursor;
mod deposit;
mod file;
mod float;
mod guardian;
mod history;
mod inspect;
mod log;
mod maintenance;
mod origin;
mod payment;
mod reports;
mod reserve;
mod restore_time;
mod setup;
mod signer;
mod tampering;

pub use balances::{Backing, Balances};
pub use carrier::Carrier;
pub use changes::{Change, Step};
pub use file::{DELAY_USUAL, LaterFloat, NOTICE, Token, Vault};
pub use guardian::Guardian;
pub use payment::parse_address;
pub use reserve::{Request, Reserve};
pub use restore_time::RestoreTime;
pub use setup::{Contracts, Founding};
pub use signer::{Checked, Round, Signer};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Chain(#[from] chain::Error),
    #[error("{0}")]
    Invalid(String),
    #[error("the node has finalized block {finalized}, and the ledger has read block {read}")]
    NodeBehind { finalized: u64, read: u64 },
    #[error("the ledger and this node disagree: {0}")]
    Disagreement(String),
    #[error("the vault holds {short} less of asset {asset} than is owed")]
    Short { asset: wire::AssetId, short: wire::Amount },
    #[error("the contracts are not as the vault's file says: {0}")]
    Unsound(String),
    #[error("the reserve has a request that the ledger does not account for: {0}")]
    UnknownRequest(String),
    #[error("the reserve does not have {0} as a guardian, so this one can cancel nothing")]
    CannotCancel(chain::Address),
    #[error("{0}")]
    NotReady(String),
}

impl Error {
    pub fn code(&self) -> &'static str {
        match self {
            Self::Chain(error) => error.code(),
            Self::Invalid(_) => "invalid",
            Self::NodeBehind { .. } => "node_behind",
            Self::Disagreement(_) => "disagreement",
            Self::Short { .. } => "reserve_short",
            Self::Unsound(_) => "vault_unsound",
            Self::UnknownRequest(_) => "unknown_request",
            Self::CannotCancel(_) => "cannot_cancel",
            Self::NotReady(_) => "not_ready",
        }
    }
}

fn require(holds: bool, cause: impl std::fmt::Display) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Invalid(cause.to_string())) }
}
