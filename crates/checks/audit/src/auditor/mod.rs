//! Puts observations in causal order, and hands each to the checks that concern it.
//!
//! A record waits until every block whose checkpoint it holds has been executed. The model is
//! therefore always at a state that the ledgers could all have been in at once.

mod alone;
mod membership;
mod resume;

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use self::membership::Membership;
pub(crate) use self::resume::Model;
use crate::bounds::Knowledge;
use crate::chain::{Chain, Known};
use crate::closed::Closed;
use crate::commands::Commands;
use crate::money::Money;
use crate::outages::Outages;
use crate::report::{Findings, require};
use crate::signatures::Signers;
use crate::*;

/// Rechecks every promise of one deployment. It does no I/O and reads no clock.
pub struct Auditor {
    deployment: Deployment,
    protocol: Protocol,
    ledgers: Vec<Followed>,
    /// The one ledger that is audited, if the others were left out by choice.
    only: Option<LedgerId>,
    /// Absent if some ledger's first records are missing.
    money: Option<Money>,
    outages: Outages,
    closed: BTreeMap<LedgerId, Closed>,
    findings: Findings,
    causes: Vec<SeizureCause>,
    is_finishing: bool,
}

/// One ledger, apart from its money.
#[derive(BorshSerialize, BorshDeserialize)]
struct Followed {
    chain: Chain,
    #[borsh(skip)]
    commands: Commands,
    signers: Signers,
    membership: Membership,
    /// What the venue knows of this ledger.
    knowledge: Knowledge,
    /// The newest checkpoint of the venue's whose urgent lane this ledger has applied in full.
    echo: Option<Echo>,
    /// Records that are received and not yet executed.
    queue: VecDeque<(Record, Moment)>,
    executed: u64,
    /// The block whose exported state has begun to come, and has not ended.
    #[borsh(skip)]
    importing: Option<BlockInfo>,
    /// Other observations, by the block that each waits for.
    #[borsh(skip)]
    early: BTreeMap<u64, Vec<Observation>>,
}

/// An exported state does not say what its ledger has echoed, so until the next, any echo may be.
const ANY_ECHO: Echo = Echo { term: u64::MAX, stamp: Stamp(0) };

impl Followed {
    fn new(deployment: &Deployment, id: LedgerId) -> Self {
        let is_founder = id.index() < deployment.founders();
        Self {
            chain: Chain::new(id, deployment.protocol.pace),
            commands: Commands::default(),
            signers: Signers::new(deployment, id),
            membership: if is_founder { Membership::Linked } else { Membership::Unlinked },
            knowledge: Knowledge::default(),
            echo: None,
            queue: VecDeque::new(),
            executed: 0,
            importing: None,
            early: BTreeMap::new(),
        }
    }
}

impl Auditor {
    /// An auditor of a sound deployment, as it was founded.
    pub fn new(deployment: &Deployment) -> Self {
        Self {
            deployment: deployment.clone(),
            protocol: deployment.protocol,
            ledgers: deployment.ledger_ids().map(|id| Followed::new(deployment, id)).collect(),
            only: None,
            money: Some(Money::new(deployment)),
            closed: BTreeMap::new(),
            outages: Outages::default(),
            findings: Findings::new(deployment.ledgers.iter().map(|it| it.name.clone()).collect()),
            causes: vec![],
            is_finishing: false,
        }
    }

    /// Checks every signature from now on, and not a sample.
    pub fn check_all_signatures(&mut self) {
        self.ledgers.iter_mut().for_each(|ledger| ledger.signers.checks_all = true);
    }

    /// Where it needs each ledger's records to go on from.
    pub fn starts(&self) -> Vec<Start> {
        let start = |it: &Followed| match it.is_watched() {
            true => it.chain.newest().map_or(Start::Founding, Start::After),
            false if self.leaves_out(it.chain.ledger()) => Start::Never,
            false => Start::Gone,
        };
        self.ledgers.iter().map(start).collect()
    }

    /// Checks all that this observation makes checkable, and returns the causes of the seizures
    /// that were issued in the blocks that it executed.
    pub fn observe(&mut self, observation: Observation) -> &[SeizureCause] {
        self.observe_decoded(Decoded(observation, None))
    }

