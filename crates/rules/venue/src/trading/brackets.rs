//! Brackets. What an entry's fills open gets a take-profit and a stop-loss, which are its legs.
//!
//! A leg is an ordinary reduce-only market order that is held, so it ends with its position. It never
//! rests on the book, and held orders fire one at a time. So one leg has shrunk before the other can fill.

use ledger::Context;
use wire::{
    Bracket, Event, MarketId, NewOrder, OrderChange, OrderId, OrderKind, OrderRef, Refusal, Side,
    Size, Stamp, Trigger,
};

use super::fills::Party;
use super::form::{check_form, trigger_mark};
use super::matcher::Matcher;
use super::options::Sequel;
use super::requests::Edit;
use crate::parts::Traders;
use crate::scopes::Exchange;
use crate::state::account::{Account, AccountId};
use crate::state::listings::{MarketState, is_within};
use crate::state::open_orders::Slot;
use crate::state::order_options::{Attachment, Tags};
use crate::state::orders::{Order, Ticket, limit_of};
use crate::state::stops::{Due, Held};

/// A fill has opened `size`, which orders on `exit_side` would close.
pub(super) struct EntryFill {
    pub entry: OrderId,
    bracket: Bracket,
    pub market: MarketId,
    pub exit_side: Side,
    size: Size,
}

pub(super) struct LegFill {
    entry: OrderId,
    leg: OrderId,
    size: Size,
    has_closed: bool,
}

/// Refuses legs that are malformed, or that would fire at the price where the entry is expected to fill.
pub(super) fn check_bracket(
    entry: &NewOrder,
    bracket: &Bracket,
    market: &MarketState,
) -> Result<(), Refusal> {
    Refusal::unless(
        !entry.reduce_only,
        "a reduce-only order opens nothing for a bracket to close",
    )?;
    Refusal::unless(
        bracket.triggers().next().is_some(),
        "a bracket needs a take-profit or a stop-loss",
    )?;
    let mark = match entry.trigger {
        Some(it) if !Due::at(market.mark(), Stamp(0)).reaches(entry.side, it) => trigger_mark(it),
        _ => market.mark(),
    };
    let limit = limit_of(entry.kind).filter(|limit| !is_within(entry.side, mark, *limit));
    let (price, side) = (limit.unwrap_or(mark), entry.side.opposite());
    let (gain, loss) = if side == Side::Sell { ("above", "below") } else { ("below", "above") };
    bracket.triggers().try_for_each(|trigger| {
        check_form(&leg(entry.market, side, entry.size, bracket, trigger), market)?;
        Refusal::unless(
            !Due::at(price, Stamp(0)).reaches(side, trigger),
            format_args!("the take-profit must be {gain} {price}, and the stop-loss {loss} it"),
        )
    })
}

fn leg(market: MarketId, side: Side, size: Size, bracket: &Bracket, trigger: Trigger) -> NewOrder {
    let order = NewOrder::new(market, side, size, OrderKind::Market { slippage: bracket.slippage });
    NewOrder { reduce_only: true, trigger: Some(trigger), ..order }
}

impl Matcher<'_> {
    /// Lists what a fill of `size` means for the brackets of a party that has options. It has left the
    /// position `past_zero` in its own direction.
    #[cold]
    pub(super) fn note_bracket_fill(
        &mut self,
        party: &Party,
        side: Side,
        size: Size,
        past_zero: Size,
    ) {
        let (market, account) = (self.id(), &self.traders.accounts[party.id]);
        let mut note = |sequel| self.sheet.sequels.push((party.id, sequel));
        let has_closed = (Size::ZERO..size).contains(&past_zero);
        if has_closed {
            note(Sequel::Closed(market, side));
        }
        let Some((order, _)) = party.order else { return };
        let Some(attachment) = account.attachment(order) else { return };
        if let Some(entry) = attachment.entry {
            note(Sequel::LegFilled(LegFill { entry, leg: order, size, has_closed }));
        } else if let Some(bracket) = attachment.options.bracket
            && past_zero > Size::ZERO
        {
            let (exit_side, size) = (side.opposite(), size.min(past_zero));
            note(Sequel::EntryFilled(EntryFill { entry: order, bracket, market, exit_side, size }));
        }
    }
}

impl Traders {
    pub(crate) fn count_reserved_legs(&mut self) {
        let accounts = (0..self.accounts.len()).map(|id| &self.accounts[AccountId(id)]);
        self.queues.reserved_legs = accounts.map(Account::reserved_legs).sum();
    }
}

