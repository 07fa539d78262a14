//! Calls from the ledger's observers and feed servers.

use std::sync::Arc;

use wire::stream::Response;
use wire::{Hash, KEPT_RANGES_MAX, Kept, Key, Refusal, ServerGreeting, Signature};

use super::{Reply, Services};
use crate::connection::Connection;
use crate::reports::{Report, for_consensus};

impl Services {
    /// Notes that `connection` is from the listed server `key`, if that has signed its `challenge`.
    pub(super) fn identify(
        &self,
        connection: &Connection,
        challenge: Option<Hash>,
        (key, signature): (Key, Signature),
    ) -> Result<Response, Refusal> {
        let (config, listed) = (&self.node.config, self.node.config.servers());
        let challenge = challenge.ok_or_else(|| Refusal::invalid("Challenge must come first"))?;
        Refusal::unless(
            listed.has_observer(key) || listed.has_feed_server(key),
            "that key is not in this replica's list of servers",
        )?;
        let ((deployment, ledger), replica) = (config.origin(), config.identity.public());
        let greeting = ServerGreeting { deployment, ledger, replica, challenge };
        if !key.verifies(&greeting.signing_bytes(), &signature) {
            return Err(Refusal::BadSignature);
        }
        let first = *connection.identity.get_or_init(|| key);
        Refusal::unless(first == key, "this connection has proved another identity")?;
        Ok(Response::Accepted)
    }

    /// Refuses a caller that is not, or no longer, a listed feed server.
    pub(super) fn require_feed_server(&self, connection: &Connection) -> Result<(), Refusal> {
        let listed = self.node.config.servers();
        let is_listed = connection.identity.get().is_some_and(|it| listed.has_feed_server(*it));
        Refusal::unless(is_listed, "only a listed feed server may ask that, after Identify")
    }

    /// The listed observer that `connection` is from, if it has proved that.
    pub(super) fn observer_on(&self, connection: &Connection) -> Option<Key> {
        connection.identity.get().copied().filter(|it| self.node.config.servers().has_observer(*it))
    }

    pub(super) fn hear_report(
        &self,
        connection: &Connection,
        kept: Kept,
    ) -> Result<Response, Refusal> {
        let listed = self.node.config.servers();
        let Some(observer) = self.observer_on(connection) else {
            return Err(Refusal::invalid("only a listed observer may report, after Identify"));
        };
        Refusal::unless_within("ranges", kept.records.len(), KEPT_RANGES_MAX)?;
        self.node.consensus.hear_observer(observer.0, for_consensus(&kept));
        self.node.reports.hear(observer, Report { kept, heard_at: self.node.now() }, &listed);
        Ok(Response::Accepted)
    }
}

/// Answers [`Base`](wire::stream::Request::Base).
pub async fn base(services: Arc<Services>, reply: Reply) {
    let base =
        services.node.consensus.base().await.filter(|_| services.node.require_sound().is_ok());
    let base = base.map(|(index, will_last)| Response::Base { index, will_last });
    reply.answer(base.ok_or_else(|| Refusal::unavailable("this replica keeps no base")));
}

/// Sends this replica's recent hashes, and then each new one. Returns why it had to stop.
pub async fn fingerprints(services: Arc<Services>, reply: Reply) -> Refusal {
    let (mut recent, mut sent) = (services.node.fingerprints.subscribe(), 0);
    loop {
        reply.connection.outbox.room().await;
        if let Err(refusal) = services.node.require_sound() {
            return refusal;
        }
        let news = recent.borrow_and_update().since(&mut sent);
        news.into_iter().for_each(|it| reply.send(Response::Fingerprint(it)));
        recent.changed().await.expect("the node keeps the sender");
    }
}
