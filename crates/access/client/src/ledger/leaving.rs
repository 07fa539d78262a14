//! When to give up a connection to a gateway that still answers. Behind a load balancer, the next
//! connection may reach a better one.

use bytes::Bytes;
use futures::FutureExt;
use wire::stream::Response;
use wire::{Command, Receipt, Refusal, Span, decode};

use super::Ledger;
use crate::outbox::Place;
use crate::{Connection, Error, Result};

/// Asks a gateway once. It is left if it has lost the ledger and no other call waits.
pub(super) async fn read_or_leave(connection: &Connection, query: Bytes) -> Option<Response> {
    let response = *connection.call_encoded(query).await.ok()?;
    if matches!(response, Response::Refused(Refusal::Unavailable { .. }))
        && connection.activity().calls == 0
    {
        connection.close();
    }
    Some(response)
}

impl Ledger {
    /// Why a call was still reading when the time that it had `left` ran out. An order's time is so short
    /// that its gateway may only be slow, and is then left.
    pub(super) fn expired(&self, left: Span, opens_risk: bool) -> Error {
        let may_be_slow = opens_risk && self.uses_gateway() && !self.redialer().fails_to_dial();
        if may_be_slow {
            self.0.leaving.begin(|| self.clone().leave_if_too_slow());
        }
        match may_be_slow || left == Span(0) {
            true => Refusal::DeadlinePassed.into(),
            false => self.unreachable(None),
        }
    }

    async fn leave_if_too_slow(self) -> Result<()> {
        self.within_patience(self.connection().map(Ok)).await?;
        self.redialer().leave_if_slower_than(self.0.options.order_deadline.into());
        Ok(())
    }

    /// Whether `command` would have time to run, if it were sent now.
    pub(super) fn has_time(&self, command: &Command) -> bool {
        self.redialer().clock().now().is_none_or(|now| now <= command.deadline)
    }
}

/// Follows a gateway's answer to a command that was sent in time. One at which some commands still
/// run is only overloaded, and resending all the others would add to that.
pub(super) fn leave_if_nothing_runs(connection: &Connection, place: &Place, response: &Response) {
    let is_late = |receipt: &Receipt| receipt.outcome == Err(Refusal::DeadlinePassed);
    let is_late = match response {
        Response::Receipt(receipt) => is_late(receipt),
        Response::SignedAnswer(signed) => decode(&signed.body).is_ok_and(|it| is_late(&it)),
        _ => false,
    };
    if !is_late {
        place.note_run();
    } else if !place.has_another_run() {
        connection.close();
    }
}
