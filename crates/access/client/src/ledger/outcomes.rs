//! Asking a replica what became of a command that has no signed receipt.
//!
//! A gateway that passed a command on and called it refused would have its client sign another, and
//! both would run. So a refusal that reached no block counts only once a replica has signed for it.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::SemaphorePermit;
use tokio::time::{sleep, timeout};
use wire::stream::{Request, Response};
use wire::*;

use super::Ledger;
use super::time::CONFIRMATION_TIME_MAX;
use crate::backoff::Backoff;
use crate::redial::Access;
use crate::{Error, Result};

/// Whether no leader would take these bytes, which is plain without asking one.
pub(super) fn is_inadmissible(signed: &Signed) -> bool {
    let action = &signed.command.action;
    action.check_size().is_err() || action.check_recipients().is_err()
}

/// How many refusals are being confirmed at once. In overload they come faster than replicas can sign
/// outcomes, and the questions would otherwise pile up in the connection, ahead of later commands.
pub(super) const INQUIRIES_MAX: usize = 1_024;
/// How long after its deadline a shed order is asked about. The venue knows for twice as long.
pub(super) const FATE_TIME_MAX: Duration = Duration::from_secs(10);

/// What a replica has signed about an order that was shed.
pub(super) enum Fate {
    NeverRuns,
    /// A copy of it reached a block after all, or the ledger has forgotten whether one did.
    Decided(Receipt),
}

impl Ledger {
    /// A turn at confirming a refusal, unless too many others wait for one.
    pub(super) async fn inquiry(&self) -> Option<SemaphorePermit<'_>> {
        timeout(CONFIRMATION_TIME_MAX, self.0.inquiries.acquire()).await.ok()?.ok()
    }

    /// A command's receipt under a replica's signature, by way of any gateway. It is `None` if the
    /// command may still run, or no replica says.
    pub(super) async fn signed_receipt(&self, command: &Command) -> Option<Receipt> {
        let (replicas, id) = (self.believed_identities().await.ok()?, command.id());
        let signed = self.signed_outcome(id, &replicas).await.ok()?;
        signed.verified_receipt(&(command.deployment, self.id(), id), &replicas)
    }

    /// What became of a command that was shed, although a copy of it may be elsewhere. With its `key`,
    /// an order is barred. Failing that, it can no longer run once its deadline has passed.
    pub(super) async fn fate_of_shed(
        &self,
        order: &Command,
        key: Option<&SecretKey>,
    ) -> Option<Fate> {
        let may_be_listed = self.may_be_listed(order).await;
        if let Some(key) = key.filter(|_| may_be_listed) {
            self.bar(order, key).await;
        }
        let is_listed = async || may_be_listed && self.is_listed(order).await;
        if is_listed().await {
            return Some(Fate::NeverRuns);
        }
        let left = order.deadline.since(self.now().await.ok()?).into();
        sleep(self.patience().min(left)).await;
        let asking = async {
            let mut backoff = Backoff::default();
            while !is_listed().await {
                let turn = self.0.inquiries.try_acquire();
                match if turn.is_ok() { self.signed_receipt(order).await } else { None } {
                    Some(Receipt { outcome: Err(Refusal::DeadlinePassed), .. }) => break,
                    Some(receipt) => return Fate::Decided(receipt),
                    None => drop(turn),
                }
                self.pause(&mut backoff).await;
            }
            Fate::NeverRuns
        };
        timeout(self.patience().min(FATE_TIME_MAX), asking).await.ok()
    }

    /// The same for a shed order that an earlier leader may have logged, if its deadline is near. A
    /// change of leader in overload leaves thousands of these, whose resends would swamp the new one.
    /// A gateway does this for its clients.
    pub(super) async fn await_earlier_copies(
        &self,
        command: &Command,
        key: Option<&SecretKey>,
    ) -> Option<Fate> {
        let left = command.deadline.since(self.redialer().clock().now()?);
        let is_near = left <= self.0.options.order_deadline;
        (command.action.opens_risk() && is_near && !self.uses_gateway()).then_some(())?;
        self.fate_of_shed(command, key).await
    }

    /// What became of a command, signed by one of `replicas` if any of them still serves. The
    /// signature is not checked.
    pub async fn signed_outcome(
        &self,
        command: CommandId,
        replicas: &[Key],
    ) -> Result<SignedOutcome> {
        let request = Request::Outcome { command, replicas: replicas.to_vec() };
        let Response::Outcome(signed) = self.ask(&request).await? else {
            return Err(Error::Protocol { expected: "a signed outcome" });
        };
        if replicas.contains(&signed.replica) {
            return Ok(signed);
        }
        match self.ask_listed(&request, replicas).await {
            Some(Response::Outcome(by_listed)) => Ok(by_listed),
            _ => Ok(signed),
        }
    }

    /// The first answer from one of `replicas`, for a caller whose deployment file is from before the
    /// usual replica took its seat.
    pub(super) async fn ask_listed(&self, request: &Request, replicas: &[Key]) -> Option<Response> {
        let Access::Replicas(finder, _) = self.redialer().access() else { return None };
        let identities = self.identities();
        let seats = (0..KEYS).filter(|seat| replicas.contains(&identities[*seat]));
        let mut answers: FuturesUnordered<_> =
            seats.filter_map(|seat| Some(finder.connection(seat)?.call(request))).collect();
        let first = async {
            loop {
                match answers.next().await? {
                    None | Some(Response::Refused(_)) => {}
                    answer => return answer,
                }
            }
        };
        timeout(CONFIRMATION_TIME_MAX, first).await.ok()?
    }
}
