//! Compares what a statement says that a ledger owes with what its vault held.

use std::path::PathBuf;

use backing::Statement;
use vault::Backing;
use wire::Deployment;

use crate::commands::vault::Place;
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
