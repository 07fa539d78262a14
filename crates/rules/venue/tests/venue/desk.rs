//! A venue on a fake clock, with fake links. Every block is checked by the [`Shadow`].
//!
//! Markets need 5% initial and 3% maintenance margin and charge no fees. Each of four ledgers holds
//! one asset. Traders are named by a letter.

use corpus::{Recording, Start, Step};
use ledger::{Context, Peer, Rules};
use tidewater_venue::Venue;
use wire::*;

use crate::shadow::Shadow;

pub const USD: AssetId = AssetId(0);
/// Costs 2,000, with a 20% haircut.
pub const ETH: AssetId = AssetId(1);
/// Costs 1, with a 35% haircut.
pub const ALT: AssetId = AssetId(2);
/// A second dollar, on another ledger.
pub const USD2: AssetId = AssetId(3);
/// Both start at 100.
pub const BTC: MarketId = MarketId(0);
pub const SOL: MarketId = MarketId(1);

pub const PACE: Span = Span::millis(100);
pub const DAY: Span = Span::hours(24);
const START: Stamp = Stamp(1_800_000_000_000_000);

/// A decimal of whichever type is wanted.
pub fn n<T: std::str::FromStr<Err = ParseError>>(text: &str) -> T {
    text.parse().unwrap()
}

pub fn minutes(minutes: u64) -> Span {
    Span::seconds(60 * minutes)
}

pub fn key(name: char) -> Key {
    Key(Hash::of(&[name.to_string().as_bytes()]).0)
}

pub fn ledger_of(asset: AssetId) -> LedgerId {
    LedgerId(asset.0 + 1)
}

pub fn limit(side: Side, size: &str, price: &str) -> NewOrder {
    NewOrder::new(BTC, side, n(size), OrderKind::Limit { price: n(price) })
}

pub fn market_order(side: Side, size: &str) -> NewOrder {
    NewOrder::new(BTC, side, n(size), OrderKind::Market { slippage: n("0.05") })
}

pub fn trade(instructions: impl IntoIterator<Item = Instruction>) -> Action {
    Action::Trade { account: None, instructions: instructions.into_iter().collect() }
}

pub fn place(order: NewOrder) -> Action {
    trade([Instruction::Place { order }])
}

pub fn reload(venue: &Venue) -> Venue {
    let mut loaded: Venue = decode(&encode(venue)).unwrap();
    loaded.reindex().unwrap();
    loaded
}

/// An order's id, what filled at once, and what is open.
pub type Placed = (OrderId, Size, Size);

/// All that a block is executed on.
#[derive(Clone, Default)]
pub struct Input {
    pub context: Context,
    pub inbox: Vec<(LedgerId, Message)>,
    pub commands: Vec<Command>,
}

#[derive(Clone)]
pub struct Desk {
    pub venue: Venue,
    pub deployment: Deployment,
    /// Of the next block.
    pub version: Version,
    /// That of the next block.
    pub now: Stamp,
    /// Whether each ledger's echoes are arriving.
    pub fresh: Vec<bool>,
    pub backlogged: bool,
    /// How long before their block reports are signed.
    pub report_age: Span,
    /// The steps of background work that each block may do.
    pub allowance: u32,
    /// It has several shards, so that every test crosses their bounds.
    pub runner: runner::Runner,
    /// Whether blocks say that they are the first after a restore from a backup.
    pub restored: bool,
    /// Whether they say that they are the first of a term.
    pub interrupted: bool,
    /// What they say of the time since the last block.
    pub downtime: Downtime,
    /// Whether stale links have the bounds that follow a power cut.
    pub unmeasured: bool,
    /// How much further their upper bounds have run on.
    pub uncounted: Span,
    /// Whether they say that its links are yet to be repaired after that.
    pub closed: bool,
    /// How long the collateral ledgers turn out to have been stopped for.
    pub stalled: Span,
    /// How many heights ago each fresh link's echo set out.
    pub lag: u64,
    pub peers: Vec<Peer>,
    /// What three reporters say in every block, while `reporting`.
    pub marks: Vec<Price>,
    pub prices: Vec<Price>,
    pub reporting: bool,
    /// Whether they leave out `SOL` and `ETH`.
    pub dead_feeds: bool,
    /// Arrives with the next block.
    pub inbox: Vec<(LedgerId, Message)>,
    /// Of the last block.
    pub input: Input,
    pub events: Vec<Event>,
    pub work: ledger::Work,
    /// Of every block after the first.
    pub sent: Vec<Message>,
    pub shadow: Option<Shadow>,
    liens: u64,
    recording: Recording,
}

