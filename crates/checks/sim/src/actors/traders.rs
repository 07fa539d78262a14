//! Traders who lock, trade, renew and leave at random, with far more leverage than is wise.

use std::sync::Arc;

use client::Ledger;
use fixtures::key;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use wire::*;

use super::families::Family;
use super::user::User;
use super::{Stage, dawdle};

const TRADERS_PER_MACHINE: usize = 3;
const CALLS_IN_FLIGHT_MAX: usize = 6;
/// So few that amendments and cancels often name an open order.
const CLIENT_IDS: u64 = 4;
/// Enough at once for the leader to have them attested.
const BURST_TRADES: usize = 30;

pub(crate) async fn traders(host: host::Host, stage: Stage, machine: usize) {
    let user = User::new(host, stage);
    let followers: Arc<[Ledger]> =
        user.stage.deployment.ledger_ids().map(|ledger| user.ledger(ledger).follower()).collect();
    for number in 0..TRADERS_PER_MACHINE {
        let key = key("trader", LedgerId::VENUE, machine * TRADERS_PER_MACHINE + number);
        let keeper = fixtures::key("keeper", LedgerId::VENUE, machine);
        let trader = Trader {
            keeper,
            family: Family::of(key.clone()),
            user: user.clone(),
            key,
            followers: followers.clone(),
            liens: Mutex::default(),
        };
        tokio::spawn(Arc::new(trader).live());
    }
}

struct Trader {
    user: User,
    key: SecretKey,
    keeper: SecretKey,
    family: Family,
    followers: Arc<[Ledger]>,
    liens: Mutex<Vec<LienId>>,
}

impl Trader {
    async fn live(self: Arc<Self>) {
        for asset in self.user.stage.deployment.assets.clone() {
            let trader = self.clone();
            self.user.begin(async move {
                mint(&trader.user, &asset, trader.key.public()).await;
                trader.lock(&asset).await;
            });
        }
        let in_flight = Arc::new(Semaphore::new(CALLS_IN_FLIGHT_MAX));
        loop {
            dawdle(&self.user.random, 500).await;
            let (trader, permit) = (self.clone(), in_flight.clone().acquire_owned().await);
            if !self.user.stage.is_open() {
                return;
            }
            self.user.begin(async move { (trader.do_something().await, permit) });
        }
    }

    async fn do_something(&self) {
        let random = &self.user.random;
        let asset = random.pick(&self.user.stage.deployment.assets);
        let amount = Amount::whole(random.range(1..60));
        let (ledger, action) = match (random.range(0..100), self.recent_lien()) {
            (0..8, _) => return self.lock(asset).await,
            (8..20, _) => return self.look().await,
            (20..24, Some(lien)) => {
                let life = random.one_in(2).then(|| self.life());
                (lien.ledger, Action::TopUp { lien, amount, life })
            }
            (24..30, Some(lien)) => (lien.ledger, Action::Extend { lien, life: self.life() }),
            (30..37, Some(lien)) => {
                let amount = random.one_in(2).then_some(amount);
                (*random.pick(&[lien.ledger, LedgerId::VENUE]), Action::Release { lien, amount })
            }
            (37..39, _) => (asset.ledger, Action::FundPool { asset: asset.id, amount }),
            (39..40, _) => {
                (asset.ledger, Action::Transfer { asset: asset.id, to: asset.issuer, amount })
            }
            (40..47, _) => {
                let (value, cut_max) =
                    (Usd::whole(random.range(1..40).into()), Rate(random.range(0..900_000) as i64));
                (LedgerId::VENUE, Action::Payout { asset: asset.id, value, cut_max })
            }
            (47..49, _) => {
                let after = (!random.one_in(4)).then(|| Span::millis(random.range(5_000..7_000)));
                (LedgerId::VENUE, Action::DeadMansSwitch { account: None, after })
            }
            (49..52, Some(lien)) => {
                let value = random.one_in(2).then(|| Usd::whole(random.range(1..20).into()));
                (LedgerId::VENUE, Action::PayDebt { lien, value })
            }
            (52..54, _) => {
                let (key, life, lien_life_max) = (self.keeper.public(), self.life(), self.life());
                let terms = KeeperTerms { key, life, lien_life_max, budget: amount + amount };
                let terms = (!random.one_in(6)).then_some(terms);
                (asset.ledger, Action::ApproveKeeper { asset: asset.id, terms })
            }
            (54..58, Some(lien)) => return self.keep(asset, lien, amount).await,
            (58..62, _) => {
                (LedgerId::VENUE, Action::Trade { account: None, instructions: self.bracket() })
            }
            (62, _) => return self.burst().await,
            (63..67, _) => return self.trade_and_bar().await,
            (91..97, _) => {
                let instructions = vec![self.instruction(), self.instruction()];
                return self.family.do_something(&self.user, self.life(), instructions).await;
            }
            (97.., _) => {
                let market = random.pick(&self.user.stage.deployment.markets).id;
                let rate = Some(Rate(random.range(100_000..200_000) as i64));
                let level = Some(Rate(random.range(1_000_000..9_000_000) as i64));
                let preference = *random.pick(&[
                    wire::Preference::InitialMargin { market, rate },
                    wire::Preference::MarginCall { level },
                    wire::Preference::SeizeFirst { asset: Some(asset.id) },
                ]);
                (LedgerId::VENUE, Action::Prefer { account: None, preference })
            }
            (79..85, _) => return self.trade_with_options().await,
            (85..91, _) => (
                LedgerId::VENUE,
                Action::Trade { account: None, instructions: self.entries_and_quotes() },
            ),
            _ => {
                let instructions = (0..random.range(1..6)).map(|_| self.instruction()).collect();
                (LedgerId::VENUE, Action::Trade { account: None, instructions })
            }
        };
        self.user.act(ledger, &self.key, action).await;
    }

