//! Converts the state to the next version between blocks, while an activation waits for that.
//!
//! A prepared state takes as much memory as the live one, and keeping it up to date takes time. So it
//! is dropped once the leader stops asking for it.

use host::{Host, Priority};
use ledger::{Converting, Ledger, Rules};
use wire::{Span, Version};

/// A preparation outlasts the leader's last request by this long, so that operators can submit again.
const LAPSES_AFTER: Span = Span::seconds(60);

pub struct Preparation<R> {
    host: Host,
    running: Option<Running<R>>,
}

struct Running<R> {
    version: Version,
    /// In boot-time microseconds.
    asked_at: u64,
    /// `None` if the version needs no conversion.
    converting: Option<Converting<R>>,
}

impl<R: Rules> Preparation<R> {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), running: None }
    }

    /// Begins to prepare `ledger` for `version`, or goes on with that.
    pub fn request(&mut self, ledger: &Ledger<R>, version: Version) {
        let asked_at = self.host.clock.boot_micros();
        match &mut self.running {
            Some(running) if running.version == version => running.asked_at = asked_at,
            None if version > ledger.version() => {
                let converting = Converting::of(ledger, version);
                self.running = Some(Running { version, asked_at, converting });
            }
            _ => {}
        }
    }

    /// The newest version whose first block `ledger` would execute with no long pause.
    pub fn version(&self, ledger: &Ledger<R>) -> Version {
        let is_ready = |it: &&Running<R>| it.converting.as_ref().is_none_or(Converting::is_ready);
        self.running.as_ref().filter(is_ready).map_or(ledger.version(), |it| it.version)
    }

    /// Converts rows until it has caught up or `is_time_up`, and returns whether more are left.
    pub fn work(&mut self, ledger: &mut Ledger<R>, is_time_up: impl Fn() -> bool) -> bool {
        let Some(running) = &mut self.running else { return false };
        if self.host.clock.boot_micros() > running.asked_at + LAPSES_AFTER.0 {
            drop_elsewhere(&self.host, self.running.take());
            return false;
        }
        let Some(converting) = &mut running.converting else { return false };
        while converting.step(ledger) {
            if is_time_up() {
                return true;
            }
        }
        false
    }

    /// Converts `ledger` for its first block of `version`, whether or not that was prepared.
    pub fn finish(&mut self, ledger: &mut Ledger<R>, version: Version) {
        let prepared = self.running.take().filter(|it| it.version == version);
        let converting = prepared.and_then(|it| it.converting);
        if let Some(converting) = converting.or_else(|| Converting::of(ledger, version)) {
            drop_elsewhere(&self.host, converting.finish(ledger));
        }
    }
}

/// Freeing a large state would hold up blocks.
fn drop_elsewhere(host: &Host, state: impl Send + 'static) {
    drop(host.compute_at(Priority::Low, || drop(state)));
}
