//! Random histories in which corrections take many blocks, and anything may happen between two of them.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::Side::{Buy, Sell};
use wire::*;

use crate::desk::*;
use crate::usual::*;

const NAMES: [char; 9] = ['A', 'B', 'C', 'D', 'E', 'F', 'G', 'H', 'I'];

fn sub_account(name: char) -> Key {
    SubAccount::numbered(1).key(&key(name))
}

struct History {
    desk: Desk,
    random: ChaCha8Rng,
    /// The true marks. Only the first few are reported.
    marks: [Price; 3],
    restarts: bool,
    corrections: usize,
}

impl History {
    /// Some are thin enough for a returning mark to bankrupt them. The pool holds FERRO for their gains.
    fn new(seed: u64, shards: usize) -> Self {
        let (mut desk, mut random) = (usual_with(3, |_| {}), ChaCha8Rng::seed_from_u64(seed));
        desk.marks = vec![n("100"); 3];
        for name in &NAMES[..6] {
            desk.lock(*name, USD, ["9000", "20000", "900000"].choose(&mut random).unwrap());
        }
        desk.lock('L', FERRO, "1000000");
        NAMES[..4].iter().for_each(|it| hand_over(&mut desk, 'L', *it, 4_000));
        settle_up(&mut desk, 'L');
        desk.runner = runner::Runner::default().with_shards(shards);
        let marks = [n("100"); 3];
        let mut history = Self { desk, random, marks, restarts: shards > 1, corrections: 0 };
        (0..12).for_each(|_| history.cross());
        history.desk.marks.truncate(1);
        history.desk.allowance = *[1, 1, 8, 4_096].choose(&mut history.random).unwrap();
        history
    }

    fn block(&mut self, after: Span, actions: Vec<(Key, Action)>) {
        self.desk.block_after(after, actions);
        let moves_cash = |it: &&Event| matches!(it, Event::Correction { value, .. } if value.0 > 0);
        self.corrections += self.desk.events.iter().filter(moves_cash).count();
        if self.restarts && self.desk.risk().pause.is_some() {
            self.desk.venue = reload(&self.desk.venue);
        }
    }

    fn run(&mut self, name: char, action: Action) {
        self.block(Span::millis(10), vec![(key(name), action)]);
    }

    fn operate(&mut self, operation: Operation) {
        self.run('o', Action::Operate { operation: Box::new(operation) });
    }

    /// Stops early at a pause, so that the next step falls in it.
    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds / 2 {
            self.block(Span::seconds(2), vec![]);
            if self.desk.risk().pause.is_some() {
                return;
            }
        }
    }

    fn cross(&mut self) {
        let index = self.random.random_range(0..3);
        let size = Size::whole(100 * self.random.random_range(1..4));
        let price = Price(self.marks[index].0 / 100 * self.random.random_range(97..104));
        let kinds = [OrderKind::Limit { price }, OrderKind::ImmediateOrCancel { price }];
        let names = Vec::from_iter(NAMES.sample(&mut self.random, 2).copied());
        for ((name, side), kind) in names.into_iter().zip([Buy, Sell]).zip(kinds) {
            self.run(name, place(NewOrder::new(MarketId(index as u16), side, size, kind)));
        }
    }

    /// Takes out all that it can, so that its row may close.
    fn leave(&mut self, name: char) {
        self.run(name, trade([Instruction::CancelAll { market: None }]));
        let value = self.desk.margin(name).cash;
        self.run(name, Action::Payout { asset: FERRO, value, cut_max: Rate::ONE });
        for Claim { lien, .. } in self.desk.account(name).claims {
            self.run(name, Action::Release { lien, amount: None });
        }
        for Seizure { id, lien, .. } in self.desk.account(name).seizures {
            let result = Message::SeizureResult { seizure: id, executed: true };
            self.desk.inbox.push((lien.ledger, result));
        }
    }

    fn step(&mut self) {
        let name = *NAMES.choose(&mut self.random).unwrap();
        let place = self.random.random_range(0..3);
        let (market, price) = (MarketId(place as u16), self.marks[place]);
        let set = |status| Operation::SetMarketStatus { market, status };
        match self.random.random_range(0..100) {
            0..12 => self.cross(),
            12..42 => {
                let price = &mut self.desk.prices[FERRO.index()];
                price.0 = price.0 / 100 * self.random.random_range(88..97);
                self.wait(70);
            }
            42..44 => self.desk.prices[FERRO.index()].0 += 100_000,
            44..62 => {
                let percent = *[60, 90, 96, 104, 110, 140].choose(&mut self.random).unwrap();
                self.marks[place] = Price::whole((price.0 / 1_000_000 * percent / 100).max(5));
            }
            62..70 => self.desk.marks.resize(place + 1, price),
            70..73 => self.operate(set(MarketStatus::Halted)),
            73..78 => self.operate(set(MarketStatus::Open)),
            78 if place > 0 => self.operate(Operation::Delist { market, price }),
            78..86 => self.leave(name),
            86..92 => _ = self.desk.queue_lock(key(name), USD, n("15000"), DAY),
            92..96 => {
                let (from, value) = (key(name), self.desk.margin(name).cash);
                self.run(name, Action::TransferCash { from, to: sub_account(name), value });
            }
            _ => self.wait(14),
        }
        let reported = self.desk.marks.len();
        self.desk.marks = self.marks[..reported].to_vec();
        self.block(Span::millis(10), vec![]);
    }

    fn finish(mut self) -> Self {
        (0..120).for_each(|_| self.step());
        self.desk.marks = self.marks.to_vec();
        self.operate(Operation::SetMarketStatus { market: BTC, status: MarketStatus::Open });
        self.desk.wait(minutes(3));
        self.desk.finish_work();
        assert_eq!(self.desk.risk().pause, None);
        self
    }
}

/// The desk's shadow checks after each block that the cash sums.
#[test]
fn every_pause_ends_the_cash_sums_and_neither_restarts_nor_shards_matter() {
    let seeds = std::env::var("HISTORIES").map_or(6, |it| it.parse().unwrap());
    let mut corrections = 0;
    for seed in 0..seeds {
        println!("seed {seed}");
        let [plain, restarted] = [1, 5].map(|shards| History::new(seed, shards).finish());
        assert!(encode(&plain.desk.venue) == encode(&restarted.desk.venue));
        let keys = NAMES.iter().flat_map(|it| [key(*it), sub_account(*it)]);
        let given = Vec::from_iter(keys.map(|it| plain.desk.account_of(it).written_down));
        assert!(given.iter().all(|it| *it >= Usd::ZERO), "{given:?}");
        assert_eq!(given.into_iter().sum::<Usd>(), plain.desk.risk().written_down);
        corrections += plain.corrections;
    }
    println!("{corrections} corrections moved cash");
    assert!(corrections > 0);
}
