//! What one account has in one market, and what that needs in margin.

use std::cmp::Ordering;
use std::hint::select_unpredictable;
use std::ops::{Add, Sub};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{FinePrice, MarketId, OrderChange, Price, Rate, Side, Size, Usd};

use super::by_market::PerMarket;
use super::listings::MarketState;
use super::open_orders::Chain;
use super::orders::{Order, Purpose};
use crate::math::{
    FINE_UNIT, NARROW_BITS, RATE_BITS, fine_value_floor, is_narrow, magnitude, mul_div_ceil,
    mul_remainder, narrow_ceil, narrow_floor, narrow_rounded, share_ceil, value_ceil, value_floor,
};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub market: MarketId,
    /// Its place among the market's holders.
    pub rank: u32,
    pub size: Size,
    /// Negative for a short.
    pub cost: Usd,
    /// The market's funding index when funding was last moved to cash.
    pub funded_to: FinePrice,
}

/// A position's size, which is quicker to read than the rest of it.
#[derive(Clone, Copy)]
pub(crate) struct NetPosition {
    pub market: MarketId,
    pub size: Size,
}

/// An account's open orders of one purpose in one market.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Quote {
    pub market: MarketId,
    /// Oldest first, so void ones come before the `open` ones.
    pub orders: Chain,
    pub open: u32,
    /// Orders that arrived before this are void, for that reason.
    void_before: u64,
    void_change: Option<OrderChange>,
    /// The bids and the asks that reserve margin: those on the book that are not reduce-only.
    sizes: [Size; 2],
    notionals: [Usd; 2],
    pub purpose: Purpose,
    /// The initial margin that its owner has chosen for this market, in millionths, or zero.
    chosen_margin: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Stake {
    pub position: Position,
    pub quote: Quote,
}

/// Sums over one stake or over a whole account, at the current marks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Exposure {
    pub unrealised: Usd,
    /// Accrued to the account, and not yet in its cash.
    pub funding: Usd,
    pub notional: Usd,
    pub maintenance: Usd,
    /// The initial margin of positions alone.
    pub initial: Usd,
    /// What resting orders and a chosen initial margin need on top of that.
    pub reserved: Usd,
    /// The part of `notional` whose mark is in doubt.
    pub unpriced: Usd,
    /// How far `unrealised` would fall if those marks took their worse values.
    pub at_risk: Usd,
}

impl PerMarket for Quote {
    fn market(&self) -> MarketId {
        self.market
    }

    fn is_empty(&self) -> bool {
        self.orders.first.is_none()
    }
}

impl Position {
    #[inline]
    pub fn net(&self) -> NetPosition {
        NetPosition { market: self.market, size: self.size }
    }

    #[inline]
    pub fn accrued_funding(&self, market: &MarketState) -> Usd {
        if self.funded_to == market.funding.index {
            return Usd::ZERO;
        }
        fine_value_floor(self.size, self.funding_per_contract(market))
    }

    /// What one long contract has been paid since funding was last moved to cash.
    #[inline]
    fn funding_per_contract(&self, market: &MarketState) -> FinePrice {
        FinePrice(self.funded_to.0 - market.funding.index.0)
    }

    /// What rounding keeps of its accrued funding, over [`FINE_UNIT`], if any has accrued.
    #[inline]
    pub fn funding_dust(&self, market: &MarketState) -> Option<i128> {
        let each = self.funding_per_contract(market);
        (each != FinePrice(0) && self.size != Size::ZERO)
            .then(|| mul_remainder(self.size.wide(), each.0, FINE_UNIT))
    }

    /// Returns the accrued funding, which the caller moves to cash.
    #[inline(always)]
    pub fn take_funding(&mut self, market: &MarketState) -> Usd {
        let accrued = self.accrued_funding(market);
        self.funded_to = market.funding.index;
        accrued
    }

    /// Adds `size` at a cost of `notional`, both signed, and returns the result that it realises.
    #[inline(always)]
    pub fn trade(&mut self, size: Size, notional: Usd) -> Usd {
        let (held, traded) = (magnitude(self.size).wide(), magnitude(size).wide());
        let mut realised = Usd::ZERO;
        if self.size.0.signum() == -size.0.signum() {
            realised = -match held.cmp(&traded) {
                Ordering::Less => Usd(mul_div_ceil(notional.0, held, traded)) + self.cost,
                Ordering::Equal => notional + self.cost,
                Ordering::Greater => notional + Usd(mul_div_ceil(self.cost.0, traded, held)),
            };
        }
        self.size += size;
        self.cost += notional + realised;
        realised
    }

