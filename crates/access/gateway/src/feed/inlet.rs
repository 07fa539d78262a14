//! The one task that fills the logs of all of a ledger's topics.
//!
//! Updates pass through as the bytes that came. A quiet topic costs one visit a second, which trims its
//! log and tells it how far the feed has come.

use std::sync::Weak;
use std::time::Duration;

use client::Multiplexer;
use futures::FutureExt;
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, MissedTickBehavior, interval};
use wire::stream::Resume;
use wire::{Refusal, Stamp, Topic};

use super::log::{Log, Step};
use crate::Upstream;

/// Every topic is visited once in so many ticks. With all the topics allowed, one takes about a millisecond.
const TICK: Duration = Duration::from_millis(25);
const TICKS_PER_SWEEP: usize = 40;
/// So many calls are taken in a turn, and so many updates. A crowd that opens topics thus delays none for long.
const CALLS_PER_TURN: usize = 16;
const UPDATES_PER_TURN: usize = 64;
/// What comes later than this does not count as heard. A mark may be a second old when it is read.
const LATENESS_MAX: Duration = Duration::from_secs(3);

/// A key is used for one topic, once.
pub(super) enum Call {
    Open(u64, Opening),
    Close(u64),
}

pub(super) struct Opening {
    pub topic: Topic,
    pub after: Option<Resume>,
    pub log: watch::Sender<Log>,
    /// It bounds the calls that wait here too.
    pub room: OwnedSemaphorePermit,
}

struct Inlet {
    feeds: Multiplexer<(watch::Sender<Log>, OwnedSemaphorePermit)>,
    /// Those that resume, while the ledger has never been heard.
    unplaced: Vec<(u64, Opening)>,
    hearing: Hearing,
    /// The visits that are due, times [`TICKS_PER_SWEEP`].
    owed: usize,
}

/// Whether the feeds are arriving. They share a connection, so that holds for all or for none.
struct Hearing {
    /// When something last came in time, or the first of these topics was opened.
    heard_at: Instant,
    /// The stamp of the latest mark.
    marked: Option<Stamp>,
    /// That of the ledger's newest block. Its status comes on another connection, behind no feed.
    newest: Stamp,
    /// What readers are told, while nothing comes in time.
    silence: Option<Refusal>,
}

impl Hearing {
    fn new() -> Self {
        Self { heard_at: Instant::now(), marked: None, newest: Stamp(0), silence: None }
    }

    fn note(&mut self, stamp: Stamp, now: Instant) {
        if Duration::from(self.newest.since(stamp)) <= LATENESS_MAX {
            (self.heard_at, self.silence) = (now, None);
        }
    }
}

/// Ends with `upstream`, which has the sender of the `calls`.
pub(super) async fn run(
    upstream: Weak<Upstream>,
    source: client::Ledger,
    mut calls: mpsc::UnboundedReceiver<Call>,
) {
    let (feeds, hearing) = (source.multiplexer(), Hearing::new());
    let (mut inlet, mut arrived) = (Inlet { feeds, unplaced: vec![], hearing, owed: 0 }, vec![]);
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick(), if !inlet.is_idle() => {
                let Some(upstream) = upstream.upgrade() else { return };
                inlet.tick(&upstream);
            }
            1.. = calls.recv_many(&mut arrived, CALLS_PER_TURN) => {
                let Some(upstream) = upstream.upgrade() else { return };
                arrived.drain(..).for_each(|call| inlet.take(&upstream, call));
            }
            () = inlet.fill(), if !calls.is_closed() => {}
            else => return,
        }
        _ = (0..UPDATES_PER_TURN).try_for_each(|_| inlet.fill().now_or_never());
        consume_budget().await;
    }
}

impl Inlet {
    fn is_idle(&self) -> bool {
        self.feeds.count() == 0 && self.unplaced.is_empty()
    }

    fn take(&mut self, upstream: &Upstream, call: Call) {
        match call {
            Call::Open(key, opening) => {
                if self.is_idle() {
                    self.hearing = Hearing::new();
                }
                let silence = upstream.require_heard().err().or(self.hearing.silence.clone());
                opening.log.send_if_modified(|log| log.mark(None, silence));
                self.open(upstream, key, opening);
            }
            Call::Close(key) => {
                self.unplaced.retain(|it| it.0 != key);
                self.feeds.remove(key);
            }
        }
    }

    fn open(&mut self, upstream: &Upstream, key: u64, mut opening: Opening) {
        if let Some(after) = &mut opening.after {
            let Some(newest) = upstream.newest() else { return self.unplaced.push((key, opening)) };
            // One client that names a place far ahead must not silence the topic for the rest.
            (after.sequence, after.block) = (0, after.block.min(newest.number));
            after.stamp = after.stamp.min(Some(newest.stamp));
            opening.log.send_modify(|log| log.start_after(*after));
        }
        self.feeds.add(key, opening.topic, opening.after, (opening.log, opening.room));
    }

    /// Puts the next snapshot, update or refusal in its topic's log. Cancel-safe.
    async fn fill(&mut self) {
        match self.feeds.next().await {
            (_, (log, _), Ok(item)) => {
                let now = Instant::now();
                self.hearing.note(item.heading.at.stamp, now);
                log.send_modify(|log| log.add(Step::new(item, now), self.hearing.silence.clone()));
            }
            (key, (log, _), Err(error)) => {
                log.send_modify(|log| log.end(error.into_refusal()));
                self.feeds.remove(key);
            }
        }
    }

    fn tick(&mut self, upstream: &Upstream) {
        let (now, marked, hearing) = (Instant::now(), self.feeds.marked(), &mut self.hearing);
        hearing.newest = upstream.newest().unwrap_or_default().stamp;
        if let Some(stamp) = marked.filter(|_| hearing.marked.is_some() && marked > hearing.marked)
        {
            hearing.note(stamp, now);
        }
        hearing.marked = hearing.marked.max(marked);
        if now - hearing.heard_at >= upstream.feed_silence_max {
            hearing.silence.get_or_insert_with(|| upstream.silent());
        }
        self.owed += self.feeds.count();
        self.feeds.sweep(self.owed / TICKS_PER_SWEEP, |(log, _), through| {
            log.send_if_modified(|log| {
                log.trim(now);
                log.mark(through, hearing.silence.clone())
            });
        });
        self.owed %= TICKS_PER_SWEEP;
        let silence = upstream.require_heard().err();
        for (key, opening) in std::mem::take(&mut self.unplaced) {
            opening.log.send_if_modified(|log| log.mark(None, silence.clone()));
            self.open(upstream, key, opening);
        }
    }
}
