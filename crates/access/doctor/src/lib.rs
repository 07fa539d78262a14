//! Looks a deployment over, and names the fix for everything that it finds.
//!
//! [`Facts`] are gathered once, and every check is a plain function of them. Only
//! [`check_backing`] asks for more, since it reads every lien.

mod backing;
mod caps;
mod closed;
mod ledgers;
mod links;
mod servers;
#[cfg(test)]
mod tests;
mod venue;

use std::borrow::Borrow;
use std::sync::Arc;
use std::time::Duration;

use client::{At, Client, Ledger, LedgerStage, ListedLedger, VersionSurvey};
use futures::future::{join, join_all, join4, join5};
use serde::Serialize;
use tokio::time::timeout;
use utoipa::ToSchema;
use wire::*;

pub use backing::check_backing;
pub use caps::UncoveredCap;
pub use ledgers::blockers_to_stopping;
pub use servers::{Server, ServerFacts, ServerRole, ServerState};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Traders are affected now, or one more fault would affect them.
    Error,
    Warning,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Finding {
    pub severity: Severity,
    /// The stable name of the kind of trouble.
    pub code: &'static str,
    pub problem: String,
    pub fix: String,
}

impl Finding {
    pub fn error(code: &'static str, problem: impl ToString, fix: impl ToString) -> Self {
        Self { severity: Severity::Error, code, problem: problem.to_string(), fix: fix.to_string() }
    }

    pub fn warning(code: &'static str, problem: impl ToString, fix: impl ToString) -> Self {
        Self { severity: Severity::Warning, ..Self::error(code, problem, fix) }
    }
}

/// What could be learnt of a deployment. Whatever did not answer is absent.
pub struct Facts {
    pub deployment: Arc<Deployment>,
    /// The one ledger that was asked, if the others were not.
    pub only: Option<LedgerId>,
    pub ledgers: Vec<LedgerFacts>,
    pub listings: Option<Listings>,
    pub risk: Option<Box<Risk>>,
}

#[derive(Default)]
pub struct LedgerFacts {
    pub name: String,
    /// By seat: what the replica said, or why it said nothing.
    pub replicas: Vec<Result<ReplicaStatus, String>>,
    pub servers: ServerFacts,
    pub versions: VersionSurvey,
    pub view: Option<Box<LedgerView>>,
    pub link_keys: Option<Box<LinkKeys>>,
    /// How far its clock is from this machine's, in either direction.
    pub clock_error: Option<Span>,
    /// On a collateral ledger, the assets that it holds, and where their units are.
    pub supplies: Option<Vec<Supply>>,
    /// On a collateral ledger, what the venue made of its last repair.
    pub statement: Option<At<Statement>>,
    /// At the venue, the first page of the shortfalls that repairs have left.
    pub shortfalls: ShortfallPage,
    /// What it waits for, if a restore has closed it.
    pub reopening: Option<Reopening>,
    /// At the venue, from version 6.
    pub reporters: Vec<ListedReporter>,
    /// At the venue, the units that frozen links keep from their owners.
    pub unreturned: Vec<Unreturned>,
}

/// How many items a finding lists before it counts the rest.
const LISTED_MAX: usize = 8;

/// The first few of `items` and a count of the rest, or `None` if there are none.
fn listed(items: &[impl Borrow<str>]) -> Option<String> {
    let named = items.chunks(LISTED_MAX).next()?.join(", ");
    Some(match items.len().saturating_sub(LISTED_MAX) {
        0 => named,
        rest => format!("{named} and {rest} more"),
    })
}

fn whole_seconds(span: Span) -> Span {
    Span::seconds(span.0 / Span::seconds(1).0)
}

async fn within<T>(wait: Duration, query: impl Future<Output = client::Result<T>>) -> Option<T> {
    timeout(wait, query).await.ok()?.ok()
}

impl Facts {
    /// Asks everyone at once, and gives each question `wait`.
    pub async fn gather(client: &Client, wait: Duration) -> Self {
        let ledgers = join_all(client.ledgers().iter().map(|it| LedgerFacts::gather(it, wait)));
        let (listings, risk) = (client.venue().listings(), client.venue().risk());
        let statement = |home| within(wait, client.venue().statement(home, u64::MAX));
        let statements = join_all(client.deployment().peers_of(LedgerId::VENUE).map(statement));
        let (mut ledgers, listings, risk, statements) =
            join4(ledgers, within(wait, listings), within(wait, risk), statements).await;
        for (home, page) in ledgers[1..].iter_mut().zip(statements) {
            home.statement = page.and_then(|it| Some(At { at: it.at, value: it.value.statement? }));
        }
        let (listings, risk) = (listings.map(|it| it.value), risk.map(|it| it.value));
        Self { deployment: client.deployment().clone(), only: None, ledgers, listings, risk }
    }

