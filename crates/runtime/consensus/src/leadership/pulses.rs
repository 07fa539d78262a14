//! When a leader sends pulses, which show that it is alive and wait for no disk.
//!
//! A winner sends them until its first entry has committed, since a follower gets no second heartbeat
//! until it has synced its answer to the first. A busy leader sends them, and promises more, so that
//! its followers can notice a failure sooner.

use std::time::Duration;

use tokio::time::Instant;

use super::{Action, pulse_gap};

/// A leader is busy if its log grew by this much in the time of a round of pulses. That is 24 blocks
/// a second by default, and an idle ledger makes 10 to 15.
const BUSY_ENTRIES_MIN: u64 = 12;
const ROUND_PULSES: u32 = 16;

pub(super) struct Pulses {
    gap: Duration,
    pub due: Instant,
    is_busy: bool,
    /// The end of the log when this round began, and the pulses that are left in it.
    first_index: u64,
    left: u32,
}

impl Pulses {
    pub fn new(silence: Duration, now: Instant) -> Self {
        Self { gap: pulse_gap(silence), due: now, is_busy: false, first_index: 0, left: 0 }
    }

    pub fn step(&mut self, now: Instant, is_starting: bool, last_index: u64) -> Option<Action> {
        (now >= self.due).then_some(())?;
        let was_busy = self.is_busy;
        if self.left == 0 {
            self.is_busy = !is_starting && last_index >= self.first_index + BUSY_ENTRIES_MIN;
            (self.first_index, self.left) =
                (last_index, if self.is_busy { ROUND_PULSES } else { 1 });
        }
        self.left -= 1;
        self.due = now + self.gap * if is_starting || self.is_busy { 1 } else { ROUND_PULSES };
        (is_starting || self.is_busy || was_busy)
            .then_some(Action::Pulse { is_last: !self.is_busy })
    }
}
