//! Cuts the state for snapshots, at the same blocks on every replica.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use consensus::{Cut, Cuts, Position, Saved};
use host::{Host, Worker};
use ledger::{Ledger, Rules};
use sha2::{Digest, Sha256};
use wire::{Span, Stamp};

use super::History;
use crate::fingerprint::starts_period;

/// Each cut is whole, so the period doubles each time that the state doubles beyond this.
const BYTES_PER_PERIOD: u64 = 32 << 20;

pub struct Cutter {
    period: Span,
    history: Arc<dyn History>,
    worker: Worker<()>,
    /// `None` until there is a state.
    sink: Option<Cuts>,
    /// Of the last cut.
    size: Arc<AtomicU64>,
}

impl Cutter {
    pub fn new(host: &Host, period: Span, history: Arc<dyn History>) -> Self {
        Self { period, history, worker: host.worker("cuts", ()), sink: None, size: Arc::default() }
    }

    /// The state has been replaced, and its cuts go to `sink`.
    pub fn restart(&mut self, sink: Cuts) {
        self.sink = Some(sink);
    }

    /// Cuts `ledger` if its last block, which followed one stamped `previous`, is due for it.
    pub fn after_block<R: Rules>(&self, previous: Stamp, position: Position, ledger: &Ledger<R>) {
        let periods = self.size.load(Relaxed).div_ceil(BYTES_PER_PERIOD).next_power_of_two();
        if starts_period(previous, ledger.last().stamp, Span(self.period.0 * periods))
            && let Some(slot) = self.sink.as_ref().and_then(Cuts::reserve)
        {
            let (ledger, size) = (ledger.freeze(), self.size.clone());
            let history = self.history.clone().save();
            self.worker.submit(move |()| {
                let mut bytes = Vec::new();
                ledger.save(&mut bytes).expect("writing to memory cannot fail");
                size.store(bytes.len() as u64, Relaxed);
                let hash = Sha256::digest(&bytes).into();
                slot.fill(Cut { position, hash, needs: 0, bytes, history });
            });
        }
    }
}

/// The state in a snapshot, checked against its hash.
pub fn load<R: Rules>(saved: &Saved) -> io::Result<Ledger<R>> {
    match &saved.cuts[..] {
        [whole] if saved.hash.is_none_or(|hash| hash == *Sha256::digest(whole)) => {
            Ledger::load(&mut &whole[..])
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}
