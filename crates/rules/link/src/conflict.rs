//! Noticing that a peer has signed two histories.
//!
//! A link keeps the newest certificate that it has accepted, and holds every other against it. A fork
//! whose branches differ only in messages shows once a checkpoint's lane is exactly as long as that
//! certificate's, or as what has been applied. Until then its proofs fail as `wrong_root`.

use std::sync::Arc;

use wire::{Certificate, Checkpoint, Conflict, FreezeCause, Span};

use crate::link::Link;

/// Whether one ledger can have made both.
fn are_consistent(one: &Checkpoint, other: &Checkpoint, pace: Span) -> bool {
    let (early, late) = if one.block <= other.block { (one, other) } else { (other, one) };
    if early.block == late.block {
        // A handover is made in the middle of its block, so its cursors and echo may be older.
        return (early.term, early.stamp, early.height, &early.lanes)
            == (late.term, late.stamp, late.height, &late.lanes);
    }
    let raises_max = late.stamp.since(early.stamp).0 / pace.0 + 1;
    early.term <= late.term
        && early.stamp <= late.stamp
        && late.height.0.checked_sub(early.height.0).is_some_and(|raises| raises <= raises_max)
        && early.lanes.iter().zip(&late.lanes).all(|(was, is)| was.size < is.size || was == is)
}

impl Link {
    /// The newest certificate that was accepted since the last repair. A ledger stores it from version 6 on.
    pub fn accepted(&self) -> &Option<Arc<Certificate>> {
        &self.accepted
    }

    /// Only for putting that back.
    pub fn set_accepted(&mut self, accepted: Option<Arc<Certificate>>) {
        self.accepted = accepted;
    }

    pub(crate) fn keep_if_newest(&mut self, certificate: &Certificate) {
        let block = certificate.checkpoint.block;
        if self.accepted.as_ref().is_none_or(|it| it.checkpoint.block < block) {
            self.accepted = Some(Arc::new(certificate.clone()));
        }
    }

    /// Whether `checkpoint` and what has been accepted are of two histories.
    pub(crate) fn conflicts_with(&self, checkpoint: &Checkpoint) -> bool {
        self.accepted.as_deref().is_some_and(|Certificate { checkpoint: accepted, .. }| {
            accepted.lane_epoch == checkpoint.lane_epoch
                && (!are_consistent(accepted, checkpoint, self.protocol.pace)
                    || self.inbox.has_other_root_than(checkpoint))
        })
    }

    /// The two certificates that froze this link, if a conflict did. They outlast a suspension.
    pub fn conflict(&self) -> Option<Conflict> {
        let freeze = self.frozen.as_ref().filter(|it| it.cause != FreezeCause::Peer)?;
        let refused = freeze.evidence.clone().filter(|it| self.conflicts_with(&it.checkpoint))?;
        Some(Conflict { accepted: Certificate::clone(self.accepted.as_ref()?), refused })
    }
}
