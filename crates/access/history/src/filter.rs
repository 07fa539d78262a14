//! Which entries of a list are wanted, and the summaries that let a reader skip the rest.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use serde::{Deserialize, Deserializer};
use utoipa::IntoParams;
use wire::{LedgerId, MarketId, Refusal, Stamp};

use crate::row::Label;
use crate::seal::{seal, unseal};
use crate::{Error, Kind};

/// A range of time. Either end may be left open.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// From this time on: microseconds since 1970, `2027-01-05` or `2027-01-05T18:30:00Z`.
    #[serde(default, deserialize_with = "time")]
    #[param(value_type = Option<String>)]
    pub from: Option<Stamp>,
    /// Before this time.
    #[serde(default, deserialize_with = "time")]
    #[param(value_type = Option<String>)]
    pub to: Option<Stamp>,
}

/// What an entry must match. The default matches them all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Filter {
    pub kind: Option<Kind>,
    pub market: Option<MarketId>,
    pub period: Period,
}

/// What a list holds from one milestone to the next.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Run {
    /// The milestone before it, or 0.
    pub previous: u64,
    pub length: u32,
    earliest: Stamp,
    /// This covers all earlier runs too. Ledgers are followed separately, so stamps may be out of order.
    latest: Stamp,
    /// A bit for each market. Past 64, markets share them.
    markets: u64,
    /// Whether any of its entries is of a collateral ledger.
    pub has_collateral: bool,
}

fn time<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Stamp>, D::Error> {
    <String as Deserialize>::deserialize(from)?.parse().map(Some).map_err(serde::de::Error::custom)
}

fn bit(market: MarketId) -> u64 {
    1 << (market.0 % 64)
}

impl Period {
    pub fn check(self) -> Result<Self, Refusal> {
        let Some((from, to)) = self.from.zip(self.to) else { return Ok(self) };
        Refusal::unless(from <= to, "`from` is after `to`")?;
        Refusal::unless(
            from != to,
            "a range ends just before `to`, so for one day give the next day as `to`",
        )
        .map(|()| self)
    }

    pub(crate) fn before(time: Stamp) -> Self {
        Self { from: None, to: Some(time) }
    }

    pub fn contains(self, stamp: Stamp) -> bool {
        !self.starts_after(stamp) && !self.has_ended_by(stamp)
    }

    pub(crate) fn starts_after(self, stamp: Stamp) -> bool {
        self.from.is_some_and(|from| stamp < from)
    }

    pub fn has_ended_by(self, stamp: Stamp) -> bool {
        self.to.is_some_and(|to| to <= stamp)
    }
}

impl Filter {
    pub fn of_kind(kind: Kind) -> Self {
        Self { kind: Some(kind), ..Self::default() }
    }

    pub(crate) fn admits(&self, label: &Label) -> bool {
        self.kind.is_none_or(|kind| label.kind == kind as u8)
            && self.market.is_none_or(|market| label.market == Some(market))
            && self.period.contains(label.stamp)
    }

    /// Whether it may rule out whole runs.
    pub(crate) fn skips_runs(&self) -> bool {
        self.market.is_some() || self.period.from.is_some() || self.period.to.is_some()
    }

    pub(crate) fn may_match(&self, run: &Run) -> bool {
        self.market.is_none_or(|market| run.markets & bit(market) != 0)
            && self.period.to.is_none_or(|to| run.earliest < to)
    }

    /// Whether `run`, and every run before it, is too early.
    pub(crate) fn starts_after(&self, run: &Run) -> bool {
        self.period.from.is_some_and(|from| run.latest < from)
    }
}

impl Run {
    pub fn add(&mut self, label: &Label) {
        self.earliest = if self.length == 0 { label.stamp } else { self.earliest.min(label.stamp) };
        self.latest = self.latest.max(label.stamp);
        self.markets |= label.market.map_or(0, bit);
        self.has_collateral |= label.ledger != LedgerId::VENUE;
        self.length += 1;
    }

    /// Whether any of its entries is a fill or a payment of funding.
    pub fn has_markets(&self) -> bool {
        self.markets != 0
    }

    /// The run that follows this one, which ended with entry `milestone`.
    pub fn following(&self, milestone: u64) -> Self {
        Self { previous: milestone, latest: self.latest, ..Self::default() }
    }

    pub fn insert(&self, database: &Connection, milestone: u64) -> Result<(), Error> {
        let mut insert = database.prepare_cached("INSERT INTO runs VALUES (?, ?)")?;
        insert.execute(params![milestone, seal(&milestone, self)])?;
        Ok(())
    }

    pub fn ending_at(database: &Connection, milestone: u64) -> Result<Self, Error> {
        let mut select = database.prepare_cached("SELECT sealed_run FROM runs WHERE id = ?")?;
        let sealed: Vec<u8> = select.query_row([milestone], |row| row.get(0))?;
        unseal("the summary of a run", &milestone, &sealed)
    }
}
