//! Every open order, each threaded on two lists: its price level's, and its account's in its market.
//!
//! Adding or removing one takes constant time, however long the lists are.

use std::io;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{ClientOrderId, NewOrder, OpenOrder, OrderId, OrderKind, OrderRef, Price};

use crate::account::AccountId;
use crate::collections::Pages;
use crate::lookup::Lookup;

/// Where an order is kept. It is reused once the order is gone.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot(pub u32);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub account: AccountId,
    pub id: OrderId,
    /// When it took its place, on the same count as ids. An amendment may raise it.
    pub arrival: u64,
    /// With `size` being what is left. It is on the book unless it has a trigger.
    pub terms: NewOrder,
    pub neighbours: [Chain; 2],
}

#[derive(Clone, Copy)]
pub enum List {
    Level,
    Account,
}

/// The ends of a list, oldest first, or the two neighbours of an order in one.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub first: Option<Slot>,
    pub last: Option<Slot>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Cell {
    Taken(Order),
    Vacant { next: Option<Slot> },
}

#[derive(Clone, Default, BorshSerialize)]
pub struct Orders {
    pub cells: Pages<Cell, 16>,
    pub vacant: Option<Slot>,
    /// The last number given out.
    pub count: u64,
    #[borsh(skip)]
    pub by_id: Lookup<OrderId, Slot>,
    #[borsh(skip)]
    pub by_client_id: Lookup<(AccountId, ClientOrderId), Slot>,
}

impl Default for Cell {
    fn default() -> Self {
        Cell::Vacant { next: None }
    }
}

impl Order {
    pub fn view(&self) -> OpenOrder {
        OpenOrder { id: self.id, order: self.terms }
    }

    /// Its price, if it is on the book.
    pub fn resting_price(&self) -> Option<Price> {
        limit_of(self.terms.kind).filter(|_| self.terms.trigger.is_none())
    }
}

pub(crate) fn limit_of(kind: OrderKind) -> Option<Price> {
    match kind {
        OrderKind::Limit { price }
        | OrderKind::ImmediateOrCancel { price }
        | OrderKind::PostOnly { price } => Some(price),
        OrderKind::Market { .. } => None,
    }
}

impl BorshDeserialize for Orders {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (cells, vacant, count) = <(Pages<Cell, _>, _, _)>::deserialize_reader(reader)?;
        let (mut by_id, mut by_client_id) = (Lookup::default(), Lookup::default());
        for (cell, slot) in cells.iter().zip((0..).map(Slot)) {
            let Cell::Taken(order) = cell else { continue };
            by_id.restore(order.id, slot)?;
            if let Some(client_id) = order.terms.client_id {
                by_client_id.restore((order.account, client_id), slot)?;
            }
        }
        Ok(Self { cells, vacant, count, by_id, by_client_id })
    }
}

impl Orders {
    fn index_client_id(&mut self, order: &Order, slot: Slot) {
        if let Some(client_id) = order.terms.client_id {
            self.by_client_id.insert((order.account, client_id), slot);
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.by_id.len()
    }

    /// A number above every id and arrival so far.
    pub fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn find(&self, account: AccountId, order: OrderRef) -> Option<Slot> {
        self.slot_of(account, order).filter(|slot| self[*slot].account == account)
    }

    /// Like [`find`](Self::find), but an id may be that of another account's order.
    pub fn slot_of(&self, account: AccountId, order: OrderRef) -> Option<Slot> {
        match order {
            OrderRef::Id(id) => self.by_id.get(&id),
            OrderRef::ClientId(id) => self.by_client_id.get(&(account, id)),
        }
    }

    /// Keeps an order that is on no list yet.
    pub fn insert(&mut self, account: AccountId, open: OpenOrder, arrival: u64) -> Slot {
        let neighbours = Default::default();
        let order = Order { account, id: open.id, arrival, terms: open.order, neighbours };
        let slot = self.vacant.unwrap_or_else(|| Slot(self.cells.push(Cell::default())));
        let Cell::Vacant { next } = std::mem::replace(&mut self.cells[slot.0], Cell::Taken(order))
        else {
            unreachable!("the list of vacant cells holds no order")
        };
        self.vacant = next;
        self.by_id.insert(order.id, slot);
        self.index_client_id(&order, slot);
        slot
    }

    /// Forgets an order that is on no list any more.
    pub fn remove(&mut self, slot: Slot) {
        let order = self[slot];
        self.cells[slot.0] = Cell::Vacant { next: self.vacant.replace(slot) };
        self.by_id.remove(&order.id);
        if let Some(client_id) = order.terms.client_id {
            self.by_client_id.remove(&(order.account, client_id));
        }
    }

    pub fn append(&mut self, list: List, ends: &mut Chain, slot: Slot) {
        self[slot].neighbours[list as usize] = Chain { first: ends.last, last: None };
        match ends.last.replace(slot) {
            Some(before) => self[before].neighbours[list as usize].last = Some(slot),
            None => ends.first = Some(slot),
        }
    }

    pub fn unlink(&mut self, list: List, ends: &mut Chain, slot: Slot) {
        let Chain { first: before, last: after } = self[slot].neighbours[list as usize];
        match before {
            Some(before) => self[before].neighbours[list as usize].last = after,
            None => ends.first = after,
        }
        match after {
            Some(after) => self[after].neighbours[list as usize].first = before,
            None => ends.last = before,
        }
    }
}

impl Index<Slot> for Orders {
    type Output = Order;

    #[inline]
    fn index(&self, slot: Slot) -> &Order {
        let Cell::Taken(order) = &self.cells[slot.0] else { unreachable!("the order is gone") };
        order
    }
}

impl IndexMut<Slot> for Orders {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Order {
        let Cell::Taken(order) = &mut self.cells[slot.0] else { unreachable!("the order is gone") };
        order
    }
}
