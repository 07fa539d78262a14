//! Which rows are saved whole although they need not be, so that their older copies can be dropped.

use crate::bits::Bits;
use crate::listed::stored_among;
use crate::{Contents, Listed, Part};

/// What one [`Changes`](crate::Changes) holds beside the rows that have changed.
#[derive(Clone, Copy)]
pub enum Refresh {
    /// Nothing, since it is only hashed.
    Unsaved,
    /// All of this part. Every row is saved whole.
    All(Part),
    /// Enough that the last `turn.of` hold a whole copy of every row, although a numbered table's other
    /// rows are saved as [`Differences`](crate::Differences). The rows take turns, but in the first
    /// `short_lived` tables they wait as long as they can, since most are gone by then.
    Due { turn: Part, short_lived: u16 },
}

impl From<Part> for Refresh {
    fn from(part: Part) -> Self {
        Self::All(part)
    }
}

/// For each row of one table, how many changes have been saved since the last that surely held it whole.
#[derive(Default)]
pub(crate) struct Ages(Vec<u8>);

/// Some rows of one table that are to be saved.
pub(crate) struct Chosen {
    pub rows: Bits,
    /// Those that must be whole, unless all must.
    pub whole: Option<Bits>,
}

impl Ages {
    /// Adds those to `refresh` to the `changed` rows of the table with this `number` and `len`.
    pub fn choose(
        &mut self,
        mut changed: Bits,
        refresh: Refresh,
        (number, len, is_numbered): (u16, u32, bool),
    ) -> Chosen {
        let mut due = Bits::default();
        match refresh {
            Refresh::Unsaved => return Chosen { rows: changed.below(len), whole: None },
            Refresh::All(part) => changed = changed.with(part),
            Refresh::Due { turn, short_lived } => {
                self.0.resize(len as usize, u8::MAX);
                due = Bits::those(&self.0, |age| usize::from(age) + 1 >= turn.of);
                if number >= short_lived {
                    due = due.with(turn).below(len);
                }
                changed.add_all(&due);
            }
        }
        let has_differences = is_numbered && matches!(refresh, Refresh::Due { .. });
        let chosen = Chosen { rows: changed.below(len), whole: has_differences.then_some(due) };
        self.note(chosen.whole.as_ref().unwrap_or(&chosen.rows), len);
        chosen
    }

    /// Makes every row due.
    pub fn forget(&mut self) {
        self.0.clear();
    }

    fn note(&mut self, whole: &Bits, len: u32) {
        self.0.resize(len as usize, u8::MAX);
        self.0.iter_mut().for_each(|age| *age = age.saturating_add(1));
        let mut whole = whole.clone().below(len);
        std::iter::from_fn(|| whole.pop()).for_each(|row| self.0[row as usize] = 0);
    }
}

impl Contents {
    /// Tells `tables`, which were just loaded, that these rows were saved. Call it for all that they were
    /// loaded from, oldest first. Without it, every row is due.
    pub fn recall(&self, tables: Vec<Listed>) {
        for (number, table) in stored_among(tables).into_iter().enumerate() {
            let (len, whole) = (table.len(), self.surely_whole(number));
            table.ages().note(whole, len);
        }
    }
}
