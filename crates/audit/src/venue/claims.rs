//! Claims and seizures: a claim is what was proven locked less what was seized and dropped, its
//! credit and stage follow from the block's prices and bound, and it is cut only for good reason.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::account::Held;
use super::margin::{Counting, World};
use super::{Venue, take_first};
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// Work per block is bounded, so a lapse may be announced late, but not after this many blocks in
/// which no claim changed its stage.
const IDLE_BLOCKS_MAX: u64 = 20;

/// What the passing of time must and must not do to claims.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Watch {
    /// For each ledger, the claims that were last announced as giving credit.
    credited: BTreeMap<LedgerId, BTreeSet<(Height, LienId)>>,
    /// For how many blocks a lapse has been overdue, with no stage announced.
    idle_blocks: u64,
    grace_left: Option<Span>,
}

impl Watch {
    /// Starts a block that is stamped `passed` after the last.
    pub fn pass_time(&mut self, passed: Span, world: &World) {
        let Protocol { stale_after, seizure_window, .. } = world.protocol;
        self.grace_left = match (self.grace_left, passed > stale_after) {
            _ if world.scene.bounds.iter().skip(1).all(|bound| bound.fresh) => None,
            (None, true) => Some(Span(seizure_window.0 / 10)),
            (Some(left), false) => left.0.checked_sub(passed.0).filter(|left| *left > 0).map(Span),
            (left, _) => left,
        };
    }

    pub fn is_in_grace(&self) -> bool {
        self.grace_left.is_some()
    }

    fn announce(&mut self, before: Option<Held>, claim: &Claim, change: ClaimChange) {
        if matches!(change, ClaimChange::Stage | ClaimChange::WrittenOff) {
            self.idle_blocks = 0;
        }
        let credited = self.credited.entry(claim.lien.ledger).or_default();
        let counts =
            claim.amount > Amount::ZERO && matches!(claim.stage, Stage::Backing | Stage::Expiring);
        if let Some(before) = before.filter(|it| !counts || it.expiry != claim.expiry) {
            credited.remove(&(before.expiry, before.lien));
        }
        if counts {
            credited.insert((claim.expiry, claim.lien));
        }
    }
}

impl Venue {
    pub(super) fn change_claim(
        &mut self,
        account: Key,
        claim: &Claim,
        change: ClaimChange,
        amount: Amount,
        out: &mut Findings,
    ) {
        let (lien, before) = (claim.lien, self.book(account).claim(claim.lien));
        let model = match change {
            ClaimChange::Locked => self.claim_after_lock(account, lien, amount, before),
            ClaimChange::Stage => before,
            _ => before
                .filter(|it| amount <= it.amount)
                .map(|it| Held { amount: it.amount - amount, ..it }),
        };
        require!(
            out,
            model == Some(claim.into()),
            WrongClaim,
            "after {change:?} {amount}, {account} has {claim:?}, and the proofs give {model:?}"
        );
        self.check_stage_and_credit(claim, out);
        self.watch.announce(before, claim, change);
        let book = self.accounts.entry(account).or_default();
        book.set_claim(claim.into());
        if change != ClaimChange::Stage {
            book.changed_in = self.now.number;
        }
        match change {
            ClaimChange::Locked | ClaimChange::Stage => {}
            ClaimChange::Seized => self.cut_for_seizure(account, lien, amount, out),
            ClaimChange::Released => self.release(account, lien, amount, out),
            ClaimChange::Lapsed => self.drop_lapsed(account, claim, amount, out),
            ClaimChange::WrittenOff | ClaimChange::Lost => {
                let (proven, expiry) = (self.world.scene.bound(lien.ledger).proven, claim.expiry);
                require!(
                    out,
                    proven >= expiry,
                    WrongClaim,
                    "{lien} lives until {expiry}, and was written off at {proven}"
                );
            }
        }
        self.forget_if_empty(account);
    }

    /// A lock that version 1 could not keep has a `Locked` event, and at once a `Released` one.
    pub(super) fn send_back(&mut self, locked: &Event, next: &Event, out: &mut Findings) -> bool {
        let (
            &Event::Claim {
                account,
                claim: Claim { lien, .. },
                change: ClaimChange::Locked,
                amount,
                ..
            },
            &Event::Claim { claim: kept, change: ClaimChange::Released, amount: dropped, .. },
        ) = (locked, next)
        else {
            return false;
        };
        let before = self.book(account).claim(lien).map_or(Amount::ZERO, |it| it.amount);
        let is_asked = self.block.releases.contains_key(&(account, lien));
        if (kept.lien, kept.amount, dropped) != (lien, before, amount) || is_asked {
            return false;
        }
        let proven = self.take_lock(lien, amount);
        let is_true = matches!(proven, Some(Message::Locked { owner, added, .. }) if (owner, added) == (account, amount));
        require!(out, is_true, WrongClaim, "{amount} of {lien} was sent back, and not locked");
        self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
        true
    }

