//! When a gate's restore was, by a clock that can be compared with the chain's.
//!
//! A node shows that it has all that the lost blocks paid by finalizing a block from after the restore.
//! But a ledger's clock that was once ahead stays ahead, so its stamp may be far in the future.

use chain::Head;
use wire::{GatePhase, GateView, Stamp};

use crate::{Error, Result};

/// A gate's last restore, and this machine's time when a signer first saw it, which was later.
#[derive(Default)]
pub struct RestoreTime(Option<(Stamp, Stamp)>);

impl RestoreTime {
    /// `wall` is the time now, and `gate` has just been read.
    pub fn note(&mut self, gate: &GateView, wall: Stamp) {
        if self.0.is_none_or(|(restore, _)| restore != gate.progress.restore) {
            self.0 = Some((gate.progress.restore, wall));
        }
    }

    /// Refuses while the gate is reading and the node has `finalized` nothing since the restore.
    pub(crate) fn require_passed(&self, gate: &GateView, finalized: &Head) -> Result<()> {
        let restore = gate.progress.restore;
        let seen = self.0.filter(|it| it.0 == restore).map_or(restore, |it| it.1.min(restore));
        if gate.progress.phase != GatePhase::Reading || finalized.timestamp > seen.0 / 1_000_000 {
            return Ok(());
        }
        Err(Error::NotReady(format!("the recovery waits for a final block from after {seen}")))
    }
}
