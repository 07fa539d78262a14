//! Matching: a trade on the book is with the first order in the queue, at that order's price, and
//! within what both owners asked for.

use wire::*;

use super::Venue;
use super::arrivals::Taking;
use super::links::Lean;
use crate::Check;
use crate::report::{Findings, require};
use crate::wide::{Wide, ZERO, wide};

impl Venue {
    /// Notes the fills that a `trade` command's receipt reports.
    pub(super) fn expect_fills(
        &mut self,
        (signer, account): (Key, Key),
        instructions: &[Instruction],
        results: &[InstructionResult],
        out: &mut Findings,
    ) {
        let arrivals = self.block.arrivals.number(account, instructions.len());
        for ((&instruction, result), mut arrival) in instructions.iter().zip(results).zip(arrivals)
        {
            self.options.expect((signer, account), &instruction, result, self.now.stamp);
            if let InstructionResult::Placed { order, .. } = *result
                && !crate::family::owns(signer, account)
                && self.version >= Change::AgentsTakeTheirOrders.since()
            {
                self.agents.orders.sign(order, account, signer);
            }
            let &InstructionResult::Placed { order: id, filled, notional, open, .. } = result
            else {
                continue;
            };
            if self.awaits_a_link(Lean::Surely) {
                self.block.incoming.insert(id);
            }
            if let Instruction::Place { order } | Instruction::PlaceWith { order, .. } = instruction
            {
                let market = order.market;
                let is_allowed = crate::family::isolated_in(account).is_none_or(|it| it == market);
                require!(
                    out,
                    is_allowed,
                    Unauthorised,
                    "{account} is isolated, and placed an order in market {market}"
                );
            }
            let most = match instruction {
                Instruction::Place { order } | Instruction::PlaceWith { order, .. } => {
                    Some(order.size)
                }
                Instruction::Amend { size, .. } => Some(size),
                Instruction::Modify { total, .. } => total,
                _ => Some(Size::ZERO),
            };
            let within = most.is_none_or(|most| wide(filled) + wide(open) <= wide(most));
            require!(
                out,
                within,
                WrongMatch,
                "{instruction:?} filled {filled}, and left {open} open"
            );
            if filled > Size::ZERO {
                let (size, notional) = (wide(filled), wide(notional).abs());
                let taking = Taking { arrival, account, instruction, size, notional };
                self.block.arrivals.expect_taker(id, taking, self.version < Version::V4);
            }
            if let Some(order) = instruction.new_order()
                && self.is_v4()
                && open > Size::ZERO
            {
                arrival.may_be_early = filled == Size::ZERO
                    && order.trigger.is_none()
                    && instructions.iter().any(|it| may_remove(it, order.market));
                self.block.arrivals.expect_open(id, arrival);
            }
        }
    }

    /// Checks one side of a trade on the book.
    pub(super) fn check_match(
        &mut self,
        account: Key,
        fill: &Fill,
        is_taker: bool,
        out: &mut Findings,
    ) {
        let is_limited = self.reduce_only.contains(&fill.market) && account != Key::FUND;
        require!(
            out,
            !is_limited || reduces(fill),
            NotPaused,
            "{account} added risk in market {}, which is reduce-only",
            fill.market
        );
        match (fill.order, is_taker) {
            (Some(id), false) => self.check_maker(account, id, fill, out),
            (Some(id), true) => self.check_taker(account, id, fill, out),
            (None, true) if fill.kind != FillKind::Order || account == Key::FUND => {}
            (None, _) => {
                out.violate(Check::WrongMatch, format_args!("{account} traded with no order"))
            }
        }
    }

