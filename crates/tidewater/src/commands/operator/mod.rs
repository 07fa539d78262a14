//! `tidewater operator`: what a ledger's own people do to it.

mod assets;
mod catalog;
mod changes;
mod disks;
mod gate;
mod links;
mod markets;
mod membership;
mod names;
mod proposals;
mod replicas;
mod review;
mod servers;
mod shortfalls;
mod terms;

use std::path::PathBuf;

use client::{Client, Ledger};
use operations::{Card, files};

use crate::failure::Outcome;
use crate::output::Output;
use crate::target::{DeploymentFile, ledger_named};

/// Change, maintain and repair a ledger. A change needs three of its five operators
#[derive(clap::Args)]
#[command(after_help = "\
docs/runbook.md has each procedure.

Example:
  tidewater operator propose --ledger tidewater --key ann.key --out doge.json list-market DOGE
  tidewater operator sign doge.json --key bob.key
  tidewater operator sign doge.json --key cyd.key
  tidewater operator submit doge.json")]
pub struct Operator {
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    Propose(proposals::Propose),
    Show(proposals::Show),
    Review(proposals::ReviewFile),
    Sign(proposals::Sign),
    Submit(proposals::Submit),
    NewLinkKey(replicas::NewLinkKey),
    MayStop(replicas::MayStop),
    Refresh(replicas::Refresh),
    Servers(servers::Servers),
    Evidence(links::Evidence),
    PlanRepair(links::PlanRepair),
    Differences(links::Differences),
    Shortfalls(shortfalls::Shortfalls),
    Backup(disks::Backup),
    Restore(disks::Restore),
    PlanRehearsal(disks::PlanRehearsal),
    Override(disks::Override),
}

impl Operator {
    pub async fn run(self, output: Output) -> Outcome {
        match self.task {
            Task::Propose(task) => task.run(output).await,
            Task::Show(task) => task.run(output),
            Task::Review(task) => task.run(output).await,
            Task::Sign(task) => task.run(output).await,
            Task::Submit(task) => task.run(output).await,
            Task::NewLinkKey(task) => task.run(output),
            Task::MayStop(task) => task.run(output).await,
            Task::Refresh(task) => task.run(output).await,
            Task::Servers(task) => task.run(output).await,
            Task::Evidence(task) => task.run(output).await,
            Task::PlanRepair(task) => task.run(output).await,
            Task::Differences(task) => task.run(output).await,
            Task::Shortfalls(task) => task.run(output).await,
            Task::Backup(task) => task.run(output).await,
            Task::Restore(task) => task.run(output).await,
            Task::PlanRehearsal(task) => task.run(output).await,
            Task::Override(task) => task.run(output),
        }
    }
}

/// Which ledger a task is for.
#[derive(clap::Args)]
struct OwnLedger {
    /// The ledger's name
    #[arg(long, value_name = "NAME")]
    ledger: String,
    #[command(flatten)]
    deployment: DeploymentFile,
}

fn open(deployment: &DeploymentFile, name: &str) -> Outcome<(Client, Ledger)> {
    let client = deployment.connect()?;
    let ledger = client.ledger(ledger_named(client.deployment(), name)?)?.clone();
    Ok((client, ledger))
}

impl OwnLedger {
    fn open(&self) -> Outcome<(Client, Ledger)> {
        open(&self.deployment, &self.ledger)
    }
}

pub fn read_cards(paths: &[PathBuf]) -> operations::Result<Vec<Card>> {
    paths.iter().map(|path| files::read_toml(path)).collect()
}

fn seat() -> clap::builder::RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(..wire::KEYS as i64)
}
