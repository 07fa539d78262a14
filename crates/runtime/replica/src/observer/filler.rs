//! Fetches the blocks that an observer did not execute, or has lost, from the others and from
//! replicas that still have the records of an earlier release.

use std::sync::Arc;
use std::time::Duration;

use client::{Connection, Endpoint, Error, Ledger, Summaries, Summary};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::{Consistency, Request, Response};
use wire::{Coverage, Query, Record, Refusal, Restore, View};

use super::Observer;
use crate::records::{Archive, Era, Gap};
use crate::serve::Server;

const LOOKING_GAP: Duration = Duration::from_millis(250);
/// The pause after a search that left the same gaps doubles up to this. Some can never be filled.
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// It doubles only up to this while readers wait for a gap.
const AWAITING_PAUSE_MAX: Duration = Duration::from_secs(4);
/// A source that gives no record for this long is left.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// Records go to the thread that packs them in batches of this size.
const BATCH_BYTES: usize = 256 << 10;

struct Filler {
    observer: Arc<Observer>,
    archive: Arc<Archive>,
    ledger: Ledger,
}

pub async fn run(observer: Arc<Observer>, archive: Arc<Archive>, ledger: Ledger) {
    let filler = Filler { observer, archive, ledger };
    let (mut left, mut pause, mut due) = (vec![], LOOKING_GAP, Instant::now());
    loop {
        sleep(LOOKING_GAP).await;
        filler.archive.clone().mark_damage().await;
        let gaps = filler.archive.gaps();
        let is_news = gaps.iter().any(|it| !left.contains(it));
        if gaps.is_empty() || !is_news && Instant::now() < due {
            continue;
        }
        if filler.search().await.is_none() && is_news {
            tracing::warn!("cannot ask every other observer for the blocks that are missing");
        }
        let pause_max =
            if filler.archive.awaited().is_empty() { PAUSE_MAX } else { AWAITING_PAUSE_MAX };
        pause = if is_news { LOOKING_GAP } else { pause_max.min(2 * pause) };
        (left, due) = (gaps, Instant::now() + pause);
    }
}

impl Filler {
    /// Takes all that any source has, as whole records before any as summaries. Then it gives up what no
    /// observer has or can still execute, unless it cannot ask them all.
    async fn search(&self) -> Option<()> {
        if let Err(error) = self.archive.clone().take_back().await {
            tracing::warn!(%error, "cannot take back the records that were set aside");
        }
        let (era, before) = (self.archive.era(), self.archive.coverage());
        let own = Some(self.observer.config.identity.public());
        let mut observers = self.ledger.observers().await;
        observers.retain(|it| it.identity != own);
        let theirs = join_all(observers.iter().map(|it| self.coverage_at(it, era))).await;
        let known =
            observers.into_iter().zip(theirs.clone()).filter_map(|(at, it)| Some((at, it?)));
        let anything = Coverage { runs: vec![(0, u64::MAX)], ..Coverage::default() };
        let replicas = self.ledger.endpoints().into_iter().map(|it| (it, anything.clone()));
        let mut sources = Vec::from_iter(known.chain(replicas));
        for are_summaries in [false, true] {
            for (source, coverage) in std::mem::take(&mut sources) {
                let mut gaps = self.archive.gaps();
                gaps.retain(|it| it.is_of_summaries == are_summaries && it.era == era);
                let gaps = Vec::from_iter(gaps.into_iter().flat_map(|it| it.parts_in(&coverage)));
                if gaps.is_empty() || self.fill(gaps, &source, era).await.is_some() {
                    sources.push((source, coverage));
                }
            }
        }
        // One that cannot write may yet store what it lacks.
        let theirs = theirs.into_iter().map(|it| it.filter(|it| !it.is_failing));
        let theirs = theirs.collect::<Option<Vec<_>>>()?;
        self.archive.clone().expire(theirs.iter().map(|it| it.expired).max().unwrap_or(0)).await;
        self.archive.give_up(era, before?.beyond(&theirs));
        Some(())
    }

    /// `None` if that observer does not answer, or is of another history.
    async fn coverage_at(&self, observer: &Endpoint, era: Era) -> Option<Coverage> {
        self.restore_shared_with(observer, era).await?;
        timeout(SILENCE_MAX, self.ledger.coverage_at(observer)).await.ok()?
    }

    async fn restore_shared_with(&self, source: &Endpoint, era: Era) -> Option<Option<Restore>> {
        let theirs = timeout(SILENCE_MAX, self.last_restore_at(source)).await.ok()??;
        (theirs.map(|it| it.stamp) == era.restored).then_some(theirs)
    }

    /// Takes all that `source` has of the `gaps`. Gives `None` if it fails, or is of another history.
    async fn fill(&self, gaps: Vec<Gap>, source: &Endpoint, era: Era) -> Option<()> {
        self.observer.require_sound().ok()?;
        let restore = self.restore_shared_with(source, era).await?;
        for gap in gaps {
            let mut after = gap.blocks.after;
            while after < gap.blocks.last {
                let reader = match gap.is_of_summaries {
                    true => self.ledger.summaries(after, restore),
                    false => self.ledger.records(after).into(),
                };
                after = self.fill_one_file(gap, reader.only_from(source.clone())).await?;
            }
        }
        Some(())
    }

    async fn last_restore_at(&self, source: &Endpoint) -> Option<Option<Restore>> {
        let (deployment, ledger) = self.observer.config.origin();
        let connection = Connection::open(&self.observer.host, source, deployment, ledger).await;
        let request = Request::Query { query: Query::Ledger, consistency: Consistency::Committed };
        match connection.ok()?.call(&request).await? {
            Response::View { view: View::Ledger(view), .. } => Some(view.restores.last().copied()),
            _ => None,
        }
    }

    /// Returns the block to go on after.
    async fn fill_one_file(&self, gap: Gap, mut reader: Summaries) -> Option<u64> {
        let after = reader.position();
        let mut filling = self.archive.filling(gap);
        let (mut batch, mut bytes) = (Vec::<Record>::new(), 0);
        let resumes_after = loop {
            let (record, length) = match timeout(SILENCE_MAX, reader.next()).await {
                Ok(Ok(Summary::Record(record, encoded))) => (*record, encoded.len()),
                Ok(Err(Error::Refused(Refusal::RecordsGone { oldest }))) if oldest > after => {
                    break Some(oldest);
                }
                _ => break None,
            };
            let is_last = record.number >= gap.blocks.last;
            bytes += length;
            batch.push(record);
            if is_last || bytes >= BATCH_BYTES {
                bytes = 0;
                filling = self.archive.extend(filling, after, std::mem::take(&mut batch)).await;
            }
            if is_last || filling.is_full() {
                break Some(reader.position());
            }
        };
        let filling = self.archive.extend(filling, after, batch).await;
        match self.archive.clone().store(filling).await {
            Ok(Some(last)) => tracing::info!(after, last, "fetched missing blocks"),
            Ok(None) => {}
            Err(error) => {
                self.observer.metrics.records.failures.inc();
                tracing::warn!(%error, "cannot store the missing blocks");
                return None;
            }
        }
        resumes_after
    }
}
