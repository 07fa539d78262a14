//! Prices: the median of the reporters, moving at most once a `pace`.
//!
//! Two liars are most of three reports. So while some reporters are silent, the median is taken
//! only if nothing that they could say would move it far.

use crate::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use wire::v1::Event;
use wire::{
    AssetPrice, Done, Key, MICRO, MarketPrice, Outcome, Price, Rate, Refusal, Span, Stamp,
    VenueTerms,
};

use crate::Venue;
use crate::loss::watch::Moves;
use crate::math::{magnitude, value_ceil, worth_floor};

/// How far apart the lowest and the highest possible median of all reporters may be: 1%.
const SPREAD_MAX: Rate = Rate(10_000);

/// The price of one market or asset.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Feed {
    /// Zero until a majority has reported.
    pub price: Price,
    pub fresh: bool,
    pub fresh_until: Stamp,
    /// The latest from each reporter that has sent one.
    pub reports: Vec<Report>,
    /// Whether a report has arrived since the median was taken.
    pub unread: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub seat: u8,
    pub price: Price,
    pub stamp: Stamp,
}

impl Feed {
    pub fn known_price(&self) -> Option<Price> {
        (self.price > Price::ZERO).then_some(self.price)
    }

    fn hear(&mut self, report: Report) {
        self.reports.retain(|earlier| earlier.seat != report.seat);
        self.reports.push(report);
        self.unread = true;
    }

    /// Makes the price too old until a majority reports again.
    pub fn forget(&mut self) {
        self.reports.clear();
        self.fresh_until = Stamp(0);
    }

    /// Takes the median of any new reports, and returns the old price if it moved.
    fn read(&mut self, now: Stamp, terms: &VenueTerms) -> Option<Price> {
        if !std::mem::take(&mut self.unread) {
            return None;
        }
        self.reports.retain(|report| now.since(report.stamp) <= terms.price_age_max);
        let majority = terms.reporters.len() / 2 + 1;
        let decisive = self.reports.iter().nth_back(majority - 1)?;
        let mut prices: Vec<_> = self.reports.iter().map(|report| report.price).collect();
        prices.sort_unstable();
        let (lowest, highest) = (prices[prices.len() - majority], prices[majority - 1]);
        if gap(lowest, highest).wide() * MICRO > lowest.wide() * SPREAD_MAX.wide() {
            return None;
        }
        self.fresh_until = decisive.stamp.after(terms.price_age_max);
        let old = std::mem::replace(&mut self.price, prices[(prices.len() - 1) / 2]);
        (old != self.price).then_some(old)
    }

    /// Returns whether the price has just become fresh or too old.
    fn age(&mut self, now: Stamp) -> bool {
        let fresh = self.price > Price::ZERO && now <= self.fresh_until;
        std::mem::replace(&mut self.fresh, fresh) != fresh
    }
}

impl Venue {
    pub(crate) fn report(
        &mut self,
        signer: &Key,
        markets: &[MarketPrice],
        assets: &[AssetPrice],
    ) -> Outcome {
        let seat = self.terms.reporters.iter().position(|reporter| reporter == signer);
        let seat = seat.ok_or(Refusal::NotAllowed)? as u8;
        for it in markets {
            self.listings.market(it.market)?;
            check_price(it.price)?;
        }
        for it in assets {
            self.listings.asset(it.asset)?;
            check_price(it.price)?;
        }
        let report = |price| Report { seat, price, stamp: self.now };
        markets.iter().for_each(|it| self.listings[it.market].feed.hear(report(it.price)));
        assets.iter().for_each(|it| self.listings[it.asset].feed.hear(report(it.price)));
        Ok(Done::Accepted)
    }

    /// Sets the prices that this whole block is judged at.
    pub(crate) fn update_prices(&mut self, context: &mut Context) {
        if self.since(self.prices_moved) >= self.links.protocol.pace {
            self.move_prices(context);
        }
        let now = self.now;
        if self.listings.feeds().fold(false, |changed, feed| feed.age(now) | changed) {
            self.listings.epoch += 1;
        }
    }

    fn move_prices(&mut self, context: &mut Context) {
        let (mut markets, mut assets, mut moves) = (vec![], vec![], Moves::default());
        for market in &mut self.listings.markets {
            let Some(old) = market.feed.read(self.now, &self.terms) else { continue };
            let (id, price) = (market.terms.id, market.feed.price);
            markets.push(MarketPrice { market: id, price });
            moves.market(id, old, price);
            self.fund.survey.drift(value_ceil(magnitude(market.open_interest), gap(old, price)));
        }
        for asset in &mut self.listings.assets {
            let Some(old) = asset.feed.read(self.now, &self.terms) else { continue };
            let price = asset.feed.price;
            assets.push(AssetPrice { asset: asset.terms.id, price });
            moves.asset(old, price);
            self.fund.survey.drift(worth_floor(asset.claimed, gap(old, price), Rate::ZERO));
        }
        if markets.is_empty() && assets.is_empty() {
            return;
        }
        self.watch.charge(&moves, &self.listings);
        self.prices_moved = self.now;
        self.listings.epoch += 1;
        context.emit(Event::Prices { markets, assets });
    }

    pub(crate) fn since(&self, earlier: Stamp) -> Span {
        self.now.since(earlier)
    }
}

fn gap(old: Price, new: Price) -> Price {
    Price(old.0.abs_diff(new.0))
}

pub(crate) fn check_price(price: Price) -> Result<(), Refusal> {
    let sane = (Price(1)..=Price::MAX).contains(&price);
    if sane { Ok(()) } else { Err(Refusal::out_of_range("price")) }
}
