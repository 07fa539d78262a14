//! Random histories: crashes, stale links, late seizures, jumps of the clock and absurd numbers.
//!
//! `VENUE_SEEDS=5000 cargo test -p tidewater-venue histories` runs more of them.

use std::collections::BTreeSet;

use ledger::Rules;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_venue::Venue;
use wire::*;

use crate::desk::*;

const BLOCKS: usize = 300;
pub const TRADERS: [char; 10] = ['A', 'B', 'C', 'D', 'E', 'F', 'G', 'H', 'I', 'J'];

pub struct History {
    pub desk: Desk,
    pub random: ChaCha8Rng,
    /// Whether numbers are drawn from their whole ranges.
    absurd: bool,
    /// Whether the fund gets deposits, which keep deficits away.
    funded: bool,
    /// Whether reserves fall short.
    has_shortages: bool,
}

pub fn seeds() -> impl Iterator<Item = u64> {
    let count = std::env::var("VENUE_SEEDS").map_or(24, |count| count.parse().unwrap());
    (0..count).inspect(|seed| println!("seed {seed}"))
}

impl History {
    pub fn new(seed: u64, absurd: bool) -> Self {
        let desk = Desk::with(|it| {
            it.protocol.seizure_window = Span::seconds(10);
            it.venue.settlement_interval = Span::seconds(20);
            it.markets[0].open_interest_cap = Size::MAX;
            it.markets[1] =
                Market { lot: n("1"), tick: n("0.000001"), ..Market::standard(SOL, "SOL") };
            it.markets
                .extend([2, 3, 4].map(|id| Market::standard(MarketId(id), &format!("M{id}"))));
        });
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self { desk, random, absurd, funded: true, has_shortages: false }
    }

    /// A number from 1 to `usual`, or in an absurd history sometimes one of any size.
    fn number(&mut self, usual: u64) -> u64 {
        match self.absurd && self.random.random_ratio(1, 4) {
            true => self.random.random::<u64>() >> self.random.random_range(0..64),
            false => self.random.random_range(1..=usual.max(1)),
        }
    }

    fn one_in(&mut self, chances: u32) -> bool {
        self.random.random_ratio(1, chances)
    }

    /// Moves the world, and returns how long the next block takes to come and what is in it.
    pub fn draw(&mut self) -> (Span, Vec<(Key, Action)>) {
        self.move_prices();
        for link in 0..4 {
            let fresh = self.desk.fresh[link];
            self.desk.fresh[link] ^= self.one_in(if fresh { 150 } else { 15 });
        }
        self.desk.reporting ^= self.one_in(if self.desk.reporting { 100 } else { 10 });
        self.desk.dead_feeds ^= self.one_in(if self.desk.dead_feeds { 60 } else { 120 });
        if self.has_shortages && self.one_in(12) {
            self.report_reserve();
        }
        self.deliver();
        self.deliver();
        let actions = (0..6).filter_map(|_| self.act()).collect();
        let after = match self.random.random_range(0..150) {
            0 => Span::seconds(self.random.random_range(3..20)),
            _ => Span::millis(self.random.random_range(1..400)),
        };
        if self.one_in(100) {
            self.desk.stalled.0 += after.0;
        }
        self.desk.interrupted = after > Span::millis(390);
        (after, actions)
    }

    fn move_prices(&mut self) {
        for index in 0..self.desk.marks.len() + 2 {
            let reach = if self.one_in(60) { 250_000 } else { 4_000 };
            let step = self.random.random_range(-reach..=reach);
            let wild = (self.absurd && self.one_in(40)).then(|| self.number(1_000_000_000));
            let price = match index.checked_sub(2) {
                Some(market) => &mut self.desk.marks[market],
                None => &mut self.desk.prices[index + 1],
            };
            let moved = wild.unwrap_or((price.wide() * (MICRO + step) / MICRO) as u64);
            *price = Price(moved).clamp(Price(1), Price::MAX);
        }
    }

    fn report_reserve(&mut self) {
        let asset = AssetId(self.random.random_range(0..4));
        let backed = n(["0", "0.3", "0.97", "0.99", "1", "1", "1"][self.random.random_range(0..7)]);
        self.desk.inbox.push((ledger_of(asset), Message::Reserve { asset, backed }));
    }

    fn amount_of(&mut self, asset: AssetId) -> Amount {
        Amount(self.number(if asset == ETH { 2_000_000 } else { 4_000_000_000 }))
    }

