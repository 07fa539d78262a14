//! What is locked while its price is in doubt counts once, at the reported price if that is lower.
//! It backs no new risk, pays only what no other claim could, and has the reported price in
//! solvency too. From version 4 it gives no solvency while that price is old. An exported state does
//! not say which units those are, so any of the owner's may be.

use std::collections::BTreeMap;

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::links::Lean;
use super::margin::{Counting, Scene};
use crate::Map;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

#[derive(Default)]
pub struct Falls {
    /// The stamp of the first block that this audit followed. It knows of no lock before that.
    followed_from: Option<Stamp>,
    /// Each price that the last block left out of doubt has been agreed on since this stamp.
    oldest_price: Stamp,
    /// The assets whose prices an outage has made old, and until when each is surely awaited.
    awaited_until: BTreeMap<AssetId, Stamp>,
}

impl Falls {
    /// An audit that has just begun allows for a lock in the block before its first.
    pub fn last_possible_lock(&self, book: &Book) -> Stamp {
        book.locked_at.max(self.followed_from.unwrap_or(Stamp(u64::MAX)))
    }

    pub fn may_have_locked_since_a_report(&self, book: &Book) -> bool {
        book.locked_at >= self.oldest_price
            || self.followed_from.is_none_or(|first| first > self.oldest_price)
    }
}

impl Venue {
    /// Ends a block.
    pub(super) fn note_oldest_price(&mut self) {
        let now = self.now.stamp;
        self.falls.followed_from.get_or_insert(now);
        self.falls.oldest_price = Stamp(now.0.saturating_sub(self.world.terms.price_age_max.0));
    }

    /// Must be called before the model takes a doubt. From version 4, what was locked since the last
    /// report may count as added once a doubt begins.
    pub(super) fn note_doubt_for_falls(&mut self, of: Priced, doubt: Option<Doubt>) {
        let Priced::Asset { asset } = of else { return };
        self.falls.awaited_until.remove(&asset);
        self.forget_unreported(asset);
        if !self.is_v4() || doubt.is_none() || self.doubts.of(of).is_some() {
            return;
        }
        for (account, book) in &mut self.accounts {
            if self.falls.may_have_locked_since_a_report(book)
                && book.claims.iter().any(|it| it.asset == asset)
            {
                book.locked_at = self.now.stamp;
                self.doubts.held_before.insert((asset, *account), None);
            }
        }
        if self.block.follows_outage && doubt == Some(Doubt::Old) {
            let wait = self.world.terms.price_age_max.min(self.outage_wait());
            self.falls.awaited_until.insert(asset, self.now.stamp.after(wait));
        }
    }

    /// Whether an account has a position in an open market, and is surely bankrupt without the value
    /// that its added units have lost.
    pub(super) fn rests_on_added_units(&self, account: Key) -> bool {
        let book = self.book(account);
        let is_open = |market| !self.is_in_doubt(Priced::Market { market }, Lean::Maybe);
        self.is_v4()
            && self.has_price_in_doubt(book)
            && book.positions().any(|it| is_open(it.market))
            && self.solvency(account).1 < -book.rounding() * Wide(2)
    }

    /// A sweep waits for the price of an account's added units, while an outage has left that awaited.
    pub(super) fn require_no_awaited_units(&self, account: Key, out: &mut Findings) {
        let added = self.added_units(account, Lean::Surely, |it| self.world.now().is_live(it));
        for (asset, units) in added {
            let is_awaited =
                self.falls.awaited_until.get(&asset).is_some_and(|until| self.now.stamp < *until)
                    && !self.reports.is_fresh(Priced::Asset { asset }, &self.world.terms);
            require!(
                out,
                units == Amount::ZERO || !is_awaited,
                FalseBreach,
                "{account} was closed as bankrupt while the price of asset {asset} was awaited"
            );
        }
    }

