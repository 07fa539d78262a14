//! `tidewater vault`, and the options that every command about a vault shares.

mod create;
pub mod local;
mod operate;
pub mod roles;
mod rounds;
mod saving;
pub mod show;
mod standby;

use std::path::{Path, PathBuf};

use chain::{Address, GWEI, Node, Sender, Wallet};
use serde_json::json;
use wire::Deployment;

use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// Set up and operate a vault, which backs a collateral ledger's assets with ERC-20 tokens
#[derive(clap::Args)]
#[command(after_help = "\
docs/vault.md describes the vault.

Example:
  tidewater vault show --vault vault.toml --node http://127.0.0.1:8545")]
pub struct Vault {
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Print the address that a key file has on the chain
    #[command(after_help = "Example:\n  tidewater vault address chain.key")]
    Address {
        /// A file from `tidewater keys new`, or any secp256k1 secret as 64 hex digits
        file: PathBuf,
    },
    Create(Box<create::Create>),
    Show(show::Show),
    Apply(operate::Apply),
    Stop(operate::Stop),
    NewFloat(create::NewFloat),
}

impl Vault {
    pub async fn run(self, output: Output) -> Outcome {
        match self.task {
            Task::Address { file } => {
                let address = read_wallet(&file)?.address().to_string();
                output.show(&json!({ "address": address }), &address)
            }
            Task::Create(it) => it.run(output).await,
            Task::Show(it) => it.run(output).await,
            Task::Apply(it) => it.run(output),
            Task::Stop(it) => it.run(output),
            Task::NewFloat(it) => it.run(output),
        }
    }
}

/// Which vault is meant, and the node to reach it through.
#[derive(clap::Args)]
pub struct Place {
    /// The vault's public file
    #[arg(long = "vault", value_name = "FILE", display_order = 600)]
    #[arg(env = "TIDEWATER_VAULT", default_value = "vault.toml")]
    pub file: PathBuf,
    /// The JSON-RPC of a node that you trust: https://…, or http:// on loopback
    #[arg(long, value_name = "URL", display_order = 601)]
    #[arg(env = "TIDEWATER_NODE", hide_env_values = true)]
    pub node: String,
}

#[derive(clap::Args)]
pub struct Gas {
    /// The most to pay for a unit of gas
    #[arg(long, value_name = "GWEI", default_value_t = Gas::USUAL.gas_price_max, display_order = 603)]
    gas_price_max: u32,
}

impl Place {
    pub fn node(&self) -> Outcome<Node> {
        let (agent, url) = api::private_url("a node", &self.node)
            .map_err(|error| Failure::bad_input("invalid", error))?;
        Ok(Node::http(agent, url))
    }

    fn read(&self) -> Outcome<vault::Vault> {
        let text = cluster::files::read_config(&self.file);
        let text = text.map_err(|error| Failure::bad_input(error.code(), error))?;
        Ok(vault::Vault::from_toml(&text).map_err(cluster::files::bad_config(&self.file))?)
    }

    /// The file, if it is of `deployment`. The node has not been asked yet.
    fn read_for(&self, deployment: &Deployment) -> Outcome<vault::Vault> {
        // A copy has the real ledger's name and keys, and could have real tokens paid.
        if deployment.is_rehearsal() {
            let why = "this is a rehearsal's deployment file, and a vault's tokens are real";
            return Err(Failure::bad_input("bad_config", why));
        }
        let vault = self.read()?;
        if vault.deployment != deployment.id {
            let why = format!("{} is the vault of another deployment", self.file.display());
            return Err(Failure::bad_input("bad_config", why));
        }
        Ok(vault)
    }

    /// The file, and a node that is on its chain.
    pub fn open(&self, deployment: Option<&Deployment>) -> Outcome<(vault::Vault, Node)> {
        let vault = deployment.map_or_else(|| self.read(), |it| self.read_for(it))?;
        let node = self.node()?;
        vault.check_node(&node)?;
        Ok((vault, node))
    }
}

impl Gas {
    /// Ethereum's base fee has seldom been higher. A withdrawal then costs about 0.025 ether.
    pub const USUAL: Self = Self { gas_price_max: 200 };

    pub fn sender(&self, wallet: Wallet, node: &Node, chain_id: u64) -> Sender {
        Sender::new(node.clone(), wallet, chain_id, u128::from(self.gas_price_max) * GWEI)
    }
}

pub fn read_wallet(path: &Path) -> Outcome<Wallet> {
    let wallet = Wallet::from_secret(cluster::keys::read(path)?.seed());
    Ok(wallet.ok_or_else(|| cluster::Error::BadKey(path.into()))?)
}

fn address(text: &str) -> Result<Address, String> {
    vault::parse_address(text).map_err(|error| error.to_string())
}

impl From<chain::Error> for Failure {
    fn from(error: chain::Error) -> Self {
        match error {
            chain::Error::Unknown { .. } => Self::unknown(error.code(), error),
            _ => Self::new(error.code(), error),
        }
    }
}

impl From<vault::Error> for Failure {
    fn from(error: vault::Error) -> Self {
        match error {
            vault::Error::Chain(error) => error.into(),
            vault::Error::Invalid(_) => Self::bad_input(error.code(), error),
            _ => Self::new(error.code(), error),
        }
    }
}
