//! Made-up prices: where they open, and how they wander.

use host::Random;
use wire::{Asset, Listings, MICRO, Price, Rate};

use super::Prices;

const OPENING: [(&str, u64); 3] = [("BTC", 100_000), ("ETH", 4_000), ("SOL", 200)];
/// Where anything else opens, unless it is a stablecoin.
const OTHER_OPENING: Price = Price::whole(100);
/// The most that one step moves a price, in millionths of it.
const STEP_MAX: u64 = 150;
/// A cent. Prices above a dollar move by whole ones, which keeps them readable.
const CENT: u64 = 10_000;

/// What the venue last knew, so that a restart moves nothing; or else a round number.
pub fn opening_prices(listings: &Listings) -> Prices {
    let markets = listings.markets.iter().map(|it| (&it.market.name, it.mark));
    let assets = listings
        .assets
        .iter()
        .map(|it| (&it.asset.name, it.price.or(is_stable(&it.asset).then_some(Price::whole(1)))));
    let open = |(name, last): (&String, Option<Price>)| {
        let name = name.to_ascii_uppercase();
        let usual = OPENING.iter().find(|it| it.0 == name).map(|it| Price::whole(it.1));
        (name, last.or(usual).unwrap_or(OTHER_OPENING))
    };
    markets.chain(assets).map(open).collect()
}

/// The same, but with each suspect price as it was last reported.
pub fn latest_prices(listings: &Listings) -> Prices {
    let mut prices = opening_prices(listings);
    prices.extend(listings.suspects().map(|(name, _, price)| (name.to_ascii_uppercase(), price)));
    prices
}

/// Adds a price for each listed name that lacks one, but for those `excepted`.
pub fn make_up(prices: &mut Prices, listings: &Listings, excepted: &[String]) {
    for (name, price) in opening_prices(listings).into_iter().filter(|it| !excepted.contains(&it.0))
    {
        prices.entry(name).or_insert(price);
    }
}

/// Moves every price but the stablecoins' a little.
pub fn step(prices: &mut Prices, listings: &Listings, random: &Random) {
    let stable = |name: &str| {
        listings
            .assets
            .iter()
            .any(|it| it.asset.name.eq_ignore_ascii_case(name) && is_stable(&it.asset))
    };
    for (_, price) in prices.iter_mut().filter(|(name, _)| !stable(name)) {
        let change = (price.wide() * i128::from(random.range(0..STEP_MAX + 1)) / MICRO) as u64;
        let change = if *price > Price::whole(1) { change / CENT * CENT } else { change };
        *price = Price(if random.one_in(2) { price.0 + change } else { price.0 - change })
            .min(Price::MAX);
    }
}

/// An asset that costs nothing to convert is taken to be worth a dollar.
fn is_stable(asset: &Asset) -> bool {
    asset.conversion_fee == Rate::ZERO
}