    /// Something about one trader arrives from a collateral ledger.
    fn deliver(&mut self) -> Option<()> {
        let name = *TRADERS.choose(&mut self.random)?;
        let (account, asset) = (self.desk.account(name), AssetId(self.random.random_range(0..4)));
        let (amount, life) =
            (self.amount_of(asset), Span::seconds(self.random.random_range(15..90)));
        match self.random.random_range(0..23) {
            0..5 => _ = self.desk.queue_lock(key(name), asset, amount, life),
            5..9 => self.desk.queue_top_up(
                name,
                account.claims.choose(&mut self.random)?.lien,
                "0.5",
                life,
            ),
            9 if self.funded => {
                self.desk.inbox.push((ledger_of(asset), Message::PoolFunded { asset, amount }))
            }
            _ => {
                let seizure = account.seizures.choose(&mut self.random)?;
                let result =
                    Message::SeizureResult { seizure: seizure.id, executed: !self.one_in(8) };
                self.desk.inbox.push((seizure.lien.ledger, result));
            }
        }
        Some(())
    }

    pub fn act(&mut self) -> Option<(Key, Action)> {
        let name = *TRADERS.choose(&mut self.random)?;
        let (account, asset) = (self.desk.account(name), AssetId(self.random.random_range(0..4)));
        let (amount, claim) = (self.amount_of(asset), account.claims.choose(&mut self.random));
        let action = match self.random.random_range(0..77) {
            0..4 => Action::Release { lien: claim?.lien, amount: self.one_in(2).then_some(amount) },
            4..9 => Action::Payout {
                asset,
                value: Usd(self.number(200_000_000).into()),
                cut_max: Rate::ONE,
            },
            9 => {
                Action::DeadMansSwitch { account: None, after: Some(Span(self.number(9_000_000))) }
            }
            10..17 => {
                let order = OrderRef::Id(account.orders.choose(&mut self.random)?.id);
                trade([Instruction::Cancel { order }])
            }
            17..21 => {
                let open = account.orders.choose(&mut self.random)?;
                let (price, size) = self.price_and_size(open.order.market, &account);
                let order = OrderRef::Id(open.id);
                trade([match self.random.random_range(0..8) {
                    0 => Instruction::CancelAll {
                        market: self.one_in(2).then_some(open.order.market),
                    },
                    1..4 => Instruction::Amend { order, price, size },
                    _ => Instruction::Modify {
                        order,
                        price: self.one_in(2).then_some(price),
                        total: self.one_in(2).then_some(size),
                        trigger: self.one_in(4).then_some(price),
                    },
                }])
            }
            _ => place(self.order(&account)),
        };
        Some((key(name), action))
    }

    fn price_and_size(&mut self, market: MarketId, account: &Account) -> (Price, Size) {
        let Market { tick, lot, .. } = self.desk.deployment.markets[market.index()];
        let mark = self.desk.marks[market.index()].0;
        let price = mark - mark / 50 + self.random.random_range(0..=mark / 25);
        let affordable = account.margin.free.0.max(MICRO * 20) * 12 * MICRO / i128::from(mark);
        let size = self.number(affordable.min(Size::MAX.wide()) as u64) as i64;
        (Price(price - price % tick.0), Size(size - size % lot.0))
    }

    fn order(&mut self, account: &Account) -> NewOrder {
        let market = MarketId(self.random.random_range(0..5) / self.random.random_range(1..3));
        let (price, size) = self.price_and_size(market, account);
        let side = if self.one_in(2) { Side::Buy } else { Side::Sell };
        let kind = match self.one_in(4) {
            true => OrderKind::Market { slippage: Rate(self.number(80_000) as i64) },
            false => OrderKind::Limit { price },
        };
        let trigger = self.one_in(15).then_some(Trigger::Stop { mark: price });
        NewOrder {
            reduce_only: self.one_in(10),
            trigger,
            ..NewOrder::new(market, side, size, kind)
        }
    }
}

/// A word for each kind of thing that the histories must have reached.
pub fn kind_of(event: &Event) -> Option<String> {
    Some(match event {
        Event::Trade { kind, .. } => format!("{kind:?}"),
        Event::Seizure { seizure, .. } => format!("Seize{:?}", seizure.reason),
        Event::Claim { change, .. } => format!("{change:?}"),
        Event::Cash { reason, .. } => format!("{reason:?}").split(' ').next()?.to_owned(),
        _ => return None,
    })
}

