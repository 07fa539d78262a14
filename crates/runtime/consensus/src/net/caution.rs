//! Whether this replica has made a new connection since it was last in step with a leader.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Clone, Default)]
pub(crate) struct Caution(Arc<Mutex<State>>);

#[derive(Default)]
enum State {
    InStep,
    #[default]
    Reconnected,
    Deferring {
        until: Instant,
    },
}

impl Caution {
    pub fn connected(&self) {
        let mut state = self.0.lock();
        if matches!(*state, State::InStep) {
            *state = State::Reconnected;
        }
    }

    /// It has accepted a leader's append, or had one of its own answered.
    pub fn in_step(&self) {
        *self.0.lock() = State::InStep;
    }

    /// The first call since it reconnected sets when this `ends`.
    pub fn is_deferring(&self, ends: Instant) -> bool {
        let mut state = self.0.lock();
        if matches!(*state, State::Reconnected) {
            *state = State::Deferring { until: ends };
        }
        matches!(*state, State::Deferring { until } if Instant::now() < until)
    }
}
