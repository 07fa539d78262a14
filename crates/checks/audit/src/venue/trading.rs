//! Orders and fills: trades add up, and new risk is covered.

use wire::*;

use super::Venue;
use super::links::Lean;
use super::liquidation::is_near_mark;
use super::margin::{Counting, Standing};
use super::matching::reduces;
use super::orders::Scope;
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{ONE, Wide, ZERO, wide};

pub(super) fn is_off_book(kind: FillKind) -> bool {
    matches!(kind, FillKind::Takeover | FillKind::Deleverage | FillKind::Delisting)
}

/// What one side's fill must be.
pub struct Leg {
    market: MarketId,
    size: Wide,
    price: Price,
    kind: FillKind,
    is_taker: bool,
    /// Known for the maker once the taker has filled.
    notional: Option<Wide>,
}

impl Venue {
    pub(super) fn change_order(
        &mut self,
        account: Key,
        open: &OpenOrder,
        change: OrderChange,
        out: &mut Findings,
    ) {
        self.check_order(open, out);
        self.check_stop(open, change, out);
        let is_any_dark = || self.world.scene.ledgers().any(|it| self.is_dark(it, Lean::Maybe));
        if change == OrderChange::LinkStale
            && self.orders.get(open.id).is_some()
            && !self.block.incoming.contains(&open.id)
            && !is_any_dark()
        {
            self.require_no_wait("the cancelling of an order for a stale link", out);
        }
        let (market, grew) = (open.order.market, self.set_order(account, open, change));
        if matches!(change, OrderChange::Opened | OrderChange::Amended | OrderChange::Triggered) {
            self.check_uncrossed(market, out);
            self.note_premium(market);
        }
        if grew && account != Key::FUND {
            let what = if change == OrderChange::Amended { "an amendment" } else { "an order" };
            self.require_cover(
                account,
                what,
                Check::UncoveredRisk,
                |it| it.initial_with_orders,
                out,
            );
        } else {
            self.forget_if_empty(account);
        }
    }

    /// Takes an order as it now is, and says whether that needs more margin.
    pub(super) fn set_order(
        &mut self,
        account: Key,
        open: &OpenOrder,
        change: OrderChange,
    ) -> bool {
        let [before, now] = self.orders.set(account, open, change);
        let book = self.accounts.entry(account).or_default();
        let grew = book.change_orders(&self.world, open.order.market, |[bids, asks]| {
            for (order, sign) in [(before, -1), (now, 1)] {
                let Some((side, size)) = order else { continue };
                let total = if side == Side::Buy { &mut *bids } else { &mut *asks };
                total.0 = total.0.saturating_add(size.0 * sign).max(0);
            }
        });
        if grew {
            book.keep_sums(&self.world);
        }
        grew
    }

    pub(super) fn void_orders(
        &mut self,
        account: Key,
        market: Option<MarketId>,
        change: OrderChange,
    ) {
        let scope = match (market, change) {
            (Some(market), _) => Scope::Market(market),
            (None, OrderChange::DeadMansSwitch) if self.ties_stops_to_positions() => {
                Scope::AllButProtective
            }
            (None, _) => Scope::All,
        };
        self.orders.void(account, scope);
        let book = self.accounts.entry(account).or_default();
        let markets: Vec<_> = book.holdings.iter().map(|holding| holding.market).collect();
        for id in markets.into_iter().filter(|id| market.is_none_or(|market| market == *id)) {
            book.change_orders(&self.world, id, |[bids, asks]| (*bids, *asks) = Default::default());
        }
        self.forget_if_empty(account);
    }

    pub(super) fn start_trade(
        &mut self,
        market: MarketId,
        side: Side,
        size: Size,
        price: Price,
        kind: FillKind,
        out: &mut Findings,
    ) {
        require!(out, self.block.fills.is_empty(), NotConserved, "a trade lacks a fill");
        // A sweep finishes what it began, even if a price has come into doubt since.
        let began = self.sweep.is_moving(market) || self.sweep.pause.is_some();
        if !(is_off_book(kind) && self.sweep.is_under_way() && began) {
            self.require_fresh(Priced::Market { market }, "a trade", out);
        }
        let bought = if side == Side::Buy { wide(size) } else { -wide(size) };
        let leg = |size, is_taker| Leg { market, size, price, kind, is_taker, notional: None };
        self.block.fills.clear();
        self.block.fills.extend([leg(-bought, false), leg(bought, true)]);
    }

