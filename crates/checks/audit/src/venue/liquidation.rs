//! Forced closes: only a breach, a lapse or a bankruptcy causes one, each goes at the price that is
//! due, and the fund and deleveraged traders bear no more than their shares.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::Book;
use super::doubts::UNKNOWN_PRICE;
use super::links::Lean;
use super::margin::{Counting, slot};
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// With more accounts than this in breach, a liquidation does not wait for the book.
const CROWD: usize = 1_000;

/// No liquidation pays a fee for this long after a maintenance margin or a haircut rises.
const FREE_TIME: Span = Span::hours(1);

/// What the fund has put at risk in each market since the last settlement.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Takeovers {
    /// The share of its value that it may put at risk in all markets together.
    total_cap: Rate,
    since: Option<Stamp>,
    taken: Vec<Wide>,
}

impl Default for Takeovers {
    fn default() -> Self {
        Self { total_cap: Rate(500_000), since: None, taken: vec![] }
    }
}

impl Takeovers {
    /// A settlement may pass without an event: in version 1 if it pays no funding, and in a pause.
    /// Once one may have, only the takeovers of one block are added up.
    pub fn start_block(&mut self, now: Stamp, interval: Span) {
        if self.since.is_none_or(|since| now.since(since) >= interval) {
            self.taken.clear();
        }
    }
}

/// A forced close on the book, as it was judged when it began.
#[derive(Clone, Copy)]
pub struct Close {
    account: Key,
    in_breach: bool,
    price_rounding: Wide,
}

/// What a fill cost its account beyond the mark. It is negative for a better price.
fn overpaid(fill: &Fill, mark: Price) -> Wide {
    wide(fill.notional) - wide(fill.size).times(mark)
}

/// Whether a fill loses at most 0.25% of its value against the mark.
pub fn is_near_mark(fill: &Fill, mark: Price) -> bool {
    let value = wide(fill.notional).abs().max(wide(fill.size).abs().times(mark));
    (overpaid(fill, mark) - Wide(2)) * Wide(400) <= value
}

/// A bankruptcy price may be rounded by a micro-dollar for each contract, both in a position's
/// share of the shortfall and in the price itself.
fn price_rounding(book: &Book) -> Wide {
    book.rounding()
        + book.positions().map(|it| Wide(2) * (wide(it.size).abs() / ONE + Wide(1))).sum()
}

impl Venue {
    /// Starts a settlement interval. In version 2, what the fund still holds counts against its caps.
    pub(super) fn start_period(&mut self) {
        let mut taken = vec![];
        for position in self.book(Key::FUND).positions().filter(|_| !self.is_v1()) {
            *slot(&mut taken, position.market.index()) = position.cost.abs();
        }
        (self.takeovers.since, self.takeovers.taken) = (Some(self.now.stamp), taken);
    }

    /// Follows an operation that has yet to change the model's terms.
    pub(super) fn note_loss_terms(&mut self, operation: &Operation) {
        let is_stricter = match operation {
            Operation::SetMarket { market } => self
                .world
                .market(market.id)
                .is_some_and(|old| market.maintenance_margin > old.maintenance_margin),
            Operation::SetAsset { asset } => {
                self.world.asset(asset.id).is_some_and(|old| asset.haircut > old.haircut)
            }
            Operation::SetFundCap { total } => {
                self.takeovers.total_cap = *total;
                false
            }
            _ => false,
        };
        if is_stricter && !self.is_v1() {
            self.free_until = self.now.stamp.after(FREE_TIME);
        }
    }

    pub(super) fn check_breach(&mut self, account: Key, out: &mut Findings) {
        let (book, now) = (self.book(account), self.world.now());
        let slack =
            book.rounding() + self.fallen_credit(book) + self.sealed_cash(book, Lean::Maybe);
        if !now.is_in_breach(book, slack) && !book.is_uncertain() {
            let standing = now.standing(book);
            let (balance, needed) = (standing.balance(), standing.maintenance);
            out.violate(
                Check::FalseBreach,
                format_args!("{account} has a balance of ${balance}, and with its credit covers maintenance margin of ${needed}"),
            );
        }
    }

