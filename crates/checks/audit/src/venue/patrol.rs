//! Looks for what the venue did not do. Each block values a few accounts, in turn, and follows any
//! that is due a seizure or a close.

use std::collections::BTreeMap;

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::links::Lean;
use super::margin::Counting;
use super::outlook::Outlook;
use crate::Check;
use crate::report::Findings;
use crate::wide::{ONE, Wide, ZERO, wide};

const ACCOUNTS_PER_BLOCK: usize = 8;
const SUSPECTS_MAX: usize = 8;
/// Work per block is bounded, so an account may have to wait. A block with fewer seizures and
/// closes than this had room for one more.
const BUSY_STEPS: u32 = 4;
/// How many such blocks an account may wait for, and for how long. A venue may also need one more
/// block for every `ACCOUNTS_SEARCHED` accounts to find it.
const IDLE_BLOCKS_MAX: u64 = 10;
const IDLE_TIME_MAX: Span = Span::seconds(1);
const ACCOUNTS_SEARCHED: u64 = 32;
/// From version 4, a small debt may wait this long for a close, and then until the next pace.
const DEFERRAL_MAX: Span = Span::millis(500);

#[derive(Default)]
pub struct Patrol {
    /// The accounts still to be valued in this round.
    round: Vec<Key>,
    suspects: Vec<Suspect>,
    /// The seizures and closes of this block.
    pub steps: u32,
}

struct Suspect {
    account: Key,
    duty: Duty,
    /// The block in which it was found. Any later change to the account may have paid a debt.
    since: u64,
    blocks: u64,
    time: Span,
}

/// Something that the venue has to do to an account.
#[derive(Clone, Copy)]
enum Duty {
    SeizeInBreach,
    Close,
    SeizeAtSettlement,
    /// A lien is about to expire, and its owner has a debt.
    SeizeBeforeExpiry,
    /// Its positions have no collateral, or rest on a lien that is about to expire.
    Back,
    /// A payout found the pool short of at least this many units.
    SeizeForPool(AssetId, Wide),
}

impl Patrol {
    pub fn note_close(&mut self, account: Key) {
        self.suspects.retain(|it| it.account != account);
    }

    /// A call ends once the pool has `held` what was wanted, even if another payout then takes it.
    pub fn note_payout(&mut self, asset: AssetId, held: Wide) {
        let is_met =
            |duty| matches!(duty, Duty::SeizeForPool(of, wanted) if of == asset && held >= wanted);
        self.suspects.retain(|it| !is_met(it.duty));
    }
}

impl Venue {
    /// Ends a block that came `passed` after the last.
    pub(super) fn patrol(
        &mut self,
        events: &[Event],
        passed: Span,
        clocks_may_disagree: bool,
        out: &mut Findings,
    ) {
        let idle = std::mem::take(&mut self.patrol.steps) < BUSY_STEPS
            && self.block.has_room
            && self.sweep.pause.is_none()
            && !self.awaits_a_link(Lean::Maybe);
        let blocks_max = IDLE_BLOCKS_MAX + self.accounts.len() as u64 / ACCOUNTS_SEARCHED;
        self.seal(idle && !clocks_may_disagree, blocks_max);
        self.look_for_omissions(events, passed, idle && !clocks_may_disagree, blocks_max, out);
        let mut suspects = std::mem::take(&mut self.patrol.suspects);
        suspects.retain_mut(|it| {
            let changed = self.book(it.account).changed_in > it.since;
            if changed && !matches!(it.duty, Duty::Close) || !self.is_due(it.account, it.duty) {
                return false;
            }
            let waits = matches!(it.duty, Duty::Close | Duty::Back)
                && (clocks_may_disagree || self.may_await_a_price() || self.may_be_briefly_stale());
            if idle && !waits {
                it.blocks += 1;
                it.time.0 += passed.min(self.world.protocol.pace).0;
            }
            let may_be_deferred = self.is_v4()
                && matches!(it.duty, Duty::SeizeInBreach)
                && it.time.0 <= DEFERRAL_MAX.0 + self.world.protocol.pace.0;
            // An order that comes after a block's closes may wait a pace to be met.
            let may_be_new = self.is_v4()
                && matches!(it.duty, Duty::Close)
                && it.time <= self.world.protocol.pace;
            let overdue = it.blocks >= blocks_max
                && it.time >= IDLE_TIME_MAX
                && !(may_be_deferred || may_be_new);
            if overdue {
                self.report_missed(it, out);
            }
            !overdue
        });
        self.patrol.suspects = suspects;
        self.look_for(&[Duty::Back, Duty::SeizeInBreach, Duty::Close, Duty::SeizeBeforeExpiry]);
    }

