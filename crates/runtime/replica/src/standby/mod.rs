//! Follows a ledger without voting. An observer is a standby that does more.
//!
//! **The promise.** From its first seed on, the folder holds a backup that can be restored, however the
//! process or the machine stops. The copy is read back regularly, and a damaged one is never shown as
//! complete, nor changed. A copy that can be taken no further is deleted only once a new one has been
//! read back and has passed it, and the ledger's records have its last block.

mod executor;
mod folder;
mod metrics;
mod source;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use consensus::standby::{Fault, Mirror, Purpose};
use consensus::{Entry, Position, Status, has_skipped};
use host::Host;
use ledger::Rules;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use wire::{BlockInfo, Deployment, Key, LedgerId, LogEntry, Refusal, SecretKey, Stamp};

pub(crate) use self::executor::config_for_execution;
use self::folder::Folder;
pub(crate) use self::metrics::Metrics;
use self::source::Source;
use crate::execute::{History, Machine, Outputs, Saver};
use crate::{Error, monitor};

/// How often the folder notes its last block.
const NOTING_GAP: Duration = Duration::from_secs(1);
/// How often a new copy is looked at, until it can take over. It is also the pause before one begins.
const SEEDING_GAP: Duration = Duration::from_millis(100);
/// The pause between two readings of the complete copy. Damage then shows well within an alert's minute.
const VERIFYING_GAP: Duration = Duration::from_secs(10);
/// A slow reading lengthens the pause to this many times its own length, up to 200 s, to leave the disk to the log.
const VERIFYING_GAP_TIMES: u32 = 20;
/// An observer may share its disk with a replica, so it reads back no more than this many bytes a second.
const OBSERVER_VERIFIED_BYTES: u64 = 2 << 20;

pub struct Config {
    pub deployment: Arc<Deployment>,
    pub ledger: LedgerId,
    pub folder: PathBuf,
    /// Where to serve `/metrics` and `/healthz`.
    pub metrics: Option<String>,
}

/// One copy of the ledger.
struct Copy {
    number: u64,
    mirror: Mirror,
    /// The newest block that is known to be on disk, and its time by the wall clocks.
    synced: watch::Sender<Option<(BlockInfo, Stamp)>>,
}

/// The complete copy, while a new one is made to replace it.
#[derive(Clone, Copy)]
struct Outgoing {
    number: u64,
    last: Option<Position>,
    /// Its last block, if that is known for sure.
    block: Option<BlockInfo>,
}

/// Is told why a copy was given up, and the last entry after which its state was checked.
pub(crate) type OnFault = Box<dyn Fn(&Fault, Option<Position>) + Send + Sync>;

/// What an observer needs of its standby, which then executes every block that it can get.
pub(crate) struct Observing {
    pub identity: Key,
    /// Its place in the list.
    pub number: usize,
    /// Brings a block at which three replicas had another hash.
    pub outvoted: mpsc::Receiver<u64>,
    pub on_fault: OnFault,
}

pub(crate) struct Standby<R> {
    host: Host,
    group: String,
    folder: Folder,
    pub machine: Machine<R>,
    history: Arc<dyn History>,
    source: Source,
    pub metrics: Arc<Metrics>,
    observing: Option<Observing>,
}

/// Runs a standby until it is dropped, which is safe at any time, or cannot go on.
pub async fn run<R: Rules>(host: Host, config: Config) -> Error {
    let mut tasks = JoinSet::new();
    let running = async {
        let Config { deployment, ledger, folder, metrics } = config;
        // Execution signs nothing. Its identity only labels the verdicts that it stores.
        let identity = SecretKey::from_phrase("standby");
        let config = config_for_execution(deployment, ledger, identity, folder);
        let standby =
            Standby::<R>::start(&host, &config, Outputs::default(), None, &mut tasks).await?;
        if let Some(address) = &metrics {
            let (listener, metrics) = (host.net.listen(address).await?, standby.metrics.clone());
            let scrape = move || std::future::ready(metrics.render(|_| ()));
            tasks.spawn(monitor::server::serve(listener, Default::default(), scrape));
        }
        standby.run().await
    };
    let Err(error) = running.await;
    error
}

