//! Random commands of several instructions, from owners and agents of rich and nearly empty accounts,
//! in blocks with hardly any allowance for background work.
//!
//! `VENUE_SEEDS=5000 cargo test -p tidewater-venue mixed` runs more of them.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use super::authorisation::{agent, approve};
use crate::desk::*;
use crate::histories::seeds;

const POOR: [char; 4] = ['A', 'B', 'C', 'D'];
/// Each of its orders has a stop-loss, which it never cancels or changes.
const CAREFUL: char = 'E';
const RICH: [char; 3] = [CAREFUL, 'F', 'G'];
const BLOCKS: usize = 100;

struct Traffic {
    desk: Desk,
    random: ChaCha8Rng,
    agents: [Key; 3],
}

impl Traffic {
    fn new(seed: u64) -> Self {
        let mut desk = Desk::with(|it| it.venue.order_value_min = n("0.1"));
        desk.fund_pool(USD, "10000");
        desk.join(&RICH.map(|name| (name, USD, "10000")));
        Self { desk, random: ChaCha8Rng::seed_from_u64(seed), agents: [0, 1, 2].map(agent) }
    }

    fn below(&mut self, end: u64) -> u64 {
        self.random.random_range(0..end)
    }

    fn price(&mut self, market: MarketId) -> Price {
        let price = self.desk.marks[market.index()].0 * (955 + self.below(91)) / 1_000;
        Price(price - price % 100_000)
    }

    fn size(&mut self) -> Size {
        Size(50_000 << self.below(3))
    }

    fn order(&mut self) -> NewOrder {
        let market = MarketId(self.below(2) as u16);
        let (price, mark) = (self.price(market), self.price(market));
        let kind = match self.below(8) {
            0 => OrderKind::PostOnly { price },
            1 => OrderKind::ImmediateOrCancel { price },
            2..5 => OrderKind::Market { slippage: n("0.05") },
            _ => OrderKind::Limit { price },
        };
        let triggers = [Trigger::Stop { mark }, Trigger::TakeProfit { mark }];
        let side = [Side::Buy, Side::Sell][self.below(2) as usize];
        NewOrder {
            trigger: triggers.get(self.below(10) as usize).copied(),
            reduce_only: self.below(4) == 0,
            ..NewOrder::new(market, side, self.size(), kind)
        }
    }

    fn instruction(&mut self, account: &Account) -> Instruction {
        let (new, old) = (self.order(), account.orders.choose(&mut self.random));
        let order = OrderRef::Id(old.map_or(OrderId(0), |it| it.id));
        let (price, size) = (self.price(old.map_or(BTC, |it| it.order.market)), self.size());
        let instruction = match self.below(12) {
            0 => Instruction::Cancel { order },
            1 => Instruction::CancelAll { market: Some(new.market) },
            2 => Instruction::CancelAll { market: None },
            3 => Instruction::Amend { order, price, size },
            4 => {
                Instruction::Modify { order, price: None, total: Some(size), trigger: Some(price) }
            }
            _ => Instruction::Place { order: new },
        };
        if self.below(2) == 0 {
            return instruction;
        }
        let mark = self.desk.marks[new.market.index()];
        fixtures::with_options(instruction, |_| mark, self.desk.now, |end| self.below(end))
    }

    /// Closes all, which may cost a poor account its agents before the last instruction has its turn.
    fn leave(account: &Account) -> Action {
        let close = |market| {
            let held = account.positions.iter().find(|it| it.market == market);
            let side =
                if held.is_some_and(|it| it.size > Size::ZERO) { Side::Sell } else { Side::Buy };
            Instruction::Place {
                order: NewOrder { market, reduce_only: true, ..market_order(side, "10") },
            }
        };
        let cancel = Instruction::CancelAll { market: None };
        trade([cancel, close(BTC), close(SOL), cancel])
    }

    fn command(&mut self, name: char) -> (Key, Action) {
        let account = self.desk.account(name);
        let action = match self.below(10) {
            _ if name == CAREFUL => {
                let order = NewOrder { reduce_only: false, side: Side::Buy, ..self.order() };
                let stop_loss = Some(self.price(order.market));
                let take_profit = (self.below(2) == 0).then(|| self.price(order.market));
                let bracket = Some(Bracket { take_profit, stop_loss, slippage: n("0.05") });
                trade([Instruction::place(order, OrderOptions { bracket, ..Default::default() })])
            }
            0 => {
                let life = [None, Some(Span(0)), Some(PACE), Some(DAY)][self.below(4) as usize];
                return (key(name), approve(self.below(3) as usize, life));
            }
            1 => Action::DeadMansSwitch { account: None, after: Some(Span::seconds(5)) },
            2 | 3 if POOR.contains(&name) => Self::leave(&account),
            _ => trade(Vec::from_iter((0..=self.below(5)).map(|_| self.instruction(&account)))),
        };
        match self.below(6) as usize {
            number @ 0..3 => (self.agents[number], action.on_behalf_of(key(name))),
            _ => (key(name), action),
        }
    }

