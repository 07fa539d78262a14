//! Feeds: a snapshot, then every later block's events, with no gap and nothing twice.
//!
//! Every replica executes the same blocks, so a feed can resume on any of them. Recent blocks are
//! kept for that, and to bridge the time between a snapshot and the start of its updates. A replica
//! that stops executing ends its feeds, so that subscribers move on rather than trust the silence.
//! A position that a restore from a backup has undone gets a snapshot.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use wire::stream::{FeedMark, Response, Resume};
use wire::{Height, Query, Refusal, Stamp, Topic};

use super::Reply;
use super::catch_up::{self, CaughtUp, EVENTS_PER_TURN};
use super::reads::Reads;
use super::recent::Recent;
use super::subscribers::{FeedId, Subscriber, Subscribers, id_of};
use crate::execute::{Executed, Head};
use crate::limits::{FEEDS_MAX, HEAVY_FEED_WEIGHT, LIGHT_FEEDS_MAX};
use crate::metrics::Stage;
use crate::node::Node;
use crate::peers::EarlyUpdates;
use crate::records::Archive;

/// Feeds end after this many ticks without a block, which together make half of `stale_after`.
/// Counting ticks keeps a replica that was itself paused from ending them as it wakes.
const SILENT_TICKS_MAX: u32 = 4;
/// Replaying for resumed feeds takes at most one part in this many of the task's time.
const REPLAY_ONE_IN: u64 = 5;
/// Each feed's first microseconds are not counted, since any other way to open it takes as long.
const OPENING_TIME: u64 = 2;
/// Resumed feeds wait while this many long replays are on the pool, and then share the next.
const REPLAYS_MAX: usize = 2;
/// This many resumed feeds wait for no more to share their replay.
const REPLAY_BATCH: usize = 1 << 16;
/// A connection's feeds all resume from one block, and may miss the first replay. For this many
/// microseconds after one, more blocks are kept in memory, so that the next still finds that block.
const REPLAY_HOLD: u64 = 250_000;

pub enum FeedNews {
    Block(Arc<Executed>),
    /// From blocks that the leader has executed first.
    Early(Vec<EarlyUpdates>),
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
    pub resume: Option<Resume>,
    pub turn: OwnedSemaphorePermit,
}

/// Feeds, and the [earliest](catch_up::earliest_replayable) of their blocks that can be resumed from.
type Dated = (Vec<Opening>, Option<(u64, Height)>);

struct Feed {
    topic: Topic,
    reply: Reply,
    /// What it counts for toward the limit.
    weight: usize,
}

struct Feeds {
    node: Arc<Node>,
    reads: Reads,
    archive: Arc<Archive>,
    /// Every feed, started or not, and how many of them each topic has.
    open: BTreeMap<FeedId, Feed>,
    per_topic: HashMap<Topic, usize>,
    /// Those that are not live yet, each with the last block of which it needs nothing.
    starting: BTreeMap<FeedId, u64>,
    live: Subscribers,
    /// Those that wait for the next replay. They hold no turn, so a connection's feeds share one
    /// replay however many they are. In batches, each would have more to catch up on than the last.
    resuming: Vec<(Topic, Subscriber)>,
    /// Those whose replay is on the pool, with how many events it has.
    replaying: JoinSet<(Vec<(Topic, Subscriber)>, usize)>,
    /// Those that resume from past this replica's last block.
    ahead: Vec<Opening>,
    /// The same, until it has caught up with the leader.
    confirming: JoinSet<(Vec<Opening>, Result<(), Refusal>)>,
    /// Those that resume from before the state that this replica has just loaded.
    before_load: Vec<Opening>,
    /// The same, until the records have shown how far back they may go.
    dating: JoinSet<Dated>,
    /// Those that wait for a replay from the records, and the one such replay that may run.
    behind: Vec<(Topic, Subscriber)>,
    catching_up: JoinSet<CaughtUp>,
    next_replay_at: u64,
    held_until: u64,
    recent: Recent,
    silent_ticks: u32,
}

pub async fn run(
    node: Arc<Node>,
    reads: Reads,
    archive: Arc<Archive>,
    mut news: UnboundedReceiver<FeedNews>,
) {
    let silence = Duration::from(node.protocol().stale_after) / 2;
    let mut ticks = tokio::time::interval(silence / SILENT_TICKS_MAX);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut feeds = Feeds {
        node,
        reads,
        archive,
        open: BTreeMap::new(),
        per_topic: HashMap::default(),
        starting: BTreeMap::new(),
        live: Subscribers::default(),
        resuming: vec![],
        replaying: JoinSet::new(),
        ahead: vec![],
        confirming: JoinSet::new(),
        before_load: vec![],
        dating: JoinSet::new(),
        behind: vec![],
        catching_up: JoinSet::new(),
        next_replay_at: 0,
        held_until: 0,
        recent: Recent::default(),
        silent_ticks: 0,
    };
    loop {
        tokio::select! {
            Some(news) = news.recv() => feeds.learn(news),
            Some(Ok((openings, passed))) = feeds.confirming.join_next() => {
                feeds.confirmed(openings, passed);
            }
            Some(Ok((subscribers, events))) = feeds.replaying.join_next() => {
                feeds.join(subscribers, Some(events));
            }
            Some(Ok((openings, earliest))) = feeds.dating.join_next() => {
                earliest.inspect(|(block, height)| feeds.recent.reach_back(*block, *height));
                feeds.confirmed(openings, Ok(()));
            }
            Some(Ok(caught_up)) = feeds.catching_up.join_next() => feeds.caught_up(caught_up),
            _ = ticks.tick() => feeds.tick(),
        }
        feeds.date_openings();
        let waiting = feeds.resuming.len() + feeds.ahead.len();
        if waiting > 0 && (news.is_empty() || waiting >= REPLAY_BATCH) {
            feeds.resume();
        }
    }
}