impl<R: Rules> Standby<R> {
    pub async fn start(
        host: &Host,
        config: &crate::Config,
        outputs: Outputs,
        observing: Option<Observing>,
        tasks: &mut JoinSet<()>,
    ) -> Result<Self, Error> {
        if config.deployment.is_rehearsal() {
            return Err(Refusal::invalid("it follows a real ledger, not a rehearsal").into());
        }
        let folder = Folder::lock(host, config.folder.clone()).await?;
        let metrics = Arc::new(Metrics::new(host.clone(), config.origin()));
        let status = watch::Sender::new(Status::default());
        outputs.status.get_or_init(|| status.subscribe());
        let saver = observing.as_ref().map_or(Saver::Standby, |it| Saver::Observer {
            offset: 5 * it.number as u64 + config.ledger.index() as u64,
        });
        let history = outputs.history.clone();
        let machine = executor::start(host, config, (outputs, saver), tasks).await;
        let mut source = Source::new(host, config, status, metrics.clone())?;
        if observing.is_some() {
            source.seed_early::<R>(config);
        }
        let (host, group) = (host.clone(), config.group());
        Ok(Self { host, group, folder, machine, history, source, metrics, observing })
    }

    /// Its client of the ledger.
    pub fn ledger(&self) -> &client::Ledger {
        &self.source.ledger
    }

    pub async fn run(mut self) -> Result<Infallible, Error> {
        let mut outgoing = match self.folder.current().await? {
            Some((number, noted)) => Some(self.resume(number, noted).await?),
            None => None,
        };
        loop {
            let number = self.folder.sweep().await?;
            if let Some(copy) = self.open(number, None).await? {
                let ended = self.keep(&copy, outgoing, false).await?;
                // The link says which is complete, even if `keep` was interrupted as it moved that.
                if self.folder.current().await?.is_some_and(|(current, _)| current == number) {
                    outgoing = Some(ended);
                }
            }
            sleep(SEEDING_GAP).await;
        }
    }

    /// Goes on with the complete copy, until it must be replaced.
    async fn resume(&mut self, number: u64, noted: Option<BlockInfo>) -> Result<Outgoing, Error> {
        let last = Some(noted.map(position_of).unwrap_or_default());
        let Some(copy) = self.open(number, last).await? else {
            return Ok(Outgoing { number, last, block: None });
        };
        copy.synced.send_replace(noted.map(|block| (block, block.stamp)));
        self.metrics.show(&copy);
        self.keep(&copy, None, true).await
    }

    /// Gives `None` if the copy is damaged, or ends before `synced`.
    async fn open(
        &mut self,
        number: u64,
        synced: Option<Position>,
    ) -> Result<Option<Arc<Copy>>, Error> {
        let purpose = self.observing.as_ref().map_or(Purpose::Backup, |_| Purpose::Records);
        let (path, group) = (self.folder.copy(number), self.group.clone());
        match Mirror::open(&self.host, &path, group, synced, purpose).await {
            Ok(mirror) => {
                Ok(Some(Arc::new(Copy { number, mirror, synced: watch::Sender::new(None) })))
            }
            Err(fault) => self.give_up(number, None, fault).map(|()| None),
        }
    }

    /// Fills and checks `copy` until it must be replaced, and then closes it.
    async fn keep(
        &mut self,
        copy: &Arc<Copy>,
        outgoing: Option<Outgoing>,
        is_current: bool,
    ) -> Result<Outgoing, Error> {
        let Self { folder, machine, history, source, metrics, observing, .. } = self;
        let (ledger, own) = (source.ledger.clone(), observing.as_ref().map(|it| it.identity));
        let tending = async {
            if !is_current {
                take_over(folder, copy, outgoing, history.clone()).await?;
                metrics.show(copy);
                metrics.seeds.inc();
            }
            tokio::try_join!(
                keep_noting(folder, copy),
                keep_verifying(folder, copy, metrics, own.is_some()),
                delete_if_contained(folder, (&ledger, own), outgoing, copy),
            )
        };
        let fault = tokio::select! {
            Err(fault) = tending => fault,
            fault = copy.mirror.execute(machine) => fault,
            fault = source.fill(copy) => fault,
            Some(block) = async { observing.as_mut()?.outvoted.recv().await } => Fault::Diverged(block),
        };
        self.give_up(copy.number, copy.mirror.checked(), fault)?;
        let ended = Outgoing {
            number: copy.number,
            last: copy.mirror.last(),
            block: copy.last_block().await,
        };
        copy.mirror.close().await;
        Ok(ended)
    }

    /// Reports why a copy must be replaced, or fails if the standby cannot go on.
    fn give_up(&mut self, copy: u64, checked: Option<Position>, fault: Fault) -> Result<(), Error> {
        self.observing.iter().for_each(|it| (it.on_fault)(&fault, checked));
        match fault {
            Fault::Fatal(error) => return Err(error.into()),
            Fault::Diverged(_) => {
                tracing::error!(%fault, "a new copy will be seeded from another replica");
                self.metrics.divergences.inc();
                self.source.move_on();
            }
            Fault::Damaged(_) => {
                tracing::error!(copy, %fault, "the copy is damaged, and a new one will be seeded");
                self.metrics.note_damage(copy);
            }
            _ => tracing::warn!(%fault, "a new copy will be seeded"),
        }
        Ok(())
    }
}

