//! One sender's open loop: everything is sent when it is due, whatever has been answered.

use std::time::Duration;

use faults::Alarm;
use rand::rngs::SmallRng;
use tokio::time::{Instant, timeout};
use wire::{Action, Amount, AssetId, LedgerId, Stamp};

use super::crowd::Crowd;
use super::liens::{Liens, PASSING_MAX};
use super::loading::Loaded;
use super::orders::{Orders, commands};
use super::pace::{Metronome, Mix, Popularity, zipf};
use super::trader::{Quotes, Trader};
use super::wires::{Answer, Input, News, Wires};
use crate::cue::{Part, Word};
use crate::measure::{AtHome, Count, NEVER, Tally, Wait};
use crate::scenario::{Backlog, Scenario, Stretch};
use crate::units::{amount_for, plain};
use crate::{Error, Result};

/// The books hold this many seconds' worth of limit orders, and at least so many for each market.
const RESTING_SECONDS: f64 = 2.5;
const RESTING_PER_MARKET: f64 = 24.0;
/// The most that is sent, or read, before the other gets a turn.
const TURN_MAX: usize = 128;
/// A sender wakes for what is due at most this often. Each wake-up costs it and the leader system calls.
const GRAIN_MICROS: u64 = 250;
const TALLY_EVERY: Duration = Duration::from_millis(250);
/// After the measured time, what is outstanding is given up when nothing has ended for this long.
const SETTLE_QUIET: Duration = Duration::from_secs(12);
/// How long the first snapshots and the opening orders may go without any arriving.
const SETUP_QUIET: Duration = Duration::from_secs(60);

pub struct Traffic<'a> {
    scenario: &'a Scenario,
    part: &'a Part,
    /// Each trader's, among all senders' traders.
    ranks: Vec<u64>,
    crowd: Crowd,
    /// The trader and market skews that the crowd has.
    skews: Option<[f64; 2]>,
    orders: Orders,
    liens: Liens,
    wires: Wires,
    alarm: Alarm,
    start: Instant,
    /// The same moment on this machine's wall clock.
    start_stamp: Stamp,
    tallied: Instant,
    snapshots: usize,
    arrived: Vec<Input>,
}

/// Sends one sender's part of a backlog.
pub struct BacklogSender {
    beats: Metronome,
    ledger: LedgerId,
    asset: AssetId,
    amount: Amount,
    life: Duration,
    accounts: Vec<Loaded>,
    sent: usize,
}

impl BacklogSender {
    pub fn new(backlog: &Backlog, part: &Part, accounts: Vec<Loaded>, life: Duration) -> Self {
        let (asset, price) = part.board.asset(backlog.ledger);
        let over = backlog.over.max(Duration::from_millis(1));
        let per_s = part.own(backlog.proofs).count() as f64 / over.as_secs_f64();
        let beats = Metronome::new(backlog.from, backlog.from + over, per_s, 0.5);
        let amount = amount_for(1.0, plain(price.wide()));
        Self { beats, ledger: backlog.ledger, asset: asset.id, amount, life, accounts, sent: 0 }
    }

    fn send_next(&mut self, wires: &mut Wires) {
        let Self { asset, amount, .. } = *self;
        let Loaded { key, liens } = &self.accounts[self.sent % self.accounts.len()];
        self.sent += 1;
        match liens.first() {
            Some(&lien) => wires.send_backlog(
                key,
                LedgerId::VENUE,
                Action::Release { lien, amount: Some(amount) },
            ),
            None => wires.send_backlog(
                key,
                self.ledger,
                Action::Lock { asset, amount, life: self.life.into() },
            ),
        }
    }
}

impl<'a> Traffic<'a> {
    /// Subscribes to every trader's feeds, and waits for their snapshots.
    pub async fn new(
        scenario: &'a Scenario,
        part: &'a Part,
        ranks: Vec<u64>,
        accounts: Vec<Loaded>,
        mut wires: Wires,
        random: SmallRng,
    ) -> Result<Self> {
        let homes = |account: &Loaded| {
            let mut homes: Vec<_> = account.liens.iter().map(|lien| lien.ledger).collect();
            homes.sort();
            homes.dedup();
            (account.key.public(), homes)
        };
        let snapshots = wires.follow(&accounts.iter().map(homes).collect::<Vec<_>>()).await?;
        let traders = accounts.into_iter().map(|it| Trader::new(it.key, PASSING_MAX)).collect();
        let crowd = Crowd::new(traders, Quotes::new(&part.board.listings), wires.ledgers(), random);
        let (orders, liens, start) = (Orders::default(), Liens::new(scenario), Instant::now());
        let mut traffic = Self {
            scenario,
            part,
            ranks,
            crowd,
            skews: None,
            orders,
            liens,
            wires,
            alarm: Alarm::new()?,
            start,
            start_stamp: Stamp(0),
            tallied: start,
            snapshots: 0,
            arrived: vec![],
        };
        traffic.until("the traders' feeds", |it| it.snapshots >= snapshots).await?;
        Ok(traffic)
    }

