//! The orders that are kept in memory: every open one, and the newest that ended unfilled.
//!
//! Each batch appends its changes to a log, from which a restart rebuilds them. When most of the
//! log is out of date it is rewritten, so it stays in proportion to what is kept.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use rusqlite::{Connection, params};
use wire::{ClientOrderId, Key, OrderId, OrderRef, Span, Stamp};

use super::{OrderReport, OrderStatus};
use crate::Error;
use crate::progress::Progress;
use crate::seal::{seal, unseal};

/// How many unfilled orders are kept for one account. So a flood of them pushes out only its own.
const UNFILLED_PER_ACCOUNT: usize = 1_000;
/// And for all accounts, which takes about 100 MB.
const UNFILLED_MAX: usize = 500_000;
/// How long an order of unknown status is kept after its last change.
const UNKNOWN_KEPT: Span = Span::hours(7 * 24);
/// The log may be this many times as long as what it holds, plus [`LOG_SLACK`].
const LOG_GROWTH: usize = 3;
const LOG_SLACK: usize = 20_000;
/// How many orders go in one row of a rewritten log.
const ORDERS_PER_ROW: usize = 4_096;

#[derive(Default)]
pub(crate) struct Recent {
    traders: HashMap<Key, Trader>,
    /// Whose each unfilled order is, by when it ended.
    unfilled: BTreeMap<Stamp, Key>,
    open: usize,
    /// When the last order ended.
    pub last_end: Stamp,
    /// How many rows the log has, and how many orders are in them.
    rows: u64,
    logged: usize,
}

/// Orders are boxed because most traders have few, and these collections allocate room for several.
#[derive(Default)]
struct Trader {
    /// Each has its [`tag`], so that a search by client id need not open every box.
    open: HashMap<OrderId, (u32, Box<OrderReport>)>,
    /// Oldest first.
    unfilled: VecDeque<Box<OrderReport>>,
}

/// One row of the log. The orders that ended are in the order that they did.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Changes {
    pub orders: Vec<(Key, OrderReport)>,
    pub last_end: Stamp,
}

fn tag(id: ClientOrderId) -> u32 {
    crc32fast::hash(&id.0)
}

impl Changes {
    fn insert(&self, batch: &Connection, row: u64) -> Result<(), Error> {
        let mut insert = batch.prepare_cached("INSERT INTO order_log VALUES (?, ?)")?;
        insert.execute(params![row, seal(&row, self)])?;
        Ok(())
    }
}

impl Recent {
    pub fn recover(database: &Connection) -> Result<Self, Error> {
        let (mut recent, mut select) =
            (Self::default(), database.prepare("SELECT sealed_orders FROM order_log ORDER BY id")?);
        for sealed in select.query_map([], |row| row.get::<_, Vec<u8>>(0))? {
            recent.apply(unseal("the log of orders", &recent.rows, &sealed?)?);
        }
        Ok(recent)
    }

    pub fn open(&self, account: Key, id: OrderId) -> Option<OrderReport> {
        self.traders.get(&account)?.open.get(&id).map(|(_, order)| **order)
    }

    pub fn unfilled(&self, account: Key) -> impl Iterator<Item = OrderReport> {
        self.traders.get(&account).into_iter().flat_map(|it| &it.unfilled).map(|order| **order)
    }

    /// The newest order of that name.
    pub fn find(&self, account: Key, name: OrderRef) -> Option<OrderReport> {
        let Trader { open, unfilled } = self.traders.get(&account)?;
        let own = match name {
            OrderRef::Id(id) => {
                let ended = || unfilled.iter().find(|order| order.id == id).map(|order| **order);
                return self.open(account, id).or_else(ended);
            }
            OrderRef::ClientId(own) => tag(own),
        };
        let likely = open.values().filter(|(tag, _)| *tag == own).map(|(_, order)| order);
        let named = likely.chain(unfilled).filter(|order| order.terms().is_named(name));
        named.max_by_key(|order| order.id).map(|order| **order)
    }

    /// Adds `changes` to the log. [`apply`](Self::apply) them once that has committed.
    pub fn log(&self, batch: &Connection, changes: &Changes) -> Result<(), Error> {
        changes.insert(batch, self.rows)
    }

