//! Whose turns a command uses at a crowded leader, and what its signer has at stake.

use ledger::Trader;
use wire::{Action, Command, Height, Key, Usd};

use crate::Collateral;

/// Marks the share of an owner's keepers, which is apart from the owner's. No row's number has this bit.
const OF_KEEPERS: u32 = 1 << 31;

impl Collateral {
    /// One more than the commands an hour that the largest holding pays for. Issuers and a gate's signers
    /// need hold nothing, since the operators chose them.
    pub(crate) fn stake_of(&self, Command { signer, action, .. }: &Command) -> u64 {
        if self.funds.supplies().any(|it| it.asset.issuer == *signer)
            || self.gate.as_ref().is_some_and(|it| it.has_signer(signer))
        {
            return u64::MAX;
        }
        let named = match action {
            Action::Keep { owner, .. } | Action::ActFor { account: owner, .. } => Some(*owner),
            Action::MoveCollateral { lien, .. } => {
                self.liens.get(*lien, Height(0)).map(|it| it.owner)
            }
            _ => None,
        };
        let shares = named.iter().chain([signer]).filter_map(|it| self.share_of(signer, it));
        shares.map(|it| u64::try_from(it.credit.0 + 1).unwrap_or(u64::MAX)).max().unwrap_or(0)
    }

    /// The share of `signer` when it acts for `owner`, if it may and the owner holds anything.
    pub(crate) fn share_of(&self, signer: &Key, owner: &Key) -> Option<Trader> {
        let assets = || self.funds.supplies().map(|it| it.asset.id);
        let keeps = |asset| self.keepers.get(&(*owner, asset)).is_some_and(|it| it.key == *signer);
        let mark =
            if signer.owns(owner) { 0 } else { assets().any(keeps).then_some(OF_KEEPERS)? };
        let holdings = assets().filter_map(|asset| self.funds.holders.weigh(*owner, asset));
        let (row, commands) = holdings.max_by_key(|(_, commands)| *commands)?;
        // There are no prices here, and only the ratio between credits matters.
        Some(Trader { account: row | mark, credit: Usd(commands.into()), has_positions: false })
    }
}