impl Desk {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(change: impl FnOnce(&mut Deployment)) -> Self {
        Self::on(Version::CURRENT, change)
    }

    pub fn on(version: Version, change: impl FnOnce(&mut Deployment)) -> Self {
        let mut deployment = fixtures::deployment(4);
        deployment.assets[ALT.index()].haircut = n("0.35");
        let second = &mut deployment.assets[USD2.index()];
        *second = Asset::stable(USD2, "USD2", second.ledger, second.issuer);
        let market = |(id, name)| Market {
            initial_margin: n("0.05"),
            maintenance_margin: n("0.03"),
            taker_fee: Rate::ZERO,
            maker_fee: Rate::ZERO,
            ..Market::standard(id, name)
        };
        deployment.markets = [(BTC, "BTC"), (SOL, "SOL")].map(market).to_vec();
        change(&mut deployment);
        let peer = |ledger| Peer { ledger, ..Peer::default() };
        let mut desk = Self {
            venue: Venue::found(&deployment, LedgerId::VENUE),
            version,
            now: START,
            fresh: vec![true; 4],
            backlogged: false,
            report_age: Span(0),
            allowance: 1_024,
            runner: runner::Runner::default().with_shards(3),
            restored: false,
            interrupted: false,
            downtime: Downtime::Measured,
            unmeasured: false,
            uncounted: Span(0),
            closed: false,
            stalled: Span(0),
            lag: 0,
            peers: deployment.peers_of(LedgerId::VENUE).map(peer).collect(),
            marks: vec![n("100"); deployment.markets.len()],
            prices: ["1", "2000", "1", "1"].map(n).to_vec(),
            reporting: true,
            dead_feeds: false,
            inbox: vec![],
            input: Input::default(),
            events: vec![],
            work: Default::default(),
            sent: vec![],
            shadow: Some(Shadow::default()),
            liens: 0,
            recording: Recording::new(&deployment, Start::VenueRules),
            deployment,
        };
        desk.tick();
        desk.sent.clear();
        desk
    }

    /// Every ledger announces the usual overtime, for liens that expire from now on.
    pub fn with_overtime(mut self) -> Self {
        let overtime = Overtime { from: self.height_in(PACE), heights: OVERTIME_USUAL.0 / PACE.0 };
        self.inbox.extend(self.peers.iter().map(|it| (it.ledger, Message::Overtime { overtime })));
        self.tick();
        self
    }

    /// The real height of every collateral ledger, `life` from now.
    pub fn height_in(&self, life: Span) -> Height {
        Height(self.now.after(life).since(START.after(self.stalled)).0 / PACE.0)
    }

    pub fn command(&self, (signer, action): (Key, Action)) -> Command {
        let (deployment, request) = (self.deployment.id, RequestId([0; 16]));
        let (deadline, stamp) = (self.now, Stamp(self.now.0 - self.report_age.0));
        let version = self.recording.version(self.version);
        let action = action.timed_for(version, Echo { term: 0, stamp }, stamp);
        Command { deployment, ledger: LedgerId::VENUE, signer, request, deadline, action }
    }

    pub fn context(&self) -> Context {
        let block = BlockInfo { stamp: self.now, ..BlockInfo::default() };
        Context {
            block,
            version: self.recording.version(self.version),
            allowance: self.allowance,
            runner: self.runner.clone(),
            restored: self.restored,
            interrupted: self.interrupted,
            downtime: self.downtime,
            closed: self.closed,
            peers: self.peers.clone(),
            ..Context::default()
        }
    }

