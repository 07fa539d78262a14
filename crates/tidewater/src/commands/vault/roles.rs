//! `tidewater signer`, `carrier` and `guardian`.

use std::path::PathBuf;

use chain::Node;
use client::At;
use vault::{Round, Vault};
use wire::{GateView, KEYS};

use super::rounds::{Role, Rounds};
use super::saving::{Guarding, Saving};
use super::standby::Standby;
use super::{Gas, Place, read_wallet};
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::until_stopped;
use crate::target::DeploymentFile;

/// Report a vault's deposits to its ledger, and sign the ledger's withdrawals for the chain
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater signer --replica 0 --key signer.key --wallet chain.key --node http://127.0.0.1:8545")]
pub struct Signer {
    /// The seat of your own replica of the vault's ledger. No other is believed
    #[arg(long, value_name = "SEAT", value_parser = seat())]
    replica: u8,
    /// The key file of one of the gate's signers
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The key file of one of the float's signers. It needs no gas
    #[arg(long, value_name = "FILE")]
    wallet: PathBuf,
    /// Where to save how far it has checked the ledger against the chain [default: the key file, with .checked]
    #[arg(long, value_name = "FILE")]
    checked: Option<PathBuf>,
    /// Sign a withdrawal only once the ledger's standby, whose metrics are here, holds it
    // A restore from that standby then loses no withdrawal that was paid. It is off because a ledger need
    // not have a standby, so turn it on if yours has one (journal/the-vault.md).
    #[arg(long, value_name = "HOST:PORT")]
    standby: Option<String>,
    /// After a disagreement that operators have put right: take the ledger's word for its past, and exit. Stop the signer first
    #[arg(long)]
    accept: bool,
    #[command(flatten)]
    common: Common,
}

/// Pay the gas for a vault's signed withdrawals. Anyone may: it needs no trust and keeps no state
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater carrier --wallet gas.key --node http://127.0.0.1:8545"
)]
pub struct Carrier {
    /// The key file of an account that has ether, and that nothing else uses
    #[arg(long, value_name = "FILE")]
    wallet: PathBuf,
    /// As a spare: leave each payment to other carriers for this many blocks
    #[arg(long, value_name = "BLOCKS", default_value_t = 0)]
    patience: u64,
    #[command(flatten)]
    gas: Gas,
    #[command(flatten)]
    common: Common,
}

/// Watch a vault's reserve, and cancel each request that its ledger does not account for
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater guardian --replica 0 --wallet guardian.key --node http://127.0.0.1:8545")]
pub struct Guardian {
    /// The key file of one of the vault's guardians. It needs ether, and nothing else may use it
    #[arg(long, value_name = "FILE")]
    wallet: PathBuf,
    /// The seat of your own replica of the vault's ledger [default: believe its leader]
    #[arg(long, value_name = "SEAT", value_parser = seat())]
    replica: Option<u8>,
    /// Where to save how far it has checked the chain, with .logs added [default: the key file, with .checked]
    #[arg(long, value_name = "FILE")]
    checked: Option<PathBuf>,
    /// The most to pay for a unit of gas. A cancellation is small, and must not wait
    #[arg(long, value_name = "GWEI", default_value_t = 5_000)]
    gas_price_max: u32,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    /// Serve Prometheus metrics here, over plain HTTP
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    deployment: DeploymentFile,
}

fn seat() -> clap::builder::RangedI64ValueParser<u8> {
    clap::value_parser!(u8).range(..KEYS as i64)
}

impl Common {
    /// The node may be down for now.
    fn open(&self, replica: Option<u8>) -> Outcome<(Vault, Node, Rounds)> {
        let client = self.deployment.connect()?;
        let (vault, node) = (self.place.read_for(client.deployment())?, self.place.node()?);
        let rounds = Rounds::new(client.ledger(vault.ledger)?, &vault, &node, replica);
        Ok((vault, node, rounds))
    }

    async fn serve<R: Role>(&self, rounds: Rounds, role: R) -> Outcome {
        tracing::info!(role = R::NAME, "serving the vault");
        if let Some(address) = &self.metrics {
            rounds.serve_metrics(address).await?;
        }
        until_stopped(rounds.run(role)).await
    }
}

impl Role for vault::Carrier {
    const NAME: &str = "carrier";

    fn round(&mut self, gate: Option<&At<Box<GateView>>>) -> Round {
        let sent = gate.map_or(Ok(0), |it| self.round(&it.value));
        if let Ok(count @ 1..) = sent {
            tracing::debug!(count, "sent payments");
        }
        Round { actions: vec![], problems: Vec::from_iter(sent.err()) }
    }
}

impl Signer {
    pub async fn run(self, output: Output) -> Outcome {
        let (key, wallet) = (cluster::keys::read(&self.key)?, read_wallet(&self.wallet)?);
        let (vault, node, mut rounds) = self.common.open(Some(self.replica))?;
        let file = self.checked.unwrap_or_else(|| self.key.with_extension("checked"));
        let signer = vault::Signer::new(vault.clone(), node, key.public(), wallet);
        if self.accept {
            let gate = rounds.read_gate().await?.value;
            let checked = Saving::accept(signer, &vault, file, &gate)?;
            let text = format!("It takes the ledger's word up to cursor {}.", gate.progress.cursor);
            return output.show(&checked, text);
        }
        let mut signer = Saving::new(signer, &vault, file)?;
        signer.standby =
            self.standby.as_deref().map(|it| Standby::new(it, (vault.deployment, vault.ledger)));
        self.common.serve(rounds.signed_by(key), signer).await
    }
}

impl Carrier {
    pub async fn run(self, _: Output) -> Outcome {
        let (vault, node, rounds) = self.common.open(None)?;
        let sender = self.gas.sender(read_wallet(&self.wallet)?, &node, vault.chain_id);
        let rounds = rounds.paid_by(sender.address());
        self.common.serve(rounds, vault::Carrier::new(vault, node, sender, self.patience)).await
    }
}

impl Guardian {
    pub async fn run(self, _: Output) -> Outcome {
        let (vault, node, rounds) = self.common.open(self.replica)?;
        let gas = Gas { gas_price_max: self.gas_price_max };
        let sender = gas.sender(read_wallet(&self.wallet)?, &node, vault.chain_id);
        let own = sender.address();
        // One that is being replaced must go on until the chain drops it, and silence is no reason to stop.
        let is_in_force = || vault.is_guardian(&node, own, &node.latest()?);
        if !vault.guardians.contains(&own) && matches!(is_in_force(), Ok(false)) {
            let why =
                format!("{own} is not a guardian, either in the vault's file or on the chain");
            return Err(Failure::bad_input("bad_config", why));
        }
        let file = self.checked.unwrap_or_else(|| self.wallet.with_extension("checked"));
        let guardian = Guarding::new(vault::Guardian::new(vault, node, sender), &file);
        self.common.serve(rounds.paid_by(own), guardian).await
    }
}
