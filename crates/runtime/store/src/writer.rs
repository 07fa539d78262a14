//! The log's thread: turns everything that is waiting into one write and one sync.
//!
//! A write begins only after the one before it is synced. So only the last can ever be torn, and
//! recovery may call any other bad write damage.

use std::collections::VecDeque;
use std::sync::Arc;

use host::Worker;

use crate::Result;
use crate::batch::{Batch, Record, State};
use crate::deleted::{is_deleted, write_back};
use crate::index::Ticket;
use crate::janitor::{FILL_BYTES, Janitor};
use crate::segment::{Place, Segment, Used};
use crate::shared::{Change, Shared};
use crate::witness::Witness;

/// More than a record takes, payloads and votes aside.
const RECORD_BYTES: usize = 64;
/// Each write looks whether its own segment has been deleted, and this often at every file.
const FULL_CHECK_GAP_MICROS: u64 = 1_000_000;

pub(crate) struct Writer {
    pub(crate) shared: Arc<Shared>,
    pub(crate) janitor: Worker<Janitor>,
    pub(crate) witness: Witness,
    /// Oldest first. Writes go to the last.
    pub(crate) segments: VecDeque<Used>,
    pub(crate) offset: u64,
    /// How much of the next segment the janitor has been asked for.
    pub(crate) ordered: u64,
    pub(crate) state: State,
    /// When every file was last looked for, in boot-time microseconds.
    pub(crate) checked_at: u64,
}

/// A write, and where its entries will lie.
struct Draft {
    batch: Batch,
    places: Vec<(u64, Ticket, Place)>,
}

impl Writer {
    /// The first write of this start, after which no earlier copy of the disk passes as current.
    pub(crate) fn start(&mut self, changes: Vec<Change>) -> Result<()> {
        let repair = self.shared.repair.lock().take();
        if let Some(repair) = repair
            && let Some(segment) = repair.run(&self.shared)?
        {
            self.offset = segment.start;
            self.segments.push_back(Used::new(segment));
        }
        self.write(changes)
    }

    /// Writes and completes every waiting change.
    pub(crate) fn drain(&mut self) {
        let shared = self.shared.clone();
        let mut view = shared.view.lock();
        let queue = std::mem::take(&mut view.queue);
        view.is_queue_due = false;
        drop(view);
        let (changes, completions): (Vec<_>, Vec<_>) = queue.into_iter().unzip();
        let has_started = shared.repair.lock().is_none();
        let result = shared.guard(|| match has_started {
            true => self.write(changes),
            // There is no witness yet, so a touch would show nothing.
            false if changes.iter().all(|it| matches!(it, Change::Touch | Change::Nothing)) => {
                Ok(())
            }
            false => self.start(changes),
        });
        shared.view.lock().waiting_since.pop_front();
        completions.into_iter().for_each(|complete| complete(result.clone()));
    }

    fn write(&mut self, changes: Vec<Change>) -> Result<()> {
        let bytes = changes.iter().map(estimate_bytes).sum();
        self.make_room(bytes as u64);
        let mut draft = Draft { batch: Batch::with_capacity(bytes), places: Vec::new() };
        if self.offset == self.segment().start {
            self.push_state(&mut draft);
        }
        for change in changes {
            self.encode(change, &mut draft)?;
        }
        if !draft.batch.is_empty() {
            self.sync(draft.batch)?;
            self.write_back_deleted()?;
        }
        self.witness.update(*self.shared.mark.lock())?;

        let mut view = self.shared.view.lock();
        for (index, ticket, place) in draft.places {
            view.index.written(index, ticket, place);
        }
        view.index.evict(self.shared.options.cache_bytes);
        drop(view);
        self.retire_unneeded();
        self.order_spare();
        Ok(())
    }

    fn encode(&mut self, change: Change, draft: &mut Draft) -> Result<()> {
        match change {
            Change::Append(entries) => {
                let used = self.segments.back_mut().expect("there is always a segment");
                for (entry, ticket) in entries {
                    let offset = self.offset + draft.batch.push_entry(entry.id, &entry.payload);
                    let place = Place::of(&entry.payload, &used.segment, offset);
                    draft.places.push((entry.id.index, ticket, place));
                    used.holds(entry.id.index);
                }
            }
            Change::Truncate(from) => draft.batch.push(&Record::Truncate { from }),
            // No log is that long, so this drops nothing.
            Change::Nonce(nonce) => draft.batch.push(&Record::Truncate { from: nonce | 1 << 63 }),
            Change::Vote(vote) => {
                self.state.vote = Some(vote);
                self.push_state(draft);
            }
            Change::Purge(through) => {
                self.state.purged = Some(through);
                self.push_state(draft);
            }
            Change::Snapshot(last) => {
                self.state.snapshot = Some(last);
                self.push_state(draft);
            }
            Change::Vouch(floor) => self.witness.vouch(floor)?,
            Change::Touch if self.state.vote.is_some() => self.push_state(draft),
            Change::Touch | Change::Nothing => {}
        }
        Ok(())
    }

