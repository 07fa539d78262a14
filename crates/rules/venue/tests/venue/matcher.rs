//! The books against a matcher that is one list and a linear search.

use std::collections::BTreeSet;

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

/// What is left for the book to do, once an instruction's account has had its turn.
enum Sent {
    Place { order: Resting, rests: bool },
    Replace { name: ClientOrderId, price: Price, size: Size },
}

#[derive(Clone, Default)]
struct Naive {
    /// Oldest first.
    orders: Vec<Resting>,
    positions: [Size; TRADERS.len()],
    /// The maker, size and price of each trade in this block.
    trades: Vec<(Key, Size, Price)>,
}

impl Resting {
    fn resized(&self, size: Size) -> Size {
        if size <= self.size { size } else { self.size.max(size - self.filled) }
    }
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

    fn find(&self, name: ClientOrderId) -> Option<usize> {
        self.orders.iter().position(|order| order.name == name)
    }

    /// Makes at once what cannot trade: cancels, and amendments that only lower the size.
    fn admit(&mut self, owner: usize, instruction: Instruction) -> Option<Sent> {
        match instruction {
            Instruction::CancelAll { .. } => self.orders.retain(|order| order.owner != owner),
            Instruction::Cancel { order: OrderRef::ClientId(name) } => {
                self.orders.retain(|order| order.name != name);
            }
            Instruction::Amend { order: OrderRef::ClientId(name), price, size } => {
                let index = self.find(name)?;
                let old = &mut self.orders[index];
                if price != old.price || old.resized(size) > old.size {
                    return Some(Sent::Replace { name, price, size });
                }
                old.size = old.resized(size);
            }
            Instruction::Place {
                order: NewOrder { side, size, kind, reduce_only, client_id, .. },
            } => {
                let (price, post_only, rests) = match kind {
                    OrderKind::Limit { price } => (price, false, true),
                    OrderKind::PostOnly { price } => (price, true, true),
                    OrderKind::ImmediateOrCancel { price } => (price, false, false),
                    OrderKind::Market { .. } => unreachable!("none is drawn"),
                };
                let (name, filled) = (client_id?, Size::ZERO);
                let order =
                    Resting { owner, name, side, price, size, filled, reduce_only, post_only };
                return Some(Sent::Place { order, rests });
            }
            _ => unreachable!("none is drawn"),
        }
        None
    }

    fn replace(&mut self, name: ClientOrderId, price: Price, size: Size) {
        let Some(old) = self.find(name).map(|index| self.orders[index]) else { return };
        let new = Resting { price, size: old.resized(size), ..old };
        if !self.is_refused(&new, true) {
            self.orders.retain(|order| order.name != name);
            self.place(new, true);
        }
    }

    /// Runs a block in rounds, as docs/orders.md has them. Returns how many it took.
    fn block(&mut self, mut left: Vec<(usize, Instruction)>) -> usize {
        let mut rounds = 0;
        while !left.is_empty() {
            let (mut sent, mut names) = (vec![], BTreeSet::new());
            let [mut has_sent, mut may_fill, mut waits] = [[false; TRADERS.len()]; 3];
            let book = self.clone();
            left.retain(|&(owner, instruction)| {
                waits[owner] |= match instruction.order() {
                    Some(OrderRef::ClientId(name)) => {
                        let order = self.find(name).map(|index| self.orders[index]);
                        let may_end = order.is_some_and(|it| it.reduce_only);
                        names.contains(&name) || may_end && may_fill[owner]
                    }
                    _ => has_sent[owner] && matches!(instruction, Instruction::CancelAll { .. }),
                };
                if !waits[owner]
                    && let Some(it) = self.admit(owner, instruction)
                {
                    has_sent[owner] = true;
                    may_fill[owner] |= match &it {
                        Sent::Place { order, rests: true } => {
                            book.best_against(order, |_| true).is_some()
                        }
                        _ => true,
                    };
                    names.extend(match it {
                        Sent::Place { order, rests } => rests.then_some(order.name),
                        Sent::Replace { name, .. } => Some(name),
                    });
                    sent.push(it);
                }
                waits[owner]
            });
            for it in sent {
                match it {
                    Sent::Place { order, rests } => self.place(order, rests),
                    Sent::Replace { name, price, size } => self.replace(name, price, size),
                }
            }
            rounds += 1;
        }
        rounds
    }

    /// Draws an instruction and its sender, and follows it.
    fn step(&mut self, random: &mut ChaCha8Rng) -> (usize, Instruction) {
        let price = Price(Price::whole(100).0 - 40_000 + 10_000 * random.random_range(0..9));
        let size = Size::whole(random.random_range(1..12));
        let chosen = (!self.orders.is_empty()).then(|| random.random_range(0..self.orders.len()));
        let chosen = chosen.map(|index| self.orders[index]);
        let mut owner = chosen.map_or(0, |order| order.owner);
        let instruction = match (random.random_range(0..100), chosen) {
            (0, _) => Instruction::CancelAll { market: Some(BTC) },
            (1..10, Some(old)) => Instruction::Cancel { order: OrderRef::ClientId(old.name) },
            (10..25, Some(old)) => {
                let price = if random.random() { old.price } else { price };
                Instruction::Amend { order: OrderRef::ClientId(old.name), price, size }
            }
            (draw, _) => {
                owner = random.random_range(0..TRADERS.len());
                let side = if random.random() { Side::Buy } else { Side::Sell };
                let (client_id, reduce_only) =
                    (Some(ClientOrderId(random.random())), random.random_ratio(1, 5));
                let kind = match draw {
                    ..70 => OrderKind::Limit { price },
                    70..90 => OrderKind::PostOnly { price },
                    _ => OrderKind::ImmediateOrCancel { price },
                };
                let order = NewOrder::new(BTC, side, size, kind);
                Instruction::Place { order: NewOrder { reduce_only, client_id, ..order } }
            }
        };
        self.block(vec![(owner, instruction)]);
        (owner, instruction)
    }
}

#[test]
fn the_book_trades_exactly_as_a_naive_matcher_does() {
    let (mut trades, mut later_rounds) = (0, 0);
    for seed in 0..20 {
        let (mut desk, mut naive) = (Desk::new(), Naive::default());
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        desk.set_cap(USD, "10000000000");
        for name in TRADERS {
            desk.lock(name, USD, "100000000");
        }
        for _ in 0..200 {
            // A funding sample would cancel orders too, so all of this comes before the first.
            let mut drawing = naive.clone();
            let block = Vec::from_iter((0..10).map(|_| drawing.step(&mut random)));
            let commands = block.iter().map(|(owner, it)| (key(TRADERS[*owner]), trade([*it])));
            desk.block_after(Span::millis(20), commands.collect());
            later_rounds += naive.block(block) - 1;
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
    assert!(later_rounds > 500, "only {later_rounds} instructions waited for a round");
}
