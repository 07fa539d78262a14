//! Copies the state for export, at blocks that every replica picks alike.

use bytes::Bytes;
use ledger::{Copying, Export, Ledger, Rules};
use tokio::sync::oneshot;
use wire::{BlockInfo, Refusal, Stamp};

/// The size of a page of [`Wanted::State`].
const PAGE_BYTES: usize = 1 << 20;

type Pages = Box<dyn Iterator<Item = Result<Bytes, Refusal>> + Send>;
type Reader = oneshot::Sender<(BlockInfo, Pages)>;

pub type Exporter = Box<dyn Fn(Wanted) -> oneshot::Receiver<(BlockInfo, Pages)> + Send + Sync>;

#[derive(Clone, Copy)]
pub enum Wanted {
    /// Answers to queries, after the first block with at least this stamp, unless that has passed.
    Answers { from: Stamp },
    /// The encoded state after the next block.
    State,
}

impl Wanted {
    /// The reader's thread puts the copy together, when it asks for the first page.
    fn pages<R: Rules>(self, copying: Copying<R>) -> Pages {
        let copies = [copying].into_iter();
        match self {
            Self::Answers { .. } => {
                let pages = copies.flat_map(|it| Export::of(it.assemble()));
                Box::new(pages.map(|page| page.map(Bytes::from)))
            }
            Self::State => Box::new(copies.flat_map(|copy| {
                let bytes = Bytes::from(copy.encode());
                let starts = (0..bytes.len()).step_by(PAGE_BYTES);
                starts.map(move |at| Ok(bytes.slice(at..bytes.len().min(at + PAGE_BYTES))))
            })),
        }
    }
}

pub struct Exports<R> {
    /// Those that wait for their block.
    awaited: Vec<(Wanted, Reader)>,
    running: Vec<(BlockInfo, Copying<R>, Wanted, Reader)>,
}

impl<R: Rules> Exports<R> {
    pub fn new() -> Self {
        Self { awaited: vec![], running: vec![] }
    }

    pub fn add(&mut self, wanted: Wanted, reader: Reader) {
        self.awaited.retain(|(_, reader)| !reader.is_closed());
        self.awaited.push((wanted, reader));
    }

    /// Gives up the copies of a state that has been replaced.
    pub fn restart(&mut self) {
        self.running.clear();
    }

    /// `previous` is the stamp of the block before the one that `ledger` has just executed.
    pub fn after_block(&mut self, previous: Stamp, ledger: &mut Ledger<R>) {
        let at = *ledger.last();
        let is_due =
            |(wanted, _): &mut _| !matches!(*wanted, Wanted::Answers { from } if from > at.stamp);
        for (wanted, reader) in self.awaited.extract_if(.., is_due) {
            let has_passed = matches!(wanted, Wanted::Answers { from } if from <= previous);
            if !has_passed && !reader.is_closed() {
                self.running.push((at, Copying::of(ledger), wanted, reader));
            }
        }
    }

    /// Copies rows until a copy is whole or `is_time_up`, and returns whether more are left.
    pub fn work(&mut self, ledger: &mut Ledger<R>, is_time_up: impl Fn() -> bool) -> bool {
        let Some((_, copying, ..)) = self.running.first_mut() else { return false };
        copying.step(ledger);
        while !copying.is_finished() && !is_time_up() {
            copying.step(ledger);
        }
        if copying.is_finished() {
            let (at, copying, wanted, reader) = self.running.remove(0);
            _ = reader.send((at, wanted.pages(copying)));
        }
        !self.running.is_empty()
    }
}
