//! When each of the operators' settings last changed, and their signatures on some of those changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Event, Key, Operation, Refusal, Setting};

use crate::Mandates;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Changes {
    /// The block of each setting's last change.
    last: Arc<BTreeMap<Setting, u64>>,
    pub mandates: Mandates,
    /// The identities of the replicas that have been replaced.
    pub unseated: Arc<Vec<Key>>,
    /// What this block's proposals may yet change. The rules run them after all are judged.
    #[borsh(skip)]
    expected: Vec<Setting>,
}

impl Changes {
    /// The block in which anything that `operation` rests on last changed, or 0.
    pub fn last(&self, operation: &Operation) -> u64 {
        operation.rests_on().into_iter().map(|setting| self.last_of(setting)).max().unwrap_or(0)
    }

    pub fn last_of(&self, setting: Setting) -> u64 {
        self.last.get(&setting).copied().unwrap_or(0)
    }

    pub fn note(&mut self, setting: Setting, block: u64) {
        Arc::make_mut(&mut self.last).insert(setting, block);
    }

    /// Refuses an operation whose setting has changed since the block `drawn_at`, or is about to.
    pub fn require_none_since(&self, operation: &Operation, drawn_at: u64) -> Result<(), Refusal> {
        let is_expected = operation.rests_on().iter().any(|it| self.expected.contains(it));
        if self.last(operation) > drawn_at || is_expected {
            return Err(Refusal::ProposalOutdated);
        }
        Ok(())
    }

    pub fn expect(&mut self, operation: &Operation) {
        self.expected.extend(operation.outdates());
    }

    pub fn finish_block(&mut self, block: u64, events: &[Event]) {
        self.expected.clear();
        // Most blocks have thousands of events, and none of these.
        let may_outdate = |it: &&Event| {
            matches!(it, Event::Operated { .. } | Event::Doubt { .. } | Event::Grace { .. })
        };
        debug_assert!(events.iter().all(|it| may_outdate(&it) || it.outdates().is_empty()));
        let settings = events.iter().filter(may_outdate).flat_map(Event::outdates);
        settings.for_each(|setting| self.note(setting, block));
    }
}