    pub fn report(&self) -> Action {
        let market =
            |(id, price): (u16, &Price)| MarketPrice { market: MarketId(id), price: *price };
        let asset = |(id, price): (u16, &Price)| AssetPrice { asset: AssetId(id), price: *price };
        let (markets, assets) =
            ((0..).zip(&self.marks).map(market), (0..).zip(&self.prices).map(asset));
        Action::Report {
            markets: markets.filter(|it| !self.dead_feeds || it.market != SOL).collect(),
            assets: assets.filter(|it| !self.dead_feeds || it.asset != ETH).collect(),
        }
    }

    /// Executes one block, `after` the last. The reports come last in it.
    pub fn block_after(&mut self, after: Span, mut actions: Vec<(Key, Action)>) -> Vec<Outcome> {
        self.now = self.now.after(after);
        let height = self.height_in(Span(0));
        // Version 2 has no such bounds.
        let unmeasured = self.unmeasured && self.recording.version(self.version) > Version::V2;
        for (peer, fresh) in self.peers.iter_mut().zip(&self.fresh) {
            let Bound { proven, upper, .. } = peer.bound;
            let upper = (*fresh || upper.is_some()).then_some(height.plus(2));
            let uncounted = if *fresh { 0 } else { self.uncounted.0 / PACE.0 };
            let upper = upper.map(|it| it.plus(uncounted));
            let upper = if unmeasured && !fresh { upper.map(Height::unmeasured) } else { upper };
            peer.bound = Bound {
                proven: if *fresh { Height(height.0 - self.lag) } else { proven },
                upper,
                fresh: *fresh,
            };
            peer.backlogged = self.backlogged;
        }
        let asked = actions.len();
        let reporters = self.deployment.venue.reporters.iter().take(3).filter(|_| self.reporting);
        actions.extend(reporters.map(|reporter| (*reporter, self.report())));
        let commands: Vec<_> = actions.into_iter().map(|it| self.command(it)).collect();
        let (mut context, inbox) = (self.context(), std::mem::take(&mut self.inbox));
        self.recording.add(|| Step::of_rules(&context, &inbox, &commands));
        let mut outcomes = self.venue.execute(&mut context, &inbox, &Vec::from_iter(&commands));
        outcomes.truncate(asked);
        self.input = Input { context: self.context(), inbox, commands };
        (self.events, self.work) = (context.events, context.work);
        self.sent.extend(context.sent.into_iter().map(|(_, message)| message));
        if let Some(mut shadow) = self.shadow.take() {
            shadow.follow(self, &outcomes);
            self.shadow = Some(shadow);
        }
        outcomes
    }

    pub fn tick(&mut self) {
        self.block_after(PACE, vec![]);
    }

    /// Lets time pass, with a block every two seconds.
    pub fn wait(&mut self, span: Span) {
        let end = self.now.after(span);
        while self.now < end {
            self.block_after(end.since(self.now).min(Span::seconds(2)), vec![]);
        }
    }

    /// Runs blocks a millisecond apart until the venue has no work, and returns how many it took.
    pub fn finish_work(&mut self) -> usize {
        let mut blocks = 0;
        while self.venue.has_work() {
            self.block_after(Span::millis(1), vec![]);
            blocks += 1;
            assert!(blocks < 10_000, "the work never ends");
        }
        blocks
    }

    pub fn run_as(&mut self, signer: Key, action: Action) -> Outcome {
        self.block_after(PACE, vec![(signer, action)]).remove(0)
    }

    pub fn run(&mut self, name: char, action: Action) -> Outcome {
        self.run_as(key(name), action)
    }

    pub fn operate(&mut self, operation: Operation) -> Outcome {
        self.run('o', Action::Operate { operation: Box::new(operation) })
    }

    /// A proposal that is drawn up from the present listings.
    pub fn propose(&self, operation: Operation) -> Action {
        operation.into_action(Some(&View::Listings(self.listings())), &[], None)
    }

