//! Every claim, or every seizure, in many small ordered maps. An account's are all in one, which is
//! seldom more than a leaf, so finding them costs one trip to memory where one tree would cost three.

use std::hint::black_box;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::account::AccountId;
use crate::collections::{Pages, Sorted};

const STRIPES_MAX: u32 = 1 << 16;

/// A key that is ordered by its account first.
pub(super) trait Owned: Ord + Copy {
    fn account(&self) -> AccountId;
}

/// It is encoded as one ordered map.
#[derive(Clone)]
pub(super) struct Stripes<K, V>(Pages<Sorted<K, V>, 16>);

impl<K, V> Default for Stripes<K, V> {
    fn default() -> Self {
        Self(Pages::default())
    }
}

impl<K: Owned, V: Copy> Stripes<K, V> {
    /// The entries of `account`, among those of some others.
    pub fn of(&self, account: AccountId) -> Option<&Sorted<K, V>> {
        let index = account.0 % STRIPES_MAX;
        (index < self.0.len()).then(|| &self.0[index])
    }

    pub fn of_mut(&mut self, account: AccountId) -> &mut Sorted<K, V> {
        let index = account.0 % STRIPES_MAX;
        while index >= self.0.len() {
            self.0.push(Sorted::default());
        }
        &mut self.0[index]
    }

    /// In no useful order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().flat_map(|stripe| stripe.iter())
    }

    pub fn warm(&self, accounts: &[AccountId]) {
        let indexes = accounts.iter().map(|account| account.0 % STRIPES_MAX);
        let indexes = indexes.filter(|index| *index < self.0.len());
        indexes.clone().for_each(|index| self.0.warm(index));
        for stripe in indexes.map(|index| &self.0[index]) {
            black_box([stripe.get_min(), stripe.get_max()].map(|it| it.map(|it| it.0.account())));
        }
    }
}

impl<K: Owned + BorshSerialize, V: Copy + BorshSerialize> BorshSerialize for Stripes<K, V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut entries = Vec::from_iter(self.iter().map(|(key, value)| (*key, *value)));
        entries.sort_by_key(|(key, _)| key.account());
        entries.serialize(writer)
    }
}

impl<K: Owned + BorshDeserialize, V: Copy + BorshDeserialize> BorshDeserialize for Stripes<K, V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut stripes = Self::default();
        for (key, value) in Vec::<(K, V)>::deserialize_reader(reader)? {
            stripes.of_mut(key.account()).insert(key, value);
        }
        Ok(stripes)
    }
}
