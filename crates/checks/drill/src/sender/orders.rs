//! The orders that sensible traders would send, and what becomes of them.
//!
//! Limit orders rest near the mark and are cancelled oldest first. Takers grow when the books
//! are fuller than at the start and shrink when they are emptier, which keeps them level.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use rand::RngExt;
use wire::*;

use super::crowd::Crowd;
use super::pace::Mix;
use super::plan::CREDIT_MEAN;
use super::trader::{Exposure, Quote, Standing};
use crate::measure::{Count, NEVER, Wait};
use crate::units::{on_tick, plain, size_for};

const LIMIT: usize = 0;
const CANCEL: usize = 1;
const MARKET: usize = 2;

/// The usual and the least worth of an order, in dollars.
const WORTH: f64 = CREDIT_MEAN / 10.0;
const WORTH_MIN: f64 = 12.0;
/// How far from the mark limit orders rest.
const DISTANCE: std::ops::Range<f64> = 0.0005..0.006;
const SLIPPAGE: Rate = Rate(30_000);
/// A trader that uses more of its margin than this trades toward smaller positions.
const LEANS_AT: f64 = 0.6;
/// How long takers keep away from a side of a book that one of them found empty.
const DRY_FOR: Duration = Duration::from_millis(250);
/// Liquidations may go on emptying it, so for this long they come only for orders that they know of.
const WARY_FOR: Duration = Duration::from_secs(5);

/// One sender's orders.
#[derive(Default)]
pub struct Orders {
    pub mix: Mix,
    /// How many orders should be resting.
    pub level: usize,
    open: HashMap<u64, Order>,
    /// The orders that were seen to rest, oldest first. Some may be gone.
    by_age: VecDeque<u64>,
    resting: usize,
    numbered: u64,
    /// How many of the resting orders a taker on each side could meet.
    facing: HashMap<(MarketId, Side), usize>,
    /// When a taker on each side last met none.
    found_dry: HashMap<(MarketId, Side), Duration>,
    /// How much of each trader's position the reduce-only orders on their way would close.
    reducing: HashMap<(usize, MarketId), Size>,
}

struct Order {
    trader: usize,
    market: MarketId,
    side: Side,
    left: Size,
    /// False while it, or its cancel, is on the way.
    rests: bool,
}

impl Orders {
    /// Up to `count` instructions of one trader, or `None` if nobody has any to send.
    pub fn compose(
        &mut self,
        crowd: &mut Crowd,
        count: usize,
    ) -> Option<(usize, Vec<Instruction>)> {
        let eldest = self.eldest().filter(|_| self.mix.wanted().next() == Some(CANCEL));
        let mut batch = |crowd: &mut Crowd, trader: usize| {
            let mut standing = None;
            let next = std::iter::from_fn(|| self.next(crowd, trader, &mut standing));
            let instructions: Vec<_> = next.take(count).collect();
            (!instructions.is_empty()).then_some((trader, instructions))
        };
        eldest.and_then(|trader| batch(crowd, trader)).or_else(|| crowd.find(batch))
    }

    /// A limit order for the books that traffic starts with.
    pub fn opening(&mut self, crowd: &mut Crowd) -> Option<(usize, Instruction)> {
        crowd.find(|crowd, trader| {
            Some((trader, self.limit(crowd, trader, &mut crowd.standing(trader))?))
        })
    }

    /// The trader's `standing` is worked out when an order first needs it. A cancel does not.
    fn next(
        &mut self,
        crowd: &mut Crowd,
        trader: usize,
        standing: &mut Option<Standing>,
    ) -> Option<Instruction> {
        self.mix.wanted().chain([LIMIT, CANCEL]).find_map(|kind| {
            let instruction = if kind == CANCEL {
                self.cancel(crowd, trader)
            } else {
                let standing = standing.get_or_insert_with(|| crowd.standing(trader));
                match kind {
                    LIMIT => self.limit(crowd, trader, standing),
                    MARKET => self.market(crowd, trader, standing),
                    _ => self.reduce(crowd, trader, standing),
                }
            };
            instruction.inspect(|_| self.mix.sent(kind))
        })
    }

    fn limit(
        &mut self,
        crowd: &mut Crowd,
        trader: usize,
        standing: &mut Standing,
    ) -> Option<Instruction> {
        let (market, side, size) = afford(crowd, trader, standing, WORTH)?;
        let Quote { terms, mark } = &crowd.quotes.markets[market.index()];
        let overfull = self.fullness() > 1.5;
        let distance = if overfull { -DISTANCE.end } else { crowd.random.random_range(DISTANCE) };
        let price =
            on_tick(terms, mark * (1.0 + if side == Side::Buy { -distance } else { distance }));
        self.numbered += 1;
        self.open.insert(self.numbered, Order { trader, market, side, left: size, rests: false });
        crowd.traders[trader].rest(market, side, size);
        crowd.traders[trader].orders.push_back(self.numbered);
        let order = NewOrder::new(market, side, size, OrderKind::Limit { price });
        Some(Instruction::Place {
            order: NewOrder { client_id: Some(name(self.numbered)), ..order },
        })
    }

