//! `tidewater gateway`.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use cluster::keys;
use futures::FutureExt;
use gateway::archive::Upkeep;
use history::Sealing;
use host::Host;
use host::tls::Identity;
use wire::Span;
use wire::stream::is_loopback;

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::{open_files_max, stop_requested, until_stopped};
use crate::target::DeploymentFile;

/// Serve the JSON API, feeds and the binary stream. It does not vote, and any number may run
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater gateway --http 127.0.0.1:8080 --stream 127.0.0.1:8081
  tidewater gateway --http 0.0.0.0:443 --tls-cert chain.pem --tls-key key.pem --data data --history")]
pub struct Gateway {
    /// Where to serve HTTP and WebSocket. Off loopback it needs --tls-cert
    #[arg(long, value_name = "HOST:PORT", required_unless_present = "stream")]
    http: Option<String>,
    /// Where to serve the binary stream. Off loopback it needs --data, and proves the key kept there
    #[arg(long, value_name = "HOST:PORT")]
    stream: Option<String>,
    /// The certificate for HTTPS, followed by its chain, as PEM
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "http"])]
    tls_cert: Option<PathBuf>,
    /// That certificate's private key, as PEM
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// A name that a proxy passes on as Host, or a site whose pages may call this gateway
    #[arg(long, value_name = "NAME", requires = "http")]
    allow_host: Vec<String>,
    /// The folder for its identity.key and its history
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Keep traders' history, for statements and receipts
    #[arg(long, requires_all = ["data", "http"])]
    history: bool,
    /// Seal a segment of the history this often, or sooner if it is large
    #[arg(long, value_name = "DURATION", requires = "history", default_value = "1h", value_parser = a_second_or_more)]
    history_seal_every: Span,
    /// Keep a backup of the history in this folder, which should be on another machine's disk
    #[arg(long, value_name = "DIR", requires = "history")]
    history_backup: Option<PathBuf>,
    /// Drop segments that are older than this, once any backup has them [default: keep them all]
    #[arg(long, value_name = "DURATION", requires = "history", value_parser = a_second_or_more)]
    history_keep: Option<Span>,
    /// Back up and drop segments this often
    #[arg(long, value_name = "DURATION", requires = "history", default_value = "10min", value_parser = a_second_or_more)]
    history_upkeep_every: Span,
    /// Answer what-ifs, and list the accounts nearest a breach. It then holds up to two copies of
    /// the venue's state
    // It is off because any caller can make it take that memory and a core. Turn it on for the risk
    // desk's own gateway: journal/risk-desk.md.
    #[arg(long, requires = "http")]
    risk: bool,
    #[command(flatten)]
    deployment: DeploymentFile,
}

impl Gateway {
    pub async fn run(self, _: Output) -> Outcome {
        let (deployment, host, stop) = (self.deployment.read()?, Host::real(), stop_requested()?);
        let (tls, identity) = (self.tls()?, self.identity()?);
        let folder = self.data.as_deref().filter(|_| self.history);
        folder.map(cluster::files::create_folder).transpose()?;
        let writer = folder.map(|folder| history::Writer::open(folder, &deployment)).transpose()?;
        let gateway = gateway::Gateway::new(host.clone(), deployment, open_files_max());
        if let Some(address) = &self.stream {
            let listener = host.net.listen(address).await?;
            tracing::info!(address = listener.address(), ?identity, "serving the binary stream");
            tokio::spawn(gateway::stream::serve(gateway.clone(), listener, identity));
        }
        if let Some(address) = &self.http {
            let listener = host.net.listen(address).await?;
            tracing::info!(address = listener.address(), tls = tls.is_some(), "serving HTTP");
            let sites = api::Sites { has_certificate: tls.is_some(), allowed: self.allow_host };
            let daily = folder.map(gateway::DailyStatements::of);
            daily.iter().for_each(|it| drop(tokio::spawn(it.clone().keep(gateway.clone()))));
            tokio::spawn(gateway.clone().watch_backing(self.history));
            let history = writer.as_ref().map(history::Writer::history).zip(daily);
            let monitor = risk::Monitor::start(gateway.followers().clone());
            let risk = api::RiskDesk::new(monitor, self.risk);
            let router = api::router(gateway.clone(), history, risk, sites);
            tokio::spawn(api::serve(gateway.clone(), router, listener, tls));
        }
        let draining = gateway.clone();
        let stop = async move {
            stop.await;
            // A second signal cuts this short.
            _ = until_stopped(draining.drain().map(Ok)).await;
        };
        match writer.zip(self.data) {
            Some((writer, folder)) => {
                let upkeep = Upkeep {
                    folder,
                    sealing: Sealing { every: self.history_seal_every, ..Sealing::default() },
                    backup: self.history_backup,
                    keep: self.history_keep,
                    pause: self.history_upkeep_every,
                };
                gateway::archive::keep(gateway, writer, upkeep, stop).await?;
            }
            None => stop.await,
        }
        Ok(())
    }

    fn tls(&self) -> Outcome<Option<api::Tls>> {
        match (self.tls_cert.as_ref().zip(self.tls_key.as_ref()), &self.http) {
            // Its group may read it, as for systemd's credentials and Debian's `ssl-cert`.
            (Some((_, key)), _) if key.metadata().is_ok_and(|it| it.mode() & 0o007 != 0) => {
                Err(cluster::Error::KeyExposed(key.display().to_string()).into())
            }
            (Some((chain, key)), _) => api::Tls::read(chain, key)
                .map(Some)
                .map_err(|why| Failure::bad_input("bad_certificate", why)),
            (None, Some(address)) if !is_loopback(address) => {
                Err(needs_tls(address, "--tls-cert and --tls-key"))
            }
            (None, _) => Ok(None),
        }
    }

    /// The key that the binary stream proves off loopback. It is made on first use.
    fn identity(&self) -> Outcome<Option<Identity>> {
        let Some(address) = self.stream.as_ref().filter(|address| !is_loopback(address)) else {
            return Ok(None);
        };
        let folder =
            self.data.clone().ok_or_else(|| needs_tls(address, "--data, where its key is kept"))?;
        let path = keys::Folder(folder).identity_path();
        let key = if path.exists() { keys::read(&path) } else { keys::create(&path) }?;
        Ok(Some(Identity::from_seed(&key.seed())))
    }
}

fn a_second_or_more(text: &str) -> Result<Span, String> {
    let span = text.parse::<Span>().map_err(|error| error.to_string())?;
    Some(span).filter(|it| *it >= Span::seconds(1)).ok_or_else(|| "it must be at least 1s".into())
}

fn needs_tls(address: &str, options: &str) -> Failure {
    Failure::bad_input(
        "tls_required",
        format!("{address} is not a loopback HOST:PORT, so it needs TLS; give {options}"),
    )
}

impl From<history::Error> for Failure {
    fn from(error: history::Error) -> Self {
        match error {
            history::Error::InPart(_) => Self::unknown("history", error),
            _ => Self::new("history", error),
        }
    }
}
