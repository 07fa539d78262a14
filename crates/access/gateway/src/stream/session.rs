//! One client's connection, served by one task.
//!
//! Every limit here works by not reading: a client that asks for too much, reads too slowly or
//! sends junk is made to wait, and what it has already been promised is still answered.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{FuturesOrdered, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use host::Host;
use host::frame::{FrameReader, FrameWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};
use wire::stream::{Call, Dialect, Request, Response, Resume};
use wire::{Refusal, Signed, Topic, Verified, decode};

use super::streams::{Item, Streams};
use crate::limits::*;
use crate::proofs::Courier;
use crate::quota::Quota;
use crate::unsent::Room;
use crate::{Permit, Upstream};

/// The most signatures that are checked together, and the most such batches at once.
const BATCH_MAX: usize = 128;
const BATCHES_MAX: usize = 4;

/// What an unanswered call holds of its connection's limits.
#[derive(Clone, Copy)]
enum Share {
    Command {
        bytes: usize,
    },
    Query,
    /// A relay's calls go one at a time, which keeps its proofs in order.
    Courier,
}

#[derive(Default)]
struct Load {
    command_bytes: usize,
    queries: usize,
    courier_busy: bool,
}

/// A command's call id and size.
type Ticket = (u64, usize);
type Checked = Vec<(Ticket, Result<Verified, Refusal>)>;
type Answered = (u64, Share, Result<Response, Refusal>);

pub(super) struct Session {
    host: Host,
    upstream: Arc<Upstream>,
    dialect: Dialect,
    reader: FrameReader,
    writer: FrameWriter,
    permit: Permit,
    /// Held for the large answers in `writer`.
    rooms: Vec<Room>,
    load: Load,
    quota: Arc<Quota>,
    /// A connection's signatures are checked apart from all others', so its bad ones cost only it.
    checking: FuturesOrdered<BoxFuture<'static, Checked>>,
    calls: FuturesUnordered<BoxFuture<'static, Answered>>,
    streams: Streams,
    stream_permits: Arc<Semaphore>,
    courier: Option<Arc<Courier>>,
}

impl Session {
    pub fn new(
        host: Host,
        upstream: Arc<Upstream>,
        dialect: Dialect,
        reader: FrameReader,
        writer: FrameWriter,
        permit: Permit,
    ) -> Self {
        let (load, checking, calls, streams, courier) = Default::default();
        let stream_permits = Arc::new(Semaphore::new(CONNECTION_STREAMS_MAX));
        Self {
            host,
            quota: Arc::new(upstream.quota()),
            upstream,
            dialect,
            reader,
            writer,
            permit,
            rooms: vec![],
            load,
            checking,
            calls,
            streams,
            stream_permits,
            courier,
        }
    }

