//! The statement that ends a repair: all that the venue must know of this ledger, as it is now.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_flag_and, write_flag_and};
use ledger::{Context, TotalsByOwner};
use wire::{Amount, AssetId, Key, LedgerId, Lien, Message, Version};

use crate::Collateral;
use crate::sub_accounts::Moves;
use crate::top_ups::{TopUps, Unacknowledged};

/// This ledger's count of what the venue has seized and paid, since both ran version 2.
#[derive(Clone, Default)]
pub(crate) struct Totals {
    pub by_owner: TotalsByOwner,
    /// Whether payouts may still arrive that the venue issued under version 1, and did not count.
    pub skips_payouts: bool,
    pub top_ups: TopUps,
    pub moves: Moves,
}

/// Precedes what version 4 added. It stands where earlier versions have a flag, which is never this.
const ADDED_IN_V4: u8 = 4;

impl BorshSerialize for Totals {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let TopUps { unstated, unacknowledged } = &self.top_ups;
        self.by_owner.serialize(writer)?;
        if *unacknowledged != Unacknowledged::default() || self.moves != Moves::default() {
            (ADDED_IN_V4, unacknowledged, &self.moves).serialize(writer)?;
        }
        write_flag_and(self.skips_payouts, &Vec::from_iter(unstated), writer)
    }
}

impl BorshDeserialize for Totals {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let by_owner = TotalsByOwner::deserialize_reader(reader)?;
        let (unacknowledged, moves, flag) = match u8::deserialize_reader(reader)? {
            ADDED_IN_V4 => BorshDeserialize::deserialize_reader(reader)?,
            flag => (Unacknowledged::default(), Moves::default(), flag),
        };
        let (skips_payouts, unstated): (_, Vec<(u64, Amount)>) =
            read_flag_and(&mut [flag].chain(reader))?;
        let top_ups = TopUps { unstated: unstated.into_iter().collect(), unacknowledged };
        Ok(Self { by_owner, skips_payouts, top_ups, moves })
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

    pub fn count_payout(&mut self, to: Key, asset: AssetId, amount: Amount) {
        if !self.skips_payouts {
            self.by_owner.add_paid(to, asset, amount);
        }
    }
}

impl Collateral {
    pub(crate) fn send_statement(&mut self, context: &mut Context) {
        self.totals.skips_payouts = false;
        let reserves = self.state_reserves(context);
        let (height, version) = (context.block.height, context.version);
        let liens = self.liens.iter().filter(|lien| lien.ends_at() > height).flat_map(|lien| {
            let Lien { id, owner, asset, remaining, expiry, .. } = *lien;
            let stated = Message::StatedLien { lien: id, owner, asset, remaining, expiry };
            [stated].into_iter().chain(self.totals.top_ups.of(lien, version))
        });
        let totals = self.totals.by_owner.iter().map(|totals| Message::StatedTotals { totals });
        let supplies = self.funds.supplies();
        let pools = supplies.map(|it| Message::StatedPool { asset: it.asset.id, amount: it.pool });
        let overtime = self.endings.overtime().filter(|it| it.heights > 0);
        let overtime = overtime.map(|overtime| Message::Overtime { overtime });
        let statement = liens
            .chain(totals)
            .chain(pools)
            .chain(overtime)
            .chain(reserves)
            .chain([Message::StatementEnd { height }]);
        statement.for_each(|message| context.send(LedgerId::VENUE, message));
        self.totals.top_ups.end_statement(context);
    }
}
