//! Checks one block's signatures. A verdict rests on the block's bytes alone, so every replica comes
//! to the same, even under a leader that lies.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture, Either, Ready};
use host::{Host, Pending};
use ledger::CheckedBlock;
use tokio::sync::{oneshot, watch};
use wire::{AttestedBatch, Block, LogEntry, QUORUM, Refusal, Sifted, Signed, Verified, Verifier};

use super::verdicts::Verdicts;
use crate::Config;
use crate::execute::Head;
use crate::metrics::Metrics;

/// Entries up to this long in all are decoded in place, which takes less than waking a thread.
const INLINE_BYTES_MAX: usize = 8 << 10;
/// This many signatures are checked there too. A replica with such short entries has little else to do while its
/// log is being synced.
const INLINE_SIGNATURES_MAX: usize = 48;
/// A batch of this size costs little more for each signature than a larger one.
const BATCH_COMMANDS_MIN: usize = 96;
/// The most jobs for one block.
const JOBS_MAX: usize = 6;
/// Entries that have committed already share a job, and so one batch, until they have this many bytes.
const REPLAY_JOB_BYTES: usize = 128 << 10;
/// The same for new entries, the first of which may soon be needed.
const EARLY_JOB_BYTES: usize = 32 << 10;

type Verdict = Result<Verified, Refusal>;

pub struct Checker {
    host: Host,
    head: watch::Receiver<Option<Head>>,
    metrics: Arc<Metrics>,
    pub verdicts: Verdicts,
}

/// A block whose checks are under way.
pub struct Checking {
    checker: Arc<Checker>,
    first_job: Either<Ready<Partial>, BoxFuture<'static, Partial>>,
}

struct Unchecked {
    bytes: Bytes,
    /// If it has been decoded already. A check uses that up.
    decoded: Option<(LogEntry, Block)>,
    /// Whether this replica may have checked it before it was restarted.
    is_replayed: bool,
}

/// A block that is checked, but for the signatures that other jobs have.
struct Partial {
    entry: LogEntry,
    block: CheckedBlock,
    other_jobs: Vec<Pending<Vec<(usize, Verdict)>>>,
    /// How many commands' own signatures are checked, in all the jobs.
    rechecks: usize,
}

impl Checking {
    /// The block's encoding, and the block. Call it only for one that has committed.
    pub async fn finish(self) -> (Bytes, CheckedBlock) {
        let Partial { entry, mut block, other_jobs, .. } = self.first_job.await;
        for job in other_jobs {
            job.await.into_iter().for_each(|(place, verdict)| block.commands[place] = verdict);
        }
        if !block.commands.is_empty() && block.commands.iter().all(Result::is_ok) {
            self.checker.verdicts.add(entry.bytes.clone());
        }
        (entry.block(), block)
    }
}

impl Checker {
    pub fn new(
        host: &Host,
        config: &Config,
        head: watch::Receiver<Option<Head>>,
        metrics: Arc<Metrics>,
    ) -> Self {
        Self { host: host.clone(), head, verdicts: Verdicts::new(host, config), metrics }
    }

    /// Takes a block that this replica checked as leader.
    pub fn adopt(self: &Arc<Self>, entry: LogEntry, block: CheckedBlock) -> Checking {
        self.in_place(Partial { entry, block, other_jobs: vec![], rechecks: 0 })
    }

    /// Starts on entries that are new to this replica.
    pub fn start(self: &Arc<Self>, entries: Vec<Bytes>) -> Vec<Checking> {
        let is_short =
            entries.iter().map(|it| LogEntry::block_bytes(it)).sum::<usize>() <= INLINE_BYTES_MAX;
        let entries = Vec::from_iter(entries.into_iter().map(|bytes| Unchecked {
            decoded: is_short.then(|| read(&bytes)),
            bytes,
            is_replayed: false,
        }));
        let signatures = entries.iter().flat_map(|it| &it.decoded).map(|it| signatures_in(&it.1));
        if !is_short || signatures.sum::<usize>() > INLINE_SIGNATURES_MAX {
            return self.on_pool(entries, EARLY_JOB_BYTES);
        }
        self.check_together(entries).into_iter().map(|it| self.in_place(it)).collect()
    }

