//! From version 4, a liquidation may close positions before it seizes what is owed. That is allowed
//! only for a small debt, in a breach that is neither the first nor deep, and before version 6 only if paying would not cure it.

use wire::*;

use super::Venue;
use super::account::Held;
use super::links::Lean;
use super::margin::Counting;
use crate::report::Findings;
use crate::wide::{Wide, ZERO};
use crate::{Check, Map};

/// A breach is a first one if its account has had no other for this long, and no seizure for one.
const QUIET: Span = Span::seconds(60);

/// It is not saved or exported.
#[derive(Default)]
pub struct Breaches {
    /// The audit has seen every breach since this stamp.
    known_from: Option<Stamp>,
    latest: Map<Key, Latest>,
}

/// An account's last breach, or last seizure for one.
struct Latest {
    stamp: Stamp,
    /// Whether nothing has been seized since a first breach.
    is_unpaid: bool,
}

impl Breaches {
    pub fn founded() -> Self {
        Self { known_from: Some(Stamp(0)), ..Self::default() }
    }

    pub fn note_breach(&mut self, account: Key, now: Stamp) {
        let unknown = Latest { stamp: *self.known_from.get_or_insert(now), is_unpaid: false };
        let latest = self.latest.entry(account).or_insert(unknown);
        latest.is_unpaid |= now.since(latest.stamp) >= QUIET;
        latest.stamp = now;
    }

    pub fn note_seizure(&mut self, account: Key, seizure: &Seizure, now: Stamp) {
        if seizure.reason == SeizureReason::Breach {
            self.latest.insert(account, Latest { stamp: now, is_unpaid: false });
        }
    }

    pub fn forget_quiet_accounts(&mut self, now: Stamp) {
        self.latest.retain(|_, it| now.since(it.stamp) < QUIET);
    }
}

impl Venue {
    /// Checks what an account still owes when a forced close begins.
    pub(super) fn check_deferred_debt(&self, account: Key, out: &mut Findings) {
        let (book, now) = (self.book(account), self.world.now());
        if !self.is_v4() || book.is_uncertain() || self.has_price_in_doubt(book) {
            return;
        }
        let (outlook, rounding) = (self.outlook(book, Lean::Maybe), book.rounding());
        let (debt, lack) = (outlook.sure_debt() - rounding, outlook.sure_lack());
        if debt <= ZERO
            || lack <= rounding
            || !book.claims.iter().any(|it| self.is_seizable(book, it))
        {
            return;
        }
        let fetches = |it: &Held| self.world.fetches(it.asset, it.amount);
        let gain = |it: &Held| {
            let freed = fetches(it) - now.credit(it, Counting::Credit) - Wide(2);
            debt.share(freed.max(ZERO), fetches(it) + Wide(1))
        };
        let most_lacked = outlook.standing.maintenance - self.outlook(book, Lean::Surely).equity();
        // A small debt is under what the claims would fetch, divided by this.
        let more_wait = self.version.has(Change::MoreDebtsWait);
        let (divisor, too_large) = match more_wait {
            true => (Wide(4), "which is over a quarter of its collateral"),
            false => (Wide(10), "which is over a tenth of its collateral"),
        };
        let why = if self.breaches.latest.get(&account).is_some_and(|it| it.is_unpaid) {
            "in its first breach"
        } else if outlook.sure_depth() > rounding {
            "in a deep breach"
        } else if debt * divisor > book.claims.iter().map(fetches).sum() {
            too_large
        } else if (!more_wait || self.version.has(Change::DebtsThatCureArePaid))
            && book.claims.iter().all(|it| gain(it) > most_lacked + rounding)
        {
            "and paying would have cured its breach"
        } else {
            return;
        };
        let debt = debt + rounding;
        out.violate(
            Check::MissedSeizure,
            format_args!("{account} was closed while it owed ${debt}, {why}"),
        );
    }
}
