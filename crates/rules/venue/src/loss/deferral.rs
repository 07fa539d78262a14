//! Leaving a small debt unseized in a run of breaches.
//!
//! A liquidation stops just above maintenance margin, so in a slide each price brings another breach.
//! A seizure frees only the haircut on what it takes, so each would put off the close for less time than the last.
//! The collateral stays locked, and pays at a later breach, a release, a lapse or the next settlement.

use wire::Rate;

use crate::math::share_floor;
use crate::scopes::AccountRef;
use crate::standing::Standing;

/// The most that may wait, as a share of what the account's claims would fetch. `journal/seizing-less.md`
/// compares others.
const DEFERRED_MAX: Rate = Rate(250_000);

impl AccountRef<'_> {
    /// Whether an account that is surely short goes straight to its next close.
    pub(super) fn defers_debt(&self, standing: &Standing) -> bool {
        self.account.breaches.allow_waiting(self.shared.now)
            && self.shared.pause.is_none()
            && !self.account.positions().is_empty()
            && !standing.is_unsure()
            && standing.sure_debt() < share_floor(standing.fetch, DEFERRED_MAX)
            && !standing.is_deep(standing.equity())
    }
}
