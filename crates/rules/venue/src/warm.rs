//! Fetching from memory what is about to be used. Nothing here changes the state.
//!
//! The state is far larger than any cache, so execution would mostly wait for memory. Each step of an
//! order needs the one before. So while one item runs, each of the next few follows one more pointer.

pub(crate) use ledger::ahead;
use wire::{Instruction, MarketId, OrderId, OrderRef, Price, Side, Size};

use crate::parts::{Shared, Traders};
use crate::shards::{ForAccount, Shard};
use crate::state::account::{Account, AccountId};
use crate::state::book::Book;
use crate::state::depth::Maker;
use crate::state::level::End;
use crate::trading::admission::Round;
use crate::trading::backlog::Backlog;

/// How many pointers lead to all that an instruction changes in its account.
pub(crate) const SENDER_STAGES: usize = 5;

/// An account with this many instructions has its short lists fetched whole, which saves looking at each instruction.
const BATCH_MIN: usize = 4;

impl Shard<'_, '_> {
    /// One stage of warming an account for its `backlog`.
    #[inline(always)]
    pub(crate) fn warm_sender(&self, stage: usize, backlog: &Backlog, round: &Round) {
        let id = backlog.account();
        if stage == 0 {
            self.warm_row(id);
            return backlog.batches().for_each(|(instructions, _)| table::prefetch(instructions));
        }
        let (account, is_batch) = (self.account(id).account, backlog.steps() > BATCH_MIN);
        if stage == 1 {
            self.warm_owed(id);
            if !(is_batch && account.warm_for_batch()) {
                account.orders().warm();
            }
            let mut instructions = backlog.batches().flat_map(|it| it.0);
            if is_batch || instructions.any(|it| !matches!(it, Instruction::Cancel { .. })) {
                account.warm_standing(&self.shared.listings);
            }
        } else if !is_batch || account.orders().has_pages() {
            for (instructions, first) in backlog.batches() {
                for (instruction, place) in instructions.iter().zip(first..) {
                    account.warm_instruction(stage, instruction, round.id_at(place));
                }
            }
        }
    }
}

impl Account {
    #[inline(always)]
    fn warm_instruction(&self, stage: usize, instruction: &Instruction, id: OrderId) {
        let orders = self.orders();
        match *instruction {
            Instruction::Place { ref order } | Instruction::PlaceWith { ref order, .. } => {
                match stage {
                    2 => {
                        self.warm_quote(order.market);
                        if orders.has_pages() {
                            order
                                .client_id
                                .inspect(|it| orders.warm_index(OrderRef::ClientId(*it)));
                            orders.warm_index(OrderRef::Id(id));
                        }
                    }
                    3 => self.warm_addition(order.market),
                    _ => {}
                }
            }
            Instruction::Cancel { order }
            | Instruction::Amend { order, .. }
            | Instruction::Modify { order, .. } => match stage {
                2 => orders.warm_index(order),
                3 => orders.warm_name(order),
                _ => {
                    let Some(slot) = orders.find(order) else { return };
                    orders.warm_removal(slot);
                    self.warm_quote(orders[slot].terms.market);
                }
            },
            _ => {}
        }
    }
}

impl Book {
    /// Warms what a trade changes beside the queues.
    #[inline]
    pub(crate) fn warm_for_trade(&self) {
        table::prefetch(&self.open_interest);
        table::prefetch(&self.holders);
        table::prefetch(&self.trades);
    }

    /// Warms the queue at `price`. Each `stage` follows what the last has fetched.
    #[inline(always)]
    pub(crate) fn warm(&self, stage: usize, side: Side, price: Price, end: End) {
        match stage {
            0 => self.depth.warm_side(side),
            1 => self.depth.warm_prices(side, price),
            2 => self.depth.warm_level(side, price),
            _ => self.depth.warm_queue(side, price, end),
        }
    }
}

impl Traders {
    /// Starts on the order after `maker`, if `wanted` would reach it.
    #[inline]
    pub(crate) fn warm_next_maker(&self, book: &Book, maker: &Maker, wanted: Size) {
        if wanted > maker.order.size {
            book.depth.after(maker).inspect(|next| self.accounts.warm_row(next.order.account));
        }
    }

    #[inline]
    pub(crate) fn warm_stake(&self, shared: &Shared, id: AccountId, market: MarketId) {
        let account = &self.accounts[id];
        account.warm_standing(&shared.listings);
        account.warm_position(market);
        account.warm_quote_alone(market);
        account.orders().warm();
    }
}
