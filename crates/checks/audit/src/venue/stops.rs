//! From version 4, a reduce-only order ends with its position, a dead-man's switch leaves the stops
//! that protect one, and no amendment takes a held order's price out of its trigger's reach.

use wire::*;

use super::Venue;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    pub(super) fn ties_stops_to_positions(&self) -> bool {
        self.version >= Version::V4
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
        if change == OrderChange::DeadMansSwitch
            && let Some(old) = old()
        {
            require!(
                out,
                old.void || !old.is_protective() || self.options.may_be_in_a_group(id),
                WrongMatch,
                "a dead-man's switch cancelled order {id}, which protects a position"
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
