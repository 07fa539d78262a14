//! Chooses a feed server, and notices when it runs late.
//!
//! A feed server that keeps up costs the replicas no question. One is compared with them only once its
//! marks come later, by this machine's clock, than they did.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::{FeedMark, Request, Response};
use wire::{Key, ServerInfo};

use crate::finder::Finder;
use crate::lateness::{ANSWER_TIME_MAX, GRACE_MIN, LAG_MAX, mark_gap};
use crate::{Connection, Ledger, Map};

/// The next server is tried beside one that has not answered in this time.
const PROBE_GAP: Duration = Duration::from_millis(100);
/// Time for TLS, a greeting and a mark, on another continent.
const PROBE_TIME_MAX: Duration = Duration::from_secs(1);
/// A server that was left is passed over for a time between these, which doubles if it is soon left again.
/// Feeds on a follower look for a server after such times too.
const REST_MIN: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(16);
/// A server is left once it has been found behind the replicas this many times in a row.
const STRIKES_MAX: usize = 2;
/// While it still sends, it takes once more for each so many feeds, which take about as long to move.
const FEEDS_PER_STRIKE: usize = 16_000;
const STRIKE_GAP: Duration = Duration::from_millis(50);

pub(crate) struct FeedServers<'a> {
    /// Lists them.
    ledger: &'a Ledger,
    finder: &'a Finder,
    /// When each was last left, and how long it rests.
    left: Map<Key, (Instant, Duration)>,
}

/// A connection to a feed server that has just shown a recent block.
pub(crate) struct Found {
    identity: Key,
    pub connection: Connection,
}

impl<'a> FeedServers<'a> {
    pub fn new(ledger: &'a Ledger, finder: &'a Finder) -> Self {
        Self { ledger, finder, left: Map::default() }
    }

    /// One at random, if any keeps up and can replay from `block`.
    pub async fn find(&self, block: u64) -> Option<Found> {
        let mut servers = self.ledger.servers().await.feed_servers;
        servers.retain(|it| {
            self.left.get(&it.identity).is_none_or(|(at, rest)| at.elapsed() >= *rest)
        });
        servers.sort_by_cached_key(|_| self.finder.host().random.u64());
        let mut probes = FuturesUnordered::new();
        while !(servers.is_empty() && probes.is_empty()) {
            probes.extend(servers.pop().map(|it| timeout(PROBE_TIME_MAX, self.probe(it, block))));
            if let Ok(Some(Ok(Some(found)))) = timeout(PROBE_GAP, probes.next()).await {
                return Some(found);
            }
        }
        None
    }

    /// Waits for one that can take over the feeds of the connection `in_use`.
    pub async fn await_one(&self, in_use: impl Fn() -> Option<Connection>) -> Found {
        let mut gap = REST_MIN;
        loop {
            sleep(gap).await;
            gap = REST_MAX.min(2 * gap);
            let mark = in_use().map(|it| it.activity().mark).filter(|it| it.call > 0);
            if let Some(found) = self.find(mark.map_or(u64::MAX, |it| it.sent_through)).await {
                return found;
            }
        }
    }

    async fn probe(&self, server: ServerInfo, block: u64) -> Option<Found> {
        let known = self.finder.newest();
        let connection = self.ledger.connect(&(&server).into()).await.ok()?;
        let Response::Mark(mark) = connection.call(&Request::Mark).await? else { return None };
        let is_fit = known.since(mark.newest) <= LAG_MAX && mark.replayable_after <= block;
        is_fit.then_some(Found { identity: server.identity, connection })
    }

    /// Keeps the mark of its feeds fresh, until the connection ends or runs late.
    pub async fn stay_with(&mut self, Found { identity, connection }: Found) {
        let began = Instant::now();
        tokio::select! {
            () = connection.closed() => {}
            () = self.until_late(&connection) => tracing::debug!("leaving a feed server that runs late"),
        }
        let last = self.left.get(&identity).filter(|_| began.elapsed() < REST_MAX);
        let rest = last.map_or(REST_MIN, |(_, rest)| REST_MAX.min(2 * *rest));
        self.left.insert(identity, (Instant::now(), rest));
    }

    async fn until_late(&self, connection: &Connection) {
        let (began, mut strikes, mut is_suspect) = (Instant::now(), 0, true);
        // From a block's stamp to its mark's arrival, with an unknown offset between two clocks.
        let mut least_delay = i128::MAX;
        let (mut progress, mut spared) = (0, 0);
        while strikes < STRIKES_MAX + spared {
            if is_suspect {
                self.finder.survey();
            }
            sleep(if is_suspect { STRIKE_GAP } else { mark_gap(connection.activity().feeds) })
                .await;
            let known = self.finder.newest();
            let time_max = ANSWER_TIME_MAX + connection.greeting_time();
            let newest = match timeout(time_max, connection.call(&Request::Mark)).await {
                Ok(Some(Response::Mark(FeedMark { newest, .. }))) => newest,
                Ok(_) => return,
                // The backlog may be this process's own, or only the start of many feeds.
                Err(_) if !connection.is_drained() || began.elapsed() < GRACE_MIN => continue,
                Err(_) => connection.activity().newest,
            };
            let delay = i128::from(self.finder.host().clock.boot_micros()) - i128::from(newest.0);
            least_delay = least_delay.min(delay);
            strikes = if known.since(newest) > LAG_MAX { strikes + 1 } else { 0 };
            let activity = connection.activity();
            let has_sent = std::mem::replace(&mut progress, activity.progress) != activity.progress;
            spared = if has_sent { activity.feeds / FEEDS_PER_STRIKE } else { 0 };
            let excess = delay - least_delay - self.ledger.pace().as_micros() as i128;
            is_suspect = strikes > 0 || excess > ANSWER_TIME_MAX.as_micros() as i128;
            // The two clocks may drift apart, or the ledger's may have stood still.
            if is_suspect && strikes == 0 {
                least_delay += excess / 8;
            }
        }
    }
}
