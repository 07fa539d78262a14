//! The books against a matcher that is one list and a linear search.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::desk::*;

const TRADERS: [char; 4] = ['A', 'B', 'C', 'D'];

#[derive(Clone, Copy)]
struct Resting {
    owner: usize,
    name: ClientOrderId,
    side: Side,
    price: Price,
    size: Size,
    filled: Size,
    reduce_only: bool,
    post_only: bool,
}

#[derive(Default)]
struct Naive {
    /// Oldest first.
    orders: Vec<Resting>,
    positions: [Size; TRADERS.len()],
    /// The maker, size and price of each trade in this block.
    trades: Vec<(Key, Size, Price)>,
}

impl Naive {
    fn reducible(&self, order: &Resting) -> Size {
        let all = (-order.side.signed(self.positions[order.owner])).max(Size::ZERO);
        if order.reduce_only { all.min(order.size) } else { order.size }
    }

    fn best_against(&self, taker: &Resting, among: impl Fn(&Resting) -> bool) -> Option<usize> {
        let cost = |price: Price| taker.side.signed(Size(price.0 as i64));
        let crossing = |it: &Resting| {
            among(it) && it.side != taker.side && cost(it.price) <= cost(taker.price)
        };
        let indices = (0..self.orders.len()).filter(|index| crossing(&self.orders[*index]));
        indices.min_by_key(|index| cost(self.orders[*index].price))
    }

    /// Removes the other accounts' orders that cannot fill, and says whether one that can is met.
    fn meets_another(&mut self, order: &Resting) -> bool {
        while let Some(index) = self.best_against(order, |maker| maker.owner != order.owner) {
            if self.reducible(&self.orders[index]) > Size::ZERO {
                return true;
            }
            self.orders.remove(index);
        }
        false
    }

    fn is_refused(&mut self, order: &Resting, rests: bool) -> bool {
        self.reducible(order) == Size::ZERO
            || order.post_only && self.meets_another(order)
            || !rests && !self.meets_another(order)
    }

    fn place(&mut self, mut taker: Resting, rests: bool) {
        if self.is_refused(&taker, rests) {
            return;
        }
        taker.size = self.reducible(&taker);
        while let Some(index) =
            self.best_against(&taker, |_| true).filter(|_| taker.size > Size::ZERO)
        {
            let maker = self.orders[index];
            let size = self.reducible(&maker).min(taker.size);
            if maker.owner == taker.owner || size == Size::ZERO {
                self.orders.remove(index);
                continue;
            }
            self.trades.push((key(TRADERS[maker.owner]), size, maker.price));
            taker.size -= size;
            taker.filled += size;
            self.orders[index].filled += size;
            self.orders[index].size -= size;
            self.orders.retain(|order| order.size > Size::ZERO);
            for Resting { owner, side, .. } in [taker, maker] {
                let held = self.positions[owner].0.signum();
                self.positions[owner] += side.signed(size);
                if self.positions[owner].0.signum() != held {
                    self.orders.retain(|order| order.owner != owner || !order.reduce_only);
                }
            }
        }
        self.orders.extend((rests && taker.size > Size::ZERO).then_some(taker));
    }

    fn amend(&mut self, index: usize, price: Price, size: Size) {
        let old = self.orders[index];
        let size = if size <= old.size { size } else { old.size.max(size - old.filled) };
        let new = Resting { price, size, ..old };
        if price == old.price && size <= old.size {
            self.orders[index] = new;
        } else if !self.is_refused(&new, true) {
            self.orders.retain(|order| order.name != old.name);
            self.place(new, true);
        }
    }

    /// Draws an instruction, follows it, and returns it.
    fn step(&mut self, random: &mut ChaCha8Rng) -> (Key, Action) {
        let price = Price(Price::whole(100).0 - 40_000 + 10_000 * random.random_range(0..9));
        let size = Size::whole(random.random_range(1..12));
        let chosen = (!self.orders.is_empty()).then(|| random.random_range(0..self.orders.len()));
        let mut owner = chosen.map_or(0, |index| self.orders[index].owner);
        let instruction = match (random.random_range(0..100), chosen) {
            (0, _) => {
                self.orders.retain(|order| order.owner != owner);
                Instruction::CancelAll { market: Some(BTC) }
            }
            (1..10, Some(index)) => {
                Instruction::Cancel { order: OrderRef::ClientId(self.orders.remove(index).name) }
            }
            (10..25, Some(index)) => {
                let old = self.orders[index];
                let price = if random.random() { old.price } else { price };
                self.amend(index, price, size);
                Instruction::Amend { order: OrderRef::ClientId(old.name), price, size }
            }
            (draw, _) => {
                owner = random.random_range(0..TRADERS.len());
                let side = if random.random() { Side::Buy } else { Side::Sell };
                let (name, reduce_only) =
                    (ClientOrderId(random.random()), random.random_ratio(1, 5));
                let kind = match draw {
                    ..70 => OrderKind::Limit { price },
                    70..90 => OrderKind::PostOnly { price },
                    _ => OrderKind::ImmediateOrCancel { price },
                };
                let post_only = matches!(kind, OrderKind::PostOnly { .. });
                self.place(
                    Resting {
                        owner,
                        name,
                        side,
                        price,
                        size,
                        filled: Size::ZERO,
                        reduce_only,
                        post_only,
                    },
                    draw < 90,
                );
                let order = NewOrder::new(BTC, side, size, kind);
                Instruction::Place {
                    order: NewOrder { reduce_only, client_id: Some(name), ..order },
                }
            }
        };
        (key(TRADERS[owner]), trade([instruction]))
    }
}

#[test]
fn the_book_trades_exactly_as_a_naive_matcher_does() {
    let mut trades = 0;
    for seed in 0..20 {
        let (mut desk, mut naive) = (Desk::new(), Naive::default());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        desk.set_cap(USD, "10000000000");
        for name in TRADERS {
            desk.lock(name, USD, "100000000");
        }
        for _ in 0..200 {
            // A funding sample would cancel orders too, so all of this comes before the first.
            desk.block_after(Span::millis(20), (0..10).map(|_| naive.step(&mut random)).collect());
            let made = desk.events.iter().filter_map(|event| match *event {
                Event::Fill { account, fill } if fill.maker => {
                    Some((account, Size(fill.size.0.abs()), fill.price))
                }
                _ => None,
            });
            trades += naive.trades.len();
            assert_eq!(made.collect::<Vec<_>>(), std::mem::take(&mut naive.trades), "seed {seed}");
            for (owner, name) in TRADERS.into_iter().enumerate() {
                let open = desk
                    .account(name)
                    .orders
                    .into_iter()
                    .map(|it| (it.order.client_id.unwrap(), it.order.size));
                let expected =
                    naive.orders.iter().filter(|it| it.owner == owner).map(|it| (it.name, it.size));
                assert_eq!(open.collect::<Vec<_>>(), expected.collect::<Vec<_>>(), "seed {seed}");
            }
        }
    }
    assert!(trades > 10_000, "only {trades} trades were compared");
}
