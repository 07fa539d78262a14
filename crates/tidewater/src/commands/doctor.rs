//! `tidewater doctor`.

use std::path::PathBuf;

use cluster::keys;
use doctor::{Facts, Finding, Severity, check_backing};
use operations::machine::{check_data, check_keys};
use serde_json::json;
use wire::Span;

use crate::api_address::ApiAddress;
use crate::failure::{Failure, Outcome};
use crate::output::{Output, print_aside, word};
use crate::target::{DeploymentFile, ledger_named};

/// Find what is wrong with a deployment, and say how to fix each thing
#[derive(clap::Args)]
#[command(after_help = "\
It exits with 1 if it finds an error. Warnings alone leave it at 0.

Example:
  tidewater doctor
  tidewater doctor --ledger saltmarsh
  tidewater doctor --keys /etc/tidewater/keys --data /var/lib/tidewater    # on a replica's machine")]
pub struct Doctor {
    /// Ask only this ledger's replicas
    #[arg(long, value_name = "NAME")]
    ledger: Option<String>,
    /// Also check this replica's key folder
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// Also check this replica's data folder
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// How long to wait for a ledger or replica
    #[arg(long, value_name = "DURATION", default_value = "2s")]
    wait: Span,
    #[command(flatten)]
    api: ApiAddress,
    #[command(flatten)]
    deployment: DeploymentFile,
}

impl Doctor {
    pub async fn run(self, output: Output) -> Outcome {
        let (client, wait) = (self.deployment.connect()?, self.wait.into());
        let (facts, mut findings) = match &self.ledger {
            Some(name) => {
                let own = ledger_named(client.deployment(), name)?;
                (Facts::gather_from(&client, own, wait).await, vec![])
            }
            None => {
                let histories = self.api.histories(&self.deployment, wait);
                let (facts, histories) = tokio::join!(Facts::gather(&client, wait), histories);
                let history = histories?.findings(|id| facts.is_stopped(id));
                let backing = check_backing(&client, &facts, wait).await;
                (facts, history.into_iter().chain(backing).collect())
            }
        };
        findings.splice(..0, facts.diagnose());
        findings.extend(self.keys.into_iter().flat_map(|it| check_keys(&facts, &keys::Folder(it))));
        findings.extend(self.data.iter().flat_map(|folder| check_data(folder)));
        findings.sort_by_key(|finding| finding.severity);

        let text = match findings.is_empty() {
            true => "Nothing is wrong.".to_owned(),
            false => findings.iter().map(describe).collect::<Vec<_>>().join("\n\n"),
        };
        let caps = facts.uncovered_caps();
        output.show(&json!({ "findings": findings, "uncovered_caps": caps }), text)?;
        if !output.json {
            caps.iter().for_each(|cap| print_aside(format_args!("note: {cap}")));
        }
        match findings.iter().filter(|finding| finding.severity == Severity::Error).count() {
            0 => Ok(()),
            errors => Err(Failure::new("unhealthy", format!("errors found: {errors}"))),
        }
    }
}

fn describe(Finding { severity, code, problem, fix }: &Finding) -> String {
    format!("{} [{code}]: {problem}\n  fix: {fix}", word(severity))
}
