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
use wire::stream::{Consistency, Request, Response};
use wire::{Deployment, KEYS, LedgerId, Notice, QUORUM, Query, ReplicaInfo, View, check_replicas};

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
            self.seat(ledger, replicas.iter().cloned().enumerate().collect());
        }
    }

    /// As among replicas, a seat never goes back to an earlier holder.
    fn seat(&self, ledger: LedgerId, holders: Vec<Holder>) {
        for (seat, holder) in holders {
            self.rosters[ledger.index()].send_if_modified(|roster| {
                let is_later = roster[seat].generation < holder.generation;
                if is_later {
                    roster[seat] = holder;
                }
                is_later
            });
        }
    }

    /// Asks the replicas of one linked ledger where those of the `dialer`'s own are. Notices are
    /// checked from the `known` keys on, or else from the founding.
    pub async fn consult(&self, dialer: &Dialer, known: Option<Signers>) -> Vec<ReplicaInfo> {
        let known = known.unwrap_or_else(|| Signers::founding(&self.deployment, dialer.ledger));
        let _ = timeout(CONSULT_TIME_MAX, self.read_notices(dialer, known)).await;
        self.rosters[dialer.ledger.index()].borrow().clone()
    }

    /// Learns where a ledger's replicas are from the first of them to answer.
    async fn refresh(&self, dialer: &Dialer) {
        let request = Request::Query { query: Query::Ledger, consistency: Consistency::Committed };
        let ask = async |at: Endpoint| dialer.open(&at).await.ok()?.call(&request).await;
        let mut answers: FuturesUnordered<_> =
            self.endpoints(dialer.ledger).into_iter().map(ask).collect();
        while let Some(answer) = answers.next().await {
            if let Some(Response::View { view: View::Ledger(view), .. }) = answer {
                return self.learn(dialer.ledger, &view.replicas);
            }
        }
    }

    async fn read_notices(&self, dialer: &Dialer, known: Signers) {
        let (ledger, peers) =
            (dialer.ledger, Vec::from_iter(self.deployment.peers_of(dialer.ledger)));
        let peer = Dialer { ledger: *dialer.host.random.pick(&peers), ..dialer.clone() };
        let ask = async |at: Endpoint| {
            peer.open(&at).await.ok()?.call(&Request::Notices { ledger }).await
        };
        self.refresh(&peer).await;
        let mut answers: FuturesUnordered<_> =
            self.endpoints(peer.ledger).into_iter().map(ask).collect();
        let mut boards = vec![];
        while let Some(answer) = answers.next().await {
            if let Some(Response::Notices(notices)) = answer {
                boards.push(signed(known, &notices));
                self.seat(ledger, confirmed(&boards));
            }
        }
    }
}

/// A seat, and who holds it.
type Holder = (usize, ReplicaInfo);

/// The holders that three keys of one epoch have named.
fn signed(known: Signers, notices: &[Notice]) -> Vec<Holder> {
    let mut named = vec![];
    for notice in notices.iter().take(KEYS) {
        let Ok(epoch) = known.check_notice(notice) else { continue };
        let holders = notice.body.replicas.iter().enumerate();
        named.extend(holders.map(|holder| ((epoch, holder), notice.signer.replica)));
    }
    let signers =
        |claim| BTreeSet::from_iter(named.iter().filter(|it| it.0 == claim).map(|it| it.1));
    let agreed = named.iter().filter(|it| signers(it.0).len() >= QUORUM);
    agreed.map(|((_, (seat, holder)), _)| (*seat, (*holder).clone())).collect()
}

/// The holders that are on three replicas' boards. Retired keys can sign anything, and only the
/// linked ledger's quorum can say that they are not retired.
fn confirmed(boards: &[Vec<Holder>]) -> Vec<Holder> {
    let witnesses = |holder: &Holder| boards.iter().filter(|board| board.contains(holder)).count();
    boards.iter().flatten().filter(|holder| witnesses(holder) >= QUORUM).cloned().collect()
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
            |third| !signed(founders, &[(home, 0), (home, 1), third].map(notice)).is_empty();
        assert!(convince((home, 4)));
        assert!(!convince((home, 1)), "the same key twice");
        assert!(!convince((LedgerId::VENUE, 4)), "a key of the ledger that was asked");
    }

    #[test]
    fn two_replicas_of_the_linked_ledger_confirm_nothing() {
        let board = vec![(0, deployment(1).ledgers[0].replicas[0].clone())];
        let repeated = [board.clone(), board.clone()].concat();
        assert_eq!(confirmed(&[board.clone(), repeated, vec![]]), []);
        assert!(confirmed(&[board.clone(), board.clone(), board.clone()]).contains(&board[0]));
    }
}