    fn cancel(&mut self, crowd: &mut Crowd, trader: usize) -> Option<Instruction> {
        let own = &mut crowd.traders[trader].orders;
        while own.pop_front_if(|number| !self.open.contains_key(number)).is_some() {}
        let spared = self.fullness() > 0.5;
        let number = own.pop_front_if(|number| spared && self.open[number].rests)?;
        self.set_rests(number, false);
        Some(Instruction::Cancel { order: OrderRef::ClientId(name(number)) })
    }

    fn market(
        &mut self,
        crowd: &mut Crowd,
        trader: usize,
        standing: &mut Standing,
    ) -> Option<Instruction> {
        let (market, side, size) = afford(crowd, trader, standing, self.taker_worth())?;
        Some(Instruction::Place { order: self.taker(market, side, size, crowd.now)? })
    }

    fn reduce(
        &mut self,
        crowd: &mut Crowd,
        trader: usize,
        standing: &Standing,
    ) -> Option<Instruction> {
        let exposures = &crowd.traders[trader].exposures;
        let popular = Some(crowd.markets.draw(&mut crowd.random))
            .and_then(|market| exposures.iter().find(|it| it.market.index() == market));
        let any = exposures.get(crowd.random.random_range(0..exposures.len().max(1)));
        let unclosed = |held: &Exposure| {
            let reducing = self.reducing.get(&(trader, held.market)).copied();
            Size(held.size.0.abs()) - reducing.unwrap_or_default()
        };
        let held = popular.into_iter().chain(any).find(|it| unclosed(it) > Size::ZERO)?;
        let Quote { terms, mark } = &crowd.quotes.markets[held.market.index()];
        let size = size_for(terms, self.taker_worth(), *mark).min(unclosed(held));
        let order = self.taker(held.market, closing(held.size), size, crowd.now)?;
        // Near a breach, the position may be closed before the order arrives.
        (standing.backing > 0.6 * standing.used).then(|| {
            *self.reducing.entry((trader, order.market)).or_default() += size;
            Instruction::Place { order: NewOrder { reduce_only: true, ..order } }
        })
    }

    fn taker(&self, market: MarketId, side: Side, size: Size, now: Duration) -> Option<NewOrder> {
        let is_quoted = self.facing.get(&(market, side)).is_some_and(|orders| *orders > 0);
        let away = if is_quoted { DRY_FOR } else { WARY_FOR };
        let dry = self.found_dry.get(&(market, side)).is_some_and(|found| now < *found + away);
        (!dry).then(|| NewOrder::new(market, side, size, OrderKind::Market { slippage: SLIPPAGE }))
    }

    fn taker_worth(&self) -> f64 {
        WORTH * ((self.fullness() - 0.8) * 3.5).clamp(0.05, 2.0)
    }

    fn fullness(&self) -> f64 {
        self.resting as f64 / self.level.max(1) as f64
    }

    /// The owner of the oldest resting order, if orders can be spared.
    fn eldest(&mut self) -> Option<usize> {
        let rests = |number: &u64| self.open.get(number).is_some_and(|order| order.rests);
        while self.by_age.pop_front_if(|number| !rests(number)).is_some() {}
        let eldest = self.by_age.front().filter(|_| self.fullness() > 0.5)?;
        Some(self.open[eldest].trader)
    }

    /// Counts a command's answer, and learns from it.
    pub fn answered(
        &mut self,
        crowd: &mut Crowd,
        trader: usize,
        sent: &[Instruction],
        due: Duration,
        result: &client::Result<Outcome>,
    ) {
        let count = sent.len() as u64;
        let wait = match result {
            Ok(_) | Err(client::Error::Refused(_)) => crowd.now.saturating_sub(due),
            Err(_) => NEVER,
        };
        for instruction in sent {
            let is_cancel = matches!(instruction, Instruction::Cancel { .. });
            crowd.tally.waited(if is_cancel { Wait::Cancel } else { Wait::Order }, due, wait, 1);
        }
        let results = match result {
            Ok(Ok(Done::Traded { results })) => results.as_slice(),
            _ => &[],
        };
        if !results.is_empty() {
            crowd.tally.count(Count::OrdersAnswered, count);
            crowd.tally.answered_at(crowd.now);
        }
        match result {
            Ok(Ok(_)) => {}
            Ok(Err(refusal)) => crowd.tally.refused(refusal.code(), count),
            Err(error) => crowd.tally.refused(error.code(), count),
        }
        for (place, instruction) in sent.iter().enumerate() {
            count_result(crowd, instruction, results.get(place));
            self.learn(crowd, instruction, results.get(place));
            self.forget_reducing(trader, instruction);
        }
    }

    fn forget_reducing(&mut self, trader: usize, sent: &Instruction) {
        if let Instruction::Place { order: order @ NewOrder { reduce_only: true, .. } } = sent
            && let Entry::Occupied(mut reducing) = self.reducing.entry((trader, order.market))
        {
            *reducing.get_mut() -= order.size;
            if *reducing.get() == Size::ZERO {
                reducing.remove();
            }
        }
    }

