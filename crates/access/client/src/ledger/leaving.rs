//! When to give up a connection to a gateway that still answers. Behind a load balancer, the next
//! connection may reach a better one.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::timeout;
use wire::stream::Response;
use wire::{Command, Receipt, Refusal};

use super::Ledger;
use crate::Connection;
use crate::outbox::Place;

/// A gateway must show life once a read has waited this long, so that time is left for another.
const READ_WAIT_MAX: Duration = Duration::from_secs(5);

/// Asks a gateway once. It is left if it stalls, or if it has lost the ledger and no other call waits.
pub(super) async fn read_or_leave(connection: &Connection, query: Bytes) -> Option<Response> {
    let mut answer = connection.call_encoded(query);
    let response = match timeout(READ_WAIT_MAX, &mut answer).await {
        Ok(response) => response.ok()?,
        Err(_) => {
            connection.probe(connection);
            answer.await.ok()?
        }
    };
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
    match response {
        Response::Receipt(Receipt { outcome: Err(Refusal::DeadlinePassed), .. }) => {
            if !place.has_another_run() {
                connection.close();
            }
        }
        _ => place.note_run(),
    }
}
