//! `tidewater risk`: where trouble would start.

pub mod what_if;

use risk::{ACCOUNTS_USUAL, Cap, NearBreach, VenueCopy};
use serde_json::json;
use wire::{Rate, Usd};

use crate::failure::Outcome;
use crate::output::{Output, or_dash, table, word};
use crate::target::DeploymentFile;

/// List the accounts nearest to a breach, and exposure against each cap
#[derive(clap::Args)]
#[command(after_help = "\
The margin ratio is maintenance margin ÷ equity, and above 100% is a breach. docs/risk.md has more.

Example:
  tidewater risk --limit 50")]
pub struct Risk {
    /// The most accounts, and the most caps, to list
    #[arg(long, value_name = "N", default_value_t = ACCOUNTS_USUAL)]
    limit: usize,
    #[command(flatten)]
    deployment: DeploymentFile,
}

impl Risk {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.deployment.connect()?;
        let (venue, copy) = (client.venue(), VenueCopy::fetch(&client));
        let (totals, caps, copy) = tokio::try_join!(venue.risk(), risk::caps(venue), copy)?;
        let (totals, caps, nearest) = (totals.value, caps.value, copy.nearest(self.limit)?);
        let sections = [
            format!(
                "At block {}, the insurance fund is worth {} and the deficit is {}. Accounts in breach: {}.",
                nearest.at.number,
                dollars(totals.fund_value),
                dollars(totals.deficit),
                totals.in_breach,
            ),
            match &nearest.accounts[..] {
                [] => "No account has a position or a debt.".to_owned(),
                accounts => table(
                    ["ACCOUNT", "MARGIN RATIO", "EQUITY", "MAINTENANCE"],
                    accounts.iter().map(account_cells),
                ),
            },
            table(
                ["CAP", "OF", "FULL", "USED", "LIMIT"],
                caps.iter().take(self.limit).map(cap_cells),
            ),
        ];
        let data = json!({ "at": nearest.at, "totals": totals, "accounts": nearest.accounts, "caps": caps });
        output.show(&data, sections.join("\n\n"))
    }
}

fn account_cells(it: &NearBreach) -> [String; 4] {
    let ratio = or_dash(it.margin_ratio.map(percent));
    [it.account.to_string(), ratio, dollars(it.equity), dollars(it.maintenance)]
}

fn cap_cells(it: &Cap) -> [String; 5] {
    let name = it.name.clone().unwrap_or_else(|| "all markets".to_owned());
    [word(&it.kind), name, percent(it.share), it.used.to_string(), it.cap.to_string()]
}

/// To a tenth, but never rounded onto 100%, where a breach begins and a cap is full.
fn percent(share: Rate) -> String {
    let tenths = match (share.0.saturating_add(500) / 1_000, share.cmp(&Rate::ONE)) {
        (1_000, side) => 1_000 + side as i64,
        (tenths, _) => tenths,
    };
    format!("{:.1}%", tenths as f64 / 10.0)
}

/// To the nearest cent.
fn dollars(value: Usd) -> String {
    let cents = (value.0.abs() + 5_000) / 10_000;
    let sign = if value < Usd::ZERO { "-" } else { "" };
    format!("{sign}${}.{:02}", cents / 100, cents % 100)
}

#[test]
fn only_a_whole_share_is_shown_as_100_percent() {
    let shown = [465_766, 999_700, 1_000_000, 1_000_001].map(|micros| percent(Rate(micros)));
    assert_eq!(shown, ["46.6%", "99.9%", "100.0%", "100.1%"]);
}
