//! How long a lane's unacknowledged messages have waited.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Span, Stamp};

use crate::lane::Lane;

/// When the unacknowledged messages were sent, oldest first. Messages sent close together share a
/// batch, so an age can be too high by up to the `resolution` of [`update`](Self::update).
#[derive(Clone, Debug, Default)]
pub(crate) struct Ages(imbl::Vector<Batch>);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Batch {
    /// The position after its last message.
    end: u64,
    /// When its first message was sent.
    began: Stamp,
}

impl Ages {
    /// Follows `lane` at the end of the block stamped `now`.
    pub fn update(&mut self, lane: &Lane, now: Stamp, resolution: Span) {
        while self.0.front().is_some_and(|batch| batch.end <= lane.pruned()) {
            self.0.pop_front();
        }
        let (last, end) = (self.0.back().copied(), lane.size());
        if end == last.map_or(lane.pruned(), |batch| batch.end) {
            return;
        }
        match last.filter(|batch| now.since(batch.began) < resolution) {
            Some(batch) => _ = self.0.set(self.0.len() - 1, Batch { end, ..batch }),
            None => self.0.push_back(Batch { end, began: now }),
        }
    }

    pub fn oldest(&self, now: Stamp) -> Option<Span> {
        self.0.front().map(|batch| now.since(batch.began))
    }
}

impl BorshSerialize for Ages {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(&self.0).serialize(writer)
    }
}

impl BorshDeserialize for Ages {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(Vec::deserialize_reader(reader)?.into()))
    }
}
