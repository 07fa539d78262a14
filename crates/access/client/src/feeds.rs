//! Many feeds read through one queue, on as few connections as their server allows.

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll, unfold};
use tokio::sync::mpsc;
use tokio::task::coop::{consume_budget, unconstrained};
use wire::Topic;

use crate::driver::Mark;
use crate::feed::{Place, Race};
use crate::resumable::Resumable;
use crate::{FeedItem, Ledger, Map, Overflow, Result};

/// The most subscriptions that a gateway takes on one connection.
pub const GATEWAY_SUBSCRIPTIONS_MAX: usize = 4_096;
/// Tokio gives a task 128 steps in a turn, which on a busy thread is too few for many feeds.
const ITEMS_PER_STEP: u64 = 64;

/// Any number of feeds on connections of their own, read through one queue. As with a
/// [`Feed`](crate::Feed), two of the venue's followers race to bring an account's updates.
pub struct Feeds {
    ledger: Ledger,
    /// Each tag that was ever added. Groups are filled in order.
    members: Map<u64, Member>,
    groups: Vec<Entrance>,
    items: SelectAll<BoxStream<'static, (Origin, Tagged)>>,
    read: u64,
}

struct Member {
    group: usize,
    stage: Stage,
}

enum Stage {
    /// It has had no item yet.
    Starting(Topic),
    Alone,
    Racing(Race),
}

#[derive(Clone, Copy)]
enum Origin {
    Main,
    Spare,
}

type Tagged = (u64, Result<FeedItem>);
type Additions = mpsc::UnboundedSender<(u64, Place)>;

/// The way into a [`Group`], and into the one with its spare copies.
struct Entrance {
    ledger: Ledger,
    main: Additions,
    spare: Option<Additions>,
}

/// The feeds that share one connection.
struct Group {
    source: Resumable,
    places: Map<u64, Place>,
    additions: mpsc::UnboundedReceiver<(u64, Place)>,
}

impl Ledger {
    /// An empty set of feeds.
    pub fn feeds(&self) -> Feeds {
        let (members, groups, items, read) = Default::default();
        Feeds { ledger: self.clone(), members, groups, items, read }
    }
}

impl Feeds {
    /// Adds a feed whose items carry `tag`, in place of any other with that tag. It subscribes when
    /// the set is next read.
    pub fn add(&mut self, tag: u64, topic: Topic) {
        let size = if self.ledger.uses_gateway() { GATEWAY_SUBSCRIPTIONS_MAX } else { usize::MAX };
        let group = self.members.get(&tag).map_or(self.members.len() / size, |it| it.group);
        self.members.insert(tag, Member { group, stage: Stage::Starting(topic) });
        if group == self.groups.len() {
            let ledger = self.ledger.separate();
            let main = self.open_group(ledger.clone(), Origin::Main);
            self.groups.push(Entrance { ledger, main, spare: None });
        }
        let place = Place { topic, position: None };
        self.groups[group].main.send((tag, place)).expect("a group never ends");
    }

    /// The next item of any feed. One whose topic is refused leaves the set. Cancel-safe.
    pub async fn next(&mut self) -> (u64, Result<FeedItem>) {
        loop {
            self.read += 1;
            if self.read.is_multiple_of(ITEMS_PER_STEP) {
                consume_budget().await;
            }
            let Some((origin, (tag, item))) = unconstrained(self.items.next()).await else {
                return std::future::pending().await;
            };
            if let Some(item) = self.merge(origin, tag, item) {
                return (tag, item);
            }
        }
    }

    /// `item`, if it is news to the reader.
    fn merge(
        &mut self,
        origin: Origin,
        tag: u64,
        item: Result<FeedItem>,
    ) -> Option<Result<FeedItem>> {
        let member = self.members.get_mut(&tag)?;
        match (origin, &mut member.stage, item) {
            (Origin::Spare, Stage::Racing(race), Ok(item)) => race.spare(item).map(Ok),
            (Origin::Spare, ..) => None,
            (Origin::Main, Stage::Racing(race), Ok(item)) => race.main(item).map(Ok),
            (Origin::Main, &mut Stage::Starting(topic), Ok(first)) => {
                let (group, position) = (member.group, first.position());
                member.stage = Stage::Alone;
                if let Some(ledger) = self.groups[group].ledger.spare_for(topic) {
                    member.stage = Stage::Racing(Race::after(position));
                    self.add_spare(group, ledger, tag, Place { topic, position: Some(position) });
                }
                Some(Ok(first))
            }
            (Origin::Main, stage, item) => {
                *stage = Stage::Alone;
                Some(item)
            }
        }
    }

    fn add_spare(&mut self, group: usize, ledger: Ledger, tag: u64, place: Place) {
        let spare = self.groups[group].spare.take();
        let spare = spare.unwrap_or_else(|| self.open_group(ledger, Origin::Spare));
        self.groups[group].spare.insert(spare).send((tag, place)).expect("a group never ends");
    }

    fn open_group(&mut self, ledger: Ledger, origin: Origin) -> Additions {
        let (sender, additions) = mpsc::unbounded_channel();
        let source = Resumable::new(ledger, Overflow::Wait);
        let group = Group { source, places: Map::default(), additions };
        let items = unfold(group, async |mut it| Some((it.next().await, it)));
        self.items.push(items.map(move |item| (origin, item)).boxed());
        sender
    }
}

impl Group {
    async fn next(&mut self) -> Tagged {
        loop {
            let resume = |read| {
                Vec::from_iter(
                    self.places.iter_mut().map(|(tag, place)| (*tag, place.request(read))),
                )
            };
            let (tag, response) = tokio::select! {
                biased;
                Some((tag, place)) = self.additions.recv() => {
                    self.add(tag, place);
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

    fn add(&mut self, tag: u64, mut place: Place) {
        let request = place.request(Mark::default());
        if self.places.insert(tag, place).is_some() {
            self.source.restart();
        }
        self.source.add(tag, &request);
    }
}
