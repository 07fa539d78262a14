//! Messages between ledgers: each one applied was really sent, and is applied in order and once.
//!
//! No Merkle root is recomputed. The audit has the sender's own records, so it compares messages.
//! Where it lacks them, before an exported state or in blocks that a restore lost, it takes the
//! receiver's proofs as they are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::Check;
use crate::report::{Findings, require};

/// A lane's source, destination, epoch and number.
type LaneId = (LedgerId, LedgerId, u32, u8);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Lane {
    sent: u64,
    /// The receiver's cursor.
    applied: u64,
    /// The last messages sent, which have not been applied, each with the block that sent it.
    waiting: VecDeque<(u64, Message)>,
}

/// One ledger's end of a link.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct End {
    /// Each repair starts new lanes, under a new epoch.
    epoch: u32,
    /// From a freeze to its repair, and at the venue on to the statement's end, it sends nothing.
    silent: bool,
}

/// Every lane of the deployment.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Lanes {
    lanes: BTreeMap<LaneId, Lane>,
    /// By ledger and peer.
    ends: BTreeMap<(LedgerId, LedgerId), End>,
    /// The ledgers that are gone, for which no message is kept.
    gone: BTreeSet<LedgerId>,
}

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

    /// Forgets what the receiver is known to have applied.
    fn trim(&mut self) {
        let applied = self.applied.saturating_sub(self.first_waiting());
        self.waiting.drain(..self.waiting.len().min(applied as usize));
    }
}

impl Lanes {
    pub fn read_v1(bytes: &mut &[u8]) -> std::io::Result<Self> {
        let old = BTreeMap::<(LedgerId, LedgerId, u8), Lane>::deserialize(bytes)?;
        let lanes = old.into_iter().map(|((from, to, number), lane)| ((from, to, 0, number), lane));
        Ok(Self { lanes: lanes.collect(), ..Self::default() })
    }

    /// Takes one end of a link from `ledger`'s exported state.
    pub fn import(&mut self, ledger: LedgerId, link: &LinkView) {
        let (peer, epoch) = (link.peer, link.lane_epoch);
        let silent = link.frozen.is_some() || link.restating;
        self.ends.insert((ledger, peer), End { epoch, silent });
        // A restore may have lost a repair, whose epoch a later one can take again.
        for (&(from, to, ..), lane) in self.lanes.iter_mut().filter(|(id, _)| id.2 > epoch) {
            if (from, to) == (ledger, peer) {
                (lane.sent, lane.waiting) = (0, VecDeque::new());
            } else if (from, to) == (peer, ledger) {
                lane.applied = 0;
            }
        }
        for (number, view) in (0..=u8::MAX).zip(&link.outbound) {
            let lane = self.lanes.entry((ledger, peer, epoch, number)).or_default();
            (lane.sent, lane.waiting) = (view.sent, VecDeque::new());
        }
        for (number, cursor) in (0..=u8::MAX).zip(&link.inbound) {
            let lane = self.lanes.entry((peer, ledger, epoch, number)).or_default();
            lane.applied = cursor.size;
            lane.trim();
        }
    }

    fn end(&self, ledger: LedgerId, peer: LedgerId) -> End {
        self.ends.get(&(ledger, peer)).copied().unwrap_or_default()
    }

    /// Whether `ledger` sends to `peer`.
    pub fn is_open(&self, ledger: LedgerId, peer: LedgerId) -> bool {
        !self.end(ledger, peer).silent
    }

    /// Follows the freezes and repairs in a block of `ledger`, before its messages.
    pub fn follow_links(&mut self, ledger: LedgerId, record: &Record) {
        for event in &record.effects.events {
            let (peer, epoch, silent) = match event {
                Event::Frozen { peer, .. } => (*peer, None, true),
                Event::Restated { ledger: peer, statement } => (*peer, None, !statement.applied),
                Event::Operated { operation } => match &**operation {
                    Operation::RepairLink { repair } => {
                        (repair.peer, Some(repair.epoch), ledger == LedgerId::VENUE)
                    }
                    Operation::RewindLink { rewind } => (rewind.peer, None, false),
                    _ => continue,
                },
                _ => continue,
            };
            let end = self.ends.entry((ledger, peer)).or_default();
            *end = End { epoch: epoch.unwrap_or(end.epoch), silent };
            if epoch.is_some() {
                self.forget_old_lanes(ledger, peer);
            }
        }
    }

    fn forget_old_lanes(&mut self, one: LedgerId, other: LedgerId) {
        let oldest = self.end(one, other).epoch.min(self.end(other, one).epoch);
        self.lanes.retain(|&(from, to, epoch, _), _| {
            epoch >= oldest || ![(one, other), (other, one)].contains(&(from, to))
        });
    }

