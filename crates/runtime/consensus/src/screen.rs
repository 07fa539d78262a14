//! The caller's say in what a follower stores, since a stored block may commit whatever comes later.

use bytes::Bytes;

use crate::{Position, Seat};

/// See [`Consensus::screen_with`](crate::Consensus::screen_with). Both methods must return at once.
pub trait Screen: Send + Sync + 'static {
    /// Judges an append from the `leader` of `term`. It may have no `blocks`, or some that are stored already.
    fn judge(
        &self,
        term: u64,
        leader: Seat,
        blocks: &mut dyn Iterator<Item = (Position, &[u8])>,
    ) -> Screened;

    /// What a peer that [asks](crate::Consensus::ask_screen) is told, if anything.
    fn opinion(&self) -> Option<Bytes>;
}

/// What becomes of an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Screened {
    Passed,
    /// It is declined, and the leader sends it again.
    NotYet,
    /// It is declined, and its leader counts as failed.
    Refused,
}
