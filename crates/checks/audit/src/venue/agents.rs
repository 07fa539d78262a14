//! Agents: only its owner, or a key that the owner has approved, acts for an account.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::report::{Findings, require};
use crate::{Map, family};

/// For each owner, its agents and when their approval ends.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Agents(Map<Key, Vec<Agent>>);

impl Agents {
    pub fn approve(&mut self, owner: Key, key: Key, life: Option<Span>, now: Stamp) {
        let agents = self.0.entry(owner).or_default();
        agents.retain(|agent| agent.key != key && now < agent.until);
        agents.extend(life.map(|life| Agent { key, until: now.after(life) }));
    }

    pub fn import(&mut self, owner: Key, agents: Vec<Agent>) {
        if !agents.is_empty() {
            self.0.insert(owner, agents);
        }
    }

    pub fn has(&self, owner: Key, key: Key, now: Stamp) -> bool {
        self.0.get(&owner).into_iter().flatten().any(|agent| agent.key == key && now < agent.until)
    }

    pub fn check(&self, signer: Key, account: Option<Key>, now: Stamp, out: &mut Findings) {
        let Some(owner) = account.filter(|owner| !family::owns(signer, *owner)) else { return };
        let approved = self.has(owner, signer, now);
        require!(out, approved, Unauthorised, "{signer} acted for {owner}, and is not its agent");
    }
}
