//! Releases. Upholds the venue's half of P3: what is owed is seized first, and the claim is cut in
//! the block that issues the `Drop`. A refused release seizes nothing.

use crate::Context;
use wire::{Amount, ClaimChange, Key, LedgerId, LienId, Refusal, SeizureReason, Usd};

use super::claims::Place;
use super::holding::{Holding, Tally};
use crate::Venue;
use crate::account::AccountId;
use crate::budget::Budget;
use crate::links::Phase;
use crate::math::{amount_ceil, share_ceil};
use crate::stake::Exposure;
use crate::trading::entry::order_deposit;

impl Venue {
    /// Drops `wanted` of a claim, or all that can be spared, and returns how much that was.
    pub(crate) fn release(
        &mut self,
        context: &mut Context,
        owner: &Key,
        lien: LienId,
        wanted: Option<Amount>,
    ) -> Result<Amount, Refusal> {
        let (place, mut left) = self.releasable(context, owner, lien, wanted)?;
        let id = place.account;
        let standing = self.current_standing(id);
        let engaged = self.accounts[id].is_engaged();
        if !standing.is_priced() && (engaged || standing.owes() > Usd::ZERO) {
            return Err(Refusal::PricesStale);
        }
        if standing.exposure.net_cash(self.accounts[id].cash) > Usd::ZERO {
            self.reckon();
        }

        // Judge a copy of the holdings, as the seizures would leave them.
        let budget = &mut { Budget::RELEASE };
        let plan = self.plan_seizures(id, standing.owes(), SeizureReason::Release, budget);
        let mut holdings = self.accounts[id].holdings.clone();
        let mut cash = standing.exposure.net_cash(self.accounts[id].cash);
        for (from, seizure) in &plan {
            self.retally(
                &mut holdings,
                *from,
                Tally::seizure(seizure),
                Tally::claim(seizure.amount),
            );
            cash += seizure.value;
            if *from == place {
                left -= seizure.amount;
            }
        }
        let required = self.withdrawal_margin(id, &standing.exposure);
        let amount = match wanted {
            Some(wanted) => wanted.min(left),
            None => {
                let backing = self.backing(&holdings, cash, engaged);
                let spare = backing.cover(required)?;
                if !engaged && backing.cash < cash.min(Usd::ZERO) {
                    // A seizure that may be late is unconfirmed, so what is spare is not known yet.
                    return Err(Refusal::Backlogged);
                }
                // Asking for the least there is makes the check below say why nothing is spare.
                self.spare_amount(&holdings, place, spare).max(Amount(1)).min(left)
            }
        };
        self.retally(&mut holdings, place, Tally::default(), Tally::claim(amount));
        self.backing(&holdings, cash, engaged).cover(required)?;

        self.issue_seizures(context, id, &plan);
        if amount > Amount::ZERO {
            self.cut_claim(context, place, amount, ClaimChange::Released);
            self.touch(id);
        }
        Ok(amount)
    }

    /// The claim that `owner` is asking about, if its link can take a release.
    fn releasable(
        &self,
        context: &Context,
        owner: &Key,
        lien: LienId,
        wanted: Option<Amount>,
    ) -> Result<(Place, Amount), Refusal> {
        if wanted == Some(Amount::ZERO) {
            return Err(Refusal::out_of_range("amount"));
        }
        let owned = self.claims.place(lien).filter(|it| self.accounts[it.account].key == *owner);
        let claim = owned.and_then(|place| Some((place, self.claims.get(&place)?.amount)));
        let claim = claim.ok_or(Refusal::UnknownLien { lien })?;
        if self.links.bound(lien.ledger).upper.is_none() {
            return Err(Refusal::LinkStale { ledger: lien.ledger });
        }
        check_backlog(context, lien.ledger).map(|()| claim)
    }

    /// What a release or a payout must leave covered.
    pub(super) fn withdrawal_margin(&self, id: AccountId, exposure: &Exposure) -> Usd {
        let share = share_ceil(exposure.notional, self.terms.withdrawal_margin);
        exposure.required().max(share).max(order_deposit(self.accounts[id].open_orders))
    }

    /// The most of the asset at `place` that can go at a cost of at most `spare` in credit.
    fn spare_amount(&self, holdings: &[Holding], place: Place, spare: Usd) -> Amount {
        let phase = self.links.phase(place.expiry, self.links.bound(place.ledger).upper);
        let holding = holdings.iter().find(|it| it.asset == place.asset && self.backs_new_risk(it));
        let Some(holding) = holding.filter(|_| phase == Phase::Backing) else {
            return Amount(u64::MAX);
        };
        let (asset, total) = (&self.listings[place.asset], holding[Phase::Backing].claimed);
        total - amount_ceil(asset.credit(total) - spare, asset.feed.price, asset.haircut())
    }
}

pub(super) fn check_backlog(context: &Context, ledger: LedgerId) -> Result<(), Refusal> {
    let backlogged = context.peer(ledger).is_some_and(|peer| peer.backlogged);
    if backlogged { Err(Refusal::Backlogged) } else { Ok(()) }
}
