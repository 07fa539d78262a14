//! Bad debt that a repair creates. Another account may have that money again, so nothing may be paid
//! or released until the debt is covered, or the operators have accepted it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use wire::*;

use crate::money::Executed;
use crate::report::{Findings, require};
use crate::venue::Venue;
use crate::venue::account::{Book, Held, UNKNOWN_EXPIRY};
use crate::venue::links::Lean;
use crate::venue::margin::Counting;
use crate::wide::{Wide, ZERO, wide};

/// The venue passes over a shortfall of less than this.
const CENT: Wide = Wide(10_000);
/// Each block looks at every debt that is followed, so only this many of the largest are.
const FOLLOWED_MAX: usize = 256;

/// A saved audit keeps only `changed`.
#[derive(Default)]
pub struct Shortfalls {
    /// The bad debt that accounts had before the statements of this block.
    before: BTreeMap<Key, Wide>,
    /// The least that repairs have surely added to it.
    added: BTreeMap<Key, Wide>,
    /// The accounts that statements and charges have changed since the last acceptance. No other can
    /// have a shortfall. An exported state does not give them.
    changed: Option<BTreeSet<Key>>,
    /// Whether the venue has been restored, and has run no half of a repair since.
    awaits_half: bool,
    /// The ledgers that the first such half counted, or from version 6 that were abandoned, and that have made no statement since.
    unrepaired: BTreeSet<LedgerId>,
    /// Whether it is known that no restore or statement has followed the founding or the last acceptance.
    are_ruled_out: bool,
}

impl Shortfalls {
    pub fn rule_out(&mut self) {
        *self = Self { changed: Some(BTreeSet::new()), are_ruled_out: true, ..Self::default() };
    }

