//! Accounts. Each keeps totals and not lists of its orders and claims, so that judging it costs
//! the same however many it has.

use std::io;
use std::ops::{Index, IndexMut};

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Listed, Lookup, Table};
use wire::{Agent, AssetId, Key, MarketId, Stamp, Usd};

use super::collections::{ByMarket, Sorted};
use super::holding::{Holding, Holdings};
use super::listings::Listings;
use super::positions::Positions;
use super::stake::{Exposure, NetPosition, Position, Quote, Stake};
use super::volume::Volume;

/// An account's place in the list. Once it is closed, the next new account takes that place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct AccountId(pub u32);

/// The insurance fund, which also collects fees.
pub(crate) const FUND: AccountId = AccountId(0);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
pub struct Account {
    pub key: Key,
    pub cash: Usd,
    pub positions: Positions,
    pub quotes: ByMarket<Quote, 1>,
    pub holdings: Holdings,
    /// Void orders are not among them, though they stay in `quotes` until they are removed.
    pub open_orders: u32,
    pub claims: u32,
    pub agents: Vec<Agent>,
    pub cancel_at: Option<Stamp>,
    /// As of its last review.
    pub breached: bool,
    pub bankrupt: bool,
    /// Whether it was in breach with something left to seize or close.
    pub waiting: bool,
    /// Its share of the fund's running total.
    pub bad_debt: BadDebt,
    /// Its margin to free, less the credit of the lapsed claims that it still holds.
    pub lapse_carry: Usd,
    pub volume: Volume,
    /// The exposure, and the epoch of the listings that it holds for. Its funding holds until the
    /// next is charged.
    #[borsh(skip)]
    pub memo: (u64, Exposure),
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BadDebt {
    /// What is owed beyond all that can be seized.
    pub certain: Usd,
    /// What is owed and can be seized only over stale links.
    pub doubtful: Usd,
    /// What more could not be seized if collateral prices in doubt took their worse values.
    pub unpriced: Usd,
}

impl BadDebt {
    pub fn upgraded(old: &venue_v1::loss::fund::BadDebt) -> Self {
        Self { certain: old.certain, doubtful: old.doubtful, unpriced: Usd::ZERO }
    }

    pub fn is_certain(&self) -> bool {
        self.certain > Usd::ZERO
    }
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
            positions: Positions::default(),
            quotes: ByMarket::default(),
            holdings: Holdings::default(),
            open_orders: 0,
            claims: 0,
            agents: vec![],
            cancel_at: None,
            breached: false,
            bankrupt: false,
            waiting: false,
            bad_debt: BadDebt::default(),
            lapse_carry: Usd::ZERO,
            volume: Volume::default(),
            memo: Default::default(),
        }
    }

    fn upgraded(old: &venue_v1::account::Account, listings: &venue_v1::listings::Listings) -> Self {
        let positions = old.positions.items.iter();
        let positions = positions.map(|it| Position::upgraded(it, listings[it.market].terms.lot));
        Self {
            cash: old.cash,
            positions: positions.collect(),
            holdings: Vec::from_iter(old.holdings.iter().map(Holding::upgraded)).into(),
            claims: old.claims,
            agents: old.agents.clone(),
            breached: old.breached,
            bankrupt: old.bankrupt,
            waiting: old.waiting,
            bad_debt: BadDebt::upgraded(&old.bad_debt),
            ..Self::new(old.key)
        }
    }

    pub fn positions(&self) -> &Positions {
        &self.positions
    }

    pub fn quotes(&self) -> &[Quote] {
        &self.quotes
    }

    /// Whether it has positions or orders.
    pub fn is_engaged(&self) -> bool {
        !self.positions.is_empty() || self.open_orders > 0
    }

    /// Whether it neither holds nor owes anything.
    pub fn is_empty(&self) -> bool {
        self.holdings.is_empty() && self.cash == Usd::ZERO && !self.is_engaged()
    }

    pub fn holding(&self, asset: AssetId) -> Option<&Holding> {
        self.holdings.iter().find(|holding| holding.asset == asset)
    }

    pub fn holding_mut(&mut self, asset: AssetId) -> Option<&mut Holding> {
        self.holdings.iter_mut().find(|holding| holding.asset == asset)
    }

    /// Whether it has claims or positions.
    pub fn follows_prices(&self) -> bool {
        self.claims > 0 || !self.positions.is_empty()
    }

    #[inline]
    pub fn position(&self, market: MarketId) -> Position {
        self.positions.get(market)
    }

    #[inline]
    pub fn net(&self, market: MarketId) -> NetPosition {
        self.positions.net(market)
    }

    #[inline]
    pub fn quote(&self, market: MarketId) -> Quote {
        self.quotes.get(market).copied().unwrap_or(Quote::empty(market))
    }

    #[inline]
    pub fn stake(&self, market: MarketId) -> Stake {
        Stake { position: self.position(market), quote: self.quote(market) }
    }

    pub fn set_position(&mut self, position: Position, listings: &Listings) {
        let market = &listings[position.market];
        if self.memo.0 == listings.epoch {
            let before = self.stake(position.market);
            let after = Stake { position, ..before };
            self.memo.1 = self.memo.1 - before.exposure(market) + after.exposure(market);
        } else if self.remembers_funding(listings) {
            let before = self.position(position.market).accrued_funding(market);
            self.memo.1.funding += position.accrued_funding(market) - before;
        }
        self.positions.set(position);
    }

    pub fn set_quote(&mut self, quote: Quote, listings: &Listings) {
        if self.memo.0 == listings.epoch {
            self.memo.1.reserved += self.extra_reserve(&quote, listings);
        }
        _ = self.quotes.set(quote);
    }

    /// How much more margin its orders would reserve with `quote` in place of its own.
    pub fn extra_reserve(&self, quote: &Quote, listings: &Listings) -> Usd {
        let (market, position) = (&listings[quote.market], self.net(quote.market).size);
        let own = self.quotes.get(quote.market);
        quote.reserved(position, market) - own.map_or(Usd::ZERO, |it| it.reserved(position, market))
    }

    /// The exposure of its positions. `reserved` may be left out.
    #[inline]
    pub fn position_exposure(&self, listings: &Listings) -> Exposure {
        if self.memo.0 == listings.epoch {
            return self.memo.1;
        }
        self.add_up_positions(listings)
    }

    fn add_up_positions(&self, listings: &Listings) -> Exposure {
        let funding = match self.remembers_funding(listings) {
            true => self.memo.1.funding,
            false => self.positions.accrued_funding(listings),
        };
        debug_assert_eq!(funding, self.positions.accrued_funding(listings));
        self.positions.exposure(listings, funding)
    }

    #[inline]
    fn remembers_funding(&self, listings: &Listings) -> bool {
        self.memo.0 >= listings.funded_at
    }

    /// The whole exposure, which is then remembered until prices move.
    #[inline]
    pub fn exposure(&mut self, listings: &Listings) -> Exposure {
        if self.memo.0 != listings.epoch {
            self.revalue(listings);
        }
        self.memo.1
    }

    fn revalue(&mut self, listings: &Listings) {
        let reserved = |it: &Quote| it.reserved(self.net(it.market).size, &listings[it.market]);
        let reserved = self.quotes.iter().map(reserved).sum();
        self.memo = (listings.epoch, Exposure { reserved, ..self.add_up_positions(listings) });
    }
}

