//! What became of each order.
//!
//! Most orders never trade and cost their sender nothing, so they must not be kept for good. Open
//! orders and the newest that ended unfilled are `recent`: in memory, with a `log` to restart from.
//! An order that traded becomes an entry when it ends, and the `index` finds it by either id. The
//! `tracker` works out all of them from records.

pub(crate) mod index;
pub(crate) mod log;
pub(crate) mod recent;
pub(crate) mod tracker;

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

use crate::entry::Subject;
use crate::list::{List, Scanned};
use crate::progress::Progress;
use crate::{Error, Filter, History, Page, Paging, Period};

/// An order, and what has become of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct OrderReport {
    pub id: OrderId,
    /// As it was last amended, with `size` counting what has filled.
    pub order: NewOrder,
    pub status: OrderStatus,
    /// Its last `order` event, which says why it was cancelled. One that never waited may have none.
    pub change: Option<OrderChange>,
    pub filled: Size,
    /// What `filled` cost, or fetched.
    pub notional: Usd,
    pub fee: Usd,
    pub placed: Stamp,
    /// When it last changed. Orders that end in one block get successive microseconds.
    pub updated: Stamp,
    /// The block in which it last changed.
    pub block: u64,
    /// Whether the history missed some of its life. Then `placed` is when it was first seen, and
    /// the totals count only the fills that were.
    pub partial: bool,
    /// The block that `placed` is the stamp of. Only a restore needs it.
    #[serde(skip)]
    placed_in: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderStatus {
    /// On the book, or held for its trigger.
    Open,
    Filled,
    /// It ended with some or all of its size unfilled.
    Cancelled,
    /// It was open, and the history then missed blocks in which it may have ended.
    Unknown,
}

impl OrderReport {
    /// An open order that has not filled.
    fn new(OpenOrder { id, order }: OpenOrder, block: u64, stamp: Stamp) -> Self {
        Self {
            id,
            order,
            status: OrderStatus::Open,
            change: None,
            filled: Size::ZERO,
            notional: Usd::ZERO,
            fee: Usd::ZERO,
            placed: stamp,
            updated: stamp,
            block,
            partial: false,
            placed_in: block,
        }
    }

    /// The report on an order that the venue listed as `open` at block `at`, given what a history
    /// that has reached that block says of it.
    pub fn confirmed(known: Option<Self>, open: OpenOrder, at: BlockInfo) -> Self {
        match known {
            Some(known) if known.status != OrderStatus::Unknown => known,
            _ => {
                let known = known.unwrap_or(Self::new(open, at.number, at.stamp));
                let order = NewOrder { size: known.filled + open.order.size, ..open.order };
                Self { order, status: OrderStatus::Open, partial: true, ..known }
            }
        }
    }

    /// How it stands for a history that missed blocks up to the stamp `missed`.
    fn given(self, missed: Option<Stamp>) -> Self {
        match self.status == OrderStatus::Open && Some(self.updated) <= missed {
            true => Self { status: OrderStatus::Unknown, partial: true, ..self },
            false => self,
        }
    }

    /// What is left of it once a restore has moved the history back to `venue`, but for its totals.
    pub(crate) fn restored(self, venue: &Progress) -> Option<Self> {
        if self.block <= venue.through {
            return Some(self);
        }
        let (block, updated) = (venue.through, self.updated.min(venue.stamp));
        let reopened = Self { status: OrderStatus::Open, change: None, block, updated, ..self };
        (self.placed_in <= block).then_some(reopened)
    }

    /// Adds a fill to its totals if `sign` is 1, and takes it out again if that is -1.
    pub(crate) fn count(&mut self, fill: &Fill, sign: i8) {
        self.filled += Size(fill.size.0.abs() * i64::from(sign));
        self.notional += Usd(fill.notional.0.abs() * i128::from(sign));
        self.fee += Usd(fill.fee.0 * i128::from(sign));
    }

    pub(crate) fn has_traded(&self) -> bool {
        self.filled > Size::ZERO
    }

    fn terms(&self) -> OpenOrder {
        OpenOrder { id: self.id, order: self.order }
    }
}

impl History {
    /// The newest of an account's orders that has this id or client id, if it is still kept.
    pub fn order(&self, account: Key, name: OrderRef) -> Result<Option<OrderReport>, Error> {
        let (recent, unsaved, venue) = {
            let index = self.index().read();
            let venue = index.ledgers[LedgerId::VENUE.index()].clone();
            (index.orders.find(account, name), index.order_names.get(account, name), venue)
        };
        // An order that is still open, or that has this id, is the only one that can be meant.
        let recent = recent.map(|order| order.given(venue.orders_missed));
        if recent.is_some_and(|it| it.status == OrderStatus::Open || name == OrderRef::Id(it.id)) {
            return Ok(recent);
        }
        let traded = self.read(|database| index::find(database, account, name, unsaved, &venue))?;
        Ok(recent.into_iter().chain(traded).max_by_key(|order| order.id))
    }

    /// The orders that ended within `period`, last first. `before` and `next` are stamps.
    pub fn finished_orders(
        &self,
        account: Key,
        market: Option<MarketId>,
        period: Period,
        only_traded: bool,
        paging: Paging,
    ) -> Result<Page<OrderReport>, Error> {
        let to = period.to.into_iter().chain(paging.before.map(Stamp)).min();
        let (period, size) = (Period { to, ..period }, paging.size());
        let list = List {
            subject: Subject::Orders(account),
            filter: Filter { kind: None, market, period },
        };
        let is_wanted = |it: &OrderReport| {
            !only_traded
                && period.contains(it.updated)
                && market.is_none_or(|market| market == it.order.market)
        };
        self.read(|database| {
            let index = self.index().read();
            let venue = index.ledgers[LedgerId::VENUE.index()].clone();
            let head = index.heads.get(database, list.subject)?.newest(None);
            let mut items: Vec<_> = index.orders.unfilled(account).filter(is_wanted).collect();
            drop(index);

            let Scanned { rows, stopped_at } = list.scan(database, head, 0, size)?;
            let mut next = stopped_at.map(|row| row.label.stamp);
            items.retain(|order| Some(order.updated) > next);
            for row in rows.iter().filter(|row| !venue.is_undone(row)) {
                items.push(decode(&row.body)?);
            }
            items.sort_unstable_by_key(|order| Reverse(order.updated));
            if items.len() > size as usize {
                items.truncate(size as usize);
                next = items.last().map(|order| order.updated);
            }
            let coverage = vec![venue.coverage_of(LedgerId::VENUE, period)];
            Ok(Page { items, next: next.map(|stamp| stamp.0), coverage })
        })
    }
}