    pub(super) fn fill(&mut self, account: Key, fill: &Fill, out: &mut Findings) {
        out.count().fills += 1;
        let is_taker = self.match_leg(fill, out);
        let forced = is_taker && fill.kind != FillKind::Order && account != Key::FUND;
        self.patrol.steps += u32::from(forced);
        match (fill.kind, is_taker) {
            (FillKind::Delisting, _) => self.check_delisting(account, fill, out),
            (kind, true) if is_off_book(kind) && self.is_swept(account, fill, out) => {}
            (kind, false) if is_off_book(kind) => self.check_counterparty(account, fill, out),
            (kind, _) => {
                self.require_running("a trade", out);
                if forced || is_off_book(kind) && !self.is_v1() {
                    self.check_forced_close(account, fill, out);
                }
                if !is_off_book(kind) {
                    self.check_match(account, fill, is_taker, out);
                }
            }
        }
        self.check_fee(account, fill, is_taker, out);
        if fill.kind == FillKind::Order && account != Key::FUND && reduces(fill) {
            self.check_loss_in_doubt(account, fill, out);
        }
        let before = self.book_fill(account, fill, out);
        let after = wide(fill.position);
        self.end_exits(account, fill.market, before, after);
        if after.abs() > before.abs() || after * before < ZERO {
            let imposed = forced || matches!(fill.kind, FillKind::Deleverage | FillKind::Delisting);
            require!(
                out,
                !imposed,
                FalseBreach,
                "a forced trade took {account} from {before} to {after}"
            );
            if account != Key::FUND {
                self.require_cover(account, "a fill", Check::UncoveredRisk, |it| it.initial, out);
                self.use_credit(account);
            }
        }
    }

    /// A reducing fill far from the mark may not spend value that exists only at a price in doubt,
    /// or only in a grace. It may lose no more than its share of equity at the worse values, unless
    /// that leaves initial margin covered.
    fn check_loss_in_doubt(&self, account: Key, fill: &Fill, out: &mut Findings) {
        let (book, mark) = (self.book(account), self.world.scene.mark(fill.market));
        let is_unsure = || self.has_price_in_doubt(book) || self.is_in_any_grace();
        if !self.is_v3() || is_near_mark(fill, mark) || !is_unsure() {
            return;
        }
        let (worse, standing) = (self.worse_scene(book), self.world.now().standing(book));
        let then = self.world.under(worse.as_ref().unwrap_or(&self.world.scene));
        let equity =
            then.cover(book, then.standing(book).balance(), Wide(i128::MAX), Counting::Credit);
        let closed = wide(fill.size).abs().times(mark);
        let margin = |rate: fn(&Market) -> Rate| {
            self.world.market(fill.market).map_or(ZERO, |it| closed.times(rate(it)))
        };
        let share =
            equity.share(margin(|it| it.maintenance_margin) + Wide(2), standing.maintenance);
        let most = share.max(equity - standing.initial + margin(|it| it.initial_margin));
        let loss = wide(fill.notional) - wide(fill.size).times(mark);
        require!(
            out,
            loss <= most + book.rounding(),
            UncoveredRisk,
            "{account} lost ${loss} against the mark, and at the worse values its equity is ${equity}"
        );
    }

