//! How a block's events are laid out in [`BlockEvents`].
//!
//! Each topic that the block touches has one update: a `u32` length, that many bytes of encoded events,
//! and a [`Name`]. The updates are sorted by a hash of their topics, whose first byte is the slice.
//! Feed servers of one release read replicas of another, so neither the layout nor the hash may change.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::stream::BlockEvents;
use wire::{BlockInfo, Effects, Event, Key, Readers, Stamp, Topic, append};

pub const SLICES: usize = 256;
/// A list of events begins with their count.
const COUNT_BYTES: usize = 4;
/// What the hashes of an account's two topics begin with.
const ACCOUNT: u64 = 1;
const COLLATERAL: u64 = 2;
/// Those topics, for the account that an event begins with.
const OWN_ACCOUNT: u32 = u32::MAX;
const OWN_COLLATERAL: u32 = u32::MAX - 1;

/// An update's topic. Leaving out an account that its events begin with saves a quarter of all bytes.
#[derive(BorshSerialize, BorshDeserialize)]
enum Name {
    Account,
    Collateral,
    Other(Topic),
}

pub fn hash(topic: &Topic) -> u32 {
    match topic {
        Topic::Account { account } => hash_key(ACCOUNT, account),
        Topic::Collateral { account } => hash_key(COLLATERAL, account),
        Topic::Book { market } => hash_words(3, [market.0.into()]),
        Topic::Trades { market } => hash_words(4, [market.0.into()]),
        Topic::Prices => hash_words(5, [0]),
        Topic::Links => hash_words(6, [0]),
    }
}

/// Sub-accounts begin with their parent's bytes, so all of a key counts.
fn hash_key(kind: u64, key: &Key) -> u32 {
    hash_words(kind, key.0.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)))
}

