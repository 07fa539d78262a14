//! Which followers a busy leader sends each entry at once, and which get a batch every [`BATCH_GAP`].
//!
//! A small block costs a follower its messages, wake-ups and sync, and a commit needs only two
//! followers. So the others are sent batches, if they have said that nobody is waiting for them. An entry
//! that is slow to commit goes to everyone, and those who then commit it take over. None of this bears
//! on safety. See journal/batching-for-followers.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::{SEATS, Seat};

/// It is well under the gap between heartbeats, and holds about seven blocks at full load.
const BATCH_GAP: Duration = Duration::from_millis(20);
/// An entry is sent to everyone once it has waited this many times the median of the recent commits.
const PATIENCE: u32 = 2;
/// Batches are made only while this many entries commit within [`BUSY_SPAN`], in a median time under
/// half of [`BATCH_GAP`]. A quiet ledger would gain nothing, and distant replicas' delays vary more.
const BUSY_COMMITS: usize = 8;
const BUSY_SPAN: Duration = Duration::from_millis(160);

pub(crate) struct Fanout {
    state: Mutex<State>,
    /// Set off when the next release has another time.
    rescheduled: Notify,
}

struct State {
    leader: Seat,
    replicas: [Replica; SEATS],
    last_index: u64,
    /// The index of each entry that has yet to commit, and when it was appended.
    uncommitted: VecDeque<(u64, Instant)>,
    /// The last entry that has been released to everyone.
    released_index: u64,
    /// When the held followers get their batch, if there are any.
    batch_at: Option<Instant>,
    /// When each of the latest entries committed, and how long it took. The newest is first.
    commits: VecDeque<(Instant, Duration)>,
    /// How long an entry may wait before it is sent to everyone.
    patience: Duration,
}

#[derive(Default)]
struct Replica {
    synced_index: u64,
    accepts_batches_until: Option<Instant>,
    /// Whether it was one of the three that committed the last entry.
    has_committed: bool,
    /// See [`Consensus::rely_on`](crate::Consensus::rely_on).
    is_relied_on: bool,
    /// Present while it is sent nothing. It wakes the task that sends.
    held: Option<Waker>,
}

impl Fanout {
    pub fn new(own: Seat) -> Self {
        Self { state: Mutex::new(State::new(own)), rescheduled: Notify::new() }
    }

    /// Releases each batch when it is due, for ever.
    pub async fn run(self: Arc<Self>) {
        loop {
            let (rescheduled, due) = (self.rescheduled.notified(), self.state.lock().due());
            let Some(due) = due else {
                rescheduled.await;
                continue;
            };
            if timeout_at(due, rescheduled).await.is_err() {
                self.state.lock().release_all();
            }
        }
    }

    /// Sends everything, and forgets the term.
    pub fn reset(&self) {
        self.change(|state| {
            state.release_all();
            *state = State::new(state.leader);
        });
    }

    pub fn allow_batches(&self, seat: Seat, until: Instant) {
        self.change(|state| state.replicas[usize::from(seat)].accepts_batches_until = Some(until));
    }

    pub fn rely_on(&self, is_relied_on: impl Fn(Seat) -> bool) {
        self.change(|state| {
            (0..)
                .zip(&mut state.replicas)
                .for_each(|(seat, it)| it.is_relied_on = is_relied_on(seat));
        });
    }

    /// This replica leads, and its log now ends at `index`.
    pub fn appended(&self, index: u64) {
        self.change(|state| {
            state.last_index = index;
            state.uncommitted.push_back((index, Instant::now()));
        });
    }

    /// Its own disk has the log up to `index`.
    pub fn synced(&self, index: u64) {
        self.change(|state| state.synced(state.leader, index));
    }

    /// So has the disk of the follower in `seat`.
    pub fn acknowledged(&self, seat: Seat, index: u64) {
        self.change(|state| state.synced(seat, index));
    }

    /// The follower in `seat` has been sent the log up to `index`, so its next batch may begin.
    pub fn sent(&self, seat: Seat, index: u64) {
        self.change(|state| {
            let now = Instant::now();
            if index >= state.last_index && state.may_hold(seat, now) {
                state.replicas[usize::from(seat)].held = Some(Waker::noop().clone());
                state.batch_at.get_or_insert(now + BATCH_GAP);
            }
        });
    }

    /// Whether the follower in `seat` is to be sent what there is.
    pub fn poll_released(&self, seat: Seat, context: &Context) -> Poll<()> {
        let held = &mut self.state.lock().replicas[usize::from(seat)].held;
        let Some(waker) = held else { return Poll::Ready(()) };
        waker.clone_from(context.waker());
        Poll::Pending
    }

    fn change(&self, edit: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        let due = state.due();
        edit(&mut state);
        if state.batch_at.is_some() {
            state.release_needed(Instant::now());
        }
        if state.due() != due {
            self.rescheduled.notify_one();
        }
    }
}

impl State {
    fn new(leader: Seat) -> Self {
        let (replicas, uncommitted, commits, patience) = Default::default();
        let (last_index, released_index, batch_at) = Default::default();
        Self {
            leader,
            replicas,
            last_index,
            uncommitted,
            released_index,
            batch_at,
            commits,
            patience,
        }
    }

    fn due(&self) -> Option<Instant> {
        let batch_at = self.batch_at?;
        let waiting = self.uncommitted.iter().find(|(index, _)| *index > self.released_index);
        Some(waiting.map_or(batch_at, |(_, at)| batch_at.min(*at + self.patience)))
    }

    fn synced(&mut self, seat: Seat, index: u64) {
        self.replicas[usize::from(seat)].synced_index = index;
        let mut indexes = self.replicas.each_ref().map(|it| it.synced_index);
        indexes.sort_unstable();
        let committed = indexes[SEATS / 2];
        while let Some((_, at)) = self.uncommitted.pop_front_if(|(index, _)| *index <= committed) {
            self.replicas.iter_mut().for_each(|it| it.has_committed = it.synced_index >= committed);
            let now = Instant::now();
            self.commits.truncate(BUSY_COMMITS - 1);
            self.commits.push_front((now, now - at));
            let mut times: [_; BUSY_COMMITS] =
                std::array::from_fn(|it| self.commits.get(it).map_or(BATCH_GAP, |it| it.1));
            self.patience = PATIENCE * *times.select_nth_unstable(BUSY_COMMITS / 2).1;
        }
    }

    fn may_hold(&self, seat: Seat, now: Instant) -> bool {
        let replica = &self.replicas[usize::from(seat)];
        // It is the first to stand if the leader fails, and would lose with a short log.
        let is_next = usize::from(seat) == (usize::from(self.leader) + 1) % SEATS;
        !(is_next || replica.has_committed || replica.is_relied_on)
            && replica.accepts_batches_until.is_some_and(|until| now < until)
            && self.commits.get(BUSY_COMMITS - 1).is_some_and(|(at, _)| now - *at < BUSY_SPAN)
            && self.patience < BATCH_GAP
    }

    fn release_needed(&mut self, now: Instant) {
        for seat in 0..SEATS {
            if self.replicas[seat].held.is_some() && !self.may_hold(seat as Seat, now) {
                self.replicas[seat].release();
            }
        }
    }

    fn release_all(&mut self) {
        (self.released_index, self.batch_at) = (self.last_index, None);
        self.replicas.iter_mut().for_each(Replica::release);
    }
}

impl Replica {
    fn release(&mut self) {
        self.held.take().into_iter().for_each(Waker::wake);
    }
}
