//! The venue alone, on uneven traffic: how long blocks take, and how long loading it takes.
//!
//! `cargo bench -p tidewater-venue -- [SCALE]`. At scale 1 there are 180,000 traders with 2.4
//! million positions in 64 markets. One trader sends a third of the orders and the rest follow
//! Zipf's law. Blocks are a millisecond apart, and every price moves five times a second. Times
//! are the thread's processor time, so that a busy machine adds little to them.

use std::collections::VecDeque;
use std::time::Duration;

use cpu_time::ThreadTime;
use ledger::{Context, Peer, Rules};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_venue::Venue;
use wire::*;

/// As in the product.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const MARKETS: usize = 64;
/// Held only by the accounts that breach together, and by trader 0.
const EXTRA: MarketId = MarketId(MARKETS as u16);
const LIFE: u64 = 864_000;
/// The steps of background work that a leader allows in a millisecond.
const ALLOWANCE: u32 = 200;

struct World {
    venue: Venue,
    deployment: Deployment,
    random: ChaCha8Rng,
    traders: usize,
    now: Stamp,
    /// The markets, then the assets.
    prices: Vec<f64>,
    stale_link: bool,
    inbox: Vec<(LedgerId, Message)>,
    commands: Vec<Command>,
    resting: VecDeque<(Key, OrderId)>,
    liens: Vec<(usize, LienId)>,
    serial: u64,
    fills: usize,
}

/// What happens to prices in a phase, in shares of a price for each move.
#[derive(Clone, Copy, Default)]
struct Weather {
    drift: f64,
    extra_drift: f64,
}

