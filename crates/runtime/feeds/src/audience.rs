//! Who follows each topic of one slice, and sending them a block's updates, numbered in turn.

use foldhash::HashMap;
use smallvec::SmallVec;
use wire::stream::{BlockEvents, Response};
use wire::{BlockInfo, Topic};

use crate::{FeedId, Outlet, slices};

pub struct Subscriber<O> {
    pub outlet: O,
    /// The number of the last snapshot or update that it was sent.
    pub sequence: u64,
    /// It needs nothing from this block or earlier ones.
    pub seen: u64,
}

impl<O: Outlet> Subscriber<O> {
    fn send(&mut self, at: &BlockInfo, events: &[u8]) {
        if at.number > self.seen {
            (self.sequence, self.seen) = (self.sequence.wrapping_add(1), at.number);
            self.outlet.send_encoded(|out| Response::write_update(self.sequence, at, events, out));
        }
    }
}

/// Most topics have one subscriber, which is then found with no second miss of the cache.
pub struct Audience<O>(HashMap<Topic, SmallVec<[Subscriber<O>; 1]>>);

impl<O> Default for Audience<O> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<O: Outlet> Audience<O> {
    pub fn add(&mut self, topic: Topic, subscriber: Subscriber<O>) {
        self.0.entry(topic).or_default().push(subscriber);
    }

    pub fn remove(&mut self, topic: &Topic, id: FeedId) {
        let Some(subscribers) = self.0.get_mut(topic) else { return };
        subscribers.retain(|subscriber| subscriber.outlet.id() != id);
        if subscribers.is_empty() {
            self.0.remove(topic);
        }
    }

    /// Everyone, in the order of their connections and calls.
    pub fn into_list(self) -> Vec<(Topic, Subscriber<O>)> {
        let of_topic =
            |(topic, all): (Topic, SmallVec<_>)| all.into_iter().map(move |it| (topic, it));
        let mut list = Vec::from_iter(self.0.into_iter().flat_map(of_topic));
        list.sort_unstable_by_key(|(_, it): &(_, Subscriber<O>)| it.outlet.id());
        list
    }

    /// Returns the work done: the updates that were looked at, and their subscribers.
    pub fn send(&mut self, block: &BlockEvents, slice: usize) -> usize {
        if self.0.is_empty() {
            return 0;
        }
        let send = |(topic, events)| {
            let subscribers = self.0.get_mut(&topic).map(|it| &mut it[..]).unwrap_or_default();
            subscribers.iter_mut().for_each(|it| it.send(&block.at, events));
            1 + subscribers.len()
        };
        slices::updates(block, slice).map(send).sum()
    }
}
