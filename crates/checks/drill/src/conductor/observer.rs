//! Reads every ledger's records from its founding on, for the figures and for the audit.
//!
//! Commits are timed apart from their records, which are audited on threads of their own. So a
//! reader or an audit that falls behind never changes a figure.

use std::sync::Arc;
use std::time::Duration;

use audit::{Auditor, Decoded, Moment, Observation, Reading};
use client::{At, Client, Ledger};
use futures::future::try_join_all;
use host::Host;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use wire::stream::Consistency;
use wire::{Key, LedgerId, Query, Refusal};

use super::auditing::{Auditing, Desk};
use super::commits::Commits;
use crate::measure::Watch;
use crate::{Error, Result};

/// How long a reader may make no progress toward a block that is known to exist.
const READER_QUIET: Duration = Duration::from_secs(60);
/// How long a drill that was cut short waits for its last records.
const HASTY: Duration = Duration::from_secs(10);

pub struct Observer {
    host: Host,
    pub watch: Arc<Mutex<Watch>>,
    pub auditing: Auditing,
    /// For each ledger: the last block read, or why no more will be.
    read: Vec<watch::Receiver<Result<u64, String>>>,
    _readers: JoinSet<()>,
}

impl Observer {
    pub fn start(host: &Host, client: &Client) -> Result<Self> {
        let commits = Commits::follow(host.clone(), client.deployment().clone())?;
        let watch = Arc::<Mutex<Watch>>::default();
        let auditing = Auditing::start(Auditor::new(client.deployment()))?;
        let (mut read, mut readers) = (vec![], JoinSet::new());
        for ledger in client.ledgers() {
            let (progress, reached) = watch::channel(Ok(0));
            read.push(reached);
            readers.spawn(follow(
                host.clone(),
                ledger.clone(),
                commits.clone(),
                watch.clone(),
                auditing.clone(),
                progress,
            ));
        }
        Ok(Self { host: host.clone(), watch, auditing, read, _readers: readers })
    }

    /// Waits until every block that has been committed by now has been read.
    pub async fn reach_now(&self, client: &Client) -> Result<()> {
        let reach =
            async |ledger: &Ledger| self.reach(ledger, ledger.overview().await?.at.number).await;
        try_join_all(client.ledgers().iter().map(reach)).await.map(drop)
    }

    /// The same, and until they have been audited.
    pub async fn catch_up(&self, client: &Client) -> Result<()> {
        self.reach_now(client).await?;
        self.auditing.run(|_| ()).await;
        Ok(())
    }

    /// Compares each ledger's totals with the model's and ends the audit. The second value says
    /// why, if the records could not be read to their end.
    pub async fn finish(&self, client: &Client, patient: bool) -> (audit::Report, Option<String>) {
        self.auditing.run(Desk::hold_records).await;
        let last = async {
            try_join_all(client.ledgers().iter().map(|ledger| self.question(ledger))).await?;
            self.reach_now(client).await
        };
        let silent = |_| Err(Error::Stopped("a ledger does not answer".into()));
        let read =
            if patient { last.await } else { timeout(HASTY, last).await.unwrap_or_else(silent) };
        self.watch.lock().end();
        let report = match read {
            Ok(()) => self.auditing.run(Desk::finish).await,
            // Receipts whose records were never read are not known to be lost.
            Err(_) => self.auditing.run(Desk::so_far).await,
        };
        let causes = self.auditing.run(|desk| std::mem::take(&mut desk.causes)).await;
        let mut watch = self.watch.lock();
        causes.into_iter().for_each(|cause| watch.causes.traced(cause));
        (report, read.err().map(|why| why.to_string()))
    }

    async fn question(&self, ledger: &Ledger) -> Result<()> {
        let queries = match ledger.id() {
            LedgerId::VENUE => vec![Query::Risk, Query::Account { account: Key::FUND }],
            _ => vec![Query::Supply],
        };
        for query in queries {
            let asked = Some(Moment(self.host.clock.boot_micros()));
            let At { at, value: view } =
                ledger.query(query.clone(), Consistency::Linearizable).await?;
            let reading = Reading { ledger: ledger.id(), query, asked, at, view };
            self.auditing.observe(vec![Observation::Read(Box::new(reading))]);
        }
        Ok(())
    }

    async fn reach(&self, ledger: &Ledger, block: u64) -> Result<()> {
        let unread = |why: &str| {
            Error::Stopped(format!("{}'s records cannot be read: {why}", ledger.name()))
        };
        let mut read = self.read[ledger.id().index()].clone();
        while read.borrow_and_update().clone().map_err(|why| unread(&why))? < block {
            let _ =
                timeout(READER_QUIET, read.changed()).await.map_err(|_| unread("none comes"))?;
        }
        Ok(())
    }
}

async fn follow(
    host: Host,
    ledger: Ledger,
    commits: Commits,
    watch: Arc<Mutex<Watch>>,
    auditing: Auditing,
    progress: watch::Sender<Result<u64, String>>,
) {
    let mut records = ledger.records(0);
    let failure = loop {
        match records.next_with_bytes().await {
            Ok((record, encoded)) => {
                let committed = commits.time_of(ledger.id(), record.number, Instant::now());
                let at = Moment(host.clock.boot_micros());
                watch.lock().record(ledger.id(), committed, &record);
                let number = record.number;
                auditing.observe_record(Decoded::record(ledger.id(), at, encoded, record));
                progress.send_modify(|read| *read = Ok(number));
            }
            // A cluster that has run for long is audited from its oldest record, as far as that goes.
            Err(client::Error::Refused(Refusal::RecordsGone { oldest }))
                if *progress.borrow() == Ok(0) =>
            {
                records = ledger.records(oldest);
            }
            Err(error) => break error.to_string(),
        }
    };
    progress.send_modify(|read| *read = Err(failure));
}
