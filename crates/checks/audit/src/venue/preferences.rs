//! Owners' choices: each was asked for, and is kept to by margin checks, margin calls and seizures.

use wire::*;

use super::account::{Book, Held, Holding};
use super::margin::Counting;
use super::{Venue, take_first};
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

const HALF_DEPOSIT: Wide = Wide(75_000);

impl Venue {
    pub fn all_preferences(&self) -> Vec<(Key, Preferences)> {
        let mut all = Vec::from_iter(self.preferences.iter().map(|(key, it)| (*key, it.clone())));
        all.sort_unstable_by_key(|(key, _)| *key);
        all
    }

    pub fn import_preferences(&mut self, account: Key, preferences: Preferences) {
        self.preferences.insert(account, preferences);
    }

    /// A choice follows a command, or restores a default because the account is empty or lacks its deposit.
    pub(super) fn prefer(&mut self, account: Key, preference: Preference, out: &mut Findings) {
        let margins = self.preferences.get(&account).map_or(0, |it| it.initial_margins.len());
        let may_end = self.book(account).is_empty()
            || matches!(preference, Preference::InitialMargin { .. })
                && self.lacks_deposit(account, margins);
        let chosen = self.preferences.entry(account).or_default();
        let is_due = take_first(&mut self.block.preferences, |it| *it == (account, preference))
            .is_some()
            || may_end && preference == preference.reset();
        require!(out, is_due, Unauthorised, "{account} did not ask for {preference:?}");
        chosen.set(preference);
        if *chosen == Preferences::NONE {
            self.preferences.remove(&account);
        }
    }

    /// Whether an account has no position, and may be worth under half the deposit for `count` settings.
    pub(super) fn lacks_deposit(&self, account: Key, count: usize) -> bool {
        let book = self.book(account);
        let least = Wide(HALF_DEPOSIT.0 * count as i128) + book.rounding();
        !book.has_positions() && self.world.now().solvency(book).0 < least
    }

    /// What its chosen rates need beyond the markets' own, for the `size` of each holding.
    pub(super) fn chosen_margin(
        &self,
        account: Key,
        book: &Book,
        size: impl Fn(&Holding) -> Wide,
    ) -> Wide {
        let Some(chosen) = self.preferences.get(&account) else { return ZERO };
        let extra = |&ChosenMargin { market, rate }| {
            let own = self.world.market(market).map_or(rate, |it| it.initial_margin);
            let value = size(&book.holding(market)) * wide(self.world.scene.mark(market));
            value * (wide(rate) - wide(own)).max(ZERO)
        };
        chosen.initial_margins.iter().map(extra).sum::<Wide>() / (ONE * ONE)
    }

    /// Whether `claim` waits behind the asset that its owner wants seized first.
    pub(super) fn waits_for_preferred(&self, account: Key, claim: &Held) -> bool {
        let first = self.preferences.get(&account).and_then(|it| it.seize_first);
        first.is_some_and(|first| first != claim.asset)
            && self.world.now().stage(claim.lien, claim.expiry) == Stage::Backing
    }

    pub(super) fn check_margin_call(&self, account: Key, level: Rate, out: &mut Findings) {
        let chosen = self.preferences.get(&account).and_then(|it| it.margin_call);
        let (book, now) = (self.book(account), self.world.now());
        let standing = now.standing(book);
        let needed = (standing.maintenance + book.rounding()).times(level)
            + book.rounding()
            + self.fallen_credit(book)
            + self.sealed_cash(book, super::links::Lean::Maybe);
        let equity = now.cover(book, standing.balance(), needed, Counting::Credit);
        require!(
            out,
            chosen == Some(level) && (equity < needed || book.is_uncertain()),
            FalseBreach,
            "{account} had a margin call at {level}, with ${equity} of equity and a level of {chosen:?}"
        );
    }
}
