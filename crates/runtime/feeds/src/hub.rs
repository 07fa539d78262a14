//! Every feed of one server.
//!
//! Every replica executes the same blocks, so a feed can resume on any hub. A position that is too
//! old, that the ledger has not reached, or that a restore has undone, gets a snapshot.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, watch};
use wire::stream::{BlockEvents, FeedMark, Resume};
use wire::{BlockInfo, Height, LedgerId, Protocol, Refusal, Topic};

use crate::audience::{Audience, Subscriber};
use crate::limits::{FEEDS_MAX, HEAVY_FEED_WEIGHT, LIGHT_FEEDS_MAX};
use crate::opening::{Snapshot, Ticket};
use crate::replays::{FEED_WORK, Replayed, Replays, is_spent};
use crate::slices::{SLICES, slice_of};
use crate::{Activity, Answer, Block, FeedId, Opening, Outlet, Question, Window, is_old};

pub struct Hub<O> {
    ledger: LedgerId,
    protocol: Protocol,
    window: watch::Sender<Window>,
    /// Every feed, started or not.
    open: BTreeMap<FeedId, Feed<O>>,
    last_serial: u64,
    /// Those that are not live yet, each with the last block of which it needs nothing.
    starting: BTreeMap<FeedId, u64>,
    /// No map holds many topics, so none takes long to grow.
    slices: Vec<Slice<O>>,
    replays: Replays<O>,
    activity: Option<Arc<Activity>>,
    /// It has published every block after this one. Earlier ones come from records, and are not noted.
    published_after: Option<u64>,
    /// Those that start after the newest block here, by the block that they wait for.
    ahead: BTreeMap<(u64, Ticket), Ahead<O>>,
    /// While the ledger is being asked for its last block: those that were ahead before that.
    confirming: Option<Vec<(u64, Ticket)>>,
    /// The ledger is known to have reached this block.
    confirmed: u64,
    /// Those that resume from before a window that is not full yet.
    behind: Vec<(Ticket, Opening<O>)>,
    /// The same, while earlier blocks are being fetched.
    refilling: Option<Vec<(Ticket, Opening<O>)>>,
    questions: Vec<(Question, O, OwnedSemaphorePermit)>,
    /// Connections that have ended, and still have feeds.
    closed: VecDeque<u64>,
    /// Whether other servers are meant to have the feeds.
    is_fallback: bool,
    /// The height of the last block that found a feed here.
    used_at: Option<Height>,
}

struct Feed<O> {
    topic: Topic,
    outlet: O,
    serial: u64,
    /// What it counts for toward the limit.
    weight: usize,
}

struct Slice<O> {
    live: Audience<O>,
    /// How many feeds each topic has, started or not.
    counts: HashMap<Topic, usize>,
}

enum Ahead<O> {
    Resume(Opening<O>),
    Snapshot(Snapshot),
}

/// What a hub needs from outside. Each must be answered, unless its connection has ended.
pub struct Needs<O> {
    /// For [`Hub::answered`]. Hold each turn until its query has run.
    pub questions: Vec<(Question, O, OwnedSemaphorePermit)>,
    /// The ledger's last block by a linearizable read, for [`Hub::confirmed`].
    pub last_block: bool,
    /// The blocks that follow the earliest of these that is not too old, for [`Hub::refilled`].
    pub blocks_after: Option<Vec<u64>>,
}

impl<O: Outlet> Hub<O> {
    pub fn new(ledger: LedgerId, protocol: Protocol) -> Self {
        let slice = |_| Slice { live: Audience::default(), counts: HashMap::default() };
        Self {
            ledger,
            protocol,
            window: watch::Sender::default(),
            open: BTreeMap::new(),
            last_serial: 0,
            starting: BTreeMap::new(),
            slices: (0..SLICES).map(slice).collect(),
            replays: Replays::default(),
            activity: None,
            published_after: None,
            ahead: BTreeMap::new(),
            confirming: None,
            confirmed: 0,
            behind: vec![],
            refilling: None,
            questions: vec![],
            closed: VecDeque::new(),
            is_fallback: false,
            used_at: None,
        }
    }

    /// From now on, a feed whose topic has been quiet starts with no replay. Each block must be
    /// noted in `activity` before it is published. That costs a pass over it, which is not for a replica.
    pub fn consult(&mut self, activity: Arc<Activity>) {
        self.activity = Some(activity);
    }

