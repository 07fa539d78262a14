//! What the venue keeps for repairs: each link's totals, the statement that is arriving, and the
//! outcome of the last one.
//!
//! A statement changes nothing until its end, or an account could be judged on half of its liens.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_flag_and, write_flag_and};
use ledger::{Context, LinkState, Reading, TotalsByOwner};
use wire::{
    Amount, AssetId, Difference, Event, Height, Key, LedgerId, Message, PAGE_MAX, Refusal,
    Statement, StatementPage, Totals, Usd,
};

use crate::Venue;
use crate::state::WARM_BATCH;
use crate::state::collections::Sorted;

/// How many owners' returns of held units are remembered for a link. Every cut stores them all.
const RETURNS_MAX: usize = 10_000;

/// One for each collateral ledger.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Repairs(Vec<LinkBooks>);

#[derive(Clone, Default)]
pub(super) struct LinkBooks {
    /// Seizures count once they are confirmed, and payouts once they are issued.
    pub totals: TotalsByOwner,
    /// Whether results may still arrive that the ledger sent under version 1, and did not count.
    pub skips_seizures: bool,
    /// The held units that were sent back to each owner.
    pub returned: Sorted<(Key, AssetId), Amount>,
    /// From the venue's half of a repair until a statement is applied.
    pub arriving: Option<Stated>,
    pub last: Option<Arc<(Statement, Vec<Difference>)>>,
    /// The epoch of the last repair whose statement was applied, or the greatest if that is not known.
    applied_epoch: u32,
}

impl BorshSerialize for LinkBooks {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { totals, skips_seizures, returned, arriving, last, applied_epoch } = self;
        totals.serialize(writer)?;
        write_flag_and(*skips_seizures, &Vec::from_iter(returned.iter()), writer)?;
        (arriving, last, applied_epoch).serialize(writer)
    }
}

impl BorshDeserialize for LinkBooks {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let totals = TotalsByOwner::deserialize_reader(reader)?;
        let (skips_seizures, returned): (_, Vec<_>) = read_flag_and(reader)?;
        let (arriving, last, applied_epoch) = BorshDeserialize::deserialize_reader(reader)?;
        let returned = Sorted::from_iter(returned);
        Ok(Self { totals, skips_seizures, returned, arriving, last, applied_epoch })
    }
}

/// A statement, or as much of it as has arrived.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Stated {
    pub cash_max: Usd,
    /// By serial.
    pub liens: Sorted<u64, StatedLien>,
    /// Its table is not listed, so it is shared with previews and cuts.
    pub totals: Arc<TotalsByOwner>,
    pub pools: Sorted<AssetId, Amount>,
    /// What each lien, by serial, has added since its ledger was restored.
    pub unheard: Sorted<u64, Amount>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct StatedLien {
    pub owner: Key,
    pub asset: AssetId,
    pub remaining: Amount,
    pub expiry: Height,
}

/// A seizure that has been confirmed or a payout that has been issued, for its owner's totals.
#[derive(Clone)]
pub(crate) struct Count {
    pub ledger: LedgerId,
    pub owner: Key,
    pub asset: AssetId,
    pub amount: Amount,
    pub is_payout: bool,
}

impl Repairs {
    pub fn grow(&mut self, collateral_ledgers: usize) {
        self.0.resize_with(collateral_ledgers, LinkBooks::default);
    }

    pub fn all_totals(&mut self) -> impl Iterator<Item = &mut TotalsByOwner> {
        self.0.iter_mut().map(|books| &mut books.totals)
    }

    pub fn read_totals(&mut self, ledger: LedgerId, after: Option<Totals>) -> Reading<Self> {
        match self.find(ledger) {
            Ok(_) => TotalsByOwner::read_page(self, move |it| &mut it.of(ledger).totals, after),
            Err(refusal) => Reading::now(Err(refusal)),
        }
    }

    /// Begins to collect a statement for each of the block's repairs, and forgets any unfinished one.
    pub fn begin(&mut self, context: &Context) {
        for repair in &context.repairs {
            let stated = Stated { cash_max: repair.cash_max, ..Stated::default() };
            self.of(repair.peer).arriving = Some(stated);
        }
    }

    fn note_applied_epochs(&mut self, context: &Context) {
        for (books, peer) in self.0.iter_mut().zip(&context.peers) {
            if books.arriving.is_none() {
                books.applied_epoch = peer.lane_epoch;
            }
        }
    }