    /// Asks only the replicas of `own`.
    pub async fn gather_from(client: &Client, own: LedgerId, wait: Duration) -> Self {
        let ask = async |ledger: &Ledger| match ledger.id() == own {
            true => LedgerFacts::gather(ledger, wait).await,
            false => LedgerFacts { name: ledger.name().to_owned(), ..LedgerFacts::default() },
        };
        let venue = async {
            let venue = Some(client.venue()).filter(|it| it.id() == own)?;
            Some(join(within(wait, venue.listings()), within(wait, venue.risk())).await)
        };
        let (ledgers, venue) = join(join_all(client.ledgers().iter().map(ask)), venue).await;
        let (listings, risk) = venue.unwrap_or_default();
        let (listings, risk) = (listings.map(|it| it.value), risk.map(|it| it.value));
        Self { deployment: client.deployment().clone(), only: Some(own), ledgers, listings, risk }
    }

    /// Everything that is wrong, errors first.
    pub fn diagnose(&self) -> Vec<Finding> {
        let mut findings = vec![];
        let is_asked = |id: &LedgerId| self.only.is_none_or(|it| it == *id) && !self.has_left(*id);
        for id in self.deployment.ledger_ids().filter(is_asked) {
            let (ledger, listed) =
                (&self.ledgers[id.index()], &self.deployment.ledgers[id.index()]);
            findings.extend(ledgers::check(ledger, listed, &self.deployment.protocol));
            if !self.deployment.is_rehearsal() {
                findings.extend(servers::check(ledger));
            }
            findings.extend(closed::check(self, id));
        }
        findings.extend(self.unlisted_ledgers());
        findings.extend(self.renumbering());
        for home in self.deployment.peers_of(LedgerId::VENUE) {
            findings.extend(links::check(self, home));
        }
        findings.extend(links::differing_keys(self));
        findings.extend(self.forgotten_ledgers());
        findings.extend(venue::check(self));
        findings.sort_by_key(|finding| finding.severity);
        findings
    }

    /// Whether that ledger had no leader with a majority.
    pub fn is_stopped(&self, ledger: LedgerId) -> bool {
        self.ledgers.get(ledger.index()).is_some_and(|it| it.view.is_none())
    }

    /// Every collateral ledger, or none if the venue did not answer.
    fn stages(&self) -> Vec<ListedLedger> {
        let holds = self.risk.as_deref().zip(self.listings.as_ref());
        let list = |venue: &LedgerView| client::list_ledgers(&self.deployment, venue, holds);
        self.ledgers[0].view.as_ref().map(|venue| list(venue)).unwrap_or_default()
    }

    fn stage(&self, home: LedgerId) -> Option<LedgerStage> {
        let stage = self.stages().into_iter().find(|it| it.id == home)?.stage;
        if stage != LedgerStage::Gone {
            return Some(stage);
        }
        let ends = [self.link(LedgerId::VENUE, home), self.link(home, LedgerId::VENUE)];
        let left = match &self.ledgers[home.index()].supplies {
            Some(supplies) => client::unreturned(ends, supplies),
            None => self.unreturned_on(home),
        };
        Some(if left.is_empty() { stage } else { LedgerStage::Retiring { left } })
    }

    /// What the venue has dropped on `home` and could not tell it, in words.
    fn unreturned_on(&self, home: LedgerId) -> Vec<String> {
        let in_words = |it: &Unreturned| {
            let listed = self.listings.as_ref()?.assets.get(it.asset.index())?;
            Some(format!("{} {} locked", it.amount, listed.asset.name))
        };
        let all = self.ledgers[LedgerId::VENUE.index()].unreturned.iter();
        all.filter(|it| it.ledger == home).filter_map(in_words).collect()
    }

    fn unlisted_ledgers(&self) -> Option<Finding> {
        let stages = self.stages();
        let added = stages.iter().filter(|it| it.stage == LedgerStage::NotInFile);
        let names = listed(&Vec::from_iter(added.map(|it| it.name.as_str())))?;
        Some(Finding::warning(
            "deployment_outdated",
            format!("the venue has added {names} since this deployment file was written"),
            "run `tidewater operator refresh` wherever the file is kept, and restart relays and gateways",
        ))
    }

