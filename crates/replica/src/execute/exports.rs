//! Takes copies of the state for export, at blocks that every replica picks alike.

use ledger::{Export, Ledger, Rules};
use tokio::sync::oneshot;
use wire::{BlockInfo, Refusal, Stamp};

type Exported = (BlockInfo, Box<dyn Iterator<Item = Result<Vec<u8>, Refusal>> + Send>);

/// Copies the state after the first block with at least this stamp, unless that block has passed.
pub type Exporter = Box<dyn Fn(Stamp) -> oneshot::Receiver<Exported> + Send + Sync>;

/// The exports that wait for their block.
#[derive(Default)]
pub struct Awaited(Vec<(Stamp, oneshot::Sender<Exported>)>);

impl Awaited {
    pub fn add(&mut self, from: Stamp, reader: oneshot::Sender<Exported>) {
        self.0.retain(|(_, reader)| !reader.is_closed());
        self.0.push((from, reader));
    }

    /// `previous` is the stamp of the block before the one that `ledger` has just executed.
    pub fn after_block<R: Rules>(&mut self, previous: Stamp, ledger: &Ledger<R>) {
        let at = *ledger.last();
        for (from, reader) in self.0.extract_if(.., |(from, _)| *from <= at.stamp) {
            if previous < from {
                _ = reader.send((at, Box::new(Export::of(ledger))));
            }
        }
    }
}
