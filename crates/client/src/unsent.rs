//! The commands that this client made, and of which no copy can be in any log.
//!
//! Of any other command an earlier copy may have run, sent by an earlier call or an earlier process.
//! Forgetting a command is therefore always safe.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use wire::{Command, RequestId, Stamp};

/// Past this, the command with the earliest deadline is forgotten.
const COMMANDS_MAX: usize = 1 << 17;

#[derive(Default)]
pub(crate) struct Unsent(Mutex<BTreeSet<(Stamp, RequestId)>>);

impl Unsent {
    pub fn add(&self, command: &Command) {
        let mut commands = self.0.lock();
        commands.insert((command.deadline, command.request));
        if commands.len() > COMMANDS_MAX {
            commands.pop_first();
        }
    }

    /// Says whether `command` is among them, as it is about to be sent.
    pub fn take(&self, command: &Command) -> bool {
        self.0.lock().remove(&(command.deadline, command.request))
    }
}
