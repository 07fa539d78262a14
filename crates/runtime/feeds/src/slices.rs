//! How a block's events are laid out in [`BlockEvents`].
//!
//! Each topic that the block touches has one update: a `u32` length, that many bytes of encoded events,
//! and a [`Name`]. The updates are sorted by a hash of their topics, whose first byte is the slice.
//! Feed servers of one release read replicas of another, so neither the layout nor the hash may change.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wire::stream::BlockEvents;
use wire::{BlockInfo, Effects, Event, Key, Stamp, Topic, append};

pub const SLICES: usize = 256;
/// Where most lists of events have their account: after the count, and the first event's variant.
const ACCOUNT_BYTES: Range<usize> = 5..37;

/// An update's topic. Leaving out an account that its events begin with saves a quarter of all bytes.
#[derive(BorshSerialize, BorshDeserialize)]
enum Name {
    Account,
    Collateral,
    Other(Topic),
}

/// Sub-accounts begin with their parent's bytes, so all of a key counts.
pub fn hash(topic: &Topic) -> u32 {
    let mix =
        |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let of_key = |kind, key: &Key| {
        key.0.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).fold(kind, mix)
    };
    let hash = match topic {
        Topic::Account { account } => of_key(1, account),
        Topic::Collateral { account } => of_key(2, account),
        Topic::Book { market } => mix(3, market.0.into()),
        Topic::Trades { market } => mix(4, market.0.into()),
        Topic::Prices => mix(5, 0),
        Topic::Links => mix(6, 0),
    };
    (hash >> 32) as u32
}

pub fn slice_of(topic: &Topic) -> usize {
    (hash(topic) >> 24) as usize
}

/// Encodes blocks, and keeps its buffers between them.
#[derive(Default)]
pub struct Encoder {
    entries: Vec<Entry>,
    bytes: Vec<u8>,
}

/// An event under one of its topics: the topic's hash, the event's index, and a bit for which topic.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry(u64);

