//! Five copies of [`Leadership`] against a model of Raft, the network and the machines, from seeds.
//!
//! Times are milliseconds. A busy leader proposes an entry every millisecond, so an index is also a time.

use std::collections::BTreeMap;
use std::time::Duration;

use host::{Random, Usage};
use tokio::time::Instant;

use super::{Action, Event, Fault, Leadership, Observation, Survey};
use crate::net::health::Health;
use crate::{Position, Progress, SEATS, Seat, Vitals};

const SILENCE: u64 = 250;
const HEARTBEAT: u64 = 50;
/// What a leader has to send each follower in a millisecond, in bytes.
const LOAD: u64 = 1_000;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ailment {
    /// It runs for this much of every 100 ms.
    Quota(u64),
    /// It stands still for this long at a time, with a moment's work in between.
    Starved(u64),
    /// Appends wait this long before it reads them.
    Backlog(u64),
    /// All that it sends takes this much longer.
    Latency(u64),
    /// It can send each peer only half of the load.
    Uplink,
    /// Each entry takes this many times as long to execute.
    Processor(u64),
    ExecutionHangs {
        since: u64,
    },
    RecordsHang,
    ClientPort,
}

#[derive(Clone, Copy)]
enum Message {
    Append,
    Appended,
    AskVote { is_binding: bool },
    Vote { is_binding: bool },
    HandOver(usize),
    Pulse { is_last: bool },
    Ping(u64),
    Pong(u64),
}

struct Replica {
    machine: Leadership,
    ailment: Option<Ailment>,
    term: u64,
    won: Option<u64>,
    /// The last term whose first entry it has committed as the leader.
    begun: Option<u64>,
    usage: Usage,
    execution_micros: u64,
    /// The pre-votes and the votes that it has been granted since it last asked.
    grants: [usize; 2],
    /// By time of arrival: each message's sender and term.
    inbox: BTreeMap<u64, Vec<(usize, u64, Message)>>,
}

struct Group {
    random: Random,
    origin: Instant,
    now: u64,
    delay: u64,
    /// How many clients connect each second.
    arrivals: u64,
    /// The time from one entry to the next.
    entry_gap: u64,
    /// The percentage of its thread that leading takes, and the queue that whoever leads then has.
    load: (u64, u64),
    /// What an entry takes to execute on a follower, and on whoever leads.
    entry_micros: [u64; 2],
    is_cut: [[bool; SEATS]; SEATS],
    replicas: [Replica; SEATS],
    step_downs: Vec<Fault>,
}

impl Group {
    /// A group that has had one leader for some seconds.
    fn new(seed: u64) -> Self {
        let (random, origin) = (Random::from_seed(seed), Instant::now());
        let replicas = std::array::from_fn(|seat| {
            let mut machine = Leadership::new(seat as Seat, ms(SILENCE), random.clone(), origin);
            machine.hear(origin, ms(0), Event::Started { began: origin });
            let (ailment, term, won, usage, execution_micros, grants, inbox) = Default::default();
            let begun = None;
            Replica { machine, ailment, term, won, begun, usage, execution_micros, grants, inbox }
        });
        let ((now, load, is_cut, step_downs), delay, entry_gap) = (Default::default(), 1, 1);
        let entry_micros = [100; 2];
        let mut group = Self {
            random,
            origin,
            now,
            delay,
            entry_gap,
            arrivals: 0,
            load,
            entry_micros,
            is_cut,
            replicas,
            step_downs,
        };
        group.pass(group.random.range(2_000..4_000));
        group
    }

    fn at(&self) -> Instant {
        self.origin + ms(self.now)
    }

    fn leader(&self) -> Option<usize> {
        let newest = self.replicas.iter().map(|it| it.term).max();
        self.replicas.iter().position(|it| it.won == newest)
    }

    fn pass(&mut self, time: u64) {
        for _ in 0..time {
            self.now += 1;
            (0..SEATS).for_each(|seat| self.tick(seat));
        }
    }

