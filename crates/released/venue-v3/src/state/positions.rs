//! An account's positions.
//!
//! Most work on an account begins by valuing it at new prices, which takes only the sizes and the
//! total cost. Those are kept in the account's row. The rest of each position is kept apart, and
//! is read when that position trades or funding has been charged.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{FinePrice, MarketId, Size, Usd};

use super::collections::{ByMarket, Inline, PerMarket};
use super::listings::Listings;
use super::stake::{Exposure, NetPosition, Position};

/// How many sizes fit in the row.
const IN_ROW: usize = 16;

/// In order of market. It is encoded as a list of positions.
#[derive(Clone, Default)]
pub struct Positions {
    pub sizes: ByMarket<PackedSize, IN_ROW>,
    /// One for each size.
    pub bases: Inline<Basis, 0>,
    pub cost: Usd,
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(2))]
pub struct PackedSize {
    pub size: Size,
    pub market: MarketId,
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub struct Basis {
    pub cost: Usd,
    pub funded_to: FinePrice,
    pub rank: u32,
}

impl PerMarket for PackedSize {
    fn market(&self) -> MarketId {
        self.market
    }

    fn is_empty(&self) -> bool {
        let size = self.size;
        size == Size::ZERO
    }
}

impl Positions {
    pub fn len(&self) -> usize {
        self.sizes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.sizes.is_empty()
    }

    pub fn cost(&self) -> Usd {
        self.cost
    }

    /// Quicker than [`iter`](Self::iter).
    #[inline]
    pub fn nets(&self) -> impl DoubleEndedIterator<Item = NetPosition> {
        self.sizes.iter().map(|&PackedSize { size, market }| NetPosition { market, size })
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Position> {
        (0..self.len()).map(|index| self.at(index))
    }

    #[inline]
    fn at(&self, index: usize) -> Position {
        let PackedSize { size, market } = self.sizes[index];
        let Basis { cost, funded_to, rank } = self.bases[index];
        Position { market, rank, size, cost, funded_to }
    }

    #[inline]
    pub(super) fn net(&self, market: MarketId) -> NetPosition {
        NetPosition { market, size: self.sizes.get(market).map_or(Size::ZERO, |it| it.size) }
    }

    #[inline]
    pub(super) fn get(&self, market: MarketId) -> Position {
        let none = Position { market, ..Position::default() };
        self.sizes.find(market).map_or(none, |index| self.at(index))
    }

    pub(super) fn set(&mut self, Position { market, rank, size, cost, funded_to }: Position) {
        let (basis, is_open) = (Basis { cost, funded_to, rank }, size != Size::ZERO);
        let place = self.sizes.set(PackedSize { size, market });
        self.cost -= place.map_or(Usd::ZERO, |index| self.bases[index].cost);
        self.cost += if is_open { cost } else { Usd::ZERO };
        self.bases.put(place, is_open.then_some(basis));
    }

    /// Their exposure, given the `funding` that they have accrued.
    pub(super) fn exposure(&self, listings: &Listings, funding: Usd) -> Exposure {
        let mut sum = Exposure { unrealised: -self.cost, funding, ..Exposure::default() };
        self.nets().for_each(|it| it.add_to(&mut sum, &listings[it.market]));
        sum
    }

    pub(super) fn accrued_funding(&self, listings: &Listings) -> Usd {
        self.iter().map(|it| it.accrued_funding(&listings[it.market])).sum()
    }
}

impl FromIterator<Position> for Positions {
    fn from_iter<I: IntoIterator<Item = Position>>(all: I) -> Self {
        let all = all.into_iter();
        let bases = Inline::with_capacity(all.size_hint().0);
        let mut positions = Self { bases, ..Self::default() };
        all.for_each(|position| positions.set(position));
        positions
    }
}

impl BorshSerialize for Positions {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.len() as u32).serialize(writer)?;
        self.iter().try_for_each(|position| position.serialize(writer))
    }
}

impl BorshDeserialize for Positions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let all = Vec::<Position>::deserialize_reader(reader)?;
        let gross =
            all.iter().try_fold(0_i128, |sum, it| sum.checked_add(it.cost.0.checked_abs()?));
        gross.ok_or_else(|| io::Error::other("an account's positions cost too much to add up"))?;
        Ok(Self::from_iter(all))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn they_act_as_one_list_in_the_row_and_out_of_it() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut positions, mut map) = (Positions::default(), BTreeMap::new());
        let mut counts = vec![];
        for share_open in [0.05, 0.9, 0.0] {
            for rank in 0..1_000 {
                let market = MarketId(3 * random.random_range(0..50));
                let size =
                    Size(if random.random_bool(share_open) { -1 - i64::from(rank) } else { 0 });
                let (cost, funded_to) = (Usd(7 * size.wide()), FinePrice(rank.into()));
                let position = Position { market, rank, size, cost, funded_to };
                positions.set(position);
                map.insert(market, position);
                map.retain(|_, it| it.size != Size::ZERO);
                assert_eq!((positions.net(market).size, positions.get(market).cost), (size, cost));
                assert_eq!(positions.cost, map.values().map(|it| it.cost).sum());
            }
            let stored = borsh::to_vec(&positions).unwrap();
            assert_eq!(stored, borsh::to_vec(&Vec::from_iter(map.values())).unwrap());
            positions = borsh::from_slice(&stored).unwrap();
            counts.push(positions.len().cmp(&IN_ROW).is_gt());
        }
        assert_eq!((counts, positions.is_empty()), (vec![false, true, false], true));
    }
}
