//! The observers and feed servers of a local deployment.

use std::sync::Arc;

use host::Random;
use wire::{LedgerId, ServerInfo};

use crate::ports::ReplicaAddresses;
use crate::{Process, Result, Site, keys, servers_file};

/// With two, losing one puts no feed on a replica.
const FEED_SERVERS: usize = 2;

impl Site {
    /// Every feed server whose key is in this folder.
    pub fn feed_servers(&self) -> impl Iterator<Item = Process> + use<> {
        let count = self.deployment().servers_of(LedgerId::VENUE).feed_servers.len();
        let listed = (0..count).map(Process::FeedServer);
        Vec::from_iter(listed.filter(|it| self.keys(*it).identity_path().exists())).into_iter()
    }

    /// Every observer whose key is in this folder, the venue's first.
    pub fn observers(&self) -> impl Iterator<Item = Process> + use<> {
        let listed = self.deployment().ledger_ids().flat_map(|ledger| {
            let count = self.deployment().servers_of(ledger).observers.len();
            (0..count).map(move |index| Process::Observer(ledger, index))
        });
        Vec::from_iter(listed.filter(|it| self.keys(*it).identity_path().exists())).into_iter()
    }

    /// The entries of those observers and feed servers. Any others are run by someone else.
    pub(crate) fn own_servers(&self) -> Vec<ServerInfo> {
        let listed = |ledger| self.deployment().servers_of(ledger);
        let entry = |server| match server {
            Process::Observer(ledger, index) => Some(listed(ledger).observers.remove(index)),
            Process::FeedServer(index) => Some(listed(LedgerId::VENUE).feed_servers.remove(index)),
            _ => None,
        };
        self.observers().chain(self.feed_servers()).filter_map(entry).collect()
    }

    /// Lists `count` observers for each founding ledger that has none, and with them the venue's feed
    /// servers. The list is written last, so this can be interrupted and done again.
    pub(crate) fn list_observers(&mut self, count: usize) -> Result<()> {
        let mut deployment = (**self.deployment()).clone();
        let mut addresses = ReplicaAddresses::new(&Random::from_system());
        for ledger in self.deployment().ledger_ids().take(deployment.founders()) {
            let mut servers = deployment.servers_of(ledger);
            for index in (0..count).filter(|_| deployment.servers_of(ledger).observers.is_empty()) {
                let observer = Process::Observer(ledger, index);
                servers.observers.push(self.new_entry(observer, &mut addresses)?);
            }
            if ledger == LedgerId::VENUE && count > 0 && servers.feed_servers.is_empty() {
                for server in (0..FEED_SERVERS).map(Process::FeedServer) {
                    servers.feed_servers.push(self.new_entry(server, &mut addresses)?);
                }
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

    fn new_entry(&self, server: Process, addresses: &mut ReplicaAddresses) -> Result<ServerInfo> {
        let path = self.keys(server).identity_path();
        let key = if path.exists() { keys::read(&path) } else { keys::create(&path) }?;
        let (client_address, metrics_address) = (addresses.next_free()?, addresses.next_free()?);
        Ok(ServerInfo { identity: key.public(), client_address, metrics_address })
    }
}
