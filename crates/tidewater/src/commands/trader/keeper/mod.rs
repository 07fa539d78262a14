//! `tidewater keeper`: an owner approves a key, which then keeps the account's liens.

mod alerts;
mod gaps;
mod links;
mod plan;
mod renewals;
mod report;
mod revoke;
mod run;
mod sent;
mod top_ups;

use serde_json::json;
use wire::{Amount, KeeperTerms, Key, Span};

use super::{Signer, names};
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::target::require_once_each;

/// Renew liens and top up margin, with a key that can do nothing else
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  tidewater keys new --key keeper.key
  tidewater keeper approve \"$(tidewater keys show --key keeper.key)\" SALT=5000 FERRO=0
  tidewater keeper run \"$(tidewater keys show)\" --key keeper.key")]
pub struct Keeper {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    Approve(Approve),
    Revoke(revoke::Revoke),
    Run(run::Run),
}

/// As the owner: let a key renew and add to your liens. Each asset's ledger enforces the limits
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater keeper approve KEY SALT=5000 FERRO=0 --life 90days")]
struct Approve {
    /// The keeper's public key
    keeper: Key,
    /// Each asset that it is to keep, and how much it may lock in all. With 0 it only renews
    #[arg(value_name = "ASSET=BUDGET", required = true, value_parser = budget)]
    budgets: Vec<(String, Amount)>,
    /// How long the approval lasts
    #[arg(long, value_name = "DURATION", default_value = "30days")]
    life: Span,
    /// The longest life that it may give a lien, and the life that it renews to
    #[arg(long, value_name = "DURATION", default_value = "7days")]
    lien_life_max: Span,
    #[command(flatten)]
    signer: Signer,
}

fn budget(text: &str) -> Result<(String, Amount), String> {
    let (asset, amount) = text.split_once('=').ok_or("write it like SALT=5000")?;
    Ok((asset.to_owned(), amount.parse().map_err(|why| format!("{why}"))?))
}

impl Keeper {
    pub fn is_server(&self) -> bool {
        matches!(&self.step, Step::Run(run) if !run.once)
    }

    pub async fn run(self, output: Output) -> Outcome {
        match self.step {
            Step::Approve(approve) => approve.run(output).await,
            Step::Revoke(revoke) => revoke.run(output).await,
            Step::Run(run) => run.run(output).await,
        }
    }
}

impl Approve {
    async fn run(self, output: Output) -> Outcome {
        let (owner, mut assets) = (self.signer.trader()?, vec![]);
        if self.keeper == owner.key() {
            let rule = "that is your own key; make one for the keeper with `tidewater keys new`";
            return Err(Failure::bad_input("invalid", rule));
        }
        require_once_each(&self.budgets)?;
        for (name, budget) in &self.budgets {
            assets.push((names::held_asset(owner.client(), name).await?, *budget));
        }
        let Self { keeper: key, life, lien_life_max, .. } = self;
        let (mut failures, mut has_approved) = (vec![], false);
        for (asset, budget) in assets {
            let terms = KeeperTerms { key, life, lien_life_max, budget };
            if let Err(error) = owner.approve_keeper(asset.id, Some(terms)).await {
                failures.push(Failure::from(error).of(&asset.name));
                continue;
            }
            has_approved = true;
            let text = format!(
                "For {life}, the keeper may renew your {} liens to {lien_life_max}, and lock {budget} more.",
                asset.name
            );
            failures.extend(output.show(&json!({ "asset": asset.id, "terms": terms }), text).err());
        }
        Failure::require_none(failures).map_err(|it| it.after(has_approved))
    }
}