    /// Keeps up with the feeds while `work` is done.
    pub async fn meanwhile<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        tokio::pin!(work);
        loop {
            tokio::select! {
                done = &mut work => return Ok(done),
                read = self.read() => read?,
            }
        }
    }

    /// Rests the orders that the books start with.
    pub async fn fill_books(&mut self) -> Result<()> {
        let stretches = self.scenario.stretches();
        let Some(Stretch { traffic, .. }) =
            stretches.iter().find(|it| it.traffic.orders_per_s > 0.0)
        else {
            return Ok(());
        };
        self.set_skews(traffic);
        let limits_per_s =
            traffic.orders_per_s * traffic.order_mix[0] / traffic.order_mix.iter().sum::<f64>();
        let least = RESTING_PER_MARKET * self.scenario.population.markets as f64;
        let level = (limits_per_s * RESTING_SECONDS).max(least) * self.crowd.busyness.share;
        self.orders.level = level.ceil() as usize;
        for _ in 0..self.orders.level {
            if let Some((trader, instruction)) = self.orders.opening(&mut self.crowd) {
                let action = Action::Trade { account: None, instructions: vec![instruction] };
                self.send(trader, LedgerId::VENUE, action, Duration::ZERO);
            }
            self.until("the opening orders", |it| it.wires.in_flight < TURN_MAX).await?;
        }
        self.until("the opening orders", |it| it.wires.in_flight == 0).await
    }

    /// Sends the measured traffic, and waits for it to settle.
    pub async fn run(
        mut self,
        start: Instant,
        start_stamp: Stamp,
        mut backlogs: Vec<BacklogSender>,
    ) -> Result<()> {
        (self.start, self.start_stamp, self.crowd.tally) = (start, start_stamp, Tally::default());
        for stretch in self.scenario.stretches() {
            self.run_stretch(&stretch, &mut backlogs).await?;
        }
        self.settle().await?;
        let own_liens = self.crowd.traders.iter_mut().flat_map(|trader| &mut trader.own_liens);
        own_liens.for_each(|own_lien| own_lien.give_up(&mut self.crowd.tally));
        self.send_tally();
        Ok(())
    }

    async fn run_stretch(
        &mut self,
        stretch: &Stretch,
        backlogs: &mut [BacklogSender],
    ) -> Result<()> {
        let Stretch { from, until, traffic } = stretch;
        self.set_skews(traffic);
        (self.orders.mix, self.liens.mix) =
            (Mix::new(traffic.order_mix), Mix::new(traffic.lien_mix));
        let (share, batch) = (self.crowd.busyness.share, traffic.orders_per_signature);
        let phase = (self.part.number as f64 + 0.5) / self.part.of as f64;
        let beats = |per_s: f64| Metronome::new(*from, *until, per_s * share, phase);
        let (mut orders, mut liens) =
            (beats(traffic.orders_per_s / batch as f64), beats(traffic.lien_ops_per_s));
        loop {
            let now = self.tick();
            for _ in 0..TURN_MAX {
                let lien = liens.take(now).inspect(|due| self.send_lien_operation(*due));
                let order = orders.take(now).inspect(|due| self.send_orders(batch, *due));
                let backlog = backlogs.iter_mut().filter_map(|it| it.beats.take(now).map(|_| it));
                let backlog = backlog.map(|it| it.send_next(&mut self.wires)).count();
                if lien.is_none() && order.is_none() && backlog == 0 {
                    break;
                }
            }
            let beats = [&liens].into_iter().chain(backlogs.iter().map(|it| &it.beats));
            let next = beats.filter_map(Metronome::next).chain(orders.next_wake(now));
            let next = next.fold(*until, Duration::min);
            if next == *until && now >= *until {
                return Ok(());
            }
            self.read_until(next.min(now + TALLY_EVERY)).await?;
        }
    }

    fn set_skews(&mut self, traffic: &crate::scenario::Traffic) {
        let skews = [traffic.trader_skew, traffic.market_skew];
        if self.skews.replace(skews) == Some(skews) {
            return;
        }
        let people = &self.scenario.population;
        let (traders, markets) = (people.traders, people.markets as u64);
        self.crowd.busyness =
            Popularity::new(zipf(self.ranks.iter().copied(), traders, traffic.trader_skew));
        self.crowd.markets = Popularity::new(zipf(0..markets, markets, traffic.market_skew));
    }

    fn send_orders(&mut self, mut count: usize, due: Duration) {
        self.crowd.tally.count(Count::OrdersDue, count as u64);
        while count > 0
            && let Some((trader, instructions)) = self.orders.compose(&mut self.crowd, count)
        {
            count -= instructions.len();
            for instructions in commands(&self.crowd, trader, instructions) {
                let action = Action::Trade { account: None, instructions };
                self.send(trader, LedgerId::VENUE, action, due);
            }
        }
        if count > 0 {
            self.crowd.tally.count(Count::Unsent, count as u64);
            self.crowd.tally.waited(Wait::Order, due, NEVER, count as u64);
        }
    }

    fn send_lien_operation(&mut self, due: Duration) {
        self.crowd.tally.count(Count::LienOpsDue, 1);
        match self.liens.compose(&mut self.crowd, due) {
            Some((trader, ledger, action)) => self.send(trader, ledger, action, due),
            None => self.crowd.tally.count(Count::Unsent, 1),
        }
    }

    fn send(&mut self, trader: usize, ledger: LedgerId, action: Action, due: Duration) {
        self.wires.send(trader, &self.crowd.traders[trader].key, ledger, action, due);
    }

    /// Waits for every call, which the client ends by itself, and for credits and releases for as
    /// long as they keep coming.
    async fn settle(&mut self) -> Result<()> {
        let (mut left, mut changed) = (usize::MAX, Instant::now());
        while self.wires.in_flight > 0 || (left > 0 && changed.elapsed() < SETTLE_QUIET) {
            let next = self.tick() + TALLY_EVERY;
            while self.tick() < next {
                self.read_until(next).await?;
            }
            let waiting = self.wires.in_flight + self.crowd.waiting();
            if std::mem::replace(&mut left, waiting) != waiting {
                changed = Instant::now();
            }
        }
        Ok(())
    }

    async fn until(&mut self, what: &str, done: impl Fn(&Self) -> bool) -> Result<()> {
        let mut progress = ((self.snapshots, self.wires.in_flight), Instant::now());
        while !done(self) {
            timeout(SETUP_QUIET, self.read()).await.unwrap_or(Ok(()))?;
            if progress.0 != (self.snapshots, self.wires.in_flight) {
                progress = ((self.snapshots, self.wires.in_flight), Instant::now());
            } else if progress.1.elapsed() >= SETUP_QUIET {
                return Err(Error::Stopped(format!("the cluster is not answering {what}")));
            }
        }
        Ok(())
    }

    /// Reads the clock, and passes the tally on if that is due.
    fn tick(&mut self) -> Duration {
        let now = Instant::now();
        if now > self.start && now - self.tallied >= TALLY_EVERY {
            self.tallied = now;
            self.send_tally();
        }
        self.crowd.now = now - self.start;
        self.crowd.now
    }

    fn send_tally(&mut self) {
        self.wires.caller.say(Word::Tally(Box::new(std::mem::take(&mut self.crowd.tally))));
    }

    /// Takes in one turn of answers and feed items, or returns at `time` if there is none.
    async fn read_until(&mut self, time: Duration) -> Result<()> {
        if self.start + time <= Instant::now() {
            tokio::task::yield_now().await;
            return std::iter::from_fn(|| self.wires.inputs.try_recv().ok())
                .collect::<Vec<_>>()
                .into_iter()
                .try_for_each(|input| self.take(input));
        }
        let micros = (time.as_nanos() as u64).div_ceil(1_000).next_multiple_of(GRAIN_MICROS);
        let wake = self.start + Duration::from_micros(micros);
        tokio::select! {
            _ = self.wires.inputs.recv_many(&mut self.arrived, TURN_MAX) => {}
            rung = self.alarm.until(wake) => rung?,
        }
        self.take_arrived()
    }

    /// Cancel-safe.
    async fn read(&mut self) -> Result<()> {
        self.wires.inputs.recv_many(&mut self.arrived, TURN_MAX).await;
        self.take_arrived()
    }

    fn take_arrived(&mut self) -> Result<()> {
        let mut arrived = std::mem::take(&mut self.arrived);
        arrived.drain(..).try_for_each(|input| self.take(input))?;
        self.arrived = arrived;
        Ok(())
    }

    fn take(&mut self, input: Input) -> Result<()> {
        let Self { crowd, orders, liens, .. } = self;
        crowd.now = self.start.elapsed();
        self.wires.in_flight -=
            usize::from(matches!(input, Input::Answer(_) | Input::Backlog { .. }));
        let since_start = |stamp: Stamp| Duration::from(stamp.since(self.start_stamp));
        match input {
            Input::Answer(answer) => {
                let Answer { trader, due, began, action, result } = *answer;
                crowd.tally.waited(Wait::Sending, due, began - (self.start + due), 1);
                crowd.cut = result.as_ref().map_or(crowd.now, |it| since_start(it.stamp));
                let result = result.map(|receipt| receipt.outcome);
                match action {
                    Action::Trade { instructions, .. } => {
                        orders.answered(crowd, trader, &instructions, due, &result);
                    }
                    action => {
                        let (signed, receipt) = (began - self.start, crowd.moment().sighting());
                        liens.answered(
                            crowd,
                            trader,
                            &action,
                            AtHome { due, signed, receipt },
                            &result,
                        );
                    }
                }
            }
            Input::Backlog { accepted } => {
                crowd.tally.count(Count::BacklogAccepted, accepted.into())
            }
            Input::Feed { trader, ledger, at, news } => {
                (crowd.heights[ledger.index()], crowd.cut) = (at.height, since_start(at.stamp));
                match news {
                    News::Snapshot(view) => {
                        self.snapshots += 1;
                        crowd.snapshot(orders, trader, ledger, &view);
                    }
                    News::Update(events) => {
                        events.iter().for_each(|event| crowd.event(orders, trader, event));
                    }
                }
            }
            Input::FeedRefused(error) => return Err((*error).into()),
        }
        Ok(())
    }
}
