//! Listing the bad debt that repairs have left.

use operations::repair;
use serde_json::json;
use wire::{Charge, Shortfall, Usd};

use crate::failure::Outcome;
use crate::output::{Output, table};
use crate::target::DeploymentFile;

/// List the debts that repairs left without collateral, which hold up payouts and releases
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater operator shortfalls")]
pub struct Shortfalls {
    #[command(flatten)]
    deployment: DeploymentFile,
}

impl Shortfalls {
    pub async fn run(self, output: Output) -> Outcome {
        let shortfalls = repair::shortfalls(self.deployment.connect()?.venue()).await?;
        let text = describe(&shortfalls).unwrap_or_else(|| "There is no shortfall.".to_owned());
        output.show(&json!({ "total": total(&shortfalls), "shortfalls": shortfalls }), text)
    }
}

fn total(shortfalls: &[Shortfall]) -> Usd {
    shortfalls.iter().map(|it| it.value).sum()
}

/// The shortfalls and what to do about them, if there are any.
pub(super) fn describe(shortfalls: &[Shortfall]) -> Option<String> {
    let cells = |it: &Shortfall| {
        let kind = if it.account.is_sub_account() { "sub-account" } else { "account" };
        [it.account.to_string(), kind.to_owned(), it.value.to_string()]
    };
    (!shortfalls.is_empty()).then(|| {
        format!(
            "Repairs left ${} of debt with no collateral behind it, so the venue pays and releases nothing.\n\
             Propose `charge-shortfalls` for what other accounts got back, and `accept-shortfalls` for any rest.\n\n{}",
            total(shortfalls),
            table(["DEBTOR", "KIND", "SHORTFALL"], shortfalls.iter().map(cells))
        )
    })
}

pub(super) fn parse_charge(text: &str) -> Result<Charge, String> {
    let [debtor, payer, value] = Vec::from_iter(text.split(':'))[..] else {
        return Err("expected DEBTOR:PAYER:DOLLARS".to_owned());
    };
    Ok(Charge {
        debtor: debtor.parse().map_err(|why| format!("the debtor: {why}"))?,
        payer: payer.parse().map_err(|why| format!("the payer: {why}"))?,
        value: value.parse().map_err(|why| format!("the dollars: {why}"))?,
    })
}
