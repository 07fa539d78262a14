//! Feeds that continue across failovers.
//!
//! A reader never misses an update unawares: each follows the last, or a new snapshot comes first.
//! They resume from their connection's last mark, so even quiet ones move without a snapshot.

mod race;

use wire::stream::{Request, Response, Resume};
use wire::{BlockInfo, Event, Stamp, Topic, View};

pub(crate) use race::Race;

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
    pub(crate) fn position(&self) -> Resume {
        let (Self::Snapshot { sequence, at, .. } | Self::Update { sequence, at, .. }) = self;
        Resume::after(*sequence, *at)
    }
}

/// A topic's snapshot and updates, across any number of failovers.
///
/// On a [follower](Ledger::follower) of the venue, an account's updates are read from a second
/// follower too, and the earlier copy counts.
pub struct Feed {
    main: Reader,
    spare: Option<Box<(Reader, Race)>>,
}

/// A feed as one server at a time sends it.
struct Reader {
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
        Feed { main: Reader::new(self.clone(), Place::new(topic, position)), spare: None }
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

impl Reader {
    fn new(ledger: Ledger, place: Place) -> Self {
        Self { source: Resumable::new(ledger, Overflow::End), place }
    }

    async fn next(&mut self) -> Result<FeedItem> {
        loop {
            let (_, response) = self.source.next(|read| [(0, self.place.request(read))]).await;
            match self.place.advance(response).inspect_err(|_| self.source.restart())? {
                Step::Item(item) => return Ok(item),
                Step::Gap => self.source.restart(),
                Step::Behind => self.source.restart_later().await,
            }
        }
    }
}

impl Feed {
    /// Waits through any outage, and fails only if the topic is refused. Cancel-safe.
    pub async fn next(&mut self) -> Result<FeedItem> {
        while let Some((spare, race)) = self.spare.as_deref_mut() {
            let news = tokio::select! {
                biased;
                item = self.main.next() => race.main(item?),
                item = spare.next() => match item {
                    Ok(item) => race.spare(item),
                    Err(_) => race.main(self.main.next().await?),
                },
            };
            if let Some(item) = news {
                return Ok(item);
            }
        }
        let (first, topic) = (self.main.next().await?, self.main.place.topic);
        self.spare = self.main.source.ledger.spare_for(topic).map(|ledger| {
            let place = Place::new(topic, Some(first.position()));
            Box::new((Reader::new(ledger, place), Race::after(first.position())))
        });
        Ok(first)
    }

    /// Where to resume from: the last item that was read, or a later block if the feed is known to
    /// have been quiet until then.
    pub fn position(&self) -> Option<Resume> {
        let main = self.main.place.position;
        self.spare.as_deref().map_or(main, |(_, race)| race.position(main))
    }

    /// Brings the [`position`](Self::position) up to the server's latest mark, and returns that
    /// mark's stamp. While the server hears its ledger, the stamp moves on every second or so.
    pub fn check_progress(&mut self) -> Option<Stamp> {
        let subscription = self.main.source.subscription.as_mut()?;
        subscription.pass_latest_mark();
        self.main.place.pass(subscription.read_through());
        Some(subscription.connection().activity().mark.newest)
    }

    /// Asks for a mark now, and not only when the next is due.
    pub fn ask_for_mark(&self) {
        self.main.source.subscription.iter().for_each(|it| it.connection().ask_for_mark());
    }
}
