//! The dialling side: a connection to each peer for each kind of traffic, kept open and redialled.
//!
//! A call is answered by the latest incarnation of the seat's current holder, or fails. It is never sent twice.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::time::Duration;

use borsh::BorshSerialize;
use futures::FutureExt;
use futures::future::Fuse;
use host::frame::{self, FrameReader, FrameWriter};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::protocol::{ActiveVersion, Request, Response, ServerFrame};
use super::roster::{Greetings, Roster, denied};
use super::{Caution, FRAME_BYTES_MAX, PATIENCE};
use crate::format::{decode, encode};
use crate::{Member, SEATS, Seat};

/// Calls that may wait for one connection. More fail at once.
const QUEUE_CALLS_MAX: usize = 4096;
/// How much is gathered for one write.
const WRITE_BYTES_MAX: usize = 256 << 10;
/// The pause after a failure, and the longer one when there is nothing to send.
const REDIAL: Duration = Duration::from_millis(20);
const REDIAL_IDLE: Duration = Duration::from_millis(250);

/// Each kind has a connection of its own, and never waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    /// Heartbeats, votes, notes and everything else that is small.
    Control,
    Log,
    Snapshot,
}

const TRAFFIC: [Traffic; 3] = [Traffic::Control, Traffic::Log, Traffic::Snapshot];

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the peer did not answer")]
pub(crate) struct NoAnswer;

struct Call {
    request: Request,
    reply: Option<oneshot::Sender<Response>>,
}

/// The channels to the other four seats.
pub(crate) struct Peers {
    channels: BTreeMap<Seat, [mpsc::Sender<Call>; TRAFFIC.len()]>,
}

impl Peers {
    /// The channels work for as long as the returned tasks live.
    pub fn dial(host: &host::Host, roster: &Roster, caution: &Caution) -> (Self, JoinSet<()>) {
        let mut tasks = JoinSet::new();
        let others = (0..SEATS as Seat).filter(|&seat| seat != roster.seat());
        let channels = others.map(|seat| {
            let kinds = TRAFFIC.map(|traffic| {
                let (sender, calls) = mpsc::channel(QUEUE_CALLS_MAX);
                let (host, roster, caution) = (host.clone(), roster.clone(), caution.clone());
                let channel = Channel { host, roster, caution, seat, traffic };
                tasks.spawn(channel.run(calls));
                sender
            });
            (seat, kinds)
        });
        (Self { channels: channels.collect() }, tasks)
    }

    /// The other four seats.
    pub fn seats(&self) -> impl Iterator<Item = Seat> {
        self.channels.keys().copied()
    }

    /// Queues `request` at once, whether or not the answer is awaited.
    pub fn call(
        &self,
        seat: Seat,
        traffic: Traffic,
        request: Request,
    ) -> impl Future<Output = Result<Response, NoAnswer>> + use<> {
        let (reply, answer) = oneshot::channel();
        self.queue(seat, traffic, Call { request, reply: Some(reply) });
        answer.map(|answer| answer.map_err(|_| NoAnswer))
    }

    /// Sends a request, and asks for no answer.
    pub fn tell(&self, seat: Seat, traffic: Traffic, request: Request) {
        self.queue(seat, traffic, Call { request, reply: None });
    }

    fn queue(&self, seat: Seat, traffic: Traffic, call: Call) {
        if let Some(kinds) = self.channels.get(&seat) {
            // Dropping a call fails it.
            drop(kinds[traffic as usize].try_send(call));
        }
    }
}

type Unanswered = Mutex<BTreeMap<u64, oneshot::Sender<Response>>>;

struct Channel {
    host: host::Host,
    roster: Roster,
    caution: Caution,
    seat: Seat,
    traffic: Traffic,
}

impl Channel {
    async fn run(self, mut calls: mpsc::Receiver<Call>) {
        let mut last_failure = String::new();
        let mut first = None;
        loop {
            let (holder, dialled) = (self.roster.holder(self.seat), Instant::now());
            let mut only_greeting = None;
            let Err(error) = tokio::select! {
                biased;
                () = self.roster.replaced(self.seat, holder.generation) => continue,
                failed = self.converse(&holder, first.take(), &mut calls, &mut only_greeting) => failed,
            };
            let error = self.explain(error, only_greeting);
            let failure = error.to_string();
            let is_news = failure != last_failure || dialled.elapsed() > 2 * PATIENCE;
            if is_news && self.traffic == Traffic::Control {
                match error.kind() {
                    io::ErrorKind::Unsupported => {
                        tracing::error!(seat = self.seat, %error, "refused a peer")
                    }
                    _ => tracing::info!(seat = self.seat, %error, "out of touch with a peer"),
                }
                last_failure = failure;
            }
            while calls.try_recv().is_ok() {}
            sleep(REDIAL).await;
            first = timeout(REDIAL_IDLE, calls.recv()).await.ok().flatten();
        }
    }