    /// Must be called before a lock adds to an account's claims.
    pub(super) fn note_lock_in_doubt(&mut self, account: Key, asset: AssetId) {
        if self.is_v3() && self.doubts.was_seen_to_begin(Priced::Asset { asset }) {
            // A statement may only be putting units back.
            let held = self.block.restated.is_empty().then(|| self.book(account).units(asset));
            let is_short = self.backed_share(asset).is_some();
            let before = self.doubts.held_before.entry((asset, account)).or_insert(held);
            // Under a short reserve, units that were released come back as added ones.
            if is_short {
                *before = held.min(*before);
            }
        }
    }

    /// How many of an account's units keep the old price, if the audit can tell.
    pub(super) fn held_before_fall(&self, account: Key, asset: AssetId) -> Option<Amount> {
        let has_added_none = || {
            self.doubts.was_seen_to_begin(Priced::Asset { asset })
                || self.fallen_price(self.book(account), asset).is_none()
        };
        let known = self.doubts.held_before.get(&(asset, account)).copied();
        known.unwrap_or_else(|| has_added_none().then_some(Amount(u64::MAX)))
    }

    /// The units of each asset that an account has added during a doubt, among its claims that count.
    fn added_units(
        &self,
        account: Key,
        lean: Lean,
        counts: impl Fn(&Held) -> bool,
    ) -> impl Iterator<Item = (AssetId, Amount)> {
        let (book, mut units) = (self.book(account), Map::<AssetId, u64>::default());
        for claim in book.claims.iter().filter(|it| self.has_any_doubt() && counts(it)) {
            let sum = units.entry(claim.asset).or_default();
            *sum = sum.saturating_add(claim.amount.0);
        }
        units.into_iter().map(move |(asset, units)| {
            let added = match self.held_before_fall(account, asset) {
                Some(held) => units.saturating_sub(held.0),
                None if lean == Lean::Maybe => units,
                None => 0,
            };
            (asset, Amount(added))
        })
    }

    /// Whether an account surely has units that it added during a doubt, and that would fetch something.
    pub(super) fn has_added_units(&self, account: Key) -> bool {
        let mut added = self.added_units(account, Lean::Surely, |it| self.world.now().is_live(it));
        added.any(|(asset, units)| self.world.fetches(asset, units) > self.book(account).rounding())
    }

    /// The least solvency that an account may have without the units that it added during a doubt.
    fn solvency_before_adding(&self, account: Key) -> Wide {
        self.world.now().solvency(self.book(account)).0 - self.fetch_of_added_units(account)
    }

    /// The most that those units would fetch.
    pub(super) fn fetch_of_added_units(&self, account: Key) -> Wide {
        let added = self.added_units(account, Lean::Maybe, |it| self.world.now().is_live(it));
        added.map(|(asset, units)| self.world.fetches(asset, units)).sum()
    }

    /// The least and the most solvency that an account may have.
    pub(super) fn solvency(&self, account: Key) -> (Wide, Wide) {
        let (now, book) = (self.world.now(), self.book(account));
        let is_unpriced =
            |asset| self.is_v4() && self.doubts.of(Priced::Asset { asset }) == Some(Doubt::Old);
        let reported_fetch = |(asset, units)| match is_unpriced(asset) {
            true => ZERO,
            false => self.after_fall(book, asset, self.world.fetches(asset, units)),
        };
        let most_counted = |asset| {
            let of = Priced::Asset { asset };
            // A pause, or a wait for other prices, can keep a price old although it is being reported.
            let is_silent =
                self.sweep.pause.is_none() && !self.reports.is_fresh(of, &self.world.terms);
            match self.reported_fall(asset) {
                None if is_unpriced(asset) && is_silent => Some(Price::ZERO),
                None if is_unpriced(asset) => self.highest_median_while_old(of),
                reported => reported,
            }
        };
        let least_fallen = |(asset, units)| {
            let (fetches, price) =
                (self.world.fetches(asset, units), self.world.scene.price(asset));
            let fallen = most_counted(asset).filter(|it| *it < price);
            fallen.map_or(ZERO, |it| fetches - fetches.share(wide(it), wide(price)))
        };
        let gives_credit = |it: &Held| now.counts(it.lien, it.expiry, Counting::Credit);
        let kept = self.added_units(account, Lean::Maybe, gives_credit).map(reported_fetch);
        let is_unsealed = |it: &Held| !self.is_sealed(it, Lean::Surely);
        let lost = self.added_units(account, Lean::Surely, is_unsealed).map(least_fallen);
        (
            self.solvency_before_adding(account) + kept.sum::<Wide>()
                - self.lost_in_hidden_falls(book)
                - self.unreliable(account, Lean::Maybe),
            now.solvency(book).1 - lost.sum::<Wide>() - self.unreliable(account, Lean::Surely),
        )
    }

