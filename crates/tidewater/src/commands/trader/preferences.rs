//! `tidewater prefer`: an account's leverage, its margin call, and what is seized first.

use serde_json::json;
use wire::{Preference, Preferences, Rate};

use super::orders::Dealer;
use super::show::percent;
use super::{Labels, names};
use crate::failure::Outcome;
use crate::output::Output;

/// Choose your leverage, the level of a margin call, or the asset that is seized first
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater prefer leverage BTC 3")]
pub struct Prefer {
    #[command(subcommand)]
    choice: Choice,
}

#[derive(clap::Subcommand)]
enum Choice {
    /// Need more margin than the market asks for new risk, releases and payouts
    #[command(after_help = "Example:\n  tidewater prefer leverage BTC 3")]
    Leverage {
        /// The market's name
        market: String,
        /// From 1 to the market's most
        #[arg(id = "value", value_name = "TIMES", value_parser = leverage)]
        times: Option<Rate>,
        #[command(flatten)]
        chooser: Chooser,
    },
    /// Get a `margin_call` event when equity falls under a multiple of maintenance margin
    #[command(after_help = "Example:\n  tidewater prefer margin-call 1.5")]
    MarginCall {
        /// Above 1, and at most 100
        #[arg(id = "value", value_name = "TIMES")]
        level: Option<Rate>,
        #[command(flatten)]
        chooser: Chooser,
    },
    /// Have debts seized from one asset ahead of the liens that are far from expiry
    #[command(after_help = "Example:\n  tidewater prefer seize-first SALT")]
    SeizeFirst {
        /// The asset's name
        #[arg(id = "value", value_name = "ASSET")]
        asset: Option<String>,
        #[command(flatten)]
        chooser: Chooser,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("choice").args(["value", "reset"]).required(true))]
struct Chooser {
    /// Go back to the default
    #[arg(long)]
    reset: bool,
    #[command(flatten)]
    dealer: Dealer,
}

fn leverage(text: &str) -> Result<Rate, String> {
    let times = text.trim_end_matches(['x', 'X']).parse().ok().filter(|it| *it >= Rate::ONE);
    times.ok_or_else(|| "it must be a number of at least 1, such as 3".to_owned())
}

impl Prefer {
    pub async fn run(self, output: Output) -> Outcome {
        let (Choice::Leverage { chooser, .. }
        | Choice::MarginCall { chooser, .. }
        | Choice::SeizeFirst { chooser, .. }) = &self.choice;
        let trader = chooser.dealer.trader()?;
        let preference = match &self.choice {
            Choice::Leverage { market, times, .. } => Preference::InitialMargin {
                market: names::market(trader.client(), market).await?,
                rate: times.map(|times| Rate(Rate::ONE.0 * Rate::ONE.0 / times.0)),
            },
            Choice::MarginCall { level, .. } => Preference::MarginCall { level: *level },
            Choice::SeizeFirst { asset: None, .. } => Preference::SeizeFirst { asset: None },
            Choice::SeizeFirst { asset: Some(name), .. } => {
                let asset = names::listed_asset(trader.client(), name).await?;
                Preference::SeizeFirst { asset: Some(asset.id) }
            }
        };
        trader.prefer(preference).await?;
        let text = sentence(preference, &Labels::read(trader.client()).await);
        output.show(&json!({ "preference": preference }), text)
    }
}

/// A line for each choice that is not the default, if there is any.
pub fn lines(chosen: &Preferences, labels: &Labels) -> Option<String> {
    chosen.choices().map(|it| sentence(it, labels)).reduce(|all, next| format!("{all}\n{next}"))
}

fn sentence(preference: Preference, labels: &Labels) -> String {
    match preference {
        Preference::InitialMargin { market, rate } => {
            let rate = rate.map_or("the market's own".to_owned(), percent);
            format!("New risk in {} needs {rate} initial margin.", labels.market_name(market))
        }
        Preference::MarginCall { level: None } => "There is no margin call.".to_owned(),
        Preference::MarginCall { level: Some(level) } => {
            format!("A margin call comes when equity is under {level} times maintenance margin.")
        }
        Preference::SeizeFirst { asset } => {
            let asset = asset.map(|it| labels.asset_name(it));
            format!("{} is seized first.", asset.as_deref().unwrap_or("The earliest lien"))
        }
    }
}