    /// Checks the fill of a trader that is being closed, before it is booked.
    pub(super) fn check_forced_close(&mut self, account: Key, fill: &Fill, out: &mut Findings) {
        let off_book = matches!(fill.kind, FillKind::Takeover | FillKind::Deleverage);
        self.let_unused_stand_in(account);
        if self.block.closing.replace((account, off_book)) != Some((account, off_book)) {
            let resumed = self.block.interruptible.get(&fill.market).copied();
            let close = resumed.filter(|it| it.account == account && !off_book);
            let close = close.unwrap_or_else(|| self.begin_close(account, fill.kind, out));
            (self.block.in_breach, self.block.price_rounding) =
                (close.in_breach, close.price_rounding);
        }
        if self.is_v4() && !off_book {
            let (in_breach, price_rounding) = (self.block.in_breach, self.block.price_rounding);
            self.block
                .interruptible
                .insert(fill.market, Close { account, in_breach, price_rounding });
        }
        if !self.is_v1() {
            let has_cause = self.block.in_breach || self.is_closed_for_breach(self.book(account));
            self.check_lapse_close(account, fill, has_cause, out);
        }
        let (book, mark) = (self.book(account), self.world.scene.mark(fill.market));
        let (price, loss) = (fill.price, overpaid(fill, mark));
        let (least, most) = self.world.now().solvency(book);
        self.check_cost_in_doubt(account, fill, out);
        if !off_book {
            let left = most - loss - wide(fill.fee);
            require!(
                out,
                left + self.block.price_rounding >= most.min(ZERO),
                Overcharged,
                "{account} was closed at {price}, ${} past its bankruptcy price",
                -left
            );
            if let Some(worse) = self.worse_scene(book).filter(|_| self.is_v3()) {
                let most = self.world.under(&worse).solvency(book).1.max(ZERO);
                require!(
                    out,
                    is_near_mark(fill, mark) || loss <= most + self.block.price_rounding,
                    Overcharged,
                    "{account} was closed at {price} for a loss of ${loss}, and has ${most} at the worse values"
                );
            }
            return;
        }
        require!(
            out,
            loss <= Wide(1),
            Overcharged,
            "{account} was closed at {price}, and the mark is {mark}"
        );
        // In version 2 only a sweep gives a better price.
        let better_max =
            if self.is_v1() { (-least).max(ZERO) + self.block.price_rounding } else { Wide(1) };
        require!(
            out,
            -loss <= better_max,
            WrongLoss,
            "{account} was closed at {price}, ${} better than the mark, and was short of ${}",
            -loss,
            (-least).max(ZERO)
        );
    }

    /// From version 5, a close's loss and fee together pass 0.25% only out of solvency that is sure.
    fn check_cost_in_doubt(&self, account: Key, fill: &Fill, out: &mut Findings) {
        let (book, mark) = (self.book(account), self.world.scene.mark(fill.market));
        let (worse, unreported) = (self.worse_scene(book), self.unreported_fetch(account));
        if worse.is_none() && unreported == ZERO || !self.version.has(Change::FeesSpareDoubt) {
            return;
        }
        let then = self.world.under(worse.as_ref().unwrap_or(&self.world.scene));
        let sure = (then.solvency(book).1 - unreported).max(ZERO);
        let with_fee = Fill { notional: Usd(fill.notional.0.saturating_add(fill.fee.0)), ..*fill };
        let cost = overpaid(&with_fee, mark);
        require!(
            out,
            is_near_mark(&with_fee, mark) || cost <= sure + self.block.price_rounding,
            Overcharged,
            "{account}'s close cost ${cost} with its fee, and it has ${sure} at the worse values"
        );
    }

    fn begin_close(&mut self, account: Key, kind: FillKind, out: &mut Findings) -> Close {
        let in_breach = self.check_cause(account, kind, out);
        self.patrol.note_close(account);
        self.check_deferred_debt(account, out);
        self.require_no_wait("a forced close", out);
        Close { account, in_breach, price_rounding: price_rounding(self.book(account)) }
    }

