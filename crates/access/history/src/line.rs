//! What a statement's line says about each event that moves cash.

use std::collections::BTreeMap;

use serde::Serialize;
use wire::*;

use crate::Names;
use crate::working::worth;

#[derive(Clone, Default, Serialize)]
pub(crate) struct Line {
    pub time: String,
    pub block: u64,
    pub kind: String,
    pub market: Option<String>,
    pub size: Option<Size>,
    pub price: Option<Price>,
    pub realised: Option<Usd>,
    pub fee: Option<Usd>,
    /// The order, seizure or payout.
    pub reference: Option<u64>,
    pub change: Option<Usd>,
    pub total: Usd,
    pub asset: Option<String>,
    pub units: Option<Amount>,
    pub lien: Option<LienId>,
    pub reason: Option<SeizureReason>,
    pub trade: Option<TradeId>,
    pub client_id: Option<ClientOrderId>,
}

/// A change of cash, and the cash that it left.
pub(crate) struct Movement {
    pub line: Line,
    pub change: Usd,
    pub cash: Usd,
}

/// Describes one account's events, given in order.
#[derive(Clone)]
pub(crate) struct Describer {
    names: Names,
    /// The last of each. Its `Cash` events follow it, and name it only by id.
    seizure: Option<(Seizure, Option<Price>)>,
    payout: Option<Payout>,
    /// The price of each seizure that has no result yet.
    prices: BTreeMap<SeizureId, Price>,
}

impl Line {
    pub fn of_kind(kind: &str) -> Self {
        Self { kind: kind.to_owned(), ..Self::default() }
    }

    /// The line of something that a restore undid. It has no amount that a sum could take in.
    pub fn undone(self) -> Self {
        let kind = format!("undone_{}", self.kind);
        Self { kind, realised: None, fee: None, ..self }
    }
}

impl Describer {
    pub fn new(names: Names) -> Self {
        Self { names, seizure: None, payout: None, prices: BTreeMap::new() }
    }

    /// `None` if the event moves no cash.
    pub fn describe(&mut self, event: Event) -> Option<Movement> {
        match event {
            Event::Fill { fill, .. } => {
                let (change, cash) = (fill.realised - fill.fee, fill.cash);
                return Some(Movement { line: self.fill(fill), change, cash });
            }
            Event::Cash { reason, change, cash, .. } => {
                return Some(Movement { line: self.cash(reason), change, cash });
            }
            Event::Seizure { seizure, figures, .. } => {
                let price = figures.and_then(|it| Some(it.asset(seizure.asset)?.price));
                self.prices.extend(price.map(|price| (seizure.id, price)));
                self.seizure = Some((seizure, price));
            }
            Event::SeizureSettled { seizure, .. } => {
                self.seizure = Some((seizure, self.prices.remove(&seizure.id)));
            }
            Event::Payout { payout, .. } => self.payout = Some(payout),
            _ => {}
        }
        None
    }

    pub fn in_market(&self, kind: &str, market: MarketId) -> Line {
        Line { market: Some(self.names.market(market)), ..Line::of_kind(kind) }
    }

    fn in_asset(&self, kind: &str, asset: AssetId, units: Amount) -> Line {
        Line { asset: Some(self.names.asset(asset)), units: Some(units), ..Line::of_kind(kind) }
    }

    fn fill(&self, fill: Fill) -> Line {
        let kind = match fill.kind {
            FillKind::Liquidation if !fill.maker => "liquidation",
            FillKind::Lapse if !fill.maker => "lapse",
            FillKind::Takeover => "takeover",
            FillKind::Deleverage => "deleverage",
            FillKind::Delisting => "delisting",
            _ => "fill",
        };
        Line {
            size: Some(fill.size),
            price: Some(fill.price),
            realised: Some(fill.realised),
            fee: Some(fill.fee),
            reference: fill.order.map(|order| order.0),
            trade: fill.trade,
            client_id: fill.client_id,
            ..self.in_market(kind, fill.market)
        }
    }

    fn cash(&self, reason: CashReason) -> Line {
        match reason {
            CashReason::Funding { market } => self.in_market("funding", market),
            CashReason::Seizure { seizure } => self.seizure("seizure", seizure),
            CashReason::LateSeizure { seizure } => {
                let line = self.seizure("late_seizure", seizure);
                Line { fee: line.fee.map(|fee| -fee), ..line }
            }
            CashReason::Payout { payout } => self.payout(payout),
            CashReason::PayoutCut { payout } => {
                Line { reference: Some(payout.0), ..Line::of_kind("payout_cut") }
            }
            CashReason::PoolFunded { asset, amount } => self.in_asset("pool_funded", asset, amount),
            CashReason::Restated { asset } => {
                Line { asset: Some(self.names.asset(asset)), ..Line::of_kind("restated") }
            }
            CashReason::WriteDown => Line::of_kind("write_down"),
            CashReason::Repayment => Line::of_kind("repayment"),
            CashReason::Rounding => Line::of_kind("rounding"),
            CashReason::Transfer { .. } => Line::of_kind("transfer"),
            CashReason::BadDebt => Line::of_kind("bad_debt"),
        }
    }

    fn seizure(&self, kind: &str, id: SeizureId) -> Line {
        let details = self.seizure.filter(|(it, _)| it.id == id).map(|(seizure, price)| Line {
            price,
            fee: price.map(|it| worth(seizure.amount, it, Rate::ZERO) - seizure.value),
            lien: Some(seizure.lien),
            reason: Some(seizure.reason),
            ..self.in_asset(kind, seizure.asset, seizure.amount)
        });
        Line { reference: Some(id.0), ..details.unwrap_or_else(|| Line::of_kind(kind)) }
    }

    fn payout(&self, id: PayoutId) -> Line {
        let payout = self.payout.filter(|payout| payout.id == id);
        let details = payout.map(|payout| self.in_asset("payout", payout.asset, payout.amount));
        Line { reference: Some(id.0), ..details.unwrap_or_else(|| Line::of_kind("payout")) }
    }
}
