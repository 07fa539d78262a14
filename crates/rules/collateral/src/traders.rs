//! Whose turns a command uses at a crowded leader. No result depends on this.

use ledger::Trader;
use wire::{Key, Usd};

use crate::Collateral;

/// Marks the share of an owner's keepers, which is apart from the owner's. No row's number has this bit.
const OF_KEEPERS: u32 = 1 << 31;

impl Collateral {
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
