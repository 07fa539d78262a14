//! Agents: keys that may trade for an account until they expire, and can move no collateral.
//!
//! Revoking one ends its orders in constant time. Like a cancelled group's, each keeps its reserve until it is removed.

use ledger::Context;
use wire::{Agent, Done, InstructionResult, Key, OrderChange, OrderRef, Outcome, Refusal, Span};

use super::admission::Admission;
use super::deposits::check_deposit;
use super::own_orders::Sender;
use super::requests::{Requests, Source};
use crate::budget::Budget;
use crate::parts::{Shared, Traders};
use crate::scopes::{AccountMut, AccountRef, Exchange};
use crate::state::account::AccountId;
use crate::{AGENT_LIFE_MAX, AGENTS_MAX};

/// It makes its order the agent's, unless the market refuses it.
pub(super) struct AgentsAmendment {
    pub source: Source,
    account: AccountId,
    agent: Key,
}

pub(crate) fn no_account() -> Refusal {
    Refusal::invalid("the account has no collateral here; lock some and wait for its credit")
}

impl AccountRef<'_> {
    /// Whether `signer` may trade for it.
    #[inline]
    pub(crate) fn allows(&self, signer: &Key) -> bool {
        let is_agent = |it: &Agent| it.key == *signer && self.shared.now < it.until;
        signer.owns(&self.account.key) || self.account.agents.iter().any(is_agent)
    }
}

impl Traders {
    /// The account that `signer` is trading for, or `None` if it owns that and it is not open.
    pub(crate) fn authorise(
        &self,
        shared: &Shared,
        signer: &Key,
        account: Option<&Key>,
    ) -> Result<Option<AccountId>, Refusal> {
        let owner = account.unwrap_or(signer);
        if signer.owns(owner) {
            return Ok(self.accounts.find(owner));
        }
        self.accounts
            .find(owner)
            .filter(|id| self.account(shared, *id).allows(signer))
            .map(Some)
            .ok_or(Refusal::NotAllowed)
    }

    pub(crate) fn approve_agent(
        &mut self,
        context: &mut Context,
        shared: &Shared,
        owner: &Key,
        key: Key,
        life: Option<Span>,
    ) -> Outcome {
        let id = self.accounts.find(owner).ok_or_else(no_account)?;
        let mut agents = self.accounts[id].agents.to_vec();
        agents.retain(|agent| agent.key != key && shared.now < agent.until);
        if let Some(life) = life {
            Refusal::unless(!key.is_weak(), "the agent's key is weak")?;
            Refusal::unless(
                (Span(1)..=AGENT_LIFE_MAX).contains(&life),
                "an agent's life must be positive and at most 366 days",
            )?;
            Refusal::unless_within("agents", agents.len() + 1, AGENTS_MAX)?;
            let worth = self.account_mut(shared, id).current_standing().accepted_solvency();
            check_deposit(agents.len() + 1, worth)?;
            agents.push(Agent { key, until: shared.now.after(life) });
        } else {
            let mut owner = self.account_mut(shared, id);
            owner.cancel_groups_of(context, &key);
            if owner.account.options.as_mut().is_some_and(|it| it.of_agents.revoke(key)) {
                owner.note(|queues, id| queues.voiding.add(id));
            }
        }
        self.accounts[id].agents = agents.into();
        Ok(Done::Accepted)
    }
}

impl Admission<'_, '_> {
    #[inline]
    pub(super) fn is_agent(&self, signer: &Key) -> bool {
        !signer.owns(&self.owner.account.key)
    }

    #[inline]
    pub(super) fn sender_for(&self, signer: &Key) -> Sender {
        if self.is_agent(signer) { Sender::Agent(*signer) } else { Sender::Owner }
    }

    pub(super) fn note_amendment(&mut self, signer: &Key) {
        if self.is_agent(signer) {
            let (source, account) = (self.source, self.owner.id);
            self.out.agents_amendments.push(AgentsAmendment { source, account, agent: *signer });
        }
    }
}

impl Exchange<'_> {
    pub(super) fn follow_amendment(&mut self, by: &AgentsAmendment, result: &InstructionResult) {
        if let InstructionResult::Placed { order, .. } = *result
            && self.traders.accounts[by.account].orders().get(order).is_some()
        {
            self.account_mut(by.account).options().of_agents.set(order, by.agent);
        }
    }
}

impl AccountMut<'_> {
    /// Removes the orders of its revoked agents, and returns whether the last of them is gone.
    pub(super) fn remove_revoked_orders(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        budget: &mut Budget,
    ) -> bool {
        while let Some(options) = &self.account.options
            && let Some(id) = options.of_agents.first_revoked()
        {
            if !budget.step() {
                return false;
            }
            let slot = self.account.orders().find(OrderRef::Id(id)).expect("it has each order");
            let order = self.account.orders()[slot];
            if options.is_revoked(&order) {
                let change = self.account.why_void(&order).unwrap_or(OrderChange::Cancelled);
                self.cancel_order(context, requests, slot, change);
            } else {
                self.options().of_agents.forget(id);
                self.drop_unused_options();
            }
        }
        true
    }
}