    /// A peer that does not support this replica's version greets with an older one, and hangs up.
    fn explain(&self, error: io::Error, only_greeting: Option<ActiveVersion>) -> io::Error {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof, Unsupported};
        let has_hung_up = matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe);
        let ActiveVersion(own) = self.roster.version();
        match only_greeting {
            Some(ActiveVersion(theirs)) if has_hung_up && theirs < own => io::Error::new(
                Unsupported,
                format!(
                    "it greeted with version {theirs} and hung up, so it does not support version {own}; \
                     upgrade it as in docs/upgrading.md, and start it on the same folder"
                ),
            ),
            _ => error,
        }
    }

    /// Leaves the version of the peer's greeting in `only_greeting`, if it sent nothing more.
    async fn converse(
        &self,
        holder: &Member,
        first: Option<Call>,
        calls: &mut mpsc::Receiver<Call>,
        only_greeting: &mut Option<ActiveVersion>,
    ) -> io::Result<Infallible> {
        let connect = async {
            let stream = self.host.net.connect(&holder.address).await?;
            self.host.tls.connect(stream, Some(self.roster.identity()), holder.key).await
        };
        let (reader, mut writer) =
            frame::split(timeout(PATIENCE, connect).await??, FRAME_BYTES_MAX);
        self.caution.connected();
        let mut greetings = self.roster.greetings();
        writer.send(&encode(&greetings.current())).await?;
        let unanswered = Unanswered::default();
        tokio::select! {
            biased;
            failed = write_calls(writer, greetings, first, calls, &unanswered) => failed,
            failed = self.read_answers(holder, reader, &unanswered, only_greeting) => failed,
        }
    }

    async fn read_answers(
        &self,
        holder: &Member,
        mut reader: FrameReader,
        unanswered: &Unanswered,
        only_greeting: &mut Option<ActiveVersion>,
    ) -> io::Result<Infallible> {
        let (mut heard, mut is_first) = (Instant::now(), true);
        let mut check = pin!(sleep_until(heard + PATIENCE));
        let (mut claim, mut fenced) = (None, pin!(Fuse::terminated()));
        // Dialling again finds the latest process, if the address leads there by now.
        let stale =
            || denied("its process has yet to rejoin, or another has taken its seat".into());
        loop {
            let frame = tokio::select! {
                biased;
                frame = reader.next() => frame?.ok_or(io::ErrorKind::UnexpectedEof)?,
                () = &mut fenced => return Err(stale()),
                () = &mut check => {
                    if heard.elapsed() >= PATIENCE {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    check.as_mut().reset(heard + PATIENCE);
                    continue;
                }
            };
            heard = Instant::now();
            *only_greeting = None;
            match decode(&frame)? {
                ServerFrame::Hello(hello) => {
                    self.roster.greeted(&hello, holder.key)?;
                    *only_greeting = std::mem::take(&mut is_first).then_some(hello.version);
                    claim = hello.claim;
                    fenced.set(self.roster.fenced(self.seat, claim).fuse());
                }
                ServerFrame::Answer(..) if !self.roster.is_latest(self.seat, claim) => {
                    return Err(stale());
                }
                ServerFrame::Answer(id, response) => {
                    self.roster.confirm(self.seat, holder.key)?;
                    if let Some(reply) = unanswered.lock().remove(&id) {
                        drop(reply.send(response));
                    }
                }
            }
        }
    }
}

async fn write_calls(
    mut writer: FrameWriter,
    mut greetings: Greetings,
    mut next: Option<Call>,
    calls: &mut mpsc::Receiver<Call>,
    unanswered: &Unanswered,
) -> io::Result<Infallible> {
    let mut last_id = 0u64;
    loop {
        let call = match next.take() {
            Some(call) => call,
            None => tokio::select! {
                biased;
                call = calls.recv() => call.ok_or(io::ErrorKind::BrokenPipe)?,
                hello = greetings.next() => Call { request: Request::Hello(hello), reply: None },
            },
        };
        if !matches!(call.request, Request::Hello(_))
            && let Some(hello) = greetings.news()
        {
            writer.queue(&encode(&(None::<u64>, Request::Hello(hello))));
        }
        let id = call.reply.map(|reply| {
            last_id += 1;
            unanswered.lock().insert(last_id, reply);
            last_id
        });
        let frame = (id, call.request);
        writer.queue_with(|buffer| frame.serialize(buffer).expect("writing to memory cannot fail"));
        next = calls.try_recv().ok();
        if next.is_none() || writer.queued_bytes() >= WRITE_BYTES_MAX {
            writer.flush().await?;
        }
    }
}
