//! The prices at which a repair turns units into cash.

use std::collections::BTreeMap;

use wire::*;

use super::excess;
use crate::report::{Findings, require};
use crate::venue::Venue;
use crate::venue::links::Lean;
use crate::wide::{Wide, ZERO, wide};

/// A paused venue accepts prices with no event, so the audit goes by the reports.
#[derive(Default)]
pub struct PausedReports {
    /// The lowest and the highest report of each price in this pause.
    ranges: BTreeMap<Priced, [Price; 2]>,
    /// Whether those are all the reports since a restore, and no others.
    is_from_restore: bool,
    restored_at: Option<Stamp>,
}

fn widened([low, high]: [Price; 2], price: Price) -> [Price; 2] {
    [low.min(price), high.max(price)]
}

impl Venue {
    /// Begins a block.
    pub(in crate::venue) fn follow_pause(&mut self, events: &[Event]) {
        let reports = &mut self.repairs.reports;
        if let Some(Event::Restored { .. }) = events.first() {
            let restored_at = Some(self.now.stamp);
            *reports =
                PausedReports { ranges: BTreeMap::new(), is_from_restore: true, restored_at };
        } else if self.sweep.pause.is_none() {
            *reports =
                PausedReports { restored_at: reports.restored_at, ..PausedReports::default() };
        }
    }

    /// Must come before the report is taken.
    pub(in crate::venue) fn note_report_in_pause(&mut self, prices: &[(Priced, Price)]) {
        let is_from_restore = self.repairs.reports.is_from_restore;
        if self.sweep.pause.is_none() && !is_from_restore {
            return;
        }
        for &(of, price) in prices {
            let earlier = self.latest_reports(of).filter(|_| !is_from_restore);
            let range = self.repairs.reports.ranges.entry(of).or_insert([price; 2]);
            *range = earlier.chain([price]).fold(*range, widened);
        }
    }

    pub(super) fn latest_reports(&self, of: Priced) -> impl Iterator<Item = Price> + use<> {
        self.reports.range(of).into_iter().flat_map(<[Price; 2]>::from)
    }

    /// The lowest and the highest that an asset's accepted price may be.
    pub(in crate::venue) fn accepted_range(&self, asset: AssetId) -> [Price; 2] {
        let (of, in_force) = (Priced::Asset { asset }, [self.world.scene.price(asset); 2]);
        let reported = self.repairs.reports.ranges.get(&of).into_iter().flatten().copied();
        match self.sweep.pause {
            // An old price that has been reported again may be waiting for others to come back.
            None if self.doubts.of(of) == Some(Doubt::Old) => {
                self.latest_reports(of).fold(in_force, widened)
            }
            None => in_force,
            Some(_) if self.lacks_reports() => [Price(1), Price::MAX],
            Some(_) => reported.chain(self.latest_reports(of)).fold(in_force, widened),
        }
    }

    /// The highest price at which held units may be settled.
    pub(in crate::venue) fn highest_accepted(&self, asset: AssetId) -> Price {
        match self.version >= Change::RepairKeepsValues.since() {
            true => self.accepted_range(asset)[1],
            false => self.world.scene.price(asset),
        }
    }

    /// From version 3, a statement is applied only if each unit that moves cash has a price.
    pub(super) fn can_value(&self, ledger: LedgerId, said: &[Difference]) -> bool {
        let has_price = |asset| {
            self.world.is_home(asset, ledger) && self.world.scene.price(asset) > Price::ZERO
        };
        let is_valued =
            |it: &Difference| matches!(it.subject, Subject::Claim { .. }) || has_price(it.asset);
        self.version < Version::V3 || said.iter().all(is_valued)
    }

    /// From version 5, no units are turned into cash at a suspect price, or at a backup's.
    pub(super) fn is_unsure(&self, said: &[Difference], lean: Lean) -> bool {
        if !self.version.has(Change::RepairKeepsValues) {
            return self.has_fallen(said, lean);
        }
        let PausedReports { restored_at, is_from_restore, ranges } = &self.repairs.reports;
        let is_recent = |it| self.now.stamp.since(it) <= self.world.terms.price_age_max;
        let mut valued = said.iter().filter(|it| !matches!(it.subject, Subject::Claim { .. }));
        valued.any(|&Difference { asset, .. }| {
            let of = Priced::Asset { asset };
            match (self.doubts.of(of), lean) {
                (Some(Doubt::Suspect { .. }), _) => true,
                (_, Lean::Surely) => *is_from_restore && !ranges.contains_key(&of),
                (doubt, Lean::Maybe) => {
                    doubt.is_some() || restored_at.is_some_and(is_recent) || self.lacks_reports()
                }
            }
        })
    }