    /// Records the state, which frees the older segments whose entries have all been purged.
    fn push_state(&mut self, draft: &mut Draft) {
        let purged = self.state.purged.map(|id| id.index);
        let needed = self.segments.iter().find(|used| used.highest_index > purged);
        self.state.oldest_segment = needed.map_or(self.segment(), |used| &used.segment).number;
        draft.batch.push(&Record::State(self.state.clone()));
    }

    fn sync(&mut self, batch: Batch) -> Result<()> {
        let segment = self.segment();
        let mut last = self.shared.mark.lock();
        let (bytes, mark) = batch.finish(segment.salt, *last);
        segment.file.write_at(self.offset, &bytes)?;
        segment.file.sync()?;
        self.offset += bytes.len() as u64;
        *last = mark;
        Ok(())
    }

    pub(crate) fn write_back_deleted(&mut self) -> Result<()> {
        let (now, mut first) = (self.shared.clock.boot_micros(), self.segments.len() - 1);
        if now.saturating_sub(self.checked_at) >= FULL_CHECK_GAP_MICROS {
            (self.checked_at, first) = (now, 0);
            self.write_back_snapshot();
        }
        self.write_back_segments(first)
    }

    /// Those that have been deleted, from the one in place `first` on.
    pub(crate) fn write_back_segments(&mut self, first: usize) -> Result<()> {
        let folder = &*self.shared.folder;
        for Used { segment, .. } in self.segments.range_mut(first..) {
            let name = Segment::name(segment.number);
            if is_deleted(folder, &name) {
                write_back(folder, &name, &*segment.file)?;
                *segment = Arc::new(Segment::open(folder, segment.number)?);
            }
        }
        Ok(())
    }

    /// The janitor does it, since snapshots are published on its thread.
    fn write_back_snapshot(&self) {
        let shared = self.shared.clone();
        if shared.snapshot().is_some_and(|it| it.has_deleted_files(&*shared.folder)) {
            self.janitor.submit(move |_| {
                let Some(snapshot) = shared.snapshot() else { return };
                drop(shared.guard(|| snapshot.publish(&shared)));
            });
        }
    }

    /// Moves on to the spare segment if this one is full. Until there is a spare, this one grows.
    fn make_room(&mut self, bytes: u64) {
        let full = self.offset + bytes > self.segment().capacity;
        if !full || self.offset == self.segment().start {
            return;
        }
        let Some(spare) = self.shared.spare.lock().take() else { return };
        self.offset = spare.start;
        self.segments.push_back(Used::new(spare));
        self.ordered = 0;
    }

    /// Has the next segment filled piece by piece, to be ready when this one is three quarters full.
    fn order_spare(&mut self) {
        let (number, capacity) = (self.segment().number + 1, self.segment().capacity);
        let size = self.shared.options.segment_bytes(2 * capacity);
        let ready_at = (capacity / 4 * 3).max(1);
        let due = (size * self.offset.min(ready_at) / ready_at + 1).next_multiple_of(FILL_BYTES);
        let bytes = due.min(size);
        if bytes <= self.ordered {
            return;
        }
        self.ordered = bytes;
        let shared = self.shared.clone();
        self.janitor.submit(move |janitor| match bytes < size {
            true => drop(shared.guard(|| janitor.fill(number, bytes))),
            false => {
                let spare = shared.guard(|| janitor.prepare(number, size));
                *shared.spare.lock() = spare.ok();
            }
        });
    }

    fn retire_unneeded(&mut self) {
        let oldest = self.state.oldest_segment;
        while let Some(used) = self.segments.pop_front_if(|used| used.segment.number < oldest) {
            let shared = self.shared.clone();
            self.janitor.submit(move |janitor| drop(shared.guard(|| janitor.retire(used.segment))));
        }
        let mut numbers = self.shared.segments.lock();
        numbers.clear();
        numbers.extend(self.segments.iter().map(|used| used.segment.number));
    }

    fn segment(&self) -> &Arc<Segment> {
        &self.segments.back().expect("there is always a segment").segment
    }
}

fn estimate_bytes(change: &Change) -> usize {
    match change {
        Change::Append(entries) => {
            entries.iter().map(|(entry, _)| RECORD_BYTES + entry.payload.len()).sum()
        }
        _ => RECORD_BYTES,
    }
}
