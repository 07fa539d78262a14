//! Feeds: a snapshot, then every later block's events, with no gap and nothing twice.
//!
//! Every replica executes the same blocks, so a feed can resume on any of them. Recent blocks are
//! kept for that, and to bridge the time between a snapshot and the start of its updates. A replica
//! that stops executing ends its feeds, so that subscribers move on rather than trust the silence.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::MissedTickBehavior;
use wire::stream::{FeedMark, FeedPosition, Response};
use wire::{BlockInfo, Effects, Refusal, Span, Topic};

use super::Reply;
use super::reads::Reads;
use super::subscribers::{FeedId, Subscriber, Subscribers, id_of};
use crate::execute::Executed;
use crate::limits::{
    FEEDS_MAX, HEAVY_FEED_WEIGHT, LIGHT_FEEDS_MAX, REPLAY_EVENTS_MAX, REPLAY_TIME_MAX,
};
use crate::monitor::Stage;
use crate::node::Node;

/// Feeds end after this many ticks without a block, which together make half of `stale_after`.
/// Counting ticks keeps a replica that was itself paused from ending them as it wakes.
const SILENT_TICKS_MAX: u32 = 4;
/// Replaying for resumed feeds takes at most one part in this many of the task's time.
const REPLAY_ONE_IN: u64 = 5;
/// This many resumed feeds wait for no more to share their replay.
const REPLAY_BATCH: usize = 4_096;
/// A connection's feeds all resume from one block, batch by batch. For this many microseconds after
/// a batch, this many times the usual events are kept, so that the last batch still finds it.
const REPLAY_HOLD: u64 = 250_000;
const REPLAY_HOLD_FACTOR: usize = 4;
/// So are they for blocks this young, or at a peak no feed could leave a follower that lags.
const REPLAY_TIME_MIN: Span = Span::seconds(1);

pub enum FeedNews {
    Block(Arc<Executed>),
    /// The state has been replaced with the one after this block.
    Restored(u64),
    Open(Opening),
    /// These have been sent their snapshots.
    Started(Vec<(Topic, Subscriber)>),
    /// This one could not be.
    Refused(Reply, Refusal),
    Leave(Reply, OwnedSemaphorePermit),
    Mark(Reply, OwnedSemaphorePermit),
    /// The connection with this id has ended.
    Closed(u64),
}

pub struct Opening {
    pub reply: Reply,
    pub topic: Topic,
    pub resume: Option<FeedPosition>,
    pub turn: OwnedSemaphorePermit,
}

struct Feed {
    topic: Topic,
    reply: Reply,
    /// What it counts for toward the limit.
    weight: usize,
}

struct Feeds {
    node: Arc<Node>,
    reads: Reads,
    /// Every feed, started or not.
    open: BTreeMap<FeedId, Feed>,
    /// Those that are not live yet, each with the last block of which it needs nothing.
    starting: BTreeMap<FeedId, u64>,
    live: Subscribers,
    resuming: Vec<Opening>,
    next_replay_at: u64,
    held_until: u64,
    /// Every block after `replayable_after`.
    recent: VecDeque<(BlockInfo, Arc<Effects>)>,
    recent_weight: usize,
    replayable_after: u64,
    silent_ticks: u32,
}

pub async fn run(node: Arc<Node>, reads: Reads, mut news: UnboundedReceiver<FeedNews>) {
    let silence = Duration::from(node.protocol().stale_after) / 2;
    let mut ticks = tokio::time::interval(silence / SILENT_TICKS_MAX);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut feeds = Feeds {
        node,
        reads,
        open: BTreeMap::new(),
        starting: BTreeMap::new(),
        live: Subscribers::default(),
        resuming: vec![],
        next_replay_at: 0,
        held_until: 0,
        recent: VecDeque::new(),
        recent_weight: 0,
        replayable_after: 0,
        silent_ticks: 0,
    };
    loop {
        tokio::select! {
            Some(news) = news.recv() => feeds.learn(news),
            _ = ticks.tick() => feeds.tick(),
        }
        if !feeds.resuming.is_empty() && (news.is_empty() || feeds.resuming.len() >= REPLAY_BATCH) {
            feeds.resume();
        }
    }
}

