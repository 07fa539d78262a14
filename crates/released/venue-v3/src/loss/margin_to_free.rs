//! An account's *margin to free*: how much initial margin its lapses may still close.
//!
//! It is the credit of the lapsed claims that the account holds and had used, plus a carry that
//! follows drops and closes. Unused credit is counted in units, so that no price can turn it into
//! margin to free, or into an excuse for another lapse.

use wire::{Amount, Change, ClaimChange, Stage, Usd};

use crate::Venue;
use crate::standing::Standing;
use crate::state::account::AccountId;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::listings::Listings;

/// The units of `holding` that give no credit, so that nothing can come to rest on them.
fn creditless(holding: &Holding, listings: &Listings) -> Amount {
    match holding.is_pending() || listings[holding.asset].credit(holding.live()) == Usd::ZERO {
        true => holding.live() + holding.lapsed(),
        false => holding.lapsed(),
    }
}

impl Venue {
    /// The lapsed claims of `holding` that no grace excuses.
    pub(super) fn unexcused_claims(&self, holding: &Holding) -> Amount {
        holding.lapsed() - self.excused_claims(holding)
    }

    /// The used credit that has lapsed, and that no grace excuses.
    pub(super) fn lost_credit(&self, id: AccountId) -> Usd {
        self.used_credit(id, |holding| self.unexcused_claims(holding))
    }

    fn used_credit(&self, id: AccountId, lapsed: impl Fn(&Holding) -> Amount) -> Usd {
        let credit = |holding: &Holding| {
            let lapsed = lapsed(holding);
            self.listings[holding.asset].credit(lapsed - lapsed.min(holding.unused))
        };
        self.accounts[id].holdings.iter().map(credit).sum()
    }

    pub(super) fn margin_to_free(&self, id: AccountId) -> Usd {
        self.accounts[id].lapse_carry + self.lost_credit(id)
    }

    /// What the margin to free will be if every grace ends now.
    pub(super) fn unexcused_margin_to_free(&self, id: AccountId) -> Usd {
        self.accounts[id].lapse_carry + self.used_credit(id, Holding::lapsed)
    }

    /// Notes that `amount` has been locked.
    pub(crate) fn add_unused(&mut self, place: Place, amount: Amount) {
        if self.version.has(Change::UsedCredit)
            && let Some(holding) = self.accounts[place.account].holding_mut(place.asset)
        {
            holding.unused += amount;
        }
    }

    /// How much of `amount` that leaves a claim may be unused. A seizure before a lapse, or from one that
    /// a grace excuses, takes used units first, or the debt that they paid would make a spare lock count as used.
    pub(crate) fn unused_at_most(
        &self,
        place: Place,
        amount: Amount,
        change: ClaimChange,
    ) -> Amount {
        let is_live = |holding| {
            self.links.stage(place.ledger, place.expiry) != Stage::Lapsed
                || self.is_excused(holding, place)
        };
        match self.accounts[place.account].holding(place.asset) {
            Some(it) if change == ClaimChange::Seized && is_live(it) => {
                let claimed = it.live() + it.lapsed();
                amount - amount.min(claimed - claimed.min(it.unused))
            }
            _ => amount,
        }
    }

    /// Takes up to `most` off the unused units, and returns how much.
    pub(crate) fn take_unused(&mut self, place: Place, most: Amount) -> Amount {
        self.accounts[place.account].holding_mut(place.asset).map_or(Amount::ZERO, |holding| {
            let taken = holding.unused.min(most);
            holding.unused -= taken;
            taken
        })
    }

    /// Notes that the account has taken new risk, or withdrawn, on all the credit that it has.
    pub(crate) fn use_credit(&mut self, id: AccountId) {
        if !self.version.has(Change::UsedCredit) {
            return;
        }
        for holding in self.accounts[id].holdings.iter_mut() {
            holding.unused = holding.unused.min(creditless(holding, &self.listings));
        }
        if self.accounts[id].lapse_carry < Usd::ZERO {
            let overpaid = self.unexcused_margin_to_free(id).min(Usd::ZERO);
            self.accounts[id].lapse_carry -= overpaid;
        }
    }

    /// Lowers the margin to free to what the account may yet need. Returns whether any is left.
    pub(super) fn review_lapses(&mut self, id: AccountId, standing: &Standing) -> bool {
        if !standing.has_lapsed && self.accounts[id].lapse_carry == Usd::ZERO {
            return false;
        }
        let is_flat = self.accounts[id].positions().is_empty();
        if !self.version.has(Change::UsedCredit) {
            self.review_carry(id, standing, is_flat);
        } else if is_flat {
            self.limit_margin_to_free(id, Usd::ZERO);
        } else if standing.better_gap() <= Usd::ZERO {
            self.limit_margin_to_free(id, standing.worse_gap().max(Usd::ZERO));
        }
        self.margin_to_free(id) > Usd::ZERO
    }

    /// Beyond `most`, the account's other claims now stand in for those that lapsed.
    fn limit_margin_to_free(&mut self, id: AccountId, most: Usd) {
        if self.margin_to_free(id) <= most {
            return;
        }
        for index in 0..self.accounts[id].holdings.len() {
            let unexcused = self.unexcused_claims(&self.accounts[id].holdings[index]);
            let holding = &mut self.accounts[id].holdings[index];
            holding.unused = holding.unused.clamp(unexcused, creditless(holding, &self.listings));
        }
        self.accounts[id].lapse_carry = most;
    }

    /// Version 2 counts all credit as used, and forgets what was freed if a stage goes back.
    fn review_carry(&mut self, id: AccountId, standing: &Standing, is_flat: bool) {
        if standing.excused == Usd::ZERO {
            let covered = !standing.in_doubt && standing.better_gap() <= Usd::ZERO;
            let least = -self.lost_credit(id);
            let carry = &mut self.accounts[id].lapse_carry;
            *carry = if covered || is_flat { least } else { least.max(*carry) };
        }
    }

    /// Keeps in the margin to free the credit of a used `amount` that leaves a lapsed claim. What is
    /// seized is left out, unless closes have freed it already: it pays a debt, and so supports no margin.
    pub(crate) fn carry_lapsed(&mut self, place: Place, amount: Amount, change: ClaimChange) {
        let credit = self.listings[place.asset].credit(amount);
        let carry = &mut self.accounts[place.account].lapse_carry;
        *carry += match change {
            ClaimChange::Seized if *carry >= Usd::ZERO => Usd::ZERO,
            ClaimChange::Seized if self.version.has(Change::UsedCredit) => credit.min(-*carry),
            _ => credit,
        };
    }

    /// Runs a forced close, and takes the initial margin that it frees off the margin to free.
    pub(super) fn count_freed(&mut self, id: AccountId, close: impl FnOnce(&mut Self)) {
        let initial = |venue: &mut Self| venue.accounts[id].exposure(&venue.listings).initial;
        let before = initial(self);
        close(self);
        let mut freed = before - initial(self);
        if self.version.has(Change::UsedCredit) {
            // A liquidation frees nothing toward a lapse that has yet to come.
            freed = freed.min(self.margin_to_free(id).max(Usd::ZERO));
        }
        self.accounts[id].lapse_carry -= freed;
    }
}
