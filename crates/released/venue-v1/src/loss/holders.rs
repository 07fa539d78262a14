//! Who holds each side of a market, best entry price first.
//!
//! That is the order of profit ratios whatever the mark is, so prices never reorder it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use roaring::RoaringBitmap;
use triomphe::Arc;
use wire::{MICRO, Side, Size};

use crate::account::AccountId;
use crate::collections::Sorted;
use crate::math::{clamp_unsigned, mul_div_floor};
use crate::stake::Position;

/// Entry prices are ranked to this many bits, about 0.1%, so that most fills move nobody.
const RANK_BITS: u32 = 10;

/// The shorts and the longs, each under the side that closes them.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Holders([Ranking; 2]);

/// The accounts of each rank. It is encoded as an ordered list of ranks and accounts.
#[derive(Clone, Default)]
struct Ranking(Sorted<u32, Arc<RoaringBitmap>>);

impl Ranking {
    fn iter(&self) -> impl Iterator<Item = (u32, AccountId)> {
        self.0.iter().flat_map(|(rank, ids)| ids.iter().map(|id| (*rank, AccountId(id))))
    }

    fn add(&mut self, rank: u32, id: AccountId) {
        let ids = match self.0.get_mut(&rank) {
            Some(ids) => ids,
            None => self.0.entry(rank).or_default(),
        };
        Arc::make_mut(ids).insert(id.0);
    }

    fn remove(&mut self, rank: u32, id: AccountId) {
        let Some(ids) = self.0.get_mut(&rank).map(Arc::make_mut) else { return };
        if ids.remove(id.0) && ids.is_empty() {
            self.0.remove(&rank);
        }
    }
}

impl BorshSerialize for Ranking {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter()).serialize(writer)
    }
}

impl BorshDeserialize for Ranking {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut ranking = Self::default();
        Vec::deserialize_reader(reader)?.into_iter().for_each(|(rank, id)| ranking.add(rank, id));
        Ok(ranking)
    }
}

impl Holders {
    /// Those who would close by trading on `side`.
    pub fn closing_on(&self, side: Side) -> impl Iterator<Item = AccountId> {
        self.0[side as usize].iter().map(|(_, id)| id)
    }

    pub fn all(&self) -> impl Iterator<Item = AccountId> {
        self.closing_on(Side::Buy).chain(self.closing_on(Side::Sell))
    }

    /// Ranks `after`, and lists it in place of `before`.
    pub fn update(&mut self, id: AccountId, before: &Position, after: &mut Position) {
        after.rank = rank(after);
        let entry = |it: &Position| (it.size != Size::ZERO).then(|| (it.closing_side(), it.rank));
        if entry(before) == entry(after) {
            return;
        }
        if let Some((side, rank)) = entry(before) {
            self.0[side as usize].remove(rank, id);
        }
        if let Some((side, rank)) = entry(after) {
            self.0[side as usize].add(rank, id);
        }
    }
}

/// The entry price as an exponent and its leading bits, lowest for the best.
fn rank(position: &Position) -> u32 {
    if position.size == Size::ZERO {
        return 0;
    }
    let entry = mul_div_floor(position.cost.0.abs(), MICRO, position.size.wide().abs());
    let entry = clamp_unsigned(entry);
    let shift = entry.max(1).ilog2().saturating_sub(RANK_BITS);
    let coarse = (shift << RANK_BITS) + (entry >> shift) as u32;
    if position.size > Size::ZERO { coarse } else { !coarse }
}
