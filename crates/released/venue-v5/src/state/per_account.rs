//! A value for some of the accounts, found without a search.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use triomphe::Arc;

use super::account::AccountId;

/// A clone shares pages of this many accounts, and the first write to one copies it.
const PAGE: usize = 128;

/// It is encoded as an ordered map.
#[derive(Clone, Default)]
pub struct PerAccount<V>(pub Vec<Option<Arc<[Option<V>; PAGE]>>>);

impl<V: Copy> PerAccount<V> {
    #[inline]
    pub fn get(&self, id: AccountId) -> Option<V> {
        self.0.get(id.0 as usize / PAGE)?.as_ref()?[id.0 as usize % PAGE]
    }

    #[inline]
    pub fn warm(&self, id: AccountId) {
        if let Some(Some(page)) = self.0.get(id.0 as usize / PAGE) {
            table::prefetch(&page[id.0 as usize % PAGE]);
        }
    }

    #[inline]
    pub fn entry(&mut self, id: AccountId) -> &mut Option<V> {
        let page = id.0 as usize / PAGE;
        if page >= self.0.len() {
            self.0.resize(page + 1, None);
        }
        let page = self.0[page].get_or_insert_with(|| Arc::new([None; PAGE]));
        &mut Arc::make_mut(page)[id.0 as usize % PAGE]
    }
}

impl<V: Copy + BorshSerialize> BorshSerialize for PerAccount<V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let ids = (0..(self.0.len() * PAGE) as u32).map(AccountId);
        Vec::from_iter(ids.filter_map(|id| Some((id, self.get(id)?)))).serialize(writer)
    }
}

impl<V: Copy + BorshDeserialize> BorshDeserialize for PerAccount<V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut all = Self(vec![]);
        for (id, value) in Vec::<(AccountId, V)>::deserialize_reader(reader)? {
            *all.entry(id) = Some(value);
        }
        Ok(all)
    }
}

#[test]
fn a_clone_keeps_its_values_and_the_encoding_is_an_ordered_maps() {
    let mut values = PerAccount::default();
    [700, 0, 127, 128].into_iter().for_each(|id| *values.entry(AccountId(id)) = Some(id + 1));
    let stored = borsh::to_vec(&values).unwrap();
    let clone = values.clone();
    *values.entry(AccountId(127)) = None;
    assert_eq!([&values, &clone].map(|it| it.get(AccountId(127))), [None, Some(128)]);
    assert_eq!([300, 9_000].map(|id| values.get(AccountId(id))), [None; 2]);

    let map = std::collections::BTreeMap::from([0_u32, 127, 128, 700].map(|id| (id, id + 1)));
    assert_eq!(stored, borsh::to_vec(&map).unwrap());
    let loaded: PerAccount<u32> = borsh::from_slice(&stored).unwrap();
    assert_eq!(borsh::to_vec(&loaded).unwrap(), stored);
}
