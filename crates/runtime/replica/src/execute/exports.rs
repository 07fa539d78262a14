//! Copies the state for export, at blocks that every replica picks alike.
//!
//! Each export has a turn, which it holds for as long as it holds any of the state. That may be
//! longer than its reader waits.

use admission::turns::Turn;
use bytes::Bytes;
use ledger::{Copying, Export, Ledger, Rules};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use wire::{BlockInfo, Refusal, Stamp};

use super::restored::Job;

/// The size of a page of [`Wanted::State`].
const PAGE_BYTES: usize = 1 << 20;

type Rest = Box<dyn Iterator<Item = Result<Bytes, Refusal>> + Send>;
type Reader = oneshot::Sender<(BlockInfo, Pages)>;

pub type Exporter =
    Box<dyn Fn(Wanted, Turn) -> oneshot::Receiver<(BlockInfo, Pages)> + Send + Sync>;

pub struct Pages {
    pub rest: Rest,
    turn: Option<Turn>,
}

impl Pages {
    /// Renews its turn's lease until `end`, and makes the next page.
    pub fn next_on_lease(&mut self, end: Instant) -> Option<Result<Bytes, Refusal>> {
        self.turn.iter().for_each(|turn| turn.lease(end));
        self.rest.next()
    }
}

pub struct Order {
    pub wanted: Wanted,
    pub reader: Reader,
    /// The export that a restore calls for needs none.
    pub turn: Option<Turn>,
}

#[derive(Clone, Copy)]
pub enum Wanted {
    /// Answers to queries, after the first block with at least this stamp, unless that has passed.
    Answers { from: Stamp },
    /// The encoded state after the next block.
    State,
    /// Answers to queries after the first block of the latest restore, if they were kept.
    Restored,
}

impl Order {
    /// The reader's thread puts the copy together, when it asks for the first page.
    fn fill<R: Rules>(self, at: BlockInfo, copying: Copying<R>) {
        let copies = [copying].into_iter();
        let rest: Rest = match self.wanted {
            Wanted::Answers { .. } | Wanted::Restored => {
                let pages = copies.flat_map(|it| Export::of(it.assemble()));
                Box::new(pages.map(|page| page.map(Bytes::from)))
            }
            Wanted::State => Box::new(copies.flat_map(|copy| {
                let bytes = Bytes::from(copy.encode());
                let starts = (0..bytes.len()).step_by(PAGE_BYTES);
                starts.map(move |at| Ok(bytes.slice(at..bytes.len().min(at + PAGE_BYTES))))
            })),
        };
        self.answer(at, rest);
    }

    pub fn answer(self, at: BlockInfo, rest: Rest) {
        _ = self.reader.send((at, Pages { rest, turn: self.turn }));
    }
}

pub struct Exports<R> {
    /// Those that wait for their block.
    awaited: Vec<Order>,
    running: Vec<(BlockInfo, Copying<R>, Order)>,
    /// Where the export after a restore is kept. A standby keeps none.
    pub keeper: Option<mpsc::UnboundedSender<Job>>,
    /// How many restores the state had been through before its last block.
    restores: usize,
}

impl<R: Rules> Exports<R> {
    pub fn new() -> Self {
        Self { awaited: vec![], running: vec![], keeper: None, restores: 0 }
    }

    pub fn add(&mut self, order: Order) {
        match (order.wanted, &self.keeper) {
            (Wanted::Restored, Some(keeper)) => _ = keeper.send(Job::Read(order)),
            (Wanted::Restored, None) => {}
            _ => self.awaited.push(order),
        }
    }

    /// Gives up the copies of a state that has been replaced with `ledger`.
    pub fn restart(&mut self, ledger: &Ledger<R>) {
        self.restores = ledger.restores().len();
        self.running.clear();
    }

    /// `previous` is the stamp of the block before the one that `ledger` has just executed.
    pub fn after_block(&mut self, previous: Stamp, ledger: &mut Ledger<R>) {
        let (at, restores) = (*ledger.last(), ledger.restores().len());
        if std::mem::replace(&mut self.restores, restores) < restores
            && let Some(keeper) = &self.keeper
        {
            let (reader, exported) = oneshot::channel();
            self.awaited.push(Order { wanted: Wanted::Restored, reader, turn: None });
            _ = keeper.send(Job::Write(exported));
        }
        let is_due =
            |it: &mut Order| !matches!(it.wanted, Wanted::Answers { from } if from > at.stamp);
        self.awaited.retain(|order| !order.reader.is_closed());
        for order in self.awaited.extract_if(.., is_due) {
            if !matches!(order.wanted, Wanted::Answers { from } if from <= previous) {
                self.running.push((at, Copying::of(ledger), order));
            }
        }
    }

    /// Copies rows until a copy is whole or `is_time_up`, and returns whether more are left.
    pub fn work(&mut self, ledger: &mut Ledger<R>, is_time_up: impl Fn() -> bool) -> bool {
        self.running.retain(|(.., order)| !order.reader.is_closed());
        let Some((_, copying, _)) = self.running.first_mut() else { return false };
        copying.step(ledger);
        while !copying.is_finished() && !is_time_up() {
            copying.step(ledger);
        }
        if copying.is_finished() {
            let (at, copying, order) = self.running.remove(0);
            order.fill(at, copying);
        }
        !self.running.is_empty()
    }
}
