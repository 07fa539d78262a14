//! Many feeds read through one queue, on as few connections as their server allows.

use futures::StreamExt;
use futures::stream::{BoxStream, SelectAll, unfold};
use tokio::sync::mpsc;
use tokio::task::coop::{consume_budget, unconstrained};
use wire::Topic;
use wire::stream::Resume;

use crate::driver::Mark;
use crate::feed::{Place, Race, Step};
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
    /// Each tag that was ever added, in order. Within the set a feed goes by its number in this list.
    members: Vec<Member>,
    numbers: Map<u64, usize>,
    /// They are filled in order.
    groups: Vec<Entrance>,
    items: SelectAll<BoxStream<'static, (Origin, Numbered)>>,
    read: u64,
}

struct Member {
    tag: u64,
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

type Numbered = (usize, Result<FeedItem>);
type Additions = mpsc::UnboundedSender<(usize, Place)>;

/// The way into a [`Group`], and into the one with its spare copies.
struct Entrance {
    ledger: Ledger,
    main: Additions,
    spare: Option<Additions>,
}

/// The feeds that share one connection, numbered from zero.
struct Group {
    source: Resumable,
    places: Vec<Option<Place>>,
    additions: mpsc::UnboundedReceiver<(usize, Place)>,
}

impl Ledger {
    /// An empty set of feeds.
    pub fn feeds(&self) -> Feeds {
        let (members, numbers, groups, items, read) = Default::default();
        Feeds { ledger: self.clone(), members, numbers, groups, items, read }
    }
}

impl Feeds {
    /// Adds a feed whose items carry `tag`, in place of any other with that tag. It subscribes when
    /// the set is next read.
    pub fn add(&mut self, tag: u64, topic: Topic) {
        let member = Member { tag, stage: Stage::Starting(topic) };
        let number = *self.numbers.entry(tag).or_insert(self.members.len());
        match self.members.get_mut(number) {
            Some(former) => *former = member,
            None => self.members.push(member),
        }
        let (group, index) = (number / self.group_size(), number % self.group_size());
        if group == self.groups.len() {
            let ledger = self.ledger.separate();
            let main = self.open_group(group, ledger.clone(), Origin::Main);
            self.groups.push(Entrance { ledger, main, spare: None });
        }
        let place = Place::new(topic, None);
        self.groups[group].main.send((index, place)).expect("a group never ends");
    }

    /// The next item of any feed. One whose topic is refused leaves the set. Cancel-safe.
    pub async fn next(&mut self) -> (u64, Result<FeedItem>) {
        loop {
            self.read += 1;
            if self.read.is_multiple_of(ITEMS_PER_STEP) {
                consume_budget().await;
            }
            let Some((origin, (number, item))) = unconstrained(self.items.next()).await else {
                return std::future::pending().await;
            };
            if let Some(item) = self.merge(origin, number, item) {
                return (self.members[number].tag, item);
            }
        }
    }

    fn group_size(&self) -> usize {
        if self.ledger.uses_gateway() { GATEWAY_SUBSCRIPTIONS_MAX } else { usize::MAX }
    }

    /// `item`, if it is news to the reader.
    fn merge(
        &mut self,
        origin: Origin,
        number: usize,
        item: Result<FeedItem>,
    ) -> Option<Result<FeedItem>> {
        match (origin, &mut self.members[number].stage, item) {
            (Origin::Spare, Stage::Racing(race), Ok(item)) => race.spare(item).map(Ok),
            (Origin::Spare, ..) => None,
            (Origin::Main, Stage::Racing(race), Ok(item)) => race.main(item).map(Ok),
            (Origin::Main, &mut Stage::Starting(topic), Ok(first)) => {
                let race = self.add_spare(number, topic, first.position());
                self.members[number].stage = race.map_or(Stage::Alone, Stage::Racing);
                Some(Ok(first))
            }
            (Origin::Main, stage, item) => {
                *stage = Stage::Alone;
                Some(item)
            }
        }
    }

    fn add_spare(&mut self, number: usize, topic: Topic, position: Resume) -> Option<Race> {
        let (group, index) = (number / self.group_size(), number % self.group_size());
        let ledger = self.groups[group].ledger.spare_for(topic)?;
        let spare = self.groups[group].spare.take();
        let spare = spare.unwrap_or_else(|| self.open_group(group, ledger, Origin::Spare));
        let place = Place::new(topic, Some(position));
        self.groups[group].spare.insert(spare).send((index, place)).expect("a group never ends");
        Some(Race::after(position))
    }

    fn open_group(&mut self, group: usize, ledger: Ledger, origin: Origin) -> Additions {
        let (sender, additions) = mpsc::unbounded_channel();
        let (source, first) = (Resumable::new(ledger, Overflow::Wait), group * self.group_size());
        // `unfold` moves its state several times for each item.
        let group = Box::new(Group { source, places: vec![], additions });
        let items = unfold(group, async |mut it| Some((it.next().await, it)));
        self.items.push(items.map(move |(index, item)| (origin, (first + index, item))).boxed());
        sender
    }
}

impl Group {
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
