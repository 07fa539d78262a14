//! What each owner has locked since its asset's last report. See `collateral/unreported.rs`.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use triomphe::Arc;
use wire::{Amount, AssetId, Key, Stamp};

use super::collections::{Inline, Sorted};

/// In a crash, about a thousand owners lock one asset between two reports.
const FILTER_WORDS: usize = 256;

/// Only an asset with such locks has an entry.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unreported(Sorted<AssetId, Owners>);

/// It is encoded as its `locks`.
#[derive(Clone)]
struct Owners {
    locks: Sorted<Key, Locks>,
    /// A bit that each of them has set. Every breach asks about its account, and this spares most the tree.
    filter: Arc<[u64; FILTER_WORDS]>,
}

/// Each keeps its own stamp, so that an owner cannot put off its payment by locking more.
type Locks = Inline<(Stamp, Amount), 1>;

impl Unreported {
    pub fn assets(&self) -> impl Iterator<Item = AssetId> {
        self.0.keys().copied()
    }

    #[inline]
    pub fn units(&self, asset: AssetId, owner: &Key) -> Amount {
        let locks = self.0.get(&asset).and_then(|it| it.get(owner)).unwrap_or_default();
        Amount(locks.iter().fold(0, |sum, (_, units)| sum.saturating_add(units.0)))
    }

    pub fn add(&mut self, asset: AssetId, owner: Key, at: Stamp, amount: Amount) {
        let owners = self.0.entry(asset).or_insert_with(|| Owners::of(Sorted::default()));
        let (word, bit) = filter_bit(&owner);
        Arc::make_mut(&mut owners.filter)[word] |= bit;
        let Some(mut locks) = owners.locks.insert(owner, Locks::of(&[(at, amount)])) else {
            return;
        };
        match locks.last_mut() {
            Some((last, units)) if *last == at => units.0 = units.0.saturating_add(amount.0),
            _ => locks.insert(locks.len(), (at, amount)),
        }
        owners.locks.insert(owner, locks);
    }

    /// Forgets the locks that a majority of the reporters had spoken after, by `heard`.
    pub fn vouch(&mut self, asset: AssetId, heard: Stamp) {
        let later = |(owner, locks): (&Key, &Locks)| {
            let later = &locks[locks.partition_point(|(at, _)| *at <= heard)..];
            (!later.is_empty()).then(|| (*owner, Locks::of(later)))
        };
        let owners = self.0.get(&asset).into_iter().flat_map(|it| it.locks.iter());
        let left: Sorted<_, _> = owners.filter_map(later).collect();
        match left.is_empty() {
            true => self.forget(asset),
            false => _ = self.0.insert(asset, Owners::of(left)),
        }
    }

    pub fn forget(&mut self, asset: AssetId) {
        self.0.remove(&asset);
    }
}

impl Owners {
    fn of(locks: Sorted<Key, Locks>) -> Self {
        let mut filter = [0; FILTER_WORDS];
        locks.keys().map(filter_bit).for_each(|(word, bit)| filter[word] |= bit);
        Self { locks, filter: Arc::new(filter) }
    }

    #[inline]
    fn get(&self, owner: &Key) -> Option<&[(Stamp, Amount)]> {
        let (word, bit) = filter_bit(owner);
        if self.filter[word] & bit == 0 { None } else { self.locks.get(owner).map(|it| &**it) }
    }
}

/// Keys that share a bit cost only a search of the tree, so the hash need not be secret.
#[inline]
fn filter_bit(owner: &Key) -> (usize, u64) {
    let pairs = owner.0.as_chunks().0.iter();
    let hash = usize::from(pairs.fold(0, |hash, pair| hash ^ u16::from_le_bytes(*pair)));
    (hash / 64 % FILTER_WORDS, 1 << (hash % 64))
}

impl BorshSerialize for Owners {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.locks.serialize(writer)
    }
}

impl BorshDeserialize for Owners {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Sorted::deserialize_reader(reader).map(Self::of)
    }
}

#[test]
fn every_owner_is_found_after_a_report_and_after_loading() {
    let (mut unreported, asset) = (Unreported::default(), AssetId(1));
    let owners =
        Vec::from_iter((0..3_000_u32).map(|it| Key(wire::Hash::of(&[&it.to_le_bytes()]).0)));
    for (at, every) in [(1, 1), (2, 2), (2, 2), (3, 3)] {
        owners
            .iter()
            .step_by(every)
            .for_each(|it| unreported.add(asset, *it, Stamp(at), Amount(at)));
    }
    for heard in [0, 1, 2, 3] {
        unreported.vouch(asset, Stamp(heard));
        let loaded: Unreported = wire::decode(&wire::encode(&unreported)).unwrap();
        for (owner, number) in owners.iter().zip(0..) {
            let locks = (heard + 1..=3).filter(|at| number % at == 0);
            let units = Amount(locks.map(|at| if at == 2 { 4 } else { at }).sum());
            assert_eq!([&unreported, &loaded].map(|it| it.units(asset, owner)), [units; 2]);
        }
    }
    assert_eq!(unreported.assets().count(), 0);
}