#[test]
fn money_is_conserved_and_events_rebuild_every_account() {
    let kinds = "Deleverage Funding Lapse Lapsed LateSeizure Liquidation Locked Order Payout PayoutCut \
         PoolFunded Released Repayment Restated Rounding SeizeBreach SeizeHeld SeizeLapse SeizePoolShort SeizeRelease SeizeSettlement Seized \
         Seizure Stage Takeover WriteDown WrittenOff";
    // Held units are rare, so spare seeds run until every kind has been reached.
    let (mut reached, spare) = (BTreeSet::new(), u64::MAX - 400..u64::MAX);
    for (seed, funded) in
        seeds().chain(spare.clone()).flat_map(|seed| [(seed, true), (seed, false)])
    {
        if spare.contains(&seed) && reached.len() == kinds.split(' ').count() {
            break;
        }
        let mut history = History { funded, ..History::new(seed, false) };
        for _ in 0..BLOCKS {
            let (after, actions) = history.draw();
            history.desk.block_after(after, actions);
            reached.extend(history.desk.events.iter().filter_map(kind_of));
        }
        history.desk.finish_work();
    }
    assert_eq!(Vec::from_iter(reached).join(" "), kinds);
}

#[test]
fn absurd_numbers_never_panic_or_unbalance_the_books() {
    for seed in seeds() {
        let mut history = History::new(seed, true);
        for _ in 0..BLOCKS {
            let (after, actions) = history.draw();
            history.desk.block_after(after, actions);
        }
        history.desk.finish_work();
    }
}

/// Runs a history twice, passing the twin's venue through `pass` before every block.
fn assert_twin_agrees(mut history: History, pass: fn(&Venue) -> Venue) {
    let mut twin = history.desk.venue.clone();
    for _ in 0..BLOCKS {
        let (after, actions) = history.draw();
        let mut other = history.desk.clone();
        (other.venue, other.shadow) = (pass(&twin), None);
        let outcomes = history.desk.block_after(after, actions.clone());
        assert_eq!(other.block_after(after, actions), outcomes);
        assert_eq!((&other.events, &other.sent), (&history.desk.events, &history.desk.sent));
        assert_eq!(other.work, history.desk.work, "the ledger's state counts the steps");
        assert_eq!(other.venue.has_work(), history.desk.venue.has_work());
        assert!(encode(&other.venue) == encode(&history.desk.venue), "the states differ");
        twin = other.venue;
    }
}

fn assert_twins_agree(pass: fn(&Venue) -> Venue) {
    for seed in seeds() {
        let mut history = History::new(seed, seed % 4 == 3);
        history.desk.shadow = None;
        assert_twin_agrees(history, pass);
    }
}

/// The other histories have no overtime. Some doubts outlast the shorter one here, and none the longer.
#[test]
fn in_overtime_money_is_conserved_and_a_restart_changes_nothing() {
    for seed in seeds() {
        let mut history = History::new(seed, seed % 3 == 2);
        let span = [Span::seconds(8), OVERTIME_USUAL][seed as usize % 2];
        let overtime = Overtime { from: Height(1), heights: span.0 / PACE.0 };
        let desk = &mut history.desk;
        desk.inbox.extend(desk.peers.iter().map(|it| (it.ledger, Message::Overtime { overtime })));
        assert_twin_agrees(history, reload);
    }
}

#[test]
fn under_short_reserves_money_is_conserved_and_a_restart_changes_nothing() {
    for seed in seeds() {
        let history = History { has_shortages: true, ..History::new(seed, seed % 4 == 3) };
        assert_twin_agrees(history, reload);
    }
}

/// A clone knows no account's slack, so it scans them all.
#[test]
fn rechecking_by_slack_finds_exactly_what_a_full_scan_finds() {
    assert_twins_agree(Clone::clone);
}

#[test]
fn a_restored_venue_behaves_exactly_as_one_that_never_stopped() {
    assert_twins_agree(reload);
}

/// With so many accounts and breaches, each round of them takes several blocks.
#[test]
fn a_round_of_a_large_crowd_goes_the_same_way_with_or_without_the_watch() {
    let (mut desk, mut random) = (Desk::new(), ChaCha8Rng::seed_from_u64(1));
    desk.shadow = None;
    let crowd = ('\u{1000}'..).take(9_000).map(key);
    for trader in crowd.clone() {
        desk.queue_lock(trader, ALT, Amount(random.random_range(80_000_000..140_000_000)), DAY);
    }
    desk.lock('B', USD, "10000000");
    desk.place('B', limit(Side::Sell, "90000", "100")).unwrap();
    desk.block_after(PACE, crowd.map(|it| (it, place(market_order(Side::Buy, "10")))).collect());
    for block in 0..60 {
        desk.marks[0] -= n("0.1");
        let (mut scanning, after) =
            (desk.clone(), Span::millis(if block % 4 == 0 { 100 } else { 1 }));
        scanning.block_after(after, vec![]);
        desk.block_after(after, vec![]);
        assert_eq!(scanning.work, desk.work);
        assert!(scanning.events == desk.events && encode(&scanning.venue) == encode(&desk.venue));
    }
    assert!(desk.risk().breaches > 9_000);
}
