//! Takes connections, and keeps their number bounded.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use admission::share::Share;
use admission::turns::{Caller, Source, source_of};
use host::frame::FrameReader;
use host::tls::Identity;
use host::{Host, Listener, Stream, Throttle};
use tokio::task::JoinSet;
use tokio::time::timeout;
use wire::Refusal;
use wire::stream::{CALL_BYTES_MAX, is_loopback};

use crate::Config;
use crate::connection::{Connection, Outbox, Reply};
use crate::limits::*;
use crate::metrics::Metrics;

/// The rest after a failure to accept, as when file descriptors have run out.
const ACCEPT_REST: Duration = Duration::from_millis(10);
/// A connection is at work for this many microseconds after a call, and while it has a subscription.
const WORK_MICROS: u64 = 10_000_000;
/// Evicted connections that still hold their sockets. Accepting waits for them beyond this.
const CLOSING_MAX: usize = 32;

/// What all of a server's connections have in common.
pub struct Listening {
    pub host: Host,
    /// Connections are plain without one.
    pub identity: Option<Identity>,
    pub connections_max: usize,
    /// How many the port has taken, those that were refused included.
    pub accepted: Arc<AtomicU64>,
    pub metrics: Arc<Metrics>,
}

impl Listening {
    /// For a server that is listed at this `address`.
    pub fn new(host: &Host, config: &Config, address: &str, metrics: Arc<Metrics>) -> Self {
        let identity = (!is_loopback(address)).then(|| config.tls_identity());
        let connections_max = config.options.connections_max;
        Self { host: host.clone(), identity, connections_max, accepted: Arc::default(), metrics }
    }
}

/// A connection that has yet to be served.
pub struct Accepted {
    pub connection: Arc<Connection>,
    stream: Stream,
    listening: Arc<Listening>,
}

impl Accepted {
    pub(super) fn host(&self) -> &Host {
        &self.listening.host
    }

    /// Has its calls `read`, and writes their answers, until either ends or it is cut off.
    pub async fn serve<F>(self, read: impl FnOnce(FrameReader) -> F)
    where
        F: Future<Output = io::Result<()>>,
    {
        let Self { connection, stream, listening } = self;
        let (Listening { host, identity, metrics, .. }, outbox) = (&*listening, &connection.outbox);
        let serving = async {
            let stream = match identity {
                Some(own) => timeout(GREETING_TIME_MAX, host.tls.accept(stream, own)).await??.0,
                None => stream,
            };
            let (reading, writing) = tokio::io::split(stream);
            let calls = async {
                let ended = read(FrameReader::new(reading, CALL_BYTES_MAX)).await;
                if let Some(error) =
                    ended.as_ref().err().filter(|it| it.kind() == io::ErrorKind::InvalidData)
                {
                    let reply = Reply { connection: connection.clone(), call: 0, signed_as: None };
                    reply.refuse(Refusal::Malformed { cause: error.to_string() });
                }
                _ = timeout(GREETING_TIME_MAX, outbox.unsent_at_most(0)).await;
                ended
            };
            tokio::select! {
                ended = calls => ended,
                ended = outbox.pump(writing) => ended,
            }
        };
        let ended = tokio::select! {
            ended = serving => ended,
            () = outbox.is_cut_off() => {
                metrics.connections_cut.inc();
                Ok(())
            }
        };
        tracing::debug!(connection = connection.id, ?ended, "a connection ended");
        outbox.cut_off();
    }
}

/// Runs a `session` for each connection.
pub async fn listen<F: Future<Output = ()> + Send + 'static>(
    mut listener: Box<dyn Listener>,
    listening: Listening,
    session: impl Fn(Accepted) -> F,
) {
    let listening = Arc::new(listening);
    listening.metrics.connections_max.set(listening.connections_max as i64);
    let unsent = Share::new(UNSENT_BYTES_MAX, UNSENT_BYTES_ASSURED);
    let feeds = Share::new(FEEDS_MAX, FEEDS_ASSURED);
    let streams = Share::new(STREAMS_MAX, STREAMS_ASSURED);
    let junk = Throttle::new(JUNK_CREDIT);
    let (mut open, mut sessions, mut id) = (BTreeMap::new(), JoinSet::new(), 0);
    loop {
        tokio::select! {
            Some(ended) = sessions.join_next() => {
                open.remove(&ended.expect("a session does not panic"));
            }
            accepted = listener.accept(), if sessions.len() < open.len() + CLOSING_MAX => match accepted {
                Ok((stream, from)) => {
                    listening.accepted.fetch_add(1, Relaxed);
                    let now = listening.host.clock.boot_micros();
                    if open.len() >= listening.connections_max && !evict(&mut open, source_of(&from), now) {
                        listening.metrics.connections_refused.inc();
                        continue;
                    }
                    id += 1;
                    let connection = Arc::new_cyclic(|own| Connection {
                        id,
                        caller: caller(&from, own.clone()),
                        identity: Default::default(),
                        outbox: Outbox::new(unsent.sibling()),
                        feeds: feeds.sibling(),
                        streams: streams.sibling(),
                        heard_at: 0.into(),
                        is_redirected: false.into(),
                        junk: junk.sibling(),
                        metrics: listening.metrics.clone(),
                    });
                    open.insert(id, connection.clone());
                    let session = session(Accepted { connection, stream, listening: listening.clone() });
                    sessions.spawn(async move {
                        session.await;
                        id
                    });
                    // With a crowd's handshakes all under way, answers would be so late that callers dial again.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    evict(&mut open, None, listening.host.clock.boot_micros());
                    tokio::time::sleep(ACCEPT_REST).await;
                }
            }
        }
        listening.metrics.connections.set(open.len() as i64);
    }
}

fn caller(address: &str, connection: Weak<Connection>) -> Caller {
    Caller::new(address, move || connection.upgrade().iter().for_each(|it| it.outbox.cut_off()))
}

fn evict(open: &mut BTreeMap<u64, Arc<Connection>>, newcomer: Source, now: u64) -> bool {
    let leaving = one_to_end(open.values(), newcomer, now).and_then(|id| open.remove(&id));
    leaving.inspect(|it| it.outbox.cut_off()).is_some()
}

/// The connection that makes way for a newcomer, if one is not at work, or another address has more than its share.
/// Otherwise each that was ended would dial again and end another. Listed servers are spared.
pub(super) fn one_to_end<'a>(
    open: impl Iterator<Item = &'a Arc<Connection>> + Clone,
    newcomer: Source,
    now: u64,
) -> Option<u64> {
    let clients = || open.clone().filter(|it| it.identity.get().is_none());
    let by_silence = |it: &&Arc<Connection>| (it.has_subscriptions(), it.heard_at.load(Relaxed));
    let mut counts = BTreeMap::from([(newcomer, 0)]);
    clients().for_each(|it| *counts.entry(it.caller.source()).or_default() += 1);
    // A newcomer has yet to do any work, so an address that has more must not replace it.
    let larger = clients().filter(|it| counts[&it.caller.source()] >= counts[&newcomer]);
    let idle = larger.min_by_key(by_silence).filter(|it| {
        let (has_subscriptions, heard_at) = by_silence(it);
        !has_subscriptions && (heard_at == 0 || now.saturating_sub(heard_at) > WORK_MICROS)
    });
    let leaving = idle.or_else(|| {
        let (largest, count) = counts.iter().max_by_key(|(_, count)| **count)?;
        let its = clients().filter(|it| it.caller.source() == *largest);
        its.min_by_key(by_silence).filter(|_| *count > counts[&newcomer] + 1)
    });
    leaving.map(|it| it.id)
}
