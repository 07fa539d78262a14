//! Proven messages from collateral ledgers.
//!
//! A ledger is believed only about its own liens and assets. A message that an honest ledger could
//! not have sent is ignored.

use ledger::Context;
use wire::{
    Amount, AssetId, ClaimChange, Event, Height, Key, LedgerId, LienId, Message, ReturnCause,
};

use super::bookkeeping::{Bookkeeping, Entry};
use crate::change::Changing;
use crate::scopes::Custody;
use crate::state::claims::Place;
use crate::{ACCOUNT_CLAIMS_MAX, CLAIM_VALUE_MIN};

/// What a lien holds beyond its claim.
#[derive(Clone, Copy)]
pub(crate) struct Addition {
    pub added: Amount,
    /// How much of that a repair has moved from where the venue was counting it. It is kept whatever
    /// the supply cap, and however little it is worth.
    pub moved: Amount,
}

/// A lock that an honest ledger could have sent, and whose owner has an account.
#[derive(Clone, Copy)]
pub(super) struct Lock {
    /// Its expiry is the message's.
    pub place: Place,
    /// The expiry that the lien is remembered with, if it is.
    known: Option<Height>,
    pub addition: Addition,
}

impl Custody<'_> {
    /// Applies a message that is no part of a repair. A request for a release runs later in the block.
    pub(super) fn receive(&mut self, context: &mut Context, source: LedgerId, message: &Message) {
        match *message {
            Message::Locked { lien, owner, asset, added, expiry } if lien.ledger == source => {
                let addition = Addition { added, moved: Amount::ZERO };
                self.lock(context, lien, owner, asset, addition, expiry);
            }
            Message::SeizureResult { seizure, executed } => {
                self.settle_seizure(context, source, seizure, executed);
            }
            Message::PoolFunded { asset, amount } => self.fund_pool(context, source, asset, amount),
            _ => {}
        }
    }

    pub(crate) fn lock(
        &mut self,
        context: &mut Context,
        lien: LienId,
        owner: Key,
        asset: AssetId,
        addition: Addition,
        expiry: Height,
    ) {
        if let Some(lock) = self.check_lock(lien, owner, asset, addition, expiry) {
            self.change(lock.place.account, |owner, treasury| owner.lock(context, treasury, lock));
        }
    }

    /// Opens an account for the owner, unless it has one or the lock is to be ignored.
    pub(super) fn check_lock(
        &mut self,
        lien: LienId,
        owner: Key,
        asset: AssetId,
        addition: Addition,
        expiry: Height,
    ) -> Option<Lock> {
        let listed = self.shared.listings.asset(asset).ok();
        let foreign = listed.is_some_and(|it| it.terms.ledger != lien.ledger);
        let (known, LienId { ledger, serial }) = (self.traders.claims.place(lien), lien);
        let mismatched = known
            .is_some_and(|it| it.asset != asset || self.traders.accounts[it.account].key != owner);
        // Such a lien would outlast even its ledger's retirement.
        let is_endless = expiry == Height::NEVER;
        if foreign
            || mismatched
            || is_endless
            || owner == Key::FUND
            || known.is_none() && addition.added == Amount::ZERO
        {
            return None;
        }
        let account =
            known.map_or_else(|| self.traders.accounts.open(owner), |known| known.account);
        let place = Place { account, asset, expiry, ledger, serial };
        Some(Lock { place, known: known.map(|it| it.expiry), addition })
    }
}

