//! Which replicas' signatures a gateway's client believes.
//!
//! A replaced machine keeps its key, and an old deployment file lacks its successor. So a replica is
//! believed only while three of the ledger's have lately named it, in answer to this client's nonce.
//! The operators' signed replacements show who those three may be.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use wire::stream::{Request, Response};
use wire::*;

use super::Ledger;
use crate::clock::Called;
use crate::roster::{Holder, named_by_three};
use crate::{Error, Result};

/// How long three replicas' word is used. A replica that is replaced may be believed for this long.
const CONFIRMATION_KEPT: Span = Span::seconds(300);
/// A call at this age has it renewed in the background, so that a busy client never waits for it.
const RENEWAL_AGE: Span = Span::seconds(240);
/// A gateway gives up after as long, and a command's receipt can be looked up for a little longer.
const INQUIRY_TIME_MAX: Duration = Duration::from_secs(10);
/// Receipts arrive nearly in the order of their blocks, so few roots are in use at once.
const ROOTS_KEPT: usize = 8;

/// Shared by all of a client's handles on one ledger.
pub(crate) struct Signers {
    operators: KeySet,
    known: Mutex<Known>,
    /// Held during an inquiry. It has the last one's failure.
    turn: Arc<tokio::sync::Mutex<Option<Error>>>,
    /// The latest roots of receipts, each with the replica whose signature on it was good.
    roots: Mutex<VecDeque<(Hash, Key)>>,
}

struct Known {
    /// By seat, the latest holder that three replicas have named, or else the file's.
    holders: Vec<ReplicaInfo>,
    /// The identities that the last good inquiry confirmed, and when it began.
    confirmed: Option<(Vec<Key>, Called)>,
    inquiries_begun: u64,
}

impl Signers {
    pub fn new(deployment: &Deployment, ledger: LedgerId) -> Self {
        let holders = deployment.ledgers[ledger.index()].replicas.clone();
        Self {
            operators: deployment.latest_operators(ledger),
            known: Known { holders, confirmed: None, inquiries_begun: 0 }.into(),
            turn: Arc::default(),
            roots: Mutex::default(),
        }
    }

    /// Whether the replica that `answer` names has signed `root`. That is checked once for a block.
    pub fn has_signed_results(&self, answer: &SignedAnswer, origin: Origin, root: Hash) -> bool {
        let signed = (root, answer.replica);
        if self.roots.lock().contains(&signed) {
            return true;
        }
        let is_good = answer.signs_results(origin, root);
        if is_good {
            let mut roots = self.roots.lock();
            roots.truncate(ROOTS_KEPT - 1);
            roots.push_front(signed);
        }
        is_good
    }
}

impl Ledger {
    /// Begins an inquiry if one will soon be needed, so that it runs beside the caller's own call.
    pub(super) fn prepare_signers(&self, signers: &Arc<Signers>) {
        if self.confirmed(signers, RENEWAL_AGE, |_| Some(())).is_none()
            && let Ok(mut turn) = signers.turn.clone().try_lock_owned()
        {
            let (ledger, signers) = (self.clone(), signers.clone());
            tokio::spawn(async move { *turn = ledger.inquire(&signers).await.err() });
        }
    }

    /// Fails unless `replica` is one of this ledger's now.
    pub(super) async fn require_in_service(&self, signers: &Signers, replica: Key) -> Result<()> {
        let is_listed = |identities: &[Key]| identities.contains(&replica).then_some(());
        let cause = || format!("it is signed by {replica}, which is not one of its replicas now");
        self.with_signers(signers, is_listed).await?.ok_or_else(|| self.unproven(cause()))
    }

    /// The identities whose signatures count.
    pub(super) async fn believed_identities(&self) -> Result<Vec<Key>> {
        let Some(signers) = &self.0.signers else { return Ok(self.identities().into()) };
        Ok(self.with_signers(signers, |it| Some(it.to_vec())).await?.unwrap_or_default())
    }

