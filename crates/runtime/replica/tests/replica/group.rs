//! One ledger's five replicas and two observers, each on a simulated machine.

use std::sync::{Arc, Mutex};

use client::{Client, Connection, Overflow, Subscription};
use fixtures::{deployment, key, with_observers};
use host::Host;
use host::simulated::{Machine, World};
use tidewater_replica::{Config, Error, KeyRing, Options, found, observer, run};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use wire::stream::{Consistency, Request, Response};
use wire::*;

use crate::notebook::Notebook;
use crate::{HOME, until};

/// Keys that a test can add to while the replica runs.
#[derive(Default)]
pub struct Ring(pub Mutex<Vec<SecretKey>>);

impl KeyRing for Ring {
    fn find(&self, public: Key) -> Option<SecretKey> {
        self.0.lock().unwrap().find(public)
    }
}

/// A replica's task, and what tells it to stop.
type Running = (JoinHandle<Result<(), Error>>, oneshot::Sender<()>);

pub struct Seat {
    pub machine: Machine,
    pub config: Config,
    pub ring: Arc<Ring>,
    pub running: Option<Running>,
}

pub struct Observer {
    pub machine: Machine,
    pub config: observer::Config,
    pub running: Option<JoinHandle<Error>>,
}

pub struct Group {
    pub world: World,
    pub seats: Vec<Seat>,
    pub observers: Vec<Observer>,
    /// The clients' machine.
    pub host: Host,
    pub client: client::Ledger,
}

impl Seat {
    pub fn start(&mut self) {
        self.start_on(self.machine.start());
    }

    pub fn start_on(&mut self, host: Host) {
        let (stop, stopped) = oneshot::channel();
        let replica = run::<Notebook>(host, self.config.clone(), async {
            _ = stopped.await;
        });
        self.running = Some((tokio::spawn(replica), stop));
    }

    /// Starts as if its folder had been restored from a backup.
    pub async fn start_restored(&mut self) {
        consensus::skip_terms(&self.machine.start(), &self.config.folder).await.unwrap();
        self.kill();
        let host = self.machine.start();
        self.start_on(host.clone());
        crate::pass(500).await;
        consensus::override_doubt(&host, &self.config.folder).unwrap();
    }

    /// Cuts the power, so that whatever was not synced is lost.
    pub fn power_off(&mut self) {
        self.machine.power_off();
        self.running.take().into_iter().for_each(|(task, _)| task.abort());
    }

    pub fn kill(&mut self) {
        self.machine.kill();
        self.running.take().into_iter().for_each(|(task, _)| task.abort());
    }
}

impl Observer {
    pub fn start(&mut self) {
        self.start_on(self.machine.start());
    }

    pub fn start_on(&mut self, host: Host) {
        self.running = Some(tokio::spawn(observer::run::<Notebook>(host, self.config.clone())));
    }

    pub fn power_off(&mut self) {
        self.machine.power_off();
        self.running.take().into_iter().for_each(|task| task.abort());
    }

    pub fn kill(&mut self) {
        self.machine.kill();
        self.running.take().into_iter().for_each(|task| task.abort());
    }
}

impl Group {
    /// A collateral ledger by itself.
    pub async fn home() -> Self {
        Self::start(&World::new(1), HOME, Options::default()).await
    }

    pub async fn start(world: &World, ledger: LedgerId, options: Options) -> Self {
        Self::start_in(world, with_observers(deployment(1)), ledger, options).await
    }

    pub async fn start_in(
        world: &World,
        deployment: Deployment,
        ledger: LedgerId,
        options: Options,
    ) -> Self {
        let deployment = Arc::new(deployment);
        let mut seats = vec![];
        for seat in 0..KEYS {
            let ring = Arc::new(Ring(Mutex::new(vec![key("link", ledger, seat)])));
            let config = Config {
                deployment: deployment.clone(),
                ledger,
                replica: ReplicaId(seat as u8),
                identity: key("identity", ledger, seat),
                server_updates: None,
                link_keys: ring.clone(),
                folder: "data".into(),
                options,
            };
            let machine = world.machine(&format!("ledger{ledger}-{seat}"));
            found::<Notebook>(&machine.start(), &config).await.unwrap();
            machine.kill();
            seats.push(Seat { machine, config, ring, running: None });
        }
        seats.iter_mut().for_each(Seat::start);
        let observer = |index| {
            let (deployment, identity) = (deployment.clone(), fixtures::observer(ledger, index).0);
            let folder = "data".into();
            let config = observer::Config { deployment, ledger, identity, folder, options };
            let machine = world.machine(&format!("ledger{ledger}-observer-{index}"));
            Observer { machine, config, running: None }
        };
        let mut observers = Vec::from_iter((0..OBSERVERS_MIN).map(observer));
        observers.iter_mut().for_each(Observer::start);
        let host = world.machine(&format!("clients of {ledger}")).start();
        let client = Client::new(host.clone(), deployment).ledger(ledger).unwrap().clone();
        let group = Self { world: world.clone(), seats, observers, host, client };
        for seat in 0..KEYS {
            group.serving(seat).await;
        }
        group
    }

    pub async fn connect(&self, seat: usize) -> Connection {
        until("a replica listens", async || self.try_connect(seat).await).await
    }

    /// A connection to an observer, once it has executed all that the ledger has now.
    pub async fn observer(&self, index: usize) -> Connection {
        let (config, now) =
            (&self.observers[index].config, self.client.overview().await.unwrap().at);
        let endpoint = (&fixtures::observer(config.ledger, index).1).into();
        let caught_up = async || {
            let opening =
                Connection::open(&self.host, &endpoint, config.deployment.id, config.ledger);
            let connection = opening.await.ok()?;
            let Response::Status(status) = connection.call(&Request::Status).await? else {
                panic!()
            };
            (status.role == Role::Follower && status.executed.stamp >= now.stamp)
                .then_some(connection)
        };
        until("an observer has caught up", caught_up).await
    }

