//! Copies the state for export, at blocks that every replica picks alike.

use ledger::{Copying, Export, Ledger, Rules};
use tokio::sync::oneshot;
use wire::{BlockInfo, Refusal, Stamp};

type Exported = (BlockInfo, Box<dyn Iterator<Item = Result<Vec<u8>, Refusal>> + Send>);

/// Copies the state after the first block with at least this stamp, unless that block has passed.
pub type Exporter = Box<dyn Fn(Stamp) -> oneshot::Receiver<Exported> + Send + Sync>;

pub struct Exports<R> {
    /// Those that wait for their block.
    awaited: Vec<(Stamp, oneshot::Sender<Exported>)>,
    running: Vec<(BlockInfo, Copying<R>, oneshot::Sender<Exported>)>,
}

impl<R: Rules> Exports<R> {
    pub fn new() -> Self {
        Self { awaited: vec![], running: vec![] }
    }

    pub fn add(&mut self, from: Stamp, reader: oneshot::Sender<Exported>) {
        self.awaited.retain(|(_, reader)| !reader.is_closed());
        self.awaited.push((from, reader));
    }

    /// Gives up the copies of a state that has been replaced.
    pub fn restart(&mut self) {
        self.running.clear();
    }

    /// `previous` is the stamp of the block before the one that `ledger` has just executed.
    pub fn after_block(&mut self, previous: Stamp, ledger: &mut Ledger<R>) {
        let at = *ledger.last();
        for (from, reader) in self.awaited.extract_if(.., |(from, _)| *from <= at.stamp) {
            if previous < from && !reader.is_closed() {
                self.running.push((at, Copying::of(ledger), reader));
            }
        }
    }

    /// Copies rows until a copy is whole or `is_time_up`, and returns whether more are left.
    pub fn work(&mut self, ledger: &mut Ledger<R>, is_time_up: impl Fn() -> bool) -> bool {
        let Some((_, copying, _)) = self.running.first_mut() else { return false };
        copying.step(ledger);
        while !copying.is_finished() && !is_time_up() {
            copying.step(ledger);
        }
        if copying.is_finished() {
            let (at, copying, reader) = self.running.remove(0);
            // The reader's thread puts it together, when it asks for the first page.
            let pages = [copying].into_iter().flat_map(|it| Export::of(it.assemble()));
            _ = reader.send((at, Box::new(pages)));
        }
        !self.running.is_empty()
    }
}
