//! `tidewater audit`.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use audit::saved::{self, Reader, Writer};
use audit::{Auditor, FollowError, Observation, Place, Report, Start};
use host::Host;
use tokio::sync::mpsc;
use wire::{Deployment, Refusal, Span};

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::service::stop_requested;
use crate::target::{Target, ledger_named};

/// How many observations may wait for the auditor's thread.
const QUEUE_MAX: usize = 1_024;
/// How often a running audit writes its state.
const KEEP_INTERVAL: Duration = Duration::from_secs(60);

/// Recheck every promise from the ledgers' records, with a second model. It needs no keys
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tidewater audit\n  tidewater audit --follow --state audit.state\n  tidewater audit --from-now --for 10m\n  tidewater audit --ledger saltmarsh\n  tidewater audit --save today.audit\n  tidewater audit today.audit --json"
)]
pub struct Audit {
    /// A saved record to audit, in place of a live cluster
    #[arg(value_name = "RECORD", conflicts_with_all = ["follow", "duration", "save", "state", "from_now"])]
    record: Option<PathBuf>,
    /// Keep following the cluster until Ctrl-C, and log each violation as it is found
    #[arg(long)]
    follow: bool,
    /// The same, for at most this long
    #[arg(long = "for", value_name = "DURATION")]
    duration: Option<Span>,
    /// Also write all that is observed to this new file
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Go on from this file if it exists, and keep the audit's model in it for the next run
    #[arg(long, value_name = "FILE", conflicts_with = "save")]
    state: Option<PathBuf>,
    /// Start from each ledger's present state, as three replicas give it, and check no earlier block
    #[arg(long)]
    from_now: bool,
    /// Read only this ledger's records, and take what its peers have signed as given
    #[arg(long, value_name = "NAME")]
    ledger: Option<String>,
    /// Check every signature, and not a sample. It takes a core for each 70,000 commands a second
    #[arg(long)]
    all_signatures: bool,
    #[command(flatten)]
    target: Target,
}

impl Audit {
    pub async fn run(self, output: Output) -> Outcome {
        let (report, ended) = match &self.record {
            Some(path) => self.replay(path)?,
            None => self.observe().await?,
        };
        // What was found before a failure still stands, but "clean" would not be true.
        if ended.is_ok() || !report.is_clean() {
            output.show(&report, &report)?;
        }
        if let Some(first) = report.violations.first() {
            return Err(Failure::promise_broken(first));
        }
        ended?;
        require_whole(&report)
    }

    /// The report, and whether the cluster could be observed to the end.
    async fn observe(&self) -> Outcome<(Report, Outcome)> {
        let client = self.target.connect()?;
        let create = |path: &Path| {
            let file = File::create_new(path).map_err(|error| unusable(path, error.into()))?;
            Outcome::Ok(Writer::start(BufWriter::new(file), client.deployment())?)
        };
        let writer = self.save.as_deref().map(create).transpose()?;
        let (sink, queue) = mpsc::channel(QUEUE_MAX);
        let state = State { path: self.state.clone(), deployment: client.deployment().clone() };
        let auditor = self.configure(state.resume(self.new_auditor(client.deployment())?)?);
        let (mut starts, kept) = (auditor.starts(), state.clone());
        if self.from_now {
            starts.iter_mut().filter(|it| **it != Start::Never).for_each(|it| *it = Start::Now);
        }
        let checking = tokio::task::spawn_blocking(move || check(auditor, writer, &kept, queue));
        let followed = audit::follow(&Host::real(), &client, &starts, sink, self.stop()?).await;
        let (auditor, writer) = checking.await.map_err(io::Error::other)?;
        let ended = followed.map_err(unfollowed).and_then(|()| {
            let Some(writer) = writer? else { return Ok(state.keep(&auditor)?) };
            writer.finish()?.get_ref().sync_all()?;
            Ok(self.save.as_deref().map_or(Ok(()), cluster::files::sync_name)?)
        });
        Ok(conclude(auditor, ended))
    }

    fn new_auditor(&self, deployment: &Deployment) -> Outcome<Auditor> {
        Ok(match &self.ledger {
            Some(name) => Auditor::of_one(deployment, ledger_named(deployment, name)?),
            None => Auditor::new(deployment),
        })
    }

    fn configure(&self, mut auditor: Auditor) -> Auditor {
        if self.all_signatures {
            auditor.check_all_signatures();
        }
        auditor
    }

    /// The report, and whether the file could be read to its end.
    fn replay(&self, path: &Path) -> Outcome<(Report, Outcome)> {
        let file = File::open(path).map_err(saved::Error::from);
        let opened = file.and_then(|file| Reader::open(BufReader::new(file)));
        let (deployment, mut reader) = opened.map_err(|error| unusable(path, error))?;
        let mut auditor = self.configure(self.new_auditor(&deployment)?);
        let ended = loop {
            match reader.read() {
                Ok(Some(observation)) => _ = auditor.observe(observation),
                Ok(None) => break Ok(()),
                Err(error) => break Err(unusable(path, error)),
            }
        };
        Ok(conclude(auditor, ended))
    }

