//! The end of a repair. In one block, the venue takes a collateral ledger's word for its liens,
//! totals and pools, and books each difference to the account that it concerns.

use std::sync::Arc;

use ledger::{Context, Rules, count_between};
use wire::{
    Amount, AssetId, CashReason, Change, ClaimChange, Difference, Event, Height, Key, LedgerId,
    LienId, Message, PayoutId, Seizure, SeizureReason, Statement, Usd,
};

use super::comparison::{Comparison, Cut};
use super::inbox::Addition;
use super::statement::{Stated, StatedLien};
use crate::Venue;
use crate::scopes::Custody;

impl Venue {
    pub fn end_statement(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        stated: Stated,
        height: Height,
        later: &[(LedgerId, Message)],
    ) {
        self.confirm_stated_seizures(context, ledger, &stated);
        let has_held = self.treasury.assets.iter().any(|it| it.held.has_pooled());
        let uncovered = match has_held {
            true => self.uncovered_pools(context, ledger, &stated, height, later),
            false => vec![],
        };
        let judge = |it: &mut Self, context: &mut Context| {
            it.judge_statement(context, ledger, &stated, height, &uncovered)
        };
        // A statement that is refused must settle no held units.
        let tried = (has_held && self.shared.has(Change::RepairKeepsValues))
            .then(|| table::trial(self, Self::tables, |it| judge(it, &mut context.clone())));
        let refused = tried.filter(|(statement, _)| !statement.applied);
        let (statement, comparison) = refused.unwrap_or_else(|| judge(self, context));
        let differences = &comparison.differences;
        context.emit(Event::Restated { ledger, statement });
        let events = differences.iter().map(|&difference| Event::Difference { ledger, difference });
        context.events.extend(events);
        if statement.applied {
            context.accept_statement(ledger);
            self.treasury.forget_minimums(&self.shared, ledger);
            let expired =
                comparison.expired.iter().map(|it| self.traders.accounts[it.0.account].key);
            let accounts = differences.iter().map(|it| it.account).chain(expired).collect();
            self.custody().record_shortfalls(context, ledger, accounts, |custody, context| {
                custody.apply_statement(context, ledger, stated, &comparison);
                custody.settle_all_held(context, &uncovered);
            });
        } else {
            context.refuse_statement(ledger);
            self.shared.links.forget_proven(ledger);
        }
        self.treasury.repairs.of(ledger).last = Some(Arc::new((statement, comparison.differences)));
    }

    /// The pools that a statement would leave with less than they hold for owners, even after the next
    /// deposit among the block's `later` messages. Released programs stopped at such a block.
    fn uncovered_pools(
        &mut self,
        context: &Context,
        ledger: LedgerId,
        stated: &Stated,
        height: Height,
        later: &[(LedgerId, Message)],
    ) -> Vec<AssetId> {
        table::trial(self, Self::tables, |it| {
            let context = &mut context.clone();
            let (statement, comparison) = it.judge_statement(context, ledger, stated, height, &[]);
            if !statement.applied {
                return vec![];
            }
            it.custody().apply_statement(context, ledger, stated.clone(), &comparison);
            let is_uncovered = |id: &AssetId| {
                let totals = &it.treasury[*id];
                let deposit = later.iter().find_map(|it| match *it {
                    (source, Message::PoolFunded { asset, amount })
                        if (source, asset) == (ledger, *id) =>
                    {
                        Some(amount.min(totals.room()))
                    }
                    _ => None,
                });
                totals.pool + deposit.unwrap_or_default()
                    < totals.held.pooled().map(|it| it.amount).sum()
            };
            comparison.pools.iter().map(|(asset, ..)| *asset).filter(is_uncovered).collect()
        })
    }

    /// A restored venue may have forgotten the results of seizures that are in flight in its backup. Those
    /// that the stated totals show to have run keep the value that they were made at. A hold that can no
    /// longer run is late at once if the ledger has paid its owner more, since that may be a return.
    fn confirm_stated_seizures(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        stated: &Stated,
    ) {
        let books = self.treasury.repairs.of(ledger);
        if books.skips_seizures || !self.shared.has(Change::RepairKeepsValues) {
            return;
        }
        for (own, theirs) in books.totals.differences(&stated.totals) {
            let Some(owner) = self.traders.accounts.find(&own.owner) else { continue };
            let mut in_flight =
                Vec::from_iter(self.traders.claims.seizures_of(owner, own.asset, ..));
            in_flight.sort_unstable_by_key(|(_, it)| it.id);
            let mut unexplained = count_between(own.seized, theirs.seized);
            for (_, Seizure { id, amount, .. }) in in_flight {
                if amount.wide() <= unexplained {
                    unexplained -= amount.wide();
                    self.custody().settle_seizure(context, ledger, id, true);
                }
            }
            let left = Vec::from_iter(self.traders.claims.seizures_of(owner, own.asset, ..));
            if let [(_, Seizure { id, lien, reason: SeizureReason::Held, .. })] = left[..]
                && !stated.liens.contains_key(&lien.serial)
                && count_between(own.paid, theirs.paid) > 0
            {
                self.custody().settle_seizure(context, ledger, id, false);
            }
        }
        self.do_chores();
    }

