//! A trader's statement as CSV. Its `change` column adds up to the balance at the closing block.
//!
//! Every event names the cash that it left, so money that moved in blocks which the history lacks
//! cannot go unnoticed: it gets a `not_recorded` line of its own.

use std::io::{self, Write};
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use wire::*;

use crate::{Entry, Error, History};

/// The account as the venue saw it at the block that ends the statement.
#[derive(Clone, Debug)]
pub struct Closing {
    pub at: BlockInfo,
    pub account: Account,
    /// Each market's name, by id.
    pub markets: Vec<String>,
}

#[derive(Default, Serialize)]
struct Line<'a> {
    time: String,
    block: u64,
    kind: &'a str,
    market: Option<&'a str>,
    size: Option<Size>,
    price: Option<Price>,
    realised: Option<Usd>,
    fee: Option<Usd>,
    /// The order, seizure or payout.
    reference: Option<u64>,
    change: Option<Usd>,
    total: Usd,
}

struct Statement<'a, W: Write> {
    out: csv::Writer<W>,
    markets: &'a [String],
    block: u64,
    stamp: Stamp,
    total: Usd,
}

impl History {
    /// Writes everything that moved the account's cash up to `closing`, and then its open positions.
    pub fn statement(&self, account: Key, closing: &Closing, out: impl Write) -> Result<(), Error> {
        let (through, needed) =
            (self.coverage()?[LedgerId::VENUE.index()].through, closing.at.number);
        if through < needed {
            return Err(Error::Behind { through, needed });
        }
        let mut statement = Statement {
            out: csv::Writer::from_writer(out),
            markets: &closing.markets,
            block: 0,
            stamp: Stamp(0),
            total: Usd::ZERO,
        };
        self.replay(account, |entry| match entry.block <= needed {
            true => Ok(statement.entry(entry)?),
            false => Ok(()),
        })?;
        Ok(statement.close(closing)?)
    }
}

impl<'a, W: Write> Statement<'a, W> {
    fn entry(&mut self, Entry { block, stamp, event, .. }: Entry) -> io::Result<()> {
        let (line, change, cash) = match event {
            Event::Fill { fill, .. } => (self.fill(fill), fill.realised - fill.fee, fill.cash),
            Event::Cash { reason, change, cash, .. } => (self.cash(reason), change, cash),
            _ => return Ok(()),
        };
        (self.block, self.stamp) = (block, stamp);
        self.reconcile(cash - change)?;
        self.write(line, Some(change))
    }

    fn fill(&self, fill: Fill) -> Line<'a> {
        let kind = match fill.kind {
            FillKind::Liquidation if !fill.maker => "liquidation",
            FillKind::Lapse if !fill.maker => "lapse",
            FillKind::Takeover => "takeover",
            FillKind::Deleverage => "deleverage",
            _ => "fill",
        };
        Line {
            size: Some(fill.size),
            price: Some(fill.price),
            realised: Some(fill.realised),
            fee: Some(fill.fee),
            reference: fill.order.map(|order| order.0),
            ..self.in_market(kind, fill.market)
        }
    }

    fn cash(&self, reason: CashReason) -> Line<'a> {
        let (kind, reference) = match reason {
            CashReason::Funding { market } => return self.in_market("funding", market),
            CashReason::Seizure { seizure } => ("seizure", Some(seizure.0)),
            CashReason::LateSeizure { seizure } => ("late_seizure", Some(seizure.0)),
            CashReason::Payout { payout } => ("payout", Some(payout.0)),
            CashReason::PayoutCut { payout } => ("payout_cut", Some(payout.0)),
            CashReason::PoolFunded { .. } => ("pool_funded", None),
            CashReason::BadDebt => ("bad_debt", None),
            CashReason::Restated { .. } => ("restated", None),
            CashReason::WriteDown => ("write_down", None),
            CashReason::Repayment => ("repayment", None),
            CashReason::Rounding => ("rounding", None),
        };
        Line { kind, reference, ..Line::default() }
    }

    fn close(mut self, Closing { at, account, .. }: &Closing) -> io::Result<()> {
        (self.block, self.stamp) = (at.number, at.stamp);
        self.reconcile(account.margin.cash)?;
        self.write(Line { kind: "cash", ..Line::default() }, None)?;
        for position in &account.positions {
            for (kind, change) in
                [("unrealised", position.unrealised), ("unpaid_funding", position.funding)]
            {
                let line = self.in_market(kind, position.market);
                self.write(Line { size: Some(position.size), ..line }, Some(change))?;
            }
        }
        self.reconcile(account.margin.balance)?;
        self.write(Line { kind: "balance", ..Line::default() }, None)?;
        self.out.flush()
    }

    fn in_market(&self, kind: &'a str, market: MarketId) -> Line<'a> {
        Line {
            kind,
            market: self.markets.get(market.index()).map(String::as_str),
            ..Line::default()
        }
    }

    /// Accounts for any difference between the lines so far and what the venue says they came to.
    fn reconcile(&mut self, total: Usd) -> io::Result<()> {
        if total == self.total {
            return Ok(());
        }
        self.write(Line { kind: "not_recorded", ..Line::default() }, Some(total - self.total))
    }

    fn write(&mut self, line: Line, change: Option<Usd>) -> io::Result<()> {
        self.total += change.unwrap_or_default();
        let time =
            humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(self.stamp.0));
        let (time, block, total) = (time.to_string(), self.block, self.total);
        Ok(self.out.serialize(Line { time, block, change, total, ..line })?)
    }
}
