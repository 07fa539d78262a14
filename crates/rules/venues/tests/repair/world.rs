//! Two ledgers on a fake clock, with real keys and proofs. The one asset starts at a dollar.
//!
//! Ann and Bob each have 10,000 free and a lien of 5,000. The fund has 2,000 in the pool.

use std::sync::LazyLock;

use collateral::Collateral;
use fixtures::{Solo, deployment, key};
use tidewater_venues::Versioned;
use wire::*;

pub const VENUE: LedgerId = LedgerId::VENUE;
pub const HOME: LedgerId = LedgerId(1);
pub const SALT: AssetId = AssetId(0);
pub const ANN: &str = "ann";
pub const BOB: &str = "bob";
/// Bob's sub-account, for which he signs.
pub const SUB: &str = "sub";
pub const ANNS: LienId = LienId { ledger: HOME, serial: 1 };
pub const BOBS: LienId = LienId { ledger: HOME, serial: 2 };
pub const DAY: Span = Span::hours(24);
pub const NO_LIMIT: i128 = 1_000_000_000;
const BTC: MarketId = MarketId(0);
const PACE: Span = Span::millis(100);

#[derive(Clone)]
pub struct World {
    pub venue: Solo<Versioned>,
    pub home: Solo<Collateral>,
    pub mark: u64,
    pub salt_price: Price,
    /// Every event at the venue, since this was last cleared.
    pub events: Vec<Event>,
    pub epoch: u32,
}

pub fn secret(name: &str) -> SecretKey {
    SecretKey::from_phrase(name)
}

pub fn public(name: &str) -> Key {
    static SUBS_KEY: LazyLock<Key> = LazyLock::new(|| SubAccount::numbered(1).key(&public(BOB)));
    if name == SUB { *SUBS_KEY } else { secret(name).public() }
}

fn signed_by(name: &str, action: Action) -> (SecretKey, Action) {
    match (name, action) {
        (SUB, Action::Trade { instructions, .. }) => {
            (secret(BOB), Action::Trade { account: Some(public(SUB)), instructions })
        }
        (SUB, action) => {
            (secret(BOB), Action::ActFor { account: public(SUB), action: action.into() })
        }
        (_, action) => (secret(name), action),
    }
}

pub fn salt(whole: u64) -> Amount {
    Amount::whole(whole)
}

pub fn usd(whole: i128) -> Usd {
    Usd::whole(whole)
}

pub fn code<T>(outcome: Result<T, Refusal>) -> &'static str {
    outcome.err().map_or("ok", |refusal| refusal.code())
}

pub fn terms(collateral_ledgers: u16) -> Deployment {
    let mut deployment = deployment(collateral_ledgers);
    // Most stories are about what happens as a lien ends. `overtime.rs` has the others.
    deployment.overtime = Some(Span(0));
    deployment.venue.reporters.truncate(1);
    deployment.venue.settlement_interval = Span::seconds(60);
    let market = &mut deployment.markets[0];
    (market.maker_fee, market.taker_fee) = (Rate::ZERO, Rate::ZERO);
    deployment
}

impl World {
    pub fn new() -> Self {
        Self::of(&terms(1))
    }

    pub fn of(deployment: &Deployment) -> Self {
        Self::funded(Solo::found(deployment, VENUE), Solo::found(deployment, HOME))
    }

    /// Each ledger has run only the version given.
    pub fn of_versions(at_venue: Version, at_home: Version) -> Self {
        let (mut venue, mut home) = (Solo::found(&terms(1), VENUE), Solo::found(&terms(1), HOME));
        (venue.version, home.version) = (at_venue, at_home);
        Self::funded(venue, home)
    }

