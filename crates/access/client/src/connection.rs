//! One connection to one server, shared by any number of calls and subscriptions.
//!
//! It never retries. When it ends, everything that waits on it is told so.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::Host;
use host::frame::{self, FrameReader, FrameWriter};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::DropGuard;
use wire::stream::{self, ANSWER_BYTES_MAX, Answer, CALL_BYTES_MAX, Call, Request, Response};
use wire::{
    DeploymentId, Event, Key, LedgerId, Refusal, ReplicaInfo, ServerInfo, Stamp, decode, encode,
};

use crate::Heading;
use crate::driver::{
    Activity, Body, Delivery, Driver, Mark, OWN_CALL, Outgoing, Shared, Subscriber,
};

/// How long connecting, TLS and the greeting may take together.
pub(crate) const OPENING_MAX: Duration = Duration::from_secs(4);
/// How opening fails if the server does not know the ledger.
pub(crate) const LACKS_LEDGER: io::ErrorKind = io::ErrorKind::Unsupported;
/// A probe's answer may take this much longer than a greeting did.
const PROBE_TIME_SPARE: Duration = Duration::from_millis(500);
/// A greeting that took longer has mostly waited for a cut to heal.
const GREETING_COUNTED_MAX: Duration = Duration::from_millis(500);
/// The time between attempts to connect, which is longer than a round trip between continents.
const DIAL_GAP: Duration = Duration::from_millis(400);

/// Where a server is, and the key that it must prove. Only loopback goes without TLS.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub address: String,
    pub identity: Option<Key>,
}

impl Endpoint {
    /// Connects, and checks the server's identity unless it is on loopback.
    pub async fn dial(&self, host: &Host) -> io::Result<host::Stream> {
        self.dial_noting(host, || {}).await
    }

    /// The same, but calls `connected` once the server's kernel has taken the connection.
    async fn dial_noting(&self, host: &Host, connected: impl FnOnce()) -> io::Result<host::Stream> {
        let Endpoint { address, identity } = self;
        let pinned = match stream::is_loopback(address) {
            true => None,
            false => {
                Some(identity.ok_or_else(|| self.failed(&"off loopback, its identity is needed"))?)
            }
        };
        let mut socket = connect(host, address).await?;
        connected();
        if let Some(identity) = pinned {
            socket = host
                .tls
                .connect(socket, None, identity.0)
                .await
                .map_err(|why| self.failed(&why))?;
        }
        Ok(socket)
    }

    fn failed(&self, why: &dyn std::fmt::Display) -> io::Error {
        io::Error::other(format!("{}: {why}", self.address))
    }
}

impl From<&ReplicaInfo> for Endpoint {
    fn from(replica: &ReplicaInfo) -> Self {
        Self { address: replica.client_address.clone(), identity: Some(replica.identity) }
    }
}

impl From<&ServerInfo> for Endpoint {
    fn from(server: &ServerInfo) -> Self {
        Self { address: server.client_address.clone(), identity: Some(server.identity) }
    }
}

/// Reads `host:port` or `identity@host:port`.
impl std::str::FromStr for Endpoint {
    type Err = wire::ParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (identity, address) = match text.split_once('@') {
            Some((_, address)) if stream::is_loopback(address) => {
                let expected = "an address where a key can be checked, since loopback has no TLS";
                return Err(wire::ParseError::new(address, expected));
            }
            Some((identity, address)) => (Some(identity.parse()?), address),
            None => (None, text),
        };
        Ok(Self { address: address.to_owned(), identity })
    }
}

/// What to do when a subscriber falls behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overflow {
    /// End the subscription, so that it holds up nothing else on the connection.
    End,
    /// Stop reading from the server. For a subscription with a connection to itself.
    Wait,
}

impl Overflow {
    /// How many responses may wait for the subscriber, which is also the most that it gets in one
    /// turn of a busy thread. Feeds send many small ones, and records and proofs few large ones.
    fn queue_max(self, request: &Request) -> usize {
        match (self, request) {
            (Overflow::End, _) => 1_024,
            (Overflow::Wait, Request::Subscribe { .. } | Request::Resume { .. }) => 8_192,
            (Overflow::Wait, _) => 64,
        }
    }
}

