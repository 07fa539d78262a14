//! The agent that placed or last changed each of an account's orders.
//!
//! An order stays its agent's after the approval ends, since the owner may revoke that key later.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Key, OrderId};

use super::collections::Sorted;

/// How many revocations had been made. It tells a key's revoked orders from those of its next approval.
type Epoch = u64;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = index)]
pub(crate) struct AgentsOrders {
    signers: Sorted<OrderId, (Key, Epoch)>,
    /// The agents that still have revoked orders, which are those before an epoch.
    revoked: Sorted<Key, Epoch>,
    epoch: Epoch,
    #[borsh(skip)]
    by_signer: Sorted<(Key, Epoch, OrderId)>,
}

impl AgentsOrders {
    fn index(&mut self) {
        self.by_signer =
            self.signers.iter().map(|(&id, &(key, epoch))| ((key, epoch, id), ())).collect();
    }

    pub fn is_empty(&self) -> bool {
        self.signers.is_empty()
    }

    pub fn contains(&self, id: OrderId) -> bool {
        self.signers.contains_key(&id)
    }

    pub fn agent_of(&self, id: OrderId) -> Option<Key> {
        self.signers.get(&id).map(|(agent, _)| *agent)
    }

    pub fn set(&mut self, id: OrderId, agent: Key) {
        self.forget(id);
        self.signers.insert(id, (agent, self.epoch));
        self.by_signer.add((agent, self.epoch, id));
    }

    pub fn forget(&mut self, id: OrderId) {
        let Some((agent, epoch)) = self.signers.remove(&id) else { return };
        self.by_signer.remove(&(agent, epoch, id));
        if self.first_revoked_of(&agent).is_none() {
            self.revoked.remove(&agent);
        }
        // An empty list is not stored.
        if self.is_empty() {
            self.epoch = 0;
        }
    }

    /// Returns whether the agent has any orders.
    pub fn revoke(&mut self, agent: Key) -> bool {
        let has_any = self.first_of(&agent).is_some();
        if has_any {
            self.epoch += 1;
            self.revoked.insert(agent, self.epoch);
        }
        has_any
    }

    #[inline]
    pub fn is_revoked(&self, id: OrderId) -> bool {
        !self.revoked.is_empty()
            && self.signers.get(&id).is_some_and(|(key, epoch)| Some(epoch) < self.revoked.get(key))
    }

    pub fn first_revoked(&self) -> Option<OrderId> {
        self.first_revoked_of(&self.revoked.get_min()?.0)
    }

    fn first_revoked_of(&self, agent: &Key) -> Option<OrderId> {
        let before = *self.revoked.get(agent)?;
        self.first_of(agent).filter(|(epoch, _)| *epoch < before).map(|(_, id)| id)
    }

    fn first_of(&self, agent: &Key) -> Option<(Epoch, OrderId)> {
        let (&(key, epoch, id), ()) = self.by_signer.get_next(&(*agent, 0, OrderId(0)))?;
        (key == *agent).then_some((epoch, id))
    }
}
