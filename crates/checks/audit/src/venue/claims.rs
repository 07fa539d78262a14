//! Claims: each is what was proven locked less what was seized and dropped, its credit and stage
//! follow from the block's prices and bound, and it is cut only for good reason.

use wire::*;

use super::Venue;
use super::account::Held;
use super::links::Lean;
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, wide};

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
        // Only a cut can change the answer within a block, and an account may have many claims.
        let is_cut = !matches!(change, ClaimChange::Locked | ClaimChange::Stage);
        if self.block.restaged.insert(account) || is_cut {
            self.let_unused_stand_in(account);
        }
        let model = match change {
            // Its statement began before the audit's exported state.
            ClaimChange::Locked if self.block.restated.get(&lien.ledger) == Some(&false) => {
                self.take_lock(lien, amount);
                Some(claim.into())
            }
            ClaimChange::Locked => {
                if before.is_none() {
                    self.skip_extensions_before(lien, claim.expiry);
                }
                self.claim_after_lock(account, lien, amount, before)
            }
            ClaimChange::Stage => before,
            ClaimChange::Lost if self.version >= Version::V3 => before
                .filter(|it| amount <= it.amount && claim.expiry <= it.expiry)
                .map(|it| Held { amount: it.amount - amount, expiry: claim.expiry, ..it }),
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
        if change == ClaimChange::Locked && amount > Amount::ZERO {
            self.note_lock_in_doubt(account, claim.asset);
            self.note_unreported_lock(account, claim.asset);
        }
        if matches!(change, ClaimChange::WrittenOff | ClaimChange::Lost) {
            self.note_lost_claim(account, &claim.into(), amount);
        }
        let book = self.accounts.entry(account).or_default();
        book.claims.set(claim.into());
        self.stocks.of_mut(claim.asset).claimed +=
            wide(claim.amount) - before.map_or(Wide(0), |it| wide(it.amount));
        if change != ClaimChange::Stage {
            book.changed_in = self.now.number;
        }
        match change {
            ClaimChange::Locked if amount > Amount::ZERO => {
                book.locked_at = self.now.stamp;
                self.require_under_cap(claim.asset, out)
            }
            ClaimChange::Locked | ClaimChange::Stage => {}
            ClaimChange::Lost => self.lose_claim(account, claim, out),
            ClaimChange::Seized => self.cut_for_seizure(account, lien, amount, out),
            ClaimChange::Released if self.block.over_first_cap > 0 => {
                self.block.over_first_cap -= 1;
                self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
            }
            ClaimChange::Released => self.release(account, lien, amount, out),
            ClaimChange::Lapsed => {
                self.check_lapsed_drop(account, claim, amount, out);
                self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
            }
            ClaimChange::WrittenOff => {
                let scene = &self.world.scene;
                let (proven, end) =
                    (scene.bound(lien.ledger).proven, scene.end(lien, claim.expiry));
                require!(
                    out,
                    proven >= end,
                    WrongClaim,
                    "{lien} lives until {end}, and was written off at {proven}"
                );
            }
        }
        self.follow_margin_to_free(account, claim, change, amount);
        self.forget_if_empty(account);
    }

    fn follow_margin_to_free(
        &mut self,
        account: Key,
        claim: &Claim,
        change: ClaimChange,
        amount: Amount,
    ) {
        let is_lapse =
            matches!(change, ClaimChange::Lapsed | ClaimChange::WrittenOff | ClaimChange::Lost)
                || matches!(change, ClaimChange::Seized | ClaimChange::Released)
                    && claim.stage == Stage::Lapsed;
        let used = match change {
            // A statement puts back claims that may have been used.
            ClaimChange::Locked if self.is_v3() && self.block.restated.is_empty() => {
                return self.add_unused(account, claim.asset, amount);
            }
            ClaimChange::Locked | ClaimChange::Stage => return,
            ClaimChange::Seized if !is_lapse => return self.seize_used_first(account, claim.asset),
            _ => self.take_unused(account, claim.asset, amount),
        };
        if is_lapse && !self.is_v1() && used > Amount::ZERO && self.book(account).has_positions() {
            self.lapses.carry(account, self.lapsed_credit(claim.asset, used) + Wide(1));
            self.block.carrying.insert(account);
        }
        // In a grace the venue seizes used units first, and closes may have freed their credit already.
        let freed = -self.lapses.carried(account);
        if change == ClaimChange::Seized
            && freed > Wide(0)
            && self.is_excused(claim.lien, claim.expiry, Lean::Maybe)
        {
            self.lapses.carry(account, self.lapsed_credit(claim.asset, amount - used).min(freed));
        }
        if change == ClaimChange::Released {
            self.use_credit(account);
        }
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
        if !self.is_v1() || (kept.lien, kept.amount, dropped) != (lien, before, amount) || is_asked
        {
            return false;
        }
        let proven = self.take_lock(lien, amount);
        let is_true = matches!(proven, Some(Message::Locked { owner, added, .. }) if (owner, added) == (account, amount));
        require!(out, is_true, WrongClaim, "{amount} of {lien} was sent back, and not locked");
        self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
        true
    }

    /// A lien with only a seizure left has no claim here, so a statement seems to extend it even
    /// when the venue knows that expiry already, and has no event for it.
    fn skip_extensions_before(&mut self, lien: LienId, end: Height) {
        let Some(locks) = self.block.locks.get_mut(&lien) else { return };
        let is_earlier = |lock: &mut Message| matches!(lock, Message::Locked { added: Amount::ZERO, expiry, .. } if *expiry < end);
        while locks.pop_front_if(is_earlier).is_some() {}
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
        let total = before.map_or(0, |claim| claim.amount.0).checked_add(amount.0)?;
        if amount < added && self.block.unadmitted.is_none() {
            self.block.unadmitted = Some((lien, owner, added - amount));
        } else if amount != added {
            return None;
        }
        (owner == account && self.world.is_home(asset, lien.ledger)).then_some(Held {
            lien,
            asset,
            amount: Amount(total),
            expiry,
        })
    }

    /// Whether a lock that had no event should have had one.
    pub(super) fn must_be_credited(&self, lock: &Message) -> bool {
        let Message::Locked { lien, owner, asset, added, expiry } = *lock else { return false };
        let extends = self.book(owner).claim(lien).is_some_and(|claim| claim.expiry < expiry);
        expiry < Height::NEVER
            && self.world.is_home(asset, lien.ledger)
            && (added > Amount::ZERO || extends)
    }

    pub(super) fn check_stage_and_credit(&self, claim: &Claim, out: &mut Findings) {
        let Claim { lien, amount, expiry, stage, credit, .. } = *claim;
        let now = self.world.now();
        let (due_stage, due_credit) = (now.stage(lien, expiry), self.shown_credit(&claim.into()));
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

    fn release(&mut self, account: Key, lien: LienId, amount: Amount, out: &mut Findings) {
        out.count().releases += 1;
        self.require_running("a release", out);
        let is_unseen = self.may_have_missed_request();
        let allowed = self.block.releases.entry((account, lien)).or_default();
        require!(
            out,
            is_unseen || wide(amount) <= *allowed,
            UncoveredRelease,
            "{amount} of {lien} was released, and {allowed} was asked for"
        );
        *allowed -= wide(amount);
        self.require_withdrawable(account, "a release", Check::UncoveredRelease, out);
        self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
    }

    /// Notes that this block may release `amount` of a lien, and seize up to `seize_max` for that.
    pub(super) fn allow_release(
        &mut self,
        owner: Key,
        lien: LienId,
        amount: Option<Amount>,
        seize_max: Option<Usd>,
    ) {
        *self.block.releases.entry((owner, lien)).or_default() +=
            wide(amount.unwrap_or(Amount::MAX));
        *self.block.seizure_limits.entry(owner).or_default() +=
            seize_max.map_or(Wide(i128::MAX), wide);
    }

    /// The part of a lock that the venue did not keep goes back at once.
    pub(super) fn return_lock(
        &mut self,
        account: Key,
        claim: &Claim,
        amount: Amount,
        out: &mut Findings,
    ) {
        let lien = claim.lien;
        let rest = self
            .block
            .unadmitted
            .take_if(|(cut, ..)| *cut == lien)
            .map(|(_, owner, rest)| (owner, rest));
        let proven = rest.or_else(|| match self.take_lock(lien, amount)? {
            Message::Locked { owner, added, .. } => Some((owner, added)),
            _ => None,
        });
        let kept = self.claimed(account, lien);
        require!(
            out,
            proven == Some((account, amount)) && wide(claim.amount) == kept,
            WrongClaim,
            "{amount} of {lien} went back to {account} and {} stayed; the proofs give {proven:?} and {kept}",
            claim.amount
        );
        self.block.due.push((lien.ledger, Message::Drop { lien, amount }));
    }

    /// Each claim on `ledger` whose lien should live at `height`, with its owner.
    pub fn unexpired_claims(
        &self,
        ledger: LedgerId,
        height: Height,
    ) -> impl Iterator<Item = (Key, Held)> {
        let claims = self
            .accounts
            .iter()
            .flat_map(|(owner, book)| book.claims.iter().map(|claim| (*owner, *claim)));
        claims.filter(move |(_, it)| {
            it.lien.ledger == ledger && height < self.world.scene.end(it.lien, it.expiry)
        })
    }
}
