//! Takes connections, and keeps their number bounded without ever locking a newcomer out.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use admission::share::Share;
use admission::turns::Caller;
use host::{Listener, Throttle};
use tokio::task::JoinSet;
use wire::stream::is_loopback;

use super::{Services, session};
use crate::connection::{Connection, Outbox};
use crate::limits::*;

/// The rest after a failure to accept, as when file descriptors have run out.
const ACCEPT_REST: Duration = Duration::from_millis(10);
/// Evicted connections that still hold their sockets. Accepting waits for them beyond this.
const CLOSING_MAX: usize = 32;

pub async fn listen(mut listener: Box<dyn Listener>, services: Arc<Services>) {
    let node = &services.node;
    let is_plain = node.config.own().is_ok_and(|own| is_loopback(&own.client_address));
    let identity = (!is_plain).then(|| node.config.tls_identity());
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
                    if open.len() >= node.config.options.connections_max {
                        evict(&mut open);
                    }
                    id += 1;
                    let connection = Arc::new_cyclic(|own| Connection {
                        id,
                        caller: caller(&from, own.clone()),
                        identity: Default::default(),
                        outbox: Outbox::new(unsent.sibling()),
                        feeds: feeds.sibling(),
                        streams: streams.sibling(),
                        heard_at: node.now().into(),
                        is_redirected: false.into(),
                        junk: junk.sibling(),
                        metrics: node.metrics.clone(),
                    });
                    open.insert(id, connection.clone());
                    let session = session::run(stream, identity.clone(), connection, services.clone());
                    sessions.spawn(async move {
                        session.await;
                        id
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    evict(&mut open);
                    tokio::time::sleep(ACCEPT_REST).await;
                }
            }
        }
        node.metrics.connections.set(open.len() as i64);
    }
}

fn caller(address: &str, connection: Weak<Connection>) -> Caller {
    Caller::new(address, move || connection.upgrade().iter().for_each(|it| it.outbox.cut_off()))
}

/// Ends the connection that has been silent longest, sparing servers and then subscribers while there
/// are others.
fn evict(open: &mut BTreeMap<u64, Arc<Connection>>) {
    let idlest = open.values().min_by_key(|it| {
        (it.identity.get().is_some(), it.has_subscriptions(), it.heard_at.load(Relaxed))
    });
    if let Some(connection) = idlest.map(|it| it.id).and_then(|id| open.remove(&id)) {
        connection.outbox.cut_off();
    }
}
