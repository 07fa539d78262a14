//! The orders that rest in one market, in price-time order.
//!
//! It is rebuilt on loading, from the accounts' orders and the ids of those that are set aside.

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use triomphe::Arc;
use wire::{NewOrder, Price, Side, Size};

use super::account::AccountId;
use super::ladder::{KEY_MAX, Ladder};
use super::level::{End, Level, Resting};
use super::orders::Order;
use super::set_aside::SetAside;

/// It has a line of memory to itself, which every core reads and which changes only with the best prices.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
pub(crate) struct Depth {
    /// The bids and the asks. A clone shares each until it is written.
    #[borsh(skip)]
    sides: [Arc<Levels>; 2],
    #[borsh(skip)]
    best: [Option<NonZeroU64>; 2],
    set_aside: SetAside,
}

const _: () = assert!(size_of::<Depth>() == 64);

#[derive(Clone, Default)]
#[repr(C)]
struct Levels {
    total: i128,
    by_rank: Ladder<Level>,
}

/// An order on the book, and where it rests.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Maker {
    pub side: Side,
    pub price: Price,
    pub order: Resting,
}

/// Puts the best price first on either side. It is its own inverse.
#[inline]
pub(crate) fn rank(side: Side, price: u64) -> u64 {
    match side {
        Side::Buy => !price,
        Side::Sell => price,
    }
}

/// The same within a ladder's keys, for a price that is no more than [`Price::MAX`].
#[inline(always)]
fn key(side: Side, price: u64) -> u64 {
    const { assert!(Price::MAX.0 < KEY_MAX) };
    rank(side, price) & KEY_MAX
}

impl Maker {
    /// An account's `order`, if that belongs on the book.
    #[inline]
    pub fn of(account: AccountId, order: &Order) -> Option<Self> {
        let NewOrder { side, size, reduce_only, .. } = order.terms;
        let resting = Resting { arrival: order.arrival, id: order.id, size, account, reduce_only };
        Some(Self { side, price: order.resting_price()?, order: resting })
    }
}

impl Depth {
    /// Lists `makers` in place of what it had, but for those that are set aside.
    pub fn index(&mut self, mut makers: Vec<Maker>) {
        makers.retain(|it| !self.set_aside.contains(it.order.id));
        makers.sort_unstable_by_key(|it| (rank(it.side, it.price.0), it.order.arrival));
        (self.sides, self.best) = Default::default();
        makers.iter().for_each(|maker| _ = self.add(maker));
    }

    /// Takes over the levels of `all`, which has set nothing aside, without the orders that this has.
    pub fn adopt_levels(&mut self, all: Self) {
        if self.set_aside.is_empty() {
            (self.sides, self.best) = (all.sides, all.best);
            return;
        }
        let mut makers = vec![];
        for side in [Side::Buy, Side::Sell] {
            for (at, level) in all.ladder(side).iter() {
                let price = Price(key(side, at));
                makers.extend(level.iter().map(|order| Maker { side, price, order: *order }));
            }
        }
        self.index(makers);
    }

    #[inline]
    pub fn best_price(&self, side: Side) -> Option<Price> {
        self.best[side as usize].map(|it| Price(it.get()))
    }

    /// The oldest order at the best price.
    #[inline(always)]
    pub fn best(&self, side: Side) -> Option<Maker> {
        first_at(side, self.ladder(side).first()?)
    }

    /// The order that would be met after `maker`, which need not be there any more.
    pub fn after(&self, maker: &Maker) -> Option<Maker> {
        self.first_from(maker.side, maker.price, maker.order.arrival + 1)
    }

    /// The first order at `price` that came at `arrival` or later, or else the first at a worse price.
    #[inline]
    pub fn first_from(&self, side: Side, price: Price, arrival: u64) -> Option<Maker> {
        let next = self.level(side, price).and_then(|it| it.from(arrival).next());
        let next = next.map(|order| Maker { side, price, order: *order });
        next.or_else(|| first_at(side, self.ladder(side).first_from(key(side, price.0) + 1)?))
    }

    /// `first`, which must be on the book, and the orders after it at its price.
    pub fn queue_from(&self, first: &Maker) -> impl Iterator<Item = &Resting> {
        self.level(first.side, first.price).expect("it rests here").from(first.order.arrival)
    }

    pub fn levels(&self, side: Side) -> impl Iterator<Item = wire::Level> {
        let levels = self.ladder(side).iter();
        levels.map(move |(at, it)| wire::Level { price: Price(key(side, at)), size: it.size })
    }