    pub fn apply(&mut self, Changes { orders, last_end }: Changes) {
        (self.rows, self.logged) = (self.rows + 1, self.logged + orders.len());
        self.last_end = last_end;
        for (account, order) in orders {
            let trader = self.traders.entry(account).or_default();
            if order.status == OrderStatus::Open {
                let kept = (order.order.client_id.map_or(0, tag), order.into());
                self.open += usize::from(trader.open.insert(order.id, kept).is_none());
                continue;
            }
            self.open -= usize::from(trader.open.remove(&order.id).is_some());
            if !order.has_traded() {
                trader.unfilled.push_back(order.into());
                self.unfilled.insert(order.updated, account);
            }
            self.trim(account, UNFILLED_PER_ACCOUNT);
            if self.unfilled.len() > UNFILLED_MAX
                && let Some((_, &oldest)) = self.unfilled.first_key_value()
            {
                self.trim(oldest, self.traders[&oldest].unfilled.len() - 1);
            }
        }
    }

    /// Leaves an account its newest `count` unfilled orders, and forgets it if it then has nothing.
    fn trim(&mut self, account: Key, count: usize) {
        let Entry::Occupied(mut entry) = self.traders.entry(account) else { return };
        let Trader { open, unfilled } = entry.get_mut();
        for order in unfilled.drain(..unfilled.len().saturating_sub(count)) {
            self.unfilled.remove(&order.updated);
        }
        if open.is_empty() && unfilled.is_empty() {
            entry.remove();
        } else if open.capacity() + unfilled.capacity() > 4 * (open.len() + unfilled.len()).max(4) {
            open.shrink_to_fit();
            unfilled.shrink_to_fit();
        }
    }

    pub fn is_log_stale(&self) -> bool {
        self.logged > LOG_GROWTH * (self.open + self.unfilled.len()) + LOG_SLACK
    }

    /// Replaces the log with the orders that are `kept`. Returns its new length, for
    /// [`rewritten`](Self::rewritten).
    pub fn rewrite_log(
        &self,
        batch: &Connection,
        kept: impl Fn(&OrderReport) -> bool,
    ) -> Result<u64, Error> {
        let mut orders: Vec<_> = (self.traders.iter())
            .flat_map(|(account, it)| {
                it.open
                    .values()
                    .map(|(_, order)| order)
                    .chain(&it.unfilled)
                    .map(move |it| (account, it))
            })
            .filter(|(_, order)| kept(order))
            .collect();
        orders.sort_by_cached_key(|(_, order)| order.updated);
        batch.execute("DELETE FROM order_log", [])?;
        let mut rows = 0;
        // An empty row comes last, so that `last_end` is kept even if no order is.
        for chunk in orders.chunks(ORDERS_PER_ROW).chain([&[][..]]) {
            let orders = chunk.iter().map(|(account, order)| (**account, ***order)).collect();
            Changes { orders, last_end: self.last_end }.insert(batch, rows)?;
            rows += 1;
        }
        Ok(rows)
    }

    /// Takes in a committed [`rewrite_log`](Self::rewrite_log).
    pub fn rewritten(&mut self, rows: u64, kept: impl Fn(&OrderReport) -> bool) {
        self.traders.retain(|_, Trader { open, unfilled }| {
            open.retain(|_, (_, order)| kept(order));
            unfilled.retain(|order| kept(order) || self.unfilled.remove(&order.updated).is_none());
            !(open.is_empty() && unfilled.is_empty())
        });
        self.open = self.traders.values().map(|trader| trader.open.len()).sum();
        (self.rows, self.logged) = (rows, self.open + self.unfilled.len());
    }
}

/// Whether an order is still worth keeping, for a history that stands at `venue`.
pub(crate) fn is_kept(order: &OrderReport, venue: &Progress) -> bool {
    match order.given(venue.orders_missed).status {
        OrderStatus::Open => true,
        OrderStatus::Unknown => venue.stamp.since(order.updated) < UNKNOWN_KEPT,
        OrderStatus::Filled | OrderStatus::Cancelled => order.block <= venue.through,
    }
}
