//! The venue, and all that feeds it: the crowd, the reporters and the collateral ledgers.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledger::{CUTS_KEPT, Context, Peer, Rules};
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use table::{Changes, Part};
use tidewater_venues::Versioned;
use wire::*;

use crate::crowd::{Crowd, Population, TICK, Traffic, key, lot, on_tick, size_for};
use crate::falls::Losses;
use crate::frame::Frame;
use crate::replay::Input;
use crate::timings::{Times, Timings, helpers_seconds, resident_megabytes, runner, timed};

/// A day, in heights.
const LIFE: u64 = 864_000;
/// The steps of background work that a leader allows in a millisecond. With under 500, `worst-day`'s liquidation falls behind.
const ALLOWANCE: u32 = 1_000;
/// A replica's feeds keep a block's events, so the next blocks cannot reuse that memory while it is in the cache.
const BLOCKS_KEPT: usize = 64;
/// How often the venue samples premiums, counting from its first block.
const BLOCKS_PER_SAMPLE: usize = 5_000;

/// How many milliseconds of traffic a busy block holds.
pub static BLOCK_MILLIS: AtomicUsize = AtomicUsize::new(1);

/// What happens to prices in a phase, in shares of a price for each move.
#[derive(Clone, Copy)]
pub struct Weather {
    pub drift: f64,
    pub breachers_drift: f64,
}

#[derive(Clone)]
pub struct World {
    pub stale_link: bool,
    pub venue: Versioned,
    pub version: Version,
    deployment: Deployment,
    pub crowd: Crowd,
    scale: f64,
    /// Also the clock, in milliseconds.
    pub blocks: usize,
    pub allowance: u32,
    pub pause: Option<Pause>,
    pub losses: Losses,
    /// The markets, the breachers' market, and then the assets.
    prices: Vec<f64>,
    /// Prices have a generator of their own, so that all rules meet the same path.
    noise: ChaCha8Rng,
    inbox: Vec<(LedgerId, Message)>,
    commands: Vec<Command>,
    serial: u64,
    digest: table::Digest,
    /// Blocks with operators' commands run without it, since those are not signed.
    frame: Option<Frame>,
    recent_events: VecDeque<Vec<Event>>,
    /// Each block's, if they are being kept.
    pub inputs: Option<Vec<Input>>,
    pub current: Timings,
    finished: Vec<Timings>,
}

impl World {
    /// A venue with no accounts yet.
    pub fn new(population: Population, scale: f64, version: Version) -> Self {
        let [traders, breachers, resting_orders] =
            [population.traders, population.breachers, population.resting_orders]
                .map(|it| (it as f64 * scale) as usize);
        let mut deployment = fixtures::deployment(3);
        let (tick, lot) = (Price(TICK.load(Relaxed)), lot());
        let market = |id| Market { tick, lot, ..Market::standard(MarketId(id), &format!("M{id}")) };
        deployment.markets = (0..=population.markets as u16).map(market).collect();
        Self {
            stale_link: false,
            venue: Versioned::found(&deployment, LedgerId::VENUE),
            version,
            frame: Some(Frame::new(&deployment)),
            recent_events: VecDeque::new(),
            inputs: None,
            deployment,
            crowd: Crowd::new(Population { traders, breachers, resting_orders, ..population }),
            scale,
            blocks: 0,
            allowance: ALLOWANCE,
            pause: None,
            losses: Losses::default(),
            prices: [vec![100.0; population.markets + 1], vec![1.0; 3]].concat(),
            noise: ChaCha8Rng::seed_from_u64(2),
            inbox: vec![],
            commands: vec![],
            serial: 0,
            digest: Default::default(),
            current: Timings::default(),
            finished: vec![],
        }
    }

    /// Opens every account. Trader 0 takes the other side of each position.
    pub fn load(population: Population, scale: f64, version: Version) -> Self {
        let mut world = Self::new(population, scale, version);
        let ((), took) = timed(|| world.without_frame(Self::open_accounts));
        let risk = world.risk();
        let wanted = population.positions_each * world.crowd.population.traders as f64;
        assert!(risk.positions as f64 > 0.98 * wanted, "the venue refused the load");
        println!("{} positions loaded in {took:.2?}, {} MB", risk.positions, resident_megabytes());
        world.cut();
        world
    }

    fn without_frame(&mut self, work: impl FnOnce(&mut Self)) {
        let frame = self.frame.take();
        work(self);
        self.frame = frame;
    }

    pub fn risk(&self) -> Risk {
        match self.venue.query(self.context(), &Query::Risk) {
            Ok(View::Risk(risk)) => *risk,
            _ => unreachable!("the venue always shows its risk"),
        }
    }

