//! Decides who leads: when this replica stands for election, and when it steps down. None of this
//! bears on safety.
//!
//! A leader has failed when its silence outlasts a follower's [`Patience`], or at once when its
//! connection closes. The seats after it then stand in [`Turns`], so votes rarely split. Each first
//! asks for pre-votes, which a replica that still hears the leader refuses, so one deaf or paused
//! replica disturbs nobody. A leader steps down when its [`MajorityWait`] ends, or when its
//! [`Review`] finds that a follower would clearly do better.
//!
//! There is no I/O here. The caller reports each [`Event`], calls [`Leadership::step`] by the
//! [deadline](Leadership::deadline), and carries out each [`Action`].

mod faults;
mod majority;
#[cfg(test)]
mod model;
mod patience;
mod pulses;
mod review;
mod round_trips;
mod turns;

use std::time::Duration;

use host::{Random, Usage};
use tokio::time::Instant;

pub(crate) use faults::{Fault, Survey, successor};
use majority::MajorityWait;
use patience::Patience;
pub(crate) use patience::pulse_gap;
use pulses::Pulses;
use review::Review;
use round_trips::RoundTrips;
use turns::{TURNS_PER_SILENCE, Turns};

use crate::{Progress, SEATS, Seat, Vitals};

/// A term's first answers wait for votes to be synced, on disks that may be slower than the winner's.
const FIRST_ANSWER_SILENCES: u32 = 8;

/// A promised pulse that is this many silences late is no longer waited for. The word that none would
/// follow may have been lost with a connection.
const PROMISE_SILENCES: u32 = 60;

/// How long a winner may wait for its first answers.
pub(crate) fn first_answer_time(silence: Duration, syncs: Duration) -> Duration {
    FIRST_ANSWER_SILENCES * silence + syncs
}

/// What a replica sees of itself at a step.
#[derive(Clone, Default)]
pub(crate) struct Observation {
    /// The term that it has won and not given up.
    pub won: Option<u64>,
    /// Whether that term's first entry has gone to its state machine.
    pub may_propose: bool,
    pub is_sound: bool,
    /// What slow disks may add to a round of voting, or to a term's first entry.
    pub syncs: Duration,
    /// The longest that a leader should go without proposing a block.
    pub pace: Duration,
    pub progress: Progress,
    pub vitals: Option<Vitals>,
    pub usage: Usage,
}

pub(crate) enum Event {
    /// Raft has started. The time since this replica `began` to load its state counts as silence.
    /// That is wrong only if there is a leader, whose followers will refuse the pre-vote.
    Started {
        began: Instant,
    },
    /// An append has come from a leader whose term is not over.
    Append(Seat),
    /// A pulse promises another, unless it is the last.
    Pulse {
        from: Seat,
        is_last: bool,
    },
    HungUp(Seat),
    GrantedPreVote,
    GrantedVote,
    /// A leader has named its successor.
    Transfer,
    /// This replica has done so.
    SteppedDown,
    /// A follower has answered an append of this many bytes.
    Acknowledged {
        by: Seat,
        bytes: usize,
    },
    /// A peer has been heard on a connection that it dialled.
    Dialled(Seat),
    Surveyed(Survey),
    Probed {
        seat: Seat,
        passed: bool,
    },
    PassedTrial(Seat),
    Pinged {
        seat: Seat,
        took: Duration,
    },
}

#[derive(Debug, PartialEq)]
pub(crate) enum Action {
    ForgetLeader(Seat),
    /// Ask for pre-votes, and for votes if a majority grants them.
    Stand,
    StepDown {
        term: u64,
        successor: Seat,
        fault: Fault,
    },
    Pulse {
        is_last: bool,
    },
    /// Ask the followers how they are, and if `asks_reach`, which silent peers they reach.
    Survey {
        asks_reach: bool,
    },
    /// Find out whether large packets pass to this follower and back.
    Probe(Seat),
    /// Have this follower send each of its peers so many bytes `within` that time.
    Trial {
        seat: Seat,
        bytes: u32,
        within: Duration,
    },
    /// Time a round trip to each peer.
    Ping,
}

/// Each state ends by its [expiry](Leadership::expiry), unless news renews it.
enum State {
    Follower {
        leader: Seat,
        /// When it was last heard, unless it has hung up since.
        heard_at: Option<Instant>,
        until: Instant,
        /// How long its successor has, if it has named one.
        transfer: Option<Instant>,
    },
    /// It knows of no leader, and stands at each of its turns.
    Candidate,
    /// It has won, and its first entry waits for its followers' disks.
    Starting {
        until: Instant,
    },
    Leading,
    /// A leader has stepped down, and the disks are busy with the election of its successor.
    Transferring {
        until: Instant,
    },
}