impl Changing<'_> {
    pub(super) fn lock(
        &mut self,
        context: &mut Context,
        treasury: &mut impl Bookkeeping,
        lock: Lock,
    ) {
        let Lock { mut place, known, addition } = lock;
        self.note_lock_in_sweep();
        place.expiry = place.expiry.max(known.unwrap_or_default());
        let is_sealed = self.read().arrives_sealed(place, known);
        if let Some(expiry) = known {
            self.move_claim(treasury, Place { expiry, ..place }, place.expiry);
        }
        self.admit_claim(context, treasury, place, addition);
        if is_sealed {
            self.restage();
            self.seal_through(place);
        }
    }

    /// Adds to a claim as much of `added` as can be kept, and drops the rest back to its owner.
    fn admit_claim(
        &mut self,
        context: &mut Context,
        treasury: &mut impl Bookkeeping,
        place: Place,
        Addition { added, moved }: Addition,
    ) {
        let (account, asset, lien) = (self.account.key, place.asset, place.lien());
        let resets_reserve = added > Amount::ZERO && self.shared.listings.asset(asset).is_ok();
        if resets_reserve {
            self.free_reserve(treasury, asset);
        }
        let claimed = self.claims.get(&place);
        let (amount, cause) = self.admissible(treasury, place, claimed.is_none(), added, moved);
        let total = claimed.map_or(Amount::ZERO, |it| it.amount) + amount;
        let claim = self.shared.claim_view(place, total);
        if amount > moved {
            self.note_lock_after_fall(place, moved);
            self.note_unreported_lock(asset, amount - moved);
        }
        if amount > Amount::ZERO {
            treasury.post(asset, Entry::Locked { lien, amount });
        }
        if total > Amount::ZERO || added == Amount::ZERO {
            self.replace_claim(treasury, place, claimed, total);
            self.add_unused(place, amount - moved.min(amount));
            self.have_aged(place);
            context.emit(Event::Claim { account, claim, change: ClaimChange::Locked, amount });
        }
        if resets_reserve {
            self.set_reserve(treasury, asset, treasury.room(asset));
        }
        if amount < added {
            let amount = added - amount;
            context.emit(Event::LockReturned { account, claim, amount, cause });
            context.send(lien.ledger, Message::Drop { lien, amount });
        }
    }

    /// How much of `added` can be kept, and why any more cannot.
    fn admissible(
        &self,
        treasury: &impl Bookkeeping,
        place: Place,
        is_new: bool,
        added: Amount,
        moved: Amount,
    ) -> (Amount, ReturnCause) {
        let Ok(asset) = self.shared.listings.asset(place.asset) else {
            return (Amount::ZERO, ReturnCause::UnlistedAsset);
        };
        let is_dust = |amount| {
            let is_small =
                asset.pricing.known_price().is_some() && asset.worth(amount) < CLAIM_VALUE_MIN;
            is_new && is_small && moved == Amount::ZERO
        };
        let fitting = added.min(treasury.room_for_lock(place.asset, place.lien()).max(moved));
        if is_new && self.account.claims >= ACCOUNT_CLAIMS_MAX {
            (Amount::ZERO, ReturnCause::TooManyClaims)
        } else if !is_dust(fitting) {
            (fitting, ReturnCause::SupplyCap)
        } else if is_dust(added) {
            (Amount::ZERO, ReturnCause::TooSmall)
        } else {
            (Amount::ZERO, ReturnCause::SupplyCap)
        }
    }

    /// Moves a lien's claim and seizures to `expiry`, and returns their place.
    pub(crate) fn move_claim(
        &mut self,
        treasury: &mut impl Bookkeeping,
        old: Place,
        expiry: Height,
    ) -> Place {
        if expiry == old.expiry {
            return old;
        }
        let (new, amount) = (Place { expiry, ..old }, self.claims.amount(&old));
        let seizures: Vec<_> = self.claims.seizures_on(old).collect();
        let sealed =
            Vec::from_iter(seizures.iter().filter(|it| self.read().was_sealed_for(old, it)));
        let reserve = self.free_reserve(treasury, old.asset);
        let unused = self.take_unused(old, amount);
        self.remove_seizures(treasury, old, &seizures);
        let claimed = self.claims.get(&old);
        self.replace_claim(treasury, old, claimed, Amount::ZERO);
        self.replace_claim(treasury, new, None, amount);
        self.claims.remember(new);
        self.add_seizures(treasury, new, &seizures);
        sealed.into_iter().for_each(|it| self.note_sealed_seizure(new, it));
        self.set_reserve(treasury, new.asset, reserve);
        self.add_unused(new, unused);
        self.have_aged(new);
        new
    }
}
