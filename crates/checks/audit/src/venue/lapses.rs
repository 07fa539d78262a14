//! What the passing of time must and must not do: a lapse is announced, closes only as much as its
//! credit supported, and waits during the grace after an outage.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::links::Lean;
use super::margin::{Counting, Valuer};
use crate::Map;
use crate::money::Executed;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// Work per block is bounded, so a lapse may be announced late, but not after this many blocks in
/// which no claim changed its stage.
const IDLE_BLOCKS_MAX: u64 = 20;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Watch {
    /// For each ledger, the claims that were last announced as giving credit.
    credited: BTreeMap<LedgerId, BTreeSet<(Height, LienId)>>,
    /// For how many blocks a lapse has been overdue, with no stage announced.
    idle_blocks: u64,
    /// Version 1 had one grace for all links, and no event for it.
    grace_left: Option<Span>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Lapses {
    /// The links that are in a grace, and for how long the venue has run since each began.
    graces: BTreeMap<LedgerId, Span>,
    /// An exported state does not give them, so any may be running until all links are fresh.
    pub graces_unknown: bool,
    /// For each account, at least the margin that lapsed claims which are gone may still free. It
    /// is negative if margin has been freed for claims that the account still holds.
    carried: Map<Key, Wide>,
}

impl Watch {
    /// Whether every lapse has been announced.
    pub fn is_up_to_date(&self, now: Valuer) -> bool {
        self.unannounced(now).is_none()
    }

    fn unannounced(&self, now: Valuer) -> Option<&(Height, LienId)> {
        let mut earliest = self.credited.values().filter_map(BTreeSet::first);
        earliest.find(|(expiry, lien)| now.stage(*lien, *expiry) == Stage::Lapsed)
    }

    pub fn announce(&mut self, before: Option<Held>, claim: &Claim, change: ClaimChange) {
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

impl Lapses {
    pub fn carry(&mut self, account: Key, credit: Wide) {
        *self.carried.entry(account).or_default() += credit;
    }

    pub fn carried(&self, account: Key) -> Wide {
        self.carried.get(&account).copied().unwrap_or(ZERO)
    }

    /// Claims that have been closed for count afresh.
    pub fn forget_freed(&mut self, account: Key) {
        if self.carried(account) < ZERO {
            self.forget(account);
        }
    }

    pub fn forget(&mut self, account: Key) {
        self.carried.remove(&account);
    }
}

impl Venue {
    /// Starts a block that is stamped `passed` after the last.
    pub(super) fn pass_time(&mut self, passed: Span, out: &mut Findings) {
        let Protocol { stale_after, seizure_window, .. } = self.world.protocol;
        let all_fresh =
            self.world.scene.bounds.iter().skip(1).all(|it| it.fresh || it.is_retired());
        self.block.follows_outage = passed > stale_after;
        self.watch.grace_left = match (self.watch.grace_left, self.block.follows_outage) {
            _ if all_fresh || !self.is_v1() => None,
            (None, true) => Some(Span(seizure_window.0 / 10)),
            (Some(left), false) => left.0.checked_sub(passed.0).filter(|left| *left > 0).map(Span),
            (left, _) => left,
        };
        self.lapses.graces_unknown &= !all_fresh || self.sweep.pause.is_some();
        if self.block.follows_outage || self.sweep.pause == Some(Pause::Restored) {
            return;
        }
        let longest = Span(seizure_window.0 / 2 + stale_after.0);
        for (ledger, lasted) in &mut self.lapses.graces {
            let overruns = *lasted <= longest && lasted.0 + passed.0 > longest.0;
            require!(
                out,
                !overruns,
                MissedLiquidation,
                "the grace for {} has not ended",
                out.name(*ledger)
            );
            lasted.0 += passed.0;
        }
    }

    pub(super) fn change_grace(&mut self, ledger: LedgerId, running: bool) {
        match running {
            true => self.lapses.graces.insert(ledger, Span(0)),
            false => self.lapses.graces.remove(&ledger),
        };
    }

    pub(super) fn is_in_grace(&self, ledger: LedgerId) -> bool {
        self.watch.grace_left.is_some() || self.lapses.graces.contains_key(&ledger)
    }

    pub(super) fn may_be_in_grace(&self) -> bool {
        self.is_in_any_grace() || self.lapses.graces_unknown
    }

    pub(super) fn is_in_any_grace(&self) -> bool {
        self.watch.grace_left.is_some() || !self.lapses.graces.is_empty()
    }

    /// Notices a claim that has lapsed by the bound, and that the venue goes on counting.
    pub(super) fn watch_lapses(&mut self, out: &mut Findings) {
        let lapsed = self.watch.unannounced(self.world.now());
        let Some(&(expiry, lien)) = lapsed.filter(|_| self.sweep.pause.is_none()) else {
            self.watch.idle_blocks = 0;
            return;
        };
        self.watch.idle_blocks += u64::from(self.block.has_room);
        require!(
            out,
            self.watch.idle_blocks != IDLE_BLOCKS_MAX,
            WrongStage,
            "{lien} expires at {expiry} and its ledger may be at {}, yet its claim gives credit",
            self.world.scene.bound(lien.ledger).upper.unwrap_or_default()
        );
    }

    pub(super) fn check_lapsed_drop(
        &self,
        account: Key,
        claim: &Claim,
        amount: Amount,
        out: &mut Findings,
    ) {
        let (book, now, lien) = (self.book(account), self.world.now(), claim.lien);
        let lapsed =
            now.stage(lien, claim.expiry) == Stage::Lapsed && !self.is_in_grace(lien.ledger);
        require!(
            out,
            lapsed,
            UncoveredRelease,
            "{amount} of {lien} was dropped before its lapse, or in a grace"
        );
        let standing = now.standing(book);
        let (needed, balance) = match (book.has_positions(), self.is_v1()) {
            (true, true) => (standing.initial, standing.without_gain()),
            (true, false) => (standing.maintenance, standing.balance()),
            (false, _) => (ZERO, standing.balance()),
        };
        let had = match self.is_v1() && !book.has_positions() {
            true => balance,
            false => {
                now.cover(book, balance, needed, Counting::Credit)
                    + self.excused_credit(book, Lean::Maybe)
                    + self.kept_in_overtime(book)
            }
        };
        // Dust that would fetch nothing is of no use against a debt.
        let is_dust = self.world.fetches(claim.asset, amount) <= Wide(1);
        require!(
            out,
            is_dust || self.lapses.graces_unknown || had + book.rounding() >= needed,
            UncoveredRelease,
            "dropping {amount} of lapsed {lien} left {account} needing ${needed}, with ${had}"
        );
        match self.is_v3() {
            true if !is_dust => self.require_spare(account, lien, out),
            true => {}
            false => self.require_fresh_marks(account, "the drop of a lapsed claim", out),
        }
    }

    /// A lapsed claim goes home only if no debt and no doubt could still call for it.
    fn require_spare(&self, account: Key, lien: LienId, out: &mut Findings) {
        self.require_no_wait("the drop of a lapsed claim", out);
        let book = self.book(account);
        let owed = self.provisional_cash(account) - self.world.now().standing(book).balance();
        let unconfirmed = self.unconfirmed_in_the_dark(book, Lean::Surely);
        let kept = self.kept_in_overtime(book);
        require!(
            out,
            owed <= kept + book.rounding() && unconfirmed <= kept,
            UncoveredRelease,
            "{lien} was dropped while {account} owed ${}, with ${unconfirmed} of seizures unconfirmed",
            owed.max(ZERO)
        );
        let is_excused = self.excused_credit(book, Lean::Surely) > book.rounding();
        let unreported = self.unreported_credit(account);
        if book.has_positions()
            && (is_excused || self.has_price_in_doubt(book) || unreported > ZERO)
        {
            let gap = self.worse_gap(book) + unreported - kept;
            require!(
                out,
                gap <= book.rounding(),
                UncoveredRelease,
                "{lien} was dropped while {account} lacked ${gap} of margin at the worse values"
            );
        }
    }

    /// The venue looks at each account that a block changes, and clears its margin to free if it
    /// has no position or no gap. Only an operation can change the terms after that look.
    pub(super) fn clear_covered_lapses(&mut self, block: &Executed) {
        let carrying = std::mem::take(&mut self.block.carrying);
        let is_last_look = self.is_v3() && block.operations().next().is_none();
        for account in carrying {
            if !self.book(account).has_positions() {
                self.lapses.forget(account);
            }
            if !is_last_look {
                continue;
            }
            self.let_unused_stand_in(account);
            let book = self.book(account);
            let is_sure = !self.has_price_in_doubt(book)
                && !book.is_uncertain()
                && !self.may_have_unreported_units(book)
                && self.provisional_cash(account) == ZERO;
            if is_sure
                && self.worse_gap(book) + self.sealed_cash(book, Lean::Maybe) < -book.rounding()
                && self.lapses.carried(account) > ZERO
            {
                self.lapses.forget(account);
            }
        }
    }

    /// The credit of an account's lapsed claims that a grace excuses.
    fn excused_credit(&self, book: &Book, lean: Lean) -> Wide {
        let now = self.world.now();
        let lapsed = now.lapsed_claims(book).filter(|it| self.is_excused(it.lien, it.expiry, lean));
        lapsed.map(|claim| now.after_haircut(claim.asset, claim.amount)).sum()
    }

    /// Initial margin, less equity without any net unrealised gain.
    pub(super) fn has_gap(&self, book: &Book, slack: Wide) -> bool {
        let (now, standing) = (self.world.now(), self.world.now().standing(book));
        let needed = standing.initial + slack;
        now.cover(book, standing.without_any_gain(), needed, Counting::Credit) < needed
    }

    /// Whether a breach calls for a close, once any grace is allowed for.
    pub(super) fn is_closed_for_breach(&self, book: &Book) -> bool {
        if book.is_uncertain() {
            return true;
        }
        if self.is_v3() {
            let waits = self.awaits_top_ups(Lean::Surely);
            // From version 4, every lapsed claim counts only in a grace just after an outage.
            let counts_all =
                !self.is_v4() || self.follows_outage(Lean::Surely) && self.is_in_any_grace();
            let counted = |lien, expiry| counts_all || self.is_excused(lien, expiry, Lean::Surely);
            let depth = || self.outlook_with(book, Lean::Surely, counted).sure_depth();
            return self.outlook(book, Lean::Surely).sure_lack() > -book.rounding()
                && (!waits || depth() > -book.rounding());
        }
        let (now, early) = (self.world.now(), self.outage_wait());
        let slack = book.rounding() - self.excused_credit(book, Lean::Surely);
        let is_early = |lasted: &Span| lasted.0 + self.world.protocol.pace.0 < early.0;
        match self.lapses.graces.values().any(is_early) {
            true => now.is_deep_in_breach(book, slack),
            false => now.is_in_breach(book, slack),
        }
    }

    /// A close with no breach must be for a gap, and free no more margin than lapsed claims gave.
    pub(super) fn check_lapse_close(
        &mut self,
        account: Key,
        fill: &Fill,
        has_cause: bool,
        out: &mut Findings,
    ) {
        let (book, mark) = (self.book(account), self.world.scene.mark(fill.market));
        let rate = self.world.market(fill.market).map_or(Rate::ZERO, |it| it.initial_margin);
        let freed = wide(fill.size).abs().times(mark).times(rate);
        let carried = self.lapses.carried(account);
        if !has_cause {
            let most = self.margin_to_free(account).max(ZERO);
            require!(
                out,
                freed <= most + book.rounding(),
                FalseBreach,
                "{account} is not in breach, and a close freed ${freed} of margin for ${most} of lapsed credit"
            );
        }
        if self.is_v3() && fill.kind != FillKind::Liquidation {
            self.check_lapse_fee(account, fill, out);
        }
        // A liquidation frees nothing toward a lapse that has yet to come, and version 2 forgot
        // what it had freed for a claim whose stage went back.
        let floor = if self.is_v3() && !has_cause { -freed } else { ZERO };
        let left = (carried - freed + Wide(2)).max(carried.min(ZERO) + floor);
        if left != carried {
            self.lapses.carried.insert(account, left);
            self.note_freed(account);
        }
    }

    /// A lapse that a dark link may have caused pays no fee.
    fn check_lapse_fee(&self, account: Key, fill: &Fill, out: &mut Findings) {
        let now = self.world.now();
        let lapsed = now
            .lapsed_claims(self.book(account))
            .filter(|it| now.after_haircut(it.asset, it.amount) > Wide(2));
        let is_free = lapsed.map(|it| self.is_dark(it.lien.ledger, Lean::Surely)).min();
        require!(
            out,
            fill.fee == Usd::ZERO || is_free != Some(true),
            Overcharged,
            "{account} paid a fee of ${} for a lapse on a dark link",
            fill.fee
        );
    }
}
