//! Keepers: each acts only while its owner has approved it, and within the owner's limits.

use wire::*;

use super::Collateral;
use crate::report::{Findings, require};

impl Collateral {
    pub(super) fn approve_keeper(
        &mut self,
        owner: Key,
        asset: AssetId,
        terms: Option<KeeperTerms>,
    ) {
        match terms {
            Some(it) => self.keepers.insert((owner, asset), it.starting(asset, self.changed.stamp)),
            None => self.keepers.remove(&(owner, asset)),
        };
    }

    /// Checks a keeper's command against the `lien` that it left, and charges its budget.
    pub(super) fn check_upkeep(
        &mut self,
        signer: Key,
        upkeep: Upkeep,
        &Lien { id, owner, asset, expiry, .. }: &Lien,
        out: &mut Findings,
    ) {
        let keeper = self.keepers.get_mut(&(owner, asset));
        let keeper = keeper.filter(|it| it.key == signer && self.changed.stamp < it.until);
        require!(
            out,
            keeper.is_some(),
            Unauthorised,
            "{signer} changed {id}, and is not its keeper"
        );
        let Some(Keeper { budget, lien_life_max, .. }) = keeper else { return };
        let added = match upkeep {
            Upkeep::Lock { amount, .. } | Upkeep::TopUp { amount, .. } => amount,
            Upkeep::Extend { .. } => Amount::ZERO,
        };
        require!(
            out,
            added <= *budget,
            Unauthorised,
            "a keeper added {added} to {id}, and had {budget}"
        );
        require!(
            out,
            self.height.until(expiry) <= lien_life_max.0.div_ceil(self.protocol.pace.0),
            Unauthorised,
            "a keeper left {id} with more than {lien_life_max} to live"
        );
        *budget -= added.min(*budget);
    }
}
