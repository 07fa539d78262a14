//! Settling a trade, on the book or off it. What one side pays, the other side and the fund receive.

use ledger::Context;
use wire::{
    Change, ClientOrderId, Event, Fill, FillKind, MarketId, OrderId, Price, Side, Size, Trade,
    TradeId, Usd,
};

use crate::Venue;
use crate::change::Changing;
use crate::state::account::{AccountId, FUND};

/// A trade that both sides have been cleared for. `size` and `notional` are not negative.
pub struct Deal {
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
pub type OrderIds = (OrderId, Option<ClientOrderId>);

pub struct Party {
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
    pub fn legs(&self) -> [(&Party, Side); 2] {
        [(&self.taker, self.side), (&self.maker, self.side.opposite())]
    }

    /// Whether it is between two orders that together pay no more than rounding.
    fn is_free(&self) -> bool {
        self.taker.order.is_some() && self.taker.fee + self.maker.fee <= Usd(1)
    }

    /// What `side` pays, which is negative for the seller.
    pub fn cost(&self, side: Side) -> Usd {
        if side == Side::Buy { self.notional } else { -self.notional }
    }
}

impl Venue {
    pub(crate) fn settle_deal(&mut self, context: &mut Context, deal: &Deal) {
        let Deal { market, kind, side, size, price, .. } = *deal;
        for (party, _) in deal.legs() {
            self.pay_funding(context, party.id, market);
        }
        self.orders.trades += 1;
        let id = Some(TradeId(self.orders.trades));
        context.emit(Event::Trade { id, market, side, price, size, kind });
        for (party, side) in deal.legs() {
            self.change(party.id, |venue, owner| venue.fill(context, owner, deal, party, side));
        }
        self.listings[market].trades.push(Trade { id, stamp: self.now, side, price, size, kind });
    }

    fn fill(
        &mut self,
        context: &mut Context,
        owner: &Changing,
        deal: &Deal,
        party: &Party,
        side: Side,
    ) {
        let (size, notional) = (side.signed(deal.size), deal.cost(side));
        self.accounts[FUND].cash += party.fee;
        let market = &mut self.listings[deal.market];
        let account = &mut self.accounts[owner.id()];
        let before = account.position(deal.market);
        let mut after = before;
        after.funded_to = market.funding.index;
        let realised = after.trade(size, notional);
        let (held, position) = (before.size, after.size);

        market.holders.update(party.id, &before, &mut after);
        market.open_interest += position.max(Size::ZERO) - held.max(Size::ZERO);
        self.counts.positions += u64::from(position != Size::ZERO);
        self.counts.positions -= u64::from(held != Size::ZERO);
        account.set_position(after, &self.listings);
        account.cash += realised - party.fee;
        if party.order.is_some() && !(deal.is_free() && self.version.has(Change::PaidVolume)) {
            account.volume.add(deal.notional, self.now);
        }

        let fill = Fill {
            market: deal.market,
            kind: deal.kind,
            order: party.order.map(|(id, _)| id),
            maker: side != deal.side,
            size,
            price: deal.price,
            trade: Some(TradeId(self.orders.trades)),
            client_id: party.order.and_then(|(_, client_id)| client_id),
            notional,
            fee: party.fee,
            realised,
            position,
            cash: account.cash,
        };
        context.emit(Event::Fill { account: account.key, fill });
        if deal.size > before.net().reducible(side) {
            self.use_credit(owner.id());
        }
    }
}
