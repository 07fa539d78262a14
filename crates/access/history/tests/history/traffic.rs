//! Random blocks whose cash and holdings add up, and everything that a history says about them.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_history::{
    Closing, Error, Filter, Finished, History, Interval, Kind, Period, Sealing, Statement, Writer,
};
use wire::*;

use crate::fixture::*;

pub const TRADERS: [Key; 3] = [ADA, BOB, Key([9; 32])];
/// The venue's blocks are this many seconds apart, so that a few span several minutes.
pub const BLOCK_SECONDS: u64 = 10;
const LIENS: u64 = 6;

/// Seals each `blocks` blocks.
pub fn every(blocks: u64) -> Sealing {
    Sealing { every: Span::seconds(blocks * BLOCK_SECONDS), ..Sealing::default() }
}

/// From the start of the venue's block `from` to that of `to`.
pub fn blocks(from: u64, to: u64) -> Period {
    seconds(from * BLOCK_SECONDS, to * BLOCK_SECONDS)
}

/// What the venue holds after some block.
#[derive(Clone, Default)]
struct Books {
    cash: BTreeMap<Key, Usd>,
    positions: BTreeMap<Key, (Size, Usd)>,
}

pub struct Traffic {
    random: ChaCha8Rng,
    /// After each of the venue's blocks, from block 0.
    books: Vec<Books>,
    home_block: u64,
    /// Ada's free units.
    free: u64,
    seconds: u64,
    pub orders: Vec<TestOrder>,
    restores: Vec<Restore>,
    proof: Proof,
    /// All that the histories have been given.
    pub inputs: Vec<Input>,
}

pub enum Input {
    Records(Vec<(LedgerId, Record)>),
    Restores(Vec<Restore>),
}

