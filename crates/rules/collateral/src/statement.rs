//! The statement that ends a repair: all that the venue must know of this ledger, as it is now.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, TotalsByOwner};
use wire::{Amount, AssetId, Key, LedgerId, Lien, Message, Version};

use crate::Collateral;

/// This ledger's count of what the venue has seized and paid, since both ran version 2.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Totals {
    pub by_owner: TotalsByOwner,
    /// Whether payouts may still arrive that the venue issued under version 1, and did not count.
    pub skips_payouts: bool,
}

impl Totals {
    pub fn upgraded() -> Self {
        Self { skips_payouts: true, ..Self::default() }
    }

    pub fn count_seizure(&mut self, context: &Context, lien: &Lien, amount: Amount) {
        if context.version > Version::V1 {
            self.by_owner.add_seized(lien.owner, lien.asset, amount);
        }
    }

    pub fn count_payout(&mut self, to: Key, asset: AssetId, amount: Amount) {
        if !self.skips_payouts {
            self.by_owner.add_paid(to, asset, amount);
        }
    }
}

impl Collateral {
    pub(crate) fn send_statement(&mut self, context: &mut Context) {
        self.totals.skips_payouts = false;
        let height = context.block.height;
        let liens = self.liens.iter().filter(|lien| lien.expiry > height).map(|lien| {
            let Lien { id, owner, asset, remaining, expiry, .. } = *lien;
            Message::StatedLien { lien: id, owner, asset, remaining, expiry }
        });
        let totals = self.totals.by_owner.iter().map(|totals| Message::StatedTotals { totals });
        let supplies = self.funds.supplies();
        let pools = supplies.map(|it| Message::StatedPool { asset: it.asset.id, amount: it.pool });
        let statement = liens.chain(totals).chain(pools).chain([Message::StatementEnd { height }]);
        statement.for_each(|message| context.send(LedgerId::VENUE, message));
    }
}