    /// Runs a block. If it finds prices suspect, the operators confirm them and another is run.
    pub fn confirm_prices(&mut self) {
        self.tick();
        let confirmation = |event: &Event| match *event {
            Event::Doubt { of, doubt: Some(Doubt::Suspect { reported: price }) } => {
                let operation = Box::new(Operation::ConfirmPrice { of, price });
                Some((key('o'), Action::Operate { operation }))
            }
            _ => None,
        };
        let confirmations = Vec::from_iter(self.events.iter().filter_map(confirmation));
        if !confirmations.is_empty() {
            assert!(self.block_after(PACE, confirmations).iter().all(Result::is_ok));
            self.tick();
        }
    }

    pub fn mark(&mut self, price: &str) {
        self.marks[BTC.index()] = n(price);
        self.confirm_prices();
    }

    pub fn price(&mut self, asset: AssetId, price: &str) {
        self.prices[asset.index()] = n(price);
        self.confirm_prices();
    }

    pub fn set_link(&mut self, asset: AssetId, fresh: bool) {
        self.fresh[asset.index()] = fresh;
    }

    /// Queues a new lien's proof for the next block.
    pub fn queue_lock(&mut self, owner: Key, asset: AssetId, added: Amount, life: Span) -> LienId {
        self.liens += 1;
        let (lien, expiry) =
            (LienId { ledger: ledger_of(asset), serial: self.liens }, self.height_in(life));
        self.inbox.push((lien.ledger, Message::Locked { lien, owner, asset, added, expiry }));
        lien
    }

    pub fn lock_for(&mut self, name: char, asset: AssetId, amount: &str, life: Span) -> LienId {
        let lien = self.queue_lock(key(name), asset, n(amount), life);
        self.tick();
        lien
    }

    pub fn lock(&mut self, name: char, asset: AssetId, amount: &str) -> LienId {
        self.lock_for(name, asset, amount, DAY)
    }

    /// Queues a top-up or an extension for the next block.
    pub fn queue_top_up(&mut self, name: char, lien: LienId, amount: &str, life: Span) {
        let (owner, asset, expiry) = (key(name), AssetId(lien.ledger.0 - 1), self.height_in(life));
        self.inbox
            .push((lien.ledger, Message::Locked { lien, owner, asset, added: n(amount), expiry }));
    }

    pub fn set_cap(&mut self, asset: AssetId, cap: &str) {
        self.operate(Operation::SetSupplyCap { asset, cap: n(cap) }).unwrap();
    }

    pub fn fund_pool(&mut self, asset: AssetId, amount: &str) {
        self.inbox.push((ledger_of(asset), Message::PoolFunded { asset, amount: n(amount) }));
        self.tick();
    }

    /// Answers every unconfirmed seizure of an account.
    pub fn confirm(&mut self, name: char, executed: bool) {
        for seizure in self.account(name).seizures {
            let result = Message::SeizureResult { seizure: seizure.id, executed };
            self.inbox.push((seizure.lien.ledger, result));
        }
        self.tick();
    }

    pub fn instruct(&mut self, name: char, instruction: Instruction) -> Result<Placed, Refusal> {
        placed(self.run(name, trade([instruction])))
    }

    pub fn place(&mut self, name: char, order: NewOrder) -> Result<Placed, Refusal> {
        self.instruct(name, Instruction::Place { order })
    }

    /// `buyer` takes `size` from `seller` at the mark.
    pub fn cross_in(&mut self, market: MarketId, buyer: char, seller: char, size: &str) {
        let kind = OrderKind::Limit { price: self.marks[market.index()] };
        self.place(seller, NewOrder::new(market, Side::Sell, n(size), kind)).unwrap();
        let (_, filled, _) =
            self.place(buyer, NewOrder::new(market, Side::Buy, n(size), kind)).unwrap();
        assert_eq!(filled, n(size));
    }

    pub fn cross(&mut self, buyer: char, seller: char, size: &str) {
        self.cross_in(BTC, buyer, seller, size);
    }

    pub fn release(
        &mut self,
        name: char,
        lien: LienId,
        amount: Option<&str>,
    ) -> Result<Amount, Refusal> {
        match self.run(name, Action::Release { lien, amount: amount.map(n) })? {
            Done::Released { amount, .. } => Ok(amount),
            other => panic!("{other:?}"),
        }
    }

