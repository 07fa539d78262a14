//! Keeps the promise that a released log replays to the same results.
//!
//! A case is a run of blocks that a test made, with a digest of the outputs and the state after each.
//! The digests are written by the released program: `scripts/record-corpus` builds this crate
//! as commit 0d1081fe has it. So a case's format must stay one that it can read.

mod case;
mod changes;
mod recording;
mod replay;

pub use case::{Case, Start, Step};
pub use changes::live_changes;
pub use recording::Recording;
pub use replay::{Replay, Restarts};
