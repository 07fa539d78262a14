//! Where every ledger's replicas are: by the deployment file, then by what three of a ledger's
//! replicas say of it, and failing that by the notices that it has left with a linked ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use link::Signers;
use tokio::sync::watch;
use tokio::time::timeout;
use wire::stream::{Consistency, Request, Response};
use wire::{Deployment, KEYS, KeySet, LedgerId, Notice, QUORUM, Query, ReplicaInfo, View};
use wire::{check_replicas, mandated_holders};

use crate::Endpoint;
use crate::finder::Dialer;
use crate::roster::{Holder, Roster, named_by_three};
use crate::servers::ServerList;

const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
/// How many replicas of a linked ledger must agree on where its others are. One may be a liar.
const GUIDES_MIN: usize = 2;
/// Asks a replica who holds its ledger's seats.
pub(crate) const LIST_REPLICAS: Request =
    Request::Query { query: Query::Ledger, consistency: Consistency::Committed };

/// The keys that news of a ledger's replicas is checked from.
#[derive(Clone, Copy)]
pub struct KnownKeys {
    pub signers: Signers,
    pub operators: KeySet,
}

impl KnownKeys {
    /// The founding link keys, with the latest operators that `deployment` knows.
    pub fn founding(deployment: &Deployment, ledger: LedgerId) -> Self {
        let operators = deployment.latest_operators(ledger);
        Self { signers: Signers::founding(deployment, ledger), operators }
    }
}

/// Shared by the ledgers of one client.
pub(crate) struct Directory {
    deployment: Arc<Deployment>,
    /// By ledger.
    rosters: Vec<watch::Sender<Roster>>,
    servers: Vec<ServerList>,
}

impl Directory {
    pub fn new(deployment: Arc<Deployment>) -> Self {
        let listed = deployment.ledgers.iter().map(|it| Roster::new(it.replicas.clone()));
        // A rehearsal has the real ledger's name, and must not be shown its records.
        let in_file = |id| Some(deployment.servers_of(id)).filter(|_| !deployment.is_rehearsal());
        let servers = deployment.ledger_ids().map(|id| in_file(id).unwrap_or_default());
        let servers = servers.map(ServerList::new).collect();
        Self { rosters: listed.map(watch::Sender::new).collect(), servers, deployment }
    }

    pub fn server_list(&self, ledger: LedgerId) -> &ServerList {
        &self.servers[ledger.index()]
    }

    pub fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    pub fn roster(&self, ledger: LedgerId) -> &watch::Sender<Roster> {
        &self.rosters[ledger.index()]
    }

    pub fn holders(&self, ledger: LedgerId) -> Vec<ReplicaInfo> {
        self.roster(ledger).borrow().holders.clone()
    }

    /// Asks the replicas of one linked ledger where those of the `dialer`'s own are. Notices are
    /// checked from the `known` keys on, or else from the founding.
    pub async fn consult(&self, dialer: &Dialer, known: Option<KnownKeys>) -> Vec<ReplicaInfo> {
        let founders = |ledger| KnownKeys::founding(&self.deployment, ledger);
        let peer_of =
            |ledger| *dialer.host.random.pick(&Vec::from_iter(self.deployment.peers_of(ledger)));
        let (ledger, peer) = (dialer.ledger, peer_of(dialer.ledger));
        let own = self.read_notices(dialer, known.unwrap_or_else(|| founders(ledger)), peer);
        // That ledger's replicas may have moved too, which the next try will then know.
        let peers = self.read_notices(dialer, founders(peer), peer_of(peer));
        join(own, peers).await;
        self.holders(ledger)
    }

    /// The same with every linked ledger, for a caller that will not try again.
    pub async fn consult_all(&self, dialer: &Dialer) {
        let ask_peers = |ledger| {
            let known = KnownKeys::founding(&self.deployment, ledger);
            join_all(
                self.deployment
                    .peers_of(ledger)
                    .map(move |at| self.read_notices(dialer, known, at)),
            )
        };
        // Their replicas may have moved too.
        join_all(self.deployment.peers_of(dialer.ledger).map(ask_peers)).await;
        ask_peers(dialer.ledger).await;
    }

    /// Reads what the ledger of the `known` keys has left with the ledger `at`. Retired keys can sign
    /// anything, and only three replicas of that ledger can say that they are not retired.
    async fn read_notices(&self, dialer: &Dialer, known: KnownKeys, at: LedgerId) {
        let (peer, keepers) = (Dialer { ledger: at, ..dialer.clone() }, self.holders(at));
        let answered = self.read_boards(&peer, &keepers, known, true).await;
        if !(1..QUORUM).contains(&answered) {
            return;
        }
        // With no quorum left to ask, two that remain say where to look. Their word is not kept.
        let lists =
            Vec::from_iter(ask(&peer, &keepers, LIST_REPLICAS).await.filter_map(replicas_in));
        if let Some(listed) = said_by(GUIDES_MIN, &lists).filter(|listed| **listed != keepers) {
            self.read_boards(&peer, listed, known, false).await;
        }
    }

