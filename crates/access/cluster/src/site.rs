//! A local deployment's folder: where everything is in it, and the secrets that it holds.
//!
//! ```text
//! deployment.toml       public; written last, so that its presence means "founded"
//! deployment.servers.toml   the observers and feed servers
//! gateway.toml          where the gateway last listened
//! keys/                 issuers, reporters, operators, and a folder for each replica and server
//! data/saltmarsh-0/     a replica's log and snapshots
//! logs/saltmarsh-0.log
//! ```

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use wire::{Deployment, KEYS, LedgerId, ReplicaId, SecretKey};

use crate::{Error, GatewayAddresses, Process, Result, bad_config, files, keys, read_config};

const DEPLOYMENT: &str = "deployment.toml";
/// The deployment file's name until the founding is complete.
const DRAFT: &str = "deployment.toml.draft";
const GATEWAY: &str = "gateway.toml";
const SUBFOLDERS: [&str; 3] = ["keys", "data", "logs"];

/// Reads and checks a deployment file.
pub fn read_deployment(path: &Path) -> Result<Deployment> {
    let deployment = Deployment::from_toml(&read_config(path)?).map_err(bad_config(path))?;
    Ok(Deployment {
        later_operators: crate::operators_file::read(path, &deployment)?,
        servers: crate::servers_file::read(path, deployment.id)?,
        ..deployment
    })
}

/// Where keys are, by name, which is known before the deployment is.
pub(crate) struct Paths<'a>(pub &'a Path);

impl Paths<'_> {
    pub fn reporter(&self, index: usize) -> PathBuf {
        self.0.join(format!("keys/reporter-{index}.key"))
    }

    pub fn issuer(&self, asset: &str) -> PathBuf {
        self.0.join(format!("keys/issuer-{asset}.key"))
    }

    pub fn operator(&self, ledger: &str, index: usize) -> PathBuf {
        self.0.join(format!("keys/operator-{ledger}-{index}.key"))
    }

    pub fn replica_keys(&self, ledger: &str, seat: ReplicaId) -> keys::Folder {
        keys::Folder(self.0.join(format!("keys/{ledger}-{seat}")))
    }
}

/// A founded folder, whether or not its cluster is running. Methods that take a ledger's id panic
/// on one that the deployment does not have.
#[derive(Clone, Debug)]
pub struct Site {
    folder: PathBuf,
    pub(crate) deployment: Arc<Deployment>,
}

impl Site {
    pub(crate) fn new(folder: &Path, deployment: Deployment) -> Self {
        Self { folder: folder.to_owned(), deployment: Arc::new(deployment) }
    }

    pub fn is_founded(folder: &Path) -> bool {
        folder.join(DEPLOYMENT).exists()
    }