/// An open connection. It closes when its last clone and subscription are dropped.
#[derive(Clone)]
pub struct Connection(Arc<Handle>);

struct Handle {
    outgoing: mpsc::UnboundedSender<Outgoing>,
    shared: Arc<Shared>,
    welcomed_at: Stamp,
    greeting_time: Duration,
    /// The follower that passes it on to the leader, if one does.
    through: Option<Endpoint>,
    next_id: AtomicU64,
    _close: DropGuard,
}

impl Connection {
    /// Connects and exchanges greetings.
    pub async fn open(
        host: &Host,
        endpoint: &Endpoint,
        deployment: DeploymentId,
        ledger: LedgerId,
    ) -> io::Result<Self> {
        Self::open_through(host, endpoint, None, deployment, ledger).await
    }

    /// Like [`open`](Self::open), but has that server pass the connection on to this `leader`, if any.
    pub(crate) async fn open_through(
        host: &Host,
        endpoint: &Endpoint,
        leader: Option<Key>,
        deployment: DeploymentId,
        ledger: LedgerId,
    ) -> io::Result<Self> {
        Self::open_until(host, endpoint, leader, deployment, ledger, || {}, sleep(OPENING_MAX))
            .await
    }

    /// The same, but calls `connected` once the server's kernel has taken it, and gives up at `deadline`.
    pub(crate) async fn open_until(
        host: &Host,
        endpoint: &Endpoint,
        leader: Option<Key>,
        deployment: DeploymentId,
        ledger: LedgerId,
        connected: impl FnOnce(),
        deadline: impl Future<Output = ()>,
    ) -> io::Result<Self> {
        let hello = Request::Hello { version: stream::VERSION, deployment, ledger };
        let greeting = async {
            let greeted = greet(host, endpoint, leader, hello, connected).await?;
            greeted.map_err(|why| {
                let is_lacking = matches!(why, Refusal::UnknownLedger { .. });
                let kind = if is_lacking { LACKS_LEDGER } else { io::ErrorKind::Other };
                io::Error::new(kind, format!("{}: {why}", endpoint.address))
            })
        };
        let began = Instant::now();
        let (reader, writer, welcomed_at) = tokio::select! {
            biased;
            greeted = greeting => greeted?,
            () = deadline => {
                let why = format!("{} is silent", endpoint.address);
                return Err(io::Error::new(io::ErrorKind::TimedOut, why));
            }
        };
        let (outgoing, shared) = Driver::spawn(reader, writer);
        let _close = shared.closed.clone().drop_guard();
        let next_id = AtomicU64::new(OWN_CALL + 1);
        let greeting_time = began.elapsed();
        let through = leader.map(|_| endpoint.clone());
        Ok(Self(Arc::new(Handle {
            outgoing,
            shared,
            welcomed_at,
            greeting_time,
            through,
            next_id,
            _close,
        })))
    }

    /// Sends `request` at once. The answer is `None` if the connection ends first.
    pub fn call(&self, request: &Request) -> impl Future<Output = Option<Response>> + use<> {
        let answer = self.call_encoded(encode(request).into());
        async { answer.await.ok().map(|it| *it) }
    }

    pub(crate) fn call_encoded(&self, request: Bytes) -> oneshot::Receiver<Box<Response>> {
        self.submit_encoded(request, None)
    }

    /// The same for a command. A connection is first come, first served, so on a narrow path a cancel waits
    /// for the orders ahead of it. Those are shed here once they have waited for `wait_max`.
    pub(crate) fn submit_encoded(
        &self,
        request: Bytes,
        wait_max: Option<Duration>,
    ) -> oneshot::Receiver<Box<Response>> {
        let (sender, answer) = oneshot::channel();
        match Refusal::unless_within("bytes", request.len() + size_of::<u64>(), CALL_BYTES_MAX) {
            Ok(()) => self.send(match wait_max {
                Some(it) => Outgoing::Orders(self.new_id(), request, sender, Instant::now() + it),
                None => Outgoing::Call(self.new_id(), request, sender),
            }),
            Err(refusal) => drop(sender.send(Response::Refused(refusal).into())),
        }
        answer
    }

