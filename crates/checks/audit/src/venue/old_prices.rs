//! From version 5, prices that turned old together come back into force together, unless the first
//! of them has waited for `price_age_max`.

use std::collections::BTreeMap;

use wire::*;

use super::Venue;
use super::prices::Named;
use crate::report::{Findings, require};

/// The prices that the audit saw turn old.
#[derive(Default)]
pub struct OldPrices {
    each: BTreeMap<Priced, OldPrice>,
    /// The earliest that a market began to wait which has been halted or delisted since. The wait still
    /// counts from then.
    halted_waits_from: Option<Stamp>,
}

struct OldPrice {
    /// Unknown if it was suspect, as it may have turned old before that too.
    since: Option<Stamp>,
    /// The earliest that the venue may have had a new price for it.
    reported: Option<Stamp>,
    /// The lowest and the highest median that it has had since.
    medians: Option<(Price, Price)>,
    /// Whether a price may have been waiting when its market was halted.
    outlasts_halt: bool,
}

impl Venue {
    pub(super) fn note_doubt_for_old_prices(&mut self, of: Priced, doubt: Option<Doubt>) {
        if doubt == Some(Doubt::Halted) {
            self.note_halt_in_a_wait(of);
            // A price that was waiting still comes into force, and no other does.
            let none =
                OldPrice { since: None, reported: None, medians: None, outlasts_halt: false };
            let is_fresh = self.reports.is_fresh(of, &self.world.terms);
            let old = self.old_prices.each.remove(&of).map(|it| OldPrice {
                since: None,
                reported: it.reported.or(Some(self.now.stamp)),
                outlasts_halt: it.medians.is_some() || is_fresh,
                ..it
            });
            let old = if self.doubts.of(of) == Some(Doubt::Old) { old } else { Some(none) };
            return self.old_prices.each.extend(old.map(|it| (of, it)));
        }
        // A price that may have waited through a halt goes on waiting once its market reopens.
        let may_still_wait = doubt == Some(Doubt::Old)
            && self.doubts.of(of) == Some(Doubt::Halted)
            && self
                .old_prices
                .each
                .get(&of)
                .is_none_or(|it| it.outlasts_halt && it.medians.is_some());
        if may_still_wait {
            return;
        }
        self.old_prices.each.remove(&of);
        let price = match of {
            Priced::Market { market } => self.world.scene.mark(market),
            Priced::Asset { asset } => self.world.scene.price(asset),
        };
        let was_suspect = matches!(self.doubts.of(of), Some(Doubt::Suspect { .. }));
        // A jump that has just been accepted may be waiting for another.
        let may_be_accepted =
            was_suspect && (self.lacks_reports() || self.reports.is_fresh(of, &self.world.terms));
        if doubt == Some(Doubt::Old)
            && !may_be_accepted
            && price > Price::ZERO
            && self.version.has(Change::LossesAwaitPrices)
        {
            // In a pause, a price may have been accepted before it turned old.
            let (since, is_paused) = (self.now.stamp, self.sweep.pause.is_some());
            let medians = is_paused.then_some((Price::ZERO, Price::MAX));
            let reported = is_paused.then_some(since);
            let since = (!was_suspect).then_some(since);
            self.old_prices
                .each
                .insert(of, OldPrice { since, reported, medians, outlasts_halt: false });
        }
    }

    fn note_halt_in_a_wait(&mut self, of: Priced) {
        let OldPrices { each, halted_waits_from } = &mut self.old_prices;
        let now = self.reports.is_fresh(of, &self.world.terms).then_some(self.now.stamp);
        let from = each.get(&of).map_or(Some(Stamp(0)), |it| it.reported.or(now));
        let from = from.filter(|_| self.doubts.of(of) == Some(Doubt::Old));
        *halted_waits_from = halted_waits_from.iter().copied().chain(from).min();
    }

