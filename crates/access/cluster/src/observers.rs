//! The observers of a local deployment.

use std::sync::Arc;

use host::Random;
use wire::ServerInfo;

use crate::ports::ReplicaAddresses;
use crate::{Process, Result, Site, keys, servers_file};

impl Site {
    /// Every observer whose key is in this folder, the venue's first.
    pub fn observers(&self) -> impl Iterator<Item = Process> + use<> {
        let listed = self.deployment().ledger_ids().flat_map(|ledger| {
            let count = self.deployment().servers_of(ledger).observers.len();
            (0..count).map(move |index| Process::Observer(ledger, index))
        });
        Vec::from_iter(listed.filter(|it| self.keys(*it).identity_path().exists())).into_iter()
    }

    /// Lists `count` observers for each founding ledger that has none. The list is written last, so
    /// this can be interrupted and done again.
    pub(crate) fn list_observers(&mut self, count: usize) -> Result<()> {
        let mut deployment = (**self.deployment()).clone();
        let mut addresses = ReplicaAddresses::new(&Random::from_system());
        for ledger in self.deployment().ledger_ids().take(deployment.founders()) {
            let mut servers = deployment.servers_of(ledger);
            for index in (0..count).filter(|_| deployment.servers_of(ledger).observers.is_empty()) {
                let observer = Process::Observer(ledger, index);
                let path = self.keys(observer).identity_path();
                let key = if path.exists() { keys::read(&path) } else { keys::create(&path) }?;
                servers.observers.push(ServerInfo {
                    identity: key.public(),
                    client_address: addresses.next_free()?,
                    metrics_address: addresses.next_free()?,
                });
            }
            if servers != deployment.servers_of(ledger) {
                deployment.servers.0.insert(self.ledger_name(ledger).to_owned(), servers);
            }
        }
        if deployment.servers != self.deployment().servers {
            servers_file::write(&self.deployment_path(), &deployment)?;
            self.deployment = Arc::new(deployment);
        }
        Ok(())
    }
}
