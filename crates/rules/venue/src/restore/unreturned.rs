//! The units that the venue has dropped its claim on, and that a frozen link keeps from their owners.
//!
//! A drop is not sent on such a link, since the repair makes up for it. No rule reads this count. It
//! tells operators what still waits there, even if that ledger is retired and does not answer.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, LinkState};
use wire::{
    Amount, AssetId, ClaimChange, Event, LIEN_LIFE_MAX, LedgerId, OVERTIME_MAX, Stamp, Unreturned,
};

use crate::state::collections::Sorted;

/// By ledger and asset: the units, and when their liens will all have ended by themselves.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnreturnedUnits(Sorted<(LedgerId, AssetId), (Amount, Stamp)>);

impl UnreturnedUnits {
    pub fn end_block(&mut self, context: &Context) {
        let (now, is_open) = (context.block.stamp, |ledger| context.require_open(ledger).is_ok());
        let has_ended = |ledger, until| is_open(ledger) || until <= now;
        let ended = self.0.iter().filter(|((ledger, _), (_, until))| has_ended(*ledger, *until));
        for key in Vec::from_iter(ended.map(|(key, _)| *key)) {
            self.0.remove(&key);
        }
        if context.peers.iter().all(|peer| peer.state == LinkState::Open) {
            return;
        }
        for event in &context.events {
            if let Event::LockReturned { claim, amount, .. }
            | Event::Claim {
                claim,
                amount,
                change: ClaimChange::Released | ClaimChange::Lapsed,
                ..
            } = event
                && !is_open(claim.lien.ledger)
            {
                let (units, until) = self.0.entry((claim.lien.ledger, claim.asset)).or_default();
                units.0 = units.0.saturating_add(amount.0);
                *until = now.after(LIEN_LIFE_MAX).after(OVERTIME_MAX);
            }
        }
    }

    pub fn view(&self) -> Vec<Unreturned> {
        let all = self.0.iter();
        all.map(|(&(ledger, asset), &(amount, _))| Unreturned { ledger, asset, amount }).collect()
    }
}
