//! One client's connection, served by one task.
//!
//! The limits here work by not reading: a client that asks for too much, reads too slowly or sends
//! junk is made to wait, and what it has already been promised is still answered. Only a lasting
//! backlog of commands is shed, and an excess of the questions that shedding brings.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use client::{At, Forwarded};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::frame::{FrameReader, FrameWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wire::stream::{Call, LinkRelays, Request, Response, Resume};
use wire::{
    Encoding, LastAnswer, Refusal, ReplicaEvidence, SignedAnswer, SignedOutcome, SignedRevocations,
    Topic, View, decode,
};

use super::relay_calls::{RelayCall, RelayCalls};
use super::streams::{Item, Streams};
use crate::limits::*;
use crate::proofs::Courier;
use crate::unsent::Room;
use crate::upstream::turn;
use crate::{CommandAnswer, Permit, Submissions, Upstream};

/// What has come back for a call.
enum Answered {
    /// The view is copied only to be written, so that callers who wait together hold it once.
    Query(u64, Result<Arc<At<View>>, Refusal>),
    Outcome(u64, Result<Box<SignedOutcome>, Refusal>),
    Revoked(u64, Result<Vec<SignedRevocations>, Refusal>),
    Evidence(u64, Result<Bytes, Refusal>),
    Read(u64, Result<Box<SignedAnswer>, Refusal>),
    Replicas(u64, Result<ReplicaEvidence, Refusal>),
    Links(u64, Result<Vec<LinkRelays>, Refusal>),
    Relay(Box<Result<Response, Refusal>>),
}

pub(super) struct Session {
    upstream: Arc<Upstream>,
    reader: FrameReader,
    writer: FrameWriter,
    permit: Permit,
    /// Held for the large answers in `writer`.
    rooms: Vec<Room>,
    submissions: Submissions,
    last_signed: LastAnswer,
    queries: usize,
    outcomes: usize,
    outcome_turns: Arc<Semaphore>,
    revocations: usize,
    relay_calls: RelayCalls,
    calls: FuturesUnordered<BoxFuture<'static, Answered>>,
    streams: Streams,
    stream_permits: Arc<Semaphore>,
    courier: Option<Arc<Courier>>,
}

impl Session {
    pub fn new(
        upstream: Arc<Upstream>,
        submissions: Submissions,
        reader: FrameReader,
        writer: FrameWriter,
        permit: Permit,
    ) -> Self {
        let (relay_calls, calls, courier) = Default::default();
        let streams = Streams::new(&permit);
        let stream_permits = Arc::new(Semaphore::new(CONNECTION_STREAMS_MAX));
        Self {
            submissions,
            upstream,
            reader,
            writer,
            permit,
            rooms: vec![],
            last_signed: LastAnswer::default(),
            queries: 0,
            outcomes: 0,
            revocations: 0,
            outcome_turns: Arc::new(Semaphore::new(CONNECTION_QUERIES_MAX)),
            relay_calls,
            calls,
            streams,
            stream_permits,
            courier,
        }
    }