    pub fn open(folder: &Path) -> Result<Self> {
        Ok(Self::new(folder, read_deployment(&folder.join(DEPLOYMENT))?))
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn deployment(&self) -> &Arc<Deployment> {
        &self.deployment
    }

    pub fn deployment_path(&self) -> PathBuf {
        self.folder.join(DEPLOYMENT)
    }

    /// Every replica of the founding ledgers, the venue's first.
    pub fn replicas(&self) -> impl Iterator<Item = Process> + use<> {
        let seats =
            |ledger| (0..KEYS as u8).map(move |seat| Process::Replica(ledger, ReplicaId(seat)));
        self.deployment.ledger_ids().take(self.deployment.founders()).flat_map(seats)
    }

    /// A name such as `saltmarsh-0` or `relay-1`.
    pub fn name(&self, process: Process) -> String {
        match process {
            Process::Replica(ledger, seat) => format!("{}-{seat}", self.ledger_name(ledger)),
            Process::Observer(ledger, index) => {
                format!("{}-observer-{index}", self.ledger_name(ledger))
            }
            Process::FeedServer(index) => format!("feed-server-{index}"),
            Process::Relay(index) => format!("relay-{index}"),
            Process::Gateway(index) => format!("gateway-{index}"),
            Process::Oracle => "oracle".to_owned(),
            Process::Maker => "maker".to_owned(),
        }
    }

    /// The data folder of a replica, an observer or a gateway.
    pub fn data(&self, process: Process) -> PathBuf {
        self.folder.join("data").join(self.name(process))
    }

    pub fn log(&self, process: Process) -> PathBuf {
        self.folder.join("logs").join(format!("{}.log", self.name(process)))
    }

    /// The folder with the keys of a replica, an observer or a feed server.
    pub fn keys(&self, process: Process) -> keys::Folder {
        keys::Folder(self.folder.join("keys").join(self.name(process)))
    }

    pub fn replica_keys(&self, ledger: LedgerId, seat: ReplicaId) -> keys::Folder {
        self.paths().replica_keys(self.ledger_name(ledger), seat)
    }

    /// The key that mints the asset with this name.
    pub fn issuer(&self, asset: &str) -> Result<SecretKey> {
        keys::read(&self.paths().issuer(asset))
    }

    pub fn reporter_paths(&self) -> Vec<PathBuf> {
        (0..self.deployment.venue.reporters.len()).map(|it| self.paths().reporter(it)).collect()
    }

    pub fn reporters(&self) -> Result<Vec<SecretKey>> {
        self.reporter_paths().iter().map(|path| keys::read(path)).collect()
    }

    pub fn operator_paths(&self, ledger: LedgerId) -> Vec<PathBuf> {
        (0..KEYS).map(|it| self.paths().operator(self.ledger_name(ledger), it)).collect()
    }

    pub fn operators(&self, ledger: LedgerId) -> Result<Vec<SecretKey>> {
        self.operator_paths(ledger).iter().map(|path| keys::read(path)).collect()
    }

    /// Where the first gateway listens, or last did.
    pub fn gateway(&self) -> Result<GatewayAddresses> {
        let path = self.folder.join(GATEWAY);
        toml::from_str(&read_config(&path)?).map_err(bad_config(&path))
    }

    pub fn set_gateway(&self, addresses: &GatewayAddresses) -> Result<()> {
        let path = self.folder.join(GATEWAY);
        let text = toml::to_string(addresses).expect("two strings have a TOML form");
        files::write_over(&path, text.as_bytes()).map_err(Error::io("write", &path))
    }

    pub(crate) fn ledger_name(&self, ledger: LedgerId) -> &str {
        &self.deployment.ledgers[ledger.index()].name
    }

    pub(crate) fn draft_path(&self) -> PathBuf {
        self.folder.join(DRAFT)
    }

    /// Claims an empty folder, or one whose own founding was interrupted before anything ran.
    pub(crate) fn begin_founding(&self) -> Result<()> {
        let draft = self.draft_path();
        if draft.exists() && !Self::is_founded(&self.folder) {
            drop(fs::remove_file(crate::servers_file::path_beside(&self.deployment_path())));
            for path in
                SUBFOLDERS.map(|name| self.folder.join(name)).iter().filter(|it| it.exists())
            {
                fs::remove_dir_all(path).map_err(Error::io("remove", path))?;
            }
        } else if fs::read_dir(&self.folder)
            .map_err(Error::io("list", &self.folder))?
            .next()
            .is_some()
        {
            return Err(Error::FolderNotEmpty(self.folder.clone()));
        }
        fs::write(&draft, self.deployment.to_toml())
            .and_then(|()| File::open(&draft)?.sync_all())
            .and_then(|()| files::sync_name(&draft))
            .map_err(Error::io("write", &draft))
    }

    pub(crate) fn finish_founding(&self) -> Result<()> {
        let path = self.deployment_path();
        fs::rename(self.draft_path(), &path)
            .and_then(|()| files::sync_name(&path))
            .map_err(Error::io("write", &path))
    }

    fn paths(&self) -> Paths<'_> {
        Paths(&self.folder)
    }
}
