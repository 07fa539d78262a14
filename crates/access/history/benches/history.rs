//! Times the history as it grows: storing and sealing orders and fills, reading lists, and starting again.
//!
//! `cargo bench -p tidewater-history -- [MILLIONS OF ORDERS]`. There are 180,000 traders in 64
//! markets, and one of them sends a third of the orders. One order in five takes the oldest of the
//! 300,000 that rest, and the others rest until they are taken or cancelled. A block is a batch: 25 ms
//! at 80,000 orders a second. Its stamp moves by a second, so a million orders span 500 s.
//! There is a lock and its receipt for every 20 orders.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_history::{
    Filter, Finished, History, Interval, Kind, Paging, Period, Sealing, Writer,
};
use wire::*;

#[path = "../tests/history/fixture.rs"]
#[allow(dead_code)]
mod fixture;

use fixture::{Activity, FERROW, TestOrder};

/// As in the program.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const TRADERS: u32 = 180_000;
const MARKETS: u16 = 64;
const RESTING: usize = 300_000;
const ORDERS_PER_BLOCK: u64 = 2_000;
const LOCKS_PER_BLOCK: u64 = 100;
const BLOCKS_PER_MILLION: u64 = 1_000_000 / ORDERS_PER_BLOCK;

struct Traffic {
    random: ChaCha8Rng,
    resting: VecDeque<TestOrder>,
    /// The busiest trader's first order that traded.
    oldest: Option<TestOrder>,
    proof: Proof,
}

fn trader(number: u32) -> Key {
    Key(Hash::of(&[&number.to_le_bytes()]).0)
}

fn main() {
    let millions = std::env::args().find_map(|arg| arg.parse().ok()).unwrap_or(10);
    let folder = tempfile::tempdir().unwrap();
    let open = || Writer::open(folder.path(), &fixture::deployment(1)).unwrap();
    let (random, resting) = (ChaCha8Rng::seed_from_u64(1), VecDeque::new());
    let mut traffic = Traffic { random, resting, oldest: None, proof: fixture::any_proof() };
    let mut writer = open();
    // The stamps run fast, so only its size ends a segment.
    let sealing = Sealing { every: Span::hours(1_000), ..Sealing::default() };
    for million in 0..millions {
        let (written, mut times, mut ticks) = (bytes_written(), vec![], 0);
        let blocks =
            Vec::from_iter((1..=BLOCKS_PER_MILLION).map(|it| million * BLOCKS_PER_MILLION + it));
        for blocks in blocks.chunks(50) {
            let batches = Vec::from_iter(blocks.iter().map(|it| traffic.batch(*it)));
            let before = processor_ticks();
            let mut store = |batch| writer.store(batch).and_then(|()| writer.seal_some(sealing));
            times.extend(batches.iter().map(|batch| timed(|| store(&batch[..]).unwrap())));
            ticks += processor_ticks() - before;
        }
        println!(
            "million {}: {:.0} orders/s, {:.1} µs of processor time an order, the slowest batch {:.0?}, {} bytes written an order, {:?}",
            million + 1,
            1e6 / times.iter().sum::<Duration>().as_secs_f64(),
            ticks as f64 / 100.0,
            times.iter().max().unwrap(),
            (bytes_written() - written) / 1_000_000,
            writer.history().usage()
        );
    }
    time_reads(&writer.history(), traffic.oldest.unwrap());
    drop(writer);
    println!("starting after a crash: {:.1?}", timed(open));
}

impl Traffic {
    /// A block of each ledger.
    fn batch(&mut self, number: u64) -> [(LedgerId, Record); 2] {
        let ids = number * ORDERS_PER_BLOCK..(number + 1) * ORDERS_PER_BLOCK;
        let orders = ids.map(|id| self.order(id)).fold(Activity::default(), Activity::and);
        let (mut venue, mut home) = (orders.in_block(number).1, fixture::block(number, vec![]).1);
        let mut proof = self.proof.clone();
        proof.run.messages.clear();
        for serial in number * LOCKS_PER_BLOCK..(number + 1) * LOCKS_PER_BLOCK {
            let owner = trader(self.random.random_range(1..TRADERS));
            let lien = Lien { id: LienId { ledger: FERROW, serial }, owner, ..fixture::lien(1) };
            let Lien { id, asset, locked: added, expiry, .. } = lien;
            let change = LienChange::Locked;
            home.effects.events.push(Event::Lien { lien, change, amount: added });
            let message = Message::Locked { lien: id, owner, asset, added, expiry };
            proof.run.messages.push(Payload::of(&message));
        }
        venue.block.proofs.push(proof);
        venue.effects.deliveries.push(Delivery { proof: 0, before: Frontier::default() });
        [(LedgerId::VENUE, venue), (FERROW, home)]
    }

