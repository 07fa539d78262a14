//! One connection to an observer.

use std::sync::Arc;

use wire::stream::{Consistency, Request, Response};
use wire::{Coverage, KEPT_RANGES_MAX, Origin, Refusal, Stamp};

use super::Observer;
use crate::connection::Reply;
use crate::execute::Wanted;
use crate::records::Archive;
use crate::serve::{Accepted, Calls, Exports, Handler, Reads, Reserved, Server, export, records};

pub struct Services {
    pub observer: Arc<Observer>,
    pub archive: Arc<Archive>,
    pub reads: Reads,
    pub exports: Arc<Exports>,
}

pub async fn run(accepted: Accepted, services: Arc<Services>) {
    let session = Session { services, calls: Calls::default(), reserved: Reserved::default() };
    accepted.hand_calls_to(session).await;
}

struct Session {
    services: Arc<Services>,
    calls: Calls,
    reserved: Reserved,
}

impl Handler for Session {
    fn origin(&self) -> Origin {
        self.services.observer.config.origin()
    }

    fn likely_stamp(&self) -> Stamp {
        self.services.observer.likely_stamp()
    }

    async fn handle(&mut self, reply: Reply, request: Request, bytes: usize) {
        let Services { observer, archive, reads, .. } = &*self.services.clone();
        let sender = || records::Sender::new(observer.clone(), archive.clone(), reply.clone());
        match request {
            Request::Status => reply.send(Response::Status(observer.describe())),
            Request::Query { query, consistency: how @ Consistency::Committed } => {
                reads.query(reply, query, how, self.calls.question(bytes).await);
            }
            Request::QueryAfter { query, block } => {
                reads.query_after(reply, query, block, self.calls.question(bytes).await);
            }
            Request::Held => {
                let runs = archive.coverage().map_or(vec![], |it| newest(it).runs);
                reply.send(Response::Held(runs));
            }
            Request::Coverage => {
                let coverage = observer.require_sound().ok().and(archive.coverage());
                let unopened = || Refusal::unavailable("this observer has not opened its records");
                reply.answer(coverage.map(newest).map(Response::Coverage).ok_or_else(unopened));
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
}

/// Leaves out the oldest runs, if there are too many for an answer.
fn newest(mut coverage: Coverage) -> Coverage {
    coverage.runs.drain(..coverage.runs.len().saturating_sub(KEPT_RANGES_MAX));
    coverage
}

impl Session {
    fn export(&mut self, reply: Reply, wanted: Wanted) {
        let (exports, reserved) = (self.services.exports.clone(), self.reserved.clone());
        self.calls.stream(&reply, export(exports, reply.clone(), wanted, reserved));
    }
}
