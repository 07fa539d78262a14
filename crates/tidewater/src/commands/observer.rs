//! `tidewater observer`.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;

use cluster::keys;
use host::Host;
use replica::Options;
use replica::observer::{Config, run};
use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
use wire::LedgerId;

use super::replica::connections_max;
use crate::arithmetic::require_overflow_checks;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::rehearsal::DrillLine;
use crate::service::until_stopped;
use crate::target::{DeploymentFile, ledger_named};

/// Follow a ledger without voting, keep its records, and answer the audit, histories and the risk desk
#[derive(clap::Args)]
#[command(after_help = "\
Run two for each ledger, on different machines, and list them in deployment.servers.toml.
Like a standby's, its folder is a backup that can be restored.

Example:
  tidewater init server --keys keys --host o0.example.net --out observer-0.card    # once
  tidewater observer --ledger saltmarsh --keys keys --data observer")]
pub struct Observer {
    /// The ledger to follow
    #[arg(long, value_name = "NAME")]
    ledger: String,
    /// The folder with its identity.key
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// The folder for its copy and its records. It holds no secrets
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Listen on this interface, where the listed addresses are not the machine's own
    #[arg(long, value_name = "IP", env = "TIDEWATER_BIND")]
    bind: Option<IpAddr>,
    /// How much disk the newest records may take, in MiB
    #[arg(long, value_name = "MIB", default_value_t = (Options::default().records_bytes_max >> 20) as u32)]
    records_mib: u32,
    /// How much disk the summaries of older records may take, which a history catches up from
    /// [default: a tenth of the disk]
    #[arg(long, value_name = "MIB")]
    summaries_mib: Option<u32>,
    /// Use only processors that are otherwise idle, on a machine that also runs a replica
    // The replica's threads then wait less. It is off by default, since on a full machine the observer
    // would fall behind without end. See journal/where-the-time-goes.md.
    #[arg(long)]
    background: bool,
    #[command(flatten)]
    deployment: DeploymentFile,
    #[command(flatten)]
    drill: DrillLine,
}

impl Observer {
    pub async fn run(self, _: Output) -> Outcome {
        require_overflow_checks()?;
        if self.background {
            use_only_idle_processors()?;
        }
        let deployment = Arc::new(self.deployment.read()?);
        let ledger = ledger_named(&deployment, &self.ledger)?;
        let identity = keys::read(&keys::Folder(self.keys).identity_path())?;
        let options = Options {
            bind: self.bind,
            records_bytes_max: u64::from(self.records_mib) << 20,
            summaries_bytes_max: self.summaries_mib.map(|mib| u64::from(mib) << 20),
            connections_max: connections_max()?,
            ..Options::default()
        };
        let hooks = self.drill.hooks(&deployment).await?;
        let host = hooks.map_or_else(Host::real, |hooks| hooks.decorate(Host::real()));
        let config = Config { deployment, ledger, identity, folder: self.data, options };
        until_stopped(async {
            Err(Failure::from(match ledger {
                LedgerId::VENUE => run::<venues::Versioned>(host, config).await,
                _ => run::<collateral::Collateral>(host, config).await,
            }))
        })
        .await
    }
}

/// The threads that this one starts later inherit that.
fn use_only_idle_processors() -> std::io::Result<()> {
    let idle = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
    let own = thread_priority::thread_native_id();
    thread_priority::set_thread_priority_and_policy(own, ThreadPriority::Min, idle)
        .map_err(std::io::Error::other)
}