    fn order(&mut self, id: u64) -> Activity {
        let random = &mut self.random;
        let who = if random.random_ratio(1, 3) { 0 } else { random.random_range(1..TRADERS) };
        let (name, market) = (random.random(), MarketId(random.random_range(0..MARKETS)));
        let order = TestOrder { name, market, ..TestOrder::new(trader(who), id, 1) };
        if random.random_ratio(1, 5)
            && let Some(maker) = self.resting.pop_front()
        {
            self.oldest = self.oldest.or((who == 0).then_some(order));
            let taken = TestOrder { market: maker.market, ..order }.takes(1);
            return taken.and(maker.fills(1)).and(maker.left(0, OrderChange::Filled));
        }
        self.resting.push_back(order);
        let cancelled = self.resting.drain(..self.resting.len().saturating_sub(RESTING));
        cancelled.map(|it| it.left(0, OrderChange::Cancelled)).fold(order.rests(), Activity::and)
    }
}

fn time_reads(history: &History, oldest: TestOrder) {
    let (market, page, always) = (MarketId(7), Paging::default(), Period::default());
    let early = Period { from: None, to: Some(Stamp(100_000_000)) };
    let report = |what: &str, time: Duration| println!("{what}: {time:.1?}");
    for (name, account) in [("an ordinary trader", trader(1)), ("the busiest trader", trader(0))] {
        let report = |what, time| report(&format!("{name}, {what}"), time);
        let fills = Filter::of_kind(Kind::Fill);
        for (what, filter) in [
            ("a page", Filter::default()),
            ("a page of a rare kind", Filter::of_kind(Kind::Seizure)),
            ("fills in one market", Filter { market: Some(market), ..fills }),
            ("the earliest fills", Filter { period: early, ..fills }),
        ] {
            report(what, timed(|| history.account(account, filter, page).unwrap()));
        }
        for (what, market, period) in [
            ("finished orders", None, always),
            ("finished orders in one market", Some(market), always),
            ("the earliest finished orders", None, early),
        ] {
            let wanted = || Finished { market, period, ..Finished::default() };
            let read = || history.finished_orders(account, wanted(), page).unwrap();
            report(what, timed(read));
        }
        let mut lines = 0;
        let count = |piece: Vec<u8>| piece.iter().filter(|byte| **byte == b'\n').count();
        let pieces = || history.statement(account, always, None).unwrap().map(Result::unwrap);
        let time = timed(|| lines = pieces().map(count).sum::<usize>());
        println!("{name}, a statement of {lines} lines: {time:.1?}");
    }
    for (what, name) in
        [("its id", OrderRef::Id(OrderId(oldest.id))), ("its client id", oldest.client_id())]
    {
        let time = timed(|| history.order(oldest.account, name).unwrap().unwrap());
        report(&format!("the oldest order by {what}"), time);
    }
    let interval = Interval::new(Span::seconds(60)).unwrap();
    report("100 candles", timed(|| history.candles(market, interval, always, page).unwrap()));
}

fn timed<T>(work: impl FnOnce() -> T) -> Duration {
    let start = Instant::now();
    let _result = work();
    start.elapsed()
}

/// What this process has passed to `write`, as Linux counts it.
fn bytes_written() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap_or(0)
}

/// This process's user and system time, in hundredths of a second.
fn processor_ticks() -> u64 {
    let fields = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    fields.split(' ').skip(13).take(2).filter_map(|it| it.parse::<u64>().ok()).sum()
}