    /// Starts on committed entries, which this replica may have checked before it was restarted.
    pub fn replay(self: &Arc<Self>, entries: Vec<Bytes>) -> Vec<Checking> {
        let replayed = |bytes| Unchecked { bytes, decoded: None, is_replayed: true };
        self.on_pool(entries.into_iter().map(replayed).collect(), REPLAY_JOB_BYTES)
    }

    fn in_place(self: &Arc<Self>, partial: Partial) -> Checking {
        Checking { checker: self.clone(), first_job: Either::Left(future::ready(partial)) }
    }

    /// A job ends with the entry that gives it `job_bytes`. Its results are sent together, to share a wake-up.
    fn on_pool(self: &Arc<Self>, entries: Vec<Unchecked>, job_bytes: usize) -> Vec<Checking> {
        let (mut checks, mut job, mut bytes) =
            (vec![], <(Vec<_>, Vec<oneshot::Sender<_>>)>::default(), 0);
        let mut entries = entries.into_iter().peekable();
        while let Some(entry) = entries.next() {
            let (sender, partial) = oneshot::channel();
            let partial = partial.map(|it| it.expect("a worker thread panicked")).boxed();
            checks.push(Checking { checker: self.clone(), first_job: Either::Right(partial) });
            bytes += LogEntry::block_bytes(&entry.bytes);
            job.extend([(entry, sender)]);
            if bytes >= job_bytes || entries.peek().is_none() {
                let (checker, (entries, senders)) = (self.clone(), std::mem::take(&mut job));
                drop(self.host.compute(move || {
                    let checked = checker.check_together(entries).into_iter().zip(senders);
                    checked.for_each(|(partial, sender)| drop(sender.send(partial)));
                }));
                bytes = 0;
            }
        }
        checks
    }

    /// All that this job checks of the entries is one batch of signatures.
    fn check_together(&self, mut entries: Vec<Unchecked>) -> Vec<Partial> {
        let checked = Verifier::together(|verifier| {
            Vec::from_iter(entries.iter_mut().map(|it| self.check(it, verifier)))
        });
        self.metrics.signature_rechecks.inc_by(checked.iter().map(|it| it.rechecks as u64).sum());
        checked
    }

    /// Checks the proofs, the attestations and one batch of commands, and starts a job for each other batch.
    fn check(&self, unchecked: &mut Unchecked, verifier: &mut Verifier) -> Partial {
        let (entry, mut block) = unchecked.decoded.take().unwrap_or_else(|| read(&unchecked.bytes));
        // A stored verdict may rest on attestations, so execution must see those again.
        let Sifted { mut verdicts, mut unattested } =
            Sifted::with(std::mem::take(&mut block.commands), &block.attested, verifier);
        if unchecked.is_replayed && self.verdicts.is_known_good(&entry.bytes) {
            for (place, signed) in unattested.drain(..) {
                verdicts[place] = Ok(Verified::checked_before(signed));
            }
        }
        let rechecks = unattested.len();
        let jobs = (rechecks / BATCH_COMMANDS_MIN).clamp(1, JOBS_MAX);
        let other_jobs = ((1..jobs).rev())
            .map(|job| unattested.split_off(job * rechecks / jobs))
            .map(|batch| self.host.compute(|| check_signatures(batch, &mut Verifier::default())))
            .collect();
        for (place, verdict) in check_signatures(unattested, verifier) {
            verdicts[place] = verdict;
        }
        let links = self.head.borrow().as_ref().map(|head| head.links.clone()).unwrap_or_default();
        let block = CheckedBlock::check_proofs(block, verdicts, &links, verifier);
        Partial { entry, block, other_jobs, rechecks }
    }
}

fn read(entry: &Bytes) -> (LogEntry, Block) {
    LogEntry::read(entry.clone())
        .unwrap_or_else(|cause| panic!("this program cannot run a block in its log: {cause}"))
}

/// Those of commands and proofs, if the attestations are good.
fn signatures_in(block: &Block) -> usize {
    let attested = block.attested.iter().map(AttestedBatch::present_count).sum();
    block.commands.len().saturating_sub(attested) + QUORUM * block.proofs.len()
}

fn check_signatures(batch: Vec<(usize, Signed)>, verifier: &mut Verifier) -> Vec<(usize, Verdict)> {
    let (places, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    places.into_iter().zip(Verified::check_all_with(commands, verifier)).collect()
}