fn key(trader: usize) -> Key {
    let mut bytes = [9; 32];
    bytes[..8].copy_from_slice(&(trader as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes());
    Key(bytes)
}

fn on_tick(dollars: f64) -> Price {
    Price((dollars * 100.0) as u64 * 10_000)
}

impl World {
    fn new(traders: usize) -> Self {
        let mut deployment = fixtures::deployment(3);
        deployment.markets =
            (0..=EXTRA.0).map(|id| Market::standard(MarketId(id), &format!("M{id}"))).collect();
        Self {
            venue: Venue::found(&deployment, LedgerId::VENUE),
            deployment,
            random: ChaCha8Rng::seed_from_u64(1),
            traders,
            now: Stamp(1_000_000),
            prices: [vec![100.0; MARKETS + 1], vec![1.0; 3]].concat(),
            stale_link: false,
            inbox: vec![],
            commands: vec![],
            resting: VecDeque::new(),
            liens: vec![],
            serial: 0,
            fills: 0,
        }
    }

    /// A number below `count`, with chances that fall as one over it.
    fn zipf(&mut self, count: usize) -> usize {
        ((count + 1) as f64).powf(self.random.random()) as usize - 1
    }

    fn send(&mut self, signer: Key, action: Action) {
        let (deployment, request) = (self.deployment.id, RequestId([0; 16]));
        self.commands.push(Command {
            deployment,
            ledger: LedgerId::VENUE,
            signer,
            request,
            deadline: self.now,
            action,
        });
    }

    fn instruct(&mut self, signer: Key, instruction: Instruction) {
        self.send(signer, Action::Trade { account: None, instructions: vec![instruction] });
    }

    fn lock(&mut self, trader: usize, asset: u16, credit: f64) {
        let lien = LienId { ledger: LedgerId(asset + 1), serial: self.serial };
        self.serial += 1;
        let added = Amount((credit / if asset == 0 { 0.98 } else { 0.8 } * 1e6) as u64);
        let expiry = Height(self.random.random_range(LIFE / 12..LIFE));
        let locked =
            Message::Locked { lien, owner: key(trader), asset: AssetId(asset), added, expiry };
        self.inbox.push((lien.ledger, locked));
        self.liens.push((trader, lien));
    }

    fn report(&mut self) {
        let price = |index: usize| Price((self.prices[index] * 1e6) as u64);
        let report = Action::Report {
            markets: (0..=EXTRA.0)
                .map(|id| MarketPrice { market: MarketId(id), price: price(id.into()) })
                .collect(),
            assets: (0..3)
                .map(|id| AssetPrice {
                    asset: AssetId(id),
                    price: price(MARKETS + 1 + id as usize),
                })
                .collect(),
        };
        self.deployment
            .venue
            .reporters
            .clone()
            .into_iter()
            .for_each(|it| self.send(it, report.clone()));
    }

    fn context(&self) -> Context {
        let proven = Height(self.now.0 / 100_000);
        let peer = |ledger: LedgerId| {
            let fresh = !(self.stale_link && ledger.0 == 2);
            Peer {
                ledger,
                bound: Bound { proven, upper: Some(proven.plus(3)), fresh },
                ..Peer::default()
            }
        };
        let peers = self.deployment.peers_of(LedgerId::VENUE).map(peer).collect();
        Context {
            block: BlockInfo { stamp: self.now, ..BlockInfo::default() },
            peers,
            allowance: ALLOWANCE,
            ..Context::default()
        }
    }

    /// Executes what is waiting, and returns how long the venue took.
    fn block(&mut self) -> Duration {
        self.now = self.now.after(Span::millis(1));
        let (inbox, commands) =
            (std::mem::take(&mut self.inbox), std::mem::take(&mut self.commands));
        let (mut context, commands) = (self.context(), Vec::from_iter(&commands));
        let start = ThreadTime::now();
        self.venue.execute(&mut context, &inbox, &commands);
        let took = start.elapsed();
        for event in context.events {
            match event {
                Event::Order { account, order, change: OrderChange::Opened } => {
                    self.resting.push_back((account, order.id))
                }
                Event::Trade { .. } => self.fills += 1,
                Event::Seizure { seizure, .. } => {
                    self.inbox.push((
                        seizure.lien.ledger,
                        Message::SeizureResult { seizure: seizure.id, executed: true },
                    ));
                }
                _ => {}
            }
        }
        took
    }

    fn open(&mut self, trader: usize, market: MarketId, side: Side, dollars: f64) {
        let (size, kind) =
            (Size((dollars * 10.0) as i64 * 1_000), OrderKind::Limit { price: on_tick(100.0) });
        for (trader, side) in [(0, side.opposite()), (trader, side)] {
            self.instruct(
                key(trader),
                Instruction::Place { order: NewOrder::new(market, side, size, kind) },
            );
        }
    }

    fn load(&mut self) {
        for asset in (0..3).map(AssetId) {
            let operation = Box::new(Operation::SetSupplyCap { asset, cap: Amount::MAX });
            self.send(key(0), Action::Operate { operation });
        }
        self.block();
        self.lock(0, 0, 1e11);
        self.inbox.push((
            LedgerId(1),
            Message::PoolFunded {
                asset: AssetId(0),
                amount: Amount::whole(self.traders as u64 * 500),
            },
        ));
        for trader in 1..self.traders + self.traders / 9 {
            if trader % 100 == 1 {
                self.report();
            }
            if trader >= self.traders {
                self.lock(trader, 0, 1_000.0);
                let dollars = self.random.random_range(8_000.0..9_000.0);
                self.open(trader, EXTRA, Side::Buy, dollars);
            } else {
                self.load_trader(trader);
            }
            self.block();
            self.resting.clear();
        }
        assert!(self.risk().positions > 13 * self.traders as u64, "the venue refused the load");
    }

    fn load_trader(&mut self, trader: usize) {
        let credit = 10_000.0 * (self.traders as f64 / trader as f64).powf(0.6);
        for _ in 0..2 {
            let asset = [0, 0, 0, 0, 0, 1, 1, 1, 2, 2][self.random.random_range(0..10)];
            self.lock(trader, asset, credit / 2.0);
        }
        let side = if self.random.random_bool(0.7) { Side::Buy } else { Side::Sell };
        let (leverage, count) =
            (self.random.random_range(1.0..8.0), 13 + usize::from(trader.is_multiple_of(3)));
        let mut markets = std::collections::BTreeSet::new();
        while markets.len() < count {
            markets.insert(self.zipf(MARKETS));
        }
        for market in markets {
            self.open(trader, MarketId(market as u16), side, credit * leverage / count as f64);
        }
    }

    fn order(&mut self) {
        let draw = self.random.random_range(0..100);
        if draw < 40 && self.resting.len() > self.traders / 2 {
            let index = self.random.random_range(0..self.resting.len() / 2);
            let (owner, id) = self.resting.swap_remove_front(index).expect("a resting order");
            return self.instruct(owner, Instruction::Cancel { order: OrderRef::Id(id) });
        }
        let trader = if self.random.random_ratio(1, 3) { 0 } else { self.zipf(self.traders) };
        let (market, side) =
            (self.zipf(MARKETS), if self.random.random() { Side::Buy } else { Side::Sell });
        let away =
            self.random.random_range(0.0005..0.01) * if side == Side::Buy { -1.0 } else { 1.0 };
        let kind = match draw {
            ..88 => OrderKind::Limit { price: on_tick(self.prices[market] * (1.0 + away)) },
            _ => OrderKind::Market { slippage: Rate(20_000) },
        };
        let size = Size::whole(self.random.random_range(1..if draw < 88 { 20 } else { 10 }));
        self.instruct(
            key(trader),
            Instruction::Place { order: NewOrder::new(MarketId(market as u16), side, size, kind) },
        );
    }

    fn lien_operation(&mut self) {
        if self.random.random() {
            let trader = self.zipf(self.traders);
            return self.lock(trader, 0, 100.0);
        }
        let (trader, lien) = self.liens.pop().expect("a lien");
        self.inbox.push((
            lien.ledger,
            Message::ReleaseAsked { lien, owner: key(trader), amount: Some(Amount::whole(103)) },
        ));
    }

    fn move_prices(&mut self, weather: Weather) {
        for index in (0..self.prices.len()).filter(|index| *index != MARKETS + 1) {
            let drift = if index == MARKETS { weather.extra_drift } else { weather.drift };
            self.prices[index] *= 1.0 + drift + self.random.random_range(-0.0005..0.0005);
        }
        self.report();
    }

    /// Runs `seconds` of traffic, and prints how long its blocks took.
    fn phase(&mut self, name: &str, seconds: usize, orders_per_block: usize, weather: Weather) {
        let (mut all, mut priced) = (vec![], vec![]);
        let (breaches, fills) = (self.risk().breaches, self.fills);
        for block in 0..seconds * 1_000 {
            (0..orders_per_block).for_each(|_| self.order());
            (0..orders_per_block / 13).for_each(|_| self.lien_operation());
            if block % 200 == 100 {
                self.move_prices(weather);
            }
            all.push(self.block());
            priced.extend(all.last().filter(|_| block % 200 == 100));
        }
        let busy = all.iter().sum::<Duration>().as_secs_f64();
        println!(
            "{name:<16} busy {:>3.0}%  {:.2} µs/order  blocks {}  price blocks {}  {} trades, {} breaches",
            100.0 * busy / seconds as f64,
            1e6 * busy / (all.len() * orders_per_block) as f64,
            percentiles(all),
            percentiles(priced),
            self.fills - fills,
            self.risk().breaches - breaches,
        );
    }

    fn risk(&self) -> Risk {
        let Ok(View::Risk(risk)) = self.venue.query(self.context(), &Query::Risk) else {
            unreachable!()
        };
        *risk
    }

    /// Writes the whole venue out, and goes on from what is read back.
    fn reload(&mut self) {
        let (bytes, writing) = timed(|| encode(&self.venue));
        let (restored, reading) = timed(|| {
            let mut venue = decode::<Venue>(&bytes).expect("a sound snapshot");
            venue.reindex().map(|()| venue).expect("a sound snapshot")
        });
        println!("{} MB written in {writing:.2?}, read in {reading:.2?}", bytes.len() >> 20);
        self.venue = restored;
        println!("first block after a restore: {:.2?}", self.block());
    }

    /// Makes one funding payment fall due. It then stays unpaid on each position until that trades.
    fn charge_funding(&mut self) {
        let usual = self.deployment.venue.clone();
        for terms in [VenueTerms { settlement_interval: Span::seconds(1), ..usual.clone() }, usual]
        {
            self.send(
                key(0),
                Action::Operate { operation: Box::new(Operation::SetTerms { terms }) },
            );
            self.block();
        }
    }

    fn backlog(&mut self) {
        let blocks = (0..500).map(|block| {
            (0..1_000).for_each(|_| self.lock(self.traders * 2 + block % 10, 1, 1.0));
            self.block()
        });
        let blocks: Vec<_> = blocks.collect();
        println!(
            "500,000 locks on ten accounts: {:.2?}, blocks {}",
            blocks.iter().sum::<Duration>(),
            percentiles(blocks)
        );
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = ThreadTime::now();
    (work(), start.elapsed())
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |share: usize| times[(times.len() - 1) * share / 100].as_secs_f64() * 1e3;
    format!("p50 {:.2} p99 {:.2} max {:.2} ms", at(50), at(99), at(100))
}

fn resident_megabytes() -> i64 {
    let status = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    status
        .split(' ')
        .nth(1)
        .and_then(|pages| pages.parse::<i64>().ok())
        .map_or(0, |pages| pages / 256)
}

fn main() {
    let scale: f64 = std::env::args().skip(1).find_map(|it| it.parse().ok()).unwrap_or(1.0);
    let mut world = World::new((180_000.0 * scale) as usize);
    let ((), loading) = timed(|| world.load());
    println!(
        "{} positions loaded in {loading:.2?}, {} MB",
        world.risk().positions,
        resident_megabytes()
    );
    let (calm, slide) = (Weather::default(), Weather { drift: -0.00064, extra_drift: 0.0 });
    world.phase("steady", 20, 40, calm);
    world.phase("fivefold", 5, 200, calm);
    world.charge_funding();
    world.phase("a settlement", 5, 40, calm);
    world.phase("unpaid funding", 5, 200, calm);
    world.reload();
    world.stale_link = true;
    world.phase("a stale link", 5, 40, calm);
    world.stale_link = false;
    world.backlog();
    world.phase("slide", 20, 80, slide);
    world.phase("mass breach", 1, 80, Weather { extra_drift: -0.0175, ..slide });
    world.phase("slide, further", 19, 80, slide);
}
