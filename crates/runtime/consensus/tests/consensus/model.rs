//! Explores every schedule of a small model in which a seat has two running processes.
//!
//! The old process never hears of the new one, and any process may reach any other at any time. A
//! request and its answer are one step, since an answer that comes late can do no more than one that
//! comes at once. What a peer has only heard is forgotten with its role, as in a restart. A replaced
//! holder's successor begins an incarnation too, so the model covers a replacement as well as a move.

use std::collections::HashSet;

const PEERS: usize = 4;
const OLD: usize = 4;
const NEW: usize = 5;
const MAJORITY: u8 = 3;
/// The most that `MODEL_TERMS` may ask for. An ordinary run has two, and three take minutes.
const TERMS_MAX: usize = 3;

/// The parts of the rule, any one of which can be left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Part {
    RequestsAreFenced,
    AnswersAreFenced,
    AnswersCarryTheNews,
    TallyIsVoided,
    FloorFollowsTheRecord,
}

/// The terms of the entries, with zero for none. One is a client's, and one gives a floor.
type Log = [u8; 2];

fn length(log: Log) -> usize {
    log.iter().filter(|term| **term > 0).count()
}

fn last(log: Log) -> (u8, usize) {
    (log.into_iter().max().unwrap_or(0), length(log))
}

fn holds(log: Log, prefix: Log) -> bool {
    log.starts_with(&prefix[..length(prefix)])
}

/// The answers that a candidate or a leader has counted, its own included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Count {
    peers: u8,
    old: bool,
    new: bool,
}

impl Count {
    fn add(&mut self, process: usize) {
        match process {
            OLD => self.old = true,
            NEW => self.new = true,
            _ => self.peers += 1,
        }
    }

