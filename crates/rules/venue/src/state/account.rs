//! Accounts. Each keeps totals of its orders and claims, so that judging it costs the same however
//! many it has.

use std::hash::Hash;
use std::io;
use std::ops::{Index, IndexMut, RangeBounds};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use table::{Listed, Lookup, Table};
use wire::{
    Agent, AssetId, Key, MarketId, OrderChange, OrderRef, Preference, Preferences, Size, Stamp, Usd,
};

use super::breaches::Breaches;
use super::by_market::PerMarket;
use super::collections::{Sorted, Thin};
use super::exposure64::Exposure64;
use super::holding::{Holding, Holdings};
use super::hourly::HourlyCount;
use super::listings::{Listings, MarketState};
use super::lookup::InHalves;
use super::memo::Memo;
use super::open_orders::{OpenOrders, Slot};
use super::order_options::Options;
use super::orders::{Order, Purpose};
use super::positions::Positions;
use super::quotes::Quotes;
use super::stake::{Exposure, NetPosition, Position, Quote, Stake};
use super::volume::Volume;

/// An account's place in the list. Once it is closed, the next new account takes that place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountId(pub u32);

/// The insurance fund, which also collects fees.
pub(crate) const FUND: AccountId = AccountId(0);

/// What valuing it reads comes first, up to `memo`. It is stored in another order, which is listed below.
#[derive(Clone)]
#[repr(C, align(64))]
pub(crate) struct Account {
    pub cash: Usd,
    /// Its share of the fund's running total.
    pub bad_debt: BadDebt,
    positions: Positions,
    pub holdings: Holdings,
    /// Most accounts have made none.
    pub choices: Option<Box<Choices>>,
    pub claims: u32,
    /// As of its last review.
    pub breached: bool,
    pub bankrupt: bool,
    /// Whether it was in breach with something left to seize or close.
    pub waiting: bool,
    memo: Memo,
    /// Void orders are not among them, though they stay in their quote until they are removed.
    pub open_orders: u32,
    /// The transfers of cash that it has sent.
    pub transfers: HourlyCount,
    /// Its margin to free, less the credit of the lapsed claims that it still holds.
    pub lapse_carry: Usd,
    pub key: Key,
    /// Its orders that may add to a position.
    quotes: Quotes,
    /// Its reduce-only orders, by market and purpose.
    exits: Vec<Quote>,
    orders: OpenOrders,
    pub options: Option<Box<Options>>,
    pub agents: Thin<Agent>,
    pub cancel_at: Option<Stamp>,
    pub breaches: Breaches,
    pub volume: Volume,
}

/// The cache lines that valuing an account reads. Only a price in doubt fills the end of its memo.
const VALUED_LINES: usize = 9;

// Every order fetches its account's whole row, which is 15 cache lines.
const _: () = assert!(size_of::<Account>() <= 960);
const _: () = assert!(std::mem::offset_of!(Account, memo) <= 64 * (VALUED_LINES - 1));

