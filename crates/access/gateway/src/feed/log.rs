//! A topic's recent updates, each encoded once for all its readers.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use client::{At, EncodedItem, Heading};
use tokio::time::Instant;
use wire::stream::{Response, Resume};
use wire::{BlockInfo, Event, Refusal, Stamp, View};

use crate::limits::{SNAPSHOT_KEPT, UPDATE_BYTES_KEPT, UPDATES_KEPT};

/// Where `sequence` is in an encoded snapshot or update: straight after the variant's tag.
const SEQUENCE: std::ops::Range<usize> = 1..9;

/// A snapshot or an update, without the number that each subscriber gives it.
pub struct Step {
    block: u64,
    stamp: Stamp,
    is_snapshot: bool,
    arrived: Instant,
    encoded: Box<[u8]>,
    /// Its text, which is made when a reader first needs it.
    text: OnceLock<Option<Box<str>>>,
}

impl Step {
    pub(super) fn new(
        EncodedItem { heading, response }: EncodedItem,
        arrived: Instant,
    ) -> Arc<Self> {
        let (Heading { is_snapshot, at, .. }, text) = (heading, OnceLock::new());
        let (block, stamp) = (at.number, at.stamp);
        Arc::new(Self { block, stamp, is_snapshot, arrived, encoded: response, text })
    }

    fn encode(response: Response) -> Arc<Self> {
        let response = response.into_bytes().into_boxed_slice();
        let heading = Heading::of(&response).expect("it is a snapshot or an update");
        Self::new(EncodedItem { heading, response }, Instant::now())
    }

    pub(super) fn update(at: BlockInfo, events: Vec<Event>) -> Arc<Self> {
        Self::encode(Response::Update { sequence: 0, at, events })
    }

    pub(super) fn snapshot(At { at, value }: At<View>) -> Arc<Self> {
        Self::encode(Response::Snapshot { sequence: 0, at, view: value })
    }

    /// Where a reader is after this step, which it numbered `sequence`.
    pub(super) fn place(&self, sequence: u64) -> Resume {
        Resume { sequence, block: self.block, stamp: Some(self.stamp) }
    }

    pub(super) fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub(crate) fn bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn is_snapshot(&self) -> bool {
        self.is_snapshot
    }

    /// This step as `render` writes it. Only the first reader pays for that, and for decoding it.
    pub fn text(&self, render: impl FnOnce(Response) -> String) -> Result<&str, Refusal> {
        let text =
            self.text.get_or_init(|| Some(render(Response::read(&self.encoded).ok()?).into()));
        text.as_deref()
            .ok_or_else(|| Refusal::unavailable("this gateway cannot read the feed; upgrade it"))
    }

    /// Appends the [`Response`] that has this `sequence`.
    pub(crate) fn write(&self, sequence: u64, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(&self.encoded);
        out[start..][SEQUENCE].copy_from_slice(&sequence.to_le_bytes());
    }
}

#[derive(Default)]
pub(super) struct Log {
    /// Every update after this place is here. `None` until the feed has started.
    floor: Option<Resume>,
    snapshot: Option<Arc<Step>>,
    updates: VecDeque<Arc<Step>>,
    bytes: usize,
    /// No update is still to come up to this place.
    through: Option<Resume>,
    ended: Option<Box<Refusal>>,
    /// What a reader is told in place of waiting, while the ledger cannot be heard.
    silence: Option<Box<Refusal>>,
    /// Whether it is told so in place of updates too, because they come late.
    is_late: bool,
}

/// What a reader should do.
pub(super) enum Next {
    Step(Arc<Step>),
    Wait,
    /// Get a snapshot from the ledger, of a block that the log covers.
    Snapshot,
}

impl Log {
    /// A place with a later block and an earlier stamp than the floor's was undone by a restore.
    pub fn covers(&self, place: Resume) -> bool {
        self.floor.is_some_and(|floor| {
            floor.block <= place.block && !place.is_before(floor.stamp.unwrap_or_default())
        })
    }

