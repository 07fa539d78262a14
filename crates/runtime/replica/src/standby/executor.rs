//! A replica's executor, with nobody to read its results.

use std::io;
use std::sync::{Arc, OnceLock};

use consensus::Status;
use futures::future::BoxFuture;
use host::Host;
use ledger::Rules;
use tokio::sync::watch;
use tokio::task::JoinSet;
use wire::{BlockInfo, ReplicaId, SecretKey, Version};

use crate::execute::{History, Machine, Outputs};
use crate::metrics::Metrics;

/// Also returns the ledger's name in replication. `status` must have the log's last term.
pub async fn start<R: Rules>(
    host: &Host,
    standby: &super::Config,
    status: watch::Receiver<Status>,
    tasks: &mut JoinSet<()>,
) -> (Machine<R>, String) {
    // Execution signs nothing. Its identity only labels the verdicts that it stores.
    let config = crate::Config {
        deployment: standby.deployment.clone(),
        ledger: standby.ledger,
        replica: ReplicaId(0),
        identity: SecretKey::from_phrase("standby"),
        server_updates: None,
        link_keys: Arc::new(Vec::new()),
        folder: standby.folder.clone(),
        options: crate::Options::default(),
    };
    let outputs = Outputs {
        publish: Arc::new(drop),
        head: watch::Sender::new(None),
        replicas: watch::Sender::new(vec![]),
        version: watch::Sender::new(Version::LAST_AUTOMATIC),
        diverged: Arc::default(),
        given_up: Arc::default(),
        status: Arc::new(OnceLock::from(status)),
        history: Arc::new(NoHistory),
        metrics: Arc::new(Metrics::new()),
    };
    let machine = Machine::new(host, &config, outputs);
    machine.rechecks().recall().await;
    tasks.spawn(machine.rechecks().keep());
    tasks.spawn(machine.copy_between_blocks());
    (machine, config.group())
}

/// A backup holds no records.
struct NoHistory;

impl History for NoHistory {
    fn reopen(&self, _: BlockInfo, _: &[wire::Restore], _: bool) {}

    fn disown(&self) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn last_on_disk(self: Arc<Self>, _: Option<u64>) -> BoxFuture<'static, Option<u64>> {
        Box::pin(async { None })
    }

    fn save(self: Arc<Self>) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
}
