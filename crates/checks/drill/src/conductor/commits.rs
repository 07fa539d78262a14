//! Notes when blocks commit, apart from their records.
//!
//! A busy ledger's records are tens of megabytes a second, and may reach the drill seconds late.
//! A leader's status is a few bytes, and is read on a connection and a thread that carry nothing else.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use client::{Client, Ledger};
use futures::future::join_all;
use host::Host;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::{Request, Response};
use wire::{Deployment, LedgerId};

/// A commit is timed at most this late, however late its record is.
const ASK_EVERY: Duration = Duration::from_millis(20);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// For each ledger: the blocks that its leader was seen to have executed, and when.
#[derive(Clone)]
pub struct Commits(Arc<[Mutex<Heads>]>);

#[derive(Default)]
struct Heads(VecDeque<(u64, Instant)>);

impl Commits {
    /// Follows every ledger until the last clone is dropped.
    pub fn follow(host: Host, deployment: Arc<Deployment>) -> io::Result<Self> {
        let commits = Self(deployment.ledger_ids().map(|_| Mutex::default()).collect());
        let heads = Arc::downgrade(&commits.0);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let work = async move || {
            let client = Client::new(host, deployment);
            join_all(client.ledgers().iter().map(|ledger| ask(ledger, &heads))).await
        };
        let thread = std::thread::Builder::new().name("commits".into());
        thread.spawn(move || runtime.block_on(work())).map(|_| commits)
    }

    /// When a block whose record `arrived` was first known to be committed. Blocks come in order.
    pub fn time_of(&self, ledger: LedgerId, block: u64, arrived: Instant) -> Instant {
        self.0[ledger.index()].lock().time_of(block, arrived)
    }
}

impl Heads {
    fn time_of(&mut self, block: u64, arrived: Instant) -> Instant {
        while self.0.pop_front_if(|(head, _)| *head < block).is_some() {}
        self.0.front().map_or(arrived, |(_, seen)| arrived.min(*seen))
    }
}

async fn ask(ledger: &Ledger, heads: &Weak<[Mutex<Heads>]>) {
    while heads.strong_count() > 0 {
        let status = async { ledger.connection().await.call(&Request::Status).await };
        if let Ok(Some(Response::Status(status))) = timeout(ANSWER_WITHIN, status).await
            && let Some(heads) = heads.upgrade()
        {
            heads[ledger.id().index()].lock().0.push_back((status.executed.number, Instant::now()));
        }
        sleep(ASK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_is_timed_by_the_first_news_of_it() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let mut heads = Heads([(5, at(20)), (5, at(40)), (9, at(60))].into());
        let records = [(4, 11), (5, 6_000), (6, 6_001), (10, 6_002)];
        let times = records.map(|(block, arrived)| heads.time_of(block, at(arrived)));
        assert_eq!(times, [11, 20, 60, 6_002].map(at));
    }
}
