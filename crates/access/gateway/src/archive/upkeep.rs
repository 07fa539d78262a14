//! Seals the history's segments, backs them up and drops the old ones, while it goes on storing.

use std::path::PathBuf;
use std::time::Duration;

use history::{Folder, History, Outcome, Period, Sealing, SegmentState};
use tokio::time::{Instant, sleep};
use wire::{Span, Stamp};

use super::{GATHER, Keeper};

/// A sealing that failed has often read millions of rows, so it is not tried again at once.
const SEALING_RETRY_PAUSE: Duration = Duration::from_secs(30);
const RESCAN_EVERY: Duration = Duration::from_secs(1);

/// What a gateway does with its history's folder.
#[derive(Clone)]
pub struct Upkeep {
    pub folder: PathBuf,
    pub sealing: Sealing,
    /// The folder of its backup.
    pub backup: Option<PathBuf>,
    /// How long a segment is kept after its last entry. By default, for good.
    pub keep: Option<Span>,
    /// The pause between two rounds of backing up and dropping.
    pub pause: Span,
}

pub(super) async fn run(keeper: Keeper, upkeep: Upkeep) {
    // An alert sees a counter rise only if it was there before.
    for task in ["seal", "scan", "backup", "drop"] {
        drop(keeper.gateway.0.metrics.history_upkeep_failures.get_or_create(&[("task", task)]));
    }
    tokio::join!(keeper.seal(upkeep.sealing), keeper.watch_folder(), keeper.archive(upkeep));
}

impl Keeper {
    async fn seal(&self, rule: Sealing) {
        loop {
            sleep(GATHER).await;
            if let Err(error) = self.writer.run(move |writer| writer.seal_some(rule)).await {
                self.note_failure("seal", error);
                sleep(SEALING_RETRY_PAUSE).await;
            }
        }
    }

    async fn watch_folder(&self) {
        let (inner, mut missing) = (&self.gateway.0, 0);
        let (scanner, metrics) =
            (inner.host.worker("segments", self.history.clone()), &inner.metrics);
        loop {
            match scanner.run(|it: &mut History| it.rescan().map(|()| it.usage())).await {
                Ok(usage) => {
                    for (state, count) in [
                        ("present", usage.present_segments),
                        ("dropped", usage.dropped_segments),
                        ("missing", usage.missing_segments),
                    ] {
                        metrics
                            .history_segments
                            .get_or_create(&[("state", state)])
                            .set(count as i64);
                    }
                    for (part, bytes) in
                        [("live", usage.live_bytes), ("segments", usage.segment_bytes)]
                    {
                        metrics.history_bytes.get_or_create(&[("part", part)]).set(bytes as i64);
                    }
                    metrics.history_unsealed.set(usage.unsealed_entries as i64);
                    if std::mem::replace(&mut missing, usage.missing_segments) < missing {
                        let advice = "see `tidewater history list`";
                        tracing::error!(missing, "segments of the history are missing; {advice}");
                    }
                }
                Err(error) => self.note_failure("scan", error),
            }
            sleep(RESCAN_EVERY).await;
        }
    }

    async fn archive(&self, upkeep: Upkeep) {
        let (inner, pause) = (&self.gateway.0, Duration::from(upkeep.pause));
        if upkeep.backup.is_none() && upkeep.keep.is_none() {
            return;
        }
        let worker = inner.host.worker("backup", upkeep);
        loop {
            let (began, now) = (Instant::now(), Stamp(inner.host.clock.wall_micros()));
            if let Some(outcome) = worker.run(|upkeep| upkeep.back_up()).await.transpose() {
                self.note("backup", outcome);
            }
            if let Some(outcome) = worker.run(move |it| it.drop_old(now)).await.transpose() {
                self.note("drop", outcome);
            }
            // A slow backup takes at most half of the time.
            sleep(pause.max(began.elapsed())).await;
        }
    }

    fn note(&self, task: &'static str, outcome: Result<Outcome, history::Error>) {
        let Outcome { done, failed } = match outcome {
            Ok(outcome) => outcome,
            Err(error) => return self.note_failure(task, error),
        };
        done.iter().for_each(|it| tracing::info!(task, segment = it.name, "a segment is done"));
        if let Some(first) = failed.first() {
            let (count, name) = (failed.len(), &first.name);
            self.note_failure(
                task,
                format_args!("{count} segment(s) have no sound copy, from {name}"),
            );
        } else if task == "backup" {
            let now = self.gateway.0.host.clock.wall_micros() / Span::seconds(1).0;
            self.gateway.0.metrics.history_backed_up.set(now as i64);
        }
    }

    fn note_failure(&self, task: &'static str, error: impl std::fmt::Display) {
        tracing::error!(task, %error, "the history's upkeep failed");
        self.gateway.0.metrics.history_upkeep_failures.get_or_create(&[("task", task)]).inc();
    }
}

impl Upkeep {
    fn back_up(&self) -> Result<Option<Outcome>, history::Error> {
        self.backup.as_ref().map(|backup| Folder::open(&self.folder)?.back_up(backup)).transpose()
    }

    fn drop_old(&self, now: Stamp) -> Result<Option<Outcome>, history::Error> {
        let Some(keep) = self.keep else { return Ok(None) };
        let old = Period { from: None, to: Some(Stamp(now.0.saturating_sub(keep.0))) };
        let backup = self.backup.as_deref().map(Folder::open).transpose()?;
        let is_present = |state| state == SegmentState::Present;
        Folder::open(&self.folder)?.drop_segments(old, backup.as_ref(), is_present).map(Some)
    }
}