    /// A settlement, and a payout that finds its pool short, call in debts.
    pub(super) fn look_for_debtors(&mut self, record: &Record) {
        if self.block.settles {
            self.look_for(&[Duty::SeizeAtSettlement]);
        }
        if let Some((asset, wanted)) = self.note_short_pools(record) {
            self.look_for(&[Duty::SeizeForPool(asset, wanted)]);
        }
    }

    /// Follows those of the next few accounts to which one of `duties` is due.
    fn look_for(&mut self, duties: &[Duty]) {
        if self.patrol.round.len() < ACCOUNTS_PER_BLOCK {
            self.patrol.round.splice(..0, self.accounts.keys().copied());
        }
        let rest = self.patrol.round.len().saturating_sub(ACCOUNTS_PER_BLOCK);
        for account in self.patrol.round.split_off(rest) {
            let followed = &self.patrol.suspects;
            if followed.len() < SUSPECTS_MAX
                && followed.iter().all(|it| it.account != account)
                && let Some(&duty) = duties.iter().find(|duty| self.is_due(account, **duty))
            {
                let (since, blocks, time) = (self.now.number, 0, Span(0));
                self.patrol.suspects.push(Suspect { account, duty, since, blocks, time });
            }
        }
    }

    fn report_missed(&self, suspect: &Suspect, out: &mut Findings) {
        let Suspect { account, since, .. } = *suspect;
        let owed = -self.world.now().standing(self.book(account)).balance();
        let cause = match suspect.duty {
            Duty::SeizeInBreach => "has been in breach",
            Duty::SeizeAtSettlement => "has not been settled",
            Duty::SeizeForPool(..) => "a pool has been short",
            Duty::SeizeBeforeExpiry => "a lien has been about to expire",
            Duty::Back => {
                return out.violate(
                    Check::UnbackedPosition,
                    format_args!(
                        "{account} has had positions without collateral that will last since block {since}"
                    ),
                );
            }
            Duty::Close => {
                return out.violate(
                    Check::MissedLiquidation,
                    format_args!(
                        "{account} has been in breach since block {since}, and could be closed"
                    ),
                );
            }
        };
        out.violate(
            Check::MissedSeizure,
            format_args!("{account} owes ${owed}, and {cause} since block {since}"),
        );
    }

