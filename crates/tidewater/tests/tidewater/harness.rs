//! A cluster of real processes for one test, with prices that the test sets and a live audit.
//!
//! By default it has the venue, saltmarsh and one relay. SALT is worth $1 with a 2% haircut, every
//! market opens at 100, takers pay 0.045% and makers 0.015%. With `TIDEWATER_AGED` set, it also has
//! the added ledger, the gone one and the delisted market of `scripts/age-cluster`.

use std::cell::Cell;
use std::fmt::Debug;
use std::path::Path;
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::Duration;

use audit::{Auditor, Observation, Report};
use client::{Client, Trader};
use cluster::{Cluster, Plan, Process, Site};
use futures::future::join_all;
use host::Host;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use wire::*;

use crate::shell::{PROGRAM, Shell};

pub const VENUE: LedgerId = LedgerId::VENUE;
pub const SALTMARSH: LedgerId = LedgerId(1);
pub const SALT: AssetId = AssetId(0);
pub const BTC: MarketId = MarketId(0);
pub const RELAY: Process = Process::Relay(0);
pub const DAY: Span = Span::hours(24);
/// What a new rig's collateral ledger has sent: its version, at first and in reply, and its overtime.
/// The last two go out in the block that takes the venue's version, so [`Rig::start`] has waited for them.
pub const VERSION_MESSAGES: u64 = 3;
/// How long anything may take. It is only ever reached by a test that fails.
pub const PATIENCE: Duration = Duration::from_secs(90);
const POLL: Duration = Duration::from_millis(20);

/// Waits until the machine has room for another cluster: one for every three cores.
pub async fn turn() -> SemaphorePermit<'static> {
    static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
        Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(3))
    });
    TURNS.acquire().await.unwrap()
}

pub struct Rig {
    pub cluster: Cluster,
    pub client: Client,
    /// Its commands go to this cluster.
    pub shell: Shell,
    mark: watch::Sender<Option<Price>>,
    audit: Option<LiveAudit>,
    _added_ledger: Option<Child>,
    _folder: KeptOnFailure,
    _turn: SemaphorePermit<'static>,
}

impl Rig {
    pub async fn start() -> Self {
        Self::with(|_| {}).await
    }

    /// The same, after `adjust` has changed the plan.
    pub async fn with(adjust: impl FnOnce(&mut Plan)) -> Self {
        Self::launch(adjust, &[]).await
    }

    /// The same for a test that an election would spoil: followers wait 5 s for a starved leader.
    /// An election at the venue makes every link stale until a relay has been round.
    pub async fn steady(adjust: impl FnOnce(&mut Plan)) -> Self {
        Self::launch(adjust, &["--silence=5s"]).await
    }

    async fn launch(adjust: impl FnOnce(&mut Plan), replica_options: &[&str]) -> Self {
        let _turn = turn().await;
        // Some tests wait for a lien to end.
        let overtime = Some(Span::seconds(2));
        let mut plan = Plan { collateral_ledgers: 1, reporters: 1, overtime, ..Plan::default() };
        adjust(&mut plan);
        let folder = KeptOnFailure::new();
        let cluster = Cluster::found(folder.path(), &plan, PROGRAM.as_ref()).unwrap();
        let (cluster, _added_ledger) = match std::env::var_os("TIDEWATER_AGED") {
            Some(_) => age(cluster).await,
            None => (cluster, None),
        };
        cluster.site().replicas().for_each(|it| cluster.set_arguments(it, replica_options));
        let rig = Self { _added_ledger, ..Self::around(cluster, folder, _turn).await };
        rig.move_price(Price::whole(100)).await;
        for ledger in [VENUE, SALTMARSH] {
            let view = || rig.ledger(ledger).overview();
            becomes(0, async || view().await.unwrap().value.links[0].backlog()).await;
        }
        rig
    }

    /// Starts the replicas and the relay of a `cluster` that is founded in `folder`. It has no prices yet.
    pub async fn around(
        cluster: Cluster,
        folder: KeptOnFailure,
        _turn: SemaphorePermit<'static>,
    ) -> Self {
        cluster.start_core(1).unwrap();
        cluster.ready().await.unwrap();
        let (mark, marks) = watch::channel(None);
        tokio::spawn(report_prices(cluster.client(), cluster.site().reporters().unwrap(), marks));
        let audit = Some(LiveAudit::start(cluster.client()));
        let shell = Shell::for_site(cluster.site());
        let (client, _folder) = (cluster.client(), folder);
        Self { client, cluster, shell, mark, audit, _added_ledger: None, _folder, _turn }
    }

    pub fn site(&self) -> &Site {
        self.cluster.site()
    }

    pub fn ledger(&self, ledger: LedgerId) -> &client::Ledger {
        self.client.ledger(ledger).unwrap()
    }

