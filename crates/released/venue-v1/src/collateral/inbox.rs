//! Proven messages from collateral ledgers.
//!
//! A ledger is believed only about its own liens and assets. A message that an honest ledger could
//! not have sent is ignored.

use crate::Context;
use crate::Message;
use wire::v1::Event;
use wire::{Amount, AssetId, CashReason, ClaimChange, Height, Key, LedgerId, LienId};

use super::claims::Place;
use crate::account::FUND;
use crate::{ACCOUNT_CLAIMS_MAX, Venue};

impl Venue {
    pub(crate) fn receive(&mut self, context: &mut Context, source: LedgerId, message: &Message) {
        match *message {
            Message::Locked { lien, owner, asset, added, expiry } if lien.ledger == source => {
                self.lock(context, lien, owner, asset, added, expiry);
            }
            Message::ReleaseAsked { lien, owner, amount } if lien.ledger == source => {
                if let Err(refusal) = self.release(context, &owner, lien, amount) {
                    context.send(source, Message::ReleaseRefused { lien, owner, refusal });
                }
            }
            Message::SeizureResult { seizure, executed } => {
                self.settle_seizure(context, source, seizure, executed);
            }
            Message::PoolFunded { asset, amount } => self.fund_pool(context, source, asset, amount),
            _ => {}
        }
    }

    fn lock(
        &mut self,
        context: &mut Context,
        lien: LienId,
        owner: Key,
        asset: AssetId,
        added: Amount,
        expiry: Height,
    ) {
        let listed = self.listings.asset(asset).ok();
        let foreign = listed.is_some_and(|it| it.terms.ledger != lien.ledger);
        let (known, LienId { ledger, serial }) = (self.claims.place(lien), lien);
        let mismatched =
            known.is_some_and(|it| it.asset != asset || self.accounts[it.account].key != owner);
        if foreign || mismatched || owner == Key::FUND || known.is_none() && added == Amount::ZERO {
            return;
        }
        let has_room = listed.is_some_and(|it| it.has_room_for(added));
        let account = known.map_or_else(|| self.accounts.open(owner), |known| known.account);
        let mut place = Place { account, asset, expiry, ledger, serial };
        if let Some(known) = known {
            place = self.extend(known, expiry);
        }
        let claimed = known.and_then(|_| self.claims.get(&place));
        let before = claimed.map_or(Amount::ZERO, |it| it.amount);
        if !has_room || known.is_none() && self.accounts[account].claims >= ACCOUNT_CLAIMS_MAX {
            return self.send_back(context, place, before, added);
        }
        self.replace_claim(place, claimed, before + added);
        self.sweeps.admit(&place);
        let claim = self.claim_view(place, before + added);
        context.emit(Event::Claim {
            account: owner,
            claim,
            change: ClaimChange::Locked,
            amount: added,
        });
        self.touch(account);
    }

    /// Moves a lien's claim and seizures to `expiry`, if that is later, and returns their place.
    fn extend(&mut self, old: Place, expiry: Height) -> Place {
        if expiry <= old.expiry {
            return old;
        }
        let (new, amount) = (Place { expiry, ..old }, self.claims.amount(&old));
        let seizures: Vec<_> = self.claims.seizures_on(old).collect();
        seizures.iter().for_each(|seizure| _ = self.take_seizure(old.ledger, seizure.id));
        self.set_claim(old, Amount::ZERO);
        self.set_claim(new, amount);
        self.claims.remember(new);
        seizures.iter().for_each(|seizure| self.add_seizure(new, *seizure));
        self.sweeps.admit(&new);
        self.touch(new.account);
        new
    }

    /// Drops at once what cannot be kept: an asset that is not listed here, or a lock past a limit.
    fn send_back(&self, context: &mut Context, place: Place, kept: Amount, amount: Amount) {
        let (account, lien) = (self.accounts[place.account].key, place.lien());
        let whole = Amount(kept.0.saturating_add(amount.0));
        for (total, change) in [(whole, ClaimChange::Locked), (kept, ClaimChange::Released)] {
            let claim = wire::Claim { amount: total, ..self.claim_view(place, kept) };
            context.emit(Event::Claim { account, claim, change, amount });
        }
        context.send(lien.ledger, Message::Drop { lien, amount });
    }

    fn fund_pool(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        asset: AssetId,
        amount: Amount,
    ) {
        let Ok(listed) = self.listings.asset(asset) else {
            return self.fund.keep_unlisted(source, asset, amount);
        };
        if listed.terms.ledger == source && listed.has_room_for(amount) {
            let value = listed.worth(amount);
            self.listings[asset].pool += amount;
            self.fund.booked += value;
            self.move_cash(context, FUND, value, CashReason::PoolFunded { asset, amount });
        }
    }

    /// Counts the deposits that were proven before `asset` was listed here.
    pub(crate) fn fund_pool_late(&mut self, context: &mut Context, asset: &wire::Asset) {
        if let Some(amount) = self.fund.take_unlisted(asset.ledger, asset.id) {
            self.fund_pool(context, asset.ledger, asset.id, amount);
        }
    }
}
