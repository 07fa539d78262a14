//! Real replicas in one simulated world.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use fixtures::{deployment, key};
use host::simulated::{Machine, World};
use tidewater_relay::{Config, Passage};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};
use wire::*;

use crate::counting::{Counting, Flow};
use crate::lossy::Lossy;
use crate::narrow::Narrow;

pub struct Ledgers {
    pub world: World,
    pub client: Client,
    replicas: Vec<(Machine, AbortHandle)>,
    relays: RefCell<Vec<Machine>>,
}

impl Ledgers {
    pub async fn start() -> Self {
        Self::with_collateral_ledgers(1).await
    }

    /// Only the first of them is sent messages.
    pub async fn with_collateral_ledgers(count: u16) -> Self {
        Self::with_protocol(count, |_| {}).await
    }

    pub async fn with_protocol(count: u16, adjust: impl FnOnce(&mut Protocol)) -> Self {
        let mut deployment = deployment(count);
        adjust(&mut deployment.protocol);
        let (world, deployment) = (World::new(1), Arc::new(deployment));
        let mut replicas = vec![];
        for (ledger, seat) in
            deployment.ledger_ids().flat_map(|id| (0..KEYS).map(move |seat| (id, seat)))
        {
            let machine = world.machine(&format!("ledger{ledger}-{seat}"));
            let config = replica::Config {
                deployment: deployment.clone(),
                ledger,
                replica: ReplicaId(seat as u8),
                identity: key("identity", ledger, seat),
                server_updates: None,
                link_keys: Arc::new(vec![key("link", ledger, seat)]),
                folder: "data".into(),
                options: replica::Options { monitoring: false, ..Default::default() },
            };
            let host = machine.start();
            replica::found::<Counting>(&host, &config).await.unwrap();
            let task = tokio::spawn(replica::run::<Counting>(host, config, std::future::pending()));
            replicas.push((machine, task.abort_handle()));
        }
        let client = Client::new(world.machine("client").start(), deployment);
        Self { world, client, replicas, relays: RefCell::default() }
    }

    pub fn relay(&self, passage: Passage) -> AbortHandle {
        let machine = self.world.machine("relay");
        let config = Config { passage, ..Config::new(self.client.deployment().clone()) };
        let task = tokio::spawn(tidewater_relay::run(machine.start(), config));
        self.relays.borrow_mut().push(machine);
        task.abort_handle()
    }

    /// An honest relay on a [`Lossy`] network.
    pub fn lossy_relay(&self, is_cut: tokio::sync::watch::Receiver<bool>) {
        let mut host = self.world.machine("relay").start();
        host.net = Arc::new(Lossy { net: host.net, is_cut });
        tokio::spawn(tidewater_relay::run(host, Config::new(self.client.deployment().clone())));
    }

    /// A client on such a network.
    pub fn lossy_client(&self, is_cut: tokio::sync::watch::Receiver<bool>) -> client::Client {
        let mut host = self.world.machine("reader").start();
        host.net = Arc::new(Lossy { net: host.net, is_cut });
        client::Client::new(host, self.client.deployment().clone())
    }

    /// An honest relay whose path to the present leader of `ledger` is [`Narrow`].
    pub async fn narrow_relay(&self, ledger: LedgerId) {
        let config = Config::new(self.client.deployment().clone());
        tokio::spawn(tidewater_relay::run(self.narrow_host(ledger).await, config));
    }

    pub async fn narrow_host(&self, ledger: LedgerId) -> host::Host {
        let seat = self.leader(ledger).await.replica.index();
        let deployment = self.client.deployment().clone();
        let address = deployment.ledgers[ledger.index()].replicas[seat].client_address.clone();
        let mut host = self.world.machine("relay").start();
        host.net = Arc::new(Narrow { net: host.net, address });
        host
    }

    pub fn cut_off_relays(&self) {
        for (relay, (replica, _)) in self
            .relays
            .borrow()
            .iter()
            .flat_map(|it| self.replicas.iter().map(move |replica| (it, replica)))
        {
            self.world.cut(relay, replica);
            self.world.cut(replica, relay);
        }
    }

    pub async fn kill_leader(&self, ledger: LedgerId) {
        let (machine, task) = self.leader_first(ledger).await[0];
        machine.kill();
        task.abort();
    }

    /// Leaves one follower in touch with its leader and no other peer. It keeps up, and cannot
    /// gather three signatures.
    pub async fn strand_follower(&self, ledger: LedgerId, rank: usize) {
        let replicas = self.leader_first(ledger).await;
        for other in (1..KEYS).filter(|other| *other != rank) {
            self.world.cut(&replicas[rank].0, &replicas[other].0);
            self.world.cut(&replicas[other].0, &replicas[rank].0);
        }
    }

    pub async fn leader(&self, ledger: LedgerId) -> ReplicaStatus {
        let statuses =
            self.client.ledger(ledger).unwrap().statuses(Duration::from_millis(50)).await;
        statuses.into_iter().flatten().find(|it| it.role == Role::Leader).unwrap()
    }

    async fn leader_first(&self, ledger: LedgerId) -> [&(Machine, AbortHandle); KEYS] {
        let leader = self.leader(ledger).await;
        let seat = |rank| (leader.replica.index() + rank) % KEYS;
        std::array::from_fn(|rank| &self.replicas[ledger.index() * KEYS + seat(rank)])
    }

    pub async fn send(&self, flow: Flow, count: u64) {
        let source = self.client.ledger(flow.ends().0).unwrap();
        for sent in (0..count).step_by(10_000) {
            let action = flow.send((count - sent).min(10_000));
            source.execute(&SecretKey::from_phrase("anyone"), action).await.unwrap();
        }
    }

    pub async fn received(&self, flow: Flow) -> u64 {
        let destination = self.client.ledger(flow.ends().1).unwrap();
        destination.holdings(Key::FUND).await.unwrap().value.balances[flow as usize].free.0
    }

    pub async fn wait_for(&self, flow: Flow, count: u64) {
        let began = Instant::now();
        while self.received(flow).await < count {
            assert!(began.elapsed().as_secs() < 60, "{} of {count}", self.received(flow).await);
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn is_fresh(&self, link: usize) -> bool {
        self.client.venue().overview().await.unwrap().value.links[link].bound.unwrap().fresh
    }
}
