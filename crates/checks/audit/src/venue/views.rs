//! Compares the venue's answers with the model.

use std::fmt::Debug;

use wire::*;

use super::Venue;
use super::account::Held;
use super::margin::Counting;
use crate::Map;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    /// Compares a view, and says whether it is of a kind that can be.
    pub fn check_view(&self, query: &Query, view: &View, out: &mut Findings) -> bool {
        match (query, view) {
            (Query::Account { account }, View::Account(said)) => {
                self.check_account(*account, said, out)
            }
            (Query::Margin { account }, View::Margin(said)) => {
                self.check_margin(*account, said, out)
            }
            (Query::Risk, View::Risk(said)) => {
                self.check_risk(said, out);
                self.check_fund(said, out)
            }
            _ => return false,
        }
        true
    }

    fn check_account(&self, account: Key, said: &Account, out: &mut Findings) {
        let book = self.book(account);
        self.check_margin(account, &said.margin, out);
        let (shown, given) = (said.written_down, self.write_downs.given_by(account));
        require!(
            out,
            wide(shown) == given,
            WrongView,
            "{account} is shown ${shown} written down, and gave ${given}"
        );
        said.claims.iter().for_each(|claim| self.check_stage_and_credit(claim, out));
        let positions = said.positions.iter().map(|it| (it.market, it.size, wide(it.cost)));
        let model = book.positions().map(|it| (it.market, it.size, it.cost));
        same_items(account, "positions", positions, model, |it| it.0, out);
        let claims = said.claims.iter().filter(|claim| claim.amount > Amount::ZERO).map(Held::from);
        same_items(account, "claims", claims, book.claims.iter().copied(), |it| it.lien, out);
        let model = book.seizures.iter().map(|(seizure, _)| *seizure);
        same_items(account, "seizures", said.seizures.iter().copied(), model, |it| it.id, out);
    }

    pub(super) fn shown_credit(&self, claim: &Held) -> Wide {
        match self.withholds_credit(claim.lien.ledger) {
            true => ZERO,
            false => self.world.now().credit(claim, Counting::Credit),
        }
    }

    fn check_margin(&self, account: Key, said: &Margin, out: &mut Findings) {
        let (book, now) = (self.book(account), self.world.now());
        let (standing, rounding) = (now.standing(book), book.rounding().0);
        let (credit, due): (_, Wide) =
            (said.credit, book.claims.iter().map(|it| self.shown_credit(it)).sum());
        require!(
            out,
            wide(credit).is_near(wide(credit).clamp(due - self.fallen_credit(book), due), rounding),
            WrongCredit,
            "{account} is shown ${credit} of credit, and has ${due}"
        );
        for (what, said, model, rounding) in [
            ("cash", said.cash, book.cash, 0),
            ("balance", said.balance, standing.balance(), rounding),
            ("maintenance margin", said.maintenance, standing.maintenance, rounding),
        ] {
            require!(
                out,
                wide(said).is_near(model, rounding),
                WrongView,
                "{account}'s {what} is shown as ${said}, and is ${model}"
            );
        }
    }

    fn check_fund(&self, said: &Risk, out: &mut Findings) {
        let Risk { fund_value, deficit, .. } = *said;
        let (whole, fresh) = (self.value_fund(|_| true), self.value_fund_on_fresh_links());
        // A sweep values positions at its anchors, which the audit knows only within bounds.
        if said.pause == Some(Pause::Sweep) {
            let most = self.fund_ceiling() + whole.rounding;
            require!(
                out,
                wide(fund_value) <= most,
                WrongView,
                "the fund is shown as worth ${fund_value}, and is worth at most ${most}"
            );
            return;
        }
        let right = wide(fund_value).is_near(whole.value, whole.rounding.0);
        require!(
            out,
            right,
            WrongView,
            "the fund is shown as worth ${fund_value}, and is worth ${}",
            whole.value
        );
        let excess = wide(deficit) - fresh.deficit();
        let right =
            excess >= -fresh.rounding && (excess <= fresh.rounding || !self.is_deficit_exact());
        require!(
            out,
            right,
            WrongView,
            "the deficit is shown as ${deficit}, and is ${}",
            fresh.deficit()
        );
    }

    fn check_risk(&self, said: &Risk, out: &mut Findings) {
        let mut totals = Map::<AssetId, [Wide; 2]>::default();
        let mut positions = 0;
        for book in self.accounts.values() {
            positions += book.positions().count() as u64;
            book.claims
                .iter()
                .for_each(|it| totals.entry(it.asset).or_default()[0] += wide(it.amount));
            book.seizures
                .iter()
                .for_each(|(it, _)| totals.entry(it.asset).or_default()[1] += wide(it.amount));
        }
        require!(
            out,
            said.positions == positions,
            WrongView,
            "{} positions are shown, and there are {positions}",
            said.positions
        );
        for AssetRisk { asset, claimed, pool, seizures_in_flight, .. } in &said.assets {
            let [model_claimed, model_in_flight] = totals.remove(asset).unwrap_or([ZERO; 2]);
            for (what, said, model) in [
                ("claimed", claimed, model_claimed),
                ("in the proven pool", pool, self.proven_pool(*asset)),
                ("being seized", seizures_in_flight, model_in_flight),
            ] {
                require!(
                    out,
                    wide(*said) == model,
                    WrongView,
                    "{said} of asset {asset} is shown {what}, and {model} is"
                );
            }
        }
    }
}

fn same_items<T: PartialEq + Debug, K: Ord>(
    account: Key,
    what: &str,
    said: impl Iterator<Item = T>,
    model: impl Iterator<Item = T>,
    key: impl Fn(&T) -> K,
    out: &mut Findings,
) {
    let (mut said, mut model): (Vec<T>, Vec<T>) = (said.collect(), model.collect());
    said.sort_by_key(&key);
    model.sort_by_key(&key);
    require!(
        out,
        said == model,
        WrongView,
        "{account}'s {what} are shown as {said:?}, and are {model:?}"
    );
}
