//! Sums over an account's holdings. A maker in hundreds of markets has its margin checked at every
//! order, so its sums are kept up to date until the marks or the markets next change.

use std::ops::{Add, Sub};

use wire::MarketId;

use super::account::{Book, Holding};
use super::margin::World;
use crate::wide::Wide;

/// Fewer holdings than this are quicker to add up again.
const HOLDINGS_MIN: usize = 20;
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
        let place =
            self.holdings.binary_search_by_key(&market, |it| it.market).unwrap_or_else(|place| {
                self.holdings.reserve_exact(1);
                self.holdings.insert(place, Holding { market, ..Holding::default() });
                place
            });
        let before = self.holdings[place];
        let result = change(&mut self.holdings[place]);
        let after = self.holdings[place];
        if after.is_empty() {
            self.holdings.remove(place);
        }
        let term = |holding| world.now().term(holding);
        let sums = match self.kept_sums(world) {
            Some(kept) => kept.combine(term(&before), Wide::sub).plus_exactly(term(&after)),
            None if self.holdings.len() < HOLDINGS_MIN => None,
            None => self.holdings.iter().map(term).try_fold(Sums::default(), Sums::plus_exactly),
        };
        match sums {
            Some(sums) => **self.sums.get_or_insert_default() = (world.revision(), sums),
            None => self.sums = None,
        }
        result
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
            match random.random_range(0..12) {
                0 => *world.scene.price_mut(Priced::Market { market }) = Price(number as u64),
                1 => world.add_funding(market, Wide(number.into())),
                2 => {
                    let initial_margin = Rate(random.random_range(0..1_000_000));
                    let market = Market { initial_margin, ..Market::standard(market, "M") };
                    world.operate(&Operation::SetMarket { market })
                }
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
