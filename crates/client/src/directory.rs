//! Where every ledger's replicas are: by the deployment file, then by what a ledger says of itself,
//! and failing that by the notices that it has left with a linked ledger.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use link::Signers;
use tokio::sync::watch;
use wire::stream::{Request, Response};
use wire::{Deployment, KEYS, LedgerId, Notice, QUORUM, ReplicaInfo, check_replicas};

use crate::Endpoint;
use crate::finder::Dialer;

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

    /// As among replicas, a seat never goes back to an earlier holder.
    pub fn learn(&self, ledger: LedgerId, replicas: &[ReplicaInfo]) {
        if check_replicas(replicas).is_err() {
            return;
        }
        self.rosters[ledger.index()].send_if_modified(|roster| {
            let seats = roster.iter_mut().zip(replicas);
            let passed = seats.filter(|(known, listed)| known.generation < listed.generation);
            passed.map(|(known, listed)| known.clone_from(listed)).count() > 0
        });
    }

    /// Asks the replicas of one linked ledger where those of the `dialer`'s own are.
    pub async fn consult(&self, dialer: &Dialer) {
        let (ledger, peers) =
            (dialer.ledger, Vec::from_iter(self.deployment.peers_of(dialer.ledger)));
        let peer = Dialer { ledger: *dialer.host.random.pick(&peers), ..dialer.clone() };
        let ask = async |at: Endpoint| {
            peer.open(&at).await.ok()?.call(&Request::Notices { ledger }).await
        };
        let mut answers: FuturesUnordered<_> =
            self.endpoints(peer.ledger).into_iter().map(ask).collect();
        while let Some(answer) = answers.next().await {
            if let Some(Response::Notices(notices)) = answer
                && let Some(replicas) =
                    agreed(Signers::founding(&self.deployment, ledger), &notices)
            {
                self.learn(ledger, replicas);
            }
        }
    }
}

/// The replicas that three keys of one epoch have all named.
fn agreed(founders: Signers, notices: &[Notice]) -> Option<&[ReplicaInfo]> {
    let checked =
        notices.iter().take(KEYS).filter_map(|it| Some((founders.check_notice(it).ok()?, it)));
    let checked: Vec<_> = checked.collect();
    let has_quorum = |&&(epoch, notice): &&(u32, &Notice)| {
        let same =
            |it: &&(u32, &Notice)| it.0 == epoch && it.1.body.replicas == notice.body.replicas;
        let signers: BTreeSet<_> =
            checked.iter().filter(same).map(|it| it.1.signer.replica).collect();
        signers.len() >= QUORUM
    };
    checked.iter().find(has_quorum).map(|(_, notice)| notice.body.replicas.as_slice())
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
            |third| agreed(founders, &[(home, 0), (home, 1), third].map(notice)).is_some();
        assert!(convince((home, 4)));
        assert!(!convince((home, 1)), "the same key twice");
        assert!(!convince((LedgerId::VENUE, 4)), "a key of the ledger that was asked");
    }
}
