//! Emptying a delisted market: its orders are cancelled, and its positions close at the final price.
//!
//! That price is one more mark, so the sweep has already closed everyone whom it made bankrupt.

use ledger::Context;
use wire::{MarketId, OrderChange, Side};

use crate::budget::Budget;
use crate::loss::backstop::{Cause, Closing};
use crate::parts::Shared;
use crate::scopes::{AccountRef, Exchange};
use crate::state::books::Books;
use crate::state::stake::NetPosition;

impl Books {
    /// A delisted market whose final price is in force, and which is not empty yet.
    pub fn market_to_empty(&self, shared: &Shared) -> Option<MarketId> {
        let ended = shared.listings.markets.iter().filter(|it| it.is_at_final_price());
        ended.map(|it| it.terms.id).find(|market| !self[*market].is_empty())
    }
}

impl Exchange<'_> {
    pub fn empty_delisted_markets(&mut self, context: &mut Context, budget: &mut Budget) {
        while let Some(market) = self.books.market_to_empty(self.shared)
            && !budget.is_spent()
        {
            if self.in_market(context, market, |it| it.cancel_any_order(OrderChange::Delisted)) {
                budget.spend(1);
                continue;
            }
            let longs = self.books[market].holders.closing_from(Side::Sell, Default::default());
            let closings = longs.take(budget.left().div_ceil(2)).map(|long| {
                let position = self.traders.accounts[long.account].net(market);
                Closing::whole(self.shared, long.account, position, Cause::Delisting)
            });
            let mut closings = Vec::from_iter(closings);
            self.close_off_book(context, &mut closings, budget);
        }
    }
}

impl AccountRef<'_> {
    /// A delisted position, which closes out of turn if the account is in trouble. It carries no more
    /// risk, so nothing else may be closed for its margin.
    pub fn delisted_position(&self) -> Option<Closing> {
        let is_final = |it: &NetPosition| self.shared.listings[it.market].is_at_final_price();
        let position = self.account.positions().nets().find(is_final)?;
        Some(Closing::whole(self.shared, self.id, position, Cause::Delisting))
    }
}
