//! A follower's check on its leader's stamps, which with paced heights keeps a liar from ending liens early.
//!
//! A block whose stamp is too far ahead is not stored, and its leader counts as failed. A block that
//! arrives too long after its stamp is stored and executed, so that catching up never stalls, but its
//! checkpoints are not signed. Otherwise a leader could hold the height back under a new echo, and then
//! race past the venue's bound. While the clocks agree, this sends nothing.

mod clocks;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use consensus::{Consensus, Position, Screen, Screened, Seat};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use wire::{KEYS, LogEntry, Stamp, Version};

use self::clocks::{Clocks, Executed, Now, Opinion, PATIENCE, Verdict};
use crate::Config;
use crate::anchor::Anchor;
use crate::execute::Head;
use crate::metrics::Metrics;

/// The least time between two questions to one peer.
const ASKING_GAP: Duration = Duration::from_millis(50);

pub struct Stamps {
    seat: Seat,
    clock: Arc<dyn host::Clock>,
    head: watch::Receiver<Option<Head>>,
    /// The stamp of the last block in this replica's log.
    stored: Arc<AtomicU64>,
    pace: Duration,
    metrics: Arc<Metrics>,
    /// Changes whenever a verdict has needed the peers.
    disagreement: watch::Sender<()>,
    state: Mutex<State>,
}

struct State {
    clocks: Clocks,
    /// Every block from here on has arrived in time, in this process.
    timely_from: Option<Position>,
    /// A term whose leader has sent a block that is too far ahead, and its stamp.
    ahead: Option<(u64, Stamp)>,
    /// A term whose leader's clock is behind, and when that was first and last found.
    behind: Option<(u64, u64, u64)>,
    last_refused_term: u64,
}

impl Stamps {
    pub fn new(
        host: &host::Host,
        config: &Config,
        anchor: &Anchor,
        head: watch::Receiver<Option<Head>>,
        stored: Arc<AtomicU64>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let (seat, clock) = (config.replica.0, host.clock.clone());
        let tolerance = clocks::tolerance(&config.deployment.protocol);
        let clocks = Clocks::new(seat, tolerance, anchor.earliest_stamp(), clock.boot_micros());
        let (timely_from, ahead, behind, last_refused_term) = Default::default();
        let state = Mutex::new(State { clocks, timely_from, ahead, behind, last_refused_term });
        let (pace, disagreement) = (config.deployment.protocol.pace.into(), watch::Sender::new(()));
        Self { seat, clock, head, stored, pace, metrics, disagreement, state }
    }

    fn now(&self) -> Now {
        let (wall, stored) = (Stamp(self.clock.wall_micros()), Stamp(self.stored.load(Relaxed)));
        Now { boot: self.clock.boot_micros(), wall, stored }
    }

    /// Until then it stores no block and cannot tell whether stamps are checked, so it takes no leader's clock.
    fn has_state(&self) -> bool {
        self.head.borrow().is_some()
    }

    /// There is none before version 6, whose stamps are not checked.
    fn executed(&self) -> Option<Executed> {
        let head = self.head.borrow();
        let head = head.as_ref().filter(|it| it.version >= Version::V6)?;
        Some((head.block.stamp, head.clock_offset))
    }

    /// Whether `stamp` is not too far ahead, and whether it is not too far behind.
    fn judge_stamp(
        &self,
        clocks: &mut Clocks,
        leader: Seat,
        stamp: Stamp,
        is_present: bool,
    ) -> [Verdict; 2] {
        let now = self.now();
        if clocks.agrees_with(stamp, now) {
            return [Verdict::Right; 2];
        }
        let Some(last) = self.executed() else {
            if self.has_state() {
                clocks.adopt(stamp, is_present, now);
            }
            return [Verdict::Right; 2];
        };
        self.disagreement.send_replace(());
        [
            clocks.judge_lead(leader, stamp, last, now),
            clocks.judge_lag(leader, stamp, is_present, now),
        ]
    }