pub(crate) struct Leadership {
    seat: Seat,
    silence: Duration,
    state: State,
    /// Present while it is starting or leading.
    term: Option<Term>,
    patience: Patience,
    /// Who has promised another pulse, and when.
    promised: Option<(Seat, Instant)>,
    majority_wait: MajorityWait,
    turns: Turns,
    round_trips: RoundTrips,
    /// When each seat last answered this replica's appends.
    answered: [Instant; SEATS],
    stepped_at: Instant,
    /// After a stall of its own it reads what has arrived, and blames nobody until then.
    stall_ends_at: Instant,
}

struct Term {
    number: u64,
    pulses: Pulses,
    review: Review,
}

impl Leadership {
    pub fn new(seat: Seat, silence: Duration, random: Random, now: Instant) -> Self {
        Self {
            seat,
            silence,
            state: State::Candidate,
            term: None,
            patience: Patience::new(silence),
            promised: None,
            majority_wait: MajorityWait::new(silence),
            turns: Turns::new(seat, silence, random.clone(), now),
            round_trips: RoundTrips::new(silence, random),
            answered: [now; SEATS],
            stepped_at: now,
            stall_ends_at: now,
        }
    }

    /// Takes note of `event`. `syncs` is as in an [`Observation`].
    pub fn hear(&mut self, now: Instant, syncs: Duration, event: Event) {
        match event {
            Event::Started { began } => {
                self.enter(State::Candidate);
                self.turns.restart(began, now);
            }
            Event::Append(from) => {
                let expects_pulse = self.patience.expects_pulse && self.leader() == Some(from);
                self.follow(now, from, expects_pulse);
            }
            Event::Pulse { from, is_last } => {
                self.promised = (!is_last).then_some((from, now));
                if self.leader() == Some(from) {
                    self.follow(now, from, !is_last);
                }
            }
            Event::HungUp(seat) => {
                if let State::Follower { leader, heard_at, until, .. } = &mut self.state
                    && *leader == seat
                {
                    (*heard_at, *until) = (None, now);
                    self.turns.follow(seat, now);
                }
            }
            Event::GrantedPreVote => self.turns.yield_once(now + syncs),
            Event::GrantedVote => self.turns.await_round(now + syncs),
            Event::Transfer => match &mut self.state {
                State::Follower { transfer, .. } => *transfer = Some(now + syncs),
                State::Starting { .. } | State::Leading => {}
                _ => self.enter(State::Transferring { until: now + syncs }),
            },
            Event::SteppedDown => {
                self.enter(State::Transferring { until: now + syncs });
                self.turns.restart(now, now);
            }
            Event::Pinged { seat, took } => self.round_trips.add(seat, took),
            event => {
                if let Event::Acknowledged { by, .. } = event {
                    if matches!(self.state, State::Leading) {
                        self.majority_wait.note_silence(self.answers()[1].0, now);
                    }
                    self.answered[usize::from(by)] = now;
                }
                if let Some(term) = &mut self.term {
                    term.review.hear(now, event);
                }
            }
        }
    }

    /// When the next step is due. One is also due whenever a term is won, begun or lost.
    pub fn deadline(&self) -> Instant {
        let duty = self.term.as_ref().map(|it| it.pulses.due.min(it.review.due));
        let expiry = self.expiry().max(self.stall_ends_at);
        duty.or(self.round_trips.due).map_or(expiry, |due| due.min(expiry))
    }

    pub fn step(&mut self, now: Instant, seen: &Observation) -> Vec<Action> {
        self.observe(now, seen);
        let mut actions = vec![];
        if self.has_expired(now) {
            actions.extend(self.expire(now, seen));
        }
        if let Some(Term { pulses, review, .. }) = &mut self.term {
            let is_starting = matches!(self.state, State::Starting { .. });
            actions.extend(pulses.step(now, is_starting, seen.progress.last_index));
            let backoff = self.turns.backoff(now);
            if let Some((fault, successor)) = review.step(now, seen, backoff, &mut actions) {
                actions.extend(self.step_down(now, seen, fault, successor));
            }
        }
        actions.extend(self.round_trips.step(now));
        self.stepped_at = now;
        actions
    }

    /// The leader that it follows.
    fn leader(&self) -> Option<Seat> {
        if let State::Follower { leader, .. } = self.state { Some(leader) } else { None }
    }

    /// Whether that leader seems alive, so that a pre-vote is to be refused. It gives up a little
    /// early, because the candidate's clock started from another copy of the last heartbeat.
    ///
    /// Appends do not make up for a pulse that was promised. A slow follower may still be reading them
    /// long after their leader has gone, and pulses wait behind nothing.
    pub fn is_loyal(&self, now: Instant) -> bool {
        let State::Follower { leader, heard_at: Some(at), .. } = self.state else { return false };
        let overdue = self.silence..PROMISE_SILENCES * self.silence;
        let has_missed = |(from, at)| from == leader && overdue.contains(&(now - at));
        now - at < self.patience.least() - self.moment() && !self.promised.is_some_and(has_missed)
    }

