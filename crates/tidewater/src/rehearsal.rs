//! What `drill` and `load` share: their options, their folder, and their exit statuses. Also the
//! option by which a drill reaches into the processes that it starts.

use std::io::IsTerminal;
use std::path::PathBuf;
use std::sync::Arc;

use client::Endpoint;
use cluster::Site;
use drill::scenario::Source;
use drill::{Ground, Reach, Report, Senders, Setup};
use faults::Hooks;
use host::Host;
use wire::Deployment;

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::stop_requested;

#[derive(clap::Args)]
pub struct Rehearsal {
    /// Multiply the population, the rates, the events' sizes and the bounds on liquidations
    #[arg(long, value_name = "F", value_parser = scale)]
    scale: Option<f64>,
    /// Replace the seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Found the cluster in this new folder, and keep it [default: a temporary one]
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    data: Option<PathBuf>,
    /// Run the replicas and relays from this `tidewater` program, such as another release [default: this one]
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    program: Option<PathBuf>,
    /// Use the running cluster whose deployment.toml and keys/ are in this folder
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// Send through this gateway's binary stream. May be repeated
    #[arg(long = "gateway", value_name = "[KEY@]HOST:PORT", requires = "cluster")]
    gateways: Vec<Endpoint>,
    /// Give each trader its own connection to the venue
    #[arg(long)]
    connection_each: bool,
    /// How many threads send [default: as many as needed; with --join, one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1_024))]
    threads: Option<u16>,
    /// Leave the sending to this many machines, which run `tidewater drill --join`
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    #[arg(requires_all = ["cluster", "listen"], conflicts_with_all = ["gateways", "connection_each", "threads"])]
    machines: Option<u16>,
    /// Where those machines join
    #[arg(long, value_name = "HOST:PORT", requires = "machines")]
    listen: Option<String>,
}

#[derive(clap::Args)]
pub struct DrillLine {
    /// Take faults from the drill at this address. Only in a deployment founded for a drill
    #[arg(long = "drill", value_name = "HOST:PORT", hide = true)]
    address: Option<String>,
}

impl DrillLine {
    pub async fn hooks(&self, deployment: &Deployment) -> Outcome<Option<Hooks>> {
        let Some(address) = &self.address else { return Ok(None) };
        let hooks = Hooks::dial(&Host::real(), deployment, address).await;
        hooks.map(Some).map_err(|error| Failure::bad_input("no_drill", error))
    }
}

impl Rehearsal {
    pub fn source(&self, text: String) -> Source {
        Source { text, scale: self.scale.unwrap_or(1.0), seed: self.seed }
    }

    /// Runs a drill. A temporary folder's logs are kept if a process or a promise failed.
    pub async fn conduct(&self, source: &Source, untimed: bool) -> Outcome<Report> {
        let mut scratch = tempfile::Builder::new().prefix("tidewater-drill-").tempdir()?;
        let ground = match &self.cluster {
            Some(folder) => Ground::Running(Site::open(folder).map_err(bad_call)?),
            None => Ground::Found {
                folder: self.data.clone().unwrap_or_else(|| scratch.path().into()),
                program: self.program.clone().map_or_else(std::env::current_exe, Ok)?,
            },
        };
        let senders = match self.machines.zip(self.listen.clone()) {
            Some((machines, listen)) => Senders::Elsewhere { machines: machines.into(), listen },
            None => Senders::Here { threads: self.threads, reach: self.reach() },
        };
        let setup = Setup { ground, senders, untimed, progress: Arc::new(progress) };
        let report = unless_stopped(drill::conduct(source, &setup)).await;
        let troubled = |it: &Report| !(it.troubles.is_empty() && it.violations.is_empty());
        let died = |it: &Failure| it.code == "process_died";
        if scratch.path().join("logs").exists() && report.as_ref().map_or_else(died, troubled) {
            scratch.disable_cleanup(std::fs::remove_dir_all(scratch.path().join("data")).is_ok());
            eprintln!("the logs are in {}", scratch.path().join("logs").display());
        }
        report
    }

    pub async fn join(&self, address: &str) -> Outcome {
        let site = Site::open(&self.cluster.clone().unwrap_or_default()).map_err(bad_call)?;
        let cores = std::thread::available_parallelism()?.get().max(self.gateways.len());
        progress(&format!("sending for the drill at {address}"));
        unless_stopped(drill::join(
            site,
            address,
            self.threads.unwrap_or(cores as u16),
            self.reach(),
        ))
        .await
    }

    fn reach(&self) -> Reach {
        Reach { gateways: self.gateways.clone(), connection_each: self.connection_each }
    }
}

/// Prints a report, and fails as it did.
pub fn show(report: &Report, output: Output) -> Outcome {
    output.show(report, report)?;
    if let Some(violation) = report.violations.first() {
        return Err(Failure::promise_broken(violation));
    }
    match report.passed {
        true => Ok(()),
        false => {
            Err(Failure::new("missed", format!("the drill missed {}", report.missed.join(", "))))
        }
    }
}

async fn unless_stopped<T>(work: impl Future<Output = drill::Result<T>>) -> Outcome<T> {
    use cluster::Error::{FolderInUse, FolderNotEmpty, Io};
    use drill::Error::{Cluster, Misfit, Scenario};
    let error = tokio::select! {
        () = stop_requested()? => return Err(Failure::new("interrupted", "the drill was stopped")),
        result = work => match result {
            Ok(done) => return Ok(done),
            Err(error) => error,
        },
    };
    Err(match error {
        Scenario(_) | Misfit(_) | Cluster(FolderInUse(_) | FolderNotEmpty(_) | Io { .. }) => {
            Failure::bad_input(error.code(), error)
        }
        _ => Failure::new(error.code(), error),
    })
}

fn bad_call(error: cluster::Error) -> Failure {
    Failure::bad_input(error.code(), error)
}

fn progress(line: &str) {
    use std::io::Write;
    let (dim, plain) =
        if std::io::stderr().is_terminal() { ("\x1b[2m", "\x1b[0m") } else { ("", "") };
    let _ = writeln!(std::io::stderr(), "{dim}{line}{plain}");
}

fn scale(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|it| *it > 0.0 && *it <= 100.0)
        .ok_or("it must be above 0 and at most 100")
}