    pub async fn run(&mut self) -> io::Result<()> {
        let mut idle = std::pin::pin!(sleep(IDLE_TIME_MAX));
        let (mut active, mut unflushed) = (Instant::now(), false);
        let (mut arriving, mut draining) = (None, std::pin::pin!(self.permit.draining()));
        loop {
            unflushed |= self.writer.queued_bytes() > 0;
            let waits_until = self.submissions.waits_until();
            let (may_read, may_write, unsent) =
                (self.may_read(), self.may_write(), self.writer.queued_bytes());
            tokio::select! {
                flushed = self.writer.flush(), if unflushed => {
                    flushed?;
                    self.rooms.clear();
                    unflushed = false;
                    // The kernel takes writes for a client that has vanished, so pings are better proof.
                    if !may_read {
                        active = Instant::now();
                    }
                }
                frame = async {
                    self.permit.throttle.restored().await;
                    self.permit.receive(&mut self.reader, &mut arriving).await
                }, if may_read => {
                    let Some(frame) = frame? else { return Ok(()) };
                    active = Instant::now();
                    self.read_ready(frame)?;
                }
                answers = poll_fn(|context| self.submissions.poll_progress(context)) => {
                    self.answer_commands(answers);
                }
                Some(answer) = self.calls.next() => self.answer_ready(answer),
                item = self.streams.next(), if may_write => self.publish_ready(item),
                () = async { sleep_until(waits_until.unwrap_or(active)).await }, if waits_until.is_some() => {}
                () = &mut draining => return Box::pin(self.drain()).await,
                () = &mut idle => {
                    if self.writer.queued_bytes() < unsent {
                        active = Instant::now();
                    } else if active.elapsed() >= IDLE_TIME_MAX {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    idle.as_mut().reset(active + IDLE_TIME_MAX);
                }
            }
        }
    }

    /// Answers the calls that it has read, and closes. Any that come later are never started.
    async fn drain(&mut self) -> io::Result<()> {
        self.streams.clear();
        while !(self.submissions.is_empty() && self.calls.is_empty()) {
            let is_unflushed = self.writer.queued_bytes() > 0;
            tokio::select! {
                flushed = self.writer.flush(), if is_unflushed => flushed?,
                answers = poll_fn(|context| self.submissions.poll_progress(context)) => {
                    self.answer_commands(answers);
                }
                Some(answer) = self.calls.next() => self.answer_ready(answer),
            }
        }
        self.writer.close().await?;
        let discarding = async {
            while let Ok(Some(_)) = self.permit.receive(&mut self.reader, &mut None).await {}
        };
        Ok(timeout(LINGER_TIME_MAX, discarding).await?)
    }

    fn answer_commands(&mut self, answers: Vec<CommandAnswer>) {
        for (id, receipt) in answers {
            let response = receipt.map(|it| match it {
                Forwarded::Receipt(receipt) => Response::Receipt(receipt),
                Forwarded::Signed(it) => Response::SignedReceipt(self.last_signed.abridge(it)),
            });
            self.answer_or_refuse(id, response);
        }
    }

    fn may_write(&self) -> bool {
        self.writer.queued_bytes() < UNSENT_BYTES_PAUSE
    }

    fn may_read(&self) -> bool {
        self.may_write()
            && self.submissions.has_room()
            && self.queries < CONNECTION_QUERIES_MAX
            && self.relay_calls.has_room()
    }

    /// Starts every call that has arrived, as far as the limits allow.
    fn read_ready(&mut self, first: Bytes) -> io::Result<()> {
        let mut next = Some(first);
        while let Some(frame) = next {
            match decode(&frame) {
                Ok(Call { id, request: Request::Submit(signed) }) => {
                    let added = self.submissions.add(id, frame.len(), signed, None);
                    added.unwrap_or_else(|refusal| self.refuse(id, refusal))
                }
                Ok(Call { id, request: Request::SubmitForSignature { signed, encoding } }) => {
                    let added = self.submissions.add(id, frame.len(), signed, Some(encoding));
                    added.unwrap_or_else(|refusal| self.refuse(id, refusal))
                }
                Ok(Call { id, request }) => {
                    let started = self.start(id, frame.len(), request);
                    started.unwrap_or_else(|refusal| self.refuse(id, refusal))
                }
                Err(refusal) => self.refuse(Call::id_in(&frame), refusal),
            }
            let more = self.may_read() && !self.permit.throttle.is_spent();
            next = if more { self.reader.buffered()? } else { None };
        }
        self.send_relay_call();
        Ok(())
    }

    fn start(&mut self, id: u64, bytes: usize, request: Request) -> Result<(), Refusal> {
        let upstream = self.upstream.clone();
        match request {
            Request::Hello { .. } | Request::Submit(_) | Request::SubmitForSignature { .. } => {
                return Err(Refusal::invalid("Hello comes once, and first"));
            }
            Request::Status => self.answer(id, Response::Status(upstream.recent_status()?)),
            Request::Query { query, consistency } => {
                self.queries += 1;
                let answer = async move { upstream.query_shared(query, consistency).await };
                self.calls.push(answer.map(move |it| Answered::Query(id, it)).boxed());
            }
            Request::Read(question) => {
                self.queries += 1;
                let answer = async move { upstream.signed_read(question, Box::new).await };
                self.calls.push(answer.map(move |it| Answered::Read(id, it)).boxed());
            }
            Request::Replicas { challenge } => {
                self.queries += 1;
                self.permit.throttle.charge(SUBSCRIPTION_COST);
                let answer = upstream.replica_evidence(Encoding::Borsh, challenge);
                self.calls.push(answer.map(move |it| Answered::Replicas(id, it)).boxed());
            }
            Request::Outcome { .. } if self.outcomes == CONNECTION_OUTCOMES_MAX => {
                return Err(Refusal::Overloaded);
            }
            Request::Outcome { command, replicas } => {
                self.outcomes += 1;
                let turns = self.outcome_turns.clone();
                let answer = async move {
                    let _turn = turn(&turns).await?;
                    upstream.signed_outcome(command, replicas).await
                };
                self.calls
                    .push(answer.map(move |it| Answered::Outcome(id, it.map(Box::new))).boxed());
            }
            Request::RevokeOwn { .. } if self.revocations == CONNECTION_QUERIES_MAX => {
                return Err(Refusal::Overloaded);
            }
            Request::RevokeOwn { orders, replicas, .. } => {
                self.revocations += 1;
                let answer = upstream.signed_lists(orders, replicas, self.permit.caller.clone());
                self.calls.push(answer.map(move |it| Answered::Revoked(id, it)).boxed());
            }
            Request::Evidence(asked) => {
                self.queries += 1;
                self.permit.throttle.charge(SUBSCRIPTION_COST);
                let answer = upstream.evidence(asked, self.permit.caller.clone());
                self.calls.push(answer.map(move |it| Answered::Evidence(id, it)).boxed());
            }
            Request::LinkRelays => {
                self.queries += 1;
                self.calls
                    .push(upstream.link_relays().map(move |it| Answered::Links(id, it)).boxed());
            }
            Request::Cursor { source, lane } => {
                self.relay_calls.push(id, bytes, RelayCall::Cursor { source, lane })
            }
            Request::Deliver(proof) => {
                let call = RelayCall::Deliver { proof: proof.into(), is_pipelined: false };
                self.relay_calls.push(id, bytes, call)
            }
            Request::DeliverPipelined(proof) => {
                let call = RelayCall::Deliver { proof: proof.into(), is_pipelined: true };
                self.relay_calls.push(id, bytes, call)
            }
            Request::Subscribe { topic, resume } => {
                self.open_feed(id, topic, resume.map(Resume::from))?;
            }
            Request::Resume { topic, from } => self.open_feed(id, topic, Some(from))?,
            Request::Proofs { destination, lane, from } => {
                self.permit.throttle.charge_junk(JUNK_COST);
                let permit = self.stream_permit()?;
                self.streams.add_proofs(id, upstream.proofs((destination, lane), from), permit)?;
            }
            Request::Records { after } => {
                self.permit.throttle.charge_junk(JUNK_COST);
                let (permit, caller) = (self.stream_permit()?, self.permit.caller.clone());
                self.streams.add_records(id, upstream, after, permit, caller)?;
            }
            Request::Unsubscribe => self.streams.remove(id),
            Request::Mark => {
                self.permit.throttle.charge(SUBSCRIPTION_COST);
                self.answer(id, Response::Mark(self.streams.mark(self.upstream.leader.id())));
            }
            Request::Announce(_)
            | Request::Notices { .. }
            | Request::Events { .. }
            | Request::Export { .. }
            | Request::Revoked { .. }
            | Request::Forward { .. }
            | Request::State
            | Request::RestoredExport
            | Request::Supported
            | Request::Log { .. }
            | Request::LogFromBase
            | Request::QueryAfter { .. }
            | Request::Servers
            | Request::Challenge
            | Request::Identify { .. }
            | Request::Kept(_)
            | Request::Fingerprints
            | Request::Held
            | Request::Coverage
            | Request::Base
            | Request::Summaries { .. } => {
                return Err(Refusal::invalid("only a replica answers that"));
            }
        }
        Ok(())
    }

    fn open_feed(&mut self, id: u64, topic: Topic, resume: Option<Resume>) -> Result<(), Refusal> {
        self.permit.throttle.charge(SUBSCRIPTION_COST);
        let subscriber = self.upstream.subscribe(topic, resume)?;
        self.streams.add_feed(id, subscriber, |(sequence, step)| Item::Step(sequence, step))
    }

    fn stream_permit(&self) -> Result<OwnedSemaphorePermit, Refusal> {
        let limit = CONNECTION_STREAMS_MAX as u64;
        let permit = self.stream_permits.clone().try_acquire_owned();
        permit.map_err(|_| Refusal::PastLimit { what: "streams".into(), limit })
    }

    fn send_relay_call(&mut self) {
        let Some(call) = self.relay_calls.next() else { return };
        let courier = self.courier.get_or_insert_with(|| self.upstream.courier()).clone();
        let throttle = self.permit.throttle.clone();
        let answer = async move {
            // These calls have been read already, so junk must slow them here.
            throttle.restored().await;
            match call {
                RelayCall::Cursor { source, lane } => {
                    courier.cursor(source, lane).await.map(Response::Cursor)
                }
                RelayCall::Deliver { proof, .. } => {
                    courier.deliver(*proof).await.map(Response::Delivered)
                }
            }
        };
        self.calls.push(answer.map(|it| Answered::Relay(it.into())).boxed());
    }

    /// Gathers every answer that is ready into one write.
    fn answer_ready(&mut self, first: Answered) {
        let mut next = Some(first);
        while let Some(answered) = next {
            match answered {
                Answered::Query(id, answer) => {
                    self.queries -= 1;
                    match answer.map(Arc::unwrap_or_clone) {
                        Ok(At { at, value: view }) => {
                            let view = Response::View { at, view }.into_bytes();
                            self.write_if_room(id, view.len(), |out| out.extend_from_slice(&view));
                        }
                        Err(refusal) => self.refuse(id, refusal),
                    }
                }
                Answered::Read(id, answer) => {
                    self.queries -= 1;
                    match answer {
                        Ok(signed) => self.write_if_room(id, signed.body.len(), |out| {
                            Response::SignedAnswer(*signed).write(out)
                        }),
                        Err(refusal) => self.refuse(id, refusal),
                    }
                }
                Answered::Links(id, answer) => {
                    self.queries -= 1;
                    self.answer_or_refuse(id, answer.map(Response::LinkRelays));
                }
                Answered::Replicas(id, answer) => {
                    self.queries -= 1;
                    self.answer_or_refuse(id, answer.map(Response::Replicas));
                }
                Answered::Outcome(id, answer) => {
                    self.outcomes -= 1;
                    self.answer_or_refuse(id, answer.map(|it| Response::Outcome(*it)));
                }
                Answered::Revoked(id, answer) => {
                    self.revocations -= 1;
                    self.answer_or_refuse(id, answer.map(Response::Revoked));
                }
                Answered::Evidence(id, answer) => {
                    self.queries -= 1;
                    match answer {
                        Ok(bytes) => self.write_if_room(id, bytes.len(), |out| {
                            Response::Evidence(bytes).write(out)
                        }),
                        Err(refusal) => self.refuse(id, refusal),
                    }
                }
                Answered::Relay(answer) => {
                    for id in self.relay_calls.answered() {
                        self.answer_or_refuse(id, Result::clone(&answer));
                    }
                    self.send_relay_call();
                }
            }
            next = self.calls.next().now_or_never().flatten();
        }
    }

    fn answer_or_refuse(&mut self, id: u64, answer: Result<Response, Refusal>) {
        match answer {
            Ok(response) => self.answer(id, response),
            Err(refusal) => self.refuse(id, refusal),
        }
    }

    fn publish_ready(&mut self, first: (u64, Result<Item, Refusal>)) {
        let mut next = Some(first);
        while let Some((id, item)) = next {
            match item {
                Ok(Item::Step(sequence, step)) => {
                    self.write_if_room(id, step.bytes(), |out| step.write(sequence, out));
                }
                Ok(Item::Own(response)) => self.answer(id, *response),
                Err(refusal) => self.refuse(id, refusal),
            }
            next = self.may_write().then(|| self.streams.next().now_or_never()).flatten();
        }
    }

    fn refuse(&mut self, id: u64, refusal: Refusal) {
        self.permit.charge_for(&refusal);
        self.answer(id, Response::Refused(refusal));
    }

    fn answer(&mut self, id: u64, response: Response) {
        self.write(id, |out| response.write(out));
    }

    /// For views and feeds, which can be of any size.
    fn write_if_room(&mut self, id: u64, bytes: usize, encode: impl FnOnce(&mut Vec<u8>)) {
        match self.permit.room_for(bytes) {
            Ok(room) => {
                self.rooms.extend(room);
                self.write(id, encode);
            }
            Err(refusal) => {
                self.streams.remove(id);
                self.refuse(id, refusal);
            }
        }
    }

    fn write(&mut self, id: u64, encode: impl FnOnce(&mut Vec<u8>)) {
        self.writer.queue_with(|frame| {
            wire::append(&id, frame);
            encode(frame);
        });
    }
}
