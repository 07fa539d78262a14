//! What the venue keeps for repairs: each link's totals, the statement that is arriving, and the
//! outcome of the last one.
//!
//! A statement changes nothing until its end, or an account could be judged on half of its liens.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_flag_and, write_flag_and};
use ledger::{Context, LinkState, TotalsByOwner};
use table::RowHint;
use wire::{
    Amount, AssetId, Change, Difference, Height, Key, LedgerId, Message, Refusal, Seizure,
    Statement, Totals, Usd,
};

use crate::Venue;
use crate::state::collections::Sorted;

/// One for each collateral ledger.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Repairs(pub Vec<LinkBooks>);

#[derive(Clone, Default)]
pub struct LinkBooks {
    /// Seizures count once they are confirmed, and payouts once they are issued.
    pub totals: TotalsByOwner,
    /// Whether results may still arrive that the ledger sent under version 1, and did not count.
    pub skips_seizures: bool,
    /// From the venue's half of a repair until a statement is applied.
    pub arriving: Option<Stated>,
    pub last: Option<Arc<(Statement, Vec<Difference>)>>,
}

/// A statement, or as much of it as has arrived.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Stated {
    pub cash_max: Usd,
    /// By serial.
    pub liens: Sorted<u64, StatedLien>,
    /// Its table is not listed, so it is shared with previews and cuts.
    pub totals: Arc<TotalsByOwner>,
    pub pools: Sorted<AssetId, Amount>,
    /// What each lien, by serial, has added since its ledger was restored. `LinkBooks` stores it.
    #[borsh(skip)]
    pub unheard: Sorted<u64, Amount>,
}

impl BorshSerialize for LinkBooks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { totals, skips_seizures, arriving, last } = self;
        let unheard = arriving.as_ref().map(|it| it.unheard.clone()).unwrap_or_default();
        totals.serialize(writer)?;
        write_flag_and(*skips_seizures, &unheard, writer)?;
        (arriving, last).serialize(writer)
    }
}

impl BorshDeserialize for LinkBooks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let totals = TotalsByOwner::deserialize_reader(reader)?;
        let (skips_seizures, unheard) = read_flag_and(reader)?;
        let (arriving, last): (Option<Stated>, _) = BorshDeserialize::deserialize_reader(reader)?;
        let arriving = arriving.map(|stated| Stated { unheard, ..stated });
        Ok(Self { totals, skips_seizures, arriving, last })
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct StatedLien {
    pub owner: Key,
    pub asset: AssetId,
    pub remaining: Amount,
    pub expiry: Height,
}

impl Repairs {
    pub fn new(collateral_ledgers: usize) -> Self {
        Self(vec![LinkBooks::default(); collateral_ledgers])
    }

    pub fn grow(&mut self, collateral_ledgers: usize) {
        self.0.resize_with(collateral_ledgers, LinkBooks::default);
    }

    pub fn upgraded(collateral_ledgers: usize) -> Self {
        Self(vec![LinkBooks { skips_seizures: true, ..LinkBooks::default() }; collateral_ledgers])
    }

    pub fn all_totals(&mut self) -> impl Iterator<Item = &mut TotalsByOwner> {
        self.0.iter_mut().map(|books| &mut books.totals)
    }

    /// Begins to collect a statement for each of the block's repairs, and forgets any unfinished one.
    pub fn begin(&mut self, context: &Context) {
        for repair in &context.repairs {
            let stated = Stated { cash_max: repair.cash_max, ..Stated::default() };
            self.of(repair.peer).arriving = Some(stated);
        }
    }

    pub fn count_seizure(
        &mut self,
        ledger: LedgerId,
        owner: Key,
        seizure: &Seizure,
        hint: &mut RowHint,
    ) {
        let books = self.of(ledger);
        if !books.skips_seizures {
            books.totals.add_seized_near(owner, seizure.asset, seizure.amount, hint);
        }
    }

    pub fn count_payout(&mut self, ledger: LedgerId, to: Key, asset: AssetId, amount: Amount) {
        self.of(ledger).totals.add_paid(to, asset, amount);
    }

    pub fn totals(&self, ledger: LedgerId, after: Option<Totals>) -> Result<Vec<Totals>, Refusal> {
        Ok(self.find(ledger)?.totals.page(after))
    }

    pub(super) fn of(&mut self, ledger: LedgerId) -> &mut LinkBooks {
        &mut self.0[ledger.index() - 1]
    }

    pub(super) fn find(&self, ledger: LedgerId) -> Result<&LinkBooks, Refusal> {
        let books = ledger.index().checked_sub(1).and_then(|index| self.0.get(index));
        books.ok_or(Refusal::UnknownLedger { ledger })
    }
}

impl Venue {
    /// Takes a message that concerns a repair or arrives during one, and says whether it did.
    pub(super) fn collect_statement(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        message: &Message,
    ) -> bool {
        let books = self.repairs.of(source);
        match (message, &mut books.arriving) {
            (Message::CountSeizures, _) => books.skips_seizures = false,
            (_, None) | (Message::SeizureResult { .. }, _) => return false,
            (&Message::StatedLien { lien, owner, asset, remaining, expiry }, Some(stated))
                if lien.ledger == source =>
            {
                stated.liens.insert(lien.serial, StatedLien { owner, asset, remaining, expiry });
            }
            (&Message::Locked { lien, added, .. }, Some(stated))
                if lien.ledger == source
                    && stated.liens.contains_key(&lien.serial)
                    && self.version.has(Change::RepairListsTopUps) =>
            {
                stated.unheard.insert(lien.serial, added);
            }
            (&Message::StatedTotals { totals }, Some(stated)) => {
                Arc::make_mut(&mut stated.totals).set(totals)
            }
            (&Message::StatedPool { asset, amount }, Some(stated)) => {
                stated.pools.insert(asset, amount);
            }
            (&Message::StatementEnd { height }, Some(stated)) => {
                let stated = std::mem::take(stated);
                if context.peer(source).is_some_and(|it| it.state == LinkState::Restating) {
                    self.end_statement(context, source, stated, height);
                }
            }
            _ => {}
        }
        true
    }
}
