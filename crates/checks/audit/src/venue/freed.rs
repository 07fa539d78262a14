//! The margin that closes have freed for lapsed claims which an account still holds.
//!
//! It counts against later lapses, so that a claim which lapses twice is closed for only once. But the
//! venue forgets it when it finds the account with no gap. The audit cannot be sure of that moment. So it
//! gives the margin back only as those claims stop counting, and that never raises the margin to free.

use std::collections::BTreeMap;

use wire::Key;

use super::Venue;
use super::links::Lean;
use crate::wide::{Wide, ZERO};

/// The accounts whose carry is negative. It is not saved or exported.
pub type FreedMargins = BTreeMap<Key, Freed>;

#[derive(Clone, Copy, Default)]
pub struct Freed {
    /// How much of it the venue may have forgotten.
    forgotten: Wide,
    /// The margin to free when the account was last followed.
    to_free: Wide,
}

impl Venue {
    /// Must be called once a close has been taken off the carry.
    pub(super) fn note_freed(&mut self, account: Key) {
        if self.lapses.carried(account) < ZERO {
            self.freed.entry(account).or_default().to_free = self.margin_to_free(account);
        }
    }

    /// Must be called before the account's claims or positions change.
    pub(super) fn follow_freed(&mut self, account: Key) {
        let Some(Freed { forgotten, to_free }) = self.freed.remove(&account) else { return };
        let freed = -self.lapses.carried(account);
        if freed <= ZERO {
            return;
        }
        let left = self.margin_to_free(account);
        let back = (to_free - left).clamp(ZERO, forgotten.min(freed));
        self.lapses.carry(account, back);
        let (book, to_free) = (self.book(account), left + back);
        let may_be_covered =
            to_free > ZERO && self.outlook(book, Lean::Maybe).sure_gap() <= book.rounding();
        let forgotten = if may_be_covered { freed } else { forgotten } - back;
        self.freed.insert(account, Freed { forgotten, to_free });
    }

    /// Ends a block.
    pub(super) fn follow_all_freed(&mut self) {
        for account in Vec::from_iter(self.freed.keys().copied()) {
            self.follow_freed(account);
        }
    }
}
