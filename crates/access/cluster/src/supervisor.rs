//! Starts, stops, kills and pauses the processes of a local cluster.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use client::Client;
use host::Host;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};
use wire::{LedgerId, ReplicaId, Role};

use crate::child::Child;
use crate::{Error, GatewayAddresses, Plan, Result, Site, ports};

/// The exit status of a replica whose seat has a new holder. That is no death.
pub const REPLACED: u8 = 5;

const POLL: Duration = Duration::from_millis(20);
/// How long a process has to stop by itself before it is killed.
const STOP_GRACE: Duration = Duration::from_secs(5);
/// How long a cluster may take to become ready. A busy machine can be very slow.
const READY_WAIT: Duration = Duration::from_secs(120);
const LOG_BYTES_MAX: u64 = 4 << 20;

/// One part of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Process {
    Replica(LedgerId, ReplicaId),
    /// One of a ledger's observers, by its place in the list.
    Observer(LedgerId, usize),
    /// One of the venue's feed servers, likewise.
    FeedServer(usize),
    Relay(usize),
    /// Gateway 0 keeps history and answers what-ifs, and its addresses are [`Site::gateway`].
    Gateway(usize),
    /// Reports a simulated walk with every reporter's key.
    Oracle,
    /// Quotes both sides of every market.
    Maker,
}

/// The processes of one folder. Dropping it kills them.
pub struct Cluster {
    site: Site,
    program: PathBuf,
    children: Mutex<BTreeMap<Process, Child>>,
    extra_arguments: Mutex<BTreeMap<Process, Vec<OsString>>>,
    gateways: Mutex<BTreeMap<usize, GatewayAddresses>>,
    _lock: File,
}

impl Cluster {
    /// Founds a deployment in an empty or new `folder`. `program` is the `tidewater` binary.
    /// Nothing runs yet.
    pub fn found(folder: &Path, plan: &Plan, program: &Path) -> Result<Self> {
        crate::files::create_folder(folder)?;
        let lock = lock(folder)?;
        let mut site = plan.draw_up(folder)?;
        site.list_observers(plan.observers)?;
        let cluster = Self::new(site, program, lock);
        let site = &cluster.site;
        let found = |replica| {
            let mut arguments = cluster.arguments(replica, &site.draft_path())?;
            arguments.push("--found".into());
            Ok((replica, cluster.launch(program, replica, &arguments)?))
        };
        for (replica, mut child) in site.replicas().map(found).collect::<Result<Vec<_>>>()? {
            let status = child.wait().map_err(Error::io("wait for", program))?;
            if !status.success() {
                return Err(cluster.obituary(replica, status));
            }
        }
        site.finish_founding()?;
        Ok(cluster)
    }

    /// Takes charge of a folder that was founded before. Nothing runs yet.
    pub fn open(folder: &Path, program: &Path) -> Result<Self> {
        Ok(Self::new(Site::open(folder)?, program, lock(folder)?))
    }

    /// Gives each ledger that has none this many observers. With them, the venue gets feed servers.
    pub fn add_observers(&mut self, count: usize) -> Result<()> {
        self.site.list_observers(count)
    }

    fn new(site: Site, program: &Path, _lock: File) -> Self {
        let (children, extra_arguments, gateways) = Default::default();
        Self { site, program: program.to_owned(), children, extra_arguments, gateways, _lock }
    }

    pub fn site(&self) -> &Site {
        &self.site
    }

    /// A new client, with connections of its own.
    pub fn client(&self) -> Client {
        Client::new(Host::real(), self.site.deployment().clone())
    }

    /// Adds `arguments` to the command line of `process` at each of its later starts.
    pub fn set_arguments(
        &self,
        process: Process,
        arguments: impl IntoIterator<Item: Into<OsString>>,
    ) {
        self.extra_arguments
            .lock()
            .insert(process, arguments.into_iter().map(Into::into).collect());
    }

    /// Where a gateway listens once started. The first keeps its last addresses if they are free.
    pub fn gateway(&self, index: usize) -> Result<GatewayAddresses> {
        if let Some(addresses) = self.gateways.lock().get(&index) {
            return Ok(addresses.clone());
        }
        let last = self.site.gateway().ok().filter(|it| index == 0 && it.require_free().is_ok());
        let addresses = last.map_or_else(GatewayAddresses::choose, Ok)?;
        self.set_gateway(index, addresses.clone()).map(|()| addresses)
    }

    /// Has a gateway listen at `addresses`, which must be free.
    pub fn set_gateway(&self, index: usize, addresses: GatewayAddresses) -> Result<()> {
        addresses.require_free()?;
        if index == 0 {
            self.site.set_gateway(&addresses)?;
        }
        self.gateways.lock().insert(index, addresses);
        Ok(())
    }

