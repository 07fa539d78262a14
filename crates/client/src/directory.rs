//! Where every ledger's replicas are: by the deployment file, then by what a ledger says of itself,
//! and failing that by the notices that it has left with a linked ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use link::Signers;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::stream::{Consistency, Request, Response};
use wire::{Deployment, KEYS, LedgerId, Notice, QUORUM, Query, ReplicaInfo, View, check_replicas};

use crate::Endpoint;
use crate::finder::Dialer;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

/// Shared by the ledgers of one client.
pub(crate) struct Directory {
    deployment: Arc<Deployment>,
    /// By ledger.
    rosters: Vec<watch::Sender<Vec<ReplicaInfo>>>,
    /// The same by the file and by notices alone, while three of them answer. Only these are asked
    /// for another ledger's notices, or one replica could name accomplices and pass for a quorum.
    vouched: Mutex<Vec<Vec<ReplicaInfo>>>,
}

impl Directory {
    pub fn new(deployment: Arc<Deployment>) -> Self {
        let listed = Vec::from_iter(deployment.ledgers.iter().map(|it| it.replicas.clone()));
        let rosters = listed.iter().cloned().map(watch::Sender::new).collect();
        Self { rosters, vouched: Mutex::new(listed), deployment }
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

    /// Takes in what one replica of `ledger` says of it.
    pub fn learn(&self, ledger: LedgerId, replicas: &[ReplicaInfo]) {
        self.rosters[ledger.index()].send_if_modified(|roster| seat(roster, &listed(replicas)));
    }

    /// Asks the replicas of one linked ledger where those of the `dialer`'s own are. Notices are
    /// checked from the `known` keys on, or else from the founding.
    pub async fn consult(&self, dialer: &Dialer, known: Option<Signers>) -> Vec<ReplicaInfo> {
        let founders = |ledger| Signers::founding(&self.deployment, ledger);
        let peer_of =
            |ledger| *dialer.host.random.pick(&Vec::from_iter(self.deployment.peers_of(ledger)));
        let (ledger, peer) = (dialer.ledger, peer_of(dialer.ledger));
        let own = self.read_notices(dialer, known.unwrap_or_else(|| founders(ledger)), peer);
        // That ledger's replicas may have moved too, which the next try will then know.
        let peers = self.read_notices(dialer, founders(peer), peer_of(peer));
        join(own, peers).await;
        self.rosters[ledger.index()].borrow().clone()
    }

    /// Reads what the ledger of the `known` keys has left with the ledger `at`.
    async fn read_notices(&self, dialer: &Dialer, known: Signers, at: LedgerId) {
        let (ledger, peer) = (known.ledger, Dialer { ledger: at, ..dialer.clone() });
        let boards = self.ask_keepers(&peer, Request::Notices { ledger }).await;
        let boards = Vec::from_iter(boards.filter_map(|answer| match answer {
            Response::Notices(notices) => Some(signed(known, &notices)),
            _ => None,
        }));
        let holders = confirmed(&boards);
        seat(&mut self.vouched.lock()[ledger.index()], &holders);
        self.rosters[ledger.index()].send_if_modified(|roster| seat(roster, &holders));
        if (1..QUORUM).contains(&boards.len()) {
            self.follow_survivors(&peer).await;
        }
    }

    /// With no quorum left to ask, takes the word of those that remain on who their peers are.
    async fn follow_survivors(&self, peer: &Dialer) {
        let request = Request::Query { query: Query::Ledger, consistency: Consistency::Committed };
        for answer in self.ask_keepers(peer, request).await {
            if let Response::View { view: View::Ledger(view), .. } = answer {
                seat(&mut self.vouched.lock()[peer.ledger.index()], &listed(&view.replicas));
            }
        }
    }

    async fn ask_keepers(&self, peer: &Dialer, request: Request) -> impl Iterator<Item = Response> {
        let keepers = self.vouched.lock()[peer.ledger.index()].clone();
        let ask = async |at: Endpoint| peer.open(&at).await.ok()?.call(&request).await;
        let asked = keepers.iter().map(|keeper| timeout(ANSWER_TIME_MAX, ask(keeper.into())));
        join_all(asked).await.into_iter().flatten().flatten()
    }
}

/// The holders in one replica's account of its ledger, unless that is misshapen.
fn listed(replicas: &[ReplicaInfo]) -> Vec<Holder> {
    check_replicas(replicas).map_or(vec![], |()| replicas.iter().cloned().enumerate().collect())
}

/// Tells whether any of `holders` was news. As among replicas, a seat never goes back.
fn seat(roster: &mut [ReplicaInfo], holders: &[Holder]) -> bool {
    let mut is_news = false;
    for (seat, holder) in holders {
        if roster[*seat].generation < holder.generation {
            (roster[*seat], is_news) = (holder.clone(), true);
        }
    }
    is_news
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
