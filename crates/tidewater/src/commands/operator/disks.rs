//! Tasks on a replica's data folder.

use std::path::PathBuf;

use collateral::Collateral;
use host::Host;
use operations::backup::{self, Restored};
use serde_json::json;
use venue::Versioned;
use wire::LedgerId;

use super::OwnLedger;
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// On a replica's machine: copy its ledger, running or stopped, and prove the copy by executing it
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator backup --ledger saltmarsh --data data --out backup-monday")]
pub struct Backup {
    #[command(flatten)]
    ledger: OwnLedger,
    /// The replica's data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A new folder for the backup. It holds no secrets
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

/// Fill a data folder from a backup, unless that would rewind what other ledgers have accepted
#[derive(clap::Args)]
#[command(after_help = "\
This is for a ledger that has lost all five disks. A lost replica needs only an empty folder.

Example:
  tidewater operator restore backup-monday --ledger saltmarsh --data data")]
pub struct Restore {
    /// The folder that `backup` wrote
    backup: PathBuf,
    #[command(flatten)]
    ledger: OwnLedger,
    /// The replica's data folder, which must be new or empty
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Restore even though other ledgers know of later events, or cannot be asked
    #[arg(long)]
    rewind: bool,
}

/// On a waiting replica's machine: let it go on without its absent peers. This can lose writes
#[derive(clap::Args)]
#[command(after_help = "\
It lapses when the replica has rejoined or restarts. Start the absent replicas instead if you can,
even with empty folders.

Example:
  tidewater operator override --data data --accept-loss")]
pub struct Override {
    /// The running replica's data folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Accept that whatever only the absent replicas hold is lost
    #[arg(long, required = true)]
    accept_loss: bool,
}

impl Backup {
    pub async fn run(self, output: Output) -> Outcome {
        let (client, ledger) = self.ledger.open()?;
        let of = (client.deployment().id, ledger.id());
        let last = match ledger.id() {
            LedgerId::VENUE => backup::take::<Versioned>(of, &self.data, &self.out).await?,
            _ => backup::take::<Collateral>(of, &self.data, &self.out).await?,
        };
        let text =
            format!("{} holds {} up to block {}.", self.out.display(), ledger.name(), last.number);
        output.show(&json!({ "ledger": ledger.name(), "last": last }), text)
    }
}

impl Restore {
    pub async fn run(self, output: Output) -> Outcome {
        let Self { backup, data, rewind, .. } = &self;
        let (client, ledger) = self.ledger.open()?;
        let Restored { last, rewinds } = match ledger.id() {
            id @ LedgerId::VENUE => {
                backup::restore::<Versioned>(&client, id, backup, data, *rewind).await?
            }
            id => backup::restore::<Collateral>(&client, id, backup, data, *rewind).await?,
        };
        let losses: String = rewinds.iter().map(|loss| format!("\nRewound: {loss}.")).collect();
        let text = format!(
            "{} holds {} up to block {}.{losses}",
            data.display(),
            ledger.name(),
            last.number
        );
        output.show(&json!({ "ledger": ledger.name(), "last": last, "rewinds": rewinds }), text)
    }
}

impl Override {
    pub fn run(self, output: Output) -> Outcome {
        if !self.data.is_dir() || !consensus::override_doubt(&Host::real(), &self.data)? {
            let why = format!("no replica is running in {}; start it first", self.data.display());
            return Err(Failure::new("not_running", why));
        }
        let text = "It will go on as soon as any two other replicas answer. Empty the folders of the \
                    absent ones before they start again.";
        output.show(&json!({ "overridden": true }), text)
    }
}
