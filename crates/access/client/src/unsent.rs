//! The commands that this client made, and of which no copy can be in any log, but for the one that
//! a single call may be sending.
//!
//! Of any other command an earlier copy may have run, sent by another call or an earlier process.
//! Forgetting a command is therefore always safe.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use parking_lot::Mutex;
use wire::{Command, RequestId, Stamp};

/// Past this, the command with the earliest deadline is forgotten.
const COMMANDS_MAX: usize = 1 << 17;

/// With whether a call is sending each.
#[derive(Default)]
pub(crate) struct Unsent(Mutex<BTreeMap<(Stamp, RequestId), bool>>);

impl Unsent {
    pub fn add(&self, command: &Command) {
        let mut commands = self.0.lock();
        commands.insert((command.deadline, command.request), false);
        if commands.len() > COMMANDS_MAX {
            commands.pop_first();
        }
    }

    /// A call is about to send `command`.
    pub fn begin(&self, command: &Command) {
        if let Entry::Occupied(mut entry) = self.0.lock().entry((command.deadline, command.request))
            && entry.insert(true)
        {
            entry.remove();
        }
    }

    /// That call is over. Says whether its copies were the only ones. If none of them entered a log
    /// and the command may be sent again, it `stays`.
    pub fn end(&self, command: &Command, stays: bool) -> bool {
        match self.0.lock().entry((command.deadline, command.request)) {
            Entry::Occupied(mut entry) if stays => entry.insert(false),
            Entry::Occupied(entry) => entry.remove(),
            Entry::Vacant(_) => false,
        }
    }
}
