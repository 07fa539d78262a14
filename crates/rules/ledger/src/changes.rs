//! When each of the operators' settings last changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Event, Operation, Refusal, Setting};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Changes {
    /// The block of each setting's last change.
    last: Arc<BTreeMap<Setting, u64>>,
    /// What this block's proposals may yet change. The rules run them after all are judged.
    #[borsh(skip)]
    expected: Vec<Setting>,
}

impl Changes {
    /// The block in which the setting of `operation` last changed, or 0.
    pub fn last(&self, operation: &Operation) -> u64 {
        self.last.get(&operation.setting()).copied().unwrap_or(0)
    }

    /// Refuses an operation whose setting has changed since the block `drawn_at`, or is about to.
    pub fn require_none_since(&self, operation: &Operation, drawn_at: u64) -> Result<(), Refusal> {
        if self.last(operation) > drawn_at || self.expected.contains(&operation.setting()) {
            return Err(Refusal::ProposalOutdated);
        }
        Ok(())
    }

    pub fn expect(&mut self, operation: &Operation) {
        self.expected.extend(operation.outdates());
    }

    pub fn finish_block(&mut self, block: u64, events: &[Event]) {
        self.expected.clear();
        for setting in events.iter().flat_map(Event::outdates) {
            Arc::make_mut(&mut self.last).insert(setting, block);
        }
    }
}
