//! Version 3 kept all of an account's orders in a market on one list.

use roaring::RoaringBitmap;

use crate::parts::Traders;
use crate::state::account::AccountId;
use crate::state::listings::Listings;
use crate::state::orders::List;

/// Moves the reduce-only orders of a state that has just been converted to the quotes of their purposes.
/// `owners` must hold every account that has one.
pub(super) fn separate(
    Traders { accounts, orders, .. }: &mut Traders,
    listings: &Listings,
    owners: &RoaringBitmap,
) {
    for id in owners.iter().map(AccountId) {
        let all = accounts[id].quotes().flat_map(|quote| orders.walk(List::Account, quote.orders));
        for slot in Vec::from_iter(all.filter(|slot| orders[*slot].terms.reduce_only)) {
            let (account, order) = (&mut accounts[id], orders[slot]);
            let (mut from, mut to) = (account.quote(order.terms.market), account.quote_of(&order));
            orders.unlink(List::Account, &mut from.orders, slot);
            orders.append(List::Account, &mut to.orders, slot);
            match from.why_void(order.arrival) {
                Some(change) => to.void(order.arrival + 1, change),
                None => (from.open, to.open) = (from.open - 1, to.open + 1),
            }
            account.set_quote(from, listings);
            account.set_quote(to, listings);
        }
    }
}
