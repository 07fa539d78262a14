//! A signer's next report. It ends with the first block that has an item, or at the next stride, so
//! signers agree however far each one's node has got.

use chain::Head;
use wire::{
    Amount, AssetId, GATE_ITEMS_MAX, GateItem, GatePhase, GateReport, GateReserve, GateView,
};

use crate::balances::books;
use crate::cursor::{Cursor, far_back};
use crate::float::{nonce, nonce_if_any};
use crate::log::numbered;
use crate::maintenance::{Stock, due};
use crate::reserve::require_checked;
use crate::{Error, Reserve, Result, Round, Signer};

/// This leaves room for a call.
const ITEMS_MAX: usize = GATE_ITEMS_MAX - 1;

impl Signer {
    /// `read` is the last block that the gate has read.
    pub(crate) fn report(
        &mut self,
        gate: &GateView,
        read: &Head,
        finalized: &Head,
        round: &mut Round,
    ) -> Result<Option<GateReport>> {
        let (mut cursor, mut last) = (self.vault.cursor(gate.progress.cursor), read.hash());
        while cursor.block <= finalized.number {
            let block =
                self.log.block((&self.vault, &self.node), &mut self.follower, cursor.block)?;
            let block = block.ok_or_else(far_back)?;
            if let Some(message) = block.refusal.clone() {
                Err(chain::Error::Refused { method: "eth_call".into(), message })?;
            }
            let head = &block.head;
            if last != if cursor.item == 0 { head.parent_hash } else { head.hash() } {
                let cause = format!("a finalized block before {} was replaced", head.number);
                return Err(Error::Disagreement(cause));
            }
            let left = block.items.get(cursor.item..).unwrap_or_default();
            if left.is_empty() && cursor.item == 0 && !head.number.is_multiple_of(self.vault.stride)
            {
                (cursor, last) = (Cursor::after(head.number), head.hash());
                continue;
            }
            let mut next_slot = gate.progress.next_slot;
            let items = numbered(&left[..left.len().min(ITEMS_MAX)], &mut next_slot);
            let mut report =
                GateReport { items, mark: self.vault.mark(head), ..gate.next_report() };
            if left.len() > ITEMS_MAX {
                report.upto = Cursor { item: cursor.item + ITEMS_MAX, ..cursor }.position();
            } else {
                self.end_with(head, finalized, gate, &mut report, round)?;
            }
            return Ok(Some(report));
        }
        Ok(None)
    }

    fn end_with(
        &mut self,
        head: &Head,
        finalized: &Head,
        gate: &GateView,
        report: &mut GateReport,
        round: &mut Round,
    ) -> Result<()> {
        let (vault, node) = (&self.vault, &self.node);
        report.upto = Cursor::after(head.number).position();
        if gate.progress.phase == GatePhase::Reading {
            // The time shows that this node is not behind those that the lost blocks went by.
            let is_later = self.restore_time.require_passed(gate, finalized).is_ok();
            let float = vault.float_at(head.number);
            report.at_end = is_later
                && float == vault.float_at(finalized.number)
                && nonce(node, float, head)? == nonce(node, float, finalized)?;
            if let Some(old) = vault.outgoing(node, head.number, head)? {
                report.at_end &=
                    nonce_if_any(node, old, head)? == nonce_if_any(node, old, finalized)?;
            }
        }

        let (mut stocks, reserve) = (vec![], Reserve::after(&self.follower, head));
        let is_lost = reserve.distrusts(vault.float_at(head.number));
        for token in vault.tokens_at(head.number) {
            let (asset, balances) = match vault.balances(node, token, head) {
                Err(error @ Error::Chain(chain::Error::Refused { .. })) => {
                    round.problems.push(error);
                    continue;
                }
                balances => (token.asset, balances?),
            };
            let balances = if is_lost { balances.without_float() } else { balances };
            let settled = report.items.iter().map(|item| match item {
                GateItem::Used { redemption: Some(it), .. } if it.asset == asset => it.amount.0,
                _ => 0,
            });
            let unpaid = Amount(settled.fold(books(gate, asset).unpaid.0, u64::saturating_sub));
            report.reserves.push(GateReserve {
                asset,
                held: balances.held,
                payable: Some(balances.float),
            });
            stocks.push(Stock { token, balances, unpaid });
        }
        // A token that is not read yet, or that the node refuses to read, waits while the others go on.
        for asset in gate.terms.assets.iter().map(|it| it.asset) {
            if let Err(place) = report.reserves.binary_search_by_key(&asset, |it| it.asset) {
                let held = held_by_the_books(gate, &report.items, asset);
                report
                    .reserves
                    .insert(place, GateReserve { asset, held, payable: Some(Amount::ZERO) });
            }
        }
        if self.follower.has_searched_all() && !is_lost {
            let call = due(vault, node, gate, (&stocks, &reserve), head)?;
            report.items.extend(call.map(|it| GateItem::Call { call: it.to_string() }));
        }
        Ok(())
    }

    /// A new gate credits nothing until the contracts are sound, and their roles and delays are in force.
    ///
    /// A restore may take the cursor back to 0. But signers sign nothing before the opening, so a float
    /// that has been used shows that there was one.
    pub(crate) fn require_opened(&mut self, gate: &GateView, finalized: &Head) -> Result<()> {
        let is_used = || nonce(&self.node, self.vault.float, finalized).map(|it| it > 0);
        if gate.progress.cursor > 0 || gate.progress.phase != GatePhase::Open && is_used()? {
            return Ok(());
        }
        require_checked(&self.follower)?;
        let (latest, vault) = (self.follower.read_tail()?, &self.vault);
        let inspect = |at| {
            let reserve = Reserve::after(&self.follower, at);
            vault.inspect(&self.node, &reserve)?;
            // A founder could otherwise stay in charge behind a notice.
            match vault
                .members(vault.float_at(at.number))
                .keys()
                .find(|it| !reserve.members.contains_key(it))
            {
                Some((_, it)) => {
                    Err(Error::NotReady(format!("the vault opens once {it} has its role")))
                }
                None => Ok(()),
            }
        };
        inspect(&latest)?;
        inspect(finalized).map_err(|error| match error {
            Error::Chain(_) => error,
            _ => Error::NotReady("the block in which the vault opens is not final yet".into()),
        })
    }
}

/// What the gate will take the vault to hold after `items`, if it is told nothing new.
fn held_by_the_books(gate: &GateView, items: &[GateItem], of: AssetId) -> Amount {
    Amount(items.iter().fold(books(gate, of).reserve.0, |held, item| match item {
        GateItem::Deposit { asset, amount, .. } if *asset == of => held.saturating_add(amount.0),
        GateItem::Used { redemption: Some(it), succeeded: true, .. } if it.asset == of => {
            held.saturating_sub(it.amount.0)
        }
        _ => held,
    }))
}
