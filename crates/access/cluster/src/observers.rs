//! The observers of a local deployment.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use host::Random;
use wire::{LedgerId, ServerInfo};

use crate::ports::ReplicaAddresses;
use crate::{Error, Process, Result, Site, files, keys, servers_file};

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
                self.import_records(ledger, &self.data(observer).join("records"))?;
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

    /// Copies the records of the replica that has most, if an earlier release has left any.
    fn import_records(&self, ledger: LedgerId, to: &Path) -> Result<()> {
        let replicas =
            self.replicas().filter(|it| matches!(it, Process::Replica(of, _) if *of == ledger));
        let folders = replicas.map(|it| self.data(it).join("records")).filter(|it| it.exists());
        let bytes = |folder: &PathBuf| -> u64 {
            files_in(folder).iter().flat_map(fs::metadata).map(|it| it.len()).sum()
        };
        let Some(from) = folders.max_by_key(bytes) else { return Ok(()) };
        for file in files_in(&from) {
            let copy = to.join(file.strip_prefix(&from).expect("it was found there"));
            files::create_folder(files::parent(&copy))?;
            copy_durably(&file, &copy).map_err(Error::io("write", &copy))?;
        }
        Ok(())
    }
}

/// Those in its subfolders too.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn copy_durably(from: &Path, to: &Path) -> io::Result<()> {
    fs::copy(from, to)?;
    fs::File::open(to)?.sync_all()?;
    files::sync_name(to)
}
