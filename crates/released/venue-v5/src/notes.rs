//! How a rule about one account changes the queues that all accounts share.
//!
//! A shard cannot write to them, so its changes wait until its phase ends, and are then made in order
//! of account. They wait even if there is only one shard, so the number of shards changes nothing.

use std::ops::Deref;

use crate::parts::Queues;
use crate::scopes::AccountMut;
use crate::state::account::AccountId;

pub enum Queued<'a> {
    Now(&'a mut Queues),
    Later(&'a Queues, &'a mut Notes),
}

/// A shard's changes to the queues.
pub struct Notes {
    pub touched: Vec<AccountId>,
    pub others: Vec<(AccountId, Note)>,
}

/// One that captures nothing, as most do, takes no memory.
pub type Note = Box<dyn FnOnce(&mut Queues, AccountId) + Send>;

impl Deref for Queued<'_> {
    type Target = Queues;

    #[inline]
    fn deref(&self) -> &Queues {
        match self {
            Self::Now(queues) => queues,
            Self::Later(queues, _) => queues,
        }
    }
}

impl Queued<'_> {
    #[inline]
    pub fn reborrow(&mut self) -> Queued<'_> {
        match self {
            Self::Now(queues) => Queued::Now(queues),
            Self::Later(queues, notes) => Queued::Later(queues, notes),
        }
    }

    /// The accounts to review, or those of them that this shard has touched in this phase.
    #[inline]
    pub fn touched(&mut self) -> &mut Vec<AccountId> {
        match self {
            Self::Now(queues) => &mut queues.touched,
            Self::Later(_, notes) => &mut notes.touched,
        }
    }
}

impl Notes {
    /// With room for a shard of so many `items`.
    pub fn with_room(items: usize) -> Self {
        Self { touched: Vec::with_capacity(items), others: Vec::with_capacity(2 * items) }
    }

    pub fn apply(mut self, queues: &mut Queues) {
        queues.touched.append(&mut self.touched);
        self.others.into_iter().for_each(|(id, note)| note(queues, id));
    }
}

impl AccountMut<'_> {
    /// Has `change` made to the queues, with this account's id.
    #[inline]
    pub fn note(&mut self, change: impl FnOnce(&mut Queues, AccountId) + Send + 'static) {
        match &mut self.queues {
            Queued::Now(queues) => change(queues, self.id),
            Queued::Later(_, notes) => notes.others.push((self.id, Box::new(change))),
        }
    }
}
