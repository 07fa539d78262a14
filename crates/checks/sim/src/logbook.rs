//! Everything that was seen from outside the replicas, and the verdict on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use audit::{Auditor, Moment, Observation, Report};
use bytes::Bytes;
use host::simulated::World;
use parking_lot::{Mutex, MutexGuard};
use wire::*;

use crate::feeds::FeedLog;

pub(crate) type Seat = (LedgerId, ReplicaId);

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Logbook {
    world: World,
    /// Apart from the rest, because a panic may come while that is locked.
    failure: Arc<OnceLock<String>>,
    pages: Arc<Mutex<Pages>>,
    feeds: Arc<Mutex<FeedLog>>,
}

#[derive(Default)]
struct Pages {
    auditor: Option<Auditor>,
    /// The newest block that any observer of each ledger has served.
    heads: BTreeMap<LedgerId, u64>,
    /// The block that each observer served last.
    served: BTreeMap<(LedgerId, usize), u64>,
    /// The ledgers that have lost three disks, one after another, before the sound observer had their blocks.
    lost_three_disks: BTreeSet<LedgerId>,
    /// Whether that has cost a record. The audit cannot go on then.
    has_met_known_issue: bool,
    /// Of each record, as it was first served.
    hashes: BTreeMap<(LedgerId, u64), Hash>,
    /// The newest block of each ledger that a receipt has named.
    acknowledged: BTreeMap<LedgerId, u64>,
    /// What each replica last said of itself, and when it was asked.
    statuses: BTreeMap<Seat, (Duration, ReplicaStatus)>,
    /// Who holds each seat, by the newest block.
    holders: BTreeMap<Seat, ReplicaInfo>,
    /// Until when what each ledger says may be of blocks that a restore undoes.
    unseen_until: BTreeMap<LedgerId, Duration>,
    /// The seats whose state has been made to go wrong.
    may_diverge: BTreeSet<Seat>,
    ran: BTreeSet<RequestId>,
    said_not_to_have_run: BTreeSet<RequestId>,
    counts: BTreeMap<String, u64>,
    /// What the examiner is waiting for.
    awaiting: String,
    finished: bool,
}

impl Pages {
    fn seat(&mut self, seat: Seat, holder: ReplicaInfo) {
        if self.holders[&seat].generation < holder.generation {
            self.holders.insert(seat, holder);
            self.statuses.remove(&seat);
        }
    }
}

impl Logbook {
    pub(crate) fn new(world: &World, deployment: &Deployment) -> Self {
        let mut pages = Pages { auditor: Some(Auditor::new(deployment)), ..Pages::default() };
        for (ledger, info) in deployment.ledger_ids().zip(&deployment.ledgers) {
            let seats = (0..).map(|replica| (ledger, ReplicaId(replica)));
            pages.holders.extend(seats.zip(info.replicas.clone()));
        }
        let (failure, feeds) = Default::default();
        Self { world: world.clone(), failure, pages: Arc::new(Mutex::new(pages)), feeds }
    }

