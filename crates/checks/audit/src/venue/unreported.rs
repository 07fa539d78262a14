//! Units that were locked while a report was overdue. In version 5 they pay only what no other
//! claim could, and nothing that was asked for, until the next report. Their worse value is zero.
//! From version 6 that holds only for a lock while a pause hides a fall. From version 7, any lock since the last
//! report keeps its value, and pays nothing unless it has lapsed.

use std::collections::BTreeMap;

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::links::Lean;
use super::margin::Counting;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// A report is overdue once the last is `price_age_max` divided by this old.
const OVERDUE_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct Unreported {
    /// When each asset's report may last have been overdue.
    overdue_at: BTreeMap<AssetId, Stamp>,
    /// For each asset, at least what its owners held before a lock that is surely unreported.
    held_before: BTreeMap<AssetId, BTreeMap<Key, Amount>>,
}

impl Venue {
    fn overdue_after(&self) -> Span {
        Span(self.world.terms.price_age_max.0 / OVERDUE_DIVISOR)
    }

    /// Must be called before the model takes the reports of the block that is stamped `now`. The
    /// venue may read a report a pace late.
    pub(super) fn note_overdue_reports(&mut self, now: Stamp) {
        let late = now.after(self.world.protocol.pace);
        let locks_wait = !self.version.has(Change::LocksCountAtOnce);
        let is_noted = locks_wait || self.version.has(Change::NewUnitsAwaitAReport);
        self.unreported.held_before.retain(|_, _| is_noted);
        for asset in self.world.assets() {
            let ages = self.reports.ages(Priced::Asset { asset }, late, &self.world.terms);
            let timely = ages.filter(|age| *age <= self.overdue_after()).count();
            if self.hidden_fall(asset).is_some()
                || locks_wait && timely <= self.world.terms.reporters.len() / 2
                || !self.reports.is_settled(Priced::Asset { asset }, &self.world.terms)
            {
                self.unreported.overdue_at.insert(asset, now);
            }
        }
    }

    /// The lowest price that a pause may be keeping out of force, if that is below the asset's.
    pub(super) fn hidden_fall(&self, asset: AssetId) -> Option<Price> {
        self.sweep.pause.filter(|_| self.version.has(Change::UnreportedUnitsCoverNothing))?;
        let range = self.reports.range(Priced::Asset { asset }).filter(|_| !self.lacks_reports());
        Some(range.unwrap_or_default().0).filter(|low| *low < self.world.scene.price(asset))
    }

    /// The most that such falls take off the solvency of an account, whose units may be unreported.
    pub(super) fn lost_in_hidden_falls(&self, book: &Book) -> Wide {
        let lost = |asset| {
            let low = self.hidden_fall(asset)?;
            let fetch = self.world.fetches(asset, book.units(asset));
            Some(fetch - fetch.share(wide(low), wide(self.world.scene.price(asset))))
        };
        match self.may_have_locked_in_pause(book) {
            true => self.world.assets().filter_map(lost).sum(),
            false => ZERO,
        }
    }

    /// From version 7, a doubt about an asset ends the wait for its report.
    pub(super) fn forget_unreported(&mut self, asset: AssetId) {
        if self.version.has(Change::NewUnitsAwaitAReport) {
            self.unreported.held_before.remove(&asset);
        }
    }

    pub(super) fn vouch(&mut self, prices: &[(Priced, Price)]) {
        let is_reported = |asset| prices.iter().any(|(of, _)| *of == Priced::Asset { asset });
        self.unreported.held_before.retain(|asset, _| !is_reported(*asset));
    }

    pub(super) fn may_be_unreported(&self, book: &Book, asset: AssetId) -> bool {
        let wait = self.overdue_after().0 + self.world.protocol.pace.0;
        let overdue_at = self.unreported.overdue_at.get(&asset);
        self.version.has(Change::UnsureUnitsPayLast)
            && (self.falls.may_have_locked_since_a_report(book)
                || self.may_have_locked_in_pause(book))
            && overdue_at.is_some_and(|at| self.now.stamp.since(*at).0 <= wait)
            || self.may_await_a_report(book, asset)
    }

    /// Whether it may have locked since the last report that the venue has read, which may be a pace late.
    fn may_await_a_report(&self, book: &Book, asset: AssetId) -> bool {
        if !self.version.has(Change::NewUnitsAwaitAReport)
            || !self.falls.may_have_locked_since_a_report(book)
        {
            return false;
        }
        let (of, terms) = (Priced::Asset { asset }, &self.world.terms);
        let mut ages = Vec::from_iter(self.reports.ages(of, self.now.stamp, terms));
        ages.sort_unstable();
        let unread = |age: &Span| age.0.saturating_add(2 * self.world.protocol.pace.0);
        let locked_for = self.now.stamp.since(self.falls.last_possible_lock(book)).0;
        self.doubts.of(of).is_none()
            && (ages.get(terms.reporters.len() / 2).is_none_or(|it| locked_for <= unread(it))
                || !self.reports.is_settled(of, terms))
    }