impl Account {
    /// Its open orders, and the legs that its entries could yet open.
    #[inline]
    pub(crate) fn orders_with_legs(&self) -> u32 {
        self.open_orders + self.reserved_legs()
    }

    fn reserved_legs(&self) -> u32 {
        self.options.as_ref().map_or(0, |it| it.reserved_legs)
    }

    /// Whatever voids one leg voids all, so the open ones are the newest.
    fn open_legs(&self, entry: OrderId) -> impl Iterator<Item = (Slot, Order)> {
        let ids = self.options.iter().flat_map(move |it| it.legs_of(entry).rev());
        let slots = ids.filter_map(|id| self.orders().find(OrderRef::Id(id)));
        slots
            .map(|slot| (slot, self.orders()[slot]))
            .take_while(|it| self.why_void(&it.1).is_none())
    }
}

impl Exchange<'_> {
    /// Adds a fill to each leg. One that is not open is placed anew, so no fill is left unprotected.
    pub(super) fn grow_legs(&mut self, context: &mut Context, id: AccountId, fill: &EntryFill) {
        for trigger in fill.bracket.triggers() {
            let (account, is_stop) =
                (&mut self.traders.accounts[id], matches!(trigger, Trigger::Stop { .. }));
            let open = account.open_legs(fill.entry).find(|it| Held::of(&it.1).is_stop == is_stop);
            if let Some((slot, old)) = open {
                let new = old.with_size((old.terms.size + fill.size).min(Size::MAX));
                account.change_order(slot, &new, &self.shared.listings);
                let (order, change) = (new.view(), OrderChange::Amended);
                context.emit(Event::Order { account: account.key, order, change });
            } else {
                let order = leg(fill.market, fill.exit_side, fill.size, &fill.bracket, trigger);
                self.open_leg(context, id, fill.entry, order);
            }
            self.allowance.count_matching(1);
        }
    }

    fn open_leg(&mut self, context: &mut Context, id: AccountId, entry: OrderId, order: NewOrder) {
        let counts = &mut self.traders.orders;
        counts.ids += 1;
        counts.arrivals += 1;
        let (leg, tags) = (OrderId(counts.ids), Tags { group: None, is_attached: true });
        let ticket = Ticket { id: leg, order, filled: Size::ZERO, fired: false, tags };
        let held = Order::new(ticket, counts.arrivals, None);
        self.edit_orders(context, id, |owner, context, requests| {
            owner.account.add_order(&held, &owner.shared.listings);
            owner.attach(leg, &order, Attachment { entry: Some(entry), ..Attachment::default() });
            requests.edit(order.market, Edit::Hold(Held::key_of(id, &held), Held::of(&held)));
            let account = owner.account.key;
            context.emit(Event::BracketLeg { account, order: leg, entry });
            context.emit(Event::Order { account, order: held.view(), change: OrderChange::Opened });
        });
    }

    /// A leg that closes the position also cancels the rest of its entry, which would open it again.
    pub(super) fn follow_leg(&mut self, context: &mut Context, id: AccountId, fill: &LegFill) {
        self.shrink_other_leg(context, id, fill);
        if fill.has_closed {
            self.cancel_entry(context, id, fill.entry);
        }
    }

    pub(super) fn cancel_entry(&mut self, context: &mut Context, id: AccountId, entry: OrderId) {
        let account = &self.traders.accounts[id];
        if let Some(slot) = account.orders().find(OrderRef::Id(entry)) {
            let change =
                account.why_void(&account.orders()[slot]).unwrap_or(OrderChange::Cancelled);
            self.edit_orders(context, id, |owner, context, requests| {
                owner.cancel_order(context, requests, slot, change)
            });
        }
    }

    fn shrink_other_leg(&mut self, context: &mut Context, id: AccountId, fill: &LegFill) {
        let other = self.traders.accounts[id].open_legs(fill.entry).find(|it| it.1.id != fill.leg);
        let Some((slot, other)) = other else { return };
        let (left, change) = (other.terms.size - fill.size, OrderChange::OtherLegFilled);
        self.edit_orders(context, id, |owner, context, requests| {
            if left <= Size::ZERO {
                return owner.cancel_order(context, requests, slot, change);
            }
            let order = owner.shrink_order(requests, slot, left).view();
            context.emit(Event::Order { account: owner.account.key, order, change });
        });
    }
}