    pub fn payout(
        &mut self,
        name: char,
        asset: AssetId,
        value: &str,
        cut_max: &str,
    ) -> Result<Payout, Refusal> {
        match self.run(name, Action::Payout { asset, value: n(value), cut_max: n(cut_max) })? {
            Done::Payout { payout } => Ok(payout),
            other => panic!("{other:?}"),
        }
    }

    pub fn query(&self, query: Query) -> Result<View, Refusal> {
        self.venue.query(self.context(), &query)
    }

    pub fn account_of(&self, account: Key) -> Account {
        let Ok(View::Account(account)) = self.query(Query::Account { account }) else { panic!() };
        *account
    }

    pub fn account(&self, name: char) -> Account {
        self.account_of(key(name))
    }

    pub fn margin(&self, name: char) -> Margin {
        self.account(name).margin
    }

    /// The size of a trader's position in `BTC`.
    pub fn position(&self, name: char) -> Size {
        self.account(name).positions.iter().filter(|it| it.market == BTC).map(|it| it.size).sum()
    }

    pub fn claimed(&self, name: char) -> Amount {
        self.account(name).claims.iter().map(|claim| claim.amount).sum()
    }

    pub fn risk(&self) -> Risk {
        let Ok(View::Risk(risk)) = self.query(Query::Risk) else { panic!() };
        *risk
    }

    pub fn listings(&self) -> Listings {
        let Ok(View::Listings(listings)) = self.query(Query::Listings) else { panic!() };
        listings
    }

    pub fn book(&self, market: MarketId) -> Book {
        let Ok(View::Book(book)) = self.query(Query::Book { market, depth: u32::MAX }) else {
            panic!()
        };
        book
    }

    /// The last block's trades.
    pub fn trades(&self) -> Vec<(FillKind, Size, Price)> {
        let trade = |event: &Event| match *event {
            Event::Trade { kind, size, price, .. } => Some((kind, size, price)),
            _ => None,
        };
        self.events.iter().filter_map(trade).collect()
    }

    /// What the last block did to a trader's orders.
    pub fn order_changes(&self, name: char) -> Vec<OrderChange> {
        let change = |event: &Event| match *event {
            Event::Order { account, change, .. } if account == key(name) => Some(change),
            _ => None,
        };
        self.events.iter().filter_map(change).collect()
    }

    /// The total of the `Drop`s ever sent for `lien`.
    pub fn dropped(&self, of: LienId) -> Amount {
        let amount = |message: &Message| match *message {
            Message::Drop { lien, amount } if lien == of => Some(amount),
            _ => None,
        };
        self.sent.iter().filter_map(amount).sum()
    }

    /// `A` locks `amount` of `asset` and is long `size` at 100 against `B`, who is rich.
    pub fn long(asset: AssetId, amount: &str, size: &str) -> Self {
        Self::new().with_long(asset, amount, size, DAY)
    }

    pub fn with_long(mut self, asset: AssetId, amount: &str, size: &str, life: Span) -> Self {
        self.lock_for('A', asset, amount, life);
        self.lock('B', USD, "10000000");
        self.cross('A', 'B', size);
        self
    }

    /// `name` loses `loss` dollars to `B`, and is left with no position.
    pub fn lose(&mut self, name: char, loss: i64) {
        self.lock('B', USD, "10000000");
        let size = (loss / 4).to_string();
        self.cross(name, 'B', &size);
        self.place('B', limit(Side::Buy, &size, "96")).unwrap();
        self.place(name, market_order(Side::Sell, &size)).unwrap();
    }
}

pub fn placed(outcome: Outcome) -> Result<Placed, Refusal> {
    let Done::Traded { mut results } = outcome? else { panic!() };
    match results.remove(0) {
        InstructionResult::Placed { order, filled, open, .. } => Ok((order, filled, open)),
        InstructionResult::Cancelled { .. } => Ok(Default::default()),
        InstructionResult::Refused { refusal } => Err(refusal),
    }
}

/// The code of a refusal, or "ok".
pub fn code<T>(result: Result<T, Refusal>) -> &'static str {
    result.err().map_or("ok", |refusal| refusal.code())
}
