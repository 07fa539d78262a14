//! The arithmetic from an event's figures to its equity, requirement, debt and units seized, with
//! the venue's own rounding.

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::Names;

/// One line of arithmetic. `result` is in dollars, unless `what` names units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Calculation {
    pub what: String,
    pub working: String,
    pub result: String,
}

struct Working<'a> {
    figures: &'a Figures,
    names: &'a Names,
    steps: Vec<Calculation>,
}

pub(crate) fn working(
    figures: &Figures,
    seizure: Option<&Seizure>,
    names: &Names,
) -> Vec<Calculation> {
    let mut working = Working { figures, names, steps: vec![] };
    working.balance();
    working.equity();
    working.requirement();
    working.step("Debt", "the balance, if it is negative", figures.debt);
    if let Some((seizure, asset)) = seizure.and_then(|it| Some((it, figures.asset(it.asset)?))) {
        working.seizure(seizure, asset);
    }
    working.steps
}

/// Whether a seizure took more than the debt called for, as the last from a lapsed claim may.
pub(crate) fn passes_debt(seizure: &Seizure, figures: &Figures) -> bool {
    let with_less = |it: &AssetFigures| {
        worth(Amount(seizure.amount.0.saturating_sub(1)), it.price, it.conversion_fee)
    };
    seizure.reason == SeizureReason::Lapse
        && figures.asset(seizure.asset).is_some_and(|it| with_less(it) >= figures.debt)
}

/// What `amount` is worth at `price` less `discount`, rounded down.
pub(crate) fn worth(amount: Amount, price: Price, discount: Rate) -> Usd {
    let (gross, kept, scale) =
        (amount.wide() * price.wide(), MICRO - discount.wide(), MICRO * MICRO);
    Usd(gross / scale * kept + gross % scale * kept / scale)
}

fn divide_up(dividend: i128, divisor: i128) -> i128 {
    -(-dividend).div_euclid(divisor)
}

impl Working<'_> {
    fn step(&mut self, what: impl Display, working: impl Display, result: impl Display) {
        let [what, working, result] = [what.to_string(), working.to_string(), result.to_string()];
        self.steps.push(Calculation { what, working, result });
    }

    /// A step for each part of `total`, and one for whatever the figures do not list.
    fn parts(&mut self, what: &str, parts: Vec<(String, String, Usd)>, total: Usd) {
        self.parts_and(what, parts, total, "too many to list");
    }

    fn parts_and(&mut self, what: &str, parts: Vec<(String, String, Usd)>, total: Usd, why: &str) {
        let rest = total - parts.iter().map(|(.., part)| *part).sum();
        for (name, working, part) in parts {
            self.step(format_args!("{what} {name}"), working, part);
        }
        if rest != Usd::ZERO {
            self.step(format_args!("{what} the rest"), why, rest);
        }
    }

    fn balance(&mut self) {
        let &Figures { cash, cost, unrealised, funding, .. } = self.figures;
        let values =
            self.figures.markets.iter().map(|&MarketFigures { market, price, size, .. }| {
                let value = Usd((size.wide() * price.wide()).div_euclid(MICRO));
                (self.names.market(market), format!("{size} at a mark of {price}"), value)
            });
        let value = cost + unrealised;
        self.parts("Value of", values.collect(), value);
        self.step("Unrealised result", format_args!("value {value} - cost {cost}"), unrealised);
        let working = format_args!("cash {cash} + unrealised {unrealised} + funding {funding}");
        self.step("Balance", working, self.figures.balance());
    }

    fn equity(&mut self) {
        let (&Figures { credit, equity, .. }, balance) = (self.figures, self.figures.balance());
        let credits = self.figures.assets.iter().map(
            |&AssetFigures { asset, price, claimed, haircut, .. }| {
                let working = format!("{claimed} × {price} × (1 - haircut {haircut})");
                (self.names.asset(asset), working, worth(claimed, price, haircut))
            },
        );
        let why = match self.figures.assets.len() < FIGURES_ASSETS_MAX {
            true => "only what was locked after a suspect fall has the reported price",
            false => "too many to list",
        };
        self.parts_and("Credit for", credits.collect(), credit, why);
        let doubted = match credit + balance - equity {
            Usd::ZERO => String::new(),
            overdue => format!(" - seizures that may be late {overdue}"),
        };
        self.step("Equity", format_args!("credit {credit} + balance {balance}{doubted}"), equity);
    }

    fn requirement(&mut self) {
        let margins = self.figures.markets.iter().map(|it| {
            let (size, price, rate) = (it.size.max(-it.size), it.price, it.maintenance_margin);
            let margin =
                divide_up(divide_up(size.wide() * price.wide(), MICRO) * rate.wide(), MICRO);
            (self.names.market(it.market), format!("{size} × {price} × {rate}"), Usd(margin))
        });
        self.parts("Margin for", margins.collect(), self.figures.requirement);
        self.step("Maintenance margin", "the sum of the margins", self.figures.requirement);
    }

    fn seizure(
        &mut self,
        seizure: &Seizure,
        &AssetFigures { price, conversion_fee, .. }: &AssetFigures,
    ) {
        let (&Seizure { amount, value, reason, .. }, debt) = (seizure, self.figures.debt);
        let fee = if reason == SeizureReason::PoolShort { Rate::ZERO } else { conversion_fee };
        let (name, each) = (self.names.asset(seizure.asset), price.wide() * (MICRO - fee.wide()));
        let needed = Usd(divide_up(debt.0.saturating_mul(MICRO * MICRO), each.max(1)));
        let working = format_args!("{debt} ÷ ({price} × (1 - conversion fee {fee}))");
        self.step(format_args!("{name} to pay it all"), working, needed);
        let is_last = passes_debt(seizure, self.figures);
        let limit = match reason {
            _ if is_last => "that, and more for what was still unsure",
            _ if amount.wide() >= needed.0 => "all of that",
            SeizureReason::Chosen => "as much as was asked for and the lien could give",
            SeizureReason::PoolShort => "as much as the pool lacked and the lien held",
            _ => "as much as the lien held, for debt at prices not in doubt",
        };
        self.step(format_args!("{name} seized"), limit, amount);
        let raised = if is_last { "Cash raised" } else { "Debt paid" };
        self.step(raised, format_args!("{amount} × {price} × (1 - {fee})"), value);
        let fee = worth(amount, price, Rate::ZERO) - value;
        self.step("Conversion fee", format_args!("{amount} × {price} - {value}"), fee);
    }
}
