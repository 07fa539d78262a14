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

/// An entry up to this long is decoded in place, which takes less than waking a thread.
const INLINE_BYTES_MAX: usize = 8 << 10;
/// This many signatures are checked there too. A replica with such short entries has little else to do while its
/// log is being synced.
const INLINE_SIGNATURES_MAX: usize = 48;
/// A batch of this size costs little more for each signature than a larger one.
const BATCH_COMMANDS_MIN: usize = 96;
/// The most jobs for one block.
const JOBS_MAX: usize = 6;
/// Entries that have committed already share a job until they have this many bytes.
const SHARED_JOB_BYTES: usize = 128 << 10;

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

/// An entry that is to be checked.
struct Opened {
    entry: LogEntry,
    /// A check uses it up.
    block: Option<Block>,
    /// Whether this replica has found its commands good before.
    is_known_good: bool,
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

    /// Starts on an entry that is new to this replica.
    pub fn start(self: &Arc<Self>, bytes: Bytes) -> Checking {
        if LogEntry::block_bytes(&bytes) > INLINE_BYTES_MAX {
            return self.on_pool(|checker| checker.check_one(Opened::new(bytes, false)));
        }
        let opened = Opened::new(bytes, false);
        if opened.block.as_ref().map_or(0, signatures_expected) > INLINE_SIGNATURES_MAX {
            return self.on_pool(|checker| checker.check_one(opened));
        }
        self.in_place(self.check_one(opened))
    }

    /// Starts on committed entries, which this replica may have checked before it was restarted.
    pub fn replay(self: &Arc<Self>, entries: Vec<Bytes>) -> Vec<Checking> {
        let (mut checks, mut job, mut job_bytes) = (vec![], vec![], 0);
        let mut entries = entries.into_iter().peekable();
        while let Some(bytes) = entries.next() {
            let (sender, partial) = oneshot::channel();
            let partial = partial.map(|it| it.expect("a worker thread panicked")).boxed();
            checks.push(Checking { checker: self.clone(), first_job: Either::Right(partial) });
            job_bytes += LogEntry::block_bytes(&bytes);
            job.push((bytes, sender));
            if job_bytes >= SHARED_JOB_BYTES || entries.peek().is_none() {
                let (checker, job) = (self.clone(), std::mem::take(&mut job));
                drop(self.host.compute(move || checker.replay_together(job)));
                job_bytes = 0;
            }
        }
        checks
    }

    /// The results are sent together, so that they share a wake-up.
    fn replay_together(&self, entries: Vec<(Bytes, oneshot::Sender<Partial>)>) {
        let open = |(bytes, sender): (Bytes, _)| {
            let is_known_good = self.verdicts.is_known_good(&bytes);
            (Opened::new(bytes, is_known_good), sender)
        };
        let (opened, senders): (Vec<_>, Vec<_>) = entries.into_iter().map(open).unzip();
        for (partial, sender) in self.check_together(opened).into_iter().zip(senders) {
            drop(sender.send(partial));
        }
    }

    fn in_place(self: &Arc<Self>, partial: Partial) -> Checking {
        Checking { checker: self.clone(), first_job: Either::Left(future::ready(partial)) }
    }

    fn on_pool(self: &Arc<Self>, job: impl FnOnce(&Self) -> Partial + Send + 'static) -> Checking {
        let checker = self.clone();
        let first_job = Either::Right(self.host.compute(move || job(&checker)).boxed());
        Checking { checker: self.clone(), first_job }
    }

    fn check_one(&self, opened: Opened) -> Partial {
        self.check_together(vec![opened]).remove(0)
    }

    /// All that this job checks of the entries is one batch of signatures.
    fn check_together(&self, mut entries: Vec<Opened>) -> Vec<Partial> {
        let checked = Verifier::together(|verifier| {
            Vec::from_iter(entries.iter_mut().map(|it| self.check(it, verifier)))
        });
        self.metrics.signature_rechecks.inc_by(checked.iter().map(|it| it.rechecks as u64).sum());
        checked
    }

    /// Checks the proofs, the attestations and one batch of commands, and starts a job for each other batch.
    fn check(&self, opened: &mut Opened, verifier: &mut Verifier) -> Partial {
        let mut block = opened.block.take().unwrap_or_else(|| read(opened.entry.bytes.clone()).1);
        // A stored verdict may rest on attestations, so execution must see those again.
        let Sifted { mut verdicts, mut unattested } =
            Sifted::with(std::mem::take(&mut block.commands), &block.attested, verifier);
        if opened.is_known_good {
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
        Partial { entry: opened.entry.clone(), block, other_jobs, rechecks }
    }
}

impl Opened {
    fn new(bytes: Bytes, is_known_good: bool) -> Self {
        let (entry, block) = read(bytes);
        Self { entry, block: Some(block), is_known_good }
    }
}

fn read(entry: Bytes) -> (LogEntry, Block) {
    LogEntry::read(entry)
        .unwrap_or_else(|cause| panic!("this program cannot run a block in its log: {cause}"))
}

/// Those of commands and proofs, if the attestations are good.
fn signatures_expected(block: &Block) -> usize {
    let attested = block.attested.iter().map(AttestedBatch::present_count).sum();
    block.commands.len().saturating_sub(attested) + QUORUM * block.proofs.len()
}

fn check_signatures(batch: Vec<(usize, Signed)>, verifier: &mut Verifier) -> Vec<(usize, Verdict)> {
    let (places, commands): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    places.into_iter().zip(Verified::check_all_with(commands, verifier)).collect()
}
