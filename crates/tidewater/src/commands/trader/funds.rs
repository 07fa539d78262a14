//! Commands that move free funds: `faucet`, `mint`, `transfer`, `payout` and `fund-pool`.

use client::Trader;
use serde_json::json;
use wire::{Amount, AssetName, Key, Rate, Usd};

use super::{Signer, names};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// So much of one asset.
#[derive(clap::Args)]
struct Funds {
    /// The asset's name
    asset: String,
    /// How much of it
    amount: Amount,
}

/// Get play money on a cluster that `up` started on this machine
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater faucet SALT 10000")]
pub struct Faucet {
    #[command(flatten)]
    funds: Funds,
    /// Who gets it [default: your own account]
    #[arg(long, value_name = "KEY")]
    to: Option<Key>,
    #[command(flatten)]
    signer: Signer,
}

impl Faucet {
    pub async fn run(self, output: Output) -> Outcome {
        let Signer { key, target } = &self.signer;
        let (to, client) = (key.account_or_own(self.to, &target.deployment)?, target.connect()?);
        let asset = &names::held_asset(&client, &self.funds.asset).await?;
        let issuer = target.deployment.local_secret(|site| Ok(site.issuer(&asset.name)))?;
        let issuer = issuer.map_err(|error| {
            let why = format!(
                "the faucet has no key for {}'s issuer ({error}); use `tidewater mint` with that key",
                asset.name
            );
            Failure::new("no_issuer", why)
        })?;
        mint(&client.trader(issuer), asset, self.funds.amount, to, output).await
    }
}

/// Create units of an asset, as its issuer
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater mint SALT 10000 --to \"$(tidewater keys show)\" --key issuer.key"
)]
pub struct Mint {
    #[command(flatten)]
    funds: Funds,
    /// Who gets them: an address from `keys show`, which detects typos, or a bare key
    #[arg(long, value_name = "KEY")]
    to: Key,
    #[command(flatten)]
    signer: Signer,
}

impl Mint {
    pub async fn run(self, output: Output) -> Outcome {
        let issuer = self.signer.trader()?.starting_now();
        let asset = names::held_asset(issuer.client(), &self.funds.asset).await?;
        mint(&issuer, &asset, self.funds.amount, self.to, output).await
    }
}

async fn mint(
    issuer: &Trader,
    asset: &AssetName,
    amount: Amount,
    to: Key,
    output: Output,
) -> Outcome {
    issuer.mint(asset.id, to, amount).await?;
    let data = json!({ "asset": asset.id, "amount": amount, "to": to });
    output.show(&data, format!("Minted {amount} {} for {to}.", asset.name))
}

/// Send free funds to another account
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater transfer SALT 250 --to \"$(tidewater keys show --key other.key)\""
)]
pub struct Transfer {
    #[command(flatten)]
    funds: Funds,
    /// Who gets them: an address from `keys show`, which detects typos, or a bare key
    #[arg(long, value_name = "KEY")]
    to: Key,
    #[command(flatten)]
    signer: Signer,
}

impl Transfer {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.signer.trader()?.starting_now();
        let asset = names::held_asset(trader.client(), &self.funds.asset).await?;
        let (amount, to) = (self.funds.amount, self.to);
        trader.transfer(asset.id, to, amount).await?;
        let data = json!({ "asset": asset.id, "amount": amount, "to": to });
        output.show(&data, format!("Sent {amount} {} to {to}.", asset.name))
    }
}

/// Take realised gains out of the venue, paid in an asset on its own ledger
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater payout SALT 120.50")]
pub struct Payout {
    /// The asset to be paid in
    asset: String,
    /// How much cash to take, in dollars
    dollars: Usd,
    /// The largest share that you accept losing if the venue is in deficit, such as 0.05
    #[arg(long, value_name = "SHARE", default_value = "0")]
    cut_max: Rate,
    #[command(flatten)]
    signer: Signer,
}

impl Payout {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.signer.trader()?.starting_now();
        let asset = names::listed_asset(trader.client(), &self.asset).await?;
        let payout = trader.payout(asset.id, self.dollars, self.cut_max).await?;
        let wire::Payout { amount, value, cut, .. } = payout;
        let cut = if cut == Usd::ZERO { String::new() } else { format!(", after a cut of ${cut}") };
        output.show(&payout, format!("{amount} {} is on its way, for ${value}{cut}.", asset.name))
    }
}

/// Give free funds to the venue's insurance fund. They do not come back
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater fund-pool SALT 1000000")]
pub struct FundPool {
    #[command(flatten)]
    funds: Funds,
    #[command(flatten)]
    signer: Signer,
}

impl FundPool {
    pub async fn run(self, output: Output) -> Outcome {
        let trader = self.signer.trader()?.starting_now();
        let asset = names::held_asset(trader.client(), &self.funds.asset).await?;
        let amount = self.funds.amount;
        trader.fund_pool(asset.id, amount).await?;
        let data = json!({ "asset": asset.id, "amount": amount });
        output.show(&data, format!("Gave {amount} {} to the insurance fund.", asset.name))
    }
}