    /// What follows for a reader that has seen everything up to `after`, or nothing.
    ///
    /// Its snapshot may be of a restored ledger that this log has yet to hear from. Updates that are
    /// older than the stamp that it has `seen` were then undone.
    pub fn next(&self, after: Option<Resume>, seen: Stamp) -> Result<Next, Refusal> {
        if let Some(refusal) =
            self.ended.as_ref().or(self.silence.as_ref().filter(|_| self.is_late))
        {
            return Err(Refusal::clone(refusal));
        }
        let next = match after.filter(|after| self.covers(*after)) {
            _ if self.floor.is_none() => Next::Wait,
            Some(after) => {
                let unseen =
                    self.updates.partition_point(|it| it.block <= after.block || it.stamp < seen);
                self.updates.get(unseen).cloned().map_or(Next::Wait, Next::Step)
            }
            None => self.snapshot.clone().map_or(Next::Snapshot, Next::Step),
        };
        match (next, &self.silence) {
            (Next::Wait | Next::Snapshot, Some(refusal)) => Err(Refusal::clone(refusal)),
            (next, _) => Ok(next),
        }
    }

    pub fn is_silent(&self) -> bool {
        self.silence.is_some() && self.ended.is_none()
    }

    /// Where a reader at `place` may resume from.
    pub fn quiet_until(&self, place: Resume) -> Resume {
        let has_all =
            self.covers(place) && self.updates.back().is_none_or(|it| it.block <= place.block);
        self.through.filter(|through| has_all && through.block > place.block).unwrap_or(place)
    }

    /// Notes how far the feed has come, and whether it is silent. Returns whether readers must hear.
    pub fn mark(&mut self, through: Option<Resume>, silence: Option<Refusal>) -> bool {
        let is_news = silence.is_some() != self.silence.is_some();
        self.is_late &= silence.is_some();
        (self.through, self.silence) = (through, silence.map(Box::new));
        is_news
    }

    /// Adds a snapshot or an update. One that does not end a `silence` has come late.
    pub fn add(&mut self, step: Arc<Step>, silence: Option<Refusal>) {
        if step.is_snapshot {
            self.restart(step)
        } else {
            self.push(step)
        }
        (self.is_late, self.silence) = (silence.is_some(), silence.map(Box::new));
    }

    /// Puts in the updates `replayed` from the place `from`, if they have `reached` what it holds.
    pub fn extend_back(&mut self, from: Resume, replayed: &[Arc<Step>], reached: Resume) -> bool {
        let Some(floor) = self.floor.filter(|_| self.covers(reached)) else { return false };
        for update in replayed.iter().rev().filter(|it| it.block <= floor.block) {
            self.bytes += update.encoded.len();
            self.updates.push_front(update.clone());
        }
        let (block, stamp) = (from.block.min(floor.block), from.stamp.min(floor.stamp));
        self.floor = Some(Resume { block, stamp, ..floor });
        true
    }

    pub fn start_after(&mut self, place: Resume) {
        self.floor = Some(place);
    }

    /// Starts again from a snapshot, because what came before it is unknown or was lost.
    pub fn restart(&mut self, snapshot: Arc<Step>) {
        *self =
            Self { floor: Some(snapshot.place(0)), snapshot: Some(snapshot), ..Self::default() };
    }

    pub fn push(&mut self, update: Arc<Step>) {
        let now = update.arrived;
        self.bytes += update.encoded.len();
        self.trim(now);
        self.updates.push_back(update);
    }

    pub fn end(&mut self, refusal: Refusal) {
        self.ended = Some(Box::new(refusal));
    }

    /// Drops what is too old or too much.
    pub fn trim(&mut self, now: Instant) {
        while let Some(oldest) = self.updates.pop_front_if(|oldest| {
            self.bytes > UPDATE_BYTES_KEPT || now - oldest.arrived >= UPDATES_KEPT
        }) {
            self.bytes -= oldest.encoded.len();
            (self.floor, self.snapshot) = (Some(oldest.place(0)), None);
        }
        if self.updates.is_empty() {
            self.updates.shrink_to_fit();
        }
        self.snapshot.take_if(|snapshot| now - snapshot.arrived >= SNAPSHOT_KEPT);
    }
}

#[cfg(test)]
mod tests {
    use wire::{Key, Margin};

    use super::*;

    fn at(number: u64) -> BlockInfo {
        BlockInfo { number, ..BlockInfo::default() }
    }

    fn update(sequence: u64, block: u64, events: usize) -> Response {
        Response::Update {
            sequence,
            at: at(block),
            events: vec![Event::Breach { account: Key::FUND, figures: None }; events],
        }
    }

    fn log_of(blocks: &[u64], events: usize) -> Log {
        let mut log = Log::default();
        log.restart(Step::snapshot(At { at: at(10), value: View::Margin(Margin::default()) }));
        blocks.iter().for_each(|block| log.push(Step::encode(update(0, *block, events))));
        log
    }