    /// What an observer answers, once it has caught up, to a request for the records after a block.
    pub async fn first_record(&self, index: usize, after: u64) -> Result<Record, Refusal> {
        match next(&mut self.observe(index, Request::Records { after }).await).await {
            Response::Record(bytes) => Ok(decode(&bytes).unwrap()),
            Response::Refused(refusal) => Err(refusal),
            other => panic!("{other:?} is not a record"),
        }
    }

    /// Sends it a `request` once it has caught up.
    pub async fn observe(&self, index: usize, request: Request) -> Subscription {
        self.observer(index).await.subscribe(0, &request, Overflow::Wait)
    }

    async fn try_connect(&self, seat: usize) -> Option<Connection> {
        let Seat { config, running, .. } = &self.seats[seat];
        running.as_ref()?;
        let replica = &config.deployment.ledgers[config.ledger.index()].replicas[seat];
        Connection::open(&self.host, &replica.into(), config.deployment.id, config.ledger)
            .await
            .ok()
    }

    pub async fn status(&self, seat: usize) -> Option<ReplicaStatus> {
        match self.try_connect(seat).await?.call(&Request::Status).await? {
            Response::Status(status) => Some(status),
            other => panic!("{other:?} is not a status"),
        }
    }

    /// Waits until a replica has executed a block of the current term.
    pub async fn serving(&self, seat: usize) -> ReplicaStatus {
        let serves = |status: &ReplicaStatus| {
            matches!(status.role, Role::Leader | Role::Follower)
                && status.executed.term == status.term
        };
        until("a replica serves", async || self.status(seat).await.filter(serves)).await
    }

    pub async fn leader(&self) -> usize {
        until("there is a leader", async || {
            for seat in 0..KEYS {
                if self.status(seat).await.is_some_and(|status| status.role == Role::Leader) {
                    return Some(seat);
                }
            }
            None
        })
        .await
    }

    /// The leader, then the four others.
    pub async fn ranks(&self) -> [usize; KEYS] {
        let leader = self.leader().await;
        std::array::from_fn(|rank| (leader + rank) % KEYS)
    }

    /// Cuts `seat` off from its peers, but not from clients.
    pub fn isolate(&self, seat: usize) {
        for (_, other) in self.seats.iter().enumerate().filter(|(other, _)| *other != seat) {
            self.world.cut(&self.seats[seat].machine, &other.machine);
            self.world.cut(&other.machine, &self.seats[seat].machine);
        }
    }

    /// Makes a step of work take this long on all five machines.
    pub fn set_step_time(&self, time: Span) {
        self.seats.iter().for_each(|seat| seat.machine.set_step_time(time.into()));
    }

    pub async fn sign(&self, signer: &SecretKey, action: Action) -> Signed {
        self.client.sign(signer, action).await.unwrap()
    }

    pub async fn run(&self, signer: &SecretKey, action: Action) -> Receipt {
        self.client.submit(self.sign(signer, action).await).await.unwrap()
    }

    pub async fn operate(&self, operation: Operation) -> Outcome {
        let [first, second, third] =
            [0, 1, 2].map(|index| key("operator", self.client.id(), index));
        let signed = self.sign(&first, self.client.propose(operation).await.unwrap()).await;
        self.client.submit(signed.cosign(&second).cosign(&third)).await.unwrap().outcome
    }

    /// What one replica says of a counter.
    pub async fn read(&self, seat: usize, owner: Key, how: Consistency) -> Result<View, Refusal> {
        let request = Request::Query { query: Query::Holdings { owner }, consistency: how };
        match self.connect(seat).await.call(&request).await.unwrap() {
            Response::View { view, .. } => Ok(view),
            Response::Refused(refusal) => Err(refusal),
            other => panic!("{other:?} is not a view"),
        }
    }

    pub async fn subscribe(&self, seat: usize, request: Request) -> Subscription {
        self.connect(seat).await.subscribe(0, &request, Overflow::Wait)
    }

    /// Every record so far, which must form an unbroken chain.
    pub async fn records(&self) -> Vec<Record> {
        let last = self.client.overview().await.unwrap().at.number;
        let (mut stream, mut records) = (self.client.records(0), Vec::<Record>::new());
        while records.last().is_none_or(|record| record.number < last) {
            let record = stream.next().await.unwrap();
            assert_eq!(record.effects.previous, records.last().map_or(0, |it| it.number));
            records.push(record);
        }
        records
    }

    /// The status code and body of an HTTP request to a replica's metrics address.
    pub async fn get(&self, seat: usize, path: &str) -> (u16, String) {
        self.get_from(&seat.to_string(), path).await
    }

    async fn get_from(&self, server: &str, path: &str) -> (u16, String) {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let address = format!("ledger{}-{server}:3", self.client.id());
        let mut stream = self.host.net.connect(&address).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        (head[9..12].parse().unwrap(), body.to_owned())
    }

    pub async fn metric(&self, seat: usize, name: &str) -> f64 {
        self.metric_of(&seat.to_string(), name).await
    }

    pub async fn observer_metric(&self, index: usize, name: &str) -> f64 {
        self.metric_of(&format!("observer-{index}"), name).await
    }

    async fn metric_of(&self, server: &str, name: &str) -> f64 {
        let (_, text) = self.get_from(server, "/metrics").await;
        let value = text.lines().find_map(|line| line.strip_prefix(&format!("tidewater_{name} ")));
        value.map_or(0.0, |value| value.parse().unwrap())
    }
}

pub async fn next(subscription: &mut Subscription) -> Response {
    subscription.next().await.expect("the subscription goes on").1
}
