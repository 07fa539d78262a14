//! Feeds that continue across failovers.
//!
//! A reader never misses an update unawares: each follows the last, or a new snapshot comes first.
//! They resume from their connection's last mark, so even quiet ones move without a snapshot.

use wire::stream::{Request, Response, Resume};
use wire::{BlockInfo, Event, Stamp, Topic, View};

use crate::driver::Mark;
use crate::resumable::Resumable;
use crate::{Error, Ledger, Overflow, Result};

/// One step of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedItem {
    /// The whole state. It comes first, and again if updates were lost; it replaces all before it.
    Snapshot { sequence: u64, at: BlockInfo, view: View },
    /// One block's events. Its `sequence` is one more than the last item's.
    Update { sequence: u64, at: BlockInfo, events: Vec<Event> },
}

impl FeedItem {
    fn position(&self) -> Resume {
        let (Self::Snapshot { sequence, at, .. } | Self::Update { sequence, at, .. }) = self;
        Resume::after(*sequence, *at)
    }
}

/// A topic's snapshot and updates, across any number of failovers.
///
/// It is read from a feed server if the ledger has one that keeps up, and otherwise from a follower.
pub struct Feed {
    source: Resumable,
    place: Place,
}

/// How far a reader has come in a topic.
pub(crate) struct Place {
    pub topic: Topic,
    pub position: Option<Resume>,
    /// The block of the last item.
    shown: Option<BlockInfo>,
}

/// What a response means to a reader.
#[expect(clippy::large_enum_variant, reason = "nearly every step is an item, and none is stored")]
pub(crate) enum Step {
    Item(FeedItem),
    /// Updates were lost, so the next item must be a snapshot.
    Gap,
    /// It is a snapshot from before the last item.
    Behind,
}

impl Ledger {
    /// A feed that starts with a snapshot. It subscribes when it is first read.
    pub fn feed(&self, topic: Topic) -> Feed {
        self.resume_feed(topic, None)
    }

    /// A feed that continues from `position` if it can, and otherwise starts with a snapshot.
    pub fn resume_feed(&self, topic: Topic, position: Option<Resume>) -> Feed {
        let source = Resumable::new(self.redialer().for_feeds(self), Overflow::End);
        Feed { source, place: Place::new(topic, position) }
    }
}

impl Place {
    pub fn new(topic: Topic, position: Option<Resume>) -> Self {
        Self { topic, position, shown: None }
    }

    /// A restored ledger's blocks may have lower numbers, but they have a later term.
    fn is_past(&self, at: BlockInfo) -> bool {
        self.shown
            .is_some_and(|it| at.number < it.number && at.stamp <= it.stamp && at.term <= it.term)
    }

    /// Moves up to a mark that came after all that has been read. A feed that has yet to start holds
    /// the mark at or below the block that it asked for, so this never vouches for an undone block.
    fn pass(&mut self, Mark { sent_through, newest, .. }: Mark) {
        if let Some(last) = self.position.as_mut().filter(|it| it.block < sent_through) {
            (last.block, last.stamp) = (sent_through, Some(newest));
        }
    }

    /// Asks for what follows, given that nothing is missing up to `read_through`.
    pub fn request(&mut self, read_through: Mark) -> Request {
        self.pass(read_through);
        match *self {
            Self { topic, position: Some(from), .. } => Request::Resume { topic, from },
            Self { topic, position: None, .. } => Request::Subscribe { topic, resume: None },
        }
    }

    /// Moves past `response`.
    pub fn advance(&mut self, response: Response) -> Result<Step> {
        let item = match response {
            Response::Snapshot { at, .. } if self.is_past(at) => return Ok(Step::Behind),
            Response::Snapshot { sequence, at, view } => FeedItem::Snapshot { sequence, at, view },
            Response::Update { sequence, at, events } => {
                if self.position.take().and_then(|it| it.sequence.checked_add(1)) != Some(sequence)
                {
                    return Ok(Step::Gap);
                }
                FeedItem::Update { sequence, at, events }
            }
            Response::Refused(refusal) => return Err(refusal.into()),
            _ => return Err(Error::Protocol { expected: "a snapshot or an update" }),
        };
        let (FeedItem::Snapshot { at, .. } | FeedItem::Update { at, .. }) = item;
        (self.position, self.shown) = (Some(item.position()), Some(at));
        Ok(Step::Item(item))
    }
}

impl Feed {
    /// Waits through any outage, and fails only if the topic is refused. Cancel-safe.
    pub async fn next(&mut self) -> Result<FeedItem> {
        loop {
            let (_, response) = self.source.next(|read| [(0, self.place.request(read))]).await;
            match self.place.advance(response).inspect_err(|_| self.source.restart())? {
                Step::Item(item) => return Ok(item),
                Step::Gap => self.source.restart(),
                Step::Behind => self.source.restart_later().await,
            }
        }
    }

    /// Where to resume from: the last item that was read, or a later block if the feed is known to
    /// have been quiet until then.
    pub fn position(&self) -> Option<Resume> {
        self.place.position
    }

    /// Brings the [`position`](Self::position) up to the server's latest mark, and returns that
    /// mark's stamp. While the server hears its ledger, the stamp moves on every second or so.
    pub fn check_progress(&mut self) -> Option<Stamp> {
        let subscription = self.source.subscription.as_mut()?;
        subscription.pass_latest_mark();
        self.place.pass(subscription.read_through());
        Some(subscription.connection().activity().mark.newest)
    }

    /// Asks for a mark now, and not only when the next is due.
    pub fn ask_for_mark(&self) {
        self.source.subscription.iter().for_each(|it| it.connection().ask_for_mark());
    }
}
