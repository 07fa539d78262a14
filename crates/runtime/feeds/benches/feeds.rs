//! Processor time to encode events, to send them, and to resume a crowd, without sockets.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_feeds::{Activity, Encoder, FeedId, Hub, Opening, Outlet};
use tokio::sync::Semaphore;
use wire::stream::Resume;
use wire::*;

/// As in the program.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ACCOUNTS: u64 = 1_000_000;
/// Nine seconds at 1.5 million events a second.
const BLOCKS: u64 = 2_700;
const BLOCKS_PER_HEIGHT: u64 = 30;
const EVENTS: usize = 5_000;

#[derive(Clone, Default)]
struct Sink(u64, Rc<(RefCell<Vec<u8>>, Cell<u64>)>);

impl Outlet for Sink {
    fn id(&self) -> FeedId {
        (0, self.0)
    }

    fn send_encoded(&self, write: impl FnOnce(&mut Vec<u8>)) {
        let (mut bytes, updates) = (self.1.0.borrow_mut(), &self.1.1);
        if bytes.len() > 1 << 20 {
            bytes.clear();
        }
        write(&mut bytes);
        updates.set(updates.get() + 1);
    }

    fn refuse(&self, refusal: Refusal) {
        panic!("{refusal}");
    }

    fn take_room(&self, _: usize) -> bool {
        true
    }

    fn give_back_room(&self, _: usize) {}
}

fn account(number: u64) -> Key {
    let word = |salt: u64| (number + salt).wrapping_mul(0x2545_f491_4f6c_dd1d).to_le_bytes();
    Key([word(1), word(2), word(3), word(4)].as_flattened().try_into().expect("32 bytes"))
}

/// Fills by accounts whose activity follows Zipf's law, and every third event a book's level.
fn events(random: &mut ChaCha8Rng) -> Vec<Event> {
    let event = |index| {
        let (market, price, size) = (MarketId(random.random_range(0..100)), Price(1), Size(1));
        if index % 3 == 0 {
            return Event::Level { market, side: Side::Buy, price, size };
        }
        let (trade, order, client_id, maker, notional, fee, realised, cash) = Default::default();
        let (kind, position) = (FillKind::Order, size);
        let fill = Fill {
            market,
            kind,
            trade,
            order,
            client_id,
            maker,
            size,
            price,
            notional,
            fee,
            realised,
            position,
            cash,
        };
        Event::Fill { account: account((ACCOUNTS as f64).powf(random.random()) as u64), fill }
    };
    (0..EVENTS).map(event).collect()
}

fn timed<T>(total: &mut Duration, run: impl FnOnce() -> T) -> T {
    let (began, value) = (ThreadTime::now(), run());
    *total += began.elapsed();
    value
}

/// Resumes every account's feed from `block`. Gives the time in all, and that of the longest step.
fn resume_all(hub: &mut Hub<Sink>, sink: &Sink, block: u64) -> (Duration, Duration) {
    let (turns, mut total, mut longest) =
        (Arc::new(Semaphore::new(1)), Duration::ZERO, Duration::ZERO);
    timed(&mut total, || {
        for number in 0..ACCOUNTS {
            let (outlet, topic) =
                (Sink(number, sink.1.clone()), Topic::Account { account: account(number) });
            let turn = turns.clone().try_acquire_owned().expect("a resumed feed gives it back");
            hub.open(Opening {
                outlet,
                topic,
                resume: Some(Resume { sequence: 0, block, stamp: None }),
                turn,
            });
        }
    });
    while hub.has_work() {
        let before = total;
        timed(&mut total, || hub.step());
        longest = longest.max(total - before);
    }
    (total, longest)
}

fn main() {
    let (mut hub, sink) = (Hub::new(LedgerId::VENUE, Protocol::default()), Sink::default());
    let activity = Arc::<Activity>::default();
    hub.consult(activity.clone());
    let (mut random, mut encoder) = (ChaCha8Rng::seed_from_u64(1), Encoder::default());
    let ([mut encoding, mut grouping, mut noting, mut sending], mut bytes) =
        ([Duration::ZERO; 4], 0);
    for number in 1..=BLOCKS {
        let at = BlockInfo {
            number,
            height: Height(number / BLOCKS_PER_HEIGHT),
            ..BlockInfo::default()
        };
        let effects =
            Effects { previous: number - 1, events: events(&mut random), ..Effects::default() };
        let block = timed(&mut encoding, || encoder.encode(at, Stamp(0), &effects));
        let block = timed(&mut grouping, || block.group());
        timed(&mut noting, || activity.note(&block));
        bytes += block.updates.len();
        timed(&mut sending, || hub.publish(block));
        if number == 1 {
            resume_all(&mut hub, &sink, 0);
        }
    }
    let each = |amount: f64| amount / (BLOCKS as usize * EVENTS) as f64;
    let nanos = |time: Duration| each(time.as_nanos() as f64);
    println!("Encoding: {:.0} ns and {:.0} bytes an event", nanos(encoding), each(bytes as f64));
    println!("Grouping by topic: {:.0} ns an event", nanos(grouping));
    println!("Noting the active topics: {:.0} ns an event", nanos(noting));
    println!("Sending to {ACCOUNTS} feeds: {:.0} ns an event", nanos(sending));
    let live = sink.1.1.take();
    for seconds in [1, 9] {
        hub.close(0);
        while hub.has_work() {
            hub.step();
        }
        sink.1.1.set(0);
        let (total, longest) =
            resume_all(&mut hub, &sink, BLOCKS - seconds * 10 * BLOCKS_PER_HEIGHT);
        println!(
            "Resuming them from {seconds} s back: {total:.2?}, in steps of up to {longest:.2?}"
        );
    }
    assert_eq!(sink.1.1.get(), live, "the replay of every block sent other updates");
}