    fn tick(&mut self, seat: usize) {
        let Replica { ailment, won, .. } = self.replicas[seat];
        let times = if let Some(Ailment::Processor(times)) = ailment { times } else { 1 };
        self.replicas[seat].execution_micros +=
            times * self.entry_micros[usize::from(won.is_some())] / self.entry_gap;
        let usage = &mut self.replicas[seat].usage;
        if matches!(ailment, Some(Ailment::Quota(part)) if self.now % 100 >= part)
            || matches!(ailment, Some(Ailment::Starved(time)) if self.now % (time + 20) >= 20)
        {
            // A thread that is stopped in the middle of a task seems busy.
            usage.busy_micros += 1_000;
            usage.stalled_micros += 1_000;
            return;
        }
        usage.busy_micros += won.map_or(0, |_| 10 * self.load.0);
        // Timers fire first, which is the worse order for a process that has stalled.
        while self.replicas[seat].machine.deadline() <= self.at() {
            self.step(seat);
        }
        while let Some(due) =
            self.replicas[seat].inbox.first_entry().filter(|it| *it.key() <= self.now)
        {
            due.remove().into_iter().for_each(|message| self.receive(seat, message));
        }
        if self.replicas[seat].won != won {
            self.step(seat);
        }
        if let Some(term) =
            self.replicas[seat].won.filter(|_| won.is_none() || self.now.is_multiple_of(HEARTBEAT))
        {
            self.broadcast(seat, term, Message::Append);
        }
    }

    fn send(&mut self, from: usize, to: usize, term: u64, message: Message) {
        if from != to && !self.is_cut[from][to] {
            let Replica { ailment, won, .. } = self.replicas[from];
            let latency = if let Some(Ailment::Latency(more)) = ailment { more } else { 0 };
            let queue = match (self.replicas[to].ailment, message) {
                (Some(Ailment::Backlog(time)), Message::Append) => time,
                _ => 0,
            };
            let delay = self.delay + latency + queue + won.map_or(0, |_| self.load.1);
            let arrivals = self.replicas[to].inbox.entry(self.now + delay);
            arrivals.or_default().push((from, term, message));
        }
    }

    fn broadcast(&mut self, from: usize, term: u64, message: Message) {
        (0..SEATS).for_each(|to| self.send(from, to, term, message));
    }

    fn hear(&mut self, seat: usize, event: Event) {
        let now = self.at();
        self.replicas[seat].machine.hear(now, ms(4), event);
    }

    fn canvass(&mut self, seat: usize, is_binding: bool) {
        let own = &mut self.replicas[seat];
        let term = own.term + 1;
        own.grants[usize::from(is_binding)] = 0;
        own.term += u64::from(is_binding);
        self.broadcast(seat, term, Message::AskVote { is_binding });
    }

    fn receive(&mut self, seat: usize, (from, term, message): (usize, u64, Message)) {
        let (now, peer, bytes) = (self.at(), from as Seat, HEARTBEAT * self.uplink(seat).min(LOAD));
        let own = &mut self.replicas[seat];
        match message {
            Message::Append if term >= own.term => {
                (own.term, own.won) = (term, None);
                self.hear(seat, Event::Append(peer));
                self.send(seat, from, term, Message::Appended);
            }
            Message::Appended => {
                self.hear(seat, Event::Acknowledged { by: peer, bytes: bytes as usize })
            }
            Message::AskVote { is_binding: true } if term > own.term => {
                (own.term, own.won) = (term, None);
                self.hear(seat, Event::GrantedVote);
                self.send(seat, from, term, Message::Vote { is_binding: true });
            }
            Message::AskVote { .. }
                if term > own.term && own.won.is_none() && !own.machine.is_loyal(now) =>
            {
                self.hear(seat, Event::GrantedPreVote);
                self.send(seat, from, term, Message::Vote { is_binding: false });
            }
            Message::Vote { is_binding } if term == own.term + u64::from(!is_binding) => {
                own.grants[usize::from(is_binding)] += 1;
                match (own.grants[usize::from(is_binding)], is_binding) {
                    (2, true) => own.won = Some(term),
                    (2, false) if own.won.is_none() => self.canvass(seat, true),
                    _ => {}
                }
            }
            Message::HandOver(to) if term == own.term => {
                self.hear(seat, Event::Transfer);
                if to == seat {
                    self.canvass(seat, true);
                }
            }
            Message::Pulse { is_last } => self.hear(seat, Event::Pulse { from: peer, is_last }),
            Message::Ping(sent) => self.send(seat, from, term, Message::Pong(sent)),
            Message::Pong(sent) => {
                self.hear(seat, Event::Pinged { seat: peer, took: ms(self.now - sent) })
            }
            _ => {}
        }
    }

