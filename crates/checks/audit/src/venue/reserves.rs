//! From version 6, an asset is in doubt for as long as its ledger says that its reserve is short. A
//! statement replaces what that ledger has said.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::links::Lean;
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, wide};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Reserves {
    backed: BTreeMap<(LedgerId, AssetId), Rate>,
    /// Those that the statement which is arriving has yet to repeat.
    unstated: Vec<(LedgerId, AssetId)>,
}

#[derive(Clone, Copy)]
struct EarlierLocks {
    asset: AssetId,
    credit: Wide,
    /// What their backed share would fetch.
    backed: Wide,
    rounding: Wide,
}

impl EarlierLocks {
    fn are_unbacked(&self, lean: Lean) -> bool {
        let slack = if lean == Lean::Surely { self.rounding } else { -self.rounding };
        self.credit > self.backed + wide(Usd::whole(1)) + slack
    }
}

impl Reserves {
    pub fn import(&mut self, short: Vec<ShortReserve>) {
        let backed = short.into_iter().map(|it| ((it.ledger, it.asset), it.backed)).collect();
        *self = Self { backed, unstated: vec![] };
    }

    fn begin_statement(&mut self, ledger: LedgerId) {
        self.unstated.retain(|it| it.0 != ledger);
        self.unstated.extend(self.backed.keys().filter(|it| it.0 == ledger));
    }
}

impl Venue {
    /// Must come before the block's events.
    pub(super) fn follow_reserves(&mut self, block: &Executed) {
        for operation in block.operations() {
            if let Operation::RepairLink { repair } = operation {
                self.reserves.begin_statement(repair.peer);
            }
        }
        let Reserves { backed: shares, unstated } = &mut self.reserves;
        for &(source, ref message) in block.arrived.iter().filter(|_| self.version >= Version::V6) {
            match *message {
                Message::Reserve { asset, backed } => {
                    unstated.retain(|it| *it != (source, asset));
                    shares.remove(&(source, asset));
                    shares.extend((backed < Rate::ONE).then_some(((source, asset), backed)));
                }
                Message::StatementEnd { .. } => {
                    unstated
                        .extract_if(.., |it| it.0 == source)
                        .for_each(|it| _ = shares.remove(&it));
                }
                _ => {}
            }
        }
        self.note_backed_lows();
    }

    /// While an asset is short, its units may have been counted at the backed part of any report.
    pub(super) fn note_backed_lows(&mut self) {
        for &(_, asset) in self.reserves.backed.keys() {
            let of = Priced::Asset { asset };
            let lowest = self.reports.range(of).map_or(Price::ZERO, |(low, _)| low);
            let lowest = self.backed_part(of, lowest.min(self.world.scene.price(asset)));
            self.doubts.note_low(of, lowest);
        }
    }

    pub(super) fn backed_share(&self, asset: AssetId) -> Option<Rate> {
        self.reserves.backed.get(&(self.world.asset(asset)?.ledger, asset)).copied()
    }

    /// What a short reserve leaves of a price.
    pub(super) fn backed_part(&self, of: Priced, price: Price) -> Price {
        let Priced::Asset { asset } = of else { return price };
        let part = |backed| Price(wide(price).share(wide(backed), ONE).0.max(1) as u64).min(price);
        self.backed_share(asset).map_or(price, part)
    }

    /// An account's earlier locks in each asset that is short, where the audit can tell them.
    fn earlier_locks(&self, account: Key) -> impl Iterator<Item = EarlierLocks> {
        let (book, now) = (self.book(account), self.world.now());
        self.reserves.backed.keys().filter_map(move |&(_, asset)| {
            let share = self.backed_share(asset)?;
            let units = book.units(asset).min(self.held_before_fall(account, asset)?);
            Some(EarlierLocks {
                asset,
                credit: now.after_haircut(asset, units),
                backed: self.world.fetches(asset, units).times(share),
                // The backed price is rounded, by up to a millionth for each unit.
                rounding: wide(units) / ONE + book.rounding(),
            })
        })
    }

    /// Liquidation counts earlier locks at the whole price. So a fill adds no risk to an account while
    /// their credit is over a dollar more than their backed share would fetch.
    pub(super) fn require_backed_credit(&self, account: Key, what: &str, out: &mut Findings) {
        for locks @ EarlierLocks { credit, backed, .. } in self.earlier_locks(account) {
            require!(
                out,
                !locks.are_unbacked(Lean::Surely),
                UncoveredRisk,
                "{what} added risk to {account}, whose ${credit} of credit is backed by ${backed}"
            );
        }
    }

    /// Nor is anything withdrawn from behind a position then. In version 6 such locks count as added instead.
    pub(super) fn note_withdrawal_in_shortage(&mut self, account: Key, out: &mut Findings) {
        if self.book(account).positions().next().is_none() {
            return;
        }
        if self.version.has(Change::ShortReservesBarWithdrawals) {
            return self.require_backed_credit(account, "a withdrawal", out);
        }
        let unbacked = self.earlier_locks(account).filter(|it| it.are_unbacked(Lean::Maybe));
        for locks in Vec::from_iter(unbacked) {
            let held = locks.are_unbacked(Lean::Surely).then_some(Amount::ZERO);
            self.doubts.held_before.insert((locks.asset, account), held);
            self.accounts.entry(account).or_default().locked_at = self.now.stamp;
        }
    }

    /// Ends a block.
    pub(super) fn check_reserves(&mut self, out: &mut Findings) {
        let short = self.reserves.backed.keys().map(|(_, asset)| *asset);
        for asset in Vec::from_iter(short.chain(self.doubts.short_reserves())) {
            let (of, backed) = (Priced::Asset { asset }, self.backed_share(asset));
            let (said, due) =
                (self.doubts.of(of), backed.map(|backed| Doubt::ReserveShort { backed }));
            let is_right = said == due || matches!(said, Some(Doubt::Old | Doubt::Suspect { .. }));
            require!(
                out,
                is_right,
                BadPrice,
                "asset {asset} has the doubt {said:?}, and not {due:?}"
            );
        }
    }
}