fn hash_words(kind: u64, words: impl IntoIterator<Item = u64>) -> u32 {
    let mix =
        |hash: u64, word: u64| (hash.rotate_left(29) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (words.into_iter().fold(kind, mix) >> 32) as u32
}

pub fn slice_of(topic: &Topic) -> usize {
    (hash(topic) >> 24) as usize
}

/// Encodes blocks, and keeps its buffers between them.
#[derive(Default)]
pub struct Encoder(Ungrouped);

/// A block's events, encoded in their order, with all that is needed to group them by topic.
#[derive(Clone, Default)]
pub struct Ungrouped {
    pub(crate) at: BlockInfo,
    pub(crate) previous: u64,
    pub(crate) restored: Stamp,
    list: Vec<u8>,
    entries: Vec<Entry>,
    topics: Vec<Topic>,
}

/// An event under one of its topics.
#[derive(Clone, Copy)]
struct Entry {
    hash: u32,
    /// Where the event is in the list.
    start: u32,
    end: u32,
    /// [`OWN_ACCOUNT`], [`OWN_COLLATERAL`], or an index into the topics.
    topic: u32,
}

impl Encoder {
    /// The block `at`, of a ledger that was last `restored` then.
    pub fn encode(&mut self, at: BlockInfo, restored: Stamp, effects: &Effects) -> &Ungrouped {
        let block = &mut self.0;
        (block.at, block.previous, block.restored) = (at, effects.previous, restored);
        block.list.clear();
        block.entries.clear();
        block.topics.clear();
        append(&(effects.events.len() as u32), &mut block.list);
        effects.events.iter().for_each(|event| block.add(event));
        block
    }
}

impl Ungrouped {
    fn add(&mut self, event: &Event) {
        let start = length(&self.list);
        append(event, &mut self.list);
        let (end, encoded) = (length(&self.list), &self.list[start as usize..]);
        let mut push = |hash, topic| self.entries.push(Entry { hash, start, end, topic });
        match event.readers() {
            Readers::Trader(key) if own_key(encoded) == Some(&key.0) => {
                push(hash_key(ACCOUNT, key), OWN_ACCOUNT);
            }
            Readers::Owner(key) if own_key(encoded) == Some(&key.0) => {
                push(hash_key(ACCOUNT, key), OWN_ACCOUNT);
                push(hash_key(COLLATERAL, key), OWN_COLLATERAL);
            }
            Readers::Public(topic) => {
                push(hash(&topic), self.topics.len() as u32);
                self.topics.push(topic);
            }
            _ => event.topics().for_each(|topic| {
                push(hash(&topic), self.topics.len() as u32);
                self.topics.push(topic);
            }),
        }
    }

    /// The encoding of the block's list of events.
    pub fn list(&self) -> &[u8] {
        &self.list
    }

    /// How many events grouping copies.
    pub(crate) fn copies(&self) -> usize {
        self.entries.len()
    }

    /// About the most memory that the block takes, before it is grouped or after.
    pub(crate) fn bytes(&self) -> usize {
        let events = self.list.len().max(event_bytes(&self.entries));
        events + size_of_val(&self.entries[..]) + size_of_val(&self.topics[..])
    }

    pub fn group(&self) -> BlockEvents {
        let places = (0..).zip(&self.entries).map(|(index, it)| u64::from(it.hash) << 32 | index);
        let mut order = Vec::from_iter(places);
        order.sort_unstable();
        let mut sorted = Vec::from_iter(order.iter().map(|it| self.entries[*it as u32 as usize]));
        let mut slice_ends = Vec::with_capacity(if sorted.is_empty() { 0 } else { SLICES });
        let sizes = sorted.chunk_by(|a, b| a.hash == b.hash).map(|it| self.update_bytes(it));
        let mut bytes = Vec::with_capacity(sizes.sum());
        for alike in sorted.chunk_by_mut(|a, b| a.hash == b.hash) {
            slice_ends.resize((alike[0].hash >> 24) as usize, length(&bytes));
            if alike[1..].iter().all(|it| self.have_one_topic(it, &alike[0])) {
                self.write_update(alike, &mut bytes);
                continue;
            }
            alike.sort_by_key(|it| self.topic(it));
            for same in alike.chunk_by(|a, b| self.have_one_topic(a, b)) {
                self.write_update(same, &mut bytes);
            }
        }
        if !sorted.is_empty() {
            slice_ends.resize(SLICES, length(&bytes));
        }
        let Self { at, previous, restored, .. } = *self;
        BlockEvents { at, previous, restored, slice_ends, updates: bytes.into() }
    }

    fn event(&self, entry: &Entry) -> &[u8] {
        &self.list[entry.start as usize..entry.end as usize]
    }

    fn topic(&self, entry: &Entry) -> Topic {
        let account = || Key(*own_key(self.event(entry)).expect("it was found there"));
        match entry.topic {
            OWN_ACCOUNT => Topic::Account { account: account() },
            OWN_COLLATERAL => Topic::Collateral { account: account() },
            index => self.topics[index as usize],
        }
    }

    fn have_one_topic(&self, a: &Entry, b: &Entry) -> bool {
        match a.topic == b.topic {
            // Each index is used once, so both begin with their accounts.
            true => own_key(self.event(a)) == own_key(self.event(b)),
            false => self.topic(a) == self.topic(b),
        }
    }

    fn name(&self, entry: &Entry) -> Name {
        match entry.topic {
            OWN_ACCOUNT => Name::Account,
            OWN_COLLATERAL => Name::Collateral,
            index => Name::Other(self.topics[index as usize]),
        }
    }

    fn update_bytes(&self, entries: &[Entry]) -> usize {
        let name = borsh::object_length(&self.name(&entries[0])).expect("counting cannot fail");
        size_of::<u32>() + COUNT_BYTES + event_bytes(entries) + name
    }

    fn write_update(&self, entries: &[Entry], out: &mut Vec<u8>) {
        append(&[(COUNT_BYTES + event_bytes(entries)) as u32, entries.len() as u32], out);
        entries.iter().for_each(|it| out.extend_from_slice(self.event(it)));
        append(&self.name(&entries[0]), out);
    }
}

fn event_bytes(entries: &[Entry]) -> usize {
    entries.iter().map(|it| (it.end - it.start) as usize).sum()
}

fn length(bytes: &[u8]) -> u32 {
    bytes.len().try_into().expect("a block's events are under 4 GiB")
}

/// Where most encoded events have their account: after the variant.
fn own_key(event: &[u8]) -> Option<&[u8; 32]> {
    event.get(1..)?.first_chunk()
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
        let account = || Some(Key(*own_key(events.get(COUNT_BYTES..)?)?));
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
        Encoder::default().encode(BlockInfo::default(), Stamp(0), &effects).group()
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
    fn an_accounts_events_share_an_update_wherever_they_have_its_key() {
        let (account, asset, amount) = (sub_account(1), wire::AssetId(0), wire::Amount(1));
        let paid = Event::Paid { payout: wire::PayoutId(1), to: account, asset, amount };
        for events in [[paid.clone(), breach(account)], [breach(account), paid.clone()]] {
            let block = encode(events.to_vec());
            for topic in [Topic::Account { account }, Topic::Collateral { account }] {
                let own = updates(&block, slice_of(&topic)).filter(|it| it.0 == topic);
                assert_eq!(Vec::from_iter(own.map(|it| it.1)), [wire::encode(&events[..])]);
            }
        }
    }

    #[test]
    fn the_list_has_every_event_in_order_even_those_that_no_feed_carries() {
        let events = vec![
            breach(sub_account(2)),
            Event::Settlement { finished: true },
            breach(sub_account(1)),
        ];
        let (effects, mut encoder) = (Effects { events, ..Effects::default() }, Encoder::default());
        for _ in 0..2 {
            let block = encoder.encode(BlockInfo::default(), Stamp(0), &effects);
            assert_eq!(block.list(), wire::encode(&effects.events));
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