    /// A fallback keeps only the newest blocks while it has no feeds. One that resumes from before
    /// those [needs](Needs::blocks_after) the rest again.
    pub fn set_fallback(&mut self, is_fallback: bool) {
        self.is_fallback = is_fallback;
    }

    /// The recent blocks. A new one shows here before any subscriber is sent it.
    pub fn window(&self) -> watch::Receiver<Window> {
        self.window.subscribe()
    }

    pub fn feeds(&self) -> usize {
        self.open.len()
    }

    /// Whether a feed or a feed server is waiting for the next block.
    pub fn is_read(&self) -> bool {
        let is_held = |block| Arc::strong_count(block) > 1;
        !self.open.is_empty() || self.window.borrow().newest().is_some_and(is_held)
    }

    /// Sends out a block. One that does not follow the last ends every feed, and begins a new window.
    pub fn publish(&mut self, block: impl Into<Block>) {
        let block = block.into();
        let last = self.window.borrow().newest().map(|it| (it.at.number, it.restored));
        if last.is_some_and(|last| last != (block.previous, block.restored)) {
            self.clear(&Refusal::unavailable("this server has started again from another block"));
        }
        self.published_after.get_or_insert(block.previous);
        let replaying = !self.replays.is_idle();
        self.used_at.take_if(|it| is_old(*it, block.at.height, &self.protocol));
        if !self.open.is_empty() {
            self.used_at = Some(block.at.height);
        }
        self.window.send_modify(|window| {
            window.push(block, &self.protocol, replaying);
            if self.is_fallback && self.used_at.is_none() {
                window.trim(&self.protocol);
            }
        });
        let block = self.window.borrow().newest().expect("it was just pushed").clone();
        if !self.open.is_empty() && !block.events().updates.is_empty() {
            let block = block.events();
            (self.slices.iter_mut().enumerate()).for_each(|(at, it)| _ = it.live.send(block, at));
        }
    }

    /// Ends every feed, and forgets every block.
    pub fn clear(&mut self, refusal: &Refusal) {
        self.end_all(refusal);
        self.window.send_replace(Window::default());
        self.published_after = None;
    }

    pub fn end_all(&mut self, refusal: &Refusal) {
        while let Some(id) = self.open.keys().next().copied() {
            self.end(id, Some(refusal));
        }
        (self.replays, self.ahead, self.behind, self.questions, self.confirmed) =
            Default::default();
    }

    pub fn open(&mut self, opening: Opening<O>) {
        match self.register(&opening) {
            Ok(ticket) => self.start(ticket, opening, true),
            Err(refusal) => opening.outlet.refuse(refusal),
        }
    }

    pub fn leave(&mut self, id: FeedId) {
        self.end(id, None);
    }

    /// Frees the feeds of a connection that has ended, in later [steps](Self::step).
    pub fn close(&mut self, connection: u64) {
        self.closed.push_back(connection);
    }

    pub fn mark(&self, connection: u64) -> Result<FeedMark, Refusal> {
        let newest = self.newest().ok_or_else(no_block)?;
        let starting = self.starting.range(feeds_of(connection)).map(|(_, block)| *block);
        Ok(FeedMark {
            sent_through: starting.fold(newest.number, u64::min),
            newest: newest.stamp,
            replayable_after: self.window.borrow().replayable_after(&self.protocol),
        })
    }

    pub fn needs(&mut self) -> Needs<O> {
        let last_block = self.confirming.is_none()
            && self.ahead.last_key_value().is_some_and(|((block, _), _)| *block > self.confirmed);
        if last_block {
            self.confirming = Some(self.ahead.keys().copied().collect());
        }
        let blocks_after = (self.refilling.is_none() && !self.behind.is_empty()).then(|| {
            let behind = self.refilling.insert(std::mem::take(&mut self.behind));
            let blocks = behind.iter().filter_map(|(_, it)| Some(it.resume?.block));
            BTreeSet::from_iter(blocks).into_iter().collect()
        });
        Needs { questions: std::mem::take(&mut self.questions), last_block, blocks_after }
    }

    pub fn answered(&mut self, Answer { ticket, outcome }: Answer) {
        match outcome {
            _ if !self.is_open(ticket) => {}
            Ok(Some(snapshot)) => self.start_from(ticket, snapshot),
            Ok(None) => {}
            Err(refusal) => self.end(ticket.id, Some(&refusal)),
        }
    }

