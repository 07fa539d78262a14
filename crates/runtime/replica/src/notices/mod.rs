//! Tells linked ledgers where this one's replicas are, and keeps what they say of theirs.
//!
//! That lets a client find a ledger when every replica in its file has been replaced, and so can a
//! replica that has lost its disk. Notices are repeated, so they need no disk, and a ledger that
//! still has its founders sends none.

mod announce;
mod board;
mod lost;

pub use announce::announce;
pub use board::Noticeboard;
pub use lost::{find_peers, find_signers};
