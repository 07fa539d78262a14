//! The messages between a collateral ledger's states and the venue's.

use std::ops::Range;

use certified::{Fault, LinkEnd, State};
use wire::stream::Selection;
use wire::{Frontier, LedgerId, Message, Payload};

use crate::{Doubt, threads};

/// One link, as the venue and the two states of the other ledger have it.
pub struct Bracket<'a> {
    pub ledger: LedgerId,
    venue: &'a LinkEnd,
    before: &'a LinkEnd,
    /// The same as `before`, if there is no later state.
    after: &'a LinkEnd,
}

/// Messages that every state bears out. A crash brings tens of thousands, so each is decoded only as it
/// is used. One that means nothing is passed over, as a ledger would.
pub struct InFlight<'a> {
    messages: &'a [Vec<Payload>; 3],
    /// On the lane to the venue: where they begin, what the earlier state had sent, and what the venue
    /// had applied.
    first: u64,
    sent: u64,
    applied: u64,
}

impl<'a> Bracket<'a> {
    /// Fails if the ends cannot be compared, in whatever order the states are.
    pub fn of(venue: &'a State, before: &'a State, after: &'a State) -> Result<Self, Doubt> {
        let end = |state: &'a State, peer, sent, applied| {
            let link = state.link(peer).ok_or(Doubt::Missing)?;
            let has_lanes = (link.sent.len(), link.applied.len()) == (sent, applied);
            has_lanes.then_some(link).ok_or(Doubt::Missing)
        };
        let ledger = before.ledger;
        let [before, after] = [before, after].map(|it| end(it, LedgerId::VENUE, 1, 2));
        let [venue, before, after] = [end(venue, ledger, 2, 1)?, before?, after?];
        if venue.frozen || before.frozen || after.frozen {
            return Err(Doubt::Frozen);
        }
        if venue.restating || [before.lane_epoch, after.lane_epoch] != [venue.lane_epoch; 2] {
            return Err(Doubt::UnderRepair);
        }
        Ok(Self { ledger, venue, before, after })
    }

    pub fn lane_epoch(&self) -> u32 {
        self.venue.lane_epoch
    }

    /// Whether the venue had sent all that the earlier state had applied.
    pub fn begins_in_time(&self) -> bool {
        self.before
            .applied
            .iter()
            .zip(&self.venue.sent)
            .all(|(applied, sent)| applied.size <= sent.size)
    }

    /// Whether the later state had sent all that the venue had applied. Otherwise only the venue
    /// would vouch for those locks.
    pub fn ends_in_time(&self) -> bool {
        self.after.sent[0].size >= self.venue.applied[0].size.max(self.before.sent[0].size)
    }

    /// By lane, the frontiers that its messages must lead through. The short form needs only what has
    /// reached the venue since the earlier state.
    fn marks(&self, records: Selection) -> [Vec<&'a Frontier>; 3] {
        let Self { venue, before, after, .. } = *self;
        let mut inbound = vec![&before.sent[0], &venue.applied[0], &after.sent[0]];
        let outbound = |lane: usize| vec![&before.applied[lane], &venue.sent[lane]];
        inbound.sort_by_key(|it| it.size);
        if records != Selection::None {
            return [inbound, outbound(0), outbound(1)];
        }
        inbound.retain(|it| it.size >= before.sent[0].size);
        [inbound, vec![], vec![]]
    }

    /// By lane, the positions of the messages that a statement must have.
    pub fn positions(&self, records: Selection) -> [Range<u64>; 3] {
        let size = |mark: Option<&&Frontier>| mark.map_or(0, |it| it.size);
        self.marks(records).map(|marks| size(marks.first())..size(marks.last()))
    }

    /// Checks the `messages` against every state, and returns those to the venue and those from it.
    pub fn in_flight<'m>(
        &self,
        records: Selection,
        messages: &'m [Vec<Payload>; 3],
    ) -> Result<InFlight<'m>, Fault> {
        let lanes = messages.iter().zip(self.marks(records));
        if threads::map(messages, lanes, |(run, marks)| leads_through(run, &marks)).contains(&false)
        {
            return Err(Fault::WrongMessages(self.ledger));
        }
        let (sent, applied) = (self.before.sent[0].size, self.venue.applied[0].size);
        Ok(InFlight { messages, first: self.positions(records)[0].start, sent, applied })
    }
}

impl InFlight<'_> {
    /// Gives `take` each message to the venue, with a sign: 1 if the venue had it and the earlier state
    /// did not, -1 the other way round, and 0 if only the later state had it.
    pub fn each_inbound(&self, mut take: impl FnMut(Message, i128)) {
        for (place, payload) in self.messages[0].iter().enumerate() {
            let Ok(message) = payload.message() else { continue };
            let position = self.first + place as u64;
            take(message, i128::from(position < self.applied) - i128::from(position < self.sent));
        }
    }

    /// The messages that the venue had sent and the earlier state had not applied.
    pub fn outbound(&self) -> impl Iterator<Item = Message> {
        self.messages[1..].iter().flatten().filter_map(|payload| payload.message().ok())
    }
}

/// Whether appending `run` to the first of the `marks` gives each of the others, and ends at the last.
fn leads_through(run: &[Payload], marks: &[&Frontier]) -> bool {
    let Some((first, later)) = marks.split_first() else { return run.is_empty() };
    let (Ok(mut tree), mut run) = (link::Tree::try_from((*first).clone()), run.iter()) else {
        return false;
    };
    let reaches = |mark: &&Frontier| {
        let count = usize::try_from(mark.size.saturating_sub(tree.size())).unwrap_or(usize::MAX);
        run.by_ref().take(count).for_each(|message| tree.push(link::leaf_hash(&message.0)));
        tree.frontier() == *mark
    };
    later.iter().all(reaches) && run.next().is_none()
}
