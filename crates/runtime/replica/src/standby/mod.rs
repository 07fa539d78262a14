//! Follows a ledger from another site, without voting.
//!
//! **The promise.** From its first seed on, the folder holds a backup that can be restored, however the
//! process or the machine stops. A copy that can be taken no further stays until a new one has been
//! checked and has passed it.

mod executor;
mod folder;
mod metrics;
mod source;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use consensus::standby::{Fault, Mirror};
use consensus::{Position, Status, has_skipped};
use host::Host;
use ledger::Rules;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use wire::{BlockInfo, Deployment, LedgerId, Refusal, Stamp};

use self::folder::Folder;
use self::metrics::Metrics;
use self::source::{Ended, Source};
use crate::execute::Machine;
use crate::{Error, monitor};

/// How often the folder notes its last block.
const NOTING_GAP: Duration = Duration::from_secs(1);
/// How often a new copy is looked at, until it can take over. It is also the pause before one begins.
const SEEDING_GAP: Duration = Duration::from_millis(100);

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
}

struct Standby<R> {
    host: Host,
    group: String,
    folder: Folder,
    machine: Machine<R>,
    source: Source,
    metrics: Arc<Metrics>,
}

/// Runs a standby until it is dropped, which is safe at any time, or cannot go on.
pub async fn run<R: Rules>(host: Host, config: Config) -> Error {
    let mut tasks = JoinSet::new();
    match Standby::<R>::start(host, config, &mut tasks).await {
        Ok(standby) => {
            let Err(error) = standby.run().await;
            error
        }
        Err(error) => error,
    }
}

impl<R: Rules> Standby<R> {
    async fn start(host: Host, config: Config, tasks: &mut JoinSet<()>) -> Result<Self, Error> {
        if config.deployment.is_rehearsal() {
            return Err(Refusal::invalid("a standby follows a real ledger, not a rehearsal").into());
        }
        let folder = Folder::lock(&host, config.folder.clone()).await?;
        let metrics = Arc::new(Metrics::new(host.clone()));
        if let Some(address) = &config.metrics {
            let (listener, metrics) = (host.net.listen(address).await?, metrics.clone());
            let scrape = move || std::future::ready(metrics.render());
            tasks.spawn(monitor::server::serve(listener, Default::default(), scrape));
        }
        let status = watch::Sender::new(Status::default());
        let (machine, group) = executor::start(&host, &config, status.subscribe(), tasks).await;
        let source = Source::new(&host, &config, status, metrics.clone())?;
        Ok(Self { host, group, folder, machine, source, metrics })
    }

    async fn run(mut self) -> Result<std::convert::Infallible, Error> {
        let mut outgoing = None;
        if let Some((number, noted)) = self.folder.current().await? {
            let copy = self.open(number).await?;
            if copy.mirror.last().is_some() {
                copy.synced.send_replace(noted.map(|block| (block, block.stamp)));
                self.metrics.show(&copy);
                self.keep(&copy, None, true).await?;
            }
            outgoing = Some(Outgoing { number, last: copy.mirror.last() });
            copy.mirror.close().await;
        }
        loop {
            let copy = self.open(self.folder.sweep().await?).await?;
            self.keep(&copy, outgoing, false).await?;
            copy.mirror.close().await;
            // The link says which is complete, even if `keep` was interrupted as it moved that.
            if self.folder.current().await?.is_some_and(|(number, _)| number == copy.number) {
                outgoing = Some(Outgoing { number: copy.number, last: copy.mirror.last() });
            }
            sleep(SEEDING_GAP).await;
        }
    }

    async fn open(&self, number: u64) -> Result<Arc<Copy>, Error> {
        let mirror =
            Mirror::open(&self.host, &self.folder.copy(number), self.group.clone()).await?;
        Ok(Arc::new(Copy { number, mirror, synced: watch::Sender::new(None) }))
    }

    /// Fills and checks `copy`, until it must be replaced.
    async fn keep(
        &mut self,
        copy: &Arc<Copy>,
        outgoing: Option<Outgoing>,
        is_current: bool,
    ) -> Result<(), Error> {
        let Self { folder, machine, source, metrics, .. } = self;
        let noting = async {
            if !is_current {
                take_over(folder, copy, outgoing).await?;
                metrics.show(copy);
                metrics.seeds.inc();
            }
            let mut synced = copy.synced.subscribe();
            while synced.changed().await.is_ok() {
                let (block, _) = synced.borrow_and_update().expect("it changes only to a block");
                folder.note(copy.number, block).await?;
                sleep(NOTING_GAP).await;
            }
            Ok::<(), Error>(())
        };
        let fault = tokio::select! {
            Err(error) = noting => return Err(error),
            fault = copy.mirror.execute(machine) => fault,
            ended = source.fill(copy) => match ended {
                Ended::Fault(fault) => fault,
                Ended::ReplicasTooOld => return Err(Error::ReplicasTooOld),
            },
        };
        match fault {
            Fault::Fatal(error) => return Err(error.into()),
            Fault::Diverged(_) => {
                tracing::error!(%fault, "a new copy will be seeded from another replica");
                metrics.divergences.inc();
                source.move_on();
            }
            _ => tracing::warn!(%fault, "a new copy will be seeded"),
        }
        Ok(())
    }
}

/// Makes `copy` the complete one, once it has been checked and holds all that the `outgoing` one does.
async fn take_over(folder: &Folder, copy: &Copy, outgoing: Option<Outgoing>) -> Result<(), Error> {
    let passed = outgoing.and_then(|it| it.last).unwrap_or_default();
    let block = loop {
        let synced = copy.synced.borrow().map(|(block, _)| block);
        match synced.filter(|it| Position { term: it.term, index: it.number } >= passed) {
            Some(block) if copy.mirror.checked().is_some() => break block,
            _ => sleep(SEEDING_GAP).await,
        }
    };
    // It may be the only holder of blocks that a restore gave up.
    if let Some(old) =
        outgoing.filter(|it| it.last.is_some() && has_skipped(passed.term, block.term))
    {
        folder.retain(old.number).await?;
        let path = folder.copy(old.number);
        tracing::warn!(
            ?path,
            "the ledger has been restored, so the old copy stays until you delete it"
        );
    }
    folder.note(copy.number, block).await?;
    folder.make_current(copy.number).await?;
    tracing::info!(block = block.number, "the new copy is complete");
    folder.sweep().await?;
    Ok(())
}
