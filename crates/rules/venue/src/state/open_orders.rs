//! One account's orders, each on the list of its market and purpose.
//!
//! Adding, finding or removing one takes constant time. The first few are in one short list, which is
//! searched by a byte of each name. The rest are in pages, with indexes of them all. A clone shares those, so it is quick to make.

use std::hash::{BuildHasher, Hash};
use std::io;
use std::num::NonZeroU32;
use std::ops::Index;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::RandomState;
use table::prefetch;
use triomphe::Arc;
use wire::{OrderId, OrderRef};

use super::name_bytes::{self, NameBytes};
use super::orders::Order;
use super::slots::Slots;

/// Searching this many is quicker than keeping an index.
const FIRST_MAX: usize = name_bytes::CELLS;
/// It has at most this many cells for each order.
const ROOM_EACH: usize = 8;
/// A write after a clone copies this many, which is 2 KB.
const PAGE: usize = 16;

/// Where an account keeps an order. It holds until the account next loses one.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slot(NonZeroU32);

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
pub(crate) struct Chain {
    pub first: Option<Slot>,
    pub last: Option<Slot>,
}

impl Chain {
    /// Follows an order of its list, which has these `neighbours`, to another `slot`.
    pub(super) fn follow(&mut self, slot: Slot, neighbours: Chain) {
        self.first = neighbours.first.map_or(Some(slot), |_| self.first);
        self.last = neighbours.last.map_or(Some(slot), |_| self.last);
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Cell {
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
pub(crate) struct OpenOrders {
    first: Vec<Cell>,
    names: NameBytes,
    rest: Option<Arc<Pages>>,
    vacant: Option<Slot>,
    len: u32,
}

#[derive(Clone, Default)]
struct Pages {
    pages: Vec<Arc<[Cell; PAGE]>>,
    by_id: Slots,
    by_client_id: Slots,
    hasher: RandomState,
}

/// An order's id and client id. As one number, the second is quicker to hash.
type Names = (OrderId, Option<u128>);

#[inline(always)]
fn names_of(order: &Order) -> Names {
    (order.id, order.terms.client_id.map(|it| u128::from_le_bytes(it.0)))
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
            OrderRef::ClientId(id) => (&self.by_client_id, self.hash(u128::from_le_bytes(id.0))),
        }
    }

    #[inline]
    fn candidates(&self, name: OrderRef) -> impl Iterator<Item = Slot> {
        let (index, hash) = self.index_of(name);
        index.get(hash)
    }

    #[inline]
    fn index(&mut self, order: &Order, slot: Slot) {
        self.reindex(names_of(order), |index, hash| index.insert(hash, slot));
    }

    /// Calls `change` with each index that lists an order of these names, and its hash there.
    #[inline]
    fn reindex(&mut self, (id, client_id): Names, change: impl Fn(&mut Slots, u32)) {
        let (id, client_id) = (self.hash(id), client_id.map(|it| self.hash(it)));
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

    /// Whether it has too many for one short list.
    #[inline]
    pub fn has_pages(&self) -> bool {
        self.rest.is_some()
    }

    /// A copy that can only be encoded. If it shared the indexes, the next write would have to copy them.
    pub(super) fn without_indexes(&self) -> Self {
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
            None if self.len == 0 => None,
            None => self.names.places(name).find(|it| self.first[*it].is_named(name)).map(Slot::at),
        }
    }

    #[inline(always)]
    pub fn get(&self, id: OrderId) -> Option<&Order> {
        self.find(OrderRef::Id(id)).map(|slot| &self[slot])
    }

    /// Keeps an order on a list, which is in order of arrival.
    #[inline]
    pub(super) fn insert(&mut self, ends: &mut Chain, order: &Order) {
        let neighbours = self.neighbours_for(ends, order.arrival);
        let slot = self.fill_vacant(order, neighbours);
        self.point_to(ends, slot, neighbours);
        self.count(order, slot);
    }

    /// Makes room for about so many, if it has none.
    pub(super) fn expect(&mut self, orders: usize) {
        self.first.reserve_exact(orders.min(FIRST_MAX));
        prefetch(self.first.spare_capacity_mut());
    }

    #[inline(always)]
    fn fill_vacant(&mut self, order: &Order, neighbours: Chain) -> Slot {
        let slot = self.vacant.unwrap_or_else(|| self.grow());
        let cell = self.cell_mut(slot);
        let Cell::Vacant { next, .. } = *cell else { unreachable!("a vacant cell has no order") };
        *cell = Cell::Taken { order: *order, neighbours };
        self.vacant = next;
        self.names.set(slot.place(), Some(order));
        slot
    }

    /// Puts `order`, which has the same names, in `slot`.
    #[inline]
    pub(super) fn replace(&mut self, ends: &mut Chain, slot: Slot, order: &Order) {
        let (old, &mut Chain { first, last }) = self.taken_mut(slot);
        if std::mem::replace(old, *order).arrival != order.arrival {
            self.link(ends, first, last);
            let neighbours = self.neighbours_for(ends, order.arrival);
            *self.taken_mut(slot).1 = neighbours;
            self.point_to(ends, slot, neighbours);
        }
    }

    pub(super) fn remove(&mut self, ends: &mut Chain, slot: Slot) {
        let next = self.vacant.replace(slot);
        next.inspect(|next| *self.vacant_mut(*next).0 = Some(slot));
        let cell = self.cell_mut(slot);
        let Cell::Taken { ref order, neighbours } = *cell else {
            unreachable!("the order is gone")
        };
        let names = names_of(order);
        *cell = Cell::Vacant { previous: None, next };
        self.names.set(slot.place(), None);
        self.link(ends, neighbours.first, neighbours.last);
        self.len -= 1;
        if let Some(rest) = &mut self.rest {
            Arc::make_mut(rest).reindex(names, |index, hash| index.remove(hash, slot));
        }
    }

    /// Gives back one page if most of its room is vacant, so that no removal takes long. `moved` is told of
    /// each order that has another slot now, with its neighbours.
    #[inline]
    pub(super) fn trim(&mut self, moved: impl FnMut(&Order, Slot, Chain)) {
        if self.len == 0 {
            *self = Self::default();
        } else if ROOM_EACH * (self.len as usize) < self.room() {
            self.drop_last_page(moved);
        }
    }

    #[cold]
    fn drop_last_page(&mut self, mut moved: impl FnMut(&Order, Slot, Chain)) {
        // Without pages, all but the first few cells count as one.
        let kept = if self.rest.is_some() { self.room() - PAGE } else { ROOM_EACH };
        let page = (kept..self.room()).map(Slot::at);
        for slot in page.clone() {
            let Cell::Vacant { previous, next } = *self.cell(slot) else { continue };
            next.inspect(|next| *self.vacant_mut(*next).0 = previous);
            match previous.filter(|_| self.vacant != Some(slot)) {
                Some(previous) => *self.vacant_mut(previous).1 = next,
                None => self.vacant = next,
            }
        }
        for old in page {
            let Cell::Taken { order, neighbours } = *self.cell(old) else { continue };
            let new = self.fill_vacant(&order, neighbours);
            self.names.set(old.place(), None);
            neighbours.first.inspect(|before| self.taken_mut(*before).1.last = Some(new));
            neighbours.last.inspect(|after| self.taken_mut(*after).1.first = Some(new));
            if let Some(rest) = &mut self.rest {
                Arc::make_mut(rest)
                    .reindex(names_of(&order), |it, hash| it.replace(hash, old, new));
            }
            moved(&order, new, neighbours);
        }
        match &mut self.rest {
            Some(rest) => _ = Arc::make_mut(rest).pages.pop(),
            None => self.first = self.first[..kept].to_vec(),
        }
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
        self.rest.as_ref().inspect(|rest| prefetch::<Pages>(rest));
    }

    /// Warms all its orders if it has no pages, and returns whether it did.
    #[inline]
    pub(super) fn warm_if_few(&self) -> bool {
        match &self.rest {
            Some(rest) => prefetch::<Pages>(rest),
            None => prefetch(self.first.as_slice()),
        }
        self.rest.is_none()
    }

    /// Warms where the index has or would have a name, after [`warm`](Self::warm).
    #[inline(always)]
    pub fn warm_index(&self, name: OrderRef) {
        match &self.rest {
            Some(rest) => {
                let (index, hash) = rest.index_of(name);
                index.warm(hash);
            }
            None => self.warm_cells_named(name),
        }
    }

    /// Warms the order of that name, if it is one of the first.
    #[inline]
    pub fn warm_cells_named(&self, name: OrderRef) {
        self.names.places(name).for_each(|place| prefetch(&self.first[place]));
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
        let Chain { first, last } = self.neighbours(slot);
        [first, last].into_iter().flatten().for_each(|slot| self.warm_slot(slot));
        if self.rest.is_some() {
            self.warm_index(OrderRef::Id(self[slot].id));
            self[slot].terms.client_id.inspect(|id| self.warm_index(OrderRef::ClientId(*id)));
        }
    }

    /// Warms what adding an order to a list changes.
    #[inline]
    pub fn warm_addition(&self, ends: Chain) {
        [self.vacant, ends.last].into_iter().flatten().for_each(|slot| self.warm_slot(slot));
    }

    #[inline(always)]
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

    /// The orders of a list between which one with this `arrival` belongs. Few, if any, have arrived later.
    #[inline(always)]
    fn neighbours_for(&self, ends: &Chain, arrival: u64) -> Chain {
        let (mut before, mut after) = (ends.last, None);
        while let Some(later) = before.filter(|slot| self[*slot].arrival > arrival) {
            (before, after) = (self.neighbours(later).first, before);
        }
        Chain { first: before, last: after }
    }

    /// Has its `neighbours` point to the order in `slot`.
    #[inline(always)]
    fn point_to(&mut self, ends: &mut Chain, slot: Slot, neighbours: Chain) {
        *neighbours.first.map_or(&mut ends.first, |it| &mut self.taken_mut(it).1.last) = Some(slot);
        *neighbours.last.map_or(&mut ends.last, |it| &mut self.taken_mut(it).1.first) = Some(slot);
    }

    /// Makes `after` follow `before`. Either may be an end of the list.
    #[inline(always)]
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

    #[inline(always)]
    fn taken_mut(&mut self, slot: Slot) -> (&mut Order, &mut Chain) {
        let Cell::Taken { order, neighbours } = self.cell_mut(slot) else {
            unreachable!("the order is gone")
        };
        (order, neighbours)
    }

    /// The vacant cells before and after one.
    #[inline(always)]
    fn vacant_mut(&mut self, slot: Slot) -> (&mut Option<Slot>, &mut Option<Slot>) {
        let Cell::Vacant { previous, next } = self.cell_mut(slot) else {
            unreachable!("the list of vacant cells holds no order")
        };
        (previous, next)
    }

    #[inline(always)]
    fn cell(&self, slot: Slot) -> &Cell {
        match (slot.place().checked_sub(FIRST_MAX), &self.rest) {
            (Some(place), Some(rest)) => &rest.pages[place / PAGE][place % PAGE],
            _ => &self.first[slot.place()],
        }
    }

    #[inline(always)]
    fn cell_mut(&mut self, slot: Slot) -> &mut Cell {
        match slot.place().checked_sub(FIRST_MAX) {
            Some(at) => &mut Arc::make_mut(&mut self.pages_mut().pages[at / PAGE])[at % PAGE],
            None => &mut self.first[slot.place()],
        }
    }

    #[inline(always)]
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
            orders.names.set(place, cell.order());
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
                    None => orders.insert(&mut ends, kept.entry(arrival).or_insert(order(arrival))),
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
                orders.insert(&mut ends, &order(step));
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
