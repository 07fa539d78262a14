//! A ledger's clock as this machine knows it: the last reading, plus the time since.

use std::sync::Arc;

use host::Host;
use parking_lot::Mutex;
use wire::{Span, Stamp};

/// How long a reading is trusted. Clocks that differ by 0.1% part by 0.3 s in this time.
const READING_KEPT: Span = Span::seconds(300);
/// A reading that took longer to arrive may be that old, which is a third of an order's life.
pub(crate) const READING_TIME_MAX: Span = Span::seconds(1);

/// When a user called. Unlike an `Instant`, it ages while the machine sleeps.
#[derive(Clone, Copy)]
pub(crate) struct Called(u64);

impl Called {
    pub fn now(host: &Host) -> Self {
        Self(host.clock.boot_micros())
    }

    pub fn age(self, host: &Host) -> Span {
        self.until(Self::now(host))
    }

    pub fn until(self, later: Self) -> Span {
        Span(later.0.saturating_sub(self.0))
    }
}

pub(crate) struct LedgerClock {
    own: Arc<dyn host::Clock>,
    reading: Mutex<Option<Reading>>,
}

#[derive(Clone, Copy)]
struct Reading {
    stamp: Stamp,
    /// On this machine's boot-time clock, which counts through sleep.
    taken_at: u64,
    is_doubted: bool,
}

impl Reading {
    fn is_stale(self, age: Span) -> bool {
        self.is_doubted || age > READING_KEPT
    }
}

impl LedgerClock {
    pub fn new(own: Arc<dyn host::Clock>) -> Self {
        Self { own, reading: Mutex::default() }
    }

    /// `None` before the first reading.
    pub fn now(&self) -> Option<Stamp> {
        self.reading.lock().map(|reading| reading.stamp.after(self.age(reading)))
    }

    pub fn set(&self, stamp: Stamp) {
        let taken_at = self.own.boot_micros();
        *self.reading.lock() = Some(Reading { stamp, taken_at, is_doubted: false });
    }

    /// The ledger has refused a deadline, so its clock may have jumped.
    pub fn doubt(&self) {
        self.reading.lock().iter_mut().for_each(|reading| reading.is_doubted = true);
    }

    pub fn is_stale(&self) -> bool {
        self.reading.lock().is_some_and(|it| it.is_stale(self.age(it)))
    }

    /// What it reads at a `time` that has just passed, unless there is no reading or a stale one.
    pub fn fresh_at(&self, time: Called) -> Option<Stamp> {
        let reading = (*self.reading.lock())?;
        // Another thread may have taken the reading since.
        let stamp = reading.stamp.0.saturating_add(time.0).saturating_sub(reading.taken_at);
        (!reading.is_stale(Called(reading.taken_at).until(time))).then_some(Stamp(stamp))
    }

    fn age(&self, reading: Reading) -> Span {
        Span(self.own.boot_micros().saturating_sub(reading.taken_at))
    }
}