    pub fn funded(venue: Solo<Versioned>, home: Solo<Collateral>) -> Self {
        let mut world =
            Self { venue, home, mark: 100, salt_price: Price::whole(1), events: vec![], epoch: 0 };
        world.relay();
        for (name, whole) in [(ANN, 15_000), (BOB, 15_000), ("donor", 100_000)] {
            let grants = vec![Grant { to: public(name), amount: salt(whole) }];
            world.home.run(&key("issuer", HOME, 0), Action::Mint { asset: SALT, grants }).unwrap();
        }
        assert_eq!([ANN, BOB].map(|name| world.lock(name, 5_000, DAY)), [Ok(ANNS), Ok(BOBS)]);
        world.deposit(2_000).unwrap();
        world.relay();
        world
    }

    /// One block at the venue, with fresh prices.
    pub fn block(&mut self, proofs: Vec<Proof>, mut commands: Vec<Signed>) -> Effects {
        let markets = vec![MarketPrice { market: BTC, price: Price::whole(self.mark) }];
        let assets = vec![AssetPrice { asset: SALT, price: self.salt_price }];
        let reporter = key("reporter", VENUE, 0);
        commands.push(self.venue.sign(&reporter, Action::Report { markets, assets }));
        let effects = self.venue.commit(proofs, commands);
        self.events.extend(effects.events.iter().cloned());
        effects
    }

    /// Lets `span` pass on both ledgers, with no relay.
    pub fn pass(&mut self, span: Span) {
        self.venue.wait(span);
        self.home.wait(span);
        self.block(vec![], vec![]);
        self.home.commit(vec![], vec![]);
    }

    pub fn carry_to_home(&mut self) {
        self.venue.relay_to(&mut self.home);
    }

    pub fn carry_to_venue(&mut self) {
        self.block(self.home.proofs_for(&self.venue, 0), vec![]);
    }

    /// Carries everything both ways, along with its replies and their acknowledgements.
    pub fn relay(&mut self) {
        for _ in 0..4 {
            self.pass(PACE);
            self.carry_to_home();
            self.carry_to_venue();
        }
    }

    pub fn at_venue(&mut self, name: &str, action: Action) -> Outcome {
        let (signer, action) = signed_by(name, action);
        let signed = self.venue.sign(&signer, action);
        self.block(vec![], vec![signed]).receipts.remove(0).outcome
    }

    pub fn at_home(&mut self, name: &str, action: Action) -> Outcome {
        let (signer, action) = signed_by(name, action);
        self.home.run(&signer, action)
    }

    pub fn lock(&mut self, name: &str, whole: u64, life: Span) -> Result<LienId, Refusal> {
        let done = self.at_home(name, Action::Lock { asset: SALT, amount: salt(whole), life })?;
        let Done::Lien { lien } = done else { panic!("{done:?}") };
        Ok(lien.id)
    }

    pub fn top_up(&mut self, name: &str, lien: LienId, whole: u64) -> Outcome {
        self.at_home(name, Action::TopUp { lien, amount: salt(whole), life: None })
    }

    pub fn deposit(&mut self, whole: u64) -> Outcome {
        self.at_home("donor", Action::FundPool { asset: SALT, amount: salt(whole) })
    }

    pub fn release(&mut self, name: &str, lien: LienId, whole: u64) -> Outcome {
        self.at_venue(name, Action::Release { lien, amount: Some(salt(whole)) })
    }

    pub fn payout(&mut self, name: &str, whole: i128) -> Outcome {
        self.at_venue(name, Action::Payout { asset: SALT, value: usd(whole), cut_max: Rate::ZERO })
    }

    pub fn order(&mut self, name: &str, side: Side, size: i64, price: u64) -> Result<(), Refusal> {
        let kind = OrderKind::Limit { price: Price::whole(price) };
        let order = NewOrder::new(BTC, side, Size::whole(size), kind);
        let instructions = vec![Instruction::Place { order }];
        let done = self.at_venue(name, Action::Trade { account: None, instructions })?;
        let Done::Traded { mut results } = done else { panic!("{done:?}") };
        match results.remove(0) {
            InstructionResult::Refused { refusal } => Err(refusal),
            _ => Ok(()),
        }
    }

