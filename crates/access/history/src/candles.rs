//! Candles of the trades on the book. Minutes and hours are stored, and the rest are made from them.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use rusqlite::{Connection, OptionalExtension, params};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::seal::{seal, unseal};
use crate::{Error, History, Page, Paging, Period};

const MINUTE: Span = Span::seconds(60);
const HOUR: Span = Span::hours(1);
const DAY: Span = Span::hours(24);

/// One interval's trades in one market.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Candle {
    pub start: Stamp,
    pub open: Price,
    pub high: Price,
    pub low: Price,
    pub close: Price,
    /// Contracts traded.
    pub volume: Size,
    /// What they cost.
    pub notional: Usd,
    pub trades: u64,
}

/// The length of a candle: whole minutes that divide an hour, or whole hours that divide a day.
#[derive(Clone, Copy, Debug)]
pub struct Interval {
    length: Span,
    /// The length of the stored candles that it is made from.
    part: Span,
}

/// A stored candle's key. Those that are still changing lie together, so a batch dirties few pages.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize)]
struct Place {
    length: u64,
    start: Stamp,
    market: MarketId,
}

/// The trades of one batch.
#[derive(Default)]
pub(crate) struct Candles(HashMap<Place, Candle>);

impl Interval {
    pub fn new(length: Span) -> Result<Self, Refusal> {
        let is_between = |part: Span, whole: Span| {
            length.0.is_multiple_of(part.0) && whole.0.is_multiple_of(length.0)
        };
        match length {
            _ if is_between(HOUR, DAY) => Ok(Self { length, part: HOUR }),
            _ if is_between(MINUTE, HOUR) => Ok(Self { length, part: MINUTE }),
            _ => Err(Refusal::invalid(
                "the interval must be minutes that divide an hour, or hours that divide a day",
            )),
        }
    }
}

impl Candle {
    fn followed_by(self, later: Self) -> Self {
        Self {
            high: self.high.max(later.high),
            low: self.low.min(later.low),
            close: later.close,
            volume: Size(self.volume.0.saturating_add(later.volume.0)),
            notional: self.notional + later.notional,
            trades: self.trades + later.trades,
            ..self
        }
    }
}

impl Place {
    fn read(self, database: &Connection) -> Result<Option<Candle>, Error> {
        let mut select = database.prepare_cached(
            "SELECT sealed_candle FROM candles WHERE length = ? AND start = ? AND market = ?",
        )?;
        let key = params![self.length, self.start.0, self.market.0];
        let sealed: Option<Vec<u8>> = select.query_row(key, |row| row.get(0)).optional()?;
        sealed.map(|sealed| unseal("a candle", &self, &sealed)).transpose()
    }
}

pub(crate) fn minute_of(stamp: Stamp) -> Stamp {
    start_of(MINUTE, stamp)
}

fn start_of(Span(length): Span, stamp: Stamp) -> Stamp {
    Stamp(stamp.0 - stamp.0 % length)
}

impl Candles {
    /// Deletes the candles from `minute` on, and its hour's. Returns what that hour had before it.
    pub fn cut_back(batch: &Connection, minute: Stamp) -> Result<Self, Error> {
        let (hour, mut candles) = (start_of(HOUR, minute), Self::default());
        for (Span(length), Stamp(start)) in [(MINUTE, minute), (HOUR, hour)] {
            batch
                .execute("DELETE FROM candles WHERE length = ? AND start >= ?", [length, start])?;
        }
        let mut earlier = batch.prepare(
            "SELECT start, market, sealed_candle FROM candles
             WHERE length = ? AND start >= ? ORDER BY start",
        )?;
        for row in earlier.query_map([MINUTE.0, hour.0], |row| row.try_into())? {
            let (start, market, sealed): (_, _, Vec<u8>) = row?;
            let place = Place { length: MINUTE.0, start: Stamp(start), market: MarketId(market) };
            candles.extend(HOUR, place.market, unseal("a candle", &place, &sealed)?);
        }
        Ok(candles)
    }

    /// Counts a trade on the book by its maker's fill. A maker off the book has no order.
    pub fn add(&mut self, stamp: Stamp, event: &Event) {
        let Event::Fill { fill: fill @ Fill { maker: true, order: Some(_), .. }, .. } = *event
        else {
            return;
        };
        let price = fill.price;
        let trade = Candle {
            start: stamp,
            open: price,
            high: price,
            low: price,
            close: price,
            volume: Size(fill.size.0.abs()),
            notional: Usd(fill.notional.0.abs()),
            trades: 1,
        };
        self.extend(MINUTE, fill.market, trade);
        self.extend(HOUR, fill.market, trade);
    }

    /// Adds `part` to the end of the candle of that `length` that it lies in.
    fn extend(&mut self, length: Span, market: MarketId, part: Candle) {
        let start = start_of(length, part.start);
        let candle = self.0.entry(Place { length: length.0, start, market });
        candle.and_modify(|it| *it = it.followed_by(part)).or_insert(Candle { start, ..part });
    }

    pub fn store(self, batch: &Connection) -> Result<(), Error> {
        for (place, added) in self.0 {
            let candle = place.read(batch)?.map_or(added, |stored| stored.followed_by(added));
            let row = params![place.length, place.start.0, place.market.0, seal(&place, &candle)];
            batch.prepare_cached("REPLACE INTO candles VALUES (?, ?, ?, ?)")?.execute(row)?;
        }
        Ok(())
    }
}

impl History {
    /// The candles that start within `period`, newest first. A page covers `limit` intervals, and
    /// leaves out those with no trade.
    pub fn candles(
        &self,
        market: MarketId,
        Interval { length: Span(length), part: Span(part) }: Interval,
        period: Period,
        paging: Paging,
    ) -> Result<Page<Candle>, Error> {
        let coverage = self.progress(LedgerId::VENUE).coverage_of(LedgerId::VENUE, period);
        let ends = [period.to.map(|to| to.0), paging.before];
        let end = ends.into_iter().flatten().fold(coverage.stamp.0 + 1, u64::min).div_ceil(length);
        self.read(|database| {
            let snapshot = database.unchecked_transaction()?;
            let oldest = "SELECT min(start) FROM candles WHERE length = ?";
            let oldest: Option<u64> = snapshot.query_row(oldest, [part], |row| row.get(0))?;
            let from = period.from.unwrap_or_default().0.div_ceil(length);
            let first = oldest.map_or(end, |oldest| oldest / length).max(from);
            let last = end.saturating_sub(paging.size().into()).max(first);
            let mut items = vec![];
            for start in (last..end).rev().map(|number| number * length) {
                let parts = (start..start + length).step_by(part as usize).map(|start| {
                    Place { length: part, start: Stamp(start), market }.read(&snapshot)
                });
                let parts = parts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
                let whole = parts.reduce(Candle::followed_by);
                items.extend(whole.map(|candle| Candle { start: Stamp(start), ..candle }));
            }
            Ok(Page {
                items,
                next: (last > first).then(|| last * length),
                coverage: vec![coverage],
            })
        })
    }
}