    fn check_maker(&mut self, account: Key, id: OrderId, fill: &Fill, out: &mut Findings) {
        let Fill { market, price, .. } = *fill;
        let (mark, side) = (self.world.scene.mark(market), side_of(fill));
        let band = self.world.market(market).map_or(ZERO, |it| wide(mark).times(it.band));
        require!(
            out,
            wide(price).is_near(wide(mark), band.0 + 1),
            WrongMatch,
            "order {id} filled at {price}, outside the band around {mark}"
        );
        if let Some(taker) = self.block.last_taker.filter(|_| self.is_v4()) {
            let is_other = taker != account && !crate::family::are_relatives(taker, account);
            require!(
                out,
                is_other,
                WrongMatch,
                "{taker} met an order of {account}, which is its relative"
            );
        }
        let Some(order) = self.orders.get(id) else {
            let untold = self.orders.is_untold(id);
            require!(out, untold, WrongMatch, "order {id} filled, and was not on the book");
            return;
        };
        require!(out, !order.void, WrongMatch, "order {id} filled after it was cancelled");
        let (left, size) = (wide(order.size), wide(fill.size).abs());
        let honoured = (order.account, order.market, order.side) == (account, market, side)
            && order.resting_at() == Some(price)
            && size <= left
            && (!order.reduce_only || reduces(fill));
        require!(
            out,
            honoured,
            WrongMatch,
            "order {id} is to {:?} {left} as {:?}, and filled {} at {price}",
            order.side,
            order.kind,
            fill.size
        );
        // A close for a lapse passes over its account's own orders.
        let closing = self.block.closing.filter(|_| self.is_v3() && fill.kind == FillKind::Lapse);
        let sparing = self
            .block
            .last_taker
            .filter(|_| fill.kind == FillKind::Order && self.block.taker_spares_relatives);
        let passes_its_own = self.block.taker_passes_its_own;
        let passes = |owner| {
            closing.is_some_and(|(account, _)| account == owner)
                || sparing.is_some_and(|it| match it == owner {
                    true => passes_its_own,
                    false => crate::family::are_relatives(it, owner),
                })
        };
        while let Some(first) = self.orders.ahead_of(&order, passes) {
            if self.set_aside_if_ended(first, out) {
                continue;
            }
            out.violate(
                Check::WrongMatch,
                format_args!("order {id} filled ahead of order {first}"),
            );
            break;
        }
        if let Some((id, _)) = self.block.maker.replace((id, left - size)) {
            out.violate(Check::WrongMatch, format_args!("order {id} filled, and did not shrink"));
        }
    }

    fn check_taker(&mut self, account: Key, id: OrderId, fill: &Fill, out: &mut Findings) {
        let (size, open) = (wide(fill.size).abs(), self.orders.get(id));
        let is_void = open.is_some_and(|order| order.void);
        require!(out, !is_void, WrongMatch, "order {id} filled after it was cancelled");
        let is_held = open.is_some_and(|order| order.resting_at().is_none());
        self.block.taker_spares_relatives = self.version >= Change::AgentsSpareRelatives.since()
            && (is_held || self.agents.orders.contains(id) || self.orders.is_untold(id));
        self.block.taker_passes_its_own = is_held && self.version.has(Change::LegsPassRelatives);
        // A stop that fires may be amended later in the block.
        let is_firing = is_held && self.is_v3();
        let (owner, asked) = match self.block.arrivals.taker(id).filter(|_| !is_firing) {
            Some(told) => {
                told.size -= size;
                told.notional -= wide(fill.notional).abs();
                let asked = match told.instruction {
                    Instruction::Place { order } | Instruction::PlaceWith { order, .. } => {
                        Some(order)
                    }
                    Instruction::Amend { price, .. }
                    | Instruction::Modify { price: Some(price), .. } => open.map(|it| NewOrder {
                        reduce_only: it.reduce_only,
                        ..NewOrder::new(it.market, it.side, Size::MAX, OrderKind::Limit { price })
                    }),
                    _ => None,
                };
                let (owner, arrival, rest) =
                    (told.account, told.arrival, (told.size, told.notional));
                if self.is_v4() {
                    self.block.arrivals.reach(id, arrival, fill.market, out);
                }
                if rest.0 <= ZERO {
                    self.block.arrivals.finish_taker(id);
                    let as_told = is_held || rest == (ZERO, ZERO);
                    require!(out, as_told, WrongMatch, "order {id}'s fills are not its receipt's");
                }
                (owner, asked.filter(|_| !is_held))
            }
            None => match open.filter(|_| is_held) {
                Some(it) => {
                    let mark = self.world.scene.mark(it.market);
                    require!(
                        out,
                        it.is_due(mark) || self.is_v3() && self.orders.was_reached(&it),
                        WrongMatch,
                        "order {id} fired at a mark of {mark}"
                    );
                    let order = NewOrder::new(it.market, it.side, it.size, it.kind);
                    (
                        it.account,
                        Some(NewOrder {
                            reduce_only: it.reduce_only,
                            trigger: it.trigger,
                            ..order
                        }),
                    )
                }
                None => {
                    let untold = self.orders.is_untold(id);
                    require!(out, untold, WrongMatch, "order {id} filled, and nobody had sent it");
                    return;
                }
            },
        };
        require!(out, owner == account, WrongMatch, "{account} filled an order of {owner}");
        if let Some(NewOrder { side, size, kind, .. }) = asked.filter(|it| !self.allows(it, fill)) {
            out.violate(
                Check::WrongMatch,
                format_args!(
                    "{account} filled {} at {} for an order to {side:?} {size} as {kind:?}",
                    fill.size, fill.price
                ),
            );
        }
    }

