//! Forced closes: only a breach, a lapse or a bankruptcy causes one, each goes at the price that is
//! due, and the fund and deleveraged traders bear no more than their shares.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use super::Venue;
use super::account::Book;
use super::margin::slot;
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

/// With more accounts than this in breach, a liquidation does not wait for the book.
const CROWD: usize = 1_000;

/// What the fund has taken over in each market since the last settlement.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Takeovers {
    since: Option<Stamp>,
    taken: Vec<Wide>,
}

impl Takeovers {
    pub fn start_period(&mut self, now: Stamp) {
        *self = Self { since: Some(now), taken: vec![] };
    }

    /// Version 1 has no event for a settlement that pays no funding. Once one may have passed, only
    /// the takeovers of one block are added up.
    pub fn start_block(&mut self, now: Stamp, interval: Span) {
        if now.since(*self.since.get_or_insert(now)) >= interval {
            self.taken.clear();
        }
    }
}

/// What a fill cost its account beyond the mark. It is negative for a better price.
fn overpaid(fill: &Fill, mark: Price) -> Wide {
    wide(fill.notional) - wide(fill.size).times(mark)
}

/// A bankruptcy price may be rounded by a micro-dollar for each contract, both in a position's
/// share of the shortfall and in the price itself.
fn price_rounding(book: &Book) -> Wide {
    book.rounding()
        + book.positions().map(|it| Wide(2) * (wide(it.size).abs() / ONE + Wide(1))).sum()
}

impl Venue {
    pub(super) fn check_breach(&mut self, account: Key, out: &mut Findings) {
        let (book, now) = (self.book(account), self.world.now());
        if !now.is_in_breach(book, book.rounding()) {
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
        if self.block.closing.replace((account, off_book)) != Some((account, off_book)) {
            self.check_cause(account, fill.kind, out);
            self.block.price_rounding = price_rounding(self.book(account));
            self.patrol.note_close(account);
        }
        let (book, mark) = (self.book(account), self.world.scene.mark(fill.market));
        let (price, loss) = (fill.price, overpaid(fill, mark));
        let (least, most) = self.world.now().solvency(book);
        if !off_book {
            let left = most - loss - wide(fill.fee);
            require!(
                out,
                left + self.block.price_rounding >= most.min(ZERO),
                Overcharged,
                "{account} was closed at {price}, ${} past its bankruptcy price",
                -left
            );
            return;
        }
        require!(
            out,
            loss <= Wide(1),
            Overcharged,
            "{account} was closed at {price}, and the mark is {mark}"
        );
        require!(
            out,
            -loss <= (-least).max(ZERO) + self.block.price_rounding,
            WrongLoss,
            "{account} was closed at {price}, ${} better than the mark, and was short of ${}",
            -loss,
            (-least).max(ZERO)
        );
    }

    fn check_cause(&mut self, account: Key, kind: FillKind, out: &mut Findings) {
        let (book, now) = (self.book(account), self.world.now());
        let lapsed = kind != FillKind::Liquidation && now.has_lapsed_claim(book);
        if !lapsed {
            let waits = matches!(kind, FillKind::Takeover | FillKind::Deleverage)
                && self.accounts.len() <= CROWD
                && !now.is_deep_in_breach(book, book.rounding());
            require!(out, !waits, FalseBreach, "{account} was closed without waiting for the book");
            self.check_breach(account, out);
        }
        let in_grace = kind == FillKind::Lapse && self.watch.is_in_grace();
        require!(out, !in_grace, FalseBreach, "a lapse closed {account}'s position during a grace");
    }

    /// Checks the fill of whoever takes a position off the book, before it is booked.
    pub(super) fn check_counterparty(&mut self, account: Key, fill: &Fill, out: &mut Findings) {
        match fill.kind {
            FillKind::Takeover => self.check_takeover(account, fill, out),
            _ if account == Key::FUND => {}
            _ => self.check_deleveraged(account, fill, out),
        }
    }

    fn check_takeover(&mut self, account: Key, fill: &Fill, out: &mut Findings) {
        require!(out, account == Key::FUND, WrongLoss, "{account} took a position over");
        let cap = self.fund_ceiling().max(ZERO).times(self.world.terms.fund_risk_cap);
        let (market, rounding) = (fill.market, self.book(Key::FUND).rounding());
        let taken = slot(&mut self.takeovers.taken, market.index());
        *taken += wide(fill.notional).abs();
        require!(
            out,
            *taken <= cap + rounding,
            FundCapPassed,
            "the fund has taken over ${taken} in market {market}, and its cap is at most ${cap}"
        );
    }

    /// A deleveraged trader gives up at most its gain on the part closed, and stays solvent.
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

    /// The fund pays only the account that is being closed, and only until it has nothing.
    pub(super) fn check_bad_debt(&self, account: Key, paid: Wide, out: &mut Findings) {
        if account == Key::FUND {
            return;
        }
        let book = self.book(account);
        let short = (-self.world.now().solvency(book).0).max(ZERO);
        let closing = self.block.closing == Some((account, true));
        require!(
            out,
            closing && (ZERO..=short + self.block.price_rounding).contains(&paid),
            WrongLoss,
            "the fund paid ${paid} of bad debt to {account}, which was short of ${short}"
        );
    }
}