    fn step(&mut self, seat: usize) {
        let (Replica { term, won, .. }, now) = (&self.replicas[seat], self.at());
        let (term, won, committed_index) = (*term, *won, self.delivered(seat));
        let (last_index, usage) = (self.now / self.entry_gap, self.replicas[seat].usage);
        let progress = Progress { last_index, committed_index, ..Progress::default() };
        let (syncs, pace, vitals) = (ms(4), ms(100), Some(self.vitals(seat, seat)));
        let Replica { machine, begun, .. } = &mut self.replicas[seat];
        let may_propose = *begun == Some(term) || now - machine.answers()[1].0 < ms(SILENCE);
        *begun = won.filter(|_| may_propose);
        let seen =
            Observation { won, may_propose, is_sound: true, syncs, pace, progress, vitals, usage };
        let actions = machine.step(now, &seen);
        assert!(machine.deadline() < now + ms(21 * SILENCE), "some state has no deadline");
        for action in actions {
            match action {
                Action::ForgetLeader(_) => {}
                Action::Stand => self.canvass(seat, false),
                Action::StepDown { successor, fault, .. } => {
                    self.replicas[seat].won = None;
                    self.step_downs.push(fault);
                    self.broadcast(seat, term, Message::HandOver(successor.into()));
                }
                Action::Pulse { is_last } => self.broadcast(seat, term, Message::Pulse { is_last }),
                Action::Ping => self.broadcast(seat, term, Message::Ping(self.now)),
                Action::Survey { .. } => {
                    let survey = self.survey(seat);
                    survey.answers.iter().for_each(|it| self.hear(seat, Event::Dialled(it.0)));
                    self.hear(seat, Event::Surveyed(survey));
                }
                Action::Probe(to) => self.hear(seat, Event::Probed { seat: to, passed: true }),
                Action::Trial { seat: tried, bytes, within } => {
                    if ms(u64::from(bytes) / self.uplink(tried.into())) <= within {
                        self.hear(seat, Event::PassedTrial(tried));
                    }
                }
            }
        }
    }

    fn uplink(&self, seat: usize) -> u64 {
        if self.replicas[seat].ailment == Some(Ailment::Uplink) { LOAD / 2 } else { 10 * LOAD }
    }

    /// The last entry that has reached the followers of `leader`.
    fn delivered(&self, leader: usize) -> u64 {
        let lag = self.load.1 + if self.uplink(leader) < LOAD { 200 } else { 2 };
        self.now.saturating_sub(lag) / self.entry_gap
    }

    fn vitals(&self, seat: usize, leader: usize) -> Vitals {
        let ailment = self.replicas[seat].ailment;
        let executed = match ailment {
            Some(Ailment::ExecutionHangs { since }) => since,
            _ => self.delivered(leader),
        };
        Vitals {
            executed,
            certified: executed,
            backlog_percent: if ailment == Some(Ailment::RecordsHang) { 100 } else { 1 },
            misses_leader: self.replicas[leader].ailment == Some(Ailment::ClientPort)
                && ailment.is_none(),
            accepted: self.now * self.arrivals / 1_000,
            execution_micros: Some(self.replicas[seat].execution_micros),
        }
    }

    fn survey(&self, leader: usize) -> Survey {
        let answers =
            (0..SEATS).filter(|it| *it != leader && !self.is_cut[leader][*it]).map(|seat| {
                let (Replica { machine, term, usage, .. }, index) =
                    (&self.replicas[seat], self.delivered(leader));
                let health = Health {
                    term: *term,
                    is_sound: true,
                    last: Some(Position { term: *term, index }),
                    applied_term: self.replicas[leader].begun.map_or(0, |_| *term),
                    sits_out: machine.sits_out(self.at()),
                    vitals: Some(self.vitals(seat, leader)),
                    round_trip_micros: machine.round_trip_micros(),
                    stalled_micros: Some(usage.stalled_micros),
                    ..Health::default()
                };
                (seat as Seat, health)
            });
        Survey { answers: answers.collect(), better_placed: vec![] }
    }
}

fn for_ailments(check: impl Fn(Group, Ailment, Fault, String)) {
    for seed in 0..210 {
        let group = Group::new(seed);
        let (ailment, fault) = [
            (Ailment::Quota(group.random.range(5..21)), Fault::Speed),
            (Ailment::Uplink, Fault::Uplink),
            (Ailment::Processor(10), Fault::Speed),
            (Ailment::ExecutionHangs { since: group.now }, Fault::Execution),
            (Ailment::RecordsHang, Fault::Execution),
            (Ailment::ClientPort, Fault::Access),
            (Ailment::Latency(group.random.range(60..100)), Fault::Speed),
        ][seed as usize % 7];
        check(group, ailment, fault, format!("seed {seed}: {ailment:?}"));
    }
}

