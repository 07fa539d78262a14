//! Bad debt that a repair creates. Another account may have that money again, so nothing may be paid
//! or released until the debt is covered, or the operators have accepted it.

use std::collections::BTreeMap;

use wire::*;

use crate::report::{Findings, require};
use crate::venue::Venue;
use crate::venue::links::Lean;
use crate::venue::margin::Counting;
use crate::wide::{Wide, ZERO, wide};

/// The venue passes over a shortfall of less than this.
const CENT: Wide = Wide(10_000);
/// Each block looks at every debt that is followed, so only this many of the largest are.
const FOLLOWED_MAX: usize = 256;

/// A saved audit keeps none of this.
#[derive(Default)]
pub struct Shortfalls {
    /// The bad debt that accounts had before the statements of this block.
    before: BTreeMap<Key, Wide>,
    /// The least that repairs have surely added to it.
    added: BTreeMap<Key, Wide>,
    /// Whether the venue is known to have none.
    pub are_ruled_out: bool,
}

impl Venue {
    /// The least and the most that an account may owe beyond its claims. A pause can keep an accepted
    /// price out of force, and the claims on a stale link may or may not count.
    fn bad_debt_range(&self, account: Key) -> (Wide, Wide) {
        let (book, valuer) = (self.book(account), self.world.now());
        let owed = -valuer.standing(book).balance();
        let (mut least, mut most) = (owed - book.rounding(), owed + book.rounding());
        for claim in book.claims.iter() {
            let Some(terms) = self.world.asset(claim.asset) else { continue };
            let Bound { proven, fresh, .. } = self.world.scene.bound(claim.lien.ledger);
            let [low, high] = self.accepted_range(claim.asset).map(|price| {
                wide(claim.amount).times(price).times(Rate::ONE - terms.conversion_fee)
            });
            if claim.expiry > proven {
                least -= high + Wide(2);
                most -= if fresh { low - Wide(2) } else { ZERO };
            }
        }
        (least, most)
    }

    /// The most that an account may owe beyond what is sure. With a price in doubt, that has no bound here.
    fn shortfall_max(&self, account: Key) -> Wide {
        let (book, valuer) = (self.book(account), self.world.now());
        if book.prices().any(|it| self.is_in_doubt(it, Lean::Maybe)) {
            return Wide(i128::MAX);
        }
        let mut most = self.bad_debt_range(account).1 + valuer.standing(book).unrealised.max(ZERO);
        for claim in book.claims.iter() {
            if valuer.credit(claim, Counting::Credit) == ZERO
                || self.may_be_unreported(book, claim.asset)
            {
                most += self.world.fetches(claim.asset, claim.amount);
            }
        }
        most + self.provisional_cash(account)
            + valuer.doubtful_cash(book, Counting::Backing)
            + self.unreliable(account, Lean::Maybe)
    }

    /// Whether a repair may have run since the operators last accepted the shortfalls.
    pub(in crate::venue) fn may_follow_a_repair(&self) -> bool {
        self.version >= Change::RepairNamesLosses.since() && !self.repairs.shortfalls.are_ruled_out
    }

    pub(in crate::venue) fn may_have_shortfalls(&self) -> bool {
        let mut traders = self.accounts.keys().filter(|it| **it != Key::FUND);
        self.may_follow_a_repair() && traders.any(|it| self.shortfall_max(*it) >= CENT)
    }

    /// Notes the accounts that a statement is about to change.
    pub(super) fn expect_shortfalls(&mut self, differences: &[Difference]) {
        if !self.version.has(Change::RepairNamesLosses) {
            return;
        }
        self.repairs.shortfalls.are_ruled_out = false;
        for &Difference { account, .. } in differences.iter().filter(|it| it.account != Key::FUND) {
            if !self.repairs.shortfalls.before.contains_key(&account) {
                let (book, scene) = (self.book(account), &self.world.scene);
                let fall = |asset| wide(scene.price(asset)) - wide(self.accepted_range(asset)[0]);
                let fallen: Wide =
                    book.claims.iter().map(|it| wide(it.amount).times(fall(it.asset))).sum();
                let before = fallen + book.rounding() - self.world.now().solvency(book).1;
                self.repairs.shortfalls.before.insert(account, before.max(ZERO));
            }
        }
    }

    /// Ends a block.
    pub(in crate::venue) fn follow_shortfalls(&mut self, events: &[Event], out: &mut Findings) {
        for charge in self.repairs.charges.drain(..) {
            out.violate(crate::Check::WrongRepair, format_args!("{charge:?} moved no cash"));
        }
        let Shortfalls { before, added, are_ruled_out: false } = &mut self.repairs.shortfalls
        else {
            return;
        };
        let (before, mut added) = (std::mem::take(before), std::mem::take(added));
        for (account, before) in before {
            *added.entry(account).or_default() += self.bad_debt_range(account).0 - before;
        }
        let left = added.into_iter().map(|(key, it)| (key, it.min(self.bad_debt_range(key).0)));
        let mut left = Vec::from_iter(left.filter(|(_, it)| *it >= CENT));
        left.sort_by_key(|(_, it)| -*it);
        left.truncate(FOLLOWED_MAX);
        let is_capped = events.iter().any(|it| matches!(it, Event::SupplyCap { .. }));
        for event in events {
            let what = match event {
                Event::Operated { operation } => match **operation {
                    Operation::AcceptShortfalls { total_max } => {
                        return self.accept_shortfalls(&left, total_max, out);
                    }
                    _ => continue,
                },
                // One with no value returns held units.
                Event::Payout { payout, .. } if payout.value > Usd::ZERO => "a payout",
                Event::Claim { change: ClaimChange::Released, .. } if !is_capped => "a release",
                _ => continue,
            };
            if let Some((debtor, debt)) = left.first() {
                out.violate(
                    crate::Check::WrongRepair,
                    format_args!("{what} went ahead, and nobody has accepted the ${debt} of bad debt that a repair left with {debtor}"),
                );
            }
        }
        self.repairs.shortfalls.added = left.into_iter().collect();
    }

    fn accept_shortfalls(&mut self, left: &[(Key, Wide)], total_max: Usd, out: &mut Findings) {
        self.repairs.shortfalls.are_ruled_out = true;
        let total: Wide = left.iter().map(|(_, it)| *it).sum();
        require!(
            out,
            total <= wide(total_max),
            WrongRepair,
            "the fund bears ${total} of shortfalls, and the operators accepted ${total_max}"
        );
    }

    /// Checks a transfer that is about to be booked, if it is a charge, and says whether it is.
    pub(in crate::venue) fn take_charge(
        &mut self,
        payer: Key,
        debtor: Key,
        value: Wide,
        out: &mut Findings,
    ) -> bool {
        let is_it = |it: &Charge| (it.payer, it.debtor, wide(it.value)) == (payer, debtor, value);
        if crate::venue::take_first(&mut self.repairs.charges, is_it).is_none() {
            return false;
        }
        let (owed, spare) = (self.shortfall_max(debtor), -self.bad_debt_range(payer).0);
        let shortfalls = &mut self.repairs.shortfalls;
        require!(
            out,
            value <= owed.min(spare) && !shortfalls.are_ruled_out,
            WrongRepair,
            "{payer}, with ${spare} to spare, is charged ${value} for {debtor}, who lacks ${owed}"
        );
        shortfalls.added.entry(debtor).and_modify(|it| *it -= value);
        true
    }
}
