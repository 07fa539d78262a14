//! The orders that are kept in memory: every open one, and the newest that ended unfilled.
//!
//! They lie in one array of slots, since the time to follow an order is mostly waits for memory.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use wire::{ClientOrderId, Key, OrderId, OrderRef, Stamp};

use super::{OrderReport, OrderStatus};

/// How many unfilled orders are kept for one account. So a flood of them pushes out only its own.
const UNFILLED_PER_ACCOUNT: usize = 1_000;
/// And for all accounts, which takes about 100 MB.
const UNFILLED_MAX: usize = 500_000;

type Slot = usize;

#[derive(Default)]
pub(crate) struct Recent {
    slots: Vec<Option<Kept>>,
    free: Vec<Slot>,
    open: HashMap<OrderId, Slot>,
    /// The open orders that have a client id, by the hash of their [`Kept::name`].
    named: HashTable<(u64, Slot)>,
    hasher: RandomState,
    /// The open orders that have traded.
    traded: BTreeSet<(Key, OrderId)>,
    /// The unfilled orders, by when they ended.
    unfilled: BTreeMap<Stamp, Slot>,
    /// The same for each account, oldest first.
    unfilled_of: HashMap<Key, VecDeque<Slot>>,
    /// When the last order ended.
    pub last_end: Stamp,
}

#[derive(Clone, Copy)]
pub(crate) struct Kept {
    pub account: Key,
    pub order: OrderReport,
    /// The newest row of the log that has it.
    pub row: u64,
}

impl Kept {
    pub fn name(&self) -> Option<(Key, ClientOrderId)> {
        Some((self.account, self.order.order.client_id?))
    }
}

impl Recent {
    pub fn count(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    pub fn slots(&self) -> &[Option<Kept>] {
        &self.slots
    }

    pub fn open(&self, account: Key, id: OrderId) -> Option<OrderReport> {
        let kept = self.at(*self.open.get(&id)?);
        (kept.account == account).then_some(kept.order)
    }

    /// An account's open orders that have traded.
    pub fn traded(&self, account: Key) -> impl Iterator<Item = OrderReport> {
        let own = self.traded.range((account, OrderId(0))..=(account, OrderId(u64::MAX)));
        own.filter_map(move |(_, id)| self.open(account, *id))
    }

    pub fn unfilled(&self, account: Key) -> impl Iterator<Item = OrderReport> {
        self.unfilled_of.get(&account).into_iter().flatten().map(|slot| self.at(*slot).order)
    }

    /// The newest order of that name.
    pub fn find(&self, account: Key, name: OrderRef) -> Option<OrderReport> {
        let open = match name {
            OrderRef::Id(id) => self.open(account, id),
            OrderRef::ClientId(id) => {
                let likely = self.named.iter_hash(self.hasher.hash_one((account, id)));
                let named =
                    likely.map(|it| self.at(it.1)).filter(|it| it.name() == Some((account, id)));
                // An order that ended unseen may share its client id with a newer one.
                named.map(|it| it.order).max_by_key(|order| order.id)
            }
        };
        let ended = self.unfilled(account).filter(|order| order.terms().is_named(name));
        ended.chain(open).max_by_key(|order| order.id)
    }

    /// Takes in an order as it now stands. It may have been taken in before.
    pub fn apply(&mut self, kept: Kept) {
        let is_open = kept.order.status == OrderStatus::Open;
        if let Some(&slot) = self.open.get(&kept.order.id) {
            let before = self.at(slot);
            if is_open
                && before.name() == kept.name()
                && before.order.has_traded() == kept.order.has_traded()
            {
                self.slots[slot] = Some(kept);
                return;
            }
            self.forget_open(slot);
        }
        if is_open {
            self.add_open(kept);
        } else if !kept.order.has_traded() {
            self.add_unfilled(kept);
        }
    }

    /// Notes that `row` of the log has the order in `slot` too.
    pub fn copied(&mut self, slot: Slot, row: u64) {
        self.slots[slot].as_mut().expect("only an order is copied").row = row;
    }

    pub fn forget_open(&mut self, slot: Slot) {
        let kept = self.vacate(slot);
        self.open.remove(&kept.order.id);
        if kept.order.has_traded() {
            self.traded.remove(&(kept.account, kept.order.id));
        }
        if let Some(name) = kept.name()
            && let Ok(entry) = self.named.find_entry(self.hasher.hash_one(name), |it| it.1 == slot)
        {
            entry.remove();
        }
    }

    fn add_open(&mut self, kept: Kept) {
        let slot = self.occupy(kept);
        self.open.insert(kept.order.id, slot);
        self.traded.extend(kept.order.has_traded().then_some((kept.account, kept.order.id)));
        if let Some(hash) = kept.name().map(|name| self.hasher.hash_one(name)) {
            self.named.insert_unique(hash, (hash, slot), |it| it.0);
        }
    }

    fn add_unfilled(&mut self, kept: Kept) {
        let ended = kept.order.updated;
        let is_newest = self.unfilled.last_key_value().is_none_or(|(last, _)| *last < ended);
        if !is_newest && let Some(&slot) = self.unfilled.get(&ended) {
            return self.copied(slot, kept.row);
        }
        let slot = self.occupy(kept);
        self.unfilled.insert(ended, slot);
        let own = self.unfilled_of.entry(kept.account).or_default();
        let is_earlier = |it: &Slot| self.slots[*it].is_some_and(|it| it.order.updated < ended);
        own.insert(if is_newest { own.len() } else { own.partition_point(is_earlier) }, slot);
        if own.len() > UNFILLED_PER_ACCOUNT {
            self.forget_oldest_of(kept.account);
        } else if self.unfilled.len() > UNFILLED_MAX
            && let Some((_, &oldest)) = self.unfilled.first_key_value()
        {
            self.forget_oldest_of(self.at(oldest).account);
        }
    }

    fn forget_oldest_of(&mut self, account: Key) {
        let Entry::Occupied(mut entry) = self.unfilled_of.entry(account) else { return };
        let own = entry.get_mut();
        let oldest = own.pop_front().expect("an account is forgotten with its last order");
        if own.is_empty() {
            entry.remove();
        } else if own.capacity() > 4 * own.len().max(4) {
            own.shrink_to_fit();
        }
        let ended = self.vacate(oldest).order.updated;
        self.unfilled.remove(&ended);
    }

    fn at(&self, slot: Slot) -> &Kept {
        self.slots[slot].as_ref().expect("only full slots are indexed")
    }

    fn occupy(&mut self, kept: Kept) -> Slot {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(kept);
        slot
    }

    fn vacate(&mut self, slot: Slot) -> Kept {
        self.free.push(slot);
        self.slots[slot].take().expect("only full slots are indexed")
    }
}
