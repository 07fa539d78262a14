//! The end of a repair. In one block, the venue takes a collateral ledger's word for its liens,
//! totals and pools, and books each difference to the account that it concerns.

use std::sync::Arc;

use ledger::Context;
use wire::{
    Amount, AssetId, CashReason, ClaimChange, Difference, Event, Height, Key, LedgerId, LienId,
    Message, PayoutId, Seizure, Statement, Usd,
};

use super::comparison::Comparison;
use super::statement::{Stated, StatedLien};
use crate::Venue;

impl Venue {
    pub(super) fn end_statement(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        stated: Stated,
        height: Height,
    ) {
        let comparison = self.compare(ledger, &stated, height);
        let differences = &comparison.differences;
        let cash_moved = differences.iter().map(|it| Usd(it.cash.0.abs())).sum();
        let statement = Statement {
            stamp: self.now,
            height,
            agreed: comparison.agreed,
            applied: cash_moved <= stated.cash_max,
            cash_moved,
            cash_max: stated.cash_max,
            differences: differences.len() as u64,
        };
        context.emit(Event::Restated { ledger, statement });
        let events = differences.iter().map(|&difference| Event::Difference { ledger, difference });
        context.events.extend(events);
        if statement.applied {
            context.accept_statement(ledger);
            self.forget_minimums(ledger);
            self.apply_statement(context, ledger, stated, &comparison);
        } else {
            context.refuse_statement(ledger);
        }
        self.repairs.of(ledger).last = Some(Arc::new((statement, comparison.differences)));
    }

    fn apply_statement(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        stated: Stated,
        comparison: &Comparison,
    ) {
        let books = self.repairs.of(ledger);
        books.totals.assign(&stated.totals);
        (books.skips_seizures, books.arriving) = (false, None);
        for &Seizure { id, lien, amount, .. } in &comparison.in_flight {
            match comparison.agreed {
                true => context.send(ledger, Message::Seize { seizure: id, lien, amount }),
                false => self.settle_seizure(context, ledger, id, false),
            }
        }
        for &(to, asset, amount) in &comparison.resent {
            self.resend_payout(context, ledger, to, asset, amount);
        }
        for &(asset, pool, waiting) in &comparison.pools {
            let asset = &mut self.listings[asset];
            (asset.pool, asset.supply.deposits_waiting) = (pool, waiting);
        }
        for difference in comparison.differences.iter().filter(|it| it.cash != Usd::ZERO) {
            self.book_difference(context, difference);
        }
        for &(place, amount) in &comparison.cuts {
            self.change(place.account, |venue, owner| {
                venue.cut_claim(context, owner, place, amount, ClaimChange::Lost)
            });
        }
        // Liens that are claimed already go first, in case not all fit under a cap.
        let liens = stated.liens.iter().map(|(&serial, lien)| (LienId { ledger, serial }, lien));
        let (known, new): (Vec<_>, Vec<_>) =
            liens.partition(|(id, _)| self.claims.place(*id).is_some());
        known.into_iter().chain(new).for_each(|(id, lien)| self.raise_claim(context, id, lien));
    }

    /// The cash and the pool were charged when it was first issued.
    fn resend_payout(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        to: Key,
        asset: AssetId,
        amount: Amount,
    ) {
        self.counts.last_payout += 1;
        let payout = PayoutId(self.counts.last_payout);
        self.repairs.count_payout(ledger, to, asset, amount);
        context.emit(Event::PayoutResent { payout, to, asset, amount });
        context.send(ledger, Message::Payout { payout, to, asset, amount });
    }

    fn book_difference(&mut self, context: &mut Context, difference: &Difference) {
        let Difference { account, asset, cash, .. } = *difference;
        let id = self.accounts.open(account);
        self.fund.booked += cash;
        self.change(id, |venue, owner| {
            venue.move_cash(context, owner, cash, CashReason::Restated { asset })
        });
    }

    /// Claims whatever more the lien holds, or lasts, as if that had just been locked.
    fn raise_claim(&mut self, context: &mut Context, id: LienId, lien: &StatedLien) {
        let StatedLien { owner, asset, remaining, expiry } = *lien;
        let place = self.claims.place(id);
        let counted = place.map_or(Amount::ZERO, |place| {
            self.claims.amount(&place) + self.claims.seizures_on(place).map(|it| it.amount).sum()
        });
        let added = remaining - counted.min(remaining);
        if added > Amount::ZERO || place.is_some_and(|place| place.expiry < expiry) {
            self.receive(
                context,
                id.ledger,
                &Message::Locked { lien: id, owner, asset, added, expiry },
            );
        }
    }
}
