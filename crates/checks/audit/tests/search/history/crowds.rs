//! Blocks of many commands, in which one account is filled in many markets at once.
//!
//! Margins may be thinner than the band, so that a fill at its edge costs more than it frees.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use wire::*;

use super::{ASSETS, History, STABLE};
use crate::books::real;

type Actions = Vec<(usize, Action)>;

pub(super) fn trade(trader: usize, instructions: Vec<Instruction>) -> (usize, Action) {
    (trader, Action::Trade { account: None, instructions })
}

fn closing(position: Size) -> Side {
    if position > Size::ZERO { Side::Sell } else { Side::Buy }
}

impl History {
    pub(super) fn all_markets(&self) -> impl Iterator<Item = MarketId> + use<> {
        (0..self.markets).map(MarketId)
    }

    /// Each step needs new accounts, whose margin it knows. The first also has empty books.
    pub(super) fn begin_crowd(&mut self) {
        self.traders_max = 80;
        self.lift_caps();
        self.loosen();
        self.pick(&[Self::exit_everywhere, Self::spend_twice])(self);
    }

    fn lift_caps(&mut self) {
        for asset in ASSETS {
            self.world
                .operate(Operation::SetSupplyCap { asset, cap: Amount::whole(10_000_000_000) });
        }
    }

    /// Gives markets thin and unequal margins, and perhaps a rebate.
    pub(super) fn loosen(&mut self) {
        let margins = [(20, 10), (20, 10), (20, 16), (50, 25), (100, 25), (100, 50)];
        let (usual, is_mixed) = (self.pick(&margins), self.rng.random());
        for market in self.all_markets() {
            let (initial, maintenance) = if is_mixed { self.pick(&margins) } else { usual };
            let market = Market {
                initial_margin: Rate(1_000 * initial),
                maintenance_margin: Rate(1_000 * maintenance),
                ..self.world.books().market(market).clone()
            };
            self.world.operate(Operation::SetMarket { market });
        }
        let tiers = self.pick(&[None, Some("0:0.0003:-0.0001"), Some("150000:0.0001:-0.0003")]);
        let tiers = Vec::from_iter(tiers.map(|it| it.parse().unwrap()));
        self.world.operate(Operation::SetFeeTiers { tiers });
    }

    fn initial_margin(&self, market: MarketId) -> f64 {
        real(self.world.books().market(market).initial_margin.wide())
    }

    /// The price that is `worse` than the mark for `side`, as a share of it.
    fn worse(&self, market: MarketId, side: Side, worse: f64) -> Price {
        self.near(market, if side == Side::Buy { 1.0 + worse } else { 1.0 - worse })
    }

    /// `loser` and `winner` trade at a price that is `worse` than the mark for the first. One of them
    /// rests an order `now` or `earlier`, and the other takes it `now`.
    fn arrange(
        &mut self,
        [loser, winner]: [usize; 2],
        (market, side, size): (MarketId, Side, Size),
        worse: f64,
        [earlier, now]: [&mut Actions; 2],
    ) {
        let price = self.worse(market, side, worse);
        let position = self.account(loser).positions.into_iter().find(|it| it.market == market);
        let reduces = position.is_some_and(|it| closing(it.size) == side);
        let mut parties =
            [(loser, side, reduces && self.rng.random()), (winner, side.opposite(), false)];
        parties.shuffle(&mut self.rng);
        let slippage = Rate(50_000);
        let kinds = [
            OrderKind::Limit { price },
            self.pick(&[
                OrderKind::ImmediateOrCancel { price },
                OrderKind::Limit { price },
                OrderKind::Market { slippage },
            ]),
        ];
        let [rests, takes] = [0, 1].map(|role| {
            let (trader, side, reduce_only) = parties[role];
            let order = NewOrder::new(market, side, size, kinds[role]);
            self.place(trader, NewOrder { reduce_only, ..order })
        });
        if self.rng.random_bool(0.7) {
            earlier.push(rests)
        } else {
            now.push(rests)
        }
        now.push(takes);
    }

