//! From version 4, a block's markets match side by side, and each judges an account without the
//! others' fills. Their events still come one market after another, and are checked in that order.
//!
//! One thing can then look wrong that is not. A fill that only reduces a position needs no margin,
//! so it may come before risk that was added without it. Such risk is accepted if it was covered before
//! those fills, and if the account's equity still covers its initial margin after them all.

use wire::*;

use super::Venue;
use super::account::Book;
use super::matching::reduces;
use crate::wide::wide;

impl Venue {
    /// Whether an account passes a `test` without some of its latest reducing fills in the `earlier`
    /// events of this block. Those in `own`, the market that judged it, cannot be left out.
    pub(super) fn passes_before_reducing(
        &self,
        account: Key,
        own: Option<MarketId>,
        earlier: &[Event],
        test: impl Fn(&Book) -> bool,
    ) -> bool {
        // A market that adds risk has counted all its own fills up to then.
        let mut counted = Vec::from_iter(own);
        let can_leave_out = |fill: &&Fill| {
            counted.extend((!reduces(fill)).then_some(fill.market));
            !counted.contains(&fill.market)
        };
        self.passes_without(account, latest_fills(account, earlier).filter(can_leave_out), test)
    }

    /// The same, without some of its latest fills of any kind in the other markets.
    pub(super) fn passes_by_itself(
        &self,
        account: Key,
        own: MarketId,
        earlier: &[Event],
        test: impl Fn(&Book) -> bool,
    ) -> bool {
        let others = latest_fills(account, earlier).filter(|fill| fill.market != own);
        self.passes_without(account, others, test)
    }

    /// Undoes `fills` one after another on a copy of the account, until that passes.
    fn passes_without<'a>(
        &self,
        account: Key,
        mut fills: impl Iterator<Item = &'a Fill>,
        test: impl Fn(&Book) -> bool,
    ) -> bool {
        let mut copy = None;
        let undo = |fill: &Fill| {
            let book = copy.get_or_insert_with(|| self.book(account).clone());
            book.cash -= wide(fill.realised) - wide(fill.fee);
            book.change_holding(&self.world, fill.market, |it| {
                let accrued = self.world.accrued_funding(it);
                it.size.0 = it.size.0.saturating_sub(fill.size.0);
                it.cost -= wide(fill.notional) + wide(fill.realised);
                it.funding_basis = accrued + self.world.funding_on(it.market, it.size);
            });
            test(book)
        };
        self.is_v4() && fills.any(undo)
    }
}

/// The fills of an account's own orders, latest first, as far back as nothing else touched its money.
/// The markets that ran side by side can have made no others.
fn latest_fills(account: Key, earlier: &[Event]) -> impl Iterator<Item = &Fill> {
    let own = earlier.iter().rev().filter_map(move |event| match event {
        Event::Fill { account: of, fill } if *of == account => Some(fill.order.map(|_| fill)),
        Event::Cash { reason: CashReason::Funding { .. }, .. } => None,
        Event::Cash { account: of, .. } | Event::Claim { account: of, .. } => {
            (*of == account).then_some(None)
        }
        Event::Operated { .. } | Event::Prices { .. } => Some(None),
        _ => None,
    });
    own.map_while(|fill| fill)
}
