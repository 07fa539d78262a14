//! Commands and their receipts: each is decided once, in time, and as its sender was told.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use wire::*;

use crate::observation::Fingerprint;
use crate::report::{Findings, require};
use crate::{Acknowledgement, Moment};

/// How long after a command's deadline the observer may still hand in its acknowledgement.
const KEPT_FOR: Duration = Duration::from_secs(20);
/// Commands are remembered and forgotten in groups, by the second of their deadline.
const GROUP: Span = Span::seconds(1);

#[derive(Default)]
struct Group {
    /// For each command, its receipt.
    decided: HashMap<Fingerprint, Fingerprint>,
    /// Receipts that only say that a copy of a command could not be considered.
    turned_away: foldhash::HashSet<(Fingerprint, Fingerprint)>,
    /// When a block first passed this group's deadlines, or last added to it after that.
    closed: Option<Moment>,
}

/// The receipts of one ledger's recent commands.
#[derive(Default)]
pub struct Commands {
    groups: BTreeMap<u64, Group>,
    /// An acknowledgement for a group below this may have been forgotten.
    forgotten_below: u64,
}

impl Commands {
    pub fn execute(&mut self, record: &Record, seen: Moment, out: &mut Findings) {
        let stamp = record.block.stamp;
        for (signed, receipt) in record.block.commands.iter().zip(&record.effects.receipts) {
            self.decide(&signed.command, receipt, record, out);
        }
        out.count().commands += record.block.commands.len() as u64;
        self.forget(stamp, seen);
    }

    fn decide(
        &mut self,
        command: &Command,
        receipt: &Receipt,
        record: &Record,
        out: &mut Findings,
    ) {
        let (request, signer) = (command.request, command.signer);
        let group = self.groups.entry(command.deadline.0 / GROUP.0).or_default();
        let (asked, told) = (Fingerprint::of(command), Fingerprint::of(receipt));
        group.closed = None;
        if says_nothing(receipt) {
            group.turned_away.insert((asked, told));
            return;
        }
        if let Some(first) = group.decided.insert(asked, told) {
            let outcome = &receipt.outcome;
            require!(
                out,
                first == told,
                RanTwice,
                "request {request} of {signer} was decided again, as {outcome:?}"
            );
            return;
        }
        let (block, late) = (receipt.block, record.block.stamp.since(command.deadline));
        if (block, receipt.stamp) == (record.number, record.block.stamp) {
            let in_time = late == Span(0) || receipt.outcome.is_err();
            require!(out, in_time, RanLate, "request {request} of {signer} ran {late} too late");
        } else {
            require!(
                out,
                block < record.number && late > Span(0),
                MalformedRecord,
                "request {request} of {signer} has a receipt from block {block}, which lacks it"
            );
        }
    }

    /// Checks an acknowledgement whose block has been executed, or never will be.
    pub fn confirm(&self, ack: &Acknowledgement, out: &mut Findings) -> bool {
        let second = ack.deadline.0 / GROUP.0;
        let group = self.groups.get(&second);
        let decided = group.and_then(|group| group.decided.get(&ack.command));
        let found = decided == Some(&ack.receipt)
            || group.is_some_and(|group| group.turned_away.contains(&(ack.command, ack.receipt)));
        if !found && second < self.forgotten_below {
            out.count().unchecked += 1;
            return false;
        }
        out.count().acknowledgements += 1;
        let fate = if decided.is_some() { "has another receipt" } else { "was never committed" };
        let request = ack.request;
        require!(out, found, AcknowledgementLost, "request {request} was acknowledged but {fate}")
    }

    fn forget(&mut self, stamp: Stamp, now: Moment) {
        for (_, group) in self.groups.range_mut(..stamp.0 / GROUP.0) {
            group.closed.get_or_insert(now);
        }
        while let Some(oldest) = self.groups.first_entry()
            && oldest.get().closed.is_some_and(|closed| now.since(closed) > KEPT_FOR)
        {
            self.forgotten_below = self.forgotten_below.max(oldest.key() + 1);
            oldest.remove();
        }
    }
}

/// Whether a receipt is about one copy's arrival, and is not the command's own verdict.
fn says_nothing(receipt: &Receipt) -> bool {
    matches!(receipt.outcome, Err(Refusal::OutcomeForgotten))
}
