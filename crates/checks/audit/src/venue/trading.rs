//! Orders and fills: trades add up, and whatever adds risk has its cover checked.

use wire::*;

use super::Venue;
use super::account::{Book, Holding};
use super::links::Lean;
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
        earlier: &[Event],
        out: &mut Findings,
    ) {
        self.check_order(open, out);
        self.check_stop(open, change, out);
        self.check_options_of_order(account, open, change, out);
        let is_any_dark = || self.world.scene.ledgers().any(|it| self.is_dark(it, Lean::Maybe));
        if change == OrderChange::LinkStale
            && self.orders.get(open.id).is_some()
            && !self.block.incoming.contains(&open.id)
            && !is_any_dark()
        {
            self.require_no_wait("the cancelling of an order for a stale link", out);
        }
        let market = open.order.market;
        let (reserved, grew) = self.set_order(account, open, change);
        let is_whole =
            || wide(self.book(account).holding(market).size).abs() == wide(open.order.size);
        if change == OrderChange::Amended && open.order.reduce_only && is_whole() {
            self.orders.allow_last_place(open.id);
        }
        if change == OrderChange::Opened {
            self.block.arrivals.rest(open.id, market, out);
        }
        if matches!(change, OrderChange::Opened | OrderChange::Amended | OrderChange::Triggered) {
            self.check_uncrossed(market, out);
            self.note_premium(market);
        }
        if !grew || account == Key::FUND {
            return self.forget_if_empty(account);
        }
        out.count().margin_checks += 1;
        let lack = |book: &Book| {
            let chosen = self.chosen_margin(account, book, Holding::exposure);
            self.lack(account, book, |it| it.initial_with_orders + chosen)
        };
        let Some(found) = lack(self.book(account)) else { return };
        // It was admitted before any market matched.
        let was_admitted = |book: &Book| {
            let now = book.holding(market);
            let without = Holding { bids: reserved[0], asks: reserved[1], ..now };
            now.exposure() <= without.exposure() || lack(book).is_none() && self.has_equity(account)
        };
        if !self.passes_before_reducing(account, None, earlier, was_admitted) {
            let what = if change == OrderChange::Amended { "an amendment" } else { "an order" };
            found.report(account, what, Check::UncoveredRisk, out);
        }
    }

    /// Takes an order as it now is. Returns the account's bids and asks in that market before, and
    /// whether they now need more margin.
    pub(super) fn set_order(
        &mut self,
        account: Key,
        open: &OpenOrder,
        change: OrderChange,
    ) -> ([Size; 2], bool) {
        let [before, now] = self.orders.set(account, open, change);
        let book = self.accounts.entry(account).or_default();
        let mut reserved = [Size::ZERO; 2];
        let grew = book.change_orders(&self.world, open.order.market, |[bids, asks]| {
            reserved = [*bids, *asks];
            for (order, sign) in [(before, -1), (now, 1)] {
                let Some((side, size)) = order else { continue };
                let total = if side == Side::Buy { &mut *bids } else { &mut *asks };
                total.0 = total.0.saturating_add(size.0 * sign).max(0);
            }
        });
        if grew {
            book.keep_sums(&self.world);
        }
        (reserved, grew)
    }

    pub(super) fn void_orders(
        &mut self,
        account: Key,
        market: Option<MarketId>,
        change: OrderChange,
    ) {
        let scope = match (market, change) {
            (Some(market), _) => Scope::Market(market),
            (None, _) if self.spares_stops(change) => Scope::AllButProtective,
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

    pub(super) fn fill(
        &mut self,
        account: Key,
        fill: &Fill,
        earlier: &[Event],
        out: &mut Findings,
    ) {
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
                    self.check_stops_were_tried(account, fill, earlier, out);
                    self.check_forced_close(account, fill, out);
                }
                if !is_off_book(kind) {
                    self.check_match(account, fill, is_taker, out);
                }
            }
        }
        if is_off_book(fill.kind) {
            self.note_cost_of_close(account, fill, is_taker);
        }
        self.check_fee(account, fill, is_taker, earlier, out);
        self.check_options_of_fill(account, fill, out);
        let is_chosen = fill.kind == FillKind::Order || self.is_v4() && fill.order.is_some();
        if is_chosen && account != Key::FUND && reduces(fill) {
            self.check_loss(account, fill, earlier, out);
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
                self.check_added_risk(account, fill.market, earlier, out);
                self.use_credit(account);
                self.forget_losses(account);
            }
        } else {
            // An account in breach may close for a fee that it cannot pay.
            self.note_loss(account, wide(fill.fee));
        }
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
        if after == ZERO && !book.has_positions() && self.lapses.carried(account) != ZERO {
            self.lapses.forget_freed(account);
            self.block.carrying.insert(account);
        }
        self.funding_dust += dust * self.funding_rounding();
        self.proceeds.note_cash_change(account);
        self.compare_cash(account, fill.cash, out);
        before
    }
}