    /// Whether it has lately stepped down for a fault of its own.
    pub fn sits_out(&self, now: Instant) -> bool {
        self.turns.sits_out(now)
    }

    /// The follower that last answered an append.
    pub fn last_to_answer(&self) -> Seat {
        self.answers()[0].1
    }

    /// See [`Timings`](crate::net::health::Timings).
    pub fn round_trip_micros(&self) -> [Option<u32>; SEATS] {
        self.round_trips.micros()
    }

    /// The other seats with the time of their last answers, latest first.
    fn answers(&self) -> [(Instant, Seat); SEATS - 1] {
        let mut answers = std::array::from_fn(|place| {
            let seat = place + usize::from(place >= usize::from(self.seat));
            (self.answered[seat], seat as Seat)
        });
        answers.sort_by_key(|&(at, _)| std::cmp::Reverse(at));
        answers
    }

    fn moment(&self) -> Duration {
        self.patience.least() / TURNS_PER_SILENCE
    }

    /// Leaves its term or its leader behind.
    fn enter(&mut self, state: State) {
        (self.state, self.term) = (state, None);
        self.round_trips.stop();
    }

    fn follow(&mut self, now: Instant, from: Seat, expects_pulse: bool) {
        let mut named = None;
        if let State::Follower { leader, heard_at, transfer, .. } = self.state {
            heard_at.into_iter().for_each(|before| self.patience.heard_after(now - before));
            named = transfer.filter(|_| leader == from);
        }
        self.patience.expects_pulse = expects_pulse;
        let until = now + self.patience.own();
        self.state = State::Follower { leader: from, heard_at: Some(now), until, transfer: named };
        self.term = None;
        self.turns.follow(from, until);
        if expects_pulse { self.round_trips.start(now) } else { self.round_trips.stop() }
    }

    /// Follows Raft into a term and out of it.
    fn observe(&mut self, now: Instant, seen: &Observation) {
        match (seen.won, self.term.as_ref().map(|it| it.number)) {
            (Some(number), held) if held != seen.won => {
                let until = now + first_answer_time(self.silence, seen.syncs);
                self.enter(State::Starting { until });
                let review = Review::new(self.seat, self.silence, now, seen);
                self.term = Some(Term { number, pulses: Pulses::new(self.silence, now), review });
                self.turns.restart(now, now);
            }
            (None, Some(_)) => {
                self.enter(State::Candidate);
                self.turns.await_round(now + seen.syncs);
            }
            _ => {}
        }
        match &mut self.state {
            State::Starting { .. } if seen.may_propose => self.state = State::Leading,
            // A write that spanned a pause may have passed for a slow one.
            State::Transferring { until } | State::Follower { transfer: Some(until), .. } => {
                *until = (now + seen.syncs).min(*until);
            }
            _ => {}
        }
    }

    fn expiry(&self) -> Instant {
        match self.state {
            State::Follower { until, .. }
            | State::Starting { until }
            | State::Transferring { until } => until,
            State::Candidate => self.turns.next(),
            State::Leading => {
                let [(any, _), (majority, _), ..] = self.answers();
                self.majority_wait.end(any, majority)
            }
        }
    }

    fn has_expired(&mut self, now: Instant) -> bool {
        let expiry = self.expiry().max(self.stepped_at);
        if self.stall_ends_at < expiry && now > expiry + self.moment() {
            self.stall_ends_at = now + 2 * self.moment();
        }
        now >= expiry.max(self.stall_ends_at)
    }

    fn expire(&mut self, now: Instant, seen: &Observation) -> Option<Action> {
        match self.state {
            State::Follower { leader, heard_at, transfer, .. } => {
                if heard_at.is_some() {
                    self.patience.heard_after(self.silence);
                }
                self.enter(
                    transfer.map_or(State::Candidate, |until| State::Transferring { until }),
                );
                return Some(Action::ForgetLeader(leader));
            }
            State::Candidate if seen.is_sound => {
                self.turns.stand(now + seen.syncs);
                return Some(Action::Stand);
            }
            State::Candidate => self.turns.restart(now, now),
            State::Starting { .. } => self.state = State::Leading,
            State::Leading => {
                self.majority_wait.lengthen(now);
                return self.step_down(now, seen, Fault::NoMajority, self.last_to_answer());
            }
            State::Transferring { .. } => self.state = State::Candidate,
        }
        None
    }

    fn step_down(
        &mut self,
        now: Instant,
        seen: &Observation,
        fault: Fault,
        successor: Seat,
    ) -> Option<Action> {
        if Fault::LASTING.contains(&fault) {
            self.turns.sit_out(now);
        }
        self.hear(now, seen.syncs, Event::SteppedDown);
        Some(Action::StepDown { term: seen.won?, successor, fault })
    }
}