    pub(crate) fn feeds(&self) -> MutexGuard<'_, FeedLog> {
        self.feeds.lock()
    }

    /// The true time, which no simulated clock has to agree with.
    pub(crate) fn now(&self) -> Duration {
        self.world.now()
    }

    pub(crate) fn count(&self, what: &str) {
        *self.pages.lock().counts.entry(what.to_owned()).or_default() += 1;
    }

    /// Only the first failure is kept.
    pub(crate) fn fail(&self, why: impl Display) {
        self.failure.get_or_init(|| format!("at {:?}: {why}", self.now()));
    }

    pub(crate) fn is_clean(&self) -> bool {
        self.failure.get().is_none() && !self.pages.lock().has_met_known_issue
    }

    pub(crate) fn note_third_lost_disk(&self, ledger: LedgerId) {
        self.pages.lock().lost_three_disks.insert(ledger);
    }

    pub(crate) fn has_lost_three_disks(&self, ledger: LedgerId) -> bool {
        self.pages.lock().lost_three_disks.contains(&ledger)
    }

    /// The observer with the sound disk has skipped blocks, and cannot get their records.
    pub(crate) fn note_lost_records(&self, ledger: LedgerId, missing: &[(u64, u64)]) {
        if !self.has_lost_three_disks(ledger) {
            return self.fail(format_args!("ledger{ledger} has lost the records of {missing:?}"));
        }
        self.count("known issue: three lost disks have cost records");
        self.pages.lock().has_met_known_issue = true;
    }

    pub(crate) fn observe(&self, observation: Observation) {
        if let Some(auditor) = &mut self.pages.lock().auditor {
            auditor.observe(observation);
            self.judge(auditor.report());
        }
    }

    /// A client was given this receipt.
    pub(crate) fn acknowledge(&self, command: &Command, sent: Duration, receipt: &Receipt) {
        if !self.will_survive(command.ledger, sent) {
            return;
        }
        self.observe(Observation::acknowledged(command, Moment::from(sent), receipt));
        let mut pages = self.pages.lock();
        let newest = pages.acknowledged.entry(command.ledger).or_default();
        *newest = receipt.block.max(*newest);
    }

    fn judge(&self, report: &Report) {
        if let Some(violation) = report.violations.first() {
            self.fail(format_args!("the audit found {violation}"));
        }
    }

    /// Ignores what `ledger` says in answer to anything that is asked before `until`.
    pub(crate) fn look_away(&self, ledger: LedgerId, until: Duration) {
        self.pages.lock().unseen_until.insert(ledger, until);
        self.feeds().may_be_undone |= ledger == LedgerId::VENUE;
    }

    /// Whether an answer of `ledger`'s, which was `asked` for then, is sure to survive.
    pub(crate) fn will_survive(&self, ledger: LedgerId, asked: Duration) -> bool {
        self.pages.lock().unseen_until.get(&ledger).is_none_or(|until| asked >= *until)
    }

    /// Whether an observer whose last block is of this `term` may not have followed the last restore.
    pub(crate) fn precedes_restore(&self, ledger: LedgerId, term: u64) -> bool {
        let pages = self.pages.lock();
        let Some(since) = pages.unseen_until.get(&ledger) else { return false };
        let statuses = pages.statuses.values().filter(|(asked, _)| asked >= since).map(|it| &it.1);
        let leaders = statuses.filter(|it| it.ledger == ledger && it.role == Role::Leader);
        leaders.map(|it| it.term).max().is_none_or(|now| Restore::is_between(term, now))
    }

    /// Fails unless this is the record that was first served for its block.
    pub(crate) fn compare(&self, ledger: LedgerId, number: u64, encoded: &[u8]) {
        let hash = Hash::of(&[encoded]);
        if *self.pages.lock().hashes.entry((ledger, number)).or_insert(hash) != hash {
            self.fail(format_args!("block {number} of ledger{ledger} has two different records"));
        }
    }

    /// An observer served this record.
    pub(crate) fn record(&self, ledger: LedgerId, record: &Record, encoded: Bytes) {
        if !self.will_survive(ledger, self.now()) {
            return;
        }
        self.compare(ledger, record.number, &encoded);
        self.observe(Observation::Record { ledger, at: Moment::from(self.now()), encoded });
        if record.number <= self.head(ledger) {
            return;
        }
        self.count("blocks");
        if ledger == LedgerId::VENUE {
            self.feeds().note_record(record);
        }
        record.block.attested.iter().for_each(|_| self.count("attested batches"));
        self.require_bounded(ledger, record);
        record
            .effects
            .sent
            .iter()
            .for_each(|sent| self.count(&variant_name("message", &sent.message)));
        for event in &record.effects.events {
            tracing::trace!(%ledger, block = record.number, ?event);
            if let Event::Order { change, .. } = event {
                self.count(&variant_name("order", change));
            }
        }
        let mut pages = self.pages.lock();
        pages.heads.insert(ledger, record.number);
        let decided = record.block.commands.iter().zip(&record.effects.receipts);
        let accepted = decided.filter(|(_, receipt)| receipt.outcome.is_ok());
        for (Signed { command, .. }, _) in accepted {
            pages.ran.insert(command.request);
            if let Some(operation) = command.action.operation()
                && let Operation::ReplaceReplica { replica, with } = operation
            {
                pages.seat((ledger, *replica), with.clone());
            }
        }
    }

    /// No block may take more than its bound, and then one command or proof.
    fn require_bounded(&self, ledger: LedgerId, Record { number, block, .. }: &Record) {
        let commands = block.commands.iter().map(|it| it.command.action.steps());
        let items = commands.chain(block.proofs.iter().map(|it| it.run.messages.len()));
        let steps = items.clone().sum::<usize>() + block.allowance as usize;
        if steps > replica::limits::BLOCK_STEPS_MAX + items.max().unwrap_or(0) {
            self.fail(format_args!("block {number} of ledger{ledger} has {steps} steps"));
        }
    }

    pub(crate) fn holder(&self, seat: Seat) -> ReplicaInfo {
        self.pages.lock().holders[&seat].clone()
    }

    /// The `founding` deployment file, with the present holder of every seat.
    pub(crate) fn updated(&self, founding: &Deployment) -> Arc<Deployment> {
        let mut deployment = founding.clone();
        for ((ledger, replica), holder) in &self.pages.lock().holders {
            deployment.ledgers[ledger.index()].replicas[replica.index()] = holder.clone();
        }
        Arc::new(deployment)
    }

    pub(crate) fn generation(&self, seat: Seat) -> u64 {
        self.pages.lock().holders[&seat].generation
    }

    pub(crate) fn head(&self, ledger: LedgerId) -> u64 {
        self.pages.lock().heads.get(&ledger).copied().unwrap_or_default()
    }

    /// A client was told that this command changed nothing.
    pub(crate) fn did_not_run(&self, request: RequestId) {
        self.pages.lock().said_not_to_have_run.insert(request);
    }

    pub(crate) fn allow_divergence(&self, seat: Seat) {
        self.pages.lock().may_diverge.insert(seat);
    }

    pub(crate) fn status(&self, asked: Duration, status: ReplicaStatus) {
        let may_diverge = self.pages.lock().may_diverge.contains(&(status.ledger, status.replica));
        if status.role == Role::Diverged && !may_diverge {
            self.fail(format_args!("a replica has diverged: {status:?}"));
        }
        self.pages.lock().statuses.insert((status.ledger, status.replica), (asked, status));
    }

    /// What a replica has said of itself, if it was asked at `since` or later.
    pub(crate) fn status_since(&self, seat: Seat, since: Duration) -> Option<ReplicaStatus> {
        let pages = self.pages.lock();
        pages.statuses.get(&seat).filter(|(asked, _)| *asked >= since).map(|(_, said)| said.clone())
    }

    pub(crate) fn note_served(&self, observer: (LedgerId, usize), block: u64) {
        self.pages.lock().served.insert(observer, block);
    }

    pub(crate) fn last_served(&self, observer: (LedgerId, usize)) -> u64 {
        self.pages.lock().served.get(&observer).copied().unwrap_or(0)
    }

    /// The newest block that any of the ledger's replicas has said it executed.
    pub(crate) fn last_executed(&self, ledger: LedgerId) -> u64 {
        let pages = self.pages.lock();
        let statuses = pages.statuses.values().filter(|(_, it)| it.ledger == ledger);
        statuses.map(|(_, it)| it.executed.number).max().unwrap_or(0)
    }

    /// Whoever last claimed to lead in the highest term.
    pub(crate) fn leader(&self, ledger: LedgerId) -> Option<ReplicaId> {
        let pages = self.pages.lock();
        let statuses = pages.statuses.values().map(|(_, status)| status);
        let leaders = statuses.filter(|it| it.ledger == ledger && it.role == Role::Leader);
        leaders.max_by_key(|status| status.term).map(|status| status.replica)
    }

    pub(crate) fn awaiting(&self, what: impl Display) {
        tracing::info!("awaiting {what}");
        self.pages.lock().awaiting = what.to_string();
    }

    pub(crate) fn fail_to_recover(&self, within: Duration) {
        let pages = self.pages.lock();
        let mut why =
            format!("{within:?} after the faults healed, still awaiting {}", pages.awaiting);
        for ((ledger, replica), (asked, status)) in &pages.statuses {
            let ReplicaStatus { role, term, executed, .. } = status;
            let block = executed.number;
            why += &format!(
                "\n  ledger{ledger}-{replica} at {asked:?}: {role:?}, term {term}, block {block}"
            );
        }
        self.fail(why);
    }

    /// Ends the run, unless a receipt names a block whose record is yet to be read. The audit would
    /// take that command for lost.
    pub(crate) fn try_finish(&self) -> bool {
        let mut pages = self.pages.lock();
        if pages.acknowledged.iter().any(|(ledger, block)| pages.heads.get(ledger) < Some(block)) {
            return false;
        }
        let report = pages.auditor.take().expect("a run finishes once").finish();
        self.judge(&report);
        if let Some(request) = pages.ran.intersection(&pages.said_not_to_have_run).next() {
            self.fail(format_args!(
                "request {request} ran, but its sender was told that it did not"
            ));
        }
        self.feeds().check().unwrap_or_else(|why| self.fail(why));
        pages.finished = true;
        true
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.pages.lock().finished
    }

    pub(crate) fn close(&self) -> (Option<String>, BTreeMap<String, u64>) {
        (self.failure.get().cloned(), self.pages.lock().counts.clone())
    }
}

