//! Accounts. Each keeps totals and not lists of its orders and claims, so that judging it costs
//! the same however many it has.

use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Agent, Key, MarketId, Size, Stamp, Usd};

use crate::collateral::holding::Holding;
use crate::collections::{Lookup, Pages};
use crate::listings::Listings;
use crate::loss::fund::BadDebt;
use crate::stake::{Exposure, Position, Quote, Stake};
use crate::trading::timers::Voided;

/// An account's place in the order of first locks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountId(pub u32);

/// The insurance fund, which also collects fees.
pub(crate) const FUND: AccountId = AccountId(0);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Account {
    pub key: Key,
    pub cash: Usd,
    /// In order of market, as are `quotes`. Change them with [`Account::set_stake`].
    positions: Vec<Position>,
    quotes: Vec<Quote>,
    pub holdings: Vec<Holding>,
    pub open_orders: u32,
    pub claims: u32,
    pub agents: Vec<Agent>,
    pub cancel_at: Option<Stamp>,
    pub voided: Option<Voided>,
    /// As of its last review.
    pub breached: bool,
    pub bankrupt: bool,
    /// Whether it was in breach with something left to seize or close.
    pub waiting: bool,
    /// Its share of the fund's running total.
    pub bad_debt: BadDebt,
    /// The exposure, and the epoch of the listings that it holds for.
    #[borsh(skip)]
    memo: (u64, Exposure),
}

impl Default for Account {
    fn default() -> Self {
        Self::new(Key::FUND)
    }
}

impl Account {
    fn new(key: Key) -> Self {
        Self {
            key,
            cash: Usd::ZERO,
            positions: vec![],
            quotes: vec![],
            holdings: vec![],
            open_orders: 0,
            claims: 0,
            agents: vec![],
            cancel_at: None,
            voided: None,
            breached: false,
            bankrupt: false,
            waiting: false,
            bad_debt: BadDebt::default(),
            memo: Default::default(),
        }
    }

    pub fn positions(&self) -> &[Position] {
        &self.positions
    }

    pub fn quotes(&self) -> &[Quote] {
        &self.quotes
    }

    /// Whether it has positions or orders.
    pub fn is_engaged(&self) -> bool {
        !self.positions.is_empty() || self.open_orders > 0
    }

    /// Whether it has claims or positions.
    pub fn follows_prices(&self) -> bool {
        self.claims > 0 || !self.positions.is_empty()
    }

    pub fn position(&self, market: MarketId) -> Position {
        let found = self.positions.binary_search_by_key(&market, |it| it.market);
        found.map_or(Position { market, ..Position::default() }, |index| self.positions[index])
    }

    pub fn quote(&self, market: MarketId) -> Quote {
        let found = self.quotes.binary_search_by_key(&market, |it| it.market);
        found.map_or(Quote::empty(market), |index| self.quotes[index])
    }

    pub fn stake(&self, market: MarketId) -> Stake {
        Stake { position: self.position(market), quote: self.quote(market) }
    }

    /// Replaces the stake that is `before` with `after`.
    pub fn set_stake(&mut self, before: &Stake, after: &Stake, listings: &Listings) {
        let (Stake { position, quote }, market) = (*after, after.position.market);
        if self.memo.0 == listings.epoch {
            let market = &listings[market];
            self.memo.1 = self.memo.1 - before.exposure(market) + after.exposure(market);
        }
        let found = self.positions.binary_search_by_key(&market, |it| it.market);
        store(&mut self.positions, found, (position.size != Size::ZERO).then_some(position));
        let found = self.quotes.binary_search_by_key(&market, |it| it.market);
        store(&mut self.quotes, found, (!quote.orders.is_empty()).then_some(quote));
    }

    /// The exposure of its positions. `reserved` may be left out.
    pub fn position_exposure(&self, listings: &Listings) -> Exposure {
        if self.memo.0 == listings.epoch {
            return self.memo.1;
        }
        let parts = self.positions.iter().map(|it| it.exposure(&listings[it.market]));
        parts.fold(Exposure::default(), |total, part| total + part)
    }

    /// The whole exposure, which is then remembered until prices move.
    pub fn exposure(&mut self, listings: &Listings) -> Exposure {
        if self.memo.0 != listings.epoch {
            let reserved =
                |it: &Quote| it.reserved(self.position(it.market).size, &listings[it.market]);
            let reserved = self.quotes.iter().map(reserved).sum();
            self.memo = (listings.epoch, Exposure { reserved, ..self.position_exposure(listings) });
        }
        self.memo.1
    }
}

/// Sets or removes the item that a binary search `found` or missed.
fn store<T>(list: &mut Vec<T>, found: Result<usize, usize>, item: Option<T>) {
    match (found, item) {
        (Ok(index), Some(item)) => list[index] = item,
        (Ok(index), None) => drop(list.remove(index)),
        (Err(index), Some(item)) => {
            // Doubling would waste a third of the venue's memory.
            if list.len() == list.capacity() {
                list.reserve_exact(1 + list.len() / 4);
            }
            list.insert(index, item);
        }
        (Err(_), None) => {}
    }
}

/// Every account there has ever been. Only a proven lock opens one.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[borsh(init = index_keys)]
pub(crate) struct Accounts {
    list: Pages<Account, 4>,
    #[borsh(skip)]
    ids: Lookup<Key, AccountId>,
}

impl Accounts {
    pub fn with_fund() -> Self {
        let mut accounts = Self { list: Pages::default(), ids: Lookup::default() };
        accounts.open(Key::FUND);
        accounts
    }

    fn index_keys(&mut self) {
        self.ids = self.list.iter().map(|account| account.key).zip((0..).map(AccountId)).collect();
    }

    pub fn len(&self) -> u32 {
        self.list.len()
    }

    pub fn find(&self, key: &Key) -> Option<AccountId> {
        self.ids.get(key).copied()
    }

    pub fn open(&mut self, key: Key) -> AccountId {
        self.find(&key).unwrap_or_else(|| {
            let id = AccountId(self.list.push(Account::new(key)));
            self.ids.insert(key, id);
            id
        })
    }
}

impl Index<AccountId> for Accounts {
    type Output = Account;

    #[inline]
    fn index(&self, id: AccountId) -> &Account {
        &self.list[id.0]
    }
}

impl IndexMut<AccountId> for Accounts {
    #[inline]
    fn index_mut(&mut self, id: AccountId) -> &mut Account {
        &mut self.list[id.0]
    }
}
