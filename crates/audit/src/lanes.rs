//! Messages between ledgers: each one applied was really sent, and is applied in order and once.
//!
//! No Merkle root is recomputed. The audit has the sender's own records, so it compares messages.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::Check;
use crate::report::{Findings, require};

/// A lane's source, destination and number.
type LaneId = (LedgerId, LedgerId, u8);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Lane {
    sent: u64,
    /// The receiver's cursor.
    applied: u64,
    /// The last messages sent, which have not been applied, each with the block that sent it.
    waiting: VecDeque<(u64, Message)>,
}

/// Every lane of the deployment.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Lanes(BTreeMap<LaneId, Lane>);

/// A message that a block applied, and the ledger that it came from.
pub type Arrived = (LedgerId, Message);

impl Lane {
    fn first_waiting(&self) -> u64 {
        self.sent - self.waiting.len() as u64
    }

    fn at(&self, position: u64) -> Option<&(u64, Message)> {
        self.waiting.get(position.checked_sub(self.first_waiting())?.try_into().ok()?)
    }

    /// Whether the lane had `size` messages after `block`, as far as those waiting can tell.
    fn had_size(&self, size: u64, block: u64) -> bool {
        let last = size.checked_sub(1).and_then(|position| self.at(position));
        size <= self.sent
            && last.is_none_or(|(sent_in, _)| *sent_in <= block)
            && self.at(size).is_none_or(|(sent_in, _)| *sent_in > block)
    }
}

impl Lanes {
    /// Appends what a block of `source` sent.
    pub fn send(&mut self, source: LedgerId, record: &Record, out: &mut Findings) {
        for Sent { destination, position, message } in &record.effects.sent {
            let lane = self.0.entry((source, *destination, message.lane())).or_default();
            let next = lane.sent;
            require!(
                out,
                *position == next,
                WrongMessages,
                "{message:?} is at {position}, not {next}"
            );
            lane.waiting.push_back((record.number, message.clone()));
            lane.sent += 1;
        }
    }

    /// Checks the messages that a block of `destination` applied, and returns the true ones.
    pub fn deliver(
        &mut self,
        destination: LedgerId,
        record: &Record,
        out: &mut Findings,
    ) -> Vec<Arrived> {
        let mut arrived = vec![];
        for delivery in &record.effects.deliveries {
            let from = delivery.before.size;
            match record.block.proofs.get(delivery.proof as usize) {
                Some(proof) if (proof.run.start..=proof.run.end()).contains(&from) => {
                    self.apply_run(destination, proof, from, &mut arrived, out);
                }
                _ => out.violate(Check::MalformedRecord, "a delivery does not fit its proof"),
            }
        }
        out.count().messages += arrived.len() as u64;
        arrived
    }

    fn apply_run(
        &mut self,
        destination: LedgerId,
        Proof { certificate, run }: &Proof,
        from: u64,
        arrived: &mut Vec<Arrived>,
        out: &mut Findings,
    ) {
        let Checkpoint { source, block, .. } = certificate.checkpoint;
        let lane = self.0.entry((source, destination, run.lane)).or_default();
        let (name, cursor) = (out.name(source), lane.applied);
        require!(
            out,
            from == cursor,
            FalseMessage,
            "{name}'s lane was at {cursor}, and went on from {from}"
        );
        lane.applied = run.end();
        for (position, payload) in
            (from..run.end()).zip(&run.messages[(from - run.start) as usize..])
        {
            let (applied, is_next) = (payload.message(), position == lane.first_waiting());
            let is_true = |(sent_in, sent): &mut (u64, Message)| {
                is_next && *sent_in <= block && applied.as_ref() == Ok(sent)
            };
            match lane.waiting.pop_front_if(is_true) {
                Some((_, message)) => arrived.push((source, message)),
                None => out.violate(
                    Check::FalseMessage,
                    format_args!(
                        "applied {applied:?} as {name}'s message {position}, which by its block \
                         {block} was not waiting there"
                    ),
                ),
            }
        }
    }

    /// Checks that a checkpoint counts exactly the messages that had been sent by its block.
    pub fn check_sizes(&self, checkpoint: &Checkpoint, out: &mut Findings) {
        let Checkpoint { source, destination, block, .. } = *checkpoint;
        for (number, TreeHead { size, .. }) in (0..=u8::MAX).zip(&checkpoint.lanes) {
            let lane = self.0.get(&(source, destination, number));
            let right = lane.map_or(*size == 0, |lane| lane.had_size(*size, block));
            require!(
                out,
                right,
                FalseCheckpoint,
                "lane {number} did not hold {size} messages at block {block}"
            );
        }
    }

    /// Whether the checkpoint's destination has applied all of its urgent lane.
    pub fn is_applied_in_full(&self, checkpoint: &Checkpoint) -> bool {
        let lane = self.0.get(&(checkpoint.source, checkpoint.destination, URGENT_LANE));
        let applied = lane.map_or(0, |lane| lane.applied);
        checkpoint.lanes.first().is_some_and(|head| head.size <= applied)
    }

    /// The operators of `ledger` moved its cursors.
    pub fn repair(&mut self, ledger: LedgerId, repair: &Rewind) {
        for (number, agreed) in (0..=u8::MAX).zip(&repair.inbound) {
            let Some(agreed) = agreed else { continue };
            self.0.entry((repair.peer, ledger, number)).or_default().applied = agreed.size;
        }
    }

    /// The oldest block of `source` whose messages still wait.
    pub fn oldest_waiting(&self, source: LedgerId) -> Option<u64> {
        let lanes = self.0.range((source, LedgerId(0), 0)..=(source, LedgerId(u16::MAX), u8::MAX));
        lanes.filter_map(|(_, lane)| Some(lane.waiting.front()?.0)).min()
    }

    /// Every message that has been sent and not applied.
    pub fn in_flight(&self) -> impl Iterator<Item = &Message> {
        self.0.values().flat_map(|lane| &lane.waiting).map(|(_, message)| message)
    }
}

/// Checks that a block sent the `due` messages in order, and nothing else that moves money.
pub fn check_sent(due: &[(LedgerId, Message)], record: &Record, out: &mut Findings) {
    let moves_money = |sent: &&Sent| !matches!(sent.message, Message::ReleaseRefused { .. });
    let mut sent =
        record.effects.sent.iter().filter(moves_money).map(|it| (it.destination, &it.message));
    let mut due = due.iter().map(|(destination, message)| (*destination, message));
    let mut pairs = std::iter::repeat_with(|| (due.next(), sent.next()));
    if let Some((due, sent)) = pairs.find(|(due, sent)| due != sent || due.is_none()) {
        require!(out, due == sent, WrongMessages, "it had to send {due:?}, and sent {sent:?}");
    }
}
