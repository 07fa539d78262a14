//! Accounts. Each keeps totals and not lists of its orders and claims, so that judging it costs
//! the same however many it has.

use std::io;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Agent, Key, MarketId, Stamp, Usd};

use crate::collateral::holding::Holding;
use crate::collections::{ByMarket, Pages};
use crate::listings::Listings;
use crate::lookup::Lookup;
use crate::loss::fund::BadDebt;
use crate::stake::{Exposure, Position, Quote, Stake};
use crate::trading::timers::Voided;

/// An account's place in the order of first locks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct AccountId(pub u32);

/// The insurance fund, which also collects fees.
pub(crate) const FUND: AccountId = AccountId(0);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub key: Key,
    pub cash: Usd,
    pub positions: ByMarket<Position>,
    pub quotes: ByMarket<Quote>,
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
    pub memo: (u64, Exposure),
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
            positions: ByMarket::default(),
            quotes: ByMarket::default(),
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

    #[inline]
    pub fn position(&self, market: MarketId) -> Position {
        self.positions.get(market).copied().unwrap_or(Position { market, ..Position::default() })
    }

    #[inline]
    pub fn quote(&self, market: MarketId) -> Quote {
        self.quotes.get(market).copied().unwrap_or(Quote::empty(market))
    }

    pub fn stake(&self, market: MarketId) -> Stake {
        Stake { position: self.position(market), quote: self.quote(market) }
    }

    pub fn set_position(&mut self, position: Position, listings: &Listings) {
        if self.memo.0 == listings.epoch {
            let (market, before) = (&listings[position.market], self.stake(position.market));
            let after = Stake { position, ..before };
            self.memo.1 = self.memo.1 - before.exposure(market) + after.exposure(market);
        }
        self.positions.set(position);
    }

    pub fn set_quote(&mut self, quote: Quote, listings: &Listings) {
        if self.memo.0 == listings.epoch {
            self.memo.1.reserved += self.extra_reserve(&quote, listings);
        }
        self.quotes.set(quote);
    }

    /// How much more margin its orders would reserve with `quote` in place of its own.
    pub fn extra_reserve(&self, quote: &Quote, listings: &Listings) -> Usd {
        let (market, position) = (&listings[quote.market], self.position(quote.market).size);
        let own = self.quotes.get(quote.market);
        quote.reserved(position, market) - own.map_or(Usd::ZERO, |it| it.reserved(position, market))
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

/// Every account there has ever been. Only a proven lock opens one.
#[derive(Clone, BorshSerialize)]
pub struct Accounts {
    /// One to a page, because a copy of an account is a copy of its lists too.
    pub list: Pages<Account, 1>,
    #[borsh(skip)]
    pub ids: Lookup<Key, AccountId>,
}

impl BorshDeserialize for Accounts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (list, mut ids) = (Pages::<Account, _>::deserialize_reader(reader)?, Lookup::default());
        (0..list.len()).try_for_each(|id| ids.restore(list[id].key, AccountId(id)))?;
        Ok(Self { list, ids })
    }
}

impl Accounts {
    pub fn with_fund() -> Self {
        let mut accounts = Self { list: Pages::default(), ids: Lookup::default() };
        accounts.open(Key::FUND);
        accounts
    }

    pub(crate) fn len(&self) -> u32 {
        self.list.len()
    }

    pub fn find(&self, key: &Key) -> Option<AccountId> {
        self.ids.get(key)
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