    /// Returns how many of the `keepers` answered. Unless they `are_known` to hold their seats, they
    /// may be impostors who vouch for retired keys.
    async fn read_boards(
        &self,
        peer: &Dialer,
        keepers: &[ReplicaInfo],
        KnownKeys { signers: known, operators }: KnownKeys,
        are_known: bool,
    ) -> usize {
        let boards = ask(peer, keepers, Request::Notices { ledger: known.ledger }).await;
        let boards = Vec::from_iter(boards.filter_map(|answer| match answer {
            Response::Notices(notices) => Some(notices),
            _ => None,
        }));
        let named =
            |keys| named_by_three(&Vec::from_iter(boards.iter().map(|it| signed(keys, it))));
        let (mut holders, mut is_proven) = (named(known), are_known);
        if holders.is_empty()
            && boards.iter().any(|board| !board.is_empty())
            && let Some(accepted) =
                accepted_signers(peer, keepers, known).await.filter(|it| *it != known)
        {
            // The keepers could make such keys up.
            (holders, is_proven) = (named(accepted), false);
        }
        if !is_proven && !holders.is_empty() {
            let own = Dialer { ledger: known.ledger, ..peer.clone() };
            let lists = ask(&own, &self.holders(known.ledger), LIST_REPLICAS).await;
            let lists = Vec::from_iter(lists.filter_map(replicas_in));
            // Retired operators can sign anything too, so they count only beside three known keepers.
            let mandated =
                if are_known { mandated(&own, &holders, known, operators).await } else { vec![] };
            holders = borne_out(holders, &lists, &mandated);
        }
        self.roster(known.ledger).send_if_modified(|roster| roster.seat(&holders));
        boards.len()
    }
}

/// The keys that three `keepers` now accept from the ledger of the `known` ones. After a repair, no
/// handover leads to them.
async fn accepted_signers(
    peer: &Dialer,
    keepers: &[ReplicaInfo],
    known: Signers,
) -> Option<Signers> {
    let accepted = ask(peer, keepers, LIST_REPLICAS).await.filter_map(|answer| {
        let Response::View { view: View::Ledger(view), .. } = answer else { return None };
        let link = view.links.iter().find(|link| link.peer == known.ledger)?;
        Some(Signers { epoch: link.peer_epoch, keys: link.peer_keys, ..known })
    });
    said_by(QUORUM, &Vec::from_iter(accepted)).copied()
}

/// The holders that the ledger's `operators` have signed for, by the proofs that the `named` keep.
async fn mandated(own: &Dialer, named: &[Holder], of: Signers, operators: KeySet) -> Vec<Holder> {
    let mut replicas = Vec::new();
    for (_, holder) in named {
        if !replicas.contains(holder) {
            replicas.push(holder.clone());
        }
    }
    let request = Request::Query { query: Query::Mandates, consistency: Consistency::Committed };
    let holders_in = move |answer| match answer {
        Response::View { view: View::Mandates(mandates), .. } => {
            mandated_holders(&mandates, (of.deployment, of.ledger), operators)
        }
        _ => vec![],
    };
    let holders = ask(own, &replicas, request).await.flat_map(holders_in);
    own.host.compute(|| holders.map(|(seat, holder)| (seat.index(), holder)).collect()).await
}

/// Those of `holders` that are `mandated` or named in one of their own ledger's `lists`, and that three
/// do not contradict.
fn borne_out(
    mut holders: Vec<Holder>,
    lists: &[Vec<ReplicaInfo>],
    mandated: &[Holder],
) -> Vec<Holder> {
    holders.retain(|named @ (seat, holder)| {
        let namers = lists.iter().filter(|listed| listed[*seat] == *holder).count();
        (namers > 0 || mandated.contains(named)) && lists.len() - namers < QUORUM
    });
    holders
}

fn said_by<T: PartialEq>(least: usize, answers: &[T]) -> Option<&T> {
    answers.iter().find(|answer| answers.iter().filter(|it| it == answer).count() >= least)
}

async fn ask(
    dialer: &Dialer,
    replicas: &[ReplicaInfo],
    request: Request,
) -> impl Iterator<Item = Response> + use<> {
    let ask = async |at: Endpoint| dialer.open(&at).await.ok()?.call(&request).await;
    let asked = replicas.iter().map(|replica| timeout(ANSWER_TIME_MAX, ask(replica.into())));
    join_all(asked).await.into_iter().flatten().flatten()
}

/// The holders in an answer to [`LIST_REPLICAS`], unless it is a refusal or misshapen.
pub(crate) fn replicas_in(answer: Response) -> Option<Vec<ReplicaInfo>> {
    let Response::View { view: View::Ledger(view), .. } = answer else { return None };
    check_replicas(&view.replicas).is_ok().then_some(view.replicas)
}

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

#[cfg(test)]
mod tests {
    use fixtures::{deployment, key};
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
    fn a_linked_ledgers_word_needs_that_of_one_of_the_ledgers_own_replicas() {
        let old = deployment(1).ledgers[0].replicas.clone();
        let mut new = old.clone();
        new[0].generation += 1;
        let is_taken = |namers, others| {
            let lists = [vec![new.clone(); namers], vec![old.clone(); others]].concat();
            !borne_out(vec![(0, new[0].clone())], &lists, &[]).is_empty()
        };
        assert_eq!([is_taken(0, 0), is_taken(1, 2), is_taken(2, 3)], [false, true, false]);
    }

    #[test]
    fn one_replica_of_the_linked_ledger_says_nothing_of_where_it_is() {
        assert_eq!(said_by(GUIDES_MIN, &["false", "true"]), None);
        assert_eq!(said_by(GUIDES_MIN, &["false", "true", "true"]), Some(&"true"));
    }

    #[test]
    fn two_replicas_of_the_linked_ledger_confirm_nothing() {
        let board = vec![(0, deployment(1).ledgers[0].replicas[0].clone())];
        let repeated = [board.clone(), board.clone()].concat();
        assert_eq!(named_by_three(&[board.clone(), repeated, vec![]]), []);
        assert!(named_by_three(&[board.clone(), board.clone(), board.clone()]).contains(&board[0]));
    }
}
