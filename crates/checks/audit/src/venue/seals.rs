//! Sealed claims, from version 5. Once a claim near its lien's end has been served, no new loss rests on it, so
//! no seizure that is made from it afterwards leaves bad debt by being late.
//!
//! No event says when a claim is sealed. Any that is within a window of its end may be, and one surely is
//! once the venue has had time to spare since then.

use std::collections::BTreeMap;

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::links::Lean;
use crate::Map;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

#[derive(Default)]
pub struct Seals {
    /// For each ledger, the claims whose liens end by this height are surely sealed.
    sealed: BTreeMap<LedgerId, Height>,
    /// The same for those that had lapsed `idle_blocks` idle blocks ago.
    lapsed: BTreeMap<LedgerId, Height>,
    idle_blocks: u64,
    /// The unconfirmed seizures from lapsed claims, and whether each claim was surely sealed.
    seizures: Map<SeizureId, bool>,
    /// The audit knows nothing of the seizures before this one.
    first_seizure: Option<SeizureId>,
    /// The last block in which a claim may have lapsed with less than a window left, and been relied on.
    disturbed_in: u64,
    highest_prices: BTreeMap<AssetId, Price>,
}

/// What an account has lost, other than on its positions, since it last had initial margin.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    pub since_block: u64,
    pub total: Wide,
}

impl Venue {
    pub(super) fn seals_claims(&self) -> bool {
        self.version.has(Change::SealedClaims)
    }

    /// Must be called once the model has the block's bounds. A lapse that is undone is unsealed.
    pub(super) fn unseal(&mut self) {
        if self.is_disturbed() {
            (self.seals.sealed, self.seals.lapsed) = Default::default();
            self.seals.disturbed_in = self.now.number;
        }
        for ledger in self.world.scene.ledgers() {
            let last = self.last_lapsed(ledger);
            for heights in [&mut self.seals.sealed, &mut self.seals.lapsed] {
                heights.entry(ledger).and_modify(|it| *it = last.min(*it));
            }
        }
    }

    fn is_disturbed(&self) -> bool {
        !self.seals_claims()
            || self.follows_outage(Lean::Maybe)
            || self.may_be_in_grace()
            || self.sweep.pause == Some(Pause::Restored)
            || !self.block.after_statement.is_empty()
    }

    fn last_lapsed(&self, ledger: LedgerId) -> Height {
        let upper = self.world.scene.upper_for_ends(ledger);
        upper.map_or(Height(0), |it| it.plus(self.world.protocol.window()))
    }

    /// Ends a block. The venue has served a lapse after `blocks_max` blocks that were `idle`.
    pub(super) fn seal(&mut self, idle: bool, blocks_max: u64) {
        for asset in self.world.assets() {
            let highest = self.seals.highest_prices.entry(asset).or_default();
            *highest = self.world.scene.price(asset).max(*highest);
        }
        // A close for a lapse stops at a maker that is spared, and the seal waits for that close.
        let waits = self.is_disturbed() || self.may_await_a_price() || self.may_be_briefly_stale();
        self.seals.idle_blocks +=
            u64::from(idle && !waits && self.watch.is_up_to_date(self.world.now()));
        if self.seals.idle_blocks >= blocks_max {
            let lapsed = self.world.scene.ledgers().map(|it| (it, self.last_lapsed(it))).collect();
            self.seals.sealed = std::mem::replace(&mut self.seals.lapsed, lapsed);
            self.seals.idle_blocks = 0;
        }
    }

    pub(super) fn is_sealed(&self, claim: &Held, lean: Lean) -> bool {
        let Held { lien, expiry, .. } = *claim;
        match lean {
            Lean::Surely => {
                self.seals.sealed.get(&lien.ledger) >= Some(&self.world.scene.end(lien, expiry))
            }
            Lean::Maybe => self.seals_claims() && self.world.now().may_be_near_end(lien, expiry),
        }
    }

    fn is_from_sealed(&self, &(seizure, expiry): &(Seizure, Height), lean: Lean) -> bool {
        let is_unknown = || {
            self.seals_claims()
                && self.seals.first_seizure.is_none_or(|first| seizure.id < first)
                && self.world.now().stage(seizure.lien, expiry) != Stage::Backing
        };
        match (self.seals.seizures.get(&seizure.id), lean) {
            (known, Lean::Surely) => known == Some(&true),
            (known, Lean::Maybe) => known.is_some() || is_unknown(),
        }
    }

    /// Whether a seizure's cash counts although its ledger is retired, since that ledger still answers.
    pub(super) fn is_from_retiring(&self, it: &(Seizure, Height), lean: Lean) -> bool {
        let ledger = it.0.lien.ledger;
        self.world.scene.bound(ledger).is_retired()
            && self.version.has(Change::RetiredUnitsPayFirst)
            && !self.is_dark(ledger, lean.opposite())
            && !self.is_from_sealed(it, lean.opposite())
    }

    /// The unconfirmed cash from sealed claims whose liens cannot have expired yet.
    pub(super) fn sealed_cash(&self, book: &Book, lean: Lean) -> Wide {
        let sealed = book.seizures.iter().filter(|it| {
            self.is_from_sealed(it, lean) && !self.world.scene.may_have_expired(it.0.lien, it.1)
        });
        sealed.map(|(it, _)| wide(it.value)).sum()
    }

