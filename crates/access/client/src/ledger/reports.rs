//! Signing a price report in the form that the venue takes.
//!
//! A steady reporter learns of each new block from its last receipt. So it needs no reads, which an
//! overloaded venue may shed.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use wire::stream::Response;
use wire::*;

use super::Ledger;
use crate::clock::Called;
use crate::shared_read::SharedRead;
use crate::{At, Error, Result};

/// How long a block serves as the echo. A report's age counts from it.
const ECHO_KEPT: Duration = Duration::from_millis(500);

/// The newest of the venue's blocks that this reporter knows of.
#[derive(Default)]
pub(super) struct LastSeen {
    seen: Mutex<Option<Seen>>,
    read: SharedRead,
}

#[derive(Clone, Copy)]
struct Seen {
    /// The active version.
    version: Version,
    echo: Echo,
    at: Instant,
}

impl LastSeen {
    /// Follows the answer to a report. After anything but success, the next one asks afresh.
    pub(super) fn follow(&self, answer: Option<&Response>) {
        let mut seen = self.seen.lock();
        match (answer, &mut *seen) {
            (
                Some(Response::Receipt(Receipt { outcome: Ok(_), stamp, .. })),
                Some(Seen { echo, at, .. }),
            ) => {
                if echo.stamp < *stamp {
                    (echo.stamp, *at) = (*stamp, Instant::now());
                }
            }
            _ => *seen = None,
        }
    }
}

impl Ledger {
    /// The command for a plain report whose prices the user had when it `called`.
    pub(super) async fn report_as_of(
        &self,
        called: Called,
        signer: Key,
        report: Action,
    ) -> Result<Command> {
        let report = self.without_renamed(report).await?;
        let Seen { version, echo, at } = self.last_seen().await?;
        let mut command = self.draft(None, signer, report, self.stamp_at(called).await?);
        let earlier = |stamp: u64, by| Stamp(stamp.saturating_sub(Span::from(by).0));
        // The prices are no newer for having waited for this block.
        let age = Duration::from(called.age(self.host()));
        let echo = Echo { stamp: earlier(echo.stamp.0, age.saturating_sub(at.elapsed())), ..echo };
        let wall = self.redialer().dialer().host.clock.wall_micros();
        command.action = command.action.timed_for(version, echo, earlier(wall, age));
        command.request = command.request.marked();
        self.0.unsent.add(&command);
        Ok(command)
    }

    /// Leaves out the numbers that a restore has given to something else, unless none would be left.
    async fn without_renamed(&self, mut report: Action) -> Result<Action> {
        while let Err(error) = self.check_numbers(&report).await {
            let Action::Report { markets, assets } = &mut report else { return Err(error) };
            match error {
                Error::Refused(Refusal::UnknownMarket { market }) => {
                    markets.retain(|it| it.market != market)
                }
                Error::Refused(Refusal::UnknownAsset { asset }) => {
                    assets.retain(|it| it.asset != asset)
                }
                _ => return Err(error),
            }
            if markets.is_empty() && assets.is_empty() {
                return Err(error);
            }
            tracing::warn!("a price is left out of a report: {error}");
        }
        Ok(report)
    }

    async fn last_seen(&self) -> Result<Seen> {
        let LastSeen { seen, read } = &self.0.last_seen;
        let recent = async {
            loop {
                if let Some(seen) = seen.lock().filter(|it| it.at.elapsed() < ECHO_KEPT) {
                    return Ok(seen);
                }
                read.finish(|| self.clone().read_echo()).await?;
            }
        };
        self.within_patience(recent).await
    }

    async fn read_echo(self) -> Result<()> {
        let At { at, value } = self.versions().await?;
        let version = value.active.try_into().unwrap_or(Version::CURRENT);
        *self.0.last_seen.seen.lock() = Some(Seen { version, echo: at.echo(), at: Instant::now() });
        Ok(())
    }
}