impl Feeds {
    fn learn(&mut self, news: FeedNews) {
        match news {
            FeedNews::Block(block) => self.publish(&block),
            FeedNews::Restored(block) => {
                self.end_all(&Refusal::unavailable("this replica has loaded another state"));
                (self.recent, self.recent_weight) = Default::default();
                self.replayable_after = block;
            }
            FeedNews::Open(opening) => match self.register(&opening) {
                Ok(()) if opening.resume.is_some() => self.resuming.push(opening),
                Ok(()) => self.ask_for_snapshot(opening),
                Err(refusal) => opening.reply.refuse(refusal),
            },
            FeedNews::Started(subscribers) => self.join(subscribers),
            FeedNews::Refused(reply, refusal) => self.end(id_of(&reply), Some(&refusal)),
            FeedNews::Leave(reply, _turn) => self.end(id_of(&reply), None),
            FeedNews::Mark(reply, _turn) => reply.answer(self.mark(reply.connection.id)),
            FeedNews::Closed(connection) => {
                let feeds = self.open.range(feeds_of(connection));
                let ids: Vec<_> = feeds.map(|(id, _)| *id).collect();
                ids.into_iter().for_each(|id| self.end(id, None));
            }
        }
    }

    fn tick(&mut self) {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        if let Err(refusal) = self.require_live() {
            self.end_all(&refusal);
        }
        self.node.metrics.feeds.set(self.open.len() as i64);
    }

    fn require_live(&self) -> Result<(), Refusal> {
        if self.silent_ticks > SILENT_TICKS_MAX {
            return Err(Refusal::unavailable("this replica has stopped receiving blocks"));
        }
        self.node.require_sound()
    }

    /// The last block that was published or restored.
    fn newest(&self) -> BlockInfo {
        let restored = BlockInfo { number: self.replayable_after, ..BlockInfo::default() };
        self.recent.back().map_or(restored, |(at, _)| *at)
    }

    fn mark(&self, connection: u64) -> Result<Response, Refusal> {
        self.require_live()?;
        let newest = self.newest();
        let starting = self.starting.range(feeds_of(connection)).map(|(_, block)| *block);
        Ok(Response::Mark(FeedMark {
            sent_through: starting.fold(newest.number, u64::min),
            newest: newest.stamp,
            replayable_after: self.replayable_after,
        }))
    }

    fn publish(&mut self, block: &Executed) {
        let at = block.head.block;
        self.silent_ticks = 0;
        if let Err(refusal) = self.require_live() {
            self.end_all(&refusal);
        }
        if !self.open.is_empty() {
            self.live.send(at, &block.effects.events);
            self.node.metrics.time(Stage::Feed, block.head.executed_at, self.node.now());
        }
        let is_held = self.node.now() < self.held_until;
        while let Some((oldest, effects)) = self.recent.pop_front_if(|(oldest, _)| {
            let age = at.stamp.since(oldest.stamp);
            let factor = if is_held || age < REPLAY_TIME_MIN { REPLAY_HOLD_FACTOR } else { 1 };
            self.recent_weight > factor * REPLAY_EVENTS_MAX || age > Span::from(REPLAY_TIME_MAX)
        }) {
            self.recent_weight -= replay_weight(&effects);
            self.replayable_after = oldest.number;
        }
        self.recent_weight += replay_weight(&block.effects);
        self.recent.push_back((at, block.effects.clone()));
    }

