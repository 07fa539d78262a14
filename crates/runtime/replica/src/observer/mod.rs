//! A [standby](crate::standby) that also keeps records and summaries, and answers queries.
//!
//! It signs nothing but its greeting to the replicas, which hold the log until it has synced it. No block
//! waits for it. It stops answering when three replicas' hashes differ from its own, or its blocks
//! may have been given up, until it has loaded another state.

mod comparison;
mod filler;
#[cfg(test)]
mod model;
mod reports;
mod session;

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use consensus::Position;
use consensus::standby::Fault;
use host::Host;
use ledger::Rules;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use wire::{
    Deployment, Fingerprint, LedgerId, Refusal, ReplicaStatus, Role, SecretKey, ServerInfo, Stamp,
};

use self::comparison::{Comparison, Verdict};
use crate::execute::{Head, Outputs, Progress};
use crate::metrics::Metrics;
use crate::records::{Archive, Lineage};
use crate::serve::{Exports, Listening, Server, listen, seatless_status, start_desk};
use crate::standby::{self, Observing, Standby};
use crate::{Error, Options, monitor};

const ASKING_GAP: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Config {
    pub deployment: Arc<Deployment>,
    pub ledger: LedgerId,
    /// The secret of one of the observers that the deployment lists for this ledger.
    pub identity: SecretKey,
    /// Holds its copy of the ledger, and the records.
    pub folder: PathBuf,
    /// Its period between snapshots must be the replicas'.
    pub options: Options,
}

/// What every task of a running observer can see.
struct Observer {
    host: Host,
    config: crate::Config,
    /// Its place in the list.
    number: usize,
    head: watch::Receiver<Option<Head>>,
    is_sound: AtomicBool,
    comparison: Mutex<Comparison>,
    outvoted: mpsc::Sender<u64>,
    metrics: Arc<Metrics>,
}

/// Runs an observer until it is dropped, which is safe at any time, or cannot go on.
pub async fn run<R: Rules>(host: Host, config: Config) -> Error {
    let mut tasks = JoinSet::new();
    let running = async {
        let standby = start::<R>(host, config, &mut tasks).await?;
        tokio::select! {
            ended = standby.run() => ended,
            Some(Err(failure)) = tasks.join_next() => Err(Error::Stopped { reason: failure.to_string() }),
        }
    };
    let Err(error): Result<Infallible, _> = running.await;
    error
}

async fn start<R: Rules>(
    host: Host,
    config: Config,
    tasks: &mut JoinSet<()>,
) -> Result<Standby<R>, Error> {
    let (number, own) = config.own()?;
    let Config { deployment, ledger, identity, folder, options } = config;
    let config = standby::config_for_execution(deployment, ledger, identity, folder);
    let (config, outputs) = (crate::Config { options, ..config }, Outputs::default());
    let (outvoted, verdicts) = mpsc::channel(1);
    let observer = Arc::new(Observer {
        host: host.clone(),
        config,
        number,
        head: outputs.head.subscribe(),
        is_sound: false.into(),
        comparison: Mutex::default(),
        outvoted,
        metrics: outputs.metrics.clone(),
    });
    let (config, hashing) = (&observer.config, observer.clone());
    let hashes = Arc::new(move |own| hashing.compare(None, own));
    let archive = Arc::new(Archive::new(&host, config, observer.metrics.clone(), hashes));

    let (reading, adding) = (observer.clone(), archive.clone());
    let publish = Arc::new(move |progress| reading.hear(progress, &adding));
    let outputs = Outputs { publish, history: archive.clone(), ..outputs };
    let (stopping, doubted) = (observer.clone(), archive.clone());
    let observing = Observing {
        identity: config.identity.public(),
        number,
        outvoted: verdicts,
        on_fault: Box::new(move |fault, checked| stopping.note_fault(fault, checked, &doubted)),
    };
    let standby = Standby::start(&host, config, outputs, Some(observing), tasks).await?;
    let (machine, ledger) = (&standby.machine, standby.ledger());

    let clients = host.net.listen(&config.binding(&own.client_address)).await?;
    if options.monitoring {
        let listener = host.net.listen(&config.binding(&own.metrics_address)).await?;
        let (copy, metrics) = (standby.metrics.clone(), observer.metrics.clone());
        let archive = archive.clone();
        let scrape = move || {
            let missing = archive.coverage().map(|it| it.missing()).unwrap_or_default();
            metrics.records.gaps.set(missing.len() as i64);
            std::future::ready(copy.render(|all| drop(metrics.records.clone().registered(all))))
        };
        tasks.spawn(monitor::server::serve(listener, Default::default(), scrape));
    }
    let services = Arc::new(session::Services {
        reads: start_desk(observer.clone(), machine.reader(), tasks),
        exports: Arc::new(Exports::new(observer.clone(), machine.exporter())),
        archive: archive.clone(),
        observer: observer.clone(),
    });
    let listening = Listening::new(&host, config, &own.client_address, observer.metrics.clone());
    tasks.spawn(listen(clients, listening, move |accepted| {
        session::run(accepted, services.clone())
    }));
    tasks.spawn(machine.keep_restored_state(config));
    tasks.spawn(archive.clone().keep());
    tasks.spawn(tell_of_restores(archive.clone(), ledger.clone()));
    tasks.spawn(filler::run(observer.clone(), archive.clone(), ledger.clone()));
    tasks.spawn(reports::run(observer.clone(), archive, standby.metrics.clone(), ledger.clone()));
    Ok(standby)
}

