//! Emptying a delisted market: its orders are cancelled, and its positions close at the final price.
//!
//! That price is one more mark, so the sweep has already closed everyone whom it made bankrupt.

use ledger::Context;
use wire::{Change, FillKind, MarketId, OrderChange, Side, Size};

use crate::Venue;
use crate::budget::Budget;
use crate::math::{magnitude, value_floor};
use crate::state::account::AccountId;
use crate::state::listings::MarketState;
use crate::state::stake::NetPosition;
use crate::trading::fills::{Deal, Party};

impl Venue {
    /// A delisted market whose final price is in force, and which is not empty yet.
    pub(crate) fn market_to_empty(&self) -> Option<MarketId> {
        let is_due = |it: &&MarketState| {
            it.is_at_final_price() && (it.open_interest > Size::ZERO || !it.book.is_empty())
        };
        self.listings.markets.iter().find(is_due).map(|it| it.terms.id)
    }

    pub(crate) fn empty_delisted_markets(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(market) = self.market_to_empty()
            && budget.step()
        {
            match self.listings[market].book.any_order() {
                Some(slot) => self.cancel_order(context, slot, OrderChange::Delisted),
                None => self.close_one_pair(context, market, None),
            }
        }
    }

    /// Closes part of one of the account's delisted positions out of turn, and returns whether it had
    /// any. They carry no more risk, so nothing else may be closed for their margin.
    pub(crate) fn close_delisted_first(&mut self, context: &mut Context, id: AccountId) -> bool {
        let is_final = |it: &NetPosition| self.listings[it.market].is_at_final_price();
        let position = self.accounts[id].positions().nets().find(is_final);
        let Some(position) = position.filter(|_| self.version.has(Change::DelistedFirst)) else {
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
        let listed = &mut self.listings[market];
        let [long, short] = [Side::Sell, Side::Buy].map(|side| match chosen {
            Some((id, closing)) if closing == side => id,
            _ => {
                let first = listed.holders.closing_from(side, Default::default()).next();
                first.expect("sizes sum to zero in each market").account
            }
        });
        let held = |id| magnitude(self.accounts[id].net(market).size);
        let (size, price) = (held(long).min(held(short)), listed.mark());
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
