//! Takes in the reporters' prices, and the readings of their clocks.

use ledger::{Context, Uncounted};
use wire::{
    Action, AssetPrice, Command, Done, Downtime, Key, ListedReporter, MarketPrice, Outcome, Priced,
    Refusal, Span, Stamp,
};

use crate::Venue;
use crate::oracle::check_price;
use crate::parts::Shared;
use crate::state::pricing::{Pricing, Report};
use crate::state::reporting::Lead;

impl Venue {
    /// Comes before the rest of the block, so that no price is fresh while the bounds miss any time.
    pub(crate) fn read_clocks(&mut self, context: &Context, commands: &[&Command]) -> Uncounted {
        let (now, reporters) = (&context.block, &self.shared.terms.reporters);
        let elapsed = now.stamp.since(self.shared.now);
        let ran = if self.shared.links.is_jump(elapsed) { Span(0) } else { elapsed };
        self.reporting.clocks.begin_block(
            ran,
            context.downtime,
            self.shared.links.any_unmeasured(),
        );
        let before = self.reporting.clocks.uncounted();
        self.reporting.follow_term(now, context.downtime);
        if context.downtime == Downtime::Measured && elapsed > self.shared.terms.price_age_max {
            self.traders.begin_jump(&self.shared, elapsed, &self.reporting.clocks);
        }
        for command in commands {
            if let Action::TimedReport { echo, clock, .. } = command.action
                && reporters.contains(&command.signer)
                && self.reporting.is_recent(echo, now, self.shared.terms.price_age_max)
            {
                let lead = Lead::of(clock, echo, now.stamp);
                self.traders.judge_jump(&self.shared, now.stamp, command.signer, lead);
                self.reporting.clocks.hear(
                    command.signer,
                    lead,
                    self.shared.links.protocol.stale_after,
                );
            }
        }
        let patience = self.shared.links.full_outage_wait();
        self.reporting.clocks.time_outage(reporters, patience);
        let after = self.reporting.clocks.uncounted();
        if context.downtime != Downtime::Measured {
            self.traders.note_switches_in_outage(&self.shared, now.stamp);
        } else if !self.reporting.clocks.has_outage() {
            self.traders.forget_switches_in_outage();
        }
        if after > before {
            self.traders.shorten_switches(&self.shared, now.stamp, after);
        }
        Uncounted { before, after }
    }

    pub(crate) fn list_reporters(&self) -> Vec<ListedReporter> {
        let Shared { terms, now, .. } = &self.shared;
        let list = |key: &Key| {
            let reported_at = self.reporting.reported_at(key);
            let silent = reported_at.is_none_or(|it| now.since(it) > terms.price_age_max);
            ListedReporter { key: *key, reported_at, silent }
        };
        terms.reporters.iter().map(list).collect()
    }

    pub(crate) fn take_report(&mut self, context: &Context, report: &Command) -> Outcome {
        let seat =
            self.shared.terms.reporters.iter().position(|reporter| *reporter == report.signer);
        let seat = seat.ok_or(Refusal::NotAllowed)? as u8;
        let is_recent =
            |echo| self.reporting.is_recent(echo, &context.block, self.shared.terms.price_age_max);
        match &report.action {
            Action::TimedReport { markets, assets, echo, clock } if is_recent(*echo) => {
                let is_overtaken = self.reporting.is_overtaken(report.signer, *echo, *clock);
                self.shared.listings.stir();
                self.shared.hear_prices(seat, echo.stamp, is_overtaken, markets, assets)
            }
            Action::Report { .. } if report.request.marked_version().is_none() => {
                Err(Refusal::invalid(
                    "this venue takes only a timed_report: upgrade `tidewater oracle` or the \
                     reporter's client library, and any gateway that it uses",
                ))
            }
            // Reporters go on after this refusal, and stop at one that may not be retried.
            _ => Err(Refusal::PricesStale),
        }
    }
}

impl Shared {
    pub(crate) fn pricing_of(&mut self, priced: Priced) -> Result<&mut Pricing, Refusal> {
        match priced {
            Priced::Market { market } => {
                self.listings.market(market)?;
                Ok(&mut self.listings[market].pricing)
            }
            Priced::Asset { asset } => {
                self.listings.asset(asset)?;
                Ok(&mut self.listings[asset].pricing)
            }
        }
    }

    /// One bad price stops no other. The report is refused only if it has no good one.
    fn hear_prices(
        &mut self,
        seat: u8,
        stamp: Stamp,
        is_overtaken: bool,
        markets: &[MarketPrice],
        assets: &[AssetPrice],
    ) -> Outcome {
        let prices = (markets.iter().map(|it| (Priced::Market { market: it.market }, it.price)))
            .chain(assets.iter().map(|it| (Priced::Asset { asset: it.asset }, it.price)));
        let (mut skipped, mut refusals) = (vec![], vec![]);
        for (of, price) in prices {
            match self.pricing_of(of).and_then(|pricing| check_price(price).and(Ok(pricing))) {
                Ok(pricing) if is_overtaken && pricing.has_report_after(seat, stamp) => {
                    skipped.push(of)
                }
                Ok(pricing) => pricing.hear(Report { seat, price, stamp }),
                Err(refusal) => {
                    skipped.push(of);
                    refusals.push(refusal);
                }
            }
        }
        match skipped.len() {
            0 => Ok(Done::Accepted),
            _ if refusals.len() == markets.len() + assets.len() => Err(refusals.swap_remove(0)),
            _ => Ok(Done::PartlyReported { skipped }),
        }
    }
}
