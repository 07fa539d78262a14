//! Executing a block.

use std::sync::Arc;
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use link::{Link, Received, Unsigned};
use runner::Runner;
use table::Listed;
use wire::{
    Action, AddedLedger, Basis, BlockInfo, Bound, Change, Command, CommandId, DEADLINE_MAX,
    Delivery, Deployment, Done, Downtime, Effects, Event, Height, Key, KeySet, LedgerId,
    LedgerView, LinkView, Message, Operation, Outcome, Payload, Protocol, Query, REVOCATIONS_MAX,
    Receipt, Refusal, ReplicaInfo, Restore, Revocation, SAVED_SINCE, Span, Stamp, Verified,
    Version, Versions, View, latest_keys,
};

use crate::ahead::ahead;
use crate::backlog::Backlog;
use crate::changes::Changes;
use crate::checked::CheckedBlock;
use crate::funds::FundsIndex;
use crate::gate::Gate;
use crate::reading::Reading;
use crate::receipts::{Found, Receipts, Seen};
use crate::revoked::{Overtaken, Revoked};
use crate::rules::{Context, Peer, Rules, Uncounted, Work};
use crate::saved::Slots;
use crate::sending::Sender;
use crate::sessions::Sessions;
use crate::tickers::tickers;
use crate::versions::PeerVersions;

/// The version of the state's encoding, which is its first two bytes.
const STATE_FORMAT: u16 = 2;
/// How many key rotations may wait for their signatures at once.
pub(crate) const UNSIGNED_HANDOVERS_MAX: usize = 16;

/// Judging this many commands takes about as long as a trip to memory.
const COMMANDS_AHEAD: usize = 2;

/// What a block and a proof count for in [`Ledger::effort`], beside their steps.
const BLOCK_EFFORT: u64 = 4;
const PROOF_EFFORT: u64 = 8;

/// A restore from a backup skips this many terms, which elections never do. That tells every replica,
/// through the log itself and from the very first block, that some history may have been lost.
pub const TERMS_SKIPPED_BY_RESTORE: u64 = 1_000_000;

/// One ledger's whole replicated state. A clone copies every row, so a replica makes none.
#[derive(Clone)]
pub struct Ledger<R> {
    /// The version of the last block's rules.
    pub(crate) version: Version,
    gate: Gate,
    protocol: Protocol,
    replicas: Vec<ReplicaInfo>,
    pub(crate) last: BlockInfo,
    clock_offset: Span,
    effort: u64,
    pub(crate) links: Vec<Link>,
    /// These two are not stored.
    pub(crate) backlog: Backlog,
    funds: FundsIndex,
    pub(crate) added: Arc<Vec<AddedLedger>>,
    pub(crate) restores: Vec<Restore>,
    receipts: Receipts,
    pub(crate) rules: R,
    /// It is stored from version 3 on.
    pub(crate) changes: Changes,
    /// These two are stored from version 4 on.
    pub(crate) peer_versions: PeerVersions,
    revoked: Revoked,
    /// It is stored from version 5 on.
    overtaken: Overtaken,
    /// These four are stored from version 6 on.
    pub(crate) closed: bool,
    sessions: Sessions,
    slots: Slots,
    /// The stamp of the last block of that version that raised the height.
    pub(crate) raised_at: Stamp,
    /// The first term of its [`Timeline`](wire::Timeline). It is stored from version 7 on.
    pub(crate) first_term: u64,
}

impl<R: BorshSerialize> BorshSerialize for Ledger<R> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            version,
            gate,
            protocol,
            replicas,
            last,
            clock_offset,
            effort,
            links,
            backlog: _,
            funds: _,
            added,
            restores,
            receipts,
            rules,
            changes,
            peer_versions,
            revoked,
            overtaken,
            closed,
            sessions,
            slots,
            raised_at,
            first_term,
        } = self;
        (version, gate, protocol, replicas, last, clock_offset, effort).serialize(writer)?;
        (links, added, restores, receipts, rules).serialize(writer)?;
        if version.has(Change::ProposalsExpireOnChange) {
            changes.serialize(writer)?;
        }
        if *version >= Version::V4 {
            (peer_versions, revoked).serialize(writer)?;
        }
        if *version >= Version::V5 {
            overtaken.serialize(writer)?;
        }
        if *version >= Version::V6 {
            (closed, sessions, slots, raised_at).serialize(writer)?;
            links.iter().try_for_each(|link| link.accepted().serialize(writer))?;
        }
        if *version >= Version::V7 {
            first_term.serialize(writer)?;
        }
        Ok(())
    }
}

