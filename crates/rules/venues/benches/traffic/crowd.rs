//! The traders, who send what a drill's would.
//!
//! Limit orders rest near the mark and are cancelled oldest first. Takers grow as the books fill up,
//! which keeps them level.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashSet;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

/// The usual worth of an order, in dollars.
const WORTH: f64 = 1_000.0;
const MARKET_SKEW: f64 = 1.1;

/// In micro-dollars. Prices begin at $100.
pub static TICK: AtomicU64 = AtomicU64::new(10_000);

#[derive(Clone, Copy)]
pub struct Population {
    pub traders: usize,
    /// Further accounts, which hold one further market and breach together.
    pub breachers: usize,
    pub resting_orders: usize,
    pub markets: usize,
    pub positions_each: f64,
    pub liens_each: f64,
    pub ledger_tenths: [u16; 3],
    /// The exponents of Zipf's law for the traders' credit, and for how much they send.
    pub size_skew: f64,
    pub trader_skew: f64,
    pub orders_per_signature: usize,
    /// Whether shorts are enlarged to meet the longs, as in a drill. Otherwise trader 0 holds the difference.
    pub has_even_sides: bool,
}

#[derive(Clone, Copy)]
pub struct Traffic {
    pub orders_per_s: f64,
    /// Percentages, by [`Kind`].
    pub order_mix: [i64; 4],
    pub lien_ops_per_s: f64,
    /// The share of those that are releases. The rest are locks and top-ups.
    pub releases: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Limit,
    Cancel,
    Market,
    ReduceOnly,
}

#[derive(Clone, Default)]
pub struct Trader {
    pub liens: Vec<(LienId, Height)>,
    positions: Vec<(MarketId, Size)>,
    /// Oldest first. Some may be gone.
    orders: VecDeque<ClientOrderId>,
}

#[derive(Clone)]
pub struct Crowd {
    pub population: Population,
    pub random: ChaCha8Rng,
    pub traders: Vec<Trader>,
    resting: HashSet<ClientOrderId>,
    /// All traders' orders, oldest first. Some may be gone.
    by_age: VecDeque<(usize, ClientOrderId)>,
    named: u128,
    /// How far each kind is behind its share, in hundredths of an order.
    behind: [i64; 4],
}

pub fn key(trader: usize) -> Key {
    let mut bytes = [9; 32];
    bytes[..8].copy_from_slice(&(trader as u64).to_le_bytes());
    Key(bytes)
}

fn trader_of(key: &Key) -> Option<usize> {
    let number = key.0.first_chunk().filter(|_| *key != Key::FUND)?;
    Some(u64::from_le_bytes(*number) as usize)
}

pub fn on_tick(dollars: f64) -> Price {
    let tick = TICK.load(Relaxed);
    Price((dollars * (1_000_000 / tick) as f64) as u64 * tick)
}

/// The whole lots that are worth `dollars` at the first mark, which is 100.
pub fn size_for(dollars: f64) -> Size {
    let size = (dollars * 10.0) as i64 * 1_000;
    Size(size - size % lot().0)
}

/// A tick times a lot must be whole micro-dollars.
pub fn lot() -> Size {
    Size(1_000.max(1_000_000 / TICK.load(Relaxed) as i64))
}

impl Crowd {
    pub fn new(population: Population) -> Self {
        Self {
            population,
            random: ChaCha8Rng::seed_from_u64(1),
            traders: vec![Trader::default(); population.traders + population.breachers],
            resting: HashSet::default(),
            by_age: VecDeque::new(),
            named: 0,
            behind: [0; 4],
        }
    }

    /// A number below `count`, with chances that fall as its power of `skew`.
    fn zipf(&mut self, count: usize, skew: f64) -> usize {
        let (end, share, power) = ((count + 1) as f64, self.random.random::<f64>(), 1.0 - skew);
        let rank = match power {
            0.0 => end.powf(share),
            _ => (1.0 + share * (end.powf(power) - 1.0)).powf(1.0 / power),
        };
        (rank as usize).clamp(1, count) - 1
    }

    pub fn sender(&mut self) -> usize {
        self.zipf(self.population.traders, self.population.trader_skew)
    }

    /// A whole number that averages `mean`.
    pub fn about(&mut self, mean: f64) -> usize {
        (mean + self.random.random::<f64>()) as usize
    }

