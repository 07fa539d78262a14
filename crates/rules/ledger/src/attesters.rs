//! Whose attestations stand for a trader's signature. It follows from the state alone, so every
//! replica reaches the same verdict whatever its deployment file says.

use wire::{Attester, KeySet, LedgerId, Refusal, ReplicaId, Restore, Setting, Version};

use crate::{Ledger, Rules};

impl<R: Rules> Ledger<R> {
    /// The holders of the venue's five seats, or nobody while attestations do not count.
    pub fn attesters(&self) -> Vec<Attester> {
        let do_count = self.gate().ledger == LedgerId::VENUE
            && self.version >= Version::V4
            && self.are_holders_confirmed();
        let holders = (0..).zip(self.replicas()).filter(|_| do_count);
        holders.map(|(seat, holder)| Attester::new(ReplicaId(seat), holder)).collect()
    }

    /// A restore may bring back a holder that had been replaced because its key was stolen.
    fn are_holders_confirmed(&self) -> bool {
        // Only the terms show a restore under version 1.
        let unlisted = Restore::is_between(0, self.last.term).then_some(0);
        let last_kept = self.restores.last().map(|it| it.kept).or(unlisted);
        last_kept.is_none_or(|kept| self.changes.last_of(Setting::ConfirmedHolders) > kept)
    }

    /// Accepts the operators' confirmation. The block in which it ran is all that is kept of it.
    pub(crate) fn confirm_replicas(&self, identities: &KeySet) -> Result<(), Refusal> {
        let cause = "only the venue's replicas attest trades, so only they need confirming";
        Refusal::unless(self.gate().ledger == LedgerId::VENUE, cause)?;
        wire::require_holders(self.replicas(), identities)
    }
}
