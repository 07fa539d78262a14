//! Checks of one ledger's observers and feed servers.

use std::time::Duration;

use client::{Connection, Endpoint, Ledger};
use futures::future::{join, join_all};
use serde::Serialize;
use tokio::time::timeout;
use wire::stream::{Request, Response, is_loopback};
use wire::*;

use super::{Finding, LedgerFacts, listed, whole_seconds};

#[derive(Default)]
pub struct ServerFacts {
    /// Those that three replicas list, or else those beside the deployment file.
    pub servers: Vec<Server>,
    /// By seat: the list of each replica that gave one.
    pub lists: Vec<Option<LedgerServers>>,
}

#[derive(Clone)]
pub struct Server {
    pub role: ServerRole,
    pub info: ServerInfo,
    /// What it said, or why it said nothing.
    pub status: Result<ReplicaStatus, String>,
    /// What an observer has and lacks, once it has opened its records.
    pub coverage: Option<Coverage>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerRole {
    Observer,
    FeedServer,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ServerState {
    Serving,
    Starting,
    Down,
}

impl Server {
    /// Gives it `wait` to answer.
    pub async fn ask(ledger: &Ledger, role: ServerRole, info: ServerInfo, wait: Duration) -> Self {
        let endpoint = Endpoint::from(&info);
        let coverage = async {
            let asking = (role == ServerRole::Observer).then(|| ledger.coverage_at(&endpoint))?;
            timeout(wait, asking).await.ok()?
        };
        let (status, coverage) = join(timeout(wait, status_of(ledger, &endpoint)), coverage).await;
        Self { role, info, status: status.unwrap_or_else(|_| Err("it is silent".into())), coverage }
    }

    pub fn state(&self) -> ServerState {
        match &self.status {
            Ok(status) if status.role == Role::Follower => ServerState::Serving,
            Ok(_) => ServerState::Starting,
            Err(_) => ServerState::Down,
        }
    }

    /// The last block that it has.
    pub fn block(&self) -> Option<u64> {
        Some(self.status.as_ref().ok()?.executed.number)
    }

    fn host(&self) -> Option<&str> {
        let address = &self.info.client_address;
        Some(address.rsplit_once(':').filter(|_| !is_loopback(address))?.0)
    }
}

impl ServerFacts {
    /// Gives each question `wait`.
    pub async fn gather(ledger: &Ledger, wait: Duration) -> Self {
        let list_of =
            async |seat| match ledger.connect_to(seat).await.ok()?.call(&Request::Servers).await? {
                Response::Servers(list) => Some(list),
                _ => None,
            };
        let lists = join_all((0..KEYS).map(async |it| timeout(wait, list_of(it)).await.ok()?));
        let ask = async |(role, info): (ServerRole, ServerInfo)| {
            Server::ask(ledger, role, info, wait).await
        };
        let servers = async {
            let LedgerServers { observers, feed_servers } = ledger.servers().await;
            let observers = observers.into_iter().map(|it| (ServerRole::Observer, it));
            let feed_servers = feed_servers.into_iter().map(|it| (ServerRole::FeedServer, it));
            join_all(observers.chain(feed_servers).map(ask)).await
        };
        let (servers, lists) = join(servers, lists).await;
        Self { servers, lists }
    }
}

async fn status_of(ledger: &Ledger, server: &Endpoint) -> Result<ReplicaStatus, String> {
    let (deployment, id) = ledger.origin();
    let opening = Connection::open(ledger.host(), server, deployment, id);
    match opening.await.map_err(|error| error.to_string())?.call(&Request::Status).await {
        Some(Response::Status(status)) => Ok(status),
        Some(Response::Refused(refusal)) => Err(refusal.to_string()),
        _ => Err("it hung up".into()),
    }
}

pub(super) fn check(ledger: &LedgerFacts) -> Vec<Finding> {
    let (name, ServerFacts { servers, lists }) = (&ledger.name, &ledger.servers);
    // With no replica to ask, the list is only what this machine has.
    if lists.iter().all(Option::is_none) {
        return vec![];
    }
    let mut findings = Vec::from_iter(servers.iter().filter_map(|it| server(ledger, it)));
    let observers = Vec::from_iter(servers.iter().filter(|it| it.role == ServerRole::Observer));
    let is_elsewhere = |it: &&Server| it.host().is_none() || it.host() != observers[0].host();
    if ledger.view.is_some() && observers.iter().all(|it| it.state() == ServerState::Down) {
        findings.insert(0, Finding::error(
            "no_observer",
            format!("no observer of {name} answers, so audits and histories wait"),
            "start one, or open its port to this machine, before the replicas' `held_bytes` reaches \
             its bound. Trading goes on, and no record is lost until then",
        ));
    } else if observers.len() < OBSERVERS_MIN || !observers.iter().any(is_elsewhere) {
        findings.push(Finding::warning(
            "no_spare_observer",
            format!("the records of {name} are on one machine"),
            "list an observer on another, by the runbook's \"Run observers\"",
        ));
    }
    findings.extend(observers.iter().filter_map(|it| gaps(name, it, &observers)));
    let holders = |list: &&LedgerServers| lists.iter().flatten().filter(|it| it == list).count();
    let usual = lists.iter().flatten().max_by_key(holders);
    let odd = lists.iter().enumerate().filter(|(_, it)| it.is_some() && it.as_ref() != usual);
    let odd = listed(&Vec::from_iter(odd.map(|(seat, _)| format!("replica {seat}"))));
    findings.extend(odd.map(|odd| {
        Finding::warning(
            "server_lists_differ",
            format!("the list of servers on {name} {odd} is not its peers'"),
            "give all five the same deployment.servers.toml. A replica's log says if it cannot read it",
        )
    }));
    findings
}

/// Says that it cannot store records, or names the newest gap that no observer could supply, or else the newest.
fn gaps(name: &str, observer: &Server, all: &[&Server]) -> Option<Finding> {
    let own = observer.coverage.as_ref()?;
    let (gaps, lost) =
        (own.missing(), own.beyond(all.iter().filter_map(|it| it.coverage.as_ref())));
    let who = format!("the observer of {name} at {}", observer.info.client_address);
    if own.is_failing {
        let after = own.runs.last().map_or(0, |it| it.1);
        return Some(Finding::error(
            "records_failing",
            format!("{who} cannot store the records after block {after}"),
            "free space under its `records/`, or read its log for the cause. The replicas hold those \
             blocks until their `held_bytes` reaches its bound",
        ));
    }
    let (after, last) = lost.last().or(gaps.last())?;
    let others = match gaps.len() {
        1 => String::new(),
        count => format!(", in one of {count} gaps"),
    };
    Some(Finding::warning(
        "record_gap",
        format!("{who} has no records of blocks {} to {last}{others}", after.saturating_add(1)),
        match lost.is_empty() {
            false => {
                "no observer that answers has them, so audits and histories cannot read across \
                 them. Start any other observer that may have them"
            }
            true => {
                "wait while it copies them, and remove no other observer. If it lasts, check that it \
                 reaches their ports, and read its log"
            }
        },
    ))
}

fn server(ledger: &LedgerFacts, server: &Server) -> Option<Finding> {
    let (kind, down, behind) = match server.role {
        ServerRole::Observer => ("observer", "observer_down", "observer_lagging"),
        ServerRole::FeedServer => ("feed server", "feed_server_down", "feed_server_lagging"),
    };
    let who = format!("the {kind} of {} at {}", ledger.name, server.info.client_address);
    let lag = match &server.status {
        Err(cause) => {
            return Some(Finding::warning(
                down,
                format!("{who} does not answer ({cause})"),
                "start it; its log says why it stopped. If its machine is gone, follow the runbook's \
                 \"Replace an observer\"",
            ));
        }
        Ok(_) if ledger.view.is_none() => return None,
        Ok(_) if server.state() == ServerState::Starting => "still starting".to_owned(),
        Ok(status) => {
            format!(
                "{} behind",
                whole_seconds(status.lag_behind(ledger.replicas.iter().flatten())?)
            )
        }
    };
    Some(Finding::warning(
        behind,
        format!("{who} is {lag}"),
        "wait. If it lasts, read its log, and check that it reaches the replicas and has enough cores",
    ))
}