    /// Whether more than `most` rests at `price`.
    #[inline]
    pub fn has_more_than(&self, side: Side, price: Price, most: Size) -> bool {
        self.sides[side as usize].total > most.wide()
            && self.level(side, price).is_some_and(|level| level.size > most)
    }

    /// Puts an order in its place, and returns the size at its price.
    #[inline]
    pub fn add(&mut self, maker: &Maker) -> Size {
        self.change(
            maker,
            #[inline(always)]
            |level| level.insert(maker.order),
        )
    }

    /// Makes an order smaller `by` so much, and returns the size at its price, unless it was set aside.
    #[inline]
    pub fn shrink(&mut self, maker: &Maker, by: Size) -> Option<Size> {
        if !self.set_aside.contains(maker.order.id) {
            return Some(self.change(
                maker,
                #[inline(always)]
                |level| level.shrink(maker.order.arrival, by),
            ));
        }
        if by == maker.order.size {
            self.set_aside.remove(maker.order.id);
        }
        None
    }

    /// Takes orders out of a level, from `first` on, as long as each `goes`. Returns the size that is left.
    pub fn set_aside(&mut self, first: &Maker, mut goes: impl FnMut(&Resting) -> bool) -> Size {
        let mut ids = vec![];
        let size = self.change(first, |level| {
            level.remove_from(first.order.arrival, |it| goes(it).then(|| ids.push(it.id)).is_some())
        });
        self.set_aside.add(&ids);
        size
    }

    /// Warms what finding a level reads. Each of these follows the pointers that the last fetched.
    #[inline]
    pub fn warm_side(&self, side: Side) {
        table::prefetch(&self.sides[side as usize].total);
        self.ladder(side).warm_root();
    }

    #[inline]
    pub fn warm_prices(&self, side: Side, price: Price) {
        self.ladder(side).warm_keys(key(side, price.0));
    }

    #[inline]
    pub fn warm_level(&self, side: Side, price: Price) {
        self.ladder(side).warm_value(key(side, price.0));
    }

    #[inline(always)]
    pub fn warm_queue(&self, side: Side, price: Price, end: End) {
        self.level(side, price).inspect(|level| level.warm(end));
    }

    /// One of four stages of warming the first orders on a side.
    #[inline]
    pub fn warm_best(&self, stage: usize, side: Side) {
        let levels = || self.ladder(side).iter().take(2);
        match stage {
            0 => self.warm_side(side),
            1 => self.ladder(side).warm_first_key(),
            2 => levels().for_each(|(_, level)| table::prefetch(level)),
            _ => levels().filter_map(|(_, level)| level.first()).for_each(table::prefetch),
        }
    }

    /// The orders on a side, in turn.
    #[inline]
    pub fn nearest(&self, side: Side) -> impl Iterator<Item = (Price, &Resting)> {
        let mut levels = self.ladder(side).iter();
        let (mut current, mut next_run, mut orders) = (None::<(u64, &Level)>, 0, &[][..]);
        std::iter::from_fn(move || {
            while orders.is_empty() {
                match current.and_then(|it| it.1.orders_of_run(next_run)) {
                    Some(run) => (orders, next_run) = (run, next_run + 1),
                    None => (current, next_run) = (Some(levels.next()?), 0),
                }
            }
            Some((Price(key(side, current?.0)), orders.split_off_first()?))
        })
    }

    #[inline]
    fn ladder(&self, side: Side) -> &Ladder<Level> {
        &self.sides[side as usize].by_rank
    }

    #[inline(always)]
    fn level(&self, side: Side, price: Price) -> Option<&Level> {
        self.ladder(side).get(key(side, price.0))
    }

    #[inline(always)]
    fn change(&mut self, maker: &Maker, change: impl FnOnce(&mut Level)) -> Size {
        let (levels, mut size) = (Arc::make_mut(&mut self.sides[maker.side as usize]), Size::ZERO);
        levels.by_rank.update(
            key(maker.side, maker.price.0),
            #[inline(always)]
            |level| {
                let before = level.size;
                change(level);
                size = level.size;
                levels.total += (size - before).wide();
                size > Size::ZERO
            },
        );
        let best = levels.by_rank.first_key().and_then(|at| NonZeroU64::new(key(maker.side, at)));
        if self.best[maker.side as usize] != best {
            self.best[maker.side as usize] = best;
        }
        size
    }
}

#[inline]
fn first_at(side: Side, (at, level): (u64, &Level)) -> Option<Maker> {
    Some(Maker { side, price: Price(key(side, at)), order: *level.first()? })
}
