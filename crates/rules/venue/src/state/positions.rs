//! An account's positions.
//!
//! Most work on an account begins by valuing it at new prices, which takes only the sizes and the
//! total cost. Those are kept in the account's row. The rest of each position is kept apart, and
//! is read when that position trades or funding has been charged.

use std::hint::select_unpredictable;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{FinePrice, MICRO, MarketId, Size, Usd};

use super::by_market::{ByMarket, PerMarket};
use super::collections::Inline;
use super::listings::{Listings, MarketState};
use super::marks::Mark;
#[cfg(test)]
use super::pricing::Pricing;
use super::stake::{Exposure, NetPosition, Position};

/// How many sizes fit in the row.
const IN_ROW: usize = 16;
/// Fetching the rest of this many positions is quicker than finding one of them.
const FETCHED_WHOLE: usize = 6;

/// In order of market. It is encoded as a list of positions.
#[derive(Clone, Default)]
pub(crate) struct Positions {
    sizes: ByMarket<PackedSize, IN_ROW>,
    /// One for each size.
    bases: Inline<Basis, 0>,
    cost: Usd,
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(2))]
struct PackedSize {
    size: Size,
    market: MarketId,
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Basis {
    cost: Usd,
    funded_to: FinePrice,
    rank: u32,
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

    #[inline(always)]
    pub(super) fn net(&self, market: MarketId) -> NetPosition {
        NetPosition { market, size: self.sizes.get(market).map_or(Size::ZERO, |it| it.size) }
    }

    #[inline(always)]
    pub(super) fn get(&self, market: MarketId) -> Position {
        let none = Position { market, ..Position::default() };
        self.sizes.find(market).map_or(none, |index| self.at(index))
    }

    /// Returns the position that it had.
    #[inline(always)]
    pub(super) fn set(&mut self, new: &Position) -> Position {
        let Position { market, rank, size, cost, funded_to } = *new;
        let (basis, is_open) = (Basis { cost, funded_to, rank }, size != Size::ZERO);
        let place = self.sizes.find(market);
        let old = place.map_or(Position { market, ..Position::default() }, |index| self.at(index));
        self.sizes.put(place, PackedSize { size, market });
        self.cost += if is_open { cost } else { Usd::ZERO } - old.cost;
        self.bases.put(place, is_open.then_some(basis));
        old
    }

    /// Their exposure, given the `funding` that they have accrued.
    pub(super) fn exposure(&self, listings: &Listings, funding: Usd) -> Exposure {
        let mut sum = Exposure { unrealised: -self.cost, funding, ..Exposure::default() };
        let mut narrow = NarrowExposure::default();
        let marks = listings.marks();
        for position in self.nets() {
            let mark = marks.get(position.market.index());
            debug_assert!(mark.is_none_or(|it| *it == Mark::of(&listings[position.market])));
            match mark.and_then(|mark| position.narrow_exposure(*mark)) {
                Some(own) => narrow.add(own),
                None => add_wide(&mut sum, position, &listings[position.market]),
            }
        }
        narrow.add_to(&mut sum);
        sum
    }

    pub(super) fn accrued_funding(&self, listings: &Listings) -> Usd {
        self.iter().map(|it| it.accrued_funding(&listings[it.market])).sum()
    }

    #[inline]
    pub(super) fn warm_sizes(&self) {
        self.sizes.warm();
    }

    #[inline]
    pub(super) fn warm_size(&self, market: MarketId) {
        if self.sizes.is_spilled() {
            self.sizes.get(market).inspect(|it| table::prefetch(*it));
        }
    }

    pub(super) fn warm_bases(&self) {
        self.bases.warm();
    }

    /// Warms what setting a position in `market` changes. Opening or closing one moves all that follow it.
    #[inline(always)]
    pub(super) fn warm_change(&self, market: MarketId, closes: bool) {
        if self.len() <= FETCHED_WHOLE {
            return self.bases.warm();
        }
        match self.sizes.find(market) {
            Ok(index) if !closes => self.warm_at(index),
            Ok(index) | Err(index) => table::prefetch(&self.bases[index..]),
        }
    }

    #[inline(always)]
    pub(super) fn warm_in(&self, market: MarketId) {
        if self.len() <= FETCHED_WHOLE {
            self.bases.warm();
        } else if let Ok(index) = self.sizes.find(market) {
            self.warm_at(index);
        }
    }

    #[inline(always)]
    fn warm_at(&self, index: usize) {
        table::prefetch(&self.sizes[index]);
        table::prefetch(&self.bases[index]);
    }
}

/// What [`NetPosition::add_to`] adds, in 64 bits. Each part of one position is under 2⁴⁵, and an
/// account has at most 2¹⁶ positions, so no sum can overflow.
#[derive(Clone, Copy, Default)]
pub(crate) struct NarrowExposure {
    value: i64,
    notional: u64,
    pub maintenance: u64,
    initial: u64,
}

impl NetPosition {
    /// There is none if the mark is in doubt, or the position is worth over $9 million.
    #[inline(always)]
    pub fn narrow_exposure(&self, mark: Mark) -> Option<NarrowExposure> {
        const UNIT: u64 = MICRO as u64;
        let product =
            self.size.0.unsigned_abs().checked_mul(mark.price).filter(|it| it.cast_signed() > 0)?;
        // Nothing below can overflow, since the notional is under 2⁴⁴ and a margin under 2²⁰.
        let scale_ceil = |product: u64| product.wrapping_add(UNIT - 1) / UNIT;
        let notional = scale_ceil(product);
        let share = |rate: u32| scale_ceil(notional.wrapping_mul(rate.into()));
        let value = select_unpredictable(self.size.0 < 0, notional.wrapping_neg(), product / UNIT);
        Some(NarrowExposure {
            value: value.cast_signed(),
            notional,
            maintenance: share(mark.maintenance),
            initial: share(mark.initial),
        })
    }
}

impl NarrowExposure {
    #[inline(always)]
    fn add(&mut self, other: Self) {
        self.value = self.value.wrapping_add(other.value);
        self.notional = self.notional.wrapping_add(other.notional);
        self.maintenance = self.maintenance.wrapping_add(other.maintenance);
        self.initial = self.initial.wrapping_add(other.initial);
    }

