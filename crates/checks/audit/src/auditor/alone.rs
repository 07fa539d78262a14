//! Auditing one ledger from its own records. Its peers' messages are taken as given, once the
//! certificates that brought them have been checked under the keys that its records lead to.

use wire::*;

use super::{Auditor, Followed};
use crate::observation::NEVER;

impl Followed {
    /// Whether its records are read. They are not if it was left out, or is gone.
    pub(super) fn is_watched(&self) -> bool {
        self.executed != NEVER.number
    }

    pub(super) fn unwatch(&mut self) {
        self.chain.restart(NEVER);
        (self.executed, self.queue) = (NEVER.number, Default::default());
    }
}

impl Auditor {
    /// An auditor that needs nothing of any ledger but `own`.
    pub fn of_one(deployment: &Deployment, own: LedgerId) -> Self {
        let mut auditor = Self { only: Some(own), ..Self::new(deployment) };
        let others = auditor.ledgers.iter_mut().filter(|it| it.chain.ledger() != own);
        others.for_each(Followed::unwatch);
        if let Ok(keys) = deployment.first_keys(LedgerId::VENUE, own) {
            auditor.learn_keys(LedgerId::VENUE, keys);
        }
        auditor
    }

    /// The one ledger that it follows, unless it follows all.
    pub fn only(&self) -> Option<LedgerId> {
        self.only
    }

    pub(super) fn leaves_out(&self, ledger: LedgerId) -> bool {
        self.only.is_some_and(|own| own != ledger)
    }

    /// Learns what the missing records would have told: a peer's keys, and what it has applied.
    pub(super) fn follow_unwatched(&mut self, record: &Record) {
        for event in &record.effects.events {
            let Event::Operated { operation } = event else { continue };
            match &**operation {
                Operation::RepairLink { repair } => self.learn_keys(repair.peer, repair.peer_keys),
                Operation::RewindLink { rewind } => self.learn_keys(rewind.peer, rewind.peer_keys),
                _ => {}
            }
        }
        for Proof { certificate, .. } in &record.block.proofs {
            let checkpoint = &certificate.checkpoint;
            let Some(peer) = self.ledgers.get_mut(checkpoint.source.index()) else { continue };
            peer.signers.check_certificate(certificate, &mut self.findings);
            checkpoint.next_keys.inspect(|keys| peer.signers.learn(*keys));
            self.money.iter_mut().for_each(|money| money.lanes.acknowledge(checkpoint));
        }
    }

    pub(super) fn learn_keys(&mut self, peer: LedgerId, keys: KeySet) {
        let is_left_out = self.leaves_out(peer);
        if let Some(peer) = self.ledgers.get_mut(peer.index()).filter(|_| is_left_out) {
            peer.signers.learn(keys);
        }
    }
}
