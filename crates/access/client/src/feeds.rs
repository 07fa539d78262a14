//! Many feeds read through one queue, on as few connections as their server allows.

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll, unfold};
use tokio::sync::mpsc;
use tokio::task::coop::{consume_budget, unconstrained};
use wire::Topic;

use crate::driver::Mark;
use crate::feed::Place;
use crate::resumable::Resumable;
use crate::{FeedItem, Ledger, Map, Overflow, Result};

/// The most subscriptions that a gateway takes on one connection.
pub const GATEWAY_SUBSCRIPTIONS_MAX: usize = 4_096;
/// Tokio gives a task 128 steps in a turn, which on a busy thread is too few for many feeds.
const ITEMS_PER_STEP: u64 = 64;

/// Any number of feeds on connections of their own, read through one queue.
pub struct Feeds {
    ledger: Ledger,
    /// The group of each tag that was ever added. Groups are filled in order.
    groups: Map<u64, usize>,
    /// By group.
    additions: Vec<mpsc::UnboundedSender<(u64, Topic)>>,
    items: SelectAll<BoxStream<'static, (u64, Result<FeedItem>)>>,
    read: u64,
}

/// The feeds that share one connection.
struct Group {
    source: Resumable,
    places: Map<u64, Place>,
    additions: mpsc::UnboundedReceiver<(u64, Topic)>,
}

impl Ledger {
    /// An empty set of feeds.
    pub fn feeds(&self) -> Feeds {
        let (groups, additions, items, read) = Default::default();
        Feeds { ledger: self.clone(), groups, additions, items, read }
    }
}

impl Feeds {
    /// Adds a feed whose items carry `tag`, in place of any other with that tag. It subscribes when
    /// the set is next read.
    pub fn add(&mut self, tag: u64, topic: Topic) {
        let size = if self.ledger.uses_gateway() { GATEWAY_SUBSCRIPTIONS_MAX } else { usize::MAX };
        let with_room = self.groups.len() / size;
        let group = *self.groups.entry(tag).or_insert(with_room);
        if group == self.additions.len() {
            self.open_group();
        }
        self.additions[group].send((tag, topic)).expect("a group never ends");
    }

    /// The next item of any feed. One whose topic is refused leaves the set. Cancel-safe.
    pub async fn next(&mut self) -> (u64, Result<FeedItem>) {
        self.read += 1;
        if self.read.is_multiple_of(ITEMS_PER_STEP) {
            consume_budget().await;
        }
        match unconstrained(self.items.next()).await {
            Some(item) => item,
            None => std::future::pending().await,
        }
    }

    fn open_group(&mut self) {
        let (sender, additions) = mpsc::unbounded_channel();
        let source = Resumable::new(self.ledger.separate(), Overflow::Wait);
        let group = Group { source, places: Map::default(), additions };
        self.items.push(unfold(group, async |mut it| Some((it.next().await, it))).boxed());
        self.additions.push(sender);
    }
}

impl Group {
    async fn next(&mut self) -> (u64, Result<FeedItem>) {
        loop {
            let resume = |read| {
                Vec::from_iter(
                    self.places.iter_mut().map(|(tag, place)| (*tag, place.request(read))),
                )
            };
            let (tag, response) = tokio::select! {
                biased;
                Some((tag, topic)) = self.additions.recv() => {
                    self.add(tag, topic);
                    continue;
                }
                next = self.source.next(resume) => next,
            };
            match self.places.get_mut(&tag).map(|place| place.advance(response)) {
                Some(Ok(Some(item))) => return (tag, Ok(item)),
                Some(Err(error)) => {
                    self.places.remove(&tag);
                    return (tag, Err(error));
                }
                Some(Ok(None)) => self.source.restart(),
                None => {}
            }
        }
    }

    fn add(&mut self, tag: u64, topic: Topic) {
        let mut place = Place { topic, position: None };
        let request = place.request(Mark::default());
        match (self.places.insert(tag, place), &mut self.source.subscription) {
            (None, Some(subscription)) => subscription.add(tag, &request),
            _ => self.source.restart(),
        }
    }
}