    /// In version 4, units that may be held are not turned into cash while their fall is unconfirmed.
    fn has_fallen(&self, said: &[Difference], lean: Lean) -> bool {
        let may_be_held = |it: &&Difference| match it.subject {
            Subject::Claim { .. } => false,
            Subject::Seized if it.stated > it.booked => true,
            _ => self.held.pooled(it.asset) > ZERO,
        };
        self.is_v4()
            && said.iter().filter(may_be_held).any(|&Difference { asset, .. }| match lean {
                Lean::Surely => self.reported_fall(asset).is_some(),
                Lean::Maybe => self.lowest_reported(asset) < self.world.scene.price(asset),
            })
    }

    /// From version 5, the units that a ledger has forgotten seizing get their conversion fee back, but
    /// for any that it has also forgotten paying out. Returns those units, and the fee.
    fn fee_refund(&self, difference: &Difference, of_holding: &[Difference]) -> (Wide, Rate) {
        let lost = |it: &Difference| (-excess(it.booked, it.stated)).max(ZERO);
        let unpaid: Wide =
            of_holding.iter().filter(|it| it.subject == Subject::Paid).map(lost).sum();
        let terms = self.world.asset(difference.asset).filter(|_| {
            difference.subject == Subject::Seized
                && self.version >= Change::RepairKeepsValues.since()
        });
        terms.map_or((ZERO, Rate::ZERO), |it| {
            ((lost(difference) - unpaid).max(ZERO), it.conversion_fee)
        })
    }

    /// A difference moves its account's cash by what it is worth at the last price. From version 4,
    /// that may be a lower one which a pause has kept out of force, and from version 5 a higher one.
    pub(super) fn check_correction(
        &self,
        ledger: LedgerId,
        statement: &Statement,
        difference: &Difference,
        of_holding: &[Difference],
        out: &mut Findings,
    ) {
        let Difference { account, asset, subject, booked, stated, cash } = *difference;
        let units = match subject {
            Subject::Claim { .. } => ZERO,
            _ if !self.world.is_home(asset, ledger) => ZERO,
            Subject::Seized | Subject::Pool => excess(booked, stated),
            Subject::Paid => -excess(booked, stated),
        };
        let price = self.world.scene.price(asset);
        let may_be_lower = self.is_v4() && self.sweep.pause.is_some();
        let lowest = if may_be_lower { self.lowest_reported(asset) } else { price };
        let PausedReports { is_from_restore, ranges, .. } = &self.repairs.reports;
        let of = Priced::Asset { asset };
        // An audit usually starts from the state just after a restore.
        let is_outdated = *is_from_restore
            || self.sweep.pause == Some(Pause::Restored)
                && !self.lacks_reports()
                && self.reports.is_settled(of, &self.world.terms);
        let since_restore = ranges.get(&of).filter(|_| is_outdated);
        let prices = match self.version.has(Change::RepairKeepsValues) {
            // It may have been refused for a price from before any report that the audit has seen.
            true if !statement.applied && self.sweep.pause.is_some() => return,
            true => since_restore.copied().unwrap_or_else(|| self.accepted_range(asset)),
            false => [lowest, price],
        };
        let (refunded, fee) = self.fee_refund(difference, of_holding);
        let [one, other] =
            prices.map(|price| units.times(price) + refunded.times(price).times(fee));
        let rounding = if refunded > ZERO && fee > Rate::ZERO { 3 } else { 1 };
        let due = wide(cash).clamp(one.min(other), one.max(other));
        require!(
            out,
            wide(cash).is_near(due, rounding) && (subject != Subject::Pool || account == Key::FUND),
            WrongRepair,
            "{account}'s cash moves by ${cash} for its {subject:?} in asset {asset}, and ${due} is due"
        );
    }
}
