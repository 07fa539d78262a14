//! `tidewater replica`.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cluster::{keys, servers_file};
use host::Host;
use operations::proposal::Proposal;
use replica::limits::{CONNECTIONS_MIN, FILES_RESERVED, connections_within};
use rustix::process::{Resource, getrlimit};
use wire::{Deployment, KEYS, LedgerId, OBSERVERS_MIN, ReplicaId, Span};

use crate::arithmetic::require_overflow_checks;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::rehearsal::DrillLine;
use crate::service::stop_requested;
use crate::target::{DeploymentFile, ledger_named};

/// Run one replica of one ledger
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater replica --ledger saltmarsh --replica 0 --keys keys --data data --found    # once
  tidewater replica --ledger saltmarsh --replica 0 --keys keys --data data")]
pub struct Replica {
    /// The ledger that it belongs to
    #[arg(long, value_name = "NAME")]
    ledger: String,
    /// Its place in that ledger, from 0 to 4
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..KEYS as i64))]
    replica: u8,
    /// The folder with its identity.key and link*.key
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// The folder for its log and snapshots
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Write the ledger's first state and exit. Only for a new deployment, never for a lost disk
    #[arg(long)]
    found: bool,
    /// On a new machine that the deployment file does not list yet: the proposal that seats it
    #[arg(long, value_name = "FILE", env = "TIDEWATER_PROPOSAL", conflicts_with = "found")]
    proposal: Option<PathBuf>,
    /// Listen on this interface, where the listed addresses are not the machine's own
    #[arg(long, value_name = "IP", env = "TIDEWATER_BIND")]
    bind: Option<IpAddr>,
    /// How long a leader may be silent before it is replaced; keep it above the round trip
    #[arg(long, value_name = "DURATION", default_value_t = replica::Options::default().tuning.silence.into())]
    silence: Span,
    /// How much disk may hold the log that an observer has yet to make records of, in MiB
    #[arg(long, value_name = "MIB", default_value_t = (replica::Options::default().tuning.held.bytes >> 20) as u32)]
    records_mib: u32,
    /// How much more that log may take [default: a tenth of the free disk]
    #[arg(long, value_name = "MIB")]
    summaries_mib: Option<u32>,
    #[command(flatten)]
    deployment: DeploymentFile,
    #[command(flatten)]
    drill: DrillLine,
}

impl Replica {
    pub async fn run(self, _: Output) -> Outcome {
        require_overflow_checks()?;
        let config = self.config()?;
        let hooks = self.drill.hooks(&config.deployment).await?;
        let host = hooks.map_or_else(Host::real, |hooks| hooks.decorate(Host::real()));
        match config.ledger {
            LedgerId::VENUE => serve::<venues::Versioned>(host, config, self.found).await,
            _ => serve::<collateral::Collateral>(host, config, self.found).await,
        }
    }

    fn config(&self) -> Outcome<replica::Config> {
        let mut deployment = self.deployment.read()?;
        let key_folder = keys::Folder(self.keys.clone());
        for path in key_folder.link_paths()? {
            keys::read(&path)?; // Later reads pass over a bad file in silence.
        }
        let (ledger, replica) = (ledger_named(&deployment, &self.ledger)?, ReplicaId(self.replica));
        if !self.found {
            require_observers(&deployment, ledger, &self.deployment.path)?;
        }
        let identity = keys::read(&key_folder.identity_path())?;
        if let Some(path) = &self.proposal {
            let proposal = Proposal::read(path, &deployment)?;
            proposal.seat_successor(&mut deployment, (ledger, replica), identity.public())?;
        }
        let mut options = replica::Options { bind: self.bind, ..Default::default() };
        options.tuning.held.bytes = u64::from(self.records_mib) << 20;
        options.tuning.held.more_bytes = self.summaries_mib.map(|mib| u64::from(mib) << 20);
        options.connections_max = connections_max()?;
        options.tuning.silence = self.silence.into();
        Ok(replica::Config {
            ledger,
            server_updates: Some(servers_file::watch(
                &self.deployment.path,
                &deployment,
                &deployment.ledgers[ledger.index()].name,
            )),
            deployment: Arc::new(deployment),
            replica,
            identity,
            link_keys: Arc::new(key_folder),
            folder: self.data.clone(),
            options,
        })
    }
}

/// A replica keeps no records, so without observers they would be lost. They need not be running yet.
fn require_observers(deployment: &Deployment, ledger: LedgerId, file: &Path) -> Outcome {
    let listed = deployment.servers_of(ledger).observers.len();
    if listed >= OBSERVERS_MIN || deployment.is_rehearsal() {
        return Ok(());
    }
    let (name, list) = (&deployment.ledgers[ledger.index()].name, servers_file::path_beside(file));
    let why = format!(
        "{name} needs {OBSERVERS_MIN} observers to keep its records, and {} lists {listed}; add them \
         with `tidewater operator servers add`, as in the runbook's \"Run observers\"",
        list.display()
    );
    Err(Failure::bad_input("too_few_observers", why))
}

/// Leaves the disk its share of this process's open files.
pub fn connections_max() -> Outcome<usize> {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    connections_within(files).ok_or_else(|| {
        let needed = FILES_RESERVED + CONNECTIONS_MIN;
        let why = format!(
            "a replica needs {needed} open files and may have only {files}; \
             raise the limit with `ulimit -n` or LimitNOFILE"
        );
        Failure::bad_input("too_few_files", why)
    })
}

async fn serve<R: ledger::Rules>(host: Host, config: replica::Config, found: bool) -> Outcome {
    match found {
        true => Ok(replica::found::<R>(&host, &config).await?),
        false => Ok(replica::run::<R>(host, config, stop_requested()?).await?),
    }
}
