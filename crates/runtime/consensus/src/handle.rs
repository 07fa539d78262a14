//! The public face of one replica's part in replication.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use host::Host;
use host::tls::PublicKey;
use tokio::sync::{Mutex, mpsc, oneshot, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::disk::{folder, memo};
use crate::duties::leader::{self, Directive};
use crate::duties::reads;
use crate::format::Block;
use crate::net::Traffic;
use crate::net::protocol::{ActiveVersion, Request, Response};
use crate::node::{Node, Note};
use crate::standby::{Shipper, Unshipped};
use crate::supervisor::Supervisor;
use crate::{BLOCK_BYTES_MAX, Config, Member, Position, Progress, Refusal, SEATS, Seat};
use crate::{Held, Readiness, Report, Screen, StartError, StateMachine, Status, Vitals};

/// Notes that may wait for their reader. More are dropped.
const NOTES_MAX: usize = 4096;

/// A running replica. Cheap to clone; it stops when the last clone is dropped.
#[derive(Clone)]
pub struct Consensus {
    node: Arc<Node>,
    orders: mpsc::UnboundedSender<Directive>,
    readers: mpsc::UnboundedSender<reads::Reader>,
    stop: Arc<DropGuard>,
}

impl Consensus {
    /// Opens the folder, binds the port and returns. The rest happens in the background, as
    /// [`status`](Self::status) shows. An empty folder never founds a group: it is filled by peers.
    pub async fn start(
        host: Host,
        config: Config,
        machine: impl StateMachine,
    ) -> Result<(Self, mpsc::Receiver<Note>), StartError> {
        config.check()?;
        crate::require_own_folder(&host, &config).await?;
        let listener = host.net.listen(&config.listen).await?;
        let opened = folder::open_own(&host, &config).await?;
        let (notes, inbox) = mpsc::channel(NOTES_MAX);
        let recalled = memo::recall(&host, &config).await?;
        let (node, channels) = Node::new(host, config, recalled, &machine, notes);
        let (orders, pending_orders) = mpsc::unbounded_channel();
        let (readers, pending_readers) = mpsc::unbounded_channel();
        let stop = CancellationToken::new();
        let supervisor = Supervisor {
            node: node.clone(),
            preview: Arc::new(machine.preview()),
            machine: Arc::new(Mutex::new(machine)),
            orders: pending_orders,
            readers: pending_readers,
            stop: stop.clone(),
        };
        tokio::spawn(async move {
            supervisor.run(listener, opened).await;
            drop(channels);
        });
        Ok((Self { node, orders, readers, stop: Arc::new(stop.drop_guard()) }, inbox))
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.node.role.watch()
    }

    pub fn progress(&self) -> Progress {
        self.node.progress()
    }

    /// Lets a leader be judged by its execution and its clients too. It must then propose a block
    /// at least once a `pace`. Call it once. `vitals` must return at once, and must not hold this handle.
    pub fn watch_over(&self, pace: Duration, vitals: impl Fn() -> Vitals + Send + Sync + 'static) {
        self.node.signs.connect(pace, Box::new(vitals));
    }

    /// Has `screen` judge every append before it is stored. Call it once, as soon as this has started.
    /// `screen` must not hold this handle.
    pub fn screen_with(&self, screen: Arc<dyn Screen>) {
        assert!(self.node.signs.screen.set(screen).is_ok(), "a replica has one screen");
    }

    /// The opinion of a peer's screen. Unlike a note, its answer cannot be crowded out by a third replica.
    pub async fn ask_screen(&self, seat: Seat) -> Option<Bytes> {
        match self.node.peers.call(seat, Traffic::Control, Request::Opinion).await {
            Ok(Response::Piece(opinion)) => Some(opinion),
            _ => None,
        }
    }

    /// Present while this replica has yet to make good a folder that it found empty, damaged or old.
    /// It lists the files that were set aside.
    pub fn loss(&self) -> Option<Vec<String>> {
        self.node.loss.lock().clone().or(self.node.has_former_folder().then(Vec::new))
    }

    /// The current holder of each seat.
    pub fn members(&self) -> [Member; SEATS] {
        self.node.roster.members()
    }

    /// Queues `block` for the log, without waiting for earlier ones. The caller bounds how many
    /// are in flight.
    ///
    /// The block is appended in `term` or not at all, and the blocks of a term that commit are a
    /// prefix of those accepted here. So either it reaches [`StateMachine::apply`], or
    /// [`Status::leading`] changes and its fate is known once an entry of a later term is applied.
    pub fn propose(&self, term: u64, block: Bytes) -> Result<(), Refusal> {
        if block.len() > BLOCK_BYTES_MAX {
            return Err(Refusal::BlockTooLarge(block.len()));
        }
        if self.node.role.status().leading != Some(term) {
            return Err(Refusal::NotLeader);
        }
        let order = Directive::Propose { term, block: Block::new(&block) };
        self.orders.send(order).map_err(|_| Refusal::NotLeader)
    }

    /// Lets this leader send the follower in `seat` its entries in batches, up to 20 ms late, for so
    /// long from now. It does so only while it is busy, and others suffice to commit.
    pub fn allow_batches(&self, seat: Seat, lasting: Duration) {
        self.node.fanout.allow_batches(seat, Instant::now() + lasting);
    }

    /// Names the followers whose execution this leader waits for, in place of those named before. They
    /// are sent every entry at once.
    pub fn rely_on(&self, is_relied_on: impl Fn(Seat) -> bool) {
        self.node.fanout.rely_on(is_relied_on);
    }

    /// An index at or past every entry committed before this call. A read is linearizable once the
    /// state machine has executed up to it, counting entries without a block.
    ///
    /// Works on any replica, and trusts no clock. Concurrent calls share one round of heartbeats.
    pub async fn read_barrier(&self) -> Result<u64, Refusal> {
        if !self.node.role.status().is_sound() {
            return Err(Refusal::NoLeader);
        }
        let (reader, barrier) = oneshot::channel();
        drop(self.readers.send(reader));
        timeout(reads::PATIENCE, barrier).await.ok().and_then(Result::ok).ok_or(Refusal::NoLeader)
    }

    /// Names the version that the state runs. A peer that does not support it then hangs up.
    pub fn set_version(&self, version: u32) {
        self.node.roster.set_version(ActiveVersion(version).max(ActiveVersion::OLDEST));
    }

    /// Sends a note, which is dropped if `to` is out of reach. Notes never wait behind blocks.
    pub fn send(&self, to: Seat, note: Bytes) {
        self.node.peers.tell(to, Traffic::Control, Request::Note(note));
    }

    /// The same for a large note, which no heartbeat waits behind.
    pub fn send_large(&self, to: Seat, note: Bytes) {
        self.node.peers.tell(to, Traffic::Snapshot, Request::Note(note));
    }

    /// Sends a note to the other four replicas.
    pub fn broadcast(&self, note: Bytes) {
        self.node.peers.seats().for_each(|seat| self.send(seat, note.clone()));
    }

    /// Stops leading in favour of `to`, or else of the best-placed replica, and returns that seat.
    pub async fn hand_over(&self, to: Option<Seat>) -> Result<Seat, Refusal> {
        leader::hand_over(&self.node, &self.orders, to).await
    }

    /// Gives `seat` to `member`, unless that generation or a later one already holds it. Call it on
    /// every replica once the decision has committed; repeating it is harmless. The old holder
    /// stops, and the new one rejoins as any empty disk does.
    pub fn replace(&self, seat: Seat, member: Member) {
        self.trust(seat, &member);
        self.node.roster.learn(seat, &member);
    }

    /// Counts `holder`'s signature on a snapshot as that of `seat`, in place of any earlier holder's.
    /// One peer's word is not enough for that, since it could then sign twice.
    pub fn trust(&self, seat: Seat, holder: &Member) {
        self.node.endorsements.trust(seat, holder);
    }

    /// Waits until a snapshot is refused for its signatures, which may be those of unknown holders.
    pub async fn refused_a_snapshot(&self) {
        self.node.endorsements.refusals.notified().await;
    }

    /// Sets this replica's state and log aside, and fetches them from its peers. It counts as an
    /// empty disk meanwhile, so call it only when three other replicas agree against this one.
    pub fn rebuild(&self) {
        if self.node.role.status().is_sound() {
            self.node.outvoted.notify_one();
        }
    }

    /// Starts sending a standby the entries `after` its last, or else a snapshot and those after that.
    pub fn ship(&self, after: Option<Position>) -> Result<Shipper, Unshipped> {
        Shipper::new(self.node.clone(), after)
    }

    /// The same from the base: the snapshot from just before an upgrade, a restore or an override, which
    /// is kept until every observer has passed it.
    pub async fn ship_from_base(&self) -> Result<Shipper, Unshipped> {
        Shipper::from_base(self.node.clone()).await
    }

    /// Purged entries are held until all of these observers have passed them.
    pub fn list_observers(&self, listed: Vec<PublicKey>) {
        self.node.hold.update(|observers| observers.relist(listed));
    }

    pub fn hear_observer(&self, observer: PublicKey, report: Report) {
        self.node.hold.update(|observers| observers.hear(observer, report));
    }

    /// The index of the base that it would ship, and whether the log after that is whole and has room to grow.
    pub async fn base(&self) -> Option<(u64, bool)> {
        let store = self.node.store.lock().clone()?;
        self.node.hold.base(&store).await
    }

    /// The newest entry that it neither has nor holds, if an observer may need that.
    pub async fn lacking(&self) -> Option<Position> {
        let store = self.node.store.lock().clone()?;
        self.node.hold.lacking(&store).await
    }

    /// Some entries for a peer that is [`lacking`](Self::lacking) the `last` of them.
    pub async fn entries_through(&self, last: Position) -> Option<Bytes> {
        let store = self.node.store.lock().clone()?;
        self.node.hold.entries_through(&store, last).await
    }

    /// Holds those, and returns whether it has.
    pub async fn hold_earlier(&self, entries: &[u8]) -> bool {
        let Some(store) = self.node.store.lock().clone() else { return false };
        self.node.hold.take_earlier(&store, entries).await
    }

    pub fn held(&self) -> Held {
        self.node.hold.held()
    }

    /// Stops, and waits until the folder and the port are free.
    pub async fn stop(&self) {
        self.stop.token().cancel();
        let stopped = |status: &Status| {
            matches!(status.readiness, Readiness::Stopped { .. } | Readiness::Replaced)
        };
        drop(self.status().wait_for(stopped).await);
    }
}