#[test]
fn an_ailing_leader_is_replaced_once_and_within_three_seconds() {
    for_ailments(|mut group, ailment, fault, case| {
        let ailing = group.leader().unwrap();
        group.replicas[ailing].ailment = Some(ailment);
        group.pass(3_000);
        assert!(group.leader().is_some_and(|it| it != ailing), "{case}");
        group.pass(20_000);
        assert_eq!(group.step_downs, [fault], "{case}");
    });
}

#[test]
fn a_leader_whose_thread_is_full_of_the_work_of_leading_stays_until_it_is_throttled() {
    for seed in 0..60 {
        let mut group = Group::new(seed);
        let busy = group.leader().unwrap();
        group.load = [(60, 30), (80, 45), (95, 60), (100, 100)][seed as usize % 4];
        group.pass(20_000);
        assert_eq!((group.leader(), &group.step_downs), (Some(busy), &vec![]), "seed {seed}");
        group.replicas[busy].ailment = Some(Ailment::Quota(group.random.range(5..51)));
        group.pass(3_000);
        assert!(group.leader().is_some_and(|it| it != busy), "seed {seed}");
        group.pass(20_000);
        assert_eq!(group.step_downs, [Fault::Speed], "seed {seed}");
    }
}

#[test]
fn a_leader_whose_port_a_crowd_fills_stays_and_one_that_only_a_few_reach_does_not() {
    for seed in 0..20 {
        let mut group = Group::new(seed);
        let leader = group.leader().unwrap();
        (group.arrivals, group.replicas[leader].ailment) = (200, Some(Ailment::ClientPort));
        group.pass(20_000);
        assert_eq!((group.leader(), &group.step_downs), (Some(leader), &vec![]), "seed {seed}");
        group.arrivals = 50;
        group.pass(3_000);
        assert_eq!(group.step_downs, [Fault::Access], "seed {seed}");
    }
}

#[test]
fn each_busy_leader_that_comes_to_execute_twice_as_slowly_as_its_followers_is_replaced() {
    for seed in 0..10 {
        let mut group = Group::new(seed);
        group.entry_micros = [350, 400];
        for handovers in 1..=2 {
            let slow = group.leader().unwrap();
            group.replicas[slow].ailment = Some(Ailment::Processor(2));
            group.pass(3_000);
            assert!(group.leader().is_some_and(|it| it != slow), "seed {seed}");
            group.replicas[slow].ailment = None;
            group.pass(70_000);
            assert_eq!(group.step_downs, vec![Fault::Speed; handovers], "seed {seed}");
        }
    }
}

#[test]
fn equal_machines_that_leading_slows_hand_over_at_most_once() {
    for seed in 0..4 {
        let mut group = Group::new(seed);
        let usual = [500, 600, 700, 850][seed as usize];
        for _ in 0..100 {
            group.entry_micros = [350, usual + group.random.range(0..100)];
            group.pass(4_000);
        }
        assert_eq!(group.step_downs, [Fault::Speed], "seed {seed}");
    }
}

#[test]
fn a_leader_that_is_throttled_too_hard_to_seem_busy_is_replaced() {
    for seed in 0..20 {
        let mut group = Group::new(seed);
        let throttled = group.leader().unwrap();
        group.entry_gap = 100;
        group.pass(2_000);
        group.replicas[throttled].ailment = Some(Ailment::Quota(10));
        group.pass(3_000);
        assert_eq!(group.step_downs, [Fault::Speed], "seed {seed}");
    }
}

#[test]
fn an_ailment_that_is_brief_or_of_two_followers_or_of_all_five_deposes_nobody() {
    for_ailments(|mut group, ailment, _, case| {
        let leader = group.leader().unwrap();
        for (ranks, time) in [(0..1, 500), (1..3, 10_000), (0..SEATS, 15_000)] {
            ranks.for_each(|rank| group.replicas[(leader + rank) % SEATS].ailment = Some(ailment));
            group.pass(time);
            group.replicas.iter_mut().for_each(|it| it.ailment = None);
            group.pass(2_000);
        }
        assert_eq!((group.leader(), group.step_downs), (Some(leader), vec![]), "{case}");
    });
}