    /// A trader with positions in some markets, `cover` times their initial margin, and an accomplice.
    fn thin_ring(&mut self, cover: f64) -> [usize; 2] {
        let mut markets = Vec::from_iter(self.all_markets().filter(|_| self.rng.random_bool(0.75)));
        markets.extend(markets.is_empty().then_some(MarketId(0)));
        let sizes = Vec::from_iter(markets.iter().map(|_| self.pick(&[40_000.0, 200_000.0])));
        let margins = markets.iter().zip(&sizes).map(|(it, size)| self.initial_margin(*it) * size);
        let (credit, asset) =
            (margins.sum::<f64>() * cover, self.pick(&[STABLE, STABLE, ASSETS[1]]));
        let parties = [self.newcomer(credit, asset), self.newcomer(2e6, STABLE)];
        for (market, dollars) in markets.into_iter().zip(sizes) {
            let size =
                self.pick(&[Side::Buy, Side::Buy, Side::Sell]).signed(self.lots(market, dollars));
            self.cross(parties, market, size, 1.0);
        }
        parties
    }

    /// In one block, a trader closes at a loss and opens at a loss. Either would use up its margin.
    pub(super) fn spend_twice(&mut self) {
        let cover = self.pick(&[1.05, 1.5, 2.0, 2.3, 4.0]);
        let parties = self.thin_ring(cover);
        if self.rng.random_bool(0.4) {
            self.drift_apart();
        }
        let (account, mut earlier, mut now) = (self.account(parties[0]), vec![], vec![]);
        let spare = real(account.margin.free.0).max(100.0) * self.pick(&[0.2, 0.45, 0.7, 0.98]);
        // Half the time, it does the same in every market.
        let alike = self.rng.random_bool(0.5).then(|| self.rng.get_word_pos());
        for market in self.all_markets() {
            alike.inspect(|draws| self.rng.set_word_pos(*draws));
            let worse = self.pick(&[0.0, 0.004, 0.015, 0.03, 0.0499, 0.0499]);
            let held = account.positions.iter().find(|it| it.market == market);
            let order = match held.filter(|_| self.rng.random_bool(0.8)) {
                Some(it) => {
                    let dollars = real(it.size.wide().abs()) * self.world.books().mark(market);
                    let part = self.pick(&[0.3, 1.0, 1.0, 1.3]);
                    (market, closing(it.size), self.lots(market, dollars * part))
                }
                None => {
                    let dollars = spare / (self.initial_margin(market) + worse + 0.001);
                    (market, self.side(), self.lots(market, dollars))
                }
            };
            self.arrange(parties, order, worse, [&mut earlier, &mut now]);
        }
        if self.rng.random_bool(0.3) {
            let withdrawal = self.withdrawal(parties[0]);
            now.insert(self.rng.random_range(0..=now.len()), withdrawal);
        }
        self.world.act(earlier);
        self.world.act(now);
    }

    /// A trader rests an exit from each position at the band's edge, and can pay for only some of them.
    pub(super) fn exit_everywhere(&mut self) {
        let cover = self.pick(&[1.5, 1.8, 2.1, 2.4, 3.0]);
        let ([loser, winner], mut exits, mut takers) = (self.thin_ring(cover), vec![], vec![]);
        for Position { market, size, .. } in self.account(loser).positions {
            let (side, size) = (closing(size), size.max(-size));
            let price = self.worse(market, side, 0.0499);
            let exit = NewOrder::new(market, side, size, OrderKind::Limit { price });
            let kind = OrderKind::ImmediateOrCancel { price };
            exits.push(self.place(loser, NewOrder { reduce_only: true, ..exit }));
            takers.push(self.place(winner, NewOrder { side: side.opposite(), kind, ..exit }));
        }
        self.world.act(exits);
        self.world.act(takers);
    }

    /// Each mark moves a little, by itself, so that one position's gain offsets another's loss.
    pub(super) fn drift_apart(&mut self) {
        self.nudge_marks();
        self.world.pass(1);
    }

    fn nudge_marks(&mut self) {
        for feed in 0..self.markets.into() {
            let percent = self.pick(&[97, 99, 100, 100, 101, 103]);
            self.scale(feed, percent);
        }
    }

    /// In the block that puts it in breach, a trader closes what it can to an accomplice.
    pub(super) fn close_together(&mut self) {
        let cover = self.pick(&[1.05, 1.3]);
        let (parties, mut earlier, mut now) = (self.thin_ring(cover), vec![], vec![]);
        let depth = self.pick(&[0.45, 0.6, 0.75, 0.9]) * cover;
        for Position { market, size, .. } in self.account(parties[0]).positions {
            let (side, fall) = (closing(size), self.initial_margin(market) * depth);
            self.world.feeds[market.index()].1 = self.worse(market, side, fall);
            let worse = fall + self.pick(&[0.0, 0.002, 0.005, 0.01, 0.04]);
            self.arrange(parties, (market, side, size.max(-size)), worse, [&mut earlier, &mut now]);
        }
        self.world.act(earlier);
        self.world.pass_with(now);
    }

