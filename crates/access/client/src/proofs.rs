//! The proofs of one lane, as its source ledger makes them.

use wire::stream::{BEAT_PACES_MAX, Request, Response};
use wire::{Cursor, LedgerId, Proof};

use crate::resumable::Resumable;
use crate::{Error, Ledger, Overflow, Result};

/// A replica that has missed two beats is left, even if it keeps up with the log: it may hear too
/// few of its peers to gather their signatures.
const QUIET_PACES_MAX: u32 = 2 * BEAT_PACES_MAX as u32 + 1;

/// Consecutive runs of one lane, on a connection of their own and across failovers.
pub struct Proofs {
    source: Resumable,
    destination: LedgerId,
    lane: u8,
    cursor: Cursor,
}

impl Ledger {
    /// This ledger's proofs for one lane to `destination`, continuing from `from`.
    pub fn proofs(&self, destination: LedgerId, lane: u8, from: Cursor) -> Proofs {
        let source = Resumable::new(self.separate(), Overflow::Wait)
            .impatient(self.pace() * QUIET_PACES_MAX);
        Proofs { source, destination, lane, cursor: from }
    }
}

impl Proofs {
    /// Waits through any outage, and fails only if the source refuses. Cancel-safe.
    pub async fn next(&mut self) -> Result<Proof> {
        let Self { destination, lane, cursor: from, .. } = *self;
        match self.source.next(|_| [(0, Request::Proofs { destination, lane, from })]).await.1 {
            Response::Proof(proof) => {
                self.cursor = from.past(&proof);
                Ok(proof)
            }
            Response::Refused(refusal) => {
                self.source.restart();
                Err(refusal.into())
            }
            _ => Err(Error::Protocol { expected: "a proof" }),
        }
    }
}