    fn open_accounts(&mut self) {
        let Population { traders, breachers, markets, .. } = self.crowd.population;
        for asset in (0..3).map(AssetId) {
            self.operate(Operation::SetSupplyCap { asset, cap: Amount::MAX });
        }
        self.block();
        self.lock(0, 0, 1e11);
        let amount = Amount::whole(traders as u64 * 500);
        self.inbox.push((LedgerId(1), Message::PoolFunded { asset: AssetId(0), amount }));
        for trader in 1..traders + breachers {
            if trader % 1_000 == 1 {
                self.report();
            }
            if trader >= traders {
                self.lock(trader, 0, 1_000.0);
                let dollars = self.crowd.random.random_range(8_000.0..9_000.0);
                self.open_position(trader, markets, Side::Buy, dollars);
            } else {
                self.open_account(trader);
            }
            if trader % 10 == 0 {
                self.block();
            }
        }
        self.block();
    }

    fn open_account(&mut self, trader: usize) {
        let people = self.crowd.population;
        let (rarity, skew) = (people.traders as f64 / trader as f64, people.size_skew);
        // The mean is $10,000.
        let credit = 10_000.0 * (1.0 - skew) * rarity.powf(skew);
        let side = if self.crowd.random.random_bool(0.7) { Side::Buy } else { Side::Sell };
        let is_enlarged = people.has_even_sides && side == Side::Sell;
        let credit = if is_enlarged { credit * 0.7 / 0.3 } else { credit };
        let liens = self.crowd.about(people.liens_each);
        for _ in 0..liens {
            let ([first, second, _], tenth) =
                (people.ledger_tenths, self.crowd.random.random_range(0..10));
            let asset = u16::from(tenth >= first) + u16::from(tenth >= first + second);
            self.lock(trader, asset, credit / liens as f64);
        }
        let (count, random) = (self.crowd.about(people.positions_each), &mut self.crowd.random);
        let leverage = random.random_range(1.0..8.0);
        for market in index::sample(random, people.markets, count) {
            self.open_position(trader, market, side, credit * leverage / count as f64);
        }
    }

    fn open_position(&mut self, trader: usize, market: usize, side: Side, dollars: f64) {
        let (market, kind) = (MarketId(market as u16), OrderKind::Limit { price: on_tick(100.0) });
        for (trader, side) in [(0, side.opposite()), (trader, side)] {
            let order = NewOrder::new(market, side, size_for(dollars), kind);
            let instructions = vec![Instruction::Place { order }];
            self.send(key(trader), Action::Trade { account: None, instructions });
        }
    }

    fn now(&self) -> Stamp {
        Stamp(1_000_000).after(Span::millis(self.blocks as u64))
    }

    pub fn send(&mut self, signer: Key, action: Action) {
        let (deployment, request, now) = (self.deployment.id, RequestId([0; 16]), self.now());
        let action = action.timed_for(self.version, Echo { term: 0, stamp: now }, now);
        let ledger = LedgerId::VENUE;
        self.commands.push(Command { deployment, ledger, signer, request, deadline: now, action });
    }

    fn operate(&mut self, operation: Operation) {
        self.send(key(0), Action::Operate { operation: Box::new(operation) });
    }

    pub fn lock(&mut self, trader: usize, asset: u16, credit: f64) {
        let lien = LienId { ledger: LedgerId(asset + 1), serial: self.serial };
        let expiry = Height(self.crowd.random.random_range(LIFE / 12..LIFE));
        self.serial += 1;
        self.crowd.traders[trader].liens.push((lien, expiry));
        self.top_up(trader, (lien, expiry), credit);
    }

    fn top_up(&mut self, trader: usize, (lien, expiry): (LienId, Height), credit: f64) {
        let (owner, asset) = (key(trader), AssetId(lien.ledger.0 - 1));
        let added = Amount((credit / if asset.0 == 0 { 0.98 } else { 0.8 } * 1e6) as u64);
        self.inbox.push((lien.ledger, Message::Locked { lien, owner, asset, added, expiry }));
    }

    fn lien_operation(&mut self, releases: f64) {
        let random = &mut self.crowd.random;
        let trader = random.random_range(0..self.crowd.population.traders);
        let held @ (lien, _) = *self.crowd.traders[trader].liens.choose(random).expect("a lien");
        if random.random_bool(releases) {
            self.send(key(trader), Action::Release { lien, amount: Some(Amount::whole(30)) });
        } else if random.random() {
            self.top_up(trader, held, 30.0);
        } else {
            self.lock(trader, lien.ledger.0 - 1, 30.0);
        }
    }

    pub fn report(&mut self) {
        let (markets, assets) = self.prices.split_at(self.deployment.markets.len());
        let numbered =
            |prices: &[f64]| (0..).zip(Vec::from_iter(prices.iter().map(|it| (it * 1e6) as u64)));
        let market = |(id, price)| MarketPrice { market: MarketId(id), price: Price(price) };
        let asset = |(id, price)| AssetPrice { asset: AssetId(id), price: Price(price) };
        let report = Action::Report {
            markets: numbered(markets).map(market).collect(),
            assets: numbered(assets).map(asset).collect(),
        };
        for reporter in self.deployment.venue.reporters.clone() {
            self.send(reporter, report.clone());
        }
    }

