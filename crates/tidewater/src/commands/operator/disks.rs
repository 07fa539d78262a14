//! Tasks on a replica's data folder.

use std::path::{Path, PathBuf};

use collateral::Collateral;
use host::Host;
use operations::backup::{self, Demand, Restored, Taken};
use operations::{files, rehearsal};
use serde_json::json;
use venues::Versioned;
use wire::LedgerId;

use super::OwnLedger;
use crate::failure::{Failure, Outcome};
use crate::output::{Output, table};

/// On a replica's machine: copy its ledger, running or stopped, and prove the copy by executing it
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator backup --ledger saltmarsh --data data --out backup-monday")]
pub struct Backup {
    #[command(flatten)]
    ledger: OwnLedger,
    /// The replica's data folder, or a standby's
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// A new folder for the backup. It holds no secrets
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Take what the folder holds, even if it has lost saved blocks or has some that the ledger lacks
    #[arg(long)]
    as_is: bool,
}

/// Fill a data folder from a backup. The ledger then signs nothing until its links are repaired
#[derive(clap::Args)]
#[command(after_help = "\
This is for a ledger that has lost three or more disks. A lost replica needs only an empty folder.

Example:
  tidewater operator restore backup-monday --ledger saltmarsh --data data")]
pub struct Restore {
    /// The folder that `backup` wrote, or a standby's
    backup: PathBuf,
    #[command(flatten)]
    ledger: OwnLedger,
    /// The replica's data folder, which must be new or empty
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Go on although the backup lacks up to this many of a gate's payments, or an observer cannot say
    /// how many. Without it, `restore` names them and refuses
    #[arg(long, value_name = "COUNT")]
    accept_debts: Option<usize>,
}

/// Write a deployment file for rehearsing a restore on spare machines, cut off from the real ones
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater operator plan-rehearsal --ledger saltmarsh --out rehearsal.toml spare-{0..4}:7000")]
pub struct PlanRehearsal {
    #[command(flatten)]
    ledger: OwnLedger,
    /// Where each of the five replicas will listen: on this port and the two after it
    #[arg(value_name = "HOST:PORT", required = true)]
    spares: Vec<String>,
    /// Where to write the file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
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
        let Self { data, out, .. } = &self;
        let demand = if self.as_is { Demand::Nothing } else { Demand::Committed(&ledger) };
        let Taken { last, warning } = match ledger.id() {
            LedgerId::VENUE => backup::take::<Versioned>(of, data, out, demand).await?,
            _ => backup::take::<Collateral>(of, data, out, demand).await?,
        };
        warn(out, warning.as_deref());
        let text =
            format!("{} holds {} up to block {}.", out.display(), ledger.name(), last.number);
        output.show(&json!({ "ledger": ledger.name(), "last": last, "warning": warning }), text)
    }
}

fn warn(backup: &Path, warning: Option<&str>) {
    if let Some(warning) = warning {
        eprintln!("warning: {}: {warning}", backup.display());
    }
}

impl Restore {
    pub async fn run(self, output: Output) -> Outcome {
        let (Self { backup, data, .. }, debts) = (&self, self.accept_debts);
        let (client, ledger) = self.ledger.open()?;
        let (deployment, name) = (client.deployment(), ledger.name());
        let Restored { last, is_known_whole, warning, authorities, gate } = match ledger.id() {
            LedgerId::VENUE => {
                backup::restore::<Versioned>(&ledger, deployment, backup, data, debts).await?
            }
            _ => backup::restore::<Collateral>(&ledger, deployment, backup, data, debts).await?,
        };
        warn(backup, warning.as_deref());
        if !is_known_whole {
            eprintln!(
                "warning: {} has no last-block.json, so it cannot be shown to be whole. It ends at \
                 block {}, of {}. If `backup` reported a later block, empty {} and use another copy",
                backup.display(),
                last.number,
                last.stamp,
                data.display()
            );
        }
        if !gate.is_harmless() {
            eprint!("warning: {gate}");
        }
        if gate.lacks_gate {
            eprintln!(
                "warning: the backup is from before the gate, so set that again before the repair"
            );
        }
        let keys = authorities.iter().map(|it| [it.role.clone(), it.key.to_string()]);
        let text = format!(
            "{} holds {name} up to block {}, with these keys in force:\n\n{}\n\n\
             Once the five replicas run, replace again any key that was replaced after the backup. \
             Then repair each link: {name} signs nothing until then.",
            data.display(),
            last.number,
            table(["ROLE", "KEY"], keys)
        );
        output.show(&json!({ "ledger": name, "last": last, "known_whole": is_known_whole, "warning": warning, "authorities": authorities, "gate": gate }), text)
    }
}

impl PlanRehearsal {
    pub async fn run(self, output: Output) -> Outcome {
        let (client, ledger) = self.ledger.open()?;
        let replicas = ledger.overview().await?.value.replicas;
        let spare =
            rehearsal::deployment(client.deployment(), ledger.id(), replicas, &self.spares)?;
        files::create(&self.out, &spare.to_toml())?;
        let path = self.out.display().to_string();
        let text = format!("Use {path}, and no other deployment file, on the spare machines.");
        output.show(&json!({ "ledger": ledger.name(), "file": path }), text)
    }
}

impl Override {
    pub fn run(self, output: Output) -> Outcome {
        if !self.data.is_dir() || !consensus::override_doubt(&Host::real(), &self.data)? {
            let why = format!("no replica is running in {}; start it first", self.data.display());
            return Err(Failure::new("not_running", why));
        }
        let text = "It will go on as soon as any two other replicas answer. Empty the folders of the \
                    absent ones before they start again, and repair each of the ledger's links.";
        output.show(&json!({ "overridden": true }), text)
    }
}