/// Encodes an account as these fields.
macro_rules! stored_as {
    ($($field:ident)*) => {
        impl BorshSerialize for Account {
            fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
                $(BorshSerialize::serialize(&self.$field, writer)?;)*
                Ok(())
            }
        }

        impl BorshDeserialize for Account {
            fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
                Ok(Self { $($field: BorshDeserialize::deserialize_reader(reader)?,)* memo: Memo::default() })
            }
        }
    };
}
stored_as!(
    key cash positions quotes exits orders options holdings choices open_orders claims agents cancel_at
    breached bankrupt waiting breaches bad_debt lapse_carry volume transfers
);

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Choices {
    pub preferences: Preferences,
    /// When it had a margin call, until it may have another.
    pub called_at: Option<Stamp>,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BadDebt {
    /// What is owed beyond all that can be seized.
    pub certain: Usd,
    /// What is owed and can be seized only over stale links.
    pub doubtful: Usd,
    /// What more could not be seized if collateral prices in doubt took their worse values.
    pub unpriced: Usd,
}

impl BadDebt {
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
            quotes: Quotes::default(),
            exits: vec![],
            orders: OpenOrders::default(),
            options: None,
            holdings: Holdings::default(),
            choices: None,
            open_orders: 0,
            claims: 0,
            agents: vec![].into(),
            cancel_at: None,
            breached: false,
            bankrupt: false,
            waiting: false,
            breaches: Breaches::default(),
            bad_debt: BadDebt::default(),
            lapse_carry: Usd::ZERO,
            volume: Volume::default(),
            transfers: HourlyCount::default(),
            memo: Default::default(),
        }
    }

    pub fn positions(&self) -> &Positions {
        &self.positions
    }

    #[inline]
    pub fn orders(&self) -> &OpenOrders {
        &self.orders
    }

    /// At least the number of markets in which it has orders.
    #[inline]
    pub fn quote_count(&self) -> usize {
        self.quotes.len() + self.exits.len()
    }

    pub fn quotes(&self) -> impl Iterator<Item = &Quote> {
        self.quotes.iter().chain(&self.exits)
    }

    /// Whether it has any order, open or void.
    #[inline]
    pub fn has_orders(&self) -> bool {
        self.quotes.len() > 0 || self.has_exits()
    }

    #[inline(always)]
    pub fn has_exits(&self) -> bool {
        !self.exits.is_empty()
    }

    fn warm_lists(&self) {
        self.holdings.warm();
        self.positions.warm_sizes();
        self.positions.warm_bases();
        self.quotes.warm();
        self.orders.warm_if_few();
    }

    /// Warms the lists that a batch of orders is likely to read most of, unless they are long.
    #[inline]
    pub fn warm_for_batch(&self) -> bool {
        let is_short = self.orders.warm_if_few();
        if is_short {
            self.quotes.warm();
            self.positions.warm_sizes();
        }
        is_short
    }

    /// Warms the lists that judging it will read.
    #[inline(always)]
    pub fn warm_standing(&self, listings: &Listings) {
        self.warm_lists_for_valuing(listings);
        if !self.memo.is_current(listings) {
            self.quotes.warm();
        }
    }

    /// Warms the lists that valuing its positions and claims will read, but not its quotes.
    #[inline(always)]
    pub fn warm_lists_for_valuing(&self, listings: &Listings) {
        self.holdings.warm();
        if !self.memo.is_current(listings) {
            self.positions.warm_sizes();
        }
        if self.memo.funding(listings).is_none() {
            self.positions.warm_bases();
        }
    }

    /// Warms the part of its row that says whether it has orders.
    #[inline]
    pub fn warm_quote_counts(&self) {
        table::prefetch(&self.quotes);
        table::prefetch(&self.exits);
    }

    #[inline]
    pub fn warm_quote(&self, market: MarketId) {
        self.quotes.warm_in(market);
        self.positions.warm_size(market);
    }

    #[inline(always)]
    pub fn warm_quote_alone(&self, market: MarketId) {
        self.quotes.warm_in(market);
    }

    /// Warms what adding an order in `market` changes, after [`warm_quote`](Self::warm_quote).
    #[inline]
    pub fn warm_addition(&self, market: MarketId) {
        self.orders.warm_addition(self.quotes.get(market).map(|it| it.orders).unwrap_or_default());
    }

    #[inline(always)]
    pub fn warm_position(&self, market: MarketId) {
        self.positions.warm_in(market);
    }

    /// Warms what setting a position changes.
    #[inline(always)]
    pub fn warm_change(&self, to: NetPosition) {
        self.positions.warm_change(to.market, to.size == Size::ZERO);
    }

    /// Whether it has any open order but reduce-only stops and take-profits.
    pub fn has_unprotective_orders(&self) -> bool {
        self.open_orders > self.protective_quotes().map(|it| it.open).sum()
    }

    /// Whether one of its reduce-only stops or take-profits may have fired and come to rest on a book.
    pub fn may_have_resting_stop(&self) -> bool {
        /// It is not worth reading more orders than this to rule that out.
        const READ_MAX: u32 = 16;
        self.protective_quotes().any(|quote| {
            let mut open = self.orders.walk_back(quote.orders).take(quote.open as usize);
            quote.open > READ_MAX || open.any(|it| it.resting_price().is_some())
        })
    }

    fn protective_quotes(&self) -> impl Iterator<Item = &Quote> {
        self.exits.iter().filter(|it| it.purpose.is_protective())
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

    #[inline(always)]
    pub fn net(&self, market: MarketId) -> NetPosition {
        self.positions.net(market)
    }

    /// Its orders in `market` that may add to a position, and so need margin.
    #[inline(always)]
    pub fn quote(&self, market: MarketId) -> Quote {
        self.quote_for(market, Purpose::Trade)
    }

    #[inline(always)]
    pub fn quote_for(&self, market: MarketId, purpose: Purpose) -> Quote {
        match self.find_quote(market, purpose) {
            Some(quote) => *quote,
            None => empty_quote(&self.choices, market, purpose),
        }
    }

    #[inline(always)]
    fn find_quote(&self, market: MarketId, purpose: Purpose) -> Option<&Quote> {
        match purpose {
            Purpose::Trade => self.quotes.get(market),
            _ => find_exit(&self.exits, market, purpose).ok().map(|place| &self.exits[place]),
        }
    }

    #[inline]
    pub fn preferences(&self) -> &Preferences {
        static NONE: Preferences = Preferences::NONE;
        self.choices.as_ref().map_or(&NONE, |it| &it.preferences)
    }

    pub fn prefer(&mut self, preference: Preference, listings: &Listings) {
        if let Preference::InitialMargin { market, rate } = preference {
            self.change_quote(market, Purpose::Trade, listings, |quote, _| {
                *quote = quote.with_chosen_margin(rate);
            });
        }
        self.choices.get_or_insert_default().preferences.set(preference);
        self.choices.take_if(|it| **it == Choices::default());
    }

    #[inline(always)]
    pub fn why_void(&self, order: &Order) -> Option<OrderChange> {
        self.find_quote(order.terms.market, order.purpose())?.why_void(order.arrival)
    }

    /// Whether any of its orders is void, and waits to be removed.
    #[inline(always)]
    pub fn has_void_orders(&self) -> bool {
        self.orders.len() > self.open_orders
    }

    #[inline(always)]
    pub fn stake(&self, market: MarketId) -> Stake {
        Stake { position: self.position(market), quote: self.quote(market) }
    }

    /// The exposure of its position and its orders in one market.
    pub fn exposure_in(&self, market: &MarketState) -> Exposure {
        self.stake(market.terms.id).exposure(market)
    }

    /// The same in 64 bits, if it fits.
    #[inline]
    pub fn exposure64_in(&self, market: &MarketState) -> Option<Exposure64> {
        self.value(&self.position(market.terms.id), market)
    }

    /// The exposure of `position` with its orders in that market.
    #[inline(always)]
    fn value(&self, position: &Position, market: &MarketState) -> Option<Exposure64> {
        let chosen;
        let quote = match self.quotes.get(market.terms.id) {
            Some(quote) => quote,
            None if self.choices.is_none() => &Quote::NONE,
            None => {
                chosen = empty_quote(&self.choices, market.terms.id, Purpose::Trade);
                &chosen
            }
        };
        Exposure64::of_stake(position, quote, market)
    }

    /// Makes its position in `market` what is given, and then [puts](Self::put_order) `orders` there. Returns the
    /// size that it had.
    pub fn change_stake(
        &mut self,
        market: &MarketState,
        position: &Position,
        orders: &[Order],
        listings: &Listings,
    ) -> Size {
        let old = self.positions.set(position);
        if !self.memo.is_current(listings) {
            if self.memo.funding(listings).is_some() {
                self.memo
                    .add_funding(position.accrued_funding(market) - old.accrued_funding(market));
            }
            orders.iter().for_each(|order| self.put_order(order, listings));
            return old.size;
        }
        // Meanwhile it remembers nothing, so the market is valued twice, however much changes.
        let (memo, before) = (std::mem::take(&mut self.memo), self.value(&old, market));
        orders.iter().for_each(|order| self.put_order(order, listings));
        let whole = || Some(*memo.exposure(listings)? - before? + self.value(position, market)?);
        self.memo = Memo::of(whole(), listings);
        old.size
    }

    /// Makes room for about so many orders, if it has none. The first must be added at once.
    #[inline]
    pub fn expect_orders(&mut self, orders: usize) {
        if self.orders.len() == 0 && orders > 2 {
            self.orders.expect(orders);
            self.quotes.expect(orders);
        }
    }

    /// Keeps an order, which is open unless it arrived before its quote was voided.
    #[inline]
    pub fn add_order(&mut self, order: &Order, listings: &Listings) {
        self.add_valued_order(order, None, listings);
    }

    /// The same, where the caller may have worked out the `extra` margin that the order reserves.
    #[inline]
    pub fn add_valued_order(&mut self, order: &Order, extra: Option<Usd>, listings: &Listings) {
        self.open_orders += self.change_valued_quote(
            (order.terms.market, order.purpose()),
            extra,
            listings,
            #[inline(always)]
            |quote, orders| {
                orders.insert(&mut quote.orders, order);
                quote.count(order);
                let is_open = u32::from(quote.why_void(order.arrival).is_none());
                quote.open += is_open;
                is_open
            },
        );
    }

    /// Puts `new`, which has its purpose and is void only if it was, in place of an order. It is gone if nothing is left of it.
    #[inline]
    pub fn change_order(&mut self, slot: Slot, new: &Order, listings: &Listings) {
        if new.terms.size == Size::ZERO {
            return self.remove_order(slot, listings);
        }
        self.change_quote(new.terms.market, new.purpose(), listings, |quote, orders| {
            quote.discount(&orders[slot]);
            quote.count(new);
            orders.replace(&mut quote.orders, slot, new);
        });
    }

    pub fn remove_order(&mut self, slot: Slot, listings: &Listings) {
        let order = &self.orders[slot];
        self.open_orders -= self.change_quote(
            order.terms.market,
            order.purpose(),
            listings,
            #[inline(always)]
            |quote, orders| {
                quote.discount(&orders[slot]);
                let was_open = u32::from(quote.why_void(orders[slot].arrival).is_none());
                quote.open -= was_open;
                orders.remove(&mut quote.orders, slot);
                was_open
            },
        );
        self.orders.trim(|order, slot, neighbours| {
            let (market, purpose) = (order.terms.market, order.purpose());
            let missing = || unreachable!("each order is in a quote");
            change_either(&mut self.quotes, &mut self.exits, (market, purpose), missing, |quote| {
                quote.orders.follow(slot, neighbours)
            });
        });
    }

    /// Makes its order of that id what `order` is, whether or not it has one.
    pub fn put_order(&mut self, order: &Order, listings: &Listings) {
        if let Some(slot) = self.orders.find(OrderRef::Id(order.id)) {
            let old = &self.orders[slot];
            let is_alike = || {
                old.purpose() == order.purpose()
                    && (old.arrival == order.arrival || self.why_void(old) == self.why_void(order))
            };
            if order.terms.size > Size::ZERO && is_alike() {
                return self.change_order(slot, order, listings);
            }
            self.remove_order(slot, listings);
        }
        if order.terms.size > Size::ZERO {
            self.add_order(order, listings);
        }
    }

    /// Changes a quote in its place, and keeps the remembered exposure right.
    #[inline(always)]
    fn change_quote<T>(
        &mut self,
        market: MarketId,
        purpose: Purpose,
        listings: &Listings,
        change: impl FnOnce(&mut Quote, &mut OpenOrders) -> T,
    ) -> T {
        self.change_valued_quote((market, purpose), None, listings, change)
    }

    #[inline(always)]
    fn change_valued_quote<T>(
        &mut self,
        (market, purpose): (MarketId, Purpose),
        extra: Option<Usd>,
        listings: &Listings,
        change: impl FnOnce(&mut Quote, &mut OpenOrders) -> T,
    ) -> T {
        let Self { quotes, exits, orders, choices, positions, memo, .. } = self;
        let mut follows = purpose == Purpose::Trade && memo.is_current(listings);
        if let Some(extra) = extra.filter(|_| follows) {
            memo.add_reserved(extra);
            follows = false;
        }
        let valued = follows.then(|| (positions.net(market).size, &listings[market]));
        change_either(
            quotes,
            exits,
            (market, purpose),
            || empty_quote(choices, market, purpose),
            #[inline(always)]
            |quote| {
                let before = valued.map(|(position, market)| quote.reserved(position, market));
                let result = change(quote, orders);
                if let Some(((position, market), before)) = valued.zip(before) {
                    memo.add_reserved(quote.reserved(position, market) - before);
                }
                result
            },
        )
    }

    /// Voids the open orders of the quotes that `covers` picks, and returns how many there were.
    pub fn void_quotes(
        &mut self,
        covers: impl Fn(&Quote) -> bool,
        change: OrderChange,
        listings: &Listings,
    ) -> u32 {
        let open = self.open_orders;
        let covered = self.quotes().filter(|it| it.open > 0 && covers(it));
        for (market, purpose) in
            SmallVec::<[_; 32]>::from_iter(covered.map(|it| (it.market, it.purpose)))
        {
            self.void_quote(self.quote_for(market, purpose), u64::MAX, change, listings);
        }
        open - self.open_orders
    }

    /// The same for the orders of one quote that arrived `before` a number. Later ones must be reduce-only.
    pub fn void_quote(
        &mut self,
        quote: Quote,
        before: u64,
        change: OrderChange,
        listings: &Listings,
    ) -> u32 {
        let open = self.orders.walk_back(quote.orders).take(quote.open as usize);
        let Some((later, last)) = (0..).zip(open).find(|(_, it)| it.arrival < before) else {
            return 0;
        };
        let (voided, before) = (quote.open - later, last.arrival + 1);
        self.open_orders -= voided;
        self.change_quote(quote.market, quote.purpose, listings, |it, _| {
            it.void(before, later, change)
        });
        voided
    }

    /// The exposure of its positions. `reserved` may be left out.
    #[inline]
    pub fn position_exposure(&self, listings: &Listings) -> Exposure {
        match self.memo.exposure(listings) {
            Some(whole) => whole.wide(),
            None => self.add_up_positions(listings),
        }
    }

    fn add_up_positions(&self, listings: &Listings) -> Exposure {
        self.positions.exposure(listings, self.accrued_funding(listings))
    }

    #[inline]
    pub fn accrued_funding(&self, listings: &Listings) -> Usd {
        let funding = self.memo.funding(listings);
        let funding = funding.unwrap_or_else(|| self.positions.accrued_funding(listings));
        debug_assert_eq!(funding, self.positions.accrued_funding(listings));
        funding
    }

    /// The whole exposure.
    #[inline]
    pub fn exposure(&self, listings: &Listings) -> Exposure {
        self.remembered(listings).map_or_else(|| self.add_up(listings), Exposure64::wide)
    }

    /// The same in 64 bits, if it fits.
    #[inline]
    pub fn exposure64(&self, listings: &Listings) -> Option<Exposure64> {
        self.remembered(listings).copied().or_else(|| Exposure64::of(&self.add_up(listings)))
    }

    /// What its positions and resting orders need together.
    #[inline(always)]
    pub fn required(&self, listings: &Listings) -> Usd {
        match self.remembered(listings) {
            Some(whole) => Usd(whole.required().into()),
            None => self.add_up(listings).required(),
        }
    }

    #[inline(always)]
    fn remembered(&self, listings: &Listings) -> Option<&Exposure64> {
        /// Adding up more than this for each order would slow the tests of large accounts too much.
        const CHECKED_MAX: usize = 8;
        let whole = self.memo.exposure(listings)?;
        debug_assert!(
            self.positions.len() + self.quotes.len() > CHECKED_MAX
                || whole.wide() == self.add_up(listings)
        );
        Some(whole)
    }

    #[inline(always)]
    pub fn remembers_exposure(&self, listings: &Listings) -> bool {
        self.memo.is_current(listings)
    }

    /// Remembers its `whole` exposure, which has been added up since it last changed.
    #[inline]
    pub fn remember(&mut self, whole: Exposure64, listings: &Listings) {
        debug_assert_eq!(whole.wide(), self.add_up(listings));
        self.memo = Memo::of(Some(whole), listings);
    }

    /// Has the exposure remembered until prices move.
    #[inline]
    pub fn remember_exposure(&mut self, listings: &Listings) {
        if !self.memo.is_current(listings) {
            self.memo = Memo::of(Exposure64::of(&self.add_up(listings)), listings);
        }
    }

    fn add_up(&self, listings: &Listings) -> Exposure {
        if self.quotes.len() == 0 && self.choices.is_none() {
            return self.add_up_positions(listings);
        }
        let reserved = |it: &Quote| it.reserved(self.net(it.market).size, &listings[it.market]);
        let chosen = self.preferences().initial_margins.iter().map(|it| self.quote(it.market));
        let unquoted: Usd = chosen.filter(Quote::is_empty).map(|it| reserved(&it)).sum();
        let reserved = unquoted + self.quotes.iter().map(reserved).sum();
        Exposure { reserved, ..self.add_up_positions(listings) }
    }
}

