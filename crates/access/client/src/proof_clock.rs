//! The clock by which one ledger's proofs are aged. It is this machine's, unless three of the ledger's
//! replicas have lately shown that to be wrong.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use wire::stream::{Consistency, Request, Response};
use wire::{Query, Span, Stamp};

use crate::Ledger;

/// Some clients cannot reach the replicas at all, and their callers wait only a few seconds.
const REPLICAS_WAIT: Duration = Duration::from_secs(1);
/// How long the replicas' word is used, and how long their silence.
const CORRECTION_KEPT: Duration = Duration::from_secs(60);
const SILENCE_KEPT: Duration = Duration::from_secs(5);
/// How long an answer may have been on its way. A proof can be this much older than it seems.
const ANSWER_AGE_MAX: Duration = Duration::from_secs(1);

pub(crate) struct ProofClock {
    replicas: Ledger,
    /// When they were last asked, and the microseconds to add to this machine's clock if they agreed.
    asked: Mutex<Option<(Instant, Option<i64>)>>,
}

impl ProofClock {
    pub fn of(ledger: &Ledger) -> Self {
        Self { replicas: ledger.without_gateway().clone(), asked: None.into() }
    }

    pub fn now(&self) -> Stamp {
        let asked = self.asked.lock().filter(|(at, _)| at.elapsed() < CORRECTION_KEPT);
        Stamp(self.wall().saturating_add_signed(asked.and_then(|(_, it)| it).unwrap_or(0)))
    }

    fn wall(&self) -> u64 {
        self.replicas.host().clock.wall_micros()
    }

    /// A gateway has just said that the ledger is at `stamp`, which is `time` by its wall clocks. If three
    /// replicas confirm that, the clock is set to it.
    pub async fn adjust(&self, stamp: Stamp, time: Stamp) {
        if matches!(*self.asked.lock(), Some((at, None)) if at.elapsed() < SILENCE_KEPT) {
            return;
        }
        let (said_at, correction) = (Instant::now(), time.0.wrapping_sub(self.wall()) as i64);
        let confirms = |response| {
            let Response::View { at, .. } = response else { return None };
            let latest = stamp.after(Span::from(said_at.elapsed() + ANSWER_AGE_MAX));
            Some((stamp..=latest).contains(&at.stamp))
        };
        let asked =
            Request::Query { query: Query::Versions, consistency: Consistency::Linearizable };
        let agreed = timeout(REPLICAS_WAIT, self.replicas.agreed_on(&asked, confirms)).await;
        *self.asked.lock() = Some((Instant::now(), (agreed == Ok(Ok(true))).then_some(correction)));
    }
}