    #[inline(always)]
    fn add_to(self, sum: &mut Exposure) {
        sum.unrealised += Usd(self.value.into());
        sum.notional += Usd(self.notional.into());
        sum.maintenance += Usd(self.maintenance.into());
        sum.initial += Usd(self.initial.into());
    }
}

#[cold]
#[inline(never)]
fn add_wide(sum: &mut Exposure, position: NetPosition, market: &MarketState) {
    position.add_to(sum, market);
}

impl FromIterator<Position> for Positions {
    fn from_iter<I: IntoIterator<Item = Position>>(all: I) -> Self {
        let all = all.into_iter();
        let bases = Inline::with_capacity(all.size_hint().0);
        let mut positions = Self { bases, ..Self::default() };
        all.for_each(|position| _ = positions.set(&position));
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
    fn their_exposure_is_the_same_in_64_bits_on_both_sides_of_each_edge() {
        let mut listings = Listings::new(&[wire::Market::standard(MarketId(0), "M")], &[]);
        let mut widths = std::collections::BTreeSet::new();
        for mark in [1, 999_999, 1_000_001, 97_531_000, wire::Price::MAX.0] {
            listings.markets[0].pricing = Pricing::sure(wire::Price(mark));
            listings.epoch += 1;
            listings.copy_marks();
            let edge = (u64::MAX / 2 / mark).min(Size::MAX.0 as u64) as i64;
            for size in [1, 333_333, edge - 1, edge, edge + 1].into_iter().flat_map(|it| [it, -it])
            {
                let position = Position { size: Size(size), cost: Usd(7), ..Position::default() };
                let market = &listings.markets[0];
                widths.insert(position.net().narrow_exposure(Mark::of(market)).is_some());
                let exposure = Positions::from_iter([position]).exposure(&listings, Usd::ZERO);
                assert_eq!(exposure, position.exposure(market));
            }
        }
        assert_eq!(widths.len(), 2);
    }

    #[test]
    fn they_act_as_one_list_in_the_row_and_out_of_it() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut positions, mut map) = (Positions::default(), BTreeMap::new());
        let mut counts = vec![];
        for share_open in [0.05, 0.9, 0.0] {
            for rank in 0..1_000 {
                let market = MarketId(13 * random.random_range(0..50));
                let size =
                    Size(if random.random_bool(share_open) { -1 - i64::from(rank) } else { 0 });
                let (cost, funded_to) = (Usd(7 * size.wide()), FinePrice(rank.into()));
                let position = Position { market, rank, size, cost, funded_to };
                positions.set(&position);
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
