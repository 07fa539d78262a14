//! Settling a trade, on the book or off it. What one side pays, the other side and the fund receive.

use crate::Context;
use wire::v1::{Event, Fill};
use wire::{FillKind, MarketId, OrderId, Price, Side, Size, Stamp, Usd};

use crate::Venue;
use crate::account::{AccountId, FUND};

/// How many trades a market remembers.
const TRADES_KEPT: usize = 64;

#[derive(Clone, Copy, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Trade {
    pub stamp: Stamp,
    pub side: Side,
    pub price: Price,
    pub size: Size,
    pub kind: FillKind,
}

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

pub struct Party {
    pub id: AccountId,
    pub order: Option<OrderId>,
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
        context.emit(Event::Trade { market, side, price, size, kind });
        for (party, side) in deal.legs() {
            self.fill(context, deal, party, side);
        }
        let trades = &mut self.listings[market].trades;
        if trades.len() == TRADES_KEPT {
            trades.pop_front();
        }
        trades.push_back(Trade { stamp: self.now, side, price, size, kind });
    }

    fn fill(&mut self, context: &mut Context, deal: &Deal, party: &Party, side: Side) {
        let (size, notional) = (side.signed(deal.size), deal.cost(side));
        let market = &mut self.listings[deal.market];
        let account = &mut self.accounts[party.id];
        let before = account.position(deal.market);
        let mut after = before;
        after.funded_to = market.funding.index;
        let realised = after.trade(size, notional);
        let (held, position) = (before.size, after.size);

        market.holders.update(party.id, &before, &mut after);
        market.open_interest += position.max(Size::ZERO) - held.max(Size::ZERO);
        self.counts.positions += u64::from(position != Size::ZERO);
        self.counts.positions -= u64::from(held != Size::ZERO);
        if account.bankrupt {
            self.trouble.list_bankrupt(party.id, deal.market, position != Size::ZERO);
        }
        account.set_position(after, &self.listings);
        account.cash += realised - party.fee;

        let fill = Fill {
            market: deal.market,
            kind: deal.kind,
            order: party.order,
            maker: side != deal.side,
            size,
            price: deal.price,
            notional,
            fee: party.fee,
            realised,
            position,
            cash: account.cash,
        };
        context.emit(Event::Fill { account: account.key, fill });
        self.accounts[FUND].cash += party.fee;
        self.touch(party.id);
    }
}
