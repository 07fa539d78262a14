//! Who holds each side of a market, best entry price first.
//!
//! That is the order of profit ratios whatever the mark is, so prices never reorder it. Every other fill
//! moves a holder, and the order is seldom read.
//!
//! It follows from the positions, and is rebuilt on loading.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{MICRO, Side, Size, Stamp};

use super::account::AccountId;
use super::stake::Position;
use super::toggles::Toggles;
use crate::math::{clamp_unsigned, mul_div_floor};

/// Entry prices are ranked to this many bits, about 0.1%, so that most fills move nobody.
const RANK_BITS: u32 = 10;

/// The shorts and the longs, each under the side that closes them.
#[derive(Clone, Default)]
pub struct Holders(pub [Ranking; 2]);

#[derive(Clone, Default)]
pub struct Ranking {
    pub places: Toggles,
    pub count: u64,
}

/// Some of the places on each side.
#[derive(Clone, Default)]
pub struct Unsorted(pub [Vec<u64>; 2]);

/// A holder's place in the order of one side.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub rank: u32,
    pub account: AccountId,
}

/// How far deleveraging in a market has got through the holders of each side. Ranking them afresh for each position
/// would take longer than closing it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Payers {
    /// When the ranking began, if that was at the mark. It then lasts a `pace`, and otherwise a sweep.
    pub at_mark: Option<Stamp>,
    /// Under the side that closes them.
    pub sides: [Turns; 2],
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Turns {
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

    #[inline]
    fn number(self) -> u64 {
        u64::from(self.rank) << 32 | u64::from(self.account.0)
    }
}

impl Ranking {
    #[inline]
    fn note(&mut self, place: Place) {
        self.places.toggle(place.number());
    }

    fn places_from(&mut self, from: Place) -> impl Iterator<Item = Place> {
        let place =
            |number| Place { rank: (number >> 32) as u32, account: AccountId(number as u32) };
        self.places.from(from.number()).map(place)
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
        self.0.iter().for_each(|side| side.places.warm());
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
    ) -> io::Result<Vec<Unsorted>> {
        let mut markets = vec![Unsorted::default(); markets];
        for (account, position) in all {
            table::require(position.market.index() < markets.len(), "a position is in no market")?;
            let ranking =
                &mut markets[position.market.index()].0[position.net().closing_side() as usize];
            ranking.push(Place { rank: position.rank, account }.number());
        }
        Ok(markets)
    }

    /// Joins what [`of`](Self::of) found in one market, for consecutive ranges of accounts.
    pub fn join<'a>(shares: impl Iterator<Item = &'a Unsorted> + Clone) -> Self {
        Self([0, 1].map(|side| {
            let all = Vec::from_iter(shares.clone().flat_map(|share| &share.0[side]).copied());
            Ranking { count: all.len() as u64, places: Toggles::of(all) }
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
pub fn entry_rank(position: &Position) -> u32 {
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
        for moves in [1, 2, 511, 512, 10_240] {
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