    /// The same, with less left to do.
    pub fn observe_decoded(&mut self, Decoded(observation, record): Decoded) -> &[SeizureCause] {
        self.causes.clear();
        let (id, block) = observation.place();
        let is_left_out = self.leaves_out(id);
        match (self.ledgers.get_mut(id.index()), observation) {
            (None, _) => self
                .findings
                .at(id, block)
                .violate(Check::MalformedRecord, "there is no such ledger"),
            (Some(_), _) if is_left_out => {}
            (Some(_), Observation::State { at, page, .. }) => self.import(id, at, &page),
            (Some(_), Observation::Gone { .. }) => self.give_up(id),
            (Some(ledger), _) if ledger.importing.is_some() || !ledger.is_watched() => {
                self.findings.count().unchecked += 1
            }
            (Some(ledger), Observation::Record { at, encoded, .. }) => {
                if let Some(record) =
                    ledger.chain.receive(block, &encoded, record, at, &mut self.findings)
                {
                    self.enqueue(id, record, at);
                    self.advance();
                }
            }
            (Some(ledger), other) if block > ledger.executed => {
                ledger.early.entry(block).or_default().push(other)
            }
            (Some(_), other) => self.judge(&other),
        }
        &self.causes
    }

    /// What has been found so far.
    pub fn report(&self) -> &Report {
        &self.findings.report
    }

    /// Ends the audit. Each ledger's records must have been given up to a block that was read
    /// linearizably after the last acknowledgement: one that names a later block is lost.
    pub fn finish(mut self) -> Report {
        self.is_finishing = true;
        self.advance();
        let awaited: Vec<_> = self
            .deployment
            .ledger_ids()
            .filter_map(|id| self.awaited_by(id))
            .filter(|(source, _)| self.ledgers[source.index()].queue.is_empty())
            .collect();
        let (only, out) = (self.only(), &mut self.findings);
        out.report.only = only.map(|own| out.name(own));
        out.report.awaited =
            awaited.iter().map(|(ledger, block)| out.place(*ledger, *block)).collect();
        for ledger in &mut self.ledgers {
            if ledger.importing.is_some() {
                out.report.partial.push(out.name(ledger.chain.ledger()));
            }
            // These wait for another ledger's records, which their receipts do not need.
            for (record, seen) in std::mem::take(&mut ledger.queue) {
                ledger.commands.execute(
                    &record,
                    seen,
                    out.at(ledger.chain.ledger(), record.number),
                );
                out.count().unchecked += 1;
            }
            for observation in ledger.early.values().flatten() {
                match observation {
                    Observation::Acknowledged(ack) | Observation::Expired(ack, _)
                        if !ledger.chain.is_broken() =>
                    {
                        let out = out.at(ack.ledger, ack.block);
                        ledger.commands.confirm(ack, observation.expired_by(), &ledger.chain, out);
                    }
                    _ => out.count().unchecked += 1,
                }
            }
        }
        if let Some(money) =
            self.money.as_ref().filter(|_| out.report.partial.is_empty() && only.is_none())
        {
            money.check_across_links(out);
        }
        self.findings.report
    }

    fn enqueue(&mut self, id: LedgerId, record: Record, seen: Moment) {
        let ledger = &mut self.ledgers[id.index()];
        if ledger.executed == 0 && ledger.queue.is_empty() && record.effects.previous > 0 {
            ledger.executed = record.effects.previous;
            self.findings.report.partial.push(self.findings.name(id));
            self.money = None;
        }
        ledger.queue.push_back((record, seen));
    }

    /// Executes records until each ledger's next one is missing, or waits for a missing one.
    fn advance(&mut self) {
        while self.ledgers.iter().all(|ledger| ledger.importing.is_none())
            && let Some(id) = self.next_ready()
        {
            let Some((record, seen)) = self.ledgers[id.index()].queue.pop_front() else { return };
            self.execute(id, &record, seen);
            let early = &mut self.ledgers[id.index()].early;
            let due: Vec<_> = early.extract_if(..=record.number, |_, _| true).collect();
            due.iter().flat_map(|(_, waited)| waited).for_each(|waited| self.judge(waited));
        }
    }

    /// A ledger whose next record can be executed. Records that wait for each other cannot both be
    /// true, so one of them goes ahead and has its checkpoint found false.
    fn next_ready(&self) -> Option<LedgerId> {
        let ids = || (0..self.ledgers.len() as u16).map(LedgerId);
        let is_ready = |id: &LedgerId| {
            !self.ledgers[id.index()].queue.is_empty() && self.awaited_by(*id).is_none()
        };
        let in_a_circle = |id: &LedgerId| {
            let other = self.awaited_by(*id).and_then(|(other, _)| self.awaited_by(other));
            other.is_some_and(|(awaited, _)| awaited == *id)
        };
        ids().find(is_ready).or_else(|| ids().find(in_a_circle))
    }