    pub fn ann_buys(&mut self, size: i64) {
        self.order(BOB, Side::Sell, size, 100).unwrap();
        self.order(ANN, Side::Buy, size, 100).unwrap();
    }

    /// Ann loses $400 to Bob, and neither is left with a position.
    pub fn ann_loses(&mut self) {
        self.ann_buys(100);
        self.order(BOB, Side::Buy, 100, 96).unwrap();
        self.order(ANN, Side::Sell, 100, 96).unwrap();
    }

    /// Waits for the settlement that seizes Ann's debt. No relay has carried that seizure.
    pub fn seize(&mut self) {
        for _ in 0..100 {
            self.carry_to_home();
            self.carry_to_venue();
            self.pass(Span::seconds(1));
            if !self.account(ANN).seizures.is_empty() {
                return;
            }
        }
        panic!("nothing was seized");
    }

    pub fn operate_venue(&mut self, operation: Operation) -> Outcome {
        let signed = self.venue.sign_operation(operation);
        self.block(vec![], vec![signed]).receipts.remove(0).outcome
    }

    pub fn suspend_at_home(&mut self) {
        self.home.operate(Operation::SuspendLink { peer: VENUE }).unwrap();
    }

    pub fn restore_venue(&mut self, backup: &World) {
        self.venue.restore(&backup.venue);
        self.pass(PACE);
    }

    pub fn restore_home(&mut self, backup: &World) {
        self.home.restore(&backup.home);
        self.pass(PACE);
    }

    pub fn repair_home(&mut self) {
        let half = self.home.plan_repair(VENUE, self.epoch, Usd::ZERO);
        self.home.operate(half).unwrap();
    }

    pub fn repair_venue(&mut self, cash_max: i128) {
        let half = self.venue.plan_repair(HOME, self.epoch, usd(cash_max));
        self.operate_venue(half).unwrap();
    }

    /// Runs both halves of a new repair. No relay has carried the statement.
    pub fn begin_repair(&mut self, cash_max: i128) {
        self.epoch += 10;
        self.repair_home();
        self.repair_venue(cash_max);
    }

    /// Repairs the link, and then reopens what that lets it.
    pub fn repair(&mut self, cash_max: i128) {
        self.repair_link(cash_max);
        self.reopen();
    }

    /// Runs a whole repair, and leaves a restored ledger closed.
    pub fn repair_link(&mut self, cash_max: i128) {
        self.begin_repair(cash_max);
        self.relay();
    }

    /// Waits, with the relay running, until no command from before a restore can run.
    pub fn outlast_old_commands(&mut self) {
        while self.venue.wait_to_reopen().max(self.home.wait_to_reopen()) > Some(Span(0)) {
            self.pass(Span::seconds(1));
            self.carry_to_home();
            self.carry_to_venue();
        }
    }

    /// Reopens each restored ledger that has nothing left to repair.
    pub fn reopen(&mut self) {
        let is_ready = |it: Option<Reopening>| {
            it.is_some_and(|it| it.unrepaired.is_empty() && !it.needs_activation)
        };
        let ready = [self.venue.reopening(), self.home.reopening()].map(is_ready);
        if ready == [false; 2] {
            return;
        }
        self.outlast_old_commands();
        if ready[0] {
            self.operate_venue(self.venue.plan_reopening(&[])).unwrap();
        }
        if ready[1] {
            self.home.operate(self.home.plan_reopening(&[])).unwrap();
        }
        self.relay();
    }

    pub fn reopen_venue_without(&mut self, abandoned: &[LedgerId]) -> Outcome {
        self.outlast_old_commands();
        self.operate_venue(self.venue.plan_reopening(abandoned))
    }

