//! Fetching from memory what is about to be used. Nothing here changes the state.
//!
//! The state is far larger than any cache, so execution mostly waits for memory. Each step of an
//! order needs the one before, but the same step of many orders can be waited for together. So work
//! is taken a batch at a time, and each pointer is followed for the whole batch before the next.

use smallvec::SmallVec;
use wire::{Instruction, MarketId, NewOrder, OrderRef, Price, Side, Size};

use crate::parts::{Shared, Traders};
use crate::shards::Shard;
use crate::state::WARM_BATCH;
use crate::state::account::AccountId;
use crate::state::book::Book;
use crate::state::books::Books;
use crate::state::depth::Maker;
use crate::state::listings::is_within;
use crate::state::orders::limit_of;

/// No more of one account's instructions are fetched ahead. They may wait for another round.
const INSTRUCTIONS_MAX: usize = 128;

/// What is found for one batch. It seldom needs the heap.
type Batch<T> = SmallVec<[T; 2 * WARM_BATCH]>;

impl Shard<'_, '_> {
    /// Warms some accounts, and the orders and quotes that their instructions name.
    pub(crate) fn warm_senders<'a, I: Iterator<Item = &'a Instruction>>(
        &self,
        senders: impl Iterator<Item = (AccountId, I)> + Clone,
        books: &Books,
    ) {
        senders.clone().for_each(|(id, _)| self.warm_row(id));
        let mut all = Batch::new();
        for (id, instructions) in senders {
            let (account, mut is_judged, mut is_searched) =
                (self.account(id).account, false, false);
            for instruction in instructions.take(INSTRUCTIONS_MAX) {
                let (order, name) = match instruction {
                    Instruction::Place { order } => {
                        (Some(order), order.client_id.map(OrderRef::ClientId))
                    }
                    _ => (None, instruction.order()),
                };
                let rests = order.filter(|it| limit_of(it.kind).is_some()).map(|it| it.market);
                rests
                    .and_then(|it| books.markets.get(it.index()))
                    .inspect(|it| table::prefetch(&it.depth));
                is_judged |= !matches!(instruction, Instruction::Cancel { .. });
                is_searched |= name.is_some() || rests.is_some();
                all.push((account, order.map(|it| it.market), name, None));
            }
            if is_searched {
                account.orders().warm();
            }
            if is_judged {
                account.warm_standing(&self.shared.listings);
            }
        }
        for (account, market, name, slot) in &mut all {
            market.inspect(|market| account.warm_quote(*market));
            *slot = name.and_then(|name| account.orders().warm_name(name));
        }
        for (account, market, _, slot) in all {
            if let Some(market) = market {
                account.warm_addition(market);
            } else if let Some(slot) = slot {
                account.orders().warm_removal(slot);
                account.warm_quote(account.orders()[slot].terms.market);
            }
        }
    }
}

impl Book {
    /// Warms the queue at `price`. Each `stage` follows what the last has fetched.
    #[inline]
    pub(crate) fn warm(&self, stage: usize, side: Side, price: Price) {
        match stage {
            0 => self.depth.warm_side(side),
            1 => self.depth.warm_prices(side),
            2 => self.depth.warm_level(side, price),
            3 => self.depth.warm_queue(side, price),
            _ => {}
        }
    }
}

impl Traders {
    /// One stage of warming the place where an order would rest, or else the maker that it would meet.
    #[inline]
    pub(crate) fn warm_order(
        &self,
        shared: &Shared,
        stage: usize,
        book: &Book,
        owner: AccountId,
        order: &NewOrder,
        limit: Price,
    ) {
        let side = order.side.opposite();
        let best = book.depth.best_price(side).filter(|best| is_within(order.side, *best, limit));
        let Some(best) = best else { return book.warm(stage, order.side, limit) };
        book.warm(stage, side, best);
        let maker = || book.depth.best(side).map(|it| it.order);
        match stage {
            2 => self.accounts.warm_row(owner),
            3 => self.warm_stake(shared, owner, order.market),
            4 if let Some(maker) = maker() => self.accounts.warm_row(maker.account),
            5 if let Some(maker) = maker() => {
                self.warm_stake(shared, maker.account, order.market);
                self.accounts[maker.account].orders().warm();
            }
            6 if let Some(maker) = maker() => {
                self.accounts[maker.account].orders().warm_name(OrderRef::Id(maker.id));
            }
            _ => {}
        }
    }

    /// Warms a maker's owner, all at once. If `wanted` would use the order up, it also starts on the next.
    #[inline]
    pub(crate) fn warm_maker(
        &self,
        shared: &Shared,
        book: &Book,
        maker: &Maker,
        market: MarketId,
        wanted: Size,
    ) {
        self.accounts.warm_row(maker.order.account);
        if wanted > maker.order.size {
            book.depth.after(maker).inspect(|next| self.accounts.warm_row(next.order.account));
        }
        self.warm_stake(shared, maker.order.account, market);
        self.accounts[maker.order.account].orders().warm();
    }

    #[inline]
    fn warm_stake(&self, shared: &Shared, id: AccountId, market: MarketId) {
        let account = &self.accounts[id];
        account.warm_standing(&shared.listings);
        account.warm_position(market);
        account.warm_quote(market);
    }
}
