//! What a proposal would change, and whom that would put in breach.

use client::{Client, Ledger};
use operations::proposal::Proposal;
use risk::{Forecast, Scenario, VenueCopy};
use serde::Serialize;
use serde_json::{Value, json};
use wire::stream::Consistency;
use wire::{
    FeeTier, GateTerms, KeySet, LedgerId, Market, MarketChange, Operation, Query, Usd, View,
};

use crate::commands::risk::what_if::describe;
use crate::output::table;

#[derive(Serialize)]
pub struct Review {
    changes: Vec<Changed>,
    /// What would follow at the venue, if it ran now.
    effect: Option<Forecast>,
    /// Why either is missing.
    trouble: Option<String>,
    /// The ledger's present operators, if it answered.
    #[serde(skip)]
    pub operators: Option<KeySet>,
    /// Whether the ledger would refuse it, however many signed.
    #[serde(skip)]
    pub is_refused: bool,
}

#[derive(Serialize)]
struct Changed {
    term: String,
    old: Value,
    new: Value,
}

impl Review {
    /// A failure is only reported, since it must not hold up an emergency.
    pub async fn of(client: &Client, ledger: &Ledger, proposal: &Proposal) -> Self {
        let operation = proposal.operation();
        let query = match operation {
            Operation::Delist { .. } | Operation::SetMarkets { .. } => Some(Query::Listings),
            Operation::RotateKeys { .. } => Some(Query::LinkKeys),
            _ => operation.basis_query(ledger.id()),
        };
        let operators = ledger.overview().await.ok().map(|it| it.value.operators);
        let mut review =
            Self { changes: vec![], effect: None, trouble: None, operators, is_refused: false };
        if let Some(query) = query {
            match ledger.query(query, Consistency::Linearizable).await {
                Ok(view) => review
                    .changes
                    .extend(values(operation, &view.value).into_iter().flat_map(differences)),
                Err(error) => {
                    review.trouble = Some(format!("The old values are not known: {error}."))
                }
            }
        }
        match proposal.obstacle(ledger).await {
            Ok(None) => {}
            Ok(Some(refusal)) => {
                let name = ledger.name();
                let trouble =
                    format!("Unless it has run already, {name} would refuse it now: {refusal}.");
                return Self { trouble: Some(trouble), is_refused: true, ..review };
            }
            Err(error) => {
                review.trouble = Some(format!("Whether it is outdated is not known: {error}."))
            }
        }
        if ledger.id() == LedgerId::VENUE && bears_on_margin(operation) {
            let scenario = Scenario { operations: vec![operation.clone()], ..Scenario::default() };
            let forecast = async {
                match VenueCopy::fetch(client).await?.what_if(&scenario).await {
                    Err(failure @ wire::Refusal::Unavailable { .. }) => {
                        Err(client::Error::from(failure))
                    }
                    forecast => Ok(forecast),
                }
            };
            match forecast.await {
                Ok(Ok(forecast)) => review.effect = Some(forecast),
                Ok(Err(refusal)) => {
                    review.trouble = Some(format!("The venue would refuse it now: {refusal}."))
                }
                Err(error) => review.trouble = Some(format!("Its effect is not known: {error}.")),
            }
        }
        review
    }

    /// Paragraphs, each with a blank line after it.
    pub fn text(&self) -> String {
        let plain = |value: &Value| match value {
            Value::Null => "-".to_owned(),
            Value::String(text) => text.clone(),
            Value::Array(items) if items.is_empty() => "-".to_owned(),
            Value::Array(items) => Vec::from_iter(items.iter().flat_map(Value::as_str)).join("\n"),
            other => other.to_string(),
        };
        let rows = self.changes.iter().map(|it| [it.term.clone(), plain(&it.old), plain(&it.new)]);
        let changes = (!self.changes.is_empty()).then(|| table(["TERM", "NOW", "PROPOSED"], rows));
        // Debts that settlement takes meanwhile are not the change's doing.
        let effect = self.effect.as_ref().map(|forecast| match forecast {
            Forecast {
                breached: 0,
                liquidated: 0,
                deleveraged: 0,
                written_down: Usd::ZERO,
                ..
            } => "If it ran now, it would put no account in breach.".to_owned(),
            _ => format!("If it ran now and prices stood still. {}", describe(forecast)),
        });
        [changes, effect, self.trouble.clone()]
            .into_iter()
            .flatten()
            .map(|it| it + "\n\n")
            .collect()
    }
}

