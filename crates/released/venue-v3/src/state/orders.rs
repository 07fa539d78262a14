//! Every open order, each threaded on two lists: its price level's, and its account's in its market.
//!
//! Adding or removing one takes constant time, however long the lists are.

use std::io;
use std::num::NonZeroU32;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Reading;
use table::{Listed, Lookup, Table};
use wire::{
    ClientOrderId, NewOrder, OpenOrder, OrderId, OrderKind, OrderRef, Price, Size, Stamp, View,
};

use super::account::AccountId;
use super::lookup::InRuns;

/// Where an order is kept. It is reused once the order is gone.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot(pub NonZeroU32);

/// It counts from one, which makes an optional slot no larger.
impl Slot {
    fn at(row: u32) -> Self {
        Self(NonZeroU32::MIN.saturating_add(row))
    }

    #[inline]
    fn row(self) -> u32 {
        self.0.get() - 1
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub account: AccountId,
    pub id: OrderId,
    /// When it took its place, on the same count as ids. An amendment may raise it.
    pub arrival: u64,
    /// With `size` being what is left. It is on the book unless it has a trigger.
    pub terms: NewOrder,
    pub filled: Size,
    /// When it is next tried, if its trigger has fired and it is still held.
    pub retry_at: Option<Stamp>,
    pub neighbours: [Chain; 2],
}

/// An order on its way to the book or back to being held.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub id: OrderId,
    /// With `size` being what is left.
    pub order: NewOrder,
    pub filled: Size,
    pub fired: bool,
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
#[repr(align(64))]
pub enum Cell {
    Taken(Order),
    Vacant { next: Option<Slot> },
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Orders {
    pub cells: Table<Cell>,
    pub vacant: Option<Slot>,
    /// The last number given out.
    pub count: u64,
    /// The last trade id given out.
    pub trades: u64,
    #[borsh(skip)]
    pub by_id: Lookup<OrderId, Slot, InRuns>,
    #[borsh(skip)]
    pub by_client_id: Lookup<(AccountId, ClientOrderId), Slot>,
}

impl Default for Cell {
    fn default() -> Self {
        Cell::Vacant { next: None }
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
    /// An order that is on no list yet.
    pub fn new(account: AccountId, ticket: Ticket, arrival: u64, retry_at: Option<Stamp>) -> Self {
        let Ticket { id, order: terms, filled, .. } = ticket;
        Self { account, id, arrival, terms, filled, retry_at, neighbours: Default::default() }
    }

    pub fn ticket(&self) -> Ticket {
        Ticket {
            id: self.id,
            order: self.terms,
            filled: self.filled,
            fired: self.retry_at.is_some(),
        }
    }

    pub fn view(&self) -> OpenOrder {
        OpenOrder { id: self.id, order: self.terms }
    }

    /// Its owner's name for it, which it must have.
    fn name(&self) -> (AccountId, ClientOrderId) {
        (self.account, self.terms.client_id.expect("it is indexed by its client id"))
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

impl Cell {
    fn order(&self) -> Option<&Order> {
        if let Cell::Taken(order) = self { Some(order) } else { None }
    }
}

impl Orders {
    fn index_client_id(&mut self, order: &Order, slot: Slot) {
        if let Some(client_id) = order.terms.client_id {
            self.by_client_id.insert(&(order.account, client_id), slot);
        }
    }

    pub fn tables(&mut self) -> [Listed<'_>; 3] {
        [Listed::stored(&mut self.cells), self.by_id.listed(), self.by_client_id.listed()]
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        let cells = || self.cells.iter().zip((0..).map(Slot::at));
        let orders = || cells().filter_map(|(cell, slot)| Some((cell.order()?, slot)));
        let named = orders().filter(|(order, _)| order.terms.client_id.is_some());
        let by_id = Lookup::of(orders().map(|(_, slot)| slot), |slot| self[slot].id)?;
        let by_client_id = Lookup::of(named.map(|(_, slot)| slot), |slot| self[slot].name())?;
        (self.by_id, self.by_client_id) = (by_id, by_client_id);
        Ok(())
    }

    /// Reads the orders on some of an account's lists, and makes a `view` of them.
    pub fn read(
        &mut self,
        lists: Vec<Chain>,
        view: impl FnOnce(Vec<Order>) -> View + Send + 'static,
    ) -> Reading<Self> {
        let mut firsts = lists.into_iter().filter_map(|ends| ends.first);
        let next = move |last: Option<&Cell>| {
            let after = last.and_then(|it| it.order()?.neighbours[List::Account as usize].last);
            after.or_else(|| firsts.next()).map(|slot| slot.row())
        };
        let view = |cells: Vec<Cell>| view(cells.iter().flat_map(Cell::order).copied().collect());
        Reading::rows(self, |orders| &mut orders.cells, next, view)
    }

    pub fn len(&self) -> usize {
        self.by_id.len()
    }

    /// A number above every id and arrival so far.
    pub fn next_number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    pub fn find(&self, account: AccountId, order: OrderRef) -> Option<Slot> {
        let slot = match order {
            OrderRef::Id(id) => self.by_id.get(&id, |slot| self[slot].id),
            OrderRef::ClientId(id) => {
                self.by_client_id.get(&(account, id), |slot| self[slot].name())
            }
        };
        slot.filter(|slot| self[*slot].account == account)
    }

    /// Keeps an order that is on no list yet.
    pub fn insert(&mut self, order: Order) -> Slot {
        let slot = self.vacant.unwrap_or_else(|| Slot::at(self.cells.push(Cell::default())));
        let Cell::Vacant { next } =
            std::mem::replace(&mut self.cells[slot.row()], Cell::Taken(order))
        else {
            unreachable!("the list of vacant cells holds no order")
        };
        self.vacant = next;
        self.by_id.insert(&order.id, slot);
        self.index_client_id(&order, slot);
        slot
    }

    /// Forgets an order that is on no list any more.
    pub fn remove(&mut self, slot: Slot) {
        let order = self[slot];
        self.cells[slot.row()] = Cell::Vacant { next: self.vacant.replace(slot) };
        self.by_id.remove(&order.id, slot);
        if let Some(client_id) = order.terms.client_id {
            self.by_client_id.remove(&(order.account, client_id), slot);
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

    /// Takes an order off its level's list, and marks it as its own neighbour there.
    pub fn set_aside(&mut self, ends: &mut Chain, slot: Slot) {
        self.unlink(List::Level, ends, slot);
        self[slot].neighbours[List::Level as usize] = Chain { first: Some(slot), last: None };
    }

    pub fn is_set_aside(&self, slot: Slot) -> bool {
        self[slot].neighbours[List::Level as usize].first == Some(slot)
    }

    pub fn after(&self, list: List, slot: Slot) -> Option<Slot> {
        self[slot].neighbours[list as usize].last
    }

    pub fn walk(&self, list: List, ends: Chain) -> impl Iterator<Item = Slot> {
        std::iter::successors(ends.first, move |slot| self.after(list, *slot))
    }
}

impl Index<Slot> for Orders {
    type Output = Order;

    #[inline]
    fn index(&self, slot: Slot) -> &Order {
        let Cell::Taken(order) = &self.cells[slot.row()] else { unreachable!("the order is gone") };
        order
    }
}

impl IndexMut<Slot> for Orders {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Order {
        let Cell::Taken(order) = &mut self.cells[slot.row()] else {
            unreachable!("the order is gone")
        };
        order
    }
}
