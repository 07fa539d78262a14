//! From version 4, a reduce-only order ends with its position, a dead-man's switch leaves the stops
//! that protect one, and no amendment takes a held order's price out of its trigger's reach.
//!
//! From version 6, a liquidation leaves those stops too, and a due stop gets its try before it.

use wire::*;

use super::Venue;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    pub(super) fn ties_stops_to_positions(&self) -> bool {
        self.version >= Version::V4
    }

    /// Whether cancelling all of an account's orders for `change` leaves those that protect a position.
    pub(super) fn spares_stops(&self, change: OrderChange) -> bool {
        match change {
            OrderChange::DeadMansSwitch => self.ties_stops_to_positions(),
            OrderChange::Liquidation => self.version.has(Change::StopsProtectPositions),
            _ => false,
        }
    }

    /// Checks a forced close, before it is booked. An account with many due orders has only some tried,
    /// but at least one in each market.
    pub(super) fn check_stops_were_tried(
        &self,
        account: Key,
        fill: &Fill,
        earlier: &[Event],
        out: &mut Findings,
    ) {
        if fill.kind != FillKind::Liquidation || !self.version.has(Change::StopsProtectPositions) {
            return;
        }
        let (market, mark) = (fill.market, self.world.scene.mark(fill.market));
        let side = if fill.size > Size::ZERO { Side::Buy } else { Side::Sell };
        let mut exits = self.orders.exits_of(account, market, side);
        let Some((id, _)) = exits.find(|(_, it)| !it.void && !it.fired && it.is_due(mark)) else {
            return;
        };
        let is_a_try = |event: &Event| {
            matches!(event, Event::Order { account: owner, order, change }
                if (*owner, order.order.market) == (account, market) && *change != OrderChange::Liquidation)
        };
        require!(
            out,
            earlier.iter().any(is_a_try),
            WrongMatch,
            "{account} was liquidated before its stop {id} was tried"
        );
    }

    /// Follows a position from `before` to `after`. An order that this voids must never fill again.
    pub(super) fn end_exits(&mut self, account: Key, market: MarketId, before: Wide, after: Wide) {
        if self.ties_stops_to_positions() && before != ZERO && before * after <= ZERO {
            let side = if before > ZERO { Side::Sell } else { Side::Buy };
            self.orders.void_exits(account, market, side);
        }
    }

    /// Checks an order's event, before the model takes it.
    pub(super) fn check_stop(&self, open: &OpenOrder, change: OrderChange, out: &mut Findings) {
        let OpenOrder { id, order: NewOrder { side, kind, trigger, .. } } = *open;
        let old = || self.orders.get(id).filter(|_| self.ties_stops_to_positions());
        if self.spares_stops(change)
            && let Some(old) = old()
        {
            let cause = if change == OrderChange::Liquidation {
                "a liquidation"
            } else {
                "a dead-man's switch"
            };
            require!(
                out,
                old.void || !old.is_protective() || self.options.may_be_in_a_group(id),
                WrongMatch,
                "{cause} cancelled order {id}, which protects a position"
            );
        }
        if change == OrderChange::Amended
            && trigger.is_some()
            && let Some(old) = old()
        {
            let can_fill =
                old.fired || gap(side, kind, trigger) <= gap(side, old.kind, old.trigger);
            require!(
                out,
                can_fill,
                WrongMatch,
                "an amendment left order {id} unable to fill at its trigger"
            );
        }
    }
}

/// How much better than its trigger a held order's price is, if it may fill when it fires.
fn gap(side: Side, kind: OrderKind, trigger: Option<Trigger>) -> Wide {
    let Some(Trigger::Stop { mark } | Trigger::TakeProfit { mark }) = trigger else { return ZERO };
    let (OrderKind::Limit { price } | OrderKind::ImmediateOrCancel { price }) = kind else {
        return ZERO;
    };
    let above = wide(price) - wide(mark);
    ZERO.max(if side == Side::Sell { above } else { -above })
}
