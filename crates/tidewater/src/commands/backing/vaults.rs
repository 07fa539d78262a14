//! Compares what a statement says that a ledger owes with what its vault held, or with what its gate has
//! been told.

use std::path::PathBuf;

use backing::{Report, Statement};
use client::Client;
use vault::Backing;
use wire::{Amount, Deployment};

use crate::commands::vault::Place;
use crate::commands::vault::show::{asset_name, short_by};
use crate::failure::{Failure, Outcome};

#[derive(clap::Args)]
pub struct Vaults {
    /// Also compare what this vault's ledger owes with the vault's tokens. May be repeated
    #[arg(long = "vault", value_name = "FILE", env = "TIDEWATER_VAULT", requires = "node")]
    files: Vec<PathBuf>,
    /// The JSON-RPC of a node that you trust, on the vaults' chain
    #[arg(long, value_name = "URL", env = "TIDEWATER_NODE", hide_env_values = true)]
    node: Option<String>,
}

impl Vaults {
    /// The caller has verified the statement.
    pub fn compare(&self, statement: &Statement, deployment: &Deployment) -> Outcome<Vec<Backing>> {
        let compare = |file: &PathBuf| {
            let place = Place { file: file.clone(), node: self.node.clone().unwrap_or_default() };
            let (vault, node) = place.open(Some(deployment))?;
            let gate = statement.gate_of(vault.ledger).ok_or_else(|| {
                Failure::new(
                    "unproven",
                    format!("the statement has no gate for {}", file.display()),
                )
            })?;
            Ok(vault.backing(&node, gate)?)
        };
        self.files.iter().map(compare).collect()
    }
}

/// Fails if a gate's signers report too little, or if too few of them are left to report.
pub async fn ask_gates(client: &Client, statement: &Statement, report: &Report) -> Outcome {
    let (mut failures, names) = (vec![], client.names());
    let compared = report.ledgers.iter().filter(|it| it.doubt.is_none() && !it.retired);
    for ledger in compared.filter(|it| statement.gate_of(it.ledger).is_some()) {
        let read = client.ledger(ledger.ledger)?.gate().await?;
        let Some(gate) = read.value else { continue };
        let short = gate.books.iter().filter(|it| it.short() > Amount::ZERO);
        failures.extend(short.map(|it| short_by(it.short(), &asset_name(&names, it.asset))));
        let heard = gate.heard.len() - gate.silent_signers(read.at.stamp).len();
        if heard < gate.terms.threshold.into() {
            let why = format!("the signers of the gate of {} have gone silent", ledger.name);
            failures.push(Failure::new("unproven", why));
        }
    }
    failures.sort_by_key(|it| it.code != "reserve_short");
    Failure::require_none(failures)
}
