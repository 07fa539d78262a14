//! A state machine that is the list of its blocks, and that cuts itself incrementally.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use parking_lot::Mutex;
use tidewater_consensus::{Cut, Cuts, Disowned, Entry, Position, Saved, StateHash, StateMachine};
use tokio::time::{Instant, sleep, sleep_until};

/// A cut holds the new blocks and one in this many of the others, so this many cuts hold them all.
pub const CUTS_KEPT: usize = 3;

/// A cut's number, and some blocks by their place in the list.
type Rows = (usize, BTreeMap<usize, String>);

pub fn genesis() -> Vec<u8> {
    borsh::to_vec(&Rows::default()).unwrap()
}

/// What one replica has been given.
#[derive(Default)]
pub struct Delivered {
    pub blocks: Vec<String>,
    pub position: Position,
    pub restores: u32,
    /// How many blocks the last restored state held.
    pub restored: usize,
    /// Until then it is too busy to take more.
    pub busy_until: Option<Instant>,
    /// How long a restore takes.
    pub load_time: Duration,
    /// It cuts at the indexes that are multiples of this.
    pub cut_every: u64,
    /// Whether its cuts go wrong after they are hashed.
    pub garbles_cuts: bool,
    pub is_disowned: bool,
    /// The last cut's number, and how many blocks there were then.
    last_cut: (usize, usize),
    sink: Option<Cuts>,
}

pub fn hash(blocks: &[String]) -> StateHash {
    let mut hash = StateHash::default();
    hash[..4].copy_from_slice(&crc32fast::hash(&borsh::to_vec(blocks).unwrap()).to_le_bytes());
    hash
}

/// The last cut's number, and the blocks.
fn load(saved: Saved) -> io::Result<(usize, Vec<String>)> {
    let (mut number, mut rows) = Rows::default();
    for mut cut in saved.cuts {
        let cut: Rows = borsh::from_reader(&mut cut)?;
        number = cut.0;
        rows.extend(cut.1);
    }
    let blocks = Vec::from_iter(rows.into_values());
    if saved.hash.is_some_and(|saved| saved != hash(&blocks)) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok((number, blocks))
}

impl Delivered {
    fn cut(&mut self) {
        let Some(slot) = self.sink.as_ref().and_then(Cuts::reserve) else { return };
        let (number, old) = (self.last_cut.0 + 1, self.last_cut.1);
        self.last_cut = (number, self.blocks.len());
        let is_due = |(row, _): &(usize, _)| *row >= old || row % CUTS_KEPT == number % CUTS_KEPT;
        let mut rows = BTreeMap::from_iter(self.blocks.iter().cloned().enumerate().filter(is_due));
        rows.values_mut().filter(|_| self.garbles_cuts).for_each(|block| block.push('?'));
        slot.fill(Cut {
            position: self.position,
            hash: hash(&self.blocks),
            needs: number.min(CUTS_KEPT - 1),
            bytes: (&borsh::to_vec(&(number, rows)).unwrap()).into(),
            history: future::ready(()).boxed(),
        });
    }

    fn restore(&mut self, saved: Saved, sink: Cuts) -> io::Result<()> {
        let position = saved.position;
        let (number, blocks) = load(saved)?;
        (self.restores, self.restored) = (self.restores + 1, blocks.len());
        (self.last_cut, self.sink) = ((number, blocks.len()), Some(sink));
        (self.blocks, self.position) = (blocks, position);
        Ok(())
    }
}

#[derive(Clone, Default)]
pub struct List(pub Arc<Mutex<Delivered>>);

impl StateMachine for List {
    fn apply(&mut self, entries: Vec<Entry>) -> BoxFuture<'_, ()> {
        let mut list = self.0.lock();
        for entry in entries {
            assert_eq!(entry.position.index, list.position.index + 1, "a gap in the log");
            list.position = entry.position;
            // Trailing spaces take room in the log but not in the state.
            let text = |block: Bytes| str::from_utf8(block.trim_ascii_end()).unwrap().to_owned();
            list.blocks.extend(entry.block.map(text));
            if list.position.index.is_multiple_of(list.cut_every) {
                list.cut();
            }
        }
        list.busy_until.map_or(future::ready(()).boxed(), |time| sleep_until(time).boxed())
    }

    fn restore(&mut self, saved: Saved, sink: Cuts) -> BoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            let load_time = self.0.lock().load_time;
            if !load_time.is_zero() {
                sleep(load_time).await;
            }
            self.0.lock().restore(saved, sink)
        })
    }

    fn founding_state(&self) -> Option<Vec<u8>> {
        Some(genesis())
    }

    fn checker(&self) -> tidewater_consensus::Checker {
        |saved| load(saved).is_ok()
    }

    fn disown(&mut self, _: Disowned) -> BoxFuture<'_, io::Result<()>> {
        self.0.lock().is_disowned = true;
        future::ok(()).boxed()
    }
}
