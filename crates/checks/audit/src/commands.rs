//! Commands and their receipts: each is decided once, in time, and as its sender was told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wire::*;

use crate::chain::{Chain, Known};
use crate::observation::Fingerprint;
use crate::report::{Findings, require};
use crate::{Acknowledgement, Map, Moment};

/// How long after a command's deadline the observer may still hand in its acknowledgement.
const KEPT_FOR: Duration = Duration::from_secs(20);
/// Commands are remembered and forgotten in groups, by the second of their deadline.
const GROUP: Span = Span::seconds(1);

#[derive(Default)]
struct Group {
    /// For each command, its receipt.
    decided: Map<Fingerprint, Fingerprint>,
    /// For each receipt that turned a copy away unconsidered, the command and that receipt.
    turned_away: foldhash::HashSet<(Fingerprint, Fingerprint)>,
    revoked: BTreeSet<Revocation>,
    /// When a block first passed this group's deadlines, or last added to it after that.
    closed: Option<Moment>,
}

/// The receipts of one ledger's recent commands.
#[derive(Default)]
pub struct Commands {
    groups: BTreeMap<u64, Group>,
    /// An acknowledgement for a group below this may have been forgotten.
    forgotten_below: u64,
    /// The first block that was seen. A receipt from before it cannot be checked.
    first_block: Option<u64>,
    /// By signer and session: the highest number of its accepted cancels, and the stamp of the last.
    cancels: Map<(Key, u64), (u64, Stamp)>,
    cancels_pruned: Stamp,
}

/// A request id's session, and its number in that.
fn session_of(request: RequestId) -> (u64, u64) {
    let read = |bytes: &[u8]| bytes.iter().fold(0, |sum, it| sum << 8 | u64::from(*it));
    (read(&request.0[..5]), read(&request.0[5..8]))
}

/// A command that a block accepted, and what it did.
pub type Accepted<'a> = (&'a Signed, &'a Done);

impl Commands {
    /// For an audit that has seen nothing up to `block`.
    pub fn after(block: u64) -> Self {
        Self { first_block: Some(block.saturating_add(1)), ..Self::default() }
    }

