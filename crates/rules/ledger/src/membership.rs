//! Which ledgers a ledger is linked to: those of the founding, and at the venue, any that its
//! operators have added since. A retired ledger keeps its link and its id.

use std::sync::Arc;

use link::Link;
use wire::{AddedLedger, Change, Event, FreezeCause, KeySet, LedgerId, LedgerInfo, Refusal};

use crate::{Context, Ledger, Rules};

impl<R: Rules> Ledger<R> {
    /// The ledgers that joined after the founding, in order.
    pub fn added(&self) -> &Arc<Vec<AddedLedger>> {
        &self.added
    }

    /// A closed venue adds only ledgers that it has forgotten. Such a link starts as the restore left
    /// the others, since old proofs could otherwise bring back liens that have ended.
    pub(crate) fn add_ledger(
        &mut self,
        context: &mut Context,
        peer: LedgerId,
        info: &LedgerInfo,
    ) -> Result<(), Refusal> {
        self.require_venue()?;
        info.check()?;
        let next = self.links.len() + 1;
        if peer.index() != next {
            return Err(Refusal::ProposalOutdated);
        }
        Refusal::unless_within("collateral ledgers", next, self.version.collateral_ledgers_max())?;
        let venue_keys = match self.closed {
            // They sign nothing on this link, and its repair replaces them.
            true => self.latest_keys_of(|_| true).expect("every ledger has a link"),
            false => self.keys_for_new_link()?,
        };
        let (own, other) = ((LedgerId::VENUE, venue_keys), (peer, info.link_keys));
        let mut link = Link::with_keys(self.gate().deployment, *self.protocol(), own, other);
        if self.closed {
            link.restore(self.version);
            context.emit(Event::Frozen { peer, cause: FreezeCause::Restored });
        }
        self.links.push(link);
        Arc::make_mut(&mut self.added).push(AddedLedger { info: info.clone(), venue_keys });
        Ok(())
    }

    fn keys_for_new_link(&self) -> Result<KeySet, Refusal> {
        // A frozen link's keys may be stolen, or shared with a copy of this ledger.
        let open = self.links.iter().filter(|link| !link.is_frozen()).map(Link::outbox);
        let latest = open.max_by_key(|outbox| outbox.epoch()).ok_or(Refusal::AwaitingRepair)?;
        let mut keys = *latest.keys();
        if self.version.has(Change::KeysRetireEverywhere) {
            keys = self.latest_keys_of(|link| !link.is_frozen()).unwrap_or(keys);
            self.require_unretired(&keys)?;
        }
        Ok(keys)
    }

    pub(crate) fn retire_ledger(&mut self, peer: LedgerId) -> Result<(), Refusal> {
        self.require_venue()?;
        self.link_index(peer).map(|index| self.links[index].retire())
    }

    fn require_venue(&self) -> Result<(), Refusal> {
        if self.gate().ledger == LedgerId::VENUE { Ok(()) } else { Err(Refusal::WrongLedger) }
    }
}
