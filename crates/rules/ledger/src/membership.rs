//! Which ledgers a ledger is linked to: those of the founding, and at the venue, any that its
//! operators have added since. A retired ledger keeps its link and its id.

use std::sync::Arc;

use link::Link;
use wire::{AddedLedger, COLLATERAL_LEDGERS_MAX, Change, LedgerId, LedgerInfo, Refusal};

use crate::{Ledger, Rules};

impl<R: Rules> Ledger<R> {
    /// The ledgers that joined after the founding, in order.
    pub fn added(&self) -> &Arc<Vec<AddedLedger>> {
        &self.added
    }

    pub(crate) fn add_ledger(&mut self, peer: LedgerId, info: &LedgerInfo) -> Result<(), Refusal> {
        self.require_venue()?;
        info.check()?;
        let next = self.links.len() + 1;
        if peer.index() != next {
            return Err(Refusal::ProposalOutdated);
        }
        Refusal::unless_within("collateral ledgers", next, COLLATERAL_LEDGERS_MAX)?;
        // A frozen link's keys may be stolen, or shared with a copy of this ledger.
        let open = self.links.iter().filter(|link| !link.is_frozen()).map(Link::outbox);
        let latest = open.max_by_key(|outbox| outbox.epoch()).ok_or(Refusal::AwaitingRepair)?;
        let mut venue_keys = *latest.keys();
        if self.version.has(Change::KeysRetireEverywhere) {
            venue_keys = self.latest_keys_of(|link| !link.is_frozen()).unwrap_or(venue_keys);
            self.require_unretired(&venue_keys)?;
        }
        let (own, other) = ((LedgerId::VENUE, venue_keys), (peer, info.link_keys));
        self.links.push(Link::with_keys(self.gate().deployment, *self.protocol(), own, other));
        Arc::make_mut(&mut self.added).push(AddedLedger { info: info.clone(), venue_keys });
        Ok(())
    }

    pub(crate) fn retire_ledger(&mut self, peer: LedgerId) -> Result<(), Refusal> {
        self.require_venue()?;
        self.link_index(peer).map(|index| self.links[index].retire())
    }

    fn require_venue(&self) -> Result<(), Refusal> {
        if self.gate().ledger == LedgerId::VENUE { Ok(()) } else { Err(Refusal::WrongLedger) }
    }
}