    /// Accounts that are almost alike, some hedged and some each other's counterparties, fail in one jump.
    pub(super) fn fail_together(&mut self) {
        let markets = [self.market(), self.market()];
        let mut last = self.newcomer(1e6, STABLE);
        for _ in 0..self.pick(&[2, 5]) {
            let credit = 15_000.0 * self.pick(&[1.0, 1.0, 1.000_5, 1.002, 1.01]);
            let (trader, hedge) =
                (self.newcomer(credit, STABLE), self.pick(&[0.0, 0.0, -0.3, 0.3]));
            let other = if self.rng.random_bool(0.3) { last } else { self.party(400_000.0) };
            self.cross([trader, other], markets[0], self.lots(markets[0], 100_000.0), 1.0);
            let size = Size((self.lots(markets[1], 100_000.0).0 as f64 * hedge) as i64);
            let lot = self.world.books().market(markets[1]).lot.0;
            self.cross([trader, last], markets[1], Size(size.0 / lot * lot), 1.0);
            last = trader;
        }
        for market in markets {
            let percent = self.pick(&[55, 75, 80, 100, 115]);
            self.scale(market.index(), percent);
        }
        self.world.pass(1);
    }

    /// A maker quotes every market with most of its margin, and all its quotes are taken at once.
    pub(super) fn hit_every_quote(&mut self) {
        let credit = self.pick(&[5_000.0, 100_000.0]);
        let (maker, taker) = (self.newcomer(credit, STABLE), self.newcomer(2e6, STABLE));
        let (mut earlier, mut now) = (vec![], vec![]);
        let each = credit * self.pick(&[0.3, 0.6, 0.95, 1.5]) / f64::from(self.markets);
        for market in self.all_markets() {
            let (side, worse) = (self.side(), self.pick(&[-0.002, 0.005, 0.02, 0.0499]));
            let size = self.lots(market, each / self.initial_margin(market) / 2.0);
            for _ in 0..2 {
                self.arrange([maker, taker], (market, side, size), worse, [&mut earlier, &mut now]);
            }
        }
        self.world.act(earlier);
        if self.rng.random() {
            self.nudge_marks();
        }
        self.world.pass_with(now);
    }

    /// A few traders send anything at all, whatever their margin, and prices may move in the same block.
    pub(super) fn melee(&mut self) {
        self.melee_with(|_, instruction| instruction);
    }

    /// The same, with each instruction passed through `vary`.
    pub(super) fn melee_with(&mut self, vary: fn(&mut Self, Instruction) -> Instruction) {
        let traders = [self.anyone(), self.anyone(), self.party(20_000.0), self.party(100_000.0)];
        for _ in 0..2 {
            let (mut actions, mut placed) = (vec![], vec![]);
            for _ in 0..self.pick(&[4, 12]) {
                let trader = self.pick(&traders);
                let count = self.pick(&[0, 1, 1, 1, 2, 3, 8, 8]);
                let instructions = (0..count).map(|_| {
                    let instruction = self.anything(trader, &mut placed);
                    vary(self, instruction)
                });
                actions.push(match Vec::from_iter(instructions) {
                    none if none.is_empty() => self.withdrawal(trader),
                    instructions => trade(trader, instructions),
                });
            }
            if self.rng.random() {
                self.nudge_marks();
                self.world.pass_with(actions);
            } else {
                self.world.act(actions);
            }
        }
    }

    /// A release of about all that the trader can spare, or a payout.
    fn withdrawal(&mut self, trader: usize) -> (usize, Action) {
        let Account { margin, claims, .. } = self.account(trader);
        let Some(claim) = claims.choose(&mut self.rng).filter(|_| margin.cash <= Usd::ZERO) else {
            let value = margin.cash.min(margin.free).max(Usd::whole(1));
            return (trader, Action::Payout { asset: STABLE, value, cut_max: Rate::ONE });
        };
        let share = (0.95 * real(margin.free.0) / real(claim.credit.0).max(1.0)).clamp(0.01, 1.0);
        let amount = Some(Amount((claim.amount.0 as f64 * share) as u64));
        (trader, Action::Release { lien: claim.lien, amount })
    }

