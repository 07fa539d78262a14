//! What a replica can tell of its own work, and how a leader asks its followers for that.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicUsize};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use parking_lot::Mutex;
use store::Store;
use tokio::time::{Instant, timeout};

use crate::net::Traffic;
use crate::net::protocol::{Request, Response};
use crate::node::Node;
use crate::{Position, Seat, folder};

/// The part of a replica's work that only the caller of this crate can see.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Vitals {
    /// The index of the last entry that has been executed.
    pub executed: u64,
    /// The last block for which it has a certificate on every link. Only a leader's own is read.
    #[borsh(skip)]
    pub certified: u64,
    /// How much of the room for committed blocks is taken. At 100, execution waits.
    pub backlog_percent: u8,
    /// Whether a command has arrived within the last second. Only a leader can take one.
    pub has_commands: bool,
    /// The same for a relay's call.
    pub has_relay_calls: bool,
}

/// A follower's answer to [`Request::Health`].
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Health {
    pub term: u64,
    pub is_sound: bool,
    /// The end of its log, unsynced entries included.
    pub last: Option<Position>,
    /// The term of the last entry that its state machine has taken.
    pub applied_term: u64,
    /// Whether it has yet to answer an append, and so waits for its own disk.
    pub is_appending: bool,
    pub sits_out: bool,
    /// Whether it sits out for a fault that no stranger can feign.
    pub was_sick: bool,
    /// Whether it is rejoining, and lacks only the floor that a leader gives.
    pub awaits_floor: bool,
    pub vitals: Option<Vitals>,
}

impl Health {
    pub fn read(node: &Node, store: &Store) -> Self {
        let status = node.role.status().clone();
        Self {
            term: status.term,
            is_sound: status.is_sound(),
            last: folder::last(store),
            applied_term: node.role.applied_term(),
            is_appending: node.signs.appends.load(Relaxed) > 0,
            awaits_floor: node.signs.awaits_floor(),
            sits_out: node.detector.sits_out(),
            was_sick: node.signs.sick_until.lock().is_some_and(|until| Instant::now() < until),
            vitals: node.signs.vitals(),
        }
    }

    /// Whether nothing suggests that it would soon have to step down itself.
    pub fn is_fit(&self) -> bool {
        self.is_sound && !self.was_sick && self.vitals.is_none_or(|it| it.backlog_percent < 50)
    }
}

/// The health of those of `seats` that answer within a silence.
pub(crate) async fn ask_all(node: &Node, seats: impl Iterator<Item = Seat>) -> Vec<(Seat, Health)> {
    let asked = seats.map(|seat| async move {
        let call = node.peers.call(seat, Traffic::Control, Request::Health);
        match timeout(node.config.tuning.silence, call).await {
            Ok(Ok(Response::Health(health))) => Some((seat, health)),
            _ => None,
        }
    });
    join_all(asked).await.into_iter().flatten().collect()
}

/// Those of `answered` that reach a peer which has not.
pub(super) async fn better_placed(node: &Node, answered: &[(Seat, Health)]) -> Vec<Seat> {
    let is_missing =
        |seat: &Seat| *seat != node.config.seat && answered.iter().all(|(it, _)| it != seat);
    let asked = answered.iter().map(|&(seat, _)| async move {
        let call = node.peers.call(seat, Traffic::Control, Request::Reach);
        match timeout(2 * node.config.tuning.silence, call).await {
            Ok(Ok(Response::Reach(peers))) if peers.iter().any(is_missing) => Some(seat),
            _ => None,
        }
    });
    join_all(asked).await.into_iter().flatten().collect()
}

type ReadVitals = Box<dyn Fn() -> Vitals + Send + Sync>;

/// What the other parts of a replica leave for the watchdog.
#[derive(Default)]
pub(crate) struct Signs {
    /// See [`Consensus::watch_over`](crate::Consensus::watch_over).
    caller: OnceLock<(Duration, ReadVitals)>,
    /// A bit for each seat that has been heard on a connection that it dialled.
    heard: AtomicU8,
    appends: AtomicUsize,
    floor_waits: AtomicUsize,
    pub(super) sick_until: Mutex<Option<Instant>>,
}

impl Signs {
    pub fn connect(&self, pace: Duration, vitals: ReadVitals) {
        assert!(self.caller.set((pace, vitals)).is_ok(), "a replica has one source of vitals");
    }

    pub fn pace(&self) -> Option<Duration> {
        self.caller.get().map(|(pace, _)| *pace)
    }

    pub fn vitals(&self) -> Option<Vitals> {
        self.caller.get().map(|(_, read)| read())
    }

    pub fn hear(&self, seat: Seat) {
        self.heard.fetch_or(1 << seat, Relaxed);
    }

    /// How many seats have been heard since the last call.
    pub fn take_heard(&self) -> usize {
        self.heard.swap(0, Relaxed).count_ones() as usize
    }

    /// Counts an append as unanswered until the result is dropped.
    pub fn appending(&self) -> Counted<'_> {
        Counted::new(&self.appends)
    }

    /// Counts this replica as waiting for a floor until the result is dropped.
    pub fn awaiting_floor(&self) -> Counted<'_> {
        Counted::new(&self.floor_waits)
    }

    pub fn awaits_floor(&self) -> bool {
        self.floor_waits.load(Relaxed) > 0
    }
}

pub(crate) struct Counted<'a>(&'a AtomicUsize);

impl<'a> Counted<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Relaxed);
        Self(count)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Builds of one version must read each other's answers.
#[test]
fn health_keeps_its_encoding() {
    let vitals = Vitals { executed: 7, certified: 6, backlog_percent: 5, ..Vitals::default() };
    let bytes = crate::raft::encode(&Health { term: 9, vitals: Some(vitals), ..Health::default() });
    let expected = [&9u64.to_le_bytes()[..], &[0; 14], &[1], &7u64.to_le_bytes(), &[5, 0, 0]];
    assert_eq!(bytes, expected.concat());
}
