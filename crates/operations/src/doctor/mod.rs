//! Looks a deployment over, and names the fix for everything that it finds.
//!
//! [`Facts`] are gathered once, and every check is a plain function of them.

mod ledgers;
mod links;
mod machine;
#[cfg(test)]
mod tests;
mod venue;

use std::sync::Arc;
use std::time::Duration;

use client::{Client, Ledger};
use futures::future::{join_all, join3};
use serde::Serialize;
use tokio::time::timeout;
use wire::*;

pub use ledgers::blockers_to_stopping;
pub use machine::{check_data, check_keys};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Traders are affected now, or one more fault would affect them.
    Error,
    Warning,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub severity: Severity,
    /// The stable name of the kind of trouble.
    pub code: &'static str,
    pub problem: String,
    pub fix: String,
}

impl Finding {
    fn error(code: &'static str, problem: impl ToString, fix: impl ToString) -> Self {
        Self { severity: Severity::Error, code, problem: problem.to_string(), fix: fix.to_string() }
    }

    fn warning(code: &'static str, problem: impl ToString, fix: impl ToString) -> Self {
        Self { severity: Severity::Warning, ..Self::error(code, problem, fix) }
    }
}

/// What could be learnt of a deployment. Whatever did not answer is absent.
pub struct Facts {
    pub deployment: Arc<Deployment>,
    pub ledgers: Vec<LedgerFacts>,
    pub listings: Option<Listings>,
    pub risk: Option<Box<Risk>>,
}

pub struct LedgerFacts {
    pub name: String,
    /// By seat: what the replica said, or why it said nothing.
    pub replicas: Vec<Result<ReplicaStatus, String>>,
    pub view: Option<Box<LedgerView>>,
    /// How far its clock is from this machine's, in either direction.
    pub clock_error: Option<Span>,
    /// On a collateral ledger, the assets that it holds.
    pub assets: Option<Vec<Asset>>,
}

async fn within<T>(wait: Duration, query: impl Future<Output = client::Result<T>>) -> Option<T> {
    timeout(wait, query).await.ok()?.ok()
}

impl Facts {
    /// Asks everyone at once, and gives each question `wait`.
    pub async fn gather(client: &Client, wait: Duration) -> Self {
        let ledgers = join_all(client.ledgers().iter().map(|it| LedgerFacts::gather(it, wait)));
        let (listings, risk) = (client.venue().listings(), client.venue().risk());
        let (ledgers, listings, risk) =
            join3(ledgers, within(wait, listings), within(wait, risk)).await;
        let (listings, risk) = (listings.map(|it| it.value), risk.map(|it| it.value));
        Self { deployment: client.deployment().clone(), ledgers, listings, risk }
    }

    /// Everything that is wrong, errors first.
    pub fn diagnose(&self) -> Vec<Finding> {
        let mut findings = vec![];
        for (ledger, listed) in self.ledgers.iter().zip(&self.deployment.ledgers) {
            findings.extend(ledgers::check(ledger, listed));
        }
        for home in self.deployment.peers_of(LedgerId::VENUE) {
            findings.extend(links::check(self, home));
        }
        findings.extend(venue::check(self));
        findings.sort_by_key(|finding| finding.severity);
        findings
    }

    fn link(&self, at: LedgerId, peer: LedgerId) -> Option<&LinkView> {
        self.ledgers[at.index()].view.as_ref()?.links.iter().find(|link| link.peer == peer)
    }
}

impl LedgerFacts {
    pub async fn gather(ledger: &Ledger, wait: Duration) -> Self {
        let clock = host::Host::real().clock;
        let timed = async {
            let overview = ledger.overview().await?;
            Ok((overview, Stamp(clock.wall_micros())))
        };
        let is_venue = ledger.id() == LedgerId::VENUE;
        let supply = async { if is_venue { None } else { within(wait, ledger.supply()).await } };
        let (overview, supply, statuses) =
            join3(within(wait, timed), supply, ledger.current_statuses(wait)).await;
        Self {
            name: ledger.name().to_owned(),
            replicas: statuses
                .into_iter()
                .map(|(_, it)| it.map_err(|error| error.to_string()))
                .collect(),
            clock_error: overview
                .as_ref()
                .map(|(it, now)| now.since(it.at.stamp).max(it.at.stamp.since(*now))),
            view: overview.map(|(overview, _)| overview.value),
            assets: supply.map(|supply| supply.value.into_iter().map(|it| it.asset).collect()),
        }
    }
}