    /// Appends what a block of `source` sent.
    pub fn send(&mut self, source: LedgerId, record: &Record, out: &mut Findings) {
        for Sent { destination, position, message } in &record.effects.sent {
            let epoch = self.end(source, *destination).epoch;
            let lane = self.lanes.entry((source, *destination, epoch, message.lane())).or_default();
            let next = lane.sent;
            require!(
                out,
                *position == next,
                WrongMessages,
                "{message:?} is at {position}, not {next}"
            );
            // A receiver whose state was exported may be ahead of the sender's records.
            let is_awaited = lane.applied <= next || !lane.waiting.is_empty();
            if is_awaited && !self.gone.contains(destination) {
                lane.waiting.push_back((record.number, message.clone()));
            }
            lane.sent += 1;
        }
    }

    /// Checks the messages that a block of `destination` applied, and returns the true ones.
    pub fn deliver(
        &mut self,
        destination: LedgerId,
        record: &Record,
        is_out_of_sight: impl Fn(&Checkpoint) -> bool,
        out: &mut Findings,
    ) -> Vec<Arrived> {
        let mut arrived = vec![];
        for delivery in &record.effects.deliveries {
            let from = delivery.before.size;
            match record.block.proofs.get(delivery.proof as usize) {
                Some(proof) if (proof.run.start..=proof.run.end()).contains(&from) => {
                    let unseen = is_out_of_sight(&proof.certificate.checkpoint);
                    self.apply_run(destination, proof, (from, unseen), &mut arrived, out);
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
        (from, unseen): (u64, bool),
        arrived: &mut Vec<Arrived>,
        out: &mut Findings,
    ) {
        let Checkpoint { source, block, lane_epoch, .. } = certificate.checkpoint;
        let (name, epoch) = (out.name(source), self.end(destination, source).epoch);
        let lane = self.lanes.entry((source, destination, lane_epoch, run.lane)).or_default();
        let cursor = lane.applied;
        require!(
            out,
            (lane_epoch, from) == (epoch, cursor),
            FalseMessage,
            "{name}'s lane was at {cursor} in epoch {epoch}, and went on from {from} in epoch {lane_epoch}"
        );
        lane.applied = run.end();
        for (position, payload) in
            (from..run.end()).zip(&run.messages[(from - run.start) as usize..])
        {
            let (applied, first) = (payload.message(), lane.first_waiting());
            let is_true = |(sent_in, sent): &mut (u64, Message)| {
                position == first && *sent_in <= block && applied.as_ref() == Ok(sent)
            };
            match (lane.waiting.pop_front_if(is_true), applied) {
                (Some((_, message)), _) => arrived.extend(message.split().map(|it| (source, it))),
                (None, Ok(message)) if unseen || (cursor..first).contains(&position) => {
                    lane.waiting.pop_front_if(|_| position == first);
                    arrived.extend(message.split().map(|it| (source, it)))
                }
                (None, applied) => out.violate(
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
        let Checkpoint { source, destination, block, lane_epoch, .. } = *checkpoint;
        if checkpoint.frozen || lane_epoch < self.end(destination, source).epoch {
            return;
        }
        for (number, TreeHead { size, .. }) in (0..=u8::MAX).zip(&checkpoint.lanes) {
            let lane = self.lanes.get(&(source, destination, lane_epoch, number));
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
        let Checkpoint { source, destination, lane_epoch, frozen, .. } = *checkpoint;
        let lane = self.lanes.get(&(source, destination, lane_epoch, URGENT_LANE));
        let applied = lane.map_or(0, |lane| lane.applied);
        !frozen && checkpoint.lanes.first().is_some_and(|head| head.size <= applied)
    }

    /// Forgets what a checkpoint's source says that it has applied.
    pub fn acknowledge(&mut self, checkpoint: &Checkpoint) {
        let Checkpoint { source, destination, lane_epoch, .. } = *checkpoint;
        for (number, cursor) in (0..=u8::MAX).zip(&checkpoint.cursors) {
            if let Some(lane) = self.lanes.get_mut(&(destination, source, lane_epoch, number)) {
                lane.applied = lane.applied.max(cursor.size.min(lane.sent));
                lane.trim();
            }
        }
    }

    /// The operators of `ledger` moved its cursors, as version 1 let them.
    pub fn rewind(&mut self, ledger: LedgerId, rewind: &Rewind) {
        for (number, agreed) in (0..=u8::MAX).zip(&rewind.inbound) {
            let Some(agreed) = agreed else { continue };
            self.lanes.entry((rewind.peer, ledger, 0, number)).or_default().applied = agreed.size;
        }
    }

    pub fn give_up(&mut self, ledger: LedgerId) {
        self.gone.insert(ledger);
        let unread = self.lanes.iter_mut().filter(|((_, to, ..), _)| *to == ledger);
        unread.for_each(|(_, lane)| lane.waiting.clear());
    }

    /// A ledger that was thought to be gone may come back.
    pub fn take_up(&mut self, ledger: LedgerId) {
        self.gone.remove(&ledger);
    }

    pub fn is_gone(&self, ledger: LedgerId) -> bool {
        self.gone.contains(&ledger)
    }

    /// The oldest block of `source` whose messages still wait.
    pub fn oldest_waiting(&self, source: LedgerId) -> Option<u64> {
        let last = (source, LedgerId(u16::MAX), u32::MAX, u8::MAX);
        let lanes = self.lanes.range((source, LedgerId(0), 0, 0)..=last);
        lanes.filter_map(|(_, lane)| Some(lane.waiting.front()?.0)).min()
    }

    /// Whether the link to `ledger` is frozen at either end, or its repair has yet to finish.
    pub fn awaits_repair(&self, ledger: LedgerId) -> bool {
        let [near, far] = [self.end(LedgerId::VENUE, ledger), self.end(ledger, LedgerId::VENUE)];
        near.silent || far.silent || near.epoch != far.epoch
    }

    /// Every message in flight on the link to `ledger`, unless some were sent out of sight.
    pub fn in_flight(&self, ledger: LedgerId) -> Option<impl Iterator<Item = &Message>> {
        let on_link =
            self.lanes.iter().filter(move |((from, to, ..), _)| [*from, *to].contains(&ledger));
        let lanes = on_link.map(|(_, lane)| lane);
        let whole = lanes.clone().all(|lane| lane.first_waiting() == lane.applied);
        whole.then(|| lanes.flat_map(|lane| &lane.waiting).map(|(_, message)| message))
    }

    /// Checks that a block sent the `due` messages in order, and nothing else that moves money.
    pub fn check_sent(
        &self,
        source: LedgerId,
        due: &[(LedgerId, Message)],
        record: &Record,
        out: &mut Findings,
    ) {
        use Message::{
            CountPayouts, CountSeizures, LowerMinimum, MoveAnswered, Overtime, ReleaseRefused,
            Reserve, Runs,
        };
        let moves_money = |message: &Message| {
            !matches!(
                message,
                ReleaseRefused { .. }
                    | MoveAnswered { .. }
                    | LowerMinimum { .. }
                    | CountSeizures
                    | CountPayouts
                    | Overtime { .. }
                    | Reserve { .. }
                    | Runs { .. }
            )
        };
        let is_heard = |peer| record.block.version == Version::V1 || !self.end(source, peer).silent;
        // A seizure's result is queued even on a frozen link, since no statement can say it.
        let is_result = |message: &Message| matches!(message, Message::SeizureResult { .. });
        // A repair carries unacknowledged results to its new lane, even if that freezes at once.
        let is_repair = |event: &Event| matches!(event, Event::Operated { operation } if matches!(**operation, Operation::RepairLink { .. }));
        let is_compared = |&(to, message): &(LedgerId, &Message)| {
            let may_be_carried =
                is_result(message) && !is_heard(to) && record.effects.events.iter().any(is_repair);
            moves_money(message) && !may_be_carried
        };
        let one_by_one =
            |it: &Sent| std::iter::repeat(it.destination).zip(it.message.clone().split());
        let sent = Vec::from_iter(record.effects.sent.iter().flat_map(one_by_one));
        let sent = sent.iter().map(|(to, message)| (*to, message));
        let mut sent: Vec<_> = sent.filter(is_compared).collect();
        let due = due.iter().filter(|(to, message)| is_heard(*to) || is_result(message));
        let mut due: Vec<_> = due.map(|(to, message)| (*to, message)).filter(is_compared).collect();
        // What a statement has the venue send again may come in any order.
        if due != sent
            && record.effects.events.iter().any(|it| matches!(it, Event::Restated { .. }))
        {
            due.sort_by_cached_key(encode);
            sent.sort_by_cached_key(encode);
        }
        let (mut due, mut sent) = (due.into_iter(), sent.into_iter());
        let mut pairs = std::iter::repeat_with(|| (due.next(), sent.next()));
        if let Some((due, sent)) = pairs.find(|(due, sent)| due != sent || due.is_none()) {
            require!(out, due == sent, WrongMessages, "it had to send {due:?}, and sent {sent:?}");
        }
    }
}