    /// The trader whose key is `name`'s, given `salt` more.
    pub async fn funded(&self, name: &str, salt: u64) -> Trader {
        let trader = self.client.trader(SecretKey::from_phrase(name));
        let issuer = self.client.trader(self.site().issuer("SALT").unwrap());
        issuer.mint(SALT, trader.key(), Amount::whole(salt)).await.unwrap();
        trader
    }

    /// A new trader whose `salt` is all locked for a day, known to the venue, and able to pay a debt.
    pub async fn margined(&self, name: &str, salt: u64) -> (Trader, LienId) {
        let trader = self.funded(name, salt).await;
        let lien = trader.lock(SALT, Amount::whole(salt), DAY).await.unwrap();
        becomes(Amount::whole(salt), || claimed(&trader)).await;
        self.report_is_read().await;
        (trader, lien.id)
    }

    /// Waits until the venue has read a report that was made after this call. Only then do the units that
    /// it has just claimed pay a debt. It does not wait while the prices are stopped or the reporters silent.
    pub async fn report_is_read(&self) {
        if self.mark.borrow().is_none() {
            return;
        }
        let read = async || self.client.venue().reporters().await.unwrap();
        // A report may lie unread for a pace, so a second one shows that this has passed.
        for gap in [Span(0), self.site().deployment().protocol.pace] {
            let since = Some(read().await.at.stamp.after(gap));
            let has_reported = async || {
                let all = read().await.value;
                2 * all.iter().filter(|it| it.silent || it.reported_at >= since).count() > all.len()
            };
            becomes(true, has_reported).await;
        }
    }

    /// Has the reporters give `price` for every market.
    pub fn report_price(&self, price: Price) {
        self.mark.send_replace(Some(price));
    }

    /// Marks every market at `price`, and waits until the venue does. Operators confirm a large step.
    pub async fn move_price(&self, price: Price) {
        self.report_price(price);
        let (venue, operators) = (self.client.venue(), self.site().operators(VENUE).unwrap());
        let marks = async || {
            let listings = venue.listings().await.unwrap().value;
            for (_, of, price) in listings.suspects() {
                let confirm =
                    venue.sign_operation(&operators, Operation::ConfirmPrice { of, price });
                venue.submit(confirm.await.unwrap()).await.unwrap();
            }
            listings.markets.into_iter().filter(|it| it.status != MarketStatus::Delisted)
        };
        becomes(true, async || marks().await.all(|it| it.fresh && it.mark == Some(price))).await;
    }

    pub fn stop_prices(&self) {
        self.mark.send_replace(None);
    }

    /// The leader of `ledger`, then its followers.
    pub async fn leader_first(&self, ledger: LedgerId) -> Vec<Process> {
        let leader = self.cluster.leader(ledger).await.unwrap().0;
        let seat = |after| Process::Replica(ledger, ReplicaId((leader + after) % KEYS as u8));
        (0..KEYS as u8).map(seat).collect()
    }

    /// The venue's view of its link with saltmarsh.
    pub async fn link(&self) -> LinkView {
        self.client.venue().overview().await.unwrap().value.links.remove(0)
    }

    pub async fn link_becomes_fresh(&self, fresh: bool) {
        becomes(fresh, async || self.link().await.bound.is_some_and(|bound| bound.fresh)).await;
    }

    /// Runs `operation` with three of the operators' signatures.
    pub async fn operate(&self, ledger: LedgerId, operation: Operation) -> Outcome {
        let keys = self.site().operators(ledger).unwrap();
        let action = self.ledger(ledger).propose(operation).await.unwrap();
        let signed = self.ledger(ledger).sign(&keys[0], action).await.unwrap();
        self.ledger(ledger).submit(signed.cosign(&keys[1]).cosign(&keys[2])).await.unwrap().outcome
    }

    /// Tells the audit of something that only the test saw.
    pub async fn observe(&self, observation: Observation) {
        self.audit.as_ref().unwrap().observations.send(observation).await.unwrap();
    }

    /// Ends the audit of every block since the founding. No process may have died by itself, and
    /// every ledger needs a majority.
    pub async fn verdict(&mut self) -> Report {
        let LiveAudit { observations, stop, report } = self.audit.take().unwrap();
        drop((observations, stop));
        let report = tokio::time::timeout(PATIENCE, report).await.expect("the audit ends").unwrap();
        self.cluster.check().unwrap();
        report
    }

    /// Ends the test, whose audit must be clean.
    pub async fn finish(mut self) -> audit::Coverage {
        let report = self.verdict().await;
        assert!(report.is_clean() && report.partial.is_empty(), "{report}");
        report.coverage
    }
}

/// Has links stay fresh for a minute without a relay, in a rig that is [`Rig::steady`].
pub fn lasting_links(plan: &mut Plan) {
    plan.protocol.stale_after = Span::seconds(60);
}