    /// The ledger and block that a ledger's next record waits for.
    fn awaited_by(&self, id: LedgerId) -> Option<(LedgerId, u64)> {
        let (record, _) = self.ledgers[id.index()].queue.front()?;
        let is_ahead = |checkpoint: &&Checkpoint| {
            let source = self.ledgers.get(checkpoint.source.index());
            source
                .is_some_and(|it| it.executed < it.chain.needed_for(checkpoint, !self.is_finishing))
        };
        let awaited = checkpoints(record).find(is_ahead)?;
        Some((awaited.source, awaited.block))
    }

    fn execute(&mut self, id: LedgerId, record: &Record, seen: Moment) {
        self.findings.at(id, record.number).count().blocks += 1;
        if self.only().is_some() {
            self.follow_unwatched(record);
        }
        for Proof { certificate, .. } in &record.block.proofs {
            let (checkpoint, out) = (&certificate.checkpoint, &mut self.findings);
            let addressed = checkpoint.destination == id
                && (checkpoint.source == LedgerId::VENUE) != (id == LedgerId::VENUE);
            require!(out, addressed, FalseCheckpoint, "it holds a proof from another link");
            self.check_checkpoint(checkpoint);
            if let Some(source) = self.ledgers.get_mut(checkpoint.source.index())
                && !source.chain.is_out_of_sight(checkpoint)
                && self.money.is_some()
            {
                source.signers.check_certificate(certificate, &mut self.findings);
            }
        }
        let (ledger, out) = (&mut self.ledgers[id.index()], &mut self.findings);
        let accepted = ledger.commands.execute(record, seen, out);
        ledger.signers.check_commands(&accepted, &record.block, out);
        self.closed.entry(id).or_default().follow(record, &accepted, out);
        let mut arrived = vec![];
        if let Some(money) = &mut self.money {
            ledger.signers.check_operations(&accepted, out);
            money.lanes.follow_links(id, record);
            let is_out_of_sight = |it: &Checkpoint| {
                self.ledgers
                    .get(it.source.index())
                    .is_some_and(|source| source.chain.is_out_of_sight(it))
            };
            arrived = money.lanes.deliver(id, record, is_out_of_sight, out);
        }
        if id == LedgerId::VENUE {
            self.take_membership(record);
            let reporters =
                self.money.as_ref().map_or(&self.deployment.venue.reporters[..], Money::reporters);
            let missed = self.outages.follow(
                record,
                &accepted,
                reporters,
                &self.protocol,
                &mut self.findings,
            );
            self.take_bounds(record, missed)
        } else {
            self.take_echo(id, record)
        }
        if let Some(money) = &mut self.money {
            let linked = self.ledgers.iter().take_while(|it| it.membership != Membership::Unlinked);
            let (now, pace) = (record.block.stamp, self.protocol.pace);
            let known =
                linked.map(|it| (it.knowledge.declared(), it.knowledge.retired_upper(now, pace)));
            let (bounds, retired_uppers) = known.unzip();
            let clocks_may_disagree = self.outages.may_be_disputed(record.block.version);
            let block = money::Executed {
                ledger: id,
                record,
                accepted,
                arrived,
                bounds,
                retired_uppers,
                clocks_may_disagree,
            };
            self.causes.extend(money.execute(&block, &mut self.findings));
        }
        let ledger = &mut self.ledgers[id.index()];
        let oldest_waiting = self.money.as_ref().and_then(|money| money.lanes.oldest_waiting(id));
        ledger.chain.forget_before(oldest_waiting.unwrap_or(record.number));
        ledger.executed = record.number;
    }

