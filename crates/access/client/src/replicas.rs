//! Finding out who holds a ledger's seats now, and the notices that replicas leave for that.

use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::{KEYS, Notice, ReplicaInfo, ReplicaStatus};

use crate::redial::Access;
use crate::{Connection, Endpoint, KnownKeys, Ledger, Result};

/// A round trip between continents, with time to spare.
const CONNECTING_TIME_MAX: Duration = Duration::from_millis(500);
/// Time to greet a linked ledger and read its notices. One of its replicas that hangs would take longer.
const NOTICES_TIME_MAX: Duration = Duration::from_secs(1);

impl Ledger {
    /// Waits until three replicas, or their notices, confirm holders as late as those that one of
    /// them has `listed`. Returns the confirmed holders, or none through a gateway.
    pub async fn confirm_replicas(&self, listed: &[ReplicaInfo]) -> Vec<ReplicaInfo> {
        let Access::Replicas(finder, _) = self.redialer().access() else { return vec![] };
        let covers =
            |(known, listed): (&ReplicaInfo, &ReplicaInfo)| known.generation >= listed.generation;
        finder.survey_until(|roster| roster.holders.iter().zip(listed).all(covers)).await;
        finder.roster().borrow().holders.clone()
    }

    /// What each replica says of itself, asked again if it turns out that some have been replaced.
    /// Waits at most `within` each time.
    pub async fn current_statuses(
        &self,
        within: Duration,
    ) -> Vec<(Endpoint, Result<ReplicaStatus>)> {
        let mut asked = self.endpoints();
        let confirming = async {
            let listed = self.overview().await.ok()?.value.replicas;
            Some(self.confirm_replicas(&listed).await)
        };
        let (_, mut statuses) = join(timeout(within, confirming), self.statuses(within)).await;
        if self.endpoints() != asked {
            asked = self.endpoints();
            statuses = self.statuses(within).await;
        }
        asked.into_iter().zip(statuses).collect()
    }

    /// Whether no replica answers a greeting, and too few accept a connection for it to be only slow.
    /// Whatever else has taken over an address fails the greeting, or stays silent.
    pub async fn is_switched_off(&self) -> bool {
        // Its replicas may all have moved. A client that has searched for them once keeps doing so.
        if let Access::Replicas(finder, _) = self.redialer().access()
            && !finder.roster().borrow().is_searched
        {
            _ = timeout(NOTICES_TIME_MAX, finder.consult(None)).await;
        }
        let dialer = self.redialer().dialer();
        // Whether it greets, if it is there at all.
        let greets = async |at: Endpoint| {
            let accepted = timeout(CONNECTING_TIME_MAX, dialer.host.net.connect(&at.address));
            let answers = join(accepted, timeout(CONNECTING_TIME_MAX, dialer.open(&at))).await;
            match answers {
                (_, Ok(Ok(_))) => Some(true),
                (Ok(Ok(_)), Err(_)) => Some(false),
                _ => None,
            }
        };
        let replicas = join_all(self.endpoints().into_iter().map(greets)).await;
        !replicas.contains(&Some(true)) && replicas.iter().flatten().count() <= KEYS / 2
    }

    /// Asks the replicas, in the background, who leads and who holds each seat.
    pub fn survey_seats(&self) {
        if let Access::Replicas(finder, _) = self.redialer().access() {
            finder.survey();
        }
    }

    /// A connection of its own to the holder of `seat`, once it is clear that it has not been replaced.
    pub async fn connect_to(&self, seat: usize) -> std::io::Result<Connection> {
        self.redialer().dialer().open(&self.credible_endpoint(seat).await).await
    }

    /// A new connection to one of the ledger's observers or feed servers.
    pub async fn connect(&self, server: &Endpoint) -> std::io::Result<Connection> {
        self.redialer().dialer().open(server).await
    }

    /// Where the holder of `seat` is, once it is clear that it has not been replaced.
    pub(crate) async fn credible_endpoint(&self, seat: usize) -> Endpoint {
        if let Access::Replicas(finder, _) = self.redialer().access() {
            finder.survey_until(|roster| roster.is_credible(seat)).await;
        }
        self.endpoints().swap_remove(seat)
    }

    /// The replicas by the latest news, after asking a linked ledger for notices under the `known`
    /// keys or their successors. Empty through a gateway.
    pub async fn announced_replicas(&self, known: KnownKeys) -> Vec<ReplicaInfo> {
        match self.redialer().access() {
            Access::Replicas(finder, _) => finder.consult(Some(known)).await,
            Access::Gateway(_) => vec![],
        }
    }

    /// Brings its [endpoints](Self::endpoints) up to date from the notices at every linked ledger that answers.
    pub async fn search_everywhere(&self) {
        if let Access::Replicas(finder, _) = self.redialer().access() {
            finder.consult_all().await;
        }
    }

    /// For a replica of a linked ledger: leaves `notice` with each of this one's that answers.
    /// Tells whether any refused it within that time.
    pub fn announce(&self, notice: Notice, within: Duration) -> impl Future<Output = bool> + use<> {
        let (ledger, request) = (self.clone(), Request::Announce(Box::new(notice)));
        async move {
            let mut keepers = ledger.endpoints();
            if let Access::Replicas(finder, _) = ledger.redialer().access() {
                finder.survey();
                // A notice holds no secret, and two ledgers may each need the other's to be found.
                keepers.extend(finder.roster().borrow().rumoured().iter().map(Endpoint::from));
            }
            let dialer = ledger.redialer().dialer();
            let tell = async |at: Endpoint| dialer.open(&at).await.ok()?.call(&request).await;
            let answers = join_all(keepers.into_iter().map(|at| timeout(within, tell(at)))).await;
            answers.iter().any(|it| matches!(it, Ok(Some(Response::Refused(_)))))
        }
    }
}
