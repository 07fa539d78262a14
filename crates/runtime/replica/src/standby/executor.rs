//! A replica's executor, outside a replica.

use std::path::PathBuf;
use std::sync::Arc;

use host::Host;
use ledger::Rules;
use tokio::task::JoinSet;
use wire::{Deployment, LedgerId, ReplicaId, SecretKey};

use crate::Config;
use crate::execute::{Machine, Outputs, Saver};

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

pub async fn start<R: Rules>(
    host: &Host,
    config: &Config,
    (outputs, saver): (Outputs, Saver),
    tasks: &mut JoinSet<()>,
) -> Machine<R> {
    let machine = Machine::new(host, config, outputs);
    machine.cut_as(saver);
    machine.rechecks().recall().await;
    tasks.spawn(machine.rechecks().keep());
    tasks.spawn(machine.copy_between_blocks());
    machine
}
