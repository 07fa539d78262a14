//! Who holds each side of a market, best entry price first.
//!
//! That is the order of profit ratios whatever the mark is, so prices never reorder it.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{MICRO, Side, Size};

use crate::account::AccountId;
use crate::collections::Sorted;
use crate::math::{clamp_unsigned, mul_div_floor};
use crate::stake::Position;

/// Entry prices are ranked to this many bits, about 0.1%, so that most fills move nobody.
const RANK_BITS: u32 = 10;

/// The shorts and the longs, each under the side that closes them.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Holders([Sorted<(u32, AccountId)>; 2]);

impl Holders {
    /// Those who would close by trading on `side`.
    pub fn closing_on(&self, side: Side) -> impl Iterator<Item = AccountId> {
        self.0[side as usize].keys().map(|(_, id)| *id)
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
            self.0[side as usize].remove(&(rank, id));
        }
        if let Some((side, rank)) = entry(after) {
            self.0[side as usize].add((rank, id));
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