    /// Whether a liquidation may be waiting for a report, so that new units can pay the account's debt.
    pub(super) fn may_await_a_report_to_pay(&self, book: &Book) -> bool {
        let (now, slack) = (self.world.now(), book.rounding() + wide(Usd::whole(1)));
        let debt = -now.standing(book).balance();
        // Paying frees the haircut on what it takes.
        let could_cure = |it: &Held| {
            let fetch = self.world.fetches(it.asset, it.amount);
            let freed = (fetch - now.after_haircut(it.asset, it.amount)).max(ZERO);
            self.outlook(book, Lean::Maybe).sure_lack()
                <= debt.share(freed, fetch + Wide(1)) + slack
        };
        debt > ZERO
            && book.claims.iter().any(|it| self.may_await_a_report(book, it.asset))
            && book.claims.iter().any(could_cure)
    }

    pub(super) fn may_have_unreported_units(&self, book: &Book) -> bool {
        self.world
            .assets()
            .any(|it| self.may_be_unreported(book, it) && book.units(it) > Amount::ZERO)
    }

    /// The units of each asset that give an account credit, and are surely unreported.
    fn unreported_units(&self, account: Key) -> impl Iterator<Item = (AssetId, Amount)> {
        let assets = self.unreported.held_before.iter().filter(|(asset, _)| {
            self.doubts.of(Priced::Asset { asset: **asset }).is_none()
                && self.version.has(Change::UnreportedUnitsCoverNothing)
                && !self.version.has(Change::LocksCountAtOnce)
        });
        assets.filter_map(move |(&asset, owners)| {
            let (held, now) = (owners.get(&account)?, self.world.now());
            let claims = self.book(account).claims.iter();
            let live = claims
                .filter(|it| it.asset == asset && now.counts(it.lien, it.expiry, Counting::Credit));
            let live = live.fold(0, |sum: u64, it| sum.saturating_add(it.amount.0));
            Some((asset, Amount(live.saturating_sub(held.0))))
        })
    }

    pub(super) fn unreported_credit(&self, account: Key) -> Wide {
        let credit = |(asset, units)| self.world.now().after_haircut(asset, units);
        self.unreported_units(account).map(credit).sum()
    }

    pub(super) fn unreported_fetch(&self, account: Key) -> Wide {
        self.unreported_units(account).map(|(asset, units)| self.world.fetches(asset, units)).sum()
    }

    /// Must be called before a lock adds to an account's claims.
    pub(super) fn note_unreported_lock(&mut self, account: Key, asset: AssetId) {
        let (of, terms) = (Priced::Asset { asset }, &self.world.terms);
        let newest = self.reports.ages(of, self.now.stamp, terms).min();
        let is_read = |arrival| self.now.stamp.since(arrival) > self.world.protocol.pace;
        let is_unreported = match self.version.has(Change::NewUnitsAwaitAReport) {
            true => {
                self.doubts.of(of).is_none() && self.reports.last_arrival(of).is_some_and(is_read)
            }
            false => {
                newest > Some(self.overdue_after()) && !self.version.has(Change::LocksCountAtOnce)
            }
        };
        // A statement may only be putting units back.
        if is_unreported && self.block.restated.is_empty() {
            let held = self.book(account).units(asset);
            self.unreported.held_before.entry(asset).or_default().entry(account).or_insert(held);
        }
    }

    pub(super) fn check_unreported_seized(
        &mut self,
        account: Key,
        it: &Seizure,
        out: &mut Findings,
    ) {
        let Seizure { id, asset, amount, reason, .. } = *it;
        let owners = self.unreported.held_before.get_mut(&asset);
        let Some(held) = owners.and_then(|it| it.get_mut(&account)) else { return };
        let held = std::mem::replace(held, *held - amount.min(*held));
        let is_in_doubt = self.doubts.of(Priced::Asset { asset }).is_some();
        if amount <= held || is_in_doubt || !self.version.has(Change::UnsureUnitsPayLast) {
            return;
        }
        let book = self.book(account);
        if self.version.has(Change::NewUnitsAwaitAReport) {
            let has_lapsed =
                self.world.now().lapsed_claims(book).any(|claim| claim.lien == it.lien);
            let early = amount - held;
            require!(
                out,
                has_lapsed,
                SeizedTooMuch,
                "seizure {id} takes {early} that no report has vouched for"
            );
            return;
        }
        let added = self.world.fetches(asset, book.units(asset).max(held) - held);
        let short = match reason {
            SeizureReason::PoolShort | SeizureReason::Chosen => ZERO,
            _ => (added - self.world.now().solvency(book).0 - self.cash_due(account)).max(ZERO),
        };
        let others = self.fetch_of_added_units(account);
        require!(
            out,
            self.world.fetches(asset, amount - held - Amount(1)) < short + others + book.rounding(),
            SeizedTooMuch,
            "seizure {id} takes {} that no report has vouched for, and the other claims lack ${short}",
            wide(amount - held)
        );
    }
}
