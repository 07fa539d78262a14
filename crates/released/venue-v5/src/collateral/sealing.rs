//! Sealed claims. Upholds the promise that only an outage of a whole seizure window leaves bad debt.
//!
//! A claim lapses with a window left, and then pays for all that rests on it: the debt, the closes
//! for its lapse, and its last seizure. What remains is *sealed*. A seizure may no longer reach it in
//! time, so no new loss may rest on it. It adds nothing to solvency, it pays after the other claims,
//! and what it raises holds off no liquidation or bankruptcy until that seizure is confirmed.
//!
//! A claim is sealed when its turn has been served, and not at a set height. So after an outage of
//! the venue, a lapsed claim still pays for the prices that moved meanwhile.

use wire::{Amount, Change, Height, LedgerId, Seizure, Span, Stage, Usd};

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
    /// Whether a ledger is retired and still answers. Its bound says that any lien may have expired,
    /// but a claim that is not sealed has lapsed only now, and so a seizure will reach it.
    pub fn is_retiring(&self, ledger: LedgerId) -> bool {
        self.links.bound(ledger).is_retired()
            && !self.links[ledger].is_dark()
            && self.has(Change::RetiredUnitsPayFirst)
    }
}

impl AccountRef<'_> {
    pub fn is_sealed(&self, place: Place) -> bool {
        self.account.holding(place.asset).is_some_and(|it| place.expiry < it.sealed_below())
    }

    /// Whether the claim at `place` is sealed, and so near its expiry that a seizure may land late.
    pub fn is_about_to_go_home(&self, place: Place) -> bool {
        let links = &self.shared.links;
        let landing = links.protocol.heights_ceil(LANDING).min(links.protocol.window() / 3);
        self.is_sealed(place)
            && links.estimate(place.ledger).is_some_and(|it| place.expiry <= it.plus(landing))
    }

    pub fn sealed_claims(&self, holding: &Holding) -> Amount {
        match holding.sealed_below() {
            Height(0) => Amount::ZERO,
            below => self.claims.tally(self.id, holding.asset, Height(0)..below).0.claimed,
        }
    }

    /// The unconfirmed cash of `holding` on which no loss may rest: what came from sealed claims, and
    /// from liens that may have expired. Those still count while such a lien is excused or has its turn,
    /// or its ledger is retiring.
    pub fn unreliable_cash(&self, holding: &Holding) -> Usd {
        let has_turn = holding[Phase::Overdue].claimed > self.sealed_claims(holding);
        let is_retiring = self.shared.is_retiring(self.asset(holding).terms.ledger);
        match has_turn || is_retiring || self.link(holding).excuses == Excuse::All {
            true => holding.seal().map_or(Usd::ZERO, |it| it.cash),
            false => holding[Phase::Overdue].seized_value + holding.sealed_cash(),
        }
    }

    /// Whether an unconfirmed seizure at `place` was made from a sealed claim.
    pub fn was_sealed_for(&self, place: Place, seizure: &Seizure) -> bool {
        let seal = self.account.holding(place.asset).and_then(Holding::seal);
        seal.is_some_and(|it| it.has(place.expiry, seizure.id))
    }

    /// Whether `holding` has lapsed claims that are neither sealed nor excused.
    pub fn awaits_seal(&self, holding: &Holding) -> bool {
        self.link(holding).excuses == Excuse::Nothing
            && holding.lapsed() > self.sealed_claims(holding)
    }

    /// Whether a lien that is now proven to expire at `place`, and was `known` to expire at some
    /// height, comes too late to be relied on. One that outlives an unsealed claim shares its turn.
    pub fn arrives_sealed(&self, place: Place, known: Option<Height>) -> bool {
        let links = &self.shared.links;
        if links.stage(place.ledger, place.expiry) != Stage::Lapsed
            || !self.shared.has(Change::SealedClaims)
        {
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
    /// Seals the lapsed claims that no grace excuses. The account must be staged.
    pub fn seal_lapsed(&mut self) {
        for index in 0..self.account.holdings.len() {
            if self.read().awaits_seal(&self.account.holdings[index]) {
                let holding = &mut self.account.holdings[index];
                let [_, unlapsed, _] = self.shared.links.thresholds(holding.staged_at);
                holding.seal_mut().expect("it has lapsed claims").below = unlapsed;
            }
        }
        self.touch();
    }

    /// Seals the lapsed claim at `place`, and any before it.
    pub fn seal_through(&mut self, place: Place) {
        self.with_seal(place, |seal, _| seal.below = seal.below.max(place.expiry.plus(1)));
    }

    /// Notes that an unconfirmed seizure was made from a sealed claim, unless its lien has been renewed.
    pub fn note_sealed_seizure(&mut self, place: Place, seizure: &Seizure) {
        if self.shared.links.stage(place.ledger, place.expiry) == Stage::Lapsed {
            self.with_seal(place, |seal, is_overdue| seal.add(place.expiry, seizure, is_overdue));
        }
    }

    pub fn forget_sealed_seizure(&mut self, place: Place, seizure: &Seizure) {
        self.with_seal(place, |seal, is_overdue| seal.remove(place.expiry, seizure.id, is_overdue));
    }

    /// `change` is also told whether the lien at `place` may have expired. The account must be staged.
    fn with_seal(&mut self, place: Place, change: impl FnOnce(&mut Seal, bool)) {
        if let Some(seal) = self.account.holding_mut(place.asset).and_then(Holding::seal_mut) {
            change(seal, self.shared.may_have_expired(place));
        }
    }
}