    /// Ends a block.
    pub(super) fn note_reports_of_old_prices(&mut self) {
        // Prices that come back unchanged end a wait too, though none moves.
        let is_away = |of| matches!(self.doubts.of(of), Some(Doubt::Old | Doubt::Suspect { .. }));
        if self.old_prices.halted_waits_from.is_some()
            && (self.block.ends_wait_for_prices || !self.world.priced().any(is_away))
        {
            self.old_prices.halted_waits_from = None;
        }
        let all = self.old_prices.each.iter_mut();
        for (&of, old) in
            all.filter(|it| self.doubts.of(*it.0) == Some(Doubt::Old) || it.1.reported.is_some())
        {
            if self.reports.is_fresh(of, &self.world.terms) {
                old.reported.get_or_insert(self.now.stamp);
            }
            // The reports that it has just outlived are no new price.
            let last = match of {
                Priced::Asset { asset } if old.medians.is_none() => {
                    Some(self.world.scene.price(asset))
                }
                _ => None,
            };
            for median in self.reports.medians(of, &self.world.terms).filter(|it| Some(*it) != last)
            {
                let (low, high) = old.medians.unwrap_or((median, median));
                old.medians = Some((low.min(median), high.max(median)));
            }
        }
    }

    /// Whether the venue may have accepted `price`, or a step toward it, and kept it out of force.
    pub(super) fn may_have_waited(&self, of: Priced, price: Price) -> bool {
        let is_median = || self.reports.supports(of, price, &self.world.terms);
        let was_median = |it: &OldPrice| {
            it.medians.is_some_and(|it| (it.0..=it.1).contains(&price) || is_median())
        };
        matches!(self.doubts.of(of), Some(Doubt::Old | Doubt::Halted))
            && self.old_prices.each.get(&of).is_none_or(was_median)
            && self.version.has(Change::LossesAwaitPrices)
    }

    /// The most that the venue can have heard of a price since it turned old, if the audit saw that.
    pub(super) fn highest_median_while_old(&self, of: Priced) -> Option<Price> {
        let earlier = self.old_prices.each.get(&of)?.medians.map(|(_, high)| high);
        self.reports.medians(of, &self.world.terms).chain(earlier).max()
    }

    /// Whether an outage may have stretched that wait, so that the price has taken several steps.
    pub(super) fn may_have_waited_long(&self, of: Priced) -> bool {
        let waited = |it: &OldPrice| it.reported.map_or(0, |at| self.now.stamp.since(at).0);
        self.old_prices
            .each
            .get(&of)
            .is_none_or(|it| waited(it) > self.world.terms.price_age_max.0.saturating_mul(2))
    }

    /// Checks a price that moves.
    pub(super) fn check_return(&mut self, of: Priced, out: &mut Findings) {
        self.block.ends_wait_for_prices |=
            matches!(self.doubts.of(of), Some(Doubt::Old | Doubt::Halted))
                && self.doubts.final_price(of).is_none();
        let (all, terms) = (&self.old_prices.each, &self.world.terms);
        // The doubts that an outage causes are declared after its block's prices.
        let is_dropped = |of| self.block.follows_outage && self.doubts.of(of).is_none();
        let since = |of| {
            let dropped =
                (is_dropped(of) && self.doubts.final_price(of).is_none()).then_some(self.now.stamp);
            all.get(&of).and_then(|it| it.since).or(dropped)
        };
        let is_checked = self.version.has(Change::LossesAwaitPrices) && !self.lacks_reports();
        let Some(own) = since(of).filter(|_| is_checked) else { return };
        let mut old = self.world.priced().filter(|it| self.doubts.of(*it) == Some(Doubt::Old));
        let is_over = |from: Option<Stamp>| {
            from.is_some_and(|it| self.now.stamp.since(it) >= terms.price_age_max)
        };
        let may_be_over = is_over(self.old_prices.halted_waits_from)
            || old.any(|of| all.get(&of).is_none_or(|it| is_over(it.reported)));
        let awaited = self.world.priced().find(|other| {
            since(*other).is_some_and(|it| it.0.abs_diff(own.0) <= terms.price_age_max.0)
                && !self.reports.is_fresh(*other, terms)
        });
        if let Some(other) = awaited {
            require!(
                out,
                may_be_over || self.doubts.final_price(of).is_some(),
                BadPrice,
                "{} came back without waiting for {}",
                Named(of),
                Named(other)
            );
        }
    }
}
