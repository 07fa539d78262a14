//! Prices. Reports become a median, which is accepted unless it jumps, and
//! accepted prices become marks and collateral prices, at most once a `pace`.

use ledger::Context;
use wire::{
    Amount, AssetPrice, Change, Doubt, Event, MarketPrice, MarketStatus, Price, Priced, Rate,
    Refusal, Size, Span,
};

use crate::Venue;
use crate::loss::watch::Moves;
use crate::math::{fine, gap, magnitude, value_ceil, worth_floor};
use crate::parts::Shared;
use crate::state::pricing::Pricing;
use crate::state::stops::Due;

impl Shared {
    /// Reports do not outlive an outage. One does not renew the wait for a price, and uses up at most a quarter.
    pub(crate) fn forget_prices_after_outage(&mut self, elapsed: Span) {
        let was_down = self.links.is_jump(elapsed);
        let passed = if was_down { elapsed.min(Span(self.price_wait().0 / 4)) } else { elapsed };
        self.awaited_prices.age(passed);
        self.old_prices.age(&self.listings, passed);
        if was_down {
            self.old_prices.skip_outage(elapsed);
            self.forget_prices();
        }
    }

    /// Drops every report. Each price that this makes old is awaited, for as long as a report may last.
    pub(crate) fn forget_prices(&mut self) {
        self.listings.stir();
        let wait = self.price_wait();
        for (of, _) in self.listings.priced().filter(|(_, it)| !it.is_missing()) {
            self.awaited_prices.add(of, wait);
        }
        self.listings.pricings().for_each(Pricing::forget);
        self.old_prices.add_all(&self.listings, self.now);
    }

    fn follow_reports_since_restore(&mut self, context: &Context) {
        let (Some(age), assets) = (context.since_restore, &self.listings.assets) else { return };
        if context.restored {
            self.unreported_since_restore = assets.iter().map(|it| it.terms.id).collect();
        }
        self.unreported_since_restore
            .retain(|it| !assets[it.index()].pricing.was_heard_within(age, self.now));
    }

    fn price_wait(&self) -> Span {
        self.terms.price_age_max.min(self.links.full_outage_wait())
    }

    /// Returns whether any median has moved.
    fn read_reports(&mut self) -> bool {
        let moved = self.read_halted_markets();
        let markets = self.listings.markets.iter_mut();
        let markets = markets.filter(|it| it.takes_reports()).map(|it| &mut it.pricing);
        let assets = self.listings.assets.iter_mut().map(|it| &mut it.pricing);
        let read =
            (markets.chain(assets)).fold(false, |moved, it| it.read(self.now, &self.terms) | moved);
        // A pause can keep a price old while the reports move its worse values.
        let is_hidden = read && self.pause.is_some();
        self.listings.epoch += u64::from(is_hidden);
        moved | read
    }

    fn read_halted_markets(&mut self) -> bool {
        let halted =
            self.listings.markets.iter_mut().filter(|it| it.status == MarketStatus::Halted);
        halted.fold(false, |moved, it| it.pricing.read_halted(self.now, &self.terms) | moved)
    }

    /// A median that is held back moves credit and worse values, though an old or halted price's doubt
    /// does not name it. `before` has each price's last one.
    fn announce_held_back(&mut self, context: &mut Context, before: Vec<Option<Price>>) {
        let mut changed = false;
        for ((of, pricing), before) in self.listings.priced().zip(before) {
            if pricing.is_missing() && pricing.held_back() != before {
                context.emit(Event::PriceHeldBack { of, reported: pricing.held_back() });
                changed = true;
            }
        }
        self.listings.epoch += u64::from(changed);
    }
}

impl Venue {
    /// Sets the prices that this whole block is judged at.
    pub(crate) fn update_prices(&mut self, context: &mut Context) {
        let Shared { now, listings, old_prices, pause, .. } = &self.shared;
        if pause.is_some()
            || !listings.is_quiet(*now)
            || old_prices.any_waiting(listings)
            || !self.traders.claims.rare.before_falls.is_empty()
        {
            self.shared.listings.stir();
            let held_back = self.shared.listings.priced().map(|(_, it)| it.held_back()).collect();
            self.rederive(context, Self::take_prices);
            self.shared.announce_held_back(context, held_back);
        }
    }

    fn take_prices(&mut self, context: &mut Context) {
        if self.shared.now.since(self.reporting.moved) >= self.shared.links.protocol.pace
            && self.shared.read_reports()
        {
            self.reporting.moved = self.shared.now;
        }
        self.shared.follow_reports_since_restore(context);
        if self.shared.pause.is_none() || self.shared.is_closed() {
            self.move_prices(context);
        }
    }

