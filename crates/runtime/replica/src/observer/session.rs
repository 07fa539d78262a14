//! One connection to an observer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use host::frame::FrameReader;
use tokio::time::timeout;
use wire::Refusal;
use wire::stream::{Call, Consistency, Request, Response};

use super::Observer;
use crate::connection::{Connection, Reply};
use crate::execute::Wanted;
use crate::limits::{GREETING_TIME_MAX, IDLE_TIME_MAX};
use crate::records::Archive;
use crate::serve::{Accepted, Calls, Exports, Reads, Reserved, Server, export, records};

pub struct Services {
    pub observer: Arc<Observer>,
    pub archive: Arc<Archive>,
    pub reads: Reads,
    pub exports: Arc<Exports>,
}

pub async fn run(accepted: Accepted, services: Arc<Services>) {
    let (connection, calls, reserved) =
        (accepted.connection.clone(), Calls::default(), Reserved::default());
    let session = Session { connection, services, calls, reserved };
    accepted.serve(|frames| session.read(frames)).await;
}

struct Session {
    connection: Arc<Connection>,
    services: Arc<Services>,
    calls: Calls,
    reserved: Reserved,
}

impl Session {
    async fn read(mut self, mut frames: FrameReader) -> io::Result<()> {
        let Some(first) = timeout(GREETING_TIME_MAX, frames.next()).await?? else { return Ok(()) };
        let Some((reply, request)) = self.decode(&first) else { return Ok(()) };
        let welcome = self.greet(&request);
        let is_welcome = welcome.is_ok();
        reply.answer(welcome);
        while is_welcome && let Some(frame) = timeout(IDLE_TIME_MAX, frames.next()).await?? {
            self.connection.outbox.room().await;
            self.connection.junk.restored().await;
            let began = self.services.observer.now();
            self.connection.heard_at.store(began, Relaxed);
            match self.decode(&frame) {
                Some((reply, request)) => self.handle(reply, request, frame.len()).await,
                None => self.connection.charge_waste(self.services.observer.now() - began),
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    fn decode(&self, frame: &[u8]) -> Option<(Reply, Request)> {
        let (connection, call) = (self.connection.clone(), Call::id_in(frame));
        let reply = Reply { connection, call, signed_as: None };
        let Call { request, .. } = wire::decode(frame).map_err(|it| reply.refuse(it)).ok()?;
        Some((reply, request))
    }

    fn greet(&self, request: &Request) -> Result<Response, Refusal> {
        let observer = &self.services.observer;
        if request.greeting(observer.config.deployment.id)? != observer.config.ledger {
            return Err(Refusal::WrongLedger);
        }
        Ok(Response::Welcome { leader: None, now: observer.likely_stamp() })
    }

    async fn handle(&mut self, reply: Reply, request: Request, bytes: usize) {
        let Services { observer, archive, reads, .. } = &*self.services.clone();
        let sender = || records::Sender::new(observer.clone(), archive.clone(), reply.clone());
        match request {
            Request::Hello { .. } => reply.answer(self.greet(&request)),
            Request::Status => reply.send(Response::Status(observer.describe())),
            Request::Query { query, consistency: how @ Consistency::Committed } => {
                reads.query(reply, query, how, self.calls.question(bytes).await);
            }
            Request::QueryAfter { query, block } => {
                reads.query_after(reply, query, block, self.calls.question(bytes).await);
            }
            Request::Records { after } => self.calls.stream(&reply, sender().records(after)),
            Request::Summaries { after, restored } => {
                self.calls.stream(&reply, sender().summaries(after, restored));
            }
            Request::Export { from } => self.export(reply, Wanted::Answers { from }),
            Request::State => self.export(reply, Wanted::State),
            Request::RestoredExport => self.export(reply, Wanted::Restored),
            Request::Unsubscribe => _ = self.calls.end_stream(reply.call),
            _ => reply.refuse(Refusal::invalid("an observer does not answer that; ask a replica")),
        }
    }

    fn export(&mut self, reply: Reply, wanted: Wanted) {
        let (exports, reserved) = (self.services.exports.clone(), self.reserved.clone());
        self.calls.stream(&reply, export(exports, reply.clone(), wanted, reserved));
    }
}
