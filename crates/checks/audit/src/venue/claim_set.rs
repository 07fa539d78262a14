//! One account's claims. Most accounts have two, and one may have a million.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::{io, iter, slice};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::account::Held;

/// Up to this many, a list is quicker than an index.
const LISTED_MAX: usize = 64;

/// In the order of their liens. They are all in the list, or all in the index.
#[derive(Clone, Default)]
pub struct ClaimSet {
    list: Vec<Held>,
    index: Option<Box<Index>>,
}

#[derive(Clone, Default)]
struct Index {
    by_lien: BTreeMap<LienId, Held>,
    by_expiry: BTreeMap<LedgerId, BTreeSet<(Height, LienId)>>,
}

type Iter<'a> = iter::Chain<slice::Iter<'a, Held>, btree_map::Values<'a, LienId, Held>>;

impl ClaimSet {
    pub const EMPTY: Self = Self { list: vec![], index: None };

    pub fn len(&self) -> usize {
        self.index.as_ref().map_or(self.list.len(), |index| index.by_lien.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn iter(&self) -> Iter<'_> {
        self.list
            .iter()
            .chain(self.index.as_ref().map(|it| it.by_lien.values()).unwrap_or_default())
    }

    /// Those that end `soon`, in any order, without a look at the rest. If that holds of a claim, it
    /// must hold of each on the same ledger that expires no later.
    pub fn expiring(&self, soon: impl Fn(&Held) -> bool + Copy) -> impl Iterator<Item = &Held> {
        let indexed = self.index.iter().flat_map(move |index| {
            index.by_expiry.values().flat_map(move |ledger| {
                ledger.iter().map(|(_, lien)| &index.by_lien[lien]).take_while(move |it| soon(it))
            })
        });
        self.list.iter().filter(move |it| soon(it)).chain(indexed)
    }

    pub fn get(&self, lien: LienId) -> Option<Held> {
        match &self.index {
            Some(index) => index.by_lien.get(&lien).copied(),
            None => Some(self.list[self.list.binary_search_by_key(&lien, |it| it.lien).ok()?]),
        }
    }

    /// Sets a claim, and forgets one of zero.
    pub fn set(&mut self, claim: Held) {
        if self.list.len() == LISTED_MAX {
            let index = self.index.insert(Box::default());
            std::mem::take(&mut self.list).into_iter().for_each(|it| index.set(it));
        }
        if let Some(index) = &mut self.index {
            return index.set(claim);
        }
        match (self.list.binary_search_by_key(&claim.lien, |it| it.lien), claim.amount) {
            (Ok(place), Amount::ZERO) => _ = self.list.remove(place),
            (Ok(place), _) => self.list[place] = claim,
            (Err(_), Amount::ZERO) => {}
            (Err(place), _) => self.list.insert(place, claim),
        }
    }
}

impl Index {
    fn set(&mut self, claim: Held) {
        let by_expiry = self.by_expiry.entry(claim.lien.ledger).or_default();
        if let Some(old) = self.by_lien.remove(&claim.lien) {
            by_expiry.remove(&(old.expiry, old.lien));
        }
        if claim.amount > Amount::ZERO {
            self.by_lien.insert(claim.lien, claim);
            by_expiry.insert((claim.expiry, claim.lien));
        }
    }
}

impl<'a> IntoIterator for &'a ClaimSet {
    type Item = &'a Held;
    type IntoIter = Iter<'a>;

    fn into_iter(self) -> Iter<'a> {
        self.iter()
    }
}

impl FromIterator<Held> for ClaimSet {
    fn from_iter<I: IntoIterator<Item = Held>>(claims: I) -> Self {
        let mut set = Self::default();
        claims.into_iter().for_each(|claim| set.set(claim));
        set
    }
}

impl BorshSerialize for ClaimSet {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self).serialize(writer)
    }
}

impl BorshDeserialize for ClaimSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::<Held>::deserialize_reader(reader).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_reads_and_saves_as_a_sorted_list_at_any_size() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut set, mut plain) = (ClaimSet::default(), Vec::<Held>::new());
        for _ in 0..1_000 {
            let mut draw = |below: u64| random.random_range(0..below);
            let lien = LienId { ledger: LedgerId(draw(3) as u16), serial: draw(60) };
            let (amount, expiry, height) = (Amount(draw(4)), Height(draw(20)), draw(10));
            let claim = Held { lien, asset: AssetId(0), amount, expiry };
            let kept = Some(claim).filter(|_| amount > Amount::ZERO);
            set.set(claim);
            plain.retain(|it| it.lien != lien);
            plain.extend(kept);
            plain.sort_by_key(|it| it.lien);

            assert_eq!(
                (set.get(lien), set.len(), encode(&set)),
                (kept, plain.len(), encode(&plain))
            );
            let soon = |it: &Held| it.expiry.0 < height * u64::from(it.lien.ledger.0);
            let mut expiring = Vec::from_iter(set.expiring(soon));
            expiring.sort_by_key(|it| it.lien);
            assert!(plain.iter().filter(|it| soon(it)).eq(expiring));
        }
        assert!(set.index.is_some());
        assert!(decode::<ClaimSet>(&encode(&plain)).unwrap().iter().eq(&plain));
    }
}
