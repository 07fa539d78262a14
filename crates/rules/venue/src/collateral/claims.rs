//! Changing claims and unconfirmed seizures, which keeps accounts' tallies and assets' totals in step.

use ledger::Context;
use wire::{Amount, ClaimChange, Event, LedgerId, Message, Seizure, Stage, Usd};

use super::bookkeeping::{Bookkeeping, Entry};
use crate::change::Changing;
use crate::parts::Shared;
use crate::scopes::AccountRef;
use crate::state::claims::{Claimed, Place};
use crate::state::holding::{Holding, Holdings, Tally, retally};
use crate::state::links::Phase;
use crate::state::listings::AssetState;

impl Shared {
    /// Whether reads and orders leave out the credit of a ledger's claims. After a power cut only wall clocks say
    /// that their liens have not expired, until that link answers. They still hold off liquidation.
    fn withholds_credit(&self, ledger: LedgerId) -> bool {
        self.links.is_unmeasured(ledger)
    }

    pub(crate) fn shown_credit(&self, asset: &AssetState, amount: Amount) -> Usd {
        if self.withholds_credit(asset.terms.ledger) { Usd::ZERO } else { asset.credit(amount) }
    }

    /// Puts `added` in, and takes `removed` out of, the tally that `place` belongs to.
    pub(super) fn retally(
        &self,
        holdings: &mut Holdings,
        place: Place,
        added: Tally,
        removed: Tally,
    ) {
        let staging = self.links.staging(place.ledger);
        retally(holdings, (place.asset, place.expiry), (staging, &self.links), added, removed);
    }

    pub(crate) fn may_have_ended(&self, place: Place) -> bool {
        self.phase(place) == Phase::Overdue
    }

    /// Whether the lien at `place` may end within a seizure window.
    pub(crate) fn is_ending(&self, place: Place) -> bool {
        place.expiry < self.links.ending_below(self.links.staging(place.ledger))
    }

    pub(crate) fn phase(&self, place: Place) -> Phase {
        self.links.phase(place.expiry, self.links.staging(place.ledger))
    }

    pub(crate) fn claim_view(&self, place: Place, amount: Amount) -> wire::Claim {
        let Place { asset, expiry, .. } = place;
        let stage = self.links.stage(place.ledger, expiry);
        let credit = match (stage, self.listings.asset(asset)) {
            (Stage::Backing | Stage::Expiring, Ok(listed)) => self.shown_credit(listed, amount),
            _ => Usd::ZERO,
        };
        wire::Claim { lien: place.lien(), asset, amount, expiry, stage, credit }
    }
}

impl AccountRef<'_> {
    /// The part of its credit that reads and orders leave out.
    pub(crate) fn withheld_credit(&self) -> Usd {
        let is_withheld = |it: &&Holding| self.shared.withholds_credit(self.asset(it).terms.ledger);
        self.account.holdings.iter().filter(is_withheld).map(|it| self.credit_of(it).accepted).sum()
    }
}

impl Changing<'_> {
    fn retally_account(&mut self, place: Place, added: Tally, removed: Tally) {
        debug_assert_eq!(self.id, place.account);
        self.restage();
        self.shared.retally(&mut self.account.holdings, place, added, removed);
    }

    /// Makes `amount` of the claim at `place`, which was `before`. The caller announces it.
    pub(super) fn replace_claim(
        &mut self,
        treasury: &mut impl Bookkeeping,
        place: Place,
        before: Option<Claimed>,
        amount: Amount,
    ) {
        let removed = Tally::claim(before.map_or(Amount::ZERO, |it| it.amount));
        self.retally_account(place, Tally::claim(amount), removed);
        let claimed = Claimed { amount, told: self.shared.links.stage(place.ledger, place.expiry) };
        treasury
            .post(place.asset, Entry::Claim { expiry: place.expiry, old: before, new: claimed });
        let count = &mut self.account.claims;
        *count = *count + u32::from(amount > Amount::ZERO) - u32::from(before.is_some());
        self.claims.set(place, claimed);
    }

    /// The lien at `place` must be remembered.
    pub(super) fn add_seizures(
        &mut self,
        treasury: &mut impl Bookkeeping,
        place: Place,
        seizures: &[Seizure],
    ) {
        if seizures.is_empty() {
            return;
        }
        let tally = Tally::seizures(seizures);
        self.retally_account(place, tally, Tally::default());
        treasury.post(place.asset, Entry::InFlight { old: Amount::ZERO, new: tally.seized });
        self.claims.add_seizures(place, seizures);
    }

    /// Forgets unconfirmed seizures on the lien at `place`.
    pub(super) fn remove_seizures(
        &mut self,
        treasury: &mut impl Bookkeeping,
        place: Place,
        seizures: &[Seizure],
    ) {
        if seizures.is_empty() {
            return;
        }
        // Restaging moves their amounts between tallies only while they are listed.
        self.restage();
        self.claims.remove_seizures(place, seizures);
        seizures.iter().for_each(|it| self.forget_sealed_seizure(place, it));
        let tally = Tally::seizures(seizures);
        self.retally_account(place, Tally::default(), tally);
        treasury.post(place.asset, Entry::InFlight { old: tally.seized, new: Amount::ZERO });
    }

    /// Takes `amount` off a claim, and tells its owner why.
    pub(crate) fn cut_claim(
        &mut self,
        context: &mut Context,
        treasury: &mut impl Bookkeeping,
        place: Place,
        amount: Amount,
        change: ClaimChange,
    ) {
        let before = self.claims.get(&place);
        let left = before.map_or(Amount::ZERO, |it| it.amount) - amount;
        let mut reserve = self.free_reserve(treasury, place.asset);
        let unused_max = self.read().unused_at_most(place, amount, change);
        let used = amount - self.take_unused(place, unused_max);
        self.replace_claim(treasury, place, before, left);
        if matches!(change, ClaimChange::Released | ClaimChange::Lapsed) {
            reserve = treasury.room(place.asset).clamp(reserve, reserve + amount);
        }
        self.set_reserve(treasury, place.asset, reserve);
        let claim = self.shared.claim_view(place, left);
        if claim.stage == Stage::Lapsed || change == ClaimChange::WrittenOff {
            self.carry_lapsed(place, used, change);
        }
        context.emit(Event::Claim { account: self.account.key, claim, change, amount });
        if matches!(change, ClaimChange::Released | ClaimChange::Lapsed) {
            context.send(place.ledger, Message::Drop { lien: place.lien(), amount });
        }
    }
}
