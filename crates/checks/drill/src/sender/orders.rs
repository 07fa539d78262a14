//! The orders that sensible traders would send, and what becomes of them.
//!
//! Limit orders rest near the mark and are cancelled oldest first. Takers grow when the books
//! are fuller than at the start and shrink when they are emptier, which keeps them level.

use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use rand::RngExt;
use wire::*;

use super::crowd::Crowd;
use super::open_orders::{Handle, OpenOrders};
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
/// How long after one of its orders was shed a trader expects the same of the next.
const SHED_FOR: Duration = Duration::from_secs(2);

/// One sender's orders.
#[derive(Default)]
pub struct Orders {
    pub mix: Mix,
    /// How many orders should be resting.
    pub level: usize,
    open: OpenOrders,
    /// When a taker on each side last met no order.
    found_dry: HashMap<(MarketId, Side), Duration>,
    /// How much of each trader's position the reduce-only orders on their way would close.
    reducing: HashMap<(usize, MarketId), Size>,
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
            let mut instructions = Vec::with_capacity(count);
            instructions.extend(next.take(count));
            (!instructions.is_empty()).then_some((trader, instructions))
        };
        eldest.and_then(|trader| batch(crowd, trader)).or_else(|| crowd.find(batch))
    }

    /// A limit order for the books that traffic starts with.
    pub fn opening(&mut self, crowd: &mut Crowd) -> Option<(usize, Instruction)> {
        crowd.find(|crowd, trader| {
            let mut standing = crowd.standing(trader);
            Some((trader, self.limit(crowd, trader, &mut standing)?))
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
        let handle = self.open.add(trader, market, side, size);
        crowd.traders[trader].rest(&crowd.quotes, market, side, size);
        crowd.traders[trader].orders.push_back(handle);
        let order = NewOrder::new(market, side, size, OrderKind::Limit { price });
        Some(Instruction::Place { order: NewOrder { client_id: Some(handle.into()), ..order } })
    }

    fn cancel(&mut self, crowd: &mut Crowd, trader: usize) -> Option<Instruction> {
        let own = &mut crowd.traders[trader].orders;
        while own.pop_front_if(|it| self.open.rests(*it).is_none()).is_some() {}
        let spared = self.fullness() > 0.5;
        let handle = own.pop_front_if(|it| spared && self.open.rests(*it) == Some(true))?;
        self.open.set_rests(handle, false);
        Some(Instruction::Cancel { order: OrderRef::ClientId(handle.into()) })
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
        let popular = MarketId(crowd.markets.draw(&mut crowd.random) as u16);
        let popular = crowd.traders[trader].exposure(popular);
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
        let is_quoted = self.open.any_rests(market, side.opposite());
        let away = if is_quoted { DRY_FOR } else { WARY_FOR };
        let dry = self.found_dry.get(&(market, side)).is_some_and(|found| now < *found + away);
        (!dry).then(|| NewOrder::new(market, side, size, OrderKind::Market { slippage: SLIPPAGE }))
    }

    fn taker_worth(&self) -> f64 {
        WORTH * ((self.fullness() - 0.8) * 3.5).clamp(0.05, 2.0)
    }

    fn fullness(&self) -> f64 {
        self.open.resting() as f64 / self.level.max(1) as f64
    }

    /// The owner of the oldest resting order, if orders can be spared.
    fn eldest(&mut self) -> Option<usize> {
        self.open.eldest_owner().filter(|_| self.fullness() > 0.5)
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
        if due.subsec_nanos().wrapping_mul(2_654_435_761) >> 28 == 0 {
            let origin = host::probe::ORIGIN.get();
            let [due, cut, seen] = [due, crowd.cut, crowd.now].map(|it| origin + it.as_micros() as u64);
            host::probe::log(&[9, due, cut, seen, origin]);
        }
        let cancels = sent.iter().filter(|it| is_cancel(it)).count() as u64;
        for (what, times) in [(Wait::Cancel, cancels), (Wait::Order, count - cancels)] {
            if times > 0 {
                crowd.tally.waited(what, due, wait, times);
            }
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
        if cancels == count {
            let served = !results.is_empty() && results.iter().all(is_served);
            crowd.tally.count(Count::CancelCommands, 1);
            crowd.tally.count(Count::CancelCommandsServed, served.into());
        } else if let Ok(Err(Refusal::Overloaded))
        | Err(client::Error::Refused(Refusal::Overloaded)) = result
        {
            let market_orders = sent.iter().filter(|it| is_market_order(it)).count();
            crowd.tally.count(Count::MarketOrdersShed, market_orders as u64);
            crowd.traders[trader].shed_until = crowd.now + SHED_FOR;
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
                Some(Placed { open, .. }) if *open > Size::ZERO => {
                    self.open.set_rests(id.into(), true)
                }
                _ => self.shrink(crowd, id.into(), Size::ZERO),
            },
            (Instruction::Place { order }, Some(Refused { refusal: Refusal::NoLiquidity })) => {
                self.found_dry.insert((order.market, order.side), crowd.now);
            }
            (Instruction::Cancel { order: OrderRef::ClientId(id) }, Some(_)) => {
                self.shrink(crowd, id.into(), Size::ZERO);
            }
            (Instruction::Cancel { order: OrderRef::ClientId(id) }, None) => {
                if let Some(order) = self.open.get_mut(id.into()) {
                    crowd.traders[order.trader].orders.push_front(id.into());
                    self.open.set_rests(id.into(), true);
                }
            }
            _ => {}
        }
    }

    /// Notes that only `left` of an order is still open.
    pub fn shrink(&mut self, crowd: &mut Crowd, handle: Handle, left: Size) {
        let Some(order) = self.open.get_mut(handle).filter(|it| it.left != left) else { return };
        let change = left - std::mem::replace(&mut order.left, left);
        crowd.traders[order.trader].rest(&crowd.quotes, order.market, order.side, change);
        if left == Size::ZERO {
            self.open.remove(handle);
        }
    }

    /// Takes a trader's resting orders from a snapshot.
    pub fn reset(&mut self, crowd: &mut Crowd, trader: usize, shown: &[OpenOrder]) {
        let left: HashMap<_, _> =
            shown.iter().map(|it| (it.order.client_id, it.order.size)).collect();
        for handle in crowd.traders[trader].orders.clone() {
            if self.open.rests(handle) == Some(true) {
                let left = left.get(&Some(handle.into())).copied().unwrap_or_default();
                self.shrink(crowd, handle, left);
            }
        }
    }
}

/// The commands in which a trader sends a batch. Its cancels go apart while its orders are being shed.
pub fn commands(
    crowd: &Crowd,
    trader: usize,
    mut batch: Vec<Instruction>,
) -> impl Iterator<Item = Vec<Instruction>> + use<> {
    let is_shed = crowd.now < crowd.traders[trader].shed_until;
    let apart = batch.extract_if(.., |it| is_shed && is_cancel(it)).collect();
    [apart, batch].into_iter().filter(|it| !it.is_empty())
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
    let held = crowd.traders[trader].exposure(market).copied().unwrap_or_default();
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
    let mut is_accepted = result.is_some();
    if let Some(InstructionResult::Refused { refusal }) = result {
        tally.refused(refusal.code(), 1);
        is_accepted = false;
    }
    let is_served = result.is_some_and(is_served);
    tally.count(Count::OrdersServed, is_served.into());
    tally.count(Count::OrdersAccepted, is_accepted.into());
    if is_accepted && matches!(sent, Instruction::Place { order } if !order.reduce_only) {
        tally.placed_at(crowd.now);
    }
    if is_market_order(sent) {
        let filled =
            matches!(result, Some(InstructionResult::Placed { filled, .. }) if filled.0 > 0);
        tally.count(Count::MarketOrders, 1);
        tally.count(Count::MarketOrdersServed, is_served.into());
        tally.count(Count::MarketOrdersFilled, filled.into());
    }
}

/// Whatever says "try again" was not judged on its merits.
fn is_served(result: &InstructionResult) -> bool {
    !matches!(result, InstructionResult::Refused { refusal } if refusal.is_retryable())
}

fn is_cancel(instruction: &Instruction) -> bool {
    matches!(instruction, Instruction::Cancel { .. })
}

fn is_market_order(instruction: &Instruction) -> bool {
    matches!(instruction, Instruction::Place { order }
        if matches!(order.kind, OrderKind::Market { .. }) && !order.reduce_only)
}

fn closing(position: Size) -> Side {
    if position > Size::ZERO { Side::Sell } else { Side::Buy }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::super::trader::Trader;
    use super::*;

    #[test]
    fn a_trader_that_is_shed_sends_its_cancels_apart() {
        let traders = [1, 2].map(|seed| Trader::new(SecretKey::from_seed([seed; 32]), 0));
        let random = SeedableRng::seed_from_u64(1);
        let crowd = &mut Crowd::new(traders.into(), Default::default(), 1, random);
        let kind = OrderKind::Market { slippage: SLIPPAGE };
        let batch = [
            Instruction::Place { order: NewOrder::new(MarketId(0), Side::Buy, Size(1), kind) },
            Instruction::Cancel { order: OrderRef::ClientId(Handle::default().into()) },
        ];
        let sent = |crowd: &Crowd, trader| Vec::from_iter(commands(crowd, trader, batch.to_vec()));
        let (mut orders, shed) = (Orders::default(), Err(Refusal::Overloaded.into()));
        orders.answered(crowd, 0, &batch, Duration::ZERO, &shed);
        assert_eq!(sent(crowd, 0), [&batch[1..], &batch[..1]]);
        assert_eq!(sent(crowd, 1), [&batch]);
        crowd.now += SHED_FOR;
        assert_eq!(sent(crowd, 0), [&batch]);

        let results = vec![InstructionResult::Refused { refusal: Refusal::UnknownOrder }];
        for answer in [shed, Ok(Ok(Done::Traded { results }))] {
            orders.answered(crowd, 0, &batch[1..], Duration::ZERO, &answer);
        }
        let counts = [Count::CancelCommands, Count::CancelCommandsServed, Count::MarketOrdersShed];
        assert_eq!(counts.map(|it| crowd.tally.get(it)), [2, 1, 1]);
    }
}