    /// One instruction, which may name an order that has been `placed` earlier in its block.
    fn anything(&mut self, trader: usize, placed: &mut Vec<(usize, NewOrder)>) -> Instruction {
        let account = self.account(trader);
        let recent = placed.iter().filter(|it| it.0 == trader).map(|it| it.1);
        let own = Vec::from_iter(account.orders.iter().map(|it| it.order).chain(recent));
        let old = own.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(0.3));
        let market = old.map_or_else(|| self.market(), |it| it.market);
        let side = old.map_or_else(|| self.side(), |it| it.side);
        let worse = self.pick(&[-0.02, -0.001, 0.0, 0.0, 0.001, 0.01, 0.0499]);
        let price = self.worse(market, side, worse);
        let margin =
            real(account.margin.free.0).max(200.0) * self.pick(&[0.02, 0.2, 0.5, 0.95, 2.0]);
        let mut size = self.lots(market, (margin / self.initial_margin(market)).min(500_000.0));
        if let Some(held) = account.positions.iter().find(|it| it.market == market) {
            size = self.pick(&[size, held.size.max(-held.size)]);
        }
        if let Some(order) = old.and_then(|it| it.client_id).map(OrderRef::ClientId) {
            return self.pick(&[
                Instruction::Cancel { order },
                Instruction::Cancel { order },
                Instruction::Amend { order, price, size },
                Instruction::Modify { order, price: Some(price), total: None, trigger: None },
                Instruction::Modify { order, price: None, total: Some(size), trigger: None },
                Instruction::Modify { order, price: None, total: None, trigger: Some(price) },
                Instruction::CancelAll { market: Some(market) },
                Instruction::CancelAll { market: None },
            ]);
        }
        let slippage = Rate(self.pick(&[2_000, 50_000]));
        let kind = self.pick(&[
            OrderKind::Limit { price },
            OrderKind::Limit { price },
            OrderKind::Limit { price },
            OrderKind::PostOnly { price },
            OrderKind::ImmediateOrCancel { price },
            OrderKind::Market { slippage },
        ]);
        let trigger =
            self.pick(&[Trigger::Stop { mark: price }, Trigger::TakeProfit { mark: price }]);
        let order = NewOrder {
            trigger: self.rng.random_bool(0.15).then_some(trigger),
            reduce_only: self.rng.random_bool(0.2),
            ..NewOrder::new(market, side, size, kind)
        };
        let order = self.named(order);
        placed.push((trader, order));
        Instruction::Place { order }
    }

    /// Blocks whose traders must get just what they would if each command had a block to itself, with
    /// cancels and shrinking first. Some have ample margin. The others use all of theirs, with one order each.
    pub(super) fn queue_up(&mut self) {
        self.world.allowance = Block::ALLOWANCE_USUAL;
        self.lift_caps();
        let ample = [(); 4].map(|()| self.newcomer(1e7, STABLE));
        self.replace_quotes([ample[0], ample[1]], [ample[2], ample[3]]);
        for _ in 0..4 {
            let taker = self.quote_unevenly();
            let (mut cancels, mut orders) = (vec![], vec![self.place(ample[0], taker)]);
            for trader in ample {
                for OpenOrder { id, order } in self.account(trader).orders {
                    let price = self.quote_for(order.market, order.side);
                    let size =
                        self.pick(&[order.size, order.size.min(self.lots(order.market, 500.0))]);
                    let is_moved = !matches!(
                        order.kind,
                        OrderKind::Limit { price: old } | OrderKind::PostOnly { price: old } if old == price
                    );
                    let order = OrderRef::Id(id);
                    let amend = trade(trader, vec![Instruction::Amend { order, price, size }]);
                    match self.rng.random_range(0..8) {
                        0 => cancels.push(trade(trader, vec![Instruction::Cancel { order }])),
                        1 if is_moved => orders.push(amend),
                        1 => cancels.push(amend),
                        _ => {}
                    }
                }
                for _ in 0..3 {
                    let batch =
                        Vec::from_iter((0..self.markets.min(4)).map(|_| self.ample_order()));
                    orders.push(trade(trader, batch));
                }
            }
            for _ in 0..3 {
                let (market, side, thin) =
                    (self.market(), self.side(), self.newcomer(2_000.0, STABLE));
                if self.rng.random() {
                    self.quote_far(thin);
                }
                let most = real(self.account(thin).margin.free.0) / self.initial_margin(market);
                let share = self.pick(&[0.8, 0.9, 0.97, 0.999, 1.01]);
                let (price, slippage) = (self.worse(market, side, 0.01), Rate(10_000));
                let kind = self.pick(&[
                    OrderKind::Market { slippage },
                    OrderKind::ImmediateOrCancel { price },
                ]);
                let order = NewOrder::new(market, side, self.lots(market, most * share), kind);
                orders.push(self.place(thin, order));
            }
            orders.shuffle(&mut self.rng);
            self.world.act_as_if_alone([cancels, orders].concat(), &[]);
        }
    }

    /// Each maker replaces all its quotes in one command, among takers. None may find a book between
    /// the old quotes and the new.
    fn replace_quotes(&mut self, makers: [usize; 2], takers: [usize; 2]) {
        for _ in 0..4 {
            let mut actions = vec![];
            for maker in makers {
                let old = self.account(maker).orders;
                let cancel = |it: &OpenOrder| Instruction::Cancel { order: OrderRef::Id(it.id) };
                let by_market =
                    self.all_markets().map(|it| Instruction::CancelAll { market: Some(it) });
                let mut batch = match self.rng.random_range(0..3) {
                    0 => vec![Instruction::CancelAll { market: None }],
                    1 => by_market.collect(),
                    _ => old.iter().map(cancel).collect(),
                };
                let may_mix = matches!(batch.first(), Some(Instruction::Cancel { .. }));
                for market in self.all_markets() {
                    for (side, away) in [(Side::Buy, -1.0), (Side::Sell, -1.0), (Side::Buy, -30.0)]
                    {
                        let price = self.pick(&[0.001, 0.0015]) * away;
                        let price = self.worse(market, side, price);
                        let kind =
                            self.pick(&[OrderKind::Limit { price }, OrderKind::PostOnly { price }]);
                        let order = NewOrder::new(market, side, self.lots(market, 10_000.0), kind);
                        batch.push(Instruction::Place { order: self.named(order) });
                    }
                }
                if may_mix {
                    batch.shuffle(&mut self.rng);
                }
                actions.push(trade(maker, batch));
            }
            // The first quotes replace nothing, and so keep their turns.
            let is_quoted = !self.account(makers[0]).orders.is_empty();
            for _ in 0..if is_quoted { 6 } else { 0 } {
                let (taker, market, side) = (self.pick(&takers), self.market(), self.side());
                let dollars = self.pick(&[4_000.0, 15_000.0]);
                let kind = OrderKind::Market { slippage: Rate(10_000) };
                actions.push(
                    self.place(
                        taker,
                        NewOrder::new(market, side, self.lots(market, dollars), kind),
                    ),
                );
            }
            actions.shuffle(&mut self.rng);
            self.world.act_as_if_alone(actions, &makers);
        }
    }

    /// A maker puts nearly all its margin into one quote. Returns an order that would take it.
    fn quote_unevenly(&mut self) -> NewOrder {
        let maker = self.newcomer(5_000.0, STABLE);
        self.quote_far(maker);
        let (market, side, share) = (self.market(), self.side(), self.pick(&[0.9, 0.998, 0.9984]));
        let most = real(self.account(maker).margin.free.0) / self.initial_margin(market);
        let kind = OrderKind::PostOnly { price: self.near(market, 1.0) };
        let quote =
            self.place(maker, NewOrder::new(market, side, self.lots(market, most * share), kind));
        self.world.act(vec![quote]);
        let kind = OrderKind::Market { slippage: Rate(1_000) };
        NewOrder::new(market, side.opposite(), self.lots(market, 300_000.0), kind)
    }

    /// Gives a trader a small order in every market, which never fills.
    fn quote_far(&mut self, maker: usize) {
        let far = self.all_markets().map(|market| {
            let kind = OrderKind::Limit { price: self.near(market, 0.8) };
            self.place(maker, NewOrder::new(market, Side::Buy, self.lots(market, 100.0), kind))
        });
        let far = Vec::from_iter(far);
        self.world.act(far);
    }

    /// Few prices, so that time decides between most orders.
    fn quote_for(&mut self, market: MarketId, side: Side) -> Price {
        let worse = self.pick(&[-0.005, -0.001, -0.001, 0.0, 0.001, 0.005]);
        self.worse(market, side, worse)
    }

    fn ample_order(&mut self) -> Instruction {
        let (market, side, dollars) =
            (self.market(), self.side(), self.pick(&[500.0, 20_000.0, 90_000.0]));
        let price = self.quote_for(market, side);
        let kind = self.pick(&[
            OrderKind::Limit { price },
            OrderKind::Limit { price },
            OrderKind::PostOnly { price },
            OrderKind::ImmediateOrCancel { price },
        ]);
        Instruction::Place {
            order: self.named(NewOrder::new(market, side, self.lots(market, dollars), kind)),
        }
    }
}
