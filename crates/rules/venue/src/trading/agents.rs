//! Agents: keys that may trade for an account until they expire, and can move no collateral.

use ledger::Context;
use wire::{Agent, Change, Done, Key, Outcome, Refusal, Span};

use super::deposits::check_deposit;
use crate::parts::{Shared, Traders};
use crate::scopes::AccountRef;
use crate::state::account::AccountId;
use crate::{AGENT_LIFE_MAX, AGENTS_MAX};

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
        } else if self.account(shared, id).allows(&key) || shared.has(Change::AgentsEndAlike) {
            self.account_mut(shared, id).cancel_groups_of(context, &key);
        }
        self.accounts[id].agents = agents.into();
        Ok(Done::Accepted)
    }
}
