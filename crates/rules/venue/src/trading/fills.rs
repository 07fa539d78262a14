//! Settling a trade, on the book or off it. What one side pays, the other side and the fund receive.

use ledger::Context;
use wire::{
    ClientOrderId, Event, Fill, FillKind, MarketId, OrderId, Price, Side, Size, Trade, TradeId, Usd,
};

use crate::change::Changing;
use crate::scopes::{AccountMut, Exchange};
use crate::state::account::{AccountId, FUND};
use crate::state::holders::entry_rank;
use crate::state::stake::Position;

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

impl Exchange<'_> {
    /// Settles a trade off the book.
    pub(crate) fn settle_deal(&mut self, context: &mut Context, deal: &Deal) {
        self.fill_both_sides(context, deal);
        self.end_exits(context, deal);
    }

    /// The caller must then call [`end_exits`](Self::end_exits).
    pub(super) fn fill_both_sides(&mut self, context: &mut Context, deal: &Deal) {
        let Deal { market, kind, side, size, price, .. } = *deal;
        for (party, _) in deal.legs() {
            self.account_mut(party.id).pay_funding(context, market);
        }
        self.traders.orders.trades += 1;
        let trade = TradeId(self.traders.orders.trades);
        let (id, stamp) = (Some(trade), self.shared.now);
        context.emit(Event::Trade { id, market, side, price, size, kind });
        for leg @ (party, _) in deal.legs() {
            self.traders.accounts[FUND].cash += party.fee;
            let [before, after] =
                self.account_mut(party.id).change(|owner| owner.fill(context, deal, trade, leg));
            self.books[market].follow(party.id, &before, &after);
        }
        self.books[market].trades.push(Trade { id, stamp, side, price, size, kind });
    }
}

impl Changing<'_> {
    /// Settles the account's side of a deal, and returns its position before and after.
    fn fill(
        &mut self,
        context: &mut Context,
        deal: &Deal,
        trade: TradeId,
        (party, side): (&Party, Side),
    ) -> [Position; 2] {
        let AccountMut { shared, account, totals, .. } = self.reborrow();
        let (size, notional) = (side.signed(deal.size), deal.cost(side));
        let before = account.position(deal.market);
        let mut after =
            Position { funded_to: shared.listings[deal.market].funding.index, ..before };
        let realised = after.trade(size, notional);
        after.rank = entry_rank(&after);
        totals.positions += u64::from(after.size != Size::ZERO);
        totals.positions -= u64::from(before.size != Size::ZERO);
        account.set_position(after, &shared.listings);
        account.cash += realised - party.fee;
        if party.order.is_some() && !deal.is_free() {
            account.volume.add(deal.notional, shared.now);
        }

        let fill = Fill {
            market: deal.market,
            kind: deal.kind,
            order: party.order.map(|(id, _)| id),
            maker: side != deal.side,
            size,
            price: deal.price,
            trade: Some(trade),
            client_id: party.order.and_then(|(_, client_id)| client_id),
            notional,
            fee: party.fee,
            realised,
            position: after.size,
            cash: account.cash,
        };
        context.emit(Event::Fill { account: account.key, fill });
        if deal.size > before.net().reducible(side) {
            self.use_credit();
        }
        [before, after]
    }
}
