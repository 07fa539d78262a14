//! Feeds that come and go on one connection, for a server that passes their updates on undecoded.
//!
//! A feed costs one entry here, and no task, queue or timer. All resume together on a new connection.

use std::time::Duration;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use wire::stream::{Response, Resume};
use wire::{Refusal, Stamp, Topic};

use crate::backoff::Backoff;
use crate::driver::{Body, Delivery, Mark};
use crate::feed::{Heading, Place, Step};
use crate::resumable::CATCH_UP_TIME;
use crate::{Connection, Error, Ledger, Result};

/// How many updates may wait before the connection is no longer read.
const QUEUE_MAX: usize = 8_192;

/// A snapshot or an update as its server encoded it. Nothing after its heading has been checked.
pub struct EncodedItem {
    pub heading: Heading,
    pub response: Box<[u8]>,
}

/// Each feed has a key, which is never used again, and a `T` for its reader.
pub struct Multiplexer<T> {
    ledger: Ledger,
    feeds: IndexMap<u64, Feed<T>, FixedState>,
    link: Option<Link>,
    backoff: Backoff,
    rests_until: Option<Instant>,
    /// Where the next [sweep](Self::sweep) begins.
    swept: usize,
}

struct Feed<T> {
    place: Place,
    /// Its call on the present connection.
    call: u64,
    /// Only a mark with a later call's id speaks for it.
    marked_from: u64,
    reader: T,
}

struct Link {
    connection: Connection,
    sender: mpsc::Sender<Delivery>,
    deliveries: mpsc::Receiver<Delivery>,
    /// The furthest mark before which everything has been read.
    read_through: Mark,
}

impl Ledger {
    /// It reads from a feed server or a follower, and is not for a gateway's client.
    pub fn multiplexer<T>(&self) -> Multiplexer<T> {
        let (feeds, link, backoff, rests_until, swept) = Default::default();
        let ledger = self.redialer().for_feeds(self);
        Multiplexer { ledger, feeds, link, backoff, rests_until, swept }
    }
}

impl<T> Multiplexer<T> {
    pub fn count(&self) -> usize {
        self.feeds.len()
    }

    /// Adds a feed that continues from `position` if it can, and otherwise starts with a snapshot.
    pub fn add(&mut self, key: u64, topic: Topic, position: Option<Resume>, reader: T) {
        let mut feed = Feed { place: Place::new(topic, position), call: 0, marked_from: 0, reader };
        self.link.iter().for_each(|link| feed.subscribe(key, link));
        self.feeds.insert(key, feed);
    }

    pub fn remove(&mut self, key: u64) {
        if let (Some(feed), Some(link)) = (self.feeds.swap_remove(&key), &self.link) {
            link.connection.unsubscribe(feed.call);
        }
    }

    /// The next item of any feed, with its key and reader. Remove one that is refused. Cancel-safe.
    pub async fn next(&mut self) -> (u64, &T, Result<EncodedItem>) {
        loop {
            let (key, body) = self.receive().await;
            let Some((index, _, feed)) = self.feeds.get_full_mut(&key) else { continue };
            let connection = &self.link.as_ref().expect("it has just delivered").connection;
            let item = match body {
                Body::Encoded(response) => {
                    let heading = Heading::of(&response).expect("the driver has read it");
                    // Its updates begin at the snapshot, wherever marks had got to.
                    if heading.is_snapshot {
                        feed.marked_from = connection.new_id();
                    }
                    match feed.place.follow(heading) {
                        Step::Item(()) => Ok(EncodedItem { heading, response }),
                        Step::Gap => {
                            self.hang_up(Duration::ZERO);
                            continue;
                        }
                        Step::Behind => {
                            self.hang_up(CATCH_UP_TIME);
                            continue;
                        }
                    }
                }
                Body::Update(..) => unreachable!("it asked for them encoded"),
                Body::Decoded(response) => match *response {
                    Response::Refused(Refusal::Unavailable { .. } | Refusal::Overloaded) => {
                        let pause = self.backoff.next(&self.ledger.host().random);
                        self.hang_up(pause);
                        continue;
                    }
                    Response::Refused(refusal) => Err(refusal.into()),
                    _ => Err(Error::Protocol { expected: "a snapshot or an update" }),
                },
            };
            self.backoff = Backoff::default();
            return (key, &self.feeds[index].reader, item);
        }
    }