    pub async fn run(&mut self) -> io::Result<()> {
        let mut idle = std::pin::pin!(sleep(IDLE_TIME_MAX));
        let (mut active, mut unflushed) = (Instant::now(), false);
        loop {
            unflushed |= self.writer.queued_bytes() > 0;
            let (may_read, may_write, unsent) =
                (self.may_read(), self.may_write(), self.writer.queued_bytes());
            tokio::select! {
                flushed = self.writer.flush(), if unflushed => {
                    flushed?;
                    self.rooms.clear();
                    (active, unflushed) = (Instant::now(), false);
                }
                frame = async { self.permit.throttle.restored().await; self.reader.next().await }, if may_read => {
                    let Some(frame) = frame? else { return Ok(()) };
                    active = Instant::now();
                    self.read_ready(frame)?;
                }
                Some(checked) = self.checking.next() => self.submit(checked),
                Some(answer) = self.calls.next() => self.answer_ready(answer),
                Some(item) = self.streams.next(), if may_write => self.publish_ready(item),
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

    fn may_write(&self) -> bool {
        self.writer.queued_bytes() < UNSENT_BYTES_PAUSE
    }

    fn may_read(&self) -> bool {
        self.may_write()
            && self.checking.len() < BATCHES_MAX
            && self.load.command_bytes < CONNECTION_COMMAND_BYTES_MAX
            && self.load.queries < CONNECTION_QUERIES_MAX
            && !self.load.courier_busy
    }

    /// Starts every call that has arrived, as far as the limits allow.
    fn read_ready(&mut self, first: Bytes) -> io::Result<()> {
        let (mut commands, mut next) = (vec![], Some(first));
        while let Some(frame) = next {
            match decode(&frame) {
                Ok(Call {
                    id,
                    request: request @ (Request::Submit(_) | Request::SubmitAuthenticated(..)),
                }) => {
                    self.load.command_bytes += frame.len();
                    commands.extend(request.into_command().map(|it| ((id, frame.len()), it)));
                }
                Ok(Call { id, request }) => {
                    let started =
                        self.dialect.check(&request).and_then(|()| self.start(id, request));
                    started.unwrap_or_else(|refusal| self.refuse(id, refusal))
                }
                Err(refusal) => self.refuse(Call::id_in(&frame), refusal),
            }
            let more =
                commands.len() < BATCH_MAX && self.may_read() && !self.permit.throttle.is_spent();
            next = if more { self.reader.buffered()? } else { None };
        }
        if !commands.is_empty() {
            let (tickets, commands): (Vec<Ticket>, Vec<Signed>) = commands.into_iter().unzip();
            let check = move || tickets.into_iter().zip(Verified::check_all(commands)).collect();
            self.checking.push_back(self.host.compute(check).boxed());
        }
        Ok(())
    }

    fn start(&mut self, id: u64, request: Request) -> Result<(), Refusal> {
        let upstream = self.upstream.clone();
        match request {
            Request::Hello { .. } | Request::Submit(_) | Request::SubmitAuthenticated(..) => {
                return Err(Refusal::invalid("Hello comes once, and first"));
            }
            Request::Status => {
                upstream.require_heard()?;
                self.call(
                    id,
                    Share::Query,
                    async move { Ok(Response::Status(upstream.status().await)) },
                )
            }
            Request::Query { query, consistency } => self.call(id, Share::Query, async move {
                let answer = upstream.query(query, consistency).await?;
                Ok(Response::View { at: answer.at, view: answer.value })
            }),
            Request::Cursor { source, lane } => {
                let cursor = self.courier()?.cursor(source, lane);
                self.call(id, Share::Courier, async { cursor.await.map(Response::Cursor) });
            }
            Request::Deliver(proof) | Request::DeliverPipelined(proof) => {
                let answer = self.courier()?.deliver(proof);
                self.call(id, Share::Courier, async { answer.await.map(Response::Delivered) });
            }
            Request::Subscribe { topic, resume } => {
                self.open_feed(id, topic, resume.map(Resume::from))?;
            }
            Request::Resume { topic, from } => self.open_feed(id, topic, Some(from))?,
            Request::Proofs { destination, lane, from } => {
                self.permit.throttle.charge_junk(JUNK_COST);
                let permit = self.stream_permit()?;
                self.streams.add_proofs(id, upstream.proofs((destination, lane), from)?, permit)?;
            }
            Request::Records { after } => {
                self.permit.throttle.charge_junk(JUNK_COST);
                let permits = [self.stream_permit()?, upstream.record_connection()?];
                self.streams.add_records(id, upstream, after, permits)?;
            }
            Request::Unsubscribe => self.streams.remove(id),
            Request::Mark => {
                self.permit.throttle.charge(SUBSCRIPTION_COST);
                self.answer(id, Response::Mark(self.streams.mark()));
            }
            Request::Announce(_)
            | Request::Notices { .. }
            | Request::Export { .. }
            | Request::State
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

    fn submit(&mut self, checked: Checked) {
        for ((id, bytes), verified) in checked {
            let (upstream, quota) = (self.upstream.clone(), self.quota.clone());
            let receipt = async move {
                upstream.submit(verified?, bytes, &quota).await.map(Response::Receipt)
            };
            self.call(id, Share::Command { bytes }, receipt);
        }
    }

    fn stream_permit(&self) -> Result<OwnedSemaphorePermit, Refusal> {
        let limit = CONNECTION_STREAMS_MAX as u64;
        let permit = self.stream_permits.clone().try_acquire_owned();
        permit.map_err(|_| Refusal::PastLimit { what: "streams".into(), limit })
    }

    fn courier(&mut self) -> Result<Arc<Courier>, Refusal> {
        let courier = self.courier.take().map_or_else(|| self.upstream.courier(), Ok)?;
        Ok(self.courier.insert(courier).clone())
    }

    fn call(
        &mut self,
        id: u64,
        share: Share,
        answer: impl Future<Output = Result<Response, Refusal>> + Send + 'static,
    ) {
        match share {
            Share::Command { .. } => {} // It has counted since it was read.
            Share::Query => self.load.queries += 1,
            Share::Courier => self.load.courier_busy = true,
        }
        self.calls.push(answer.map(move |answer| (id, share, answer)).boxed());
    }

    /// Gathers every answer that is ready into one write.
    fn answer_ready(&mut self, first: Answered) {
        let mut next = Some(first);
        while let Some((id, share, answer)) = next {
            match share {
                Share::Command { bytes } => self.load.command_bytes -= bytes,
                Share::Query => self.load.queries -= 1,
                Share::Courier => self.load.courier_busy = false,
            }
            match answer {
                Ok(view @ Response::View { .. }) => {
                    let view = self.dialect.encode(view);
                    self.write_if_room(id, view.len(), |_, out| out.extend_from_slice(&view));
                }
                Ok(response) => self.answer(id, response),
                Err(refusal) => self.refuse(id, refusal),
            }
            next = self.calls.next().now_or_never().flatten();
        }
    }

    fn publish_ready(&mut self, first: (u64, Result<Item, Refusal>)) {
        let mut next = Some(first);
        while let Some((id, item)) = next {
            match item {
                Ok(Item::Step(sequence, step)) => {
                    self.write_if_room(id, step.bytes(), |dialect, out| {
                        step.write(sequence, dialect, out)
                    });
                }
                Ok(Item::Own(response)) => self.answer(id, *response),
                Err(refusal) => self.refuse(id, refusal),
            }
            next = self.may_write().then(|| self.streams.next().now_or_never()).flatten().flatten();
        }
    }

    fn refuse(&mut self, id: u64, refusal: Refusal) {
        self.permit.charge_for(&refusal);
        self.answer(id, Response::Refused(refusal));
    }

    fn answer(&mut self, id: u64, response: Response) {
        self.write(id, |dialect, out| dialect.write(response, out));
    }

    /// For views and feeds, which can be of any size.
    fn write_if_room(&mut self, id: u64, bytes: usize, encode: impl FnOnce(Dialect, &mut Vec<u8>)) {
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

    fn write(&mut self, id: u64, encode: impl FnOnce(Dialect, &mut Vec<u8>)) {
        self.writer.queue_with(|frame| {
            wire::append(&id, frame);
            encode(self.dialect, frame);
        });
    }
}