    /// A feed that is ahead of this `last` block of the ledger's is of no block at all.
    pub fn confirmed(&mut self, last: Result<u64, Refusal>) {
        for key @ (block, ticket) in self.confirming.take().unwrap_or_default() {
            let Some(ahead) = self.ahead.remove(&key).filter(|_| self.is_open(ticket)) else {
                continue;
            };
            match (&last, ahead) {
                (Err(refusal), _) => self.end(ticket.id, Some(refusal)),
                (Ok(last), ahead) if block <= *last => {
                    self.confirmed = *last;
                    self.ahead.insert(key, ahead);
                }
                (Ok(_), Ahead::Resume(opening)) => self.ask_for_snapshot(ticket, opening),
                (Ok(_), Ahead::Snapshot(_)) => self.end(ticket.id, Some(&stray_snapshot())),
            }
        }
    }

    /// Takes consecutive `blocks` that end with the window's oldest, or none if they cannot be had.
    pub fn refilled(&mut self, blocks: Vec<BlockEvents>) {
        self.window.send_modify(|window| window.extend_back(blocks));
        for (ticket, opening) in self.refilling.take().unwrap_or_default() {
            if self.is_open(ticket) {
                self.start(ticket, opening, false);
            }
        }
    }

    pub fn has_work(&self) -> bool {
        !self.replays.is_idle() || !self.closed.is_empty() || self.first_reached().is_some()
    }

    /// Starts and frees feeds for a fraction of a millisecond, which is all that they delay a block.
    pub fn step(&mut self) {
        let mut work = 0;
        while !is_spent(2 * work)
            && let Some(&connection) = self.closed.front()
        {
            match self.open.range(feeds_of(connection)).next() {
                Some((&id, _)) => self.end(id, None),
                None => _ = self.closed.pop_front(),
            }
            work += FEED_WORK;
        }
        while !is_spent(work)
            && let Some(key @ (_, ticket)) = self.first_reached()
        {
            match self.ahead.remove(&key).filter(|_| self.is_open(ticket)) {
                Some(Ahead::Resume(opening)) => self.start(ticket, opening, true),
                Some(Ahead::Snapshot(snapshot)) => self.start_from(ticket, snapshot),
                None => {}
            }
            work += FEED_WORK;
        }
        while !is_spent(work) && !self.replays.is_idle() {
            let replayed = self.replays.step(&self.window.borrow(), &mut work);
            replayed.into_iter().for_each(|it| self.go_live(it));
        }
    }

    fn newest(&self) -> Option<BlockInfo> {
        self.window.borrow().newest().map(|it| it.at)
    }

    fn first_reached(&self) -> Option<(u64, Ticket)> {
        let first = *self.ahead.keys().next()?;
        (first.0 <= self.newest()?.number).then_some(first)
    }

    fn is_open(&self, ticket: Ticket) -> bool {
        self.open.get(&ticket.id).is_some_and(|it| it.serial == ticket.serial)
    }

    fn register(&mut self, opening: &Opening<O>) -> Result<Ticket, Refusal> {
        let (Opening { outlet, topic, resume, .. }, id) = (opening, opening.outlet.id());
        let newest = self.newest().ok_or_else(no_block)?;
        Refusal::unless(!self.open.contains_key(&id), "a subscription already has this call's id")?;
        let counts = &mut self.slices[slice_of(topic)].counts;
        let of_account = matches!(topic, Topic::Account { .. } | Topic::Collateral { .. });
        let is_light = of_account && counts.get(topic).is_none_or(|it| *it < LIGHT_FEEDS_MAX);
        let weight = if is_light { 1 } else { HEAVY_FEED_WEIGHT };
        if !outlet.take_room(weight) {
            return Err(Refusal::PastLimit { what: "feeds".into(), limit: FEEDS_MAX as u64 });
        }
        *counts.entry(*topic).or_default() += 1;
        self.last_serial += 1;
        let serial = self.last_serial;
        self.open.insert(id, Feed { topic: *topic, outlet: outlet.clone(), serial, weight });
        self.starting.insert(id, resume.map_or(newest.number, |it| it.block));
        Ok(Ticket { id, serial })
    }

