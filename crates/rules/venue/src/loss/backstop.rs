//! Closing without the book: the fund takes a position over within its caps, and the rest is closed
//! against the holders of the other side. This never waits for anyone.
//!
//! Many positions close in one round. The fund's room is handed out first, in their order. Each market
//! then finds [holders](super::deleveraging) by itself, and only reads accounts. What it asks of a holder
//! is cut back if other markets have asked first, and what that leaves open waits for the next round.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use ledger::Context;
use wire::{FillKind, FinePrice, MarketId, Price, Side, Size, Usd};

use super::deleveraging::{Pairing, Taking};
use super::passing::Borne;
use crate::budget::Budget;
use crate::math::{
    FINE_UNIT, coarse_floor, fine, fine_value_floor, lots_floor, magnitude, mul_div_floor,
    share_floor,
};
use crate::parts::{Shared, Traders};
use crate::scopes::Exchange;
use crate::sorting::sort_by_number;
use crate::state::account::{AccountId, FUND};
use crate::state::book::Book;
use crate::state::listings::MarketState;
use crate::state::stake::NetPosition;
use crate::trading::fills::{Deal, Party};
use crate::trading::matcher::Matcher;
use crate::trading::pass::Job;
use crate::warm::ahead;

/// The trades of one job, which are fetched ahead together.
const HANDOVERS_MAX: usize = 2;

/// A position, or part of one, that is being closed off the book.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Closing {
    pub id: AccountId,
    pub market: MarketId,
    pub side: Side,
    /// How much is left to close.
    pub size: Size,
    /// The anchor, or in a sweep a price between that and the mark.
    pub price: FinePrice,
    pub cause: Cause,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Cause {
    /// A breach or a bankruptcy.
    Loss,
    /// Its holder pays a fee.
    Lapse,
    /// The fund takes nothing over.
    Delisting,
}

impl Closing {
    /// All of `position` at its market's anchor, which outside a sweep is the mark.
    pub fn whole(shared: &Shared, id: AccountId, position: NetPosition, cause: Cause) -> Self {
        let (market, side, size) =
            (position.market, position.closing_side(), magnitude(position.size));
        Self { id, market, side, size, price: shared.listings[market].anchor, cause }
    }

    /// The value of `size`, rounded for the account being closed, so that a bankrupt one is left with no debt.
    pub(super) fn notional(&self, size: Size) -> Usd {
        Usd(fine_value_floor(self.side.signed(size), self.price).0.abs())
    }

    /// What each contract costs whoever takes it, against the mark. It is negative for a gain.
    pub(super) fn cost_each(&self, market: &MarketState) -> FinePrice {
        let above_mark = self.price.0 - fine(market.mark()).0;
        FinePrice(if self.side == Side::Sell { above_mark } else { -above_mark })
    }
}

/// Some of one market's trades off the book.
struct Handovers<'a> {
    closings: &'a [Closing],
    takings: &'a [Taking],
}

impl Handovers<'_> {
    /// Any fee goes to whoever takes the position.
    fn run(&self, matcher: &mut Matcher) {
        for &Taking { closing, kind, holder, size, .. } in self.takings {
            let closing @ &Closing { id, market, side, cause, .. } = &self.closings[closing];
            let (price, notional) =
                (coarse_floor(closing.price).max(Price(1)), closing.notional(size));
            let fee = match cause {
                Cause::Lapse => {
                    let (standing, size) = (matcher.standing(id), side.signed(size));
                    matcher.account(id).closing_fee(&standing, FillKind::Lapse, market, size, price)
                }
                Cause::Loss | Cause::Delisting => Usd::ZERO,
            };
            let taker = Party { fee, ..Party::off_book(id) };
            let maker = Party { fee: -fee, ..Party::off_book(holder) };
            matcher.settle_deal(&Deal { market, kind, side, size, price, notional, taker, maker });
        }
    }
}

