//! Whether the history has the last blocks of a retired ledger that can no longer be read.
//!
//! Nothing says which block was a ledger's last, so the history is held to the last that the venue
//! has proof of. If it is short of that, it names a gap, up to the time when the proofs had stopped.

use wire::{Height, LedgerId, LinkView, Span, Stamp, decode};

use crate::entry::Subject;
use crate::list::List;
use crate::{Error, History};

/// How far two ledgers' clocks are taken to differ, at most.
const CLOCK_SKEW_MAX: Span = Span::seconds(5);

impl History {
    /// Whether the venue, whose time is `now`, has had word over `link` of a block that is not stored.
    pub fn is_short_of(&self, link: &LinkView, now: Stamp) -> bool {
        let stored = self.progress(link.peer);
        match stored.height.or((stored.through == 0).then_some(Height(0))) {
            // Replicas that stop together may have signed their last height, and not yet served its record.
            Some(height) => link.bound.is_some_and(|it| height.until(it.proven) > 1),
            // Earlier formats stored no height. The link's last round trip says when the ledger still ran.
            None => link.lag.is_some_and(|lag| now.since(stored.stamp.after(CLOCK_SKEW_MAX)) > lag),
        }
    }

    /// When it was [noted](crate::Writer::store_end) that `ledger` had stopped at the `proven` height.
    pub fn ended_by(&self, ledger: LedgerId, proven: Height) -> Result<Option<Stamp>, Error> {
        Ok(self.noted_end(ledger)?.filter(|(height, _)| *height == proven).map(|(_, end)| end))
    }

    /// When it was noted that `ledger` had stopped, if the history is still short of that. A venue that
    /// is restored forgets its last proofs, and the note does not.
    pub fn short_of_noted_end(&self, ledger: LedgerId) -> Result<Option<Stamp>, Error> {
        let stored = self.progress(ledger);
        // A later block shows that the ledger ran again, perhaps from a backup of a lower height.
        let is_short = |&(proven, end): &(Height, Stamp)| {
            stored.stamp <= end && stored.height.is_none_or(|it| it.until(proven) > 1)
        };
        Ok(self.noted_end(ledger)?.filter(is_short).map(|(_, end)| end))
    }

    fn noted_end(&self, ledger: LedgerId) -> Result<Option<(Height, Stamp)>, Error> {
        let list = List::whole(Subject::Ends(ledger));
        let row = self.read(|database| self.newest_row(database, list))?;
        row.map(|row| Ok((decode(&row.body)?, row.label.stamp))).transpose()
    }

    /// Says that `ledger` had blocks after the last one stored, and by when they ended. This holds until
    /// another is stored.
    pub fn set_missed_until(&self, ledger: LedgerId, end: Option<Stamp>) {
        self.index().write().ledgers[ledger.index()].missed_until = end;
    }
}
