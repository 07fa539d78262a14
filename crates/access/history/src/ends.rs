//! Whether the history has the last blocks of a ledger that is gone for good.
//!
//! Nothing says which block was a ledger's last, so only a history that was following it when it fell
//! silent knows. That is stored, and any other history names a gap after its last block.

use wire::{Height, LedgerId, decode};

use crate::entry::Subject;
use crate::list::List;
use crate::{Error, History};

impl History {
    /// The height at which `ledger` was seen to fall silent, if no block has been stored since.
    pub fn silent_at(&self, ledger: LedgerId) -> Result<Option<Height>, Error> {
        let (list, stored) = (List::whole(Subject::Silences(ledger)), self.progress(ledger));
        let last = self.read(|database| self.newest_row(database, list))?;
        let last =
            last.filter(|it| (it.label.block, it.label.stamp) == (stored.through, stored.stamp));
        Ok(last.map(|row| decode(&row.body)).transpose()?)
    }

    /// Says whether `ledger` is gone, and may have had later blocks. It holds until another is stored.
    pub fn set_end_missed(&self, ledger: LedgerId, is_missed: bool) {
        self.index().write().ledgers[ledger.index()].is_end_missed = is_missed;
    }
}