#[inline(always)]
fn empty_quote(choices: &Option<Box<Choices>>, market: MarketId, purpose: Purpose) -> Quote {
    let chosen = choices.as_ref().and_then(|it| it.preferences.initial_margin(market));
    Quote::empty(market, purpose).with_chosen_margin(chosen)
}

/// Runs `change` on the quote of a market and purpose, or on an `empty` one. It is kept if it has orders.
#[inline(always)]
fn change_either<T>(
    quotes: &mut Quotes,
    exits: &mut Vec<Quote>,
    (market, purpose): (MarketId, Purpose),
    empty: impl FnOnce() -> Quote,
    change: impl FnOnce(&mut Quote) -> T,
) -> T {
    if purpose == Purpose::Trade {
        return quotes.change(market, empty, change);
    }
    let place = find_exit(exits, market, purpose).unwrap_or_else(|place| {
        exits.insert(place, empty());
        place
    });
    let result = change(&mut exits[place]);
    if exits[place].is_empty() {
        exits.remove(place);
    }
    result
}

fn find_exit(exits: &[Quote], market: MarketId, purpose: Purpose) -> Result<usize, usize> {
    exits.binary_search_by_key(&(market, purpose), |it| (it.market, it.purpose))
}

/// The open accounts. Only a proven lock opens one, and it is closed when it is empty.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Accounts {
    list: Table<Account>,
    #[borsh(skip)]
    ids: Lookup<Key, AccountId, InHalves>,
    /// The places of closed accounts. Each holds a blank, which has the fund's key.
    #[borsh(skip)]
    vacant: Sorted<AccountId>,
    /// In order of key, which keeps those of one parent together.
    #[borsh(skip)]
    sub_accounts: Sorted<Key, AccountId>,
}