fn bears_on_margin(operation: &Operation) -> bool {
    use Operation::*;
    !matches!(
        operation,
        RotateKeys { .. }
            | SetOperators { .. }
            | ReplaceReplica { .. }
            | HandOver { .. }
            | Activate { .. }
            | ConfirmReplicas { .. }
            | RepairLink { .. }
            | Reopen { .. }
            | AddLedger { .. }
    )
}

/// The terms that `operation` sets, as they are in `view` and as they would be.
fn values(operation: &Operation, view: &View) -> Option<[Value; 2]> {
    let one = |term: &str, old: Value, new: Value| [old, new].map(|it| json!({ term: it }));
    Some(match (operation, view) {
        (Operation::SetMarket { market }, View::Listings(listed)) => {
            [json!(listed.markets.get(market.id.index()).map(|it| &it.market)), json!(market)]
        }
        // The proposal itself shows the terms of new markets.
        (Operation::SetMarkets { changes }, View::Listings(listed)) => {
            let mut both = [json!({}), json!({})];
            for change in changes {
                let (MarketChange::Terms { market: Market { id, .. } }
                | MarketChange::Status { market: id, .. }) = change;
                let Some(name) = listed.markets.get(id.index()).map(|it| &it.market.name) else {
                    continue;
                };
                for (all, own) in both.iter_mut().zip(values(&change.operation(), view)?) {
                    for (term, value) in own.as_object()? {
                        all[format!("{name} {term}")] = value.clone();
                    }
                }
            }
            both
        }
        (Operation::SetAsset { asset }, View::Listings(listed)) => {
            [json!(listed.assets.get(asset.id.index()).map(|it| &it.asset)), json!(asset)]
        }
        (Operation::SetAsset { asset }, View::Supply(supplies)) => {
            [json!(supplies.iter().map(|it| &it.asset).find(|it| it.id == asset.id)), json!(asset)]
        }
        (Operation::SetTerms { terms }, View::Listings(listed)) => {
            [json!(listed.terms), json!(terms)]
        }
        (Operation::SetMarketStatus { market, status }, View::Listings(listed)) => {
            one("status", json!(listed.markets.get(market.index())?.status), json!(status))
        }
        (Operation::Delist { market, price }, View::Listings(listed)) => {
            let old = listed.markets.get(market.index())?;
            [
                json!({ "status": old.status, "mark": old.mark }),
                json!({ "status": "delisted", "mark": price }),
            ]
        }
        (Operation::SetFundCap { total }, View::Listings(listed)) => {
            one("fund_cap", json!(listed.fund_total_cap), json!(total))
        }
        (Operation::SetFeeTiers { tiers }, View::Listings(listed)) => {
            let written = |tiers: &[FeeTier]| tiers.iter().map(FeeTier::to_string).collect();
            one("fee_tiers", written(&listed.fee_tiers), written(tiers))
        }
        (Operation::SetSupplyCap { asset, cap }, View::Risk(risk)) => {
            one("supply_cap", json!(risk.assets.get(asset.index())?.supply_cap), json!(cap))
        }
        (Operation::SetMinimumBalance { amount, .. }, View::MinimumBalance(old)) => {
            one("minimum_balance", json!(old), json!(amount))
        }
        (Operation::SetGate { terms, cursor }, View::Gate(gate)) => {
            let flat = |terms: &GateTerms, cursor: Option<u64>| {
                let mut fields = json!(terms);
                let assets = terms.assets.iter().map(|it| json!(it).to_string());
                (fields["assets"], fields["cursor"]) = (assets.collect(), json!(cursor));
                fields
            };
            let old = gate.as_ref().map(|it| flat(&it.terms, cursor.and(Some(it.progress.cursor))));
            [json!(old), flat(terms, *cursor)]
        }
        (Operation::RotateKeys { keys }, View::LinkKeys(known)) => {
            one("link_keys", json!(known.latest), json!(keys))
        }
        (Operation::SetOperators { operators }, View::Ledger(ledger)) => {
            one("operators", json!(ledger.operators), json!(operators))
        }
        _ => return None,
    })
}

fn differences([old, new]: [Value; 2]) -> Vec<Changed> {
    let changed = new.as_object().into_iter().flatten().filter(|(term, new)| old[term] != **new);
    let row = |(term, new): (&String, &Value)| Changed {
        term: term.clone(),
        old: old[term].clone(),
        new: new.clone(),
    };
    changed.map(row).collect()
}
