//! A crowd of relays that all dial a new leader, whose port takes only so many connections a second.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Connection};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use host::simulated::World;
use host::{Host, Listener, Net, Stream};
use parking_lot::Mutex;
use tidewater_replica::Options;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use wire::URGENT_LANE;
use wire::stream::{Request, Response};

use crate::group::Group;
use crate::{HOME, VENUE, pass};

/// Linux's default for `net.core.somaxconn`.
const QUEUE_MAX: usize = 4_096;

/// Ports as Linux has them. A connection waits in a queue even if its caller has left, and a full queue drops
/// attempts, which TCP repeats ever more rarely.
#[derive(Clone)]
struct Ports {
    places: Arc<Mutex<BTreeMap<String, Arc<Semaphore>>>>,
    handshake: Duration,
}

struct QueueingNet(Arc<dyn Net>, Ports);

struct QueueingPort {
    port: Box<dyn Listener>,
    ports: Ports,
    free_at: Instant,
}

impl Ports {
    fn places_at(&self, address: &str) -> Arc<Semaphore> {
        let empty = || Arc::new(Semaphore::new(QUEUE_MAX));
        self.places.lock().entry(address.into()).or_insert_with(empty).clone()
    }

    fn on(&self, host: Host) -> Host {
        Host { net: Arc::new(QueueingNet(host.net, self.clone())), ..host }
    }
}

impl Net for QueueingNet {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let (places, mut gap) = (self.1.places_at(address), Duration::from_secs(1));
            while places.available_permits() == 0 {
                sleep(gap).await;
                gap *= 2;
            }
            let place = places.try_acquire().unwrap();
            let stream = self.0.connect(address).await?;
            place.forget();
            Ok(stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let (port, ports) = (self.0.listen(address).await?, self.1.clone());
            Ok(Box::new(QueueingPort { port, ports, free_at: Instant::now() }) as _)
        })
    }
}

impl Listener for QueueingPort {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, String)>> {
        Box::pin(async move {
            if Instant::now() < self.free_at {
                sleep_until(self.free_at).await;
            }
            let accepted = self.port.accept().await;
            // Timers count whole milliseconds, so it may make up for one.
            let earliest = Instant::now() - Duration::from_millis(1);
            self.free_at = self.free_at.max(earliest) + self.ports.handshake;
            let places = self.ports.places_at(&self.port.address());
            places.add_permits(usize::from(places.available_permits() < QUEUE_MAX));
            accepted
        })
    }

    fn address(&self) -> String {
        self.port.address()
    }
}

/// A venue behind such ports, and the tasks of its clients.
struct Scene {
    venue: Group,
    ports: Ports,
    leader: usize,
    /// To the follower that would be the last to stand.
    witness: Connection,
    tasks: JoinSet<()>,
}

impl Scene {
    async fn new(handshakes_a_second: u32) -> Self {
        let mut venue = Group::start(&World::new(7), VENUE, Options::default()).await;
        let handshake = Duration::from_secs(1) / handshakes_a_second;
        let ports = Ports { places: Arc::default(), handshake };
        for seat in &mut venue.seats {
            seat.kill();
            seat.start_on(ports.on(seat.machine.start()));
        }
        let [leader, .., last] = venue.ranks().await;
        let witness = venue.connect(last).await;
        Self { venue, ports, leader, witness, tasks: JoinSet::new() }
    }

    fn client(&self, host: &Host) -> client::Ledger {
        let deployment = self.venue.seats[0].config.deployment.clone();
        Client::new(self.ports.on(host.clone()), deployment).venue().clone()
    }

    /// Asks for a cursor each second, as a relay does on each lane.
    fn poll(&mut self, lane: client::Ledger) {
        self.tasks.spawn(async move {
            loop {
                _ = lane.cursor(HOME, URGENT_LANE).await;
                pass(1_000).await;
            }
        });
    }

    /// Connects 150 relays on 15 machines, one after another, and returns their lanes.
    async fn start_relays(&mut self, lanes_each: usize) -> Vec<client::Ledger> {
        let start = |number| self.venue.world.machine(&format!("relays-{number}")).start();
        let (hosts, mut lanes) = (Vec::from_iter((0..15).map(start)), vec![]);
        for host in hosts.iter().cycle().take(150) {
            let relay = self.client(host);
            let own = Vec::from_iter((0..lanes_each).map(|_| relay.separate()));
            join_all(own.iter().map(client::Ledger::connection)).await;
            lanes.extend(own);
        }
        lanes.iter().for_each(|lane| self.poll(lane.clone()));
        lanes
    }

    /// A newcomer comes each second. If it finds the leader silent, the followers try the leader's port.
    async fn pass_second(&mut self) {
        self.poll(self.client(&self.venue.host));
        pass(1_000).await;
    }

    async fn term(&self) -> u64 {
        match self.witness.call(&Request::Status).await {
            Some(Response::Status(status)) => status.term,
            other => panic!("{other:?} is not a status"),
        }
    }
}

fn connected(lanes: &[client::Ledger]) -> usize {
    lanes.iter().filter(|lane| lane.connection().now_or_never().is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_relays_reaches_a_new_leader_as_fast_as_its_port_takes_them() {
    let mut scene = Scene::new(250).await;
    let lanes = scene.start_relays(23).await;
    let before = scene.term().await;
    scene.venue.seats[scene.leader].kill();
    // The handshakes alone take 13.8 s.
    for _ in 0..16 {
        scene.pass_second().await;
    }
    assert_eq!((scene.term().await - before, connected(&lanes)), (1, lanes.len()));
}

#[tokio::test(start_paused = true)]
async fn callers_that_keep_the_queue_at_its_port_full_do_not_unseat_a_leader() {
    let mut scene = Scene::new(250).await;
    let (before, host) = (scene.term().await, scene.ports.on(scene.venue.host.clone()));
    let replicas = &scene.venue.seats[0].config.deployment.ledgers[VENUE.index()].replicas;
    let address = replicas[scene.leader].client_address.clone();
    let places = scene.ports.places_at(&address);
    scene.tasks.spawn(async move {
        loop {
            join_all((0..places.available_permits()).map(|_| host.net.connect(&address))).await;
            pass(1).await;
        }
    });
    for _ in 0..15 {
        scene.pass_second().await;
    }
    assert_eq!(scene.term().await, before);
}