/// The open accounts. Only a proven lock opens one, and it is closed when it is empty.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Accounts {
    pub list: Table<Account>,
    #[borsh(skip)]
    pub ids: Lookup<Key, AccountId>,
    /// The places of closed accounts. Each holds a blank, which has the fund's key.
    #[borsh(skip)]
    pub vacant: Sorted<AccountId>,
    /// Accounts to close when the block ends, if they are still empty.
    #[borsh(skip)]
    pub emptied: Vec<AccountId>,
}

impl Accounts {
    pub fn tables(&mut self) -> [Listed<'_>; 2] {
        [Listed::stored(&mut self.list), self.ids.listed()]
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        let places = || self.list.iter().map(|account| account.key).zip((0..).map(AccountId));
        let is_vacant = |(key, id): &(Key, AccountId)| *key == Key::FUND && *id != FUND;
        self.vacant = places().filter(is_vacant).map(|(_, id)| (id, ())).collect();
        let open = places().filter(|it| !is_vacant(it)).map(|(_, id)| id);
        self.ids = Lookup::of(open, |id| self[id].key)?;
        Ok(())
    }

    pub fn with_fund() -> Self {
        let mut accounts = Self::default();
        accounts.open(Key::FUND);
        accounts
    }

    pub fn upgraded(venue: &venue_v1::Venue) -> Self {
        let mut accounts = Self::with_fund();
        for old in venue.accounts.list.iter() {
            let id = accounts.open(old.key);
            accounts[id] = Account::upgraded(old, &venue.listings);
        }
        accounts
    }

    /// The keys of the open accounts, the fund's first.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        let traders = self.list.iter().map(|it| it.key).filter(|key| *key != Key::FUND);
        std::iter::once(Key::FUND).chain(traders)
    }

    /// How many places there are, vacant ones included.
    pub fn len(&self) -> u32 {
        self.list.len()
    }

    /// How many accounts are open, apart from the fund's.
    pub fn traders(&self) -> u64 {
        self.ids.len() as u64 - 1
    }

    pub fn find(&self, key: &Key) -> Option<AccountId> {
        self.ids.get(key, |id| self[id].key)
    }

    pub fn open(&mut self, key: Key) -> AccountId {
        self.find(&key).unwrap_or_else(|| {
            let id = self
                .vacant
                .first()
                .unwrap_or_else(|| AccountId(self.list.push(Account::default())));
            self.vacant.remove(&id);
            self[id] = Account::new(key);
            self.ids.insert(&key, id);
            id
        })
    }

    pub fn close(&mut self, id: AccountId) {
        let key = std::mem::take(&mut self[id]).key;
        self.ids.remove(&key, id);
        self.vacant.add(id);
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