    /// Ends when following should. A second Ctrl-C does not wait for a ledger that is down.
    fn stop(&self) -> io::Result<impl Future<Output = ()>> {
        let limit = self.duration.unwrap_or(if self.follow { Span(u64::MAX) } else { Span(0) });
        let (first, (asked, on_request)) = (stop_requested()?, tokio::sync::oneshot::channel());
        tokio::spawn(async move {
            first.await;
            let second = stop_requested().expect("the handlers are already installed");
            let _ = asked.send(());
            tracing::info!("finishing the audit; interrupt again to abandon it");
            second.await;
            std::process::exit(1)
        });
        Ok(async move { _ = tokio::time::timeout(limit.into(), on_request).await })
    }
}

/// Where the model is kept between runs, if anywhere.
#[derive(Clone)]
struct State {
    path: Option<PathBuf>,
    deployment: Arc<Deployment>,
}

impl State {
    /// The kept model, or `new` if there is none. Both must follow the same ledgers.
    fn resume(&self, new: Auditor) -> Outcome<Auditor> {
        let Some(path) = self.path.as_deref().filter(|path| path.exists()) else {
            return Ok(new);
        };
        let file = File::open(path).map_err(saved::Error::from);
        let auditor = file.and_then(|file| saved::resume(BufReader::new(file), &self.deployment));
        let auditor = auditor.map_err(|error| unusable(path, error))?;
        if auditor.only() != new.only() {
            let cause = format!("{} was kept with another choice of --ledger", path.display());
            return Err(Failure::bad_input("invalid", cause));
        }
        Ok(auditor)
    }

    /// Replaces the file in one step, so that a crash leaves the old state or the new.
    fn keep(&self, auditor: &Auditor) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let Some(bytes) = saved::state(auditor, &self.deployment)? else { return Ok(()) };
        let draft = path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        std::fs::rename(draft, path)?;
        cluster::files::sync_name(path)
    }
}

type Saving = Option<Writer<BufWriter<File>>>;

/// Checks and saves observations until there are no more, or the file cannot be written.
fn check(
    mut auditor: Auditor,
    mut writer: Saving,
    state: &State,
    mut queue: mpsc::Receiver<Observation>,
) -> (Auditor, io::Result<Saving>) {
    let mut kept = Instant::now();
    while let Some(observation) = queue.blocking_recv() {
        if let Some(Err(error)) = writer.as_mut().map(|writer| writer.write(&observation)) {
            return (auditor, Err(error));
        }
        if kept.elapsed() > KEEP_INTERVAL {
            if let Err(error) = state.keep(&auditor) {
                return (auditor, Err(error));
            }
            kept = Instant::now();
        }
        let logged = (auditor.report().violations.len(), auditor.report().losses.len());
        auditor.observe(observation);
        let Report { violations, losses, .. } = auditor.report();
        violations[logged.0..].iter().for_each(|found| tracing::error!("{found}"));
        losses[logged.1..].iter().for_each(|loss| tracing::warn!("{loss}"));
    }
    (auditor, Ok(writer))
}

/// An audit that was cut short is not finished, or receipts past the cut would count as lost.
fn conclude(auditor: Auditor, ended: Outcome) -> (Report, Outcome) {
    (if ended.is_ok() { auditor.finish() } else { auditor.report().clone() }, ended)
}

/// Fails if the audit had to leave something out.
fn require_whole(report: &Report) -> Outcome {
    if let Some(ledger) = report.partial.first() {
        let cause =
            format!("the records of {ledger} have no known start, so money was not checked");
        return Err(Failure::new("audit_partial", cause));
    }
    if let Some(Place { ledger, block }) = report.awaited.first() {
        let cause =
            format!("the audit is stuck: block {block} of {ledger} is proven, and never came");
        return Err(Failure::new("audit_stuck", cause));
    }
    if let Some(ledger) = report.unrepaired.first() {
        let advice = format!("the link to {ledger} is frozen; repair it, and audit again");
        return Err(Failure::new("awaiting_repair", advice));
    }
    Ok(())
}

fn unfollowed(error: FollowError) -> Failure {
    match error {
        FollowError::Client(client::Error::Refused(gone @ Refusal::RecordsGone { .. })) => {
            let advice = "the records that the audit needs have been pruned; go on with --from-now";
            Failure::new(gone.code(), advice)
        }
        FollowError::Client(error) => error.into(),
        FollowError::FileOutdated => Failure::new("deployment_outdated", error),
        FollowError::Stuck { .. } => Failure::new("audit_stuck", error),
    }
}

fn unusable(path: &Path, error: saved::Error) -> Failure {
    Failure::bad_input(error.code(), format_args!("{}: {error}", path.display()))
}