impl Job for Handovers<'_> {
    const WARM_STAGES: usize = 2;

    fn market(&self) -> MarketId {
        self.closings[self.takings[0].closing].market
    }

    fn steps(&self) -> u16 {
        (3 * self.takings.len()) as u16
    }

    fn warm(&self, stage: usize, _: u16, book: &Book, traders: &Traders) {
        let ids = self.takings.iter().flat_map(|it| [self.closings[it.closing].id, it.holder]);
        if stage == 0 {
            table::prefetch(&book.holders);
            ids.for_each(|id| traders.accounts.warm_row(id));
        } else {
            book.holders.warm();
            ids.for_each(|id| traders.accounts[id].warm_position(self.market()));
        }
    }
}

impl Exchange<'_> {
    /// Runs a round, and leaves in `closings` what is still open. An account's must be next to each other.
    /// It makes some progress, however little is left of `budget`, and leaves the accounts touched.
    /// Returns the trades that cost their takers something.
    pub(crate) fn close_off_book(
        &mut self,
        context: &mut Context,
        closings: &mut Vec<Closing>,
        budget: &mut Budget,
    ) -> Vec<Borne> {
        self.close_and_review(context, closings, false, budget)
    }

    /// The same, but if `reviews` are due, most accounts have theirs as they settle.
    pub(super) fn close_and_review(
        &mut self,
        context: &mut Context,
        closings: &mut Vec<Closing>,
        reviews: bool,
        budget: &mut Budget,
    ) -> Vec<Borne> {
        let mut borne = vec![];
        let Some(&Closing { id: first, .. }) = closings.first() else { return borne };
        let own = closings.iter().take_while(|it| it.id == first).count();
        if !self.close_round(context, closings, reviews, &mut borne, budget) && own < closings.len()
        {
            // The only holders left may be the round's own accounts, so the first goes without the others.
            self.close_round(context, &mut closings[..own], reviews, &mut borne, budget);
            for it in closings.iter_mut() {
                let position = self.traders.accounts[it.id].net(it.market);
                it.size = it.size.min(position.reducible(it.side));
            }
        }
        closings.retain(|it| it.size > Size::ZERO);
        borne
    }

    /// Returns whether anything was closed.
    fn close_round(
        &mut self,
        context: &mut Context,
        closings: &mut [Closing],
        reviews: bool,
        borne: &mut Vec<Borne>,
        budget: &mut Budget,
    ) -> bool {
        let taken_over = self.allot_to_fund(closings);
        let mut markets = self.pair(context, closings, &taken_over, budget);
        if self.shared.current_move.has_begun {
            self.limit_to_gains(closings, &mut markets);
        }
        let runs = markets.iter().flat_map(|takings| takings.chunks(HANDOVERS_MAX));
        let mut jobs = Vec::from_iter(runs.map(|takings| Handovers { closings, takings }));
        self.match_markets(context, &mut jobs, reviews, |matcher, job| {
            job.run(matcher);
            Ok(())
        });
        for &Taking { closing, holder, size, .. } in markets.iter().flatten() {
            let closing = &mut closings[closing];
            closing.size -= size;
            let each = closing.cost_each(&self.shared.listings[closing.market]);
            let cost = fine_value_floor(size, each);
            borne.extend((cost > Usd::ZERO).then_some(Borne { closed: closing.id, holder, cost }));
        }
        markets.iter().any(|takings| !takings.is_empty())
    }

    /// How much of each closing the fund takes over. Its risk is all that it could lose.
    fn allot_to_fund(&mut self, closings: &[Closing]) -> Vec<Size> {
        let (fund, shared) = (&self.treasury.fund, self.shared);
        let mut in_all: Usd = self.books.markets.iter().map(|it| it.fund_risk).sum();
        let mut value = fund.reckoning.value;
        if share_floor(value, fund.total_cap) <= in_all {
            return vec![Size::ZERO; closings.len()];
        }
        // Losses in this block lower the caps. The fees of its seizures do not raise them.
        value = value.min(self.treasury.reckoning(shared, self.traders).value);
        let (cap, total_cap) =
            (share_floor(value, shared.terms.fund_risk_cap), share_floor(value, fund.total_cap));
        let allot = |closing: &Closing| {
            let (market, book) =
                (&shared.listings[closing.market], &mut self.books[closing.market]);
            let doubles = closing.side == Side::Buy && fine(market.mark()).0 > 2 * closing.price.0;
            if closing.id == FUND || closing.cause == Cause::Delisting || doubles {
                return Size::ZERO;
            }
            let room = (cap - book.fund_risk).min(total_cap - in_all);
            let size = mul_div_floor(room.0, FINE_UNIT, closing.price.0.max(1));
            let size = lots_floor(Size(size.clamp(0, Size::MAX.wide()) as i64), market.terms.lot);
            let size = size.min(closing.size);
            book.fund_risk += closing.notional(size);
            in_all += closing.notional(size);
            size
        };
        closings.iter().map(allot).collect()
    }

    /// Has each market say who takes its positions. Each gets a share of `budget` by their number.
    fn pair(
        &mut self,
        context: &mut Context,
        closings: &[Closing],
        taken_over: &[Size],
        budget: &mut Budget,
    ) -> Vec<Vec<Taking>> {
        let in_round = HashSet::from_iter(closings.iter().map(|it| it.id));
        let mut places = Vec::from_iter(0..closings.len());
        sort_by_number(&mut places, |place| closings[*place].market.0);
        let (mut books, mut next) = (self.books.markets.iter_mut(), 0);
        let mut markets = vec![];
        for places in places.chunk_by(|one, other| closings[*one].market == closings[*other].market)
        {
            let market = closings[places[0]].market;
            let book = books.nth(market.index() - next).expect("a book for each market");
            next = market.index() + 1;
            let share = Budget::new((budget.left() * places.len() / closings.len()) as u32);
            let market = &self.shared.listings[market];
            let pairing = Pairing::new(
                self.shared,
                self.traders,
                market,
                &mut book.holders,
                &mut book.payers,
                &in_round,
                share,
            );
            markets.push((places, pairing));
        }
        context.in_runs(
            &mut markets,
            |(places, _)| 2 + places.len(),
            |_, markets| {
                for market in 0..markets.len() {
                    ahead(market, markets.len(), 1, 1, |_, it| {
                        markets[it].1.warm(markets[it].0.len())
                    });
                    let (places, pairing) = &mut markets[market];
                    pairing.reserve(places.len());
                    places
                        .iter()
                        .for_each(|it| pairing.close(*it, &closings[*it], taken_over[*it]));
                }
            },
        );
        let finish = |(_, it): (_, Pairing)| {
            budget.spend(it.budget.spent() as usize);
            it.takings
        };
        markets.into_iter().map(finish).collect()
    }

    /// Lets no holder give more of its gain in all markets together than each was told that it has,
    /// and remembers the part of this move's result that each realises.
    fn limit_to_gains(&mut self, closings: &[Closing], markets: &mut [Vec<Taking>]) {
        let mut given = HashMap::<AccountId, Usd>::default();
        for takings in markets {
            takings.retain_mut(|taking| {
                if let Some(gain) = taking.gain {
                    let given = given.entry(taking.holder).or_default();
                    taking.limit_to(gain - *given, &closings[taking.closing], self.shared);
                    *given += taking.cost;
                }
                if taking.realised != Usd::ZERO {
                    self.traders.queues.swept.realise(taking.holder, taking.realised);
                }
                taking.size > Size::ZERO
            });
        }
    }

    /// Starts a new interval for the fund's caps. What it still holds counts against them.
    pub(crate) fn renew_fund_caps(&mut self) {
        for (book, market) in self.books.markets.iter_mut().zip(0..) {
            book.fund_risk =
                Usd(self.traders.accounts[FUND].position(MarketId(market)).cost.0.abs());
        }
    }
}
