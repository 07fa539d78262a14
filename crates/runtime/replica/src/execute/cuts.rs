//! Cuts the state at blocks that every replica picks alike, for snapshots and for comparing.

use std::sync::Arc;

use consensus::{Cut, CutSlot, Cuts, Position};
use host::{Host, Worker};
use ledger::{CUTS_KEPT, Cutting, Ledger, Recorder, Rules};
use wire::{Span, Stamp};

use super::History;
use crate::fingerprint::{Fingerprint, Sink, Subject, starts_period};

pub struct Cutter {
    period: Span,
    /// Encodes and hashes what is copied.
    recorder: Worker<Recorder>,
    sink: Sink,
    history: Arc<dyn History>,
    /// `None` until there is a state.
    cuts: Option<Cuts>,
    next_number: u64,
    running: Option<(Cutting, Position, CutSlot)>,
}

impl Cutter {
    pub fn new(host: &Host, period: Span, sink: Sink, history: Arc<dyn History>) -> Self {
        let recorder = host.worker("cuts", Recorder::default());
        Self { period, recorder, sink, history, cuts: None, next_number: 0, running: None }
    }

    /// Goes on with the chain of a state that has just been loaded.
    pub fn restart(&mut self, recorder: Recorder, cuts: Cuts) {
        (self.next_number, self.running, self.cuts) = (recorder.next_number(), None, Some(cuts));
        self.recorder.submit(|old| *old = recorder);
    }

    /// Begins a cut if `ledger`'s last block, which followed one stamped `previous`, is due for it.
    pub fn after_block<R: Rules>(
        &mut self,
        previous: Stamp,
        position: Position,
        ledger: &mut Ledger<R>,
    ) {
        if starts_period(previous, ledger.last().stamp, self.period)
            && let Some(slot) = self.cuts.as_ref().and_then(Cuts::reserve)
        {
            self.running = Some((ledger.begin_cut(self.next_number), position, slot));
            self.next_number += 1;
        }
    }

    /// Copies rows until the cut is whole or `is_time_up`, and returns whether more are left.
    pub fn work<R: Rules>(
        &mut self,
        ledger: &mut Ledger<R>,
        is_time_up: impl Fn() -> bool,
    ) -> bool {
        let Some((cutting, ..)) = &mut self.running else { return false };
        let mut pieces = vec![cutting.step(ledger)];
        while !cutting.is_finished() && !is_time_up() {
            pieces.push(cutting.step(ledger));
        }
        let finished = self.running.take_if(|(cutting, ..)| cutting.is_finished());
        let (sink, history) = (self.sink.clone(), self.history.clone());
        self.recorder.submit(move |recorder| {
            let cut = pieces.into_iter().filter_map(|piece| recorder.add(piece)).last();
            let Some((cut, (_, position, slot))) = cut.zip(finished) else { return };
            let ledger::Cut { number, block, hash, bytes } = cut;
            sink(Fingerprint { block: block.number, subject: Subject::State, hash });
            let needs = (number as usize).min(CUTS_KEPT - 1);
            slot.fill(Cut { position, hash: hash.0, needs, bytes, history: history.save() });
        });
        self.running.is_some()
    }
}