    /// Checks a fill against its trade and the other fill, and says whether it is the taker's.
    fn match_leg(&mut self, fill: &Fill, out: &mut Findings) -> bool {
        let Some(leg) = self.block.fills.pop() else {
            out.violate(Check::NotConserved, format_args!("{fill:?} has no trade"));
            return false;
        };
        let notional = wide(fill.notional);
        // A bankruptcy price is rounded for show, by up to a micro-dollar a contract.
        let priced = notional.is_near(leg.size.times(leg.price), (leg.size.abs() / ONE).0 + 2);
        let fits = (fill.market, wide(fill.size), fill.price, fill.kind)
            == (leg.market, leg.size, leg.price, leg.kind);
        let balances = leg.notional.is_none_or(|other| other == notional);
        require!(
            out,
            fits && priced && balances,
            NotConserved,
            "{fill:?} does not match its trade"
        );
        if let Some(other) = self.block.fills.last_mut() {
            other.notional = Some(-notional);
        }
        leg.is_taker
    }

    /// Moves the position, its cost, the result and the fee. Returns the position before.
    fn book_fill(&mut self, account: Key, fill: &Fill, out: &mut Findings) -> Wide {
        let Fill { market, position, .. } = *fill;
        let (size, notional, realised, fee) =
            (wide(fill.size), wide(fill.notional), wide(fill.realised), wide(fill.fee));
        let rounding = self.funding_rounding();
        self.book_mut(Key::FUND).cash += fee;
        let (world, book) = (&self.world, self.accounts.entry(account).or_default());
        book.changed_in = self.now.number;
        let mut dust = ZERO;
        let (before, cost) = book.change_holding(world, market, |holding| {
            let before = (wide(holding.size), holding.cost);
            // Less than a micro-dollar of funding is dropped at a fill, with no event.
            let accrued = world.accrued_funding(holding);
            dust = Wide((accrued != ZERO || holding.funding_basis != ZERO).into());
            let kept = if accrued.abs() <= rounding { ZERO } else { accrued };
            holding.funding_basis = kept + world.funding_on(market, position);
            holding.size = position;
            holding.cost += notional + realised;
            before
        });
        let after = before + size;
        require!(
            out,
            wide(position) == after,
            NotConserved,
            "{account} holds {position} in market {market}, and should hold {after}"
        );
        let closed = if before * size < ZERO { before.abs().min(size.abs()) } else { ZERO };
        let result = -(notional.share(closed, size.abs()) + cost.share(closed, before.abs()));
        let rounding = if after == ZERO { 0 } else { 2 };
        require!(
            out,
            realised.is_near(result, rounding),
            NotConserved,
            "{account} realised ${realised}, and should have ${result}"
        );
        book.cash += realised - fee;
        if closed < size.abs() {
            book.keep_sums(world);
        }
        if after == ZERO && !book.has_positions() {
            self.lapses.forget(account);
        }
        self.funding_dust += dust * self.funding_rounding();
        self.compare_cash(account, fill.cash, out);
        before
    }

    /// Requires that collateral which backs new risk, with no unrealised gain, covers what is
    /// `needed` now that `what` has happened.
    pub(super) fn require_cover(
        &self,
        account: Key,
        what: &str,
        check: Check,
        needed: impl Fn(&Standing) -> Wide,
        out: &mut Findings,
    ) {
        out.count().margin_checks += 1;
        let (book, now) = (self.book(account), self.world.now());
        let standing = now.standing(book);
        let needed = needed(&standing);
        let worse = self.worse_scene(book);
        let now = worse.as_ref().map_or(now, |scene| self.world.under(scene));
        let standing = if worse.is_some() { now.standing(book) } else { standing };
        let balance = standing.without_gain() + self.cash_due(account);
        let added = |counting| {
            worse.as_ref().map_or(ZERO, |it| self.added_credit(account, it, counting, Lean::Surely))
        };
        let cover = |counting| now.cover(book, balance - added(counting), needed, counting);
        let is_enough = |cover| cover + book.rounding() >= needed;
        let had = cover(Counting::Backing);
        if is_enough(had) {
            return;
        }
        let (check, links) = match is_enough(cover(Counting::BackingIfFresh)) {
            true => (Check::StaleLink, " on fresh links"),
            false => (check, ""),
        };
        out.violate(
            check,
            format_args!("{what} left {account} needing ${needed}, with ${had}{links}"),
        );
    }
}