    fn is_majority(self) -> bool {
        self.peers + u8::from(self.old || self.new) >= MAJORITY
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Idle,
    /// With how many entries it has acknowledged in this term, which is at least one.
    Follower(u8),
    Candidate(Count),
    Leader {
        acknowledged: [Count; 2],
        floor_entry: Option<u8>,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Process {
    term: u8,
    /// Whether its vote in this term went to the seat that has two processes.
    voted_for_seat: bool,
    log: Log,
    role: Role,
    has_recorded: bool,
    has_heard: bool,
}

impl Process {
    fn knows(&self) -> bool {
        self.has_recorded || self.has_heard
    }

    fn enter(&mut self, term: u8, role: Role) {
        *self = Self { term, role, voted_for_seat: false, has_heard: false, ..*self };
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    processes: [Process; 6],
    floor: Option<(u8, usize)>,
    has_proposed: bool,
    has_asked_for_floor: bool,
    /// For each term, the log that its leader began with, and what it committed.
    elected: [Option<Log>; TERMS_MAX],
    committed: [Log; TERMS_MAX],
}

struct Model {
    without: Option<Part>,
    terms: u8,
}

impl Model {
    fn without(part: Option<Part>) -> Self {
        let terms = std::env::var("MODEL_TERMS").map_or(2, |terms| terms.parse().unwrap());
        Self { without: part, terms }
    }

    fn has(&self, part: Part) -> bool {
        self.without != Some(part)
    }

    /// Counts the states, or says what went wrong in one.
    fn explore(&self) -> Result<usize, &'static str> {
        let mut seen = HashSet::new();
        let mut pending = Vec::from_iter([0, OLD].map(first_state));
        while let Some(state) = pending.pop() {
            for mut next in self.successors(state) {
                settle(&mut next)?;
                // The four peers are alike, so their order does not matter.
                next.processes[..PEERS].sort_unstable();
                if seen.insert(next) {
                    pending.push(next);
                }
            }
        }
        Ok(seen.len())
    }

    fn successors(&self, state: State) -> Vec<State> {
        let taking_part = if state.floor.is_some() { 0..=NEW } else { 0..=OLD };
        let mut next = Vec::from_iter(self.floor_from_reports(state));
        for one in taking_part.clone() {
            let steps = [record(state, one), stand(state, one, self.terms), propose(state, one)];
            next.extend(steps.into_iter().flatten());
            next.extend(self.ask_for_floor(state, one));
            let others = taking_part.clone().filter(|other| (*other).min(OLD) != one.min(OLD));
            next.extend(others.filter_map(|other| self.call(state, one, other)));
        }
        next
    }

    fn recorders(state: &State) -> usize {
        state.processes.iter().filter(|it| it.has_recorded).count()
    }

    fn ask_for_floor(&self, mut state: State, leader: usize) -> Option<State> {
        let may_ask = Self::recorders(&state) >= 3 || !self.has(Part::FloorFollowsTheRecord);
        if !may_ask || leader >= PEERS || state.floor.is_some() || state.has_asked_for_floor {
            return None;
        }
        let (leader, index) = append(&mut state, leader)?;
        let Role::Leader { floor_entry, .. } = &mut leader.role else { return None };
        (*floor_entry, leader.has_heard) = (Some(index as u8), true);
        Some(State { has_asked_for_floor: true, ..state })
    }

    fn floor_from_reports(&self, mut state: State) -> Option<State> {
        let may_ask = Self::recorders(&state) == PEERS || !self.has(Part::FloorFollowsTheRecord);
        let peers = &state.processes[..PEERS];
        let term = peers.iter().map(|it| it.term).max()?;
        let floor = peers.iter().map(|it| last(it.log)).max()?;
        if !may_ask || state.floor.replace(floor).is_some() {
            return None;
        }
        state.processes[NEW].term = term;
        Some(state)
    }

    /// A candidate asks for a vote, or a leader sends its log.
    fn call(&self, mut state: State, from: usize, to: usize) -> Option<State> {
        let [caller, callee] = state.processes.get_disjoint_mut([from, to]).ok()?;
        if from == OLD && callee.knows() && self.has(Part::RequestsAreFenced)
            || to == OLD && caller.knows() && self.has(Part::AnswersAreFenced)
        {
            return None;
        }
        let tells = to == NEW || callee.has_recorded && self.has(Part::AnswersCarryTheNews);
        caller.has_heard |= tells && from < PEERS;
        let (knows, is_own_seat) = (caller.knows(), from >= OLD);
        match &mut caller.role {
            Role::Candidate(votes) => {
                // Each of the seat's two processes may be given the vote that was cast for the seat.
                let repeats = from == NEW && callee.term == caller.term && callee.voted_for_seat;
                let floor = state.floor.filter(|_| to == NEW).unwrap_or_default();
                if callee.term >= caller.term && !repeats
                    || last(caller.log) < last(callee.log).max(floor)
                {
                    return None;
                }
                callee.enter(caller.term, Role::Idle);
                callee.voted_for_seat = from == OLD;
                if is_own_seat || !(votes.old && knows && self.has(Part::TallyIsVoided)) {
                    votes.add(to);
                }
            }
            Role::Leader { acknowledged, .. } if callee.term <= caller.term => {
                let before = match callee.role {
                    Role::Follower(before) if callee.term == caller.term => usize::from(before),
                    _ => 0,
                };
                acknowledged[before..length(caller.log)].iter_mut().for_each(|it| it.add(to));
                let role = if caller.log[0] > 0 {
                    Role::Follower(length(caller.log) as u8)
                } else {
                    Role::Idle
                };
                callee.enter(caller.term, role);
                if !holds(callee.log, caller.log) {
                    callee.log = caller.log;
                }
            }
            _ => return None,
        }
        Some(state)
    }
}

fn first_state(leader: usize) -> State {
    let mut state = State::default();
    state.processes[..NEW].iter_mut().for_each(|it| it.term = 1);
    state.processes[leader].role =
        Role::Leader { acknowledged: Default::default(), floor_entry: None };
    state.elected[0] = Some(Log::default());
    state
}

fn record(mut state: State, peer: usize) -> Option<State> {
    state.processes[..PEERS].get_mut(peer)?.has_recorded = true;
    Some(state)
}

fn stand(mut state: State, one: usize, terms: u8) -> Option<State> {
    let process = &mut state.processes[one];
    if process.term == terms || one == NEW && Some(last(process.log)) < state.floor {
        return None;
    }
    let mut votes = Count::default();
    votes.add(one);
    process.enter(process.term + 1, Role::Candidate(votes));
    Some(state)
}

fn propose(mut state: State, leader: usize) -> Option<State> {
    (!std::mem::replace(&mut state.has_proposed, true)).then_some(())?;
    append(&mut state, leader)?;
    Some(state)
}

/// Adds an entry to the log of `one`, if it leads, and gives it with the entry's index.
fn append(state: &mut State, one: usize) -> Option<(&mut Process, usize)> {
    let leader = &mut state.processes[one];
    let Role::Leader { acknowledged, .. } = &mut leader.role else { return None };
    let index = length(leader.log);
    leader.log[index] = leader.term;
    acknowledged[index].add(one);
    Some((leader, index))
}

/// Elects and commits whatever has a majority, and checks Raft's two promises.
fn settle(state: &mut State) -> Result<(), &'static str> {
    let mut floor = None;
    for process in &mut state.processes {
        let term = usize::from(process.term).saturating_sub(1);
        process.has_heard &= !process.has_recorded;
        match process.role {
            Role::Candidate(votes) if votes.is_majority() => {
                if state.elected[term].replace(process.log).is_some() {
                    return Err("a term has two leaders");
                }
                process.role = Role::Leader { acknowledged: Default::default(), floor_entry: None };
            }
            Role::Leader { ref mut acknowledged, floor_entry } => {
                for index in (0..2).filter(|index| process.log[*index] == process.term) {
                    if acknowledged[index].is_majority() {
                        // Who made up the majority no longer matters.
                        acknowledged[index] = Count { peers: MAJORITY, old: false, new: false };
                        state.committed[term][..=index].copy_from_slice(&process.log[..=index]);
                        if floor_entry == Some(index as u8) {
                            floor = Some((process.term, index + 1));
                        }
                    }
                }
            }
            _ => {}
        }
    }
    if let (None, Some(floor)) = (state.floor, floor) {
        (state.floor, state.processes[NEW].term) = (Some(floor), floor.0);
    }
    for (term, committed) in state.committed.into_iter().enumerate() {
        if state.elected[term + 1..].iter().flatten().any(|log| !holds(*log, committed)) {
            return Err("a leader lacks a committed entry");
        }
    }
    Ok(())
}

#[test]
fn no_schedule_gives_a_seat_two_votes() {
    let states = Model::without(None).explore().unwrap();
    assert!(states > 100_000, "only {states} states were reached");
    println!("{states} states");
}

#[test]
fn the_rule_needs_each_of_its_parts() {
    use Part::*;
    for part in [
        RequestsAreFenced,
        AnswersAreFenced,
        AnswersCarryTheNews,
        TallyIsVoided,
        FloorFollowsTheRecord,
    ] {
        assert!(Model::without(Some(part)).explore().is_err(), "{part:?} is not needed");
    }
}
