//! A set of accounts that are served in turn, so that none can hold up the others.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use roaring::RoaringBitmap;
use triomphe::Arc;

use crate::account::AccountId;

/// It is encoded as an ordered list, and then the turn.
#[derive(Clone, Default)]
pub struct Queue {
    /// A bit for each account at most, so a frozen copy shares it whole.
    waiting: Arc<RoaringBitmap>,
    next: AccountId,
}

impl Queue {
    pub(crate) fn len(&self) -> u64 {
        self.waiting.len()
    }

    pub fn add(&mut self, id: AccountId) {
        Arc::make_mut(&mut self.waiting).insert(id.0);
    }

    pub fn remove(&mut self, id: AccountId) {
        Arc::make_mut(&mut self.waiting).remove(id.0);
    }

    pub fn pop(&mut self) -> Option<AccountId> {
        let id = self.waiting.range(self.next.0..).next().or_else(|| self.waiting.min())?;
        self.remove(AccountId(id));
        self.next = AccountId(id + 1);
        Some(AccountId(id))
    }
}

impl BorshSerialize for Queue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (Vec::from_iter(&*self.waiting), self.next).serialize(writer)
    }
}

impl BorshDeserialize for Queue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (waiting, next) = <(Vec<u32>, _)>::deserialize_reader(reader)?;
        Ok(Self { waiting: Arc::new(waiting.into_iter().collect()), next })
    }
}
