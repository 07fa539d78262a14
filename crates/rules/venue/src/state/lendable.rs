//! A part of the state that another thread may borrow while a block goes on.

use std::io;
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};

/// Using it while it is lent panics. An empty stand-in would give wrong answers instead.
#[derive(Clone)]
pub(crate) struct Lendable<T>(Option<T>);

const IS_LENT: &str = "a rule used state that is lent to the chores";

impl<T> Lendable<T> {
    pub fn lend(&mut self) -> T {
        self.0.take().expect(IS_LENT)
    }

    pub fn take_back(&mut self, value: T) {
        self.0 = Some(value);
    }
}

impl<T> From<T> for Lendable<T> {
    fn from(value: T) -> Self {
        Self(Some(value))
    }
}

impl<T: Default> Default for Lendable<T> {
    fn default() -> Self {
        T::default().into()
    }
}

impl<T> Deref for Lendable<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.0.as_ref().expect(IS_LENT)
    }
}

impl<T> DerefMut for Lendable<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect(IS_LENT)
    }
}

impl<T: BorshSerialize> BorshSerialize for Lendable<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        T::serialize(self, writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Lendable<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(Self::from)
    }
}
