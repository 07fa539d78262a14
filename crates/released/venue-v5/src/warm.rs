//! Fetching from memory what is about to be used. Nothing here changes the state.
//!
//! The state is far larger than any cache, so execution would mostly wait for memory. Each step of an
//! order needs the one before. So while one item runs, each of the next few follows one more pointer.

use wire::{Instruction, MarketId, OrderId, OrderRef, Price, Side, Size};

use crate::parts::{Shared, Traders};
use crate::shards::Shard;
use crate::state::account::{Account, AccountId};
use crate::state::book::Book;
use crate::state::books::Books;
use crate::state::depth::Maker;
use crate::state::orders::limit_of;

/// How many pointers lead to all that an instruction changes in its account.
pub const SENDER_STAGES: usize = 5;

/// Must be called before the item at each `place` of so many runs. Each item is then given to `warm` once for
/// each of its `stages`, which are at most seven, with `gap` items running between one and the next.
#[inline(always)]
pub fn ahead(
    place: usize,
    count: usize,
    stages: usize,
    gap: usize,
    mut warm: impl FnMut(usize, usize),
) {
    if place == 0 {
        for stage in 0..stages {
            (0..count.min((stages - stage) * gap)).for_each(|item| warm(stage, item));
        }
    }
    // Written out, each call has a stage that the compiler knows.
    macro_rules! each {
        ($($stage:literal)*) => {$(
            if $stage < stages && place + (stages - $stage) * gap < count {
                warm($stage, place + (stages - $stage) * gap);
            }
        )*};
    }
    each!(0 1 2 3 4 5 6);
}

impl Shard<'_, '_> {
    /// One stage of warming an account for its `instructions`, each with the id that it would give an order.
    #[inline(always)]
    pub fn warm_sender<'a>(
        &self,
        stage: usize,
        id: AccountId,
        instructions: impl Iterator<Item = (&'a Instruction, OrderId)>,
        books: &Books,
    ) {
        if stage == 0 {
            self.warm_row(id);
            return instructions.for_each(|it| table::prefetch(it.0));
        }
        let account = self.account(id).account;
        if stage > 1 {
            return instructions.for_each(|(it, id)| account.warm_instruction(stage, it, id));
        }
        self.warm_owed(id);
        let (mut is_judged, mut is_searched) = (false, false);
        for (instruction, _) in instructions {
            is_judged |= !matches!(instruction, Instruction::Cancel { .. });
            is_searched |= match instruction {
                Instruction::Place { order } | Instruction::PlaceWith { order, .. } => {
                    books
                        .markets
                        .get(order.market.index())
                        .inspect(|it| table::prefetch(&it.depth));
                    order.client_id.is_some() || limit_of(order.kind).is_some()
                }
                _ => true,
            };
        }
        if is_searched {
            account.orders().warm();
        }
        if is_judged {
            account.warm_standing(&self.shared.listings);
        }
    }
}

impl Account {
    #[inline(always)]
    fn warm_instruction(&self, stage: usize, instruction: &Instruction, id: OrderId) {
        let orders = self.orders();
        match (stage, instruction, instruction.order()) {
            (2, Instruction::Place { order } | Instruction::PlaceWith { order, .. }, _) => {
                self.warm_quote(order.market);
                order.client_id.inspect(|it| orders.warm_index(OrderRef::ClientId(*it)));
                limit_of(order.kind).inspect(|_| orders.warm_index(OrderRef::Id(id)));
            }
            (3, Instruction::Place { order } | Instruction::PlaceWith { order, .. }, _)
                if limit_of(order.kind).is_some() =>
            {
                self.warm_addition(order.market);
            }
            (2, _, Some(name)) => orders.warm_index(name),
            (3, _, Some(name)) => orders.warm_name(name),
            (4, _, Some(name)) if let Some(slot) = orders.find(name) => {
                orders.warm_removal(slot);
                self.warm_quote(orders[slot].terms.market);
            }
            _ => {}
        }
    }
}

impl Book {
    /// Warms the queue at `price`. Each `stage` follows what the last has fetched.
    #[inline(always)]
    pub fn warm(&self, stage: usize, side: Side, price: Price) {
        match stage {
            0 => self.depth.warm_side(side),
            1 => self.depth.warm_prices(side, price),
            2 => self.depth.warm_level(side, price),
            _ => self.depth.warm_queue(side, price),
        }
    }
}

impl Traders {
    /// Starts on the order after `maker`, if `wanted` would reach it.
    #[inline]
    pub fn warm_next_maker(&self, book: &Book, maker: &Maker, wanted: Size) {
        if wanted > maker.order.size {
            book.depth.after(maker).inspect(|next| self.accounts.warm_row(next.order.account));
        }
    }

    #[inline]
    pub fn warm_stake(&self, shared: &Shared, id: AccountId, market: MarketId) {
        let account = &self.accounts[id];
        account.warm_standing(&shared.listings);
        account.warm_position(market);
        account.warm_quote(market);
        account.orders().warm();
    }
}
