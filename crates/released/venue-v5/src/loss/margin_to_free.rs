//! An account's *margin to free*: how much initial margin its lapses may still close.
//!
//! It is the credit of the lapsed claims that the account holds and had used, plus a carry that
//! follows drops and closes. Unused credit is counted in units, so that no price can turn it into
//! margin to free, or into an excuse for another lapse.

use wire::{Amount, ClaimChange, Stage, Usd};

use crate::math::amount_ceil;
use crate::scopes::{AccountMut, AccountRef};
use crate::standing::Standing;
use crate::state::claims::Place;
use crate::state::holding::Holding;
use crate::state::listings::{AssetState, Listings};

/// The units of `holding` that give no credit, so that nothing can come to rest on them.
fn creditless(holding: &Holding, listings: &Listings) -> Amount {
    match holding.is_pending() || listings[holding.asset].credit(holding.live()) == Usd::ZERO {
        true => holding.live() + holding.lapsed(),
        false => holding.lapsed(),
    }
}

/// The fewest of `units` that give `credit`, or all that give any.
fn units_giving(credit: Usd, asset: &AssetState, units: Amount) -> Amount {
    match asset.credit(units) {
        Usd::ZERO => Amount::ZERO,
        _ => amount_ceil(credit, asset.pricing.price, asset.haircut()).min(units),
    }
}

impl AccountRef<'_> {
    /// The lapsed claims of `holding` that no grace excuses.
    pub fn unexcused_claims(&self, holding: &Holding) -> Amount {
        holding.lapsed() - self.excused_claims(holding)
    }

    /// The used credit that has lapsed, and that no grace excuses.
    pub fn lost_credit(&self) -> Usd {
        self.used_credit(|holding| self.unexcused_claims(holding))
    }

    fn used_credit(&self, lapsed: impl Fn(&Holding) -> Amount) -> Usd {
        let credit = |holding: &Holding| {
            let lapsed = lapsed(holding);
            self.asset(holding).credit(lapsed - lapsed.min(holding.unused))
        };
        self.account.holdings.iter().map(credit).sum()
    }

    pub fn margin_to_free(&self) -> Usd {
        self.account.lapse_carry + self.lost_credit()
    }

    /// What the margin to free will be if every grace ends now.
    pub fn unexcused_margin_to_free(&self) -> Usd {
        self.account.lapse_carry + self.used_credit(Holding::lapsed)
    }

    /// How much of `amount` that leaves a claim may be unused. A seizure before a lapse, or from one that
    /// a grace excuses, takes used units first, or the debt that they paid would make a spare lock count as used.
    pub fn unused_at_most(&self, place: Place, amount: Amount, change: ClaimChange) -> Amount {
        let is_live = || {
            self.shared.links.stage(place.ledger, place.expiry) != Stage::Lapsed
                || self.is_excused(place)
        };
        match self.account.holding(place.asset) {
            Some(it) if change == ClaimChange::Seized && is_live() => {
                let claimed = it.live() + it.lapsed();
                amount - amount.min(claimed - claimed.min(it.unused))
            }
            _ => amount,
        }
    }
}

impl AccountMut<'_> {
    /// Notes that `amount` has been locked.
    pub fn add_unused(&mut self, place: Place, amount: Amount) {
        if let Some(holding) = self.account.holding_mut(place.asset) {
            holding.unused += amount;
        }
    }

    /// Takes up to `most` off the unused units, and returns how much.
    pub fn take_unused(&mut self, place: Place, most: Amount) -> Amount {
        self.account.holding_mut(place.asset).map_or(Amount::ZERO, |holding| {
            let taken = holding.unused.min(most);
            holding.unused -= taken;
            taken
        })
    }

    /// Notes that the account has taken new risk, or withdrawn, on all the credit that it has.
    pub fn use_credit(&mut self) {
        for holding in self.account.holdings.iter_mut() {
            holding.unused = holding.unused.min(creditless(holding, &self.shared.listings));
        }
        if self.account.lapse_carry < Usd::ZERO {
            let overpaid = self.read().unexcused_margin_to_free().min(Usd::ZERO);
            self.account.lapse_carry -= overpaid;
        }
    }

    /// Lowers the margin to free to what the account may yet need. Returns whether any is left.
    pub fn review_lapses(&mut self, standing: &Standing) -> bool {
        if !standing.has_lapsed && self.account.lapse_carry == Usd::ZERO {
            return false;
        }
        let is_flat = self.account.positions().is_empty();
        if is_flat {
            self.limit_margin_to_free(Usd::ZERO);
        } else if standing.better_gap() <= Usd::ZERO {
            self.limit_margin_to_free(standing.worse_gap().max(Usd::ZERO));
        }
        self.read().margin_to_free() > Usd::ZERO
    }

    /// Beyond `most`, the account's other claims now stand in for those that lapsed.
    ///
    /// What is kept for a claim that the account still holds stays in that claim's used units, and not
    /// in the carry. So it ends if the lapse does: by a renewal, a bound that falls, or a grace.
    fn limit_margin_to_free(&mut self, most: Usd) {
        if self.read().margin_to_free() <= most {
            return;
        }
        let mut wanted = most - self.account.lapse_carry.clamp(Usd::ZERO, most);
        for index in 0..self.account.holdings.len() {
            let unexcused = self.read().unexcused_claims(&self.account.holdings[index]);
            let holding = &mut self.account.holdings[index];
            let asset = &self.shared.listings[holding.asset];
            let kept = units_giving(wanted, asset, unexcused - unexcused.min(holding.unused));
            wanted -= asset.credit(kept).min(wanted);
            holding.unused =
                holding.unused.clamp(unexcused, creditless(holding, &self.shared.listings)) - kept;
        }
        self.account.lapse_carry = most - self.read().lost_credit();
    }

    /// Keeps in the margin to free the credit of a used `amount` that leaves a lapsed claim. What is
    /// seized is left out, unless closes have freed it already: it pays a debt, and so supports no margin.
    pub fn carry_lapsed(&mut self, place: Place, amount: Amount, change: ClaimChange) {
        let credit = self.shared.listings[place.asset].credit(amount);
        let carry = &mut self.account.lapse_carry;
        *carry += match change {
            ClaimChange::Seized if *carry >= Usd::ZERO => Usd::ZERO,
            ClaimChange::Seized => credit.min(-*carry),
            _ => credit,
        };
    }

    /// Takes what a forced close has freed of its `initial` margin off the margin to free.
    pub fn count_freed(&mut self, initial: Usd) {
        let freed = initial - self.account.exposure(&self.shared.listings).initial;
        // A liquidation frees nothing toward a lapse that has yet to come.
        self.account.lapse_carry -= freed.min(self.read().margin_to_free().max(Usd::ZERO));
    }
}
