//! The listening side: admits the holders of the seats, and passes their requests on in order.
//!
//! A fenced process stays connected, so that it hears why, and all that it asks is declined.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use host::frame::{self, FrameReader, FrameWriter};
use host::tls::PublicKey;
use host::{Listener, Stream};
use tokio::io::BufReader;
use tokio::task::{JoinSet, coop};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

use crate::format::{decode, encode};
use crate::leadership::Event;
use crate::net::protocol::{Hello, Request, Response, ServerFrame};
use crate::net::roster::Greetings;
use crate::net::{FRAME_BYTES_MAX, KEEPALIVE, PATIENCE};
use crate::node::endorsements::hear;
use crate::service::{Caller, Service};

/// Handshakes under way at once. A newcomer displaces the oldest, so that strangers who connect
/// and say nothing cannot keep a peer out.
const HANDSHAKES_MAX: usize = 64;
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// TLS asks for 4 KiB at a time, which would take a dozen system calls for an ordinary block.
const READ_BYTES: usize = 128 << 10;

struct Connection {
    caller: Caller,
    key: PublicKey,
    reader: FrameReader,
    writer: FrameWriter,
    greetings: Greetings,
    /// When its last frame arrived.
    heard_at: Instant,
}

/// Serves until dropped, which closes every connection.
pub(crate) async fn serve(listener: &mut dyn Listener, service: &Arc<Service>) {
    let mut handshakes = JoinSet::new();
    let mut by_age = std::collections::VecDeque::new();
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            accepted = listener.accept() => {
                let Ok((stream, from)) = accepted else {
                    sleep(ACCEPT_RETRY).await;
                    continue;
                };
                let admitted = timeout(PATIENCE, admit(stream, service.clone()));
                by_age.push_back(handshakes.spawn(admitted.map(|admitted| (from, admitted))));
                by_age.retain(|handshake| !handshake.is_finished());
                if by_age.len() > HANDSHAKES_MAX && let Some(oldest) = by_age.pop_front() {
                    oldest.abort();
                }
            }
            Some(finished) = handshakes.join_next() => match finished {
                Ok((_, Ok(Ok(connection)))) => drop(connections.spawn(connection.run(service.clone()))),
                Ok((from, Ok(Err(error)))) => tracing::debug!(from, %error, "turned a caller away"),
                _ => {}
            },
            Some(_) = connections.join_next() => {}
        }
    }
}

async fn admit(stream: Stream, service: Arc<Service>) -> io::Result<Connection> {
    let (host, roster) = (&service.node.host, &service.node.roster);
    let stream = Box::new(BufReader::with_capacity(READ_BYTES, stream));
    let (stream, key) = host.tls.accept(stream, roster.identity()).await?;
    let key = key.ok_or(io::ErrorKind::PermissionDenied)?;
    let (mut reader, mut writer) = frame::split(stream, FRAME_BYTES_MAX);
    // Even to a stranger: this is how a replaced replica finds out. It holds nothing secret.
    let mut greetings = roster.greetings();
    writer.send(&encode(&ServerFrame::Hello(greetings.current()))).await?;
    if !roster.members().iter().any(|member| member.key == key) {
        writer.close().await?;
        // Hanging up at once could reset the connection before the greeting is read.
        sleep(KEEPALIVE).await;
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, "its key holds no seat"));
    }
    let hello: Hello = decode(&reader.next().await?.ok_or(io::ErrorKind::UnexpectedEof)?)?;
    roster.greeted(&hello, key)?;
    let Hello { seat, claim, .. } = hello;
    service.note_caller(seat);
    let caller = Caller { seat, generation: roster.holder(seat).generation, claim };
    Ok(Connection { caller, key, reader, writer, greetings, heard_at: Instant::now() })
}

impl Connection {
    async fn run(mut self, service: Arc<Service>) {
        if let Err(error) = self.answer_requests(&service).await {
            tracing::debug!(seat = self.caller.seat, %error, "a peer's connection failed");
        }
        // One that was given up in an earlier fault may close long after, and says nothing of its peer now.
        let was_in_use = self.heard_at.elapsed() < service.node.config.tuning.silence;
        if was_in_use && service.node.roster.is_latest(self.caller.seat, self.caller.claim) {
            service.node.note(Event::HungUp(self.caller.seat));
        }
    }

    async fn answer_requests(&mut self, service: &Service) -> io::Result<()> {
        let roster = &service.node.roster;
        let mut answering = FuturesUnordered::new();
        // All connections tick together, so that an idle replica wakes once for them.
        let mut keepalive = interval_at(service.began, KEEPALIVE);
        keepalive.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                biased;
                Some(answer) = answering.next() => {
                    let mut next = Some(answer);
                    while let Some((id, response)) = next {
                        self.queue_answer(id, response);
                        next = answering.next().now_or_never().flatten();
                    }
                }
                _ = keepalive.tick() => {
                    self.writer.queue(&encode(&ServerFrame::Hello(self.greetings.current())));
                }
                frame = self.reader.next() => {
                    let Some(frame) = frame? else { return Ok(()) };
                    self.heard_at = Instant::now();
                    let caller = self.caller;
                    roster.confirm(caller.seat, self.key)?;
                    match decode::<(Option<u64>, Request)>(&frame)? {
                        (_, Request::Hello(hello)) => {
                            roster.greeted(&hello, self.key)?;
                            self.caller.claim = hello.claim;
                        }
                        (id, _) if !roster.is_latest(caller.seat, caller.claim) => {
                            self.queue_answer(id, Response::Declined);
                        }
                        (_, Request::Note(bytes)) => service.note(caller.seat, bytes),
                        (_, Request::Echo) => service.node.note(Event::Dialled(caller.seat)),
                        (_, Request::Cut { position, hash, endorsement }) => {
                            hear(&service.node, caller.seat, position, hash, endorsement);
                        }
                        (_, Request::Pulse { is_last }) => {
                            service.node.note(Event::Pulse { from: caller.seat, is_last });
                        }
                        // The first poll hands a request to Raft. If it could be made to yield,
                        // a later append might overtake it.
                        (id, request) => answering.push(coop::unconstrained(
                            service.answer(caller, request).map(move |response| (id, response)),
                        )),
                    }
                }
                hello = self.greetings.next() => {
                    self.writer.queue(&encode(&ServerFrame::Hello(hello)));
                }
            }
            if self.writer.queued_bytes() > 0 {
                self.writer.flush().await?;
            }
        }
    }

    fn queue_answer(&mut self, id: Option<u64>, response: Response) {
        let Some(id) = id else { return };
        if let Some(hello) = self.greetings.news() {
            self.writer.queue(&encode(&ServerFrame::Hello(hello)));
        }
        self.writer.queue(&encode(&ServerFrame::Answer(id, response)));
    }
}
