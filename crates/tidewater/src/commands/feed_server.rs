//! `tidewater feed-server`.

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;

use cluster::keys;
use host::Host;
use replica::feed_server::{Config, run};
use wire::LedgerId;

use super::replica::connections_max;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::rehearsal::DrillLine;
use crate::service::until_stopped;
use crate::target::{DeploymentFile, ledger_named};

/// Serve a ledger's feeds to gateways and clients, in place of its replicas
#[derive(clap::Args)]
#[command(after_help = "\
Run two for the venue, on different machines, and list them in deployment.servers.toml.
It stores nothing, so it may be stopped at any time.

Example:
  tidewater init server --keys keys --host f0.example.net --out feeds-0.card    # once
  tidewater feed-server --keys keys")]
pub struct FeedServer {
    /// The ledger whose feeds it serves [default: the venue]
    #[arg(long, value_name = "NAME")]
    ledger: Option<String>,
    /// The folder with its identity.key
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// Listen on this interface, where the listed addresses are not the machine's own
    #[arg(long, value_name = "IP", env = "TIDEWATER_BIND")]
    bind: Option<IpAddr>,
    #[command(flatten)]
    deployment: DeploymentFile,
    #[command(flatten)]
    drill: DrillLine,
}

impl FeedServer {
    pub async fn run(self, _: Output) -> Outcome {
        let deployment = Arc::new(self.deployment.read()?);
        let named = self.ledger.map(|name| ledger_named(&deployment, &name)).transpose()?;
        let identity = keys::read(&keys::Folder(self.keys).identity_path())?;
        let hooks = self.drill.hooks(&deployment).await?;
        let host = hooks.map_or_else(Host::real, |hooks| hooks.decorate(Host::real()));
        let (ledger, connections_max) = (named.unwrap_or(LedgerId::VENUE), connections_max()?);
        let config = Config { deployment, ledger, identity, bind: self.bind, connections_max };
        until_stopped(async { Err(Failure::from(run(host, config).await)) }).await
    }
}
