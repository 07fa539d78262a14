//! `tidewater what-if`: runs a scenario on a copy of the venue.

use std::path::PathBuf;

use operations::proposal::Proposal;
use risk::{ACCOUNTS_USUAL, Affected, Forecast, Move, PriceMove, Scenario, Seized, VenueCopy};
use wire::{Doubt, LedgerId, Refusal, Span, Usd};

use super::dollars;
use crate::failure::Outcome;
use crate::output::{Output, or_dash, table};
use crate::target::{DeploymentFile, named, require_once_each};

const PRICES_SHOWN: usize = 8;

/// Find out who would be liquidated, what would be seized, and what the fund would lose
#[derive(clap::Args)]
#[command(after_help = "\
It runs the venue's own rules here, on a copy of its state, and changes nothing. Traders are taken
to do nothing. docs/risk.md has more.

Example:
  tidewater what-if --markets -12% --dark ferrow=10m
  tidewater what-if --price BTC=80000 --price FERRO=-30% --over 40s --cancel-orders")]
pub struct WhatIf {
    /// Move every market by this much, such as -12%
    #[arg(long, value_name = "PERCENT", allow_hyphen_values = true, value_parser = percent)]
    markets: Option<Move>,
    /// Move one market or asset by a percentage, or to a price. May be repeated
    #[arg(long = "price", value_name = "NAME=MOVE", value_parser = named::<Move>)]
    prices: Vec<(String, Move)>,
    /// How long prices take to get there [default: they jump]
    #[arg(long, value_name = "DURATION")]
    over: Option<Span>,
    /// Cut a collateral ledger off for this long. May be repeated
    #[arg(long, value_name = "LEDGER=DURATION", value_parser = named::<Span>)]
    dark: Vec<(String, Span)>,
    /// Cancel every open order first, as if the makers had left
    #[arg(long)]
    cancel_orders: bool,
    /// Run a proposal for the venue first, signed or not. May be repeated
    #[arg(long = "proposal", value_name = "FILE")]
    proposals: Vec<PathBuf>,
    /// The most accounts to list
    #[arg(long, value_name = "N", default_value_t = ACCOUNTS_USUAL)]
    limit: usize,
    #[command(flatten)]
    deployment: DeploymentFile,
}

fn percent(text: &str) -> Result<Move, &'static str> {
    let change = text.parse().ok().filter(|it| matches!(it, Move::By(_)));
    change.ok_or("write a change above -100% with its percent sign, such as -12%")
}

impl WhatIf {
    pub async fn run(self, output: Output) -> Outcome {
        require_once_each(&self.prices).and(require_once_each(&self.dark))?;
        let (client, mut operations) = (self.deployment.connect()?, vec![]);
        for path in &self.proposals {
            let proposal = Proposal::read(path, client.deployment())?;
            let is_for_venue = proposal.signed().command.ledger == LedgerId::VENUE;
            let cause = format_args!("{} is not a proposal for the venue", path.display());
            Refusal::unless(is_for_venue, cause).map_err(operations::Error::Invalid)?;
            operations.push(proposal.operation().clone());
        }
        let scenario = Scenario {
            markets: self.markets,
            prices: self.prices.into_iter().collect(),
            over: self.over.unwrap_or_default(),
            dark: self.dark.into_iter().collect(),
            cancel_orders: self.cancel_orders,
            operations,
            limit: self.limit,
        };
        scenario.check().map_err(operations::Error::Invalid)?;
        let forecast = VenueCopy::fetch(&client).await?.what_if(&scenario).await;
        let forecast = forecast.map_err(operations::Error::Invalid)?;
        output.show(&forecast, describe(&forecast))
    }
}

/// Run one scenario for the process that started this one
#[derive(clap::Args)]
#[command(name = risk::WORKER_COMMAND, hide = true)]
pub struct Worker {}

impl Worker {
    pub async fn run(self, _: Output) -> Outcome {
        Ok(risk::run_worker()?)
    }
}

