//! What the other parts of a replica tell of its health.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::{Screen, Vitals};

type ReadVitals = Box<dyn Fn() -> Vitals + Send + Sync>;

#[derive(Default)]
pub(crate) struct Signs {
    /// See [`Consensus::watch_over`](crate::Consensus::watch_over).
    caller: OnceLock<(Duration, ReadVitals)>,
    pub screen: OnceLock<Arc<dyn Screen>>,
    appends: AtomicUsize,
    floor_waits: AtomicUsize,
}

impl Signs {
    pub fn connect(&self, pace: Duration, vitals: ReadVitals) {
        assert!(self.caller.set((pace, vitals)).is_ok(), "a replica has one source of vitals");
    }

    pub fn pace(&self) -> Option<Duration> {
        self.caller.get().map(|(pace, _)| *pace)
    }

    pub fn vitals(&self) -> Option<Vitals> {
        self.caller.get().map(|(_, read)| read())
    }

    pub fn is_appending(&self) -> bool {
        self.appends.load(Relaxed) > 0
    }

    /// Counts an append as unanswered until the result is dropped.
    pub fn appending(&self) -> Counted<'_> {
        Counted::new(&self.appends)
    }

    /// Counts this replica as waiting for a floor until the result is dropped.
    pub fn awaiting_floor(&self) -> Counted<'_> {
        Counted::new(&self.floor_waits)
    }

    pub fn awaits_floor(&self) -> bool {
        self.floor_waits.load(Relaxed) > 0
    }
}

pub(crate) struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