/// Tells the archive which restores the running ledger has had, whenever it needs to know.
async fn tell_of_restores(archive: Arc<Archive>, ledger: client::Ledger) {
    loop {
        let question = archive.question().await;
        match ledger.overview().await {
            Ok(it) => {
                archive.clone().answer(question, it.at.term, Lineage(it.value.restores)).await
            }
            Err(_) => tokio::time::sleep(ASKING_GAP).await,
        }
    }
}

impl Config {
    fn own(&self) -> Result<(usize, ServerInfo), Refusal> {
        let (identity, name) = (self.identity.public(), &self.deployment.ledger(self.ledger)?.name);
        let mut listed = self.deployment.servers_of(self.ledger).observers.into_iter().enumerate();
        listed.find(|(_, it)| it.identity == identity).ok_or_else(|| {
            Refusal::invalid(format_args!(
                "the list of servers beside the deployment file has no observer of {name} with the \
                 identity {identity}"
            ))
        })
    }
}

impl Observer {
    fn hear(&self, progress: Progress, archive: &Archive) {
        match progress {
            Progress::Executed(block) => archive.add(block),
            Progress::Hashed(own) => self.compare(None, own),
            Progress::Restored(block) => {
                self.comparison.lock().restart(block);
                self.is_sound.store(true, Relaxed);
            }
            _ => {}
        }
    }

    /// That of its last block.
    fn term(&self) -> u64 {
        self.head.borrow().as_ref().map_or(0, |head| head.block.term)
    }

    /// Takes in the hash of the replica in a `seat`, or else its own.
    fn compare(&self, seat: Option<usize>, fingerprint: Fingerprint) {
        let term = self.term();
        let verdict = self.comparison.lock().add(seat, fingerprint, term);
        if verdict == Some(Verdict::Differs) && self.is_sound.swap(false, Relaxed) {
            _ = self.outvoted.try_send(fingerprint.block);
        }
    }

    fn note_fault(&self, fault: &Fault, checked: Option<Position>, archive: &Archive) {
        if let (Fault::Diverged(_), Some(checked)) = (fault, checked) {
            let agreed = self.comparison.lock().agreed_before_difference();
            archive.distrust_after(agreed.unwrap_or(checked.index).min(checked.index));
        }
        if matches!(fault, Fault::Diverged(_) | Fault::Stuck(_)) {
            self.is_sound.store(false, Relaxed);
        }
    }

    fn describe(&self) -> ReplicaStatus {
        let executed = self.head.borrow().as_ref().map(|head| head.block).unwrap_or_default();
        let role = if self.is_sound.load(Relaxed) { Role::Follower } else { Role::CatchingUp };
        seatless_status(self.config.ledger, self.number, role, executed)
    }
}

impl Server for Observer {
    fn host(&self) -> &Host {
        &self.host
    }

    fn config(&self) -> &crate::Config {
        &self.config
    }

    fn metrics(&self) -> &Metrics {
        &self.metrics
    }

    fn head(&self) -> &watch::Receiver<Option<Head>> {
        &self.head
    }

    fn require_sound(&self) -> Result<(), Refusal> {
        match self.is_sound.load(Relaxed) {
            true => Ok(()),
            false => Err(Refusal::unavailable("this observer is starting or seeding")),
        }
    }

    fn likely_stamp(&self) -> Stamp {
        let wall = Stamp(self.host.clock.wall_micros());
        let by_head =
            |head: &Head| head.earliest_stamp(self.now()).max(wall.after(head.clock_offset));
        self.head.borrow().as_ref().map_or(wall, by_head)
    }
}
