//! The lanes' messages as rows, so that a cut saves only the part of a backlog that is new.
//!
//! Lanes stay in the shell, where blocks and proofs use them. The rows are brought up to date when a
//! cut begins, and its shell is then saved with empty lanes.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use link::{Lane, Link};
use table::{Listed, Map, require};
use wire::{Hash, Payload};

/// Pages begin at multiples of this, so that all but a lane's first and last stay as they are.
const PAGE_MESSAGES: u64 = 4_096;

/// A link's place in the list, a lane, the page's first position, and the digest of its messages.
type PageId = (u32, u8, u64, Hash);

#[derive(Clone, Default)]
pub(crate) struct Backlog(Map<PageId, Page>);

/// It is encoded as a list of its messages.
#[derive(Clone)]
enum Page {
    Of(Box<Lane>, Range<u64>),
    Loaded(Vec<Payload>),
}

impl Backlog {
    pub fn listed(&mut self) -> Listed<'_> {
        self.0.listed()
    }

    /// Makes its pages those of `links`.
    pub fn follow(&mut self, links: &[Link]) {
        let mut wanted = vec![];
        for (link, place) in links.iter().zip(0..) {
            for (lane, number) in link.outbox().lanes().iter().zip(0..) {
                for page in pages_of(lane) {
                    let id = (place, number, page.start, lane.digest(page.clone()));
                    if self.0.get(&id).is_none() {
                        self.0.insert(id, Page::Of(Box::new(lane.clone()), page));
                    }
                    wanted.push(id);
                }
            }
        }
        let stale = self.0.keys().filter(|id| wanted.binary_search(id).is_err());
        Vec::from_iter(stale.copied()).iter().for_each(|id| drop(self.0.remove(id)));
    }

    /// Puts the messages that have been loaded back in their lanes.
    pub fn refill(&mut self, links: &mut [Link]) -> io::Result<()> {
        self.0.reindex()?;
        for (&(place, number, start, _), page) in self.0.iter() {
            let link = links.get_mut(place as usize);
            let lane = link.and_then(|link| link.lanes_mut().get_mut(usize::from(number)));
            let (Some(lane), Page::Loaded(messages)) = (lane, page) else {
                return require(false, "a stored page has no lane");
            };
            require(lane.size() == start, "a stored lane has a gap")?;
            messages.iter().for_each(|message| _ = lane.push(message.clone()));
        }
        Ok(())
    }
}

pub(crate) fn empty_lanes(links: &mut [Link]) {
    links.iter_mut().flat_map(Link::lanes_mut).for_each(|lane| *lane = lane.without_messages());
}

pub(crate) fn pages_of(lane: &Lane) -> impl Iterator<Item = Range<u64>> {
    let from = |start: u64| {
        let end = (start + 1).next_multiple_of(PAGE_MESSAGES).min(lane.size());
        (start < end).then_some(start..end)
    };
    std::iter::successors(from(lane.pruned()), move |page| from(page.end))
}

impl BorshSerialize for Page {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Of(lane, page) => {
                ((page.end - page.start) as u32).serialize(writer)?;
                lane.messages_in(page.clone()).try_for_each(|message| message.serialize(writer))
            }
            Self::Loaded(messages) => messages.serialize(writer),
        }
    }
}

impl BorshDeserialize for Page {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::Loaded)
    }
}