    /// What `find` makes of the confirmed identities. If it finds nothing, they are confirmed afresh.
    async fn with_signers<T>(
        &self,
        signers: &Signers,
        find: impl Fn(&[Key]) -> Option<T>,
    ) -> Result<Option<T>> {
        let look = || self.confirmed(signers, CONFIRMATION_KEPT, &find);
        if let found @ Some(_) = look() {
            return Ok(found);
        }
        let begun = signers.known.lock().inquiries_begun;
        let mut failure = signers.turn.lock().await;
        // Callers who wait together share the first inquiry that begins after they came.
        if look().is_none() && signers.known.lock().inquiries_begun == begun {
            *failure = Box::pin(self.inquire(signers)).await.err();
        }
        match (look(), &*failure) {
            (None, Some(error)) => Err(error.clone()),
            (found, _) => Ok(found),
        }
    }

    fn confirmed<T>(
        &self,
        signers: &Signers,
        age_max: Span,
        find: impl Fn(&[Key]) -> Option<T>,
    ) -> Option<T> {
        let known = signers.known.lock();
        find(&known.confirmed.as_ref().filter(|(_, at)| at.age(self.host()) < age_max)?.0)
    }

    async fn inquire(&self, signers: &Signers) -> Result<()> {
        signers.known.lock().inquiries_begun += 1;
        let (began, challenge) = (Called::now(self.host()), self.new_challenge());
        let request = Request::Replicas { challenge };
        let answer = timeout(INQUIRY_TIME_MAX, self.ask_for_signature(&request)).await;
        let Response::Replicas(evidence) = answer.map_err(|_| self.unreachable(None))?? else {
            return Err(Error::Protocol { expected: "its replicas" });
        };
        let holders = signers.known.lock().holders.clone();
        let question = Question::of_replicas(Encoding::Borsh, challenge);
        let named = in_service(self.origin(), signers.operators, holders, &question, &evidence);
        if named.is_empty() {
            return Err(self.unproven(
                "no three replicas in the deployment file, or their successors, confirm who is in \
                 service; use a file that `tidewater operator refresh` has brought up to date",
            ));
        }
        let known = &mut *signers.known.lock();
        let identities = named.iter().map(|(_, it)| it.identity).collect();
        named.into_iter().for_each(|(seat, holder)| known.holders[seat] = holder);
        known.confirmed = Some((identities, began));
        Ok(())
    }
}

/// The holders that three voters name, and that have no known successor. The voters are the `holders`,
/// or whoever the `operators` have put in their seats.
fn in_service(
    origin: Origin,
    operators: KeySet,
    mut holders: Vec<ReplicaInfo>,
    question: &Question,
    evidence: &ReplicaEvidence,
) -> Vec<Holder> {
    for (seat, successor) in mandated_holders(&evidence.mandates, origin, operators) {
        let holder = holders.get_mut(seat.index());
        if let Some(holder) = holder.filter(|it| it.generation < successor.generation) {
            *holder = successor;
        }
    }
    let list_of = |voter: Key| {
        let answer = evidence.answers.iter().find(|it| it.replica == voter)?;
        let body = question.is_answered_by(origin, answer).then_some(&answer.body)?;
        let Ok(Response::View { view: View::Ledger(view), .. }) = Response::read(body) else {
            return None;
        };
        Some(Vec::from_iter(view.replicas.into_iter().take(holders.len()).enumerate()))
    };
    // A key that has moved to another seat still has one vote.
    let voters = BTreeSet::from_iter(holders.iter().map(|it| it.identity));
    let mut named = named_by_three(&Vec::from_iter(voters.into_iter().filter_map(list_of)));
    named.retain(|(seat, holder)| holder.generation >= holders[*seat].generation);
    named.sort_by_key(|(seat, _)| *seat);
    named.dedup();
    named
}

#[cfg(test)]
mod tests;
