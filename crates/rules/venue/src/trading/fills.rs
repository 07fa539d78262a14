//! Making a trade, on the book or off it. What one side pays, the other side and the fund receive.

use wire::{
    CashReason, ClientOrderId, Event, Fill, FillKind, MarketId, OrderId, Price, Side, Size, Usd,
};

use super::matcher::Matcher;
use crate::state::account::{AccountId, FUND};
use crate::state::collections::push_with;
use crate::state::holders::entry_rank;

/// A trade that both sides have been cleared for. `size` and `notional` are not negative.
pub(crate) struct Deal {
    pub market: MarketId,
    pub kind: FillKind,
    /// The taker's side.
    pub side: Side,
    pub size: Size,
    pub price: Price,
    pub notional: Usd,
    pub taker: Party,
    pub maker: Party,
}

/// The venue's id for an order, and its owner's.
pub(crate) type OrderIds = (OrderId, Option<ClientOrderId>);

pub(crate) struct Party {
    pub id: AccountId,
    pub order: Option<OrderIds>,
    pub fee: Usd,
}

impl Party {
    /// One side of a trade off the book, which has no order and no fee.
    pub fn off_book(id: AccountId) -> Self {
        Self { id, order: None, fee: Usd::ZERO }
    }
}

impl Deal {
    /// The taker and then the maker, each with its side.
    #[inline(always)]
    pub fn legs(&self) -> [(&Party, Side); 2] {
        [(&self.taker, self.side), (&self.maker, self.side.opposite())]
    }

    /// Whether it is between two orders that together pay no more than rounding.
    fn is_free(&self) -> bool {
        self.taker.order.is_some() && self.taker.fee + self.maker.fee <= Usd(1)
    }

    /// What `side` pays, which is negative for the seller.
    #[inline(always)]
    pub fn cost(&self, side: Side) -> Usd {
        if side == Side::Buy { self.notional } else { -self.notional }
    }
}

impl Matcher<'_> {
    /// Makes a trade off the book.
    pub(crate) fn settle_deal(&mut self, deal: &Deal) {
        let places = self.fill_both_sides(deal);
        self.end_exits(deal, places);
    }

    /// Returns the places of the two participants, which the caller must pass to [`end_exits`](Self::end_exits).
    pub(super) fn fill_both_sides(&mut self, deal: &Deal) -> [usize; 2] {
        let Deal { market, kind, side, size, price, .. } = *deal;
        let places = deal.legs().map(|(party, _)| self.join(party.id));
        places.into_iter().for_each(|place| self.pay_funding(place));
        self.book.trades.warm(0);
        self.sheet.trades.push(self.sheet.events.len() as u32);
        push_with(&mut self.sheet.events, || Event::Trade {
            id: None,
            market,
            side,
            price,
            size,
            kind,
        });
        for (place, (party, side)) in places.into_iter().zip(deal.legs()) {
            self.sheet.fees += party.fee;
            self.fill(place, deal, party, side);
        }
        places
    }

    /// Moves the funding that has accrued on a participant's position to its cash.
    #[inline]
    fn pay_funding(&mut self, place: usize) {
        let (market, position) = (self.id(), &mut self.sheet.participants[place].stake.position);
        let Some(dust) = position.funding_dust(self.market) else { return };
        let change = position.take_funding(self.market);
        self.sheet.funding_dust.push((market, dust));
        let (account, cash) = self.move_cash(place, change);
        self.sheet.events.push(Event::Cash {
            account,
            reason: CashReason::Funding { market },
            change,
            cash,
        });
    }

    /// Changes a participant's cash. Returns its key and its cash, which the next event must name.
    #[inline(always)]
    fn move_cash(&mut self, place: usize, change: Usd) -> (wire::Key, Usd) {
        let participant = &mut self.sheet.participants[place];
        if participant.id == FUND {
            participant.cash += std::mem::take(&mut self.sheet.fees);
        }
        participant.cash += change;
        participant.cash_events.push(self.sheet.events.len() as u32);
        (self.traders.accounts[participant.id].key, participant.cash)
    }

    #[inline(always)]
    fn fill(&mut self, place: usize, deal: &Deal, party: &Party, side: Side) {
        let participant = &mut self.sheet.participants[place];
        let (size, notional) = (side.signed(deal.size), deal.cost(side));
        let (before, after) = (participant.stake.position, &mut participant.stake.position);
        after.funded_to = self.market.funding.index;
        let realised = after.trade(size, notional);
        after.rank = entry_rank(after);
        let position = after.size;
        self.book.follow(party.id, &before, after);
        participant.has_added_risk |= deal.size > before.net().reducible(side);
        if party.order.is_some() && !deal.is_free() {
            participant.traded += deal.notional;
        }

        let (account, cash) = self.move_cash(place, realised - party.fee);
        let fill = || Fill {
            market: deal.market,
            kind: deal.kind,
            order: party.order.map(|(id, _)| id),
            maker: side != deal.side,
            size,
            price: deal.price,
            trade: None,
            client_id: party.order.and_then(|(_, client_id)| client_id),
            notional,
            fee: party.fee,
            realised,
            position,
            cash,
        };
        push_with(&mut self.sheet.events, || Event::Fill { account, fill: fill() });
    }
}