    /// The next proven lock of a lien, for an event that adds `amount`.
    fn take_lock(&mut self, lien: LienId, amount: Amount) -> Option<Message> {
        let locks = self.block.locks.get_mut(&lien)?;
        // An extension of a claim that has been forgotten need not have had an event.
        let is_extension =
            |lock: &mut Message| matches!(lock, Message::Locked { added: Amount::ZERO, .. });
        while amount > Amount::ZERO && locks.pop_front_if(is_extension).is_some() {}
        locks.pop_front()
    }

    /// The claim after the next proven lock of `amount`, if there is one.
    fn claim_after_lock(
        &mut self,
        account: Key,
        lien: LienId,
        amount: Amount,
        before: Option<Held>,
    ) -> Option<Held> {
        let Message::Locked { owner, asset, added, expiry, .. } = self.take_lock(lien, amount)?
        else {
            return None;
        };
        let total = before.map_or(0, |claim| claim.amount.0).checked_add(added.0)?;
        (owner == account && added == amount && self.world.is_home(asset, lien.ledger))
            .then_some(Held { lien, asset, amount: Amount(total), expiry })
    }

    /// Whether a lock that had no event should have had one.
    pub(super) fn must_be_credited(&self, lock: &Message) -> bool {
        let Message::Locked { lien, owner, asset, added, expiry } = *lock else { return false };
        let extends = self.book(owner).claim(lien).is_some_and(|claim| claim.expiry < expiry);
        self.world.is_home(asset, lien.ledger) && (added > Amount::ZERO || extends)
    }

    pub(super) fn check_stage_and_credit(&self, claim: &Claim, out: &mut Findings) {
        let Claim { lien, amount, expiry, stage, credit, .. } = *claim;
        let now = self.world.now();
        let (due_stage, due_credit) =
            (now.stage(lien, expiry), now.credit(&claim.into(), Counting::Credit));
        let upper = self.world.scene.bound(lien.ledger).upper;
        require!(
            out,
            stage == due_stage,
            WrongStage,
            "the claim on {lien} is {stage:?}, and with expiry {expiry} and bound {upper:?} it is {due_stage:?}"
        );
        require!(
            out,
            wide(credit).is_near(due_credit, 2),
            WrongCredit,
            "{amount} of lien {lien} gives ${credit} of credit, and after the haircut it is worth ${due_credit}"
        );
    }

    /// Notices a claim that has lapsed by the bound, and that the venue goes on counting.
    pub(super) fn watch_lapses(&mut self, out: &mut Findings) {
        let mut earliest = self.watch.credited.values().filter_map(BTreeSet::first);
        let lapsed =
            earliest.find(|(expiry, lien)| self.world.now().stage(*lien, *expiry) == Stage::Lapsed);
        let Some(&(expiry, lien)) = lapsed else {
            self.watch.idle_blocks = 0;
            return;
        };
        self.watch.idle_blocks += 1;
        require!(
            out,
            self.watch.idle_blocks != IDLE_BLOCKS_MAX,
            WrongStage,
            "{lien} expires at {expiry} and its ledger may be at {}, yet its claim gives credit",
            self.world.scene.bound(lien.ledger).upper.unwrap_or_default()
        );
    }

    fn release(&mut self, account: Key, lien: LienId, amount: Amount, out: &mut Findings) {
        out.count().releases += 1;
        let allowed = self.block.releases.entry((account, lien)).or_default();
        require!(
            out,
            wide(amount) <= *allowed,
            UncoveredRelease,
            "{amount} of {lien} was released, and {allowed} was asked for"
        );
        *allowed -= wide(amount);
        self.require_withdrawable(account, "a release", Check::UncoveredRelease, out);
        self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
    }