    /// Starts `relays` relays, and every replica, observer and feed server, unless one's port is taken. A
    /// replica that has replaced a founder is left to whoever holds its keys.
    pub fn start_core(&self, relays: usize) -> Result<()> {
        let listed = self.site.deployment().ledgers.iter().flat_map(|ledger| &ledger.replicas);
        let founders = self.site.replicas().zip(listed).filter(|(_, it)| it.generation == 0);
        let (replicas, listed): (Vec<_>, Vec<_>) = founders.unzip();
        let servers = self.site.own_servers();
        (listed.iter().flat_map(|it| [&it.peer_address, &it.client_address, &it.metrics_address]))
            .chain(servers.iter().flat_map(|it| [&it.client_address, &it.metrics_address]))
            .try_for_each(|address| ports::await_free(address))?;
        replicas
            .into_iter()
            .chain(self.site.observers())
            .chain(self.site.feed_servers())
            .chain((0..relays).map(Process::Relay))
            .try_for_each(|it| self.start(it))
    }

    /// Starts `process`, unless it is running.
    pub fn start(&self, process: Process) -> Result<()> {
        self.start_with(&self.program, process)
    }

    /// The same with another `program`, such as another release.
    pub fn start_with(&self, program: &Path, process: Process) -> Result<()> {
        if self.pid(process).is_none() {
            let arguments = self.arguments(process, &self.site.deployment_path())?;
            let child = self.launch(program, process, &arguments)?;
            self.children.lock().insert(process, child);
        }
        Ok(())
    }

    /// Kills `process` as a crash would, and waits until it has gone.
    pub fn kill(&self, process: Process) {
        self.kill_all([process]);
    }

    /// Kills several at the same moment.
    pub fn kill_all(&self, processes: impl IntoIterator<Item = Process>) {
        let mut children = self.take(processes);
        children.iter_mut().for_each(|child| child.signal(Signal::KILL));
    }

    pub fn pause(&self, process: Process) {
        self.children.lock().entry(process).and_modify(|child| child.signal(Signal::STOP));
    }

    pub fn resume(&self, process: Process) {
        self.children.lock().entry(process).and_modify(|child| child.signal(Signal::CONT));
    }

    /// Asks processes to stop, and kills those that have not after a few seconds.
    pub async fn stop(&self, processes: impl IntoIterator<Item = Process>) {
        let mut children = self.take(processes);
        for child in &mut children {
            child.signal(Signal::TERM);
            child.signal(Signal::CONT);
        }
        let deadline = Instant::now() + STOP_GRACE;
        while children.iter_mut().any(|it| it.status().is_none()) && Instant::now() < deadline {
            sleep(POLL).await;
        }
    }

    /// Stops everything. Replicas go last and all at once: they have nobody to hand over to, and
    /// what they acknowledged is on disk.
    pub async fn shut_down(&self) {
        let is_replica = |process: &Process| matches!(process, Process::Replica(..));
        let (replicas, others): (Vec<_>, Vec<_>) = self.started().into_iter().partition(is_replica);
        self.stop(others).await;
        self.kill_all(replicas);
    }

    /// The processes that have been started, and not stopped or killed from here.
    pub fn started(&self) -> Vec<Process> {
        self.children.lock().keys().copied().collect()
    }

    /// The id of `process`, while it runs or is paused.
    pub fn pid(&self, process: Process) -> Option<u32> {
        let mut children = self.children.lock();
        let child = children.get_mut(&process)?;
        child.status().is_none().then(|| child.id())
    }

    /// The processes that have ended by themselves since they were started, each with the reason.
    pub fn dead(&self) -> Vec<(Process, Error)> {
        let mut children = self.children.lock();
        let ended = children.iter_mut().filter_map(|(it, child)| Some((*it, child.status()?)));
        let dead = ended.filter(|(_, status)| status.code() != Some(REPLACED.into()));
        dead.map(|(process, status)| (process, self.obituary(process, status))).collect()
    }

    /// Moves each log that has grown large to `NAME.log.1`, in place of the last one moved. Its
    /// process goes on appending to the emptied file, and may lose a line written meanwhile.
    pub fn rotate_logs(&self) -> Result<()> {
        let logs = self.started().into_iter().map(|process| self.site.log(process));
        for log in logs.filter(|log| log.metadata().is_ok_and(|it| it.len() > LOG_BYTES_MAX)) {
            let moved =
                fs::copy(&log, log.with_extension("log.1")).and_then(|_| File::create(&log));
            moved.map_err(Error::io("rotate", &log))?;
        }
        Ok(())
    }

