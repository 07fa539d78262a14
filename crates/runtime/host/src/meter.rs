//! Tells a process that has too much to do from one that is not allowed to run. Both answer late.

/// Running totals, which mean something only as differences.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The time for which the caller's runtime has had tasks to run.
    pub busy_micros: u64,
    /// The time for which even an idle thread of this process could not run, as under a quota.
    pub stalled_micros: u64,
}

pub trait Meter: Send + Sync + 'static {
    fn usage(&self) -> Usage;
}

/// A constant, as in a simulation, where tasks take no time.
impl Meter for Usage {
    fn usage(&self) -> Usage {
        *self
    }
}