    fn register(&mut self, Opening { reply, topic, resume, .. }: &Opening) -> Result<(), Refusal> {
        self.require_live()?;
        let is_new = !self.open.contains_key(&id_of(reply));
        Refusal::unless(is_new, "a subscription already has this call's id")?;
        let of_account = matches!(topic, Topic::Account { .. } | Topic::Collateral { .. });
        let is_light = of_account && self.live.count(topic) < LIGHT_FEEDS_MAX;
        let weight = if is_light { 1 } else { HEAVY_FEED_WEIGHT };
        if !reply.connection.feeds.take(weight) {
            return Err(Refusal::PastLimit { what: "feeds".into(), limit: FEEDS_MAX as u64 });
        }
        self.open.insert(id_of(reply), Feed { topic: *topic, reply: reply.clone(), weight });
        self.starting.insert(id_of(reply), resume.map_or(self.newest().number, |it| it.block));
        Ok(())
    }

    fn ask_for_snapshot(&self, Opening { reply, topic, resume, turn }: Opening) {
        let sequence = resume.map_or(0, |resume| resume.sequence.wrapping_add(1));
        self.reads.snapshot(
            reply,
            topic.snapshot(self.node.config.ledger),
            (topic, sequence),
            turn,
        );
    }

    /// Resumes every feed that waits for it, in one pass over the recent blocks.
    fn resume(&mut self) {
        let began = self.node.now();
        if began < self.next_replay_at {
            return;
        }
        let mut subscribers = vec![];
        for opening in std::mem::take(&mut self.resuming) {
            match opening.resume.filter(|resume| resume.block >= self.replayable_after) {
                Some(FeedPosition { sequence, block: seen }) => subscribers
                    .push((opening.topic, Subscriber { reply: opening.reply, sequence, seen })),
                None => self.ask_for_snapshot(opening),
            }
        }
        if !subscribers.is_empty() {
            self.held_until = began + REPLAY_HOLD;
        }
        self.join(subscribers);
        self.next_replay_at = began + (self.node.now() - began) * REPLAY_ONE_IN;
    }

    /// Sends subscribers the blocks that they have missed, and adds them to the live ones.
    fn join(&mut self, subscribers: Vec<(Topic, Subscriber)>) {
        let (mut joining, mut topics, mut oldest) = (Subscribers::default(), vec![], u64::MAX);
        for (topic, subscriber) in subscribers {
            let id = id_of(&subscriber.reply);
            let is_open = self.open.get(&id).is_some_and(|feed| feed.topic == topic);
            if !is_open || self.starting.remove(&id).is_none() {
                continue;
            }
            if subscriber.seen < self.replayable_after {
                self.end(id, Some(&Refusal::unavailable("the snapshot took too long")));
                continue;
            }
            oldest = oldest.min(subscriber.seen);
            topics.push(topic);
            joining.add(topic, subscriber);
        }
        let missed = self.recent.partition_point(|(at, _)| at.number <= oldest);
        self.recent.range(missed..).for_each(|(at, effects)| joining.send(*at, &effects.events));
        for topic in topics {
            joining.take(&topic).into_iter().for_each(|joined| self.live.add(topic, joined));
        }
    }

    fn end(&mut self, id: FeedId, refusal: Option<&Refusal>) {
        let Some(Feed { topic, reply, weight, .. }) = self.open.remove(&id) else { return };
        self.starting.remove(&id);
        self.live.remove(&topic, id);
        reply.connection.feeds.give_back(weight);
        refusal.into_iter().for_each(|refusal| reply.refuse(refusal.clone()));
    }

    fn end_all(&mut self, refusal: &Refusal) {
        self.resuming.clear();
        while let Some(id) = self.open.keys().next().copied() {
            self.end(id, Some(refusal));
        }
    }
}

fn feeds_of(connection: u64) -> RangeInclusive<FeedId> {
    (connection, 0)..=(connection, u64::MAX)
}

fn replay_weight(effects: &Effects) -> usize {
    1 + effects.events.len() + effects.receipts.len() + effects.sent.len()
}
