//! Whether the history keeps up, judged apart from the tasks that might be stuck.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use history::{Blocks, Coverage, History};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;
use wire::{BlockInfo, LedgerId, Span};

use super::Troubles;
use crate::metrics::of_ledger;
use crate::{Gateway, Upstream};

const LOOK_EVERY: Duration = Duration::from_millis(250);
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
            behind if behind > CURRENT_WITHIN => HistoryState::Behind,
            _ => HistoryState::Current,
        };
        (state, behind)
    }
}

/// Keeps the gateway's status and metrics up to date, for ever.
pub(super) async fn report(gateway: Gateway, history: History, troubles: Troubles) {
    let (inner, since) = (&gateway.0, Instant::now());
    let mut watches: Vec<_> = inner.upstreams.iter().map(|_| Watch { through: 0, since }).collect();
    let mut retired = BTreeSet::new();
    loop {
        let is_missed =
            |it: &Arc<Upstream>| it.require_heard().is_err() && !retired.contains(&it.leader.id());
        if inner.upstreams.iter().any(is_missed)
            && gateway.venue().require_heard().is_ok()
            && let Ok(Ok(venue)) = timeout(OVERVIEW_WAIT, gateway.venue().overview()).await
        {
            retired = gateway
                .deployment()
                .ledger_ids()
                .filter(|id| venue.value.has_retired(*id))
                .collect();
        }
        let statuses = inner.upstreams.iter().zip(&mut watches).map(|(upstream, watch)| {
            let (ledger, name) = (upstream.leader.id(), upstream.leader.name());
            let stored = history.coverage(ledger);
            let silence = upstream.require_heard().err().filter(|_| !retired.contains(&ledger));
            let newest = silence.is_none().then(|| upstream.newest().unwrap_or_default());
            let (state, behind) = watch.judge(&stored, newest);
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
            HistoryStatus { ledger, name, state, through, behind_ms, gaps, error }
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
            };
            let newest = BlockInfo { number, stamp: stamp(number), ..BlockInfo::default() };
            assert_eq!(
                watch.judge(&stored, Some(newest)),
                (expected, Span::seconds(number - through))
            );
        }
    }
}
