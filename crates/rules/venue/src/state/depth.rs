//! The orders that rest in one market, in price-time order.
//!
//! It follows from the accounts' orders, and is rebuilt on loading.

use triomphe::Arc;
use wire::{Price, Side, Size};

use super::account::AccountId;
use super::ladder::Ladder;
use super::level::{Level, Resting};
use super::orders::Order;

/// It has a line of memory to itself, which every core reads and which changes only with the best prices.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(crate) struct Depth {
    /// The bids and the asks. A clone shares each until it is written.
    sides: [Arc<Levels>; 2],
    best: [Option<Price>; 2],
}

#[derive(Clone, Default)]
struct Levels {
    by_rank: Ladder<Level>,
    total: i128,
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

impl Maker {
    /// An account's `order`, if that belongs on the book.
    #[inline]
    pub fn of(account: AccountId, order: &Order) -> Option<Self> {
        let resting =
            Resting { arrival: order.arrival, id: order.id, size: order.terms.size, account };
        Some(Self { side: order.terms.side, price: order.resting_price()?, order: resting })
    }
}

impl Depth {
    pub fn of(mut makers: Vec<Maker>) -> Self {
        makers.sort_unstable_by_key(|it| (rank(it.side, it.price.0), it.order.arrival));
        let mut depth = Self::default();
        makers.iter().for_each(|maker| _ = depth.add(maker));
        depth
    }

    #[inline]
    pub fn best_price(&self, side: Side) -> Option<Price> {
        self.best[side as usize]
    }

    /// The oldest order at the best price.
    #[inline]
    pub fn best(&self, side: Side) -> Option<Maker> {
        first_at(side, self.ladder(side).first()?)
    }

    /// The order that would be met after `maker`, which need not be there any more.
    pub fn after(&self, maker: &Maker) -> Option<Maker> {
        let (side, key) = (maker.side, rank(maker.side, maker.price.0));
        let next = self.behind(maker).next();
        next.or_else(|| first_at(side, self.ladder(side).first_from(key + 1)?))
    }

    /// The orders after `maker` at its price.
    pub fn behind(&self, maker: &Maker) -> impl Iterator<Item = Maker> {
        let orders = self.level(maker.side, maker.price).map(|it| it.after(maker.order.arrival));
        orders.into_iter().flatten().map(|order| Maker { order: *order, ..*maker })
    }

    pub fn levels(&self, side: Side) -> impl Iterator<Item = wire::Level> {
        let levels = self.ladder(side).iter();
        levels.map(move |(key, it)| wire::Level { price: Price(rank(side, key)), size: it.size })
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
        self.change(maker, maker.order.size, |level| level.insert(maker.order))
    }

    /// Makes an order smaller `by` so much, and returns the size at its price.
    #[inline]
    pub fn shrink(&mut self, maker: &Maker, by: Size) -> Size {
        self.change(maker, -by, |level| level.shrink(maker.order.arrival, by))
    }

    /// Warms what finding a level reads. Each of these follows the pointers that the last fetched.
    #[inline]
    pub fn warm_side(&self, side: Side) {
        table::prefetch::<Levels>(&self.sides[side as usize]);
    }

    #[inline]
    pub fn warm_level(&self, side: Side, price: Price) {
        if self.best_price(side) != Some(price) {
            self.ladder(side).warm();
        }
        self.ladder(side).get_near(rank(side, price.0)).inspect(|level| table::prefetch(*level));
    }

    #[inline]
    pub fn warm_queue(&self, side: Side, price: Price) {
        self.ladder(side).get_near(rank(side, price.0)).inspect(|level| level.warm());
    }

    #[inline]
    fn ladder(&self, side: Side) -> &Ladder<Level> {
        &self.sides[side as usize].by_rank
    }

    fn level(&self, side: Side, price: Price) -> Option<&Level> {
        let key = rank(side, price.0);
        self.ladder(side).first_from(key).filter(|it| it.0 == key).map(|it| it.1)
    }

    #[inline]
    fn change(&mut self, maker: &Maker, by: Size, change: impl FnOnce(&mut Level)) -> Size {
        let (levels, mut size) = (Arc::make_mut(&mut self.sides[maker.side as usize]), Size::ZERO);
        levels.total += by.wide();
        levels.by_rank.update(rank(maker.side, maker.price.0), |level| {
            change(level);
            size = level.size;
            size > Size::ZERO
        });
        let best = levels.by_rank.first_key().map(|key| Price(rank(maker.side, key)));
        if self.best[maker.side as usize] != best {
            self.best[maker.side as usize] = best;
        }
        size
    }
}

#[inline]
fn first_at(side: Side, (key, level): (u64, &Level)) -> Option<Maker> {
    Some(Maker { side, price: Price(rank(side, key)), order: *level.first()? })
}
