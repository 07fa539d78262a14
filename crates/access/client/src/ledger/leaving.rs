//! When to give up a connection to a gateway that still answers. Behind a load balancer, the next
//! connection may reach a better one.

use bytes::Bytes;
use wire::stream::Response;
use wire::{Command, Receipt, Refusal, decode};

use super::Ledger;
use crate::Connection;
use crate::outbox::Place;

/// Asks a gateway once. It is left if it has lost the ledger and no other call waits.
pub(super) async fn read_or_leave(connection: &Connection, query: Bytes) -> Option<Response> {
    let response = connection.call_encoded(query).await.ok()?;
    if matches!(response, Response::Refused(Refusal::Unavailable { .. }))
        && connection.activity().calls == 0
    {
        connection.close();
    }
    Some(response)
}

impl Ledger {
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
