//! A copy of a group's log that takes no part in it.
//!
//! A replica's [`Shipper`] reads committed entries from its own store, and the group never waits for
//! it. A standby's [`Mirror`] stores them in a folder that is a backup at every instant.

mod mirror;
mod shipper;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use store::{Header, Manifest};

pub use mirror::{Fault, Mirror, Purpose};
pub use shipper::{Shipped, Shipper, Unshipped};

use crate::format::Record;

/// In a standby's folder, the link to the copy that is complete.
pub const CURRENT: &str = "current";
/// Names a block that a backup reaches. A log that has lost its newest files would look whole without it.
pub const LAST_BLOCK: &str = "last-block.json";

/// One message from a shipper.
///
/// A seed, which is a snapshot for a new copy, travels beside the entries that follow it. So the
/// replica need not keep its log for however long that takes.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Shipment {
    /// Begins a seed.
    manifest: Option<Manifest>,
    /// The seed's next piece.
    piece: Option<Bytes>,
    entries: Vec<Record>,
    /// That of the replica's newest snapshot, with the signatures on its hash.
    header: Option<Header>,
}
