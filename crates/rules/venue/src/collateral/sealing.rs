//! Sealed claims. Upholds the promise that only an outage of a whole seizure window leaves bad debt, even
//! at the end of a lien's overtime.
//!
//! A claim is *ending* once its lien may have only a window left before its end. It then pays for all that
//! rests on it: the debt, the closes for its lapse, and its last seizure. What remains is *sealed*. A seizure
//! may no longer reach it in time, so no new loss may rest on it. It adds nothing to solvency, it pays after
//! the other claims, and what it raises holds off no liquidation or bankruptcy until that seizure is confirmed.
//!
//! A claim is sealed when its turn has been served, and not at a set height. So after an outage of
//! the venue, an ending claim still pays for the prices that moved meanwhile.

use wire::{Amount, Height, LedgerId, Seizure, Span, Usd};

use crate::parts::Shared;
use crate::scopes::{AccountMut, AccountRef};
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::links::Phase;
use crate::state::permits::Excuse;
use crate::state::seal::Seal;

/// The time that a seizure is given to land. It is at most a third of the seizure window.
const LANDING: Span = Span::seconds(10);

impl Shared {
    /// Whether a ledger is retired and still answers. Its bound says that any lien may have ended,
    /// but a claim that is not sealed has lapsed only now, and so a seizure will reach it.
    pub(crate) fn is_retiring(&self, ledger: LedgerId) -> bool {
        self.links.bound(ledger).is_retired() && !self.links[ledger].is_dark()
    }
}

impl AccountRef<'_> {
    pub(crate) fn is_sealed(&self, place: Place) -> bool {
        self.account.holding(place.asset).is_some_and(|it| place.expiry < it.sealed_below())
    }

    /// Whether the claim at `place` is sealed, and so near its end that a seizure may land late.
    pub(crate) fn is_about_to_go_home(&self, place: Place) -> bool {
        let links = &self.shared.links;
        let landing = links.protocol.heights_ceil(LANDING).min(links.protocol.window() / 3);
        self.is_sealed(place)
            && links
                .estimate(place.ledger)
                .is_some_and(|it| place.expiry <= links.ended_by(place.ledger, it.plus(landing)))
    }

    pub(crate) fn sealed_claims(&self, holding: &Holding) -> Amount {
        match holding.sealed_below() {
            Height(0) => Amount::ZERO,
            below => self.claims.tally(self.id, holding.asset, Height(0)..below).0.claimed,
        }
    }

    /// The unconfirmed cash of `holding` on which no loss may rest: what came from sealed claims, and
    /// from liens that may have ended. Those still count while such a lien is excused or has its turn,
    /// or its ledger is retiring.
    pub(crate) fn unreliable_cash(&self, holding: &Holding) -> Usd {
        let has_turn = holding[Phase::Overdue].claimed > self.sealed_claims(holding);
        let is_retiring = self.shared.is_retiring(self.asset(holding).terms.ledger);
        match has_turn || is_retiring || self.link(holding).excuses == Excuse::All {
            true => holding.seal().map_or(Usd::ZERO, |it| it.cash),
            false => holding[Phase::Overdue].seized_value + holding.sealed_cash(),
        }
    }

    /// Whether an unconfirmed seizure at `place` was made from a sealed claim.
    pub(super) fn was_sealed_for(&self, place: Place, seizure: &Seizure) -> bool {
        let seal = self.account.holding(place.asset).and_then(Holding::seal);
        seal.is_some_and(|it| it.has(place.expiry, seizure.id))
    }

    /// Its claims whose liens may end within a seizure window.
    pub(crate) fn ending_claims(&self, holding: &Holding) -> Amount {
        let staging = holding.staging();
        if holding.lapsed() == Amount::ZERO || staging.lapses_are_endings() {
            return holding.lapsed();
        }
        let ending = Height(0)..self.shared.links.ending_below(staging);
        self.claims.tally(self.id, holding.asset, ending).0.claimed
    }

    /// Whether `holding` has ending claims that are neither sealed nor excused.
    pub(crate) fn awaits_seal(&self, holding: &Holding) -> bool {
        self.link(holding).excuses == Excuse::Nothing
            && self.ending_claims(holding) > self.sealed_claims(holding)
    }

    /// Whether a lien that is now proven to expire at `place`, and was `known` to expire at some
    /// height, comes too late to be relied on. One that outlives an unsealed claim shares its turn.
    pub(super) fn arrives_sealed(&self, place: Place, known: Option<Height>) -> bool {
        let links = &self.shared.links;
        if !self.shared.is_ending(place) {
            return false;
        }
        let unsealed = self.account.holding(place.asset).map_or(Height(0), Holding::sealed_below);
        let waited_for_the_venue =
            links[place.ledger].excuses != Excuse::Nothing || !links.permits().seize_unpriced;
        self.claims.of(self.id, place.asset, unsealed..=place.expiry).next().is_none()
            && (!waited_for_the_venue || known.is_some_and(|it| it < unsealed))
    }
}

impl AccountMut<'_> {
    /// Seals the ending claims that no grace excuses. The account must be staged.
    pub(crate) fn seal_lapsed(&mut self) {
        for index in 0..self.account.holdings.len() {
            if self.read().awaits_seal(&self.account.holdings[index]) {
                let holding = &mut self.account.holdings[index];
                let below = self.shared.links.ending_below(holding.staging());
                holding.seal_mut().expect("it has lapsed claims").below = below;
            }
        }
        self.touch();
    }

    /// Seals the ending claim at `place`, and any before it.
    pub(super) fn seal_through(&mut self, place: Place) {
        self.with_seal(place, |seal, _| seal.below = seal.below.max(place.expiry.plus(1)));
    }

    /// Notes that an unconfirmed seizure was made from a sealed claim, unless its lien has been renewed.
    pub(super) fn note_sealed_seizure(&mut self, place: Place, seizure: &Seizure) {
        if self.shared.is_ending(place) {
            self.with_seal(place, |seal, is_overdue| seal.add(place.expiry, seizure, is_overdue));
        }
    }

    pub(super) fn forget_sealed_seizure(&mut self, place: Place, seizure: &Seizure) {
        self.with_seal(place, |seal, is_overdue| seal.remove(place.expiry, seizure.id, is_overdue));
    }

    /// `change` is also told whether the lien at `place` may have ended. The account must be staged.
    fn with_seal(&mut self, place: Place, change: impl FnOnce(&mut Seal, bool)) {
        if let Some(seal) = self.account.holding_mut(place.asset).and_then(Holding::seal_mut) {
            change(seal, self.shared.may_have_ended(place));
        }
    }
}
