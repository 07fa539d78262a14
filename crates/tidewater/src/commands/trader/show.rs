//! Accounts, liens and previews as text. Numbers are exact: nothing is rounded for display.

use std::time::{Duration, UNIX_EPOCH};

use client::{InFlight, LienWhereabouts, Whereabouts};
use wire::*;

use super::Catalog;
use crate::failure::Outcome;
pub use crate::output::word;
use crate::output::{Output, or_dash, table};

pub fn percent(rate: Rate) -> String {
    format!("{}%", Rate(rate.0.saturating_mul(100)))
}

pub fn time(stamp: Stamp) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_micros(stamp.0)).to_string()
}

/// A duration's two largest units, which is never more than the whole.
fn roughly(span: Span) -> String {
    span.to_string().split(' ').take(2).collect::<Vec<_>>().join(" ")
}

const MARGIN: [&str; 7] = ["CASH", "BALANCE", "CREDIT", "EQUITY", "MAINTENANCE", "INITIAL", "FREE"];

fn margin_cells(margin: &Margin) -> [String; 7] {
    let Margin { cash, balance, credit, equity, maintenance, initial, free } = margin;
    [cash, balance, credit, equity, maintenance, initial, free].map(Usd::to_string)
}

pub fn account(account: &Account, catalog: &Catalog) -> String {
    let mut sections = vec![table(MARGIN, [margin_cells(&account.margin)])];
    sections.extend(positions(&account.positions, catalog));
    if !account.orders.is_empty() {
        let rows = account.orders.iter().map(|order| order_cells(order, catalog));
        sections.push(table(["ORDER", "MARKET", "SIDE", "SIZE", "PRICE", "TERMS"], rows));
    }
    if !account.agents.is_empty() {
        let rows = account.agents.iter().map(|agent| [agent.key.to_string(), time(agent.until)]);
        sections.push(table(["AGENT", "UNTIL"], rows));
    }
    sections.extend(
        account.cancel_at.map(|at| format!("All orders will be cancelled at {}.", time(at))),
    );
    if account.claims.iter().any(|claim| claim.stage >= Stage::Expiring) {
        sections.push("A lien is about to stop counting. See `tidewater collateral`.".to_owned());
    }
    sections.join("\n\n")
}

fn positions(positions: &[Position], catalog: &Catalog) -> Option<String> {
    let row = |position: &Position| {
        let Position { market, size, cost, unrealised, funding, liquidation_price } = *position;
        let [cost, unrealised, funding] = [cost, unrealised, funding].map(|it| it.to_string());
        [
            catalog.market_name(market),
            size.to_string(),
            cost,
            unrealised,
            funding,
            or_dash(liquidation_price),
        ]
    };
    let headings = ["POSITION", "SIZE", "COST", "UNREALISED", "FUNDING", "LIQUIDATED AT"];
    (!positions.is_empty()).then(|| table(headings, positions.iter().map(row)))
}

fn order_cells(OpenOrder { id, order }: &OpenOrder, catalog: &Catalog) -> [String; 6] {
    let (price, kind) = match order.kind {
        OrderKind::Limit { price } => (Some(price), "limit".to_owned()),
        OrderKind::ImmediateOrCancel { price } => (Some(price), "ioc".to_owned()),
        OrderKind::PostOnly { price } => (Some(price), "post-only".to_owned()),
        OrderKind::Market { slippage } => (None, format!("market within {}", percent(slippage))),
    };
    let trigger = order.trigger.map(|trigger| match trigger {
        Trigger::Stop { mark } => format!("stop at {mark}"),
        Trigger::TakeProfit { mark } => format!("take profit at {mark}"),
    });
    let client_id = order.client_id.map(|id| format!("client id {id}"));
    let terms =
        [Some(kind), trigger, order.reduce_only.then(|| "reduce-only".to_owned()), client_id];
    let terms = terms.into_iter().flatten().collect::<Vec<_>>().join(", ");
    let market = catalog.market_name(order.market);
    [id.to_string(), market, word(&order.side), order.size.to_string(), or_dash(price), terms]
}