    /// The stamp of the server's latest mark. While it hears its ledger, that moves on every second or so.
    pub fn marked(&self) -> Option<Stamp> {
        self.link.as_ref().map(|it| it.connection.activity().mark.newest)
    }

    /// Visits at `most` so many feeds, from where the last sweep ended, each with the place up to
    /// which it has been given every update. One may miss a round if another is removed.
    pub fn sweep(&mut self, most: usize, mut visit: impl FnMut(&T, Option<Resume>)) {
        let mark = self.link.as_mut().map(Link::latest_mark).unwrap_or_default();
        for _ in 0..most.min(self.feeds.len()) {
            self.swept = (self.swept + 1) % self.feeds.len();
            let feed = &mut self.feeds[self.swept];
            feed.pass(mark);
            visit(&feed.reader, feed.place.position);
        }
    }

    async fn receive(&mut self) -> (u64, Body) {
        loop {
            let Some(link) = &mut self.link else {
                self.connect().await;
                continue;
            };
            let delivery = match link.deliveries.try_recv() {
                Ok(delivery) => Some(delivery),
                Err(_) => tokio::select! {
                    biased;
                    delivery = link.deliveries.recv() => delivery,
                    () = link.connection.closed() => None,
                },
            };
            match delivery {
                Some(Delivery { mark, response: Some(response) }) => {
                    link.pass(mark);
                    return response;
                }
                Some(Delivery { mark, response: None }) => link.pass(mark),
                None => _ = link.latest_mark(),
            }
            self.hang_up(Duration::ZERO);
        }
    }

    async fn connect(&mut self) {
        if self.feeds.is_empty() {
            return std::future::pending().await;
        }
        if let Some(until) = self.rests_until {
            sleep_until(until).await;
        }
        let connection = self.ledger.connection().await;
        let (sender, deliveries) = mpsc::channel(QUEUE_MAX);
        let link = Link { connection, sender, deliveries, read_through: Mark::default() };
        self.feeds.iter_mut().for_each(|(key, feed)| feed.subscribe(*key, &link));
        (self.link, self.rests_until) = (Some(link), None);
    }

    /// Drops whatever is on its way. Every feed is asked for again after this `pause`.
    fn hang_up(&mut self, pause: Duration) {
        let Some(Link { connection, read_through, .. }) = self.link.take() else { return };
        connection.close();
        self.feeds.values_mut().for_each(|feed| feed.pass(read_through));
        self.rests_until = (!pause.is_zero()).then(|| Instant::now() + pause);
    }
}

impl<T> Feed<T> {
    fn subscribe(&mut self, key: u64, Link { connection, sender, .. }: &Link) {
        let request = self.place.request(Mark::default());
        self.call = connection.subscribe_encoded(key, &request, sender.clone());
        self.marked_from = self.call;
    }

    fn pass(&mut self, mark: Mark) {
        if mark.call > self.marked_from {
            self.place.pass(mark);
        }
    }
}

impl Link {
    /// A later mark is lower while some feeds are starting.
    fn pass(&mut self, mark: Mark) {
        if mark.sent_through >= self.read_through.sent_through {
            self.read_through = mark;
        }
    }

    /// Takes in the connection's latest mark, if all that came before it has been read.
    fn latest_mark(&mut self) -> Mark {
        let mark = self.connection.activity().mark;
        if self.deliveries.is_empty() {
            self.pass(mark);
        }
        self.read_through
    }
}
