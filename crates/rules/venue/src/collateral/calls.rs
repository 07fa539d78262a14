//! Calling in debts for a pool that is short of a payout.
//!
//! A call takes only what is missing, only in the wanted asset, and charges no conversion fee. So a
//! small payout has a small effect, and asking again seizes nothing more.

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{Amount, AssetId, SeizureReason};

use super::seizure::Plan;
use crate::budget::Budget;
use crate::scopes::Custody;
use crate::state::account::AccountId;
use crate::state::collections::Sorted;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Calls(Sorted<AssetId, Call>);

/// A round of all accounts, which ends once the pool and the seizures in flight come to `wanted`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Call {
    wanted: Amount,
    next: AccountId,
}

impl Calls {
    pub fn is_running(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn call_in(&mut self, asset: AssetId, wanted: Amount) {
        let call = self.0.entry(asset).or_insert(Call { wanted, next: AccountId(1) });
        call.wanted = call.wanted.max(wanted);
    }
}

impl Custody<'_> {
    /// Continues the call that has got least far, so that calls for several assets take turns.
    pub(crate) fn continue_calls(&mut self, context: &mut Context, budget: &mut Budget) {
        let first = self.treasury.calls.0.iter().min_by_key(|(_, call)| call.next);
        let Some((&asset, &(mut call))) = first else { return };
        while !budget.is_spent() {
            let coming = self.treasury[asset].own_units();
            if coming >= call.wanted || call.next.0 >= self.traders.accounts.len() {
                self.treasury.calls.0.remove(&asset);
                return;
            }
            self.call_from(context, call.next, asset, call.wanted - coming, budget);
            // An account that used up the budget may have more to give.
            if !budget.is_spent() {
                budget.spend_on_visit(call.next.0);
                call.next.0 += 1;
            }
        }
        self.treasury.calls.0.insert(asset, call);
    }

    /// Seizes up to `missing` toward what an account owes, from its claims that back new risk.
    fn call_from(
        &mut self,
        context: &mut Context,
        id: AccountId,
        asset: AssetId,
        mut missing: Amount,
        budget: &mut Budget,
    ) {
        let backs = self.traders.accounts[id]
            .holding(asset)
            .is_some_and(|it| self.account(id).backs_new_risk(it));
        if !backs || self.shared.listings[asset].pricing.in_doubt() {
            return;
        }
        let standing = self.account_mut(id).current_standing();
        let staging = self.shared.links.staging(self.shared.listings[asset].terms.ledger);
        let [backing, ..] = self.shared.links.thresholds(staging);
        let mut plan = Plan::new(standing.sure_debt(), SeizureReason::PoolShort);
        for (place, claimed) in self.traders.claims.of(id, asset, backing..) {
            if plan.is_complete() || missing == Amount::ZERO || !budget.step() {
                break;
            }
            missing -= self.account(id).add_to_plan(&mut plan, place, claimed.min(missing));
        }
        self.issue_seizures(context, id, &mut plan);
    }
}
