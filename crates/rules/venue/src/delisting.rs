//! Emptying a delisted market: its orders are cancelled, and its positions close at the final price.
//!
//! That price is one more mark, so the sweep has already closed everyone whom it made bankrupt.

use ledger::Context;
use wire::{FillKind, MarketId, OrderChange, Side};

use crate::budget::Budget;
use crate::math::{magnitude, value_floor};
use crate::parts::Shared;
use crate::scopes::Exchange;
use crate::state::account::AccountId;
use crate::state::books::Books;
use crate::state::stake::NetPosition;
use crate::trading::fills::{Deal, Party};

impl Books {
    /// A delisted market whose final price is in force, and which is not empty yet.
    pub(crate) fn market_to_empty(&self, shared: &Shared) -> Option<MarketId> {
        let ended = shared.listings.markets.iter().filter(|it| it.is_at_final_price());
        ended.map(|it| it.terms.id).find(|market| !self[*market].is_empty())
    }
}

impl Exchange<'_> {
    pub(crate) fn empty_delisted_markets(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(market) = self.books.market_to_empty(self.shared)
            && budget.step()
        {
            match self.books[market].any_order() {
                Some(slot) => self.cancel_order(context, slot, OrderChange::Delisted),
                None => self.close_one_pair(context, market, None),
            }
        }
    }

    /// Closes part of one of the account's delisted positions out of turn, and returns whether it had
    /// any. They carry no more risk, so nothing else may be closed for their margin.
    pub(crate) fn close_delisted_first(&mut self, context: &mut Context, id: AccountId) -> bool {
        let is_final = |it: &NetPosition| self.shared.listings[it.market].is_at_final_price();
        let Some(position) = self.traders.accounts[id].positions().nets().find(is_final) else {
            return false;
        };
        self.close_one_pair(context, position.market, Some((id, position.closing_side())));
        true
    }

    /// Closes the first holder of each side against the other. `chosen` goes first on its side.
    fn close_one_pair(
        &mut self,
        context: &mut Context,
        market: MarketId,
        chosen: Option<(AccountId, Side)>,
    ) {
        let holders = &mut self.books[market].holders;
        let [long, short] = [Side::Sell, Side::Buy].map(|side| match chosen {
            Some((id, closing)) if closing == side => id,
            _ => {
                let first = holders.closing_from(side, Default::default()).next();
                first.expect("sizes sum to zero in each market").account
            }
        });
        let held = |id| magnitude(self.traders.accounts[id].net(market).size);
        let (size, price) = (held(long).min(held(short)), self.shared.listings[market].mark());
        let deal = Deal {
            market,
            kind: FillKind::Delisting,
            side: Side::Sell,
            size,
            price,
            notional: value_floor(size, price),
            taker: Party::off_book(long),
            maker: Party::off_book(short),
        };
        self.settle_deal(context, &deal);
    }
}