    /// The part of an account's credit under `scene` that is from added units.
    pub(super) fn added_credit(
        &self,
        account: Key,
        scene: &Scene,
        counting: Counting,
        lean: Lean,
    ) -> Wide {
        let then = self.world.under(scene);
        let added = self.added_units(account, lean, |it| then.counts(it.lien, it.expiry, counting));
        added.map(|(asset, units)| then.after_haircut(asset, units)).sum()
    }

    /// The credit under `scene` of the live units that lose the old price when lapsed ones are `seized`.
    pub(super) fn credit_that_falls(
        &self,
        account: Key,
        scene: &Scene,
        asset: AssetId,
        seized: Amount,
    ) -> Wide {
        let Some(held) = self.held_before_fall(account, asset) else { return ZERO };
        let claims = self.book(account).claims.iter();
        let live = claims.filter(|it| it.asset == asset && self.world.now().is_live(it));
        let live = Amount(live.fold(0, |sum: u64, it| sum.saturating_add(it.amount.0)));
        let fallen = live.min(held) - live.min(held - held.min(seized));
        self.world.under(scene).after_haircut(asset, fallen)
    }

    /// Units that were added during a doubt pay no more than the account's shortfall.
    pub(super) fn check_added_seized(&mut self, account: Key, it: &Seizure, out: &mut Findings) {
        let Seizure { id, asset, amount, .. } = *it;
        let Some(&Some(held)) = self.doubts.held_before.get(&(asset, account)) else { return };
        if amount > held {
            let one_less = self.world.fetches(asset, amount - held - Amount(1));
            let short = -self.solvency_before_adding(account) - self.cash_due(account);
            require!(
                out,
                one_less < short + self.book(account).rounding(),
                SeizedTooMuch,
                "seizure {id} takes ${one_less} that was locked after a fall, and the other claims lack ${}",
                short.max(ZERO)
            );
        }
        self.doubts.held_before.insert((asset, account), Some(held - amount.min(held)));
    }

    /// The lowest price that an account's units may have, if it may have locked some in doubt.
    pub(super) fn fallen_price(&self, book: &Book, asset: AssetId) -> Option<Price> {
        let lowest = self.doubts.lowest_since(Priced::Asset { asset }, book.locked_at)?;
        let price = self.world.scene.price(asset);
        (self.is_v3() && price > Price::ZERO).then_some(lowest.min(price))
    }

    /// The least that remains of `value`, which is at the asset's price.
    pub(super) fn after_fall(&self, book: &Book, asset: AssetId, value: Wide) -> Wide {
        let price = wide(self.world.scene.price(asset));
        self.fallen_price(book, asset).map_or(value, |lowest| value.share(wide(lowest), price))
    }

    /// The most by which an account's credit may be below that of its claims.
    pub(super) fn fallen_credit(&self, book: &Book) -> Wide {
        let fallen = |claim: &Held| {
            let credit = self.world.now().credit(claim, Counting::Credit);
            credit - self.after_fall(book, claim.asset, credit)
        };
        if self.has_any_doubt() { book.claims.iter().map(fallen).sum() } else { ZERO }
    }
}
