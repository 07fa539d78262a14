//! The calls of one connection to an observer or a feed server, which takes them one at a time.

use std::io;
use std::sync::Arc;

use host::Host;
use host::frame::FrameReader;
use tokio::time::timeout;
use wire::stream::{Call, Request, Response};
use wire::{BlockInfo, LedgerId, Origin, Refusal, ReplicaId, ReplicaStatus, Role, Stamp};

use super::Accepted;
use crate::connection::{Connection, Reply};
use crate::limits::{GREETING_TIME_MAX, IDLE_TIME_MAX};

pub trait Handler {
    fn origin(&self) -> Origin;

    /// The ledger's clock, as near as it is known.
    fn likely_stamp(&self) -> Stamp;

    /// Answers any call but `Hello`, which took this many `bytes`. The next waits meanwhile.
    fn handle(
        &mut self,
        reply: Reply,
        request: Request,
        bytes: usize,
    ) -> impl Future<Output = ()> + Send;
}

/// The status of the server with this `number` in its list. It has no seat, and knows no leader.
pub fn seatless_status(
    ledger: LedgerId,
    number: usize,
    role: Role,
    executed: BlockInfo,
) -> ReplicaStatus {
    ReplicaStatus {
        ledger,
        replica: ReplicaId(number as u8),
        role,
        term: executed.term,
        leader: None,
        executed,
        waiting_for: vec![],
        lacks_link_key: false,
        lost_data: false,
        damaged_files: vec![],
    }
}

impl Accepted {
    /// Serves the connection until it ends.
    pub async fn hand_calls_to(self, handler: impl Handler) {
        let (host, connection) = (self.host().clone(), self.connection.clone());
        self.serve(|frames| read(host, connection, handler, frames)).await;
    }
}

async fn read(
    host: Host,
    connection: Arc<Connection>,
    mut handler: impl Handler,
    mut frames: FrameReader,
) -> io::Result<()> {
    let Some(first) = timeout(GREETING_TIME_MAX, frames.next()).await?? else { return Ok(()) };
    let Some((reply, request)) = decode(&connection, &first) else { return Ok(()) };
    let welcome = greet(&handler, &request);
    let is_welcome = welcome.is_ok();
    reply.answer(welcome);
    while is_welcome && let Some(frame) = timeout(IDLE_TIME_MAX, frames.next()).await?? {
        connection.outbox.room().await;
        connection.junk.restored().await;
        let began = host.clock.boot_micros();
        match decode(&connection, &frame).inspect(|(_, it)| connection.note_call(it, began)) {
            Some((reply, hello @ Request::Hello { .. })) => reply.answer(greet(&handler, &hello)),
            Some((reply, request)) => handler.handle(reply, request, frame.len()).await,
            None => connection.charge_waste(host.clock.boot_micros() - began),
        }
        tokio::task::coop::consume_budget().await;
    }
    Ok(())
}

fn decode(connection: &Arc<Connection>, frame: &[u8]) -> Option<(Reply, Request)> {
    let reply = Reply { connection: connection.clone(), call: Call::id_in(frame), signed_as: None };
    let Call { request, .. } = wire::decode(frame).map_err(|it| reply.refuse(it)).ok()?;
    Some((reply, request))
}

fn greet(handler: &impl Handler, request: &Request) -> Result<Response, Refusal> {
    let (deployment, ledger) = handler.origin();
    if request.greeting(deployment)? != ledger {
        return Err(Refusal::WrongLedger);
    }
    Ok(Response::Welcome { leader: None, now: handler.likely_stamp() })
}
