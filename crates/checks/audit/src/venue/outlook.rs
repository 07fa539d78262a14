//! An account whose prices may be in doubt. It is closed or seized only for what it lacks at the
//! better values, and it gives up value only if it is covered at the worse.

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::links::Lean;
use super::margin::{Counting, Scene, Standing};
use crate::wide::{Wide, ZERO, wide};

/// An account at the last accepted prices, and how much better it could be.
pub struct Outlook {
    pub standing: Standing,
    /// The credit of the claims that count, less the cash from seizures that do not.
    credit: Wide,
    /// The part of that credit whose price is in doubt.
    credit_in_doubt: Wide,
    /// The last value of the positions whose marks are in doubt.
    positions_in_doubt: Wide,
}

impl Outlook {
    pub fn equity(&self) -> Wide {
        self.standing.balance() + self.credit
    }

    /// Equity with the benefit of the doubt.
    pub fn best_equity(&self) -> Wide {
        self.equity() + self.credit_in_doubt + self.positions_in_doubt
    }

    /// What it surely owes, if that is positive.
    pub fn sure_debt(&self) -> Wide {
        -self.standing.balance() - self.positions_in_doubt
    }

    /// What it surely lacks of maintenance margin, if that is positive.
    pub fn sure_lack(&self) -> Wide {
        self.standing.maintenance - self.best_equity()
    }

    /// The same, of the two thirds below which a liquidation waits for nothing.
    pub fn sure_depth(&self) -> Wide {
        self.standing.deep_margin() - self.best_equity()
    }

    /// Its gap at the better values, if that is positive.
    pub fn sure_gap(&self) -> Wide {
        let benefit = self.credit_in_doubt + self.positions_in_doubt.min(self.standing.net_loss());
        self.standing.initial - self.standing.without_any_gain() - self.credit - benefit
    }
}

impl Venue {
    /// With the lapsed claims and overdue seizures that a grace excuses. What the audit cannot
    /// tell counts for the account if `lean` is `Maybe`.
    pub(super) fn outlook(&self, book: &Book, lean: Lean) -> Outlook {
        self.outlook_with(book, lean, |lien, expiry| self.is_excused(lien, expiry, lean))
    }

    /// With the lapsed claims and overdue seizures of the liens that are `counted`.
    pub(super) fn outlook_with(
        &self,
        book: &Book,
        lean: Lean,
        counted: impl Fn(LienId, Height) -> bool,
    ) -> Outlook {
        let (now, scene) = (self.world.now(), &self.world.scene);
        let (mut credit, mut credit_in_doubt) = (ZERO, ZERO);
        for &Held { lien, asset, amount, expiry } in &book.claims {
            let stage = now.stage(lien, expiry);
            if stage != Stage::Pending && (stage != Stage::Lapsed || counted(lien, expiry)) {
                let whole = now.after_haircut(asset, amount);
                if lean == Lean::Surely && self.fallen_price(book, asset).is_some() {
                    credit += self.after_fall(book, asset, whole);
                    continue;
                }
                credit += whole;
                if self.gives_benefit(Priced::Asset { asset }, lean) {
                    credit_in_doubt += whole;
                }
            }
        }
        for it @ &(Seizure { lien, value, .. }, expiry) in &book.seizures {
            if scene.may_have_expired(lien, expiry)
                && !counted(lien, expiry)
                && !self.is_from_retiring(it, lean)
            {
                credit -= wide(value);
            }
        }
        credit -= self.sealed_cash(book, lean.opposite());
        let in_doubt = book
            .positions()
            .filter(|it| self.is_in_doubt(Priced::Market { market: it.market }, lean));
        let positions_in_doubt =
            in_doubt.map(|it| wide(it.size).abs().times(scene.mark(it.market))).sum();
        Outlook { standing: now.standing(book), credit, credit_in_doubt, positions_in_doubt }
    }

    /// A price whose reporters do not agree may be about to be declared in doubt.
    pub(super) fn is_in_doubt(&self, priced: Priced, lean: Lean) -> bool {
        self.doubts.of(priced).is_some()
            || lean == Lean::Maybe && !self.reports.is_settled(priced, &self.world.terms)
    }

    /// A short reserve makes no unit worth more than its price.
    fn gives_benefit(&self, priced: Priced, lean: Lean) -> bool {
        !matches!(self.doubts.of(priced), None | Some(Doubt::ReserveShort { .. }))
            || lean == Lean::Maybe && !self.reports.is_settled(priced, &self.world.terms)
    }

    /// What an account lacks of initial margin at the worse values, with nothing excused and no
    /// unrealised gain.
    pub(super) fn worse_gap(&self, book: &Book) -> Wide {
        let worse = self.worse_scene(book);
        self.gap_under(book, worse.as_ref().unwrap_or(&self.world.scene))
    }

    /// The same under other prices. The margin is always that of the last accepted marks.
    pub(super) fn gap_under(&self, book: &Book, scene: &Scene) -> Wide {
        let then = self.world.under(scene);
        let balance = then.standing(book).without_any_gain();
        self.world.now().standing(book).initial
            - then.cover(book, balance, Wide(i128::MAX), Counting::Credit)
    }

    /// The unconfirmed cash on dark links that the last seizure of `payer` stands in for. From version 5,
    /// a claim on a dark link does so for the other links, while it may still be reached. A sealed claim
    /// stops when a seizure would have too little time to land.
    pub(super) fn covered_by(&self, book: &Book, payer: &Held, lean: Lean) -> Wide {
        let (Held { lien, expiry, .. }, scene) = (*payer, &self.world.scene);
        let is_slow = self.version.has(Change::DoubtfulSeizuresAreCovered)
            && !scene.may_have_expired(lien, expiry)
            && (lean == Lean::Maybe || !self.may_be_in_grace());
        let protocol = &self.world.protocol;
        let landing = protocol.heights_ceil(Span::seconds(10)).min(protocol.window() / 3);
        let is_too_late = self.is_sealed(payer, lean.opposite())
            && self.world.now().heights_left(payer) <= landing;
        let covers = !is_too_late && (is_slow || !self.is_dark(lien.ledger, lean.opposite()));
        let elsewhere = book.seizures.iter().map(|(it, _)| it).filter(|it| {
            covers && it.lien.ledger != lien.ledger && self.is_dark(it.lien.ledger, lean)
        });
        elsewhere.map(|it| wide(it.value)).sum()
    }

    /// The cash from an account's seizures that dark links have yet to confirm.
    pub(super) fn unconfirmed_in_the_dark(&self, book: &Book, lean: Lean) -> Wide {
        let seizures = book.seizures.iter().filter(|(it, _)| self.is_dark(it.lien.ledger, lean));
        seizures.map(|(it, _)| wide(it.value)).sum()
    }
}
