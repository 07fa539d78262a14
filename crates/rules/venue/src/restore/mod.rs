//! The venue's side of restores and repairs. The ledger's frame closes a restored ledger and freezes
//! its links, and `pause.rs` stops the venue for as long as it is closed.
//!
//! A repair's `statement` goes through a `comparison`, and `restate` applies it. The bad debt that this
//! leaves is in `shortfalls`. `unreturned` counts what the venue has let go while a link was frozen.

mod comparison;
mod lost_holds;
mod restate;
pub(crate) mod shortfalls;
pub(crate) mod statement;
pub(crate) mod unreturned;

use crate::Venue;
use crate::parts::Counts;
use crate::state::orders::OrderCounts;

impl Venue {
    /// Other ledgers and traders may know ids that a backup does not, and the result of a forgotten
    /// seizure must never settle a new one. Fewer than one a microsecond were ever handed out.
    pub(crate) fn skip_lost_ids(&mut self) {
        let Counts { last_seizure, last_payout, .. } = &mut self.treasury.counts;
        let OrderCounts { ids, trades, .. } = &mut self.traders.orders;
        for last in [last_seizure, last_payout, ids, trades] {
            *last = self.shared.now.0.max(*last);
        }
    }
}