    fn is_due(&self, account: Key, duty: Duty) -> bool {
        let (book, now) = (self.book(account), self.world.now());
        if account == Key::FUND || !self.is_v3() && !self.is_freshly_priced(book) {
            return false;
        }
        let outlook = std::cell::LazyCell::new(|| self.outlook(book, Lean::Maybe));
        let owes = || outlook.sure_debt() > book.rounding();
        let can_pay = || owes() && book.claims.iter().any(|claim| self.is_seizable(book, claim));
        match duty {
            Duty::SeizeInBreach if self.is_v3() => {
                // The first test is implied by the second, and stops at the claim that gives enough.
                now.is_in_breach(book, -book.rounding())
                    && outlook.sure_lack() > book.rounding()
                    && can_pay()
                    && !self.waits_for_prices(book)
            }
            Duty::SeizeInBreach => now.is_in_breach(book, -book.rounding()) && can_pay(),
            // The round runs before the block's stops and commands, which may have made the debt.
            Duty::SeizeAtSettlement => book.changed_in < self.now.number && can_pay(),
            Duty::SeizeForPool(asset, wanted) => {
                let backs =
                    |it: &Held| it.asset == asset && now.credit(it, Counting::Backing) > ZERO;
                self.own_units(asset) < wanted
                    && !self.is_in_doubt(Priced::Asset { asset }, Lean::Maybe)
                    && !self.may_be_unreported(book, asset)
                    && owes()
                    && book.claims.iter().any(backs)
            }
            Duty::Close | Duty::Back if self.may_await_a_report_to_pay(book) => false,
            Duty::Close => self.can_be_closed(account) || self.rests_on_added_units(account),
            Duty::SeizeBeforeExpiry if self.may_keep_idle_claims(book) => false,
            Duty::SeizeBeforeExpiry => {
                // What was locked after a fall pays only a shortfall.
                let is_old =
                    |it: &Held| self.held_before_fall(account, it.asset) > Some(Amount::ZERO);
                let solvency = || self.solvency(account).1 + self.unreliable(account, Lean::Surely);
                self.owes_before_expiry(book, is_old)
                    || self.owes_before_expiry(book, |_| true) && solvency() < -book.rounding()
            }
            Duty::Back => self.is_v3() && book.has_positions() && self.is_unbacked(book),
        }
    }

    /// Just after an outage or a change of reporters, a lapse waits for prices that have been reported since.
    fn waits_for_prices(&self, book: &Book) -> bool {
        (self.follows_outage(Lean::Maybe) || self.may_await_a_price())
            && !self.is_freshly_priced(book)
    }

    /// The claims that must now pay for what is unsure, and surely can.
    fn ending_claims<'a>(&'a self, book: &'a Book) -> impl Iterator<Item = &'a Held> {
        book.claims.expiring(|it| self.is_ending(it, Lean::Surely)).filter(|it| {
            self.is_v3()
                && self.world.now().heights_left(it) > 0
                && self.world.fetches(it.asset, it.amount) > ZERO
                && !self.waits_for_prices(book)
                && !self.may_be_unreported(book, it.asset)
        })
    }

    fn owes_before_expiry(&self, book: &Book, may_pay: impl Fn(&Held) -> bool) -> bool {
        let payers = self.ending_claims(book).filter(|it| may_pay(it));
        let payers = BTreeMap::from_iter(payers.map(|it| (it.lien.ledger, it)));
        let unconfirmed = payers.values().map(|it| self.covered_by(book, it, Lean::Surely));
        unconfirmed.max().is_some_and(|unconfirmed| {
            unconfirmed - self.world.now().standing(book).balance()
                > book.rounding() + self.paid_before_claims_in_doubt(book)
        })
    }

    /// What the other claims may fetch, if all the ending claims may be in doubt and so pay last.
    fn paid_before_claims_in_doubt(&self, book: &Book) -> Wide {
        let in_doubt = |it: &Held, lean| self.is_in_doubt(Priced::Asset { asset: it.asset }, lean);
        let pays_last = self.ending_claims(book).all(|it| in_doubt(it, Lean::Maybe));
        let others = book.claims.iter().filter(|it| pays_last && !in_doubt(it, Lean::Surely));
        others.fold(ZERO, |sum, it| sum + self.world.fetches(it.asset, it.amount))
    }

