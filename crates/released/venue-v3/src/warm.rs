//! Fetching from memory what is about to be used. Nothing here changes the state.
//!
//! The state is far larger than any cache, so execution mostly waits for memory. Each step of an
//! order needs the one before, but the same step of many orders can be waited for together. So work
//! is taken a batch at a time, and each pointer is followed for the whole batch before the next.

use smallvec::SmallVec;
use table::prefetch;
use wire::{Action, Command, Instruction, LedgerId, Message, NewOrder, OrderKind, Price, Size};

use crate::Venue;
use crate::state::WARM_BATCH;
use crate::state::listings::is_within;
use crate::state::orders::{Slot, limit_of};

/// What is found for one batch. It seldom needs the heap.
pub type Batch<T> = SmallVec<[T; 2 * WARM_BATCH]>;

impl Venue {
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
            self.accounts.warm_key(key);
            prefetch(instructions.as_slice());
        }

        let (mut judged, mut named, mut placed) = (Batch::new(), Batch::new(), Batch::new());
        for (key, instructions) in trades {
            let Some(id) = self.accounts.guess(key) else { continue };
            self.accounts.warm_row(id);
            if instructions.iter().any(|it| !matches!(it, Instruction::Cancel { .. })) {
                judged.push(id);
            }
            for instruction in instructions {
                if let Some(name) = instruction.order() {
                    self.orders.warm_name(id, name);
                    named.push((id, name));
                }
                if let Instruction::Place { order } = instruction
                    && let Some(market) = self.listings.markets.get(order.market.index())
                {
                    market.book.warm_best(order.side.opposite());
                    placed.push((id, order));
                }
            }
        }

        let (mut makers, mut resting) = (Batch::new(), Batch::new());
        for (id, order) in placed {
            self.accounts[id].warm_quote(order.market);
            if let Some(slot) = self.first_maker(order) {
                self.orders.warm(slot);
                self.accounts[id].warm_position(order.market);
                makers.push(slot);
            } else if let Some(price) = limit_of(order.kind) {
                self.listings[order.market].book.warm(order.side);
                resting.push((id, order, price));
            }
        }
        let named: Batch<_> =
            named.iter().filter_map(|(id, it)| self.orders.guess(*id, *it)).collect();
        named.iter().for_each(|slot| self.orders.warm(*slot));
        self.accounts.warm_lists(&judged, &self.listings);

        let owners = Batch::from_iter(makers.iter().map(|slot| self.orders[*slot].account));
        owners.iter().for_each(|id| self.accounts.warm_row(*id));
        for order in named.iter().map(|slot| &self.orders[*slot]) {
            self.listings[order.terms.market].book.warm(order.terms.side);
        }
        for (id, order, price) in resting {
            self.orders.warm_last(self.accounts[id].quote(order.market).orders);
            self.listings[order.market].book.warm_last(&self.orders, order.side, price);
        }

        self.accounts.warm_lists(&owners, &self.listings);
        for order in makers.iter().map(|slot| &self.orders[*slot]) {
            self.accounts[order.account].warm_position(order.terms.market);
        }
        for order in makers.iter().chain(&named).map(|slot| &self.orders[*slot]) {
            let NewOrder { market, side, .. } = order.terms;
            self.orders.warm_removal(order);
            self.accounts[order.account].warm_quote(market);
            order.resting_price().inspect(|it| self.listings[market].book.warm_level(side, *it));
        }
    }

    /// Warms a maker's owner, all at once. If `wanted` would use the order up, it also starts on the
    /// next order, and returns that.
    pub(crate) fn warm_maker(&self, slot: Slot, price: Price, wanted: Size) -> Option<Slot> {
        let order = &self.orders[slot];
        self.accounts.warm(&[order.account], &self.listings);
        self.accounts[order.account].warm_position(order.terms.market);
        self.accounts[order.account].warm_quote(order.terms.market);
        if wanted < order.terms.size {
            return None;
        }
        self.orders.warm_removal(order);
        let (_, next) = self.listings[order.terms.market].book.after(&self.orders, slot, price)?;
        self.orders.warm(next);
        Some(next)
    }

    fn first_maker(&self, order: &NewOrder) -> Option<Slot> {
        if matches!(order.kind, OrderKind::PostOnly { .. }) {
            return None;
        }
        let (best, slot) = self.listings[order.market].book.best(order.side.opposite())?;
        limit_of(order.kind).is_none_or(|limit| is_within(order.side, best, limit)).then_some(slot)
    }

    /// Warms the accounts and claims that `messages` are about.
    pub(crate) fn warm_messages(&self, messages: &[(LedgerId, Message)]) {
        for (_, message) in messages {
            match message {
                Message::Locked { lien, owner, .. } => {
                    self.claims.warm_lien(*lien);
                    self.accounts.warm_key(owner);
                }
                Message::ReleaseRequested { lien, .. } => self.claims.warm_lien(*lien),
                Message::SeizureResult { seizure, .. } => self.claims.warm_seizure(*seizure),
                _ => {}
            }
        }
        let (mut owners, mut expiries) = (Batch::new(), Batch::new());
        for (source, message) in messages {
            match *message {
                Message::Locked { ref owner, expiry, .. } => {
                    owners.extend(self.accounts.guess(owner));
                    expiries.push((*source, expiry));
                }
                Message::ReleaseRequested { lien, .. } => {
                    let Some(place) = self.claims.place(lien) else { continue };
                    owners.push(place.account);
                    expiries.push((place.ledger, place.expiry));
                }
                Message::SeizureResult { seizure, .. } => {
                    owners.extend(self.claims.seized_place(*source, seizure).map(|it| it.account));
                }
                _ => {}
            }
        }
        self.claims.warm_expiries(&expiries);
        self.accounts.warm(&owners, &self.listings);
        self.claims.warm(&owners);
    }
}
