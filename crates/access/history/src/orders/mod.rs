//! What became of each order.
//!
//! Most orders never trade and cost their sender nothing, so they must not be kept for good. Open
//! orders and the newest that ended unfilled are `recent`: in memory, with a `log` to restart from.
//! An order that traded becomes an entry when it ends, in `filing`, and the `index` finds it by
//! either id. The `tracker` works out all of them from records.

pub(crate) mod filing;
pub(crate) mod index;
pub(crate) mod log;
mod origin;
mod reading;
pub(crate) mod recent;
mod stored;
pub(crate) mod tracker;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

pub use self::reading::Finished;

use self::origin::Origin;
use crate::progress::Progress;

/// An order, and what has become of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    /// Whether the history missed some of its life. Then `placed` is when it was first seen, the
    /// totals count only the fills that were, and the terms are the last that were.
    pub partial: bool,
    /// Those that it was placed with, if it had any and the history saw that.
    pub options: Option<OrderOptions>,
    /// If it is a leg of a bracket: the order whose fills it closes.
    pub entry: Option<OrderId>,
    #[serde(skip)]
    origin: Origin,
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
            options: None,
            entry: None,
            origin: Origin::new(block),
        }
    }

    /// What a fill shows of an order that the history never saw, before the fill is counted.
    pub(crate) fn of_stray(fill: &Fill, block: u64, stamp: Stamp) -> Self {
        let side = if fill.size > Size::ZERO { Side::Buy } else { Side::Sell };
        let terms =
            NewOrder::new(fill.market, side, Size::ZERO, OrderKind::Limit { price: fill.price });
        let order = NewOrder { client_id: fill.client_id, ..terms };
        let open = OpenOrder { id: fill.order.unwrap_or(OrderId(0)), order };
        Self { status: OrderStatus::Unknown, partial: true, ..Self::new(open, block, stamp) }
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

    /// The report on an order that the venue no longer lists as open.
    pub fn ended(self) -> Self {
        // Without a `change`, its size may be only a guess from its fills.
        let is_filled =
            self.change.is_some() && self.has_traded() && self.filled == self.order.size;
        match self.status {
            OrderStatus::Unknown if is_filled => Self { status: OrderStatus::Filled, ..self },
            _ => Self {
                order: NewOrder { size: self.order.size.max(self.filled), ..self.order },
                ..self
            },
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
        let (origin, size) = self.origin.as_of(block, self.order.size)?;
        let order = NewOrder { size, ..self.order };
        Some(Self {
            order,
            status: OrderStatus::Open,
            change: None,
            block,
            updated,
            origin,
            ..self
        })
    }

    /// Adds a fill to its totals if `sign` is 1, and takes it out again if that is -1.
    pub(crate) fn count(&mut self, fill: &Fill, sign: i8) {
        self.filled += Size(fill.size.0.abs() * i64::from(sign));
        self.notional += Usd(fill.notional.0.abs() * i128::from(sign));
        self.fee += Usd(fill.fee.0 * i128::from(sign));
    }

    /// Empties totals from which the fills that a restore undid cannot be taken exactly.
    pub(crate) fn forget_fills(&mut self) {
        self.partial |= self.has_traded();
        (self.filled, self.notional, self.fee) = (Size::ZERO, Usd::ZERO, Usd::ZERO);
    }

    /// The block in which it was first seen.
    pub(crate) fn first_block_mut(&mut self) -> &mut u64 {
        &mut self.origin.block
    }

    pub(crate) fn has_traded(&self) -> bool {
        self.filled > Size::ZERO
    }

    fn terms(&self) -> OpenOrder {
        OpenOrder { id: self.id, order: self.order }
    }
}
