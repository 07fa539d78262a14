//! `tidewater explain`.

use history::Explanation;
use wire::Key;

use super::history::Api;
use super::{Owner, show};
use crate::failure::Outcome;
use crate::output::{Output, table};

/// Say why collateral was seized or an account was in breach, with the arithmetic
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater explain\n  tidewater explain 42")]
pub struct Explain {
    /// The seizure, as a statement's `reference` gives it [default: your latest seizure or breach]
    seizure: Option<u64>,
    /// Explain the breach in this block of the venue's instead
    #[arg(long, value_name = "BLOCK", conflicts_with = "seizure")]
    breach: Option<u64>,
    /// Whose it was [default: your own]
    #[arg(long, value_name = "KEY")]
    account: Option<Key>,
    #[command(flatten)]
    key: Owner,
    #[command(flatten)]
    api: Api,
}

impl Explain {
    pub async fn run(self, output: Output) -> Outcome {
        let account = self.key.account_or_own(self.account, &self.api.deployment)?;
        let query = match (self.seizure, self.breach) {
            (Some(seizure), _) => format!("?seizure={seizure}"),
            (_, Some(block)) => format!("?breach={block}"),
            _ => String::new(),
        };
        let route = format!("/v1/accounts/{account}/explanation{query}");
        let it: Explanation = self.api.connect()?.json(&route)?;
        let mut text =
            format!("{}, block {}\n{}", show::time(it.stamp), it.block, it.summary.join("\n"));
        if !it.steps.is_empty() {
            let rows = it.steps.iter().cloned().map(|step| [step.what, step.working, step.result]);
            text += &format!("\n\n{}", table(["JUST BEFORE", "WORKING", "RESULT"], rows));
        }
        output.show(&it, text)
    }
}
