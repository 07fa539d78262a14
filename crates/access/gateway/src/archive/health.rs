//! Whether the history keeps up, judged apart from the tasks that might be stuck.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::At;
use history::{Blocks, Coverage, Writer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;
use wire::{BlockInfo, Height, LedgerId, Span, Stamp};

use super::Keeper;
use crate::metrics::of_ledger;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// Longer than a running ledger takes to prove another height.
const LOOK_ENDS_EVERY: Duration = Duration::from_secs(1);
/// A history that is further behind than this makes statements wait.
const CURRENT_WITHIN: Span = Span::seconds(2);
/// Long enough for a reader to have tried every replica, and for any block to be stored.
const STUCK_AFTER: Duration = Duration::from_secs(20);
/// How long the venue gets to say which ledgers it has retired.
const OVERVIEW_WAIT: Duration = Duration::from_secs(1);

/// How a gateway's history of one ledger is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryStatus {
    pub ledger: LedgerId,
    pub name: String,
    pub state: HistoryState,
    /// The last block stored.
    pub through: u64,
    /// How much older that is than the ledger's newest, or how long ago it was stored if the
    /// gateway cannot hear the ledger.
    pub behind_ms: u64,
    /// Once it has `ended`: the stamp of the last block stored. The ledger may have run on after it.
    #[serde(default)]
    pub complete_until: Option<Stamp>,
    /// Blocks that it has lost.
    pub gaps: Vec<Blocks>,
    /// Why the last try to read or store blocks failed, if it did.
    pub error: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HistoryState {
    Current,
    /// It is catching up.
    Behind,
    /// The ledger has later blocks or cannot be heard, and none has been stored for 20 s.
    Stuck,
    /// The ledger is retired and silent, so nobody can say which block was its last.
    Ended,
}

/// When the history of one ledger last moved, or had nothing to wait for.
struct Watch {
    through: u64,
    since: Instant,
}

impl Watch {
    /// `newest` is `None` if the ledger cannot be heard, and so may have gone any distance.
    fn judge(&mut self, stored: &Coverage, newest: Option<BlockInfo>) -> (HistoryState, Span) {
        if stored.through != self.through || newest.is_some_and(|it| stored.reaches(it)) {
            *self = Self { through: stored.through, since: Instant::now() };
        }
        let behind = newest.map_or(self.since.elapsed().into(), |it| it.stamp.since(stored.stamp));
        let state = match behind {
            _ if self.since.elapsed() >= STUCK_AFTER => HistoryState::Stuck,
            behind if newest.is_none() || behind > CURRENT_WITHIN => HistoryState::Behind,
            _ => HistoryState::Current,
        };
        (state, behind)
    }
}

impl Keeper {
    /// Keeps track of which ledgers are `gone`, which is retired and silent, and of whether the history has their ends.
    async fn watch_ends(&self, gone: &Mutex<BTreeSet<LedgerId>>) {
        let (venue, homes) = (self.gateway.venue(), &self.gateway.0.upstreams[1..]);
        let mut last_proven = BTreeMap::new();
        loop {
            let is_any_silent = homes.iter().any(|it| it.require_heard().is_err());
            let overview = match is_any_silent && venue.require_heard().is_ok() {
                true => timeout(OVERVIEW_WAIT, venue.overview()).await.ok().and_then(Result::ok),
                false => None,
            };
            for home in homes {
                let ledger = home.leader.id();
                if home.require_heard().is_ok() {
                    gone.lock().remove(&ledger);
                } else if let Some(At { at, value }) = &overview
                    && let Some(link) =
                        value.links.iter().find(|it| it.peer == ledger && it.retired)
                {
                    let proven = link.bound.map_or(Height(0), |it| it.proven);
                    let has_stopped = last_proven.insert(ledger, proven) == Some(proven);
                    let end = match self.history.is_short_of(link, at.stamp) {
                        false => self.noted_end(ledger).await,
                        true if has_stopped => Some(self.end_of(ledger, proven, at.stamp).await),
                        true => Some(Stamp(u64::MAX)),
                    };
                    self.history.set_missed_until(ledger, end);
                    gone.lock().insert(ledger);
                }
            }
            sleep(LOOK_ENDS_EVERY).await;
        }
    }

    /// The end of a gap that was named earlier, and is still open.
    async fn noted_end(&self, ledger: LedgerId) -> Option<Stamp> {
        let find = move |writer: &mut Writer| writer.history().short_of_noted_end(ledger);
        self.writer.run(find).await.unwrap_or_else(|error| {
            tracing::error!(%ledger, %error, "the history cannot read when a ledger stopped");
            None
        })
    }

    /// When `ledger` was first found to have stopped at the `proven` height, which may be `now`.
    async fn end_of(&self, ledger: LedgerId, proven: Height, now: Stamp) -> Stamp {
        let find = move |writer: &mut Writer| match writer.history().ended_by(ledger, proven)? {
            Some(end) => Ok(end),
            None => writer.store_end(ledger, proven, now).map(|()| now),
        };
        self.writer.run(find).await.unwrap_or_else(|error| {
            tracing::error!(%ledger, %error, "the history cannot store when a ledger stopped");
            now
        })
    }
}

/// Keeps the gateway's status and metrics up to date, for ever.
pub(super) async fn report(keeper: Keeper) {
    let gone = Mutex::default();
    // They run side by side, since only the first waits for the disk.
    tokio::join!(keeper.watch_ends(&gone), publish(&keeper, &gone));
}

async fn publish(keeper: &Keeper, gone: &Mutex<BTreeSet<LedgerId>>) {
    let (Keeper { gateway, history, troubles, .. }, since) = (keeper, Instant::now());
    let inner = &gateway.0;
    let mut watches: Vec<_> = inner.upstreams.iter().map(|_| Watch { through: 0, since }).collect();
    loop {
        let statuses = inner.upstreams.iter().zip(&mut watches).map(|(upstream, watch)| {
            let (ledger, name) = (upstream.leader.id(), upstream.leader.name());
            let is_gone = gone.lock().contains(&ledger);
            let stored = history.coverage(ledger);
            let silence = upstream.require_heard().err().filter(|_| !is_gone);
            // No more blocks will come from a ledger that is gone. What it lacks of those is a gap.
            let newest = match is_gone {
                true => Some(BlockInfo::default()),
                false => upstream.newest().filter(|_| silence.is_none()),
            };
            let (state, behind) = watch.judge(&stored, newest);
            let state = if is_gone { HistoryState::Ended } else { state };
            let complete_until = is_gone.then_some(stored.stamp);
            let (Coverage { through, gaps, .. }, behind) = (stored, Duration::from(behind));
            for (family, value) in [
                (&inner.metrics.history_through, through),
                (&inner.metrics.history_gaps, gaps.len() as u64),
                (&inner.metrics.history_behind, behind.as_secs()),
                (&inner.metrics.history_stuck, (state == HistoryState::Stuck).into()),
            ] {
                of_ledger(family, name).set(value as i64);
            }
            let (name, behind_ms) = (name.to_owned(), behind.as_millis() as u64);
            let error = troubles.lock().get(&ledger).cloned().or(silence.map(|it| it.to_string()));
            HistoryStatus { ledger, name, state, through, behind_ms, complete_until, gaps, error }
        });
        *inner.history.lock() = Some(statuses.collect());
        sleep(LOOK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use wire::Stamp;

    use super::HistoryState::*;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_history_is_stuck_only_while_it_stands_still_behind_its_ledger() {
        let mut watch = Watch { through: 0, since: Instant::now() };
        let stamp = |block: u64| Stamp(block * 1_000_000);
        // Every 15 s: the last block stored, and the ledger's newest.
        for (through, number, expected) in [
            (5, 5, Current),
            (5, 5, Current),
            (5, 5, Current),
            (5, 20, Behind),
            (5, 35, Stuck),
            (6, 50, Behind),
            (64, 65, Current),
        ] {
            tokio::time::advance(Duration::from_secs(15)).await;
            let (ledger, gaps, undone) = (LedgerId::VENUE, vec![], vec![]);
            let stored = Coverage {
                ledger,
                through,
                stamp: stamp(through),
                gaps,
                undone,
                summarised: vec![],
                absent: vec![],
            };
            let newest = BlockInfo { number, stamp: stamp(number), ..BlockInfo::default() };
            assert_eq!(
                watch.judge(&stored, Some(newest)),
                (expected, Span::seconds(number - through))
            );
        }
    }
}