    /// Keeps the open orders true to what one instruction did, if it ran at all.
    fn learn(&mut self, crowd: &mut Crowd, sent: &Instruction, result: Option<&InstructionResult>) {
        use InstructionResult::{Placed, Refused};
        match (sent, result) {
            (Instruction::Place { order: NewOrder { client_id: Some(id), .. } }, _) => match result
            {
                Some(Placed { open, .. }) if *open > Size::ZERO => self.set_rests(number(id), true),
                _ => self.shrink(crowd, id, Size::ZERO),
            },
            (Instruction::Place { order }, Some(Refused { refusal: Refusal::NoLiquidity })) => {
                self.found_dry.insert((order.market, order.side), crowd.now);
            }
            (Instruction::Cancel { order: OrderRef::ClientId(id) }, Some(_)) => {
                self.shrink(crowd, id, Size::ZERO);
            }
            (Instruction::Cancel { order: OrderRef::ClientId(id) }, None) => {
                if let Some(order) = self.open.get(&number(id)) {
                    crowd.traders[order.trader].orders.push_front(number(id));
                    self.set_rests(number(id), true);
                }
            }
            _ => {}
        }
    }

    /// Notes that only `left` of an order is still open.
    pub fn shrink(&mut self, crowd: &mut Crowd, id: &ClientOrderId, left: Size) {
        let Some(order) = self.open.get_mut(&number(id)) else { return };
        let change = left - std::mem::replace(&mut order.left, left);
        crowd.traders[order.trader].rest(order.market, order.side, change);
        if left == Size::ZERO {
            self.set_rests(number(id), false);
            self.open.remove(&number(id));
        }
    }

    /// Takes a trader's resting orders from a snapshot.
    pub fn reset(&mut self, crowd: &mut Crowd, trader: usize, shown: &[OpenOrder]) {
        let left: HashMap<_, _> =
            shown.iter().map(|it| (it.order.client_id, it.order.size)).collect();
        for number in crowd.traders[trader].orders.clone() {
            if self.open.get(&number).is_some_and(|order| order.rests) {
                let left = left.get(&Some(name(number))).copied().unwrap_or_default();
                self.shrink(crowd, &name(number), left);
            }
        }
    }

    fn set_rests(&mut self, number: u64, rests: bool) {
        let Some(order) = self.open.get_mut(&number) else { return };
        let facing = self.facing.entry((order.market, order.side.opposite())).or_default();
        for count in [&mut self.resting, facing] {
            *count = *count + usize::from(rests) - usize::from(order.rests);
        }
        order.rests = rests;
        self.by_age.extend(rests.then_some(number));
    }
}

/// An order of about `worth` dollars that the trader has the margin for.
fn afford(
    crowd: &mut Crowd,
    trader: usize,
    standing: &mut Standing,
    worth: f64,
) -> Option<(MarketId, Side, Size)> {
    let market = crowd.market_for(trader);
    let Quote { terms, mark } = &crowd.quotes.markets[market.index()];
    let worth = worth * crowd.random.random_range(0.5..1.5);
    let held = crowd.traders[trader].exposure(market);
    let unclosed = Size(held.size.0.abs()) - held.resting[closing(held.size) as usize];
    let leans = (LEANS_AT * standing.backing..0.97 * standing.backing).contains(&standing.used);
    if leans && plain(unclosed.wide()) * mark > WORTH_MIN {
        return Some((market, closing(held.size), size_for(terms, worth, *mark).min(unclosed)));
    }
    let margin = plain(terms.initial_margin.wide());
    let worth = worth.min(standing.spare() / margin / 4.0);
    let size = (worth >= WORTH_MIN).then(|| size_for(terms, worth, *mark))?;
    standing.used += plain(size.wide()) * mark * margin;
    Some((market, if crowd.random.random() { Side::Buy } else { Side::Sell }, size))
}

fn count_result(crowd: &mut Crowd, sent: &Instruction, result: Option<&InstructionResult>) {
    let tally = &mut crowd.tally;
    let (is_served, is_accepted) = match result {
        Some(InstructionResult::Refused { refusal }) => {
            tally.refused(refusal.code(), 1);
            // Whatever says "try again" was not judged on its merits.
            (!refusal.is_retryable(), false)
        }
        Some(_) => (true, true),
        None => (false, false),
    };
    tally.count(Count::OrdersServed, is_served.into());
    tally.count(Count::OrdersAccepted, is_accepted.into());
    if let Instruction::Place { order } = sent
        && matches!(order.kind, OrderKind::Market { .. })
        && !order.reduce_only
    {
        let filled =
            matches!(result, Some(InstructionResult::Placed { filled, .. }) if filled.0 > 0);
        tally.count(Count::MarketOrders, 1);
        tally.count(Count::MarketOrdersServed, is_served.into());
        tally.count(Count::MarketOrdersFilled, filled.into());
    }
}

fn closing(position: Size) -> Side {
    if position > Size::ZERO { Side::Sell } else { Side::Buy }
}

fn name(number: u64) -> ClientOrderId {
    ClientOrderId(u128::from(number).to_le_bytes())
}

fn number(name: &ClientOrderId) -> u64 {
    u128::from_le_bytes(name.0) as u64
}
