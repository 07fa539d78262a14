//! One account's orders, each on the list of its market and purpose.
//!
//! Adding, finding or removing one takes constant time. The first few are in one short list, which is
//! searched. The rest are in pages, with indexes of them all. A clone shares those, so it is quick to make.

use std::hash::{BuildHasher, Hash};
use std::io;
use std::num::NonZeroU32;
use std::ops::Index;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::RandomState;
use table::prefetch;
use triomphe::Arc;
use wire::{OrderId, OrderRef};

use super::orders::Order;
use super::slots::Slots;

/// Searching this many is quicker than keeping an index.
const FIRST_MAX: usize = 8;
/// A write after a clone copies this many, which is 2 KB.
const PAGE: usize = 16;

/// Where an account keeps an order. It holds until the account next loses one.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slot(pub NonZeroU32);

/// It counts from one, which makes an optional slot no larger.
impl Slot {
    fn at(place: usize) -> Self {
        Self(NonZeroU32::MIN.saturating_add(place as u32))
    }

    #[inline]
    fn place(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// The ends of a list, oldest first, or the two neighbours of an order in one.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub first: Option<Slot>,
    pub last: Option<Slot>,
}

impl Chain {
    /// Follows an order of its list, which has these `neighbours`, to another `slot`.
    pub fn follow(&mut self, slot: Slot, neighbours: Chain) {
        self.first = neighbours.first.map_or(Some(slot), |_| self.first);
        self.last = neighbours.last.map_or(Some(slot), |_| self.last);
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Cell {
    Taken {
        order: Order,
        neighbours: Chain,
    },
    /// The first vacant cell's `previous` means nothing, so that filling a cell writes to no other.
    Vacant {
        previous: Option<Slot>,
        next: Option<Slot>,
    },
}

/// It is encoded as a list of its cells, and the first that is vacant.
#[derive(Clone, Default)]
pub struct OpenOrders {
    pub first: Vec<Cell>,
    pub rest: Option<Arc<Pages>>,
    pub vacant: Option<Slot>,
    pub len: u32,
}

#[derive(Clone, Default)]
pub struct Pages {
    pub pages: Vec<Arc<[Cell; PAGE]>>,
    pub by_id: Slots,
    pub by_client_id: Slots,
    pub hasher: RandomState,
}

impl Pages {
    #[inline]
    fn hash(&self, key: impl Hash) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    #[inline]
    fn index_of(&self, name: OrderRef) -> (&Slots, u32) {
        match name {
            OrderRef::Id(id) => (&self.by_id, self.hash(id)),
            OrderRef::ClientId(id) => (&self.by_client_id, self.hash(id)),
        }
    }

    #[inline]
    fn candidates(&self, name: OrderRef) -> impl Iterator<Item = Slot> {
        let (index, hash) = self.index_of(name);
        index.get(hash)
    }

    #[inline]
    fn index(&mut self, order: &Order, slot: Slot) {
        self.reindex(order, |index, hash| index.insert(hash, slot));
    }

    /// Calls `change` with each index that lists `order`, and its hash there.
    #[inline]
    fn reindex(&mut self, order: &Order, change: impl Fn(&mut Slots, u32)) {
        let (id, client_id) = (self.hash(order.id), order.terms.client_id.map(|it| self.hash(it)));
        change(&mut self.by_id, id);
        client_id.into_iter().for_each(|hash| change(&mut self.by_client_id, hash));
    }
}

impl Cell {
    #[inline]
    fn order(&self) -> Option<&Order> {
        if let Cell::Taken { order, .. } = self { Some(order) } else { None }
    }

    #[inline]
    fn is_named(&self, name: OrderRef) -> bool {
        self.order().is_some_and(|order| match name {
            OrderRef::Id(id) => order.id == id,
            OrderRef::ClientId(id) => order.terms.client_id == Some(id),
        })
    }
}

impl OpenOrders {
    /// How many there are, void ones included.
    #[inline]
    pub fn len(&self) -> u32 {
        self.len
    }

    /// A copy that can only be encoded. If it shared the indexes, the next write would have to copy them.
    pub fn without_indexes(&self) -> Self {
        let bare =
            |it: &Arc<Pages>| Arc::new(Pages { pages: it.pages.clone(), ..Pages::default() });
        Self { first: self.first.clone(), rest: self.rest.as_ref().map(bare), ..*self }
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &Order> {
        self.cells().filter_map(Cell::order)
    }

    #[inline]
    pub fn find(&self, name: OrderRef) -> Option<Slot> {
        match &self.rest {
            Some(rest) => rest.candidates(name).find(|slot| self.cell(*slot).is_named(name)),
            None => self.first.iter().position(|cell| cell.is_named(name)).map(Slot::at),
        }
    }

    #[inline]
    pub fn get(&self, id: OrderId) -> Option<&Order> {
        self.find(OrderRef::Id(id)).map(|slot| &self[slot])
    }

    /// Keeps an order on a list, which is in order of arrival.
    pub fn insert(&mut self, ends: &mut Chain, order: Order) {
        let slot = self.fill_vacant(Cell::Taken { order, neighbours: Chain::default() });
        self.enlist(ends, slot, order.arrival);
        self.count(&order, slot);
    }

    #[inline]
    fn fill_vacant(&mut self, cell: Cell) -> Slot {
        let slot = self.vacant.unwrap_or_else(|| self.grow());
        self.vacant = *self.vacant_mut(slot).1;
        *self.cell_mut(slot) = cell;
        slot
    }

    /// Puts `order`, which has the same names, in `slot`.
    #[inline]
    pub fn replace(&mut self, ends: &mut Chain, slot: Slot, order: Order) {
        let (old, &mut Chain { first, last }) = self.taken_mut(slot);
        if std::mem::replace(old, order).arrival != order.arrival {
            self.link(ends, first, last);
            self.enlist(ends, slot, order.arrival);
        }
    }

    pub fn remove(&mut self, ends: &mut Chain, slot: Slot) {
        let next = self.vacant.replace(slot);
        next.inspect(|next| *self.vacant_mut(*next).0 = Some(slot));
        let vacant = Cell::Vacant { previous: None, next };
        let Cell::Taken { order, neighbours } = std::mem::replace(self.cell_mut(slot), vacant)
        else {
            unreachable!("the order is gone")
        };
        self.link(ends, neighbours.first, neighbours.last);
        self.len -= 1;
        if let Some(rest) = &mut self.rest {
            Arc::make_mut(rest).reindex(&order, |index, hash| index.remove(hash, slot));
        }
    }

    /// Gives back one page if most of its room is vacant, so that no removal takes long. `moved` is told of
    /// each order that has another slot now, with its neighbours.
    #[inline]
    pub fn trim(&mut self, moved: impl FnMut(&Order, Slot, Chain)) {
        if self.len == 0 {
            *self = Self::default();
        } else if self.rest.is_some() && 8 * (self.len as usize) < self.room() {
            self.drop_last_page(moved);
        }
    }

    #[cold]
    fn drop_last_page(&mut self, mut moved: impl FnMut(&Order, Slot, Chain)) {
        let page = (self.room() - PAGE..self.room()).map(Slot::at);
        for slot in page.clone() {
            let Cell::Vacant { previous, next } = *self.cell(slot) else { continue };
            next.inspect(|next| *self.vacant_mut(*next).0 = previous);
            match previous.filter(|_| self.vacant != Some(slot)) {
                Some(previous) => *self.vacant_mut(previous).1 = next,
                None => self.vacant = next,
            }
        }
        for old in page {
            let cell @ Cell::Taken { order, neighbours } = *self.cell(old) else { continue };
            let new = self.fill_vacant(cell);
            neighbours.first.inspect(|before| self.taken_mut(*before).1.last = Some(new));
            neighbours.last.inspect(|after| self.taken_mut(*after).1.first = Some(new));
            self.pages_mut().reindex(&order, |index, hash| index.replace(hash, old, new));
            moved(&order, new, neighbours);
        }
        self.pages_mut().pages.pop();
        self.rest.take_if(|rest| rest.pages.is_empty());
    }

    #[cfg(test)]
    fn walk(&self, ends: Chain) -> impl Iterator<Item = &Order> {
        std::iter::successors(ends.first, |slot| self.neighbours(*slot).last).map(|it| &self[it])
    }

    /// Newest first.
    pub fn walk_back(&self, ends: Chain) -> impl Iterator<Item = &Order> {
        std::iter::successors(ends.last, |slot| self.neighbours(*slot).first).map(|it| &self[it])
    }

    /// Warms what a search reads first.
    #[inline]
    pub fn warm(&self) {
        match &self.rest {
            Some(rest) => prefetch::<Pages>(rest),
            None => prefetch(self.first.as_slice()),
        }
    }

    /// Warms where the index has or would have a name, after [`warm`](Self::warm).
    #[inline]
    pub fn warm_index(&self, name: OrderRef) {
        if let Some(rest) = &self.rest {
            let (index, hash) = rest.index_of(name);
            index.warm(hash);
        }
    }

    /// Warms the order of that name, after [`warm_index`](Self::warm_index).
    #[inline]
    pub fn warm_name(&self, name: OrderRef) {
        let slot = self.rest.as_ref().and_then(|rest| rest.candidates(name).next());
        slot.inspect(|slot| self.warm_slot(*slot));
    }

    /// Warms what else removing an order changes.
    #[inline]
    pub fn warm_removal(&self, slot: Slot) {
        if self.rest.is_some() {
            let Chain { first, last } = self.neighbours(slot);
            [first, last].into_iter().flatten().for_each(|slot| self.warm_slot(slot));
            self.warm_index(OrderRef::Id(self[slot].id));
            self[slot].terms.client_id.inspect(|id| self.warm_index(OrderRef::ClientId(*id)));
        }
    }

    /// Warms what adding an order to a list changes.
    #[inline]
    pub fn warm_addition(&self, ends: Chain) {
        if self.rest.is_some() {
            [self.vacant, ends.last].into_iter().flatten().for_each(|slot| self.warm_slot(slot));
        }
    }

    #[inline]
    fn warm_slot(&self, slot: Slot) {
        prefetch(self.cell(slot));
        // Writing to a page first reads its count of owners, which is just before its cells.
        if let (Some(place), Some(rest)) = (slot.place().checked_sub(FIRST_MAX), &self.rest) {
            prefetch(&rest.pages[place / PAGE][0]);
        }
    }

    fn cells(&self) -> impl Iterator<Item = &Cell> {
        let pages = self.rest.iter().flat_map(|rest| &rest.pages);
        self.first.iter().chain(pages.flat_map(|page| page.iter()))
    }

    fn room(&self) -> usize {
        self.first.len() + self.rest.as_ref().map_or(0, |rest| PAGE * rest.pages.len())
    }

    /// Adds vacant cells when there are none, and returns the first.
    fn grow(&mut self) -> Slot {
        let room = self.room();
        if room < FIRST_MAX {
            if room == self.first.capacity() {
                // Reallocating would read the allocator's records of the old list, which are seldom in the cache.
                let old = std::mem::replace(
                    &mut self.first,
                    Vec::with_capacity((4 * room).clamp(2, FIRST_MAX)),
                );
                self.first.extend(old);
            }
            self.first.push(Cell::Vacant { previous: None, next: None });
        } else {
            let page = std::array::from_fn(|place| Cell::Vacant {
                previous: (place > 0).then(|| Slot::at(room + place - 1)),
                next: (place + 1 < PAGE).then(|| Slot::at(room + place + 1)),
            });
            let rest = self.rest.get_or_insert_with(|| {
                let (mut rest, cells) = (Pages::default(), self.first.iter().enumerate());
                let orders =
                    cells.filter_map(|(place, cell)| Some((cell.order()?, Slot::at(place))));
                orders.for_each(|(order, slot)| rest.index(order, slot));
                Arc::new(rest)
            });
            Arc::make_mut(rest).pages.push(Arc::new(page));
        }
        Slot::at(room)
    }

    #[inline]
    fn count(&mut self, order: &Order, slot: Slot) {
        self.len += 1;
        if let Some(rest) = &mut self.rest {
            Arc::make_mut(rest).index(order, slot);
        }
    }

    /// Few orders, if any, have arrived later.
    #[inline]
    fn enlist(&mut self, ends: &mut Chain, slot: Slot, arrival: u64) {
        let (mut before, mut after) = (ends.last, None);
        while let Some(later) = before.filter(|slot| self[*slot].arrival > arrival) {
            (before, after) = (self.neighbours(later).first, before);
        }
        self.link(ends, before, Some(slot));
        self.link(ends, Some(slot), after);
    }

    /// Makes `after` follow `before`. Either may be an end of the list.
    #[inline]
    fn link(&mut self, ends: &mut Chain, before: Option<Slot>, after: Option<Slot>) {
        match before {
            Some(before) => self.taken_mut(before).1.last = after,
            None => ends.first = after,
        }
        match after {
            Some(after) => self.taken_mut(after).1.first = before,
            None => ends.last = before,
        }
    }

    #[inline]
    fn neighbours(&self, slot: Slot) -> Chain {
        let Cell::Taken { neighbours, .. } = self.cell(slot) else { unreachable!("it is gone") };
        *neighbours
    }

    #[inline]
    fn taken_mut(&mut self, slot: Slot) -> (&mut Order, &mut Chain) {
        let Cell::Taken { order, neighbours } = self.cell_mut(slot) else {
            unreachable!("the order is gone")
        };
        (order, neighbours)
    }

    /// The vacant cells before and after one.
    #[inline]
    fn vacant_mut(&mut self, slot: Slot) -> (&mut Option<Slot>, &mut Option<Slot>) {
        let Cell::Vacant { previous, next } = self.cell_mut(slot) else {
            unreachable!("the list of vacant cells holds no order")
        };
        (previous, next)
    }

    #[inline]
    fn cell(&self, slot: Slot) -> &Cell {
        match (slot.place().checked_sub(FIRST_MAX), &self.rest) {
            (Some(place), Some(rest)) => &rest.pages[place / PAGE][place % PAGE],
            _ => &self.first[slot.place()],
        }
    }

    #[inline]
    fn cell_mut(&mut self, slot: Slot) -> &mut Cell {
        match slot.place().checked_sub(FIRST_MAX) {
            Some(at) => &mut Arc::make_mut(&mut self.pages_mut().pages[at / PAGE])[at % PAGE],
            None => &mut self.first[slot.place()],
        }
    }

    #[inline]
    fn pages_mut(&mut self) -> &mut Pages {
        Arc::make_mut(self.rest.as_mut().expect("it has pages"))
    }
}

impl Index<Slot> for OpenOrders {
    type Output = Order;

    #[inline]
    fn index(&self, slot: Slot) -> &Order {
        self.cell(slot).order().expect("the order is kept")
    }
}

impl BorshSerialize for OpenOrders {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.room() as u32).serialize(writer)?;
        self.cells().try_for_each(|cell| cell.serialize(writer))?;
        self.vacant.serialize(writer)
    }
}

impl BorshDeserialize for OpenOrders {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut orders = Self::default();
        for place in 0..u32::deserialize_reader(reader)? as usize {
            let (cell, slot) = (Cell::deserialize_reader(reader)?, Slot::at(place));
            if place == orders.room() {
                orders.grow();
            }
            *orders.cell_mut(slot) = cell;
            cell.order().inspect(|order| orders.count(order, slot));
        }
        Ok(Self { vacant: BorshDeserialize::deserialize_reader(reader)?, ..orders })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};
    use wire::{ClientOrderId, MarketId, NewOrder, OrderKind, Price, Side, Size};