    /// Expiry times count from the venue's clock, which it reads first.
    async fn trade_with_options(&self) {
        let User { random, stage, .. } = &self.user;
        let query = Query::Margin { account: self.key.public() };
        let Some(read) = self.user.read(self.user.ledger(LedgerId::VENUE), query).await else {
            return;
        };
        let instructions = (0..random.range(2..8)).map(|_| {
            let mark = |market: MarketId| stage.marks.lock()[market.index()];
            fixtures::with_options(self.instruction(), mark, read.at.stamp, |end| {
                random.range(0..end)
            })
        });
        let trade = Action::Trade { account: None, instructions: instructions.collect() };
        self.user.act(LedgerId::VENUE, &self.key, trade).await;
    }

    /// Two entries with tight brackets, so that one's leg leaves a position open, and protected quotes
    /// for other traders' entries and legs to meet.
    fn entries_and_quotes(&self) -> Vec<Instruction> {
        let User { random, stage, .. } = &self.user;
        let Market { id, tick, .. } = stage.deployment.markets[0];
        let mark = stage.marks.lock()[id.index()];
        let at = |thousandths: u64| Price(mark.0 * thousandths / 1_000 / tick.0 * tick.0);
        let (side, profit, loss) =
            *random.pick(&[(Side::Buy, 1_010, 990), (Side::Sell, 990, 1_010)]);
        let (slippage, group, window) = (Rate(50_000), GroupId(2), Span::seconds(2));
        let bracket =
            Some(Bracket { take_profit: Some(at(profit)), stop_loss: Some(at(loss)), slippage });
        let entry = NewOrder::new(id, side, Size::whole(2), OrderKind::Market { slippage });
        let entry = Instruction::place(entry, OrderOptions { bracket, ..Default::default() });
        let quote = |side, price| {
            let order = NewOrder::new(id, side, Size::whole(8), OrderKind::Limit { price });
            Instruction::place(order, OrderOptions { group: Some(group), ..Default::default() })
        };
        let protection = Some(Protection {
            window,
            gross_max: Usd(6 * mark.wide()),
            net_max: None,
            freeze: Some(window),
        });
        let protect = Instruction::ProtectGroup { group, protection };
        vec![
            Instruction::CancelGroup { group },
            entry,
            entry,
            protect,
            quote(Side::Buy, at(980)),
            quote(Side::Sell, at(1_020)),
        ]
    }

    /// As a gateway might, which sends an order that it said was shed.
    async fn trade_and_bar(&self) {
        let trade = Action::Trade { account: None, instructions: vec![self.instruction()] };
        let Ok(signed) = self.user.ledger(LedgerId::VENUE).sign(&self.key, trade).await else {
            return;
        };
        let sending = async {
            dawdle(&self.user.random, *self.user.random.pick(&[20, 2_000])).await;
            self.user.submit(signed.clone()).await
        };
        let barring = async {
            dawdle(&self.user.random, 20).await;
            self.user.bar(&signed.command, &self.key).await
        };
        futures::future::join(sending, barring).await;
    }

    async fn burst(&self) {
        let trades = (0..BURST_TRADES).map(|_| {
            let trade = Action::Trade { account: None, instructions: vec![self.instruction()] };
            self.user.act(LedgerId::VENUE, &self.key, trade)
        });
        futures::future::join_all(trades).await;
    }

    async fn lock(&self, asset: &Asset) {
        let amount = Amount::whole(self.user.random.range(20..200));
        let lock = Action::Lock { asset: asset.id, amount, life: self.life() };
        if let Some(Done::Lien { lien }) = self.user.act(asset.ledger, &self.key, lock).await {
            self.liens.lock().push(lien.id);
        }
    }

    /// The keeper acts, whether or not it has been allowed to.
    async fn keep(&self, asset: &Asset, lien: LienId, amount: Amount) {
        let life = self.life();
        let (ledger, upkeep) = *self.user.random.pick(&[
            (asset.ledger, Upkeep::Lock { asset: asset.id, amount, life }),
            (lien.ledger, Upkeep::TopUp { lien, amount, life: None }),
            (lien.ledger, Upkeep::Extend { lien, life }),
        ]);
        self.user
            .act(ledger, &self.keeper, Action::Keep { owner: self.key.public(), upkeep })
            .await;
    }