    fn next(log: &Log, after: Option<u64>) -> String {
        match log.next(after.map(|block| Resume::after(0, at(block))), Stamp(0)).unwrap() {
            Next::Step(step) if step.is_snapshot => format!("snapshot {}", step.block),
            Next::Step(step) => format!("update {}", step.block),
            Next::Wait => "wait".into(),
            Next::Snapshot => "ask".into(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_reader_gets_what_follows_its_own_block() {
        let log = log_of(&[12, 15], 1);
        let afters = [None, Some(9), Some(10), Some(13), Some(15), Some(u64::MAX)];
        let expected = ["snapshot 10", "snapshot 10", "update 12", "update 15", "wait", "wait"];
        assert_eq!(afters.map(|after| next(&log, after)), expected);
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_whose_updates_were_dropped_needs_a_snapshot() {
        let too_much = log_of(&[12, 15], UPDATE_BYTES_KEPT / 40);
        assert_eq!([10, 12].map(|after| next(&too_much, Some(after))), ["ask", "update 15"]);

        let mut too_old = log_of(&[12, 15], 1);
        too_old.trim(Instant::now() + SNAPSHOT_KEPT);
        assert_eq!([None, Some(12)].map(|after| next(&too_old, after)), ["ask", "update 15"]);
        too_old.trim(Instant::now() + UPDATES_KEPT);
        assert_eq!(too_old.updates.capacity(), 0);
        assert_eq!([12, 15].map(|after| next(&too_old, Some(after))), ["ask", "wait"]);
    }

    #[tokio::test]
    async fn a_reader_whose_block_a_restore_undid_gets_the_snapshot() {
        let at = |number, stamp| BlockInfo { stamp: Stamp(stamp), ..at(number) };
        let mut log = Log::default();
        log.restart(Step::snapshot(At { at: at(8, 500), value: View::Margin(Margin::default()) }));
        let next = |at| log.next(Some(Resume::after(0, at)), at.stamp).unwrap();
        assert!(matches!(next(at(10, 100)), Next::Step(step) if step.is_snapshot));
        assert!(matches!(next(at(10, 502)), Next::Wait));
    }

    #[tokio::test]
    async fn no_undone_update_follows_a_snapshot_of_the_restored_ledger() {
        let restored = BlockInfo { stamp: Stamp(500), ..at(11) };
        let next = log_of(&[12, 15], 1).next(Some(Resume::after(0, restored)), restored.stamp);
        assert!(matches!(next, Ok(Next::Wait)));
    }

    #[tokio::test]
    async fn a_reader_passes_a_mark_only_once_it_has_every_update() {
        let (mut log, place) = (log_of(&[12], 1), |block| Resume::after(0, at(block)));
        log.mark(Some(place(40)), None);
        assert_eq!([9, 10, 12].map(|block| log.quiet_until(place(block)).block), [9, 10, 40]);
    }

    #[tokio::test]
    async fn a_replay_is_put_in_once_it_has_reached_the_log() {
        let (mut log, place) = (log_of(&[12], 1), |block| Resume::after(0, at(block)));
        let replayed = [7, 10, 12].map(|block| Step::encode(update(0, block, 1)));
        assert!(!log.extend_back(place(5), &replayed[..1], place(7)));
        assert!(log.extend_back(place(5), &replayed, place(12)));
        let expected = ["snapshot 10", "update 7", "update 10", "update 12", "wait"];
        assert_eq!([4, 5, 7, 10, 12].map(|after| next(&log, Some(after))), expected);
    }

    #[tokio::test]
    async fn a_step_that_cannot_be_decoded_has_no_text() {
        let response = Box::from(&update(0, 3, 2).into_bytes()[..60]);
        let heading = Heading::of(&response).unwrap();
        let step = Step::new(EncodedItem { heading, response }, Instant::now());
        assert_eq!(step.text(|_| String::new()).unwrap_err().code(), "unavailable");
    }

    #[tokio::test]
    async fn a_step_is_written_with_its_readers_number() {
        let snapshot = |sequence, view| Response::Snapshot { sequence, at: at(3), view };
        let responses = |sequence| {
            [update(sequence, 3, 2), snapshot(sequence, View::Margin(Margin::default()))]
        };
        let steps = responses(0).map(Step::encode);
        for sequence in [41, 42] {
            for (step, response) in steps.iter().zip(responses(sequence)) {
                let mut out = vec![7];
                step.write(sequence, &mut out);
                assert_eq!(out[1..], response.into_bytes());
            }
        }
    }
}