impl Copy {
    async fn last_block(&self) -> Option<BlockInfo> {
        let Ok(Some(entry)) = self.mirror.last_block().await else {
            let synced = self.synced.borrow().map(|(block, _)| block);
            return synced.filter(|it| Some(position_of(*it)) == self.mirror.last());
        };
        block_in(entry).map(|(block, _)| block)
    }
}

/// With its time by the wall clocks.
fn block_in(Entry { position, block }: Entry) -> Option<(BlockInfo, Stamp)> {
    let wire::Block { stamp, height, clock_offset, .. } = LogEntry::read(block?).ok()?.1;
    let block = BlockInfo { number: position.index, term: position.term, stamp, height };
    Some((block, Stamp(stamp.0.saturating_sub(clock_offset.0))))
}

pub(crate) fn position_of(block: BlockInfo) -> Position {
    Position { term: block.term, index: block.number }
}

/// Makes `copy` the complete one, once it has been checked and read back, and has passed the `outgoing` one.
async fn take_over(
    folder: &Folder,
    copy: &Copy,
    outgoing: Option<Outgoing>,
    history: Arc<dyn History>,
) -> Result<(), Fault> {
    let passed = outgoing.and_then(|it| it.last).unwrap_or_default();
    let block = loop {
        let synced = copy.synced.borrow().map(|(block, _)| block);
        match synced.filter(|it| position_of(*it) >= passed) {
            Some(block) if copy.mirror.checked().is_some() => break block,
            _ => sleep(SEEDING_GAP).await,
        }
    };
    // Only the outgoing copy could make its last records again.
    history.save().await;
    copy.mirror.verify().await?;
    if let Some(old) = outgoing {
        folder.retain(old.number).await?;
    }
    folder.note(copy.number, block).await?;
    folder.make_current(copy.number).await?;
    tracing::info!(block = block.number, "the new copy is complete");
    Ok(())
}

/// Deletes the `outgoing` copy if the ledger is shown to have all of it. That the `new` one has passed
/// it shows nothing, since the ledger may have gone back and made other blocks. Nor do its
/// `own` records, which the old copy made.
async fn delete_if_contained(
    folder: &Folder,
    (ledger, own): (&client::Ledger, Option<Key>),
    outgoing: Option<Outgoing>,
    new: &Copy,
) -> Result<(), Fault> {
    let Some(old) = outgoing else { return Ok(()) };
    // After a restore, a survivor may still have the records of blocks that were given up.
    let term = new.mirror.last().unwrap_or_default().term;
    if let Some(block) = old.block.filter(|it| !has_skipped(it.term, term))
        && ledger.surely_has_block(block, own).await
    {
        folder.release(old.number).await?;
        folder.sweep().await?;
    } else {
        let path = folder.copy(old.number);
        tracing::warn!(
            ?path,
            "the old copy may hold blocks that the ledger lacks, so it stays until you delete it"
        );
    }
    Ok(())
}

async fn keep_noting(folder: &Folder, copy: &Copy) -> Result<Infallible, Fault> {
    let mut synced = copy.synced.subscribe();
    loop {
        let newest = *synced.borrow_and_update();
        if let Some((block, _)) = newest {
            folder.note(copy.number, block).await?;
        }
        sleep(NOTING_GAP).await;
        synced.changed().await.expect("the copy has the sender");
    }
}

async fn keep_verifying(
    folder: &Folder,
    copy: &Copy,
    metrics: &Metrics,
    is_observer: bool,
) -> Result<Infallible, Fault> {
    let mut took = Duration::ZERO;
    loop {
        metrics.retained.set(folder.count_retained().await? as i64);
        let rested = Instant::now();
        sleep(VERIFYING_GAP.max(took * VERIFYING_GAP_TIMES)).await;
        while is_observer
            && rested.elapsed().as_secs() < copy.mirror.bytes() / OBSERVER_VERIFIED_BYTES
        {
            sleep(VERIFYING_GAP).await;
        }
        let began = Instant::now();
        copy.mirror.verify().await?;
        // A restore needs the note and the link too.
        let newest = *copy.synced.borrow();
        if let Some((block, _)) = newest {
            folder.note(copy.number, block).await?;
        }
        folder.make_current(copy.number).await?;
        took = began.elapsed().min(VERIFYING_GAP);
    }
}
