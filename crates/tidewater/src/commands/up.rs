//! `tidewater up`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use cluster::{Cluster, GatewayAddresses, Plan, Process, Site};
use futures::future::OptionFuture;
use serde_json::json;
use tokio::time::{sleep, timeout};
use wire::Span;

use super::oracle::set_price::are_reporters;
use super::trader::names::held_asset;
use super::vault::local::LocalVault;
use super::vault::show::asset_name;
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::until_stopped;

/// The folder that the other commands look in by default.
const DEFAULT_FOLDER: &str = "tidewater-data";
/// How often processes that have died are started again.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// How long the first prices and quotes are waited for.
const OPENING_WAIT: Duration = Duration::from_secs(60);

/// Run a whole cluster on this machine, with relays, prices, a gateway and quotes to trade against
#[derive(clap::Args)]
#[command(after_help = "\
Ctrl-C stops it, and the next start carries on from the same folder.

Example:
  tidewater up
  tidewater up --data second --ledgers 1 --http 127.0.0.1:8080")]
pub struct Up {
    /// The folder for its keys, data and logs
    #[arg(long, value_name = "DIR", default_value = DEFAULT_FOLDER)]
    data: PathBuf,
    /// How many collateral ledgers to found it with [default: 3]
    #[arg(long, value_name = "N")]
    ledgers: Option<u16>,
    /// How long before expiry a lien stops counting, fixed at founding [default: 30m]
    #[arg(long, value_name = "DURATION")]
    seizure_window: Option<Span>,
    /// How long after its expiry a lien can still be seized, fixed at founding [default: 24h]
    #[arg(long, value_name = "DURATION")]
    overtime: Option<Span>,
    /// How old a link's last round trip may be while it backs new risk, fixed at founding [default: 2s]
    #[arg(long, value_name = "DURATION")]
    stale_after: Option<Span>,
    /// How many relays to run
    #[arg(long, value_name = "N", default_value_t = 2)]
    relays: u8,
    /// Where the dashboard and HTTP API listen [default: the same as last time, or a free port]
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<std::net::SocketAddr>,
    /// Report no prices, so that you can run `tidewater oracle` yourself
    #[arg(long)]
    no_oracle: bool,
    /// Leave the books and the insurance fund empty
    #[arg(long)]
    no_maker: bool,
    /// Back this asset with tokens in a vault on a simulated chain, from now on. It must have no units yet
    #[arg(long, value_name = "ASSET")]
    vault: Option<String>,
}

impl Up {
    pub async fn run(mut self, output: Output) -> Outcome {
        let cluster = self.found_or_open()?;
        let outcome = until_stopped(self.serve(&cluster, output)).await;
        cluster.shut_down().await;
        outcome
    }

    fn found_or_open(&self) -> Outcome<Cluster> {
        if self.http.is_some_and(|address| !address.ip().is_loopback() || address.port() == 0) {
            let why =
                "a local cluster listens only on loopback; give --http one such as 127.0.0.1:8080";
            return Err(Failure::bad_input("invalid", why));
        }
        let program = std::env::current_exe()?;
        if !Site::is_founded(&self.data) {
            let mut plan = Plan::default();
            plan.collateral_ledgers = self.ledgers.unwrap_or(plan.collateral_ledgers);
            plan.protocol.seizure_window =
                self.seizure_window.unwrap_or(plan.protocol.seizure_window);
            plan.protocol.stale_after = self.stale_after.unwrap_or(plan.protocol.stale_after);
            plan.overtime = self.overtime;
            return Ok(Cluster::found(&self.data, &plan, &program)?);
        }
        let mut cluster = Cluster::open(&self.data, &program)?;
        let founded = cluster.site().deployment();
        let (ledgers, window) = (founded.founders() - 1, founded.protocol.seizure_window);
        let (stale_after, overtime) = (founded.protocol.stale_after, founded.overtime());
        if self.ledgers.is_some_and(|it| usize::from(it) != ledgers)
            || self.seizure_window.is_some_and(|it| it != window)
            || self.stale_after.is_some_and(|it| it != stale_after)
            || self.overtime.is_some_and(|it| it != overtime)
        {
            let why = format!(
                "{} was founded with --ledgers {ledgers} --seizure-window '{window}' \
                 --stale-after '{stale_after}' --overtime '{overtime}'; to change them, \
                 choose another folder with --data",
                self.data.display()
            );
            return Err(Failure::bad_input("bad_config", why));
        }
        cluster.add_observers(wire::OBSERVERS_MIN)?;
        Ok(cluster)
    }

    async fn serve(&mut self, cluster: &Cluster, output: Output) -> Outcome {
        let mut gateway = cluster.gateway(0)?;
        if let Some(http) = self.http {
            gateway.http = http.to_string();
            cluster.set_gateway(0, gateway.clone())?;
        }
        cluster.start_core(self.relays.into())?;
        cluster.start(Process::Gateway(0))?;
        cluster.ready().await?;
        let client = cluster.client();
        let asset = OptionFuture::from(self.vault.as_ref().map(|it| held_asset(&client, it)));
        let Some(vault) =
            LocalVault::open(cluster.site(), &client, asset.await.transpose()?).await?
        else {
            return self.trade(cluster, &gateway, None, output).await;
        };
        tokio::try_join!(vault.run(), self.trade(cluster, &gateway, Some(&vault), output)).map(drop)
    }