impl Accounts {
    pub fn tables(&mut self) -> [Listed<'_>; 2] {
        self.list
            .copy_for_cuts_with(|it| Account { orders: it.orders.without_indexes(), ..it.clone() });
        [Listed::stored_with_lists(&mut self.list, Account::warm_lists), self.ids.listed()]
    }

    /// For lending to shards, which neither open nor close accounts.
    pub fn rows(&mut self) -> &mut Table<Account> {
        &mut self.list
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        let places = || self.list.iter().map(|account| account.key).zip((0..).map(AccountId));
        let is_vacant = |(key, id): &(Key, AccountId)| *key == Key::FUND && *id != FUND;
        self.vacant = places().filter(is_vacant).map(|(_, id)| (id, ())).collect();
        self.sub_accounts = places().filter(|(key, _)| key.is_sub_account()).collect();
        let open = places().filter(|it| !is_vacant(it)).map(|(_, id)| id);
        self.ids = Lookup::of(open, |id| self[id].key)?;
        Ok(())
    }

    pub fn with_fund() -> Self {
        let mut accounts = Self::default();
        accounts.open(Key::FUND);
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

    /// The open sub-accounts with these `keys`, in order.
    pub fn sub_accounts(
        &self,
        keys: impl RangeBounds<Key>,
    ) -> impl Iterator<Item = (Key, AccountId)> {
        self.sub_accounts.range(keys).map(|(key, id)| (*key, *id))
    }

    fn add_key(&mut self, key: Key, id: AccountId) {
        self.ids.insert(&key, id);
        if key.is_sub_account() {
            self.sub_accounts.insert(key, id);
        }
    }

    fn remove_key(&mut self, key: &Key, id: AccountId) {
        self.ids.remove(key, id);
        if key.is_sub_account() && self.sub_accounts.get(key) == Some(&id) {
            self.sub_accounts.remove(key);
        }
    }

    /// Nearly always what [`find`](Self::find) would give, without reading the account.
    pub fn guess(&self, key: &Key) -> Option<AccountId> {
        self.ids.guess(key)
    }

    /// The same for many keys, which are fetched together.
    pub fn guess_all(&self, keys: &[Key]) -> Vec<AccountId> {
        keys.iter().for_each(|key| self.warm_key(key));
        keys.iter().filter_map(|key| self.guess(key)).collect()
    }

    /// Warms the rest of what finding `key` reads, after [`warm_key`](Self::warm_key).
    #[inline]
    pub fn warm_found(&self, key: &Key) {
        self.guess(key).inspect(|id| table::prefetch(&self[*id].key));
    }

    #[inline]
    pub fn warm_key(&self, key: &Key) {
        self.ids.warm(key);
    }

    #[inline]
    pub fn warm_row(&self, id: AccountId) {
        self.list.warm(id.0);
    }

    /// The same for only the part that valuing the account reads.
    #[inline]
    pub fn warm_for_valuing(&self, id: AccountId) {
        let lines = std::ptr::from_ref(&self[id]).cast::<[u8; 64]>();
        (0..VALUED_LINES).for_each(|line| table::prefetch_line(lines.wrapping_add(line)));
    }

    /// Warms what judging some accounts will read, after [`warm_row`](Self::warm_row).
    pub fn warm_lists(&self, ids: &[AccountId], listings: &Listings) {
        ids.iter().for_each(|id| self[*id].warm_standing(listings));
    }

    /// Both steps.
    pub fn warm(&self, ids: &[AccountId], listings: &Listings) {
        ids.iter().for_each(|id| self.warm_row(*id));
        self.warm_lists(ids, listings);
    }

    pub fn open(&mut self, key: Key) -> AccountId {
        self.find(&key).unwrap_or_else(|| {
            let id = self
                .vacant
                .first()
                .unwrap_or_else(|| AccountId(self.list.push(Account::default())));
            self.vacant.remove(&id);
            self[id] = Account::new(key);
            self.add_key(key, id);
            id
        })
    }

    /// Puts a converted account or blank in its place, and returns what was there. Its key may still
    /// be in another place, until that is replaced too.
    pub fn replace(&mut self, id: AccountId, account: Account) -> Account {
        while self.len() <= id.0 {
            self.list.push(Account::default());
        }
        let (key, old) = (account.key, std::mem::replace(&mut self[id], account));
        if key == old.key && key != Key::FUND {
            return old;
        }
        self.remove_key(&old.key, id);
        if key == Key::FUND && id != FUND {
            self.vacant.add(id);
        } else {
            self.vacant.remove(&id);
            self.add_key(key, id);
        }
        old
    }

    pub fn close(&mut self, id: AccountId) {
        let key = std::mem::take(&mut self[id]).key;
        self.remove_key(&key, id);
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
