//! Which unchanged rows are saved again, so that their older copies can be dropped.

use crate::bits::{Bits, NO_ROWS};
use crate::listed::stored_among;
use crate::{Contents, Listed, Part};

/// The unchanged rows that one [`Changes`](crate::Changes) holds.
#[derive(Clone, Copy)]
pub enum Refresh {
    /// All of this part.
    All(Part),
    /// Those of this part that were saved neither in its last turn nor since. So a row goes unsaved for
    /// two rounds at most, and one that changes in every round is never saved unchanged.
    Stale(Part),
}

impl From<Part> for Refresh {
    fn from(part: Part) -> Self {
        Self::All(part)
    }
}

/// The rows of one table that were saved in their part's last turn or since.
#[derive(Default)]
pub(crate) struct Fresh(Bits);

impl Fresh {
    /// The `changed` rows and those to `refresh`, which are all about to be saved.
    pub fn rows_to_save(&mut self, changed: Bits, refresh: Refresh, len: u32) -> Bits {
        let rows = match refresh {
            Refresh::All(part) => changed.with_all_but(part, &NO_ROWS),
            Refresh::Stale(part) => changed.with_all_but(part, &self.0),
        };
        let rows = rows.below(len);
        self.note(&rows, refresh);
        rows
    }

    fn note(&mut self, saved: &Bits, refresh: Refresh) {
        match refresh {
            // These turns are of other parts, so they say nothing about a row's age in turns.
            Refresh::All(part) if part.of > 1 => self.0.clear(),
            Refresh::All(_) => _ = self.0.add_all(saved),
            Refresh::Stale(part) => {
                self.0.remove_part(part);
                self.0.add_all(saved);
            }
        }
    }
}

impl Contents {
    /// Tells `tables`, which were just loaded, that these rows were saved in the turn of `part`. Call it
    /// for a whole round, oldest first. Without it, the next round saves every row.
    pub fn recall(&self, tables: Vec<Listed>, part: Part) {
        for (table, (_, rows)) in stored_among(tables).into_iter().zip(&self.0) {
            table.fresh().note(rows, Refresh::Stale(part));
        }
    }
}
