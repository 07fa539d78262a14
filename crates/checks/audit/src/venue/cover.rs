//! New risk is covered, and a fill that reduces a position gives away nothing that the rest needs.

use wire::*;

use super::Venue;
use super::account::Book;
use super::links::Lean;
use super::liquidation::is_near_mark;
use super::margin::{Counting, Standing};
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// What an account needed and had, when that was too little.
pub struct Lack {
    needed: Wide,
    had: Wide,
    /// Whether it would have had enough if every link were fresh.
    is_for_links: bool,
}

impl Lack {
    pub fn report(self, account: Key, what: &str, check: Check, out: &mut Findings) {
        let Self { needed, had, is_for_links } = self;
        let (check, links) =
            if is_for_links { (Check::StaleLink, " on fresh links") } else { (check, "") };
        out.violate(
            check,
            format_args!("{what} left {account} needing ${needed}, with ${had}{links}"),
        );
    }
}

impl Venue {
    /// Whether collateral which backs new risk, with no unrealised gain, falls short of what is `needed`.
    pub(super) fn lack(
        &self,
        account: Key,
        book: &Book,
        needed: impl Fn(&Standing) -> Wide,
    ) -> Option<Lack> {
        let now = self.world.now();
        let standing = now.standing(book);
        let needed = needed(&standing);
        let worse = self.worse_scene(book);
        let now = worse.as_ref().map_or(now, |scene| self.world.under(scene));
        let standing = if worse.is_some() { now.standing(book) } else { standing };
        let provisional = |counting| match self.provisional_cash(account) {
            ZERO => ZERO,
            cash => (cash - now.doubtful_cash(book, counting).max(ZERO)).max(ZERO),
        };
        let balance = standing.without_gain() + self.cash_due(account);
        let added = |counting| {
            worse.as_ref().map_or(ZERO, |it| self.added_credit(account, it, counting, Lean::Surely))
        };
        let cover = |counting| {
            now.cover(book, balance - provisional(counting) - added(counting), needed, counting)
        };
        let is_enough = |cover| cover + book.rounding() >= needed;
        let had = Some(cover(Counting::Backing)).filter(|had| !is_enough(*had))?;
        Some(Lack { needed, had, is_for_links: is_enough(cover(Counting::BackingIfFresh)) })
    }

    /// Checks an account that a fill in `market` has just added risk to.
    pub(super) fn check_added_risk(
        &self,
        account: Key,
        market: MarketId,
        earlier: &[Event],
        out: &mut Findings,
    ) {
        out.count().margin_checks += 1;
        self.require_backed_credit(account, "a fill", out);
        let lack = |book: &Book| {
            let chosen = self.chosen_margin(account, book, |it| wide(it.size).abs());
            self.lack(account, book, |it| it.initial + chosen)
        };
        let Some(found) = lack(self.book(account)) else { return };
        let is_covered = |book: &Book| lack(book).is_none();
        if !(self.has_equity(account)
            && self.passes_before_reducing(account, Some(market), earlier, is_covered))
        {
            found.report(account, "a fill", Check::UncoveredRisk, out);
        }
    }

    /// Whether an account's equity, with its gains, covers the initial margin of its positions.
    pub(super) fn has_equity(&self, account: Key) -> bool {
        let book = self.book(account);
        self.worse_equity(book) + book.rounding() >= self.world.now().standing(book).initial
    }

    /// With each price in doubt at its worse value, and nothing that a grace excuses.
    fn worse_equity(&self, book: &Book) -> Wide {
        let worse = self.worse_scene(book);
        let then = self.world.under(worse.as_ref().unwrap_or(&self.world.scene));
        then.cover(book, then.standing(book).balance(), Wide(i128::MAX), Counting::Credit)
    }

    /// A reducing fill far from the mark may lose no more than its share of equity at the worse
    /// values, unless that leaves initial margin covered. Version 3 is held to this only while a
    /// price is in doubt or a grace runs. Must be called before the fill is booked.
    pub(super) fn check_loss(
        &self,
        account: Key,
        fill: &Fill,
        earlier: &[Event],
        out: &mut Findings,
    ) {
        let (book, mark) = (self.book(account), self.world.scene.mark(fill.market));
        let is_unsure = || self.has_price_in_doubt(book) || self.is_in_any_grace();
        if is_near_mark(fill, mark) || !(self.is_v4() || self.is_v3() && is_unsure()) {
            return;
        }
        let closed = wide(fill.size).abs().times(mark);
        let margin = |rate: fn(&Market) -> Rate| {
            self.world.market(fill.market).map_or(ZERO, |it| closed.times(rate(it)))
        };
        let freed = margin(|it| it.initial_margin);
        let loss = wide(fill.notional) - wide(fill.size).times(mark);
        let cost = loss + if self.is_v4() { wide(fill.fee) } else { ZERO };
        let unreported = self.unreported_credit(account);
        let can_bear = |book: &Book| {
            let (equity, standing) =
                (self.worse_equity(book) - unreported, self.world.now().standing(book));
            let worse = self.worse_scene(book);
            let then = self.world.under(worse.as_ref().unwrap_or(&self.world.scene));
            let withheld = book.claims.iter().filter(|it| self.withholds_credit(it.lien.ledger));
            let equity =
                equity - withheld.map(|it| then.credit(it, Counting::Credit)).sum::<Wide>();
            let part = margin(|it| it.maintenance_margin) + Wide(2);
            let share = equity.share(part, standing.maintenance);
            cost <= share.max(equity - standing.initial + freed) + book.rounding()
        };
        // Markets that run side by side can each spend only the margin that they free.
        let is_allowed = can_bear(book)
            || loss.min(cost) <= freed + book.rounding()
                && self.passes_by_itself(account, fill.market, earlier, can_bear);
        require!(
            out,
            is_allowed,
            UncoveredRisk,
            "{account} lost ${loss} against the mark, and at the worse values its equity is ${}",
            self.worse_equity(book) - unreported
        );
    }
}
