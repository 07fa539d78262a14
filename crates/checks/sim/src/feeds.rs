//! The venue's feed servers and their faults, and the check of what readers got against the records.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use host::Random;
use replica::feed_server;
use wire::{BlockInfo, Event, Hash, LedgerId, Record, Topic, encode};

use crate::cluster::{Cluster, Job, Node};
use crate::process::Process;

impl Cluster {
    pub(crate) fn add_feed_servers(&mut self) {
        let deployment = &self.setup.deployment;
        for index in 0..deployment.servers_of(LedgerId::VENUE).feed_servers.len() {
            let (identity, listed) = fixtures::feed_server(index);
            let machine = self.world.machine(listed.client_address.trim_end_matches(":2"));
            let config = feed_server::Config {
                deployment: deployment.clone(),
                ledger: LedgerId::VENUE,
                identity,
                bind: None,
                connections_max: 100,
            };
            let program = move |host| {
                let running = tokio::spawn(feed_server::run(host, config.clone()));
                running
                    .map(|end| end.map_or("it panicked".into(), |it| it.to_string()))
                    .boxed_local()
            };
            self.nodes.push(Node::new(Job::FeedServer, Process::new(machine, Box::new(program))));
        }
    }
}

/// Kills and pauses feed servers, with choices of its own. They share the others' one-way partitions.
pub(crate) struct FeedFaults {
    random: Random,
    next_at: Duration,
}

impl FeedFaults {
    pub(crate) fn new(seed: u64) -> Self {
        Self { random: Random::from_seed(!seed.rotate_left(16)), next_at: Duration::from_secs(2) }
    }

    /// Called once a tick.
    pub(crate) fn act(&mut self, cluster: &mut Cluster) {
        let (now, random) = (cluster.world.now(), &self.random);
        if now < self.next_at {
            return;
        }
        let within = |millis| now + Duration::from_millis(random.range(1..millis));
        self.next_at = within(3_000);
        let servers = cluster.nodes.iter_mut().filter(|it| it.job == Job::FeedServer);
        for node in servers.filter(|it| it.process.is_up() && random.one_in(2)) {
            node.back_at = within(*random.pick(&[100, 1_000, 4_000]));
            let fault = if random.one_in(2) { "Kill" } else { "Pause" };
            match fault {
                "Kill" => node.process.kill(),
                _ => node.process.paused = true,
            }
            tracing::info!("{fault} on {} until {:?}", node.process.machine.name(), node.back_at);
            cluster.logbook.count(&format!("feed server's fault {fault}"));
        }
    }
}

/// A topic, and who follows it.
pub(crate) type Reader = (Topic, &'static str);

/// What the venue's records have for each topic, and what each reader was given.
#[derive(Default)]
pub(crate) struct FeedLog {
    blocks: BTreeMap<u64, BlockInfo>,
    /// The hash of each update, by its block.
    updates: BTreeMap<Topic, BTreeMap<u64, Hash>>,
    /// A snapshot has no hash.
    read: BTreeMap<Reader, Vec<(BlockInfo, Option<Hash>)>>,
    /// Whether readers may have seen blocks that a restore has undone.
    pub(crate) may_be_undone: bool,
}

impl FeedLog {
    pub(crate) fn note_record(&mut self, Record { number, term, block, effects }: &Record) {
        let at =
            BlockInfo { number: *number, term: *term, stamp: block.stamp, height: block.height };
        self.blocks.insert(at.number, at);
        let mut by_topic = BTreeMap::<Topic, Vec<&Event>>::new();
        for event in &effects.events {
            event.topics().for_each(|topic| by_topic.entry(topic).or_default().push(event));
        }
        for (topic, events) in by_topic {
            self.updates.entry(topic).or_default().insert(at.number, Hash::of(&[&encode(&events)]));
        }
    }

    /// A `reader` has been given an update with these `events`, or else a snapshot.
    pub(crate) fn note_item(&mut self, reader: Reader, at: BlockInfo, events: Option<&Vec<Event>>) {
        let hash = events.map(|it| Hash::of(&[&encode(it)]));
        self.read.entry(reader).or_default().push((at, hash));
    }

    /// Whether every reader has all that its topic had up to this `block`.
    pub(crate) fn have_read_through(&self, block: u64) -> bool {
        self.read.iter().all(|((topic, _), items)| {
            let last = self.updates.get(topic).and_then(|it| it.range(..=block).next_back());
            let (at, _) = items.last().expect("it was added with one");
            last.is_none_or(|(number, _)| {
                *number <= at.number && self.blocks[number].stamp <= at.stamp
            })
        })
    }

    /// Fails unless every update is the one that follows its reader's last item in the records.
    pub(crate) fn check(&self) -> Result<(), String> {
        let is_real = |at: &BlockInfo| self.blocks.get(&at.number) == Some(at);
        let head = self.blocks.values().next_back().copied().unwrap_or_default();
        for ((topic, reader), items) in &self.read {
            let lasts = [None].into_iter().chain(items.iter().map(|(at, _)| Some(at)));
            for (last, (at, hash)) in lasts.zip(items) {
                let is_unread = at.number > head.number && at.stamp >= head.stamp;
                let next = last
                    .filter(|it| is_real(it))
                    .and_then(|it| self.updates.get(topic)?.range(it.number + 1..).next());
                let is_right = match hash {
                    _ if !is_real(at) => is_unread || self.may_be_undone,
                    Some(hash) => next == Some((&at.number, hash)),
                    None => true,
                };
                if !is_right {
                    let due = next.map(|(number, _)| number);
                    return Err(format!(
                        "the {reader} of {topic:?} had {last:?}, and got {at:?} where block {due:?} was due"
                    ));
                }
            }
        }
        Ok(())
    }
}

#[test]
fn the_check_finds_a_gap_a_repeat_a_false_event_and_an_update_that_follows_an_undone_one() {
    use wire::{Effects, Key, Stamp};

    let (account, mut log) = (Key::FUND, FeedLog::default());
    let home =
        fixtures::Solo::<collateral::Collateral>::found(&fixtures::deployment(1), LedgerId(1));
    let events = |count| vec![Event::Breach { account, figures: None }; count];
    for number in 1..=4 {
        let effects = Effects { events: events(number), ..Effects::default() };
        log.note_record(&Record {
            number: number as u64,
            term: 1,
            block: home.block(vec![], vec![]),
            effects,
        });
    }
    let undone = BlockInfo { stamp: Stamp(0), ..log.blocks[&1] };
    let mut check = |start: BlockInfo, updates: &[(u64, usize)]| {
        let reader = (Topic::Account { account }, "reader");
        (log.read, log.may_be_undone) = (BTreeMap::new(), true);
        log.note_item(reader, start, None);
        for (block, count) in updates {
            log.note_item(reader, log.blocks[block], Some(&events(*count)));
        }
        (log.check().is_ok(), log.have_read_through(3))
    };
    let first = BlockInfo { stamp: home.block(vec![], vec![]).stamp, ..undone };
    assert_eq!(check(first, &[(2, 2), (3, 3)]), (true, true));
    assert_eq!(check(first, &[(2, 2)]), (true, false));
    for wrong in [&[(3, 3)][..], &[(2, 2), (2, 2)], &[(2, 1)]] {
        assert!(!check(first, wrong).0, "{wrong:?}");
    }
    assert!(!check(undone, &[(2, 2)]).0);
}
