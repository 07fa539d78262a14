//! Prices. Reports become a median, which is accepted unless it jumps, and
//! accepted prices become marks and collateral prices, at most once a `pace`.

use ledger::Context;
use wire::{
    AssetPrice, Change, Command, Done, Doubt, Event, Key, MarketPrice, MarketStatus, Outcome,
    Price, Priced, Rate, Refusal, Span, Stamp,
};

use crate::Venue;
use crate::loss::watch::Moves;
use crate::math::{fine, gap, magnitude, value_ceil, worth_floor};
use crate::state::pricing::{Pricing, Report};
use crate::state::stops::Due;

impl Venue {
    /// Runs a report, unless it may have been held up.
    pub(crate) fn take_report(&mut self, context: &mut Context, report: &Command) -> Outcome {
        let Command { signer, deadline, action, .. } = report;
        let (ages, left) = (&mut self.reporting.ages, deadline.since(self.now));
        let age_max = self.terms.price_age_max;
        if ages.may_be_old(signer, *deadline, self.now, age_max)
            && self.terms.reporters.contains(signer)
            && !ages.is_steady(*signer, left, self.now, age_max)
        {
            // Reporters go on after this refusal, and stop at one that may not be retried.
            return Err(Refusal::PricesStale);
        }
        let done = self.act(context, signer, action)?;
        if self.version.has(Change::OldReports) {
            self.reporting.ages.learn(*signer, left);
        }
        Ok(done)
    }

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
        markets.iter().for_each(|it| self.listings[it.market].pricing.hear(report(it.price)));
        assets.iter().for_each(|it| self.listings[it.asset].pricing.hear(report(it.price)));
        Ok(Done::Accepted)
    }

    /// Reports do not outlive an outage. One does not renew the wait for a price, and uses up at most a quarter.
    pub(crate) fn forget_prices_after_outage(&mut self, elapsed: Span) {
        if !self.links.is_jump(elapsed) {
            return self.links.awaited.age_prices(elapsed);
        }
        self.links.awaited.age_prices(elapsed.min(Span(self.price_wait().0 / 4)));
        self.forget_prices();
    }

    /// Drops every report. Each price that this makes old is awaited, for as long as a report may last.
    pub(crate) fn forget_prices(&mut self) {
        if self.version.has(Change::AwaitedLinks) {
            let wait = self.price_wait();
            for (of, _) in self.listings.priced().filter(|(_, it)| !it.is_missing()) {
                self.links.awaited.await_price(of, wait);
            }
        }
        self.listings.pricings().for_each(Pricing::forget);
    }

    fn price_wait(&self) -> Span {
        self.terms.price_age_max.min(self.links.full_outage_wait())
    }

    /// Sets the prices that this whole block is judged at.
    pub(crate) fn update_prices(&mut self, context: &mut Context) {
        self.follow_falls(|venue| venue.take_prices(context));
    }

    fn take_prices(&mut self, context: &mut Context) {
        if self.since(self.reporting.moved) >= self.links.protocol.pace && self.read_reports() {
            self.reporting.moved = self.now;
        }
        if self.pause.is_none() {
            self.move_prices(context);
        }
        self.assess_prices(context);
    }

    /// Returns whether any median has moved.
    fn read_reports(&mut self) -> bool {
        let moved = self.version.has(Change::HaltedReports) && self.read_halted_markets();
        let markets = self.listings.markets.iter_mut();
        let markets = markets.filter(|it| it.takes_reports()).map(|it| &mut it.pricing);
        let pricings = markets.chain(self.listings.assets.iter_mut().map(|it| &mut it.pricing));
        let read =
            pricings.fold(false, |moved, it| it.read(self.now, &self.terms, self.version) | moved);
        // A pause can keep a price old while the reports move its worse values.
        let is_hidden = read && self.pause.is_some() && self.version.has(Change::HeldPrices);
        self.listings.epoch += u64::from(is_hidden);
        moved | read
    }

    fn read_halted_markets(&mut self) -> bool {
        let halted =
            self.listings.markets.iter_mut().filter(|it| it.status == MarketStatus::Halted);
        let moved = halted.fold(false, |moved, it| {
            it.pricing.read_halted(self.now, &self.terms, self.version) | moved
        });
        self.listings.epoch += u64::from(moved);
        moved
    }

    fn move_prices(&mut self, context: &mut Context) {
        let (mut markets, mut assets, mut moves) = (vec![], vec![], Moves::default());
        for market in &mut self.listings.markets {
            let Some(old) = market.pricing.advance() else { continue };
            let (id, price) = (market.terms.id, market.pricing.price);
            if old == Price::ZERO {
                market.anchor = fine(price);
            }
            if market.is_open() && self.version.has(Change::StopsRememberDips) {
                let [old, new] = [old, price].map(|mark| Due::at(mark, self.now));
                market.book.stops.leave(old, new, self.orders.count);
            }
            markets.push(MarketPrice { market: id, price });
            moves.market(id, old, price);
            self.fund.survey.drift(value_ceil(magnitude(market.open_interest), gap(old, price)));
        }
        for asset in &mut self.listings.assets {
            let Some(old) = asset.pricing.advance() else { continue };
            let price = asset.pricing.price;
            assets.push(AssetPrice { asset: asset.terms.id, price });
            moves.asset(old, price);
            self.fund.survey.drift(worth_floor(asset.claimed, gap(old, price), Rate::ZERO));
        }
        if markets.is_empty() && assets.is_empty() {
            return;
        }
        self.watch.charge(&moves, &mut self.listings);
        self.begin_sweep();
        self.listings.epoch += 1;
        context.emit(Event::Prices { markets, assets });
    }

    /// Works out which prices are in doubt, by the terms now in force, and announces any change.
    pub(crate) fn assess_prices(&mut self, context: &mut Context) {
        let (now, age_max, mut changed) = (self.now, self.terms.price_age_max, false);
        let pause = self.pause.filter(|_| self.version.has(Change::HeldPrices));
        let mut announce = |of, pricing: &Pricing| {
            context.emit(Event::Doubt { of, doubt: pricing.doubt() });
            changed = true;
        };
        for market in &mut self.listings.markets {
            let was_sure = !market.pricing.in_doubt();
            if market.pricing.assess(now, age_max, market.status, pause) {
                announce(Priced::Market { market: market.terms.id }, &market.pricing);
                if was_sure && self.version.has(Change::StopsRememberDips) {
                    let last = Due::at(market.mark(), now);
                    market.book.stops.leave(last, Due::NOTHING, self.orders.count);
                }
            }
        }
        for asset in &mut self.listings.assets {
            let low = asset.pricing.low();
            if asset.pricing.assess(now, age_max, MarketStatus::Open, pause) {
                announce(Priced::Asset { asset: asset.terms.id }, &asset.pricing);
                if !asset.pricing.in_doubt() {
                    asset.supply.before_fall.clear();
                }
                let step = gap(low, asset.pricing.low());
                self.fund.survey.drift(worth_floor(asset.claimed, step, Rate::ZERO));
            }
        }
        self.listings.epoch += u64::from(changed);
        if self.links.awaited.has_prices() {
            let heard = self.listings.priced().filter(|(_, it)| it.doubt() != Some(Doubt::Old));
            heard.for_each(|(of, _)| self.links.awaited.stop_awaiting(of));
        }
    }

    pub(crate) fn since(&self, earlier: Stamp) -> Span {
        self.now.since(earlier)
    }
}

pub(crate) fn check_price(price: Price) -> Result<(), Refusal> {
    let sane = (Price(1)..=Price::MAX).contains(&price);
    if sane { Ok(()) } else { Err(Refusal::out_of_range("price")) }
}
