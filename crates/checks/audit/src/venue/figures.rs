//! The figures that a breach or a seizure records are the account's own.

use wire::*;

use super::Venue;
use crate::report::{Findings, require};
use crate::wide::{ZERO, wide};

impl Venue {
    pub(super) fn check_figures(
        &self,
        account: Key,
        figures: Option<&Figures>,
        out: &mut Findings,
    ) {
        let Some(figures) = figures else {
            require!(out, self.is_v1(), MalformedRecord, "an event of {account} has no figures");
            return;
        };
        let (book, scene) = (self.book(account), &self.world.scene);
        let standing = self.world.now().standing(book);
        let balance = standing.balance() + self.cash_due(account);
        let is_near = |said, model| wide(said).is_near(model, book.rounding().0);
        let totals_agree = is_near(figures.balance(), balance)
            && is_near(figures.debt, (-balance).max(ZERO))
            && is_near(figures.requirement, standing.maintenance);
        let held = book.positions().map(|it| (it.market, it.size, scene.mark(it.market)));
        let said = figures.markets.iter().map(|it| (it.market, it.size, it.price));
        let lists_agree = said.eq(held.take(FIGURES_MARKETS_MAX))
            && figures.assets.iter().all(|it| {
                let price = scene.price(it.asset);
                (self.fallen_price(book, it.asset).unwrap_or(price)..=price).contains(&it.price)
            });
        require!(
            out,
            totals_agree && lists_agree,
            WrongView,
            "{account} has a balance of ${balance} and needs ${}, and its event says {figures:?}",
            standing.maintenance
        );
    }
}
