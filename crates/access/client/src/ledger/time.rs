//! Reading a ledger's clock, which a gateway must not be able to put forward.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;
use wire::{Span, Stamp};

use super::Ledger;
use crate::clock::{Called, READING_TIME_MAX};
use crate::shared_read::SharedRead;
use crate::{Error, Result};

/// How long the replicas have to confirm a gateway's word. Some clients cannot reach them at all.
pub(super) const CONFIRMATION_TIME_MAX: Duration = Duration::from_secs(2);
/// How long a replica's word for the ledger's clock is used.
const CONFIRMATION_KEPT: Duration = Duration::from_secs(60);

/// How far a replica has signed that the ledger's clock is ahead of this machine's. A ledger stays
/// ahead once its replicas' clocks have been, since its stamps never go back.
#[derive(Clone, Copy)]
struct Lead {
    ahead: Span,
    asked_at: Instant,
}

#[derive(Default)]
pub(super) struct Reading {
    lead: Mutex<Option<Lead>>,
    read: SharedRead,
}

impl Ledger {
    /// An estimate of the ledger's clock. The first call waits for a connection. The clock is read
    /// afresh every few minutes, and after a deadline that it refused unexpectedly.
    pub async fn now(&self) -> Result<Stamp> {
        if let Some(now) = self.kept_clock(Called::now(self.host())) {
            return Ok(now);
        }
        let clock = self.redialer().clock();
        let read = async {
            loop {
                self.0.clock.read.finish(|| self.reading_clock()).await?;
                if let Some(now) = clock.now().filter(|now| self.is_believed(*now)) {
                    return Ok(now);
                }
            }
        };
        self.within_patience(read).await
    }

    /// The ledger's clock at `now`, if that takes no read.
    pub(super) fn kept_clock(&self, now: Called) -> Option<Stamp> {
        self.redialer().clock().fresh_at(now).filter(|it| self.is_believed(*it))
    }

    /// Boxing it hides its type, which would otherwise contain itself.
    fn reading_clock(&self) -> BoxFuture<'static, Result<()>> {
        self.clone().read_clock().boxed()
    }

    async fn read_clock(self) -> Result<()> {
        let clock = self.redialer().clock();
        if clock.now().is_none() {
            self.within_patience(self.connection().map(Ok)).await?;
        }
        let now = clock.now().ok_or_else(|| self.unreachable(None))?;
        let is_believed = self.is_believed(now);
        if is_believed && !clock.is_stale() {
            return Ok(());
        }
        let stamp = self.read_stamp().await.map_err(|error| match is_believed {
            true => error,
            false => Error::ClockAhead { ledger: self.0.name.clone(), ahead: self.ahead(now) },
        })?;
        clock.set(stamp);
        let lead = Lead { ahead: self.ahead(stamp), asked_at: Instant::now() };
        *self.0.clock.lead.lock() = Some(lead);
        Ok(())
    }

    /// A slow answer may have waited for this process. A path that is always slow is taken as it is.
    async fn read_stamp(&self) -> Result<Stamp> {
        let asked = Called::now(self.host());
        let stamp = self.versions().await?.at.stamp;
        match asked.age(self.host()) > READING_TIME_MAX {
            true => Ok(self.versions().await?.at.stamp),
            false => Ok(stamp),
        }
    }

    fn ahead(&self, stamp: Stamp) -> Span {
        stamp.since(Stamp(self.redialer().dialer().host.clock.wall_micros()))
    }

    fn is_believed(&self, now: Stamp) -> bool {
        let allowed = || {
            let lead = self.0.clock.lead.lock();
            let recent = lead.filter(|lead| lead.asked_at.elapsed() < CONFIRMATION_KEPT);
            recent.map_or(0, |lead| lead.ahead.0).saturating_add(self.0.options.clock_skew_max.0)
        };
        !self.uses_gateway() || self.ahead(now).0 <= allowed()
    }
}
