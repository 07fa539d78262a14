//! Reading a ledger's clock, which a gateway must not be able to put forward.

use std::time::Duration;

use tokio::time::{Instant, timeout};
use wire::{BlockInfo, RequestId, Span, Stamp};

use super::Ledger;
use crate::{Error, Result};

/// How long the replicas have to confirm a gateway's word. Some clients cannot reach them at all.
pub(super) const CONFIRMATION_TIME_MAX: Duration = Duration::from_secs(2);
/// How long a replica's word for the ledger's clock is used.
const CONFIRMATION_KEPT: Duration = Duration::from_secs(60);

/// How far a replica has signed that the ledger's clock is ahead of this machine's. A ledger stays
/// ahead once its replicas' clocks have been, since its stamps never go back.
#[derive(Clone, Copy)]
pub(super) struct Lead {
    ahead: Span,
    asked_at: Instant,
}

impl Ledger {
    /// An estimate of the ledger's clock. The first call waits for a connection. The clock is read
    /// afresh every few minutes, and after a deadline that it refused unexpectedly.
    pub async fn now(&self) -> Result<Stamp> {
        let clock = self.redialer().clock();
        if let Some(now) = clock.now().filter(|_| !clock.is_stale())
            && self.0.clock_reading.if_free(|lead| self.is_believed(now, *lead)) == Some(true)
        {
            return Ok(now);
        }
        // This is rare and its future is large, so boxing it keeps every command's task small.
        let read = Box::pin(timeout(self.0.options.patience, self.read_clock())).await;
        read.unwrap_or_else(|_| Err(self.unreachable(None)))
    }

    async fn read_clock(&self) -> Result<Stamp> {
        let clock = self.redialer().clock();
        let mut lead = self.0.clock_reading.lock().await;
        if clock.now().is_none() {
            lead.prolong();
            self.connection().await;
        }
        let now = || clock.now().ok_or_else(|| self.unreachable(None));
        let is_believed = self.is_believed(now()?, *lead);
        if !is_believed || clock.is_stale() {
            lead.prolong();
            let BlockInfo { stamp, term, .. } = match self.overview().await {
                Ok(overview) => overview.at,
                Err(error) if is_believed || !self.uses_gateway() => return Err(error),
                Err(_) => {
                    let (ledger, ahead) = (self.0.name.clone(), self.ahead(now()?));
                    return Err(Error::ClockAhead { ledger, ahead });
                }
            };
            clock.set(stamp);
            clock.set_term(term);
            *lead = Some(Lead { ahead: self.ahead(stamp), asked_at: Instant::now() });
            return Ok(stamp);
        }
        now()
    }

    fn ahead(&self, stamp: Stamp) -> Span {
        stamp.since(Stamp(self.redialer().dialer().host.clock.wall_micros()))
    }

    /// A replica is believed too, but a clock that is ahead must be read with its term.
    fn is_believed(&self, now: Stamp, lead: Option<Lead>) -> bool {
        let lead = if self.uses_gateway() { Lead::recent(lead) } else { lead };
        let confirmed = lead.map_or(0, |lead| lead.ahead.0);
        self.ahead(now).0.saturating_sub(confirmed) <= self.0.options.clock_skew_max.0
    }

    /// Has a `request` name the ledger's term, if its clock is ahead `now`.
    pub(super) fn with_term_if_ahead(&self, request: RequestId, now: Stamp) -> RequestId {
        let term = self.redialer().clock().term();
        let term = term.filter(|_| self.ahead(now) > self.0.options.clock_skew_max);
        term.map_or(request, |it| request.naming_term(it))
    }
}

impl Lead {
    fn recent(lead: Option<Self>) -> Option<Self> {
        lead.filter(|lead| lead.asked_at.elapsed() < CONFIRMATION_KEPT)
    }
}
