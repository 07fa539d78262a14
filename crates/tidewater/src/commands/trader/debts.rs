//! `tidewater pay-debt`.

use client::Client;
use serde_json::json;
use wire::{Account, Action, LienId, Seizure, Usd};

use super::preview::preview;
use super::{Labels, Signer, next_report, show};
use crate::failure::Outcome;
use crate::output::Output;

/// Pay what you owe from a lien of your choice, before settlement takes it from the first to expire
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tidewater pay-debt 1-42 --preview\n  tidewater pay-debt 1-42 250"
)]
pub struct PayDebt {
    /// The lien, as `tidewater collateral` lists it
    lien: LienId,
    /// The most to pay [default: all that you owe, losses on open positions included]
    dollars: Option<Usd>,
    /// Only show what it would take
    #[arg(long)]
    preview: bool,
    #[command(flatten)]
    signer: Signer,
}

impl PayDebt {
    pub async fn run(self, output: Output) -> Outcome {
        let (trader, lien, value) = (self.signer.trader()?, self.lien, self.dollars);
        let action = Action::PayDebt { lien, value };
        if self.preview {
            return preview(&trader, action, output).await;
        }
        let pay = next_report::retry(&trader, action, || trader.pay_debt(lien, value));
        let (paid, labels) = tokio::join!(pay, Labels::read(trader.client()));
        let (seizure @ Seizure { amount, asset, value, .. }, owed) = paid?;
        let asset = labels.asset_name(asset);
        output.show(
            &json!({ "seizure": seizure, "owed": owed }),
            format!("Paid ${value} with {amount} {asset} of lien {lien}. You now owe ${owed}."),
        )
    }
}

/// Tells an account that owes something when settlement will take it.
pub(super) async fn settlement_note(client: &Client, account: &Account) -> String {
    let owed = -account.margin.balance;
    if owed > Usd::ZERO
        && !account.claims.is_empty()
        && let Ok(listings) = client.venue().listings().await
    {
        let time = show::time(listings.value.next_settlement);
        return format!(
            "\n\nIt owes ${owed}, which settlement seizes from {time} on. \
             `tidewater pay-debt` chooses the lien."
        );
    }
    String::new()
}
