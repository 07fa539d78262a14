//! `deposit` and `withdraw`, which move ERC-20 tokens into and out of a vault.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use chain::{B256, Call, Node, Receipt};
use client::Ledger;
use serde_json::json;
use tokio::time::sleep;
use vault::Vault;
use wire::{Amount, Key};

use super::gate::{Redeem, read_gate};
use super::{Owner, names};
use crate::commands::vault::{Gas, Place, read_wallet};
use crate::failure::{Failure, Outcome};
use crate::output::{Output, print_aside};
use crate::target::Target;

/// Four times as long as Ethereum takes.
const FINALITY_WAIT: Duration = Duration::from_secs(3_600);
const FINALITY_POLL: Duration = Duration::from_millis(500);

/// Send ERC-20 tokens to a vault, for free units on its ledger once their block is final
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater deposit SALT 10000 --wallet wallet.key --node http://127.0.0.1:8545
  tidewater deposit SALT 10000 --account KEY --node http://127.0.0.1:8545")]
pub struct Deposit {
    /// The asset's name
    asset: String,
    /// How much of it
    amount: Amount,
    /// The key file of the account that has the tokens and the gas [default: print the call, for your own wallet]
    #[arg(long, value_name = "FILE")]
    wallet: Option<PathBuf>,
    /// Who gets the units [default: your key]
    #[arg(long, value_name = "KEY")]
    account: Option<Key>,
    /// Wait until the ledger has read the deposit, which on Ethereum takes about a quarter of an hour
    #[arg(long, requires = "wallet")]
    wait: bool,
    #[command(flatten)]
    owner: Owner,
    #[command(flatten)]
    gas: Gas,
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    target: Target,
}

/// Burn free units, and have the vault send their ERC-20 tokens to an address
#[derive(clap::Args)]
#[command(
    about = "Burn free units, and have the vault send their ERC-20 tokens to an address",
    after_help = "Example:\n  tidewater withdraw SALT 250 --to 0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed",
    mut_arg("to", |it| it.value_name("ADDRESS").help("The address on the vault's chain"))
)]
pub struct Withdraw {
    #[command(flatten)]
    redeem: Redeem,
}

impl Deposit {
    pub async fn run(self, output: Output) -> Outcome {
        let owner = self.owner.account_or_own(self.account, &self.target.deployment)?;
        let wallet = self.wallet.as_deref().map(read_wallet).transpose()?;
        let client = self.target.connect()?;
        let (vault, node) = self.place.open(Some(client.deployment()))?;
        let (asset, amount) = (names::held_asset(&client, &self.asset).await?, self.amount);
        let gate = read_gate(client.ledger(vault.ledger)?).await?;
        let call = vault.deposit(&node, &gate, (asset.id, amount), owner)?;

        let Some(wallet) = wallet else {
            let (Call { to, data }, chain_id) = (call, vault.chain_id);
            let text = format!(
                "On chain {chain_id}, call {to} with the data below. From a contract wallet or an \
                 exchange, the deposit waits for the operators.\n{data}"
            );
            return output.show(&json!({ "chain_id": chain_id, "to": to, "data": data }), text);
        };
        vault.check_depositor(&node, wallet.address(), asset.id, &call)?;
        let receipt = self.gas.sender(wallet, &node, vault.chain_id).run(&call)?;
        vault.check_deposited(asset.id, &receipt)?;
        let (hash, mut block) = (receipt.transaction_hash, receipt.block_number.to::<u64>());
        let sent = format!("Sent {amount} {} in transaction {hash}.", asset.name);
        let mut text = format!("{sent} It is credited once block {block} is final.");
        if self.wait {
            print_aside(&text);
            let ledger = client.ledger(vault.ledger)?;
            let read = wait_until_read(ledger, &vault, &node, hash).await;
            let receipt = read.map_err(|it| it.after(true))?;
            // A reorg may have run it again, with another result.
            vault
                .check_deposited(asset.id, &receipt)
                .map_err(|it| Failure::from(it).after(true))?;
            block = receipt.block_number.to();
            text = format!("{sent} {} has read it.", ledger.name());
        }
        let data = json!({
            "asset": asset.id, "amount": amount, "account": owner, "transaction": hash, "block": block
        });
        output.show(&data, text)
    }
}

/// Returns the transaction's receipt, which a reorg may have changed.
async fn wait_until_read(
    ledger: &Ledger,
    vault: &Vault,
    node: &Node,
    hash: B256,
) -> Outcome<Receipt> {
    let deadline = Instant::now() + FINALITY_WAIT;
    while Instant::now() < deadline {
        // The gate comes first, so that the receipt is of a block that was final by then.
        if let (Ok(gate), Ok(Some(receipt))) = (read_gate(ledger).await, node.receipt(hash))
            && vault.has_read(&gate, receipt.block_number.to())
        {
            return Ok(receipt);
        }
        sleep(FINALITY_POLL).await;
    }
    Err(Failure::unknown("timeout", format!("transaction {hash} has not been read yet")))
}

impl Withdraw {
    pub async fn run(self, output: Output) -> Outcome {
        let Redeem { asset, amount, to, signer, .. } = &self.redeem;
        vault::parse_address(to).map_err(|error| Failure::from(error).of("--to"))?;
        let client = signer.target.connect()?;
        let asset = names::held_asset(&client, asset).await?;
        let gate = read_gate(client.ledger(asset.ledger)?).await?;
        let books = gate.books.iter().find(|it| it.asset == asset.id);
        let spare = books.and_then(|it| it.payable.map(|all| all - all.min(it.unpaid)));
        let waits = spare.filter(|it| it < amount);
        self.redeem.run(output).await?;
        if let Some(spare) = waits {
            print_aside(format_args!(
                "note: the float has {spare} to spare, so this may wait for a refill, which `tidewater vault show` dates"
            ));
        }
        Ok(())
    }
}