pub fn describe(forecast: &Forecast) -> String {
    let Forecast { at, lasted, prices, seized, accounts, affected, .. } = forecast;
    let lasted = Span::seconds(lasted.0 / Span::seconds(1).0);
    let mut sections = vec![format!("From block {}, over the next {lasted}:", at.number)];
    for ledger in &forecast.stale_links {
        sections
            .push(format!("The link with {ledger} is not fresh now, and is taken to stay dark."));
    }
    if !prices.is_empty() {
        // A price in doubt is a surprise, and so is never among those left out.
        let is_shown = |(row, it): &(usize, &PriceMove)| *row < PRICES_SHOWN || it.doubt.is_some();
        let rows =
            Vec::from_iter(prices.iter().enumerate().filter(is_shown).map(|it| price_cells(it.1)));
        let more = (rows.len() < prices.len())
            .then(|| format!("\nand {} more", prices.len() - rows.len()));
        sections.push(table(["PRICE", "BEFORE", "AFTER"], rows) + &more.unwrap_or_default());
    }
    sections.push(summary(forecast));
    if !seized.is_empty() {
        sections
            .push(table(["SEIZED", "UNITS", "PAYS", "TOO LATE"], seized.iter().map(seized_cells)));
    }
    if !accounts.is_empty() {
        let headings = ["ACCOUNT", "OUTCOME", "CLOSED", "SEIZED", "EQUITY BEFORE", "AFTER"];
        sections.push(table(headings, accounts.iter().map(account_cells)));
    }
    if let more @ 1.. = affected - accounts.len() as u64 {
        sections.push(format!(
            "{more} more accounts are affected. `tidewater what-if --limit {affected}` lists all."
        ));
    }
    sections.join("\n\n")
}

fn summary(it: &Forecast) -> String {
    let change = it.fund_after - it.fund_before;
    let verb = if change < Usd::ZERO { "loses" } else { "gains" };
    let [closed, taken_over, change, before, after, lowest, deficit, written_down] = [
        it.closed,
        it.taken_over,
        Usd(change.0.abs()),
        it.fund_before,
        it.fund_after,
        it.fund_lowest,
        it.deficit_highest,
        it.written_down,
    ]
    .map(dollars);
    let Forecast { breached, liquidated, bankrupt, deleveraged, still_in_breach, .. } = it;
    format!(
        "Accounts: {breached} breach, {liquidated} liquidated, {bankrupt} bankrupt, \
         {deleveraged} deleveraged, {still_in_breach} still in breach at the end.\n\
         Closed by force: {closed}, of which the fund takes over {taken_over}.\n\
         The fund {verb} {change}: from {before} to {after}, and {lowest} at its lowest.\n\
         The deficit reaches {deficit}, and {written_down} of gains is written down."
    )
}

fn price_cells(it: &PriceMove) -> [String; 3] {
    let doubt = match it.doubt {
        None => String::new(),
        Some(Doubt::Old) => " (stale)".to_owned(),
        Some(Doubt::Halted) => " (halted)".to_owned(),
        Some(Doubt::ReserveShort { backed }) => {
            format!(" (its reserve holds {backed} of each unit)")
        }
        Some(Doubt::Suspect { reported }) => {
            format!(" ({reported} is held until operators confirm it)")
        }
    };
    [it.name.clone(), or_dash(it.before), or_dash(it.after) + &doubt]
}

fn seized_cells(it: &Seized) -> [String; 4] {
    [it.asset.clone(), it.amount.to_string(), dollars(it.value), it.late.to_string()]
}

fn account_cells(
    &Affected { account, harm, equity_before, equity_after }: &Affected,
) -> [String; 6] {
    let outcomes = [
        (harm.bankrupt, "bankrupt"),
        (harm.closed > Usd::ZERO, "liquidated"),
        (harm.breached, "breach"),
        (harm.written_down > Usd::ZERO, "written down"),
        (harm.deleveraged > Usd::ZERO, "deleveraged"),
        (harm.seized > Usd::ZERO, "pays a debt"),
    ];
    let outcome = outcomes.iter().find(|it| it.0).map_or("seized too late", |it| it.1);
    let [closed, seized, before, after] =
        [harm.closed + harm.deleveraged, harm.seized, equity_before, equity_after].map(dollars);
    [account.to_string(), outcome.to_owned(), closed, seized, before, after]
}
