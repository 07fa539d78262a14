//! What the passing of time must and must not do: a lapse is announced, closes only as much as its
//! credit supported, and waits during the grace after an outage.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::margin::Counting;
use crate::Map;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

/// Work per block is bounded, so a lapse may be announced late, but not after this many blocks in
/// which no claim changed its stage.
const IDLE_BLOCKS_MAX: u64 = 20;
/// Early in a grace only a deep breach closes anything: for this long, or a tenth of the window.
const EARLY_GRACE: Span = Span::seconds(30);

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
    /// For each account, at least the margin that lapsed claims which are gone may still free.
    carried: Map<Key, Wide>,
}

impl Watch {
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

    pub fn is_carrying(&self, account: Key) -> bool {
        self.carried.get(&account).is_some_and(|carried| *carried > ZERO)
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
        let mut earliest = self.watch.credited.values().filter_map(BTreeSet::first);
        let lapsed =
            earliest.find(|(expiry, lien)| self.world.now().stage(*lien, *expiry) == Stage::Lapsed);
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
                    + self.lapsed_credit(book, |ledger| self.is_in_grace(ledger))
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
        self.require_fresh_marks(account, "the drop of a lapsed claim", out);
    }

    /// The credit that an account's lapsed claims on the `wanted` ledgers would otherwise give.
    fn lapsed_credit(&self, book: &Book, wanted: impl Fn(LedgerId) -> bool) -> Wide {
        let now = self.world.now();
        let lapsed = book
            .claims
            .iter()
            .filter(|it| wanted(it.lien.ledger) && now.stage(it.lien, it.expiry) == Stage::Lapsed);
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
        let now = self.world.now();
        let slack = book.rounding() - self.lapsed_credit(book, |ledger| self.is_in_grace(ledger));
        let early = EARLY_GRACE.min(Span(self.world.protocol.seizure_window.0 / 10));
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
        let carried = self.lapses.carried.get(&account).copied();
        if !has_cause {
            let most = self.lapsed_credit(book, |ledger| !self.is_in_grace(ledger))
                + carried.unwrap_or(ZERO);
            require!(
                out,
                freed <= most + book.rounding(),
                FalseBreach,
                "{account} is not in breach, and a close freed ${freed} of margin for ${most} of lapsed credit"
            );
        }
        if let Some(carried) = carried {
            self.lapses.carried.insert(account, (carried - freed + Wide(2)).max(ZERO));
        }
    }
}