#[test]
fn after_any_cuts_and_pauses_one_replica_that_reaches_a_majority_soon_leads_for_good() {
    for seed in 0..200 {
        let (mut group, random) = (Group::new(seed), Random::from_seed(!seed));
        group.delay = *random.pick(&[1, 1, 10, 40]);
        for _ in 0..12 {
            group.is_cut = [(); SEATS].map(|()| [(); SEATS].map(|()| random.one_in(3)));
            for replica in &mut group.replicas {
                replica.ailment = random.one_in(5).then_some(Ailment::Quota(0));
            }
            group.pass(random.range(1..*random.pick(&[100, 600, 3_000])));
        }
        // Every path is cut but a hub's to two, three or four others.
        let (hub, spokes) = (random.range(0..5) as usize, random.range(2..5) as usize);
        group.is_cut = [[true; SEATS]; SEATS];
        for spoke in (1..=spokes).map(|rank| (hub + rank) % SEATS) {
            (group.is_cut[hub][spoke], group.is_cut[spoke][hub]) = (false, false);
        }
        // Raft tells a candidate of any later term.
        let newest = group.replicas.iter().map(|it| it.term).max().unwrap();
        for it in &mut group.replicas {
            (it.ailment, it.term, it.won) = (None, newest, it.won.filter(|won| *won == newest));
        }
        group.pass(10_000);
        let term = group.replicas[hub].won;
        group.pass(5_000);
        assert!(term.is_some() && group.replicas[hub].won == term, "seed {seed}");
        assert_eq!(group.replicas.iter().filter(|it| it.won.is_some()).count(), 1, "seed {seed}");
    }
}

/// Cuts off the leader, some time after two of its followers have got this `ailment`.
fn lose_the_leader_beside(ailment: Ailment, seed: u64) -> Group {
    let mut group = Group::new(seed);
    let lost = group.leader().unwrap();
    for rank in [1 + seed as usize % 2, 3] {
        group.replicas[(lost + rank) % SEATS].ailment = Some(ailment);
    }
    group.pass(8_000);
    assert_eq!(group.leader(), Some(lost), "seed {seed}");
    for seat in 0..SEATS {
        (group.is_cut[lost][seat], group.is_cut[seat][lost]) = (true, true);
    }
    group
}

#[test]
fn followers_that_still_read_a_lost_leaders_appends_hold_up_no_election() {
    for seed in 0..20 {
        let mut group = lose_the_leader_beside(Ailment::Backlog(6_000), seed);
        let term = group.replicas.iter().map(|it| it.term).max().unwrap();
        group.pass(1_500);
        assert!(group.replicas.iter().any(|it| it.term > term), "seed {seed}");
    }
}

#[test]
fn a_majority_that_needs_a_starved_replica_settles_on_a_leader() {
    for seed in 0..40 {
        let starved = Ailment::Starved([400, 700, 1_100, 2_000][seed as usize / 2 % 4]);
        let mut group = lose_the_leader_beside(starved, seed);
        group.pass(40_000);
        let (leader, handovers) = (group.leader(), group.step_downs.len());
        group.pass(100_000);
        assert!(
            leader.is_some() && group.leader() == leader,
            "seed {seed}: {:?}",
            group.step_downs
        );
        // The lost leader's, and two of each of the quick ones.
        assert!(
            handovers <= 5 && group.step_downs.len() == handovers,
            "seed {seed}: {:?}",
            group.step_downs
        );
    }
}

#[test]
fn a_leader_with_only_two_starved_followers_comes_to_stay() {
    for seed in 0..20 {
        let mut group = Group::new(seed);
        let leader = group.leader().unwrap();
        let starved = Ailment::Starved([400, 700, 1_100, 2_000][seed as usize % 4]);
        for (rank, ailment) in (1..).zip([starved, starved, Ailment::Quota(0), Ailment::Quota(0)]) {
            group.replicas[(leader + rank) % SEATS].ailment = Some(ailment);
        }
        group.pass(60_000);
        let (leader, handovers) = (group.leader(), group.step_downs.len());
        group.pass(60_000);
        assert!(
            leader.is_some() && group.step_downs.len() == handovers,
            "seed {seed}: {:?}",
            group.step_downs
        );
    }
}