    async fn look(&self) {
        let (random, owner) = (&self.user.random, self.key.public());
        let follower = random.pick(&self.followers);
        let queries = match follower.id() {
            LedgerId::VENUE => [Query::Account { account: owner }, Query::Risk],
            _ => [Query::Holdings { owner }, Query::Supply],
        };
        let from = *random.pick(&[follower, self.user.ledger(follower.id())]);
        self.user.read(from, random.pick(&queries).clone()).await;
    }

    fn recent_lien(&self) -> Option<LienId> {
        let liens = self.liens.lock();
        liens.iter().rev().nth(self.user.random.range(0..4) as usize).copied()
    }

    /// Often so short that the lien lapses and expires within the run.
    fn life(&self) -> Span {
        let window = self.user.stage.deployment.protocol.seizure_window.0;
        let windows_max = *self.user.random.pick(&[3, 3, 20]);
        Span(self.user.random.range(window * 3 / 2..window * windows_max))
    }

    /// An entry with a stop-limit and a take-profit, so near the mark that one soon ends the other.
    fn bracket(&self) -> Vec<Instruction> {
        let random = &self.user.random;
        let market = random.pick(&self.user.stage.deployment.markets);
        let mark = self.user.stage.marks.lock()[market.id.index()];
        let (side, sign) = *random.pick(&[(Side::Buy, 1), (Side::Sell, -1)]);
        let at_gain = |thousandths: i64| {
            let share = 1_000_u64.saturating_add_signed(sign * thousandths);
            Price(mark.0 * share / 1_000 / market.tick.0 * market.tick.0)
        };
        let size = Size::whole(random.range(1..16) as i64);
        let entry = NewOrder::new(market.id, side, size, OrderKind::Limit { price: at_gain(10) });
        let exit = |trigger, kind| NewOrder {
            side: side.opposite(),
            kind,
            reduce_only: true,
            trigger: Some(trigger),
            ..entry
        };
        let stop =
            exit(Trigger::Stop { mark: at_gain(-5) }, OrderKind::Limit { price: at_gain(-10) });
        let take_profit = exit(
            Trigger::TakeProfit { mark: at_gain(5) },
            OrderKind::Market { slippage: Rate(30_000) },
        );
        [entry, stop, take_profit].map(|order| Instruction::Place { order }).to_vec()
    }

    fn instruction(&self) -> Instruction {
        let random = &self.user.random;
        let slot = random.range(0..CLIENT_IDS) as u8;
        // A client id belongs to one market, so that its amendments have a price near that mark.
        let markets = &self.user.stage.deployment.markets;
        let (market, client_id) =
            (&markets[usize::from(slot) % markets.len()], ClientOrderId([slot; 16]));
        let (order, size) =
            (OrderRef::ClientId(client_id), Size::whole(random.range(1..16) as i64));
        let mark = self.user.stage.marks.lock()[market.id.index()];
        let [price, level] = [(); 2].map(|()| {
            Price(mark.0 * random.range(985..1_015) / 1_000 / market.tick.0 * market.tick.0)
        });
        let kind = match random.range(0..28) {
            0 => return Instruction::CancelAll { market: random.one_in(2).then_some(market.id) },
            1 | 2 => return Instruction::Cancel { order },
            3..6 => return Instruction::Amend { order, price, size },
            6..10 => {
                let (price, total) = (random.one_in(2).then_some(price), random.one_in(2));
                let (total, trigger) = (total.then_some(size), random.one_in(4).then_some(level));
                return Instruction::Modify { order, price, total, trigger };
            }
            10..14 => OrderKind::Market { slippage: Rate(30_000) },
            14..17 => OrderKind::ImmediateOrCancel { price },
            17..19 => OrderKind::PostOnly { price },
            _ => OrderKind::Limit { price },
        };
        let trigger = random.one_in(5).then(|| {
            *random.pick(&[Trigger::Stop { mark: level }, Trigger::TakeProfit { mark: level }])
        });
        let order = NewOrder {
            trigger,
            reduce_only: random.one_in(if trigger.is_some() { 3 } else { 10 }),
            client_id: (!random.one_in(3)).then_some(client_id),
            ..NewOrder::new(market.id, *random.pick(&[Side::Buy, Side::Sell]), size, kind)
        };
        Instruction::Place { order }
    }
}

/// Has the asset's issuer give `to` more than it will need.
pub(super) async fn mint(user: &User, asset: &Asset, to: Key) -> Option<Done> {
    let amount = Amount::whole(100_000);
    if let Some(custody) = user.stage.custody.as_ref().filter(|it| it.backs(asset)) {
        custody.deposit(user, to, amount).await;
        return Some(Done::Accepted);
    }
    let grants = vec![Grant { to, amount }];
    user.act(
        asset.ledger,
        &key("issuer", asset.ledger, 0),
        Action::Mint { asset: asset.id, grants },
    )
    .await
}