impl<R: BorshDeserialize> BorshDeserialize for Ledger<R> {
    fn deserialize_reader<T: io::Read>(reader: &mut T) -> io::Result<Self> {
        let version = Version::deserialize_reader(reader)?;
        let (gate, protocol, replicas, last, clock_offset, effort) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (mut links, added, restores, receipts, rules): (Vec<Link>, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let changes = match version.has(Change::ProposalsExpireOnChange) {
            true => Changes::deserialize_reader(reader)?,
            false => Changes::default(),
        };
        let (peer_versions, revoked) = match version >= Version::V4 {
            true => BorshDeserialize::deserialize_reader(reader)?,
            false => Default::default(),
        };
        let overtaken = match version >= Version::V5 {
            true => Overtaken::deserialize_reader(reader)?,
            false => Overtaken::default(),
        };
        let (closed, sessions, slots, raised_at) = match version >= Version::V6 {
            true => BorshDeserialize::deserialize_reader(reader)?,
            false => Default::default(),
        };
        for link in links.iter_mut().filter(|_| version >= Version::V6) {
            link.set_accepted(BorshDeserialize::deserialize_reader(reader)?);
        }
        let first_term = if version >= Version::V7 { u64::deserialize_reader(reader)? } else { 0 };
        let backlog = Backlog::default();
        Ok(Self {
            version,
            gate,
            protocol,
            replicas,
            last,
            clock_offset,
            effort,
            links,
            backlog,
            funds: FundsIndex::default(),
            added,
            restores,
            receipts,
            rules,
            changes,
            peer_versions,
            revoked,
            overtaken,
            closed,
            sessions,
            slots,
            raised_at,
            first_term,
        })
    }
}

/// What executing a block produced.
#[derive(Debug)]
pub struct Executed {
    pub effects: Effects,
    /// At most one for each link. Key handovers are in each link's outbox instead.
    pub checkpoints: Vec<Unsigned>,
    pub work: Work,
}

/// Where a command's receipt will come from.
enum Verdict {
    /// It is refused, and not remembered.
    Refused(Refusal),
    /// It ran before, in this block or an earlier one.
    Resent(Seen),
    /// The frame itself has decided it, and remembers that.
    Operated(Outcome),
    /// It is for the rules.
    New,
}

impl<R: Rules> Ledger<R> {
    /// The state of `ledger` before its first block.
    pub fn found(deployment: &Deployment, ledger: LedgerId) -> Result<Self, Refusal> {
        deployment.check()?;
        let info = deployment.ledger(ledger)?;
        Ok(Self {
            // Otherwise as release 0.4.0 and earlier founded it, so that their logs can follow.
            version: deployment.founding_version.unwrap_or(Version::V2),
            gate: Gate::founding(deployment, ledger),
            protocol: deployment.protocol,
            replicas: info.replicas.clone(),
            last: BlockInfo::default(),
            clock_offset: Span(0),
            effort: 0,
            backlog: Backlog::default(),
            funds: FundsIndex::default(),
            links: deployment
                .founding_peers_of(ledger)
                .map(|it| Link::new(deployment, ledger, it))
                .collect(),
            added: Arc::default(),
            restores: vec![],
            receipts: Receipts::default(),
            rules: R::found(deployment, ledger),
            changes: Changes::default(),
            peer_versions: PeerVersions::default(),
            revoked: Revoked::default(),
            overtaken: Overtaken::default(),
            closed: false,
            sessions: Sessions::default(),
            slots: Slots::default(),
            raised_at: Stamp(0),
            first_term: 0,
        })
    }

    pub fn found_v1(deployment: &Deployment, ledger: LedgerId, mut rules: &[u8]) -> Self {
        let mut rules = R::load_v1(&mut rules).expect("sound rules");
        rules.reindex().expect("sound rules");
        let founded = Self::found(deployment, ledger).expect("a sound deployment");
        Self { version: Version::V1, rules, ..founded }
    }

    /// Writes the whole state. Equal states give equal bytes.
    pub fn save(&self, writer: &mut impl io::Write) -> io::Result<()> {
        (STATE_FORMAT, self).serialize(writer)
    }

    /// Reads what [`save`](Self::save) wrote. The reader should be buffered.
    pub fn load(reader: &mut impl io::Read) -> io::Result<Self> {
        let mut ledger = match u16::deserialize_reader(reader)? {
            1 => Self::load_v1(reader),
            STATE_FORMAT => Self::deserialize_reader(reader),
            other => Err(io::Error::other(format!("state format {other} needs a newer Tidewater"))),
        }?;
        ledger.reindex().map(|()| ledger)
    }

    /// Keeps the first block short. Unlike loading, it trusts the state as a block does.
    pub fn prepare(&mut self) {
        self.rules.prepare();
    }

