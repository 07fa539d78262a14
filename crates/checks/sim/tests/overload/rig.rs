//! A venue, a collateral ledger, a relay and a reporter, on simulated machines where work takes time.

use std::sync::Arc;
use std::time::Duration;

use client::{Client, Connection};
use collateral::Collateral;
use fixtures::{deployment, key};
use futures::future::join_all;
use host::simulated::{Machine, World};
use host::{Host, Random};
use ledger::Rules;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use venues::Versioned;
use wire::stream::Request;
use wire::*;

pub const VENUE: LedgerId = LedgerId::VENUE;
pub const HOME: LedgerId = LedgerId(1);
pub const MARKET: MarketId = MarketId(0);
pub const ASSET: AssetId = AssetId(0);
pub const DAY: Span = Span::hours(24);
/// Dollars.
pub const PLENTY: u64 = 1_100_000;
const SEED: u64 = 1;

/// What a step takes at the venue. It is a slow machine's, so that a flood needs few commands.
pub const STEP: Duration = Duration::from_micros(10);

pub struct Rig {
    pub deployment: Arc<Deployment>,
    pub venue: client::Ledger,
    pub home: client::Ledger,
    pub mark: watch::Sender<Price>,
    host: Host,
    /// The venue's, by seat.
    machines: Vec<Machine>,
    pub home_machines: Vec<Machine>,
    leader: usize,
    relay: (Machine, Option<JoinHandle<()>>),
}

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn keys(name: &str, count: usize) -> Vec<SecretKey> {
    (0..count).map(|index| key(name, VENUE, index)).collect()
}

/// Runs a test on a new rig, in which the quiet trader and eight others have plenty of margin.
pub fn simulate(test: impl AsyncFnOnce(&mut Rig, &[SecretKey])) {
    tidewater_sim::runtime(&Random::from_seed(SEED)).block_on(async {
        let (mut rig, traders) = (Rig::start().await, keys("trader", 8));
        rig.fund(&[&traders[..], &[quiet_trader()]].concat(), PLENTY).await;
        test(&mut rig, &traders).await;
    });
}

pub fn quiet_trader() -> SecretKey {
    key("quiet", VENUE, 0)
}

impl Rig {
    async fn start() -> Self {
        let (world, mut deployment) = (World::new(SEED), fixtures::with_observers(deployment(1)));
        deployment.venue.reporters.truncate(1);
        deployment.protocol.seizure_window = Span::seconds(3);
        deployment.overtime = Some(Span::seconds(1));
        deployment.venue.settlement_interval = Span::seconds(1);
        let deployment = Arc::new(deployment);
        world.set_delay(Duration::ZERO..Duration::from_micros(200));
        let machines = start_ledger::<Versioned>(&world, &deployment, VENUE).await;
        let home_machines = start_ledger::<Collateral>(&world, &deployment, HOME).await;
        let host = world.machine("clients").start();
        let client = Client::new(host.clone(), deployment.clone());
        let [venue, home] = [VENUE, HOME].map(|id| client.ledger(id).unwrap().clone());
        let mark = watch::Sender::new(Price::whole(100));
        tokio::spawn(report(venue.separate(), mark.subscribe()));
        let relay = (world.machine("relay"), None);
        while venue.listings().await.unwrap().value.assets[0].price.is_none() {
            sleep(millis(100)).await;
        }
        let leader = leader_of(&venue).await;
        let mut rig =
            Self { deployment, venue, home, mark, host, machines, home_machines, leader, relay };
        rig.start_relay();
        rig
    }

    /// The machines of the venue's followers.
    pub fn followers(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().cycle().skip(self.leader + 1).take(KEYS - 1)
    }

    /// Changes what a step takes on all of the venue's machines.
    pub fn set_step_time(&self, time: Duration) {
        self.machines.iter().for_each(|it| it.set_step_time(time));
    }

    pub fn start_relay(&mut self) {
        let relay = relay::run(self.relay.0.start(), relay::Config::new(self.deployment.clone()));
        self.relay.1 = Some(tokio::spawn(async { panic!("the relay stopped: {:?}", relay.await) }));
    }

    pub fn stop_relay(&mut self) {
        self.relay.0.kill();
        self.relay.1.take().unwrap().abort();
    }

    /// Gives each of `owners` a lien of `dollars`, and as much again in free funds.
    pub async fn fund(&self, owners: &[SecretKey], dollars: u64) {
        for owners in owners.chunks(GRANTS_MAX) {
            let grant =
                |it: &SecretKey| Grant { to: it.public(), amount: Amount::whole(2 * dollars) };
            let mint = Action::Mint { asset: ASSET, grants: owners.iter().map(grant).collect() };
            self.home.execute(&key("issuer", HOME, 0), mint).await.unwrap();
        }
        self.lock(owners, owners.len(), dollars, DAY).await;
        sleep(millis(300)).await;
    }

