//! An account's positions at a past time, valued as the venue valued them then.
//!
//! Each fill says what it added to a position's size and cost. So the positions at any time are the
//! sum of the fills before it, or the present positions less the fills since. This takes the way
//! that crosses no gap, and the shorter if neither does.

use std::collections::BTreeMap;

use wire::*;

use crate::entry::{Subject, cash_after};
use crate::marks::{self, Marks};
use crate::progress::{At, Progress};
use crate::reader::Replay;
use crate::row::Row;
use crate::{Entry, Error, Filter, History, Period};

/// Reading this many entries takes about 20 s, and clients wait 40 s for a statement's next line.
const ENTRIES_MAX: u64 = 10_000_000;

/// A position, and those of its figures that the history can tell.
#[derive(Clone, Copy)]
pub(crate) struct ValuedPosition {
    pub market: MarketId,
    pub size: Size,
    pub mark: Option<Price>,
    pub unrealised: Option<Usd>,
    /// Accrued to the account, and not yet in its cash.
    pub funding: Option<Usd>,
}

/// Values one account at one time, in short steps.
#[derive(Clone)]
pub(crate) struct Valuation {
    history: History,
    account: Key,
    venue: Progress,
    time: Stamp,
    /// The statement's last block. Later ones are left out.
    end: u64,
    /// The entries that have not been counted yet.
    replay: Replay,
    direction: Direction,
    /// The size and cost of each position that has not been valued yet.
    held: BTreeMap<MarketId, (Size, Usd)>,
    marks: Marks,
    valued: Vec<ValuedPosition>,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    FromStart,
    FromEnd,
}

impl Valuation {
    /// Begins on the positions just before `time`, given those at block `end` if the venue answered.
    /// `None` if the history cannot tell which positions were open.
    pub fn begin(
        history: &History,
        account: Key,
        venue: &Progress,
        time: Stamp,
        (end, at_end): (At, Option<&[Position]>),
    ) -> Result<Option<Self>, Error> {
        let last = history.last_movement(account, None, time, end.0)?.map_or(0, |it| it.id);
        let all = history.replay(Subject::Account(account), 0)?;
        let from_start = venue.is_whole_until(0, time);
        let from_end = at_end.is_some() && venue.is_whole_since(time);
        let ways = [
            from_start.then(|| (Direction::FromStart, all.clone().through(last))),
            from_end.then(|| (Direction::FromEnd, all.after(last))),
        ];
        let ways = ways.into_iter().flatten().filter(|(_, it)| it.entries_max() <= ENTRIES_MAX);
        let Some((direction, replay)) = ways.min_by_key(|(_, it)| it.entries_max()) else {
            return Ok(None);
        };
        let held = at_end.filter(|_| direction == Direction::FromEnd).unwrap_or_default();
        let next_block = if time > end.1 { (end.0 + 1, end.1) } else { (0, time) };
        Ok(Some(Self {
            history: history.clone(),
            account,
            venue: venue.clone(),
            time,
            end: end.0,
            replay,
            direction,
            held: held.iter().map(|it| (it.market, (it.size, it.cost))).collect(),
            marks: history.read(|database| marks::before(database, next_block))?,
            valued: vec![],
        }))
    }

    /// Counts one run of entries, or values one position. Returns `false` if nothing was left to do.
    pub fn step(&mut self) -> Result<bool, Error> {
        if let Some(rows) = self.history.next_run(&mut self.replay, |run| run.has_markets())? {
            return rows.iter().try_for_each(|row| self.count(row)).map(|()| true);
        }
        let mut held = std::iter::from_fn(|| self.held.pop_first());
        let Some((market, (size, cost))) = held.find(|(_, (size, _))| *size != Size::ZERO) else {
            return Ok(false);
        };
        let mark = self.marks.get(&market).copied();
        let unrealised = mark.map(|mark| value_floor(size, mark.into()) - cost);
        let funding = self.unpaid_per_contract(market)?.map(|owed| value_floor(-size, owed));
        self.valued.push(ValuedPosition { market, size, mark, unrealised, funding });
        Ok(true)
    }

    /// The result, once no step is left.
    pub fn finish(self) -> Vec<ValuedPosition> {
        self.valued
    }

    fn count(&mut self, row: &Row) -> Result<(), Error> {
        let stands = row.label.ledger == LedgerId::VENUE && !self.venue.is_undone(row);
        if stands
            && row.label.block <= self.end
            && let Event::Fill { fill, .. } = decode(&row.body)?
        {
            let (size, cost) = self.held.entry(fill.market).or_default();
            let added_cost = fill.notional + fill.realised;
            (*size, *cost) = match self.direction {
                Direction::FromStart => (*size + fill.size, *cost + added_cost),
                Direction::FromEnd => (*size - fill.size, *cost - added_cost),
            };
        }
        Ok(())
    }

    /// What each long contract had been charged since the account's funding last moved to its cash.
    fn unpaid_per_contract(&self, market: MarketId) -> Result<Option<FinePrice>, Error> {
        let Self { history, account, venue, time, end, .. } = self;
        match history.last_movement(*account, Some(market), *time, *end)? {
            Some(paid) if venue.is_whole_until(paid.block, *time) => {
                history.funding_since(market, &paid, *time, *end)
            }
            _ => Ok(None),
        }
    }
}

impl History {
    /// The last entry that names the account's cash before `time`, in one market or in any, up to block `end`.
    pub(crate) fn last_movement(
        &self,
        account: Key,
        market: Option<MarketId>,
        time: Stamp,
        end: u64,
    ) -> Result<Option<Entry>, Error> {
        let filter = Filter { kind: None, market, period: Period::before(time) };
        self.newest(account, filter, |it| it.block <= end && cash_after(&it.event).is_some())
    }
}

/// `size` × `price`, rounded down as the venue rounds it. It is split so that no product overflows.
fn value_floor(size: Size, FinePrice(price): FinePrice) -> Usd {
    const SCALE: i128 = MICRO * FinePrice::PER_MICRO;
    Usd(size.wide() * (price / SCALE) + (size.wide() * (price % SCALE)).div_euclid(SCALE))
}
