//! Feeds that continue across failovers.
//!
//! A reader never misses an update unawares: each follows the last, or a new snapshot comes first.
//! They resume from their connection's last mark, so even quiet ones move without a snapshot.

use std::collections::BTreeMap;

use tokio::task::coop::{consume_budget, unconstrained};
use wire::stream::{Request, Response, Resume};
use wire::{BlockInfo, Event, Topic, View};

use crate::resumable::Resumable;
use crate::{Error, Ledger, Overflow, Result};

/// Tokio gives a task 128 steps in a turn, which on a busy thread is too few for many feeds.
const ITEMS_PER_STEP: u64 = 64;

/// One step of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedItem {
    /// The whole state. It comes first, and again if updates were lost; it replaces all before it.
    Snapshot { sequence: u64, at: BlockInfo, view: View },
    /// One block's events. Its `sequence` is one more than the last item's.
    Update { sequence: u64, at: BlockInfo, events: Vec<Event> },
}

/// A topic's snapshot and updates, across any number of failovers.
pub struct Feed {
    source: Resumable,
    place: Place,
}

/// Any number of feeds on one connection of their own, read through one queue.
pub struct Feeds {
    source: Resumable,
    places: BTreeMap<u64, Place>,
    read: u64,
}

/// How far a reader has come in a topic.
struct Place {
    topic: Topic,
    position: Option<Resume>,
}

impl Ledger {
    /// A feed that starts with a snapshot. It subscribes when it is first read.
    pub fn feed(&self, topic: Topic) -> Feed {
        self.resume_feed(topic, None)
    }

    /// A feed that continues from `position` if it can, and otherwise starts with a snapshot.
    pub fn resume_feed(&self, topic: Topic, position: Option<Resume>) -> Feed {
        Feed {
            source: Resumable::new(self.clone(), Overflow::End),
            place: Place { topic, position },
        }
    }

    /// An empty set of feeds.
    pub fn feeds(&self) -> Feeds {
        let source = Resumable::new(self.separate(), Overflow::Wait);
        Feeds { source, places: BTreeMap::new(), read: 0 }
    }
}

impl Place {
    /// Asks for what follows, given that nothing is missing up to block `read_through`.
    fn request(&self, read_through: u64) -> Request {
        let Self { topic, position } = *self;
        let Some(last) = position else { return Request::Subscribe { topic, resume: None } };
        Request::Resume { topic, from: Resume { block: last.block.max(read_through), ..last } }
    }

    /// Moves past `response`. After a gap there is no item, and the next must be a snapshot.
    fn advance(&mut self, response: Response) -> Result<Option<FeedItem>> {
        let (position, item) = match response {
            Response::Snapshot { sequence, at, view } => {
                (Resume::after(sequence, at), FeedItem::Snapshot { sequence, at, view })
            }
            Response::Update { sequence, at, events } => {
                if self.position.take().and_then(|it| it.sequence.checked_add(1)) != Some(sequence)
                {
                    return Ok(None);
                }
                (Resume::after(sequence, at), FeedItem::Update { sequence, at, events })
            }
            Response::Refused(refusal) => return Err(refusal.into()),
            _ => return Err(Error::Protocol { expected: "a snapshot or an update" }),
        };
        self.position = Some(position);
        Ok(Some(item))
    }
}

impl Feed {
    /// Waits through any outage, and fails only if the topic is refused. Cancel-safe.
    pub async fn next(&mut self) -> Result<FeedItem> {
        loop {
            let (_, response) = self.source.next(|read| [(0, self.place.request(read))]).await;
            match self.place.advance(response).inspect_err(|_| self.source.restart())? {
                Some(item) => return Ok(item),
                None => self.source.restart(),
            }
        }
    }

    /// The last item that was read.
    pub fn position(&self) -> Option<Resume> {
        self.place.position
    }
}

impl Feeds {
    /// Adds a feed whose items carry `tag`, in place of any other with that tag.
    pub fn add(&mut self, tag: u64, topic: Topic) {
        let place = Place { topic, position: None };
        let request = place.request(0);
        match (self.places.insert(tag, place), &mut self.source.subscription) {
            (None, Some(subscription)) => subscription.add(tag, &request),
            _ => self.source.restart(),
        }
    }

    /// The next item of any feed. One whose topic is refused leaves the set. Cancel-safe.
    pub async fn next(&mut self) -> (u64, Result<FeedItem>) {
        loop {
            self.read += 1;
            if self.read.is_multiple_of(ITEMS_PER_STEP) {
                consume_budget().await;
            }
            let resume =
                |read| self.places.iter().map(move |(tag, place)| (*tag, place.request(read)));
            let (tag, response) = unconstrained(self.source.next(resume)).await;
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
}