    fn start(&mut self, ticket: Ticket, opening: Opening<O>, may_refill: bool) {
        let window = self.window.borrow();
        let (newest, is_full) = (window.newest().expect("feeds end with it"), window.is_full());
        let replayable = window.replayable_after(&self.protocol)..=newest.at.number;
        let resume = opening.resume.filter(|from| !from.is_before(newest.restored));
        drop(window);
        match resume {
            Some(Resume { block, .. }) if block > *replayable.end() => {
                self.ahead.insert((block, ticket), Ahead::Resume(opening));
            }
            Some(Resume { sequence, block: seen, .. }) if replayable.contains(&seen) => {
                let Opening { outlet, topic, turn, .. } = opening;
                let check = Question::check(ticket, topic);
                self.questions.extend(check.map(|it| (it, outlet.clone(), turn)));
                self.bring_up(topic, Subscriber { outlet, sequence, seen });
            }
            Some(_) if may_refill && !is_full => self.behind.push((ticket, opening)),
            _ => self.ask_for_snapshot(ticket, opening),
        }
    }

    fn ask_for_snapshot(&mut self, ticket: Ticket, opening: Opening<O>) {
        let question = Question::snapshot(ticket, &opening, self.ledger);
        self.questions.push((question, opening.outlet, opening.turn));
    }

    /// Sends a snapshot once its very block is here, since another server may have read it.
    fn start_from(&mut self, ticket: Ticket, snapshot: Snapshot) {
        let Snapshot { sequence, at, .. } = snapshot;
        if self.newest().is_some_and(|newest| at.number > newest.number) {
            self.ahead.insert((at.number, ticket), Ahead::Snapshot(snapshot));
            return;
        }
        if self.window.borrow().get(at.number).is_none_or(|it| it.at != at) {
            return self.end(ticket.id, Some(&stray_snapshot()));
        }
        let Feed { topic, outlet, .. } = &self.open[&ticket.id];
        outlet.send_encoded(|out| out.extend_from_slice(&snapshot.response));
        let subscriber = Subscriber { outlet: outlet.clone(), sequence, seen: at.number };
        // Its position may be of no block, and so later than the snapshot.
        self.starting.insert(ticket.id, at.number);
        self.bring_up(*topic, subscriber);
    }

    /// Has a feed sent what it lacks, and then go live.
    fn bring_up(&mut self, topic: Topic, subscriber: Subscriber<O>) {
        let is_noted = self.published_after.is_some_and(|it| it <= subscriber.seen);
        let activity = self.activity.as_ref().filter(|_| is_noted);
        if activity.is_some_and(|it| it.is_quiet_after(subscriber.seen, &topic)) {
            self.starting.remove(&subscriber.outlet.id());
            self.slices[slice_of(&topic)].live.add(topic, subscriber);
        } else {
            self.replays.add(slice_of(&topic), topic, subscriber);
        }
    }

    fn go_live(&mut self, Replayed { subscribers, is_complete }: Replayed<O>) {
        for (topic, subscriber) in subscribers {
            let id = subscriber.outlet.id();
            if is_complete {
                self.starting.remove(&id);
                self.slices[slice_of(&topic)].live.add(topic, subscriber);
            } else {
                self.end(id, Some(&Refusal::unavailable("this feed took too long to start")));
            }
        }
    }

    fn end(&mut self, id: FeedId, refusal: Option<&Refusal>) {
        let Some(Feed { topic, outlet, weight, .. }) = self.open.remove(&id) else { return };
        let slice = slice_of(&topic);
        let Slice { live, counts } = &mut self.slices[slice];
        if let Entry::Occupied(mut count) = counts.entry(topic) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        match self.starting.remove(&id) {
            Some(_) => self.replays.remove(slice, &topic, id),
            None => live.remove(&topic, id),
        }
        outlet.give_back_room(weight);
        refusal.into_iter().for_each(|refusal| outlet.refuse(refusal.clone()));
    }
}

fn feeds_of(connection: u64) -> RangeInclusive<FeedId> {
    (connection, 0)..=(connection, u64::MAX)
}

fn no_block() -> Refusal {
    Refusal::unavailable("this server has had no block yet")
}

fn stray_snapshot() -> Refusal {
    Refusal::unavailable("the snapshot was of a block that this server does not have")
}
