//! Random commands of several instructions, from owners and agents of rich and nearly empty accounts,
//! in blocks with hardly any allowance for background work.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::desk::*;

pub const POOR: [char; 4] = ['A', 'B', 'C', 'D'];
/// Each of its orders has a stop-loss, which it never cancels or changes.
pub const CAREFUL: char = 'E';
pub const RICH: [char; 3] = [CAREFUL, 'F', 'G'];

pub struct Traffic {
    pub desk: Desk,
    random: ChaCha8Rng,
    agents: [Key; 3],
}

impl Traffic {
    pub fn new(seed: u64) -> Self {
        let mut desk = Desk::with(|it| it.venue.order_value_min = n("0.1"));
        desk.fund_pool(USD, "10000");
        desk.join(&RICH.map(|name| (name, USD, "10000")));
        let agents = [0, 1, 2].map(|it| SecretKey::from_phrase(&format!("agent {it}")).public());
        Self { desk, random: ChaCha8Rng::seed_from_u64(seed), agents }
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
                let agent = self.agents[self.below(3) as usize];
                return (key(name), Action::ApproveAgent { agent, life });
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
    pub fn draw(&mut self) -> (Span, Vec<(Key, Action)>) {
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

/// Checks that its stop-losses cover each of its positions.
pub fn assert_covered(account: &Account) {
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
