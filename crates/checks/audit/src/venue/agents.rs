//! Agents: only its owner, or a key that the owner has approved, acts for an account.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::report::{Findings, require};
use crate::{Map, family};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Agents {
    /// For each owner, its agents and when their approval ends.
    approved: Map<Key, Vec<Agent>>,
    /// An audit that resumes checks the orders that are placed from then on.
    #[borsh(skip)]
    pub orders: AgentsOrders,
}

/// From version 5, an order ends with the agent that placed or last changed it.
#[derive(Default)]
pub struct AgentsOrders {
    /// Each order's account and agent, and the same in reverse.
    signers: Map<OrderId, (Key, Key)>,
    by_signer: BTreeSet<((Key, Key), OrderId)>,
    /// For each revoked order, whether that was before this block, so that it can no longer fill.
    revoked: Map<OrderId, bool>,
    /// Those that this block has named.
    named: Vec<OrderId>,
}

impl AgentsOrders {
    pub fn sign(&mut self, id: OrderId, account: Key, agent: Key) {
        self.forget(id);
        self.signers.insert(id, (account, agent));
        self.by_signer.insert(((account, agent), id));
        self.named.push(id);
    }

    pub fn contains(&self, id: OrderId) -> bool {
        self.signers.contains_key(&id)
    }

    pub fn forget(&mut self, id: OrderId) {
        if let Some(signer) = self.signers.remove(&id) {
            self.by_signer.remove(&(signer, id));
            self.revoked.remove(&id);
        }
    }

    fn revoke(&mut self, signer: (Key, Key)) {
        let all = (signer, OrderId(0))..=(signer, OrderId(u64::MAX));
        for (_, id) in self.by_signer.extract_if(all, |_| true) {
            self.revoked.insert(id, false);
            self.named.push(id);
        }
    }

    pub fn is_revoked(&self, id: OrderId) -> bool {
        self.revoked.contains_key(&id)
    }

    pub fn was_revoked_earlier(&self, id: OrderId) -> bool {
        self.revoked.get(&id) == Some(&true)
    }

    pub fn end_block(&mut self, is_open: impl Fn(OrderId) -> bool) {
        for id in std::mem::take(&mut self.named) {
            self.revoked.entry(id).and_modify(|it| *it = true);
            if !is_open(id) {
                self.forget(id);
            }
        }
    }
}

impl Agents {
    pub fn approve(&mut self, owner: Key, key: Key, life: Option<Span>, now: Stamp) {
        let agents = self.approved.entry(owner).or_default();
        agents.retain(|agent| agent.key != key && now < agent.until);
        agents.extend(life.map(|life| Agent { key, until: now.after(life) }));
        if life.is_none() {
            self.orders.revoke((owner, key));
        }
    }

    pub fn import(&mut self, owner: Key, agents: Vec<Agent>) {
        if !agents.is_empty() {
            self.approved.insert(owner, agents);
        }
    }

    pub fn has(&self, owner: Key, key: Key, now: Stamp) -> bool {
        self.approved
            .get(&owner)
            .into_iter()
            .flatten()
            .any(|agent| agent.key == key && now < agent.until)
    }

    pub fn check(&self, signer: Key, account: Option<Key>, now: Stamp, out: &mut Findings) {
        let Some(owner) = account.filter(|owner| !family::owns(signer, *owner)) else { return };
        let approved = self.has(owner, signer, now);
        require!(out, approved, Unauthorised, "{signer} acted for {owner}, and is not its agent");
    }
}
