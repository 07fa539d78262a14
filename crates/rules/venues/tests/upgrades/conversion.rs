//! A venue becomes the same venue of the next layout, however far its conversion was prepared.

use std::collections::BTreeSet;

use ledger::{Context, LinkState, Peer, Progress, Rules};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use table::{Changes, Part, RowHashes};
use tidewater_venues::Versioned;
use wire::*;

const SEEDS: u64 = 40;
const HOME: LedgerId = LedgerId(1);
const SALT: AssetId = AssetId(0);
const BTC: MarketId = MarketId(0);
/// Trader 0 has more claims than one step converts.
const TRADERS: u8 = 12;

/// Traffic that often empties and reuses the places of accounts and orders, and moves liens between them.
struct Traffic {
    deployment: Deployment,
    random: ChaCha8Rng,
    context: Context,
    inbox: Vec<(LedgerId, Message)>,
    commands: Vec<Command>,
}

fn key(trader: u8) -> Key {
    Key([trader + 10; 32])
}

impl Traffic {
    fn new(seed: u64, version: Version) -> (Self, Versioned) {
        let mut deployment = fixtures::deployment(1);
        deployment.venue.settlement_interval = Span::seconds(2);
        let mut venue = Versioned::found(&deployment, LedgerId::VENUE);
        venue.convert_to(version);
        let bound = Bound { proven: Height(1), upper: Some(Height(3)), fresh: true };
        let peers = vec![Peer { ledger: HOME, bound, ..Peer::default() }];
        let context = Context { version, allowance: 200, peers, ..Context::default() };
        let random = ChaCha8Rng::seed_from_u64(seed);
        let mut traffic = Self { deployment, random, context, inbox: vec![], commands: vec![] };
        (0..150).for_each(|number| traffic.lock(0, number));
        (traffic, venue)
    }

    fn send(&mut self, signer: Key, action: Action) {
        let (deployment, request) = (self.deployment.id, RequestId([0; 16]));
        let (ledger, deadline) = (LedgerId::VENUE, self.context.block.stamp);
        self.commands.push(Command { deployment, ledger, signer, request, deadline, action });
    }

    /// Locks, tops up or extends a trader's lien with this `number`.
    fn lock(&mut self, trader: u8, number: u64) {
        let lien = LienId { ledger: HOME, serial: 1_000 * u64::from(trader) + number };
        let (owner, added) = (key(trader), Amount::whole(100));
        let expiry = Height(self.random.random_range(500_000..600_000));
        self.inbox.push((HOME, Message::Locked { lien, owner, asset: SALT, added, expiry }));
    }

    fn account(&self, venue: &Versioned, trader: u8) -> Account {
        let view = venue.query(self.context.clone(), &Query::Account { account: key(trader) });
        let Ok(View::Account(account)) = view else { panic!("{view:?}") };
        *account
    }

    fn act(&mut self, venue: &Versioned) -> Option<()> {
        let trader = self.random.random_range(0..TRADERS);
        let account = self.account(venue, trader);
        let trade = |instruction| Action::Trade { account: None, instructions: vec![instruction] };
        // Half of the traders place no order, so their accounts often close.
        match self.random.random_range(0..if trader < TRADERS / 2 { 10 } else { 4 }) {
            0 | 4 => {
                let number = self.random.random_range(0..2);
                self.lock(trader, number);
            }
            1..4 => {
                let lien = account.claims.choose(&mut self.random)?.lien;
                self.send(key(trader), Action::Release { lien, amount: None });
            }
            5 => {
                let seizure = account.seizures.choose(&mut self.random)?.id;
                let executed = self.random.random();
                self.inbox.push((HOME, Message::SeizureResult { seizure, executed }));
            }
            6 => self.send(key(trader), trade(Instruction::CancelAll { market: None })),
            _ => {
                let side = *[Side::Buy, Side::Sell].choose(&mut self.random)?;
                let price = Price::whole(self.random.random_range(97..=103));
                let order = NewOrder {
                    reduce_only: self.random.random_ratio(1, 4),
                    client_id: Some(ClientOrderId([self.random.random_range(0..3); 16])),
                    ..NewOrder::new(BTC, side, Size::whole(1), OrderKind::Limit { price })
                };
                self.send(key(trader), trade(Instruction::Place { order }));
            }
        }
        Some(())
    }

    /// A repair whose statement has nothing, which removes every claim and total.
    fn lose_everything(&mut self) {
        let (keys, cash_max) = (fixtures::key_set("link", HOME), Usd::whole(1_000_000));
        let repair = Repair { peer: HOME, epoch: 1, own_keys: keys, peer_keys: keys, cash_max };
        (self.context.repairs, self.context.peers[0].state) = (vec![repair], LinkState::Restating);
        self.inbox.push((HOME, Message::StatementEnd { height: Height(1) }));
    }

