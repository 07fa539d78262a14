//! Cuts the state at blocks that every replica picks alike, and hashes it on another thread.

use std::sync::Arc;

use host::{Host, Worker};
use ledger::{Cutting, Ledger, Recorder, Rules};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wire::{Span, Stamp};

use crate::fingerprint::{Fingerprint, Sink, Subject, starts_period};

const PERIOD: Span = Span::seconds(2);

pub struct Cutter {
    recorder: Worker<Recorder>,
    sink: Sink,
    next_number: u64,
    /// A cut holds its one permit until it is recorded, so that cuts never pile up.
    idle: Arc<Semaphore>,
    running: Option<(Cutting, OwnedSemaphorePermit)>,
}

impl Cutter {
    pub fn new(host: &Host, sink: Sink) -> Self {
        let (recorder, idle) = (host.worker("cuts", Recorder::default()), Semaphore::new(1));
        Self { recorder, sink, next_number: 0, idle: Arc::new(idle), running: None }
    }

    /// Goes on with the chain of a state that has just been loaded.
    pub fn restart(&mut self, recorder: Recorder) {
        (self.next_number, self.running) = (recorder.next_number(), None);
        self.recorder.submit(|old| *old = recorder);
    }

    /// Begins a cut if `ledger`'s last block, which followed one stamped `previous`, is due for it.
    pub fn after_block<R: Rules>(&mut self, previous: Stamp, ledger: &mut Ledger<R>) {
        if starts_period(previous, ledger.last().stamp, PERIOD)
            && let Ok(busy) = self.idle.clone().try_acquire_owned()
        {
            self.running = Some((ledger.begin_cut(self.next_number), busy));
            self.next_number += 1;
        }
    }

    /// Copies rows until the cut is whole or `is_time_up`, and returns whether more are left.
    pub fn work<R: Rules>(
        &mut self,
        ledger: &mut Ledger<R>,
        is_time_up: impl Fn() -> bool,
    ) -> bool {
        let Some((cutting, _)) = &mut self.running else { return false };
        let mut pieces = vec![cutting.step(ledger)];
        while !cutting.is_finished() && !is_time_up() {
            pieces.push(cutting.step(ledger));
        }
        let finished = self.running.take_if(|(cutting, _)| cutting.is_finished());
        let sink = self.sink.clone();
        self.recorder.submit(move |recorder| {
            for cut in pieces.into_iter().filter_map(|piece| recorder.add(piece)) {
                sink(Fingerprint {
                    block: cut.block.number,
                    subject: Subject::State,
                    hash: cut.hash,
                });
            }
            drop(finished);
        });
        self.running.is_some()
    }
}