    /// The part of an account's claims and cash that gives no solvency.
    pub(super) fn unreliable(&self, account: Key, lean: Lean) -> Wide {
        let book = self.book(account);
        let sealed = self.world.now().lapsed_claims(book).filter(|it| self.is_sealed(it, lean));
        sealed.map(|it| self.world.fetches(it.asset, it.amount)).sum::<Wide>()
            + self.unreliable_cash(book, lean)
            + self.provisional_loss(account, lean)
    }

    /// The part of that from unconfirmed seizures.
    pub(super) fn unreliable_cash(&self, book: &Book, lean: Lean) -> Wide {
        self.unreliable_cash_in(book, |_| true, lean)
    }

    pub(super) fn unreliable_cash_in(
        &self,
        book: &Book,
        among: impl Fn(&Seizure) -> bool,
        lean: Lean,
    ) -> Wide {
        // It counts while the lapse of another lien that may have expired is being served.
        let has_no_turn = |ledger| {
            let upper = self.world.scene.bound(ledger).upper.map(Height::for_ends);
            self.seals.sealed.get(&ledger).copied() >= upper
        };
        let is_unreliable = |it @ &&(Seizure { lien, .. }, expiry): &&(Seizure, Height)| {
            self.is_from_sealed(it, lean)
                || lean == Lean::Maybe && book.is_uncertain()
                || self.world.scene.may_have_expired(lien, expiry)
                    && !self.is_excused(lien, expiry, lean.opposite())
                    && !self.is_from_retiring(it, lean.opposite())
                    && (lean == Lean::Maybe || has_no_turn(lien.ledger))
        };
        let seizures = book.seizures.iter().filter(|it| self.seals_claims() && among(&it.0));
        seizures.filter(is_unreliable).map(|(it, _)| wide(it.value)).sum()
    }

    /// Notes that an account has just been found to have initial margin.
    pub(super) fn forget_losses(&mut self, account: Key) {
        self.book_mut(account).losses = Losses { since_block: self.now.number, total: ZERO };
    }

    pub(super) fn note_loss(&mut self, account: Key, loss: Wide) {
        if let Some(book) = self.accounts.get_mut(&account) {
            book.losses.total += loss.max(ZERO);
        }
    }

    fn highest_worth(&self, asset: AssetId, amount: Amount) -> Wide {
        let highest = self.seals.highest_prices.get(&asset).copied().unwrap_or_default();
        wide(amount).times(highest.max(self.world.scene.price(asset))) + Wide(1)
    }

    pub(super) fn note_seizure_for_seals(&mut self, account: Key, claim: &Held, it: &Seizure) {
        self.seals.first_seizure.get_or_insert(it.id);
        let is_sealed = self.is_sealed(claim, Lean::Surely);
        if self.is_sealed(claim, Lean::Maybe) {
            self.seals.seizures.insert(it.id, is_sealed);
        }
        if !is_sealed {
            self.note_loss(account, self.highest_worth(it.asset, it.amount) - wide(it.value));
        }
    }

    /// The cash from a lien that is renewed past its lapse can be relied on again.
    pub(super) fn unseal_seizures(&mut self, owner: Key, lien: LienId, expiry: Height) {
        if !self.world.now().is_near_end(lien, expiry) {
            let seizures = self.accounts.get(&owner).into_iter().flat_map(|it| &it.seizures);
            for (it, _) in seizures.filter(|(it, known)| it.lien == lien && *known != expiry) {
                self.seals.seizures.remove(&it.id);
            }
        }
    }

    pub(super) fn note_lost_claim(&mut self, account: Key, claim: &Held, amount: Amount) {
        if !self.is_sealed(claim, Lean::Surely) {
            self.note_loss(account, self.highest_worth(claim.asset, amount));
        }
    }

    /// A late seizure from a sealed claim leaves no debt beyond the account's other claims and
    /// losses. Must be called once its cash is due to be taken back.
    pub(super) fn check_late_seizure(
        &mut self,
        account: Key,
        it: &Seizure,
        executed: bool,
        out: &mut Findings,
    ) {
        let was_sealed = self.seals.seizures.remove(&it.id) == Some(true);
        let book = self.book(account);
        if executed || book.losses.since_block <= self.seals.disturbed_in {
            return;
        }
        if !was_sealed {
            return self.note_loss(account, wide(it.value));
        }
        let unsealed = book.claims.iter().filter(|it| !self.is_sealed(it, Lean::Surely));
        let had: Wide = unsealed.map(|it| self.highest_worth(it.asset, it.amount)).sum();
        let owed = -self.world.now().standing(book).balance() - self.cash_due(account);
        // A sweep may yet close it at the anchors.
        let unpaid = owed - self.most_beyond_marks(book) - had - book.losses.total;
        require!(
            out,
            unpaid <= book.rounding(),
            BadDebt,
            "seizure {} was made with less than a window left, and was late; {account} leaves ${unpaid} unpaid",
            it.id
        );
    }
}