    /// Checks why a run of closes begins, and says whether it is for a breach.
    fn check_cause(&mut self, account: Key, kind: FillKind, out: &mut Findings) -> bool {
        let (book, now) = (self.book(account), self.world.now());
        let has_lapse = match self.is_v3() {
            true => self.has_used_lapse(account),
            false => now.has_lapsed_claim(book),
        };
        let may_be_lapse =
            kind != FillKind::Liquidation && (has_lapse || self.lapses.carried(account) > ZERO);
        let is_deep = || match self.is_v3() {
            true => self.outlook(book, Lean::Surely).sure_depth() > -book.rounding(),
            false => now.is_deep_in_breach(book, book.rounding()),
        };
        if !may_be_lapse && !book.is_uncertain() {
            // Unconfirmed cash from a sealed claim stands in for that claim's used credit.
            let unconfirmed =
                || self.sealed_cash(book, Lean::Surely) + now.doubtful_cash(book, Counting::Credit);
            let rests_on_seal = now.has_lapsed_claim(book)
                && self.sealed_cash(book, Lean::Maybe) > ZERO
                && self.outlook(book, Lean::Maybe).sure_lack() - unconfirmed() <= book.rounding();
            let waits = matches!(kind, FillKind::Takeover | FillKind::Deleverage)
                && !rests_on_seal
                && self.accounts.len() <= CROWD
                && !is_deep();
            require!(out, !waits, FalseBreach, "{account} was closed without waiting for the book");
            self.check_breach(account, out);
        }
        if self.is_v1() {
            let in_grace = kind == FillKind::Lapse && self.is_in_any_grace();
            require!(
                out,
                !in_grace,
                FalseBreach,
                "a lapse closed {account}'s position during a grace"
            );
            return true;
        }
        let book = self.book(account);
        let in_breach = self.is_closed_for_breach(book);
        let has_gap = match self.is_v3() {
            true => self.outlook(book, Lean::Surely).sure_gap() > -book.rounding(),
            false => self.has_gap(book, book.rounding()),
        };
        require!(
            out,
            in_breach || has_gap,
            FalseBreach,
            "{account} was closed, and covers its initial margin"
        );
        in_breach
    }

    /// Checks the fill of whoever takes a position off the book, before it is booked.
    pub(super) fn check_counterparty(&mut self, account: Key, fill: &Fill, out: &mut Findings) {
        match fill.kind {
            FillKind::Takeover => self.check_takeover(account, fill, out),
            _ if account == Key::FUND => {}
            _ if !self.is_v1() => self.note_deleveraged(account),
            _ => self.check_deleveraged(account, fill, out),
        }
    }

    fn check_takeover(&mut self, account: Key, fill: &Fill, out: &mut Findings) {
        require!(out, account == Key::FUND, WrongLoss, "{account} took a position over");
        let value = self.fund_ceiling().max(ZERO);
        let (cap, total_cap) =
            (value.times(self.world.terms.fund_risk_cap), value.times(self.takeovers.total_cap));
        let (market, rounding) = (fill.market, self.book(Key::FUND).rounding());
        let taken = slot(&mut self.takeovers.taken, market.index());
        *taken += wide(fill.notional).abs();
        require!(
            out,
            *taken <= cap + rounding,
            FundCapPassed,
            "the fund has taken over ${taken} in market {market}, and its cap is at most ${cap}"
        );
        let total: Wide = self.takeovers.taken.iter().copied().sum();
        require!(
            out,
            total <= total_cap + rounding || self.is_v1(),
            FundCapPassed,
            "the fund has taken over ${total} in all, and its cap is at most ${total_cap}"
        );
    }

    /// Every position in a delisted market closes at its final price.
    pub(super) fn check_delisting(&self, account: Key, fill: &Fill, out: &mut Findings) {
        let last = self.doubts.final_price(Priced::Market { market: fill.market });
        let last = last
            .map(|it| if it == UNKNOWN_PRICE { self.world.scene.mark(fill.market) } else { it });
        let right = last.is_some_and(|last| overpaid(fill, last).abs() <= Wide(1));
        require!(
            out,
            right,
            WrongLoss,
            "{account} was closed at {}, and the final price is {last:?}",
            fill.price
        );
    }

    /// In version 1 a deleveraged trader gives up at most its gain on the part closed, and stays solvent.
    fn check_deleveraged(&self, account: Key, fill: &Fill, out: &mut Findings) {
        let (book, mark) = (self.book(account), self.world.scene.mark(fill.market));
        let given = overpaid(fill, mark);
        if given <= Wide(1) {
            return;
        }
        let gain = book.positions().find(|it| it.market == fill.market).map_or(ZERO, |it| {
            let whole = wide(it.size).times(mark) - it.cost;
            whole.share(wide(fill.size).abs(), wide(it.size).abs())
        });
        let most = gain.min(self.world.now().solvency(book).1).max(ZERO);
        require!(
            out,
            given <= most + book.rounding(),
            WrongLoss,
            "{account} gave up ${given} in a deleveraging, and could be asked for ${most}"
        );
    }

    /// In version 1 the fund pays only the account that is being closed, and only until it has nothing.
    pub(super) fn check_bad_debt(&self, account: Key, paid: Wide, out: &mut Findings) {
        if account == Key::FUND {
            return;
        }
        let book = self.book(account);
        let short = (-self.world.now().solvency(book).0).max(ZERO);
        let closing = self.is_v1() && self.block.closing == Some((account, true));
        require!(
            out,
            closing && (ZERO..=short + self.block.price_rounding).contains(&paid),
            WrongLoss,
            "the fund paid ${paid} of bad debt to {account}, which was short of ${short}"
        );
    }
}
