//! What a standby counts. `docs/reference.md` is generated from the help strings.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use consensus::Position;
use host::Host;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use wire::{Origin, Stamp};

use super::{Copy, position_of};

pub struct Metrics {
    host: Host,
    origin: Origin,
    started: Stamp,
    /// The copy that a restore would use.
    complete: Mutex<Option<Arc<Copy>>>,
    pub seeds: Counter,
    pub divergences: Counter,
    pub damaged: Counter,
    pub received_bytes: Counter,
    pub retained: Gauge,
}

impl Metrics {
    pub fn new(host: Host, origin: Origin) -> Self {
        let (complete, seeds, divergences, damaged, received_bytes, retained) = Default::default();
        let started = Stamp(host.clock.wall_micros());
        Self {
            host,
            origin,
            started,
            complete,
            seeds,
            divergences,
            damaged,
            received_bytes,
            retained,
        }
    }

    pub(super) fn show(&self, complete: &Arc<Copy>) {
        *self.complete.lock() = Some(complete.clone());
    }

    /// Stops showing a copy that cannot be restored.
    pub fn note_damage(&self, copy: u64) {
        self.complete.lock().take_if(|it| it.number == copy);
        self.damaged.inc();
    }

    /// The last block whose entry the complete copy has synced.
    pub fn synced(&self) -> Option<Position> {
        let copy = self.complete.lock().clone()?;
        let (synced, _) = (*copy.synced.borrow())?;
        Some(position_of(synced))
    }

    /// `add` may register more.
    pub fn render(&self, add: impl FnOnce(&mut Registry)) -> String {
        let copy = self.complete.lock().clone();
        let synced = copy.as_ref().and_then(|it| *it.synced.borrow());
        let (block, time) = synced.map_or((0, self.started), |(block, time)| (block.number, time));
        let lag = Duration::from_micros(Stamp(self.host.clock.wall_micros()).since(time).0);
        let checked = copy.as_ref().and_then(|it| it.mirror.checked()).map_or(0, |it| it.index);
        let unchecked = copy.map_or(0, |it| it.mirror.unchecked_bytes());

        let mut all = Registry::with_prefix("tidewater");
        add(&mut all);
        let registry = all.sub_registry_with_prefix("standby");
        for (name, help, value) in [
            (
                "lag_seconds",
                "The age of the newest synced block, by this machine's clock",
                lag.as_secs_f64(),
            ),
            (
                "block",
                "The newest block that is synced in its complete copy, or 0 if that is damaged",
                block as f64,
            ),
            ("checked_block", "The last block whose state had the replicas' hash", checked as f64),
            ("unchecked_bytes", "The log that a restore would execute", unchecked as f64),
            (
                "retained_copies",
                "Old copies that may hold blocks which the ledger lacks",
                self.retained.get() as f64,
            ),
        ] {
            let gauge = Gauge::<f64, AtomicU64>::default();
            gauge.set(value);
            registry.register(name, help, gauge);
        }
        let terms = Family::<[(&str, String); 2], Gauge>::default();
        let labels =
            [("deployment", self.origin.0.to_string()), ("ledger", self.origin.1.to_string())];
        terms.get_or_create(&labels).set(synced.map_or(0, |(block, _)| block.term as i64));
        registry.register(
            "term",
            "The term of that newest block, which tells histories apart",
            terms,
        );
        for (name, help, counter) in [
            ("seeds", "New copies that were completed", &self.seeds),
            ("divergences", "States that differed from the replicas'", &self.divergences),
            ("damaged", "Copies that were found damaged", &self.damaged),
            ("received_bytes", "Bytes of log and snapshots received", &self.received_bytes),
        ] {
            registry.register(name, help, counter.clone());
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &all)
            .expect("writing to memory cannot fail");
        text
    }
}