    /// Makes `count` liens, for `owners` in turn.
    pub async fn lock(&self, owners: &[SecretKey], count: usize, dollars: u64, life: Span) {
        let lock = Action::Lock { asset: ASSET, amount: Amount::whole(dollars), life };
        let locks = each(owners, count, lock).map(|(owner, it)| self.home.execute(owner, it));
        join_all(locks).await.into_iter().for_each(|done| _ = done.unwrap());
    }

    pub async fn operate(&self, operation: Operation) {
        let [first, second, third] = [0, 1, 2].map(|index| key("operator", VENUE, index));
        let signed = self.venue.sign(&first, self.venue.propose(operation).await.unwrap()).await;
        let signed = signed.unwrap().cosign(&second).cosign(&third);
        self.venue.submit(signed).await.unwrap().outcome.unwrap();
    }

    /// Runs commands at the venue, none of whose instructions may be refused.
    pub async fn prepare<'a>(&self, commands: impl IntoIterator<Item = (&'a SecretKey, Action)>) {
        let runs = commands.into_iter().map(|(signer, action)| self.venue.execute(signer, action));
        for done in join_all(runs).await {
            if let Done::Traded { results } = done.unwrap() {
                let refused = |it: &_| matches!(it, InstructionResult::Refused { .. });
                assert_eq!(results.into_iter().find(refused), None);
            }
        }
    }

    /// A new connection to the venue's leader.
    pub async fn connect(&self) -> Connection {
        self.connect_to(VENUE, self.leader).await
    }

    pub async fn connect_to(&self, ledger: LedgerId, seat: usize) -> Connection {
        let replica = &self.deployment.ledgers[ledger.index()].replicas[seat];
        Connection::open(&self.host, &replica.into(), self.deployment.id, ledger).await.unwrap()
    }

    pub async fn sign<'a>(
        &self,
        commands: impl IntoIterator<Item = (&'a SecretKey, Action)>,
    ) -> Vec<Signed> {
        let signing = commands.into_iter().map(|(signer, action)| self.venue.sign(signer, action));
        join_all(signing).await.into_iter().map(Result::unwrap).collect()
    }

    /// Sends `commands` at once, on a connection of their own.
    pub async fn flood<'a>(&self, commands: impl IntoIterator<Item = (&'a SecretKey, Action)>) {
        send(self.connect().await, self.sign(commands).await, Duration::ZERO);
    }
}

async fn leader_of(ledger: &client::Ledger) -> usize {
    let mut statuses = ledger.statuses(millis(1_000)).await.into_iter();
    statuses.position(|it| it.unwrap().role == Role::Leader).unwrap()
}

/// `count` commands, which `signers` take turns to sign.
pub fn each(
    signers: &[SecretKey],
    count: usize,
    action: Action,
) -> impl Iterator<Item = (&SecretKey, Action)> {
    signers.iter().cycle().take(count).map(move |signer| (signer, action.clone()))
}

/// Sends `commands` in the background, with `gap` between them.
pub fn send(connection: Connection, commands: Vec<Signed>, gap: Duration) {
    tokio::spawn(async move {
        let mut calls = vec![];
        for signed in commands {
            calls.push(connection.call(&Request::Submit(signed)));
            if !gap.is_zero() {
                sleep(gap).await;
            }
        }
        join_all(calls).await
    });
}

async fn start_ledger<R: Rules>(
    world: &World,
    deployment: &Arc<Deployment>,
    ledger: LedgerId,
) -> Vec<Machine> {
    let start = async |seat: usize| {
        let config = replica::Config {
            deployment: deployment.clone(),
            ledger,
            replica: ReplicaId(seat as u8),
            identity: key("identity", ledger, seat),
            server_updates: None,
            link_keys: Arc::new(vec![key("link", ledger, seat)]),
            folder: "data".into(),
            options: replica::Options::default(),
        };
        let machine = world.machine(&format!("ledger{ledger}-{seat}"));
        machine.set_job_delay(Duration::ZERO..Duration::from_micros(1));
        machine.set_step_time(if ledger == VENUE { STEP } else { Duration::ZERO });
        replica::found::<R>(&machine.start(), &config).await.unwrap();
        tokio::spawn(replica::run::<R>(machine.start(), config, std::future::pending()));
        machine
    };
    for index in 0..OBSERVERS_MIN {
        let (deployment, identity) = (deployment.clone(), fixtures::observer(ledger, index).0);
        let (folder, options) = ("data".into(), replica::Options::default());
        let config = replica::observer::Config { deployment, ledger, identity, folder, options };
        let machine = world.machine(&format!("ledger{ledger}-observer-{index}"));
        machine.set_job_delay(Duration::ZERO..Duration::from_micros(1));
        tokio::spawn(replica::observer::run::<R>(machine.start(), config));
    }
    join_all((0..KEYS).map(start)).await
}

async fn report(venue: client::Ledger, mark: watch::Receiver<Price>) {
    loop {
        let markets = vec![MarketPrice { market: MARKET, price: *mark.borrow() }];
        let assets = vec![AssetPrice { asset: ASSET, price: Price::whole(1) }];
        let report = Action::Report { markets, assets };
        venue.execute(&key("reporter", VENUE, 0), report).await.unwrap();
        sleep(millis(50)).await;
    }
}
