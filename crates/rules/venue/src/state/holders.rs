//! Who holds each side of a market, best entry price first.
//!
//! That is the order of profit ratios whatever the mark is, so prices never reorder it. Every other fill
//! moves a holder, and the order is seldom read. So moves are noted, and made a batch at a time.
//!
//! It follows from the positions, and is rebuilt on loading.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use roaring::RoaringBitmap;
use triomphe::Arc;
use wire::{MICRO, Side, Size, Stamp};

use super::account::AccountId;
use super::collections::Sorted;
use super::stake::Position;
use crate::math::{clamp_unsigned, mul_div_floor};

/// Entry prices are ranked to this many bits, about 0.1%, so that most fills move nobody.
const RANK_BITS: u32 = 10;
/// Enough moves for many to share a rank, and few enough to make in some tens of microseconds.
const BATCH: usize = 512;

/// The shorts and the longs, each under the side that closes them.
#[derive(Clone, Default)]
pub(crate) struct Holders([Ranking; 2]);

#[derive(Clone, Default)]
struct Ranking {
    /// The accounts of each rank, but for `moves`.
    ranks: Sorted<u32, Arc<RoaringBitmap>>,
    /// Each is the taking of a place, or the leaving of one that was taken.
    moves: Vec<Place>,
    count: u64,
}

/// A holder's place in the order of one side.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    rank: u32,
    pub account: AccountId,
}

/// How far deleveraging in a market has got through the holders of each side. Ranking them afresh for each position
/// would take longer than closing it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payers {
    /// When the ranking began, if that was at the mark. It then lasts a `pace`, and otherwise a sweep.
    pub at_mark: Option<Stamp>,
    /// Under the side that closes them.
    pub sides: [Turns; 2],
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Turns {
    /// Whether every holder has had a turn.
    pub are_repeating: bool,
    /// Where those that are not ranked begin.
    pub unranked: Place,
    /// The next to pay is last.
    pub ranked: Vec<AccountId>,
}

impl Place {
    pub fn next(self) -> Self {
        Self { account: AccountId(self.account.0 + 1), ..self }
    }
}

impl Ranking {
    fn note(&mut self, place: Place) {
        self.moves.push(place);
        if self.moves.len() == BATCH {
            self.make_moves();
        }
    }

    fn make_moves(&mut self) {
        self.moves.sort_unstable_by_key(|it| u64::from(it.rank) << 32 | u64::from(it.account.0));
        for moves in self.moves.chunk_by(|one, other| one.rank == other.rank) {
            let rank = moves[0].rank;
            let ids = Arc::make_mut(match self.ranks.get_mut(&rank) {
                Some(ids) => ids,
                None => self.ranks.entry(rank).or_default(),
            });
            for same in moves.chunk_by(Place::eq).filter(|same| same.len() % 2 == 1) {
                if !ids.insert(same[0].account.0) {
                    ids.remove(same[0].account.0);
                }
            }
            if ids.is_empty() {
                self.ranks.remove(&rank);
            }
        }
        self.moves.clear();
    }

    fn places_from(&mut self, from: Place) -> impl Iterator<Item = Place> {
        self.make_moves();
        self.ranks.range(from.rank..).flat_map(move |(&rank, ids)| {
            let first = if rank == from.rank { from.account.0 } else { 0 };
            ids.range(first..).map(move |id| Place { rank, account: AccountId(id) })
        })
    }
}

impl Holders {
    /// Those who would close by trading on `side`, starting at `from`.
    pub fn closing_from(&mut self, side: Side, from: Place) -> impl Iterator<Item = Place> {
        self.0[side as usize].places_from(from)
    }