    /// Runs one more block on each of the `venues`, which must do the same with it.
    fn block(&mut self, venues: &mut [Versioned]) {
        self.context.block.stamp.0 += Span::millis(50).0;
        let shown = with_views(&venues[0]);
        (0..6).for_each(|_| _ = self.act(&shown));
        let markets = vec![MarketPrice { market: BTC, price: Price::whole(100) }];
        let assets = vec![AssetPrice { asset: SALT, price: Price::whole(1) }];
        let (report, stamp) = (Action::Report { markets, assets }, self.context.block.stamp);
        let report = report.timed_for(self.context.version, Echo { term: 0, stamp }, stamp);
        for reporter in self.deployment.venue.reporters.clone() {
            self.send(reporter, report.clone());
        }
        if self.random.random_ratio(1, 150) {
            self.lose_everything();
        }
        let (inbox, commands) =
            (std::mem::take(&mut self.inbox), std::mem::take(&mut self.commands));
        let results = Vec::from_iter(venues.iter_mut().map(|venue| {
            let mut context = self.context.clone();
            let outcomes = venue.execute(&mut context, &inbox, &Vec::from_iter(&commands));
            (context.events, outcomes, context.sent, context.work)
        }));
        (self.context.repairs, self.context.peers[0].state) = (vec![], LinkState::Open);
        results.iter().for_each(|result| assert_eq!(*result, results[0]));
    }

    /// Answers that go through the indexes.
    fn views(&self, venue: &Versioned) -> Vec<Result<View, Refusal>> {
        let accounts = (0..TRADERS).map(|trader| Query::Account { account: key(trader) });
        let others =
            [Query::Risk, Query::Claims { from: 0 }, Query::Totals { peer: HOME, after: None }];
        let book = [Query::Book { market: BTC, depth: 20 }];
        accounts
            .chain(others)
            .chain(book)
            .map(|query| venue.query(self.context.clone(), &query))
            .collect()
    }
}

/// The encoding, and what replicas compare of the tables.
fn stored(venue: &mut Versioned) -> (Vec<u8>, table::Digest, u32) {
    let (mut changes, _) = Changes::begin(venue.tables(), Part::WHOLE);
    let mut hashes = RowHashes::default();
    changes.step(venue.tables(), usize::MAX).store(&mut hashes, &mut std::io::sink()).unwrap();
    (encode(venue), hashes.digest(Default::default()), venue.counted_rows())
}

/// A copy that answers queries, which version 3 does not.
fn with_views(venue: &Versioned) -> Versioned {
    let mut copy = venue.clone();
    copy.convert_to(Version::V4);
    copy
}

fn reloaded(venue: &Versioned) -> Versioned {
    let mut loaded: Versioned = decode(&encode(venue)).unwrap();
    loaded.reindex().unwrap();
    loaded
}

#[test]
fn a_prepared_conversion_from_version_3_gives_the_same_state_answers_and_blocks() {
    check_conversion(Version::V3, Version::V4);
}

#[test]
fn a_prepared_conversion_from_version_5_gives_the_same_state_answers_and_blocks() {
    check_conversion(Version::V5, Version::V6);
}

fn check_conversion(from: Version, to: Version) {
    let mut rounds_seen = BTreeSet::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let (mut traffic, mut old) = Traffic::new(seed, from);
        let (mut conversion, mut rounds) = (old.begin_conversion(to).unwrap(), 0);
        let pace = [0.01, 0.1, 0.5, 0.8][seed as usize % 4];
        for _ in 0..traffic.random.random_range(50..200) {
            traffic.block(std::slice::from_mut(&mut old));
            while traffic.random.random_bool(pace) {
                rounds += u32::from(matches!(conversion.step(&mut old), Progress::NewRound { .. }));
            }
            if traffic.random.random_ratio(1, 20) {
                stored(&mut old);
            }
        }
        let (before, mut unprepared) = (traffic.views(&with_views(&old)), reloaded(&old));
        unprepared.convert_to(to);
        // Loading builds every index afresh, and shares no code with the conversion.
        let mut venues = [reloaded(&unprepared), unprepared, conversion.finish(&mut old)];
        venues.iter().for_each(|venue| assert_eq!(traffic.views(venue), before));

        traffic.context.version = to;
        for number in 0..30 {
            let [loaded, unprepared, prepared] = venues.each_mut().map(stored);
            assert!(prepared == unprepared && loaded == unprepared, "before block {number}");
            if number == 20 {
                // That closes positions in the order of the market's holders.
                let operation =
                    Box::new(Operation::Delist { market: BTC, price: Price::whole(100) });
                traffic.send(key(0), Action::Operate { operation });
            }
            traffic.block(&mut venues);
        }
        assert!(
            (0..TRADERS).all(|trader| traffic.account(&venues[2], trader).positions.is_empty())
        );
        rounds_seen.insert(rounds.min(2));
    }
    assert_eq!(rounds_seen, [0, 1, 2].into());
}

