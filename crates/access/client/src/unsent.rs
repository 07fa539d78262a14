//! What this client knows of the copies of each command that has no receipt.
//!
//! Of a command that is not listed, a copy may have been sent by an earlier process. Forgetting that
//! a command is unsent is therefore always safe.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use parking_lot::Mutex;
use wire::{Command, RequestId, Stamp};

/// Past this, the quarter with the earliest deadlines is forgotten.
const COMMANDS_MAX: usize = 1 << 17;

/// Shared by all of a client's handles on one ledger.
#[derive(Default)]
pub(crate) struct Unsent(Mutex<HashMap<(Stamp, RequestId), State>>);

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// This client made it, and no copy can be in any log.
    Unsent,
    /// The same, but for the copies that a single call is sending.
    Sending,
    /// This client has sent a copy that may be in a log.
    InDoubt,
}

/// What is known of a command's copies, apart from those of the call that has just ended.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum OtherCopies {
    None,
    /// It was made elsewhere.
    Unknown,
    MayHaveRun,
}

impl Unsent {
    pub fn add(&self, command: &Command) {
        self.change(command, |_| Some(State::Unsent));
    }

    /// A call is about to send `command`.
    pub fn begin(&self, command: &Command) {
        self.change(command, |state| {
            state.map(|it| if it == State::Unsent { State::Sending } else { State::InDoubt })
        });
    }

    /// That call has a receipt, or nobody can send the command again.
    pub fn forget(&self, command: &Command) -> OtherCopies {
        self.change(command, |_| None)
    }

    /// That call is over, and none of its copies entered a log.
    pub fn left_nothing(&self, command: &Command) -> OtherCopies {
        self.change(command, |state| {
            state.map(|it| if it == State::Sending { State::Unsent } else { it })
        })
    }

    /// A copy may have entered a log.
    pub fn doubt(&self, command: &Command) -> OtherCopies {
        self.change(command, |_| Some(State::InDoubt))
    }

    fn change(
        &self,
        command: &Command,
        next: impl FnOnce(Option<State>) -> Option<State>,
    ) -> OtherCopies {
        let (mut commands, key) = (self.0.lock(), (command.deadline, command.request));
        let before = match commands.entry(key) {
            Entry::Occupied(mut entry) => Some(match next(Some(*entry.get())) {
                Some(state) => entry.insert(state),
                None => entry.remove(),
            }),
            Entry::Vacant(entry) => {
                next(None).map(|state| entry.insert(state));
                None
            }
        };
        if commands.len() > COMMANDS_MAX {
            let mut keys = Vec::from_iter(commands.keys().copied());
            let (earliest, ..) = keys.select_nth_unstable(COMMANDS_MAX / 4);
            earliest.iter().for_each(|key| _ = commands.remove(key));
        }
        match before {
            Some(State::Unsent | State::Sending) => OtherCopies::None,
            Some(State::InDoubt) => OtherCopies::MayHaveRun,
            None => OtherCopies::Unknown,
        }
    }
}

#[test]
fn past_its_limit_it_forgets_the_earliest_deadlines() {
    let command = |deadline| Command {
        deployment: wire::DeploymentId([0; 16]),
        ledger: wire::LedgerId::VENUE,
        signer: wire::Key::FUND,
        request: RequestId([0; 16]),
        deadline: Stamp(deadline as u64),
        action: wire::Action::barrier(None),
    };
    let unsent = Unsent::default();
    (0..=COMMANDS_MAX).rev().for_each(|it| unsent.add(&command(it)));
    let is_known = |deadline: &usize| unsent.forget(&command(*deadline)) == OtherCopies::None;
    assert!((0..=COMMANDS_MAX).filter(is_known).eq(COMMANDS_MAX / 4..=COMMANDS_MAX));
}