    /// Fails if any process has ended by itself.
    pub fn check(&self) -> Result<()> {
        self.dead().into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// The replica that leads `ledger`, once one does.
    pub async fn leader(&self, ledger: LedgerId) -> Result<ReplicaId> {
        let client = self.client();
        let ledger = &client.ledgers()[ledger.index()];
        self.wait_for(|| async {
            let statuses = ledger.statuses(25 * POLL).await.into_iter().flatten();
            let leader = statuses.filter(|it| it.role == Role::Leader).max_by_key(|it| it.term);
            leader.map(|it| it.replica).ok_or_else(|| format!("{} has no leader", ledger.name()))
        })
        .await
    }

    /// Waits until every founding ledger answers, every started gateway listens and, if a relay runs,
    /// their links are fresh or frozen. Fails as soon as a process dies.
    pub async fn ready(&self) -> Result<()> {
        let client = self.client();
        let relayed = self.started().iter().any(|it| matches!(it, Process::Relay(_)));
        self.wait_for(|| async {
            let founders = self.site.deployment().founders();
            let links_of = async |ledger: &client::Ledger| {
                ledger.overview().await.map(|it| it.value.links).map_err(|error| error.to_string())
            };
            let at_venue = links_of(client.venue()).await?;
            for (home, link) in client.ledgers()[1..founders].iter().zip(at_venue) {
                let is_frozen =
                    links_of(home).await?.iter().chain([&link]).any(|it| it.frozen.is_some());
                if relayed && !is_frozen && link.bound.is_some_and(|it| !it.fresh) {
                    return Err(format!("the link to {} is stale", home.name()));
                }
            }
            for process in self.started() {
                let Process::Gateway(index) = process else { continue };
                let http = self.gateways.lock()[&index].http.clone();
                let connected = tokio::net::TcpStream::connect(&http).await;
                connected.map_err(|error| format!("the gateway at {http}: {error}"))?;
            }
            Ok(())
        })
        .await
    }

    /// Repeats `attempt`, whose error says what is missing, while watching for deaths.
    async fn wait_for<T, F>(&self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T, String>>,
    {
        let deadline = Instant::now() + READY_WAIT;
        let attempts = async {
            loop {
                match attempt().await {
                    Err(_) if Instant::now() < deadline => sleep(POLL).await,
                    result => return result.map_err(Error::NotReady),
                }
            }
        };
        tokio::pin!(attempts);
        loop {
            tokio::select! {
                result = &mut attempts => return result,
                () = sleep(5 * POLL) => self.check()?,
            }
        }
    }

    fn launch(&self, program: &Path, process: Process, arguments: &[OsString]) -> Result<Child> {
        Child::start(program, arguments, &self.site.log(process), !self.site.deployment().drill)
    }

    fn take(&self, processes: impl IntoIterator<Item = Process>) -> Vec<Child> {
        processes.into_iter().filter_map(|process| self.children.lock().remove(&process)).collect()
    }

    fn arguments(&self, process: Process, deployment: &Path) -> Result<Vec<OsString>> {
        let site = &self.site;
        let mut line: Vec<OsString> = vec![];
        let mut option = |name: &str, value: &dyn AsRef<std::ffi::OsStr>| {
            line.push([name.as_ref(), value.as_ref()].join("=".as_ref()));
        };
        option("--deployment", &deployment);
        let subcommand = match process {
            Process::Replica(ledger, seat) => {
                option("--ledger", &site.ledger_name(ledger));
                option("--replica", &seat.to_string());
                option("--keys", &site.replica_keys(ledger, seat).0);
                option("--data", &site.data(process));
                "replica"
            }
            Process::Observer(ledger, _) => {
                option("--ledger", &site.ledger_name(ledger));
                option("--keys", &site.keys(process).0);
                option("--data", &site.data(process));
                "observer"
            }
            Process::FeedServer(_) => {
                option("--keys", &site.keys(process).0);
                "feed-server"
            }
            Process::Gateway(index) => {
                let addresses = self.gateway(index)?;
                option("--http", &addresses.http);
                option("--stream", &addresses.stream);
                option("--data", &site.data(process));
                line.extend(
                    ["--history", "--risk"].map(Into::into).into_iter().filter(|_| index == 0),
                );
                "gateway"
            }
            Process::Oracle => {
                site.reporter_paths().iter().for_each(|path| option("--key", path));
                line.push("--walk".into());
                "oracle"
            }
            Process::Relay(_) => "relay",
            Process::Maker => "maker",
        };
        line.insert(0, subcommand.into());
        line.extend(self.extra_arguments.lock().get(&process).cloned().unwrap_or_default());
        Ok(line)
    }

    fn obituary(&self, process: Process, status: ExitStatus) -> Error {
        let log = self.site.log(process);
        let text = String::from_utf8_lossy(&fs::read(&log).unwrap_or_default()).into_owned();
        let telling = |line: &&str| !line.trim().is_empty() && !line.starts_with("note: ");
        let last_words = text.lines().rfind(telling).unwrap_or("(nothing)").to_owned();
        Error::Died {
            process: self.site.name(process),
            status: status.to_string(),
            log,
            last_words,
        }
    }
}

impl Drop for Cluster {
    /// Frees the witnesses too. The next start is then a cold one, as after a reboot.
    fn drop(&mut self) {
        self.kill_all(self.started());
        let disk = Host::real().disk;
        for replica in self.site.replicas() {
            let _ = disk.remove_witness_folder(&self.site.data(replica));
        }
        let copies = self.site.observers().flat_map(|it| fs::read_dir(self.site.data(it)));
        for copy in copies.flatten().flatten() {
            let _ = disk.remove_witness_folder(&copy.path());
        }
    }
}

fn lock(folder: &Path) -> Result<File> {
    let file = File::open(folder).map_err(Error::io("open", folder))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(Error::FolderInUse(folder.to_owned())),
        Err(TryLockError::Error(error)) => Err(Error::io("lock", folder)(error)),
    }
}
