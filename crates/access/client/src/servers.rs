//! Where a ledger's observers and feed servers are: by what three of its replicas list, and until
//! they have answered, by the list beside the deployment file.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use wire::stream::{Request, Response};
use wire::{KEYS, LedgerServers, QUORUM, ServerInfo};

use crate::redial::Access;
use crate::{Connection, Endpoint, Ledger};

/// A list that is used after this long is asked for again.
const LIFE: Duration = Duration::from_secs(2);
/// Time to confirm a replica and greet it, on another continent.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

/// What one client knows of one ledger's servers.
pub(crate) struct ServerList {
    in_file: LedgerServers,
    /// `None` until the replicas have been asked once.
    known: watch::Sender<Option<LedgerServers>>,
    asked_at: Mutex<Option<Instant>>,
}

impl ServerList {
    pub fn new(in_file: LedgerServers) -> Self {
        Self { in_file, known: watch::Sender::new(None), asked_at: Mutex::default() }
    }
}

impl Ledger {
    /// Its observers and feed servers, or none through a gateway. Only the first call waits for the
    /// replicas. Later ones give the last list, and have it brought up to date. Cancel-safe.
    pub async fn servers(&self) -> LedgerServers {
        let Some(list) = self.server_list() else { return LedgerServers::default() };
        let is_due = |asked: &mut Option<Instant>| {
            asked.is_none_or(|it| it.elapsed() >= LIFE) && {
                *asked = Some(Instant::now());
                true
            }
        };
        if is_due(&mut list.asked_at.lock()) {
            let ledger = self.clone();
            tokio::spawn(async move { ledger.ask_for_servers().await });
        }
        let mut known = list.known.subscribe();
        let known = known.wait_for(Option::is_some).await;
        known.ok().and_then(|it| it.clone()).unwrap_or_default()
    }

    pub async fn observers(&self) -> Vec<Endpoint> {
        self.servers().await.observers.iter().map(Endpoint::from).collect()
    }

    /// Brings the list up to date, if three replicas answer.
    pub(crate) async fn ask_for_servers(&self) {
        let Some(list) = self.server_list() else { return };
        let ask = async |seat| {
            let connection = match self.surveyed_on(seat) {
                Some(open) => open,
                None => self.connect_to(seat).await.ok()?,
            };
            match connection.call(&Request::Servers).await? {
                Response::Servers(servers) => servers.check().is_ok().then_some(servers),
                _ => None,
            }
        };
        let asked = (0..KEYS).map(|seat| timeout(ANSWER_TIME_MAX, ask(seat)));
        let (mut asked, mut lists) = (FuturesUnordered::from_iter(asked), vec![]);
        while let Some(answer) = asked.next().await {
            lists.extend(answer.ok().flatten());
            if lists.iter().filter(|it| Some(*it) == lists.last()).count() >= QUORUM {
                break;
            }
        }
        list.known.send_modify(|known| {
            *known = listed_by_three(&lists).or(known.take()).or(Some(list.in_file.clone()));
        });
    }

    /// The open connection to a credible holder of `seat`, which saves a first feed four round trips.
    fn surveyed_on(&self, seat: usize) -> Option<Connection> {
        let Access::Replicas(finder, _) = self.redialer().access() else { return None };
        finder.connection(seat).filter(|_| finder.roster().borrow().is_credible(seat))
    }

    fn server_list(&self) -> Option<&ServerList> {
        match self.redialer().access() {
            Access::Replicas(finder, _) => Some(finder.server_list()),
            Access::Gateway(_) => None,
        }
    }
}

/// The servers that are in three of the `lists`, unless there are fewer lists than that.
fn listed_by_three(lists: &[LedgerServers]) -> Option<LedgerServers> {
    let agreed = |role: fn(&LedgerServers) -> &Vec<ServerInfo>| {
        let mut agreed = vec![];
        for server in lists.iter().flat_map(role) {
            let listers = lists.iter().filter(|it| role(it).contains(server)).count();
            if listers >= QUORUM && !agreed.contains(server) {
                agreed.push(server.clone());
            }
        }
        agreed
    };
    let (observers, feed_servers) = (agreed(|it| &it.observers), agreed(|it| &it.feed_servers));
    (lists.len() >= QUORUM).then_some(LedgerServers { observers, feed_servers })
}

#[test]
fn a_server_counts_once_three_replicas_list_it() {
    let list = |names: &str| {
        let server = |name: char| ServerInfo {
            identity: wire::SecretKey::from_phrase(&name.to_string()).public(),
            client_address: format!("{name}:1"),
            metrics_address: format!("{name}:2"),
        };
        LedgerServers { observers: names.chars().map(server).collect(), feed_servers: vec![] }
    };
    assert_eq!(listed_by_three(&["ab", "ab"].map(list)), None);
    assert_eq!(listed_by_three(&["xxx", "ab", "ab", "bc", "xa"].map(list)), Some(list("ab")));
}
