//! Feeds: a snapshot, then every later block's events, with no gap and nothing twice.
//!
//! An [`Encoder`] encodes a block's events once, and they are grouped by topic for their first reader.
//! A [`Hub`] keeps the recent blocks in a [`Window`] and copies those bytes to subscribers.
//! Replicas and feed servers run the same
//! hub, and give it blocks, calls and answers. It does no I/O and reads no clock.
//!
//! Topics are spread over 256 slices. Feeds that start are replayed one slice at a time, in short steps
//! between live blocks. One pass serves all that wait for a slice, so the more feeds move, the less each
//! costs. See journal/feed-servers.md.

mod activity;
mod audience;
mod block;
mod hub;
pub mod limits;
mod merge;
mod opening;
mod replays;
mod slices;
mod window;

use wire::Refusal;

pub use activity::Activity;
pub use block::Block;
pub use hub::{Hub, Needs};
pub use merge::{Merger, Verdict};
pub use opening::{Answer, Opening, Question};
pub use slices::{Encoder, SLICES, Ungrouped, updates};
pub use window::{Window, is_old};

/// A connection and a call.
pub type FeedId = (u64, u64);

/// Where the responses to one call go. None of these may wait.
pub trait Outlet: Clone {
    fn id(&self) -> FeedId;

    /// Sends the encoded response that `write` appends.
    fn send_encoded(&self, write: impl FnOnce(&mut Vec<u8>));

    fn refuse(&self, refusal: Refusal);

    /// Takes this much of [`limits::FEEDS_MAX`] for its connection, if there is room.
    fn take_room(&self, weight: usize) -> bool;

    fn give_back_room(&self, weight: usize);
}