    /// One trader's batch of instructions, at these `marks`.
    pub fn batch(&mut self, mix: [i64; 4], marks: &[f64]) -> (usize, Vec<Instruction>) {
        while self.by_age.pop_front_if(|(_, name)| !self.resting.contains(name)).is_some() {}
        let trader = match self.by_age.front() {
            Some(&(owner, _)) if self.wanted()[0] == Kind::Cancel && self.fullness() > 0.5 => owner,
            _ => self.sender(),
        };
        let count = self.population.orders_per_signature;
        (trader, (0..count).map(|_| self.next_instruction(trader, mix, marks)).collect())
    }

    /// The kinds, the one that is furthest behind first.
    fn wanted(&self) -> [Kind; 4] {
        let mut kinds = [Kind::Limit, Kind::Cancel, Kind::Market, Kind::ReduceOnly];
        kinds.sort_by_key(|kind| -self.behind[*kind as usize]);
        kinds
    }

    fn next_instruction(&mut self, trader: usize, mix: [i64; 4], marks: &[f64]) -> Instruction {
        let (kind, instruction) = (self.wanted().into_iter())
            .find_map(|kind| Some((kind, self.instruction(trader, kind, marks)?)))
            .expect("anyone can send a limit order");
        self.behind[kind as usize] -= 100;
        for (behind, share) in self.behind.iter_mut().zip(mix) {
            *behind = (*behind + share).clamp(-5_000, 5_000);
        }
        instruction
    }

    fn instruction(&mut self, trader: usize, kind: Kind, marks: &[f64]) -> Option<Instruction> {
        if kind == Kind::Cancel {
            return self.cancel(trader);
        }
        let market = MarketId(self.zipf(self.population.markets, MARKET_SKEW) as u16);
        let side = if self.random.random() { Side::Buy } else { Side::Sell };
        let taken = size_for(WORTH * ((self.fullness() - 0.8) * 3.5).clamp(0.05, 2.0));
        let taking = OrderKind::Market { slippage: Rate(30_000) };
        let order = match kind {
            Kind::Market => NewOrder::new(market, side, taken, taking),
            Kind::ReduceOnly => {
                let held = &self.traders[trader].positions;
                let any = self.random.random_range(0..held.len().max(1));
                let place = held.binary_search_by_key(&market, |it| it.0).unwrap_or(any);
                let &(market, size) = held.get(place)?;
                let side = if size > Size::ZERO { Side::Sell } else { Side::Buy };
                let order = NewOrder::new(market, side, taken.min(Size(size.0.abs())), taking);
                NewOrder { reduce_only: true, ..order }
            }
            _ => {
                let away = self.random.random_range(0.0005..0.006);
                let factor = if side == Side::Buy { 1.0 - away } else { 1.0 + away };
                let kind = OrderKind::Limit { price: on_tick(marks[market.index()] * factor) };
                self.named += 1;
                let client_id = Some(ClientOrderId(self.named.to_le_bytes()));
                NewOrder { client_id, ..NewOrder::new(market, side, size_for(WORTH), kind) }
            }
        };
        Some(Instruction::Place { order })
    }

    fn cancel(&mut self, trader: usize) -> Option<Instruction> {
        let can_spare = self.fullness() > 0.5;
        let mut own =
            std::iter::from_fn(|| self.traders[trader].orders.pop_front_if(|_| can_spare));
        let name = own.find(|name| self.resting.remove(name))?;
        Some(Instruction::Cancel { order: OrderRef::ClientId(name) })
    }

    fn fullness(&self) -> f64 {
        self.resting.len() as f64 / self.population.resting_orders as f64
    }

    /// Keeps the traders' orders and positions up to date.
    pub fn learn(&mut self, event: &Event) {
        match event {
            Event::Order { account, order: OpenOrder { order, .. }, change } => {
                let Some((trader, name)) = trader_of(account).zip(order.client_id) else { return };
                if *change == OrderChange::Opened {
                    self.resting.insert(name);
                    self.by_age.push_back((trader, name));
                    self.traders[trader].orders.push_back(name);
                } else if order.size == Size::ZERO {
                    self.resting.remove(&name);
                }
            }
            Event::Fill { account, fill } => {
                let Some(trader) = trader_of(account) else { return };
                let held = &mut self.traders[trader].positions;
                match held.binary_search_by_key(&fill.market, |it| it.0) {
                    Ok(place) if fill.position == Size::ZERO => _ = held.remove(place),
                    Ok(place) => held[place].1 = fill.position,
                    Err(place) => held.insert(place, (fill.market, fill.position)),
                }
            }
            _ => {}
        }
    }
}