    /// A closed venue takes only the first price of an asset, without which its link cannot be repaired.
    fn move_prices(&mut self, context: &mut Context) {
        let (mut markets, mut assets, mut moves) = (vec![], vec![], Moves::default());
        let Shared { now, terms, listings, old_prices, .. } = &self.shared;
        let could_save = |of| match of {
            Priced::Market { market } => self.books[market].open_interest > Size::ZERO,
            Priced::Asset { asset } => {
                self.treasury[asset].claimed > Amount::ZERO
                    && listings[asset].pricing.has_suspect_rise()
            }
        };
        let must_wait = old_prices.must_wait(listings, *now, terms.price_age_max, could_save);
        let waits = |of| must_wait && self.shared.old_prices.contains(of);
        let is_closed = self.shared.is_closed();
        for market in self.shared.listings.markets.iter_mut().filter(|_| !is_closed) {
            if market.status != MarketStatus::Delisted
                && waits(Priced::Market { market: market.terms.id })
            {
                continue;
            }
            let Some(old) = market.pricing.advance() else { continue };
            let (id, price) = (market.terms.id, market.pricing.price);
            if old == Price::ZERO {
                market.anchor = fine(price);
            }
            if market.is_open() {
                let [old, new] = [old, price].map(|mark| Due::at(mark, self.shared.now));
                self.books.move_mark(market.terms.id, old, new, self.traders.orders.arrivals);
            }
            markets.push(MarketPrice { market: id, price });
            moves.market(id, old, price);
            self.treasury
                .fund
                .survey
                .drift(value_ceil(magnitude(self.books[id].open_interest), gap(old, price)));
        }
        for asset in &mut self.shared.listings.assets {
            if waits(Priced::Asset { asset: asset.terms.id })
                || is_closed && asset.pricing.known_price().is_some()
            {
                continue;
            }
            let Some(old) = asset.pricing.advance() else { continue };
            let price = asset.pricing.price;
            assets.push(AssetPrice { asset: asset.terms.id, price });
            moves.asset(old, price);
            let claimed = self.treasury[asset.terms.id].claimed;
            self.treasury.fund.survey.drift(worth_floor(claimed, gap(old, price), Rate::ZERO));
        }
        if markets.is_empty() && assets.is_empty() {
            return;
        }
        self.traders.queues.watch.charge(&moves, &mut self.books);
        self.traders.queues.trails.note_new_marks();
        self.begin_sweep();
        self.shared.listings.epoch += 1;
        context.emit(Event::Prices { markets, assets });
    }

    /// Works out which prices are in doubt, by the terms now in force, and announces any change.
    pub(crate) fn assess_prices(&mut self, context: &mut Context) {
        let (now, age_max, mut changed) = (self.shared.now, self.shared.terms.price_age_max, false);
        let pause = self.shared.pause;
        let mut announce = |of, pricing: &Pricing| {
            context.emit(Event::Doubt { of, doubt: pricing.doubt() });
            changed = true;
        };
        for market in &mut self.shared.listings.markets {
            let (of, before) = (Priced::Market { market: market.terms.id }, market.pricing.doubt());
            if market.pricing.assess(now, age_max, market.status, pause) {
                announce(of, &market.pricing);
                if before == Some(Doubt::Halted)
                    && market.pricing.is_suspect()
                    && self.shared.version.has(Change::ReopenedMarketsWait)
                {
                    self.shared.old_prices.add_reopened(of, now);
                }
                if before.is_none() {
                    let last = Due::at(market.mark(), now);
                    self.books.move_mark(
                        market.terms.id,
                        last,
                        Due::NOTHING,
                        self.traders.orders.arrivals,
                    );
                }
            }
        }
        for asset in &mut self.shared.listings.assets {
            let (low, backed) = (asset.pricing.low(), self.shared.reserves.backed(&asset.terms));
            let is_share_new = std::mem::replace(&mut asset.pricing.backed, backed) != backed;
            let is_doubt_new = asset.pricing.assess(now, age_max, MarketStatus::Open, pause);
            if is_doubt_new {
                announce(Priced::Asset { asset: asset.terms.id }, &asset.pricing);
            }
            if is_doubt_new || is_share_new {
                self.shared.listings.epoch += u64::from(!is_doubt_new);
                let step = gap(low, asset.pricing.low());
                let claimed = self.treasury[asset.terms.id].claimed;
                self.treasury.fund.survey.drift(worth_floor(claimed, step, Rate::ZERO));
            }
        }
        self.shared.listings.epoch += u64::from(changed);
        if self.shared.old_prices.any() || changed {
            self.shared.old_prices.follow(&self.shared.listings, now, age_max);
        }
        if self.shared.awaited_prices.any() {
            let heard =
                self.shared.listings.priced().filter(|(_, it)| it.doubt() != Some(Doubt::Old));
            heard.for_each(|(of, _)| self.shared.awaited_prices.remove(of));
        }
    }
}

pub(crate) fn check_price(price: Price) -> Result<(), Refusal> {
    let sane = (Price(1)..=Price::MAX).contains(&price);
    if sane { Ok(()) } else { Err(Refusal::out_of_range("price")) }
}
