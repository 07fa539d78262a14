//! Seals the history's segments, backs them up and drops the old ones, while it goes on storing.

use std::path::PathBuf;
use std::time::Duration;

use history::{Folder, History, Outcome, Period, Sealing, SegmentState};
use tokio::time::{Instant, sleep};
use wire::{Span, Stamp};

use super::{GATHER, Keeper, venue_time};

/// A sealing that failed has often read millions of rows, so it is not tried again at once.
const SEALING_RETRY_PAUSE: Duration = Duration::from_secs(30);
const RESCAN_EVERY: Duration = Duration::from_secs(1);
/// How much of a backup's older segments each round reads back. By default that is 150 GB a day.
const SCRUB_BYTES: u64 = 1 << 30;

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
        let (metrics, now) = (&inner.metrics, || Stamp(inner.host.clock.wall_micros()));
        let seconds = || (now().0 / Span::seconds(1).0) as i64;
        metrics.history_upkeep_due.set(seconds());
        loop {
            let (began, time) = (Instant::now(), now());
            let venue_time = venue_time(&self.gateway, &self.history);
            let mut is_sound = true;
            for (task, outcome) in worker.run(move |it| it.round(time, venue_time)).await {
                is_sound &= self.note(task, outcome);
                if is_sound && task == "backup" {
                    metrics.history_backed_up.set(seconds());
                }
            }
            // A slow backup takes at most half of the time.
            let pause = pause.max(began.elapsed());
            if is_sound {
                metrics.history_upkeep_due.set(seconds() + pause.as_secs() as i64);
            }
            sleep(pause).await;
        }
    }

    /// Says whether all of the task was done.
    fn note(&self, task: &'static str, outcome: Result<Outcome, history::Error>) -> bool {
        let Outcome { done, failed, elsewhere, .. } = match outcome {
            Ok(outcome) => outcome,
            Err(error) => {
                self.gateway.0.metrics.history_damaged.inc_by(error.is_damage().into());
                self.note_failure(task, error);
                return false;
            }
        };
        done.iter().for_each(|it| tracing::info!(task, segment = it.name, "a segment is done"));
        if let Some(first) = elsewhere.first() {
            let (count, from) = (elsewhere.len(), &first.name);
            tracing::warn!(count, from, "the backup lacks segments that had already been dropped");
        }
        let Some(first) = failed.first() else { return true };
        let (count, name) = (failed.len(), &first.name);
        self.note_failure(task, format_args!("{count} segment(s) have no sound copy, from {name}"));
        false
    }

    fn note_failure(&self, task: &'static str, error: impl std::fmt::Display) {
        tracing::error!(task, %error, "the history's upkeep failed");
        self.gateway.0.metrics.history_upkeep_failures.get_or_create(&[("task", task)]).inc();
    }
}

impl Upkeep {
    /// Backs up, and drops old segments if all of that was done. Returns each task's outcome.
    fn round(
        &self,
        now: Stamp,
        venue_time: Stamp,
    ) -> Vec<(&'static str, Result<Outcome, history::Error>)> {
        let back_up = |backup| Folder::open(&self.folder)?.keep_backup(backup, SCRUB_BYTES);
        let mut tasks = Vec::from_iter(self.backup.as_deref().map(|it| ("backup", back_up(it))));
        let is_whole = tasks.iter().all(|(_, it)| it.as_ref().is_ok_and(|it| it.failed.is_empty()));
        if let Some(keep) = self.keep.filter(|_| is_whole) {
            // Either clock may be ahead.
            let cutoff = Stamp(now.min(venue_time).0.saturating_sub(keep.0));
            tasks.push(("drop", self.drop_before(cutoff)));
        }
        tasks
    }

    fn drop_before(&self, cutoff: Stamp) -> Result<Outcome, history::Error> {
        let old = Period { from: None, to: Some(cutoff) };
        let backup = self.backup.as_deref().map(Folder::open).transpose()?;
        let is_present = |state| state == SegmentState::Present;
        Folder::open(&self.folder)?.drop_segments(old, backup.as_ref(), is_present)
    }
}

#[cfg(test)]
mod tests {
    use wire::{Block, CashReason, Effects, Event, Key, LedgerId, Record, Usd};

    use super::*;

    fn hour(number: u64) -> Stamp {
        Stamp(Span::hours(number).0)
    }

    /// Keeps segments for an hour, and has those of hours 1, 2 and 3.
    fn upkeep_in(root: &std::path::Path) -> Upkeep {
        let (folder, sealing, span) = (root.join("data"), Sealing::default(), Span::hours(1));
        let mut writer = history::Writer::open(&folder, &fixtures::deployment(1)).unwrap();
        for number in 1..=4 {
            let (account, reason, none) = (Key([1; 32]), CashReason::WriteDown, Usd::ZERO);
            let events = vec![Event::Cash { account, reason, change: none, cash: none }];
            let effects = Effects { previous: number - 1, events, ..Effects::default() };
            let block = Block { stamp: hour(number), ..Block::default() };
            writer.store(&[(LedgerId::VENUE, Record { number, term: 1, block, effects })]).unwrap();
        }
        writer.seal(sealing).unwrap();
        Upkeep { folder, sealing, backup: Some(root.join("backup")), keep: Some(span), pause: span }
    }

    fn dropped(upkeep: &Upkeep, now: Stamp, venue_time: Stamp) -> Option<usize> {
        let (_, outcome) = upkeep.round(now, venue_time).into_iter().find(|it| it.0 == "drop")?;
        Some(outcome.unwrap().done.len())
    }

    #[test]
    fn a_segment_is_dropped_only_once_both_clocks_say_that_it_is_old() {
        let root = tempfile::tempdir().unwrap();
        let upkeep = upkeep_in(root.path());
        assert_eq!(dropped(&upkeep, hour(3), hour(1_000)), Some(1));
        assert_eq!(dropped(&upkeep, hour(1_000), hour(4)), Some(1));
    }

    #[test]
    fn nothing_is_dropped_after_a_backup_that_is_not_whole() {
        let root = tempfile::tempdir().unwrap();
        let upkeep = upkeep_in(root.path());
        let segment = upkeep.folder.join("segments").read_dir().unwrap().next().unwrap();
        std::fs::remove_file(segment.unwrap().path()).unwrap();
        assert_eq!(dropped(&upkeep, hour(9), hour(9)), None);
    }
}