    /// Settles the link's held units, and compares the books that this leaves.
    fn judge_statement(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        stated: &Stated,
        height: Height,
        uncovered: &[AssetId],
    ) -> (Statement, Comparison) {
        let first_event = context.events.len();
        self.custody().settle_held_units_on(context, ledger);
        self.custody().settle_all_held(context, uncovered);
        self.note_returns(&context.events[first_event..]);
        self.do_chores();
        let peer = context.peer(ledger).expect("a linked ledger");
        let comparison = self.custody().compare(peer, stated, height);
        let differences = &comparison.differences;
        let cash_moved = differences.iter().map(|it| Usd(it.cash.0.abs())).sum();
        let statement = Statement {
            stamp: self.shared.now,
            height,
            agreed: comparison.agreed,
            applied: comparison.is_valued && cash_moved <= stated.cash_max,
            cash_moved,
            cash_max: stated.cash_max,
            differences: differences.len() as u64,
        };
        (statement, comparison)
    }
}

impl Custody<'_> {
    fn apply_statement(
        &mut self,
        context: &mut Context,
        ledger: LedgerId,
        stated: Stated,
        comparison: &Comparison,
    ) {
        let books = self.treasury.repairs.of(ledger);
        books.totals.assign(&stated.totals);
        (books.skips_seizures, books.arriving) = (false, None);
        for &Seizure { id, lien, amount, .. } in &comparison.in_flight {
            match comparison.agreed {
                true => context.send(ledger, Message::Seize { seizure: id, lien, amount }),
                false => self.settle_seizure(context, ledger, id, false),
            }
        }
        for (&asset, &amount) in &comparison.recovered {
            self.treasury[asset].supply.recover(amount);
        }
        for &(to, asset, amount) in &comparison.resent {
            self.resend_payout(context, ledger, to, asset, amount);
        }
        for &(asset, pool, waiting) in &comparison.pools {
            let asset = &mut self.treasury[asset];
            (asset.pool, asset.supply.deposits_waiting) = (pool, waiting);
        }
        for (&asset, &pool) in stated.pools.iter() {
            if self.shared.listings.asset(asset).is_err() {
                self.treasury.fund.take_unlisted(ledger, asset);
                self.treasury.fund.keep_unlisted(ledger, asset, pool);
            }
        }
        for difference in comparison.differences.iter().filter(|it| it.cash != Usd::ZERO) {
            self.book_difference(context, difference);
        }
        // Units that move are as used as they were, so their old claim frees no margin as it ends.
        for &(place, amount) in &comparison.vacated {
            self.account_mut(place.account).add_unused(place, amount);
        }
        for &Cut { place, amount, expiry } in &comparison.cuts {
            self.change(place.account, |owner, treasury| {
                let place = owner.move_claim(treasury, place, expiry);
                owner.cut_claim(context, treasury, place, amount, ClaimChange::Lost)
            });
        }
        // The room of units that move is reserved until their turn, so that no other lien takes it.
        let liens = self.in_order_of_admission(ledger, &stated);
        let moved = |id: &LienId| comparison.moved.get(&id.serial).copied();
        for (lien, amount) in liens.iter().filter_map(|(id, lien)| Some((lien, moved(id)?))) {
            self.treasury[lien.asset].supply.reserved += amount;
        }
        for (id, lien) in liens {
            if let Some(amount) = moved(&id) {
                self.treasury[lien.asset].supply.reserved -= amount;
            }
            self.raise_claim(context, id, lien, moved(&id).unwrap_or_default());
        }
    }

    /// Liens that are claimed already go first, in case not all fit under a cap.
    pub fn in_order_of_admission<'a>(
        &self,
        ledger: LedgerId,
        stated: &'a Stated,
    ) -> Vec<(LienId, &'a StatedLien)> {
        let liens = stated.liens.iter().map(|(&serial, lien)| (LienId { ledger, serial }, lien));
        let (known, new): (Vec<_>, Vec<_>) =
            liens.partition(|(id, _)| self.traders.claims.place(*id).is_some());
        [known, new].concat()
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
        self.treasury.counts.last_payout += 1;
        let payout = PayoutId(self.treasury.counts.last_payout);
        self.treasury.repairs.of(ledger).totals.add_paid(to, asset, amount);
        context.emit(Event::PayoutResent { payout, to, asset, amount });
        context.send(ledger, Message::Payout { payout, to, asset, amount });
    }

    fn book_difference(&mut self, context: &mut Context, difference: &Difference) {
        let Difference { account, asset, cash, .. } = *difference;
        let id = self.traders.accounts.open(account);
        self.treasury.fund.booked += cash;
        self.move_cash(context, id, cash, CashReason::Restated { asset });
    }

    /// Claims whatever more the lien holds, or lasts. All but `moved` counts as if just locked.
    fn raise_claim(&mut self, context: &mut Context, id: LienId, lien: &StatedLien, moved: Amount) {
        let StatedLien { owner, asset, remaining, expiry } = *lien;
        let place = self.traders.claims.place(id);
        let counted = place.map_or(Amount::ZERO, |place| self.counted_on(place));
        let added = remaining - counted.min(remaining);
        if added > Amount::ZERO || place.is_some_and(|place| place.expiry < expiry) {
            self.lock(context, id, owner, asset, Addition { added, moved }, expiry);
        }
    }
}
