//! An account's run of breaches, which decides whether its next debt may wait.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Span, Stamp};

/// A breach that comes this long after the last breach or seizure begins a new run.
const RUN_GAP: Span = Span::seconds(60);
/// How long a debt may wait for closes to end its breach. With five prices a second it is then seized at the second
/// price, and with a relay's round trip that is inside the 750 ms that a crash's slowest seizure should take.
const WAIT_MAX: Span = Span::millis(300);
/// How long it may wait for a turn that is queued already, however slowly closes go.
const QUEUED_MAX: Span = Span::seconds(1);

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Breaches {
    /// When it last fell into breach, or had its debt seized for one.
    latest: Stamp,
    /// Whether its whole debt has been seized at some time in this run.
    has_paid: bool,
}

impl Breaches {
    pub fn note_breach(&mut self, now: Stamp) {
        *self = Self { latest: now, has_paid: self.has_paid && now.since(self.latest) < RUN_GAP };
    }

    pub fn note_payment(&mut self, now: Stamp) {
        *self = Self { latest: now, has_paid: true };
    }

    pub fn allow_waiting(&self, now: Stamp) -> bool {
        self.has_paid && now.since(self.latest) < WAIT_MAX
    }

    pub fn allow_waiting_for_turn(&self, now: Stamp) -> bool {
        self.has_paid && now.since(self.latest) < QUEUED_MAX
    }
}
