//! Lists that each pass needs, kept from one to the next. New ones would be slow to allocate, and
//! would not be in the cache.

use std::ops::Range;
use std::sync::Mutex;

use super::admission::Admitted;
use super::matcher::Sheet;
use super::options::Sequel;
use crate::state::account::AccountId;

/// A list that has grown beyond this many entries is given back. An ordinary block has far fewer.
pub const KEPT_MAX: usize = 1 << 12;

/// Nothing that it holds is read in a later block, so it is no part of the state, and a clone starts with nothing.
#[derive(Default)]
pub struct Scratch {
    /// The last is for a pass's first shard, so each shard tends to get the one that it had before.
    pub sheets: Vec<Sheet>,
    pub admitted: Mutex<Vec<Admitted>>,
    /// Those that have yet to be followed up.
    pub sequels: Vec<(AccountId, Sequel)>,
}

impl Clone for Scratch {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Scratch {
    pub fn sheet_for(&mut self, markets: Range<usize>) -> Sheet {
        let mut sheet = self.sheets.pop().unwrap_or_default();
        sheet.markets = markets;
        sheet
    }

    pub fn take_admitted(&self) -> Admitted {
        self.admitted.lock().ok().and_then(|mut all| all.pop()).unwrap_or_default()
    }

    pub fn keep_admitted(&mut self, mut shards: Vec<Admitted>) {
        shards.iter_mut().for_each(|shard| self.sequels.append(&mut shard.sequels));
        let kept = self.admitted.get_mut().expect("a panic stops the process");
        kept.extend(shards.into_iter().map(Admitted::emptied));
    }
}
