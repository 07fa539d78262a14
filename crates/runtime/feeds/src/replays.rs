//! Brings feeds that start up to the newest block, one slice at a time.

use std::collections::{BTreeMap, VecDeque};

use wire::Topic;

use crate::audience::{Audience, Subscriber};
use crate::{FeedId, Outlet, Window};

/// A step ends after this many updates have been looked at or sent, which takes about 0.1 ms.
const STEP_WORK_MAX: usize = 2_048;
/// Starting or ending a feed takes about as long as this many.
pub const FEED_WORK: usize = 8;
/// A step covers this many blocks however much work they are, so that it gains on the live ones.
const STEP_BLOCKS_MIN: usize = 2;
/// A replay's feeds all go live in one step, which takes about 0.3 ms for this many.
const REPLAY_FEEDS_MAX: usize = 512;

pub struct Replays<O> {
    running: Option<Replay<O>>,
    /// By slice. Feeds that come while their slice's replay runs share the next.
    waiting: BTreeMap<usize, VecDeque<Replay<O>>>,
    /// The slice of each of those.
    order: VecDeque<usize>,
}

struct Replay<O> {
    slice: usize,
    audience: Audience<O>,
    /// How many feeds have joined it.
    joined: usize,
    /// All of them have been sent their updates up to this block.
    through: u64,
}

/// Feeds whose replay has ended.
pub struct Replayed<O> {
    pub subscribers: Vec<(Topic, Subscriber<O>)>,
    /// Whether they have all up to the newest block. If not, blocks that they needed are gone.
    pub is_complete: bool,
}

impl<O> Default for Replays<O> {
    fn default() -> Self {
        Self { running: None, waiting: BTreeMap::new(), order: VecDeque::new() }
    }
}

impl<O: Outlet> Replays<O> {
    pub fn is_idle(&self) -> bool {
        self.running.is_none() && self.order.is_empty()
    }

    pub fn add(&mut self, slice: usize, topic: Topic, subscriber: Subscriber<O>) {
        let waiting = self.waiting.entry(slice).or_default();
        if waiting.back().is_none_or(|it| it.joined == REPLAY_FEEDS_MAX) {
            let audience = Audience::default();
            waiting.push_back(Replay { slice, audience, joined: 0, through: u64::MAX });
            self.order.push_back(slice);
        }
        let replay = waiting.back_mut().expect("there is one with room");
        replay.joined += 1;
        replay.through = replay.through.min(subscriber.seen);
        replay.audience.add(topic, subscriber);
    }

    pub fn remove(&mut self, slice: usize, topic: &Topic, id: FeedId) {
        let replays =
            self.running.iter_mut().chain(self.waiting.get_mut(&slice).into_iter().flatten());
        replays.for_each(|it| it.audience.remove(topic, id));
    }

    /// Does part of one replay, and adds what that took to `work`.
    pub fn step(&mut self, window: &Window, work: &mut usize) -> Option<Replayed<O>> {
        let mut replay = match self.running.take() {
            Some(running) => running,
            None => self.waiting.get_mut(&self.order.pop_front()?)?.pop_front()?,
        };
        let blocks = window.after(replay.through);
        let is_complete = blocks.is_some();
        for (count, block) in blocks.into_iter().flatten().enumerate() {
            if count >= STEP_BLOCKS_MIN && is_spent(*work) {
                self.running = Some(replay);
                return None;
            }
            *work += 1 + block.grouping_work() + replay.audience.send(block.events(), replay.slice);
            replay.through = block.at.number;
        }
        let subscribers = replay.audience.into_list();
        *work += FEED_WORK * subscribers.len();
        Some(Replayed { subscribers, is_complete })
    }
}

/// Whether this much work fills a step.
pub fn is_spent(work: usize) -> bool {
    work >= STEP_WORK_MAX
}
