//! Requests and answers between replicas, over mutual TLS.
//!
//! Each replica dials each other one once for each [`Traffic`]. A connection carries any number of
//! requests at once, and delivers them in order.

mod caution;
mod channel;
pub(crate) mod health;
pub(crate) mod protocol;
pub(crate) mod reports;
pub(crate) mod roster;
mod tally;

use std::time::Duration;

pub(crate) use caution::Caution;
pub(crate) use channel::{NoAnswer, Peers, Traffic};
pub(crate) use tally::Tally;

/// Room for the largest block, and for the entries that may precede it in a request.
pub(crate) const FRAME_BYTES_MAX: usize = 2 * crate::BLOCK_BYTES_MAX;
/// How often a server shows that it is alive.
pub(crate) const KEEPALIVE: Duration = Duration::from_secs(1);
/// How long a handshake may take, and how long a server may be silent.
pub(crate) const PATIENCE: Duration = Duration::from_secs(3);