    fn drop_lapsed(&mut self, account: Key, claim: &Claim, amount: Amount, out: &mut Findings) {
        let (book, now, lien) = (self.book(account), self.world.now(), claim.lien);
        let lapsed = now.stage(lien, claim.expiry) == Stage::Lapsed && !self.watch.is_in_grace();
        require!(
            out,
            lapsed,
            UncoveredRelease,
            "{amount} of {lien} was dropped before its lapse, or in a grace"
        );
        let standing = now.standing(book);
        let (needed, had) = match book.has_positions() {
            true => (
                standing.initial,
                now.cover(book, standing.without_gain(), standing.initial, Counting::Credit),
            ),
            false => (ZERO, standing.balance()),
        };
        // Dust that would fetch nothing is of no use against a debt.
        let is_dust = self.world.fetches(claim.asset, amount) <= Wide(1);
        require!(
            out,
            is_dust || had + book.rounding() >= needed,
            UncoveredRelease,
            "dropping {amount} of lapsed {lien} left {account} needing ${needed}, with ${had}"
        );
        self.require_fresh_marks(account, "the drop of a lapsed claim", out);
        self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
    }

    pub(super) fn issue_seizure(&mut self, account: Key, seizure: Seizure, out: &mut Findings) {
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
        self.check_amount_seized(account, &seizure, out);
        self.check_lien_seized(account, &claim, out);
        self.note_cause(account, &seizure);
        self.patrol.steps += 1;
        *self.seizing.entry(asset).or_default() += wide(seizure.amount);
        if let Some((_, Seizure { id, .. })) = self.block.seizing.replace((account, seizure)) {
            out.violate(Check::WrongClaim, format_args!("seizure {id} cut no claim"));
        }
        self.seized_from.insert(id, account);
        self.book_mut(account).seizures.push((seizure, claim.expiry));
        self.expect_cash(account, wide(seizure.value));
    }

    fn check_amount_seized(&self, account: Key, seizure: &Seizure, out: &mut Findings) {
        let Seizure { id, lien, asset, amount, value, .. } = *seizure;
        let book = self.book(account);
        let owed = -(self.world.now().standing(book).balance() + self.cash_due(account));
        let one_less = self.world.fetches(asset, Amount(amount.0.saturating_sub(1)));
        require!(
            out,
            one_less < owed + book.rounding(),
            SeizedTooMuch,
            "seizure {id} takes {amount} of {lien}, worth ${value}, and {account} owes ${}",
            owed.max(ZERO)
        );
        let fetches = self.world.fetches(asset, amount);
        require!(
            out,
            wide(value).is_near(fetches, 2),
            NotConserved,
            "seizure {id} is booked at ${value}, and fetches ${fetches}"
        );
    }

    /// Requires a claim that is not proven expired, and has the fewest heights left by the bounds.
    fn check_lien_seized(&self, account: Key, claim: &Held, out: &mut Findings) {
        let Held { lien, expiry, .. } = *claim;
        let bound = self.world.scene.bound(lien.ledger);
        let allowed = bound.upper.is_some() && bound.proven < expiry;
        require!(
            out,
            allowed,
            SeizedTooMuch,
            "{lien}, with expiry {expiry}, was seized under {bound:?}"
        );
        let left = |claim: &Held| {
            let upper = self.world.scene.bound(claim.lien.ledger).upper.unwrap_or_default();
            upper.until(claim.expiry)
        };
        let comes_first = |other: &&Held| left(other) < left(claim) && self.is_seizable(other);
        if let Some(Held { lien: earlier, .. }) = self.book(account).claims.iter().find(comes_first)
        {
            out.violate(
                Check::SeizedTooMuch,
                format_args!("{lien} was seized before {earlier}, which expires first"),
            );
        }
    }

    fn cut_for_seizure(&mut self, account: Key, lien: LienId, amount: Amount, out: &mut Findings) {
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
        let (id, proven) = (seizure.id, self.block.results.remove(&seizure.id));
        require!(
            out,
            proven == Some(executed),
            SeizureMisapplied,
            "seizure {id} was settled as executed: {executed}, and the proof says {proven:?}"
        );
        self.seized_from.remove(&id);
        *self.seizing.entry(seizure.asset).or_default() -= wide(seizure.amount);
        let issued =
            take_first(&mut self.book_mut(account).seizures, |(issued, _)| *issued == seizure);
        require!(
            out,
            issued.is_some(),
            SeizureMisapplied,
            "{account} was not waiting for {seizure:?}"
        );
        match executed {
            true => *self.pool.entry(seizure.asset).or_default() += wide(seizure.amount),
            false => self.expect_cash(account, -wide(seizure.value)),
        }
        self.forget_if_empty(account);
    }
}