    #[inline(always)]
    pub fn exposure(&self, market: &MarketState) -> Exposure {
        let funding = self.accrued_funding(market);
        let mut exposure = Exposure { unrealised: -self.cost, funding, ..Exposure::default() };
        self.net().add_to(&mut exposure, market);
        exposure
    }
}

impl NetPosition {
    /// The side that would close it.
    pub fn closing_side(&self) -> Side {
        if self.size > Size::ZERO { Side::Sell } else { Side::Buy }
    }

    /// How much of it an order on `side` could close.
    #[inline(always)]
    pub fn reducible(&self, side: Side) -> Size {
        (-side.signed(self.size)).max(Size::ZERO)
    }

    #[inline]
    pub fn notional(&self, market: &MarketState) -> Usd {
        value_ceil(magnitude(self.size), market.mark())
    }

    #[inline]
    pub fn maintenance(&self, market: &MarketState) -> Usd {
        share_ceil(self.notional(market), market.terms.maintenance_margin)
    }

    /// Adds all that follows its price. Its cost and its funding are left out.
    #[inline(always)]
    pub fn add_to(&self, sum: &mut Exposure, market: &MarketState) {
        let (held, mark, terms) = (self.size.0.unsigned_abs(), market.mark().0, &market.terms);
        let [maintenance, initial] =
            [terms.maintenance_margin, terms.initial_margin].map(|it| it.0.cast_unsigned());
        if !is_narrow(held, mark)
            || (maintenance | initial) >> RATE_BITS != 0
            || market.pricing.in_doubt()
        {
            *sum = *sum + self.wide_exposure(market);
            return;
        }
        let notional = narrow_ceil(held, mark);
        let value = select_unpredictable(
            self.size.0 < 0,
            notional.wrapping_neg(),
            narrow_floor(held, mark),
        );
        sum.unrealised += Usd(value.cast_signed().into());
        sum.notional += Usd(notional.into());
        sum.maintenance += Usd(narrow_ceil(notional, maintenance).into());
        sum.initial += Usd(narrow_ceil(notional, initial).into());
    }

    #[cold]
    #[inline(never)]
    pub(super) fn wide_exposure(self, market: &MarketState) -> Exposure {
        let mut sum = Exposure::default();
        let (notional, value) = (self.notional(market), value_floor(self.size, market.mark()));
        sum.unrealised += value;
        sum.notional += notional;
        sum.maintenance += share_ceil(notional, market.terms.maintenance_margin);
        sum.initial += share_ceil(notional, market.terms.initial_margin);
        if market.pricing.in_doubt() {
            sum.unpriced += notional;
            sum.at_risk += value - self.worse_value(market);
        }
        sum
    }

    #[cold]
    fn worse_value(&self, market: &MarketState) -> Usd {
        let price =
            if self.size > Size::ZERO { market.pricing.low() } else { market.pricing.high() };
        value_floor(self.size, price)
    }
}

impl Quote {
    /// It reserves nothing, and its market means nothing.
    pub const NONE: Self = Self::empty(MarketId(0), Purpose::Trade);

    #[inline(always)]
    pub const fn empty(market: MarketId, purpose: Purpose) -> Self {
        Self {
            market,
            orders: Chain { first: None, last: None },
            open: 0,
            void_before: 0,
            void_change: None,
            sizes: [Size::ZERO; 2],
            notionals: [Usd::ZERO; 2],
            purpose,
            chosen_margin: 0,
        }
    }

    #[inline(always)]
    pub fn with_chosen_margin(self, rate: Option<Rate>) -> Self {
        Self { chosen_margin: rate.map_or(0, |rate| rate.0 as u32), ..self }
    }

    /// The initial margin that its owner's new risk needs.
    #[inline]
    pub fn initial_margin(&self, market: &MarketState) -> Rate {
        market.terms.initial_margin.max(Rate(self.chosen_margin.into()))
    }

    /// Voids its orders that arrived `before` a number. The `later` ones must reserve no margin.
    pub fn void(&mut self, before: u64, later: u32, change: OrderChange) {
        let (void_before, void_change) = (before, Some(change));
        let empty =
            Self { chosen_margin: self.chosen_margin, ..Self::empty(self.market, self.purpose) };
        *self = Self { orders: self.orders, open: later, void_before, void_change, ..empty };
    }

