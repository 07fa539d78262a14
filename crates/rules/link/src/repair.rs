//! Freezing a link, and restarting it with new keys and empty lanes.
//!
//! Only a repair ends a freeze. A frozen end signs that it is frozen, so that its peer freezes too.
//! A restored end signs nothing at all, because it may be a copy of a ledger that still runs.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Certificate, Change, Freeze, FreezeCause, Height, KeySet, LedgerId, Proof, ProofFault, Refusal,
    Repair, Version,
};

use crate::lane::Lane;
use crate::link::Link;

/// A repair may not name an epoch so high that counting on from it could overflow.
const EPOCH_MAX: u32 = u32::MAX / 2;
/// Stands for the block that follows a statement's end, until that has arrived.
const AFTER_THE_STATEMENT: u64 = u64::MAX;

/// Where a link stands with its restores and repairs.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recovery {
    /// The epoch of the last repair, or 0.
    pub lane_epoch: u32,
    /// The first block in which the link can be fresh.
    open_from: u64,
    /// The ledger was restored, and this link has not been repaired since.
    is_silent: bool,
    /// The ledger was restored before version 6, and this link has been neither reopened nor
    /// suspended since.
    is_held: bool,
}

impl Link {
    pub fn is_frozen(&self) -> bool {
        self.frozen.is_some()
    }

    /// Whether this is the venue's end, and it waits for the statement that ends a repair.
    pub fn is_restating(&self) -> bool {
        !self.is_frozen() && self.recovery.open_from == AFTER_THE_STATEMENT
    }

    /// Whether `proof` has part of a statement, and no echo. The statement's expiries may be in other
    /// heights than this end knows, and only an echo bounds those.
    pub(crate) fn lacks_echo(&self, proof: &Proof) -> bool {
        let has_echo = proof.certificate.checkpoint.echo.is_some();
        self.is_restating() && !has_echo && !proof.run.messages.is_empty()
    }

    /// Refuses a proof of the lanes from before this end's repair. A peer that has yet to run its half
    /// can sign one with the repair's own epoch and keys, if its repair of another link hands over to them.
    pub(crate) fn require_repaired_lanes(&self, proof: &Proof) -> Result<(), ProofFault> {
        let is_old = proof.certificate.checkpoint.lane_epoch < self.recovery.lane_epoch;
        if is_old { Err(ProofFault::WrongEpoch) } else { Ok(()) }
    }

    /// Whether the link keys may sign nothing, because the ledger was restored.
    pub fn is_silent(&self) -> bool {
        self.recovery.is_silent
    }

    /// Before version 6: whether a restored ledger still waits for this link to be repaired or suspended.
    pub fn is_held(&self) -> bool {
        self.recovery.is_held
    }

    pub fn end_hold(&mut self) {
        self.recovery.is_held = false;
    }

    /// At the venue: the block after the last repair's statement. It is 0 before any repair, and
    /// above every block while a statement is awaited.
    pub fn opened_at(&self) -> u64 {
        self.recovery.open_from
    }

    /// The epoch of the last repair, or 0.
    pub fn lane_epoch(&self) -> u32 {
        self.recovery.lane_epoch
    }

    pub(crate) fn is_open_in(&self, block: u64) -> bool {
        !self.is_frozen() && block >= self.recovery.open_from
    }

    /// Any earlier evidence is kept, unless there is new.
    pub fn freeze(&mut self, cause: FreezeCause, evidence: Option<Certificate>) {
        let evidence = evidence.or_else(|| self.frozen.as_ref()?.evidence.clone());
        self.frozen = Some(Arc::new(Freeze { cause, evidence }));
    }

    /// Freezes the link because of the peer's `certificate`. A statement that ended earlier in this
    /// block will now never be applied, so like a [refused](Self::refuse_statement) one it proves no height.
    pub(crate) fn freeze_on(
        &mut self,
        certificate: &Certificate,
        cause: FreezeCause,
        version: Version,
    ) {
        if self.is_restating() && version.has(Change::FreezeProvesNothing) {
            self.bound.proven = Height(0);
        }
        self.freeze(cause, Some(certificate.clone()));
    }