impl Entry {
    fn hash(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn event(self, events: &[Event]) -> &Event {
        &events[self.0 as u32 as usize / 2]
    }

    fn topic(self, events: &[Event]) -> Topic {
        self.event(events).topics().nth(self.0 as usize % 2).expect("it was made from that topic")
    }
}

impl Encoder {
    /// The block `at`, of a ledger that was last `restored` then.
    pub fn encode(&mut self, at: BlockInfo, restored: Stamp, effects: &Effects) -> BlockEvents {
        let (Self { entries, bytes }, events) = (self, &effects.events[..]);
        for (index, event) in (0..).zip(events) {
            for (which, topic) in (0..).zip(event.topics()) {
                assert!(which < 2, "an event has two topics at most");
                entries.push(Entry(u64::from(hash(&topic)) << 32 | (2 * index + which)));
            }
        }
        entries.sort_unstable();
        let mut slice_ends = Vec::with_capacity(if entries.is_empty() { 0 } else { SLICES });
        for alike in entries.chunk_by_mut(|a, b| a.hash() == b.hash()) {
            slice_ends.resize((alike[0].hash() >> 24) as usize, length(bytes));
            let topic = alike[0].topic(events);
            if alike[1..].iter().all(|it| it.topic(events) == topic) {
                write_update(topic, alike, events, bytes);
                continue;
            }
            alike.sort_by_key(|it| it.topic(events));
            for same in alike.chunk_by(|a, b| a.topic(events) == b.topic(events)) {
                write_update(same[0].topic(events), same, events, bytes);
            }
        }
        if !entries.is_empty() {
            slice_ends.resize(SLICES, length(bytes));
        }
        let updates = Bytes::copy_from_slice(bytes);
        entries.clear();
        bytes.clear();
        BlockEvents { at, previous: effects.previous, restored, slice_ends, updates }
    }
}

fn length(bytes: &[u8]) -> u32 {
    bytes.len().try_into().expect("a block's events are under 4 GiB")
}

fn write_update(topic: Topic, entries: &[Entry], events: &[Event], out: &mut Vec<u8>) {
    let start = out.len() + size_of::<u32>();
    append(&[0, entries.len() as u32], out);
    entries.iter().for_each(|it| append(it.event(events), out));
    let (before, written) = out.split_at_mut(start);
    *before.last_chunk_mut().expect("it has room for the length") = length(written).to_le_bytes();
    let begins_with = |account: Key| written.get(ACCOUNT_BYTES) == Some(&account.0[..]);
    let name = match topic {
        Topic::Account { account } if begins_with(account) => Name::Account,
        Topic::Collateral { account } if begins_with(account) => Name::Collateral,
        topic => Name::Other(topic),
    };
    append(&name, out);
}

/// The topic and the encoded events of each update in one slice. It ends early at malformed bytes.
pub fn updates(block: &BlockEvents, slice: usize) -> impl Iterator<Item = (Topic, &[u8])> {
    let end_of = |slice| block.slice_ends.get(slice).map_or(0, |end: &u32| *end as usize);
    let range = slice.checked_sub(1).map_or(0, end_of)..end_of(slice);
    let mut rest = block.updates.get(range).unwrap_or_default();
    std::iter::from_fn(move || {
        let (length, after) = rest.split_first_chunk()?;
        let (events, after) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        rest = after;
        let account = || Some(Key(events.get(ACCOUNT_BYTES)?.try_into().ok()?));
        let topic = match Name::deserialize(&mut rest).ok()? {
            Name::Account => Topic::Account { account: account()? },
            Name::Collateral => Topic::Collateral { account: account()? },
            Name::Other(topic) => topic,
        };
        Some((topic, events))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use wire::{MarketId, decode};

    use super::*;

    fn breach(account: Key) -> Event {
        Event::Breach { account, figures: None }
    }

    fn encode(events: Vec<Event>) -> BlockEvents {
        let effects = Effects { events, ..Effects::default() };
        Encoder::default().encode(BlockInfo::default(), Stamp(0), &effects)
    }

    fn sub_account(number: u64) -> Key {
        let mut key = Key([7; 32]);
        key.0[20..28].copy_from_slice(&number.wrapping_mul(0x2545_f491_4f6c_dd1d).to_le_bytes());
        key
    }

    #[test]
    fn topics_with_one_hash_each_get_one_update_of_their_own() {
        let mut seen = HashMap::new();
        let twins = (0..).map(sub_account).find_map(|account| {
            Some([account, seen.insert(hash(&Topic::Account { account }), account)?])
        });
        let [a, b] = twins.unwrap();
        let block = encode([a, b, a, b, a].map(breach).into());
        for (account, count) in [(a, 3), (b, 2)] {
            let topic = Topic::Account { account };
            let own = updates(&block, slice_of(&topic)).filter(|it| it.0 == topic);
            let own = Vec::from_iter(own.map(|it| decode::<Vec<Event>>(it.1).unwrap()));
            assert_eq!(own, [vec![breach(account); count]]);
        }
    }

    #[test]
    fn one_parents_sub_accounts_spread_over_the_slices() {
        let mut counts = [0; SLICES];
        (0..25_600)
            .for_each(|it| counts[slice_of(&Topic::Account { account: sub_account(it) })] += 1);
        assert!(counts.iter().all(|it| (50..200).contains(it)), "{counts:?}");
    }

    #[test]
    fn the_layout_and_the_slices_never_change() {
        let (account, market) = (Key([7; 32]), MarketId(1));
        let topics = [Topic::Account { account }, Topic::Collateral { account }];
        let others =
            [Topic::Book { market }, Topic::Trades { market }, Topic::Prices, Topic::Links];
        assert_eq!(topics.map(|it| slice_of(&it)), [17, 194]);
        assert_eq!(others.map(|it| slice_of(&it)), [45, 93, 239, 31]);
        let events = wire::encode(&vec![breach(account)]);
        let update = |name| [&[38, 0, 0, 0], &events[..], &[name]].concat();
        assert_eq!(encode(vec![breach(account)]).updates, [update(0), update(1)].concat());
    }

    #[test]
    fn damaged_bytes_cause_no_panic() {
        let sound = encode((0..20).map(sub_account).map(breach).collect());
        let count = |it: &BlockEvents| (0..SLICES).map(|at| updates(it, at).count()).sum::<usize>();
        assert_eq!(count(&sound), 40);
        for place in 0..sound.updates.len() {
            let (mut bytes, mut slice_ends) = (sound.updates.to_vec(), sound.slice_ends.clone());
            bytes[place] ^= 0xff;
            slice_ends[place % SLICES] = u32::MAX;
            assert!(
                count(&BlockEvents { updates: bytes.into(), slice_ends, ..sound.clone() }) <= 40
            );
        }
    }
}