    #[inline(always)]
    pub fn why_void(&self, arrival: u64) -> Option<OrderChange> {
        self.void_change.filter(|_| arrival < self.void_before)
    }

    #[inline(always)]
    pub fn size(&self, side: Side) -> Size {
        self.sizes[side as usize]
    }

    /// Counts `size` more at `price`, or less if it is negative.
    #[inline(always)]
    pub fn reserve(&mut self, side: Side, size: Size, price: Price) {
        let notional = value_ceil(magnitude(size), price);
        self.sizes[side as usize] += size;
        self.notionals[side as usize] += if size > Size::ZERO { notional } else { -notional };
    }

    /// Counts one of its orders in its reserve, if that is an open one that reserves margin.
    #[inline]
    pub fn count(&mut self, order: &Order) {
        self.reserve_for(order, order.terms.size);
    }

    /// The opposite. An order is always counted whole, so that rounding leaves nothing behind.
    #[inline]
    pub fn discount(&mut self, order: &Order) {
        self.reserve_for(order, -order.terms.size);
    }

    #[inline(always)]
    fn reserve_for(&mut self, order: &Order, size: Size) {
        if let Some(price) = order.resting_price()
            && !order.terms.reduce_only
            && self.why_void(order.arrival).is_none()
        {
            self.reserve(order.terms.side, size, price);
        }
    }

    /// What `position` would need beyond the market's initial margin if all bids, or all asks, filled.
    #[inline(always)]
    pub fn reserved(&self, position: Size, market: &MarketState) -> Usd {
        match self.narrow_reserve(position, market) {
            Some(it) => Usd(it.into()),
            None => self.reserved_by_orders(position, market),
        }
    }

    /// The same in 64 bits. There is none with a chosen margin, or past about $300 million.
    #[inline(always)]
    pub(super) fn narrow_reserve(&self, position: Size, market: &MarketState) -> Option<u64> {
        if self.sizes[0].0 | self.sizes[1].0 | i64::from(self.chosen_margin) == 0 {
            return Some(0);
        }
        let reserve = self.narrow_reserve_of_orders(position.0, market)?;
        debug_assert_eq!(Usd(reserve.into()), self.reserved_by_orders(position, market));
        Some(reserve)
    }

    /// It tests the range once, and must have an order on one side.
    fn narrow_reserve_of_orders(&self, position: i64, market: &MarketState) -> Option<u64> {
        let (mark, terms) = (market.mark().0, &market.terms);
        let rate = terms.initial_margin.0.cast_unsigned();
        let fee = terms.taker_fee.max(terms.maker_fee).0.cast_unsigned();
        let (held, [buys, sells]) =
            (position.unsigned_abs(), [self.sizes[0].0, self.sizes[1].0].map(i64::cast_unsigned));
        if (self.notionals[0].0 | self.notionals[1].0) >> NARROW_BITS != 0
            || (held | buys | sells) >> 62
                | (rate | fee) >> RATE_BITS
                | u64::from(self.chosen_margin)
                != 0
            || !is_narrow(held.wrapping_add(buys.max(sells)), mark)
        {
            return None;
        }
        let terms = NarrowTerms { mark, rate, fee };
        let mut worst = self.needed_if_filled(buys == 0, position, terms);
        if buys != 0 && sells != 0 {
            worst = worst.max(self.needed_if_filled(true, position, terms));
        }
        Some(if held == 0 { worst } else { worst.saturating_sub(terms.initial(position)) })
    }

    /// The margin, fees and loss of `position` if all asks, or all bids, filled.
    #[inline(always)]
    fn needed_if_filled(&self, is_ask: bool, position: i64, terms: NarrowTerms) -> u64 {
        let side = usize::from(is_ask);
        let (size, notional) = (self.sizes[side].0, self.notionals[side].0 as u64);
        let value = narrow_rounded(size.cast_unsigned(), terms.mark, is_ask);
        let (paid, got) = select_unpredictable(is_ask, (value, notional), (notional, value));
        let then = position.wrapping_add(select_unpredictable(is_ask, size.wrapping_neg(), size));
        (terms.initial(then).wrapping_add(narrow_ceil(notional, terms.fee)))
            .wrapping_add(paid.saturating_sub(got))
    }

