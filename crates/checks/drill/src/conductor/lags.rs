//! How far each observer is behind its ledger's leader. One that falls behind looks cheap, so its cores
//! mean little without this.

use std::time::Duration;

use client::{Client, Connection, Endpoint, Ledger};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep_until, timeout};
use wire::Stamp;
use wire::stream::{Request, Response};

use crate::measure::Latencies;

/// It divides no period of an observer's, so the samples meet every phase.
const SAMPLE_EVERY: Duration = Duration::from_millis(193);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

struct Watched {
    endpoint: Endpoint,
    connection: Option<Connection>,
    lag: Lag,
}

struct Lag {
    /// The stamp of the last block that it is known to have executed.
    executed: Stamp,
    /// When it last had every block of the leader's.
    level_at: Option<Instant>,
    samples: Latencies,
}

/// The samples of each observer that the deployment lists, from `start` until `end`.
pub async fn sample(client: &Client, start: Instant, end: Instant) -> Vec<Latencies> {
    let of_ledger = async |ledger: &Ledger| {
        let listed = client.deployment().servers_of(ledger.id()).observers;
        let mut all = Vec::from_iter(listed.iter().map(|it| Watched::new(it.into())));
        let mut due = start;
        while due < end && !all.is_empty() {
            sleep_until(due).await;
            let leader =
                timeout(ANSWER_WITHIN, async { executed(&ledger.connection().await).await });
            let (leader, _) = join(leader, join_all(all.iter_mut().map(|it| it.ask(ledger)))).await;
            // A round that waited stands for every sample that it held up.
            let now = Instant::now();
            let rounds = 1 + (now - due).div_duration_f64(SAMPLE_EVERY) as u32;
            if let Ok(Some(leader)) = leader {
                all.iter_mut().for_each(|it| it.lag.note(leader, now, rounds));
            }
            due += SAMPLE_EVERY * rounds;
        }
        all.into_iter().map(|it| it.lag.samples)
    };
    join_all(client.ledgers().iter().map(of_ledger)).await.into_iter().flatten().collect()
}

impl Watched {
    fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, connection: None, lag: Lag::new() }
    }

    /// One that does not answer is taken to be where it last was.
    async fn ask(&mut self, ledger: &Ledger) {
        let asking = async {
            if self.connection.as_ref().is_none_or(Connection::is_closed) {
                self.connection = ledger.connect(&self.endpoint).await.ok();
            }
            executed(self.connection.as_ref()?).await
        };
        if let Ok(Some(stamp)) = timeout(ANSWER_WITHIN, asking).await {
            self.lag.executed = stamp;
        }
    }
}

impl Lag {
    fn new() -> Self {
        Self { executed: Stamp(0), level_at: None, samples: Latencies::default() }
    }

    /// Stamps jump when a ledger has stood still, and that is no lag.
    fn note(&mut self, leader: Stamp, now: Instant, times: u32) {
        if self.executed == Stamp(0) {
            self.level_at.get_or_insert(now);
        } else if self.executed >= leader {
            self.level_at = Some(now);
        }
        let by_stamps = Duration::from(leader.since(self.executed));
        let lag = self.level_at.map_or(by_stamps, |at| by_stamps.min(now - at));
        self.samples.add(lag, times.into());
    }
}

async fn executed(connection: &Connection) -> Option<Stamp> {
    match connection.call(&Request::Status).await? {
        Response::Status(status) => Some(status.executed.stamp),
        _ => None,
    }
}

#[test]
fn a_lag_is_the_age_of_an_observers_block_unless_the_ledger_has_stood_still() {
    let start = Instant::now();
    let longest = |samples: &[(u64, u64, u64)]| {
        let mut lag = Lag::new();
        for &(now, leader, own) in samples {
            lag.executed = Stamp(own);
            lag.note(Stamp(leader), start + Duration::from_micros(now), 1);
        }
        lag.samples.max().unwrap().as_micros()
    };
    assert_eq!(longest(&[(0, 1_000, 970), (100, 1_100, 900)]), 200);
    assert_eq!(longest(&[(0, 1_000, 1_000), (9_000, 1_000, 1_000), (9_050, 10_000, 1_000)]), 50);
    assert_eq!(longest(&[(0, 1_000, 0), (250, 1_250, 0)]), 250, "it has never answered");
}
