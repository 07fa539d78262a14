//! A reduce-only order belongs to one position. The fill that closes or flips that position voids the
//! order, so it cannot close the next one, even in the same block.

use ledger::Context;
use wire::{MarketId, OrderChange, Side, Size};

use super::fills::Deal;
use crate::scopes::{AccountMut, Exchange};
use crate::state::account::AccountId;
use crate::state::orders::{List, Purpose, Slot};

/// An entry is looked for among this many of an account's newest orders in a market. That bounds the
/// work of a fill, and an account with more is quoting.
const ENTRIES_MAX: usize = 16;

impl Exchange<'_> {
    /// Ends the exits of each position that `deal` has just closed. Returns how many orders it removed.
    #[inline]
    pub(super) fn end_exits(&mut self, context: &mut Context, deal: &Deal) -> usize {
        let mut removed = 0;
        for (party, side) in deal.legs() {
            let account = &self.traders.accounts[party.id];
            let past_zero = || side.signed(account.net(deal.market).size);
            if account.has_exits() && (Size::ZERO..deal.size).contains(&past_zero()) {
                let [_, was_protected] = [false, true].map(|is_protective| {
                    self.account_mut(party.id)
                        .void_exits(deal.market, Purpose::Exit { side, is_protective })
                });
                if was_protected {
                    removed += self.cancel_entries(context, party.id, deal.market, side.opposite());
                }
            }
        }
        removed
    }

    /// Cancels the partly filled orders on `side`, whose rest would open the position again with no stop.
    fn cancel_entries(
        &mut self,
        context: &mut Context,
        id: AccountId,
        market: MarketId,
        side: Side,
    ) -> usize {
        let account = &self.traders.accounts[id];
        let is_entry = |slot: &Slot| {
            let order = &self.traders.orders[*slot];
            order.terms.side == side
                && order.filled > Size::ZERO
                && account.why_void(order).is_none()
        };
        let newest = self.traders.orders.walk_back(List::Account, account.quote(market).orders);
        let entries = Vec::from_iter(newest.take(ENTRIES_MAX).filter(is_entry));
        entries.iter().for_each(|slot| self.cancel_order(context, *slot, OrderChange::Cancelled));
        entries.len()
    }
}

impl AccountMut<'_> {
    /// Returns whether there were any. They are removed later, as a match may be going through the book.
    fn void_exits(&mut self, market: MarketId, purpose: Purpose) -> bool {
        let before = self.orders.count + 1;
        let quote = self.account.quote_for(market, purpose);
        if quote.open > 0 {
            self.account.void_quote(
                quote,
                before,
                OrderChange::NothingToReduce,
                &self.shared.listings,
            );
            self.note(|queues, id| queues.voiding.add(id));
        }
        quote.open > 0
    }
}
