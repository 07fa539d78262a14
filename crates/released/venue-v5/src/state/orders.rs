//! An open order, and the numbers that orders and trades are given.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{NewOrder, OpenOrder, OrderId, OrderKind, Price, Side, Size, Stamp};

use super::order_options::Tags;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub id: OrderId,
    /// When it took its place. An amendment may raise it.
    pub arrival: u64,
    /// With `size` being what is left. It is on the book unless it has a trigger.
    pub terms: NewOrder,
    pub filled: Size,
    /// When it is next tried, if its trigger has fired and it is still held. A reduce-only order keeps
    /// it on the book too, where it only shows that the order has fired.
    pub retry_at: Option<Stamp>,
    pub tags: Tags,
}

// Ten million may be open, so whatever few of them need belongs with their options.
const _: () = assert!(size_of::<Order>() <= 112);

/// What an order is for, which decides what voids it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// It may add to a position.
    #[default]
    Trade,
    /// It is reduce-only. A stop or a take-profit `is_protective`, also once it rests on the book.
    Exit { side: Side, is_protective: bool },
}

/// An order on its way to the book or back to being held.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub id: OrderId,
    /// With `size` being what is left.
    pub order: NewOrder,
    pub filled: Size,
    pub fired: bool,
    pub tags: Tags,
}

/// What is counted over all accounts' orders.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct OrderCounts {
    /// The last order id, arrival and trade id that were given out.
    pub ids: u64,
    pub arrivals: u64,
    pub trades: u64,
    /// How many orders there are, void ones included.
    pub kept: u64,
}

impl OrderCounts {
    pub fn add(&mut self, orders: i64) {
        self.kept = self.kept.checked_add_signed(orders).expect("only kept orders are removed");
    }
}

impl Purpose {
    pub fn is_protective(self) -> bool {
        matches!(self, Self::Exit { is_protective: true, .. })
    }
}

impl Ticket {
    pub fn view(&self) -> OpenOrder {
        OpenOrder { id: self.id, order: self.order }
    }

    pub fn with_size(&self, size: Size) -> Self {
        Self { order: NewOrder { size, ..self.order }, ..*self }
    }
}

impl Order {
    pub fn new(ticket: Ticket, arrival: u64, retry_at: Option<Stamp>) -> Self {
        let Ticket { id, order: terms, filled, tags, .. } = ticket;
        Self { id, arrival, terms, filled, retry_at, tags }
    }

    pub fn ticket(&self) -> Ticket {
        Ticket {
            id: self.id,
            order: self.terms,
            filled: self.filled,
            fired: self.retry_at.is_some(),
            tags: self.tags,
        }
    }

    pub fn view(&self) -> OpenOrder {
        OpenOrder { id: self.id, order: self.terms }
    }

    pub fn with_size(&self, size: Size) -> Self {
        Self { terms: NewOrder { size, ..self.terms }, ..*self }
    }

    #[inline]
    pub fn purpose(&self) -> Purpose {
        let NewOrder { side, reduce_only, trigger, .. } = self.terms;
        let is_protective = trigger.is_some() || self.retry_at.is_some();
        if reduce_only { Purpose::Exit { side, is_protective } } else { Purpose::Trade }
    }

    /// Its price, if it is on the book.
    #[inline]
    pub fn resting_price(&self) -> Option<Price> {
        limit_of(self.terms.kind).filter(|_| self.terms.trigger.is_none())
    }
}

#[inline]
pub fn limit_of(kind: OrderKind) -> Option<Price> {
    match kind {
        OrderKind::Limit { price }
        | OrderKind::ImmediateOrCancel { price }
        | OrderKind::PostOnly { price } => Some(price),
        OrderKind::Market { .. } => None,
    }
}
