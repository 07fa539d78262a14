//! One sender's connections. Every answer and feed item comes back through one queue.

use std::sync::Arc;
use std::time::Duration;

use client::{Client, FeedItem, Feeds, Ledger};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use wire::{Action, BlockInfo, Event, Key, LedgerId, Receipt, SecretKey, Topic, View};

use crate::caller::Caller;

/// How many traders' own connections are being opened at once.
const OPENING_MAX: usize = 64;
/// The first tag of the feeds that all traders share.
const NO_TRADER: u64 = u64::MAX / 2;

pub struct Answer {
    pub trader: usize,
    pub due: Duration,
    /// When the thread got round to signing it.
    pub began: Instant,
    pub action: Action,
    pub result: client::Result<Receipt>,
}

/// Most are updates, so the larger kinds are boxed.
pub enum Input {
    Answer(Box<Answer>),
    Feed {
        trader: usize,
        ledger: LedgerId,
        at: BlockInfo,
        news: News,
    },
    FeedRefused(Box<client::Error>),
    /// An operation of a backlog has been accepted, or given up.
    Backlog {
        accepted: bool,
    },
}

pub enum News {
    Snapshot(Box<View>),
    Update(Vec<Event>),
}

impl Input {
    fn of_feed(trader: usize, ledger: LedgerId, item: client::Result<FeedItem>) -> Self {
        let (at, news) = match item {
            Ok(FeedItem::Snapshot { at, view, .. }) => (at, News::Snapshot(view.into())),
            Ok(FeedItem::Update { at, events, .. }) => (at, News::Update(events)),
            Err(error) => return Self::FeedRefused(error.into()),
        };
        Self::Feed { trader, ledger, at, news }
    }
}

pub struct Wires {
    pub caller: Caller,
    pub inputs: mpsc::UnboundedReceiver<Input>,
    /// Calls that have no answer yet.
    pub in_flight: usize,
    queue: mpsc::UnboundedSender<Input>,
    /// By ledger.
    ledgers: Vec<Ledger>,
    /// For backlogs, which must not hold up traffic.
    bulk: Client,
    /// Each trader's own connection to the venue, if they have them.
    own: Option<Vec<Ledger>>,
}

impl Wires {
    pub fn new(client: impl Fn() -> Client, connection_each: bool, caller: &Caller) -> Self {
        let ledgers = client().ledgers().to_vec();
        let (queue, inputs) = mpsc::unbounded_channel();
        let (bulk, own) = (client(), connection_each.then(Vec::new));
        Self { caller: caller.clone(), inputs, in_flight: 0, queue, ledgers, bulk, own }
    }

    pub fn ledgers(&self) -> usize {
        self.ledgers.len()
    }

    /// Subscribes to prices, links, and each trader's account at the venue and on the ledgers given
    /// for it. Returns how many snapshots will come.
    pub async fn follow(&mut self, traders: &[(Key, Vec<LedgerId>)]) -> client::Result<usize> {
        let mut feeds: Vec<_> = self.ledgers.iter().map(|it| it.follower().feeds()).collect();
        feeds[LedgerId::VENUE.index()].add(NO_TRADER, Topic::Prices);
        feeds[LedgerId::VENUE.index()].add(NO_TRADER + 1, Topic::Links);
        let opening = Arc::new(Semaphore::new(OPENING_MAX));
        for (trader, (account, homes)) in traders.iter().enumerate() {
            let topic = Topic::Account { account: *account };
            homes.iter().for_each(|home| feeds[home.index()].add(trader as u64, topic));
            match &mut self.own {
                None => feeds[LedgerId::VENUE.index()].add(trader as u64, topic),
                Some(own) => {
                    own.push(self.ledgers[LedgerId::VENUE.index()].separate());
                    let feed = own[trader].feed(topic);
                    tokio::spawn(forward_one(trader, feed, opening.clone(), self.queue.clone()));
                }
            }
        }
        for (ledger, feeds) in self.ledgers.iter().zip(feeds) {
            tokio::spawn(forward_all(ledger.id(), feeds, self.queue.clone()));
            ledger.now().await?;
        }
        Ok(2 + traders.iter().map(|(_, homes)| 1 + homes.len()).sum::<usize>())
    }

    /// Signs and sends a trader's command without waiting for anything.
    pub fn send(
        &mut self,
        trader: usize,
        key: &SecretKey,
        ledger: LedgerId,
        action: Action,
        due: Duration,
    ) {
        let own = self.own.as_ref().filter(|_| ledger == LedgerId::VENUE);
        let ledger = own.map_or(&self.ledgers[ledger.index()], |own| &own[trader]).clone();
        let (caller, key, queue) = (self.caller.clone(), key.clone(), self.queue.clone());
        self.in_flight += 1;
        tokio::spawn(async move {
            let began = Instant::now();
            let result = caller.call(&ledger, &key, action.clone()).await;
            let _ = queue.send(Input::Answer(Answer { trader, due, began, action, result }.into()));
        });
    }

    pub fn send_backlog(&mut self, key: &SecretKey, ledger: LedgerId, action: Action) {
        let ledger = self.bulk.ledgers()[ledger.index()].clone();
        let (caller, key, queue) = (self.caller.clone(), key.clone(), self.queue.clone());
        self.in_flight += 1;
        tokio::spawn(async move {
            let accepted = caller.insist(&ledger, &key, action).await.is_ok();
            let _ = queue.send(Input::Backlog { accepted });
        });
    }
}

async fn forward_all(ledger: LedgerId, mut feeds: Feeds, queue: mpsc::UnboundedSender<Input>) {
    loop {
        let (tag, item) = feeds.next().await;
        let trader = if tag >= NO_TRADER { 0 } else { tag as usize };
        let _ = queue.send(Input::of_feed(trader, ledger, item));
    }
}

async fn forward_one(
    trader: usize,
    mut feed: client::Feed,
    opening: Arc<Semaphore>,
    queue: mpsc::UnboundedSender<Input>,
) {
    let mut turn = opening.acquire().await.ok();
    loop {
        let item = feed.next().await;
        turn.take();
        let _ = queue.send(Input::of_feed(trader, LedgerId::VENUE, item));
    }
}
