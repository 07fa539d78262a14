//! An Ethereum chain, as seen through one node's JSON-RPC. Every call blocks.
//!
//! A block's transactions and receipts are checked against its header, and the header against its hash.
//! Which block is final, and what a contract held, is the node's word. A [`Follower`] links every other
//! block to the final one. An [`Error`] is no answer, and never a no.
//!
//! [`Simulated`] answers the same calls with no node. This crate knows nothing of Tidewater's ledgers.

pub mod abi;
mod code;
mod follower;
mod node;
mod search;
mod sender;
mod simulated;
mod transport;
mod wallet;

pub use alloy_primitives::{Address, B256, Bytes, Log, U256};
pub use code::Code;
pub use follower::{Follower, Progress};
pub use node::{Call, Executed, Head, Node, Receipt};
pub use search::Filter;
pub use sender::{GWEI, Sender};
pub use simulated::{Habits, Simulated};
pub use transport::Transport;
pub use wallet::{Wallet, recover};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A node's URL often holds a secret, so this does not repeat it.
    #[error("the node could not be reached: {0}")]
    Unreachable(String),
    #[error("the node is busy: {0}")]
    Busy(String),
    #[error("the node lacks a block: {0}")]
    Lacks(String),
    #[error("block {0} was final, and the node now has another")]
    Replaced(u64),
    #[error("the node refused {method}: {message}")]
    Refused { method: String, message: String },
    #[error("the contract refused the call: {0}")]
    Reverted(String),
    #[error("the node's answer cannot be used: {0}")]
    BadAnswer(String),
    #[error("gas costs {0} gwei, which is over the limit that was set")]
    GasTooDear(u128),
    #[error(
        "transaction {hash}, with nonce {nonce}, may still run; look it up before you send another"
    )]
    Unknown { hash: B256, nonce: u64 },
}

impl Error {
    pub fn code(&self) -> &'static str {
        match self {
            Self::Unreachable(_) => "node_unreachable",
            Self::Busy(_) => "node_busy",
            Self::Lacks(_) => "node_behind",
            Self::Replaced(_) => "disagreement",
            Self::Refused { .. } => "node_refused",
            Self::Reverted(_) => "reverted",
            Self::BadAnswer(_) => "bad_node",
            Self::GasTooDear(_) => "gas_too_dear",
            Self::Unknown { .. } => "outcome_unknown",
        }
    }
}