impl Feeds {
    fn learn(&mut self, news: FeedNews) {
        match news {
            FeedNews::Block(block) => self.publish(&block),
            FeedNews::Early(_) if self.require_live().is_err() => {}
            FeedNews::Early(accounts) => {
                accounts.iter().for_each(|it| self.live.send_early(self.recent.newest(), it));
            }
            FeedNews::Restored(block) => {
                self.end_all(&Refusal::unavailable("this replica has loaded another state"));
                self.recent = Recent::starting_after(block);
            }
            FeedNews::Open(opening) => match self.register(&opening) {
                Ok(()) if self.is_ahead(&opening) => self.ahead.push(opening),
                Ok(()) if self.is_before_load(&opening) => self.before_load.push(opening),
                Ok(()) => self.resume_or_restart(opening),
                Err(refusal) => opening.reply.refuse(refusal),
            },
            FeedNews::Started(subscribers) => self.join(subscribers, None),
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

    fn mark(&self, connection: u64) -> Result<Response, Refusal> {
        self.require_live()?;
        let newest = self.recent.newest();
        let starting = self.starting.range(feeds_of(connection)).map(|(_, block)| *block);
        Ok(Response::Mark(FeedMark {
            sent_through: starting.fold(newest.number, u64::min),
            newest: newest.stamp,
            replayable_after: self.recent.in_memory_after,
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
        let is_held = self.node.now() < self.held_until
            || self.resuming.len() + self.replaying.len() + self.catching_up.len() > 0;
        self.recent.push(at, block.effects.clone(), self.node.protocol(), is_held);
    }

    fn register(&mut self, Opening { reply, topic, resume, .. }: &Opening) -> Result<(), Refusal> {
        self.require_live()?;
        let is_new = !self.open.contains_key(&id_of(reply));
        Refusal::unless(is_new, "a subscription already has this call's id")?;
        let of_account = matches!(topic, Topic::Account { .. } | Topic::Collateral { .. });
        let is_light =
            of_account && self.per_topic.get(topic).is_none_or(|it| *it < LIGHT_FEEDS_MAX);
        let weight = if is_light { 1 } else { HEAVY_FEED_WEIGHT };
        if !reply.connection.feeds.take(weight) {
            return Err(Refusal::PastLimit { what: "feeds".into(), limit: FEEDS_MAX as u64 });
        }
        *self.per_topic.entry(*topic).or_default() += 1;
        self.open.insert(id_of(reply), Feed { topic: *topic, reply: reply.clone(), weight });
        self.starting
            .insert(id_of(reply), resume.map_or(self.recent.newest().number, |it| it.block));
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
        if began < self.next_replay_at || self.replaying.len() >= REPLAYS_MAX {
            return;
        }
        if !self.ahead.is_empty() {
            let (node, ahead) = (self.node.clone(), std::mem::take(&mut self.ahead));
            self.confirming.spawn(async move { (ahead, node.barrier().await) });
        }
        let resuming = std::mem::take(&mut self.resuming);
        let opening_time = OPENING_TIME * resuming.len() as u64;
        if !resuming.is_empty() {
            self.join(resuming, None);
            self.held_until = self.node.now() + REPLAY_HOLD;
        }
        let replay_time = (self.node.now() - began).saturating_sub(opening_time);
        self.next_replay_at = began + replay_time * REPLAY_ONE_IN;
    }

    fn is_ahead(&self, opening: &Opening) -> bool {
        opening.resume.is_some_and(|from| from.block > self.last_block_and_restore().0)
    }

    fn is_before_load(&self, opening: &Opening) -> bool {
        self.recent.may_reach_back
            && opening.resume.is_some_and(|from| from.block < self.recent.replayable_after)
    }

    fn date_openings(&mut self) {
        if !self.before_load.is_empty() && self.dating.is_empty() {
            let (node, archive) = (self.node.clone(), self.archive.clone());
            let openings = std::mem::take(&mut self.before_load);
            let blocks = openings.iter().filter_map(|it| Some(it.resume?.block));
            let blocks = Vec::from_iter(BTreeSet::from_iter(blocks));
            self.dating.spawn(async move {
                (openings, catch_up::earliest_replayable(&node, &archive, &blocks).await)
            });
        }
    }

    fn confirmed(&mut self, openings: Vec<Opening>, passed: Result<(), Refusal>) {
        match passed {
            Ok(()) => openings.into_iter().for_each(|opening| self.resume_or_restart(opening)),
            Err(why) => openings.iter().for_each(|it| self.end(id_of(&it.reply), Some(&why))),
        }
    }

    /// A position past this replica's last block is by now known to be past the ledger's.
    fn resume_or_restart(&mut self, opening: Opening) {
        let (last, restored) = self.last_block_and_restore();
        let replayable = self.recent.replayable_after..=last;
        match opening.resume {
            Some(from) if replayable.contains(&from.block) && !from.is_before(restored) => {
                if let Topic::Book { market } | Topic::Trades { market } = opening.topic {
                    let query = Query::Book { market, depth: 1 };
                    self.reads.check(opening.reply.clone(), query, opening.turn);
                }
                let Resume { sequence, block: seen, .. } = from;
                let subscriber = Subscriber { reply: opening.reply, sequence, seen };
                self.resuming.push((opening.topic, subscriber));
            }
            _ => self.ask_for_snapshot(opening),
        }
    }

    fn last_block_and_restore(&self) -> (u64, Stamp) {
        let of = |it: &Head| (it.block.number, it.restores.last().map_or(Stamp(0), |it| it.stamp));
        self.node.head.borrow().as_ref().map(of).unwrap_or_default()
    }

    /// Sends subscribers the blocks that they have missed, and adds them to the live ones. They may have
    /// just been `replayed` that many events on the pool.
    fn join(&mut self, subscribers: Vec<(Topic, Subscriber)>, replayed: Option<usize>) {
        let (mut joining, mut oldest) = (Subscribers::default(), u64::MAX);
        // A feed that was closed and opened again may be listed twice.
        let mut listed = HashSet::default();
        for (topic, subscriber) in subscribers {
            let id = id_of(&subscriber.reply);
            let is_open = self.open.get(&id).is_some_and(|feed| feed.topic == topic);
            if !is_open || !self.starting.contains_key(&id) || !listed.insert(id) {
                continue;
            }
            if subscriber.seen < self.recent.replayable_after {
                self.end(id, Some(&Refusal::unavailable("this feed took too long to start")));
            } else if subscriber.seen < self.recent.in_memory_after {
                self.behind.push((topic, subscriber));
            } else {
                oldest = oldest.min(subscriber.seen);
                joining.add(topic, subscriber);
            }
        }
        self.replay(joining, oldest, replayed);
        if !self.behind.is_empty() && self.catching_up.is_empty() {
            let (host, archive) = (self.node.host.clone(), self.archive.clone());
            let (behind, through) = (std::mem::take(&mut self.behind), self.recent.newest().number);
            self.catching_up.spawn(catch_up::from_records(host, archive, behind, through));
        }
    }

    /// A long replay runs on the pool, and then again for the blocks that came meanwhile. Once that
    /// no longer halves what is left, the rest is replayed here, where new blocks wait for it.
    fn replay(&mut self, mut joining: Subscribers, after: u64, replayed: Option<usize>) {
        let events: usize = self.recent.after(after).map(|(_, it)| it.events.len()).sum();
        if events > EVENTS_PER_TURN
            && self.replaying.len() < REPLAYS_MAX
            && replayed.is_none_or(|before| 2 * events <= before)
        {
            let blocks = self.recent.after(after).cloned().collect();
            let replay = catch_up::from_memory(self.node.host.clone(), joining, blocks);
            self.replaying.spawn(async move { (replay.await, events) });
            return;
        }
        self.recent.after(after).for_each(|(at, effects)| joining.send(*at, &effects.events));
        for (topic, joined) in joining.into_list() {
            self.starting.remove(&id_of(&joined.reply));
            self.live.add(topic, joined);
        }
    }

    fn caught_up(&mut self, CaughtUp { mut subscribers, outcome }: CaughtUp) {
        if let Err(error) = outcome {
            tracing::warn!(%error, "feeds cannot resume from the records");
            self.recent.forget_evicted();
        }
        subscribers.append(&mut self.behind);
        self.join(subscribers, None);
    }

    fn end(&mut self, id: FeedId, refusal: Option<&Refusal>) {
        let Some(Feed { topic, reply, weight, .. }) = self.open.remove(&id) else { return };
        if let Entry::Occupied(mut count) = self.per_topic.entry(topic) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        self.starting.remove(&id);
        self.live.remove(&topic, id);
        reply.connection.feeds.give_back(weight);
        refusal.into_iter().for_each(|refusal| reply.refuse(refusal.clone()));
    }

    fn end_all(&mut self, refusal: &Refusal) {
        (self.resuming, self.ahead, self.confirming) = Default::default();
        (self.replaying, self.behind, self.catching_up) = Default::default();
        (self.before_load, self.dating) = Default::default();
        while let Some(id) = self.open.keys().next().copied() {
            self.end(id, Some(refusal));
        }
    }
}

fn feeds_of(connection: u64) -> RangeInclusive<FeedId> {
    (connection, 0)..=(connection, u64::MAX)
}