    pub fn suspend(&mut self) {
        self.freeze(FreezeCause::Suspended, None);
        self.end_hold();
    }

    /// Notes that the ledger was restored from a backup, or overridden.
    pub fn restore(&mut self, version: Version) {
        self.freeze(FreezeCause::Restored, None);
        self.outbox.unsigned_handovers.clear();
        self.recovery.is_silent = true;
        self.recovery.is_held = !version.has(Change::ClosedUntilReopened);
    }

    /// Gives both directions new keys and empty lanes, and returns the old lanes to the peer. The
    /// venue's end then waits for [`reopen`](Self::reopen).
    ///
    /// The venue may keep its keys if they are `shared`: its repair of another link has put them in
    /// force here. That trusts no key that the open link does not trust already.
    pub fn repair(
        &mut self,
        repair: &Repair,
        shared: Option<KeySet>,
    ) -> Result<Vec<Lane>, Refusal> {
        let Repair { epoch, own_keys, peer_keys, .. } = *repair;
        self.check_restart(epoch, &own_keys, &peer_keys, shared)?;
        self.outbox.require_unretired(&own_keys)?;
        let shares = |old: &KeySet, new: &KeySet| old.0.iter().any(|key| new.0.contains(key));
        let is_kept = |old: KeySet, new: KeySet| old == new && shared == Some(old);
        let is_reused = !is_kept(self.outbox.keys, own_keys)
            && shares(&self.outbox.keys, &own_keys)
            || !is_kept(self.inbox.keys, peer_keys)
                && self
                    .inbox
                    .retired
                    .iter()
                    .chain([&self.inbox.keys])
                    .any(|it| shares(it, &peer_keys));
        Refusal::unless(!is_reused, "a repair needs ten link keys that this link has never used")?;
        let old_lanes = self.outbox.restart(epoch, own_keys);
        self.inbox.restart(epoch, peer_keys);
        self.bound.forget_proven();
        (self.frozen, self.accepted) = (None, None);
        let at_venue = self.inbox.destination == LedgerId::VENUE;
        self.recovery = Recovery {
            lane_epoch: epoch,
            open_from: if at_venue { AFTER_THE_STATEMENT } else { 0 },
            is_silent: false,
            is_held: self.recovery.is_held && at_venue,
        };
        Ok(old_lanes)
    }

    /// Freezes the link again, in the block that refused the statement. The venue's claims are not
    /// the peer's liens at that height, so it shows none of them to have expired.
    pub fn refuse_statement(&mut self, version: Version) {
        self.freeze(FreezeCause::PastLimit, None);
        if version.has(Change::RefusalProvesNothing) {
            self.bound.proven = Height(0);
        }
    }

    /// Ends the venue's wait, in the block that applied the statement.
    pub fn reopen(&mut self, block: u64) {
        (self.recovery.open_from, self.recovery.is_held) = (block + 1, false);
    }

    pub(crate) fn check_restart(
        &self,
        epoch: u32,
        own_keys: &KeySet,
        peer_keys: &KeySet,
        shared: Option<KeySet>,
    ) -> Result<(), Refusal> {
        own_keys.check()?;
        peer_keys.check()?;
        let used = self.outbox.epoch.max(self.inbox.epoch);
        Refusal::unless(
            used < epoch && epoch <= EPOCH_MAX,
            format_args!("the epoch must be above {used}"),
        )?;
        let is_new = |keys: &KeySet, old: KeySet| *keys != old || shared == Some(old);
        Refusal::unless(
            is_new(own_keys, self.outbox.keys) && is_new(peer_keys, self.inbox.keys),
            "both directions need new keys",
        )
    }
}
