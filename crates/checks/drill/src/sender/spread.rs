//! Keeps a long drill's population at one size.
//!
//! An order in a market drawn at random often opens a position and seldom closes one exactly, so
//! at full size traders add 100,000 positions a minute. Once that has gone on for a while, they
//! enter new markets only as others leave theirs.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use wire::MarketId;

use super::trader::Trader;

const GROWS_FOR: Duration = Duration::from_secs(300);
const COUNT_EVERY: Duration = Duration::from_secs(1);

/// How many markets one sender's traders have a position or an order in, summed over them.
#[derive(Default)]
pub struct Spread {
    counted_at: Duration,
    level: Option<usize>,
    is_full: bool,
}

impl Spread {
    pub fn count(&mut self, traders: &[Trader], now: Duration) {
        if now >= GROWS_FOR.max(self.counted_at + COUNT_EVERY) {
            let count = traders.iter().map(|trader| trader.exposures.len()).sum();
            (self.counted_at, self.is_full) = (now, count >= *self.level.get_or_insert(count));
        }
    }

    /// The `wanted` market, or one that the trader is in already if there is no room for more.
    pub fn allow(&self, trader: &Trader, wanted: MarketId, random: &mut SmallRng) -> MarketId {
        let held = &trader.exposures;
        if !self.is_full || held.is_empty() || held.iter().any(|it| it.market == wanted) {
            return wanted;
        }
        held[random.random_range(0..held.len())].market
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use wire::{Side, Size};

    use super::*;

    #[test]
    fn after_five_minutes_a_market_is_entered_only_when_another_is_left() {
        let mut traders = [Trader::new(wire::SecretKey::from_seed([1; 32]), 0)];
        let mut spread = Spread::default();
        let mut asking_for_9 = |traders: &[Trader], seconds| {
            spread.count(traders, Duration::from_secs(seconds));
            spread.allow(&traders[0], MarketId(9), &mut SmallRng::seed_from_u64(1)).0
        };
        traders[0].rest(&Default::default(), MarketId(1), Side::Buy, Size(1));
        traders[0].rest(&Default::default(), MarketId(2), Side::Buy, Size(1));
        assert_eq!(asking_for_9(&traders, 299), 9);
        assert!(matches!(asking_for_9(&traders, 300), 1 | 2));
        traders[0].rest(&Default::default(), MarketId(2), Side::Buy, Size(-1));
        assert_eq!(asking_for_9(&traders, 301), 9);
    }
}