    /// Checks a block's receipts, and returns the commands that took effect in it.
    pub fn execute<'a>(
        &mut self,
        record: &'a Record,
        seen: Moment,
        out: &mut Findings,
    ) -> Vec<Accepted<'a>> {
        self.first_block.get_or_insert(record.number);
        let mut accepted = Vec::with_capacity(record.block.commands.len());
        for (signed, receipt) in record.block.commands.iter().zip(&record.effects.receipts) {
            if self.is_first_verdict(&signed.command, receipt, out)
                && self.is_decided_here(&signed.command, receipt, record, out)
                && let Ok(done) = &receipt.outcome
            {
                self.note_cancel(&signed.command, &record.block);
                match &signed.command.action {
                    Action::Revoke { orders } => self.revoke(orders, &record.block),
                    _ => accepted.push((signed, done)),
                }
            }
        }
        out.count().commands += record.block.commands.len() as u64;
        self.forget(record.block.stamp, seen);
        accepted
    }

    fn note_cancel(&mut self, command: &Command, block: &Block) {
        if block.version < Version::V6 || !command.action.takes_orders_back() {
            return;
        }
        let (is_live, (session, number)) =
            (|at: Stamp| block.stamp.since(at) <= DEADLINE_MAX, session_of(command.request));
        if !is_live(self.cancels_pruned) {
            self.cancels.retain(|_, (_, at)| is_live(*at));
            self.cancels_pruned = block.stamp;
        }
        let (highest, at) = self.cancels.entry((command.signer, session)).or_default();
        (*highest, *at) = (if is_live(*at) { number.max(*highest) } else { number }, block.stamp);
    }

    /// Whether it has orders, and a later cancel of its session, or any of the next, has just run.
    fn is_overtaken(&self, command: &Command, now: Stamp) -> bool {
        let (session, number) = session_of(command.request);
        let highest = |session| {
            let (highest, at) = self.cancels.get(&(command.signer, session))?;
            (now.since(*at) <= DEADLINE_MAX).then_some(*highest)
        };
        command.action.has_orders()
            && (highest(session) > Some(number) || highest((session + 1) % (1 << 40)).is_some())
    }

    fn revoke(&mut self, orders: &[Revocation], block: &Block) {
        for order in orders.iter().filter(|it| it.deadline >= block.stamp) {
            let name = if block.version == Version::V5 { order.hashed() } else { *order };
            self.groups.entry(order.deadline.0 / GROUP.0).or_default().revoked.insert(name);
        }
    }

    fn is_revoked(&self, command: &Command, version: Version) -> bool {
        let deadline = command.deadline;
        // Most commands are later than every revocation, and need not be hashed.
        self.groups.get(&(deadline.0 / GROUP.0)).is_some_and(|Group { revoked, .. }| {
            revoked.last().is_some_and(|last| deadline <= last.deadline)
                && command.action.opens_risk()
                && (revoked.contains(&Revocation::of(deadline, command.id().digest))
                    || version >= Version::V5
                        && revoked.contains(&Revocation::by_request(deadline, command.request)))
        })
    }

    fn is_first_verdict(
        &mut self,
        command: &Command,
        receipt: &Receipt,
        out: &mut Findings,
    ) -> bool {
        use Refusal::*;
        let Command { request, signer, deadline, .. } = command;
        let (asked, told) = (Fingerprint::of(command), Fingerprint::of(receipt));
        // Any stranger can get these, and they would be kept for a day. No client takes one for an answer.
        if command.is_saved()
            && matches!(receipt.outcome, Err(OutcomeForgotten | DeadlineTooFar { .. }))
            && self
                .groups
                .get(&(deadline.0 / GROUP.0))
                .is_none_or(|it| !it.decided.contains_key(&asked))
        {
            return false;
        }
        let group = self.groups.entry(deadline.0 / GROUP.0).or_default();
        group.closed = None;
        let first = group.decided.get(&asked).copied();
        let consistent = match &receipt.outcome {
            Err(
                why @ (OutcomeForgotten
                | BadSignature
                | RequestReused
                | DeadlinePassed
                | DeadlineTooFar { .. }
                | QuorumShort { .. }),
            ) => {
                group.turned_away.insert((asked, told));
                first.is_none() || matches!(why, OutcomeForgotten | BadSignature)
            }
            _ if first.is_none() => return group.decided.insert(asked, told).is_none(),
            _ => first == Some(told),
        };
        let again = &receipt.outcome;
        require!(
            out,
            consistent,
            RanTwice,
            "request {request} of {signer} was decided again: {again:?}"
        );
        false
    }

    fn is_decided_here(
        &self,
        command: &Command,
        receipt: &Receipt,
        record: &Record,
        out: &mut Findings,
    ) -> bool {
        let Command { request, signer, deadline, .. } = command;
        let (block, late) = (receipt.block, record.block.stamp.since(*deadline));
        let here = (block, receipt.stamp) == (record.number, record.block.stamp);
        if here {
            let in_time = late == Span(0) || receipt.outcome.is_err();
            require!(out, in_time, RanLate, "request {request} of {signer} ran {late} too late");
            let is_early =
                command.is_saved() && *deadline > record.block.stamp.after(SAVED_DEADLINE_MAX);
            let in_time = !is_early || receipt.outcome.is_err();
            require!(out, in_time, RanLate, "request {request} of {signer} ran over a day early");
            let may_run =
                receipt.outcome.is_err() || !self.is_revoked(command, record.block.version);
            require!(out, may_run, RanLate, "request {request} of {signer} ran once revoked");
            let may_run =
                receipt.outcome.is_err() || !self.is_overtaken(command, record.block.stamp);
            require!(
                out,
                may_run,
                RanLate,
                "request {request} of {signer} ran after a later cancel"
            );
        } else {
            let out_of_sight =
                Some(block) < self.first_block || block < record.number && late > Span(0);
            require!(
                out,
                out_of_sight,
                MalformedRecord,
                "request {request} of {signer} has a receipt from block {block}, which lacks it"
            );
        }
        here
    }

    /// Whether an acknowledgement is borne out. Its block has been executed, or never will be.
    pub fn confirm(
        &self,
        ack: &Acknowledgement,
        expired_by: Option<Stamp>,
        chain: &Chain,
        out: &mut Findings,
    ) -> bool {
        let second = ack.deadline.0 / GROUP.0;
        let group = self.groups.get(&second);
        let decided = group.and_then(|group| group.decided.get(&ack.command));
        let found = decided == Some(&ack.receipt)
            || group.is_some_and(|group| group.turned_away.contains(&(ack.command, ack.receipt)));
        // A replica that is asked about an expired command answers between blocks, so none need hold it.
        let expiry = expired_by.filter(|stamp| decided.is_none() && *stamp > ack.deadline);
        let expiry = expiry.map(|stamp| (stamp, chain.find(ack.block)));
        let is_forgotten = second < self.forgotten_below
            || Some(ack.block) < self.first_block
            || matches!(expiry, Some((_, Known::Forgotten)));
        if !found && is_forgotten {
            out.count().unchecked += 1;
            return false;
        }
        let found =
            found || matches!(expiry, Some((stamp, Known::Block(it))) if it.info.stamp == stamp);
        out.count().acknowledgements += 1;
        let fate = if decided.is_some() { "has another receipt" } else { "was never committed" };
        let request = ack.request;
        require!(out, found, AcknowledgementLost, "request {request} was acknowledged but {fate}")
    }

    fn forget(&mut self, stamp: Stamp, now: Moment) {
        let old =
            |_: &u64, group: &mut Group| now.since(*group.closed.get_or_insert(now)) > KEPT_FOR;
        if let Some((second, _)) = self.groups.extract_if(..stamp.0 / GROUP.0, old).last() {
            self.forgotten_below = self.forgotten_below.max(second + 1);
        }
    }
}
