//! Feeds that continue across failovers.
//!
//! A reader never misses an update unawares: each follows the last, or a new snapshot comes first.
//! They resume from their connection's last mark, so even quiet ones move without a snapshot.

use borsh::BorshDeserialize;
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

/// What a snapshot or an update begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Heading {
    pub is_snapshot: bool,
    pub sequence: u64,
    pub at: BlockInfo,
}

impl Heading {
    /// The length of its encoding, with the response's variant.
    pub(crate) const BYTES: usize = 41;

    /// Reads it from an encoded [`Response`], if that is either.
    pub fn of(mut response: &[u8]) -> Option<Self> {
        const SNAPSHOT: u8 = 4;
        const UPDATE: u8 = 5;
        let (variant @ (SNAPSHOT | UPDATE), sequence, at) =
            BorshDeserialize::deserialize(&mut response).ok()?
        else {
            return None;
        };
        Some(Self { is_snapshot: variant == SNAPSHOT, sequence, at })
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
pub(crate) enum Step<T> {
    Item(T),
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
    pub fn pass(&mut self, Mark { sent_through, newest, .. }: Mark) {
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
    pub fn advance(&mut self, response: Response) -> Result<Step<FeedItem>> {
        let (is_snapshot, sequence, at, item) = match response {
            Response::Snapshot { sequence, at, view } => {
                (true, sequence, at, FeedItem::Snapshot { sequence, at, view })
            }
            Response::Update { sequence, at, events } => {
                (false, sequence, at, FeedItem::Update { sequence, at, events })
            }
            Response::Refused(refusal) => return Err(refusal.into()),
            _ => return Err(Error::Protocol { expected: "a snapshot or an update" }),
        };
        Ok(match self.follow(Heading { is_snapshot, sequence, at }) {
            Step::Item(()) => Step::Item(item),
            Step::Gap => Step::Gap,
            Step::Behind => Step::Behind,
        })
    }

    /// Moves past a snapshot or an update, if it is the next.
    pub fn follow(&mut self, Heading { is_snapshot, sequence, at }: Heading) -> Step<()> {
        if is_snapshot && self.is_past(at) {
            return Step::Behind;
        }
        let next = self.position.take().and_then(|it| it.sequence.checked_add(1));
        if !is_snapshot && next != Some(sequence) {
            return Step::Gap;
        }
        (self.position, self.shown) = (Some(Resume::after(sequence, at)), Some(at));
        Step::Item(())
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

#[test]
fn a_heading_is_read_from_a_snapshot_or_an_update_and_from_nothing_else() {
    let (sequence, at) = (7, BlockInfo { number: 9, stamp: Stamp(3), ..BlockInfo::default() });
    let view = View::Margin(Default::default());
    let responses = [
        Response::Snapshot { sequence, at, view: view.clone() },
        Response::Update { sequence, at, events: vec![] },
        Response::View { at, view },
    ];
    assert_eq!(responses[1].clone().into_bytes()[Heading::BYTES..], [0; 4]);
    let heading = |is_snapshot| Some(Heading { is_snapshot, sequence, at });
    assert_eq!(
        responses.map(|it| Heading::of(&it.into_bytes())),
        [heading(true), heading(false), None]
    );
}
