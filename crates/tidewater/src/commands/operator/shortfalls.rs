//! Listing the bad debt that repairs have left.

use client::Client;
use operations::repair;
use serde_json::json;
use wire::{Charge, Shortfall, ShortfallPage, Usd};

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
        let client = self.deployment.connect()?;
        let page = repair::shortfalls(client.venue()).await?;
        let text = describe(&client, &page).unwrap_or_else(|| "There is no shortfall.".to_owned());
        let ShortfallPage { shortfalls, unrepaired } = page;
        output.show(&json!({ "total": total(&shortfalls), "shortfalls": shortfalls, "unrepaired": unrepaired }), text)
    }
}

fn total(shortfalls: &[Shortfall]) -> Usd {
    shortfalls.iter().map(|it| it.value).sum()
}

/// What holds up payouts and releases, if anything does, and what to do about it.
pub(super) fn describe(client: &Client, page: &ShortfallPage) -> Option<String> {
    let mut lines = vec!["The venue pays and releases nothing.".to_owned()];
    for ledger in page.unrepaired.iter().flat_map(|it| client.ledger(*it)) {
        lines.push(format!(
            "It may have forgotten payouts on {}. Repair that link, or propose `accept-shortfalls`.",
            ledger.name()
        ));
    }
    let cells = |it: &Shortfall| {
        let kind = if it.account.is_sub_account() { "sub-account" } else { "account" };
        [it.account.to_string(), kind.to_owned(), it.value.to_string()]
    };
    if !page.shortfalls.is_empty() {
        lines.push(format!(
            "Repairs left ${} of debt with no collateral behind it. Propose `charge-shortfalls` for \
             what other accounts got back, and `accept-shortfalls` for any rest.\n",
            total(&page.shortfalls)
        ));
        lines.push(table(["DEBTOR", "KIND", "SHORTFALL"], page.shortfalls.iter().map(cells)));
    }
    (!page.is_empty()).then(|| lines.join("\n"))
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