    /// Whether positions have outlived their collateral, or are about to. In an open market they
    /// must then be closed, and in any other the lien that they rest on must pay for them first.
    fn is_unbacked(&self, book: &Book) -> bool {
        let now = self.world.now();
        if book.claims.iter().all(|it| now.credit(it, Counting::Credit) == ZERO)
            && self.must_close_now(book, &self.outlook(book, Lean::Maybe))
        {
            return true;
        }
        let lasting = || {
            let counted = |lien: LienId, expiry| {
                self.is_excused(lien, expiry, Lean::Maybe) && self.is_dark(lien.ledger, Lean::Maybe)
            };
            // The venue can do no more than issue a seizure.
            let unconfirmed =
                now.doubtful_cash(book, Counting::Credit) + self.sealed_cash(book, Lean::Surely);
            self.outlook_with(book, Lean::Maybe, counted).equity() + unconfirmed
        };
        // A claim in doubt pays no margin unless it was used, which the audit can never be sure of.
        let must_pay =
            |it: &Held| !self.is_in_doubt(Priced::Asset { asset: it.asset }, Lean::Maybe);
        self.ending_claims(book).any(must_pay)
            && !self.follows_outage(Lean::Maybe)
            && lasting() + book.rounding() < now.standing(book).deep_margin()
    }

    /// Whether an account is surely too far in breach to wait, and has a position in an open market.
    fn must_close_now(&self, book: &Book, outlook: &Outlook) -> bool {
        let is_open = |market| !self.is_in_doubt(Priced::Market { market }, Lean::Maybe);
        let waits = || {
            self.awaits_top_ups(Lean::Maybe)
                && self.outlook_with(book, Lean::Maybe, |_, _| true).sure_depth() <= book.rounding()
        };
        outlook.sure_depth() > book.rounding()
            && book.positions().any(|it| is_open(it.market))
            && !waits()
    }

    /// Whether an account is in breach, and either too far to wait or met by an order on the book.
    fn can_be_closed(&self, account: Key) -> bool {
        let (book, now) = (self.book(account), self.world.now());
        let slack = self.sealed_cash(book, Lean::Surely) - book.rounding();
        if !book.has_positions() || !now.is_in_breach(book, slack) {
            return false;
        }
        let may_wait = self.may_be_in_grace()
            || self.awaits_top_ups(Lean::Maybe)
            || book.seizures.iter().any(|it| self.is_from_retiring(it, Lean::Maybe));
        if self.is_v3() && (may_wait || !self.is_freshly_priced(book)) {
            return self.must_close_now(book, &self.outlook(book, Lean::Maybe));
        }
        if self.may_be_in_grace() {
            return !self.is_v1() && now.solvency(book).1 + book.rounding() < ZERO;
        }
        if now.is_deep_in_breach(book, slack) {
            return true;
        }
        let (solvency, notional) = (
            now.solvency(book).0 - self.unreliable(account, Lean::Maybe),
            now.standing(book).notional,
        );
        let equity =
            now.cover(book, now.standing(book).balance(), Wide(i128::MAX), Counting::Credit);
        // Provisional cash pays for no close far from the mark.
        let margin = ONE.share((solvency - self.provisional_cash(account)).min(equity), notional);
        book.positions().any(|position| {
            let (market, long) = (position.market, position.size > Size::ZERO);
            let mark = wide(self.world.scene.mark(market));
            let reach = self.world.market(market).map_or(ZERO, |it| wide(it.band).min(margin));
            let best = self.orders.best_price(market, if long { Side::Buy } else { Side::Sell });
            best.is_some_and(|best| (wide(best) - mark).abs() < mark.times(reach - Wide(1)))
        })
    }

    fn is_freshly_priced(&self, book: &Book) -> bool {
        let is_settled = |priced| self.reports.is_settled(priced, &self.world.terms);
        !self.has_price_in_doubt(book) && book.prices().all(is_settled)
    }

    /// Whether a claim may be seized, and would fetch something.
    pub(super) fn is_seizable(&self, book: &Book, claim: &Held) -> bool {
        let now = self.world.now();
        let is_sure = now.heights_left(claim) > 0
            && self.doubts.of(Priced::Asset { asset: claim.asset }).is_none();
        now.is_live(claim)
            && (is_sure || self.is_v1())
            && !self.may_be_unreported(book, claim.asset)
            && self.world.fetches(claim.asset, claim.amount) > ZERO
    }
}