    pub(crate) fn tables(&mut self) -> Vec<Listed<'_>> {
        let mut tables = vec![self.receipts.listed(), self.backlog.listed()];
        tables.extend(self.rules.tables());
        if self.version >= Version::V6 {
            // Cuts know a table by its place. So these move no fixed table, and no added one moves these.
            let place = tables.iter().position(|it| it.is_added).unwrap_or(tables.len());
            tables.splice(
                place..place,
                self.sessions.listed().into_iter().chain(self.slots.listed()),
            );
        }
        tables
    }

    pub(crate) fn reindex(&mut self) -> io::Result<()> {
        thread::scope(|scope| {
            let receipts = scope.spawn(|| {
                self.receipts.reindex().and(self.sessions.reindex()).and(self.slots.reindex())
            });
            self.rules.reindex().and(receipts.join().expect("indexing never panics"))
        })
    }

    fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        let (gate, protocol, replicas, last, link_count): (_, _, _, _, u32) =
            BorshDeserialize::deserialize_reader(reader)?;
        let links = (0..link_count).map(|_| Link::load_v1(reader)).collect::<io::Result<_>>()?;
        let (receipts, rules) = (Receipts::deserialize_reader(reader)?, R::load_v1(reader)?);
        Ok(Self {
            version: Version::V1,
            gate,
            protocol,
            replicas,
            last,
            clock_offset: Span(0),
            effort: 0,
            backlog: Backlog::default(),
            funds: FundsIndex::default(),
            links,
            added: Arc::default(),
            restores: vec![],
            receipts,
            rules,
            changes: Changes::default(),
            peer_versions: PeerVersions::default(),
            revoked: Revoked::default(),
            overtaken: Overtaken::default(),
            closed: false,
            sessions: Sessions::default(),
            slots: Slots::default(),
            raised_at: Stamp(0),
            first_term: 0,
        })
    }

    /// The version of the last block's rules.
    pub fn version(&self) -> Version {
        self.version
    }

    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    pub fn mandates(&self) -> &crate::Mandates {
        &self.changes.mandates
    }

    pub fn protocol(&self) -> &Protocol {
        &self.protocol
    }

    pub fn replicas(&self) -> &[ReplicaInfo] {
        &self.replicas
    }

    /// The last block executed.
    pub fn last(&self) -> &BlockInfo {
        &self.last
    }

    /// See [`wire::Block::clock_offset`].
    pub fn clock_offset(&self) -> Span {
        self.clock_offset
    }

    /// Roughly how many steps of work its blocks have taken, since the first of version 2.
    pub fn effort(&self) -> u64 {
        self.effort
    }

    /// One link for each peer, in order of ledger.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    pub fn rules(&self) -> &R {
        &self.rules
    }

    /// The rules alone, and the last block as they saw it, for trying out what could come next.
    pub fn into_rules(self) -> (Context, R) {
        (self.describe_in(Context::default()), self.rules)
    }

    /// Executes the committed block that is entry `number` of the log, appended in `term`.
    pub fn apply(&mut self, number: u64, term: u64, block: &CheckedBlock) -> Executed {
        self.apply_on(Runner::default(), number, term, block)
    }

    /// The same, with a `runner` for its shards.
    pub fn apply_on(
        &mut self,
        runner: Runner,
        number: u64,
        term: u64,
        block: &CheckedBlock,
    ) -> Executed {
        self.apply_at(runner, (number, term), block, self.paced_height(block))
    }

    /// The same at any `height`, so that one block of a test can stand for hours of empty ones.
    #[doc(hidden)]
    pub fn apply_at(
        &mut self,
        runner: Runner,
        (number, term): (u64, u64),
        block: &CheckedBlock,
        height: Height,
    ) -> Executed {
        let _executing = crate::executing::Executing::block(number);
        let now = self.place((number, term), block, height);
        assert!(
            number > self.last.number && block.version >= self.version,
            "block {now:?} cannot follow {:?}",
            self.last
        );
        let mut effects = Effects { previous: self.last.number, ..Effects::default() };
        let bounds_before: Vec<Bound> = self.links.iter().map(|it| it.bound(&self.last)).collect();
        let restored = now.term.saturating_sub(self.last.term) >= TERMS_SKIPPED_BY_RESTORE;
        let interrupted = now.term != self.last.term
            || now.stamp.since(self.last.stamp).0 > self.protocol.stale_after.0 / 2;
        let downtime = match self.gate.ledger {
            LedgerId::VENUE => self.pass_time(&now, block, restored),
            _ => Downtime::Measured,
        };
        let upgraded_from = (block.version > self.version).then_some(self.version);
        (self.last, self.version, self.clock_offset) = (now, block.version, block.clock_offset);

        let (allowance, version) = (block.allowance, block.version);
        let mut context = Context {
            block: now,
            version,
            upgraded_from,
            allowance,
            restored,
            interrupted,
            downtime,
            runner,
            ..Context::default()
        };
        if upgraded_from == Some(Version::V1) {
            self.begin_totals(&mut context);
        }
        if restored && self.version > Version::V1 {
            self.restore(&mut context, effects.previous);
        }
        self.begin_timeline(restored, upgraded_from);
        if let Some(from) = upgraded_from {
            self.unite_keys(from);
            self.close_at_activation(from);
        }
        // A repair comes before the proofs, so that the rules never see messages of two epochs.
        let (verdicts, inbox);
        if self.version > Version::V1 {
            verdicts = self.judge_all(block, &mut context);
            inbox = self.receive(block, &mut context, &mut effects.deliveries);
        } else {
            inbox = self.receive(block, &mut context, &mut effects.deliveries);
            verdicts = self.judge_all(block, &mut context);
        }
        self.announce_version(&mut context);
        context.events.reserve(inbox.len());
        let mut new = Vec::with_capacity(verdicts.len());
        new.extend(
            (block.commands.iter().zip(&verdicts))
                .filter(|(_, verdict)| matches!(verdict, Verdict::New))
                .flat_map(|(command, _)| command.as_ref().map(Verified::command)),
        );

        let Uncounted { before, after } = self.rules.time_outage(&context, &new);
        self.links.iter_mut().for_each(|link| link.correct_time(before, after));

        let commands =
            context.work.commands + new.iter().map(|it| it.action.steps() as u32).sum::<u32>();
        let work = Work { commands, messages: inbox.len() as u32, ..Work::default() };
        let mut context = self.describe_in(Context { work, ..context });
        if self.gate.ledger == LedgerId::VENUE {
            let moved =
                context.peers.iter().zip(bounds_before).filter(|(it, was)| it.bound != *was);
            context
                .events
                .extend(moved.map(|(it, _)| Event::Bound { ledger: it.ledger, bound: it.bound }));
        }
        let outcomes = self.rules.execute(&mut context, &inbox, &new);
        self.end_statements(&context);
        if self.version.has(Change::ProposalsExpireOnChange) {
            self.changes.finish_block(number, &context.events);
        }

        effects.receipts = receipts_of(verdicts, outcomes, &now);
        effects.events = context.events;
        let Self { links, peer_versions, receipts, .. } = self;
        effects.sent = context.runner.beside(
            || receipts.finish(&now, &effects.receipts),
            || Sender { links, peer_versions, version }.send(&context.runner, context.sent),
        );
        let checkpoints = self
            .links
            .iter_mut()
            .filter_map(|link| link.finish_block(&now, block.version))
            .collect();
        if self.version > Version::V1 {
            let refused = (block.commands.len() - new.len()) as u64;
            let proofs = PROOF_EFFORT * block.proofs.len() as u64;
            self.effort += BLOCK_EFFORT + proofs + refused + context.work.steps();
        }
        Executed { effects, checkpoints, work: context.work }
    }

    /// Tells the venue's links how far its clock can be trusted with the time since the last block,
    /// and returns that.
    fn pass_time(&mut self, now: &BlockInfo, block: &CheckedBlock, restored: bool) -> Downtime {
        let downtime = match block.downtime {
            // Versions before 3 noted no boot time, so nothing can measure their upgrade's stop.
            Downtime::Estimated if block.version.min(Version::V3) > self.version && !restored => {
                Downtime::Measured
            }
            // No block comes before the first, so there was no outage, unless a restore has lost some.
            Downtime::Estimated
                if self.last.number == 0 && self.version >= Version::V6 && !restored =>
            {
                Downtime::Measured
            }
            downtime => downtime,
        };
        // The time for which a restored venue is closed is part of its outage.
        let elapsed = if self.is_closed() { Span(0) } else { now.stamp.since(self.last.stamp) };
        let for_links = match downtime {
            // No price counts until the reporters have said how long it was.
            Downtime::Unknown if self.rules.can_time_an_outage() => Downtime::Estimated,
            downtime => downtime,
        };
        self.links
            .iter_mut()
            .for_each(|link| link.begin_block(now.term, elapsed, for_links, block.version));
        downtime
    }

    /// Answers from the state after the last block.
    pub fn query(&self, query: &Query) -> Result<View, Refusal> {
        let outbox = |peer| self.link_index(peer).map(|index| self.links[index].outbox());
        match *query {
            Query::Ledger => Ok(View::Ledger(Box::new(LedgerView {
                replicas: self.replicas.clone(),
                operators: self.gate.operators,
                links: self.link_views(),
                protocol: self.protocol,
                restores: self.restores.clone(),
                added: self.added.to_vec(),
            }))),
            Query::LinkKeys => Ok(View::LinkKeys(Box::new(self.link_keys()))),
            Query::LastChange { ref operation } => {
                Ok(View::LastChange(self.changes.last(operation)))
            }
            Query::Outcome { ref command } => {
                let BlockInfo { number: block, stamp, .. } = self.last;
                let too_late = |why| {
                    let outcome =
                        Err(self.allow_for_lost_blocks(why, (command.request, command.deadline)));
                    Receipt { block, stamp, outcome }
                };
                let lost =
                    self.misses_timeline(command.request).then_some(Refusal::OutcomeForgotten);
                let receipt = self.receipts.recall(command, stamp).or(lost.map(Err));
                Ok(View::Outcome(receipt.map(|it| it.unwrap_or_else(too_late).into())))
            }
            Query::Revoked { .. } if self.gate.ledger != LedgerId::VENUE => {
                Err(Refusal::WrongLedger)
            }
            Query::Revoked { ref orders } => {
                Refusal::unless_within("orders", orders.len(), REVOCATIONS_MAX)?;
                Ok(View::Revoked(
                    orders.iter().filter(|it| self.can_never_run(it)).copied().collect(),
                ))
            }
            Query::Conflict { peer } => {
                Ok(View::Conflict(self.links[self.link_index(peer)?].conflict().map(Box::new)))
            }
            Query::Reopening => Ok(View::Reopening(self.reopening())),
            Query::Mandates => Ok(View::Mandates(self.mandates().to_vec())),
            Query::Versions => Ok(View::Versions(Versions {
                active: self.version.number(),
                supported: Version::CURRENT.number(),
            })),
            Query::Handovers { peer } => Ok(View::Handovers(outbox(peer)?.handovers().to_vec())),
            Query::Unacknowledged { peer, owner } => {
                Ok(self.funds.unacknowledged(&self.links[self.link_index(peer)?], owner))
            }
            Query::Tickers { ref markets } => tickers(markets.as_deref(), |it| self.query(it)),
            _ if let Some(whole) = query.whole() => query.part_of(self.query(&whole)?),
            _ => self.rules.query(self.describe_in(Context::default()), query),
        }
    }

    /// Begins to answer as [`query`](Self::query) would, in little time, and with no lasting change.
    pub fn read(&mut self, query: &Query) -> Reading<Self> {
        match *query {
            Query::Ledger
            | Query::LinkKeys
            | Query::LastChange { .. }
            | Query::Outcome { .. }
            | Query::Revoked { .. }
            | Query::Conflict { .. }
            | Query::Reopening
            | Query::Mandates
            | Query::Versions
            | Query::Tickers { .. }
            | Query::Handovers { .. } => Reading::now(self.query(query)),
            Query::Unacknowledged { peer, owner } => {
                let link = self.link_index(peer).map(|index| self.links[index].clone());
                let funds = self.funds.clone();
                Reading::later(move || Ok(funds.unacknowledged(&link?, owner)))
            }
            _ if let Some(whole) = query.whole() => {
                let context = self.describe_in(Context::default());
                let (part, query) = (self.rules.read_part(query), query.clone());
                let reading = part.unwrap_or_else(|| self.rules.read(context, &whole));
                reading.then(move |view| query.part_of(view)).within(|ledger| &mut ledger.rules)
            }
            _ => {
                let context = self.describe_in(Context::default());
                self.rules.read(context, query).within(|ledger| &mut ledger.rules)
            }
        }
    }

    /// Whether a trade that places or amends is known not to have run, and no later block can run it.
    fn can_never_run(&self, order: &CommandId) -> bool {
        let is_barred = match order.deadline < self.last.stamp {
            true => {
                self.allow_for_lost_blocks(Refusal::DeadlinePassed, (order.request, order.deadline))
                    == Refusal::DeadlinePassed
            }
            false => {
                self.sessions.bars_for_good(order)
                    || self.has_sessions() && self.revoked.has_digest_of(order)
            }
        };
        is_barred && self.receipts.has_not_run(order) && !self.misses_timeline(order.request)
    }

    /// `context`, with the last block and the state of the links.
    fn describe_in(&self, context: Context) -> Context {
        let peer = |link: &Link| Peer {
            ledger: link.peer(),
            state: self.state_of(link),
            bound: link.bound(&self.last),
            upper: link.upper(&self.last),
            backlogged: link.outbox().backlog() >= self.protocol.backlog_max,
            backlog: link.outbox().backlog(),
            seen: link.seen(),
            term: link.peer_term(),
            lane_epoch: link.lane_epoch(),
            acknowledged: link.outbox().lanes()[usize::from(wire::URGENT_LANE)].pruned(),
            version: self.peer_versions.shared_with(link.peer(), self.version),
        };
        Context {
            block: self.last,
            version: self.version,
            closed: self.closed,
            held: self.is_held(),
            since_restore: self.restores.last().map(|it| self.last.stamp.since(it.stamp)),
            peers: self.links.iter().map(peer).collect(),
            ..context
        }
    }

    fn link_views(&self) -> Vec<LinkView> {
        self.links.iter().map(|link| link.view(&self.last)).collect()
    }

    pub(crate) fn link_index(&self, peer: LedgerId) -> Result<usize, Refusal> {
        let index = self.links.iter().position(|link| link.peer() == peer);
        index.ok_or(Refusal::UnknownLedger { ledger: peer })
    }

    /// Applies a block's handovers and proofs, and returns the messages that they newly prove.
    fn receive(
        &mut self,
        block: &CheckedBlock,
        context: &mut Context,
        deliveries: &mut Vec<Delivery>,
    ) -> Vec<(LedgerId, Message)> {
        for handover in &block.handovers {
            self.links.iter_mut().for_each(|link| link.keep_handover(handover));
        }
        let most = block.proofs.iter().map(|it| it.proof().run.messages.len()).sum();
        let mut inbox = Vec::with_capacity(most);
        for (proof, checked) in (0..).zip(&block.proofs) {
            let peer = checked.proof().certificate.checkpoint.source;
            let Ok(index) = self.link_index(peer) else { continue };
            let epoch = self.links[index].inbox().epoch();
            match self.links[index].receive(checked, &self.last, self.version) {
                Ok(Received::Messages { messages: [], .. }) | Err(_) => {}
                Ok(Received::Messages { before, messages }) => {
                    deliveries.push(Delivery { proof, before });
                    // A message that means nothing here has still advanced the cursor.
                    let messages = messages.iter().flat_map(Payload::message);
                    let for_rules = |it| self.peer_versions.receive(peer, it, self.version);
                    inbox.extend(
                        messages
                            .filter_map(for_rules)
                            .flat_map(Message::split)
                            .map(|it| (peer, it)),
                    );
                }
                Ok(Received::Froze(cause)) => context.emit(Event::Frozen { peer, cause }),
            }
            if self.links[index].inbox().epoch() != epoch
                && self.version.has(Change::ProposalsExpireOnChange)
            {
                self.changes.note(wire::Setting::PeerSigners(peer), self.last.number);
            }
        }
        inbox
    }

    fn judge_all(&mut self, block: &CheckedBlock, context: &mut Context) -> Vec<Verdict> {
        self.receipts.advance(
            self.last.stamp,
            block.commands.len(),
            self.gate.ledger,
            block.version,
        );
        self.revoked.advance(self.last.stamp);
        self.overtaken.advance(self.last.stamp);
        self.slots.advance(self.last.stamp, block.commands.len());
        let attesters = self.attesters();
        let judge = |(place, command)| {
            ahead(place, block.commands.len(), 4, COMMANDS_AHEAD, |stage, it| {
                self.warm_command(stage, &block.commands[it])
            });
            self.judge(command, place, &attesters, context)
        };
        let verdicts = block.commands.iter().enumerate().map(judge);
        let verdicts = verdicts.map(|verdict| verdict.unwrap_or_else(Verdict::Refused)).collect();
        self.sessions.finish(&self.last, block.commands.len());
        verdicts
    }

    /// One stage of fetching what judging a command reads. Another thread has written the command itself.
    #[inline(always)]
    fn warm_command(&self, stage: usize, command: &Result<Verified, Refusal>) {
        match (stage, command) {
            (0, _) => table::prefetch(command),
            (1, Ok(it)) => {
                table::prefetch(it.command().action.instructions());
                self.receipts.warm(it);
            }
            (2, Ok(it)) if self.has_sessions() => self.sessions.warm_index(it.command()),
            (3, Ok(it)) if self.has_sessions() => self.sessions.warm_entry(it.command()),
            _ => {}
        }
    }

    fn has_sessions(&self) -> bool {
        self.gate.ledger == LedgerId::VENUE && self.version.has(Change::SessionsBarOrders)
    }

    fn judge(
        &mut self,
        command: &Result<Verified, Refusal>,
        place: usize,
        attesters: &[wire::Attester],
        context: &mut Context,
    ) -> Result<Verdict, Refusal> {
        let command = command.as_ref().map_err(Refusal::clone)?;
        command.require_genuine(attesters)?;
        self.gate.check(command.signed(), self.last.stamp, self.version)?;
        self.version.require_known(&command.command().action)?;
        if self.version >= SAVED_SINCE
            && command.command().is_saved()
            && !self.receipts.has(command)
        {
            self.admit_saved(command.command(), context)?;
        }
        let Command { request, deadline, .. } = *command.command();
        let found = self.receipts.find(command, &self.last, self.version);
        let request =
            match found.map_err(|why| self.allow_for_lost_blocks(why, (request, deadline)))? {
                Found::Seen(seen) => return Ok(Verdict::Resent(seen)),
                Found::Unseen(request) => request,
            };
        self.require_own_timeline(command.command())?;
        // Not remembered, or anyone could spend a request by stripping off a cosignature.
        self.gate.check_quorum(command.signed())?;
        if self.version > Version::V1 {
            self.gate.check_new_operators(command.signed())?;
        }
        self.receipts.reserve(request, command, place, &self.last);
        if self.has_sessions() && self.sessions.bars(command.command(), self.last.stamp)
            || self.revoked.bars(command, self.version)
            || self.overtaken.bars(command)
        {
            return Ok(Verdict::Operated(Err(Refusal::Overloaded)));
        }
        let (signed, command) = (command.signed(), command.command());
        if let Err(refusal) = self.require_runs_now(&command.action) {
            return Ok(Verdict::Operated(Err(refusal)));
        }
        if self.has_sessions() {
            self.sessions.note(command, self.last.stamp);
        }
        if let Action::Revoke { orders } = &command.action {
            context.work.commands += command.action.steps() as u32;
            return Ok(Verdict::Operated(self.revoke(command.signer, orders)));
        }
        let Some(operation) = command.action.operation() else { return Ok(Verdict::New) };
        if self.version > Version::V1
            && let Err(refusal) =
                Gate::check_basis(command).and(self.require_drawn_since_restore(command))
        {
            return Ok(Verdict::Operated(Err(refusal)));
        }
        let expires = self.version.has(Change::ProposalsExpireOnChange);
        let drawn_at = command.action.drawn_at(self.last.number);
        if expires && let Err(refusal) = self.changes.require_none_since(operation, drawn_at) {
            return Ok(Verdict::Operated(Err(refusal)));
        }
        let first_event = context.events.len();
        let result = self.operate(context, operation, command);
        if expires && !matches!(result, Some(Err(_))) {
            self.changes.expect(operation);
            self.changes.mandates.note(signed);
        }
        let Some(result) = result else { return Ok(Verdict::New) };
        if result.is_ok() {
            let operation = Box::new(operation.clone());
            context.events.insert(first_event, Event::Operated { operation });
        }
        Ok(Verdict::Operated(result.map(|()| Done::Accepted)))
    }

    /// Neither refusal is remembered. One that finds no slot can still run later, at worst in its last minute.
    fn admit_saved(&mut self, command: &Command, context: &Context) -> Result<(), Refusal> {
        if self.misses_timeline(command.request) {
            return Err(Refusal::OutcomeForgotten);
        }
        // In a version's first block, some replicas have converted the rules' state and others have not.
        let stake = || if context.upgraded_from.is_some() { 0 } else { self.rules.stake(command) };
        let is_due = command.deadline <= self.last.stamp.after(DEADLINE_MAX);
        match is_due || self.slots.take(command, stake()) {
            true => Ok(()),
            false => Err(Refusal::DeadlineTooFar { limit: DEADLINE_MAX }),
        }
    }

    fn revoke(&mut self, signer: Key, orders: &[Revocation]) -> Outcome {
        if self.gate.ledger != LedgerId::VENUE {
            return Err(Refusal::WrongLedger);
        }
        let is_replica = self.replicas.iter().any(|it| it.identity == signer)
            || self.overtaken.was_just_replaced(signer);
        if self.has_sessions() {
            is_replica.then_some(()).ok_or_else(Refusal::no_revoking)?;
            self.revoked.add(orders, self.last.stamp, self.version)?;
        } else if is_replica && self.version.has(Change::CancelsBarEarlierOrders) {
            self.overtaken.add(orders, self.last.stamp);
        } else if self.version.has(Change::OnlySignersRevoke) {
            self.revoked.add(
                &Vec::from_iter(orders.iter().map(|it| it.hashed())),
                self.last.stamp,
                self.version,
            )?;
        } else {
            self.revoked.add(orders, self.last.stamp, self.version)?;
        }
        Ok(Done::Accepted)
    }

    /// Runs an operation on the frame itself, or returns `None` for one that is for the rules.
    fn operate(
        &mut self,
        context: &mut Context,
        operation: &Operation,
        command: &Command,
    ) -> Option<Result<(), Refusal>> {
        let seat = |replica: &wire::ReplicaId| {
            Refusal::unless(replica.index() < wire::KEYS, "replicas are numbered from 0 to 4")
        };
        Some(match operation {
            Operation::RotateKeys { keys } => self.rotate(keys, command),
            Operation::SetOperators { operators } => self.set_operators(operators, command),
            Operation::ReplaceReplica { replica, with } => {
                seat(replica).and_then(|()| self.replace_replica(replica.index(), with))
            }
            Operation::HandOver { to } => seat(to),
            Operation::Activate { version } => self.activate(context, *version),
            Operation::ConfirmReplicas { identities } => self.confirm_replicas(identities),
            Operation::RewindLink { rewind } if self.version == Version::V1 => {
                self.link_index(rewind.peer).and_then(|index| self.links[index].rewind(rewind))
            }
            Operation::RewindLink { .. } => Err(Refusal::ProposalOutdated),
            Operation::SuspendLink { peer } => self.suspend(context, *peer),
            Operation::RepairLink { repair } => self.repair(context, repair, command),
            Operation::Reopen { ledgers, abandoned } => self.reopen(context, *ledgers, abandoned),
            Operation::AddLedger { ledger, info } => self.add_ledger(context, *ledger, info),
            Operation::RetireLedger { ledger } => self.retire_ledger(*ledger),
            _ => return None,
        })
    }

    fn replace_replica(&mut self, seat: usize, with: &ReplicaInfo) -> Result<(), Refusal> {
        let ReplicaInfo { generation: last, identity: leaving, .. } = self.replicas[seat];
        Refusal::unless(
            with.generation > last,
            format_args!("the generation must be above {last}"),
        )?;
        let mut replicas = self.replicas.clone();
        replicas[seat] = with.clone();
        wire::check_replicas(&replicas)?;
        if self.version.has(Change::KeysRetireEverywhere) {
            let cause = "that identity was replaced, and may be exposed; make a new one with \
                         `tidewater init replica`";
            Refusal::unless(!self.changes.unseated.contains(&with.identity), cause)?;
            Arc::make_mut(&mut self.changes.unseated)
                .extend((leaving != with.identity).then_some(leaving));
        }
        if self.version == Version::V5 {
            self.overtaken.note_replacement(leaving, self.last.stamp);
        }
        self.replicas = replicas;
        Ok(())
    }

    fn set_operators(&mut self, operators: &KeySet, command: &Command) -> Result<(), Refusal> {
        Basis::of(&self.gate.operators, operators).require_unchanged(command, self.version)?;
        operators.check()?;
        self.gate.former_operators = std::mem::replace(&mut self.gate.operators, *operators);
        Ok(())
    }

    fn rotate(&mut self, keys: &KeySet, command: &Command) -> Result<(), Refusal> {
        Basis::of(&latest_keys(&self.link_views()), keys)
            .require_unchanged(command, self.version)?;
        keys.check()?;
        if self.links.iter().all(Link::is_silent) {
            return Err(Refusal::AwaitingRepair);
        }
        for link in &self.links {
            if self.version > Version::V1 {
                link.outbox().require_unretired(keys)?;
            }
            let waiting = link.outbox().unsigned_handovers().len();
            Refusal::unless_within("unsigned rotations", waiting + 1, UNSIGNED_HANDOVERS_MAX)?;
        }
        let signing = self.links.iter_mut().filter(|link| !link.is_silent());
        signing.for_each(|link| link.rotate(*keys, &self.last, self.version));
        Ok(())
    }
}

/// Pairs the rules' outcomes with the commands that were new.
fn receipts_of(verdicts: Vec<Verdict>, outcomes: Vec<Outcome>, now: &BlockInfo) -> Vec<Receipt> {
    let receipt = |outcome| Receipt { block: now.number, stamp: now.stamp, outcome };
    if outcomes.len() == verdicts.len() {
        // All are new, as in most blocks. This builds each receipt in its place.
        return outcomes.into_iter().map(receipt).collect();
    }
    let mut outcomes = outcomes.into_iter();
    let mut receipts: Vec<Receipt> = Vec::with_capacity(verdicts.len());
    for verdict in verdicts {
        receipts.push(match verdict {
            Verdict::Refused(refusal) => receipt(Err(refusal)),
            Verdict::Resent(Seen::Earlier(first)) => *first,
            Verdict::Resent(Seen::InThisBlock(first)) => receipts[first].clone(),
            Verdict::Operated(outcome) => receipt(outcome),
            Verdict::New => receipt(outcomes.next().expect("an outcome for each command")),
        });
    }
    receipts
}