    /// Warms where the next moves are noted.
    #[inline]
    pub fn warm(&self) {
        self.0.iter().filter_map(|side| side.moves.last()).for_each(table::prefetch);
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|side| side.count).sum()
    }

    pub fn all(&mut self) -> impl Iterator<Item = AccountId> {
        self.0.iter_mut().flat_map(|side| side.places_from(Place::default())).map(|it| it.account)
    }

    /// The holders of each of so many markets, given every position, ranked already.
    pub fn of(
        markets: usize,
        all: impl Iterator<Item = (AccountId, Position)>,
    ) -> io::Result<Vec<Self>> {
        let mut markets = vec![Self::default(); markets];
        for (account, position) in all {
            table::require(position.market.index() < markets.len(), "a position is in no market")?;
            let ranking =
                &mut markets[position.market.index()].0[position.net().closing_side() as usize];
            ranking.moves.push(Place { rank: position.rank, account });
        }
        Ok(markets)
    }

    /// Joins what [`of`](Self::of) found in one market, for consecutive ranges of accounts.
    pub fn join<'a>(shares: impl Iterator<Item = &'a Self> + Clone) -> Self {
        Self([0, 1].map(|side| {
            let mut ranks = BTreeMap::<u32, RoaringBitmap>::new();
            for place in shares.clone().flat_map(|share| &share.0[side].moves) {
                ranks.entry(place.rank).or_default().insert(place.account.0);
            }
            let count = ranks.values().map(RoaringBitmap::len).sum();
            let ranks = ranks.into_iter().map(|(rank, ids)| (rank, Arc::new(ids))).collect();
            Ranking { ranks, moves: vec![], count }
        }))
    }

    fn add(&mut self, account: AccountId, position: &Position) {
        let ranking = &mut self.0[position.net().closing_side() as usize];
        ranking.count += 1;
        ranking.note(Place { rank: position.rank, account });
    }

    fn remove(&mut self, account: AccountId, position: &Position) {
        let ranking = &mut self.0[position.net().closing_side() as usize];
        ranking.count -= 1;
        ranking.note(Place { rank: position.rank, account });
    }

    /// Lists `after`, which is ranked already, in place of `before`.
    #[inline]
    pub fn replace(&mut self, id: AccountId, before: &Position, after: &Position) {
        if (before.size.0.signum(), before.rank) == (after.size.0.signum(), after.rank) {
            return;
        }
        if before.size != Size::ZERO {
            self.remove(id, before);
        }
        if after.size != Size::ZERO {
            self.add(id, after);
        }
    }
}

/// The entry price as an exponent and its leading bits, lowest for the best.
pub(crate) fn entry_rank(position: &Position) -> u32 {
    if position.size == Size::ZERO {
        return 0;
    }
    let entry = mul_div_floor(position.cost.0.abs(), MICRO, position.size.wide().abs());
    let entry = clamp_unsigned(entry);
    let shift = entry.max(1).ilog2().saturating_sub(RANK_BITS);
    let coarse = (shift << RANK_BITS) + (entry >> shift) as u32;
    if position.size > Size::ZERO { coarse } else { !coarse }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use wire::Usd;

    use super::*;

    #[test]
    fn holders_come_best_entry_first_however_many_moves_are_waiting() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut holders, mut positions) = (Holders::default(), [Position::default(); 40]);
        for moves in [1, 2, BATCH - 1, BATCH, 20 * BATCH] {
            for _ in 0..moves {
                let id = random.random_range(0..positions.len());
                let (size, entry) = (random.random_range(-1..=1), random.random_range(99..102));
                let (size, cost) = (Size::whole(size), Usd::whole(i128::from(size) * entry));
                let mut after = Position { size, cost, ..Position::default() };
                after.rank = entry_rank(&after);
                holders.replace(AccountId(id as u32), &positions[id], &after);
                positions[id] = after;
            }
            let mut open =
                Vec::from_iter((0..).zip(positions).filter(|it| it.1.size != Size::ZERO));
            open.sort_by_key(|(_, it)| (it.net().closing_side() as usize, it.cost));
            assert_eq!(holders.count(), open.len() as u64);
            assert!(holders.all().eq(open.iter().map(|(id, _)| AccountId(*id))));
        }
    }
}
