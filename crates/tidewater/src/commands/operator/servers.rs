//! The list of observers and feed servers beside the deployment file.

use std::path::PathBuf;
use std::time::Duration;

use cluster::servers_file;
use doctor::{Server, ServerFacts, ServerRole};
use futures::future::join_all;
use operations::{files, servers};
use serde_json::json;
use wire::{Deployment, Key, LedgerId, LedgerServers, OBSERVERS_MIN, ServerInfo};

use super::OwnLedger;
use crate::failure::Outcome;
use crate::output::{Output, or_dash, table, word};
use crate::target::{DeploymentFile, ledger_named};

/// How long a server has to answer.
const LOOK: Duration = Duration::from_secs(2);

/// List, add or remove observers and feed servers
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator servers add --ledger saltmarsh --observers observer-0.card observer-1.card
  tidewater operator servers list")]
pub struct Servers {
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Show the servers that the replicas list, how far each has come, and how many blocks an observer lacks
    #[command(after_help = "Example:\n  tidewater operator servers list --ledger saltmarsh")]
    List {
        /// Only this ledger's
        #[arg(long, value_name = "NAME")]
        ledger: Option<String>,
        #[command(flatten)]
        deployment: DeploymentFile,
    },
    /// Put servers in the list beside the deployment file, from the cards that `init server` wrote
    #[command(group = clap::ArgGroup::new("cards").required(true).multiple(true))]
    #[command(after_help = "\
Example:
  tidewater operator servers add --ledger tidewater --observers o?.card --feed-servers f?.card")]
    Add {
        #[command(flatten)]
        ledger: OwnLedger,
        /// Observers' cards
        #[arg(long, value_name = "CARD", num_args = 1.., group = "cards")]
        observers: Vec<PathBuf>,
        /// Feed servers' cards
        #[arg(long, value_name = "CARD", num_args = 1.., group = "cards")]
        feed_servers: Vec<PathBuf>,
    },
    /// Take a server off that list
    #[command(
        after_help = "Example:\n  tidewater operator servers remove --ledger saltmarsh $IDENTITY"
    )]
    Remove {
        #[command(flatten)]
        ledger: OwnLedger,
        /// Its public key, as `servers list` shows it
        identity: Key,
        /// Remove an observer although no other is seen to have all its records
        #[arg(long)]
        lose_records: bool,
    },
}

impl Servers {
    pub async fn run(self, output: Output) -> Outcome {
        match self.task {
            Task::List { ledger, deployment } => list(&deployment, ledger, output).await,
            Task::Add { ledger, observers, feed_servers } => {
                let new = LedgerServers {
                    observers: read_cards(&observers)?,
                    feed_servers: read_cards(&feed_servers)?,
                };
                edit(&ledger, |deployment, id| servers::add(deployment, id, new), output)
            }
            Task::Remove { ledger, identity, lose_records } => {
                if !lose_records {
                    require_spare(&ledger, identity).await?;
                }
                edit(&ledger, |deployment, id| servers::remove(deployment, id, identity), output)
            }
        }
    }
}

/// Asks the observers in the file, since the replicas may not have been given that list yet.
async fn require_spare(own: &OwnLedger, identity: Key) -> Outcome {
    let mut deployment = own.deployment.read()?;
    let id = ledger_named(&deployment, &own.ledger)?;
    let listed = deployment.servers_of(id).observers;
    servers::remove(&mut deployment, id, identity)?;
    let Some(place) = listed.iter().position(|it| it.identity == identity) else { return Ok(()) };
    let client = own.deployment.connect()?;
    let ledger = client.ledger(id)?;
    let ask = async |it| Server::ask(ledger, ServerRole::Observer, it, LOOK).await.coverage;
    let mut coverages = join_all(listed.into_iter().map(ask)).await;
    Ok(servers::require_spare(coverages.remove(place).as_ref(), &coverages)?)
}

fn read_cards(paths: &[PathBuf]) -> operations::Result<Vec<ServerInfo>> {
    paths.iter().map(|path| files::read_toml(path)).collect()
}

fn edit(
    OwnLedger { ledger: name, deployment: file }: &OwnLedger,
    change: impl FnOnce(&mut Deployment, LedgerId) -> operations::Result<()>,
    output: Output,
) -> Outcome {
    let mut deployment = file.read()?;
    let ledger = ledger_named(&deployment, name)?;
    change(&mut deployment, ledger)?;
    servers_file::write(&file.path, &deployment)?;
    let LedgerServers { observers, feed_servers } = deployment.servers_of(ledger);
    let path = servers_file::path_beside(&file.path);
    let next = match observers.len() {
        ..OBSERVERS_MIN => format!(
            "Its replicas take no list with fewer than {OBSERVERS_MIN} observers, so add those to {} first.",
            path.display()
        ),
        _ => format!(
            "Put {} beside the deployment file of each of its replicas and servers. Replicas read it \
             again within a second.",
            path.display()
        ),
    };
    let counts = (observers.len(), feed_servers.len());
    let text = format!("{name} has {} observers and {} feed servers. {next}", counts.0, counts.1);
    output.show(&json!({ "observers": observers, "feed_servers": feed_servers }), text)
}

async fn list(file: &DeploymentFile, only: Option<String>, output: Output) -> Outcome {
    let client = file.connect()?;
    let only = only.map(|name| ledger_named(client.deployment(), &name)).transpose()?;
    let ledgers = client.ledgers().iter().filter(|it| only.is_none_or(|id| id == it.id()));
    let ask = async |ledger: &client::Ledger| {
        let servers = ServerFacts::gather(ledger, LOOK).await.servers;
        Vec::from_iter(servers.into_iter().map(|it| (ledger.name().to_owned(), it)))
    };
    let servers = join_all(ledgers.map(ask)).await.concat();
    let missing = |server: &Server| server.coverage.as_ref().map(|it| it.missing());
    let first_and_last =
        |runs: Vec<(u64, u64)>| Vec::from_iter(runs.iter().map(|it| [it.0 + 1, it.1]));
    let rows = servers.iter().map(|(ledger, it)| {
        let (address, identity) = (it.info.client_address.clone(), it.info.identity.to_string());
        let (state, block) = (word(&it.state()), or_dash(it.block()));
        let lacks = or_dash(missing(it).map(|runs| runs.iter().map(|it| it.1 - it.0).sum::<u64>()));
        [ledger.clone(), word(&it.role), address, state, block, lacks, identity]
    });
    let data = servers.iter().map(|(ledger, it)| {
        let ServerInfo { identity, client_address, metrics_address } = &it.info;
        json!({
            "ledger": ledger, "role": it.role, "identity": identity, "state": it.state(),
            "block": it.block(), "missing": missing(it).map(first_and_last),
            "client_address": client_address, "metrics_address": metrics_address,
        })
    });
    let headings = ["LEDGER", "ROLE", "ADDRESS", "STATE", "BLOCK", "MISSING", "IDENTITY"];
    output.show(&json!({ "servers": Vec::from_iter(data) }), table(headings, rows))
}
