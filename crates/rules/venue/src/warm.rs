//! Fetching from memory what is about to be used. Nothing here changes the state.
//!
//! The state is far larger than any cache, so execution mostly waits for memory. Each step of an
//! order needs the one before, but the same step of many orders can be waited for together. So work
//! is taken a batch at a time, and each pointer is followed for the whole batch before the next.

use smallvec::SmallVec;
use table::prefetch;
use wire::{Action, Command, Instruction, NewOrder, OrderKind, Price, Size};

use crate::scopes::Exchange;
use crate::state::WARM_BATCH;
use crate::state::listings::is_within;
use crate::state::orders::{Slot, limit_of};

/// What is found for one batch. It seldom needs the heap.
type Batch<T> = SmallVec<[T; 2 * WARM_BATCH]>;

impl Exchange<'_> {
    /// Warms the senders of `commands`, the orders that they name, the places where they would rest,
    /// and the makers that they meet.
    pub(crate) fn warm_commands(&self, commands: &[&Command]) {
        let trades = commands.iter().filter_map(|command| match &command.action {
            Action::Trade { account, instructions } => {
                Some((account.as_ref().unwrap_or(&command.signer), instructions))
            }
            _ => None,
        });
        for (key, instructions) in trades.clone() {
            self.traders.accounts.warm_key(key);
            prefetch(instructions.as_slice());
        }

        let (mut judged, mut named, mut placed) = (Batch::new(), Batch::new(), Batch::new());
        for (key, instructions) in trades {
            let Some(id) = self.traders.accounts.guess(key) else { continue };
            self.traders.accounts.warm_row(id);
            if instructions.iter().any(|it| !matches!(it, Instruction::Cancel { .. })) {
                judged.push(id);
            }
            for instruction in instructions {
                if let Some(name) = instruction.order() {
                    self.traders.orders.warm_name(id, name);
                    named.push((id, name));
                }
                if let Instruction::Place { order } = instruction
                    && let Some(book) = self.books.markets.get(order.market.index())
                {
                    book.warm_best(order.side.opposite());
                    placed.push((id, order));
                }
            }
        }

        let (mut makers, mut resting) = (Batch::new(), Batch::new());
        for (id, order) in placed {
            self.traders.accounts[id].warm_quote(order.market);
            if let Some(slot) = self.first_maker(order) {
                self.traders.orders.warm(slot);
                self.traders.accounts[id].warm_position(order.market);
                makers.push(slot);
            } else if let Some(price) = limit_of(order.kind) {
                self.books[order.market].warm(order.side);
                resting.push((id, order, price));
            }
        }
        let named: Batch<_> =
            named.iter().filter_map(|(id, it)| self.traders.orders.guess(*id, *it)).collect();
        named.iter().for_each(|slot| self.traders.orders.warm(*slot));
        self.traders.accounts.warm_lists(&judged, &self.shared.listings);

        let owners = Batch::from_iter(makers.iter().map(|slot| self.traders.orders[*slot].account));
        owners.iter().for_each(|id| self.traders.accounts.warm_row(*id));
        for order in named.iter().map(|slot| &self.traders.orders[*slot]) {
            self.books[order.terms.market].warm(order.terms.side);
        }
        for (id, order, price) in resting {
            self.traders.orders.warm_last(self.traders.accounts[id].quote(order.market).orders);
            self.books[order.market].warm_last(&self.traders.orders, order.side, price);
        }

        self.traders.accounts.warm_lists(&owners, &self.shared.listings);
        for order in makers.iter().map(|slot| &self.traders.orders[*slot]) {
            self.traders.accounts[order.account].warm_position(order.terms.market);
        }
        for order in makers.iter().chain(&named).map(|slot| &self.traders.orders[*slot]) {
            let NewOrder { market, side, .. } = order.terms;
            self.traders.orders.warm_removal(order);
            self.traders.accounts[order.account].warm_quote(market);
            order.resting_price().inspect(|it| self.books[market].warm_level(side, *it));
        }
    }

    /// Warms a maker's owner, all at once. If `wanted` would use the order up, it also starts on the
    /// next order, and returns that.
    pub(crate) fn warm_maker(&self, slot: Slot, price: Price, wanted: Size) -> Option<Slot> {
        let order = &self.traders.orders[slot];
        self.traders.accounts.warm(&[order.account], &self.shared.listings);
        self.traders.accounts[order.account].warm_position(order.terms.market);
        self.traders.accounts[order.account].warm_quote(order.terms.market);
        if wanted < order.terms.size {
            return None;
        }
        self.traders.orders.warm_removal(order);
        let (_, next) = self.books[order.terms.market].after(&self.traders.orders, slot, price)?;
        self.traders.orders.warm(next);
        Some(next)
    }

    fn first_maker(&self, order: &NewOrder) -> Option<Slot> {
        if matches!(order.kind, OrderKind::PostOnly { .. }) {
            return None;
        }
        let (best, slot) = self.books[order.market].best(order.side.opposite())?;
        limit_of(order.kind).is_none_or(|limit| is_within(order.side, best, limit)).then_some(slot)
    }
}