    /// Why the venue and the collateral ledger have frozen their ends.
    pub fn freezes(&self) -> [Option<FreezeCause>; 2] {
        let venue = self.venue.link(HOME).view(self.venue.ledger.last());
        let home = self.home.link(VENUE).view(self.home.ledger.last());
        [venue, home].map(|link| link.frozen.map(|it| it.cause))
    }

    pub fn is_fresh(&self) -> bool {
        self.venue.link(HOME).bound(self.venue.ledger.last()).fresh
    }

    pub fn account_of(&self, account: Key) -> Account {
        let view = self.venue.query(&Query::Account { account });
        let Ok(View::Account(account)) = view else { panic!("{view:?}") };
        *account
    }

    pub fn account(&self, name: &str) -> Account {
        self.account_of(public(name))
    }

    pub fn cash(&self, name: &str) -> Usd {
        self.account(name).margin.cash
    }

    pub fn claimed(&self, name: &str) -> Amount {
        self.account(name).claims.iter().map(|claim| claim.amount).sum()
    }

    pub fn holdings(&self, name: &str) -> Holdings {
        let view = self.home.ledger.query(&Query::Holdings { owner: public(name) });
        let Ok(View::Holdings(holdings)) = view else { panic!("{view:?}") };
        holdings
    }

    pub fn free(&self, name: &str) -> Amount {
        self.holdings(name).balances.iter().map(|it| it.free).sum()
    }

    pub fn locked(&self, name: &str) -> Amount {
        self.holdings(name).liens.iter().map(|it| it.remaining).sum()
    }

    pub fn risk(&self) -> Risk {
        let Ok(View::Risk(risk)) = self.venue.query(&Query::Risk) else { panic!() };
        *risk
    }

    pub fn pool(&self) -> Amount {
        let Ok(View::Supply(supply)) = self.home.ledger.query(&Query::Supply) else { panic!() };
        supply[0].pool
    }

    pub fn statement(&self) -> (Statement, Vec<Difference>) {
        let view = self.venue.query(&Query::Statement { ledger: HOME, skip: 0 });
        let Ok(View::Statement(page)) = view else { panic!("{view:?}") };
        (page.statement.expect("a repair has ended"), page.differences)
    }

    pub fn shortfalls(&self) -> Vec<(Key, Usd)> {
        let view = self.venue.query(&Query::Shortfalls { after: None });
        let Ok(View::Shortfalls(page)) = view else { panic!("{view:?}") };
        page.shortfalls.iter().map(|it| (it.account, it.value)).collect()
    }

    /// Replaces the venue's state with what a snapshot of it reads back as.
    pub fn reload_venue(&mut self) {
        self.venue.ledger =
            ledger::Ledger::load(&mut &fixtures::saved(&self.venue.ledger)[..]).unwrap();
    }

    /// The link is open, every claim is its lien, both ends count the same pool, and the cash adds
    /// up to it.
    #[track_caller]
    pub fn assert_sound(&self) {
        assert_eq!((self.freezes(), self.is_fresh()), ([None, None], true));
        for name in [ANN, BOB] {
            let (account, liens) = (self.account(name), self.holdings(name).liens);
            let mut claims =
                Vec::from_iter(account.claims.iter().map(|it| (it.lien, it.amount, it.expiry)));
            claims.sort();
            assert_eq!(
                claims,
                Vec::from_iter(liens.iter().map(|it| (it.id, it.remaining, it.expiry)))
            );
            assert_eq!(account.seizures, []);
        }
        let risk = self.risk();
        assert_eq!(risk.assets[0].pool, self.pool());
        let balances = [ANN, BOB].map(|name| self.account(name).margin.balance);
        assert_eq!((balances[0] + balances[1] + risk.fund_balance).0, self.pool().wide());
    }
}

/// A difference in whole units and dollars.
pub fn difference(account: Key, subject: Subject, units: [u64; 2], cash: i128) -> Difference {
    let [booked, stated] = units.map(salt);
    Difference { account, asset: SALT, subject, booked, stated, cash: usd(cash) }
}