    fn note_changed(&mut self, accounts: impl IntoIterator<Item = Key>) {
        if let Some(changed) = &mut self.changed {
            changed.extend(accounts);
        }
    }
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
            if self.world.scene.end(claim.lien, claim.expiry) > proven {
                least -= high + Wide(2);
                most -= if fresh { low - Wide(2) } else { ZERO };
            }
        }
        (least, most)
    }

    /// The most that an account may owe beyond what is sure.
    fn shortfall_max(&self, account: Key) -> Wide {
        let (book, valuer) = (self.book(account), self.world.now());
        let unsure = valuer.standing(book).unrealised.max(self.loss_at_worse_marks(book));
        let mut most = self.bad_debt_range(account).1 + unsure;
        for claim in book.claims.iter() {
            if valuer.credit(claim, Counting::Credit) == ZERO
                || self.may_be_unreported(book, claim.asset)
                || self.is_in_doubt(Priced::Asset { asset: claim.asset }, Lean::Maybe)
            {
                most += self.world.fetches(claim.asset, claim.amount);
            }
        }
        most + self.provisional_cash(account)
            + valuer.doubtful_cash(book, Counting::Backing)
            + self.unreliable(account, Lean::Maybe)
    }

    fn loss_at_worse_marks(&self, book: &Book) -> Wide {
        let Some(mut worse) = self.worse_scene(book) else { return ZERO };
        // A rise that was suspect still counts once its price has turned old.
        for of in book.prices().filter(|it| book.is_short_of(*it) && self.doubts.of(*it).is_some())
        {
            let price = worse.price_mut(of);
            *price = self.latest_reports(of).fold(*price, Price::max);
        }
        self.world.now().standing(book).balance()
            - self.world.under(&worse).standing(book).balance()
    }

    pub(in crate::venue) fn may_have_a_shortfall(&self, account: Key) -> bool {
        self.version >= Change::RepairNamesLosses.since()
            && account != Key::FUND
            && self.repairs.shortfalls.changed.as_ref().is_none_or(|it| it.contains(&account))
    }

    pub(in crate::venue) fn may_have_shortfalls(&self) -> bool {
        let mut accounts = self.accounts.keys().filter(|it| self.may_have_a_shortfall(**it));
        accounts.any(|it| self.shortfall_max(*it) >= CENT)
    }

    /// Whether an account's lapsed claims may stay only because withdrawals are held or a link is dark. They then pay nothing.
    pub(in crate::venue) fn may_keep_idle_claims(&self, book: &Book) -> bool {
        let is_held =
            self.version.has(Change::RepairNamesLosses) && !self.repairs.shortfalls.are_ruled_out;
        let is_for_a_dark_link = self.version.has(Change::DarkClaimsFreeNoLien)
            && book.has_positions()
            && book.claims.iter().any(|it| !self.world.scene.bound(it.lien.ledger).fresh);
        (is_held || is_for_a_dark_link) && !self.world.now().is_in_breach(book, -book.rounding())
    }

    pub fn repaired_accounts(&self) -> &Option<BTreeSet<Key>> {
        &self.repairs.shortfalls.changed
    }

    pub fn read_repaired_accounts(&mut self, bytes: &mut &[u8]) -> std::io::Result<()> {
        Option::deserialize(bytes).map(|it| self.repairs.shortfalls.changed = it)
    }

    /// Begins a block. A restored venue may have forgotten payouts on any ledger that is not retired.
    pub(in crate::venue) fn await_statements(&mut self, block: &Executed) {
        let shortfalls = &mut self.repairs.shortfalls;
        if let Some(Event::Restored { .. }) = block.record.effects.events.first() {
            shortfalls.are_ruled_out = false;
            shortfalls.awaits_half = self.version == Change::RestoresAwaitEveryLedger.since();
        }
        for operation in block.operations() {
            if let Operation::Reopen { abandoned, .. } = operation {
                let events = &block.record.effects.events;
                let is_suspended = |id: &&LedgerId| {
                    events.contains(&Event::Frozen { peer: **id, cause: FreezeCause::Suspended })
                };
                shortfalls.unrepaired.extend(abandoned.iter().filter(is_suspended));
            }
        }
        shortfalls.awaits_half &= self.version < Change::ClosedUntilReopened.since();
        if shortfalls.awaits_half
            && let Some(count) =
                block.accepted.iter().find_map(|it| it.0.command.action.ledger_count())
        {
            let is_in_use =
                |it: &LedgerId| block.bounds.get(it.index()).is_none_or(|it| !it.is_retired());
            shortfalls.unrepaired = (1..count).map(LedgerId).filter(is_in_use).collect();
            shortfalls.awaits_half = false;
        }
    }

    /// Notes the accounts that a statement of `ledger` at `height` is about to change.
    pub(super) fn expect_shortfalls(
        &mut self,
        ledger: LedgerId,
        height: Height,
        differences: &[Difference],
    ) {
        let claims = self.unexpired_claims(ledger, Height(0));
        let expired = claims.filter(|(_, it)| {
            self.world.scene.end(it.lien, it.expiry) <= height || it.expiry == UNKNOWN_EXPIRY
        });
        let owners = Vec::from_iter(expired.map(|(owner, _)| owner));
        self.repairs.shortfalls.note_changed(differences.iter().map(|it| it.account).chain(owners));
        self.repairs.shortfalls.unrepaired.remove(&ledger);
        self.repairs.shortfalls.are_ruled_out = false;
        if !self.version.has(Change::RepairNamesLosses) {
            return;
        }
        for &Difference { account, .. } in differences.iter().filter(|it| it.account != Key::FUND) {
            if !self.repairs.shortfalls.before.contains_key(&account) {
                let (book, scene) = (self.book(account), &self.world.scene);
                let fall = |asset| wide(scene.price(asset)) - wide(self.accepted_range(asset)[0]);
                // A lien that has ended by itself was lost to its owner's debt before the repair.
                let proven = scene.bound(ledger).proven.max(height);
                let has_ended =
                    |it: &Held| it.lien.ledger == ledger && scene.end(it.lien, it.expiry) <= proven;
                let lost = book.claims.iter().map(|it| match has_ended(it) {
                    true => self.world.fetches(it.asset, it.amount),
                    false => wide(it.amount).times(fall(it.asset)),
                });
                let before =
                    lost.sum::<Wide>() + book.rounding() - self.world.now().solvency(book).1;
                self.repairs.shortfalls.before.insert(account, before.max(ZERO));
            }
        }
    }

    /// Ends a block.
    pub(in crate::venue) fn follow_shortfalls(&mut self, events: &[Event], out: &mut Findings) {
        for charge in self.repairs.charges.drain(..) {
            out.violate(crate::Check::WrongRepair, format_args!("{charge:?} moved no cash"));
        }
        let Shortfalls { before, added, changed, unrepaired, .. } = &mut self.repairs.shortfalls;
        if changed.as_ref().is_some_and(BTreeSet::is_empty) && unrepaired.is_empty() {
            return;
        }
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
                Event::Claim { change: ClaimChange::Lapsed, claim, .. }
                    if self.world.scene.bound(claim.lien.ledger).fresh =>
                {
                    "the drop of a lapsed claim"
                }
                _ => continue,
            };
            if let Some(ledger) = self.repairs.shortfalls.unrepaired.first() {
                out.violate(
                    crate::Check::WrongRepair,
                    format_args!("{what} went ahead, and ledger {ledger} has made no statement since the restore"),
                );
            }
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
        self.repairs.shortfalls.rule_out();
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
        let owed =
            if self.may_have_a_shortfall(debtor) { self.shortfall_max(debtor) } else { ZERO };
        let spare = -self.bad_debt_range(payer).0;
        let shortfalls = &mut self.repairs.shortfalls;
        require!(
            out,
            value <= owed.min(spare),
            WrongRepair,
            "{payer}, with ${spare} to spare, is charged ${value} for {debtor}, who lacks ${owed}"
        );
        shortfalls.added.entry(debtor).and_modify(|it| *it -= value);
        shortfalls.note_changed([payer]);
        true
    }
}