    /// The first asset is a stablecoin.
    pub fn move_prices(&mut self, weather: Weather) {
        let markets = self.crowd.population.markets;
        for index in (0..self.prices.len()).filter(|index| *index != markets + 1) {
            let drift = if index == markets { weather.breachers_drift } else { weather.drift };
            self.prices[index] *= 1.0 + drift + self.noise.random_range(-0.0005..0.0005);
        }
        self.report();
    }

    pub fn context(&self) -> Context {
        let proven = Height(self.now().0 / 100_000);
        let peer = |ledger: LedgerId| {
            let fresh = !(self.stale_link && ledger.0 == 2);
            let bound = Bound { proven, upper: Some(proven.plus(3)), fresh };
            Peer { ledger, bound, ..Peer::default() }
        };
        Context {
            block: BlockInfo { stamp: self.now(), ..BlockInfo::default() },
            peers: self.deployment.peers_of(LedgerId::VENUE).map(peer).collect(),
            version: self.version,
            allowance: self.allowance,
            runner: runner(),
            ..Context::default()
        }
    }

    /// Executes what is waiting, and returns how long the venue took.
    pub fn block(&mut self) -> Duration {
        self.blocks += 1;
        let (inbox, commands) =
            (std::mem::take(&mut self.inbox), std::mem::take(&mut self.commands));
        if let Some(inputs) = &mut self.inputs {
            let (millis, allowance) = (self.blocks as u64, self.allowance);
            inputs.push(Input {
                millis,
                allowance,
                inbox: inbox.clone(),
                commands: commands.clone(),
            });
        }
        let (mut context, listed) = (self.context(), Vec::from_iter(&commands));
        let (outcomes, took) = timed(|| self.venue.execute(&mut context, &inbox, &listed));
        let Context { events, sent, work, .. } = context;
        let all = (self.digest, &outcomes, &events, &sent, work.matching, work.background);
        self.digest = table::hash_of(&encode(&all));
        events.iter().for_each(|event| self.learn(event));
        self.recent_events.truncate(BLOCKS_KEPT - 1);
        self.recent_events.push_front(events);
        for outcome in &outcomes {
            if let Ok(Done::Traded { results }) = outcome {
                let is_refused = |it: &&_| matches!(it, InstructionResult::Refused { .. });
                self.current.orders += results.len();
                self.current.refused += results.iter().filter(is_refused).count();
            }
        }
        let stamp = self.now();
        if let Some(frame) = &mut self.frame {
            self.current.frames.0.push(frame.run(stamp, commands, (outcomes, sent)));
        }
        took
    }

    /// Executes a block that another world has generated.
    pub fn replay(&mut self, Input { millis, allowance, inbox, commands }: Input) -> Duration {
        (self.blocks, self.allowance) = (millis as usize - 1, allowance);
        (self.inbox, self.commands) = (inbox, commands);
        let took = self.block();
        self.current.blocks.0.push(took);
        took
    }

    fn learn(&mut self, event: &Event) {
        self.losses.learn(event);
        match event {
            Event::Paused { pause } => self.pause = *pause,
            Event::Trade { .. } => self.current.trades += 1,
            Event::Breach { .. } => self.current.breaches += 1,
            Event::Seizure { seizure, .. } => {
                self.current.seizures += 1;
                let result = Message::SeizureResult { seizure: seizure.id, executed: true };
                self.inbox.push((seizure.lien.ledger, result));
            }
            _ if self.crowd.traders.is_empty() => {}
            _ => self.crowd.learn(event),
        }
    }

    pub fn cut(&mut self) {
        self.cut_beside(0, |_| Duration::ZERO);
    }

    /// Makes a cut while so many `blocks` run. As on a replica, rows are copied for a quarter of each
    /// block's time, and a block that writes to a row which is still owed copies that itself.
    fn cut_beside(&mut self, blocks: usize, mut block: impl FnMut(&mut Self) -> Duration) {
        let (shell, cloning) = timed(|| {
            let mut shell = table::shell(&mut self.venue, Versioned::tables);
            shell.drop_indexes();
            shell
        });
        let part = Part { number: self.blocks / 1_000 % CUTS_KEPT, of: CUTS_KEPT };
        let ((mut changes, _), mut copying) = timed(|| Changes::begin(self.venue.tables(), part));
        let mut batches = vec![];
        for number in 0..=blocks {
            let until = if number < blocks { copying + block(self) / 4 } else { Duration::MAX };
            while !changes.is_finished() && copying < until {
                let (batch, took) = timed(|| changes.step_on(&runner(), self.venue.tables(), 256));
                batches.push(batch);
                copying += took;
            }
        }
        if !self.crowd.traders.is_empty() {
            let [hashes, records] = crate::recording::record(batches, self.venue.sources());
            self.current.hashes.0.push(hashes);
            self.current.records.0.push(records);
        }
        self.current.shells.0.push(cloning);
        self.current.rows.0.push(copying);
        self.current.shell_bytes = encode(&shell).len();
    }

