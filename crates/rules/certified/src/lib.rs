//! What a ledger certifies about its state, and how anyone checks that.
//!
//! At each cut three link keys sign a [`State`]: the ledger's links, its totals, and the roots of
//! Merkle trees over its [records]. A proof is one of those trees with the parts that are not needed
//! pruned, so one form shows an owner's records, their absence, or every record.
//! `docs/state-format.md` has the bytes. This crate knows nothing of how a ledger lays out its state.

mod certificate;
mod draft;
mod fault;
mod gate;
mod numbers;
mod pruned;
pub mod records;
mod state;
mod tree;
mod valuation;

pub use certificate::{Authentic, CertifiedState, Lineage, StateProof};
pub use draft::{Draft, Forest, Owner, Source};
pub use fault::Fault;
pub use gate::GateTotals;
pub use pruned::{Record, read_tree};
pub use state::*;
pub use tree::Tree;
pub use valuation::{Valuation, bounded};
