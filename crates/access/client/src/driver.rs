//! The task behind a connection: it gathers calls into
//! few writes, hands each answer to whoever waits for it, and notices a silent server.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use host::frame::{FrameReader, FrameWriter};
use parking_lot::Mutex;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{mpsc, oneshot};
use tokio::task::coop::{has_budget_remaining, unconstrained};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use wire::stream::{FeedMark, Request, Response};
use wire::{Event, LastAnswer, Refusal, Stamp, decode, encode};

use crate::{Heading, Map, Overflow};

/// A server that says nothing for this long is asked for its status.
const PING_AFTER: Duration = Duration::from_secs(3);
/// One that stays silent for this many such periods is given up.
const SILENT_PERIODS_MAX: u32 = 3;
/// A client that has sent nothing for this many periods pings, or the server would take it for gone.
const IDLE_PERIODS_MAX: u32 = 5;
/// Calls stay in their queue while this much waits for the socket.
const UNSENT_BYTES_MAX: usize = 256 << 10;
/// With this many calls unanswered, new ones are gathered for a moment after each write. A write
/// costs both ends more than a command does, and so many calls share their blocks anyway.
const BUSY_CALLS: usize = 32;
/// Tokio rounds this up to its next tick, so a busy connection writes once a millisecond.
const GATHER_TIME: Duration = Duration::from_micros(250);
/// Each time that this much more of one answer has arrived, the server has shown life. A read that waits
/// 3 s therefore needs 90 kbit/s.
const LONG_ANSWER_PART_BYTES: usize = 32 << 10;
/// The id of the greeting and of pings, whose answers nobody waits for.
pub(crate) const OWN_CALL: u64 = 0;

#[derive(Default)]
pub(crate) struct Shared {
    pub closed: CancellationToken,
    pub activity: Mutex<Activity>,
    /// Whether the driver has read all that has arrived.
    pub is_drained: AtomicBool,
}

/// What a connection is waiting for, and whether any of it is arriving.
#[derive(Clone, Copy, Default)]
pub(crate) struct Activity {
    pub calls: usize,
    pub subscriptions: usize,
    /// Answers so far that a replica cut off from its peers could not have kept giving.
    pub progress: u64,
    /// How many parts of long answers have arrived so far.
    pub long_answer_parts: u64,
    /// How many of the subscriptions are feeds.
    pub feeds: usize,
    pub mark: Mark,
    /// The latest stamp in any mark, view, snapshot or update so far.
    pub newest: Stamp,
    /// Whether a ping has had no answer yet.
    pub is_pinged: bool,
}

/// The server's last word on how far this connection's feeds have come.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    /// The call that it answered. It says nothing of feeds that were asked for after that.
    pub call: u64,
    pub sent_through: u64,
    /// The stamp that goes with it, which tells that block from one that a restore has undone.
    pub newest: Stamp,
}

impl Mark {
    /// Goes back as far as it must to hold for a feed that is only now asked for.
    pub fn cover(&mut self, request: &Request) {
        if let Request::Resume { from, .. } = request {
            self.sent_through = self.sent_through.min(from.block);
        }
    }
}

pub(crate) enum Outgoing {
    Call(u64, Bytes, oneshot::Sender<Box<Response>>),
    /// A call that submits orders. It is shed if it is still here at that time.
    Orders(u64, Bytes, oneshot::Sender<Box<Response>>, Instant),
    Subscribe(u64, Bytes, Subscriber),
    Unsubscribe(u64),
    Mark(u64),
    /// Ends the connection unless the server sends something within this long.
    Probe(Duration),
}

/// What a subscription's queue holds.
pub(crate) struct Delivery {
    /// The last mark that came before it.
    pub mark: Mark,
    /// A response and the tag of the request that it answers, or `None` at the connection's end.
    pub response: Option<(u64, Body)>,
}

