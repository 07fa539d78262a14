//! Agents: keys that may trade for an account until they expire, and can move no collateral.

use wire::{Agent, Done, Key, Outcome, Refusal, Span};

use crate::account::AccountId;
use crate::{AGENT_LIFE_MAX, AGENTS_MAX, Venue};

pub(super) fn no_account() -> Refusal {
    Refusal::invalid("the account has never had collateral here; lock some and wait for its credit")
}

impl Venue {
    /// The account that `signer` is trading for, or `None` if that is its own and is not open.
    pub(crate) fn authorise(
        &self,
        signer: &Key,
        account: Option<&Key>,
    ) -> Result<Option<AccountId>, Refusal> {
        let Some(owner) = account.filter(|owner| *owner != signer) else {
            return Ok(self.accounts.find(signer));
        };
        let approves = |id: &AccountId| {
            self.accounts[*id].agents.iter().any(|it| it.key == *signer && self.now < it.until)
        };
        self.accounts.find(owner).filter(approves).map(Some).ok_or(Refusal::NotAllowed)
    }

    pub(crate) fn approve_agent(&mut self, owner: &Key, key: Key, life: Option<Span>) -> Outcome {
        let id = self.accounts.find(owner).ok_or_else(no_account)?;
        let mut agents = self.accounts[id].agents.clone();
        agents.retain(|agent| agent.key != key && self.now < agent.until);
        if let Some(life) = life {
            Refusal::unless(!key.is_weak(), "the agent's key is weak")?;
            Refusal::unless(
                (Span(1)..=AGENT_LIFE_MAX).contains(&life),
                "an agent's life must be positive and at most 366 days",
            )?;
            Refusal::unless_within("agents", agents.len() + 1, AGENTS_MAX)?;
            agents.push(Agent { key, until: self.now.after(life) });
        }
        self.accounts[id].agents = agents;
        Ok(Done::Accepted)
    }
}
