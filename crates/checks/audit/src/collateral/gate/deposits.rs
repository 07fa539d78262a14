//! Each reported deposit is credited or parked, and a parked one is assigned at most once.

use wire::*;

use super::{Gate, entry};
use crate::collateral::Collateral;
use crate::report::{Findings, require};
use crate::wide::{ZERO, wide};

impl Collateral {
    pub(super) fn deposit(
        &mut self,
        gate: &mut Gate,
        (asset, amount): (AssetId, Amount),
        to: &str,
        reference: &str,
        out: &mut Findings,
    ) {
        gate.progress.deposits += 1;
        gate.totals(asset).reserve += wide(amount);
        let (number, terms) = (gate.progress.deposits, gate.terms.of(asset).copied());
        let is_dust = terms.is_some_and(|it| amount < it.minimum || amount == Amount::ZERO);
        let owner = to.parse::<Key>().ok().filter(|it| !is_dust && it.check_genuine().is_ok());
        let outstanding = self.supply_of(asset) + gate.totals(asset).unpaid + wide(amount);
        let has_room = |GateAsset { allowance, .. }| {
            outstanding <= wide(allowance)
                || outstanding - self.due_to_be_burned(gate, asset) <= wide(allowance)
                    && outstanding <= wide(Amount::MAX)
        };
        let credited = owner.filter(|_| terms.is_some_and(has_room));
        let kind = credited.map_or(GateEntryKind::DepositParked, |_| GateEntryKind::Deposit);
        let (reference, blank) = (reference.to_owned(), entry(kind, Key::FUND, asset, amount));
        let due = GateEntry { owner, number: Some(number), reference: reference.clone(), ..blank };
        self.post(gate, due, out);
        if let Some(owner) = credited {
            return self.collect_debt(gate, owner, asset, out);
        }
        gate.totals(asset).parked += wide(amount);
        let (number, reference) = match is_dust || gate.parked.len() >= GATE_PARKED_MAX {
            true => (PARKED_TOGETHER, String::new()),
            false => (number, reference),
        };
        if amount > Amount::ZERO {
            gate.parked.entry((asset, number)).or_insert((ZERO, reference)).0 += wide(amount);
        }
    }

    pub(in crate::collateral) fn assign(
        &mut self,
        id @ (asset, deposit): (AssetId, u64),
        to: Key,
        amount: Amount,
        out: &mut Findings,
    ) {
        self.with_gate(out, |ledger, gate, out| {
            let (left, reference) = gate.parked.remove(&id).unwrap_or_default();
            let is_there = wide(amount) <= left;
            require!(out, is_there, WrongGate, "{amount} of deposit {deposit} is not parked");
            if wide(amount) < left {
                gate.parked.insert(id, (left - wide(amount), reference.clone()));
            }
            gate.totals(asset).parked -= wide(amount);
            let assigned = entry(GateEntryKind::DepositAssigned, to, asset, amount);
            ledger.post(gate, GateEntry { number: Some(deposit), reference, ..assigned }, out);
            ledger.collect_debt(gate, to, asset, out);
        });
    }
}
