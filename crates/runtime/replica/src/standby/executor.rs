//! A replica's executor, outside a replica.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use futures::future::BoxFuture;
use host::Host;
use ledger::Rules;
use tokio::sync::watch;
use tokio::task::JoinSet;
use wire::{BlockInfo, Deployment, LedgerId, ReplicaId, SecretKey, Version};

use crate::Config;
use crate::execute::{History, Machine, Outputs};
use crate::metrics::Metrics;

/// A replica's configuration, for a process that holds no seat and no link key.
pub fn config_for_execution(
    deployment: Arc<Deployment>,
    ledger: LedgerId,
    identity: SecretKey,
    folder: PathBuf,
) -> Config {
    Config {
        deployment,
        server_updates: None,
        ledger,
        replica: ReplicaId(0),
        identity,
        link_keys: Arc::new(Vec::new()),
        folder,
        options: crate::Options::default(),
    }
}

/// Outputs that nobody reads.
pub fn outputs() -> Outputs {
    Outputs {
        publish: Arc::new(drop),
        head: watch::Sender::new(None),
        replicas: watch::Sender::new(vec![]),
        version: watch::Sender::new(Version::LAST_AUTOMATIC),
        diverged: Arc::default(),
        given_up: Arc::default(),
        status: Arc::default(),
        history: Arc::new(NoHistory),
        metrics: Arc::new(Metrics::new()),
    }
}

pub async fn start<R: Rules>(
    host: &Host,
    config: &Config,
    outputs: Outputs,
    tasks: &mut JoinSet<()>,
) -> Machine<R> {
    let machine = Machine::new(host, config, outputs);
    machine.rechecks().recall().await;
    tasks.spawn(machine.rechecks().keep());
    tasks.spawn(machine.copy_between_blocks());
    machine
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