    #[inline(never)]
    fn reserved_by_orders(self, position: Size, market: &MarketState) -> Usd {
        let (mark, terms) = (market.mark(), &market.terms);
        let (rate, notional) = (self.initial_margin(market), |it| value_ceil(magnitude(it), mark));
        let initial = |size| share_ceil(notional(size), rate);
        let held = share_ceil(notional(position), terms.initial_margin);
        let mut worst = if self.chosen_margin == 0 { held } else { initial(position) };
        for side in [Side::Buy, Side::Sell] {
            let (size, notional) = (self.size(side), self.notionals[side as usize]);
            if size > Size::ZERO {
                let loss = match side {
                    Side::Buy => notional - value_floor(size, mark),
                    Side::Sell => value_ceil(size, mark) - notional,
                };
                let fees = share_ceil(notional, terms.taker_fee.max(terms.maker_fee));
                let needed = initial(position + side.signed(size)) + fees + loss.max(Usd::ZERO);
                worst = worst.max(needed);
            }
        }
        worst - held
    }
}

/// A market's mark, initial margin and highest fee, once they are known to be in range.
#[derive(Clone, Copy)]
struct NarrowTerms {
    mark: u64,
    rate: u64,
    fee: u64,
}

impl NarrowTerms {
    #[inline(always)]
    fn initial(self, size: i64) -> u64 {
        narrow_ceil(narrow_ceil(size.unsigned_abs(), self.mark), self.rate)
    }
}

impl Stake {
    #[inline(always)]
    pub fn exposure(&self, market: &MarketState) -> Exposure {
        let reserved = self.quote.reserved(self.position.size, market);
        Exposure { reserved, ..self.position.exposure(market) }
    }
}

impl Exposure {
    /// What positions and resting orders need together.
    pub fn required(&self) -> Usd {
        self.initial + self.reserved
    }

    /// `cash` with its funding, less any unrealised loss. Marks in doubt take their worse values.
    pub fn net_cash(&self, cash: Usd) -> Usd {
        cash + self.funding + (self.unrealised - self.at_risk).min(Usd::ZERO)
    }
}

macro_rules! fieldwise {
    ($operator:ident, $method:ident) => {
        impl $operator for Exposure {
            type Output = Self;

            #[inline]
            fn $method(self, other: Self) -> Self {
                Self {
                    unrealised: self.unrealised.$method(other.unrealised),
                    funding: self.funding.$method(other.funding),
                    notional: self.notional.$method(other.notional),
                    maintenance: self.maintenance.$method(other.maintenance),
                    initial: self.initial.$method(other.initial),
                    reserved: self.reserved.$method(other.reserved),
                    unpriced: self.unpriced.$method(other.unpriced),
                    at_risk: self.at_risk.$method(other.at_risk),
                }
            }
        }
    };
}

fieldwise!(Add, add);
fieldwise!(Sub, sub);

#[test]
fn a_stake_needs_the_same_in_64_bits_on_both_sides_of_each_edge() {
    use rand::{RngExt, SeedableRng};

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let mut any =
        |bits: u32| random.random_range(0..1_i64 << bits) >> random.random_range(0..=bits);
    let (mut market, mut narrow) = (MarketState::new(&wire::Market::standard(MarketId(0), "M")), 0);
    for _ in 0..50_000 {
        market.pricing = super::pricing::Pricing::sure(Price(1 + any(49) as u64));
        (market.terms.initial_margin, market.terms.taker_fee) = (Rate(any(20)), Rate(any(20)));
        let (position, mut quote) = (Size(any(56) - any(56)), Quote::default());
        quote.sizes = [Size(any(56)), Size(any(56))];
        quote.notionals = [Usd(any(52).into()), Usd(any(52).into())];
        assert_eq!(quote.reserved(position, &market), quote.reserved_by_orders(position, &market));
        market.terms.maintenance_margin = Rate(any(21));
        let position = Position { size: position, ..Position::default() };
        assert_eq!(position.exposure(&market), position.net().wide_exposure(&market));
        let position = Position { cost: Usd((any(59) - any(59)).into()), ..position };
        let small = super::exposure64::Exposure64::of_stake(&position, &quote, &market);
        let wide = Stake { position, quote }.exposure(&market);
        assert_eq!(small, super::exposure64::Exposure64::of(&wide));
        (quote.sizes[1], quote.notionals) = Default::default();
        narrow += u32::from(quote.narrow_reserve(position.size, &market).is_some());
    }
    assert!((10_000..40_000).contains(&narrow), "{narrow}");
}
