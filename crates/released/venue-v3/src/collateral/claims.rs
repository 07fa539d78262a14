//! Changing claims and unconfirmed seizures, which keeps accounts' tallies and assets' totals in step.

use ledger::Context;
use wire::{Amount, Change, ClaimChange, Event, Message, Seizure, Stage, Usd};

use crate::Venue;
use crate::change::Changing;
use crate::state::claims::{Claimed, Place};
use crate::state::holding::{Holdings, Tally, retally};

impl Venue {
    /// Puts `added` in, and takes `removed` out of, the tally that `place` belongs to.
    pub(super) fn retally(
        &self,
        holdings: &mut Holdings,
        place: Place,
        added: Tally,
        removed: Tally,
    ) {
        let upper = self.links.bound(place.ledger).upper;
        retally(holdings, (place.asset, place.expiry), (upper, &self.links), added, removed);
    }

    fn retally_account(&mut self, owner: &Changing, place: Place, added: Tally, removed: Tally) {
        debug_assert_eq!(owner.id(), place.account);
        self.restage(place.account);
        let holdings = &mut self.accounts[place.account].holdings;
        let upper = self.links.bound(place.ledger).upper;
        retally(holdings, (place.asset, place.expiry), (upper, &self.links), added, removed);
    }

    /// Makes `amount` of the claim at `place`, which was `before`. The caller announces it.
    pub(super) fn replace_claim(
        &mut self,
        owner: &Changing,
        place: Place,
        before: Option<Claimed>,
        amount: Amount,
    ) {
        let removed = Tally::claim(before.map_or(Amount::ZERO, |it| it.amount));
        self.retally_account(owner, place, Tally::claim(amount), removed);
        let claimed = Claimed { amount, told: self.links.stage(place.ledger, place.expiry) };
        self.listings[place.asset].recount(place.expiry, before, claimed);
        let count = &mut self.accounts[place.account].claims;
        *count = *count + u32::from(amount > Amount::ZERO) - u32::from(before.is_some());
        self.claims.set(place, claimed);
    }

    /// The lien at `place` must be remembered.
    pub(super) fn add_seizures(&mut self, owner: &Changing, place: Place, seizures: &[Seizure]) {
        if seizures.is_empty() {
            return;
        }
        let tally = Tally::seizures(seizures);
        self.retally_account(owner, place, tally, Tally::default());
        self.listings[place.asset].in_flight += tally.seized;
        self.claims.add_seizures(place, seizures);
    }

    /// Forgets unconfirmed seizures on the lien at `place`.
    pub(super) fn remove_seizures(&mut self, owner: &Changing, place: Place, seizures: &[Seizure]) {
        if seizures.is_empty() {
            return;
        }
        // Restaging moves their amounts between tallies only while they are listed.
        self.restage(place.account);
        self.claims.remove_seizures(place, seizures);
        let tally = Tally::seizures(seizures);
        self.retally_account(owner, place, Tally::default(), tally);
        self.listings[place.asset].in_flight -= tally.seized;
    }

    /// Takes `amount` off a claim, and tells its owner why.
    pub(crate) fn cut_claim(
        &mut self,
        context: &mut Context,
        owner: &Changing,
        place: Place,
        amount: Amount,
        change: ClaimChange,
    ) {
        let before = self.claims.get(&place);
        let left = before.map_or(Amount::ZERO, |it| it.amount) - amount;
        let mut reserve = self.free_reserve(place.account, place.asset);
        let used = amount - self.take_unused(place, self.unused_at_most(place, amount, change));
        self.replace_claim(owner, place, before, left);
        if matches!(change, ClaimChange::Released | ClaimChange::Lapsed)
            && self.version.has(Change::ReservesRefill)
        {
            reserve = self.listings[place.asset].room().clamp(reserve, reserve + amount);
        }
        self.set_reserve(place.account, place.asset, reserve);
        let claim = self.claim_view(place, left);
        if claim.stage == Stage::Lapsed || change == ClaimChange::WrittenOff {
            self.carry_lapsed(place, used, change);
        }
        context.emit(Event::Claim {
            account: self.accounts[place.account].key,
            claim,
            change,
            amount,
        });
        if matches!(change, ClaimChange::Released | ClaimChange::Lapsed) {
            context.send(place.ledger, Message::Drop { lien: place.lien(), amount });
        }
    }

    pub(crate) fn claim_view(&self, place: Place, amount: Amount) -> wire::Claim {
        let Place { asset, expiry, .. } = place;
        let stage = self.links.stage(place.ledger, expiry);
        let credit = match (stage, self.listings.asset(asset)) {
            (Stage::Backing | Stage::Expiring, Ok(listed)) => listed.credit(amount),
            _ => Usd::ZERO,
        };
        wire::Claim { lien: place.lien(), asset, amount, expiry, stage, credit }
    }
}