    /// Adds a millisecond of traffic to the next block.
    pub fn queue_traffic(&mut self, traffic: Traffic) {
        let batches_per_s =
            traffic.orders_per_s / self.crowd.population.orders_per_signature as f64;
        for _ in 0..self.crowd.about(batches_per_s * self.scale / 1e3) {
            let (trader, instructions) = self.crowd.batch(traffic.order_mix, &self.prices);
            self.send(key(trader), Action::Trade { account: None, instructions });
        }
        for _ in 0..self.crowd.about(traffic.lien_ops_per_s * self.scale / 1e3) {
            self.lien_operation(traffic.releases);
        }
    }

    /// Executes a block of traffic, and returns how long the venue took.
    pub fn busy_block(&mut self, traffic: Traffic, weather: Weather) -> Duration {
        let millis = BLOCK_MILLIS.load(Relaxed);
        (0..millis).for_each(|_| self.queue_traffic(traffic));
        self.blocks += millis - 1;
        let has_prices = (self.blocks + 100) % 200 < millis;
        let has_samples = self.blocks % BLOCKS_PER_SAMPLE < millis;
        if has_prices {
            self.move_prices(weather);
        }
        let allowance = self.allowance;
        self.allowance *= millis as u32;
        let took = self.block();
        self.allowance = allowance;
        self.current.blocks.0.push(took);
        self.current.price_blocks.0.extend(has_prices.then_some(took));
        self.current.sample_blocks.0.extend(has_samples.then_some(took));
        took
    }

    /// Runs `seconds` of traffic, and prints how long it took.
    pub fn phase(&mut self, name: &str, seconds: usize, traffic: Traffic, weather: Weather) {
        let each_second = 1_000 / BLOCK_MILLIS.load(Relaxed);
        self.phase_of(name, seconds, each_second, |it| it.busy_block(traffic, weather));
    }

    /// The same with any `block`.
    pub fn phase_of(
        &mut self,
        name: &str,
        seconds: usize,
        each_second: usize,
        mut block: impl FnMut(&mut Self) -> Duration,
    ) {
        self.current = Timings::default();
        let helped = helpers_seconds();
        (0..seconds).for_each(|_| self.cut_beside(each_second, &mut block));
        self.current.helpers_seconds = helpers_seconds() - helped;
        self.current.print(name, seconds);
        self.finished.push(std::mem::take(&mut self.current));
    }

    /// Writes the whole venue out, and goes on from what is read back.
    pub fn reload(&mut self) {
        let (bytes, writing) = timed(|| encode(&self.venue));
        let (restored, reading) = timed(|| {
            let mut venue = decode::<Versioned>(&bytes).expect("a sound snapshot");
            venue.reindex().map(|()| venue).expect("a sound snapshot")
        });
        println!("{} MB written in {writing:.2?}, read in {reading:.2?}", bytes.len() >> 20);
        self.venue = restored;
        println!("first block after a restore: {:.2?}", self.block());
        self.cut();
    }

    /// Makes one funding payment fall due. It then stays unpaid on each position until that trades.
    pub fn charge_funding(&mut self) {
        let usual = self.deployment.venue.clone();
        let hurried = VenueTerms { settlement_interval: Span::seconds(1), ..usual.clone() };
        for terms in [hurried, usual] {
            self.operate(Operation::SetTerms { terms });
            self.without_frame(|it| _ = it.block());
        }
    }

    pub fn backlog(&mut self) {
        let mut blocks = Times::default();
        for block in 0..500 {
            (0..1_000)
                .for_each(|_| self.lock(self.crowd.population.traders - 1 - block % 10, 1, 1.0));
            blocks.0.push(self.block());
        }
        println!("500,000 locks on ten accounts: {:.2} s, blocks {blocks}", blocks.seconds());
    }

    pub fn print_totals(&self) {
        self.losses.print(self.risk().fund_value);
        let sum = |part: fn(&Timings) -> f64| self.finished.iter().map(part).sum::<f64>();
        println!(
            "in all: {} orders, {:.2} s in blocks and {:.2} s in cuts, {:.2} s of helpers, digest {}",
            sum(|it| it.orders as f64),
            sum(|it| it.blocks.seconds()),
            sum(Timings::cut_seconds),
            sum(|it| it.helpers_seconds),
            Hash(self.digest),
        );
    }
}