#[test]
fn void_orders_that_have_left_a_book_do_not_come_back() {
    let (mut traffic, old) = Traffic::new(1, Version::V5);
    let mut old = [old];
    // These two never act at random.
    let (maker, taker) = (TRADERS, TRADERS + 1);
    [maker, taker].into_iter().for_each(|trader| traffic.lock(trader, 0));
    (0..5).for_each(|_| traffic.block(&mut old));
    let trade = |instructions| Action::Trade { account: None, instructions };
    let place = |side, price| {
        let kind = OrderKind::Limit { price: Price::whole(price) };
        Instruction::Place { order: NewOrder::new(BTC, side, Size(100_000), kind) }
    };
    traffic.send(key(maker), trade(vec![place(Side::Sell, 104); 40]));
    traffic.send(key(taker), trade(vec![place(Side::Sell, 105)]));
    traffic.block(&mut old);
    traffic.context.allowance = 1;
    traffic.send(key(maker), trade(vec![Instruction::CancelAll { market: None }]));
    traffic.block(&mut old);
    traffic.send(key(taker), trade(vec![place(Side::Buy, 104); 20]));
    traffic.block(&mut old);

    let [Versioned::V5(frozen)] = &old else { panic!("it runs version 5") };
    assert!(!frozen.books[BTC].depth.set_aside.0.is_empty(), "no order was set aside");
    let [mut venue] = old;
    let before = traffic.views(&venue);
    venue.convert_to(Version::V6);
    assert_eq!(traffic.views(&venue), before);

    (traffic.context.version, traffic.context.allowance) = (Version::V6, 200);
    let mut venues = [reloaded(&venue), venue];
    (0..5).for_each(|_| traffic.block(&mut venues));
}

#[test]
fn the_first_cut_after_the_conversion_to_version_6_holds_every_row_that_has_moved() {
    let (mut traffic, mut venue) = Traffic::new(1, Version::V5);
    (0..200).for_each(|_| traffic.block(std::slice::from_mut(&mut venue)));
    let Versioned::V5(old) = &mut venue else { panic!("it runs version 5") };
    old.treasury.repairs.all_totals().for_each(|it| it.add_paid(key(0), AssetId(0), Amount(1)));
    let mut hashes = RowHashes::default();
    for version in [Version::V5, Version::V6] {
        venue.convert_to(version);
        let (mut changes, _) = Changes::begin(venue.tables(), table::Refresh::Unsaved);
        changes.step(venue.tables(), usize::MAX).store(&mut hashes, &mut std::io::sink()).unwrap();
    }
    assert_eq!(hashes.digest(Default::default()), stored(&mut venue).1);
}

#[test]
fn a_write_down_that_version_5_has_begun_is_finished() {
    use venue_v5::loss::write_down::Round;
    use venue_v5::state::account::AccountId;

    let (mut traffic, mut venue) = Traffic::new(1, Version::V5);
    (0..200).for_each(|_| traffic.block(std::slice::from_mut(&mut venue)));
    let balances =
        Vec::from_iter((0..TRADERS).map(|it| traffic.account(&venue, it).margin.balance));
    let gains: Usd = balances.iter().map(|it| (*it).max(Usd::ZERO)).sum();
    let Versioned::V5(old) = &mut venue else { panic!("it runs version 5") };
    let round = Round { next: AccountId(1), gains, loss: Some(Usd(gains.0 / 2)) };
    (old.treasury.write_downs.round, old.shared.pause) = (Some(round), Some(Pause::WriteDown));
    old.traders.queues.proceeds.gains_remain = true;
    venue.convert_to(Version::V6);
    (traffic.context.version, traffic.context.allowance) = (Version::V6, 200);
    let mut venues = [reloaded(&venue), venue];
    traffic.block(&mut venues);
    let given: Usd = (0..TRADERS).map(|it| traffic.account(&venues[0], it).written_down).sum();
    assert!(gains > Usd::whole(1) && (given.0 - gains.0 / 2).abs() < 100, "{given} of {gains}");
}
