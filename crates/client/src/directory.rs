//! Where every ledger's replicas are: by the deployment file, then by what a ledger says of itself,
//! and failing that by the notices that it has left with a linked ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use link::Signers;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::{Deployment, KEYS, LedgerId, Notice, QUORUM, ReplicaInfo, check_replicas};

use crate::Endpoint;
use crate::finder::Dialer;

const CONSULT_TIME_MAX: Duration = Duration::from_secs(2);

/// Shared by the ledgers of one client.
pub(crate) struct Directory {
    deployment: Arc<Deployment>,
    /// By ledger.
    rosters: Vec<watch::Sender<Vec<ReplicaInfo>>>,
}

impl Directory {
    pub fn new(deployment: Arc<Deployment>) -> Self {
        let rosters = deployment.ledgers.iter().map(|it| watch::Sender::new(it.replicas.clone()));
        Self { rosters: rosters.collect(), deployment }
    }

    pub fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    pub fn watch(&self, ledger: LedgerId) -> watch::Receiver<Vec<ReplicaInfo>> {
        self.rosters[ledger.index()].subscribe()
    }

    pub fn endpoints(&self, ledger: LedgerId) -> Vec<Endpoint> {
        self.rosters[ledger.index()].borrow().iter().map(Endpoint::from).collect()
    }

    /// Takes in what `ledger` says of itself.
    pub fn learn(&self, ledger: LedgerId, replicas: &[ReplicaInfo]) {
        if check_replicas(replicas).is_ok() {
            self.seat(ledger, replicas.iter().enumerate().collect());
        }
    }

    /// As among replicas, a seat never goes back to an earlier holder.
    fn seat(&self, ledger: LedgerId, holders: Vec<(usize, &ReplicaInfo)>) {
        for (seat, holder) in holders {
            self.rosters[ledger.index()].send_if_modified(|roster| {
                let is_later = roster[seat].generation < holder.generation;
                if is_later {
                    roster[seat] = holder.clone();
                }
                is_later
            });
        }
    }

    /// Asks the replicas of one linked ledger where those of the `dialer`'s own are.
    pub async fn consult(&self, dialer: &Dialer) -> Vec<ReplicaInfo> {
        let _ = timeout(CONSULT_TIME_MAX, self.read_notices(dialer)).await;
        self.rosters[dialer.ledger.index()].borrow().clone()
    }

    async fn read_notices(&self, dialer: &Dialer) {
        let (ledger, peers) =
            (dialer.ledger, Vec::from_iter(self.deployment.peers_of(dialer.ledger)));
        let peer = Dialer { ledger: *dialer.host.random.pick(&peers), ..dialer.clone() };
        let ask = async |at: Endpoint| {
            peer.open(&at).await.ok()?.call(&Request::Notices { ledger }).await
        };
        let mut answers: FuturesUnordered<_> =
            self.endpoints(peer.ledger).into_iter().map(ask).collect();
        while let Some(answer) = answers.next().await {
            if let Some(Response::Notices(notices)) = answer {
                self.seat(ledger, agreed(Signers::founding(&self.deployment, ledger), &notices));
            }
        }
    }
}

/// Each seat, with any holder that three keys of one epoch have named for it.
fn agreed(founders: Signers, notices: &[Notice]) -> Vec<(usize, &ReplicaInfo)> {
    let mut named = vec![];
    for notice in notices.iter().take(KEYS) {
        let Ok(epoch) = founders.check_notice(notice) else { continue };
        let holders = notice.body.replicas.iter().enumerate();
        named.extend(holders.map(|holder| ((epoch, holder), notice.signer.replica)));
    }
    let signers =
        |claim| BTreeSet::from_iter(named.iter().filter(|it| it.0 == claim).map(|it| it.1));
    named
        .iter()
        .filter(|it| signers(it.0).len() >= QUORUM)
        .map(|((_, holder), _)| *holder)
        .collect()
}

#[cfg(test)]
mod tests {
    use ledger::testing::{deployment, key};
    use wire::{Attestation, NoticeBody, ReplicaId};

    use super::*;

    #[test]
    fn only_three_of_a_ledgers_own_keys_can_say_where_it_is() {
        let (deployment, home) = (deployment(1), LedgerId(1));
        let replicas = deployment.ledgers[0].replicas.clone();
        let body =
            NoticeBody { deployment: deployment.id, ledger: home, replicas, handovers: vec![] };
        let notice = |(keys_of, seat): (LedgerId, u8)| {
            let signature = key("link", keys_of, seat.into()).sign(&body.signing_bytes());
            Notice {
                body: body.clone(),
                signer: Attestation { replica: ReplicaId(seat), signature },
            }
        };
        let founders = Signers::founding(&deployment, home);
        let convince =
            |third| !agreed(founders, &[(home, 0), (home, 1), third].map(notice)).is_empty();
        assert!(convince((home, 4)));
        assert!(!convince((home, 1)), "the same key twice");
        assert!(!convince((LedgerId::VENUE, 4)), "a key of the ledger that was asked");
    }
}