    /// Moves the marks, refills the accounts that are empty, and draws the next block.
    fn draw(&mut self) -> (Span, Vec<(Key, Action)>) {
        for market in 0..2 {
            self.desk.marks[market].0 = self.desk.marks[market].0 * (990 + self.below(21)) / 1_000;
        }
        self.desk.allowance = self.below(12) as u32;
        let mut commands = vec![];
        for name in POOR {
            if self.desk.solvency(name) < n("0.3") {
                self.desk.queue_lock(key(name), USD, n("0.5"), DAY);
                let approval = |agent| Action::ApproveAgent { agent, life: Some(DAY) };
                commands.extend(self.agents.map(|it| (key(name), approval(it))));
            }
        }
        let names = [&POOR[..], &RICH].concat();
        for _ in 0..16 {
            let name = *names.choose(&mut self.random).unwrap();
            commands.push(self.command(name));
        }
        (Span::millis(1 << self.below(11)), commands)
    }
}

/// Checks that each instruction has one result, and returns the orders that those name.
fn orders_in_results(commands: &[(Key, Action)], outcomes: &[Outcome]) -> Vec<OrderId> {
    let mut orders = vec![];
    for ((_, action), outcome) in commands.iter().zip(outcomes) {
        if let (Action::Trade { instructions, .. }, Ok(Done::Traded { results })) =
            (action, outcome)
        {
            assert_eq!(results.len(), instructions.len());
            orders.extend(results.iter().filter_map(|it| match it {
                InstructionResult::Placed { order, .. } => Some(*order),
                _ => None,
            }));
        }
    }
    orders
}

fn assert_covered(account: &Account) {
    let mut stops = BTreeMap::<MarketId, Size>::new();
    for OpenOrder { order, .. } in &account.orders {
        if order.reduce_only && matches!(order.trigger, Some(Trigger::Stop { .. })) {
            *stops.entry(order.market).or_default() += order.size;
        }
    }
    for position in &account.positions {
        assert!(stops.get(&position.market) >= Some(&position.size), "{position:?} has {stops:?}");
    }
}

#[test]
fn mixed_commands_do_what_their_results_say_with_or_without_a_restart() {
    for seed in seeds() {
        let (mut traffic, mut accepted) = (Traffic::new(seed), BTreeSet::new());
        for _ in 0..BLOCKS {
            let (after, commands) = traffic.draw();
            let desk = &mut traffic.desk;
            let mut twin = desk.clone();
            (twin.venue, twin.shadow) = (reload(&desk.venue), None);
            let outcomes = desk.block_after(after, commands.clone());
            accepted.extend(orders_in_results(&commands, &outcomes));
            for event in &desk.events {
                if let Event::BracketLeg { order, .. } = event {
                    accepted.insert(*order);
                }
                if let Event::Fill { fill: Fill { order: Some(id), .. }, .. } = event {
                    assert!(accepted.contains(id), "order {id} was refused, and has traded");
                }
            }
            assert_covered(&desk.account(CAREFUL));
            assert_eq!(twin.block_after(after, commands), outcomes);
            assert!(twin.events == desk.events && encode(&twin.venue) == encode(&desk.venue));
        }
    }
}

/// Whether the mark is at the level of a held order.
fn is_reached(order: &NewOrder, mark: Price) -> bool {
    match (order.trigger, order.side) {
        (Some(Trigger::Stop { mark: level }), Side::Sell)
        | (Some(Trigger::TakeProfit { mark: level }), Side::Buy) => mark <= level,
        (Some(Trigger::Stop { mark: level } | Trigger::TakeProfit { mark: level }), _) => {
            mark >= level
        }
        (None, _) => false,
    }
}

#[test]
fn every_trigger_that_the_mark_reaches_fires_unless_it_awaits_an_entry() {
    let mut awaiting = 0;
    for seed in seeds() {
        let mut traffic = Traffic::new(seed);
        traffic.desk.shadow = None;
        for block in 0..BLOCKS {
            let (after, commands) = traffic.draw();
            traffic.desk.block_after(after, commands);
            if block % 4 > 0 {
                continue;
            }
            let mut desk = traffic.desk.clone();
            desk.allowance = 1_024;
            (0..2).for_each(|_| desk.tick());
            desk.finish_work();
            for account in POOR.iter().chain(&RICH).map(|name| desk.account(*name)) {
                for OpenOrder { id, order } in &account.orders {
                    let NewOrder { market, side, reduce_only, .. } = *order;
                    if !is_reached(order, desk.marks[market.index()]) || account.fired.contains(id)
                    {
                        continue;
                    }
                    let closes =
                        |it: &Position| it.market == market && side.signed(it.size) < Size::ZERO;
                    let is_entry =
                        |it: &OpenOrder| it.order.market == market && !it.order.reduce_only;
                    let awaits = reduce_only
                        && !account.positions.iter().any(closes)
                        && account.orders.iter().any(is_entry);
                    assert!(
                        awaits,
                        "seed {seed}, block {block}: order {id} has not fired: {account:?}"
                    );
                    awaiting += 1;
                }
            }
        }
    }
    assert!(awaiting > 0, "no trigger awaited its entry");
}
