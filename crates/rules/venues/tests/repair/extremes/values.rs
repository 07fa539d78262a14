//! Numbers and terms at the edges of what is allowed, and of their types.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

/// The venue's 64-bit paths end at values of so many bits, in micro-dollars.
const NARROW_BOUNDS: [u32; 4] = [36, 43, 49, 57];

pub struct Values {
    random: ChaCha8Rng,
    /// If there is one, accounts are worth about 2 to this power, and prices are ordinary.
    bound: Option<u32>,
    /// One block in this many also runs on a copy that has restarted.
    pub restart_odds: usize,
}

impl Values {
    pub fn new(seed: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), bound: None, restart_odds: 8 }
    }

    pub fn around_narrow_bounds(seed: u64) -> Self {
        Self { bound: Some(NARROW_BOUNDS[seed as usize % NARROW_BOUNDS.len()]), ..Self::new(seed) }
    }

    /// Accounts of some ten thousand dollars.
    pub fn ordinary(seed: u64) -> Self {
        Self { bound: Some(NARROW_BOUNDS[0]), ..Self::new(seed) }
    }

    /// What each trader starts with of one asset.
    pub fn wealth(&mut self) -> Amount {
        let most = Amount(Amount::MAX.0 / 3);
        match self.bound {
            Some(bits) => Amount(1 << (bits - 3 + self.below(6) as u32)).min(most),
            None => self.pick(&[Amount::whole(1_000), most]),
        }
    }

    pub fn below(&mut self, end: usize) -> usize {
        self.random.random_range(0..end)
    }

    pub fn one_in(&mut self, count: usize) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn maybe<T>(&mut self, value: T) -> Option<T> {
        self.one_in(2).then_some(value)
    }

    /// Mostly a part of what there is.
    pub fn part_of(&mut self, all: i128) -> i128 {
        self.pick(&[0, 1, MICRO, all / 1_000, all / 10, all / 3, all / 2, all - 1, all, all + 1])
    }

    pub fn amount(&mut self, all: Amount) -> Amount {
        Amount(self.part_of(all.wide()) as u64)
    }

    pub fn usd(&mut self, all: Usd) -> Usd {
        match self.one_in(4) {
            true => Usd(self.pick(&[i128::MIN, i128::MAX, i128::MAX / MICRO, 1 << 64])),
            false => Usd(self.part_of(all.0.abs())),
        }
    }

    pub fn price(&mut self) -> Price {
        if self.bound.is_some() {
            return Price::whole(self.pick(&[1, 1, 2, 8]));
        }
        self.pick(&[Price(1), Price(30), Price::whole(1), Price::whole(100), Price::MAX])
    }

    pub fn near(&mut self, price: Price, percent: usize) -> Price {
        let moved = price.0 * (100 - percent + self.below(2 * percent + 1)) as u64 / 100;
        Price(moved).clamp(Price(1), Price::MAX)
    }

    pub fn rate(&mut self) -> Rate {
        Rate(self.pick(&[0, 1, 50_000, 999_999, 1_000_000, 100_000_000, i64::MIN, i64::MAX]))
    }

    pub fn life(&mut self) -> Span {
        let [short, long] = [25, 90].map(Span::seconds);
        self.pick(&[Span(0), short, long, long, LIEN_LIFE_MAX, LIEN_LIFE_MAX, Span(u64::MAX)])
    }

    /// What decodes once a few bytes of its encoding hold the edge of some type.
    pub fn mutated<T: borsh::BorshSerialize + borsh::BorshDeserialize>(&mut self, value: T) -> T {
        let mut bytes = encode(&value);
        let (start, width) = (self.below(bytes.len()), self.pick(&[1, 2, 4, 8, 16]));
        let end = bytes.len().min(start + width);
        bytes[start..end].fill(self.pick(&[0, u8::MAX]));
        bytes[end - 1] ^= self.pick(&[0, 0x80]);
        decode(&bytes).unwrap_or(value)
    }

    fn share(&mut self, usual: Rate) -> Rate {
        if self.one_in(4) { Rate(self.pick(&[0, 1, 999_999])) } else { usual }
    }

    /// Two markets, and two collateral ledgers with an asset each.
    pub fn deployment(&mut self) -> Deployment {
        let mut deployment = fixtures::deployment(2);
        deployment.protocol.seizure_window = Span::seconds(10);
        deployment.markets.push(Market::standard(MarketId(1), "SOL"));
        for market in &mut deployment.markets {
            (market.tick, market.lot) =
                self.pick(&[(Price(1), Size::whole(1)), (Price::whole(1), Size(1))]);
            let [initial, maintenance] =
                self.pick(&[[2, 1], [100_000, 50_000], [100_000, 50_000], [1_000_000, 999_999]]);
            (market.initial_margin, market.maintenance_margin) = (Rate(initial), Rate(maintenance));
            market.open_interest_cap = Size::MAX;
            for rate in [&mut market.band, &mut market.taker_fee, &mut market.maker_fee] {
                *rate = self.share(*rate);
            }
        }
        for asset in &mut deployment.assets {
            asset.haircut = self.share(asset.haircut);
            asset.conversion_fee = self.share(asset.conversion_fee).min(asset.haircut);
        }
        let venue = &mut deployment.venue;
        venue.reporters.truncate(3);
        venue.settlement_interval = Span::seconds(self.pick(&[1, 20, 3_600]));
        venue.order_value_min = Usd::ZERO;
        venue.liquidation_fee = self.share(venue.liquidation_fee);
        venue.withdrawal_margin = self.share(venue.withdrawal_margin);
        venue.fund_risk_cap = self.share(venue.fund_risk_cap);
        deployment
    }
}