impl Input {
    pub fn give_to(&self, writer: &mut Writer) -> Result<(), Error> {
        match self {
            Self::Records(records) => writer.store(records),
            Self::Restores(restores) => writer.rewind(LedgerId::VENUE, restores, &[]),
        }
    }
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        let (random, books) = (ChaCha8Rng::seed_from_u64(seed), vec![Books::default()]);
        let (home_block, free, seconds, orders, restores, inputs) = Default::default();
        Self {
            random,
            books,
            home_block,
            free,
            seconds,
            orders,
            restores,
            proof: any_proof(),
            inputs,
        }
    }

    pub fn venue_block(&self) -> u64 {
        self.books.len() as u64 - 1
    }

    /// Stores `count` more blocks of each ledger in each history.
    pub fn run(&mut self, count: u64, writers: &mut [&mut Writer]) {
        let records = Vec::from_iter((0..count).flat_map(|_| {
            self.seconds += BLOCK_SECONDS;
            let mut both = [self.at_venue(), self.at_home()];
            both.iter_mut().for_each(|(_, it)| it.block.stamp = Stamp(self.seconds * 1_000_000));
            both
        }));
        writers.iter_mut().for_each(|writer| writer.store(&records).unwrap());
        self.inputs.push(Input::Records(records));
    }

    /// Restores the venue from a backup of block `kept`.
    pub fn restore(&mut self, kept: u64, writers: &mut [&mut Writer]) -> Result<(), Error> {
        let restores = [&self.restores[..], &[Restore { kept, stamp: self.now() }]].concat();
        writers.iter_mut().try_for_each(|it| it.rewind(LedgerId::VENUE, &restores, &[]))?;
        self.books.truncate(kept as usize + 1);
        self.inputs.push(Input::Restores(restores.clone()));
        self.restores = restores;
        Ok(())
    }

    pub fn now(&self) -> Stamp {
        Stamp(self.seconds * 1_000_000)
    }

    fn at_venue(&mut self) -> (LedgerId, Record) {
        let (mut books, mut activity) = (self.books.last().unwrap().clone(), Activity::default());
        // Ada is busy, Bob is not, and the third trader is seldom seen.
        for (account, most) in TRADERS.into_iter().zip([24, 2, 1]) {
            let is_seen = most > 1 || self.random.random_ratio(1, 8);
            for _ in 0..self.random.random_range(0..=most) * u32::from(is_seen) {
                let (id, name) = (self.orders.len() as u64, self.random.random_range(0..400));
                let price = self.random.random_range(90..110);
                let order = TestOrder { name, price, ..TestOrder::new(account, id, 2) };
                self.orders.push(order);
                activity = activity.and(match self.random.random_range(0..4) {
                    0 => order.is_cancelled(),
                    1 => order.rests().and(order.fills(2)).and(order.left(0, OrderChange::Filled)),
                    _ => order.takes(2),
                });
            }
        }
        let (ledger, mut record) = activity.in_block(self.books.len() as u64);
        for event in &mut record.effects.events {
            if let Event::Fill { account, fill } = event {
                fill.realised = Usd::whole(self.random.random_range(-5..5));
                if self.random.random_ratio(1, 30) {
                    fill.kind = FillKind::Liquidation;
                }
                fill.cash = books.add(*account, fill.realised - fill.fee);
                books.add(Key::FUND, fill.fee);
                let (size, cost) = books.positions.entry(*account).or_default();
                (*size, *cost) = (*size + fill.size, *cost + fill.notional + fill.realised);
            }
        }
        let (market, events) =
            (MarketId(self.random.random_range(0..2)), &mut record.effects.events);
        let markets =
            vec![MarketPrice { market, price: Price::whole(self.random.random_range(90..110)) }];
        events.push(Event::Prices { markets, assets: vec![] });
        if self.random.random_ratio(1, 5) {
            let (per_contract, change) = ("0.5".parse().ok(), usd("0.25"));
            events.push(Event::Funding {
                market,
                rate: Rate::ZERO,
                per_lot: change,
                per_contract,
                open: None,
            });
            let (account, reason) = (Key::FUND, CashReason::Rounding);
            events.push(Event::Cash { account, reason, change, cash: books.add(account, change) });
        }
        self.books.push(books);
        (ledger, record)
    }

    fn at_home(&mut self) -> (LedgerId, Record) {
        (self.home_block, self.free) = (self.home_block + 1, self.free + 1);
        let (kind, amount, free) =
            (TransferKind::Minted, Amount::whole(1), Amount::whole(self.free));
        let minted = Event::Transfer { owner: ADA, asset: FERRO, kind, amount, free };
        let (_, mut record) = block(self.home_block, vec![minted]);
        let lien = LienId { serial: self.random.random_range(0..LIENS), ..LIEN };
        let mut proof = self.proof.clone();
        proof.run.messages = vec![Payload::of(&Message::Drop { lien, amount: free })];
        record.block.proofs.push(proof);
        record.effects.deliveries.push(Delivery { proof: 0, before: Frontier::default() });
        (FERROW, record)
    }

    /// The venue's statement, with the account as the venue has it now.
    pub fn statement(
        &self,
        history: &History,
        account: Key,
        period: Period,
    ) -> Result<String, Error> {
        let books = self.books.last().unwrap();
        let at =
            BlockInfo { number: self.venue_block(), stamp: self.now(), ..BlockInfo::default() };
        let cash = books.cash.get(&account).copied().unwrap_or_default();
        let (market, [unrealised, funding]) = (MarketId(0), [Usd::ZERO; 2]);
        let held = |&(size, cost)| Position {
            market,
            size,
            cost,
            unrealised,
            funding,
            liquidation_price: None,
        };
        let positions = Vec::from_iter(books.positions.get(&account).map(held));
        let margin = Margin { cash, balance: cash, ..Margin::default() };
        let closing = Closing { at, margin, positions, names: history.names()? };
        csv(history.statement(account, period, Some(closing)))
    }

    pub fn collateral(&self, history: &History, period: Period) -> Result<String, Error> {
        let at = BlockInfo { number: self.home_block, stamp: self.now(), ..BlockInfo::default() };
        let balances = vec![Balance { asset: FERRO, free: Amount::whole(self.free) }];
        let holdings = Holdings { balances, ..Holdings::default() };
        csv(history.collateral_statement(ADA, period, vec![Some((at, holdings))], &[]))
    }

    /// Every kind of answer, each on a line of its own.
    pub fn answers(&self, history: &History) -> Vec<String> {
        let (mut all, now) = (vec![], self.seconds);
        let mut note = |answer: &dyn std::fmt::Debug| all.push(format!("{answer:?}"));
        let (market, liens) = (MarketId(0), (0..LIENS).map(|serial| LienId { serial, ..LIEN }));
        let late = Period { from: Some(Stamp(now * 900_000)), to: None };
        for period in
            [Period::default(), seconds(now / 4, now / 2), seconds(now / 2, now - 5), late]
        {
            for account in TRADERS.into_iter().chain([Key::FUND]) {
                note(&self.statement(history, account, period).unwrap());
                let filter = Filter { period, ..Filter::of_kind(Kind::Fill) };
                note(&pages_of(70, |it| history.account(account, filter, it)));
                let finished = || Finished { period, ..Finished::default() };
                note(&pages_of(200, |it| history.finished_orders(account, finished(), it)));
            }
            note(&self.collateral(history, period).unwrap());
            note(&pages_of(3, |it| history.funding(market, period, it)));
        }
        note(&pages_of(90, |it| history.account(ADA, Filter::default(), it)));
        note(&pages_of(7, |it| history.liquidations(it)));
        let minutes = Interval::new(Span::seconds(60)).unwrap();
        note(&pages_of(99, |it| history.candles(market, minutes, Period::default(), it)));
        note(&pages_of(99, |it| history.mark_candles(market, minutes, Period::default(), it)));
        note(&pages_of(4, |it| history.receipts(LienId { serial: 1, ..LIEN }, it)));
        for receipt in pages_of(9, |it| history.receipts_of(&liens.clone().collect(), it)).concat()
        {
            note(&(&receipt, history.excerpt(receipt.id).unwrap().unwrap()));
        }
        for order in self.orders.iter().step_by(7) {
            let names = [OrderRef::Id(OrderId(order.id)), order.client_id()];
            note(&names.map(|name| history.order(order.account, name).unwrap()));
        }
        all
    }
}

impl Books {
    fn add(&mut self, account: Key, change: Usd) -> Usd {
        *self.cash.entry(account).and_modify(|cash| *cash += change).or_insert(change)
    }
}

fn csv(statement: Result<Statement, Error>) -> Result<String, Error> {
    Ok(String::from_utf8(statement?.collect::<Result<Vec<_>, _>>()?.concat()).unwrap())
}

#[track_caller]
pub fn assert_same(answers: &[String], expected: &[String]) {
    assert_eq!(answers.len(), expected.len());
    for (number, (answer, expected)) in answers.iter().zip(expected).enumerate() {
        assert_eq!(answer, expected, "answer {number}");
    }
}
