//! Many feeds read through one queue, on as few connections as their server allows.

use std::collections::VecDeque;

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll, unfold};
use tokio::sync::mpsc;
use tokio::task::coop::{consume_budget, unconstrained};
use wire::Topic;

use crate::driver::Mark;
use crate::feed::{Place, Step};
use crate::resumable::Resumable;
use crate::{FeedItem, Heading, Ledger, Map, Overflow, Result};

/// The most subscriptions that a gateway takes on one connection.
pub const GATEWAY_SUBSCRIPTIONS_MAX: usize = 4_096;
/// Tokio gives a task 128 steps in a turn, which on a busy thread is too few for many feeds.
const ITEMS_PER_STEP: u64 = 64;
/// The most items that are taken from one connection before the next has its turn.
const BATCH_ITEMS_MAX: usize = 64;

/// Any number of feeds on connections of their own, read through one queue.
pub struct Feeds {
    ledger: Ledger,
    /// Each tag that was ever added, in order. Within the set a feed goes by its number in this list.
    tags: Vec<u64>,
    numbers: Map<u64, usize>,
    /// The way into each [`Group`]. They are filled in order.
    groups: Vec<mpsc::UnboundedSender<(usize, Place)>>,
    batches: SelectAll<BoxStream<'static, VecDeque<Numbered>>>,
    /// What is left of the last batch.
    items: VecDeque<Numbered>,
    read: u64,
}

type Numbered = (usize, Result<FeedItem>);

/// The feeds that share one connection.
struct Group {
    /// The number of the first. Within the group they are numbered from zero.
    first: usize,
    source: Resumable,
    places: Vec<Option<Place>>,
    additions: mpsc::UnboundedReceiver<(usize, Place)>,
}

impl Ledger {
    /// An empty set of feeds.
    pub fn feeds(&self) -> Feeds {
        let (tags, numbers, groups, batches, items, read) = Default::default();
        Feeds { ledger: self.clone(), tags, numbers, groups, batches, items, read }
    }
}

impl Feeds {
    /// Adds a feed whose items carry `tag`, in place of any other with that tag. It subscribes when
    /// the set is next read.
    pub fn add(&mut self, tag: u64, topic: Topic) {
        let number = *self.numbers.entry(tag).or_insert_with(|| {
            self.tags.push(tag);
            self.tags.len() - 1
        });
        self.items.retain(|it| it.0 != number);
        let (group, index) = (number / self.group_size(), number % self.group_size());
        if group == self.groups.len() {
            self.open_group();
        }
        self.groups[group].send((index, Place::new(topic, None))).expect("a group never ends");
    }

    /// The next item of any feed. One whose topic is refused leaves the set. Cancel-safe.
    pub async fn next(&mut self) -> (u64, Result<FeedItem>) {
        self.read += 1;
        if self.read.is_multiple_of(ITEMS_PER_STEP) {
            consume_budget().await;
        }
        loop {
            if let Some((number, item)) = self.items.pop_front() {
                return (self.tags[number], item);
            }
            self.items = match unconstrained(self.batches.next()).await {
                Some(batch) => batch,
                None => std::future::pending().await,
            };
        }
    }

    fn group_size(&self) -> usize {
        if self.ledger.uses_gateway() { GATEWAY_SUBSCRIPTIONS_MAX } else { usize::MAX }
    }

    fn open_group(&mut self) {
        let (own, first) = (self.ledger.separate(), self.groups.len() * self.group_size());
        let source = Resumable::new(own.redialer().for_feeds(&own), Overflow::Wait);
        let (sender, additions) = mpsc::unbounded_channel();
        // `unfold` moves its state several times for each batch.
        let group = Box::new(Group { first, source, places: vec![], additions });
        self.batches.push(unfold(group, async |mut it| Some((it.next_batch().await, it))).boxed());
        self.groups.push(sender);
    }
}

impl Group {
    /// The next item, and the updates that have come behind it.
    async fn next_batch(&mut self) -> VecDeque<Numbered> {
        let (index, item) = self.next().await;
        let mut batch = VecDeque::from([(self.first + index, item)]);
        while batch.len() < BATCH_ITEMS_MAX
            && let Some((index, heading, events)) = self.source.ready_update()
        {
            let (index, Heading { sequence, at, .. }) = (index as usize, heading);
            match self.places[index].as_mut().map(|place| place.follow(heading)) {
                Some(Step::Item(())) => {
                    let update = FeedItem::Update { sequence, at, events };
                    batch.push_back((self.first + index, Ok(update)));
                }
                Some(Step::Gap | Step::Behind) => self.source.restart(),
                None => {}
            }
        }
        batch
    }

    async fn next(&mut self) -> Numbered {
        loop {
            let resume = |read| {
                let places = (0..).zip(&mut self.places);
                Vec::from_iter(places.filter_map(|(at, it)| Some((at, it.as_mut()?.request(read)))))
            };
            let (index, response) = tokio::select! {
                biased;
                Some((index, place)) = self.additions.recv() => {
                    self.add(index, place);
                    continue;
                }
                (index, response) = self.source.next(resume) => (index as usize, response),
            };
            match self.places[index].as_mut().map(|place| place.advance(response)) {
                Some(Ok(Step::Item(item))) => return (index, Ok(item)),
                Some(Err(error)) => {
                    self.places[index] = None;
                    return (index, Err(error));
                }
                Some(Ok(Step::Gap)) => self.source.restart(),
                Some(Ok(Step::Behind)) => self.source.restart_later().await,
                None => {}
            }
        }
    }

    fn add(&mut self, index: usize, mut place: Place) {
        let request = place.request(Mark::default());
        self.places.resize_with(self.places.len().max(index + 1), || None);
        if self.places[index].replace(place).is_some() {
            self.source.restart();
        }
        self.source.add(index as u64, &request);
    }
}
