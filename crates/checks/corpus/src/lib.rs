//! Keeps the promise that a released log replays to the same results.
//!
//! A case is a run of blocks that a test made, with a digest of the outputs and the state after each.
//! The digests are written by the released program: `scripts/record-corpus` builds this crate
//! against commit 7ec0a142. So nothing here may use what that commit lacks.

mod case;
mod recording;
mod replay;

pub use case::{Case, Start, Step};
pub use recording::Recording;
pub use replay::{Replay, Restarts};
