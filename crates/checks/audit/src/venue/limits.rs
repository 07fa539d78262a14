//! Each asset's supply cap, and the limit on what leaves its pool.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// A default cap is this many dollars' worth, or `CAP_HEADROOM` times what is held if that is more.
const CAP_VALUE: Usd = Usd::whole(50_000_000);
const CAP_HEADROOM: Wide = Wide(4);
/// The outflow bucket holds one part in this many of the pool, and at least this many dollars' worth.
const POOL_PARTS: Wide = Wide(4);
const BUCKET_VALUE_MIN: Usd = Usd::whole(10_000);
const REFILL_TIME: Span = Span::hours(1);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Limits(BTreeMap<AssetId, Stock>);

/// One asset, in units.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Stock {
    pub claimed: Wide,
    /// What is proven to be in the pool, less the payouts issued.
    pub pool: Wide,
    pub seizing: Wide,
    /// What late seizures lost, which stays under the cap.
    pub lost: Wide,
    pub cap: Wide,
    /// The cap that the operators have just set.
    ordered_cap: Option<Amount>,
    pub bucket: Option<Bucket>,
}

/// It never has fewer tokens than the venue's own.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Bucket {
    pub size: Wide,
    pub tokens: Wide,
    pub filled_at: Stamp,
}

impl Bucket {
    fn refill(&mut self, now: Stamp) {
        let [passed, whole] = [now.since(self.filled_at), REFILL_TIME].map(|it| Wide(it.0.into()));
        let refilled = self.tokens + self.size.share(passed, whole) + Wide(1);
        (self.tokens, self.filled_at) = (self.tokens.max(refilled.min(self.size)), now);
    }
}

impl Stock {
    /// The units in the proven pool, and being seized.
    pub fn held(&self) -> Wide {
        self.pool + self.seizing
    }

    /// Adds to the pool, and `tokens` to its bucket.
    pub fn add_to_pool(&mut self, units: Wide, tokens: Wide, now: Stamp) {
        self.pool += units;
        if let Some(bucket) = &mut self.bucket {
            bucket.refill(now);
            bucket.tokens += tokens;
        }
    }

    pub fn add_deposit(&mut self, units: Wide, now: Stamp) {
        self.add_to_pool(units, units / POOL_PARTS + Wide(1), now);
        if let Some(bucket) = &mut self.bucket {
            bucket.size = bucket.size.max(self.pool / POOL_PARTS + Wide(1));
        }
    }
}

impl Limits {
    pub fn of(&self, asset: AssetId) -> Stock {
        self.0.get(&asset).copied().unwrap_or_default()
    }

    pub fn of_mut(&mut self, asset: AssetId) -> &mut Stock {
        self.0.entry(asset).or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (AssetId, &Stock)> {
        self.0.iter().map(|(asset, stock)| (*asset, stock))
    }

    pub fn operate(&mut self, operation: &Operation) {
        if let Operation::SetSupplyCap { asset, cap } = *operation {
            self.of_mut(asset).ordered_cap = Some(cap);
        }
    }
}

impl Venue {
    /// The units of an asset that `value` buys, rounded up.
    pub(super) fn units_for(&self, asset: AssetId, value: Usd) -> Wide {
        wide(value).share(ONE, wide(self.world.scene.price(asset))) + Wide(1)
    }

    pub(super) fn set_cap(
        &mut self,
        asset: AssetId,
        cap: Amount,
        later: &[Event],
        out: &mut Findings,
    ) {
        let by_value = self.units_for(asset, CAP_VALUE);
        let is_first = self.is_v3() && self.stocks.of(asset).cap == ZERO;
        let returned = Vec::from_iter(later.iter().map_while(|event| match *event {
            Event::Claim { claim, change: ClaimChange::Released, amount, .. } => {
                (is_first && claim.asset == asset).then_some(wide(amount))
            }
            _ => None,
        }));
        self.block.over_first_cap = returned.len();
        let stock = self.stocks.of_mut(asset);
        let kept = stock.claimed + stock.held() - returned.into_iter().sum::<Wide>();
        let default = by_value.max(kept * CAP_HEADROOM);
        let allowed = match stock.ordered_cap.take() {
            Some(ordered) => cap == ordered,
            None => stock.cap == ZERO && (kept..=default).contains(&wide(cap)),
        };
        require!(out, allowed, LimitPassed, "nobody set the cap on asset {asset} to {cap}");
        stock.cap = wide(cap);
    }

    /// Called once a lock or a deposit has been counted.
    pub(super) fn require_under_cap(&self, asset: AssetId, out: &mut Findings) {
        let stock = self.stocks.of(asset);
        let (used, cap) = (stock.claimed + stock.held() + stock.lost, stock.cap);
        let is_early = self.is_v3() && cap == ZERO && self.world.scene.price(asset) == Price::ZERO;
        // A statement replaces the claims one by one, so they pass through other totals.
        require!(
            out,
            used <= cap || is_early || self.is_v1() || !self.block.restated.is_empty(),
            LimitPassed,
            "{used} of asset {asset} is counted, and its cap is {cap}"
        );
    }

    pub(super) fn resize_bucket(&mut self, asset: AssetId, size: Amount, out: &mut Findings) {
        let (least, now) = (self.units_for(asset, BUCKET_VALUE_MIN), self.now.stamp);
        let (stock, size) = (self.stocks.of_mut(asset), wide(size));
        let old = stock.bucket.map(|mut bucket| {
            bucket.refill(now);
            bucket
        });
        let own = stock.pool - self.held.pooled(asset);
        let most = (own / POOL_PARTS + Wide(1)).max(least).max(old.map_or(ZERO, |it| it.size));
        require!(
            out,
            size <= most,
            LimitPassed,
            "{size} of asset {asset} may leave in an hour, not {most}"
        );
        let tokens = old.map_or(size, |old| old.tokens.min(size));
        stock.bucket = Some(Bucket { size, tokens, filled_at: now });
    }

    pub(super) fn take_from_pool(&mut self, payout: &Payout, out: &mut Findings) {
        let (Payout { id, asset, amount, .. }, is_v1) = (*payout, self.is_v1());
        let least = self.is_v3().then(|| self.units_for(asset, BUCKET_VALUE_MIN));
        let (stock, units) = (self.stocks.of_mut(asset), wide(amount));
        let own = stock.pool - self.held.pooled(asset);
        require!(
            out,
            units <= own,
            UnbackedPayout,
            "payout {id} takes {amount} of asset {asset}, and the proven pool is {own}"
        );
        stock.add_to_pool(-units, -units, self.now.stamp);
        let left = stock.bucket.map_or(-units, |bucket| bucket.tokens);
        require!(
            out,
            is_v1 || left >= ZERO,
            LimitPassed,
            "payout {id} takes {amount} of asset {asset}, and only {} may leave now",
            left + units
        );
        if let Some((bucket, least)) = stock.bucket.as_mut().zip(least) {
            bucket.size = bucket.size.min((stock.pool / POOL_PARTS + Wide(1)).max(least));
        }
    }
}