    /// The `leader` of `term`, which may be this replica, says that its clock reads `stamp`. Returns
    /// whether a later leader may go on from that.
    pub fn hear(&self, term: u64, leader: Seat, stamp: Stamp) -> bool {
        let (state, now) = (&mut *self.state.lock(), self.clock.boot_micros());
        let [lead, lag] = self.judge_stamp(&mut state.clocks, leader, stamp, true);
        let first = state.behind.filter(|it| it.0 == term).map_or(now, |it| it.1);
        match lag {
            Verdict::Right => state.behind = None,
            Verdict::Wrong => state.behind = Some((term, first, now)),
            Verdict::Unsure => {}
        }
        lead == Verdict::Right && self.has_state()
    }

    /// Whether a follower may sign the checkpoints of the block at `position`.
    pub fn may_sign(&self, position: Position, stamp: Stamp) -> bool {
        let state = self.state.lock();
        state.timely_from.is_some_and(|from| position >= from)
            || !state.clocks.is_late(stamp, self.now())
            || self.executed().is_none()
    }

    /// Asks the peers for their clocks whenever a stamp disagrees with this replica's, for ever.
    pub async fn ask_peers(self: Arc<Self>, consensus: Consensus) {
        let peers = (0..KEYS as Seat).filter(|it| *it != self.seat);
        join_all(peers.map(|seat| self.ask(seat, &consensus))).await;
    }

    async fn ask(&self, seat: Seat, consensus: &Consensus) {
        let mut disagreement = self.disagreement.subscribe();
        while disagreement.changed().await.is_ok() {
            // The answers must still be fresh when the next block comes, however slow the pace is.
            let until = Instant::now() + 2 * self.pace;
            while Instant::now() < until {
                let asked_at = self.clock.boot_micros();
                if self.state.lock().clocks.should_ask(seat, asked_at) {
                    let answer = timeout(PATIENCE.into(), consensus.ask_screen(seat)).await;
                    let opinion = answer.ok().flatten().and_then(|it| Opinion::from_bytes(&it));
                    let now = self.clock.boot_micros();
                    self.state.lock().clocks.hear(seat, opinion, asked_at, now);
                }
                sleep(ASKING_GAP).await;
            }
        }
    }

    fn refuse(&self, state: &mut State, term: u64, leader: Seat, why: &str) -> Screened {
        if std::mem::replace(&mut state.last_refused_term, term) != term {
            tracing::error!(term, leader, "three replicas find the leader's clock too far {why}");
            self.metrics.leaders_refused.inc();
        }
        Screened::Refused
    }
}

impl Screen for Stamps {
    fn judge(
        &self,
        term: u64,
        leader: Seat,
        blocks: &mut dyn Iterator<Item = (Position, &[u8])>,
    ) -> Screened {
        let state = &mut *self.state.lock();
        // An honest leader sets its clock forward within a `pace` of hearing that it is behind.
        if state.behind.is_some_and(|(of, first, last)| of == term && last - first >= PATIENCE.0) {
            return self.refuse(state, term, leader, "behind");
        }
        // Its heartbeats must not keep a leader in place whose log cannot be stored.
        let refused = state.ahead.take().filter(|it| it.0 == term).map(|it| (None, it.1));
        let stamps = blocks.filter_map(|(at, bytes)| Some((Some(at), LogEntry::stamp_of(bytes)?)));
        for (position, stamp) in refused.into_iter().chain(stamps) {
            let [lead, lag] = self.judge_stamp(&mut state.clocks, leader, stamp, false);
            if lead != Verdict::Right {
                state.ahead = Some((term, stamp));
                return match lead {
                    Verdict::Wrong => self.refuse(state, term, leader, "ahead"),
                    _ => Screened::NotYet,
                };
            }
            let Some(position) = position else { continue };
            if position.term > term {
                // No leader has such a block, and a late one would keep that term's from being signed.
                return Screened::Refused;
            }
            let from = state.timely_from.get_or_insert(position);
            if lag != Verdict::Right {
                *from = Position { index: position.index.saturating_add(1), ..position }.max(*from);
            }
        }
        Screened::Passed
    }

    fn opinion(&self) -> Option<Bytes> {
        let last = self.head.borrow().as_ref().map(|it| (it.block.stamp, it.clock_offset))?;
        Some(self.state.lock().clocks.opinion(last, self.now()).to_bytes().into())
    }
}