pub(crate) enum Body {
    Decoded(Box<Response>),
    /// Most responses are updates, and a whole [`Response`] is large to move.
    Update(Heading, Vec<Event>),
    /// A snapshot or an update, for a subscriber that passes them on.
    Encoded(Box<[u8]>),
}

pub(crate) struct Subscriber {
    pub tag: u64,
    pub responses: mpsc::Sender<Delivery>,
    pub is_feed: bool,
    pub wants_encoded: bool,
    pub overflow: Overflow,
}

/// The task that owns the socket.
pub(crate) struct Driver {
    reader: FrameReader,
    writer: FrameWriter,
    queue: mpsc::UnboundedReceiver<Outgoing>,
    shared: Arc<Shared>,
    calls: Map<u64, oneshot::Sender<Box<Response>>>,
    subscribers: Map<u64, Subscriber>,
    last_signed: LastAnswer,
    progress: u64,
    long_answer_parts: u64,
    /// How much of the next frame had arrived when its last part was counted.
    counted_bytes: usize,
    feeds: usize,
    mark: Mark,
    newest: Stamp,
    /// Periods since the last call.
    idle_periods: u32,
    /// When an unanswered probe runs out, and how much of a frame had arrived before it.
    probe: Option<(Instant, usize)>,
}

impl Driver {
    pub fn spawn(
        reader: FrameReader,
        writer: FrameWriter,
    ) -> (mpsc::UnboundedSender<Outgoing>, Arc<Shared>) {
        let (outgoing, queue) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared::default());
        let (calls, subscribers, progress, feeds, mark) = Default::default();
        let driver = Self {
            reader,
            writer,
            queue,
            shared: shared.clone(),
            calls,
            subscribers,
            progress,
            feeds,
            mark,
            last_signed: LastAnswer::default(),
            newest: Stamp(0),
            long_answer_parts: 0,
            counted_bytes: 0,
            idle_periods: 0,
            probe: None,
        };
        tokio::spawn(driver.run());
        (outgoing, shared)
    }

    async fn run(mut self) {
        let closed = self.shared.closed.clone();
        if let Some(Err(error)) = closed.run_until_cancelled(self.exchange()).await {
            tracing::debug!(%error, "a connection ended");
        }
        closed.cancel();
        for subscriber in self.subscribers.values().filter(|it| it.is_feed) {
            let _ = subscriber.responses.try_send(Delivery { mark: self.mark, response: None });
        }
    }

    async fn exchange(&mut self) -> io::Result<()> {
        let mut periods = tokio::time::interval_at(Instant::now() + PING_AFTER, PING_AFTER);
        periods.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut silent_periods, mut unflushed) = (0, false);
        let (mut gathered, mut is_gathering) = (pin!(sleep(Duration::ZERO)), false);
        loop {
            let has_room = self.writer.queued_bytes() < UNSENT_BYTES_MAX;
            unflushed |= self.writer.queued_bytes() > 0;
            let probe = self.probe;
            tokio::select! {
                flushed = self.writer.flush(), if unflushed => unflushed = flushed.map(|()| false)?,
                Some(first) = self.queue.recv(), if has_room && !is_gathering => {
                    self.send_ready(first);
                    is_gathering = self.calls.len() >= BUSY_CALLS && self.queue.is_empty();
                    if is_gathering {
                        gathered.as_mut().reset(Instant::now() + GATHER_TIME);
                    }
                }
                () = &mut gathered, if is_gathering => is_gathering = false,
                frame = next_frame(&mut self.reader, self.counted_bytes, &self.shared.is_drained) => {
                    match frame? {
                        Some(frame) => self.receive_ready(frame).await?,
                        None => self.count_part(),
                    }
                    (silent_periods, self.probe) = (0, None);
                }
                () = async { sleep_until(probe.expect("it is guarded").0).await }, if probe.is_some() => {
                    self.end_probe().await?;
                }
                _ = periods.tick() => {
                    self.idle_periods += 1;
                    match silent_periods {
                        0 if self.idle_periods < IDLE_PERIODS_MAX => {}
                        SILENT_PERIODS_MAX => return Err(io::ErrorKind::TimedOut.into()),
                        _ => self.ping(),
                    }
                    silent_periods += 1;
                }
            }
            *self.shared.activity.lock() = Activity {
                calls: self.calls.len(),
                subscriptions: self.subscribers.len(),
                progress: self.progress,
                long_answer_parts: self.long_answer_parts,
                feeds: self.feeds,
                mark: self.mark,
                newest: self.newest,
                is_pinged: silent_periods > 1,
            };
        }
    }

    fn count_part(&mut self) {
        self.counted_bytes = self.reader.buffered_bytes();
        self.long_answer_parts += 1;
        self.progress += 1;
    }

    async fn end_probe(&mut self) -> io::Result<()> {
        let before = self.probe.take().map(|(_, bytes)| bytes);
        // This process may have been the slow one, so it looks once more.
        match unconstrained(self.reader.next()).now_or_never() {
            Some(frame) => self.receive_ready(frame?.ok_or(io::ErrorKind::UnexpectedEof)?).await,
            None if before == Some(self.reader.buffered_bytes()) => {
                Err(io::ErrorKind::TimedOut.into())
            }
            None => Ok(()),
        }
    }

    /// Gathers everything that is ready into one write.
    fn send_ready(&mut self, first: Outgoing) {
        self.send(first);
        while self.writer.queued_bytes() < UNSENT_BYTES_MAX
            && let Ok(next) = self.queue.try_recv()
        {
            self.send(next);
        }
    }

    fn send(&mut self, outgoing: Outgoing) {
        match outgoing {
            Outgoing::Call(id, request, answer) => {
                self.write(id, &request);
                self.calls.insert(id, answer);
            }
            Outgoing::Subscribe(id, request, subscriber) => {
                self.write(id, &request);
                self.feeds += usize::from(subscriber.is_feed);
                self.subscribers.insert(id, subscriber);
            }
            Outgoing::Orders(_, _, answer, shed_at) if Instant::now() > shed_at => {
                _ = answer.send(Response::Refused(Refusal::Overloaded).into());
            }
            Outgoing::Orders(id, request, answer, _) => {
                self.send(Outgoing::Call(id, request, answer))
            }
            Outgoing::Unsubscribe(id) => self.unsubscribe(id),
            Outgoing::Mark(id) => self.write(id, &encode(&Request::Mark)),
            Outgoing::Probe(within) => {
                self.ping();
                self.probe.get_or_insert((Instant::now() + within, self.reader.buffered_bytes()));
            }
        }
    }

    fn unsubscribe(&mut self, id: u64) {
        if let Some(subscriber) = self.subscribers.remove(&id) {
            self.feeds -= usize::from(subscriber.is_feed);
            self.write(id, &encode(&Request::Unsubscribe));
        }
    }

    fn ping(&mut self) {
        self.write(OWN_CALL, &encode(&Request::Status));
    }

    /// Queues a call, whose encoding is its id's followed by its request's.
    fn write(&mut self, id: u64, request: &[u8]) {
        self.idle_periods = 0;
        self.writer.queue_with(|frame| {
            frame.extend_from_slice(&id.to_le_bytes());
            frame.extend_from_slice(request);
        });
    }

    async fn receive_ready(&mut self, first: Bytes) -> io::Result<()> {
        let mut next = Some(first);
        self.counted_bytes = 0;
        while let Some(frame) = next {
            if let Some((id, body)) = self.receive(&frame)?
                && let Some((queue, delivery)) = self.publish(id, body)
                && !Box::pin(self.wait_for_reader(queue, delivery)).await
            {
                self.unsubscribe(id);
            }
            next = self.reader.buffered()?;
        }
        Ok(())
    }

    /// Answers a call, or else returns what is for the subscriber with that id.
    fn receive(&mut self, frame: &[u8]) -> io::Result<Option<(u64, Body)>> {
        let (id, encoded) = frame.split_first_chunk().ok_or(io::ErrorKind::InvalidData)?;
        let id = u64::from_le_bytes(*id);
        if let Some(heading) = Heading::of(encoded)
            && let Some(Subscriber { wants_encoded, .. }) = self.subscribers.get(&id)
            && (*wants_encoded || !heading.is_snapshot)
        {
            let events = || decode(&encoded[Heading::BYTES..]).map_err(io::Error::other);
            let body = match wants_encoded {
                true => Body::Encoded(encoded.into()),
                false => Body::Update(heading, events()?),
            };
            (self.progress, self.newest) = (self.progress + 1, self.newest.max(heading.at.stamp));
            return Ok(Some((id, body)));
        }
        let mut response = Response::read(encoded).map(Box::new).map_err(io::Error::other)?;
        if let Response::SignedReceipt(abridged) = *response {
            let whole = self.last_signed.complete(abridged).ok_or(io::ErrorKind::InvalidData)?;
            *response = Response::SignedAnswer(whole);
        }
        self.progress += u64::from(!matches!(
            *response,
            Response::Refused(_) | Response::Status(_) | Response::Mark(_)
        ));
        match *response {
            Response::Mark(FeedMark { sent_through, newest, .. }) => {
                self.mark = Mark { call: id, sent_through, newest };
                self.newest = self.newest.max(newest);
            }
            Response::View { at, .. }
            | Response::Snapshot { at, .. }
            | Response::Update { at, .. } => self.newest = self.newest.max(at.stamp),
            _ => {}
        }
        let Some(answer) = self.calls.remove(&id) else {
            return Ok(Some((id, Body::Decoded(response))));
        };
        _ = answer.send(response);
        Ok(None)
    }

    /// Returns the queue and the delivery if it must wait for room there.
    fn publish(&mut self, id: u64, body: Body) -> Option<(mpsc::Sender<Delivery>, Delivery)> {
        let Subscriber { tag, responses, overflow, .. } = self.subscribers.get(&id)?;
        let delivery = Delivery { mark: self.mark, response: Some((*tag, body)) };
        // With `send`, Tokio would end the turn after 128, which on a busy thread is fewer than arrive.
        match (responses.try_send(delivery).err()?, overflow) {
            (TrySendError::Full(delivery), Overflow::Wait) => {
                return Some((responses.clone(), delivery));
            }
            _ => self.unsubscribe(id),
        }
        None
    }

    /// Keeps the connection alive until a full queue has room. Returns whether it took `delivery`.
    async fn wait_for_reader(&mut self, queue: mpsc::Sender<Delivery>, delivery: Delivery) -> bool {
        loop {
            let room = unconstrained(queue.reserve());
            if let Ok(room) = timeout(PING_AFTER * IDLE_PERIODS_MAX, room).await {
                return room.map(|it| it.send(delivery)).is_ok();
            }
            self.ping();
            _ = self.writer.flush().now_or_never();
        }
    }
}

/// Reads a frame, or else gives `None` once another part of it has come. It notes meanwhile whether it is
/// the network that the reader waits for.
async fn next_frame(
    reader: &mut FrameReader,
    counted_bytes: usize,
    is_drained: &AtomicBool,
) -> io::Result<Option<Bytes>> {
    let mut next = pin!(async {
        match reader.unfinished_at(counted_bytes + LONG_ANSWER_PART_BYTES).await? {
            Some(_) => Ok(None),
            None => Ok(Some(reader.next().await?.ok_or(io::ErrorKind::UnexpectedEof)?)),
        }
    });
    poll_fn(|context| {
        let frame = next.as_mut().poll(context);
        is_drained.store(frame.is_pending() && has_budget_remaining(), Relaxed);
        frame
    })
    .await
}
