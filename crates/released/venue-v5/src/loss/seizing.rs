//! Serving the accounts that have debts to seize, a batch at a time.
//!
//! Shards plan the seizures. The plans that the budget pays for are numbered in order of account, and
//! then shards issue them. So ids and the end of a batch are as if each account had been served in turn.

use ledger::Context;
use wire::Usd;

use crate::budget::Budget;
use crate::collateral::seizure::Plan;
use crate::scopes::{AccountMut, Custody};
use crate::shards::Shard;
use crate::state::account::AccountId;

/// What an account's turn comes to.
pub enum Decision {
    Seize(Plan),
    /// It has nothing to seize, and needs something else.
    Close,
    Nothing,
}

impl Custody<'_> {
    /// During a sweep only debts are seized. That leaves solvency as it was, so it changes neither whom
    /// the sweep closes nor where. Whatever else an account needs is found by the recheck after the pause.
    pub fn seize_queued(&mut self, context: &mut Context, budget: &mut Budget) {
        while !budget.is_spent() && !self.traders.queues.trouble.seizing.is_empty() {
            let mut ids = self.traders.queues.trouble.seizing.run(budget.left());
            let (mut plans, served) = self.plan_debtors(context, &mut ids, budget);
            ids[..served].iter().for_each(|id| self.traders.queues.trouble.seizing.serve(*id));
            self.issue_plans(context, &mut plans);
            self.traders.review_touched(context, self.shared);
        }
    }

    /// Plans for the first of `ids`, which are in order. Also returns for how many there was `budget`.
    pub fn plan_debtors(
        &mut self,
        context: &mut Context,
        ids: &mut [AccountId],
        budget: &mut Budget,
    ) -> (Vec<(AccountId, Plan)>, usize) {
        let steps = budget.left();
        let decided = self.traders.in_shards(context, self.shared, ids, |shard, _, ids| {
            let (mut decided, mut budget) =
                (Vec::with_capacity(ids.len()), Budget::new(steps as u32));
            shard.each_account(ids, Shard::warm_with_claims, |owner, _| {
                owner.stage();
                decided.push((!budget.is_spent()).then(|| owner.decide(&mut budget)));
            });
            decided
        });

        let (mut plans, mut served) = (Vec::with_capacity(ids.len()), 0);
        for (&id, decided) in ids.iter().zip(decided.into_iter().flatten()) {
            let decision = match decided {
                _ if budget.is_spent() => break,
                Some((decision, steps)) if steps < budget.left() => {
                    budget.spend(steps);
                    decision
                }
                // Its shard did not know how little would be left.
                _ => self.account_mut(id).decide(budget).0,
            };
            served += 1;
            match decision {
                Decision::Seize(plan) => plans.push((id, plan)),
                Decision::Close => self.traders.queues.trouble.closing.add(id),
                Decision::Nothing => {}
            }
        }
        (plans, served)
    }
}

impl AccountMut<'_> {
    /// Also returns the steps that this took of `budget`, which are at least one. It must be staged.
    fn decide(&self, budget: &mut Budget) -> (Decision, usize) {
        let (before, account) = (budget.spent(), self.read());
        let (standing, is_sweeping) = (account.last_standing(), self.shared.pause.is_some());
        let mut debt = || {
            let reason = account.reason_to_seize(&standing)?;
            let unsettled = if is_sweeping { account.unsettled_loss(&standing) } else { Usd::ZERO };
            let owed = Some(standing.sure_debt() - unsettled).filter(|it| *it > Usd::ZERO)?;
            let plan = account.plan_seizures(owed, reason, budget);
            (!plan.seizures.is_empty()).then_some(plan)
        };
        let decision = if is_sweeping {
            let plan = if self.can_pay_during_sweep(&standing) { debt() } else { None };
            plan.map_or(Decision::Nothing, Decision::Seize)
        } else if account.delisted_position().is_some() {
            Decision::Close
        } else if let Some(plan) = debt().or_else(|| account.plan_last_seizure(&standing)) {
            budget.spend(plan.records_revised);
            Decision::Seize(plan)
        } else {
            account.need_after_seizing(&standing).map_or(Decision::Nothing, |_| Decision::Close)
        };
        budget.spend(usize::from(budget.spent() == before));
        (decision, (budget.spent() - before) as usize)
    }
}