    fn renumbering(&self) -> Option<Finding> {
        let of_ledgers = self.deployment.conflict_with(&self.ledgers[0].view.as_ref()?.added);
        let of_names = || self.deployment.names().conflict_with(&self.listings.as_ref()?.into());
        let conflict = of_ledgers.map(|(_, conflict)| conflict).or_else(of_names)?;
        Some(Finding::error(
            "deployment_outdated",
            format!("at the venue {conflict}, which this deployment file says it is"),
            "run `tidewater operator refresh` wherever the file is kept, tell the traders to, and \
             restart the programs that have read it",
        ))
    }

    /// Whether the venue answers and has no link with `home`, as after a restore from before it joined.
    fn is_forgotten(&self, home: LedgerId) -> bool {
        self.stage(home) == Some(LedgerStage::NotAtVenue)
    }

    fn forgotten_ledgers(&self) -> Option<Finding> {
        let homes = self.deployment.peers_of(LedgerId::VENUE).filter(|it| self.is_forgotten(*it));
        let names = homes.map(|home| self.deployment.ledgers[home.index()].name.as_str());
        let names = listed(&Vec::from_iter(names))?;
        Some(Finding::error(
            "ledger_forgotten",
            format!("the venue has no link with {names}, as after a restore from an older backup"),
            "follow the runbook's \"Add a forgotten ledger again\"",
        ))
    }

    /// Whether `home` is retired and the venue has nothing left there, so that it may be switched off.
    fn has_left(&self, home: LedgerId) -> bool {
        self.stage(home) == Some(LedgerStage::Gone)
    }

    /// What the venue claims on `home`, holds in its pools, or has yet to tell it.
    fn left_on(&self, home: LedgerId) -> Option<String> {
        let LedgerStage::Retiring { left } = self.stage(home)? else { return None };
        listed(&left)
    }

    fn link(&self, at: LedgerId, peer: LedgerId) -> Option<&LinkView> {
        self.ledgers[at.index()].view.as_ref()?.links.iter().find(|link| link.peer == peer)
    }
}

/// The least that a ledger's clock is from `now`. When it is idle, its `last` block is up to a `pace` old.
fn clock_error(last: Stamp, pace: Span, now: Stamp) -> Span {
    now.since(last.after(pace)).max(last.since(now))
}

impl LedgerFacts {
    /// All its links but those that have signed nothing since a restore.
    pub fn signing_links(&self) -> impl Iterator<Item = &LinkView> {
        let silent = self.link_keys.as_ref().map_or(&[][..], |it| &it.silent);
        self.view.iter().flat_map(|it| &it.links).filter(|link| !silent.contains(&link.peer))
    }

    pub async fn gather(ledger: &Ledger, wait: Duration) -> Self {
        let clock = host::Host::real().clock;
        let timed = async {
            let overview = ledger.overview().await?;
            Ok((overview, Stamp(clock.wall_micros())))
        };
        let is_venue = ledger.id() == LedgerId::VENUE;
        let supply = async { if is_venue { None } else { within(wait, ledger.supply()).await } };
        let reporters =
            async { if is_venue { within(wait, ledger.reporters()).await } else { None } };
        let (keys, versions) = (within(wait, ledger.link_keys()), ledger.survey_versions(wait));
        let shortfalls =
            async { if is_venue { within(wait, ledger.shortfalls(None)).await } else { None } };
        let (overview, (supply, shortfalls), statuses, (keys, reporters), (versions, servers)) =
            join5(
                within(wait, timed),
                join(supply, shortfalls),
                ledger.current_statuses(wait),
                join(keys, reporters),
                join(versions, ServerFacts::gather(ledger, wait)),
            )
            .await;
        let is_restored = overview.as_ref().is_some_and(|(it, _)| !it.value.restores.is_empty());
        let reopening = if is_restored { within(wait, ledger.reopening()).await } else { None };
        let mut links = overview.iter().flat_map(|(it, _)| &it.value.links);
        let may_keep = is_venue && links.any(|it| it.retired && it.frozen.is_some());
        let unreturned = if may_keep { within(wait, ledger.unreturned()).await } else { None };
        Self {
            versions,
            servers,
            unreturned: unreturned.map(|it| it.value).unwrap_or_default(),
            reopening: reopening.and_then(|it| it.value),
            link_keys: keys.map(|it| it.value),
            name: ledger.name().to_owned(),
            replicas: statuses
                .into_iter()
                .map(|(_, it)| it.map_err(|error| error.to_string()))
                .collect(),
            clock_error: overview
                .as_ref()
                .map(|(it, now)| clock_error(it.at.stamp, it.value.protocol.pace, *now)),
            statement: None,
            reporters: reporters.map(|it| it.value).unwrap_or_default(),
            shortfalls: shortfalls.map(|it| it.value).unwrap_or_default(),
            view: overview.map(|(overview, _)| overview.value),
            supplies: supply.map(|it| it.value),
        }
    }
}
