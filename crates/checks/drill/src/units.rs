//! Traders think in plain dollars. This turns those into the ledgers' exact quantities, and back.

use wire::{Amount, MICRO, Market, Price, Size};

/// Millionths, as a plain number.
pub fn plain(micros: i128) -> f64 {
    micros as f64 / MICRO as f64
}

/// How much of an asset is worth `dollars`.
pub fn amount_for(dollars: f64, price: f64) -> Amount {
    Amount((dollars / price * MICRO as f64).ceil() as u64)
}

/// The whole lots that are worth at least `dollars`.
pub fn size_for(market: &Market, dollars: f64, price: f64) -> Size {
    let lots = (dollars / price / plain(market.lot.wide())).ceil().max(1.0);
    Size(lots as i64 * market.lot.0)
}

/// The nearest price that an order may have.
pub fn on_tick(market: &Market, price: f64) -> Price {
    Price((price / plain(market.tick.wide())).round().max(1.0) as u64 * market.tick.0)
}