    /// From version 3, a stop's first try may count its slippage from its level.
    fn level_of_first_try(&self, fill: &Fill) -> Option<Price> {
        let order = self.orders.get(fill.order?).filter(|it| self.is_v3() && !it.fired)?;
        let Trigger::Stop { mark } = order.trigger? else { return None };
        Some(mark)
    }

    /// Whether an incoming order allows a fill.
    fn allows(&self, order: &NewOrder, fill: &Fill) -> bool {
        let worse = |than: Price| match order.side {
            Side::Buy => wide(fill.price) - wide(than),
            Side::Sell => wide(than) - wide(fill.price),
        };
        let mark = self.world.scene.mark(fill.market);
        let priced = match order.kind {
            OrderKind::Limit { price } | OrderKind::ImmediateOrCancel { price } => {
                worse(price) <= ZERO
            }
            OrderKind::Market { slippage } => {
                let mut bases = [Some(mark), self.level_of_first_try(fill)].into_iter().flatten();
                bases.any(|base| worse(base) <= wide(base).times(slippage) + Wide(1))
            }
            // One that was held runs as a market order if the mark has jumped past its price.
            OrderKind::PostOnly { price } => worse(price) <= ZERO && order.trigger.is_some(),
        };
        priced
            && (order.market, order.side) == (fill.market, side_of(fill))
            && wide(fill.size).abs() <= wide(order.size)
            && (!order.reduce_only || reduces(fill))
    }

    /// Checks an order's event, before the model takes it.
    pub(super) fn check_order(&mut self, open: &OpenOrder, out: &mut Findings) {
        let (id, size) = (open.id, open.order.size);
        if let Some((_, most)) = self.block.maker.take_if(|(filled, _)| *filled == id) {
            require!(
                out,
                wide(size) == most || open.order.reduce_only && wide(size) < most,
                WrongMatch,
                "order {id} has {size} left after its fill, and should have {most}"
            );
        }
    }

    /// An order that comes to rest must have met all that it could.
    pub(super) fn check_uncrossed(&mut self, market: MarketId, out: &mut Findings) {
        while let Some((bid, ask, earlier)) = self.orders.crossing(market) {
            if self.set_aside_if_ended(earlier, out) {
                continue;
            }
            return out.violate(
                Check::WrongMatch,
                format_args!("market {market} has a bid at {bid} and an ask at {ask}"),
            );
        }
    }

    pub(super) fn check_all_filled(&self, out: &mut Findings) {
        if let Some((id, size)) = self.block.arrivals.unfilled() {
            out.violate(
                Check::WrongMatch,
                format_args!("order {id}'s receipt has {size} more filled than its fills"),
            );
        }
        if let Some((id, _)) = self.block.maker {
            out.violate(Check::WrongMatch, format_args!("order {id} filled, and did not shrink"));
        }
    }
}

/// Whether an instruction may ask to take some of an order off the book of `market`.
fn may_remove(instruction: &Instruction, market: MarketId) -> bool {
    match instruction {
        Instruction::Place { .. }
        | Instruction::PlaceWith { .. }
        | Instruction::GroupSwitch { .. }
        | Instruction::ProtectGroup { .. } => false,
        Instruction::CancelAll { market: Some(named) } => *named == market,
        _ => true,
    }
}

fn side_of(fill: &Fill) -> Side {
    if fill.size > Size::ZERO { Side::Buy } else { Side::Sell }
}

/// Whether a fill neither grew nor flipped its position.
pub fn reduces(fill: &Fill) -> bool {
    wide(fill.position) * wide(fill.size) <= ZERO
}
