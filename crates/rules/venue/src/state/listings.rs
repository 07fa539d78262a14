//! Markets and assets: their terms and prices.

use std::hint::select_unpredictable;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    Amount, Asset, AssetId, Doubt, FeeTier, FinePrice, MICRO, Market, MarketId, MarketStatus,
    Price, Priced, Rate, Refusal, Side, Usd,
};

use super::funding::Funding;
use super::marks::Marks;
use super::pricing::Pricing;
use super::quiet::Quiet;
use crate::math::{clamp_unsigned, fine, mul_div_ceil, narrow_floor, share_floor, worth_floor};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Listings {
    pub markets: Vec<MarketState>,
    pub assets: Vec<AssetState>,
    pub fee_tiers: Vec<FeeTier>,
    /// Rises whenever a price, a doubt about it, funding or a term changes. It starts at one.
    pub epoch: u64,
    /// The epoch at which funding was last charged, or the first.
    pub funded_at: u64,
    pub quiet: Quiet,
    #[borsh(skip)]
    pub marks: Marks,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct MarketState {
    pub terms: Market,
    pub status: MarketStatus,
    pub pricing: Pricing,
    /// The last price at which no bankrupt account had a position here. See `loss/sweep.rs`.
    pub anchor: FinePrice,
    pub funding: Funding,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct AssetState {
    pub terms: Asset,
    pub pricing: Pricing,
}

impl Listings {
    pub fn new(markets: &[Market], assets: &[Asset]) -> Self {
        Self {
            markets: markets.iter().map(MarketState::new).collect(),
            assets: assets.iter().map(AssetState::new).collect(),
            fee_tiers: vec![],
            epoch: 1,
            funded_at: 1,
            quiet: Quiet::default(),
            marks: Marks::default(),
        }
    }

    #[inline(always)]
    pub fn market(&self, market: MarketId) -> Result<&MarketState, Refusal> {
        // `ok_or` would make a refusal for each order, and call its destructor.
        match self.markets.get(market.index()) {
            Some(found) => Ok(found),
            None => Err(Refusal::UnknownMarket { market }),
        }
    }

    pub fn asset(&self, asset: AssetId) -> Result<&AssetState, Refusal> {
        self.assets.get(asset.index()).ok_or(Refusal::UnknownAsset { asset })
    }

    pub fn priced(&self) -> impl Iterator<Item = (Priced, &Pricing)> {
        let markets =
            self.markets.iter().map(|it| (Priced::Market { market: it.terms.id }, &it.pricing));
        let assets =
            self.assets.iter().map(|it| (Priced::Asset { asset: it.terms.id }, &it.pricing));
        markets.chain(assets)
    }

    pub fn pricing(&self, of: Priced) -> &Pricing {
        match of {
            Priced::Market { market } => &self[market].pricing,
            Priced::Asset { asset } => &self[asset].pricing,
        }
    }

    pub fn pricings(&mut self) -> impl Iterator<Item = &mut Pricing> {
        let markets = self.markets.iter_mut().map(|market| &mut market.pricing);
        markets.chain(self.assets.iter_mut().map(|asset| &mut asset.pricing))
    }

    /// The refusal for something that must wait until the price `of` a listing is back, if it is
    /// in doubt. It names the price, unless none is being reported.
    pub fn doubt_about(&self, of: Priced) -> Option<Refusal> {
        let (name, doubt) = match of {
            Priced::Market { market } => (&self[market].terms.name, self[market].pricing.doubt()?),
            Priced::Asset { asset } => (&self[asset].terms.name, self[asset].pricing.doubt()?),
        };
        let markets = self.markets.iter().filter(|it| it.takes_reports()).map(|it| &it.pricing);
        let mut pricings = markets.chain(self.assets.iter().map(|it| &it.pricing));
        Some(match doubt == Doubt::Old && pricings.all(Pricing::is_missing) {
            true => Refusal::PricesStale,
            false => Refusal::PriceInDoubt { name: name.clone(), doubt },
        })
    }
}

impl MarketState {
    pub fn new(terms: &Market) -> Self {
        Self {
            terms: terms.clone(),
            status: MarketStatus::Open,
            pricing: Pricing::default(),
            anchor: FinePrice::default(),
            funding: Funding::default(),
        }
    }

    #[inline]
    pub fn mark(&self) -> Price {
        self.pricing.price
    }

    /// Whether anything may fill here, unless the venue is paused.
    #[inline]
    pub fn is_open(&self) -> bool {
        !self.pricing.in_doubt() && self.status != MarketStatus::Delisted
    }

    #[inline]
    pub fn require_open(&self) -> Result<(), Refusal> {
        match self.status {
            MarketStatus::Delisted => Err(Refusal::MarketDelisted),
            _ => self.pricing.require_usable(&self.terms.name),
        }
    }

    /// Whether it is delisted, and its final price is in force.
    pub fn is_at_final_price(&self) -> bool {
        self.status == MarketStatus::Delisted && !self.pricing.in_doubt()
    }

    pub fn takes_reports(&self) -> bool {
        matches!(self.status, MarketStatus::Open | MarketStatus::ReduceOnly)
    }

    /// Whether a sweep has yet to bring the anchor to the mark.
    pub fn is_moving(&self) -> bool {
        self.anchor != fine(self.mark())
    }

    /// The worst price for `side` that is within both `slippage` and the band of the mark.
    #[inline(always)]
    pub fn worst_price(&self, side: Side, slippage: Rate) -> Price {
        let (mark, rate) = (self.mark(), slippage.min(self.terms.band));
        let wide = || self.beyond_mark(side, share_floor(Usd(mark.wide()), rate).0);
        if mark > Price::MAX || !(Rate::ZERO..=Rate::ONE).contains(&rate) {
            std::hint::cold_path();
            return wide();
        }
        let room = narrow_floor(mark.0, rate.0.cast_unsigned());
        let (high, low) = (mark.0.wrapping_add(room), mark.0.wrapping_sub(room));
        let price = select_unpredictable(side == Side::Buy, high, low).clamp(1, Price::MAX.0);
        debug_assert_eq!(Price(price), wide());
        Price(price)
    }

    /// The price that is `distance` worse than the mark for `side`, or better if that is negative.
    pub fn beyond_mark(&self, side: Side, distance: i128) -> Price {
        let price = match side {
            Side::Buy => self.mark().wide().saturating_add(distance),
            Side::Sell => self.mark().wide().saturating_sub(distance),
        };
        Price(clamp_unsigned(price)).clamp(Price(1), Price::MAX)
    }

    /// Whether `price` is worse for `side` than any fill may be.
    #[inline(always)]
    pub fn is_past_band(&self, side: Side, price: Price) -> bool {
        !is_within(side, price, self.worst_price(side, Rate::ONE))
    }
}

/// Whether `price` is no worse for `side` than `limit`.
#[inline(always)]
pub(crate) fn is_within(side: Side, price: Price, limit: Price) -> bool {
    select_unpredictable(side == Side::Buy, price <= limit, price >= limit)
}

impl AssetState {
    pub fn new(terms: &Asset) -> Self {
        Self { terms: terms.clone(), pricing: Pricing::default() }
    }

    pub fn haircut(&self) -> Rate {
        self.terms.haircut
    }

    /// The credit that `amount` gives.
    #[inline]
    pub fn credit(&self, amount: Amount) -> Usd {
        worth_floor(amount, self.pricing.price, self.haircut())
    }

    /// The credit that `amount` gives at the price's worse value.
    pub fn credit_low(&self, amount: Amount) -> Usd {
        worth_floor(amount, self.pricing.low(), self.haircut())
    }

    /// What the move that is being swept adds to what `amount` would fetch.
    pub fn gain_in_move(&self, amount: Amount) -> Usd {
        self.fetch(amount) - worth_floor(amount, self.pricing.before, self.terms.conversion_fee)
    }

    /// What `amount`, less `discount`, would lose if the price took its worse value.
    #[inline]
    pub fn at_risk(&self, amount: Amount, discount: Rate) -> Usd {
        let worth = |price| worth_floor(amount, price, discount);
        if self.pricing.in_doubt() {
            worth(self.pricing.price) - worth(self.pricing.low())
        } else {
            Usd::ZERO
        }
    }

    /// The price in force, and the conversion fee.
    pub fn sale_terms(&self) -> (Price, Rate) {
        (self.pricing.price, self.terms.conversion_fee)
    }

    /// The cash that seizing `amount` raises.
    #[inline]
    pub fn fetch(&self, amount: Amount) -> Usd {
        worth_floor(amount, self.pricing.price, self.terms.conversion_fee)
    }

    /// What `amount` is worth in the pool.
    pub fn worth(&self, amount: Amount) -> Usd {
        worth_floor(amount, self.pricing.price, Rate::ZERO)
    }

    /// What `amount` was last worth, rounded up, if that price is in doubt. An asset that never had
    /// a price gives no credit, and so holds nothing up.
    pub fn unpriced(&self, amount: Amount) -> Usd {
        match self.pricing.in_doubt() {
            false => Usd::ZERO,
            true => Usd(mul_div_ceil(amount.wide(), self.pricing.price.wide(), MICRO)),
        }
    }
}

indexed_by!(Listings, MarketId, markets, MarketState);
indexed_by!(Listings, AssetId, assets, AssetState);