pub fn whereabouts(all: &Whereabouts, catalog: &Catalog) -> String {
    let free = all.free.iter().map(|it| [catalog.asset_name(it.asset), it.free.to_string()]);
    let free = (!all.free.is_empty()).then(|| table(["ASSET", "FREE"], free));
    let headings = [
        "LIEN",
        "ASSET",
        "LOCKED",
        "CLAIM",
        "CREDIT",
        "STAGE",
        "RENEW WITHIN",
        "EXPIRES IN",
        "IN FLIGHT",
    ];
    let liens = all.liens.iter().map(|lien| lien_cells(lien, catalog));
    let liens = (!all.liens.is_empty()).then(|| table(headings, liens));
    let payouts = all
        .payouts
        .iter()
        .map(|it| [it.id.to_string(), catalog.asset_name(it.asset), it.amount.to_string()]);
    let payouts =
        (!all.payouts.is_empty()).then(|| table(["PAYOUT", "ASSET", "IN FLIGHT"], payouts));
    let sections: Vec<_> = free.into_iter().chain(liens).chain(payouts).collect();
    if sections.is_empty() {
        "No funds or liens were found.".to_owned()
    } else {
        sections.join("\n\n")
    }
}

fn lien_cells(lien: &LienWhereabouts, catalog: &Catalog) -> [String; 9] {
    let stale = if lien.link_fresh == Some(false) { " (link stale)" } else { "" };
    [
        lien.id.to_string(),
        catalog.asset_name(lien.asset),
        or_dash(lien.lien.map(|it| it.remaining)),
        or_dash(lien.claim.map(|it| it.amount)),
        or_dash(lien.claim.map(|it| it.credit)),
        or_dash(lien.claim.map(|it| word(&it.stage))) + stale,
        or_dash(lien.renew_within.map(roughly)),
        or_dash(lien.time_left.map(roughly)),
        lien.in_flight.map_or("unknown".to_owned(), in_flight),
    ]
}

fn in_flight(InFlight { seizing, locking, releasing, extension }: InFlight) -> String {
    let parts = [
        (seizing > Amount::ZERO).then(|| format!("{seizing} being seized")),
        (locking > Amount::ZERO).then(|| format!("{locking} being locked")),
        (releasing > Amount::ZERO).then(|| format!("{releasing} being released")),
        extension.then(|| "an extension".to_owned()),
    ];
    or_dash(parts.into_iter().flatten().reduce(|all, part| format!("{all}, {part}")))
}

/// A table of `seizures` under `heading`, if there are any.
pub fn seizures(heading: &str, seizures: &[Seizure], catalog: &Catalog) -> Option<String> {
    let rows = seizures.iter().map(|&Seizure { lien, asset, amount, value, .. }| {
        [lien.to_string(), catalog.asset_name(asset), amount.to_string(), value.to_string()]
    });
    let columns = ["LIEN", "ASSET", "SEIZED", "DOLLARS AFTER THE CONVERSION FEE"];
    (!seizures.is_empty()).then(|| format!("{heading}\n{}", table(columns, rows)))
}

/// Prints what an action would do. If it would be refused, so is the command, in the same words.
pub fn preview(preview: &Preview, catalog: &Catalog, output: Output) -> Outcome {
    let (before, after) =
        (margin_cells(&preview.before.margin), margin_cells(&preview.after.margin));
    let rows = MARGIN
        .iter()
        .zip(before)
        .zip(after)
        .map(|((name, before), after)| [name.to_lowercase(), before, after]);
    let mut sections = vec!["Nothing was sent. This is what would happen:".to_owned()];
    sections.push(table(["MARGIN", "NOW", "AFTER"], rows));
    sections.extend(positions(&preview.after.positions, catalog));
    let refusal = match &preview.done {
        Some(Done::Traded { results }) => results.iter().find_map(|result| match result {
            InstructionResult::Refused { refusal } => Some(refusal),
            _ => None,
        }),
        Some(Done::Released { lien, amount, seizures: seized }) => {
            sections.push(format!("{amount} of lien {lien} would be released."));
            sections.extend(seizures(
                "This would be seized first, for what you owe:",
                seized,
                catalog,
            ));
            None
        }
        _ => preview.refusal.as_ref(),
    };
    output.show(preview, sections.join("\n\n"))?;
    refusal.map_or(Ok(()), |refusal| Err(refusal.clone().into()))
}
