//! Who follows each topic, and sending them a block's events: one update a block, numbered in turn.

use foldhash::HashMap;
use wire::stream::Response;
use wire::{BlockInfo, Event, Topic};

use super::Reply;
use crate::peers::EarlyUpdates;

pub struct Subscriber {
    pub reply: Reply,
    /// The number of the last snapshot or update that it was sent.
    pub sequence: u64,
    /// It needs nothing from this block or earlier ones.
    pub seen: u64,
}

impl Subscriber {
    fn send(&mut self, at: BlockInfo, events: Vec<Event>) {
        if at.number > self.seen {
            (self.sequence, self.seen) = (self.sequence.wrapping_add(1), at.number);
            self.reply.send(Response::Update { sequence: self.sequence, at, events });
        }
    }
}

/// A connection and a call.
pub type FeedId = (u64, u64);

pub fn id_of(reply: &Reply) -> FeedId {
    (reply.connection.id, reply.call)
}

#[derive(Default)]
pub struct Subscribers {
    by_topic: HashMap<Topic, Audience>,
}

#[derive(Default)]
struct Audience {
    subscribers: Vec<Subscriber>,
    /// The events of the block that is being sent.
    events: Vec<Event>,
}

impl Subscribers {
    pub fn add(&mut self, topic: Topic, subscriber: Subscriber) {
        let subscribers = &mut self.by_topic.entry(topic).or_default().subscribers;
        subscribers.reserve_exact(1);
        subscribers.push(subscriber);
    }

    /// Everyone, in the order of their connections and calls.
    pub fn into_list(self) -> Vec<(Topic, Subscriber)> {
        let of_topic = |(topic, audience): (Topic, Audience)| {
            audience.subscribers.into_iter().map(move |subscriber| (topic, subscriber))
        };
        let mut list: Vec<_> = self.by_topic.into_iter().flat_map(of_topic).collect();
        list.sort_unstable_by_key(|(_, subscriber)| id_of(&subscriber.reply));
        list
    }

    pub fn remove(&mut self, topic: &Topic, id: FeedId) {
        let Some(audience) = self.by_topic.get_mut(topic) else { return };
        audience.subscribers.retain(|subscriber| id_of(&subscriber.reply) != id);
        if audience.subscribers.is_empty() {
            self.by_topic.remove(topic);
        }
    }

    pub fn send(&mut self, at: BlockInfo, events: &[Event]) {
        if self.by_topic.is_empty() {
            return;
        }
        let mut touched = vec![];
        for event in events {
            for topic in event.topics() {
                let Some(audience) = self.by_topic.get_mut(&topic) else { continue };
                if audience.events.is_empty() {
                    touched.push(topic);
                }
                audience.events.push(event.clone());
            }
        }
        for topic in touched {
            let audience = self.by_topic.get_mut(&topic).expect("it was just touched");
            let copies = audience.subscribers.len();
            let copies = std::iter::repeat_n(std::mem::take(&mut audience.events), copies);
            for (subscriber, events) in audience.subscribers.iter_mut().zip(copies) {
                subscriber.send(at, events);
            }
        }
    }

    /// Sends an account's updates from beyond the `newest` block that has gone out.
    pub fn send_early(&mut self, newest: BlockInfo, early: &EarlyUpdates) {
        let account = early.account;
        for topic in [Topic::Account { account }, Topic::Collateral { account }] {
            let Some(audience) = self.by_topic.get_mut(&topic) else { continue };
            for subscriber in &mut audience.subscribers {
                for (at, events) in continuing(early, newest, subscriber.seen) {
                    let events = events.iter().filter(|it| it.topics().any(|it| it == topic));
                    let events = Vec::from_iter(events.cloned());
                    if !events.is_empty() {
                        subscriber.send(*at, events);
                    }
                }
            }
        }
    }
}

/// The updates that come next in a feed which has all up to `newest` and `seen`. After a lost note there are none.
fn continuing(
    early: &EarlyUpdates,
    newest: BlockInfo,
    seen: u64,
) -> impl Iterator<Item = &(BlockInfo, Vec<Event>)> {
    let last = seen.max(newest.number);
    let is_next =
        move |at: &BlockInfo| at.term == newest.term && (early.after..at.number).contains(&last);
    early.updates.iter().filter(move |(at, _)| is_next(at))
}

#[test]
fn early_updates_leave_no_gap_repeat_nothing_and_cross_no_term() {
    let at = |term, number| BlockInfo { term, number, ..BlockInfo::default() };
    let updates = vec![(at(1, 12), vec![]), (at(1, 14), vec![])];
    let early = EarlyUpdates { account: wire::Key::FUND, after: 10, updates };
    let sent =
        |newest, seen| Vec::from_iter(continuing(&early, newest, seen).map(|it| it.0.number));
    assert_eq!(sent(at(1, 10), 3), [12, 14]);
    assert_eq!(sent(at(1, 7), 10), [12, 14]);
    assert_eq!(sent(at(1, 12), 3), [14]);
    assert!(sent(at(1, 9), 8).is_empty(), "block 10 may have had an update");
    assert!(sent(at(2, 10), 3).is_empty());
}