    /// Sends a request that has many responses. They carry `tag`.
    pub fn subscribe(&self, tag: u64, request: &Request, overflow: Overflow) -> Subscription {
        let (sender, responses) = mpsc::channel(overflow.queue_max(request));
        let mut subscription = Subscription {
            connection: self.clone(),
            ids: vec![],
            overflow,
            sender: sender.downgrade(),
            responses,
            peeked: None,
            marked_from: 0,
            read_through: Mark::default(),
        };
        subscription.add(tag, request);
        subscription
    }

    /// Asks for a feed whose items go to `responses` undecoded, and returns the call's id.
    pub(crate) fn subscribe_encoded(
        &self,
        tag: u64,
        request: &Request,
        responses: mpsc::Sender<Delivery>,
    ) -> u64 {
        let (id, overflow) = (self.new_id(), Overflow::Wait);
        let subscriber =
            Subscriber { tag, responses, is_feed: true, wants_encoded: true, overflow };
        self.send(Outgoing::Subscribe(id, encode(request).into(), subscriber));
        id
    }

    pub(crate) fn unsubscribe(&self, call: u64) {
        self.send(Outgoing::Unsubscribe(call));
    }

    /// Ends the connection for all its users.
    pub fn close(&self) {
        self.0.shared.closed.cancel();
    }

    pub fn is_closed(&self) -> bool {
        self.0.shared.closed.is_cancelled()
    }

    /// Whether both are clones of one connection.
    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Waits until the connection has ended.
    pub async fn closed(&self) {
        self.0.shared.closed.cancelled().await
    }

    /// The ledger's clock when the connection opened.
    pub(crate) fn welcomed_at(&self) -> Stamp {
        self.0.welcomed_at
    }

    /// Asks the server how far this connection's feeds have come. They hear the answer themselves.
    pub(crate) fn ask_for_mark(&self) {
        self.send(Outgoing::Mark(self.new_id()));
    }

    /// Ends this connection unless it shows life about as quickly as a `fresh` one to the same server.
    pub(crate) fn probe(&self, fresh: &Connection) {
        self.probe_within(PROBE_TIME_SPARE + fresh.0.greeting_time.min(GREETING_COUNTED_MAX));
    }

    /// Ends this connection unless it shows life within this `time`.
    pub(crate) fn probe_within(&self, time: Duration) {
        self.send(Outgoing::Probe(time));
    }

    pub(crate) fn greeting_time(&self) -> Duration {
        self.0.greeting_time
    }

    pub(crate) fn through(&self) -> Option<&Endpoint> {
        self.0.through.as_ref()
    }

    pub(crate) fn activity(&self) -> Activity {
        *self.0.shared.activity.lock()
    }

    /// Whether all that has arrived has been read. If not, a delay may be this process's own.
    pub(crate) fn is_drained(&self) -> bool {
        self.0.shared.is_drained.load(Ordering::Relaxed)
    }

    pub(crate) fn new_id(&self) -> u64 {
        self.0.next_id.fetch_add(1, Ordering::AcqRel)
    }

    /// After the end, this drops the sender inside `outgoing`, which tells whoever waits.
    fn send(&self, outgoing: Outgoing) {
        let _ = self.0.outgoing.send(outgoing);
    }
}

/// The responses to one request or several, in one queue. Dropping it unsubscribes.
pub struct Subscription {
    connection: Connection,
    ids: Vec<u64>,
    overflow: Overflow,
    sender: mpsc::WeakSender<Delivery>,
    responses: mpsc::Receiver<Delivery>,
    /// It comes before those.
    peeked: Option<Delivery>,
    /// A mark with this call id or a later one was asked for after all of its requests.
    marked_from: u64,
    read_through: Mark,
}