/// Also gives the process that runs the added ledger, until it is dropped.
async fn age(cluster: Cluster) -> (Cluster, Option<Child>) {
    let folder = cluster.site().folder().to_owned();
    drop(cluster);
    let mut script =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/age-cluster"));
    script.arg(PROGRAM).arg(&folder).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut script = script.spawn().unwrap();
    let said = BufReader::new(script.stdout.take().unwrap()).lines().next_line().await.unwrap();
    assert_eq!(said.as_deref(), Some("ready"));
    (Cluster::open(&folder, PROGRAM.as_ref()).unwrap(), Some(script))
}

/// Waits until `read` gives `expected`.
#[track_caller]
pub fn becomes<T: PartialEq + Debug>(
    expected: T,
    read: impl AsyncFn() -> T,
) -> impl Future<Output = ()> {
    let (caller, deadline) = (std::panic::Location::caller(), Instant::now() + PATIENCE);
    async move {
        loop {
            let found = read().await;
            if found == expected {
                return;
            }
            assert!(Instant::now() < deadline, "{caller}: still {found:?}, and not {expected:?}");
            sleep(POLL).await;
        }
    }
}

/// Repeats a command while the ledger says "try again", as it may on a starved machine.
pub async fn persist<T>(command: impl AsyncFn() -> client::Result<T>) -> client::Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match command().await {
            Err(client::Error::Refused(why)) if why.is_retryable() && Instant::now() < deadline => {
                sleep(POLL).await
            }
            result => return result,
        }
    }
}

/// Places `count` copies of `order` in one batch, and again those that were refused with "try again".
pub async fn place_many(trader: &Trader, order: NewOrder, count: usize) {
    let left = Cell::new(count);
    let place = async || {
        let results = trader.trade(vec![Instruction::Place { order }; left.get()]).await?;
        let refusals = Vec::from_iter(results.into_iter().filter_map(|result| match result {
            InstructionResult::Refused { refusal } => Some(refusal),
            _ => None,
        }));
        left.set(refusals.len());
        refusals.into_iter().next().map_or(Ok(()), |refusal| Err(refusal.into()))
    };
    persist(place).await.unwrap();
}

pub fn limit(side: Side, size: i64, price: u64) -> NewOrder {
    NewOrder::new(BTC, side, Size::whole(size), OrderKind::Limit { price: Price::whole(price) })
}

/// `maker` offers the other side of `order`, and `taker` takes all of it.
pub async fn trade(taker: &Trader, maker: &Trader, order: NewOrder) {
    persist(|| maker.place(NewOrder { side: order.side.opposite(), ..order })).await.unwrap();
    assert_eq!(persist(|| taker.place(order)).await.unwrap().filled, order.size);
}

/// What the venue claims of the trader's liens.
pub async fn claimed(trader: &Trader) -> Amount {
    trader.account().await.unwrap().claims.iter().map(|claim| claim.amount).sum()
}

pub async fn free(trader: &Trader) -> Amount {
    trader.free(SALT).await.unwrap()
}

/// A temporary folder that a failing test leaves behind, for its logs.
pub struct KeptOnFailure(TempDir);

impl KeptOnFailure {
    pub fn new() -> Self {
        Self(TempDir::with_prefix("tidewater-test-").unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for KeptOnFailure {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!("kept {}", self.path().display());
        }
    }
}

/// Marks every market at `mark` and every asset at a dollar, whenever there is a mark.
pub async fn report_prices(
    client: Client,
    keys: Vec<SecretKey>,
    mark: watch::Receiver<Option<Price>>,
) {
    let Deployment { markets, assets, .. } = &**client.deployment();
    loop {
        let mark = *mark.borrow();
        if let Some(price) = mark {
            let report = Action::Report {
                markets: markets.iter().map(|it| MarketPrice { market: it.id, price }).collect(),
                assets: assets
                    .iter()
                    .map(|it| AssetPrice { asset: it.id, price: Price::whole(1) })
                    .collect(),
            };
            join_all(keys.iter().map(|key| client.venue().execute(key, report.clone()))).await;
        }
        sleep(5 * POLL).await;
    }
}

struct LiveAudit {
    observations: mpsc::Sender<Observation>,
    stop: oneshot::Sender<()>,
    report: JoinHandle<Report>,
}

impl LiveAudit {
    fn start(client: Client) -> Self {
        let ((observations, mut queue), (stop, stopped)) =
            (mpsc::channel(1_024), oneshot::channel());
        let sink = observations.clone();
        let report = tokio::spawn(async move {
            let mut auditor = Auditor::new(client.deployment());
            let starts = auditor.starts();
            let check = async {
                while let Some(observation) = queue.recv().await {
                    auditor.observe(observation);
                }
            };
            let (host, stop) = (Host::real(), async { _ = stopped.await });
            tokio::join!(audit::follow(&host, &client, &starts, sink, stop), check).0.unwrap();
            auditor.finish()
        });
        Self { observations, stop, report }
    }
}