/// Such as `message Seize`, for counting.
pub(crate) fn variant_name(kind: &str, value: &impl std::fmt::Debug) -> String {
    let written = format!("{value:?}");
    format!("{kind} {}", written.split([' ', '(']).next().unwrap_or_default())
}

#[test]
fn a_run_ends_only_once_the_block_of_its_last_receipt_has_been_read() {
    for is_committed in [true, false] {
        let deployment = fixtures::deployment(1);
        let logbook = Logbook::new(&World::stepped(0), &deployment);
        let mut home = fixtures::Solo::<collateral::Collateral>::found(&deployment, LedgerId(1));
        let signed = home.sign_operation(Operation::HandOver { to: ReplicaId(1) });
        let block = home.block(vec![], Vec::from_iter(is_committed.then(|| signed.clone())));
        let receipt = Receipt { block: 1, stamp: block.stamp, outcome: Ok(Done::Accepted) };

        logbook.acknowledge(&signed.command, Duration::ZERO, &receipt);
        assert!(!logbook.try_finish() && logbook.is_clean());

        let effects = home.commit_block(block.clone());
        let record = Record { number: 1, term: home.now.term, block, effects };
        logbook.record(home.id(), &record, encode(&record).into());
        assert!(logbook.try_finish());
        match logbook.close().0 {
            Some(why) => assert!(!is_committed && why.contains("acknowledgement_lost"), "{why}"),
            None => assert!(is_committed),
        }
    }
}