impl Subscription {
    /// The next response and its tag, or `None` once the subscription has ended. Cancel-safe.
    pub async fn next(&mut self) -> Option<(u64, Response)> {
        let Delivery { mark, response } = match self.peeked.take() {
            Some(peeked) => peeked,
            None => self.responses.recv().await?,
        };
        self.pass(mark);
        let (tag, response) = match response? {
            (tag, Body::Decoded(response)) => (tag, response),
            (tag, Body::Update(Heading { sequence, at, .. }, events)) => {
                return Some((tag, Response::Update { sequence, at, events }));
            }
            (_, Body::Encoded(_)) => unreachable!("it asked for none"),
        };
        // A restore takes blocks back, and a gateway's snapshot may be older than its last mark.
        if let Response::Snapshot { at, .. } = *response
            && at.number < self.read_through.sent_through
        {
            (self.read_through, self.marked_from) = (Mark::default(), self.connection.new_id());
        }
        Some((tag, *response))
    }

    /// The next response and its tag, if it is an update and has already come.
    pub(crate) fn ready_update(&mut self) -> Option<(u64, Heading, Vec<Event>)> {
        match self.peeked.take().or_else(|| self.responses.try_recv().ok())? {
            Delivery { mark, response: Some((tag, Body::Update(heading, events))) } => {
                self.pass(mark);
                Some((tag, heading, events))
            }
            other => {
                self.peeked = Some(other);
                None
            }
        }
    }

    /// A later mark is lower while other feeds on the connection are starting.
    fn pass(&mut self, mark: Mark) {
        if mark.call >= self.marked_from && mark.sent_through >= self.read_through.sent_through {
            self.read_through = mark;
        }
    }

    /// Takes in the connection's latest mark, if all that came before it has been read. The
    /// subscription must not have been refused.
    pub(crate) fn pass_latest_mark(&mut self) {
        let mark = self.connection.activity().mark;
        if self.peeked.is_none() && self.responses.is_empty() && !self.responses.is_closed() {
            self.pass(mark);
        }
    }

    /// The mark up to which every update of its feeds has been read, as far as is known.
    pub(crate) fn read_through(&self) -> Mark {
        self.read_through
    }

    /// Sends another request. With several, only [`Overflow::Wait`] keeps them all going.
    pub(crate) fn add(&mut self, tag: u64, request: &Request) {
        self.marked_from = u64::MAX;
        self.read_through.cover(request);
        let Some(responses) = self.sender.upgrade() else { return };
        let (id, is_feed) = (
            self.connection.new_id(),
            matches!(request, Request::Subscribe { .. } | Request::Resume { .. }),
        );
        let subscriber =
            Subscriber { tag, responses, is_feed, wants_encoded: false, overflow: self.overflow };
        self.connection.send(Outgoing::Subscribe(id, encode(request).into(), subscriber));
        self.ids.push(id);
        self.marked_from = self.connection.new_id();
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        if self.connection.is_closed() {
            return;
        }
        for id in &self.ids {
            self.connection.unsubscribe(*id);
        }
    }
}

/// Dials again beside any attempt that hangs. TCP's own tries soon come seconds apart, which would
/// keep a client waiting after a cut in the network has healed.
async fn connect(host: &Host, address: &str) -> io::Result<host::Stream> {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(host.net.connect(address));
        if let Ok(Some(connected)) = timeout(DIAL_GAP, attempts.next()).await {
            return connected;
        }
    }
}

async fn greet(
    host: &Host,
    endpoint: &Endpoint,
    leader: Option<Key>,
    hello: Request,
    connected: impl FnOnce(),
) -> io::Result<Result<(FrameReader, FrameWriter, Stamp), Refusal>> {
    let failed = |why: &dyn std::fmt::Display| endpoint.failed(why);
    let socket = endpoint.dial_noting(host, connected).await?;
    let (mut reader, mut writer) = frame::split(socket, ANSWER_BYTES_MAX);
    if let Some(leader) = leader {
        writer.queue(&encode(&Call { id: OWN_CALL, request: Request::Forward { leader } }));
    }
    writer.send(&encode(&Call { id: OWN_CALL, request: hello })).await?;
    let answer = reader.next().await.map_err(|why| failed(&why))?;
    match answer.map(|frame| decode::<Answer>(&frame).map(|answer| answer.response)) {
        Some(Ok(Response::Welcome { now, .. })) => Ok(Ok((reader, writer, now))),
        Some(Ok(Response::Refused(refusal))) => Ok(Err(refusal)),
        _ => Err(failed(&"it did not greet as a Tidewater server does")),
    }
}