    /// Adds `uncounted` to the totals, and leaves it empty.
    pub fn count(&mut self, uncounted: &mut Vec<Count>) {
        uncounted.sort_unstable_by_key(|it| it.ledger);
        let by_ledger = uncounted.chunk_by(|one, next| one.ledger == next.ledger);
        by_ledger.flat_map(|own| own.chunks(WARM_BATCH)).for_each(|batch| self.count_batch(batch));
        uncounted.clear();
    }

    /// They are all of one ledger.
    fn count_batch(&mut self, batch: &[Count]) {
        let books = self.of(batch[0].ledger);
        books.totals.warm(batch.iter().map(|it| (it.owner, it.asset)));
        for &Count { owner, asset, amount, is_payout, .. } in batch {
            if is_payout {
                books.totals.add_paid(owner, asset, amount);
            } else if !books.skips_seizures {
                books.totals.add_seized(owner, asset, amount);
            }
        }
    }

    pub fn totals(&self, ledger: LedgerId, after: Option<Totals>) -> Result<Vec<Totals>, Refusal> {
        Ok(self.find(ledger)?.totals.page(after))
    }

    pub fn last_statement(&self, ledger: LedgerId, skip: u64) -> Result<StatementPage, Refusal> {
        let Some((statement, differences)) = self.find(ledger)?.last.as_deref() else {
            return Ok(StatementPage::default());
        };
        let page = differences.iter().skip(skip as usize).take(PAGE_MAX);
        Ok(StatementPage { statement: Some(*statement), differences: page.copied().collect() })
    }

    pub fn awaits_statement(&self, ledger: LedgerId) -> bool {
        self.0[ledger.index() - 1].arriving.is_some()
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
    pub(crate) fn begin_statements(&mut self, context: &Context) {
        self.treasury.repairs.begin(context);
        context.repairs.iter().for_each(|it| self.shared.links.overtimes.begin_statement(it.peer));
    }

    /// Remembers the held units that `events` send back, so that a repair can send them again.
    pub(crate) fn note_returns(&mut self, events: &[Event]) {
        for event in events {
            if let Event::HeldSettled { account, asset, returned: Amount(units @ 1..), .. } = *event
            {
                let returned = &mut self
                    .treasury
                    .repairs
                    .of(self.shared.listings[asset].terms.ledger)
                    .returned;
                if returned.len() >= RETURNS_MAX {
                    **returned = returned.without_min().1;
                }
                let total = returned.entry((account, asset)).or_default();
                total.0 = total.0.saturating_add(units);
            }
        }
    }

    /// Takes a message that concerns a repair or the link's overtime, or arrives during a repair, and says whether it did.
    /// `later` has the block's messages that follow it.
    pub(crate) fn collect_statement(
        &mut self,
        context: &mut Context,
        source: LedgerId,
        message: &Message,
        later: &[(LedgerId, Message)],
    ) -> bool {
        let (books, overtimes) =
            (self.treasury.repairs.of(source), &mut self.shared.links.overtimes);
        match (message, &mut books.arriving) {
            (Message::CountSeizures, _) => books.skips_seizures = false,
            (&Message::Overtime { overtime }, None) => overtimes.announce(source, overtime),
            (&Message::Overtime { overtime }, Some(_)) => overtimes.state(source, overtime),
            (_, None) | (Message::SeizureResult { .. }, _) => return false,
            (&Message::StatedLien { lien, owner, asset, remaining, expiry }, Some(stated))
                if lien.ledger == source =>
            {
                stated.liens.insert(lien.serial, StatedLien { owner, asset, remaining, expiry });
            }
            (&Message::Locked { lien, added, .. }, Some(stated))
                if lien.ledger == source && stated.liens.contains_key(&lien.serial) =>
            {
                stated.unheard.insert(lien.serial, added);
            }
            (&Message::StatedTopUps { lien, added, epoch }, Some(stated))
                if epoch > books.applied_epoch
                    && lien.ledger == source
                    && stated.liens.contains_key(&lien.serial) =>
            {
                let unheard = stated.unheard.entry(lien.serial).or_default();
                unheard.0 = unheard.0.saturating_add(added.0);
            }
            (&Message::StatedTotals { totals }, Some(stated)) => {
                Arc::make_mut(&mut stated.totals).set(totals)
            }
            (&Message::StatedPool { asset, amount }, Some(stated)) => {
                stated.pools.insert(asset, amount);
            }
            (&Message::StatementEnd { height }, Some(stated)) => {
                let stated = std::mem::take(stated);
                overtimes.end_statement(source);
                if context.peer(source).is_some_and(|it| it.state == LinkState::Restating) {
                    self.end_statement(context, source, stated, height, later);
                    self.treasury.repairs.note_applied_epochs(context);
                }
            }
            _ => {}
        }
        true
    }
}