    /// The checkpoints in a record whose urgent lane has now been applied in full.
    fn applied_in_full<'a>(&self, record: &'a Record) -> Vec<&'a Checkpoint> {
        let in_full = |it: &&Checkpoint| {
            self.money.as_ref().is_none_or(|money| money.lanes.is_applied_in_full(it))
        };
        checkpoints(record).filter(in_full).collect()
    }

    fn take_echo(&mut self, id: LedgerId, record: &Record) {
        let offered = self.applied_in_full(record);
        let ledger = &mut self.ledgers[id.index()];
        let echoes = offered.iter().map(|it| Echo { term: it.term, stamp: it.stamp });
        let known = ledger.echo.filter(|echo| *echo != ANY_ECHO || offered.is_empty());
        ledger.echo = echoes.chain(known).max_by_key(|echo| (echo.term, echo.stamp));
        ledger.chain.set_echo(record.number, ledger.echo);
    }

    fn take_bounds(&mut self, record: &Record, missed: Option<Span>) {
        let (offered, now) = (self.applied_in_full(record), record.block.stamp);
        for event in &record.effects.events {
            if let Event::Bound { ledger, bound } = event
                && let Some(ledger) = self.ledgers.get_mut(ledger.index())
            {
                ledger.knowledge.declare(*bound);
            }
        }
        for Followed { chain, knowledge, membership, .. } in &mut self.ledgers[1..] {
            membership.check(chain.ledger(), knowledge.declared(), &mut self.findings);
            knowledge.enter(record.term, self.protocol.pace);
            for checkpoint in offered.iter().filter(|it| it.source == chain.ledger()) {
                knowledge.learn(checkpoint, &record.block, &self.protocol);
            }
            let is_repaired = |it: &&Checkpoint| it.source == chain.ledger() && it.lane_epoch > 0;
            for checkpoint in checkpoints(record).filter(is_repaired) {
                if record.block.version >= Version::V3 {
                    knowledge.learn_after_repair(checkpoint, self.protocol.pace);
                }
            }
            if self.money.is_some() {
                knowledge.check(
                    chain.ledger(),
                    now,
                    missed.unwrap_or_default(),
                    &self.protocol,
                    &mut self.findings,
                );
            }
            knowledge.leave(record.number, missed.is_none());
        }
    }

    /// Checks that a checkpoint describes a block that its source really committed.
    fn check_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let Checkpoint { source, block, term, stamp, height, echo, .. } = *checkpoint;
        let (info, out) = (BlockInfo { number: block, term, stamp, height }, &mut self.findings);
        let ledger = self.ledgers.get(source.index());
        if ledger.is_some_and(|ledger| ledger.chain.is_out_of_sight(checkpoint)) {
            return;
        }
        let ledger = ledger.filter(|ledger| block <= ledger.executed);
        let committed = match ledger.map(|ledger| ledger.chain.find(block)) {
            Some(Known::Forgotten) => return,
            Some(Known::Block(summary)) => Some(summary).filter(|summary| summary.info == info),
            _ => None,
        };
        out.count().checkpoints += 1;
        let Some(committed) = committed else {
            let name = out.name(source);
            return out.violate(
                Check::FalseCheckpoint,
                format_args!("{name} signed for {info:?}, which it never committed"),
            );
        };
        let Some(money) = &self.money else { return };
        money.lanes.check_sizes(checkpoint, out);
        let order = |echo: Option<Echo>| echo.map(|echo| (echo.term, echo.stamp));
        let earned = source == LedgerId::VENUE || order(echo) <= order(committed.echo);
        require!(
            out,
            earned,
            FalseCheckpoint,
            "{} echoed {echo:?} before applying it",
            out.name(source)
        );
    }

    /// Checks an observation whose block has been executed.
    fn judge(&mut self, observation: &Observation) {
        let (id, block) = observation.place();
        let (ledger, out) = (&self.ledgers[id.index()], self.findings.at(id, block));
        match observation {
            Observation::Record { .. } | Observation::State { .. } | Observation::Gone { .. } => {}
            Observation::Signed(checkpoint) => self.check_checkpoint(checkpoint),
            Observation::Acknowledged(ack) | Observation::Expired(ack, _) => {
                if !ledger.commands.confirm(ack, observation.expired_by(), &ledger.chain, out)
                    || id != LedgerId::VENUE
                {
                    return;
                }
                let window = self.protocol.window();
                for Followed { chain, knowledge, .. } in &self.ledgers[1..] {
                    if let Some(real) = chain.final_before(ack.sent) {
                        knowledge.check_real(chain.ledger(), block, real.height, window, out);
                    }
                }
            }
            Observation::Read(reading) => {
                ledger.chain.check_read(reading, out);
                match &self.money {
                    Some(money) if block == ledger.executed => money.check_view(reading, out),
                    _ => out.count().unchecked += 1,
                }
            }
        }
    }
}

fn checkpoints(record: &Record) -> impl Iterator<Item = &Checkpoint> {
    record.block.proofs.iter().map(|proof| &proof.certificate.checkpoint)
}