    use super::*;

    fn client_id(arrival: u64) -> ClientOrderId {
        ClientOrderId(u128::from(arrival).to_le_bytes())
    }

    fn order(arrival: u64) -> Order {
        let kind = OrderKind::Limit { price: Price(1) };
        let order = NewOrder::new(MarketId(0), Side::Buy, Size(1), kind);
        let order = NewOrder { client_id: Some(client_id(arrival)), ..order };
        let (id, filled) = (OrderId(arrival), Size::ZERO);
        Order { id, arrival, terms: order, filled, retry_at: None, tags: Default::default() }
    }

    #[test]
    fn they_stay_in_order_of_arrival_through_clones_and_loads() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut orders, mut ends) = (OpenOrders::default(), Chain::default());
        let mut kept = BTreeMap::new();
        for most in [4, 20, 300] {
            let (clone, cloned) = (orders.clone(), borsh::to_vec(&orders).unwrap());
            for _ in 0..2_000 {
                let arrival = random.random_range(0..most);
                let slot = orders.find(OrderRef::Id(OrderId(arrival)));
                assert!(slot == orders.find(OrderRef::ClientId(client_id(arrival))));
                assert_eq!(slot.is_some(), kept.remove(&arrival).is_some());
                match slot {
                    Some(slot) => orders.remove(&mut ends, slot),
                    None => {
                        orders.insert(&mut ends, *kept.entry(arrival).or_insert(order(arrival)))
                    }
                }
            }
            assert_eq!(borsh::to_vec(&clone).unwrap(), cloned);
            orders = borsh::from_slice(&borsh::to_vec(&orders).unwrap()).unwrap();
            assert!(orders.walk(ends).map(|it| &it.arrival).eq(kept.keys()));
            assert!(orders.walk_back(ends).map(|it| &it.arrival).eq(kept.keys().rev()));
            assert_eq!(orders.len() as usize, kept.len());
        }
    }

    #[test]
    fn room_is_given_back_a_page_at_a_time_and_no_order_is_lost() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        let (mut orders, mut ends, mut kept) = (OpenOrders::default(), Chain::default(), vec![]);
        for step in 0..6_000 {
            if kept.is_empty() || random.random_bool([0.9, 0.1][step as usize / 1_000 % 2]) {
                orders.insert(&mut ends, order(step));
                kept.push(step);
                continue;
            }
            let (gone, room) = (kept.remove(random.random_range(0..kept.len())), orders.room());
            orders.remove(&mut ends, orders.find(OrderRef::ClientId(client_id(gone))).unwrap());
            orders.trim(|_, slot, neighbours| ends.follow(slot, neighbours));
            assert!(orders.room() + PAGE >= room && orders.room() <= 8 * kept.len());
            assert!(orders.walk(ends).map(|it| &it.arrival).eq(&kept));
            assert!(orders.walk_back(ends).map(|it| &it.arrival).eq(kept.iter().rev()));
            assert!(kept.iter().all(|id| orders.get(OrderId(*id)).is_some()));
        }
    }
}
