//! Fetching the makers that a pass is likely to meet. Nothing here changes the state.
//!
//! A maker is four trips to memory away from its place in the book, and takers follow each other down the
//! same queue. So a pass first lists them all, and fetches the next few each time that it meets one.

use wire::{MarketId, OrderId, OrderRef, Price, Side, Size};

use crate::parts::{Shared, Traders};
use crate::state::account::AccountId;
use crate::state::depth::Depth;
use crate::state::listings::is_within;
use crate::warm::ahead;

/// The most that are listed for one taker, which may stop at any of them.
const MAKERS_EACH: usize = 10;

/// An order that is likely to fill.
#[derive(Clone, Copy)]
pub struct Demand {
    pub account: AccountId,
    pub market: MarketId,
    pub side: Side,
    pub size: Size,
    pub limit: Price,
}

#[derive(Clone, Copy)]
pub struct Meeting {
    pub market: MarketId,
    pub taker: AccountId,
    pub maker: AccountId,
    pub order: OrderId,
}

#[derive(Default)]
pub struct Lookahead {
    /// In the order in which they will run.
    pub demands: Vec<Demand>,
    pub meetings: Vec<Meeting>,
    /// How many of those have been reached.
    pub reached: usize,
}

impl Lookahead {
    /// Lists the makers that its `demands` would meet, and takes those.
    pub fn list<'a>(&mut self, depth: impl Fn(MarketId) -> &'a Depth) {
        self.meetings.clear();
        self.reached = 0;
        self.demands.retain(|it| {
            let best = depth(it.market).best_price(it.side.opposite());
            best.is_some_and(|best| is_within(it.side, best, it.limit))
        });
        for stage in 0..4 {
            self.demands
                .iter()
                .for_each(|it| depth(it.market).warm_best(stage, it.side.opposite()));
        }
        for demands in self.demands.chunk_by(|one, next| one.market == next.market) {
            let depth = depth(demands[0].market);
            let mut queues = [Side::Sell, Side::Buy].map(|side| (depth.nearest(side), Size::ZERO));
            for &Demand { account: taker, market, side, size, limit } in demands {
                let (queue, listed) = &mut queues[side as usize];
                for _ in 0..MAKERS_EACH {
                    let next = if *listed < size { queue.next() } else { None };
                    let Some((_, it)) = next.filter(|it| is_within(side, it.0, limit)) else {
                        break;
                    };
                    self.meetings.push(Meeting { market, taker, maker: it.account, order: it.id });
                    *listed += it.size;
                }
                *listed -= size.min(*listed);
            }
        }
        self.demands.clear();
    }

    /// Moves on to an `order` that is being met, and returns whether it was listed.
    #[inline]
    pub fn reach(
        &mut self,
        traders: &Traders,
        shared: &Shared,
        market: MarketId,
        order: OrderId,
    ) -> bool {
        let start = self.reached.saturating_sub(1);
        let later = self.meetings.iter().zip(0..).skip(start).skip_while(|it| it.0.market < market);
        let Some((_, place)) = later.take(MAKERS_EACH).find(|it| it.0.order == order) else {
            return false;
        };
        for place in std::mem::replace(&mut self.reached, place + 1)..=place {
            ahead(place, self.meetings.len(), 4, 1, |stage, place| {
                self.meetings[place].warm(stage, traders, shared)
            });
        }
        true
    }
}

impl Meeting {
    #[inline(always)]
    fn warm(&self, stage: usize, traders: &Traders, shared: &Shared) {
        let Self { market, taker, maker, order } = *self;
        match stage {
            0 => traders.accounts.warm_row(maker),
            1 => traders.warm_stake(shared, maker, market),
            2 => traders.accounts[maker].orders().warm_index(OrderRef::Id(order)),
            _ => {
                traders.accounts[maker].orders().warm_name(OrderRef::Id(order));
                traders.accounts[taker].warm_position(market);
            }
        }
    }
}
