//! Proven, ordered lanes between two ledgers. This crate does not know what messages mean.
//!
//! A [`Link`] is one ledger's end: an [`Outbox`] of Merkle logs whose heads its replicas sign, and
//! a [`LightClient`] that takes the peer's messages exactly once, in order, and only under three
//! of the peer's signatures. Everything here is replicated state, and cheap to clone.

mod ages;
mod bound;
mod certificate;
mod conflict;
mod excerpt;
mod lane;
mod light_client;
mod link;
mod merkle;
mod outbox;
mod repair;
mod replies;
mod succession;
mod v1;

pub use certificate::{CheckedProof, attest, certify, is_quorum};
pub use excerpt::Excerpt;
pub use lane::Lane;
pub use light_client::LightClient;
pub use link::{Link, Received};
pub use merkle::{Tree, leaf_hash};
pub use outbox::{Outbox, Unsigned};
pub use succession::Signers;
