//! A reduce-only order belongs to one position. The fill that closes or flips that position voids the
//! order, so it cannot close the next one, even in the same block.

use std::cmp::Reverse;

use wire::{OrderChange, Side, Size};

use super::fills::{Deal, Party};
use super::matcher::Matcher;
use crate::state::account::AccountId;
use crate::state::orders::{Order, Purpose};

/// An entry is looked for among this many of an account's newest orders in a market. That bounds the
/// work of a fill, and an account with more is quoting.
const ENTRIES_MAX: usize = 16;

impl Matcher<'_> {
    /// Ends the exits of each position that `deal` has just closed. Returns how many orders it removed.
    #[inline]
    pub(super) fn end_exits(&mut self, deal: &Deal, places: [usize; 2]) -> usize {
        let mut removed = 0;
        for (place, (party, side)) in places.into_iter().zip(deal.legs()) {
            let participant = &self.sheet.participants[place];
            let past_zero = side.signed(participant.stake.position.size);
            if participant.has_attachments {
                self.note_bracket_fill(party, side, deal.size, past_zero);
            }
            if (Size(1)..=deal.size).contains(&past_zero) {
                self.begin_exits(party.id, side.opposite());
            }
            if (Size::ZERO..deal.size).contains(&past_zero) {
                let participant = &mut self.sheet.participants[place];
                let since =
                    std::mem::replace(&mut participant.exits_ended[side as usize], self.arrival);
                if self.was_protected(party, side, since) {
                    removed += self.cancel_entries(party.id, side.opposite());
                    removed += self.cancel_entries_of_legs(party.id, side, since);
                }
            }
        }
        removed
    }

    /// Whether a stop or a take-profit ends with a party's position. The one that closed it counts,
    /// though it may have left the account already.
    #[inline]
    fn was_protected(&self, party: &Party, side: Side, since: u64) -> bool {
        self.traders.accounts[party.id].has_exits()
            && self.protective_orders(party.id, side, since).any(|it| {
                self.order(party.id, it.id).is_some()
                    || party.order.is_some_and(|(id, _)| id == it.id)
            })
    }

    /// The stops and take-profits on `side` that the pass found, and that have arrived `since` a number.
    fn protective_orders(
        &self,
        id: AccountId,
        side: Side,
        since: u64,
    ) -> impl Iterator<Item = &Order> {
        let account = &self.traders.accounts[id];
        let quote = account.quote_for(self.id(), Purpose::Exit { side, is_protective: true });
        let open = account.orders().walk_back(quote.orders).take(quote.open as usize);
        open.take_while(move |it| it.arrival >= since).filter(|it| it.arrival < self.arrival)
    }

    /// Cancels the entry of each leg that has just ended, however old it is.
    fn cancel_entries_of_legs(&mut self, id: AccountId, side: Side, since: u64) -> usize {
        let account = &self.traders.accounts[id];
        if account.options.as_ref().is_none_or(|it| it.legs.is_empty()) {
            return 0;
        }
        let legs = self.protective_orders(id, side, since);
        let mut removed = 0;
        for entry in Vec::from_iter(legs.filter_map(|it| account.attachment(it.id)?.entry)) {
            if let Some(order) = self.order(id, entry).filter(|it| account.why_void(it).is_none()) {
                self.cancel_order(id, &order, OrderChange::Cancelled);
                removed += 1;
            }
        }
        removed
    }

    /// Cancels the partly filled orders on `side`, whose rest would open the position again with no stop.
    pub(super) fn cancel_entries(&mut self, id: AccountId, side: Side) -> usize {
        let account = &self.traders.accounts[id];
        let recorded = account.orders().walk_back(account.quote(self.id()).orders);
        let unchanged = recorded.filter(|it| self.changed_order(id, it.id).is_none());
        let changed = self.participant(id).into_iter().flat_map(|it| it.orders.iter().rev());
        let counts = |it: &&Order| {
            it.arrival < self.arrival && it.terms.size > Size::ZERO && !it.terms.reduce_only
        };
        let mut newest = Vec::from_iter(unchanged.filter(counts).take(ENTRIES_MAX).copied());
        newest.extend(changed.filter(counts).take(ENTRIES_MAX));
        newest.sort_by_key(|it| Reverse(it.arrival));
        newest.truncate(ENTRIES_MAX);
        newest.retain(|it| {
            it.terms.side == side && it.filled > Size::ZERO && account.why_void(it).is_none()
        });
        newest.iter().for_each(|order| self.cancel_order(id, order, OrderChange::Cancelled));
        newest.len()
    }
}
