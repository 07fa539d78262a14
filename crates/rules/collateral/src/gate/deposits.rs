//! Deposits. One that cannot be credited is parked for the operators, so it never holds up the rest.

use ledger::Context;
use wire::{
    Amount, AssetId, GATE_PARKED_MAX, GateEntryKind, Key, PARKED_TOGETHER, ParkedDeposit,
    ParkingCause, Refusal,
};

use super::books::clamp;
use super::{Change, Gate, Subject};
use crate::{Collateral, funds};

impl Change<'_> {
    pub(super) fn deposit(&mut self, asset: AssetId, to: &str, amount: Amount, reference: &str) {
        self.gate.progress.deposits += 1;
        let (deposit, owner) = (self.gate.progress.deposits, to.parse::<Key>().ok());
        let owner = owner.filter(|it| it.check_genuine().is_ok());
        let subject = Subject { owner, asset, number: Some(deposit), slot: None, reference };
        let cause = match (self.gate.terms.of(asset).copied(), owner) {
            (None, _) => ParkingCause::UngatedAsset,
            (Some(terms), _) if amount < terms.minimum.max(Amount(1)) => ParkingCause::TooSmall,
            (_, None) => ParkingCause::NoAccount,
            (Some(terms), _) if !self.has_room(asset, amount, terms.allowance) => {
                ParkingCause::PastAllowance
            }
            (_, Some(owner)) => {
                self.post(GateEntryKind::Deposit, subject, amount);
                return self.collect_debt(owner, asset);
            }
        };
        // Anyone can send dust to any account, and must not fill its history with that.
        let owner = owner.filter(|_| cause != ParkingCause::TooSmall);
        self.record(GateEntryKind::DepositParked, Subject { owner, ..subject }, amount);
        let (to, reference) = (to.to_owned(), reference.to_owned());
        self.gate.park(ParkedDeposit { deposit, asset, amount, to, reference, cause });
    }

    /// Units that the repair will burn had gone already, when lost blocks took this deposit.
    fn has_room(&mut self, asset: AssetId, amount: Amount, allowance: Amount) -> bool {
        let (supply, books) = (self.ledger.funds.minted(asset), self.gate.books(asset).clone());
        books.has_room(supply, amount, allowance)
            || self.context.version.has(wire::Change::DebtsLeaveRoom)
                && books.has_room(supply - self.held_by_debtors(asset), amount, allowance)
                && books.has_room(supply, amount, Amount::MAX)
    }
}

impl Gate {
    fn park(&mut self, parked: ParkedDeposit) {
        let ParkedDeposit { deposit, asset, amount, cause, .. } = parked;
        self.books(asset).parked += amount.wide();
        if amount == Amount::ZERO {
            return;
        }
        if cause != ParkingCause::TooSmall && self.parked.len() < GATE_PARKED_MAX {
            self.parked.insert((asset, deposit), parked);
            return;
        }
        let together = self.parked.entry((asset, PARKED_TOGETHER)).or_insert(ParkedDeposit {
            deposit: PARKED_TOGETHER,
            asset,
            amount: Amount::ZERO,
            to: String::new(),
            reference: String::new(),
            cause: ParkingCause::Together,
        });
        together.amount = clamp(together.amount.wide() + amount.wide());
    }
}

impl Collateral {
    /// The allowance limits the signers, and so does not apply to what operators assign.
    pub(crate) fn assign(
        &mut self,
        context: &mut Context,
        id @ (asset, deposit): (AssetId, u64),
        to: Key,
        amount: Amount,
    ) -> Result<(), Refusal> {
        let gate = self.gate()?;
        let unknown = || Refusal::invalid(format!("deposit {deposit} of this asset is not parked"));
        let mut parked = gate.parked.get(&id).ok_or_else(unknown)?.clone();
        gate.terms_of(asset)?;
        to.check_genuine()?;
        funds::require(amount, parked.amount)?;
        if !gate.books[&asset].has_room(self.funds.minted(asset), amount, Amount::MAX) {
            return Err(Refusal::out_of_range("asset's supply"));
        }
        self.change_gate(context, |change| {
            let (number, reference) = (Some(deposit), &parked.reference);
            let subject = Subject { number, reference, ..Subject::holding(to, asset) };
            change.post(GateEntryKind::DepositAssigned, subject, amount);
            change.gate.books(asset).parked -= amount.wide();
            parked.amount -= amount;
            if deposit == PARKED_TOGETHER
                && change.context.version.has(wire::Change::ParkedTogetherStayWhole)
            {
                let others = change.gate.parked.range((asset, deposit + 1)..=(asset, u64::MAX));
                let others: i128 = others.map(|it| it.1.amount.wide()).sum();
                parked.amount = clamp(change.gate.books(asset).parked - others);
            }
            match parked.amount {
                Amount::ZERO => change.gate.parked.remove(&id),
                _ => change.gate.parked.insert(id, parked),
            };
            change.collect_debt(to, asset);
        });
        Ok(())
    }
}
