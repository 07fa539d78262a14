//! Sums over an account's holdings. A maker in hundreds of markets has its margin checked at every
//! order, so its sums are kept up to date until the marks or the markets next change.

use std::ops::{Add, Sub};

use wire::{MarketId, Size};

use super::account::{Book, Holding};
use super::margin::World;
use crate::wide::Wide;

/// Fewer holdings than this are quicker to add up again.
const HOLDINGS_MIN: usize = 8;
/// No sum of terms below this saturates, so taking one away again is exact.
const TERM_MAX: Wide = Wide(1 << 100);

/// They are unrounded, and scaled back only when they are used.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sums {
    pub value: Wide,
    pub notional: Wide,
    pub cost: Wide,
    pub funding: Wide,
    pub maintenance: Wide,
    pub initial: Wide,
    pub with_orders: Wide,
}

/// An account's sums, and the [revision](World::revision) at which they hold.
pub type KeptSums = Option<Box<(u64, Sums)>>;

impl Sums {
    #[inline]
    pub fn combine(self, other: Self, with: impl Fn(Wide, Wide) -> Wide) -> Self {
        Self {
            value: with(self.value, other.value),
            notional: with(self.notional, other.notional),
            cost: with(self.cost, other.cost),
            funding: with(self.funding, other.funding),
            maintenance: with(self.maintenance, other.maintenance),
            initial: with(self.initial, other.initial),
            with_orders: with(self.with_orders, other.with_orders),
        }
    }

    fn plus_exactly(self, term: Self) -> Option<Self> {
        let Self { value, notional, cost, funding, maintenance, initial, with_orders } = term;
        let parts = [value, notional, cost, funding, maintenance, initial, with_orders];
        parts.iter().all(|it| it.abs() < TERM_MAX).then(|| self.combine(term, Wide::add))
    }
}

impl Book {
    /// Changes the holding in `market`, which need not exist before or after.
    pub fn change_holding<T>(
        &mut self,
        world: &World,
        market: MarketId,
        change: impl FnOnce(&mut Holding) -> T,
    ) -> T {
        let (before, result, after) = self.change_unsummed(market, change);
        let term = |holding| world.now().term(holding);
        if let Some(kept) = self.kept_sums(world) {
            self.keep(world, kept.combine(term(&before), Wide::sub).plus_exactly(term(&after)));
        }
        result
    }

    /// Changes the sizes of the bids and the asks in `market`, and says whether they need more margin.
    pub fn change_orders(
        &mut self,
        world: &World,
        market: MarketId,
        change: impl FnOnce([&mut Size; 2]),
    ) -> bool {
        let (before, (), after) =
            self.change_unsummed(market, |it| change([&mut it.bids, &mut it.asks]));
        let [before, after] = [before, after].map(|it| it.exposure());
        if let Some((at, sums)) = self.sums.as_deref_mut()
            && *at == world.revision()
            && before != after
        {
            let [old, new] = [before, after].map(|it| world.now().margin_on(market, it));
            match new < TERM_MAX {
                true => sums.with_orders += new - old,
                false => self.sums = None,
            }
        }
        after > before
    }

    /// Returns the holding before, what `change` gives, and the holding after.
    #[inline]
    fn change_unsummed<T>(
        &mut self,
        market: MarketId,
        change: impl FnOnce(&mut Holding) -> T,
    ) -> (Holding, T, Holding) {
        let holdings = &mut self.holdings;
        let place =
            holdings.binary_search_by_key(&market, |it| it.market).unwrap_or_else(|place| {
                if holdings.len() == holdings.capacity() {
                    holdings.reserve_exact(1 + holdings.len() / 4);
                }
                holdings.insert(place, Holding { market, ..Holding::default() });
                place
            });
        let before = holdings[place];
        let result = change(&mut holdings[place]);
        let after = holdings[place];
        if after.is_empty() {
            holdings.remove(place);
        }
        (before, result, after)
    }

    /// Keeps its sums from now on, if that is worth it. They are about to be needed.
    pub fn keep_sums(&mut self, world: &World) {
        if self.holdings.len() >= HOLDINGS_MIN && self.kept_sums(world).is_none() {
            let mut terms = self.holdings.iter().map(|holding| world.now().term(holding));
            let sums = terms.try_fold(Sums::default(), Sums::plus_exactly);
            self.keep(world, sums);
        }
    }

    fn keep(&mut self, world: &World, sums: Option<Sums>) {
        match sums {
            Some(sums) => **self.sums.get_or_insert_default() = (world.revision(), sums),
            None => self.sums = None,
        }
    }

    /// Its sums at the present marks, if they are kept.
    pub fn kept_sums(&self, world: &World) -> Option<Sums> {
        self.sums.as_deref().filter(|(at, _)| *at == world.revision()).map(|(_, sums)| *sums)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use wire::*;

    use super::{Book, Wide, World};

    #[test]
    fn kept_sums_are_those_that_adding_up_again_gives() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut world, mut book) = (World::new(&fixtures::deployment(1)), Book::default());
        let mut kept = 0;
        for _ in 0..5_000 {
            let market = MarketId(random.random_range(0..40));
            let number = random.random_range(0..1_000_000_000);
            let size = match random.random_range(0..200) {
                0 => Size(i64::MAX),
                1..50 => Size::ZERO,
                _ => Size(number - 500_000_000),
            };
            match random.random_range(0..20) {
                0 => *world.scene.price_mut(Priced::Market { market }) = Price(number as u64),
                1 => world.add_funding(market, Wide(number.into())),
                2 => {
                    let initial_margin = Rate(random.random_range(0..1_000_000));
                    let market = Market { initial_margin, ..Market::standard(market, "M") };
                    world.operate(&Operation::SetMarket { market })
                }
                3 | 4 => {
                    _ = book.change_orders(&world, market, |[_, asks]| *asks = Size(size.0.abs()))
                }
                5..9 => book.keep_sums(&world),
                _ => book.change_holding(&world, market, |it| {
                    (it.size, it.bids, it.cost) = (size, Size(size.0.abs() / 3), Wide(size.wide()))
                }),
            }
            // A copy of the scene is not the present one, so nothing that is kept applies to it.
            assert_eq!(world.now().sums(&book), world.under(&world.scene.clone()).sums(&book));
            kept += usize::from(book.kept_sums(&world).is_some());
        }
        assert!(kept > 2_000, "{kept}");
    }
}
