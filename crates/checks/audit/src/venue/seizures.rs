//! Seizures: each takes no more than is owed, from the right claim, and is settled once.

use wire::*;

use super::account::{Book, Held};
use super::links::Lean;
use super::margin::Counting;
use super::{Venue, Verdict, take_first};
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    pub(super) fn issue_seizure(
        &mut self,
        account: Key,
        seizure: Seizure,
        later: &[Event],
        out: &mut Findings,
    ) {
        let Seizure { id, lien, asset, .. } = seizure;
        out.count().seizures += 1;
        require!(
            out,
            Some(id) > self.newest_seizure,
            SeizureMisapplied,
            "the seizure id {id} is not new"
        );
        self.newest_seizure = self.newest_seizure.max(Some(id));
        let claim = self.book(account).claim(lien).filter(|claim| claim.asset == asset);
        let Some(claim) = claim else {
            return out.violate(
                Check::SeizedTooMuch,
                format_args!("{account} has no claim for {seizure:?}"),
            );
        };
        self.seized_from.insert(id, account);
        if self.is_further_hold(account, &seizure) {
            self.hold_further(account, &claim, &seizure, out);
        } else if seizure.reason == SeizureReason::Held {
            self.hold(self.check_held_seizure(account, &claim, &seizure, out));
        } else {
            let owed = self.seizable_debt(account, &claim, &seizure);
            self.check_amount_seized(account, owed, &seizure, out);
            self.check_seizure_in_fall(account, (&claim, &seizure), later, out);
            self.check_added_seized(account, &seizure, out);
            self.check_unreported_seized(account, &seizure, out);
            self.check_lien_seized(account, &claim, seizure.reason, out);
            self.await_price(account, &seizure, later);
        }
        self.note_seizure_for_seals(account, &claim, &seizure);
        self.check_reason(account, &seizure, out);
        if seizure.reason == SeizureReason::Release {
            // If the debt takes the whole lien, nothing else shows the release.
            self.use_credit(account);
        }
        self.note_cause(account, &seizure);
        self.breaches.note_seizure(account, &seizure, self.now.stamp);
        self.patrol.steps += 1;
        self.stocks.of_mut(asset).seizing += wide(seizure.amount);
        if let Some((_, Seizure { id, .. })) = self.block.seizing.replace((account, seizure)) {
            out.violate(Check::WrongClaim, format_args!("seizure {id} cut no claim"));
        }
        self.book_mut(account).seizures.push((seizure, claim.expiry));
        self.expect_cash(account, wide(seizure.value));
    }

    /// Whether a seizure may be the last before its lien expires, which pays for what is unsure.
    fn may_be_last(&self, claim: &Held, reason: SeizureReason) -> bool {
        self.is_v3()
            && reason == SeizureReason::Lapse
            && self.is_ending(claim, Lean::Maybe)
            && self.sweep.pause.is_none()
    }

    /// Whether a last seizure may pay for positions too. Something must be holding up their close,
    /// and a claim in doubt pays only if used credit has lapsed.
    fn may_pay_margin(&self, account: Key, claim: &Held) -> bool {
        let (book, now) = (self.book(account), self.world.now());
        let is_stuck = |it: &Held| match now.stage(it.lien, it.expiry) {
            Stage::Lapsed => {
                self.is_excused(it.lien, it.expiry, Lean::Maybe)
                    && !self.is_dark(it.lien.ledger, Lean::Surely)
                    && !self.follows_outage(Lean::Surely)
            }
            _ => self.doubts.of(Priced::Asset { asset: it.asset }).is_some(),
        };
        let has_mark_in_doubt = book
            .positions()
            .any(|it| self.doubts.of(Priced::Market { market: it.market }).is_some());
        book.has_positions()
            && (has_mark_in_doubt || book.claims.iter().any(is_stuck))
            && (!self.is_in_doubt(Priced::Asset { asset: claim.asset }, Lean::Surely)
                || self.has_used_lapse(account)
                || self.lapses.carried(account) > ZERO)
    }

    /// The most that a seizure may raise.
    pub(super) fn seizable_debt(&self, account: Key, claim: &Held, seizure: &Seizure) -> Wide {
        let Seizure { reason, asset, amount, .. } = *seizure;
        let book = self.book(account);
        let owed = -self.world.now().standing(book).balance();
        let most = if self.may_be_last(claim, reason) {
            let gap = self.may_pay_margin(account, claim).then(|| {
                let scene = self.reported_scene(book, claim.asset);
                self.gap_under(book, &scene)
                    + self.added_credit(account, &scene, Counting::Credit, Lean::Maybe)
                    + self.credit_that_falls(account, &scene, asset, amount)
            });
            let unsure = self.covered_by(book, claim, Lean::Maybe)
                + self.unreliable_cash(book, Lean::Maybe)
                + self.provisional_cash(account);
            let lapsed = self.paid_before(book, claim, |stage| stage == Stage::Lapsed);
            let pays_first = self.version.has(Change::UnsureUnitsPayLast);
            let debt =
                owed - self.paid_before(book, claim, |stage| pays_first && stage != Stage::Lapsed);
            debt.max(gap.unwrap_or(debt)) + unsure - lapsed
        } else if self.is_v3() && reason != SeizureReason::Chosen && self.has_price_in_doubt(book) {
            self.outlook(book, Lean::Surely).sure_debt()
        } else {
            owed
        };
        most - self.cash_due(account)
    }

    /// A claim in doubt pays only what the claims that are sure to arrive could not. This is what
    /// those would fetch whose stage `counts`.
    fn paid_before(&self, book: &Book, claim: &Held, counts: impl Fn(Stage) -> bool) -> Wide {
        let in_doubt = |it: &Held, lean| self.is_in_doubt(Priced::Asset { asset: it.asset }, lean);
        let comes_first = |it: &&Held| {
            in_doubt(claim, Lean::Surely)
                && !in_doubt(it, Lean::Maybe)
                && !self.is_dark(it.lien.ledger, Lean::Maybe)
                && counts(self.world.now().stage(it.lien, it.expiry))
                && (!self.is_sealed(it, Lean::Maybe) || self.sealed_cash(book, Lean::Maybe) == ZERO)
                && self.is_seizable(book, it)
        };
        book.claims
            .iter()
            .filter(comes_first)
            .map(|it| self.world.fetches(it.asset, it.amount))
            .sum()
    }

    fn check_amount_seized(&self, account: Key, owed: Wide, seizure: &Seizure, out: &mut Findings) {
        let Seizure { id, lien, asset, amount, value, .. } = *seizure;
        let book = self.book(account);
        let fetches = |amount| match seizure.reason {
            SeizureReason::PoolShort if !self.is_v1() => self.world.scene.worth(asset, amount),
            _ => self.world.fetches(asset, amount),
        };
        let one_less = fetches(Amount(amount.0.saturating_sub(1)));
        require!(
            out,
            one_less < owed + book.rounding(),
            SeizedTooMuch,
            "seizure {id} takes {amount} of {lien}, worth ${value}, and {account} owes ${}",
            owed.max(ZERO)
        );
        let fetches = fetches(amount);
        require!(
            out,
            wide(value).is_near(fetches, 2),
            NotConserved,
            "seizure {id} is booked at ${value}, and fetches ${fetches}"
        );
    }

    /// A release or payment keeps to its owner's limit, and a short pool calls in only what was wanted.
    fn check_reason(&mut self, account: Key, seizure: &Seizure, out: &mut Findings) {
        let Seizure { id, lien, asset, amount, value, reason } = *seizure;
        let dust = self.world.scene.worth(asset, Amount(1)) + self.book(account).rounding();
        self.check_seizure_in_pause(account, seizure, out);
        match reason {
            SeizureReason::Release if !self.may_have_missed_request() => {
                let limit = self.block.seizure_limits.entry(account).or_insert(-dust);
                require!(
                    out,
                    wide(value) <= *limit + dust,
                    SeizedTooMuch,
                    "seizure {id} takes ${value} for a release that allows ${limit}"
                );
                *limit -= wide(value) - dust;
            }
            SeizureReason::Chosen => {
                let asked =
                    take_first(&mut self.block.payments, |it| (it.0, it.1) == (account, lien));
                let limit = asked.map(|(.., limit)| limit);
                require!(
                    out,
                    limit
                        .is_some_and(|it| it.is_none_or(|limit| wide(value) <= wide(limit) + dust)),
                    SeizedTooMuch,
                    "seizure {id} takes ${value} from {lien}, and its owner asked for {limit:?}"
                );
            }
            SeizureReason::PoolShort if !self.is_v1() => {
                let held = self.own_units(asset) + wide(amount);
                let wanted = self.wanted.get(&asset).copied().unwrap_or(held);
                require!(
                    out,
                    held <= wanted,
                    SeizedTooMuch,
                    "seizure {id} brings the pool of asset {asset} to {held}, and {wanted} was wanted"
                );
            }
            _ => {}
        }
    }

    /// Notes the most of each asset that a payout has found its pool short of.
    pub(super) fn note_short_pools(&mut self, record: &Record) -> Option<(AssetId, Wide)> {
        let mut short = None;
        for (signed, receipt) in record.block.commands.iter().zip(&record.effects.receipts) {
            let Err(Refusal::PoolShort { available }) = receipt.outcome else { continue };
            let (asset, value) =
                match (signed.command.action.inner(), signed.command.action.operation()) {
                    (&Action::Payout { asset, value, .. }, _)
                    | (_, Some(&Operation::DrawFund { asset, value, .. })) => (asset, value),
                    _ => continue,
                };
            let units = self.units_for(asset, value);
            let wanted = self.wanted.entry(asset).or_default();
            *wanted = units.max(*wanted);
            if receipt.block == record.number {
                short = Some((asset, wide(available) + Wide(1)));
            }
        }
        short
    }

    /// A seizure's lien has a new proven expiry.
    pub(super) fn move_seizures(&mut self, owner: Key, lien: LienId, expiry: Height) {
        self.unseal_seizures(owner, lien, expiry);
        let seizures = self.accounts.get_mut(&owner).into_iter().flat_map(|it| &mut it.seizures);
        seizures.filter(|(it, _)| it.lien == lien).for_each(|(_, known)| *known = expiry);
    }

    /// Requires a claim that is not proven expired, and that no other comes before unless it was chosen.
    fn check_lien_seized(
        &self,
        account: Key,
        claim: &Held,
        reason: SeizureReason,
        out: &mut Findings,
    ) {
        let Held { lien, expiry, .. } = *claim;
        let bound = self.world.scene.bound(lien.ledger);
        let allowed = bound.upper.is_some() && bound.proven < self.world.scene.end(lien, expiry);
        require!(
            out,
            allowed,
            SeizedTooMuch,
            "{lien}, with expiry {expiry}, was seized under {bound:?}"
        );
        let (now, priced) = (self.world.now(), Priced::Asset { asset: claim.asset });
        if !self.is_v1() && !now.may_be_near_end(lien, expiry) {
            self.require_fresh(priced, "a seizure", out);
        }
        if reason == SeizureReason::Chosen {
            let is_sure = bound.fresh && now.stage(lien, expiry) != Stage::Lapsed;
            require!(out, is_sure, SeizedTooMuch, "{lien} was chosen under {bound:?}");
            return;
        }
        if self.may_be_last(claim, reason) {
            return;
        }
        let is_call = reason == SeizureReason::PoolShort && !self.is_v1();
        let serves = |it: &Held| {
            it.asset == claim.asset && now.counts(it.lien, it.expiry, Counting::Backing)
        };
        require!(
            out,
            !is_call || serves(claim),
            SeizedTooMuch,
            "a short pool took {lien}, which backs no new risk"
        );
        let pays_first = |it: &Held| {
            self.world.scene.bound(it.lien.ledger).is_retired()
                && self.version.has(Change::RetiredUnitsPayFirst)
        };
        // Version 2 leaves until last the prices in doubt and the liens that may be gone, and
        // version 3 the dark links as well. Version 5 does so with sealed claims, in an order of their own.
        let may_be_spared = |it: &Held| {
            let upper = self.world.scene.bound(it.lien.ledger).upper.unwrap_or_default();
            let book = self.book(account);
            it.lien != lien
                && upper.estimate().until(it.expiry) <= self.world.protocol.window() / 2
                && !now.is_near_end(it.lien, it.expiry)
                && self.version.has(Change::SpareLiensPayLast)
                && !now.is_in_breach(book, -book.rounding())
        };
        let turn = |it: &Held, lean| {
            let is_retired = self.world.scene.bound(it.lien.ledger).is_retired();
            let (left, in_doubt) = (
                if is_retired { 0 } else { now.heights_left(it) },
                self.doubts.of(Priced::Asset { asset: it.asset }).is_some(),
            );
            (
                in_doubt,
                self.is_sealed(it, Lean::Surely),
                self.is_v3() && self.is_dark(it.lien.ledger, lean),
                left == 0 && !self.is_v1() && !pays_first(it),
                may_be_spared(it),
                self.waits_for_preferred(account, it),
                left,
            )
        };
        let comes_first = |other: &&Held| {
            let is_earlier = match other.lien.ledger == lien.ledger {
                true => turn(other, Lean::Surely) < turn(claim, Lean::Surely),
                false => turn(other, Lean::Maybe) < turn(claim, Lean::Surely),
            };
            is_earlier
                && !self.is_sealed(other, Lean::Maybe)
                && self.is_seizable(self.book(account), other)
                && (!is_call || serves(other))
        };
        if let Some(Held { lien: earlier, .. }) = self.book(account).claims.iter().find(comes_first)
        {
            out.violate(
                Check::SeizedTooMuch,
                format_args!("{lien} was seized before {earlier}, whose turn comes first"),
            );
        }
    }

    pub(super) fn cut_for_seizure(
        &mut self,
        account: Key,
        lien: LienId,
        amount: Amount,
        out: &mut Findings,
    ) {
        match self.block.seizing.take() {
            Some((from, seizure))
                if (from, seizure.lien, seizure.amount) == (account, lien, amount) =>
            {
                self.block
                    .due
                    .push((lien.ledger, Message::Seize { seizure: seizure.id, lien, amount }));
            }
            _ => out.violate(
                Check::WrongClaim,
                format_args!("{amount} of {lien} was cut for no seizure"),
            ),
        }
    }

    pub(super) fn settle_seizure(
        &mut self,
        account: Key,
        seizure: Seizure,
        executed: bool,
        out: &mut Findings,
    ) {
        let (id, verdict) = (seizure.id, self.block.results.remove(&seizure.id));
        let proven = verdict.map(|verdict| verdict.executed);
        require!(
            out,
            proven == Some(executed),
            SeizureMisapplied,
            "seizure {id} was settled as executed: {executed}, and the proof says {proven:?}"
        );
        self.seized_from.remove(&id);
        self.confirm_held(id, executed);
        self.stocks.of_mut(seizure.asset).seizing -= wide(seizure.amount);
        let issued =
            take_first(&mut self.book_mut(account).seizures, |(issued, _)| *issued == seizure);
        require!(
            out,
            issued.is_some(),
            SeizureMisapplied,
            "{account} was not waiting for {seizure:?}"
        );
        let (stock, units) = (self.stocks.of_mut(seizure.asset), wide(seizure.amount));
        if executed {
            let tokens = if seizure.reason == SeizureReason::Held { ZERO } else { units };
            stock.add_to_pool(units, tokens, self.now.stamp);
        } else {
            // A repair that reverses a seizure also restates what its lien holds.
            if verdict.is_some_and(|it| it.counts) {
                stock.lost += units;
            }
            self.expect_cash(account, -wide(seizure.value));
        }
        self.check_late_seizure(account, &seizure, executed, out);
        if let Some(Verdict { executed: true, counts: true }) = verdict {
            self.repairs.totals.add_seized(account, seizure.asset, seizure.amount);
        }
        self.forget_if_empty(account);
    }
}
