//! Keepers. One can lock, top up and extend for its owner, within the owner's limits, and can move
//! nothing to anyone else. An owner has at most one for each asset that it holds.

use ledger::Context;
use table::Map;
use wire::{
    Amount, AssetId, Command, KEEPER_LIFE_MAX, Keeper, KeeperTerms, Key, Outcome, Refusal, Span,
    Upkeep,
};

use crate::Collateral;

pub(crate) type Keepers = Map<(Key, AssetId), Keeper>;

impl Collateral {
    /// The owner's keepers whose approval has not ended.
    pub(crate) fn keepers_of(&self, context: &Context, owner: Key) -> Vec<Keeper> {
        let owned = self.keepers.range((owner, AssetId(0))..=(owner, AssetId(u16::MAX)));
        owned.map(|(_, keeper)| *keeper).filter(|it| context.block.stamp < it.until).collect()
    }

    pub(crate) fn approve_keeper(
        &mut self,
        context: &Context,
        owner: Key,
        asset: AssetId,
        terms: Option<KeeperTerms>,
    ) -> Result<(), Refusal> {
        self.funds.supply(asset)?;
        let Some(terms) = terms else {
            let revoked = self.keepers.remove(&(owner, asset));
            return Refusal::unless(revoked.is_some(), "there is no keeper for this asset");
        };
        Refusal::unless(
            self.funds.holders.holds(owner, asset),
            "hold some of this asset before approving a keeper for it",
        )?;
        Refusal::unless(!terms.key.is_weak(), "the keeper's key is weak")?;
        Refusal::unless(
            (Span(1)..=KEEPER_LIFE_MAX).contains(&terms.life),
            "a keeper's life must be positive and at most 366 days",
        )?;
        self.require_seizable(context, self.expiry_after(context, terms.lien_life_max)?)?;
        self.keepers.insert((owner, asset), terms.starting(asset, context.block.stamp));
        Ok(())
    }

    /// Runs a keeper's command as its owner's, if it is within the limits.
    pub(crate) fn keep(
        &mut self,
        context: &mut Context,
        command: &Command,
        owner: Key,
        upkeep: Upkeep,
    ) -> Outcome {
        let lien_of = |id| self.lien_of(context, owner, id).map(|it| (it.asset, it.expiry));
        let ((asset, expiry), added, life) = match upkeep {
            Upkeep::Lock { asset, amount, life } => ((asset, context.block.height), amount, life),
            Upkeep::TopUp { lien, amount, life } => {
                (lien_of(lien)?, amount, life.unwrap_or(Span(0)))
            }
            Upkeep::Extend { lien, life } => (lien_of(lien)?, Amount::ZERO, life),
        };
        let (now, keeper) = (context.block.stamp, self.keepers.get(&(owner, asset)).copied());
        let keeper = keeper.filter(|it| it.key == command.signer && now < it.until);
        let keeper @ Keeper { budget, lien_life_max, .. } = keeper.ok_or(Refusal::NotAllowed)?;
        let lasts_longer =
            life > lien_life_max || expiry > self.expiry_after(context, lien_life_max)?;
        if added > budget || lasts_longer {
            return Err(Refusal::KeeperLimit { budget, lien_life_max });
        }
        self.funds.holders.check_keepers_command(owner, asset, now)?;
        let done =
            self.run(context, &Command { signer: owner, action: upkeep.into(), ..*command })?;
        // A top-up that is sent back costs the owner a drop, so the keeper gets half as many.
        if matches!(upkeep, Upkeep::TopUp { .. })
            && context.version.has(wire::Change::DropsSpareOwner)
        {
            self.funds.holders.charge_first_half(owner, asset, now);
        }
        self.keepers.insert((owner, asset), Keeper { budget: budget - added, ..keeper });
        Ok(done)
    }

    /// A keeper goes with the last of its asset, so that empty keys cannot fill the ledger.
    pub(crate) fn drop_keeper_if_empty(&mut self, owner: Key, asset: AssetId) {
        if self.keepers.get(&(owner, asset)).is_some() && !self.funds.holders.holds(owner, asset) {
            self.keepers.remove(&(owner, asset));
        }
    }
}
