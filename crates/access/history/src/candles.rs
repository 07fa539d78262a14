//! Candles of the trades on the book, and of marks. Minutes and hours are stored, and the rest are
//! made from them.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::chain::Chain;
use crate::{Error, History, Page, Paging, Period};

pub(crate) const CANDLES: Chain = Chain { table: "candles", key_column: "place" };
/// Each mark counts as a trade with no size.
pub(crate) const MARK_CANDLES: Chain = Chain { table: "mark_candles", key_column: "place" };

pub(crate) const MINUTE: Span = Span::seconds(60);
pub(crate) const HOUR: Span = Span::hours(1);
pub(crate) const DAY: Span = Span::hours(24);

/// One interval's trades in one market, or its marks, which have no volume.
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
pub(crate) struct Place {
    pub length: u64,
    pub start: Stamp,
    pub market: MarketId,
}

/// What one batch adds to a table of candles.
pub(crate) struct Candles {
    table: Chain,
    added: HashMap<Place, Candle>,
}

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
    fn at(start: Stamp, price: Price) -> Self {
        let (volume, notional, trades) = (Size::ZERO, Usd::ZERO, 0);
        Self { start, open: price, high: price, low: price, close: price, volume, notional, trades }
    }

    pub(crate) fn followed_by(self, later: Self) -> Self {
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
    /// The first place of candles of this length from `start` on.
    pub fn first(Span(length): Span, start: Stamp) -> Self {
        Self { length, start, market: MarketId(0) }
    }

    pub fn key(self) -> Vec<u8> {
        let Self { length, start, market } = self;
        encode(&(length.to_be_bytes(), start.0.to_be_bytes(), market.0.to_be_bytes()))
    }

    pub fn of(key: &[u8]) -> Result<Self, Error> {
        let (length, start, market) = decode(key)?;
        let (length, start) = (u64::from_be_bytes(length), Stamp(u64::from_be_bytes(start)));
        Ok(Self { length, start, market: MarketId(u16::from_be_bytes(market)) })
    }
}

pub(crate) fn minute_of(stamp: Stamp) -> Stamp {
    start_of(MINUTE, stamp)
}

fn start_of(Span(length): Span, stamp: Stamp) -> Stamp {
    Stamp(stamp.0 - stamp.0 % length)
}

impl Candles {
    pub fn new(table: Chain) -> Self {
        Self { table, added: HashMap::default() }
    }

    /// Deletes the candles from `minute` on, and its hour's. Returns what that hour had before it.
    pub fn cut_back(table: Chain, batch: &Connection, minute: Stamp) -> Result<Self, Error> {
        let (hour, mut candles) = (start_of(HOUR, minute), Self::new(table));
        for (length, start) in [(MINUTE, minute), (HOUR, hour)] {
            let [start, end] = [start, Stamp(u64::MAX)].map(|it| Place::first(length, it).key());
            table.remove(batch, &start, &end)?;
        }
        for row in table.from(batch, &Place::first(MINUTE, hour).key())? {
            let (key, candle) = row?;
            match Place::of(&key)? {
                place if place.length == MINUTE.0 => candles.extend(HOUR, place.market, candle),
                _ => break,
            }
        }
        Ok(candles)
    }

    /// Counts a trade on the book by its maker's fill. A maker off the book has no order.
    pub fn add(&mut self, stamp: Stamp, event: &Event) {
        let Event::Fill { fill: fill @ Fill { maker: true, order: Some(_), .. }, .. } = *event
        else {
            return;
        };
        let trade = Candle {
            volume: Size(fill.size.0.abs()),
            notional: Usd(fill.notional.0.abs()),
            trades: 1,
            ..Candle::at(stamp, fill.price)
        };
        self.extend(MINUTE, fill.market, trade);
        self.extend(HOUR, fill.market, trade);
    }

    pub fn add_mark(&mut self, stamp: Stamp, market: MarketId, mark: Price) {
        self.extend(MINUTE, market, Candle::at(stamp, mark));
        self.extend(HOUR, market, Candle::at(stamp, mark));
    }

    /// Adds `part` to the end of the candle of that `length` that it lies in.
    fn extend(&mut self, length: Span, market: MarketId, part: Candle) {
        let start = start_of(length, part.start);
        let candle = self.added.entry(Place { length: length.0, start, market });
        candle.and_modify(|it| *it = it.followed_by(part)).or_insert(Candle { start, ..part });
    }

    pub fn store(self, batch: &Connection) -> Result<(), Error> {
        for (place, added) in self.added {
            let stored: Option<Candle> = self.table.get(batch, &place.key())?;
            let candle = stored.map_or(added, |stored| stored.followed_by(added));
            self.table.put(batch, &place.key(), &candle)?;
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
        interval: Interval,
        period: Period,
        paging: Paging,
    ) -> Result<Page<Candle>, Error> {
        self.candles_in(CANDLES, market, interval, period, paging)
    }

    /// The same for marks. It leaves out the intervals in which no market's mark moved.
    pub fn mark_candles(
        &self,
        market: MarketId,
        interval: Interval,
        period: Period,
        paging: Paging,
    ) -> Result<Page<Candle>, Error> {
        self.candles_in(MARK_CANDLES, market, interval, period, paging)
    }

    fn candles_in(
        &self,
        table: Chain,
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
            let oldest = table.before(&snapshot, &Place::first(Span(part), Stamp(0)).key())?.next;
            let oldest = oldest.map(|key| Place::of(&key)).transpose()?;
            let from = period.from.unwrap_or_default().0.div_ceil(length);
            let first = oldest.map_or(end, |oldest| oldest.start.0 / length).max(from);
            let last = end.saturating_sub(paging.size().into()).max(first);
            let mut items = vec![];
            for start in (last..end).rev().map(|number| number * length) {
                let parts = (start..start + length).step_by(part as usize).map(|start| {
                    table.get(&snapshot, &Place { length: part, start: Stamp(start), market }.key())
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