    /// Opens the markets, and then keeps every process running.
    async fn trade(
        &mut self,
        cluster: &Cluster,
        gateway: &GatewayAddresses,
        vault: Option<&LocalVault>,
        output: Output,
    ) -> Outcome {
        self.no_oracle = self.no_oracle || oracle_is_replaced(cluster).await?;
        if !self.no_oracle {
            cluster.start(Process::Oracle)?;
        }
        // The maker mints what it needs of the first asset.
        self.no_maker |= vault.is_some_and(|it| it.vault.token(wire::AssetId(0)).is_ok());
        if !self.no_maker {
            cluster.start(Process::Maker)?;
        }
        let _ = timeout(OPENING_WAIT, self.markets_open(cluster)).await;
        cluster.check()?;
        let _ = timeout(OPENING_WAIT, OptionFuture::from(vault.map(LocalVault::opened))).await;
        self.announce(cluster, gateway, vault, output).await?;
        loop {
            sleep(WATCH_EVERY).await;
            if let Err(error) = cluster.rotate_logs() {
                tracing::warn!("{error}");
            }
            for (process, error) in cluster.dead() {
                if process == Process::Oracle && oracle_is_replaced(cluster).await? {
                    cluster.kill(process);
                    continue;
                }
                tracing::warn!("{error}; starting it again");
                cluster.start(process)?;
            }
        }
    }

    /// Waits for the prices and quotes that were asked for, so that a first order finds them.
    async fn markets_open(&self, cluster: &Cluster) -> client::Result<()> {
        let client = cluster.client();
        let quoted = !self.no_maker && self.relays > 0;
        for market in cluster.site().deployment().markets.iter().filter(|_| !self.no_oracle) {
            while cluster.check().is_ok() {
                let listings = client.venue().listings().await?.value;
                let priced = listings.markets.iter().all(|listed| listed.fresh);
                if priced
                    && !(quoted && client.venue().book(market.id, 1).await?.value.asks.is_empty())
                {
                    break;
                }
                sleep(WATCH_EVERY / 20).await;
            }
        }
        Ok(())
    }

    async fn announce(
        &self,
        cluster: &Cluster,
        gateway: &GatewayAddresses,
        vault: Option<&LocalVault>,
        output: Output,
    ) -> Outcome {
        let site = cluster.site();
        let path = std::path::absolute(site.deployment_path())?.display().to_string();
        let names: Vec<_> = site.deployment().ledgers.iter().map(|it| it.name.as_str()).collect();
        let url = format!("http://{}", gateway.http);
        let mut export = match self.data == Path::new(DEFAULT_FOLDER) {
            true => String::new(),
            false => format!("  export TIDEWATER_DEPLOYMENT={}\n", quoted(&path)),
        };
        let mut data =
            json!({ "deployment": path, "http": url, "stream": gateway.stream, "ledgers": names });
        let (mut asset, mut fund) = ("SALT".to_owned(), "faucet SALT 10000".to_owned());
        if let Some(vault) = vault {
            let [file, wallet] =
                [vault.file(), vault.wallet_file()].map(|it| it.display().to_string());
            let node = vault.listen().await?;
            export +=
                &format!("  export TIDEWATER_VAULT={} TIDEWATER_NODE={node}\n", quoted(&file));
            asset = asset_name(&site.deployment().names(), vault.vault.tokens[0].asset);
            fund = format!("deposit {asset} 10000 --wallet {} --wait", quoted(&wallet));
            data["vault"] = json!({ "file": file, "node": node, "wallet": wallet });
        }
        let text = format!(
            "Tidewater is up, with five replicas each of {}.\n\n\
             Trading page            {url}/trade/\n\
             Dashboard and HTTP API  {url}\n\
             Binary stream           {}\n\
             Deployment file         {path}\n\n\
             Open the trading page, or try it from another terminal in this folder:\n{export}  \
             tidewater keys new\n  \
             tidewater {fund}\n  \
             tidewater lock {asset} 10000\n  \
             tidewater order buy BTC 0.1\n\n\
             Ctrl-C stops it.",
            names.join(", "),
            gateway.stream,
        );
        output.show(&data, text)
    }
}

/// As one word for a shell.
fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', r"'\''"))
}

/// Whether operators have chosen other reporters, which leaves this cluster's oracle nothing to do.
async fn oracle_is_replaced(cluster: &Cluster) -> Outcome<bool> {
    let (keys, listings) = (cluster.site().reporters()?, cluster.client().venue().listings().await);
    let is_replaced = listings.is_ok_and(|it| !are_reporters(&keys, &it.value.terms));
    if is_replaced {
        tracing::warn!("the venue has other reporters now, so no oracle runs here");
    }
    Ok(is_replaced)
}
