//! The statement that ends a repair: all that the venue must know of this ledger, as it is now.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_flag_and, write_flag_and};
use ledger::{Context, TotalsByOwner};
use wire::{Amount, AssetId, Change, Key, LedgerId, Lien, Message, Version};

use crate::Collateral;

/// This ledger's count of what the venue has seized and paid, since both ran version 2.
#[derive(Clone, Default)]
pub(crate) struct Totals {
    pub by_owner: TotalsByOwner,
    /// Whether payouts may still arrive that the venue issued under version 1, and did not count.
    pub skips_payouts: bool,
    /// What each lien, by serial, has added since a restore. The venue has heard none of that.
    pub unheard: imbl::OrdMap<u64, Amount>,
}

impl BorshSerialize for Totals {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.by_owner.serialize(writer)?;
        write_flag_and(self.skips_payouts, &Vec::from_iter(&self.unheard), writer)
    }
}

impl BorshDeserialize for Totals {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let by_owner = TotalsByOwner::deserialize_reader(reader)?;
        let (skips_payouts, unheard): (_, Vec<(u64, Amount)>) = read_flag_and(reader)?;
        Ok(Self { by_owner, skips_payouts, unheard: unheard.into_iter().collect() })
    }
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

    /// A top-up after a restore could hide one that the restore lost, so the statement tells them apart.
    pub fn count_top_up(&mut self, context: &Context, lien: &Lien, amount: Amount) {
        if context.held
            && context.repairs.is_empty()
            && context.version.has(Change::RepairListsTopUps)
        {
            *self.unheard.entry(lien.id.serial).or_default() += amount;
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
        let unheard = std::mem::take(&mut self.totals.unheard);
        let liens = self.liens.iter().filter(|lien| lien.expiry > height).flat_map(|lien| {
            let Lien { id: lien, owner, asset, remaining, expiry, .. } = *lien;
            let top_up = |&added| Message::Locked { lien, owner, asset, added, expiry };
            let stated = Message::StatedLien { lien, owner, asset, remaining, expiry };
            [stated].into_iter().chain(unheard.get(&lien.serial).map(top_up))
        });
        let totals = self.totals.by_owner.iter().map(|totals| Message::StatedTotals { totals });
        let supplies = self.funds.supplies();
        let pools = supplies.map(|it| Message::StatedPool { asset: it.asset.id, amount: it.pool });
        let statement = liens.chain(totals).chain(pools).chain([Message::StatementEnd { height }]);
        statement.for_each(|message| context.send(LedgerId::VENUE, message));
    }
}
